//! Removes the connection's history from the inputs of SQLite's planner and of `PRAGMA optimize`.
//!
//! These functions only compile statements. A table for which that fails is skipped, and a failure
//! of the file is recorded as usual.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;

use rusqlite::{Connection, ffi};

use super::schema_key::{find_module, quote_name};
use super::state::{ConnectionState, Phase};

/// Returns the text of a query for each index and each table without one. A join marks a table that
/// has a row count in its statistics, and an older SQLite needs the search of an index.
const LIST_MARKING_QUERIES: &CStr = cr#"
    SELECT printf('SELECT 1 FROM main."%w" a, main."%w" b', entry.name, entry.name)
        || iif(key.name IS NULL, '', printf(' WHERE a."%w" = ? COLLATE "%w"', key.name, key.coll))
    FROM main.sqlite_schema AS entry
    LEFT JOIN pragma_index_list(entry.name, 'main') AS list
    LEFT JOIN pragma_index_xinfo(list.name, 'main') AS key ON key.seqno = 0
    WHERE entry.type = 'table' AND entry.rootpage > 0"#;

/// The first version of SQLite in which any join is known to mark its tables.
const JOIN_MARKING_VERSION: i32 = 3_046_000;

/// Connects every R*Tree. Each reads its row estimate from `sqlite_stat1` when it connects, which
/// would otherwise be before or after an `ANALYZE`, depending on the queries of other databases.
///
/// Returns the names of all virtual tables.
pub(super) fn connect_rtrees(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut names = Vec::new();
    let sql = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0";
    for row in connection.prepare(sql)?.query_map([], |row| row.try_into())? {
        let (name, sql): (String, String) = row?;
        if find_module(&name, &sql).is_some_and(|module| module.starts_with("rtree")) {
            drop(connection.prepare(&format!("SELECT 1 FROM main.{}", quote_name(&name))));
        }
        names.push(name);
    }
    Ok(names)
}

/// Returns whether [`mark_tables_as_queried`] marks every table that a query can mark.
pub(super) fn can_mark_all_tables(connection: &Connection) -> bool {
    let has_rows = |sql| connection.prepare(sql).and_then(|mut it| it.exists([])).unwrap_or(true);
    let has_statistics = has_rows("SELECT 1 FROM main.sqlite_schema WHERE name = 'sqlite_stat1'");
    if rusqlite::version_number() < JOIN_MARKING_VERSION {
        let list_partial_and_expression_indexes = "
            SELECT 1 FROM main.sqlite_schema AS entry, pragma_index_list(entry.name, 'main') AS list,
                pragma_index_xinfo(list.name, 'main') AS key
            WHERE entry.type = 'table' AND (list.partial OR key.cid = -2)";
        return !has_statistics && !has_rows(list_partial_and_expression_indexes);
    }
    let list_tables_without_row_count = "
        SELECT tbl FROM main.sqlite_stat1 EXCEPT SELECT tbl FROM main.sqlite_stat1 WHERE NOT EXISTS
            (SELECT 1 FROM pragma_index_list(tbl, 'main') WHERE name = idx COLLATE NOCASE AND partial)";
    !has_statistics || !has_rows(list_tables_without_row_count)
}

/// Makes the `PRAGMA optimize` that is being compiled consider every table that has statistics. It
/// otherwise considers those that the planner has marked, for any database of the connection.
pub(super) fn mark_tables_as_queried(state: &ConnectionState) {
    let (handle, phase) = (state.handle.get(), state.phase.replace(Phase::Library));
    // SAFETY: this thread holds the connection. SQLite sends the file control before the pragma has
    // looked at the schema, and supports nested statements during a compilation for virtual tables.
    // rusqlite's wrapper is borrowed by that compilation.
    unsafe {
        let sql = LIST_MARKING_QUERIES.as_ptr();
        ffi::sqlite3_exec(handle, sql, Some(compile_query), handle.cast(), null_mut());
    }
    state.phase.set(phase);
}

unsafe extern "C" fn compile_query(
    handle: *mut c_void,
    _column_count: c_int,
    values: *mut *mut c_char,
    _column_names: *mut *mut c_char,
) -> c_int {
    let mut statement = null_mut();
    // SAFETY: `mark_tables_as_queried` passed the connection, and each row has one C string or null.
    // With `empty_result_callbacks`, an empty result has no row.
    unsafe {
        if !values.is_null() && !(*values).is_null() {
            ffi::sqlite3_prepare_v2(handle.cast(), *values, -1, &mut statement, null_mut());
        }
        ffi::sqlite3_finalize(statement);
    }
    ffi::SQLITE_OK
}
