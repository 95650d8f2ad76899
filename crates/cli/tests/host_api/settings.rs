//! A declared setting applies to its own database, and no other state outlives a call.

use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, Connection};
use pagegate::{ConnectionSetup, Database, Error, Host, OpenOptions};

use crate::support::TestCluster;
use crate::{query_value, run_durably, submit_sql};

const SCHEMA: &str = "
    CREATE TABLE team (id INTEGER PRIMARY KEY, name TEXT);
    CREATE UNIQUE INDEX by_name ON team (lower(name));
    CREATE TABLE member (team REFERENCES team ON DELETE CASCADE);
    CREATE TABLE counter (value);
    CREATE TRIGGER count AFTER INSERT ON counter WHEN new.value < 3
    BEGIN INSERT INTO counter VALUES (new.value + 1); END;
    INSERT INTO team VALUES (1, 'Red'); INSERT INTO member VALUES (1);";

type Configure = fn(&Connection) -> rusqlite::Result<()>;

/// Each setting changes the result of its script, whose last statement is a query.
const CASES: [(Configure, &str, &str); 7] = [
    (
        |it| it.execute_batch("PRAGMA foreign_keys = OFF"),
        "DELETE FROM team",
        "SELECT count(*) FROM member",
    ),
    (
        |it| it.execute_batch("PRAGMA recursive_triggers = ON"),
        "INSERT INTO counter VALUES (0)",
        "SELECT count(*) FROM counter",
    ),
    (|it| it.execute_batch("PRAGMA case_sensitive_like = ON"), "", "SELECT 'a' LIKE 'A'"),
    (|it| it.execute_batch("PRAGMA query_only = ON"), "DELETE FROM member", "SELECT 1"),
    (
        |it| it.execute_batch("PRAGMA max_page_count = 8"),
        "INSERT INTO counter VALUES (zeroblob(100000))",
        "SELECT 1",
    ),
    (
        |it| {
            let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
            it.create_scalar_function("lower", 1, flags, |call| {
                call.get::<String>(0).map(|text| text.to_lowercase())
            })
        },
        "INSERT INTO team (name) VALUES ('É'), ('é')",
        "SELECT count(*) FROM team",
    ),
    (
        |it| it.create_scalar_function("like", 2, FunctionFlags::SQLITE_UTF8, |_| Ok(true)),
        "DELETE FROM team WHERE name NOT LIKE 'blue'",
        "SELECT count(*) FROM team",
    ),
];

fn run_on_stock_sqlite(configure: Configure, script: &str, query: &str) -> Option<i64> {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(&format!("PRAGMA foreign_keys = ON; {SCHEMA}")).unwrap();
    configure(&connection).unwrap();
    connection.execute_batch(script).ok()?;
    connection.query_row(query, [], |row| row.get(0)).ok()
}

async fn run_case(db: &Database, script: &'static str, query: &'static str) -> Option<i64> {
    let call = db.transaction(|tx| {
        tx.execute_batch(script)?;
        tx.query_row(query, [], |row| row.get(0))
    });
    call.durable().await.ok()
}

async fn create_database(host: &Host, name: &str) -> Database {
    let mut db = host.open_or_create(name).await.unwrap();
    run_durably(&mut db, SCHEMA).await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM team").await, 1);
    db
}

#[tokio::test(flavor = "multi_thread")]
async fn setting_applies_to_its_database_only() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for (index, (configure, script, query)) in CASES.into_iter().enumerate() {
        let expected = run_on_stock_sqlite(configure, script, query);
        let default = run_on_stock_sqlite(|_| Ok(()), script, query);
        assert_ne!(expected, default, "{script}");
        let mut databases = Vec::new();
        for kind in ["setup", "second setup", "default"] {
            databases.push(create_database(&host, &format!("{index}/{kind}")).await);
        }
        let settings = OpenOptions::new().connection_setup(&ConnectionSetup::new(configure));
        for db in &mut databases[..2] {
            *db = host.open_with(db.name().as_str(), settings.clone()).await.unwrap();
        }
        for (db, expected) in databases.iter().zip([expected, expected, default]) {
            assert_eq!(run_case(db, script, query).await, expected, "{db:?}: {script}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn setup_may_define_like_for_any_number_of_arguments() {
    let cluster = TestCluster::start().await;
    let setup = ConnectionSetup::new(|connection| {
        connection.create_scalar_function("LIKE", -1, FunctionFlags::SQLITE_UTF8, |_| Ok(7))
    });
    let settings = OpenOptions::new().create().connection_setup(&setup);
    let mut db = cluster.connect_host().await.open_with("room", settings).await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, "SELECT 'a' LIKE 'b'").await, 7);
}

