//! The promises that relate the generations of one database to each other.

use super::burst::Burst;
use super::database::DatabaseHistory;
use super::session::Session;
use super::{Promise, Report};
use crate::chaos::contents::EMPTY_STATE;
use crate::chaos::history::{Call, Failure, Generation, Outcome, Request, Response};

/// The library answers for 16 generations, but an open that retries may use several. An outcome
/// must not have expired while fewer than this many other opens can have intervened.
const MIN_OPEN_COUNT_FOR_EXPIRY: usize = 4;

pub(super) fn check_generations(database: &DatabaseHistory<'_>, report: &mut Report) {
    check_recovery(database, report);
    check_stale_epochs(database, report);
    for (index, session) in database.sessions.iter().enumerate() {
        let later_sessions = &database.sessions[index + 1..];
        check_open_order(session, later_sessions, report);
        check_fencing(database, session, later_sessions, report);
        check_outcomes(database, session, report);
    }
}

/// Compares the initial state of each generation with the commits of the previous one.
fn check_recovery(database: &DatabaseHistory<'_>, report: &mut Report) {
    // Each delete explains one loss at most. Using the one that ends first is an optimal matching.
    let mut deletions: Vec<_> = database.deletions.iter().collect();
    deletions.sort_by_key(|deletion| (deletion.upper_bound.is_none(), deletion.upper_bound));
    let sessions: Vec<_> = database.iter_observed_sessions().collect();
    for [previous, next] in sessions.array_windows() {
        let (recovered, durable) = (next.durable_points[0], previous.durable_points.last());
        let durable = durable.expect("an observed session has its initial state");
        // A restore is a commit, so it changes the sequence even of an equal state.
        let is_continued = previous.has_prefix(recovered)
            && database.states.includes_write(recovered.state, durable.state);
        if !is_continued {
            let position = deletions.iter().position(|deletion| {
                deletion.state == recovered.state
                    && deletion.may_follow(previous.generation)
                    && deletion.may_precede(next.generation)
            });
            if let Some(position) = position {
                deletions.remove(position);
                continue;
            }
        }
        let location = &next.open.location;
        let context = format_args!("it reported {durable:?}; {location} recovered {recovered:?}");
        let is_prefix = previous.has_prefix(recovered);
        report.check_call(Promise::CommitPrefix, is_prefix, previous.open, context);
        if durable.state != EMPTY_STATE {
            let holds = database.states.includes_write(recovered.state, durable.state)
                && recovered.sequence >= durable.sequence;
            report.check_call(Promise::Durability, holds, previous.open, context);
        }
    }
}

fn get_requested_epoch(call: &Call) -> Option<u64> {
    match call.request {
        Request::Open { epoch, .. } => epoch,
        _ => None,
    }
}

fn check_open_order(session: &Session<'_>, later_sessions: &[Session<'_>], report: &mut Report) {
    let conflict = later_sessions.iter().find(|later| {
        later.generation == session.generation || later.open.has_returned_before(session.open)
    });
    let conflict = conflict.map(|later| (&later.open.location, later.generation));
    let holds = conflict.is_none()
        && get_requested_epoch(session.open).is_none_or(|epoch| epoch == session.generation.0);
    let context = format_args!("conflicting open: {conflict:?}");
    report.check_call(Promise::GenerationOrder, holds, session.open, context);
}

fn check_stale_epochs(database: &DatabaseHistory<'_>, report: &mut Report) {
    for call in &database.host_calls {
        let Some(epoch) = get_requested_epoch(call) else { continue };
        let holds = match call.get_response() {
            Some(Response::Failed(Failure::StaleEpoch { current })) => {
                let is_cause = |other: &&Call| {
                    get_requested_epoch(other) == Some(*current) && !call.has_returned_before(other)
                };
                epoch < *current && database.host_calls.iter().any(is_cause)
            }
            Some(Response::Opened { .. }) => {
                let is_superseded = database.sessions.iter().any(|session| {
                    session.generation.0 > epoch && session.open.has_returned_before(call)
                });
                if is_superseded { false } else { continue }
            }
            _ => continue,
        };
        let context = format_args!("the other opens of the database contradict that");
        report.check_call(Promise::StaleEpoch, holds, call, context);
    }
}

