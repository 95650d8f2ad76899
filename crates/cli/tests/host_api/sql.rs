use pagegate::{ConnectionSetup, Database, Error, OpenOptions, Transaction, rusqlite};

use crate::support::TestCluster;
use crate::{assert_store_matches, build_seed_sql, query_value, run_durably, try_sql};

const INSERT_ROW: &str = "INSERT INTO item (payload) VALUES (x'00')";
const FORCE_ROLLBACK: &str = "INSERT OR ROLLBACK INTO item VALUES (1, NULL)";
const COUNT_ROWS: &str = "SELECT count(*) FROM item";

async fn open_seeded(cluster: &TestCluster, row_count: usize) -> Database {
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(row_count)).await;
    db
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_after_an_ignored_rollback_cannot_commit() {
    let cluster = TestCluster::start().await;
    let mut db = open_seeded(&cluster, 1).await;
    let committed = db.committed();
    let ignore_errors = |connection: &Transaction<'_>, statements: &[&str]| {
        statements.iter().for_each(|sql| drop(connection.execute_batch(sql)));
        Ok::<_, rusqlite::Error>(())
    };
    for statements in
        [[FORCE_ROLLBACK, INSERT_ROW, ""], [FORCE_ROLLBACK, "SAVEPOINT s", INSERT_ROW]]
    {
        let gated = db.transaction(move |tx| ignore_errors(tx, &statements)).await.unwrap();
        assert!(gated.into_value_without_durability().is_err());
    }
    let gated = db.transaction(|tx| tx.execute_batch(&format!("{INSERT_ROW}; COMMIT"))).await;
    assert!(gated.unwrap().into_value_without_durability().is_err());
    let statements = ["BEGIN", FORCE_ROLLBACK, INSERT_ROW];
    drop(db.execute(move |connection| ignore_errors(connection, &statements)).await.unwrap());
    let left_open = try_sql(&mut db, &format!("BEGIN; {INSERT_ROW}")).await.unwrap();
    assert!(left_open.into_value_without_durability().is_err());

    assert_eq!(db.committed(), committed);

    // The second round finds BEGIN in the statement cache.
    let call = db.execute(|tx| {
        for acknowledgement in ["BEGIN", "BEGIN", "ROLLBACK"] {
            tx.execute("BEGIN", [])?;
            for sql in [FORCE_ROLLBACK, INSERT_ROW, INSERT_ROW] {
                tx.execute(sql, []).unwrap_err();
            }
            let is_open = tx.execute(acknowledgement, []).is_ok();
            tx.execute(INSERT_ROW, [])?;
            tx.execute_batch(if is_open { "COMMIT" } else { "" })?;
        }
        tx.execute_batch(&format!("BEGIN; {INSERT_ROW}; ROLLBACK"))
    });
    call.durable().await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 4);
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn panic_and_failed_commit_roll_back() {
    let cluster = TestCluster::start().await;
    let mut db = open_seeded(&cluster, 1000).await;
    let call = db.execute(|tx| -> rusqlite::Result<()> {
        tx.execute_batch("UPDATE item SET payload = zeroblob(2000); BEGIN; DELETE FROM item")?;
        panic!("expected by the test");
    });
    assert!(matches!(call.await, Err(Error::Panicked)));

    let schema = "PRAGMA foreign_keys = ON; CREATE TABLE owner (id REFERENCES item DEFERRABLE INITIALLY DEFERRED)";
    run_durably(&mut db, schema).await;
    let gated = db.transaction(|tx| {
        tx.execute_batch(&format!("{INSERT_ROW}; INSERT INTO owner VALUES (-1)"))
    });
    assert!(gated.await.unwrap().durable().await.unwrap().is_err());
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 1000);
    assert_store_matches(&cluster, db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_are_captured_in_every_supported_mode() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for (locking_mode, synchronous, page_size) in
        [("EXCLUSIVE", "OFF", 4096), ("NORMAL", "FULL", 1024)]
    {
        for journal_mode in ["MEMORY", "DELETE", "TRUNCATE", "PERSIST"] {
            let name = format!("{locking_mode}/{journal_mode}");
            let pragmas = format!(
                "PRAGMA page_size = {page_size}; PRAGMA cache_size = 10;
                 PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = {journal_mode};
                 PRAGMA synchronous = {synchronous}"
            );
            let setup = ConnectionSetup::new(move |connection| connection.execute_batch(&pragmas));
            let options = OpenOptions::new().create().connection_setup(&setup);
            let mut db = host.open_with(&name, options).await.unwrap();
            run_durably(&mut db, &format!("PRAGMA auto_vacuum = FULL; {}", build_seed_sql(500)))
                .await;
            assert_eq!(query_value::<i64>(&mut db, "PRAGMA page_size").await, page_size);
            let committed = db.committed();
            let spill = "UPDATE item SET payload = randomblob(3000)";
            run_durably(&mut db, &format!("BEGIN; {spill}; ROLLBACK; BEGIN IMMEDIATE; COMMIT"))
                .await;
            assert_eq!(db.committed(), committed);
            for sql in [
                &format!("BEGIN; {INSERT_ROW}; SAVEPOINT s; {spill}; ROLLBACK TO s; COMMIT"),
                "DELETE FROM item WHERE id > 33",
                spill,
                "PRAGMA page_size = 8192; VACUUM",
                "PRAGMA page_size = 512; VACUUM",
                "BEGIN; INSERT INTO item VALUES (-1, zeroblob(800000)); DELETE FROM item WHERE id < 2; COMMIT",
            ] {
                run_durably(&mut db, sql).await;
                let size_sql =
                    "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
                let file_size = host.get_database_status(&name).await.unwrap().file_size;
                assert_eq!(file_size as i64, query_value::<i64>(&mut db, size_sql).await, "{sql}");
            }
            assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 32);
            assert_store_matches(&cluster, db).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unsafe_modes_and_writable_attachments_are_refused() {
    let cluster = TestCluster::start().await;
    let mut db = open_seeded(&cluster, 1).await;
    for mode in ["WAL", "'wal'", "w", "OFF", "o"] {
        let sql = format!("PRAGMA journal_mode = {mode}");
        assert_eq!(query_value::<String>(&mut db, &sql).await, "memory");
    }
    let path = cluster.get_scratch_path("attached.db");
    for target in [&format!("'{}'", path.display()), "''", "':memory:'", "'file:x' || '?mode=ro'"] {
        let gated = try_sql(&mut db, &format!("{INSERT_ROW}; ATTACH {target} AS local")).await;
        let error = gated.unwrap().into_value_without_durability().unwrap_err();
        assert!(error.to_string().contains("mode=ro"), "{error}");
    }
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 1);
    assert!(!path.exists());
    assert_store_matches(&cluster, db).await;
}

/// A codec such as SQLCipher's sits above the file, which therefore receives ciphertext.
#[tokio::test(flavor = "multi_thread")]
async fn commit_with_an_encrypted_header_is_refused() {
    let cluster = TestCluster::start().await;
    let (host, options) = (cluster.connect_host().await, pagegate::OpenOptions::new().create());
    let open = || pagegate::binding::SharedDatabase::open(&host, "room".parse().unwrap(), options);
    let mut file = tokio::task::block_in_place(open).unwrap().open_file();
    // SQLCipher can leave these first 32 bytes unencrypted.
    let plaintext = b"SQLite format 3\0\x10\0\x01\x01\x50\x40\x20\x20\0\0\0\x01\0\0\0\x01";
    for length in [0, plaintext.len()] {
        let mut page = [0x5a; 4096];
        page[..length].copy_from_slice(&plaintext[..length]);
        file.write(0, &page).unwrap();
        let result = file.check_commit(false);
        assert!(matches!(result, Err(Error::Unsupported(_))), "{length}: {result:?}");
    }
}
