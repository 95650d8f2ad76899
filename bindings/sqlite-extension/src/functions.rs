//! The `pagegate_*` SQL functions.

use std::borrow::Cow;
use std::ffi::{CStr, c_int};
use std::ops::RangeInclusive;
use std::ptr::null;
use std::sync::Arc;
use std::time::Duration;

use pagegate::binding::SharedDatabase;
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_context, sqlite3_value};
use pagegate::{DatabaseName, Error, NameError, Outcome, TicketId};

use crate::error::{SqlError, catch_panic};
use crate::file::{Binding, ConnectionFile};
use crate::handle::ConnectionHandle;
use crate::registry::{self, Slot};
use crate::transaction::TokenError;
use crate::{api, process, target, token};

/// From this version on, `SQLITE_DIRECTONLY` is known to keep every function out of a `CHECK`
/// constraint. Earlier ones apply it there only to deterministic functions.
const GUARDED_CHECK_VERSION_NUMBER: c_int = 3_055_000;

struct Function {
    name: &'static CStr,
    argument_counts: RangeInclusive<c_int>,
    run: fn(&mut Call<'_>) -> Result<Value, SqlError>,
}

static TICKET_FUNCTIONS: [Function; 6] = [
    Function { name: c"pagegate_generation", argument_counts: 0..=0, run: get_token },
    Function { name: c"pagegate_ticket", argument_counts: 0..=1, run: issue_ticket },
    Function { name: c"pagegate_flush", argument_counts: 0..=0, run: issue_flush_ticket },
    Function { name: c"pagegate_wait", argument_counts: 1..=2, run: wait_for_ticket },
    Function { name: c"pagegate_status", argument_counts: 1..=1, run: get_status },
    Function { name: c"pagegate_uri", argument_counts: 1..=1, run: build_uri },
];

/// The functions that can end a generation.
static OWNERSHIP_FUNCTIONS: [Function; 2] = [
    Function { name: c"pagegate_reopen", argument_counts: 1..=2, run: reopen_database },
    Function { name: c"pagegate_close", argument_counts: 1..=1, run: close_database },
];

enum Value {
    Boolean(bool),
    Text(Cow<'static, str>),
}

/// One call of a function. Its pointers are valid.
struct Call<'a> {
    connection: ConnectionHandle,
    arguments: &'a [*mut sqlite3_value],
}

/// # Safety
/// `connection` is open.
pub unsafe fn register_functions(connection: *mut sqlite3) -> Result<(), SqlError> {
    // A view or a trigger cannot call them, so a database's contents cannot block or fence.
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DIRECTONLY;
    // SAFETY: the function has no precondition.
    let ownership_flags = match unsafe { api::libversion_number() } {
        GUARDED_CHECK_VERSION_NUMBER.. => flags,
        _ => flags | ffi::SQLITE_DETERMINISTIC,
    };
    let functions = (TICKET_FUNCTIONS.iter().map(|function| (function, flags)))
        .chain(OWNERSHIP_FUNCTIONS.iter().map(|function| (function, ownership_flags)));
    for (function, flags) in functions {
        for count in function.argument_counts.clone() {
            let (name, data) = (function.name.as_ptr(), std::ptr::from_ref(function).cast_mut());
            // SAFETY: the caller's contract, and the user data is static.
            let code = unsafe {
                let (run, none) = (run_function, null());
                api::create_function_v2(
                    connection,
                    name,
                    count,
                    flags,
                    data.cast(),
                    run,
                    none,
                    none,
                    none,
                )
            };
            // BUSY means that a running statement keeps the function of an earlier load.
            if code != ffi::SQLITE_BUSY {
                SqlError::check_code(code, "register an SQL function")?;
            }
        }
    }
    Ok(())
}

unsafe extern "C" fn run_function(
    context: *mut sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a context with the user data of `register_functions`, and that many
    // values. The thread holds the connection. SQLite copies each result.
    unsafe {
        let connection = ConnectionHandle::new(api::context_db_handle(context));
        let result = catch_panic(|| {
            process::check_not_forked()?;
            let arguments = match argument_count {
                0 => &[],
                count => std::slice::from_raw_parts(arguments, count as usize),
            };
            ((*api::user_data(context).cast::<Function>()).run)(&mut Call { connection, arguments })
        });
        match result {
            Ok(Value::Boolean(value)) => api::result_int(context, value.into()),
            Ok(Value::Text(text)) => {
                let length = text.len() as c_int;
                api::result_text(context, text.as_ptr().cast(), length, ffi::SQLITE_TRANSIENT());
            }
            Err(error) => {
                api::result_error(context, error.format_message().as_ptr(), -1);
                // An I/O error code would roll back the open transaction.
                if error.code == ffi::SQLITE_BUSY || !connection.has_explicit_transaction() {
                    api::result_error_code(context, error.code);
                }
            }
        }
    }
}

fn build_error(message: impl Into<String>) -> SqlError {
    SqlError::new(ffi::SQLITE_ERROR, message)
}

fn convert_error(name: &DatabaseName) -> impl Fn(Error) -> SqlError {
    move |error| SqlError::from_error(&error, name, ffi::SQLITE_ERROR)
}

impl Call<'_> {
    /// Returns the binding of the connection's main database, if that is remote.
    fn get_binding(&mut self) -> Result<&mut Binding, SqlError> {
        // SAFETY: the result borrows the call, through which alone a function runs a statement.
        let file = unsafe { ConnectionFile::find_main_file(self.connection) };
        let message = "the main database is not a pagegate database; if it is meant to be one, build \
                       its URI with pagegate_uri(name), because SQLite ignores everything after a #";
        file.ok_or_else(|| build_error(message))?.get_binding()
    }

