//! An open database.

mod connection;
mod hooks;
mod keyword;
mod nonblocking;
mod pool;
mod retry;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use arrayvec::ArrayVec;
use connection::{ConnectionKind, SqlConnection};
pub use nonblocking::NonblockingDatabase;
use pagegate_host::StopReason;
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{DatabaseName, Generation};
use parking_lot::Mutex;
pub(crate) use pool::ConnectionPools;
use pool::PoolMembership;
pub use pool::PooledTransaction;
use retry::Retry;
use rusqlite::{Connection, Transaction};

use crate::vfs::Failure;
use crate::{Error, Gated, Outcome, Ticket, TicketId};
use pagegate_host::LocalGeneration as Session;

/// One generation of a database: the only writer until it is fenced, closed or otherwise stopped.
///
/// Every result is [`Gated`], because reads and errors may also reveal commits that are not durable
/// yet. Dropping the database flushes its commits in the background, for as long as the process
/// lives; [`Self::close`] also reports whether that succeeded.
pub struct Database {
    /// The idle tracker shares it, to free SQLite's cache while the database is idle.
    connection: Arc<Mutex<SqlConnection>>,
    session: Arc<Session>,
    /// The memory that each call first loads into the CPU's cache.
    working_set: ArrayVec<AddressRange, 9>,
    membership: PoolMembership,
    pools: Arc<ConnectionPools>,
    _owner: Arc<dyn pagegate_host::GenerationOwner>,
}

struct Owner(Arc<Mutex<SqlConnection>>);

impl pagegate_host::GenerationOwner for Owner {
    fn release_memory(&self) {
        if let Some(connection) = self.0.try_lock() {
            let _ = connection.get_connection().release_memory();
        }
    }

    fn close_queue(&self) -> Option<tokio::sync::oneshot::Receiver<()>> {
        None
    }

    fn has_calls(&self) -> bool {
        false
    }
}

impl Database {
    pub(crate) async fn open(
        session: Arc<Session>,
        pools: Arc<ConnectionPools>,
    ) -> Result<Self, Error> {
        let open =
            |retry: &mut Retry<'_>| SqlConnection::open(&session, ConnectionKind::Own, retry);
        let connection = Arc::new(Mutex::new(Retry::new(&session).run(open).await?));
        let owner: Arc<dyn pagegate_host::GenerationOwner> = Arc::new(Owner(connection.clone()));
        session.set_owner(Arc::downgrade(&owner));
        let working_set = connection.lock().list_working_set().into_iter().collect();
        Ok(Self {
            connection,
            session,
            working_set,
            pools,
            _owner: owner,
            membership: PoolMembership::default(),
        })
    }

    /// Runs `closure` in a transaction, and commits it locally if the closure returns `Ok`. The
    /// commit is durable once the result's ticket resolves.
    ///
    /// If the transaction needs a page from the store, or backlog space, it is rolled back and
    /// **the closure runs again** after the wait; only its last run counts. It should therefore
    /// have no effects outside the database. It cannot end the transaction itself, but may use
    /// savepoints. If it panics, the transaction is rolled back and the database stays usable.
    /// Dropping the future leaves nothing applied.
    ///
    /// The closure's error and an SQL error of the commit, such as a deferred constraint, are
    /// inside the gate. So is an error for a closure that ignored a rollback and returned `Ok`.
    ///
    /// # Errors
    /// Nothing was applied after any of these: [`Error::Refused`] and [`Error::Unavailable`], which
    /// are retryable; [`Error::TooLarge`], [`Error::FileTooLarge`], [`Error::Unsupported`],
    /// [`Error::TransactionOpen`] and [`Error::Stopped`].
    pub async fn transaction<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl Fn(&Transaction<'_>) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        self.membership.is_current = false;
        self.run_with_retries(move |connection| connection.run_transaction(&closure)).await
    }

    /// Runs `closure` in autocommit mode: for a single statement, a read, a pragma or `VACUUM`.
    ///
    /// The closure runs again as for [`Self::transaction`], but only until it has committed
    /// something or attached a file. From then on a wait blocks the thread. A transaction that it
    /// leaves open is rolled back, with an error inside the gate. After an error has rolled back
    /// an explicit transaction, writes fail until the next BEGIN, COMMIT or ROLLBACK.
    ///
    /// # Errors
    /// Those of [`Self::transaction`], wrapped in [`Error::PartiallyApplied`] if the closure had
    /// committed something before.
    pub async fn execute<T, E: From<rusqlite::Error>>(
        &mut self,
        closure: impl Fn(&Connection) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        self.membership.is_current = false;
        self.run_with_retries(move |connection| connection.run_statements(&closure)).await
    }

