//! Prepared statements. They run only inside a body, while the core holds the connection's lock.
//!
//! These functions are the hot path. They take SQL parameters as variadic arguments and deliver
//! each row by calling a JavaScript function, because Node-API is slow at building objects.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::{null, null_mut};

use napi::sys::napi_value;
use pagegate::rusqlite::Connection;
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_stmt};
use smallvec::SmallVec;

use crate::error::{
    CodedError, CodedResult, build_arity_error, build_usage_error, get_sqlite_code_name,
};
use crate::values::{Scope, Values};

/// The flags of `execute`. `lib/native.ts` repeats them.
const READS_FIRST_ROW: u32 = 1;
const READS_ALL_ROWS: u32 = 2;
const PREFERS_BIGINT: u32 = 4;

const INLINE_SLOT_COUNT: usize = 8;

thread_local! {
    /// The database whose body is running.
    static ACTIVE: Cell<Option<(*const Statements, *mut sqlite3)>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Slot {
    statement: *mut sqlite3_stmt,
    /// The statement's count of recompilations when its column names were last reported.
    reported_version: Option<c_int>,
}

const EMPTY_SLOT: Slot = Slot { statement: null_mut(), reported_version: None };

/// The compiled statements of one database. JavaScript assigns the slots.
#[derive(Default)]
pub struct Statements(RefCell<SmallVec<[Slot; INLINE_SLOT_COUNT]>>);

impl Statements {
    /// Makes these statements the target of this module's functions while `closure` runs.
    pub fn activate<T>(&self, connection: &Connection, closure: impl FnOnce() -> T) -> T {
        // SAFETY: the handle is used only while `connection` is borrowed.
        let previous = ACTIVE.replace(Some((self, unsafe { connection.handle() })));
        let result = closure();
        ACTIVE.set(previous);
        result
    }

    /// The caller holds the connection's lock.
    pub fn finalize_all(&self) {
        for slot in self.0.take() {
            // SAFETY: the statement is valid or null, and is not used again.
            unsafe { ffi::sqlite3_finalize(slot.statement) };
        }
    }
}

/// One native call from inside a body.
struct Call<'a> {
    scope: Scope,
    statements: &'a Statements,
    connection: *mut sqlite3,
}

