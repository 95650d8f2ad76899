//! Proves that each check of the chaos checker can fail: one correct history exercises every
//! promise, and each mutation of it must violate a particular one.

#[path = "chaos_checker/messages.rs"]
mod messages;
#[path = "chaos_checker/operator.rs"]
mod operator;

use pagegate_bench::chaos::checker::{Promise, check_history};
use pagegate_bench::chaos::contents::{
    BurstMark, EMPTY_STATE, Model, Snapshot, Write, WriteId, WriteSize,
};
use pagegate_bench::chaos::history::CallResult::{Dropped, Durable, NotApplied, Unknown};
use pagegate_bench::chaos::history::{
    Call, CallResult, Failure, Generation, Outcome, Process, Request, Response, Timestamp,
};

const FIRST: Generation = Generation(0, 1, 0);
const SECOND: Generation = Generation(1, 2, 0);
const THIRD: Generation = Generation(1, 3, 0);
const FOURTH: Generation = Generation(1, 4, 0);
const FIFTH: Generation = Generation(1, 5, 0);
const FENCED: Failure = Failure::Fenced(SECOND);

/// Write 2 is large, and every other one is small.
fn build_write(id: WriteId) -> Write {
    Write { id, size: if id == 2 { WriteSize::AboveDatabaseLimit } else { WriteSize::Small } }
}

/// Returns what a full read finds after the writes `ids`.
fn build_snapshot(ids: &[WriteId]) -> Snapshot {
    let mut model = Model::default();
    ids.iter().for_each(|id| model.apply_write(build_write(*id)));
    let state = ids.last().copied().unwrap_or(EMPTY_STATE);
    Snapshot {
        state,
        digests: model.compute_digests().map(Some),
        run_count: Some(1),
        ..Snapshot::default()
    }
}

fn build_gated(sequence: u64, ids: &[WriteId]) -> Response {
    Response::Gated { sequence, snapshot: build_snapshot(ids) }
}

fn build_setting(is_setting_on: bool) -> Response {
    let snapshot = Snapshot { is_setting_on: Some(is_setting_on), ..build_snapshot(&[10]) };
    Response::Gated { sequence: 1, snapshot }
}

fn build_burst(results: &[CallResult], is_stopped: bool) -> Response {
    let barrier = if is_stopped { Err(Failure::RequiredCallFailed) } else { Ok(()) };
    Response::Burst { results: results.to_vec(), barrier }
}

/// One process whose calls are sequential, and are found by their labels.
struct History(Process);

impl History {
    fn add_call(&mut self, label: &str, open: Option<&str>, request: Request, response: Response) {
        let time_ns = self.0.calls.len() as u64 * 10;
        let [start, end] =
            [0, 1].map(|offset| Timestamp { clock_id: 1, time_ns: time_ns + offset });
        let call = Call {
            location: label.into(),
            binding: self.0.binding.clone(),
            database: if label.contains("import") { "imported" } else { "room" }.into(),
            open_index: open.map(|open| self.find_index(open)),
            request,
            start,
            resolution: matches!(response, Response::Gated { .. }).then_some((end, Ok(()))),
            response: Some((end, response)),
        };
        self.0.calls.push(call);
    }

    fn add_open(&mut self, label: &str, generation: Generation, sequence: u64, ids: &[WriteId]) {
        let request = Request::Open { create: true, epoch: Some(generation.0) };
        self.add_call(label, None, request, Response::Opened { generation, sequence });
        let read_label = format!("{label} read");
        self.add_call(&read_label, Some(label), Request::Read, build_gated(sequence, ids));
    }

    fn add_write(&mut self, open: &str, id: WriteId, response: Response) {
        self.add_call(
            &format!("write {id}"),
            Some(open),
            Request::Write(build_write(id)),
            response,
        );
    }

    fn add_burst(
        &mut self,
        label: &str,
        ids: &[WriteId],
        violating_index: Option<usize>,
        response: Response,
    ) {
        let writes = ids.iter().copied().map(build_write).collect();
        let is_required = violating_index.is_some();
        let refusable_indexes = if is_required { Vec::new() } else { vec![1] };
        self.add_call(
            label,
            Some("fourth"),
            Request::Burst { writes, is_required, violating_index, refusable_indexes },
            response,
        );
    }

    fn find_index(&self, label: &str) -> usize {
        self.0.calls.iter().position(|call| call.location == label).expect(label)
    }

