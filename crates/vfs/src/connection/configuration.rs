//! Opens and configures a connection. It has no generation yet, so its file reads as empty, and the
//! result is the same for every database.

use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::{null, null_mut};
use std::rc::Rc;

use pagegate_host::Error;
use rusqlite::{Connection, OpenFlags, ffi};

use super::hooks::configure_with_hooks;
use super::linked_vfs::open_with;
use super::math_functions::register_missing_functions;
use super::settings::DeclaredState;
use super::setup::ConnectionSetup;
use super::state::{ConnectionState, Phase};

/// The size and number of the slots of a connection's allocator pool. SQLite's default has 48 KB.
const LOOKASIDE_SLOTS: (c_int, c_int) = (640, 24);

/// Returns a connection that uses `state`, with an SQLite cache of `cache_kib`.
///
/// # Safety
/// `state` outlives the connection.
pub(super) unsafe fn open_connection(
    state: &Rc<ConnectionState>,
    cache_kib: usize,
    setup: Option<&ConnectionSetup>,
) -> Result<(Connection, DeclaredState), Error> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
        | OpenFlags::SQLITE_OPEN_CREATE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX
        | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE
        | OpenFlags::SQLITE_OPEN_URI;
    let connection = open_with(state.clone(), |vfs_name| {
        Connection::open_with_flags_and_vfs("main", flags, vfs_name)
    })?;
    // SAFETY: the connection is open. The lookaside option takes a buffer, a slot size and a slot
    // count, and the file control stores a pointer.
    unsafe {
        state.handle.set(connection.handle());
        let (option, buffer) = (ffi::SQLITE_DBCONFIG_LOOKASIDE, null_mut::<c_void>());
        let (slot_bytes, slot_count) = LOOKASIDE_SLOTS;
        ffi::sqlite3_db_config(connection.handle(), option, buffer, slot_bytes, slot_count);
        let (operation, journal) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, state.journal.as_ptr());
        ffi::sqlite3_file_control(connection.handle(), null(), operation, journal.cast());
    }
    connection.execute_batch(&format!(
        "PRAGMA main.journal_mode = MEMORY; PRAGMA main.synchronous = OFF;
         PRAGMA main.cache_size = -{cache_kib}; PRAGMA foreign_keys = ON;"
    ))?;
    let configure = || setup.map_or(Ok(()), |setup| run_setup(&connection, state, setup));
    // SAFETY: the caller's contract.
    unsafe { configure_with_hooks(&connection, state, configure) }.ok_or(Error::Unsupported(
        "a commit hook, a rollback hook, an authorizer or a progress handler",
    ))??;
    register_missing_functions(&connection)?;
    let declared = DeclaredState::read(&connection)?;
    if let Some(attachment) = declared.attachments.iter().find(|it| !it.is_read_only) {
        return Err(Error::Config(format!(
            "the connection setup attaches {:?} for writing; name the file as 'file:PATH?mode=ro'",
            attachment.name
        )));
    }
    setup.inspect(|setup| setup.set_validated(declared.attachments.is_empty()));
    Ok((connection, declared))
}

fn run_setup(
    connection: &Connection,
    state: &ConnectionState,
    setup: &ConnectionSetup,
) -> Result<(), Error> {
    setup.set_validated(false);
    state.phase.set(Phase::Setup);
    let result = catch_unwind(AssertUnwindSafe(|| setup.configure_connection(connection)));
    state.phase.set(Phase::Library);
    // The setup may have ignored the error of a denied statement.
    if let Some(reason) = state.denial.take() {
        return Err(Error::Config(reason.into()));
    }
    result.map_err(|_| Error::Config("the connection setup panicked".into()))??;
    if state.iter_running_statements().next().is_some() {
        return Err(Error::Config("the connection setup leaves a statement running".into()));
    }
    connection.flush_prepared_statement_cache();
    Ok(())
}
