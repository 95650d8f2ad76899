//! The hooks and the authorizer of a [`Database`](crate::Database)'s connection.
//! They keep a closure from committing what the library or SQLite has already given up.
//!
//! A closure receives `&Connection`, with which rusqlite cannot replace them.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rusqlite::ffi::{self, sqlite3};

use super::connection::ConnectionKind;
use super::keyword::find_first_keyword;
use super::pool::find_unpooled_feature;
use crate::Error;
use crate::vfs::DatabaseFile;

/// The index of the `temp` schema.
const TEMP_SCHEMA_INDEX: c_int = 1;

/// A boolean that only the thread which holds the connection uses.
#[derive(Default)]
pub(super) struct Flag(AtomicBool);

impl Flag {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: bool) {
        self.0.store(value, Relaxed);
    }
}

pub(super) struct Hooks {
    handle: *mut sqlite3,
    pub file: Arc<Mutex<DatabaseFile>>,
    pub kind: ConnectionKind,
    /// The closure of `Database::transaction` is running, and only the library may commit.
    pub is_managed: Flag,
    /// An explicit transaction ended without the application asking for it. Statements that were
    /// meant to be part of it must not commit alone.
    pub is_aborted: Flag,
}

impl Hooks {
    /// # Safety
    /// The result outlives the connection `handle`.
    pub unsafe fn install(
        handle: *mut sqlite3,
        file: Arc<Mutex<DatabaseFile>>,
        kind: ConnectionKind,
    ) -> Arc<Self> {
        let (is_managed, is_aborted) = Default::default();
        let hooks = Arc::new(Self { handle, file, kind, is_managed, is_aborted });
        let context = Arc::as_ptr(&hooks).cast_mut().cast();
        // SAFETY: the caller's contract keeps `context` valid.
        unsafe {
            ffi::sqlite3_commit_hook(handle, Some(handle_commit), context);
            ffi::sqlite3_rollback_hook(handle, Some(handle_rollback), context);
            let events = ffi::SQLITE_TRACE_STMT;
            ffi::sqlite3_trace_v2(handle, events, Some(handle_statement_start), context);
            ffi::sqlite3_set_authorizer(handle, Some(authorize_action), context);
        }
        hooks
    }

    /// Iterates over the statements that have started, and have neither finished nor been reset.
    pub fn iter_running_statements(&self) -> impl Iterator<Item = *mut ffi::sqlite3_stmt> {
        let get_next = |statement| {
            // SAFETY: the connection is open, and `statement` is null or one of its statements.
            let next = unsafe { ffi::sqlite3_next_stmt(self.handle, statement) };
            Some(next).filter(|next| !next.is_null())
        };
        std::iter::successors(get_next(null_mut()), move |statement| get_next(*statement))
            // SAFETY: as above.
            .filter(|statement| unsafe { ffi::sqlite3_stmt_busy(*statement) } != 0)
    }

    /// Returns whether a statement that starts with `keyword` is running. The authorizer
    /// cannot tell, because it is not called for a statement from the cache.
    fn is_statement_running(&self, keyword: &[u8]) -> bool {
        // SAFETY: the connection is open, and these calls only inspect its statements. The text of
        // a statement is a C string or null.
        unsafe {
            self.iter_running_statements()
                .map(|statement| ffi::sqlite3_sql(statement))
                .filter(|sql| !sql.is_null())
                .map(|sql| find_first_keyword(CStr::from_ptr(sql).to_bytes()))
                .any(|first| first.eq_ignore_ascii_case(keyword))
        }
    }

    /// Returns whether schema `index` is in a write transaction, or `None` if it does not exist.
    fn is_writing(&self, index: c_int) -> Option<bool> {
        // SAFETY: the connection is open, and these calls only inspect it.
        unsafe {
            let name = ffi::sqlite3_db_name(self.handle, index);
            (!name.is_null())
                .then(|| ffi::sqlite3_txn_state(self.handle, name) == ffi::SQLITE_TXN_WRITE)
        }
    }

