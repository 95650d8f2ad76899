//! A connection's settings apply to its own database, and to no other.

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
const CASES: [(Configure, &str, &str); 8] = [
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
            it.execute_batch("CREATE TEMP TRIGGER keep AFTER DELETE ON member BEGIN INSERT INTO counter VALUES (9); END")
        },
        "DELETE FROM member",
        "SELECT count(*) FROM counter",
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
        for kind in ["closure", "setup", "second setup", "default"] {
            databases.push(create_database(&host, &format!("{index}/{kind}")).await);
        }
        databases[0].execute(move |tx| configure(tx)).durable().await.unwrap();
        let settings = OpenOptions::new().connection_setup(&ConnectionSetup::new(configure));
        for db in &mut databases[1..3] {
            *db = host.open_with(db.name().as_str(), settings.clone()).await.unwrap();
        }
        for (db, expected) in databases.iter().zip([expected, expected, expected, default]) {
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

#[tokio::test(flavor = "multi_thread")]
async fn like_of_a_closure_is_used_or_refused() {
    const QUERY: &str = "SELECT 'a' LIKE 'b'";
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (utf8, utf16) = (FunctionFlags::SQLITE_UTF8, FunctionFlags::SQLITE_UTF16);
    for (index, (encoding, argument_count, flags, is_used)) in [
        ("UTF-8", 2, utf8, true),
        ("UTF-8", -1, utf8, false),
        ("UTF-8", 2, utf16, false),
        // This is `SQLITE_ANY`.
        ("UTF-8", 2, utf8 | utf16, true),
        ("UTF-16", 2, utf8, true),
        ("UTF-16", 2, utf16, true),
        ("UTF-16", -1, utf16, false),
    ]
    .into_iter()
    .enumerate()
    {
        let mut db = host.open_or_create(&index.to_string()).await.unwrap();
        run_durably(&mut db, &format!("PRAGMA encoding = '{encoding}'; {SCHEMA}")).await;
        // As on stock SQLite, only the usual override applies to a statement that is cached already.
        if (argument_count, flags.bits()) == (2, utf8.bits()) {
            assert_eq!(query_value::<i64>(&mut db, QUERY).await, 0);
        }
        let committed = db.committed();
        let call = db.transaction(move |tx| {
            tx.create_scalar_function("like", argument_count, flags, |_| Ok(7))?;
            tx.execute("INSERT INTO counter VALUES (100)", [])?;
            tx.query_row(QUERY, [], |row| row.get::<_, i64>(0))
        });
        match call.await {
            Ok(gated) if is_used => assert_eq!(gated.durable().await.unwrap(), Ok(7)),
            Err(Error::Unsupported(_)) if !is_used => {}
            result => panic!("case {index}: {result:?}"),
        }
        assert_eq!(db.committed(), committed + u64::from(is_used));
        // A refused definition fails no later call.
        let call =
            db.execute(|tx| Connection::query_row(tx, QUERY, [], |row| row.get::<_, i64>(0)));
        assert_eq!(call.durable().await.unwrap(), if is_used { 7 } else { 0 }, "case {index}");
    }
}

fn define_math_overrides(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    connection.create_scalar_function("LOG", -1, flags | FunctionFlags::SQLITE_UTF8, |_| Ok(1))?;
    connection
        .create_scalar_function("median", -1, flags | FunctionFlags::SQLITE_UTF8, |_| Ok(2))?;
    connection.create_scalar_function("mod", 2, flags | FunctionFlags::SQLITE_UTF16, |_| Ok(3))
}

#[tokio::test(flavor = "multi_thread")]
async fn math_function_of_the_application_is_used_or_refused() {
    const QUERY: &str =
        "SELECT format('%d %d %d %d %d', log(100), log(2, 8), median(5), mod(9, 5), sqrt(49))";
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let setup = ConnectionSetup::new(define_math_overrides);
    let options = OpenOptions::new().create().connection_setup(&setup);
    let mut db = host.open_with("setup", options).await.unwrap();
    assert_eq!(query_value::<String>(&mut db, QUERY).await, "1 1 2 3 7");

    let mut db = create_database(&host, "closure").await;
    let flags = FunctionFlags::SQLITE_UTF8;
    let result =
        db.transaction(move |tx| tx.create_scalar_function("median", -1, flags, |_| Ok(2))).await;
    assert!(matches!(result, Err(Error::Unsupported(_))), "{result:?}");
    assert_eq!(query_value::<String>(&mut db, QUERY).await, "2 3 5 4 7");
}

#[tokio::test(flavor = "multi_thread")]
async fn utf16_function_of_a_closure_is_used_or_refused() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (utf8, little_endian) = (FunctionFlags::SQLITE_UTF8, FunctionFlags::SQLITE_UTF16LE);
    let (big_endian, any) = (FunctionFlags::SQLITE_UTF16BE, utf8 | FunctionFlags::SQLITE_UTF16);
    // A SQLite with math functions gets none from the library, and prefers every definition.
    let is_built_in =
        |sql: &str| Connection::open_in_memory().unwrap().prepare(sql).map(drop).is_ok();
    let cases: [(_, &[_], _); 9] = [
        ("UTF-8", &[(2, little_endian)], false),
        ("UTF-8", &[(2, big_endian)], false),
        ("UTF-8", &[(2, little_endian), (2, big_endian)], false),
        ("UTF-8", &[(-1, big_endian)], false),
        ("UTF-8", &[(2, any)], true),
        ("UTF-8", &[(2, little_endian), (2, utf8)], true),
        ("UTF-16le", &[(2, little_endian)], true),
        ("UTF-16le", &[(2, big_endian)], true),
        ("UTF-16le", &[(-1, little_endian)], false),
    ];
    for (index, (encoding, definitions, is_used)) in cases.into_iter().enumerate() {
        for (name, default) in [("mod", 0.0), ("percentile", 9.0), ("like", 0.0)] {
            let (query, definitions) = (format!("SELECT {name}(9, 3)"), definitions.to_vec());
            let is_used = is_used || name != "like" && is_built_in(&query);
            let mut db = host.open_or_create(&format!("{name}/{index}")).await.unwrap();
            run_durably(&mut db, &format!("PRAGMA encoding = '{encoding}'; {SCHEMA}")).await;
            let (committed, first_query) = (db.committed(), query.clone());
            let call = db.transaction(move |tx| {
                for &(argument_count, flags) in &definitions {
                    tx.create_scalar_function(name, argument_count, flags, |_| Ok(7.0))?;
                }
                tx.execute("INSERT INTO counter VALUES (100)", [])?;
                tx.query_row(&first_query, [], |row| row.get::<_, f64>(0))
            });
            match call.durable().await.map_err(Error::from) {
                Ok(7.0) if is_used => {}
                Err(Error::Unsupported(_)) if !is_used => {}
                result => panic!("{name}, case {index}: {result:?}"),
            }
            assert_eq!(db.committed(), committed + u64::from(is_used));
            // A refused definition fails no later call.
            let call = db.execute(move |tx| {
                Connection::query_row(tx, &query, [], |row| row.get::<_, f64>(0))
            });
            let expected = if is_used { 7.0 } else { default };
            assert_eq!(call.durable().await.unwrap(), expected, "{name}, case {index}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_utf16_math_function_fails_the_later_calls_that_need_it() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room").await;
    run_durably(&mut db, "CREATE TABLE point (x, cell AS (mod(x, 5)) STORED)").await;
    let flags = FunctionFlags::SQLITE_UTF16 | FunctionFlags::SQLITE_DETERMINISTIC;
    let call = db.transaction(move |tx| tx.create_scalar_function("mod", 2, flags, |_| Ok(3.0)));
    call.durable().await.unwrap();
    for uses_raw_connection in [false, false, true, false] {
        let call = db.transaction(move |tx| {
            let sql = "INSERT INTO point VALUES (9) RETURNING cell";
            match uses_raw_connection {
                true => Connection::query_row(tx, sql, [], |row| row.get::<_, f64>(0)),
                false => tx.query_row(sql, [], |row| row.get(0)),
            }
        });
        match call.durable().await.map_err(Error::from) {
            Err(Error::Unsupported(_)) => {
                assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM point").await, 0);
            }
            result => assert_eq!(result.unwrap(), 3.0),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pragma_in_a_statement_applies_to_its_database_only() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (mut first, mut second) =
        (create_database(&host, "first").await, create_database(&host, "second").await);
    let sql = "PRAGMA recursive_triggers = ON; CREATE TEMP TABLE team (id); ATTACH '' AS other;\
        CREATE TABLE temp.team (id); EXPLAIN PRAGMA recursive_triggers = ON";
    for statement in sql.split(';') {
        let mut db = create_database(&host, statement).await;
        let run = move |tx: &pagegate::Transaction<'_>| tx.prepare(statement)?.exists([]);
        db.transaction(run).durable().await.unwrap();
        let sql = "SELECT recursive_triggers + 1 - (SELECT count(*) FROM team)
            + (SELECT count(*) FROM pragma_database_list WHERE name = 'other')
            FROM pragma_recursive_triggers";
        for (db, expected) in [(&mut first, 0), (&mut db, 1), (&mut second, 0)] {
            assert_eq!(query_value::<i64>(db, sql).await, expected, "{statement}");
        }
    }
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
async fn setup_that_fails_or_writes_fails_the_open() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let open = async |configure: Configure| {
        let options =
            OpenOptions::new().create().connection_setup(&ConnectionSetup::new(configure));
        host.open_with("room", options).await
    };
    assert!(matches!(open(|it| it.execute_batch("SELECT missing")).await, Err(Error::Sql(_))));
    let invalid: [Configure; 3] = [
        |it| it.execute_batch("CREATE TABLE item (id)"),
        |it| it.execute_batch("BEGIN"),
        |_| panic!("expected by the test"),
    ];
    for configure in invalid {
        assert!(matches!(open(configure).await, Err(Error::Config(_))));
    }
    let db = open(|it| it.pragma_update(None, "journal_mode", "WAL")).await.unwrap();
    assert_eq!(db.committed(), 0);
}

/// A known issue: a setup may read the database, so it runs only once the generation has started.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the failed open has fenced the owner")]
async fn open_that_its_setup_fails_fences_nobody() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let db = create_database(&host, "room").await;
    let setup = ConnectionSetup::new(|it| it.execute_batch("CREATE TABLE item (id)"));
    let result = host.open_with("room", OpenOptions::new().connection_setup(&setup)).await;
    assert!(matches!(result, Err(Error::Config(_))), "{result:?}");
    db.confirm_ownership().await.expect("the failed open has fenced the owner");
}

#[tokio::test(flavor = "multi_thread")]
async fn row_counts_belong_to_their_database() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (first, second) =
        (create_database(&host, "first").await, create_database(&host, "second").await);
    for uses_raw_connection in [false, true] {
        submit_sql(&first, "INSERT INTO counter VALUES (7), (8), (9)").durable().await.unwrap();
        let counts = second.transaction(move |tx| {
            let sql = "DROP TABLE IF EXISTS absent";
            let row_count = match uses_raw_connection {
                true => Connection::execute(tx, sql, [])?,
                false => tx.execute(sql, [])?,
            };
            let sql = "SELECT changes(), total_changes(), last_insert_rowid()";
            let counts: (i64, i64, i64) = tx.query_row(sql, [], |row| row.try_into())?;
            let total_changes = match uses_raw_connection {
                true => Connection::total_changes(tx),
                false => tx.total_changes(),
            };
            Ok::<_, rusqlite::Error>((row_count, total_changes, counts))
        });
        assert_eq!(counts.durable().await.unwrap(), (0, 2, (0, 2, 1)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_restores_the_flags_that_it_changed() {
    let cluster = TestCluster::start().await;
    let mut db = create_database(&cluster.connect_host().await, "room").await;
    run_durably(&mut db, "PRAGMA recursive_triggers = ON").await;
    let script = "PRAGMA foreign_keys = OFF; PRAGMA recursive_triggers = 0; BEGIN; SELECT missing";
    db.execute(|tx| tx.execute_batch(script)).durable().await.unwrap_err();
    submit_sql(&db, "INSERT INTO member VALUES (99)").durable().await.unwrap_err();
    assert_eq!(query_value::<i64>(&mut db, "PRAGMA recursive_triggers").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn setup_that_reads_its_database_configures_no_other() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for query in ["SELECT count(*) FROM counter", "PRAGMA user_version"] {
        let setup = ConnectionSetup::new(move |connection| {
            let is_frozen: bool = connection.query_row(query, [], |row| row.get(0))?;
            connection.pragma_update(None, "query_only", is_frozen)
        });
        let mut databases = Vec::new();
        for sql in ["", "INSERT INTO counter VALUES (9); PRAGMA user_version = 1"] {
            let name = format!("{query}/{}", databases.len());
            run_durably(&mut create_database(&host, &name).await, sql).await;
            let settings = OpenOptions::new().connection_setup(&setup);
            databases.push(host.open_with(&name, settings).await.unwrap());
        }
        for index in [0, 1, 1, 0, 0, 1, 0] {
            let is_frozen = query_value::<i64>(&mut databases[index], "PRAGMA query_only").await;
            assert_eq!(is_frozen, index as i64, "{query}");
        }
    }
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

/// An expected failure: SQLite expires no statement for a function that shadows a built-in one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the cached statement has used the previous function")]
async fn query_row_uses_a_function_that_a_closure_has_defined_since_its_last_run() {
    let cluster = TestCluster::start().await;
    let db = create_database(&cluster.connect_host().await, "room").await;
    let call = db.transaction(|tx| {
        let query = || tx.query_row("SELECT max(1, 2)", [], |row| row.get::<_, i64>(0));
        let previous = query()?;
        tx.create_scalar_function("max", 2, FunctionFlags::SQLITE_UTF8, |_| Ok(7))?;
        Ok::<_, rusqlite::Error>((previous, query()?))
    });
    let results = call.durable().await.unwrap();
    assert_eq!(results, (2, 7), "the cached statement has used the previous function");
}
