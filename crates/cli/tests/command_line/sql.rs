use std::fs;
use std::io::Write;
use std::time::Duration;

use pagegate_protocol::admin::Fault;

use crate::support::command::RunningCommand;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

async fn assert_no_output(shell: &mut RunningCommand) {
    let line = tokio::time::timeout(Duration::from_millis(700), shell.read_line()).await;
    assert!(line.is_err(), "unexpected output {line:?}");
}

/// Starts a shell on a new database with the empty table `t`.
async fn start_shell(cluster: &TestCluster) -> RunningCommand {
    let mut shell = cluster.build_command(&["sql", "room", "--create"]).spawn();
    shell.write_input("CREATE TABLE t(x); SELECT 'open';").await;
    assert_eq!(shell.read_line().await, "open");
    shell
}

#[tokio::test]
async fn statements_may_span_and_share_lines() {
    let cluster = TestCluster::start().await;
    let input = "\u{feff}CREATE TABLE t(a,\r\n b); -- a comment;\r\n\
        CREATE TRIGGER r AFTER INSERT ON t WHEN new.a = 1 BEGIN\r\n\
        INSERT INTO t VALUES (2, NULL);\r\nEND;;\r\n\
        BEGIN;\r\nINSERT INTO t VALUES (1, 'x;größe');\r\nSELECT count(*) FROM t;\r\nCOMMIT;\r\n\
        .tables\r\n\
        SELECT * FROM t; SELECT 1.0, 0.5, 1e100, x'4142'";
    let expected = "2\nt\n1|x;größe\n2|\n1.0|0.5|1.0e+100|AB\n";
    assert_eq!(cluster.run_sql("room", input).await, expected);
    assert_eq!(cluster.run_sql("room", "SELECT sum(a) FROM t").await, "3\n");
    assert_eq!(cluster.run_sql("room", "").await, "");
}

#[tokio::test]
async fn sql_error_ends_the_shell_and_keeps_earlier_commits() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t(x UNIQUE);").await;
    let input = "INSERT INTO t VALUES (1); SELECT 'first'; INSERT INTO t VALUES (2);
        BEGIN; INSERT INTO t VALUES (3); SELECT 'uncommitted';
        INSERT INTO t VALUES (1);
        COMMIT; INSERT INTO t VALUES (4);";
    let command = cluster.build_command(&["sql", "room"]).with_input(input);
    assert_eq!(command.expect_failure("line 3: UNIQUE constraint failed").await, "first\n");
    assert_eq!(cluster.run_sql("room", "SELECT x FROM t").await, "1\n2\n");
}

#[tokio::test]
async fn unfinished_write_transaction_is_an_error_and_prints_nothing() {
    let cluster = TestCluster::start().await;
    let input = "CREATE TABLE t(x); BEGIN; INSERT INTO t VALUES (1) RETURNING x;";
    let command = cluster.build_command(&["sql", "room", "--create"]).with_input(input);
    assert_eq!(command.expect_failure("rolled back").await, "");
    assert_eq!(cluster.run_sql("room", "BEGIN; SELECT count(*) FROM t;").await, "0\n");
}

#[tokio::test]
async fn failed_release_prints_no_row_and_names_its_cause() {
    let cluster = TestCluster::start().await;
    let input = "PRAGMA foreign_keys = ON; CREATE TABLE parent (id INTEGER PRIMARY KEY);
        CREATE TABLE t (x REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        SAVEPOINT s; INSERT INTO t VALUES (1) RETURNING x; RELEASE s;";
    let command = cluster.build_command(&["sql", "room", "--create"]).with_input(input);
    assert_eq!(command.expect_failure("FOREIGN KEY").await, "");
    assert_eq!(cluster.run_sql("room", "SELECT count(*) FROM t").await, "0\n");
}

/// A stop at the rollback would race with the end of the output, so each input runs several times.
#[tokio::test]
async fn input_may_end_in_a_transaction_that_set_a_pragma() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t(x);").await;
    let input = "PRAGMA cache_size = 400; BEGIN; PRAGMA cache_size = 500; SELECT count(*) FROM t;";
    for _ in 0..12 {
        assert_eq!(cluster.run_sql("room", input).await, "0\n");
        let input = format!("{input} INSERT INTO t VALUES (1) RETURNING x;");
        let command = cluster.build_command(&["sql", "room"]).with_input(&input);
        assert_eq!(command.expect_failure("ended within a write transaction").await, "0\n");
    }
}

