//! A result describes its own call, and a barrier covers every call before it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagegate::{
    Call, CallError, Database, Error, OpenOptions, Outcome, OutputGate, StopReason, Ticket,
    TicketKind, rusqlite,
};
use pagegate_protocol::admin::Fault;

use crate::support::{TIMEOUT, TestCluster, UNTIL_CLEARED, await_with_timeout};
use crate::{block_queue, query_value, run_durably, submit_sql};

const SCHEMA: &str = "CREATE TABLE item (id INTEGER PRIMARY KEY, gold CHECK (gold >= 0));
    CREATE TABLE owner (item REFERENCES item DEFERRABLE INITIALLY DEFERRED)";
const INSERT_ROW: &str = "INSERT INTO item (gold) VALUES (1)";
const VIOLATE_CHECK: &str = "INSERT INTO item (gold) VALUES (-1)";
const COUNT_ROWS: &str = "SELECT count(*) FROM item";

async fn create_room(cluster: &TestCluster) -> (pagegate::Host, Database) {
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, SCHEMA).await;
    (host, db)
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_call_has_no_successful_ticket_and_never_survives() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let committed = submit_sql(&db, INSERT_ROW).await.unwrap();
    let failed = submit_sql(&db, VIOLATE_CHECK).await.unwrap();
    assert!(committed.is_committed() && !failed.is_committed());
    assert!(matches!(failed.ticket().await, Err(Error::RolledBack)));
    let id = failed.ticket().to_string().parse().unwrap();
    assert_eq!(db.get_outcome(id).unwrap(), Outcome::Lost);
    assert!(failed.durable().await.unwrap().is_err());

    let next = host.open("room").await.unwrap();
    assert_eq!(next.get_outcome(committed.ticket().id()).unwrap(), Outcome::Survived);
    assert_eq!(next.get_outcome(id).unwrap(), Outcome::Lost);
    let other = host.open_or_create("other").await.unwrap();
    assert_eq!(other.get_outcome(committed.ticket().id()).unwrap(), Outcome::Expired);
}