    fn get_call(&mut self, label: &str) -> &mut Call {
        let index = self.find_index(label);
        &mut self.0.calls[index]
    }

    fn set_response(&mut self, label: &str, response: Response) {
        let call = self.get_call(label);
        let end = call.response.as_ref().unwrap().0;
        call.resolution = matches!(response, Response::Gated { .. }).then_some((end, Ok(())));
        call.response = Some((end, response));
    }

    fn set_failure(&mut self, label: &str, failure: Failure) {
        self.set_response(label, Response::Failed(failure));
    }

    /// Makes the ticket of `label` resolve just after the call `after` has returned.
    fn set_ticket(&mut self, label: &str, after: &str, result: Result<(), Failure>) {
        let mut time = self.get_call(after).start;
        time.time_ns += 2;
        self.get_call(label).resolution = Some((time, result));
    }

    fn list_violated(&self) -> Vec<Promise> {
        check_history(std::slice::from_ref(&self.0)).list_violated()
    }
}

/// Writes 1 and 2 are durable, 3 fails but survives, 4 is lost, 5 is refused, and 6 and 12 are
/// rolled back. Of the bursts, 20 and 22 are durable, 21 is refused, 23 is lost, and 24 stops the
/// generation before 25.
fn build_correct_history() -> History {
    let process =
        Process { backlog_samples: vec![(4, 4)], is_finished: true, ..Process::default() };
    let mut history = History(process);
    let (first, second) = (Some("first"), Some("second"));
    history.add_open("first", FIRST, 0, &[]);
    history.add_write("first", 1, build_gated(1, &[]));
    history.add_write("first", 2, build_gated(2, &[1]));
    history.add_call("export", None, Request::Export, Response::Exported(build_snapshot(&[1, 2])));
    let status = Response::Status { generation: FIRST, sequence: 2 };
    history.add_call("status", None, Request::GetStatus, status);
    history.add_call("list", None, Request::List, Response::Done);
    history.add_write("first", 5, Response::Failed(Failure::Refused));
    history.add_call("rollback", first, Request::RollBack(build_write(6)), build_gated(2, &[1, 2]));
    history.add_call("violation", first, Request::Violate(build_write(12)), Response::Rejected);
    history.add_call("own read", first, Request::Read, build_gated(2, &[1, 2]));
    history.add_write("first", 3, build_gated(3, &[1, 2]));
    history.add_write("first", 4, build_gated(4, &[1, 2, 3]));
    history.add_call("prefetch", None, Request::Prefetch, Response::Done);
    history.add_open("second", SECOND, 3, &[1, 2, 3]);
    history.set_ticket("write 3", "second", Err(FENCED));
    history.set_ticket("write 4", "second", Err(FENCED));
    history.add_write("first", 7, Response::Failed(FENCED));
    history.add_call("confirm", first, Request::ConfirmOwnership, Response::Failed(FENCED));
    for (label, write_id, outcome) in [
        ("survived", 3, Outcome::Survived),
        ("lost", 4, Outcome::Lost),
        ("not applied", 12, Outcome::Lost),
    ] {
        let request = Request::GetOutcome { generation: FIRST, write_id };
        history.add_call(label, second, request, Response::Outcome(outcome));
    }
    let stale = Response::Failed(Failure::StaleEpoch { current: 1 });
    history.add_call("stale", None, Request::Open { create: true, epoch: Some(0) }, stale);
    history.add_write("second", 8, build_gated(4, &[1, 2, 3]));
    history.add_call("close", second, Request::Close, Response::Done);
    history.add_call("import", None, Request::Import(build_write(9)), Response::Done);
    history.add_call("delete", None, Request::Delete, Response::Done);
    history.add_open("third", THIRD, 0, &[]);
    history.add_write("third", 10, build_gated(1, &[]));
    history.0.probe_index = Some(history.0.calls.len());
    let exported = Response::Exported(build_snapshot(&[9]));
    history.add_call("export of import", None, Request::Export, exported);
    history.add_open("fourth", FOURTH, 1, &[10]);
    let (fourth, configure) = (Some("fourth"), Request::Configure { is_setting_on: true });
    let refusal = Failure::Unexpected("the call ended with PRAGMA recursive_triggers".into());
    history.add_call("configure", fourth, configure, Response::Failed(refusal));
    history.add_call("configured read", fourth, Request::Read, build_setting(false));
    history.add_write("fourth", 11, build_gated(2, &[10]));
    history.add_burst(
        "burst",
        &[20, 21, 22],
        None,
        build_burst(&[Durable, NotApplied, Dropped], false),
    );
    let response = build_burst(&[Unknown(String::new()), Dropped, NotApplied], true);
    history.add_burst("required", &[23, 24, 25], Some(1), response);
    let stop = Response::Failed(Failure::RequiredCallFailed);
    history.add_call("barrier", fourth, Request::Barrier, stop);
    history.add_open("fifth", FIFTH, 4, &[10, 11, 20, 22]);
    history
}