    /// Takes the SHARED lock for an explicit transaction that has not used the database yet. Its end
    /// would otherwise be invisible, and its token would pass to the next transaction.
    fn lock_database(&mut self) -> Result<(), SqlError> {
        // SAFETY: no binding is borrowed.
        let code = unsafe { self.connection.execute_sql(c"PRAGMA main.schema_version") };
        SqlError::check_code(code, "lock the database for pagegate_generation()")
    }

    fn get_name(&self) -> Result<DatabaseName, SqlError> {
        self.get_text(0, "name")?.parse().map_err(|error: NameError| build_error(error.to_string()))
    }

    fn get_text(&self, index: usize, parameter: &str) -> Result<&str, SqlError> {
        let value = self.arguments[index];
        // SAFETY: the value is valid, and its text stays so during the call.
        let text = unsafe {
            let text = api::value_text(value);
            (!text.is_null())
                .then(|| std::slice::from_raw_parts(text, api::value_bytes(value) as usize))
        };
        text.and_then(|text| str::from_utf8(text).ok())
            .ok_or_else(|| build_error(format!("{parameter} is NULL or not UTF-8 text")))
    }

    /// Returns `None` for an argument that is absent or NULL.
    fn get_unsigned(&self, index: usize, parameter: &str) -> Result<Option<u64>, SqlError> {
        let Some(&value) = self.arguments.get(index) else { return Ok(None) };
        // SAFETY: the value is valid.
        match unsafe { (api::value_type(value), api::value_int64(value)) } {
            (ffi::SQLITE_NULL, _) => Ok(None),
            (ffi::SQLITE_INTEGER | ffi::SQLITE_FLOAT, number @ 0..) => Ok(Some(number as u64)),
            _ => Err(build_error(format!("{parameter} must be a number that is not negative"))),
        }
    }

    fn get_ticket(&self) -> Result<TicketId, SqlError> {
        let text = self.get_text(0, "ticket")?;
        text.parse().map_err(|error: Error| match token::parse_token(text) {
            Some(_) => {
                build_error(format!("{text} is a token; pass pagegate_ticket(token) instead"))
            }
            None => build_error(error.to_string()),
        })
    }

    /// Passes the generation that can answer for `ticket` to `inspect`, which must not block.
    fn inspect_database<T>(
        &mut self,
        ticket: TicketId,
        inspect: impl Fn(&SharedDatabase) -> T,
    ) -> Result<T, SqlError> {
        registry::inspect_database(ticket, &inspect)
            .or_else(|| Some(inspect(&self.get_binding().ok()?.generation.database)))
            .ok_or_else(|| {
                build_error(format!(
                    "ticket {ticket} belongs to no open database of this process; use a \
                     connection to its database"
                ))
            })
    }

    /// Returns the name of the first argument, and its slot. If several clusters have the name, it
    /// is the slot in the connection's cluster.
    fn resolve_name(&mut self) -> Result<(DatabaseName, Option<Arc<Slot>>), SqlError> {
        let name = self.get_name()?;
        let mut slots = registry::list_slots(&name);
        if let Ok(binding) = self.get_binding() {
            slots.retain(|slot| slot.authority_id == binding.authority_id);
        }
        if slots.len() > 1 {
            return Err(build_error(format!(
                "several clusters have the name {:?}; use a connection to the intended cluster",
                name.as_str()
            )));
        }
        Ok((name, slots.pop()))
    }

