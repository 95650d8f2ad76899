//! `acquire` and migrations.

use std::time::Duration;

use futures_util::future::join_all;
use pagegate::{
    CallError, ConnectionSetup, Database, Error, Host, OpenOptions, OpenSettings, StopReason,
};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, wait_until};
use crate::{block_queue, submit_sql};

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE log (version); INSERT INTO log VALUES (1)",
    "PRAGMA foreign_keys = OFF; BEGIN; INSERT INTO log VALUES (2); COMMIT; PRAGMA foreign_keys = ON",
    "ALTER TABLE log ADD COLUMN note; INSERT INTO log VALUES (3, 'new')",
];

fn build_settings(migration_count: usize) -> OpenSettings {
    OpenOptions::new().create().migrations(&MIGRATIONS[..migration_count])
}

/// Returns `user_version`, and the migrations that have run.
async fn read_versions(db: &Database) -> (u32, String) {
    let sql = "SELECT user_version, group_concat(version) FROM pragma_user_version, log";
    db.transaction(|tx| tx.query_row(sql, [], |row| row.try_into())).durable().await.unwrap()
}

fn count_open_databases(host: &Host) -> usize {
    host.get_statistics().open_database_count
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_acquires_share_one_generation_and_one_run_of_each_migration() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let acquire = |index: usize| {
        let host = host.clone();
        tokio::spawn(async move { host.acquire("room", build_settings(1 + index % 3)).await })
    };
    let rooms = join_all((0..60).map(acquire)).await;
    let rooms: Vec<_> = rooms.into_iter().map(|room| room.unwrap().unwrap()).collect();
    for room in &rooms {
        assert_eq!(room.generation(), rooms[0].generation());
        assert_eq!(read_versions(room).await, (3, "1,2,3".into()));
    }
}

#[tokio::test]
async fn room_closes_only_without_handles_and_keeps_its_commits() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.idle_timeout = Duration::from_secs(1)).await;
    let held = host.acquire("held", build_settings(1)).await.unwrap();
    let idle = host.acquire("idle", build_settings(1)).await.unwrap();
    let (generation, stop) = (idle.generation(), idle.stopped());
    drop(submit_sql(&idle, "INSERT INTO log VALUES (9)"));
    drop(idle);
    assert_eq!(host.acquire("idle", build_settings(1)).await.unwrap().generation(), generation);
    assert_eq!(stop.await, StopReason::Closed);
    wait_until("the idle room has closed", async || count_open_databases(&host) == 1).await;
    assert_eq!(read_versions(&held).await, (1, "1".into()));
    let idle = host.acquire("idle", build_settings(1)).await.unwrap();
    assert!(idle.generation() > generation);
    assert_eq!(read_versions(&idle).await, (1, "1,9".into()));
    assert_eq!(host.drain(Duration::from_secs(30)).await, []);
    assert_eq!(held.get_stop_reason(), Some(StopReason::Closed));
    assert!(
        host.acquire("held", build_settings(1)).await.unwrap().generation() > held.generation()
    );
}

#[tokio::test]
async fn handle_stays_with_its_generation() {
    let cluster = TestCluster::start().await;
    let (host, rival) = (cluster.connect_host().await, cluster.connect_host().await);
    let old = host.acquire("room", build_settings(1)).await.unwrap();
    let moved = rival.acquire("room", build_settings(3)).await.unwrap();
    assert!(matches!(old.stopped().await, StopReason::Fenced(_)));
    moved.close().await.unwrap();
    // This host has the program before the deploy, and still opens the newer schema.
    let new = host.acquire("room", build_settings(1)).await.unwrap();
    assert_eq!(read_versions(&new).await, (3, "1,2,3".into()));
    let result = submit_sql(&old, "DELETE FROM log").durable().await;
    assert!(matches!(result, Err(CallError::NotApplied(Error::Stopped(_)))), "{result:?}");
}