#[tokio::test]
async fn attached_file_is_read_only() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_scratch_path("old.db");
    let file = pagegate::rusqlite::Connection::open(&path).unwrap();
    file.execute_batch("CREATE TABLE t AS SELECT 7 AS x").unwrap();
    let run_input =
        |input: String| cluster.build_command(&["sql", "room", "--create"]).with_input(input);
    run_input(format!("ATTACH {path:?} AS old;")).expect_failure("mode=ro").await;
    let attach = format!("ATTACH 'file:{}?mode=ro' AS old;", path.display());
    run_input(format!("{attach} DELETE FROM old.t;")).expect_failure("readonly").await;
    let copy =
        "BEGIN IMMEDIATE; CREATE TABLE copy AS SELECT * FROM old.t; COMMIT; SELECT x FROM copy;";
    assert_eq!(run_input(format!("{attach} {copy}")).expect_success().await, "7\n");
}

#[tokio::test]
async fn utf16_input_names_its_cause() {
    let cluster = TestCluster::start().await;
    let input: Vec<u8> = "\u{feff}SELECT 1;".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let command = cluster.build_command(&["sql", "room", "--create"]).with_input(input);
    command.expect_failure("UTF-16").await;
}

#[tokio::test]
async fn row_without_columns_prints_no_line() {
    let cluster = TestCluster::start().await;
    let input = "PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE t AS SELECT zeroblob(50000);
        DELETE FROM t; PRAGMA incremental_vacuum; PRAGMA freelist_count;";
    assert_eq!(cluster.run_sql("room", input).await, "0\n");
}

/// The expected rows are those of the `sqlite3` shell 3.53.4.
#[tokio::test]
async fn series_equal_those_of_a_current_sqlite3_shell() {
    let cluster = TestCluster::start().await;
    let cases = [
        ("(5, 1, -2)", "5 3 1"),
        ("(5, 1, -2) ORDER BY value", "1 3 5"),
        ("(1, 3) ORDER BY value DESC", "3 2 1"),
        ("(1, 10, -3)", ""),
        ("(1, NULL)", ""),
        ("(7) ORDER BY value", "7 8 9 10"),
        ("(1.5, ceil(5 / 2.0))", "1 2 3"),
        ("('-1x', ' +1.9', 0.5)", "-1 0 1"),
        ("(9223372036854775807, '9223372036854775808')", "9223372036854775807"),
        ("(1, -9223372036854775808, -9223372036854775808)", "1 -9223372036854775807"),
        ("(1, limits.n), (SELECT 1 AS n UNION SELECT 2) AS limits", "1 1 2"),
    ];
    for (source, expected) in cases {
        let input = format!("SELECT value FROM generate_series{source} LIMIT 4");
        let output = cluster.run_sql("room", &input).await;
        assert_eq!(output.lines().collect::<Vec<_>>().join(" "), expected, "{source}");
    }
}

#[tokio::test]
async fn rows_wait_for_durability_but_statements_do_not() {
    let cluster = TestCluster::start().await;
    let mut shell = start_shell(&cluster).await;
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    shell.write_input("INSERT INTO t VALUES (1); SELECT 'a'; INSERT INTO t VALUES (2);").await;
    let (host, path) = (cluster.connect_host().await, cluster.get_scratch_path("export.db"));
    wait_until("the second insert reaches the store", async || {
        host.export("room", &path).await.unwrap();
        let connection = pagegate::rusqlite::Connection::open(&path).unwrap();
        let row_count = connection.query_row("SELECT count(*) FROM t", [], |row| row.get(0));
        row_count == Ok(2)
    })
    .await;
    assert_no_output(&mut shell).await;
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(shell.read_line().await, "a");
}

#[tokio::test]
async fn rows_of_a_write_transaction_wait_for_its_durable_outcome() {
    let cluster = TestCluster::start().await;
    let mut shell = start_shell(&cluster).await;
    shell.write_input("BEGIN;\nINSERT INTO t VALUES (7);\nSELECT x FROM t;\n").await;
    assert_no_output(&mut shell).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    shell.write_input("COMMIT;\n").await;
    assert_no_output(&mut shell).await;
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(shell.read_line().await, "7");
    shell.stdin = None;
    assert!(shell.wait_for_exit().await.status.success());
}

