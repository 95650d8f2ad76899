//! `pagegate sql` against the `sqlite3` shell on a local file: the same rows, the same exit status
//! and the same database.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::TestCluster;
use crate::support::command::format_path;

const SCHEMA: &str = "
    CREATE TABLE team (id INTEGER PRIMARY KEY, name UNIQUE);
    CREATE TABLE player (id INTEGER PRIMARY KEY AUTOINCREMENT, gold CHECK (gold < 90),
        team REFERENCES team ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE log (v);
    CREATE TRIGGER halve AFTER INSERT ON log WHEN new.v > 1 BEGIN
        INSERT INTO log VALUES (new.v / 2);
    END;
    CREATE VIRTUAL TABLE note USING fts5 (body);
    INSERT INTO team VALUES (1, 'a'), (2, 'b');
    INSERT INTO player VALUES (1, 10, 1), (2, 80, 2), (3, 20, 1);";

/// Each `#` becomes a random digit.
const STATEMENTS: &[&str] = &[
    "INSERT OR IGNORE INTO team VALUES (#, 'team #') RETURNING id",
    "INSERT INTO player (gold, team) VALUES (##, #) RETURNING id, gold",
    "INSERT OR FAIL INTO player (gold) VALUES (##), (##), (##)",
    "INSERT OR ROLLBACK INTO player (gold) VALUES (##)",
    "UPDATE OR FAIL player SET gold = gold + #",
    "UPDATE player SET gold = gold - # WHERE team = #; SELECT changes(), total_changes()",
    "DELETE FROM team WHERE id = #; SELECT changes()",
    "INSERT INTO log VALUES (#); SELECT 0; SELECT last_insert_rowid(), changes()",
    "INSERT INTO note VALUES ('word#'); SELECT rowid FROM note ('word#')",
    "SELECT * FROM player; SELECT count(*) FROM log",
    "SELECT name FROM team WHERE name LIKE 'TEAM%' ORDER BY 1",
    "SELECT value, abs(-9223372036854775800 - value) FROM generate_series(5, 5 + # / 2)",
    "SELECT floor(#.5), ceil(-#.5), pow(2, #), sqrt(16), 1 / 4.0, NULL, x'41', '', \"quoted\"",
    "PRAGMA foreign_keys = ON; PRAGMA foreign_keys",
    "PRAGMA foreign_keys; PRAGMA recursive_triggers = ON",
    "PRAGMA case_sensitive_like = ON",
    "PRAGMA user_version = #; PRAGMA user_version",
    "CREATE TEMP TABLE IF NOT EXISTS scratch (v); INSERT INTO scratch VALUES (#);
     INSERT INTO log SELECT sum(v) FROM scratch",
    "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, name UNIQUE);
     INSERT INTO rebuilt SELECT * FROM team; DROP TABLE team; ALTER TABLE rebuilt RENAME TO team",
    "SAVEPOINT s; DELETE FROM log; SELECT count(*) FROM log; ROLLBACK TO s; RELEASE s",
    "VACUUM",
];

fn run_reference(path: &Path, input: &[u8]) -> Output {
    let mut command = Command::new("sqlite3");
    command.args(["-bail", "-init", "/dev/null", "-cmd", "PRAGMA synchronous = OFF"]).arg(path);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().expect("the sqlite3 shell is installed");
    child.stdin.take().unwrap().write_all(input).unwrap();
    child.wait_with_output().unwrap()
}

fn dump_database(path: &Path) -> Vec<u8> {
    let output = run_reference(path, b".dump");
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

async fn export_room(cluster: &TestCluster) -> std::path::PathBuf {
    let path = cluster.get_scratch_path("export.db");
    cluster.build_command(&["export", "room", format_path(&path)]).expect_success().await;
    path
}

fn generate_statements(random: &mut StdRng) -> String {
    let mut text = String::new();
    for _ in 0..random.random_range(1..4) {
        for character in STATEMENTS.choose(random).unwrap().chars().chain(";\n".chars()) {
            text.push(if character == '#' { random.random_range('0'..='9') } else { character });
        }
    }
    text
}

#[tokio::test]
async fn random_scripts_equal_the_sqlite3_shell() {
    let cluster = TestCluster::start().await;
    let reference_path = cluster.get_scratch_path("reference.db");
    assert!(run_reference(&reference_path, SCHEMA.as_bytes()).status.success());
    cluster.run_sql("room", SCHEMA).await;
    let (mut random, mut failure_count) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..80 {
        let mut script = generate_statements(&mut random);
        let has_transaction = random.random_bool(0.4);
        if has_transaction {
            let end = ["COMMIT", "COMMIT", "ROLLBACK"].choose(&mut random).unwrap();
            script += &format!("BEGIN;\n{}{end};\n", generate_statements(&mut random));
        }
        script += &generate_statements(&mut random);
        let expected = run_reference(&reference_path, script.as_bytes());
        let actual = cluster.build_command(&["sql", "room"]).with_input(&script).run().await;
        let context = format!("{script}\n{expected:?}\n{actual:?}");
        assert_eq!(actual.status.success(), expected.status.success(), "{context}");
        failure_count += usize::from(!actual.status.success());
        // Only the reference prints the rows of a write that then fails.
        let omits_rows =
            !actual.status.success() && (has_transaction || script.contains("RETURNING"));
        let expected_rows = match omits_rows {
            true => expected.stdout.get(..actual.stdout.len()),
            false => Some(&expected.stdout[..]),
        };
        assert_eq!(Some(actual.stdout.as_bytes()), expected_rows, "{context}");
    }
    assert!((8..60).contains(&failure_count), "{failure_count} scripts failed");
    let query = b"SELECT * FROM team; SELECT * FROM player; SELECT * FROM log; SELECT * FROM note;
        SELECT * FROM sqlite_sequence; SELECT sql FROM sqlite_schema ORDER BY name";
    let [actual, expected] = [export_room(&cluster).await, reference_path]
        .map(|path| String::from_utf8(run_reference(&path, query).stdout).unwrap());
    assert!(expected.contains("CREATE TABLE player"));
    assert_eq!(actual, expected);
}

#[tokio::test]
async fn dump_of_the_sqlite3_shell_is_restored() {
    let cluster = TestCluster::start().await;
    let source_path = cluster.get_scratch_path("source.db");
    let script = format!(
        "{SCHEMA}
         CREATE TABLE value (v);
         INSERT INTO value VALUES (CAST(x'4bf66c6e' AS TEXT)), (x'00ff'), (0.1), (9e999), (NULL),
             ('a;' || char(13, 10) || '.quit'), (-9223372036854775808);
         INSERT INTO note VALUES ('word'); CREATE VIEW rich AS SELECT * FROM player; ANALYZE;"
    );
    assert!(run_reference(&source_path, script.as_bytes()).status.success());
    let dump = dump_database(&source_path);
    let input =
        [b"PRAGMA journal_mode = WAL; PRAGMA locking_mode = EXCLUSIVE;\n", &dump[..]].concat();
    let restore = cluster.build_command(&["sql", "room", "--create"]).with_input(input);
    assert_eq!(restore.expect_success().await, "memory\nnormal\n");

    let reference_path = cluster.get_scratch_path("reference.db");
    assert!(run_reference(&reference_path, &dump).status.success());
    // The bundled SQLite also creates an empty `sqlite_stat4`, for which the dump repeats this line.
    let [actual, expected] = [export_room(&cluster).await, reference_path].map(|path| {
        dump_database(&path).escape_ascii().to_string().replace(r"ANALYZE sqlite_schema;\n", "")
    });
    assert_eq!(actual, expected);
    let query = "SELECT hex(v) FROM value LIMIT 1; SELECT * FROM note ('word')";
    assert_eq!(cluster.run_sql("room", query).await, "4BF66C6E\nword\n");
}