type Mutation = (Promise, fn(&mut History));

#[rustfmt::skip]
const MUTATIONS: &[Mutation] = &[
    (Promise::Durability, |h| h.set_response("second read", build_gated(3, &[1]))),
    (Promise::Durability, |h| {
        h.set_ticket("write 3", "write 4", Ok(()));
        h.set_ticket("write 4", "write 4", Ok(()));
    }),
    // The delete precedes the third generation, so it cannot explain an empty second or fourth one.
    (Promise::Durability, |h| h.set_response("second read", build_gated(3, &[]))),
    (Promise::Durability, |h| h.set_response("fourth read", build_gated(1, &[]))),
    (Promise::Durability, |h| h.set_failure("delete", Failure::NotFound)),
    // One delete without a response explains one empty generation, and not two.
    (Promise::Durability, |h| {
        h.get_call("delete").response = None;
        h.set_response("fourth read", build_gated(1, &[]));
    }),
    // A lost commit returns.
    (Promise::CommitPrefix, |h| h.set_response("fourth read", build_gated(1, &[1, 2, 3, 4]))),
    (Promise::CommitPrefix, |h| h.set_response("fourth read", build_gated(1, &[99]))),
    // The sequence counts a commit too many or too few.
    (Promise::CommitPrefix, |h| h.set_response("second", Response::Opened { generation: SECOND, sequence: 4 })),
    (Promise::CommitPrefix, |h| h.set_response("second", Response::Opened { generation: SECOND, sequence: 2 })),
    // A hole: the head is right, but the rows of write 2 are missing.
    (Promise::ExactContents, |h| h.set_response("second read", build_gated(3, &[1, 3]))),
    (Promise::ExactContents, |h| h.set_response("own read", build_gated(2, &[1, 6, 2]))),
    (Promise::ExactContents, |h| {
        let snapshot = Snapshot { integrity_error: Some("bad".into()), ..build_snapshot(&[1, 2]) };
        h.set_response("export", Response::Exported(snapshot));
    }),
    (Promise::PrefetchedContents, |h| h.set_response("second read", build_gated(3, &[1, 3]))),
    (Promise::FreshCatalog, |h| h.set_failure("prefetch", Failure::NotFound)),
    (Promise::ReadOwnWrites, |h| h.set_response("own read", build_gated(2, &[1]))),
    (Promise::TicketSequence, |h| h.set_response("own read", build_gated(1, &[1, 2]))),
    (Promise::TicketSequence, |h| h.set_response("write 11", build_gated(1, &[10]))),
    (Promise::TicketOrder, |h| h.set_ticket("write 4", "second", Ok(()))),
    (Promise::PermanentStop, |h| h.set_failure("write 7", Failure::Refused)),
    (Promise::WaitersAnswered, |h| h.get_call("write 4").resolution = None),
    (Promise::WaitersAnswered, |h| h.get_call("confirm").response = None),
    (Promise::SingleWriter, |h| h.set_response("write 7", build_gated(5, &[1, 2, 3, 4]))),
    (Promise::GenerationOrder, |h| {
        h.set_response("fourth", Response::Opened { generation: THIRD, sequence: 1 });
    }),
    (Promise::GenerationOrder, |h| {
        h.set_response("fourth", Response::Opened { generation: Generation(1, 0, 0), sequence: 1 });
    }),
    (Promise::GenerationOrder, |h| {
        h.get_call("fourth").request = Request::Open { create: true, epoch: Some(2) };
    }),
    (Promise::StaleEpoch, |h| h.set_failure("stale", Failure::StaleEpoch { current: 7 })),
    (Promise::StaleEpoch, |h| {
        h.set_response("stale", Response::Opened { generation: Generation(0, 9, 0), sequence: 3 });
    }),
    // Only the stale open precedes this fence.
    (Promise::JustifiedFence, |h| h.set_failure("write 8", Failure::Fenced(THIRD))),
    (Promise::ConfirmOwnership, |h| h.set_response("confirm", Response::Done)),
    (Promise::SurvivedOutcome, |h| h.set_response("survived", Response::Outcome(Outcome::Lost))),
    (Promise::SurvivedOutcome, |h| h.set_response("survived", Response::Outcome(Outcome::Expired))),
    (Promise::LostOutcome, |h| h.set_response("lost", Response::Outcome(Outcome::Survived))),
    (Promise::RefusalLeavesNoTrace, |h| h.set_response("own read", build_gated(2, &[1, 2, 5]))),
    (Promise::RollbackLeavesNoTrace, |h| h.set_response("second read", build_gated(3, &[1, 2, 6]))),
    (Promise::RollbackLeavesNoTrace, |h| h.set_response("own read", build_gated(2, &[1, 2, 12]))),
    // Only the barrier covers the dropped write 22, and the unknown write 23.
    (Promise::Durability, |h| h.set_response("fifth read", build_gated(4, &[10, 11, 20]))),
    (Promise::Durability, |h| h.set_response("barrier", Response::Done)),
    (Promise::Durability, |h| h.set_response("required", build_burst(&[Durable, Dropped, NotApplied], true))),
    (Promise::RefusalLeavesNoTrace, |h| h.set_response("fifth read", build_gated(4, &[10, 11, 20, 21]))),
    (Promise::ExactContents, |h| h.set_response("fifth read", build_gated(4, &[10, 11, 20, 21, 22]))),
    (Promise::ReportedViolation, |h| h.set_response("violation", build_gated(2, &[1, 2]))),
    (Promise::ExpectedErrors, |h| h.set_response("own read", Response::Rejected)),
    (Promise::NotAppliedOutcome, |h| h.set_response("not applied", Response::Outcome(Outcome::Survived))),
    (Promise::QueueOrder, |h| h.set_response("burst", build_burst(&[Unknown(String::new()), NotApplied, Dropped], false))),
    (Promise::QueueOrder, |h| h.set_response("burst", build_burst(&[Unknown(String::new()), NotApplied, Durable], true))),
    (Promise::QueueOrder, |h| h.set_response("burst", build_burst(&[Durable, NotApplied], false))),
    (Promise::RequiredCall, |h| h.set_response("required", build_burst(&[Dropped, Dropped, Dropped], false))),
    (Promise::RequiredCall, |h| h.set_response("required", build_burst(&[Dropped, Dropped, Durable], true))),
    (Promise::RequiredCall, |h| h.set_response("fifth read", build_gated(4, &[10, 11, 20, 22, 23, 25]))),
    (Promise::RequiredCall, |h| h.set_failure("write 10", Failure::RequiredCallFailed)),
    (Promise::SingleRun, |h| {
        let snapshot = Snapshot { run_count: Some(2), ..build_snapshot(&[1, 2]) };
        h.set_response("own read", Response::Gated { sequence: 2, snapshot });
    }),
    (Promise::ConnectionSetting, |h| h.set_response("configured read", build_setting(true))),
    (Promise::ConnectionSetting, |h| h.set_response("configure", build_setting(true))),
    // The setting of another handle shows on a shared connection.
    (Promise::ConnectionSetting, |h| h.set_response("fourth read", build_setting(true))),
    (Promise::BoundedBacklog, |h| h.0.backlog_samples.push((5, 4))),
    (Promise::LargeTransaction, |h| h.set_failure("write 2", Failure::TooLarge)),
    (Promise::FreshExport, |h| h.set_response("export", Response::Exported(build_snapshot(&[1])))),
    (Promise::FreshExport, |h| h.set_failure("export", Failure::NotFound)),
    (Promise::DurableExport, |h| {
        h.set_response("export", Response::Exported(build_snapshot(&[1, 2, 3, 4])));
    }),
    (Promise::FreshCatalog, |h| h.set_failure("list", Failure::NotFound)),
    (Promise::FreshCatalog, |h| h.set_failure("stale", Failure::NotFound)),
    (Promise::FreshCatalog, |h| {
        h.set_response("status", Response::Status { generation: FIRST, sequence: 1 });
    }),
    (Promise::Delete, |h| h.set_response("third read", build_gated(0, &[1, 2, 3, 8]))),
    (Promise::AtomicImport, |h| h.set_failure("export of import", Failure::NotFound)),
    (Promise::AtomicImport, |h| h.set_failure("import", Failure::Unavailable(String::new()))),
    (Promise::AtomicImport, |h| h.set_failure("import", FENCED)),
    // An import that timed out appears, and then disappears.
    (Promise::AtomicImport, |h| {
        h.set_failure("import", Failure::DurabilityTimeout);
        h.add_call("second export of import", None, Request::Export, Response::Failed(Failure::NotFound));
    }),
    (Promise::AtomicImport, |h| {
        h.set_response("export of import", Response::Exported(build_snapshot(&[])));
    }),
    (Promise::ExpectedErrors, |h| h.set_failure("own read", Failure::Unexpected("corrupt".into()))),
    (Promise::Progress, |h| h.set_ticket("write 11", "write 11", Err(Failure::DurabilityTimeout))),
    (Promise::Progress, |h| h.set_failure("export of import", Failure::Unavailable(String::new()))),
];

