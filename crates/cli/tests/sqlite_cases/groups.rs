//! Queued calls that pass a connection on with its lent pages, and each event that ends such a group.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use pagegate::rusqlite;
use pagegate::{BacklogPolicy, Call, CallError, Database, Error, Host, Transaction};
use pagegate_protocol::admin::Fault;

use crate::in_place::SCHEMA;
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout};
use crate::{ModeledDatabase, build_insert_sql};

const UPDATE: &str = "UPDATE player SET gold = gold + 1 WHERE id IN (1, 2)";

/// Returns a database that shares its connections, and the other one that makes it do so.
async fn create_sharing_databases(host: &Host) -> [ModeledDatabase; 2] {
    let mut rooms =
        [ModeledDatabase::create(host, "room").await, ModeledDatabase::create(host, "peer").await];
    for room in &mut rooms {
        room.run_durably(&SCHEMA.join(";")).await;
        room.run_durably(UPDATE).await;
    }
    rooms
}

/// Keeps the later calls queued until the result is dropped. The first of them starts a group.
fn block_queue(database: &Database) -> mpsc::Sender<()> {
    let ((sender, receiver), (start_sender, start)) = (mpsc::channel(), mpsc::channel());
    drop(database.transaction(move |_| {
        start_sender.send(()).unwrap();
        Ok::<_, Error>(receiver.recv().is_ok())
    }));
    start.recv().unwrap();
    sender
}

/// Also returns a flag that tells whether the call began with lent pages.
fn submit_sql(database: &Database, sql: &'static str) -> (Call<()>, Arc<AtomicBool>) {
    let is_successor = Arc::new(AtomicBool::new(false));
    let shared_flag = is_successor.clone();
    let call = database.transaction(move |tx: &Transaction<'_>| {
        shared_flag.store(tx.count_lent_pages() > 0, Relaxed);
        tx.execute_batch(sql)
    });
    (call, is_successor)
}

/// An older SQLite cannot reset its cache, and so lends no page.
fn can_lend_pages() -> bool {
    rusqlite::version_number() >= 3_040_001
}

/// Runs `sql` as the successor of a commit, and one more call, and compares each with the model.
async fn run_in_group(room: &mut ModeledDatabase, sql: &'static str) {
    // A connection's first commit in place rewrites page 1, and passes nothing on.
    for _ in 0..20 {
        let (blocker, mut sequence) = (block_queue(&room.database), room.database.committed());
        let calls = [UPDATE, sql, UPDATE].map(|sql| (sql, submit_sql(&room.database, sql)));
        let is_successor = calls[1].1.1.clone();
        drop(blocker);
        for (call_sql, (call, _)) in calls {
            let expected = room.model.execute_batch(&format!("BEGIN; {call_sql}; COMMIT"));
            drop(room.model.execute_batch("ROLLBACK"));
            let gated = await_with_timeout("a call", call).await.unwrap();
            sequence += u64::from(gated.ticket().has_own_commit());
            assert_eq!(gated.ticket().sequence(), sequence, "{call_sql}");
            assert!(call_sql != UPDATE || gated.ticket().has_own_commit());
            assert_eq!(gated.durable().await.unwrap(), expected, "{call_sql}");
        }
        if is_successor.load(Relaxed) || !can_lend_pages() {
            return;
        }
    }
    panic!("{sql} never ran as a successor");
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_that_fails_or_leaves_the_fast_path_keeps_the_commits_of_its_group() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let [mut room, mut peer] = create_sharing_databases(&host).await;
    room.model.execute_batch("PRAGMA foreign_keys = ON").unwrap();
    for sql in [
        UPDATE,
        "SELECT * FROM player WHERE id = 1",
        "UPDATE player SET gold = gold WHERE id = 1",
        "UPDATE player SET gold = gold + 5 WHERE id = 2; UPDATE OR ROLLBACK player SET gold = -1 WHERE id = 1",
        "UPDATE OR FAIL player SET gold = iif(id = 1, 7, -1) WHERE id IN (1, 2)",
        "UPDATE player SET gold = 9 WHERE id = 1; UPDATE item SET owner = 5000 WHERE id = 1",
        "SAVEPOINT s; UPDATE player SET gold = 3 WHERE id = 1; ROLLBACK TO s; RELEASE s",
        "UPDATE player SET state = state || printf('%.*c', 9000, 'g') WHERE id = 1",
        "UPDATE player SET state = '' WHERE id = 1",
        "UPDATE player SET gold = gold + 1",
        "PRAGMA user_version = 4",
    ] {
        run_in_group(&mut room, sql).await;
        room.assert_local_contents().await;
        run_in_group(&mut peer, UPDATE).await;
    }
    room.assert_stored_contents(&cluster).await;
    peer.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_that_misses_a_page_keeps_the_commits_of_its_group() {
    let cluster = TestCluster::start().await;
    let [room, peer] = create_sharing_databases(&cluster.connect_host().await).await;
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let (mut room, _peer) = (room.move_to(&host).await, peer.move_to(&host).await);
    run_in_group(&mut room, UPDATE).await;
    let fetched_page_count = host.get_statistics().fetched_page_count;
    run_in_group(&mut room, "UPDATE player SET gold = gold + 1 WHERE id IN (1, 600)").await;
    assert!(host.get_statistics().fetched_page_count > fetched_page_count);
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_that_is_refused_late_or_a_script_leaves_no_change_in_its_pages() {
    const READ: &str = "SELECT * FROM player WHERE id = 1";
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| {
        (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
    });
    let host = host.await;
    let [mut room, mut peer] = create_sharing_databases(&host).await;
    run_in_group(&mut room, UPDATE).await;

    let blocker = block_queue(&room.database);
    let first = submit_sql(&room.database, UPDATE).0;
    let late =
        room.database.transaction_with_deadline(Instant::now(), |it| it.execute_batch(UPDATE));
    drop(blocker);
    assert!(matches!(late.await, Err(Error::DeadlineExceeded)));
    room.assert_local_contents_after(first).await;

    let blocker = block_queue(&room.database);
    let first = submit_sql(&room.database, UPDATE).0;
    let script = room.database.execute(|it| it.execute_batch("BEGIN; DELETE FROM item; ROLLBACK"));
    drop(blocker);
    script.durable().await.unwrap();
    room.assert_local_contents_after(first).await;

    // The same schema in both, so that they keep sharing.
    peer.run_durably(&build_insert_sql(0, 0, 0, 'f').replace("item", "log")).await;
    room.run_durably(&build_insert_sql(0, 0, 0, 'f').replace("item", "log")).await;
    peer.run_durably(UPDATE).await;
    run_in_group(&mut room, UPDATE).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    room.try_sql(&build_insert_sql(1, 1, 1_200_000, 'f').replace("item", "log")).await.unwrap();
    let blocker = block_queue(&room.database);
    let (read, (refused, is_successor)) =
        (submit_sql(&room.database, READ).0, submit_sql(&room.database, UPDATE));
    drop(blocker);
    assert!(matches!(refused.durable().await, Err(CallError::NotApplied(Error::Refused))));
    assert!(is_successor.load(Relaxed) || !can_lend_pages());
    cluster.inject_fault(None, Fault::Clear).await;
    await_with_timeout("a read", read.durable()).await.unwrap();
    room.assert_stored_contents(&cluster).await;
}

impl ModeledDatabase {
    /// `call` runs [`UPDATE`].
    async fn assert_local_contents_after(&mut self, call: Call<()>) {
        call.durable().await.unwrap();
        self.model.execute_batch(UPDATE).unwrap();
        self.assert_local_contents().await;
    }
}
