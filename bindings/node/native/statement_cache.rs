//! The compiled statements of one connection, by their text.

use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use pagegate::rusqlite::ffi::{self, sqlite3_stmt};
use rustc_hash::FxHashMap;

/// The statements that one connection keeps. Many databases share it, and so their statements.
const MAX_STATEMENT_COUNT: usize = 1024;

const DATA_KEYWORDS: [&[u8]; 7] =
    [b"SELECT", b"INSERT", b"UPDATE", b"DELETE", b"REPLACE", b"WITH", b"VALUES"];
const SAVEPOINT_KEYWORDS: [&[u8]; 3] = [b"SAVEPOINT", b"RELEASE", b"ROLLBACK"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatementKind {
    Data,
    Savepoint,
    Other,
}

/// Returns the first word of `sql`, which starts with a statement that has compiled.
fn find_keyword(sql: &[u8]) -> &[u8] {
    skip_separators(sql).split(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or_default()
}

impl StatementKind {
    fn from_sql(sql: &[u8]) -> Self {
        let keyword = find_keyword(sql);
        let is_in = |list: &[&[u8]]| list.iter().any(|it| keyword.eq_ignore_ascii_case(it));
        match (is_in(&DATA_KEYWORDS), is_in(&SAVEPOINT_KEYWORDS)) {
            (true, _) => Self::Data,
            (_, true) => Self::Savepoint,
            _ => Self::Other,
        }
    }
}

/// Owns a statement, and finalizes it when dropped.
pub struct CompiledStatement {
    pub handle: *mut sqlite3_stmt,
    pub kind: StatementKind,
    /// Each name is followed by a NUL.
    column_names: Vec<u8>,
    /// The statement's count of recompilations when `column_names` was read.
    column_names_version: Option<c_int>,
    was_used: bool,
}

// SAFETY: a statement is used and dropped only by the thread that holds its connection.
unsafe impl Send for CompiledStatement {}

impl CompiledStatement {
    /// # Safety
    /// `handle` is a valid statement that has no other owner, and its connection outlives the result.
    pub unsafe fn new(handle: *mut sqlite3_stmt, sql: &[u8]) -> Self {
        let kind = StatementKind::from_sql(sql);
        Self { handle, kind, column_names: Vec::new(), column_names_version: None, was_used: false }
    }

    /// A step recompiles the statement after a schema change, so call this after the first step.
    pub fn get_column_names(&mut self) -> &[u8] {
        // SAFETY: the statement is valid. A name is a C string, or null if memory ran out.
        unsafe {
            let version =
                ffi::sqlite3_stmt_status(self.handle, ffi::SQLITE_STMTSTATUS_REPREPARE, 0);
            if self.column_names_version.replace(version) != Some(version) {
                self.column_names.clear();
                for index in 0..ffi::sqlite3_column_count(self.handle) {
                    let name = ffi::sqlite3_column_name(self.handle, index);
                    let name = if name.is_null() { c"" } else { CStr::from_ptr(name) };
                    self.column_names.extend_from_slice(name.to_bytes_with_nul());
                }
            }
        }
        &self.column_names
    }
}

impl Drop for CompiledStatement {
    fn drop(&mut self) {
        // SAFETY: the contract of `new`.
        unsafe { ffi::sqlite3_finalize(std::mem::replace(&mut self.handle, null_mut())) };
    }
}

#[derive(Default)]
pub struct StatementCache(FxHashMap<Box<[u8]>, CompiledStatement>);

impl StatementCache {
    pub fn find_statement(&mut self, sql: &[u8]) -> Option<&mut CompiledStatement> {
        let statement = self.0.get_mut(sql)?;
        statement.was_used = true;
        Some(statement)
    }

    /// Keeps `statement` if its kind may be cached. A full cache first drops every statement that
    /// was not reused since it was last full, or half of them if that frees fewer.
    pub fn offer_statement(&mut self, sql: &[u8], statement: CompiledStatement) {
        // SQLite executes many pragmas while it compiles them, and the library's authorizer must
        // see each `BEGIN`, `ROLLBACK`, `ATTACH` and schema change.
        if statement.kind == StatementKind::Other
            || find_keyword(sql).eq_ignore_ascii_case(b"ROLLBACK")
        {
            return;
        }
        if self.0.len() >= MAX_STATEMENT_COUNT {
            let mut kept_count = 0;
            self.0.retain(|_, statement| {
                let was_used = std::mem::take(&mut statement.was_used);
                kept_count += usize::from(was_used);
                was_used && kept_count <= MAX_STATEMENT_COUNT / 2
            });
        }
        self.0.insert(sql.into(), statement);
    }
}

/// Returns `sql` without its leading white space, comments and semicolons.
pub fn skip_separators(mut sql: &[u8]) -> &[u8] {
    let skip_past = |text: &'_ [u8], end: &[u8]| {
        let index = text.windows(end.len()).position(|window| window == end);
        index.map_or(text.len(), |index| index + end.len())
    };
    loop {
        sql = match sql.trim_ascii_start() {
            // SQLite also skips a vertical tab after other white space, and a byte order mark.
            [b';' | 0x0b, rest @ ..] | [0xef, 0xbb, 0xbf, rest @ ..] => rest,
            [b'-', b'-', rest @ ..] => &rest[skip_past(rest, b"\n")..],
            [b'/', b'*', rest @ ..] => &rest[skip_past(rest, b"*/")..],
            rest => return rest,
        };
    }
}
