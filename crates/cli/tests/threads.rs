//! Threads that share one `Database`.

mod support;

use std::sync::Barrier;

use pagegate::{Database, Transaction, rusqlite};
use support::{TestCluster, await_with_timeout};

const THREAD_COUNT: usize = 4;
const CALL_COUNT: usize = 50;

/// The thread and the call that inserted each row, in the order of `row_index`.
type Rows = Vec<(i64, (i64, i64))>;

/// Reads the row count and inserts it as the key, which fails if another call runs in between.
fn append_row(tx: &Transaction<'_>, call_id: (i64, i64)) -> rusqlite::Result<i64> {
    let row_index = tx.query_row("SELECT count(*) FROM log", [], |row| row.get(0))?;
    std::thread::yield_now();
    tx.execute("INSERT INTO log VALUES (?1, ?2, ?3)", [row_index, call_id.0, call_id.1])?;
    Ok(row_index)
}

/// Queues all calls of one thread, and returns the rows that they report as durable.
async fn run_calls(database: &Database, thread_index: i64) -> Rows {
    let call_ids = (0..).take(CALL_COUNT).map(|call_index| (thread_index, call_index));
    let queue_call = |call_id| (database.transaction(move |tx| append_row(tx, call_id)), call_id);
    let mut rows = Vec::new();
    for (call, call_id) in call_ids.map(queue_call).collect::<Vec<_>>() {
        rows.push((await_with_timeout("a call", call.durable()).await.unwrap(), call_id));
    }
    assert!(rows.is_sorted(), "the calls of thread {thread_index} were reordered: {rows:?}");
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_of_several_threads_run_one_at_a_time_in_the_order_of_each_thread() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let database = &host.open_or_create("room").await.unwrap();
    let schema = "CREATE TABLE log (row_index INTEGER PRIMARY KEY, thread_index, call_index)";
    database.transaction(|tx| tx.execute_batch(schema)).durable().await.unwrap();

    let (runtime, barrier) = (&tokio::runtime::Handle::current(), &Barrier::new(THREAD_COUNT));
    let mut expected: Rows = std::thread::scope(|scope| {
        let spawn_thread = |thread_index| {
            scope.spawn(move || {
                barrier.wait();
                runtime.block_on(run_calls(database, thread_index))
            })
        };
        let threads: Vec<_> = (0..).take(THREAD_COUNT).map(spawn_thread).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    expected.sort_unstable();

    let next_host = cluster.connect_host().await;
    let reopened = next_host.open("room").await.unwrap();
    let stored = reopened.transaction(|tx| {
        tx.prepare("SELECT * FROM log ORDER BY row_index")?
            .query_map([], |row| Ok((row.get(0)?, (row.get(1)?, row.get(2)?))))?
            .collect::<rusqlite::Result<Rows>>()
    });
    assert_eq!(stored.durable().await.unwrap(), expected);
}
