//! The promises of the calls that return no generation: export, list, status, prefetch, delete
//! and import.

use super::database::{DatabaseHistory, Deletion};
use super::{Promise, Report};
use crate::chaos::contents::WriteId;
use crate::chaos::history::{Call, Failure, Request, Response};

pub(super) fn check_catalog(database: &DatabaseHistory<'_>, report: &mut Report) {
    for call in &database.host_calls {
        match call.request {
            Request::Import(write) => check_import(database, call, write.id, report),
            Request::CreatePoint | Request::ReadPoint { .. } | Request::Restore { .. } => continue,
            Request::ReadCopy { previous } => check_copy(database, call, previous, report),
            _ => check_freshness(database, call, report),
        }
        if let Some(Response::Exported(snapshot)) = call.get_response() {
            check_export_durability(database, call, snapshot.state, report);
        }
    }
    for deletion in &database.deletions {
        let Some(bound) = deletion.upper_bound else { continue };
        let last = database.iter_observed_sessions().find(|session| session.generation >= bound);
        if let (Some(last), Some(Response::Done)) = (last, deletion.call.get_response()) {
            // A concurrent or later one may have replaced its state before any open.
            let may_prevail =
                |other: &&Deletion<'_>| !other.call.has_returned_before(deletion.call);
            let holds = database.iter_observed_sessions().any(|session| {
                deletion.may_precede(session.generation)
                    && session.generation <= last.generation
                    && database.deletions.iter().filter(may_prevail).any(|other| {
                        other.may_precede(session.generation)
                            && session.initial_state == Some(other.state)
                    })
            });
            let (location, state) = (&last.open.location, deletion.state);
            let context = format_args!("no generation up to {location} began at state {state}");
            let is_delete = deletion.call.request == Request::Delete;
            report.check_call(
                if is_delete { Promise::Delete } else { Promise::Restore },
                holds,
                deletion.call,
                context,
            );
        }
    }
}

fn check_copy(database: &DatabaseHistory<'_>, call: &Call, previous: WriteId, report: &mut Report) {
    let holds = match call.get_response() {
        Some(Response::Exported(snapshot)) => {
            database.states.includes_write(snapshot.state, previous)
        }
        Some(Response::Failed(Failure::Replaced)) => {
            database.deletions.iter().any(|deletion| !call.has_returned_before(deletion.call))
        }
        _ => return,
    };
    report.check_call(Promise::MonotonicCopy, holds, call, format_args!("after state {previous}"));
}

fn check_freshness(database: &DatabaseHistory<'_>, call: &Call, report: &mut Report) {
    let Some((holds, context)) = judge_freshness(database, call) else { return };
    let promise = match call.request {
        Request::Export => Promise::FreshExport,
        Request::OpenReadOnly => Promise::FreshCopy,
        _ => Promise::FreshCatalog,
    };
    report.check_call(promise, holds, call, format_args!("{context}"));
}

/// Compares `call` with the latest generation that opened before it, and with what that generation
/// had reported as durable by then. The checks of recovery extend this to the earlier ones.
/// Returns whether the call is fresh and why, unless the history cannot tell.
pub(super) fn judge_freshness(
    database: &DatabaseHistory<'_>,
    call: &Call,
) -> Option<(bool, String)> {
    let earlier =
        || database.sessions.iter().filter(|session| session.open.has_returned_before(call));
    let latest = earlier().next_back()?;
    if database.may_be_deleted(latest.generation, call) {
        return None;
    }
    let observed = earlier().rfind(|session| session.initial_state.is_some());
    let durable =
        observed.filter(|session| !database.may_be_deleted(session.generation, call)).and_then(
            |session| session.durable_points.iter().rfind(|point| point.time.is_before(call.start)),
        );
    let holds = match call.get_response() {
        Some(Response::Failed(Failure::NotFound)) => false,
        Some(Response::Exported(snapshot)) => {
            durable.is_none_or(|point| database.states.includes_write(snapshot.state, point.state))
        }
        Some(Response::Status { generation, sequence }) => {
            *generation >= latest.generation
                && durable.is_none_or(|point| *sequence >= point.sequence)
        }
        Some(Response::Done) if call.request == Request::List => true,
        _ => return None,
    };
    Some((holds, format!("{} opened it before; durable: {durable:?}", latest.open.location)))
}

/// Compares the exported `state` with the generation after the one that wrote it.
fn check_export_durability(
    database: &DatabaseHistory<'_>,
    export: &Call,
    state: WriteId,
    report: &mut Report,
) {
    let mut sessions = database.iter_observed_sessions();
    let writer = sessions.find(|session| session.writes.iter().any(|write| write.id == state));
    let Some((writer, next)) = writer.zip(sessions.next()) else { return };
    let recovered = next.durable_points[0].state;
    // A restore can also bring back a state that its own generation has lost.
    let is_excused = database.deletions.iter().any(|deletion| {
        let may_intervene =
            deletion.may_follow(writer.generation) && deletion.may_precede(next.generation);
        deletion.state == recovered && may_intervene || deletion.state == state
    });
    if !is_excused {
        let holds = database.states.includes_write(recovered, state);
        let context = format_args!("{} recovered {recovered}", next.open.location);
        report.check_call(Promise::DurableExport, holds, export, context);
    }
}

/// An imported database has a name of its own, and is only ever exported.
fn check_import(
    database: &DatabaseHistory<'_>,
    import: &Call,
    state: WriteId,
    report: &mut Report,
) {
    let may_be_applied = matches!(import.get_failure(), None | Some(Failure::DurabilityTimeout));
    let proves_presence =
        |call: &Call| matches!(call.get_response(), Some(Response::Done | Response::Exported(_)));
    for call in database.host_calls.iter().filter(|call| call.request == Request::Export) {
        let holds = match call.get_response() {
            Some(Response::Exported(snapshot)) => snapshot.state == state && may_be_applied,
            Some(Response::Failed(Failure::NotFound)) => !(database.host_calls.iter())
                .any(|earlier| proves_presence(earlier) && earlier.has_returned_before(call)),
            _ => continue,
        };
        let context = format_args!("{} returned {:?}", import.location, import.get_response());
        report.check_call(Promise::AtomicImport, holds, call, context);
    }
}
