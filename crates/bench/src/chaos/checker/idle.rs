//! The promise about databases that the nodes have moved to their indexes.

use super::database::DatabaseHistory;
use super::{Promise, Report};
use crate::chaos::contents::EMPTY_STATE;
use crate::chaos::history::{Call, Failure, Request, Response};

/// Checks the calls between each [`Request::Sleep`] and the next open that may succeed.
pub(super) fn check_idle_periods(database: &DatabaseHistory<'_>, report: &mut Report) {
    for sleep in database.host_calls.iter().filter(|call| call.request == Request::Sleep) {
        let earlier = database.sessions.iter().rfind(|it| it.open.has_returned_before(sleep));
        let Some((last, point)) = earlier.and_then(|it| Some((it, it.durable_points.last()?)))
        else {
            continue;
        };
        let is_deleted = database.deletions.iter().any(|deletion| {
            last.open.has_returned_before(deletion.call) && deletion.call.has_returned_before(sleep)
        });
        let expected = (!is_deleted).then_some(point.state);
        let is_stale = |call: &Call| matches!(call.request, Request::Open { epoch: Some(epoch), .. } if epoch < last.generation.0);
        let later = || database.host_calls.iter().filter(|call| sleep.has_returned_before(call));
        let wakes =
            later().filter(|it| matches!(it.request, Request::Open { .. }) && !is_stale(it));
        let context = format_args!("it slept at state {expected:?} since {}", sleep.location);
        for call in later().filter(|call| wakes.clone().all(|wake| call.has_returned_before(wake)))
        {
            let holds = match (&call.request, call.get_response()) {
                (_, Some(Response::Exported(snapshot))) => Some(snapshot.state) == expected,
                (Request::List, Some(Response::Done)) => expected.is_some(),
                (Request::Export | Request::List, Some(Response::Failed(Failure::NotFound))) => {
                    expected.is_none()
                }
                (_, Some(Response::Opened { .. })) => false,
                (_, Some(Response::Failed(Failure::StaleEpoch { .. }))) => true,
                _ => continue,
            };
            report.check_call(Promise::IdleDatabase, holds, call, context);
        }
        if let Some(next) =
            database.iter_observed_sessions().find(|it| it.generation > last.generation)
        {
            let holds = next.initial_state == Some(expected.unwrap_or(EMPTY_STATE));
            report.check_call(Promise::IdleDatabase, holds, next.open, context);
        }
    }
}
