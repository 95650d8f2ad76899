//! The promises of the archive's points, which relate the databases to each other.

use std::collections::BTreeMap;

use super::catalog::judge_freshness;
use super::database::DatabaseHistory;
use super::{Promise, Report};
use crate::chaos::contents::WriteId;
use crate::chaos::history::{Call, Process, Request, Response, Timestamp};

type Databases<'a> = BTreeMap<&'a str, DatabaseHistory<'a>>;

pub(super) fn check_points(process: &Process, databases: &Databases<'_>, report: &mut Report) {
    let mut points = BTreeMap::<_, Vec<_>>::new();
    for call in process.calls.iter().filter(|call| call.response.is_some()) {
        if let Request::ReadPoint { origin_index } = call.request {
            points
                .entry(origin_index)
                .or_default()
                .push((call, &databases[call.database.as_str()]));
        }
    }
    for (origin_index, reads) in points {
        let origin = &process.calls[origin_index];
        match origin.request {
            Request::CreatePoint => check_instant(origin, &reads, report),
            _ => reads
                .iter()
                .for_each(|(read, database)| check_undo_point(origin, read, database, report)),
        }
    }
}

/// Returns the start of the call that made the write `state`.
fn find_write_time(database: &DatabaseHistory<'_>, state: WriteId) -> Option<Timestamp> {
    let has_write = |call: &&&Call| match &call.request {
        Request::Write(write) => write.id == state,
        Request::Burst { writes, .. } => writes.iter().any(|write| write.id == state),
        _ => false,
    };
    database
        .sessions
        .iter()
        .flat_map(|session| &session.calls)
        .find(has_write)
        .map(|call| call.start)
}

/// The instant of a point is within its creation, and after the start of each write that it has. So
/// every database must have the tickets that had resolved by the latest of those times.
fn check_instant(creation: &Call, reads: &[(&Call, &DatabaseHistory<'_>)], report: &mut Report) {
    let Some((end, _)) = creation.response else { return };
    let mut instant = creation.start;
    for (read, database) in reads {
        if let Some(time) = read.get_snapshot().and_then(|it| find_write_time(database, it.state)) {
            let context = format_args!("that write began after {} had returned", creation.location);
            report.check_call(Promise::ConsistentPoint, !end.is_before(time), read, context);
            instant = if instant.is_before(time) { time } else { instant };
        }
    }
    for (promise, start) in
        [(Promise::FreshPoint, creation.start), (Promise::ConsistentPoint, instant)]
    {
        for (read, database) in reads {
            let response = read.get_response().map(|response| (end, response.clone()));
            if let Some((holds, context)) =
                judge_freshness(database, &Call { start, response, ..(*read).clone() })
            {
                report.check_call(promise, holds, read, format_args!("{context}"));
            }
        }
    }
}

/// The owner that a restore has fenced can resolve no ticket that the undo point lacks, however late.
fn check_undo_point(
    restore: &Call,
    read: &Call,
    database: &DatabaseHistory<'_>,
    report: &mut Report,
) {
    let fenced =
        database.iter_observed_sessions().filter(|it| it.open.has_returned_before(restore)).last();
    let Some((fenced, durable)) = fenced.and_then(|it| Some((it, it.durable_points.last()?)))
    else {
        return;
    };
    let mut others = database.deletions.iter().filter(|it| !std::ptr::eq(it.call, restore));
    if others.any(|it| it.may_follow(fenced.generation) && !restore.has_returned_before(it.call)) {
        return;
    }
    let holds = match read.get_response() {
        Some(Response::Exported(snapshot)) => {
            database.states.includes_write(snapshot.state, durable.state)
        }
        Some(Response::Failed(crate::chaos::history::Failure::NotFound)) => false,
        _ => return,
    };
    let context = format_args!("{} reported {durable:?}", fenced.open.location);
    report.check_call(Promise::UndoPoint, holds, read, context);
}