#[tokio::test]
async fn interactive_shell_discards_the_rows_of_a_refused_commit() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_config_path().with_file_name("refusing.toml");
    let config = fs::read_to_string(cluster.get_config_path()).unwrap();
    let limits = "[host]\nbacklog_policy = 'refuse'\ndatabase_backlog_mib = 1\n";
    fs::write(&path, format!("{config}\n{limits}")).unwrap();
    let mut command = cluster.build_command(&["sql", "room", "--create"]).with_cluster(&path);
    let mut terminal = command.attach_terminal();
    let mut shell = command.spawn();
    writeln!(terminal, "CREATE TABLE t(x); SELECT 'open';").unwrap();
    assert_eq!(shell.read_line().await, "open");

    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    let input = "INSERT INTO t VALUES (1);
        BEGIN; INSERT INTO t VALUES (randomblob(2000000)) RETURNING 'refused'; COMMIT;
        BEGIN; INSERT INTO t VALUES (2) RETURNING 'committed'; COMMIT;";
    writeln!(terminal, "{input}").unwrap();
    let host = cluster.connect_host().await;
    wait_until("the last commit reaches the store", async || {
        host.get_database_status("room").await.unwrap().commit_sequence == 3
    })
    .await;
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(shell.read_line().await, "committed");
}

/// The statements that were pasted behind it would each commit alone.
#[tokio::test]
async fn begin_that_cannot_take_ownership_ends_an_interactive_shell() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t(x);").await;
    let path = cluster.get_config_path().with_file_name("short-timeout.toml");
    let config = fs::read_to_string(cluster.get_config_path()).unwrap();
    fs::write(&path, format!("{config}\n[host]\nopen_timeout = '3s'\n")).unwrap();
    let mut command = cluster.build_command(&["sql", "room"]).with_cluster(&path);
    let mut terminal = command.attach_terminal();
    let mut shell = command.spawn();
    writeln!(terminal, "SELECT missing; SELECT 'open';").unwrap();
    assert_eq!(shell.read_line().await, "open");

    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    writeln!(terminal, "BEGIN; SELECT 'outside of a transaction'; ROLLBACK;\n.quit").unwrap();
    let completion = shell.wait_for_exit().await;
    completion.assert_failure("cannot begin the transaction: cannot open");
    assert_eq!(completion.stdout, "");
}

#[tokio::test]
async fn takeover_ends_a_shell_whose_input_is_idle() {
    let cluster = TestCluster::start().await;
    let mut shell = start_shell(&cluster).await;
    shell.write_input("BEGIN; INSERT INTO t VALUES (1); SELECT x FROM t;\n").await;
    assert_eq!(cluster.run_sql("room", "SELECT count(*) FROM t").await, "0\n");
    let completion = shell.wait_for_exit().await;
    completion.assert_failure("fenced");
    assert_eq!(completion.stdout, "");
}

#[tokio::test]
async fn closed_standard_output_is_an_error_without_a_panic() {
    let cluster = TestCluster::start().await;
    let mut shell = start_shell(&cluster).await;
    shell.stdout = None;
    // A child that another test is spawning can hold a copy of the pipe for a moment.
    shell.write_input("SELECT hex(zeroblob(1000000));").await;
    shell.wait_for_exit().await.assert_failure("cannot write to standard output");
}

/// The shell makes a call of each statement outside a transaction.
#[tokio::test]
async fn defer_foreign_keys_lasts_until_the_next_transaction() {
    let cluster = TestCluster::start().await;
    let input = "PRAGMA foreign_keys = ON; CREATE TABLE team (id PRIMARY KEY);
        CREATE TABLE player (team REFERENCES team); PRAGMA defer_foreign_keys = ON;
        BEGIN; INSERT INTO player VALUES (1); INSERT INTO team VALUES (1); COMMIT;
        PRAGMA defer_foreign_keys;";
    assert_eq!(cluster.run_sql("room", input).await, "0\n");
}
