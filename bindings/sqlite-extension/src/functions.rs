//! The `pagegate_*` SQL functions.

use std::borrow::Cow;
use std::ffi::{CStr, c_int};
use std::ops::RangeInclusive;
use std::ptr::null;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagegate::binding::SharedDatabase;
use pagegate::rusqlite::ffi::{self, sqlite3, sqlite3_context, sqlite3_value};
use pagegate::{DatabaseName, Error, NameError, Outcome};

use crate::error::{SqlError, catch_panic};
use crate::file::{Binding, ConnectionFile};
use crate::registry::{self, Slot};
use crate::ticket::{GenerationToken, Ticket};
use crate::transaction::{has_running_keyword, has_running_write, has_several_running_statements};
use crate::{api, process, target};

/// From this version on, `SQLITE_DIRECTONLY` is known to apply to a `CHECK` constraint too.
const GUARDED_CHECK_VERSION_NUMBER: c_int = 3_055_000;

struct Function {
    name: &'static CStr,
    argument_counts: RangeInclusive<c_int>,
    run: fn(&Call<'_>) -> Result<Value, SqlError>,
}

static FUNCTIONS: [Function; 7] = [
    Function { name: c"pagegate_ticket", argument_counts: 0..=1, run: issue_ticket },
    Function { name: c"pagegate_generation", argument_counts: 0..=0, run: get_generation },
    Function { name: c"pagegate_wait", argument_counts: 1..=2, run: wait_for_ticket },
    Function { name: c"pagegate_status", argument_counts: 1..=1, run: get_status },
    Function { name: c"pagegate_reopen", argument_counts: 1..=2, run: reopen_database },
    Function { name: c"pagegate_close", argument_counts: 1..=1, run: close_database },
    Function { name: c"pagegate_uri", argument_counts: 1..=1, run: build_uri },
];

enum Value {
    Boolean(bool),
    Text(Cow<'static, str>),
}

/// One call of a function. Its pointers are valid.
struct Call<'a> {
    connection: *mut sqlite3,
    /// The connection's main database, if that is remote.
    file: Option<&'a ConnectionFile>,
    arguments: &'a [*mut sqlite3_value],
}

/// # Safety
/// `connection` is open.
pub unsafe fn register_functions(connection: *mut sqlite3) -> Result<(), SqlError> {
    // A view or a trigger cannot call them, so a database's contents cannot block or fence.
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DIRECTONLY;
    for function in &FUNCTIONS {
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
    // values. No function runs a statement. SQLite copies each result.
    unsafe {
        let connection = api::context_db_handle(context);
        let result = catch_panic(|| {
            process::check_not_forked()?;
            let file = ConnectionFile::find_main_file(connection);
            let arguments = match argument_count {
                0 => &[],
                count => std::slice::from_raw_parts(arguments, count as usize),
            };
            let call = Call { connection, file: file.as_deref(), arguments };
            ((*api::user_data(context).cast::<Function>()).run)(&call)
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
                if api::get_autocommit(connection) != 0 {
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

fn build_local_database_error() -> SqlError {
    build_error(
        "the main database is not a pagegate database; if it is meant to be one, build its URI \
         with pagegate_uri(name), because SQLite ignores everything after a #",
    )
}

impl Call<'_> {
    fn get_binding(&self) -> Option<&Binding> {
        self.file?.get_binding()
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

    /// Returns the ticket of the first argument, and the generation that can answer for it.
    fn resolve_ticket(&self) -> Result<(Ticket, SharedDatabase), SqlError> {
        let ticket = self.get_text(0, "ticket")?.parse::<Ticket>();
        let ticket = ticket.map_err(|error| build_error(error.to_string()))?;
        let database = registry::find_database(ticket.id)
            .or_else(|| self.get_binding().map(|binding| binding.generation.database.clone()))
            .ok_or_else(|| {
                build_error(format!(
                    "ticket {ticket} belongs to no open database of this process; use a \
                     connection to its database"
                ))
            })?;
        Ok((ticket, database))
    }

    /// Returns the name of the first argument, and its slot. If several clusters have the name, it
    /// is the slot in the connection's cluster.
    fn resolve_name(&self) -> Result<(DatabaseName, Option<Arc<Slot>>), SqlError> {
        let name = self.get_name()?;
        let mut slots = registry::list_slots(&name);
        if let Some(binding) = self.get_binding() {
            slots.retain(|slot| slot.cluster_id == binding.cluster_id);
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
        &self,
        operation: impl FnOnce(&Slot) -> Result<bool, Error> + Send,
    ) -> Result<Value, SqlError> {
        // SAFETY: the connection is open, and this thread holds it.
        let (may_be_constraint, has_cursor) = unsafe {
            let may_be_constraint = api::libversion_number() < GUARDED_CHECK_VERSION_NUMBER
                && (has_running_write(self.connection)
                    || has_running_keyword(self.connection, &["PRAGMA"]));
            (may_be_constraint, has_several_running_statements(self.connection))
        };
        // Only a write or a pragma evaluates a constraint.
        if may_be_constraint {
            return Err(build_error(
                "unsafe use of pagegate_reopen() or pagegate_close() while a write or a pragma is \
                 running on the connection; call it in a SELECT of its own",
            ));
        }
        let (name, slot) = self.resolve_name()?;
        // An interrupt would fail this statement, although it has taken effect.
        let own_flag = self.get_binding().map(|binding| &binding.is_locked);
        let cleared_flag = own_flag.filter(|flag| !has_cursor && flag.swap(false, SeqCst));
        let result = slot.map_or(Ok(false), |slot| process::run_blocking(|| operation(&slot)));
        cleared_flag.inspect(|flag| flag.store(true, SeqCst));
        registry::remove_unused_slots(&name);
        result.map(Value::Boolean).map_err(convert_error(&name))
    }
}

fn issue_ticket(call: &Call<'_>) -> Result<Value, SqlError> {
    let file = call.file.ok_or_else(build_local_database_error)?;
    let generation = match call.arguments {
        [] => None,
        _ => Some(call.get_text(0, "generation")?.parse().map_err(build_error)?),
    };
    Ok(Value::Text(file.issue_ticket(generation)?.to_string().into()))
}

fn get_generation(call: &Call<'_>) -> Result<Value, SqlError> {
    let binding = call.get_binding().ok_or_else(build_local_database_error)?;
    binding.check_usable()?;
    // SAFETY: the connection is open.
    let (is_autocommit, state) = unsafe {
        (
            api::get_autocommit(call.connection) != 0,
            api::txn_state(call.connection, c"main".as_ptr()),
        )
    };
    // After the transaction, a pool may have supplied a connection of a later generation.
    if is_autocommit && state == ffi::SQLITE_TXN_NONE {
        return Err(build_error(
            "pagegate_generation() needs an open transaction; call it before COMMIT, or in the \
             statement that reads or writes the data",
        ));
    }
    let database = &binding.generation.database;
    // An open cursor keeps a read transaction open after a commit, which the caller may mean.
    let is_reading = is_autocommit && state == ffi::SQLITE_TXN_READ;
    let own_sequence = binding.last_sequence.filter(|_| is_reading);
    let first_sequence = Some(own_sequence.unwrap_or(database.get_committed() + 1));
    let token = GenerationToken { id: database.get_generation(), first_sequence };
    Ok(Value::Text(token.to_string().into()))
}

fn build_uri(call: &Call<'_>) -> Result<Value, SqlError> {
    Ok(Value::Text(target::format_uri(&call.get_name()?).into()))
}

fn wait_for_ticket(call: &Call<'_>) -> Result<Value, SqlError> {
    let (ticket, database) = call.resolve_ticket()?;
    let timeout = call.get_unsigned(1, "timeout_ms")?.map(Duration::from_millis);
    let outcome = process::run_blocking(|| database.wait_for_outcome(ticket.id, timeout));
    let convert_error = convert_error(database.get_name());
    let expiry = "has expired: it belongs to another database, or its generation is too old";
    let reason = match outcome.map_err(&convert_error)? {
        Outcome::Survived => return Ok(Value::Boolean(true)),
        Outcome::Pending => "is still pending: the wait timed out",
        Outcome::Lost => match ticket.get_first_outcome(&database).map_err(&convert_error)? {
            Outcome::Lost => "is lost: its commit is not in the database",
            Outcome::Expired => expiry,
            _ => "is partial: its last commit is lost, and the caller's may be in the database",
        },
        Outcome::Expired => expiry,
    };
    Err(build_error(format!("ticket {ticket} {reason}")))
}

fn get_status(call: &Call<'_>) -> Result<Value, SqlError> {
    let (ticket, database) = call.resolve_ticket()?;
    let convert_error = convert_error(database.get_name());
    let status = match database.get_outcome(ticket.id) {
        Ok(Outcome::Survived) => "durable",
        Ok(Outcome::Pending) => "pending",
        Ok(Outcome::Lost) => match ticket.get_first_outcome(&database).map_err(&convert_error)? {
            Outcome::Lost => "lost",
            Outcome::Expired => "expired",
            _ => "partial",
        },
        Ok(Outcome::Expired) => "expired",
        Err(Error::Stopped(_)) => "failed",
        Err(error) => return Err(convert_error(error)),
    };
    Ok(Value::Text(status.into()))
}

fn reopen_database(call: &Call<'_>) -> Result<Value, SqlError> {
    let epoch = call.get_unsigned(1, "epoch")?;
    call.run_slot_operation(|slot| slot.reopen(epoch))
}

fn close_database(call: &Call<'_>) -> Result<Value, SqlError> {
    call.run_slot_operation(Slot::close)
}