#[test]
fn correct_history_exercises_and_keeps_every_promise() {
    let report = check_history(&[build_correct_history().0]);
    assert!(report.list_violated().is_empty() && report.list_unexercised().is_empty(), "{report}");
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
    for promise in Promise::ALL {
        assert!(MUTATIONS.iter().any(|entry| entry.0 == *promise), "{promise:?} has no mutation");
    }
}

#[test]
fn empty_history_exercises_no_promise() {
    assert_eq!(check_history(&[]).list_unexercised(), Promise::ALL);
}

#[test]
fn write_of_a_killed_process_may_survive_or_not() {
    for recovered in [&[1][..], &[1, 3]] {
        let mut history = History(Process::default());
        history.add_open("first", FIRST, 0, &[]);
        history.add_write("first", 1, build_gated(1, &[]));
        history.add_write("first", 3, Response::Done);
        history.get_call("write 3").response = None;
        history.add_open("second", SECOND, recovered.len() as u64, recovered);
        assert_eq!(history.list_violated(), []);
    }
}

#[test]
fn write_without_a_ticket_may_survive_but_a_failed_one_may_not() {
    let stop = Failure::DurabilityTimeout;
    let violations = [Promise::CommitPrefix, Promise::ExactContents, Promise::RefusalLeavesNoTrace];
    for (response, expected) in
        [(Response::Unticketed(stop.clone()), &[][..]), (Response::Failed(stop), &violations)]
    {
        let mut history = History(Process::default());
        history.add_open("first", FIRST, 0, &[]);
        history.add_write("first", 1, response);
        history.add_open("second", SECOND, 1, &[1]);
        assert_eq!(history.list_violated(), expected);
    }
}