#[tokio::test(flavor = "multi_thread")]
async fn error_of_a_mapped_value_tells_whether_the_call_was_applied() {
    let cluster = TestCluster::start().await;
    let (_host, mut db) = create_room(&cluster).await;
    let mut results = Vec::new();
    for sql in [INSERT_ROW, VIOLATE_CHECK] {
        let gated = submit_sql(&db, sql)
            .await
            .unwrap()
            .map(|_| Err::<(), _>(rusqlite::Error::InvalidQuery));
        results.push(pagegate::Call::from(gated).durable().await);
    }
    let is_expected =
        matches!(results[..], [Err(CallError::MapFailed(_)), Err(CallError::RolledBack(_))]);
    assert!(is_expected, "{results:?}");
    let errors: Vec<_> = results.into_iter().map(|it| Error::from(it.unwrap_err())).collect();
    assert!(matches!(errors[..], [Error::MapFailed(_), Error::Sql(_)]), "{errors:?}");
    let inner_error = errors.into_iter().next().unwrap();
    let result = db.transaction(move |_| Err::<(), _>(inner_error)).durable().await;
    assert!(matches!(result.map_err(Error::from), Err(Error::Nested(_))));
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_fails_after_returning_its_row_is_an_error() {
    let cluster = TestCluster::start().await;
    let (_host, mut db) = create_room(&cluster).await;
    let sql = "INSERT INTO owner VALUES (7) RETURNING item";
    let read_item = |row: &rusqlite::Row<'_>| row.get::<_, i64>(0);
    let calls = [
        db.execute(move |tx| tx.query_row(sql, [], read_item)),
        db.transaction(move |tx| tx.query_row(sql, [], read_item)),
    ];
    for call in calls {
        let result = call.durable().await;
        assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
    }
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM owner").await, 0);
}

/// Some accepted versions of rusqlite have safe methods that do this on a `&Connection`.
#[tokio::test(flavor = "multi_thread")]
async fn setup_that_replaces_a_hook_fails_the_open() {
    use std::ptr::null_mut;

    use rusqlite::ffi;
    let removals: [fn(&rusqlite::Connection); 4] = [
        // SAFETY: the connection is open.
        |it| _ = unsafe { ffi::sqlite3_set_authorizer(it.handle(), None, null_mut()) },
        // SAFETY: as above.
        |it| _ = unsafe { ffi::sqlite3_rollback_hook(it.handle(), None, null_mut()) },
        // SAFETY: as above.
        |it| _ = unsafe { ffi::sqlite3_commit_hook(it.handle(), None, null_mut()) },
        // SAFETY: as above.
        |it| unsafe { ffi::sqlite3_progress_handler(it.handle(), 0, None, null_mut()) },
    ];
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    for (index, remove_hook) in removals.into_iter().enumerate() {
        let remove_hook = move |connection: &rusqlite::Connection| {
            remove_hook(connection);
            Ok(())
        };
        let setup = pagegate::ConnectionSetup::new(remove_hook);
        let open = host.open_with("other", OpenOptions::new().create().connection_setup(&setup));
        assert!(matches!(open.await, Err(Error::Unsupported(_))), "{index}");
    }
    let error = submit_sql(&db, "COMMIT").durable().await.unwrap_err();
    assert!(error.to_string().contains("savepoint"), "{error}");
    assert_stop_ends_endless_statement(&host, &db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_after_a_handled_rollback_names_the_cause() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    let call = db.transaction(|tx| {
        tx.execute("INSERT OR ROLLBACK INTO item (gold) VALUES (-1)", []).unwrap_err();
        tx.execute(INSERT_ROW, [])
    });
    let error = call.durable().await.unwrap_err();
    assert!(
        error.to_string().contains("an earlier error has rolled the transaction back"),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_fails_behind_a_call_whose_error_conversion_panics() {
    struct PanickingError;
    impl From<rusqlite::Error> for PanickingError {
        fn from(_: rusqlite::Error) -> Self {
            panic!("expected by the test")
        }
    }
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    let blocker = block_queue(&db);
    let call = db.transaction(|tx| {
        Ok::<_, PanickingError>(tx.execute("INSERT INTO owner VALUES (7)", []).unwrap())
    });
    let barrier = db.ticket();
    drop(blocker);
    assert!(matches!(barrier.await, Err(Error::DiscardedCall(_))));
    assert!(matches!(call.await, Err(Error::Panicked)));
}

#[tokio::test(flavor = "multi_thread")]
async fn execute_is_applied_as_a_whole_or_not_at_all() {
    let cluster = TestCluster::start().await;
    let (_host, mut db) = create_room(&cluster).await;
    let committed = db.committed();
    let script =
        format!("{INSERT_ROW}; CREATE TABLE note (id); VACUUM; BEGIN; {INSERT_ROW}; COMMIT");
    let failing_script = format!("{script}; {VIOLATE_CHECK}");
    db.execute(move |tx| tx.execute_batch(&failing_script)).durable().await.unwrap_err();
    assert_eq!((db.committed(), query_value::<i64>(&mut db, COUNT_ROWS).await), (committed, 0));

    let call = db.execute(move |tx| {
        tx.execute_batch(&script)?;
        tx.execute(VIOLATE_CHECK, []).unwrap_err();
        tx.execute_batch("BEGIN; DELETE FROM item; ROLLBACK")
    });
    call.durable().await.unwrap();
    assert_eq!((db.committed(), query_value::<i64>(&mut db, COUNT_ROWS).await), (committed + 1, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_waits_for_queued_calls_and_has_no_outcome_before() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    drop(submit_sql(&db, INSERT_ROW));
    let (mut ticket, value) = (db.ticket(), db.gate_value::<_, Error>("done"));
    assert!(!ticket.is_durable() && ticket.id().kind == TicketKind::Undetermined);
    assert!(matches!(db.get_outcome(ticket.id()), Err(Error::InvalidTicket(_))));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut ticket).await.is_err());

    let committed = db.committed();
    drop(release);
    assert_eq!(value.durable().await.unwrap(), "done");
    assert!(ticket.is_durable() && ticket.sequence() == committed + 1);
    assert_eq!(db.get_outcome(ticket.id()).unwrap(), Outcome::Survived);
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_behind_a_call_that_never_ran_does_not_survive() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    db.ticket().await.unwrap();
    let release = block_queue(&db);
    let (call, ticket) = (submit_sql(&db, INSERT_ROW), db.ticket());
    let next = host.open("room").await.unwrap();
    db.stopped().await;
    drop(release);
    assert!(matches!(call.durable().await, Err(CallError::NotApplied(Error::Stopped(_)))));
    assert!(matches!(ticket.clone().await, Err(Error::Stopped(_))));
    assert_eq!(next.get_outcome(ticket.id()).unwrap(), Outcome::Lost);
}

/// Returns the outcome of `ticket` after a round trip through its text, or `None` for a partial one.
fn get_whole_outcome(db: &Database, ticket: &Ticket) -> Option<Outcome> {
    match db.get_outcome(ticket.to_string().parse().unwrap()) {
        Err(Error::PartlyApplied(_)) => None,
        result => Some(result.unwrap()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_barrier_has_no_surviving_call() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    db.ticket().await.unwrap();
    submit_sql(&db, INSERT_ROW).durable().await.unwrap();
    db.gate_value::<_, Error>("a gated value does not end the calls").durable().await.unwrap();
    let release = block_queue(&db);
    let (_second_call, first, repeated) = (submit_sql(&db, INSERT_ROW), db.ticket(), db.ticket());
    let (_third_call, second) = (submit_sql(&db, INSERT_ROW), db.ticket());
    let mut next = host.open("room").await.unwrap();
    db.stopped().await;
    let (_rejected_call, third) = (submit_sql(&db, INSERT_ROW), db.ticket());
    drop(release);
    third.clone().await.unwrap_err();
    let outcomes = [first, repeated, second, third].map(|it| get_whole_outcome(&next, &it));
    assert_eq!(outcomes, [None, None, Some(Outcome::Lost), Some(Outcome::Lost)]);
    assert_eq!(query_value::<i64>(&mut next, COUNT_ROWS).await, 1);
}

/// Each case has groups of one to three calls with a barrier behind each, and loses the later commits.
#[tokio::test(flavor = "multi_thread")]
async fn outcome_of_each_barrier_describes_the_rows_of_its_calls() {
    const GROUP_SIZES: [i64; 4] = [1, 3, 1, 2];
    let mut cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(5);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let mut rooms = Vec::new();
    for durable_count in 0..GROUP_SIZES.iter().sum() {
        let name = format!("room/{durable_count}");
        let mut db = host.open_or_create(&name).await.unwrap();
        run_durably(&mut db, "CREATE TABLE item (group_index)").await;
        rooms.push((host.open(&name).await.unwrap(), durable_count, Vec::new()));
    }
    let calls = GROUP_SIZES.iter().enumerate().flat_map(|(group_index, &size)| {
        (1..=size).map(move |call_number| (group_index, call_number == size))
    });
    for is_durable in [true, false] {
        for (db, durable_count, barriers) in &mut rooms {
            let calls = calls.clone().zip(0..).filter(|it| (it.1 < *durable_count) == is_durable);
            for ((group_index, is_last), _) in calls {
                let sql = format!("INSERT INTO item VALUES ({group_index})");
                let gated = submit_sql(db, &sql).await.unwrap();
                barriers.extend(is_last.then(|| db.ticket()));
                if is_durable {
                    gated.durable().await.unwrap().unwrap();
                }
            }
        }
        if is_durable {
            (0..3).for_each(|index| cluster.kill_node(index).unwrap());
        }
    }
    for (db, ..) in &rooms {
        db.stopped().await;
    }
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let host = cluster.connect_host().await;
    for (db, _, barriers) in rooms {
        let mut next = host.open(db.name().as_str()).await.unwrap();
        for (index, (barrier, size)) in barriers.iter().zip(GROUP_SIZES).enumerate() {
            let sql = format!("SELECT count(*) FROM item WHERE group_index = {index}");
            let expected = match query_value::<i64>(&mut next, &sql).await {
                0 => Some(Outcome::Lost),
                row_count => (row_count == size).then_some(Outcome::Survived),
            };
            assert_eq!(get_whole_outcome(&next, barrier), expected, "{db:?}, barrier {index}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_behind_a_discarded_failure_is_not_lost_with_a_surviving_call() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    db.ticket().await.unwrap();
    drop((submit_sql(&db, VIOLATE_CHECK), submit_sql(&db, INSERT_ROW)));
    let barrier = db.ticket();
    assert!(matches!(barrier.clone().await, Err(Error::DiscardedCall(_))));
    assert_eq!(get_whole_outcome(&db, &barrier), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn barriers_behind_one_call_are_determined_together() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    db.ticket().await.unwrap();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let _call = db.transaction(move |_| Ok::<_, Error>(released.recv()));
    let tickets: Vec<_> = (0..50_000).map(|_| db.ticket()).collect();
    let waiter = tokio::spawn(tickets[0].clone());
    drop(release);
    // A waiter is woken only after the last barrier, so polling is stricter than awaiting.
    let deadline = std::time::Instant::now() + crate::support::TIMEOUT;
    while db.get_outcome(tickets[0].id()).is_err() {
        assert!(std::time::Instant::now() < deadline, "the first barrier stayed undetermined");
        std::thread::yield_now();
    }
    assert_eq!(db.get_outcome(tickets.last().unwrap().id()).unwrap(), Outcome::Survived);
    waiter.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_failure_fails_the_next_barrier_or_the_close() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    drop(submit_sql(&db, VIOLATE_CHECK));
    let error = db.ticket().await.unwrap_err();
    assert!(matches!(&error, Error::DiscardedCall(cause) if cause.contains("CHECK")), "{error}");
    db.ticket().await.unwrap();

    drop(submit_sql(&db, "INSERT INTO missing VALUES (1)"));
    let error = db.close().await.unwrap_err();
    assert!(matches!(&error, Error::DiscardedCall(cause) if cause.contains("missing")), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_barrier_fails_for_a_failure_that_an_earlier_barrier_reports() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    drop(submit_sql(&db, VIOLATE_CHECK));
    let first = db.ticket();
    let release = block_queue(&db);
    let (ticket, message) = (db.ticket(), db.gate_value::<_, Error>("score saved"));
    assert!(matches!(first.await, Err(Error::DiscardedCall(_))));
    let new_ticket = db.ticket();
    drop(release);
    assert!(matches!(ticket.await, Err(Error::DiscardedCall(_))));
    assert!(matches!(message.durable().await, Err(CallError::NotApplied(Error::DiscardedCall(_)))));
    new_ticket.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn held_failure_fails_barriers_and_the_close_until_it_is_observed() {
    let cluster = TestCluster::start().await;
    let (host, mut db) = create_room(&cluster).await;
    db.ticket().await.unwrap();
    let is_unobserved = |result| matches!(result, Err(Error::DiscardedCall(_)));
    let call = submit_sql(&db, VIOLATE_CHECK);
    let (first, second) = (db.ticket(), db.ticket());
    assert!(is_unobserved(first.clone().await) && !second.is_durable());
    assert_eq!(db.get_outcome(second.id()).unwrap(), Outcome::Lost);
    db.ticket().await.unwrap();
    assert!(matches!(call.durable().await, Err(CallError::RolledBack(_))));
    // A result is final, and a barrier without one counts the failure as observed now.
    assert!(is_unobserved(first.await));
    second.await.unwrap();

    // A barrier neither covers nor reports a later failure.
    let (earlier, covering) = (db.ticket(), (submit_sql(&db, VIOLATE_CHECK), db.ticket()));
    let _gated = submit_sql(&db, VIOLATE_CHECK).await.unwrap();
    earlier.await.unwrap();
    assert!(is_unobserved(covering.1.await));
    assert!(is_unobserved(db.gate_value::<_, Error>(()).durable().await.map_err(Error::from)));

    let _gated = db.repeatable_transaction(|tx| tx.execute(VIOLATE_CHECK, [])).await.unwrap();
    assert!(is_unobserved(db.ticket().await));
    let _call = db.transaction(|_| -> Result<(), Error> { panic!("expected by the test") });
    assert!(is_unobserved(db.close().await));

    let db = host.open("room").await.unwrap();
    let _call = submit_sql(&db, VIOLATE_CHECK);
    assert_eq!(host.drain(TIMEOUT).await, [db.name().clone()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_result_resolves_after_a_thousand_clean_reopens() {
    let mut cluster = TestCluster::start().await;
    drop(create_room(&cluster).await);
    let timeout = Duration::from_secs(2);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let db = host.open("room").await.unwrap();
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    let (write, read) = (submit_sql(&db, INSERT_ROW), submit_sql(&db, "SELECT 1"));
    let Err(CallError::Unknown { ticket, .. }) = write.durable().await else {
        panic!("no outcome")
    };
    assert!(matches!(read.durable().await, Err(CallError::NotApplied(Error::Stopped(_)))));
    drop((db, host));

    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    let host = cluster.connect_host().await;
    for _ in 0..1000 {
        let db = host.open("room").await.unwrap();
        drop(submit_sql(&db, INSERT_ROW));
        db.close().await.unwrap();
    }
    let mut db = host.open("room").await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 1000);
    assert_eq!(db.get_outcome(ticket.to_string().parse().unwrap()).unwrap(), Outcome::Lost);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_required_call_stops_the_generation_before_the_next_call() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    let [first, failed, last] = [INSERT_ROW, VIOLATE_CHECK, INSERT_ROW]
        .map(|sql| db.required_transaction(move |tx| tx.execute(sql, [])));
    let ticket = db.ticket();
    drop(release);
    assert_eq!(first.durable().await.unwrap(), 1);
    assert!(matches!(failed.durable().await, Err(CallError::RolledBack(_))));
    let stopped = Error::Stopped(StopReason::RequiredCallFailed).to_string();
    assert_eq!(last.durable().await.unwrap_err().to_string(), stopped);
    assert_eq!(ticket.await.unwrap_err().to_string(), stopped);
    assert_eq!(query_value::<i64>(&mut host.open("room").await.unwrap(), COUNT_ROWS).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn full_queue_refuses_calls_and_a_refused_required_call_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    let submit_insert = || db.transaction(|tx| tx.execute(INSERT_ROW, []));
    let mut calls = vec![submit_insert()];
    while calls.last().is_some_and(Call::is_admitted) {
        calls.push(submit_insert());
    }
    let refused = calls.pop().unwrap().durable().await;
    assert!(matches!(refused, Err(CallError::NotApplied(Error::Refused))));
    let required = db.required_transaction(|tx| tx.execute(INSERT_ROW, [])).await;
    assert!(matches!(required, Err(Error::Refused)));
    drop(release);
    let call_count = calls.len() as i64;
    for call in calls {
        call.durable().await.unwrap();
    }
    assert_eq!(db.stopped().await, StopReason::RequiredCallFailed);
    let mut next = host.open("room").await.unwrap();
    assert_eq!(query_value::<i64>(&mut next, COUNT_ROWS).await, call_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn map_runs_only_once_the_value_is_durable() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let is_published = Arc::new(AtomicBool::new(false));
    let flag = is_published.clone();
    let gated = submit_sql(&db, INSERT_ROW).await.unwrap().map(move |_| flag.store(true, Relaxed));
    let mut durable = std::pin::pin!(gated.durable());
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut durable).await.is_err());
    assert!(!is_published.load(Relaxed));
    cluster.inject_fault(None, Fault::Clear).await;
    durable.await.unwrap();
    assert!(is_published.load(Relaxed));
}

#[tokio::test(flavor = "multi_thread")]
async fn output_gate_returns_the_key_of_each_result_in_order() {
    let cluster = TestCluster::start().await;
    let (_host, db) = create_room(&cluster).await;
    let (gate, mut receiver) = OutputGate::with_default_capacity();
    for (player, sql) in [("ada", INSERT_ROW), ("grace", VIOLATE_CHECK)] {
        gate.try_push((player, submit_sql(&db, sql))).unwrap();
    }
    gate.try_push(("all", db.gate_value(()))).unwrap();
    for expected in [("ada", true), ("grace", false), ("all", true)] {
        let (player, result) = receiver.receive().await.unwrap();
        assert_eq!((player, result.is_ok()), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_runs_queued_calls_fails_opens_and_lists_a_dropped_loss() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    let call = submit_sql(&db, INSERT_ROW);
    assert_eq!(host.drain(Duration::from_millis(50)).await, [db.name().clone()]);
    drop(release);
    call.durable().await.unwrap();
    assert_eq!(host.drain(TIMEOUT).await, []);

    let timeout = Duration::from_secs(1);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let db = host.open("room").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let (name, stopped) = (db.name().clone(), db.stopped());
    drop((submit_sql(&db, INSERT_ROW), db));
    assert_eq!(await_with_timeout("the stop", stopped).await, StopReason::DurabilityTimeout);
    let (open, names) = tokio::join!(biased; host.open_or_create("late"), host.drain(TIMEOUT));
    assert!(matches!(open, Err(Error::Stopped(StopReason::Closed))), "{open:?}");
    assert_eq!(names, [name]);
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_owner_cannot_delete_the_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut db = host.open_with("room", OpenOptions::new().create().epoch(9)).await.unwrap();
    let error = host.delete_with_epoch("room", 8).await.unwrap_err();
    assert!(matches!(error, Error::StaleEpoch { requested: 8, current: 9 }), "{error}");
    run_durably(&mut db, SCHEMA).await;
    host.delete_with_epoch("room", 9).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_does_not_list_a_database_for_a_call_that_follows_it() {
    use futures_util::FutureExt;
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    let mut drain = Box::pin(host.drain(TIMEOUT));
    assert!((&mut drain).now_or_never().is_none());
    let (call, barrier) = (submit_sql(&db, INSERT_ROW), db.ticket());
    drop(release);
    assert_eq!(drain.await, []);
    assert!(matches!(barrier.await, Err(Error::Stopped(StopReason::Closed))));
    assert!(matches!(call.await, Err(Error::Stopped(StopReason::Closed))));
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_call_does_not_fail_an_earlier_barrier() {
    use futures_util::FutureExt;
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let release = block_queue(&db);
    drop(submit_sql(&db, INSERT_ROW));
    let earlier_barrier = db.ticket();
    let mut drain = Box::pin(host.drain(TIMEOUT));
    assert!((&mut drain).now_or_never().is_none());
    drop(submit_sql(&db, INSERT_ROW));
    let later_barrier = db.ticket();
    drop(release);
    assert_eq!(drain.await, []);
    let successor = host.open("room").await.unwrap();
    assert_eq!(successor.get_outcome(earlier_barrier.id()).unwrap(), Outcome::Survived);
    assert_eq!(successor.get_outcome(later_barrier.id()).unwrap(), Outcome::Lost);
    earlier_barrier.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn forked_child_gets_errors() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let is_forked = |error| matches!(error, Some(Error::Stopped(StopReason::Forked)));
    let release = block_queue(&db);
    let (mut queued_call, mut barrier) = (submit_sql(&db, INSERT_ROW).durable(), db.ticket());
    // SAFETY: the child only makes calls that fail without a contended lock, and exits.
    let pid = unsafe { libc::fork() };
    if pid == 0 {
        use futures_util::FutureExt;
        let has_errors =
            is_forked(submit_sql(&db, INSERT_ROW).now_or_never().and_then(Result::err))
                && matches!(
                    (&mut queued_call).now_or_never(),
                    Some(Err(CallError::Unknown { reason: StopReason::Forked, .. }))
                )
                && is_forked((&mut barrier).now_or_never().and_then(Result::err))
                && is_forked(db.ticket().now_or_never().and_then(Result::err))
                && is_forked(host.open("room").now_or_never().and_then(Result::err))
                && is_forked(db.close().now_or_never().and_then(Result::err));
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(i32::from(!has_errors)) };
    }
    let mut status = -1;
    // SAFETY: `pid` is a child of this process, and `status` is writable.
    assert_eq!((unsafe { libc::waitpid(pid, &raw mut status, 0) }, status), (pid, 0));
    drop(release);
    queued_call.await.unwrap();
    barrier.await.unwrap();
    submit_sql(&db, INSERT_ROW).durable().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_failure_stays_until_a_caller_has_received_it() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    let is_discarded = |result| matches!(result, Err(Error::DiscardedCall(_)));
    drop(submit_sql(&db, VIOLATE_CHECK).await.unwrap());
    drop((db.ticket(), db.gate_value::<_, Error>(())));
    assert!(is_discarded(db.ticket().await));

    let release = block_queue(&db);
    let call = submit_sql(&db, VIOLATE_CHECK).durable();
    assert!(tokio::time::timeout(Duration::from_millis(10), call).await.is_err());
    drop(release);
    assert!(is_discarded(db.ticket().await));

    // A client that has left needs no answer.
    let (gate, receiver) = OutputGate::with_default_capacity();
    gate.try_push(submit_sql(&db, VIOLATE_CHECK)).unwrap();
    drop((gate, receiver));
    db.ticket().await.unwrap();

    drop(submit_sql(&db, VIOLATE_CHECK));
    assert_eq!(host.drain(TIMEOUT).await, [db.name().clone()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_ends_a_statement_that_would_never_finish() {
    let cluster = TestCluster::start().await;
    let (host, db) = create_room(&cluster).await;
    assert_stop_ends_endless_statement(&host, &db).await;
}

async fn assert_stop_ends_endless_statement(host: &pagegate::Host, db: &Database) {
    let (started, has_started) = tokio::sync::oneshot::channel();
    let endless = db.transaction(|tx| {
        let _ = started.send(());
        tx.execute_batch(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n",
        )
    });
    let queued = submit_sql(db, INSERT_ROW);
    has_started.await.unwrap();
    drop(host.open("room").await.unwrap());
    for call in [endless, queued] {
        let result = await_with_timeout("the call", call).await;
        assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced(_)))), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn closure_that_waits_for_its_own_database_fails_instead_of_hanging() {
    let cluster = TestCluster::start().await;
    let db = Arc::new(create_room(&cluster).await.1);
    let (first, second) = (db.clone(), db.clone());
    let calls = [
        db.transaction(move |_| first.ticket().wait_blocking()),
        db.transaction(move |_| Ok(submit_sql(&second, "SELECT 1").durable_blocking()?)),
    ];
    for call in calls {
        assert!(matches!(await_with_timeout("the call", call).await, Err(Error::Panicked)));
    }
}
