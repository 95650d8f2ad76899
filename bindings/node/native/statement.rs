//! Runs the encoded statements of a request on a leased connection, on any thread.
//!
//! A statement is its flags, its expected row count or -1, its SQL, the column names that
//! JavaScript knows, its parameter count and its parameters. Its result is its column count, its
//! row count, the column names if they differ or else null, the values of its rows, its change
//! count and the last rowid. A script has the flag `IS_SCRIPT`, only its SQL, and no result.
//!
//! Invariant: every statement is reset before this module returns, and the result of that reset
//! is reported, because a statement that was stopped at its first row completes there.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_int};
use std::ptr::{null, null_mut};

use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_stmt};
use pagegate::{Transaction, binding, rusqlite};

use crate::error::Failure;
use crate::room_functions::run_room_function;
use crate::statement_cache::{CompiledStatement, StatementCache, StatementKind, skip_separators};
use crate::words::{Reader, Value, Word, Writer};

/// The flags of a statement. `lib/native.ts` repeats them.
const READS_FIRST_ROW: i64 = 1;
const READS_ALL_ROWS: i64 = 2;
const PREFERS_BIGINT: i64 = 4;
const IS_SCRIPT: i64 = 8;
const IS_OWN_SAVEPOINT: i64 = 16;
const IS_ROOM_FUNCTION: i64 = 256;

/// Which statements may begin, release or roll back a savepoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SavepointPolicy {
    Any,
    /// Only those of `trySavepoint`. Any other would undo a body's rows and keep its messages.
    OnlyOwn,
}

/// The length of V8's longest string. A longer text would fail only after its call had committed.
const MAX_TEXT_BYTES: usize = (1 << 29) - 24;

/// Runs every statement of `request`, until one fails, and appends their results to `response`.
pub fn run_statements(
    transaction: &Transaction<'_>,
    policy: SavepointPolicy,
    request: &[Word],
    response: &mut Writer,
) -> Result<(), Failure> {
    // SAFETY: the handle only runs statements, and each is reset before this function returns.
    let handle = unsafe { binding::get_raw_handle(transaction) };
    let (connection, mut request) = (Connection { transaction, handle, policy }, Reader(request));
    binding::with_connection_state(transaction, |cache: &RefCell<StatementCache>| {
        let (mut cache, mut index) = (cache.borrow_mut(), 0);
        while !request.is_empty() {
            let result = connection.run_statement(&mut cache, &mut request, response);
            result.map_err(|failure| Failure { statement_index: Some(index), ..failure })?;
            index += 1;
        }
        Ok(())
    })
}

/// A connection that this thread holds.
struct Connection<'a> {
    transaction: &'a Transaction<'a>,
    handle: *mut sqlite3,
    policy: SavepointPolicy,
}