/// Returns whether `call` is an open, a delete or a restore that may have used a generation above
/// `generation` without reporting it.
fn may_have_unknown_generation(call: &Call, generation: Generation) -> bool {
    matches!(call.request, Request::Open { .. } | Request::Delete | Request::Restore { .. })
        && !matches!(call.get_response(), Some(Response::Opened { .. }))
        && get_requested_epoch(call).is_none_or(|epoch| epoch >= generation.0)
}

fn check_fencing(
    database: &DatabaseHistory<'_>,
    session: &Session<'_>,
    later_sessions: &[Session<'_>],
    report: &mut Report,
) {
    let deletes = database.deletions.iter().map(|deletion| deletion.call).filter(|delete| {
        delete.get_response() == Some(&Response::Done) && session.open.has_returned_before(delete)
    });
    let last_call = session.calls.last().unwrap_or(&session.open);
    let fences = later_sessions.iter().map(|later| later.open).chain(deletes);
    let fences: Vec<_> = fences.filter(|fence| fence.has_returned_before(last_call)).collect();
    for call in session.calls.iter().filter(|call| call.response.is_some()) {
        let (promise, holds) = match call.request {
            Request::Write(_) => (Promise::SingleWriter, !call.is_durable()),
            Request::Burst { .. } => {
                let is_durable =
                    Burst::from_call(call).is_some_and(|burst| burst.durable_count > 0);
                (Promise::SingleWriter, !is_durable)
            }
            Request::ConfirmOwnership => (Promise::ConfirmOwnership, call.get_failure().is_some()),
            _ => continue,
        };
        if let Some(fence) = fences.iter().find(|fence| fence.has_returned_before(call)) {
            report.check_call(promise, holds, call, format_args!("fenced by {}", fence.location));
        }
    }
    let stop = session.calls.iter().find_map(|call| Some((call, call.find_stop()?)));
    if let Some((call, (time, Failure::Fenced(fencing_generation)))) = stop {
        let opens = later_sessions.iter().filter(|later| later.generation >= *fencing_generation);
        let others = database.host_calls.iter().copied();
        let others = others.filter(|call| may_have_unknown_generation(call, session.generation));
        let mut causes = opens.map(|later| later.open).chain(others);
        let holds = *fencing_generation > session.generation
            && causes.any(|cause| !time.is_before(cause.start));
        let context = format_args!("no call explains the fence of {:?}", session.generation);
        report.check_call(Promise::JustifiedFence, holds, call, context);
    }
}

fn check_outcomes(database: &DatabaseHistory<'_>, session: &Session<'_>, report: &mut Report) {
    let Some(state) = session.initial_state else { return };
    for call in &session.calls {
        let (&Request::GetOutcome { generation, write_id }, Some(Response::Outcome(outcome))) =
            (&call.request, call.get_response())
        else {
            continue;
        };
        let (promise, expected) = match database.states.includes_write(state, write_id) {
            true => (Promise::SurvivedOutcome, Outcome::Survived),
            // Only a write that may have committed is a state.
            false if database.states.get_digests(write_id).is_none() => {
                (Promise::NotAppliedOutcome, Outcome::Lost)
            }
            false => (Promise::LostOutcome, Outcome::Lost),
        };
        if *outcome != Outcome::Expired || !may_have_expired(database, generation, session) {
            let context = format_args!("the generation started at state {state}");
            report.check_call(promise, *outcome == expected, call, context);
        }
    }
}

fn may_have_expired(
    database: &DatabaseHistory<'_>,
    old: Generation,
    session: &Session<'_>,
) -> bool {
    let old_session = database.sessions.iter().find(|session| session.generation == old);
    let may_intervene = |call: &&&Call| match call.get_response() {
        Some(Response::Opened { generation, .. }) => {
            old < *generation && *generation < session.generation
        }
        _ => {
            may_have_unknown_generation(call, old)
                && !session.open.has_returned_before(call)
                && old_session.is_none_or(|old| !call.has_returned_before(old.open))
        }
    };
    let mut deletions = database.deletions.iter();
    deletions.any(|deletion| deletion.may_follow(old) && deletion.may_precede(session.generation))
        || database.host_calls.iter().filter(may_intervene).count() >= MIN_OPEN_COUNT_FOR_EXPIRY
}
