//! The promises of the calls that return no generation: export, list, status, prefetch, delete
//! and import.

use super::database::DatabaseHistory;
use super::{Promise, Report};
use crate::chaos::contents::{EMPTY_STATE, WriteId};
use crate::chaos::history::{Call, Failure, Request, Response};

pub(super) fn check_catalog(database: &DatabaseHistory<'_>, report: &mut Report) {
    for call in &database.host_calls {
        match call.request {
            Request::Import(write) => check_import(database, call, write.id, report),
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
            let holds = database.iter_observed_sessions().any(|session| {
                deletion.may_precede(session.generation)
                    && session.generation <= last.generation
                    && session.initial_state == Some(EMPTY_STATE)
            });
            let context = format_args!("no generation up to {} was empty", last.open.location);
            report.check_call(Promise::Delete, holds, deletion.call, context);
        }
    }
}

/// Compares `call` with the latest generation that opened before it, and with what that generation
/// had reported as durable by then. The checks of recovery extend this to the earlier ones.
fn check_freshness(database: &DatabaseHistory<'_>, call: &Call, report: &mut Report) {
    let earlier =
        || database.sessions.iter().filter(|session| session.open.has_returned_before(call));
    let Some(latest) = earlier().next_back() else { return };
    if database.may_be_deleted(latest.generation, call) {
        return;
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
        _ => return,
    };
    let promise =
        if call.request == Request::Export { Promise::FreshExport } else { Promise::FreshCatalog };
    let context = format_args!("{} opened it before; durable: {durable:?}", latest.open.location);
    report.check_call(promise, holds, call, context);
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
    let may_be_deleted = database.deletions.iter().any(|deletion| {
        deletion.may_follow(writer.generation) && deletion.may_precede(next.generation)
    });
    if recovered != EMPTY_STATE || !may_be_deleted {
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