impl Connection<'_> {
    fn check_code(&self, code: c_int) -> Result<c_int, Failure> {
        match code {
            ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE => Ok(code),
            _ => Err(self.read_failure()),
        }
    }

    #[cold]
    fn read_failure(&self) -> Failure {
        // SAFETY: this thread holds the connection, and the message is copied at once.
        let error = unsafe {
            let message = CStr::from_ptr(ffi::sqlite3_errmsg(self.handle)).to_string_lossy();
            let code = ffi::sqlite3_extended_errcode(self.handle);
            rusqlite::Error::SqliteFailure(ffi::Error::new(code), Some(message.into_owned()))
        };
        binding::explain_error(self.transaction, error).into()
    }

    fn run_statement(
        &self,
        cache: &mut StatementCache,
        request: &mut Reader<'_>,
        response: &mut Writer,
    ) -> Result<(), Failure> {
        let flags = request.read_integer()?;
        if flags & IS_SCRIPT != 0 {
            return self.run_script(flags, request.read_bytes()?);
        }
        if flags & IS_ROOM_FUNCTION != 0 {
            return run_room_function(self.transaction, request, response);
        }
        let (expected_row_count, sql) = (request.read_integer()?, request.read_bytes()?);
        // SQLite does not check the schema in a cached statement that opens no table.
        if self.transaction.has_dropped_view() {
            *cache = StatementCache::default();
        }
        let row_count = if let Some(statement) = cache.find_statement(sql) {
            self.run_compiled(statement, flags, request, response)?
        } else {
            let mut statement = self.compile_statement(sql)?;
            let result = self.run_compiled(&mut statement, flags, request, response);
            cache.offer_statement(sql, statement);
            result?
        };
        if expected_row_count < 0 || row_count == expected_row_count {
            return Ok(());
        }
        let message =
            format!("the row count is {row_count}, not the expected {expected_row_count}");
        Err(Failure::new("ROW_COUNT_MISMATCH", message))
    }

    fn check_policy(&self, statement: &CompiledStatement, flags: i64) -> Result<(), Failure> {
        let is_allowed = self.policy == SavepointPolicy::Any || flags & IS_OWN_SAVEPOINT != 0;
        if is_allowed || statement.kind != StatementKind::Savepoint {
            return Ok(());
        }
        let message = "a body cannot run SAVEPOINT, RELEASE or ROLLBACK TO; use tx.trySavepoint()";
        Err(Failure::new("USAGE", message))
    }

    fn run_script(&self, flags: i64, sql: &[u8]) -> Result<(), Failure> {
        let sql = terminate_sql(sql)?;
        let mut rest = sql.as_c_str();
        while !rest.is_empty() {
            let Some(statement) = self.compile_next(&mut rest)? else { continue };
            self.check_policy(&statement, flags)?;
            // SAFETY: the statement is valid, and this thread holds its connection.
            while self.check_code(unsafe { ffi::sqlite3_step(statement.handle) })?
                == ffi::SQLITE_ROW
            {}
        }
        Ok(())
    }

    /// Compiles the first statement of `sql`, unless that is empty, and removes it from `sql`.
    fn compile_next(&self, sql: &mut &CStr) -> Result<Option<CompiledStatement>, Failure> {
        let (text, mut handle, mut tail) = (*sql, null_mut(), null());
        // SAFETY: this thread holds the connection, and `tail` points into `text`. The cache is
        // dropped before its connection closes.
        unsafe {
            let start = text.as_ptr();
            self.check_code(ffi::sqlite3_prepare_v2(
                self.handle,
                start,
                -1,
                &mut handle,
                &mut tail,
            ))?;
            *sql = &text[tail.offset_from_unsigned(start)..];
            Ok((!handle.is_null()).then(|| CompiledStatement::new(handle, text.to_bytes())))
        }
    }

    fn compile_statement(&self, sql: &[u8]) -> Result<CompiledStatement, Failure> {
        let sql = terminate_sql(sql)?;
        let mut rest = sql.as_c_str();
        match (self.compile_next(&mut rest)?, skip_separators(rest.to_bytes())) {
            (None, _) => Err(Failure::new("USAGE", "sql contains no statement")),
            (Some(statement), []) => Ok(statement),
            _ => Err(Failure::new("USAGE", "sql contains more than one statement; use exec()")),
        }
    }

    /// Returns the number of rows that the statement returned, or changed if it has no columns.
    fn run_compiled(
        &self,
        statement: &mut CompiledStatement,
        flags: i64,
        request: &mut Reader<'_>,
        response: &mut Writer,
    ) -> Result<i64, Failure> {
        self.check_policy(statement, flags)?;
        let handle = statement.handle;
        // SAFETY: the statement is valid and belongs to this connection. Its bindings, which refer
        // to `request`, are cleared before this function returns.
        unsafe {
            let total_changes = ffi::sqlite3_total_changes64(self.handle);
            let result = self.step_rows(statement, flags, request, response);
            let reset_result = result.and_then(|row_count| {
                self.check_code(ffi::sqlite3_reset(handle)).map(|_| row_count)
            });
            if reset_result.is_err() {
                ffi::sqlite3_reset(handle);
            }
            ffi::sqlite3_clear_bindings(handle);
            let returned_row_count = reset_result?;
            // SQLite keeps its change count across statements that change nothing.
            let has_changes = ffi::sqlite3_total_changes64(self.handle) != total_changes;
            let change_count = if has_changes { self.transaction.changes() as i64 } else { 0 };
            response.write_integer(change_count, false);
            let rowid = self.transaction.last_insert_rowid();
            response.write_integer(rowid, flags & PREFERS_BIGINT != 0);
            Ok(returned_row_count.unwrap_or(change_count))
        }
    }

    /// Returns the number of rows, or `None` if the statement has no columns.
    ///
    /// # Safety
    /// The statement belongs to this connection, and the caller then clears its bindings.
    unsafe fn step_rows(
        &self,
        statement: &mut CompiledStatement,
        flags: i64,
        request: &mut Reader<'_>,
        response: &mut Writer,
    ) -> Result<Option<i64>, Failure> {
        let (handle, known_names) = (statement.handle, request.read_bytes()?);
        // SAFETY: the caller's contract. The columns are read only while the statement is on a row.
        unsafe {
            self.bind_parameters(handle, request)?;
            let mut has_row = self.check_code(ffi::sqlite3_step(handle))? == ffi::SQLITE_ROW;
            let column_count = ffi::sqlite3_column_count(handle);
            let reads_rows = flags & (READS_FIRST_ROW | READS_ALL_ROWS) != 0;
            response.write_number(column_count.into());
            let row_count_index = response.write_number(0.0);
            match (has_row && reads_rows).then(|| statement.get_column_names()) {
                Some(names) if names != known_names => response.write_blob(names),
                _ => response.write_null(),
            }
            let mut row_count = 0;
            while has_row {
                row_count += 1;
                if reads_rows {
                    for index in 0..column_count {
                        write_column(handle, index, flags & PREFERS_BIGINT != 0, response)?;
                    }
                    response.replace_number(row_count_index, row_count as f64);
                }
                has_row = flags & READS_FIRST_ROW == 0
                    && self.check_code(ffi::sqlite3_step(handle))? == ffi::SQLITE_ROW;
            }
            Ok((column_count > 0).then_some(row_count))
        }
    }

    /// # Safety
    /// As for [`Self::step_rows`].
    unsafe fn bind_parameters(
        &self,
        handle: *mut sqlite3_stmt,
        request: &mut Reader<'_>,
    ) -> Result<(), Failure> {
        let count = request.read_integer()?;
        // SAFETY: the caller's contract. The pointer of an empty slice is not null, which would
        // bind NULL.
        unsafe {
            let expected_count = ffi::sqlite3_bind_parameter_count(handle);
            if count != i64::from(expected_count) {
                let message = format!("expected {expected_count} parameter(s), got {count}");
                return Err(Failure::new("USAGE", message));
            }
            for index in 1..=expected_count {
                let (borrowed, encoding) = (ffi::SQLITE_STATIC(), ffi::SQLITE_UTF8 as u8);
                self.check_code(match request.read_value()? {
                    Value::Null => ffi::sqlite3_bind_null(handle, index),
                    Value::Integer(integer) => ffi::sqlite3_bind_int64(handle, index, integer),
                    Value::Real(number) => ffi::sqlite3_bind_double(handle, index, number),
                    Value::Text(text) => {
                        let (pointer, length) = (text.as_ptr().cast(), text.len() as u64);
                        ffi::sqlite3_bind_text64(handle, index, pointer, length, borrowed, encoding)
                    }
                    Value::Blob(blob) => {
                        let (pointer, length) = (blob.as_ptr().cast(), blob.len() as u64);
                        ffi::sqlite3_bind_blob64(handle, index, pointer, length, borrowed)
                    }
                })?;
            }
        }
        Ok(())
    }
}

