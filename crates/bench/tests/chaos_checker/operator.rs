//! The same proof for the promises of read-only opens, points, restores and idle databases.

use super::*;

fn build_exported(ids: &[WriteId]) -> Response {
    Response::Exported(build_snapshot(ids))
}

/// Write 1 of "room" precedes write 30 of "other", and both precede the point. Writes 3 and 31 follow
/// it. The restore then returns "room" to write 1.
fn build_correct_history() -> History {
    let mut history = History(Process::default());
    history.add_open("first", FIRST, 0, &[]);
    history.add_open("other", FIRST, 0, &[]);
    history.add_write("first", 1, build_gated(1, &[]));
    history.add_call("copy", None, Request::OpenReadOnly, build_exported(&[1]));
    history.add_write("other", 30, build_gated(1, &[]));
    history.add_call("point", None, Request::CreatePoint, Response::Done);
    history.add_write("first", 3, build_gated(2, &[1]));
    history.add_write("other", 31, build_gated(2, &[30]));
    history.add_call(
        "later copy",
        None,
        Request::ReadCopy { previous: 1 },
        build_exported(&[1, 3]),
    );
    let read_point = Request::ReadPoint { origin_index: history.find_index("point") };
    history.add_call("room at point", None, read_point.clone(), build_exported(&[1]));
    history.add_call("other at point", None, read_point, build_exported(&[30]));
    history.add_call("restore", None, Request::Restore { state: 1 }, Response::Done);
    history.add_write("first", 4, Response::Failed(FENCED));
    history.add_call(
        "last copy",
        None,
        Request::ReadCopy { previous: 3 },
        Response::Failed(Failure::Replaced),
    );
    let read_undo_point = Request::ReadPoint { origin_index: history.find_index("restore") };
    history.add_call("undo", None, read_undo_point, build_exported(&[1, 3]));
    history.add_open("second", SECOND, 3, &[1]);
    history.add_write("second", 5, build_gated(4, &[1]));
    history.add_open("third", THIRD, 4, &[1, 5]);
    for label in ["other", "other read", "write 30", "write 31", "other at point"] {
        history.get_call(label).database = "other".into();
    }
    add_idle_database(&mut history);
    history
}

/// Adds a database that sleeps with write 40, wakes, and sleeps again as a deleted one.
fn add_idle_database(history: &mut History) {
    let first_index = history.0.calls.len();
    let (stale_open, not_found) =
        (Request::Open { create: true, epoch: Some(0) }, Response::Failed(Failure::NotFound));
    history.add_open("idle", SECOND, 0, &[]);
    history.add_write("idle", 40, build_gated(1, &[]));
    history.add_call("sleep", None, Request::Sleep, Response::Done);
    history.add_call("idle export", None, Request::Export, build_exported(&[40]));
    history.add_call("idle list", None, Request::List, Response::Done);
    history.add_call(
        "stale",
        None,
        stale_open,
        Response::Failed(Failure::StaleEpoch { current: 1 }),
    );
    history.add_open("wake", THIRD, 1, &[40]);
    history.add_call("delete", None, Request::Delete, Response::Done);
    history.add_call("second sleep", None, Request::Sleep, Response::Done);
    history.add_call("deleted export", None, Request::Export, not_found.clone());
    history.add_call("deleted list", None, Request::List, not_found);
    history.add_open("second wake", FIFTH, 0, &[]);
    history.0.calls[first_index..].iter_mut().for_each(|call| call.database = "idle".into());
}

/// Makes the creation of the point last until writes 3 and 31 have returned.
fn extend_point(history: &mut History) {
    let end = history.get_call("later copy").start;
    history.get_call("point").response = Some((end, Response::Done));
}

#[rustfmt::skip]
const MUTATIONS: &[Mutation] = &[
    (Promise::FreshCopy, |h| h.set_response("copy", build_exported(&[]))),
    (Promise::FreshCopy, |h| h.set_failure("copy", Failure::NotFound)),
    (Promise::MonotonicCopy, |h| h.set_response("later copy", build_exported(&[]))),
    (Promise::MonotonicCopy, |h| h.set_failure("later copy", Failure::Replaced)),
    // A copy with the head of write 3 and without the rows of write 1.
    (Promise::ExactContents, |h| h.set_response("later copy", build_exported(&[3]))),
    (Promise::ExactContents, |h| h.set_response("undo", build_exported(&[3]))),
    // Only the read-only open remains to explain the fence.
    (Promise::JustifiedFence, |h| h.get_call("restore").request = Request::OpenReadOnly),
    (Promise::FreshPoint, |h| h.set_response("other at point", build_exported(&[]))),
    (Promise::FreshPoint, |h| h.set_failure("other at point", Failure::NotFound)),
    (Promise::ConsistentPoint, |h| h.set_response("room at point", build_exported(&[1, 3]))),
    // The point has write 31, which began after write 3 was durable, and lacks write 3.
    (Promise::ConsistentPoint, |h| {
        extend_point(h);
        h.set_response("other at point", build_exported(&[30, 31]));
    }),
    (Promise::UndoPoint, |h| h.set_response("undo", build_exported(&[1]))),
    (Promise::UndoPoint, |h| h.set_failure("undo", Failure::NotFound)),
    (Promise::Restore, |h| h.set_response("second read", build_gated(3, &[1, 3]))),
    (Promise::Restore, |h| h.set_response("second read", build_gated(3, &[]))),
    (Promise::IdleDatabase, |h| h.set_response("idle export", build_exported(&[]))),
    (Promise::IdleDatabase, |h| h.set_failure("idle export", Failure::NotFound)),
    (Promise::IdleDatabase, |h| h.set_failure("idle list", Failure::NotFound)),
    (Promise::IdleDatabase, |h| h.set_response("stale", Response::Opened { generation: FIRST, sequence: 0 })),
    (Promise::IdleDatabase, |h| h.set_response("wake read", build_gated(1, &[]))),
    (Promise::IdleDatabase, |h| h.set_response("deleted export", build_exported(&[40]))),
    (Promise::IdleDatabase, |h| h.set_response("deleted list", Response::Done)),
    (Promise::IdleDatabase, |h| h.set_response("second wake read", build_gated(0, &[40]))),
    // A restore takes effect once, even if its outcome is unknown.
    (Promise::Durability, |h| {
        h.get_call("restore").response = None;
        h.set_response("third read", build_gated(4, &[1]));
    }),
    (Promise::SingleWriter, |h| h.set_response("write 4", build_gated(3, &[1, 3]))),
];

#[test]
fn correct_history_exercises_and_keeps_every_promise() {
    let mut history = build_correct_history();
    let report = check_history(std::slice::from_ref(&history.0));
    assert!(
        report.list_violated().is_empty() && report.list_unexercised_by_operator().is_empty(),
        "{report}"
    );
    extend_point(&mut history);
    history.set_response("room at point", build_exported(&[1, 3]));
    assert_eq!(history.list_violated(), [], "a point may be of any instant of its creation");
}

#[test]
fn each_mutation_violates_its_promise() {
    for (index, (promise, mutate)) in MUTATIONS.iter().enumerate() {
        let mut history = build_correct_history();
        mutate(&mut history);
        let violated = history.list_violated();
        assert!(
            violated.contains(promise),
            "mutation {index} of {promise:?} violates {violated:?}"
        );
    }
    for promise in Promise::OF_OPERATOR {
        assert!(MUTATIONS.iter().any(|entry| entry.0 == *promise), "{promise:?} has no mutation");
    }
}