impl Call<'_> {
    fn check_code(&self, code: c_int) -> CodedResult<c_int> {
        if matches!(code, ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE) {
            return Ok(code);
        }
        // SAFETY: this thread holds the connection, and the message is copied at once.
        let (code, message) = unsafe {
            let message = CStr::from_ptr(ffi::sqlite3_errmsg(self.connection));
            (ffi::sqlite3_extended_errcode(self.connection), message.to_string_lossy())
        };
        Err(CodedError::new(get_sqlite_code_name(code), message))
    }

    fn read_sql(&self, value: napi_value) -> CodedResult<CString> {
        let sql = self.scope.read_string(value, |sql| CString::new(sql))?;
        sql.map_err(|_| build_usage_error("sql contains a NUL character"))
    }

    /// Calls `function` with `count` names. A null name becomes an empty string.
    fn report_names(
        &self,
        function: napi_value,
        count: c_int,
        get_name: impl Fn(c_int) -> *const c_char,
    ) -> CodedResult<napi_value> {
        let create_name = |index| match get_name(index) {
            name if name.is_null() => self.scope.create_string(b""),
            // SAFETY: SQLite returns a C string.
            name => self.scope.create_string(unsafe { CStr::from_ptr(name) }.to_bytes()),
        };
        self.scope.call(function, &(0..count).map(create_name).collect::<CodedResult<Values>>()?)
    }

    /// Returns the first statement of `sql`, or null if it has none, and advances `sql` past it.
    fn compile_next(&self, sql: &mut &CStr) -> CodedResult<*mut sqlite3_stmt> {
        let (mut statement, mut tail) = (null_mut(), null());
        // SAFETY: this thread holds the connection, and `tail` points into `sql`.
        unsafe {
            let (connection, text) = (self.connection, sql.as_ptr());
            self.check_code(ffi::sqlite3_prepare_v2(
                connection,
                text,
                -1,
                &mut statement,
                &mut tail,
            ))?;
            *sql = CStr::from_ptr(tail);
        }
        Ok(statement)
    }

    /// `compile(slot, sql, receiveParameterNames)` replaces the statement in `slot`.
    fn compile(&self, arguments: &[napi_value]) -> CodedResult<napi_value> {
        let &[slot_index, sql, receive_names] = arguments else { return Err(build_arity_error()) };
        let (slot_index, sql) = (self.scope.read_u32(slot_index)? as usize, self.read_sql(sql)?);
        let mut sql = sql.as_c_str();
        let statement = self.compile_next(&mut sql)?;
        if statement.is_null() {
            return Err(build_usage_error("sql contains no statement"));
        }
        let second = self.compile_next(&mut sql);
        if !second.as_ref().is_ok_and(|second| second.is_null()) {
            // SAFETY: both are valid or null, and are not used again.
            unsafe {
                ffi::sqlite3_finalize(statement);
                ffi::sqlite3_finalize(second.unwrap_or(null_mut()));
            }
            return Err(build_usage_error("sql contains more than one statement; use exec()"));
        }
        let mut slots = self.statements.0.borrow_mut();
        if slots.len() <= slot_index {
            slots.resize(slot_index + 1, EMPTY_SLOT);
        }
        let replaced = std::mem::replace(&mut slots[slot_index], Slot { statement, ..EMPTY_SLOT });
        drop(slots);
        // SAFETY: both are valid or null. No statement is running, since rows reach no user code.
        unsafe {
            ffi::sqlite3_finalize(replaced.statement);
            let count = ffi::sqlite3_bind_parameter_count(statement);
            self.report_names(receive_names, count, |index| {
                ffi::sqlite3_bind_parameter_name(statement, index + 1)
            })
        }
    }

    /// `execute(slot, flags, receiveColumnNames, receive, ...parameters)` calls `receive` with the
    /// values of each row, and returns its result for `READS_FIRST_ROW`. If `flags` ask for no rows,
    /// it returns the last rowid if one row changed, and otherwise `receive(changes, rowid)`.
    fn execute(&self, arguments: &[napi_value]) -> CodedResult<napi_value> {
        let &[slot_index, flags, receive_names, receive, ref parameters @ ..] = arguments else {
            return Err(build_arity_error());
        };
        let scope = self.scope;
        let (slot_index, flags) = (scope.read_u32(slot_index)? as usize, scope.read_u32(flags)?);
        let slot = self.statements.0.borrow().get(slot_index).map(|slot| slot.statement);
        let statement = slot.filter(|statement| !statement.is_null());
        let statement = statement.ok_or_else(|| build_usage_error("the slot has no statement"))?;
        let prefers_bigint = flags & PREFERS_BIGINT != 0;
        // SAFETY: the statement is valid, and this thread holds its connection.
        unsafe {
            let total_changes = ffi::sqlite3_total_changes64(self.connection);
            let step_rows = || {
                for (index, value) in (1..).zip(parameters) {
                    self.check_code(scope.bind_parameter(statement, index, *value)?)?;
                }
                let mut is_first_row = true;
                while self.check_code(ffi::sqlite3_step(statement))? == ffi::SQLITE_ROW {
                    if flags & (READS_FIRST_ROW | READS_ALL_ROWS) == 0 {
                        continue;
                    }
                    if std::mem::take(&mut is_first_row) {
                        self.report_changed_columns(slot_index, receive_names)?;
                    }
                    if flags & READS_FIRST_ROW != 0 {
                        return self.report_row(statement, receive, prefers_bigint);
                    }
                    scope.release_values_after(|| {
                        self.report_row(statement, receive, prefers_bigint).map(drop)
                    })?;
                }
                Ok(null_mut())
            };
            let result = step_rows();
            // A statement that was stopped after its first row completes, and may fail, here.
            let reset_result = self.check_code(ffi::sqlite3_reset(statement));
            ffi::sqlite3_clear_bindings(statement);
            let first_row = result?;
            reset_result?;
            if flags & (READS_FIRST_ROW | READS_ALL_ROWS) != 0 {
                return Ok(first_row);
            }
            // `sqlite3_changes64` keeps its value across statements that change nothing.
            let has_changes = ffi::sqlite3_total_changes64(self.connection) != total_changes;
            let changes = if has_changes { ffi::sqlite3_changes64(self.connection) } else { 0 };
            let rowid = ffi::sqlite3_last_insert_rowid(self.connection);
            let rowid = scope.create_integer(rowid, prefers_bigint)?;
            match changes {
                1 => Ok(rowid),
                _ => scope.call(receive, &[scope.create_integer(changes, false)?, rowid]),
            }
        }
    }

    /// Reports the column names on first use, and after a schema change has recompiled the statement.
    fn report_changed_columns(&self, slot_index: usize, receive: napi_value) -> CodedResult<()> {
        let Slot { statement, reported_version } = self.statements.0.borrow()[slot_index];
        // SAFETY: the statement is valid, and this thread holds its connection.
        unsafe {
            let version = ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_REPREPARE, 0);
            if reported_version != Some(version) {
                let count = ffi::sqlite3_column_count(statement);
                self.report_names(receive, count, |index| {
                    ffi::sqlite3_column_name(statement, index)
                })?;
                self.statements.0.borrow_mut()[slot_index].reported_version = Some(version);
            }
        }
        Ok(())
    }

    /// # Safety
    /// `statement` belongs to this connection and is on a row.
    unsafe fn report_row(
        &self,
        statement: *mut sqlite3_stmt,
        receive: napi_value,
        prefers_bigint: bool,
    ) -> CodedResult<napi_value> {
        let mut values = Values::new();
        // SAFETY: the caller's contract.
        unsafe {
            for index in 0..ffi::sqlite3_column_count(statement) {
                values.push(self.scope.read_column(statement, index, prefers_bigint)?);
            }
        }
        self.scope.call(receive, &values)
    }

    /// `executeScript(sql)` runs any number of statements and discards their rows.
    fn execute_script(&self, arguments: &[napi_value]) -> CodedResult<napi_value> {
        let &[sql] = arguments else { return Err(build_arity_error()) };
        let sql = self.read_sql(sql)?;
        // SAFETY: this thread holds the connection.
        let code = unsafe {
            ffi::sqlite3_exec(self.connection, sql.as_ptr(), None, null_mut(), null_mut())
        };
        self.check_code(code).map(|_| null_mut())
    }
}

fn run_in_body<T>(
    scope: Scope,
    operation: impl FnOnce(Call<'_>) -> CodedResult<T>,
) -> CodedResult<T> {
    let (statements, connection) =
        ACTIVE.get().ok_or_else(|| build_usage_error("no transaction is running"))?;
    // SAFETY: `activate` borrows the statements until it returns.
    operation(Call { scope, statements: unsafe { &*statements }, connection })
}

pub fn compile(scope: Scope, arguments: &[napi_value]) -> CodedResult<napi_value> {
    run_in_body(scope, |call| call.compile(arguments))
}

pub fn execute(scope: Scope, arguments: &[napi_value]) -> CodedResult<napi_value> {
    run_in_body(scope, |call| call.execute(arguments))
}

pub fn execute_script(scope: Scope, arguments: &[napi_value]) -> CodedResult<napi_value> {
    run_in_body(scope, |call| call.execute_script(arguments))
}