fn terminate_sql(sql: &[u8]) -> Result<CString, Failure> {
    CString::new(sql).map_err(|_| Failure::new("USAGE", "sql contains a NUL character"))
}

/// # Safety
/// `statement` is on a row that has column `index`, and this thread holds its connection.
unsafe fn write_column(
    statement: *mut sqlite3_stmt,
    index: c_int,
    prefers_bigint: bool,
    response: &mut Writer,
) -> Result<(), Failure> {
    // SAFETY: the caller's contract. The bytes are copied before the next call to SQLite.
    unsafe {
        let get_bytes = |pointer: *const u8| match ffi::sqlite3_column_bytes(statement, index) {
            0 => Ok(&[][..]),
            _ if pointer.is_null() => Err(Failure::new("SQLITE_NOMEM", "out of memory")),
            length => Ok(std::slice::from_raw_parts(pointer, length as usize)),
        };
        match ffi::sqlite3_column_type(statement, index) {
            ffi::SQLITE_INTEGER => {
                response.write_integer(ffi::sqlite3_column_int64(statement, index), prefers_bigint);
            }
            ffi::SQLITE_FLOAT => {
                response.write_number(ffi::sqlite3_column_double(statement, index));
            }
            ffi::SQLITE_TEXT => {
                let text = get_bytes(ffi::sqlite3_column_text(statement, index))?;
                if text.len() > MAX_TEXT_BYTES {
                    let message = format!("column {index} exceeds {MAX_TEXT_BYTES} bytes of text");
                    return Err(Failure::new("SQLITE_TOOBIG", message));
                }
                response.write_text(text);
            }
            ffi::SQLITE_BLOB => {
                response.write_blob(get_bytes(ffi::sqlite3_column_blob(statement, index).cast())?);
            }
            _ => response.write_null(),
        }
    }
    Ok(())
}
