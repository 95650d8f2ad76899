//! bindings/sqlite-extension/tests/test_shell_functions.py compares every function with SQLite's own.

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;

use super::register_missing_functions;

#[test]
fn untrusted_schema_can_use_the_functions() {
    let connection = Connection::open_in_memory().unwrap();
    register_missing_functions(&connection).unwrap();
    connection
        .execute_batch(
            "PRAGMA trusted_schema = OFF;
             CREATE TABLE point (x CHECK (sqrt(x) NOT NULL), cell AS (floor(x)) STORED);
             CREATE INDEX point_by_magnitude ON point (ceil(log10(x)));
             CREATE VIEW center AS SELECT median(cell) AS cell FROM point;
             INSERT INTO point VALUES (2.5), (40.25), (7), (1000)",
        )
        .unwrap();
    assert_eq!(connection.query_row("SELECT cell FROM center", [], |row| row.get(0)), Ok(23.5));
    assert!(connection.execute("INSERT INTO point VALUES (-1)", []).is_err());
}

/// An automatic extension runs before the library registers its functions.
#[test]
fn earlier_definition_is_kept() {
    let connection = Connection::open_in_memory().unwrap();
    connection.create_scalar_function("log", 1, FunctionFlags::SQLITE_UTF8, |_| Ok(7)).unwrap();
    register_missing_functions(&connection).unwrap();
    assert_eq!(connection.query_row("SELECT log(10) + log(2, 8)", [], |row| row.get(0)), Ok(10.0));
}