    /// Runs `closure` exactly once in autocommit mode, and blocks the thread while it waits for a
    /// page or for backlog space.
    ///
    /// A transaction may stay open until a later call of this method. Its writes are durable with
    /// the ticket of the call that commits it, so the ticket of a call that leaves a write
    /// transaction open fails with [`Error::TransactionOpen`]. After an error has rolled back an
    /// explicit transaction, writes fail until the next BEGIN, COMMIT or ROLLBACK, or until the end
    /// of the call that began the transaction.
    ///
    /// # Errors
    /// Those of [`Self::execute`]. Each of them, and a panic, rolls back the open transaction.
    pub fn execute_blocking<T, E>(
        &mut self,
        closure: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<Gated<Result<T, E>>, Error> {
        self.membership.is_current = false;
        let run = |connection: &mut SqlConnection| closure(connection.get_connection());
        match self.run_on_own_connection(&mut Retry::new_blocking(&self.session), true, run) {
            Ok(gated) => Ok(gated),
            Err(Failure::Error(error)) => Err(error),
            Err(failure) => unreachable!("a blocking call failed with {failure:?}"),
        }
    }

    /// Returns whether [`Self::execute_blocking`] has left a transaction open.
    pub fn is_in_transaction(&self) -> bool {
        !self.connection.lock().get_connection().is_autocommit()
    }

    async fn run_with_retries<T>(
        &self,
        run: impl Fn(&mut SqlConnection) -> T,
    ) -> Result<Gated<T>, Error> {
        Retry::new(&self.session).run(|retry| self.run_on_own_connection(retry, false, &run)).await
    }

    fn run_on_own_connection<T>(
        &self,
        retry: &mut Retry<'_>,
        keeps_transaction: bool,
        run: impl FnOnce(&mut SqlConnection) -> T,
    ) -> Result<Gated<T>, Failure> {
        self.working_set.iter().for_each(|range| range.prefetch_for_write());
        self.run_once(&mut self.connection.lock(), retry, keeps_transaction, run)
    }

    fn run_once<T>(
        &self,
        connection: &mut SqlConnection,
        retry: &mut Retry<'_>,
        keeps_transaction: bool,
        run: impl FnOnce(&mut SqlConnection) -> T,
    ) -> Result<Gated<T>, Failure> {
        self.session.check_running()?;
        self.session.mark_used();
        let continues_transaction = !connection.get_connection().is_autocommit();
        if continues_transaction && !keeps_transaction {
            return Err(Error::TransactionOpen.into());
        }
        let was_aborted = connection.hooks.is_aborted.get();
        retry.configure_file(&mut connection.hooks.file.lock());
        let result = catch_unwind(AssertUnwindSafe(|| run(connection)));
        let (failure, has_committed) = connection.finish_call(keeps_transaction && result.is_ok());

        let is_aborted = &connection.hooks.is_aborted;
        if continues_transaction && (failure.is_some() || result.is_err()) {
            is_aborted.set(true);
        } else if !continues_transaction && !was_aborted {
            is_aborted.set(false);
        }
        let value = result.unwrap_or_else(|panic| resume_unwind(panic));
        let mut ticket = self.session.issue_ticket();
        if keeps_transaction && connection.is_in_write_transaction() {
            ticket.mark_uncommitted();
        }
        match failure {
            None => Ok(Gated::new(value, ticket)),
            Some(Failure::Error(cause)) if has_committed && !matches!(cause, Error::Stopped(_)) => {
                Err(Error::PartiallyApplied { cause: Box::new(cause), ticket }.into())
            }
            Some(failure) => Err(failure),
        }
    }

    /// Returns the database's name.
    pub fn name(&self) -> &DatabaseName {
        self.session.get_name()
    }

    /// Returns the generation that this open started.
    pub fn generation(&self) -> Generation {
        self.session.get_generation()
    }

    /// Returns the number of local commits, counted over all generations. A transaction that
    /// changes no byte of the database is not counted.
    pub fn committed(&self) -> u64 {
        self.session.get_committed()
    }

    /// Returns how many of [`Self::committed`] are durable.
    pub fn flushed(&self) -> u64 {
        self.session.get_progress().get_flushed()
    }

    /// Returns a ticket for every commit so far. After a stop it fails, even if all were durable.
    pub fn ticket(&self) -> Ticket {
        self.session.issue_ticket()
    }

    /// Returns what became of `ticket`, which this or an earlier generation issued. The answer for
    /// an earlier generation is durable and final, for the 16 most recent ones.
    ///
    /// # Errors
    /// [`Error::InvalidTicket`] for a ticket from the future, and [`Error::Stopped`] for a ticket
    /// of this generation that failed: only the next generation can answer for it.
    pub fn get_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        self.session.get_outcome(ticket)
    }

    /// Returns a future that resolves when the generation stops. It does not borrow the database.
    pub fn stopped(&self) -> impl Future<Output = StopReason> + Send + 'static + use<> {
        self.session.wait_until_stopped()
    }

    /// Returns why the generation has stopped, or `None` if it is running.
    pub fn get_stop_reason(&self) -> Option<StopReason> {
        self.session.check_running().err()
    }

    /// Confirms, in one round trip, that no later generation had opened when the call began. A read
    /// made before the call is then not stale.
    ///
    /// # Errors
    /// [`Error::Stopped`] if the generation is fenced, or if the store does not answer within
    /// `durability_timeout`.
    pub async fn confirm_ownership(&self) -> Result<(), Error> {
        self.session.confirm_ownership().await
    }

    /// Rolls back any open transaction, waits until every commit is durable, and stops the
    /// generation. The local pages are kept for the next open on this host. Dropping the future
    /// does not cancel the flush.
    ///
    /// # Errors
    /// [`Error::Stopped`] if the generation had stopped, or stops before the flush completes.
    pub async fn close(self) -> Result<(), Error> {
        let session = self.session.clone();
        drop(self);
        session.close().await
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        drop(self.session.start_close());
    }
}

impl fmt::Debug for Database {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Database({:?}, generation {})", self.name().as_str(), self.generation())
    }
}