#[tokio::test]
async fn only_a_higher_epoch_starts_another_generation_and_it_follows_the_queued_calls() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let old = host.acquire("room", build_settings(1).epoch(5)).await.unwrap();
    for settings in [build_settings(1), build_settings(1).epoch(5)] {
        assert_eq!(host.acquire("room", settings).await.unwrap().generation(), old.generation());
    }
    let stale = host.acquire("room", build_settings(1).epoch(4)).await;
    assert!(matches!(stale, Err(Error::StaleEpoch { requested: 4, current: 5 })), "{stale:?}");
    let setup = ConnectionSetup::new(|_| Ok(()));
    let other = host.acquire("room", build_settings(1).connection_setup(&setup)).await;
    assert!(matches!(other, Err(Error::Config(_))), "{other:?}");

    let blocker = block_queue(&old);
    let call = submit_sql(&old, "INSERT INTO log VALUES (9)");
    let (new, ()) = tokio::join!(host.acquire("room", build_settings(1).epoch(6)), async {
        wait_until("the close has begun", async || old.get_stop_reason().is_some()).await;
        drop(blocker);
    });
    call.durable().await.unwrap();
    assert_eq!(new.as_ref().unwrap().generation().epoch, 6);
    assert_eq!(read_versions(&new.unwrap()).await, (1, "1,9".into()));
}

#[tokio::test]
async fn failed_migration_leaves_nothing_and_keeps_the_earlier_ones() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let scripts = [
        ("BEGIN; INSERT INTO log VALUES (7); COMMIT; SELECT * FROM absent", "no such table"),
        ("INSERT INTO log VALUES (7); PRAGMA foreign_keys = OFF", "foreign_keys"),
        ("INSERT INTO log VALUES (7); PRAGMA user_version = 40", "user_version"),
        ("BEGIN; INSERT INTO log VALUES (7)", "left a transaction open"),
        ("INSERT INTO log VALUES (7);\0INSERT INTO log VALUES (8)", "NUL character at byte 27"),
        ("INSERT INTO log VALUES (7); SELECT json(column1) FROM (VALUES ('1'), ('{'))", "JSON"),
    ];
    for (script, expected_reason) in scripts {
        let settings =
            OpenOptions::new().create().migrations(&[MIGRATIONS[0], script, MIGRATIONS[2]]);
        for result in join_all((0..4).map(|_| host.acquire("room", settings.clone()))).await {
            let Err(Error::Migration { version: 2, reason }) = result else { panic!("{result:?}") };
            assert!(reason.contains(expected_reason), "{reason}");
        }
    }
    let db = host.open_with("room", build_settings(3)).await.unwrap();
    assert_eq!(read_versions(&db).await, (3, "1,2,3".into()));
    assert_eq!(host.drain(Duration::from_secs(30)).await, []);
}

#[tokio::test]
async fn migration_that_a_stop_interrupts_runs_once() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.durability_timeout = Duration::from_secs(2)).await;
    let room = host.acquire("room", build_settings(1)).await.unwrap();
    cluster.inject_fault(None, Fault::Stall(Duration::from_secs(600))).await;
    let result = host.acquire("room", build_settings(3)).await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::DurabilityTimeout))), "{result:?}");
    assert_eq!(room.committed(), room.flushed() + 2);
    cluster.inject_fault(None, Fault::Clear).await;
    let moved = cluster.connect_host().await.acquire("room", build_settings(3)).await.unwrap();
    assert_eq!(read_versions(&moved).await, (3, "1,2,3".into()));
}

#[tokio::test]
async fn acquires_that_wait_for_a_failing_open_fail_with_it() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(1)).await;
    cluster.inject_fault(None, Fault::Stall(Duration::from_secs(600))).await;
    // One attempt after another would outlast the stall, and succeed.
    for result in join_all((0..1000).map(|_| host.acquire("room", build_settings(1)))).await {
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
    cluster.inject_fault(None, Fault::Clear).await;
    let host = cluster.connect_host().await;
    let (absent, created) = tokio::join!(
        host.acquire("other", OpenOptions::new()),
        host.acquire("other", build_settings(1))
    );
    assert!(matches!(absent, Err(Error::NotFound(_))), "{absent:?}");
    created.unwrap();
}