fn define_math_overrides(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    connection.create_scalar_function("LOG", -1, flags | FunctionFlags::SQLITE_UTF8, |_| Ok(1))?;
    connection
        .create_scalar_function("median", -1, flags | FunctionFlags::SQLITE_UTF8, |_| Ok(2))?;
    connection.create_scalar_function("mod", 2, flags | FunctionFlags::SQLITE_UTF16, |_| Ok(3))
}

#[tokio::test(flavor = "multi_thread")]
async fn math_function_of_the_setup_is_used() {
    const QUERY: &str =
        "SELECT format('%d %d %d %d %d', log(100), log(2, 8), median(5), mod(9, 5), sqrt(49))";
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let setup = ConnectionSetup::new(define_math_overrides);
    let options = OpenOptions::new().create().connection_setup(&setup);
    let mut db = host.open_with("setup", options).await.unwrap();
    assert_eq!(query_value::<String>(&mut db, QUERY).await, "1 1 2 3 7");

    let mut db = create_database(&host, "default").await;
    assert_eq!(query_value::<String>(&mut db, QUERY).await, "2 3 5 4 7");
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_ends_with_connection_state_fails_and_names_the_remedy() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut databases =
        [create_database(&host, "first").await, create_database(&host, "second").await];
    let attach = format!("ATTACH '{}' AS other", create_catalog(&cluster));
    let cases = [
        ("PRAGMA recursive_triggers = ON", "ConnectionSetup"),
        ("EXPLAIN PRAGMA recursive_triggers = ON", "ConnectionSetup"),
        ("PRAGMA foreign_keys = OFF", "declare it"),
        ("PRAGMA cache_size = 7", "ConnectionSetup"),
        ("PRAGMA temp.user_version = 4", "ConnectionSetup"),
        ("PRAGMA default_cache_size = 7", "ConnectionSetup"),
        ("PRAGMA page_size = 512", "VACUUM"),
        ("PRAGMA auto_vacuum = FULL", "VACUUM"),
        ("CREATE TEMP TABLE team (id)", "temporary table team"),
        ("CREATE TABLE temp.team (id)", "temporary table team"),
        ("CREATE TEMP VIEW team AS SELECT 1 WHERE 0", "temporary view team"),
        (
            "CREATE TEMP TRIGGER keep AFTER DELETE ON member BEGIN SELECT 1; END",
            "temporary trigger",
        ),
        ("CREATE VIRTUAL TABLE temp.words USING fts5(body)", "temporary table words"),
        (&attach, "ConnectionSetup"),
    ];
    let query = "SELECT format('%d %d %d %d %d', recursive_triggers, foreign_keys,
            (SELECT count(*) FROM team), (SELECT count(*) FROM counter),
            (SELECT count(*) FROM pragma_database_list WHERE seq > 1))
        FROM pragma_recursive_triggers, pragma_foreign_keys";
    for ((sql, remedy), is_script) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let sql = sql.to_owned();
        let context = format!("{sql}, {is_script}");
        let run = move |tx: &pagegate::Transaction<'_>| {
            tx.execute("INSERT INTO counter VALUES (9)", [])?;
            tx.prepare_cached(&sql)?.exists([])
        };
        let call =
            if is_script { databases[0].execute(run) } else { databases[0].transaction(run) };
        let error = call.durable().await.expect_err(&context);
        assert!(error.to_string().contains(remedy), "{context}: {error}");
        for db in &mut databases {
            assert_eq!(query_value::<String>(db, query).await, "0 1 1 0 0", "{context}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn layout_that_no_table_stores_fails_its_call() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    for sql in ["PRAGMA page_size = 512", "PRAGMA encoding = 'UTF-16le'"] {
        let error = db.execute(|tx| tx.execute_batch(sql)).durable().await.unwrap_err();
        assert!(error.to_string().contains("first table"), "{error}");
    }
    let defaults = "PRAGMA page_size = 4096; PRAGMA encoding = 'UTF-8'; PRAGMA auto_vacuum = NONE;
        PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA busy_timeout = 100";
    for sql in [defaults, SCHEMA, defaults] {
        run_durably(&mut db, sql).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_may_use_pragmas_temporary_tables_and_a_read_only_file() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room").await;
    let script = format!(
        "PRAGMA foreign_keys = OFF; ATTACH '{}' AS catalog; BEGIN;
         CREATE TEMP TABLE saved (id INTEGER PRIMARY KEY AUTOINCREMENT, name);
         INSERT INTO saved SELECT * FROM team; DROP TABLE team;
         CREATE TABLE team (id INTEGER PRIMARY KEY, name, price);
         INSERT INTO team SELECT * FROM saved, catalog.price; DROP TABLE saved;
         COMMIT; DETACH catalog; PRAGMA foreign_keys = ON",
        create_catalog(&cluster)
    );
    run_durably(&mut db, &script).await;
    let query = "SELECT price FROM member JOIN team ON team = id";
    assert_eq!(query_value::<i64>(&mut db, query).await, 7);
    run_durably(&mut db, "DELETE FROM team").await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM member").await, 0);
}

/// Returns the read-only URI of a file with the table `price`.
fn create_catalog(cluster: &TestCluster) -> String {
    let path = cluster.get_scratch_path("catalog.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE price AS SELECT 7 AS n").unwrap();
    format!("file:{}?mode=ro", path.display())
}

#[tokio::test(flavor = "multi_thread")]
async fn declared_attachment_is_read_only_and_checked_at_each_open() {
    let cluster = TestCluster::start().await;
    let (host, uri) = (cluster.connect_host().await, create_catalog(&cluster));
    let setup = ConnectionSetup::new(move |it| it.execute("ATTACH ? AS catalog", [&uri]).map(drop));
    let options = OpenOptions::new().create().connection_setup(&setup);
    let mut db = host.open_with("room", options.clone()).await.unwrap();
    run_durably(&mut db, "BEGIN IMMEDIATE; CREATE TABLE copy AS SELECT n FROM price; COMMIT").await;
    for (sql, cause) in [("DELETE FROM price", "readonly"), ("DETACH catalog", "DETACH")] {
        let error = db.execute(|tx| tx.execute_batch(sql)).durable().await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    assert_eq!(query_value::<i64>(&mut db, "SELECT copy.n + price.n FROM copy, price").await, 14);
    std::fs::remove_file(cluster.get_scratch_path("catalog.db")).unwrap();
    assert!(matches!(host.open_with("room", options).await, Err(Error::Sql(_))));
    db.confirm_ownership().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pragma_that_sqlite_would_ignore_is_an_error() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room").await;
    let rebuild = "PRAGMA foreign_keys = OFF;
        CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO rebuilt SELECT * FROM team;
        DROP TABLE team; ALTER TABLE rebuilt RENAME TO team; PRAGMA foreign_keys = ON";
    for (sql, cause) in [(rebuild, "foreign_keys"), ("COMMIT", "savepoint")] {
        let error = submit_sql(&db, sql).durable().await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    run_durably(&mut db, rebuild).await;
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM member").await, 1);

    // Another test may have initialized SQLite first, and the limit then works.
    let limit = "PRAGMA hard_heap_limit = 8000000000";
    match submit_sql(&db, limit).durable().await {
        Err(error) => assert!(error.to_string().contains("heap limit"), "{error}"),
        // SAFETY: it has no preconditions.
        Ok(()) => assert!(unsafe { rusqlite::ffi::sqlite3_memory_used() } > 0),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_that_its_setup_fails_fences_nobody() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let db = create_database(&host, "room").await;
    let invalid: [(Configure, bool); 12] = [
        (|it| it.execute_batch("SELECT missing"), true),
        (|it| it.execute_batch("SELECT count(*) FROM counter"), true),
        (|it| it.execute_batch("CREATE TABLE item (id)"), false),
        (|it| it.execute_batch("CREATE TEMP TABLE item (id)"), false),
        (|it| it.execute_batch("BEGIN"), false),
        (|it| it.execute_batch("PRAGMA optimize"), false),
        (|it| it.execute_batch("PRAGMA auto_vacuum = FULL"), false),
        (|it| it.execute_batch("SELECT name FROM sqlite_schema"), false),
        (|it| it.execute_batch("PRAGMA user_version").or(Ok(())), false),
        (|it| it.execute_batch("ATTACH '' AS other"), false),
        (|it| it.execute("ATTACH ? AS other", [":memory:"]).map(drop), false),
        (|_| panic!("expected by the test"), false),
    ];
    for (index, (configure, is_sql_error)) in invalid.into_iter().enumerate() {
        let setup = ConnectionSetup::new(configure);
        for name in ["room", "absent"] {
            let options = OpenOptions::new().create().epoch(9).connection_setup(&setup);
            match host.open_with(name, options).await {
                Err(Error::Sql(_)) if is_sql_error => {}
                Err(Error::Config(_)) if !is_sql_error => {}
                result => panic!("setup {index}: {result:?}"),
            }
        }
    }
    db.confirm_ownership().await.expect("the failed open has fenced the owner");
    assert!(matches!(host.open("absent").await, Err(Error::NotFound(_))));
    let setup = ConnectionSetup::new(|it| it.pragma_update(None, "journal_mode", "WAL"));
    let options = OpenOptions::new().epoch(1).connection_setup(&setup);
    assert_eq!(host.open_with("room", options).await.unwrap().committed(), db.committed());
}

#[tokio::test(flavor = "multi_thread")]
async fn row_counts_belong_to_their_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (first, second) =
        (create_database(&host, "first").await, create_database(&host, "second").await);
    for _ in 0..2 {
        submit_sql(&first, "INSERT INTO counter VALUES (7), (8), (9)").durable().await.unwrap();
        let counts = second.transaction(move |tx| {
            let sql = "DROP TABLE IF EXISTS absent";
            let row_count = tx.execute(sql, [])?;
            let sql = "SELECT changes(), total_changes(), last_insert_rowid()";
            let counts: (i64, i64, i64) = tx.query_row(sql, [], |row| row.try_into())?;
            let total_changes = tx.total_changes();
            Ok::<_, rusqlite::Error>((row_count, total_changes, counts))
        });
        assert_eq!(counts.durable().await.unwrap(), (0, 2, (0, 2, 1)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_restores_the_flags_that_it_changed() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    drop(create_database(&host, "room").await);
    let setup = ConnectionSetup::new(|it| it.execute_batch("PRAGMA recursive_triggers = ON"));
    let mut db = host.open_with("room", OpenOptions::new().connection_setup(&setup)).await.unwrap();
    let script = "PRAGMA foreign_keys = OFF; PRAGMA recursive_triggers = 0; BEGIN; SELECT missing";
    db.execute(|tx| tx.execute_batch(script)).durable().await.unwrap_err();
    submit_sql(&db, "INSERT INTO member VALUES (99)").durable().await.unwrap_err();
    assert_eq!(query_value::<i64>(&mut db, "PRAGMA recursive_triggers").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_does_not_restore_an_assignment_that_sqlite_ignored() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    let sql =
        "BEGIN; PRAGMA foreign_keys = OFF; CREATE TABLE t (a); PRAGMA foreign_keys = ON; COMMIT";
    run_durably(&mut db, sql).await;
    db.execute(|tx| tx.execute_batch(sql)).durable().await.unwrap_err();
    assert!(query_value::<bool>(&mut db, "PRAGMA foreign_keys").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_starts_without_the_flags_of_its_abandoned_run() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, &crate::build_seed_sql(3000)).await;
    for flag in ["ignore_check_constraints", "query_only"] {
        let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
        let mut db = host.open("room").await.unwrap();
        let initial_values = std::sync::Mutex::new(Vec::<bool>::new());
        let call = db.repeatable_transaction(|tx| {
            let value = tx.query_row(&format!("PRAGMA {flag}"), [], |row| row.get(0))?;
            initial_values.lock().unwrap().push(value);
            tx.execute_batch(&format!("PRAGMA {flag} = ON"))?;
            tx.query_row("SELECT max(payload) FROM item", [], |_| Ok(()))?;
            tx.execute_batch(&format!("PRAGMA {flag} = OFF"))
        });
        call.await.unwrap().durable().await.unwrap().unwrap();
        let initial_values = initial_values.into_inner().unwrap();
        assert!(initial_values.len() > 1 && !initial_values.contains(&true), "{initial_values:?}");
    }
}