    fn permit_commit(&self) -> bool {
        if self.is_managed.get() || self.is_aborted.get() {
            return false;
        }
        let mut file = self.file.lock();
        let mut attached = (TEMP_SCHEMA_INDEX + 1..).map_while(|index| self.is_writing(index));
        let writes_main = self.is_writing(0) == Some(true);
        if writes_main && attached.any(|is_writing| is_writing) {
            let error = Error::Unsupported("a transaction that writes to two databases");
            file.failure.get_or_insert(error.into());
        }
        if file.failure.is_some() {
            return false;
        }
        // The VFS sees only the commits of the main database.
        file.has_committed |= !writes_main;
        true
    }

    /// Handles the application's BEGIN, COMMIT or ROLLBACK. A transaction that is open after an
    /// abort was begun by a savepoint that was meant to be nested, so it still cannot commit.
    fn acknowledge_abort(&self) {
        // SAFETY: the connection is open.
        if unsafe { ffi::sqlite3_get_autocommit(self.handle) } != 0 {
            self.is_aborted.set(false);
        }
    }

    fn record_rollback(&self) {
        self.file.lock().discard_transaction();
        // SAFETY: the connection is open. SQLite leaves the transaction after it calls this hook.
        let is_explicit = unsafe { ffi::sqlite3_get_autocommit(self.handle) } == 0;
        if self.is_managed.get() {
            self.is_aborted.set(true);
        } else if is_explicit {
            self.is_aborted.set(!self.is_statement_running(b"ROLLBACK"));
        }
    }

    /// `file_name` is `None` if it is an expression, and empty for a temporary database.
    fn permit_attach(&self, file_name: Option<&CStr>) -> bool {
        let is_vacuum = file_name == Some(c"") && self.is_statement_running(b"VACUUM");
        let mut file = self.file.lock();
        if file.forbids_blocking && !is_vacuum {
            let error = Error::Unsupported("ATTACH or VACUUM INTO on an event loop");
            file.failure.get_or_insert(error.into());
        }
        if file.failure.is_some() {
            return false;
        }
        // A rollback neither detaches a database nor removes the output of VACUUM INTO, so this
        // run of the closure has to be the last.
        file.is_blocking |= !is_vacuum;
        true
    }
}

unsafe extern "C" fn handle_commit(context: *mut c_void) -> c_int {
    // SAFETY: `install` passed this pointer.
    c_int::from(!unsafe { &*context.cast::<Hooks>() }.permit_commit())
}

unsafe extern "C" fn handle_rollback(context: *mut c_void) {
    // SAFETY: `install` passed this pointer.
    unsafe { &*context.cast::<Hooks>() }.record_rollback();
}

/// Sees a BEGIN from the statement cache, which the authorizer does not.
unsafe extern "C" fn handle_statement_start(
    _event: c_uint,
    context: *mut c_void,
    _statement: *mut c_void,
    _text: *mut c_void,
) -> c_int {
    // SAFETY: `install` passed this pointer.
    let hooks = unsafe { &*context.cast::<Hooks>() };
    if hooks.is_aborted.get() && !hooks.is_managed.get() && hooks.is_statement_running(b"BEGIN") {
        hooks.acknowledge_abort();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn authorize_action(
    context: *mut c_void,
    action: c_int,
    argument: *const c_char,
    second_argument: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    // SAFETY: `install` passed this pointer.
    let hooks = unsafe { &*context.cast::<Hooks>() };
    let [argument, second_argument] = [argument, second_argument]
        // SAFETY: each argument is a C string or null.
        .map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }));
    if hooks.kind == ConnectionKind::Pooled
        && let Some(feature) = find_unpooled_feature(action, argument, second_argument)
    {
        hooks.file.lock().failure.get_or_insert(Error::Unsupported(feature).into());
        return ffi::SQLITE_DENY;
    }
    let is_permitted = match action {
        ffi::SQLITE_TRANSACTION if hooks.is_managed.get() => false,
        ffi::SQLITE_TRANSACTION => {
            hooks.acknowledge_abort();
            true
        }
        ffi::SQLITE_ATTACH => hooks.permit_attach(argument),
        // A second run of the closure would not find the database.
        ffi::SQLITE_DETACH => {
            hooks.file.lock().is_blocking = true;
            true
        }
        _ => true,
    };
    if is_permitted { ffi::SQLITE_OK } else { ffi::SQLITE_DENY }
}

// SAFETY: `handle` is used only inside SQLite's callbacks, on the thread that holds the connection.
unsafe impl Send for Hooks {}
// SAFETY: as above; the other fields are `Sync`.
unsafe impl Sync for Hooks {}