#[test]
fn import_that_timed_out_may_appear_later() {
    let mut history = History(Process::default());
    let timeout = Response::Failed(Failure::DurabilityTimeout);
    history.add_call("import", None, Request::Import(build_write(9)), timeout);
    for response in [Response::Failed(Failure::NotFound), Response::Exported(build_snapshot(&[9]))]
    {
        history.add_call("export of import", None, Request::Export, response);
    }
    assert_eq!(history.list_violated(), []);
}

#[test]
fn unanswered_burst_may_skip_only_refusable_calls_that_left_no_trace() {
    let violations = [Promise::CommitPrefix, Promise::ExactContents];
    for (refusable_index, applied_mask, recovered_ids, sequence, expected) in [
        (1, 0b101, &[20, 22][..], 2, &[][..]),
        (1, 0b111, &[20, 21, 22], 3, &[]),
        (1, 0b001, &[20], 1, &[]),
        // A call that cannot be refused is missing.
        (0, 0b101, &[20, 22], 2, &violations),
        // A call was applied only in part.
        (1, 0b111, &[20, 22], 3, &[Promise::ExactContents]),
        (1, 0b101, &[20, 21, 22], 2, &[Promise::ExactContents]),
        // A refusable call committed, and was lost from the middle.
        (1, 0b101, &[20, 22], 3, &[Promise::CommitPrefix]),
    ] {
        let mut history = History(Process::default());
        history.add_open("fourth", FOURTH, 0, &[]);
        history.add_burst("burst", &[20, 21, 22], None, Response::Done);
        let burst = history.get_call("burst");
        burst.response = None;
        let Request::Burst { refusable_indexes, .. } = &mut burst.request else { unreachable!() };
        *refusable_indexes = vec![refusable_index];
        history.add_open("fifth", FIFTH, sequence, recovered_ids);
        let last_burst = Some(BurstMark { first_write_id: 20, applied_mask });
        let snapshot = Snapshot { last_burst, ..build_snapshot(recovered_ids) };
        history.set_response("fifth read", Response::Gated { sequence, snapshot });
        assert_eq!(history.list_violated(), expected, "{applied_mask:b}, {recovered_ids:?}");
    }
}

