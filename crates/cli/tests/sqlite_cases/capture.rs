//! The cases in which SQLite's calls to the VFS differ from "write the changed pages, then sync".

use std::fs;

use pagegate::rusqlite::Connection;
use pagegate::{BacklogPolicy, CallError, Error, HostConfig, Transaction};
use pagegate_protocol::admin::Fault;

use crate::script::read_contents;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{ModeledDatabase, build_insert_sql, disable_caches};

const INSERT_ROW: &str = "INSERT INTO item (payload) VALUES ('alone')";

async fn export_bytes(cluster: &TestCluster, name: &str) -> Vec<u8> {
    let path = cluster.get_scratch_path("export.db");
    cluster.connect_host().await.export(name, &path).await.unwrap();
    fs::read(path).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_combination_of_modes_is_captured_or_declined() {
    let cluster = TestCluster::start().await;
    let (host, reader) = (cluster.connect_host().await, cluster.connect_host().await);
    for locking_mode in ["NORMAL", "EXCLUSIVE"] {
        for journal_mode in ["DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL", "OFF"] {
            for synchronous in ["OFF", "NORMAL", "FULL", "EXTRA"] {
                let name = format!("{locking_mode}/{journal_mode}/{synchronous}");
                let pragmas = format!(
                    "PRAGMA locking_mode = {locking_mode}; PRAGMA synchronous = {synchronous};
                     PRAGMA journal_mode = {journal_mode}"
                );
                let mut room = ModeledDatabase::create_with_pragmas(&host, &name, &pragmas).await;
                let call = room.database.execute(move |it| {
                    it.execute_batch("PRAGMA auto_vacuum = FULL")?;
                    it.query_one("PRAGMA journal_mode", [], |row| row.get::<_, String>(0))
                });
                let actual_mode = call.durable().await.unwrap();
                let is_declined = ["WAL", "OFF"].contains(&journal_mode);
                let is_applied = actual_mode.eq_ignore_ascii_case(journal_mode);
                assert_eq!(is_applied, !is_declined, "{name}: journal_mode is {actual_mode}");
                assert!(!["wal", "off"].contains(&actual_mode.as_str()), "{name}");
                room.try_sql(&build_insert_sql(1, 50, 1000, 'a')).await.unwrap();
                room.try_sql("BEGIN; DELETE FROM item; ROLLBACK").await.unwrap();
                room.try_sql("DELETE FROM item WHERE id > 9").await.unwrap();
                room.move_to(&reader).await.assert_local_contents().await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_spill_into_free_pages_is_not_shipped() {
    let cluster = TestCluster::start().await;
    let pragmas = "PRAGMA cache_size = 10; PRAGMA secure_delete = OFF";
    let mut room =
        ModeledDatabase::create_with_pragmas(&cluster.connect_host().await, "room", pragmas).await;
    room.run_durably(&build_insert_sql(1, 300, 3000, 'a')).await;
    room.run_durably("DELETE FROM item WHERE id > 5").await;
    let (before, spill) =
        (export_bytes(&cluster, "room").await, build_insert_sql(6, 250, 3000, 'b'));
    room.run_durably(&format!("BEGIN; {spill} ROLLBACK; BEGIN IMMEDIATE; COMMIT")).await;
    assert!(export_bytes(&cluster, "room").await == before);

    // The same bytes reach the same pages again, so a delta against the spill would be empty.
    room.run_durably(&spill).await;
    room.run_durably("DELETE FROM item WHERE id > 5").await;
    let spill = build_insert_sql(6, 250, 3000, 'c');
    room.run_durably(&format!("BEGIN; SAVEPOINT s; {spill} ROLLBACK TO s; COMMIT")).await;
    let mut room = room.move_to(&cluster.connect_host().await).await;
    room.assert_local_contents().await;
    room.run_durably(&format!("SAVEPOINT s; {spill} ROLLBACK TO s; {INSERT_ROW}; RELEASE s")).await;
    room.run_durably(&spill).await;
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_that_were_never_written_read_as_zeros() {
    let cluster = TestCluster::start().await;
    let pragmas = "PRAGMA cache_size = 1000; PRAGMA secure_delete = OFF";
    let mut room =
        ModeledDatabase::create_with_pragmas(&cluster.connect_host().await, "room", pragmas).await;
    let insert = build_insert_sql(1, 200, 3500, 'a');
    room.run_durably(&format!("BEGIN; {insert} DELETE FROM item; COMMIT")).await;
    let bytes = export_bytes(&cluster, "room").await;
    let hole_count = bytes.chunks(4096).filter(|page| page.iter().all(|byte| *byte == 0)).count();
    assert_eq!(bytes.len(), 202 * 4096);
    assert!(hole_count >= 198, "{hole_count}");

    let mut room = room.move_to(&cluster.connect_host_with(disable_caches).await).await;
    room.run_durably(&format!("PRAGMA secure_delete = ON; {insert} PRAGMA secure_delete = OFF"))
        .await;
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_old_page_reappears_after_growing_shrinking_and_growing_in_a_stall() {
    let cluster = TestCluster::start().await;
    let mut images = Vec::new();
    // The records in flight decide which of the commits are merged into one batch.
    for max_records_in_flight in [1, 64, 100_000] {
        let host = cluster.connect_host_with(|config| {
            config.database_backlog_mib = 256;
            config.max_records_in_flight = max_records_in_flight;
        });
        let name = max_records_in_flight.to_string();
        let pragmas = "PRAGMA secure_delete = OFF";
        let mut room = ModeledDatabase::create_with_pragmas(&host.await, &name, pragmas).await;
        room.run_durably("PRAGMA auto_vacuum = INCREMENTAL").await;
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        let old_rows = "WITH RECURSIVE series(i) AS (SELECT 6 UNION ALL SELECT i + 1 FROM series LIMIT 55)
            INSERT INTO item SELECT i, zeroblob(1 << 19) || printf('%.*c', 1 << 14, 'x') || zeroblob(1 << 19) FROM series";
        for sql in [
            &build_insert_sql(1, 5, 1 << 20, 'a'),
            old_rows,
            "DELETE FROM item WHERE id > 5; VACUUM",
            &format!(
                "PRAGMA cache_size = 10000; BEGIN; {} DELETE FROM item WHERE id > 6; COMMIT;
                 PRAGMA cache_size = -256",
                build_insert_sql(6, 20, 1 << 20, 'b')
            ),
        ] {
            room.try_sql(sql).await.unwrap();
        }
        cluster.inject_fault(None, Fault::Clear).await;
        room.assert_stored_contents(&cluster).await;
        images.push(export_bytes(&cluster, &name).await);
    }
    assert_eq!(images[0].len() >> 20, 20);
    assert!(!images[0].windows(8).any(|bytes| bytes == b"xxxxxxxx"));
    // Each export gets a change counter of its own.
    images
        .iter_mut()
        .for_each(|image| [24..28, 92..96].into_iter().for_each(|range| image[range].fill(0)));
    for image in &images {
        let offset = image.iter().zip(&images[0]).position(|(left, right)| left != right);
        assert_eq!((image.len(), offset), (images[0].len(), None));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thousand_refusals_leak_nothing() {
    let cluster = TestCluster::start().await;
    let refuse = |config: &mut HostConfig| {
        (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
    };
    let host = cluster.connect_host_with(refuse).await;
    let mut room = ModeledDatabase::create(&host, "room").await;
    room.run_durably(&build_insert_sql(1, 2, 10, 'a')).await;
    room.fill_backlog(&cluster).await;
    for _ in 0..1000 {
        let result = room.try_sql("UPDATE item SET payload = 'refused' WHERE id = 1").await;
        assert!(matches!(result, Err(Error::Refused)), "{result:?}");
    }
    cluster.inject_fault(None, Fault::Clear).await;
    wait_until("the backlog is free", async || host.get_statistics().backlog_bytes == 0).await;
    room.run_durably("UPDATE item SET payload = 'accepted' WHERE id = 2").await;
    assert!(!export_bytes(&cluster, "room").await.windows(7).any(|bytes| bytes == b"refused"));
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn savepoint_after_an_ignored_rollback_cannot_commit() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    // Runs the statements in one call that ignores their errors. Returns which of them succeeded.
    let run_cached = |statements: Vec<&'static str>| {
        let run = move |it: &Transaction<'_>| {
            Ok::<Vec<_>, pagegate::rusqlite::Error>(
                statements.iter().map(|sql| it.execute(sql, []).is_ok()).collect(),
            )
        };
        room.database.execute(run).durable()
    };
    let begin = "; /* ROLLBACK */ -- END\n begin";
    let endings: [&[&str]; 2] = [&["COMMIT"], &["RELEASE s", INSERT_ROW, "COMMIT"]];
    for ending in endings.into_iter().cycle().take(4) {
        let start = [
            begin,
            "INSERT OR ROLLBACK INTO item VALUES (1, NULL)",
            "ROLLBACK TO s",
            "SAVEPOINT s",
            INSERT_ROW,
        ];
        let results = run_cached([&start, ending].concat()).await.unwrap();
        assert!(results[0] && !results[1] && !results[results.len() - 1], "{results:?}");
    }
    let statements = [begin, "SAVEPOINT s", INSERT_ROW, "RELEASE s", "COMMIT", INSERT_ROW];
    assert_eq!(run_cached(statements.to_vec()).await.unwrap(), [true; 6]);
    statements.iter().for_each(|sql| room.model.execute_batch(sql).unwrap());
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conflict_rollback_after_an_rtree_write_does_not_stop_the_generation() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    room.run_durably("CREATE VIRTUAL TABLE region USING rtree(id, low, high)").await;
    let sql = "INSERT INTO region VALUES (1, 2, 3); INSERT OR ROLLBACK INTO item VALUES (1, NULL)";
    let result = room.database.transaction(|it| it.execute_batch(sql)).durable().await;
    assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
    room.run_durably("INSERT INTO region VALUES (4, 5, 6)").await;
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_miss_while_a_virtual_table_connects_leaves_no_schema_change() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 200, 3000, 'a')).await;
    room.run_durably("CREATE VIRTUAL TABLE search USING fts5(body); CREATE TABLE note (id)").await;
    room.run_durably(&build_insert_sql(201, 400, 3000, 'a')).await;
    let mut room = room.move_to(&cluster.connect_host_with(disable_caches).await).await;
    room.run_durably("BEGIN; ALTER TABLE item ADD extra; INSERT INTO search VALUES ('a'); COMMIT")
        .await;
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_data_and_paths_stay_local() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let pragmas = "PRAGMA temp_store = FILE; PRAGMA cache_size = 10; PRAGMA temp.cache_size = 10";
    let mut room = ModeledDatabase::create_with_pragmas(&host, "room", pragmas).await;
    room.run_durably(&build_insert_sql(1, 2000, 3000, 'a')).await;
    let committed = room.database.committed();
    let copy = cluster.get_scratch_path("copy.db");
    let sql = format!(
        "CREATE TEMP TABLE sorted AS SELECT * FROM item ORDER BY payload DESC;
         VACUUM INTO '{}'; DROP TABLE sorted",
        copy.display()
    );
    room.database.execute(move |it| it.execute_batch(&sql)).durable().await.unwrap();
    assert_eq!((room.database.committed(), host.list("").await.unwrap().len()), (committed, 1));
    let copied = read_contents(&Connection::open(copy).unwrap()).unwrap();
    assert_eq!(copied, read_contents(&room.model).unwrap());
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn growth_past_the_lock_byte_page_is_refused() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 100, 3000, 'a')).await;
    let grow = |transaction: &Transaction<'_>| {
        transaction.execute_batch("UPDATE item SET payload = zeroblob(11 << 20)")
    };
    let result = room.database.transaction(grow).await;
    assert!(matches!(result, Err(Error::FileTooLarge)), "{result:?}");
    room.run_durably(&format!("BEGIN; DELETE FROM item; ROLLBACK; {INSERT_ROW}")).await;
    room.assert_stored_contents(&cluster).await;
}
