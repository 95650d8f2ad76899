//! Passes a database's file from one connection to another, and a connection from one database to
//! another. No page or lock may outlive either step.

use std::ptr::{null, null_mut};
use std::sync::Arc;

use rusqlite::ffi;

use super::schema_key::SchemaKey;
use crate::Error;
use crate::database::connection::SqlConnection;
use crate::sqlite_header::SqliteHeader;
use pagegate_host::LocalGeneration as Session;

impl SqlConnection {
    /// Makes the next call of a pooled connection use `session`.
    pub(super) fn bind_session(&mut self, session: &Arc<Session>) {
        self.hooks.file.lock().bind_session(session);
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.get_connection().handle(), 0) };
    }

    /// Returns whether leaked rows keep a statement running. Its next user would receive them.
    pub(super) fn has_running_statement(&self) -> bool {
        self.hooks.iter_running_statements().next().is_some()
    }

    /// Empties SQLite's page cache. Returns false if a leaked statement still reads from it.
    pub(super) fn discard_pages(&mut self) -> bool {
        // SAFETY: the connection is open, null names every schema or the main one, and this
        // operation has no argument.
        unsafe {
            let (handle, operation) =
                (self.get_connection().handle(), ffi::SQLITE_FCNTL_RESET_CACHE);
            ffi::sqlite3_txn_state(handle, null()) == ffi::SQLITE_TXN_NONE
                && ffi::sqlite3_file_control(handle, null(), operation, null_mut())
                    == ffi::SQLITE_OK
        }
    }

    /// Gives up this connection's lock and pages, so that pooled connections may change the file.
    /// Returns the key of their pool.
    pub(super) fn release_file(&mut self, session: &Session) -> Result<SchemaKey, Error> {
        let (mut file, mut header) = (self.hooks.file.lock(), [0; SqliteHeader::SIZE]);
        if let Err(failure) = file.read(0, &mut header) {
            file.failure.get_or_insert(failure);
            return Err(Error::Unavailable("the database's header cannot be read".into()));
        }
        drop(file);
        let connection = self.get_connection();
        let locking_mode: String =
            connection.pragma_query_value(Some("main"), "locking_mode", |row| row.get(0))?;
        // The lock is released by the next read after this.
        connection.pragma_update(Some("main"), "locking_mode", "NORMAL")?;
        let key = SchemaKey::read(connection, SqliteHeader(&header), session);
        connection.pragma_update(Some("main"), "locking_mode", locking_mode)?;
        let key = key?;
        if key.has_virtual_table() {
            // FTS5's part of `integrity_check` does not notice another connection's commits.
            self.reset_schema()?;
        }
        connection.release_memory()?;
        if self.discard_pages() { Ok(key) } else { Err(Error::TransactionOpen) }
    }
}
