//! What the loadable SQLite extension builds on: generations whose connections belong to another
//! SQLite library. Nothing here calls the linked one. Every call blocks the thread while it waits.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pagegate_host::{LocalGeneration, Ticket, block_on};
use pagegate_vfs::LockTable;
use parking_lot::Mutex;

use super::shared_file::SharedFile;
use crate::{
    BacklogPolicy, DatabaseName, Error, Generation, Host, HostConfig, OpenOptions, Outcome,
    StopReason, TicketId,
};

/// As [`HostConfig::from_file`], with defaults for a process that runs SQL on about one core. At
/// its rates a frame holds few commits, and the flushers' wake-ups cost more than the SQL. See
/// journal/sqlite-extension.md.
pub fn load_config(path: &Path) -> Result<HostConfig, Error> {
    let defaults = [("flusher_thread_count", "1"), ("frame_delay", "'1ms'")];
    let mut config = HostConfig::from_file_with_defaults(path, &defaults)?;
    // The driver's busy timeout decides when a write lock is refused.
    config.backlog_policy = BacklogPolicy::Wait;
    Ok(config)
}

/// As [`Host::connect`].
pub fn connect_host(config: HostConfig) -> Result<Host, Error> {
    block_on(Host::connect_without_sqlite(config))
}

/// As [`Host::drain`].
pub fn drain_host(host: &Host, timeout: Duration) -> Vec<DatabaseName> {
    block_on(host.drain(timeout))
}

/// Returns a value that is equal for all configurations with the same rights to the same databases.
pub fn load_authority_id(config: &HostConfig) -> Result<String, Error> {
    let cluster = config.get_cluster()?;
    let scope = cluster.load_authority_id().and_then(|authority_id| {
        let identity = cluster.load_credential(pagegate_protocol::Role::Host)?.identity;
        let host = identity.as_host().map(|host| (&host.namespace, host.is_read_only));
        Ok(format!("{authority_id} {host:?}"))
    });
    scope.map_err(|error| Error::Config(error.to_string()))
}

/// One generation, which any number of connections share. Clones refer to the same generation.
#[derive(Clone)]
pub struct SharedDatabase(Arc<LocalGeneration>, Arc<Mutex<LockTable>>);

impl SharedDatabase {
    /// As [`Host::open_with`].
    pub fn open(host: &Host, name: DatabaseName, options: OpenOptions) -> Result<Self, Error> {
        Ok(Self(block_on(host.inner.open(name, options.create, options.epoch))?, Arc::default()))
    }

    /// As [`Host::open_read_only`]. The result serves one connection.
    pub fn open_read_only(host: &Host, name: DatabaseName) -> Result<Self, Error> {
        Ok(Self(block_on(host.inner.open_read_only(name))?, Arc::default()))
    }

    /// Returns the database's name.
    pub fn get_name(&self) -> &DatabaseName {
        self.0.get_name()
    }

    /// Returns the generation.
    pub fn get_generation(&self) -> Generation {
        self.0.get_generation()
    }

    /// Returns [`Error::Stopped`] if the generation has stopped or is being closed.
    pub fn check_running(&self) -> Result<(), Error> {
        Ok(self.0.check_running()?)
    }

    /// As [`Database::get_outcome`](crate::Database::get_outcome).
    pub fn get_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        self.0.get_outcome(ticket)
    }

    /// As [`Self::get_outcome`], but waits for a pending ticket, at most for `timeout`.
    pub fn wait_for_outcome(
        &self,
        ticket: TicketId,
        timeout: Option<Duration>,
    ) -> Result<Outcome, Error> {
        if self.get_outcome(ticket)? == Outcome::Pending {
            let pending = Ticket::new(self.0.get_progress().clone(), ticket.sequence);
            match timeout {
                Some(timeout) => {
                    drop(block_on(self.0.get_runtime().apply_timeout(timeout, pending)))
                }
                None => drop(block_on(pending)),
            }
        }
        self.get_outcome(ticket)
    }

    /// As [`Database::close`](crate::Database::close).
    pub fn close(&self) -> Result<(), Error> {
        block_on(self.0.close())
    }

    /// Stops the generation without a flush.
    pub fn abort(&self) {
        self.0.stop(StopReason::InternalError);
    }

    /// Returns the identifier of the newest commit, also after a stop.
    pub fn get_last_ticket(&self) -> TicketId {
        self.0.get_progress().build_ticket_id(self.0.get_committed())
    }

    /// Returns the file of a new connection.
    pub fn open_file(&self) -> SharedFile {
        SharedFile::new(self.0.clone(), self.1.clone())
    }
}