#[test]
fn earlier_vacuum_does_not_excuse_a_commit_that_is_missing_from_a_burst() {
    let violation = [Promise::CommitPrefix];
    for (vacuum_response, sequence, expected) in [
        (build_gated(2, &[10]), 4, &[][..]),
        (build_gated(1, &[10]), 3, &[]),
        (Response::Failed(Failure::Refused), 3, &[]),
        // Write 21 committed, and was lost from the middle.
        (build_gated(2, &[10]), 5, &violation),
        (build_gated(1, &[10]), 4, &violation),
        (Response::Failed(Failure::Refused), 4, &violation),
        // The commit of the VACUUM is missing.
        (build_gated(2, &[10]), 3, &violation),
    ] {
        let mut history = History(Process::default());
        history.add_open("fourth", FOURTH, 0, &[]);
        history.add_write("fourth", 10, build_gated(1, &[]));
        history.add_call("vacuum", Some("fourth"), Request::Vacuum, vacuum_response.clone());
        history.add_burst("burst", &[20, 21, 22], None, Response::Done);
        history.get_call("burst").response = None;
        history.add_open("fifth", FIFTH, sequence, &[10, 20, 22]);
        let last_burst = Some(BurstMark { first_write_id: 20, applied_mask: 0b101 });
        let snapshot = Snapshot { last_burst, ..build_snapshot(&[10, 20, 22]) };
        history.set_response("fifth read", Response::Gated { sequence, snapshot });
        assert_eq!(history.list_violated(), expected, "{vacuum_response:?}, sequence {sequence}");
    }
}

#[test]
fn only_a_refusable_call_of_a_burst_may_fail_without_a_stop() {
    let (violation, stop) = ([Promise::ExpectedErrors], Err(Failure::DurabilityTimeout));
    for (refusable_index, last_result, barrier, expected) in [
        (1, Durable, Ok(()), &[][..]),
        (0, NotApplied, stop.clone(), &[]),
        (0, Durable, Ok(()), &violation),
        // The stop came after the next call, so it is not the cause.
        (0, Durable, stop, &violation),
    ] {
        let mut history = History(Process::default());
        history.add_open("fourth", FOURTH, 0, &[]);
        let response = Response::Burst { results: vec![Durable, NotApplied, last_result], barrier };
        history.add_burst("burst", &[20, 21, 22], None, response);
        let burst = history.get_call("burst");
        let Request::Burst { refusable_indexes, .. } = &mut burst.request else { unreachable!() };
        *refusable_indexes = vec![refusable_index];
        assert_eq!(history.list_violated(), expected);
    }
}

#[test]
fn every_binding_must_exercise_durability() {
    let idle = Process { binding: "idle".into(), ..Process::default() };
    let unexercised = check_history(&[build_correct_history().0, idle]).list_unexercised();
    assert!(unexercised.contains(&Promise::Durability) && !unexercised.contains(&Promise::Delete));
}

#[test]
fn only_timestamps_of_one_clock_are_compared() {
    let mut owner = History(Process::default());
    owner.add_open("first", FIRST, 0, &[]);
    owner.add_write("first", 1, build_gated(1, &[]));
    let mut reader = History(Process::default());
    reader.add_call("export", None, Request::Export, Response::Exported(build_snapshot(&[])));
    let check = |reader: &History| check_history(&[owner.0.clone(), reader.0.clone()]);

    reader.get_call("export").start = Timestamp { clock_id: 1, time_ns: 1000 };
    assert_eq!(check(&reader).list_violated(), [Promise::FreshExport]);
    reader.get_call("export").start.clock_id = 2;
    assert_eq!(check(&reader).list_violated(), []);
    reader.0.mark_as_final();
    assert_eq!(check(&reader).list_violated(), [Promise::FreshExport]);
}

#[test]
fn lost_commit_is_found_without_a_common_clock() {
    let mut owner = History(Process::default());
    owner.add_open("first", FIRST, 0, &[]);
    owner.add_write("first", 1, build_gated(1, &[]));
    let mut successor = History(Process::default());
    successor.add_open("second", SECOND, 0, &[]);
    for call in &mut successor.0.calls {
        (call.start.clock_id, call.response.as_mut().unwrap().0.clock_id) = (2, 2);
    }
    assert_eq!(check_history(&[successor.0, owner.0]).list_violated(), [Promise::Durability]);
}
