//! Deadlines, and admission by queue time.

use std::time::{Duration, Instant};

use pagegate::{CallError, Error, Transaction, rusqlite};

use crate::support::{TIMEOUT, TestCluster, await_with_timeout};
use crate::{block_queue, query_value, run_durably};

fn increment_counter(tx: &Transaction<'_>) -> rusqlite::Result<usize> {
    tx.execute("UPDATE counter SET value = value + 1", [])
}

const SCHEMA: &str = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)";

#[tokio::test(flavor = "multi_thread")]
async fn call_whose_turn_comes_after_its_deadline_does_not_run() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, SCHEMA).await;
    let blocker = block_queue(&db);
    let deadline = Instant::now() + Duration::from_millis(20);
    let late = db.transaction_with_deadline(deadline, increment_counter);
    let timely = db.transaction_with_deadline(deadline + TIMEOUT, increment_counter);
    tokio::time::sleep_until(deadline.into()).await;
    drop(blocker);
    timely.durable().await.unwrap();
    assert!(matches!(db.ticket().await, Err(Error::DiscardedCall(_))));
    let Err(CallError::NotApplied(error)) = late.durable().await else {
        panic!("a call ran after its deadline");
    };
    assert!(matches!(error, Error::DeadlineExceeded) && error.is_retryable());
    assert_eq!(query_value::<i64>(&mut db, "SELECT value FROM counter").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_behind_a_long_call_of_their_own_database_are_not_refused() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, SCHEMA).await;
    let blocker = block_queue(&db);
    for _ in 0..150 {
        assert!(db.transaction(increment_counter).is_admitted());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(blocker);
    assert_eq!(query_value::<i64>(&mut db, "SELECT value FROM counter").await, 150);
}

/// Each call takes 200 us of CPU, and each database always has 60 of them queued, which is below every
/// limit on the number of calls.
#[tokio::test(flavor = "multi_thread")]
async fn overloaded_host_refuses_new_calls_but_no_required_one_and_then_recovers() {
    const QUEUE_LENGTH: u64 = 60;
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.max_queue_delay = Duration::from_millis(5)).await;
    let mut rooms = Vec::new();
    for index in 0..4 * std::thread::available_parallelism().unwrap().get() {
        let mut db = host.open_or_create(&format!("room/{index}")).await.unwrap();
        run_durably(&mut db, SCHEMA).await;
        rooms.push((db.committed(), db));
    }
    let compute_and_increment = |tx: &Transaction<'_>| {
        let end = Instant::now() + Duration::from_micros(200);
        while Instant::now() < end {}
        increment_counter(tx)
    };
    let overload_until_refusal = async {
        loop {
            for (index, (admitted_count, db)) in rooms.iter_mut().enumerate() {
                while *admitted_count - db.committed() < QUEUE_LENGTH {
                    let call = db.transaction(compute_and_increment);
                    if !call.is_admitted() {
                        assert!(db.required_transaction(increment_counter).is_admitted());
                        *admitted_count += 1;
                        return (index, call);
                    }
                    *admitted_count += 1;
                }
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let (index, refused) = await_with_timeout("a refusal", overload_until_refusal).await;
    assert!(matches!(refused.await, Err(Error::Refused)));
    for (admitted_count, db) in &rooms {
        db.ticket().await.unwrap();
        assert_eq!(db.flushed(), *admitted_count);
    }
    rooms[index].1.transaction(increment_counter).durable().await.unwrap();
}