    /// Runs `operation`, which may end a generation, on the slot of the first argument.
    fn run_slot_operation(
        &mut self,
        operation: impl FnOnce(&Slot) -> Result<bool, Error> + Send,
    ) -> Result<Value, SqlError> {
        let (name, slot) = self.resolve_name()?;
        let result = slot.map_or(Ok(false), |slot| process::run_blocking(|| operation(&slot)));
        registry::remove_unused_slots(&name);
        result.map(Value::Boolean).map_err(convert_error(&name))
    }
}

fn get_token(call: &mut Call<'_>) -> Result<Value, SqlError> {
    let is_explicit = call.connection.has_explicit_transaction();
    let mut binding = call.get_binding()?;
    binding.generation.check_running()?;
    if is_explicit && !binding.is_locked() {
        call.lock_database()?;
        binding = call.get_binding()?;
    }
    if !binding.is_locked() {
        return Err(build_error(
            "pagegate_generation() needs an open transaction; call it before COMMIT, or in the \
             statement that reads or writes the data",
        ));
    }
    let number = binding.transaction.get_token(is_explicit).map_err(|error| match error {
        TokenError::Refused => SqlError::new(
            ffi::SQLITE_BUSY,
            "the connection's last write got SQLITE_BUSY; repeat that write, or roll back",
        ),
        TokenError::RolledBack => build_error(
            "the connection's last write transaction was rolled back; run BEGIN, or close its cursors",
        ),
    })?;
    let is_autocommit_read = !is_explicit && !binding.transaction.is_writing();
    let guard = is_autocommit_read.then(|| binding.read_guard.get_number(number));
    let base_sequence = binding.generation.database.get_last_ticket().sequence;
    Ok(Value::Text(binding.token_formatter.format_token(base_sequence, number, guard).into()))
}

fn issue_ticket(call: &mut Call<'_>) -> Result<Value, SqlError> {
    if call.arguments.is_empty() {
        return Err(build_error(
            "pagegate_ticket() needs a token: read pagegate_generation() inside the transaction, \
             and call pagegate_ticket(token) after its commit; or call pagegate_flush() for every \
             commit so far",
        ));
    }
    let ticket = token::issue_ticket(call.get_text(0, "token")?).map_err(build_error)?;
    Ok(Value::Text(ticket.into()))
}

fn issue_flush_ticket(call: &mut Call<'_>) -> Result<Value, SqlError> {
    let binding = call.get_binding()?;
    let ticket = binding.find_successor().unwrap_or(&binding.generation).issue_flush_ticket()?;
    if binding.transaction.is_writing() {
        return Err(build_error(
            "pagegate_flush() cannot cover an open write transaction; commit it, or close the \
             cursor of its RETURNING statement",
        ));
    }
    Ok(Value::Text(ticket.to_string().into()))
}

fn build_uri(call: &mut Call<'_>) -> Result<Value, SqlError> {
    Ok(Value::Text(target::format_uri(&call.get_name()?).into()))
}

fn wait_for_ticket(call: &mut Call<'_>) -> Result<Value, SqlError> {
    let ticket = call.get_ticket()?;
    let database = call.inspect_database(ticket, SharedDatabase::clone)?;
    let timeout = call.get_unsigned(1, "timeout_ms")?.map(Duration::from_millis);
    let outcome = process::run_blocking(|| database.wait_for_outcome(ticket, timeout));
    let reason = match outcome.map_err(convert_error(database.get_name()))? {
        Outcome::Survived => return Ok(Value::Boolean(true)),
        Outcome::Pending => "is still pending: the wait timed out",
        Outcome::Lost => "is lost: its last commit is not in the database, and never will be",
        Outcome::Expired => {
            "has expired: it belongs to another database, or its generation is too old"
        }
    };
    Err(build_error(format!("ticket {ticket} {reason}")))
}

fn get_status(call: &mut Call<'_>) -> Result<Value, SqlError> {
    let ticket = call.get_ticket()?;
    let status = call.inspect_database(ticket, |database| match database.get_outcome(ticket) {
        Ok(Outcome::Survived) => Ok("durable"),
        Ok(Outcome::Pending) => Ok("pending"),
        Ok(Outcome::Lost) => Ok("lost"),
        Ok(Outcome::Expired) => Ok("expired"),
        Err(Error::Stopped(_)) => Ok("failed"),
        Err(error) => Err(convert_error(database.get_name())(error)),
    })?;
    Ok(Value::Text(status?.into()))
}

fn reopen_database(call: &mut Call<'_>) -> Result<Value, SqlError> {
    let epoch = call.get_unsigned(1, "epoch")?;
    call.run_slot_operation(|slot| slot.reopen(epoch))
}

fn close_database(call: &mut Call<'_>) -> Result<Value, SqlError> {
    call.run_slot_operation(Slot::close)
}
