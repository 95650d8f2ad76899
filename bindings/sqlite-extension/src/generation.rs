//! One generation of a name in this process, and the rules by which it issues tickets.
//!
//! A pool can run a transaction and its `pagegate_ticket` on connections of different generations,
//! and nothing tells the extension which transaction a ticket is meant for.
//!
//! Invariants:
//! 1. A ticket without an argument covers every write to the name whose success any caller of this
//!    process has seen. After a loss no ticket can, so that form fails for the life of the process.
//! 2. A ticket for a generation covers every such write since that generation began.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use pagegate::binding::SharedDatabase;
use pagegate::rusqlite::ffi::{self, sqlite3};
use pagegate::{Generation, Outcome, StopReason, TicketId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::api;
use crate::error::{STOPPED_CODE, SqlError};

/// The number of earlier generations for which `pagegate_ticket(generation)` can succeed.
const MAX_INTACT_GENERATION_COUNT: usize = 64;

/// What the earlier generations of a name in this process have lost.
#[derive(Clone, Default)]
pub struct LossHistory {
    /// The latest generation that lost a write.
    pub lossy_generation: Option<Generation>,
    /// The generations after it, from the newest. All of their commits are in the database.
    pub intact_generations: Vec<Generation>,
}

pub struct SharedGeneration {
    pub database: SharedDatabase,
    history: LossHistory,
    /// Incremented as a deferred commit begins and as it ends, so it is odd while one is open. The
    /// RESERVED lock admits one at a time. The `transaction` module defines the term.
    deferred_commit_counter: AtomicU64,
    /// Whether the open deferred commit is provisional. It then waits for no reader.
    pub is_provisional: AtomicBool,
    /// Whether it is that of a `BEGIN` that has met no busy attached file, and so holds no result.
    pub is_idle_begin: AtomicBool,
    has_discarded_result: AtomicBool,
    /// Whether each connection, by its address, holds a lock.
    connections: Mutex<FxHashMap<usize, Arc<AtomicBool>>>,
}

impl SharedGeneration {
    pub fn new(database: SharedDatabase, history: LossHistory) -> Self {
        Self {
            database,
            history,
            deferred_commit_counter: AtomicU64::default(),
            is_provisional: AtomicBool::default(),
            is_idle_begin: AtomicBool::default(),
            has_discarded_result: AtomicBool::default(),
            connections: Mutex::default(),
        }
    }

    /// Returns the flag that `connection` sets while it holds a lock.
    ///
    /// # Safety
    /// `connection` stays allocated until [`Self::remove_connection`].
    pub unsafe fn add_connection(&self, connection: *mut sqlite3) -> Arc<AtomicBool> {
        self.connections.lock().entry(connection.expose_provenance()).or_default().clone()
    }

    pub fn remove_connection(&self, connection: *mut sqlite3) {
        self.connections.lock().remove(&connection.addr());
    }

    /// Under an open cursor a connection keeps its lock, and SQLite serves its statements from the
    /// cache without a call. After an interrupt they fail until its last cursor is closed.
    pub fn interrupt_lock_holders(&self) {
        for (&address, _) in self.connections.lock().iter().filter(|(_, flag)| flag.load(SeqCst)) {
            // SAFETY: the connection is still allocated, and any thread may make this call.
            unsafe { api::interrupt(std::ptr::with_exposed_provenance_mut(address)) };
        }
    }

    /// The caller then checks that the generation is running. Either that check fails, or
    /// [`Self::extend_history`] sees the transaction.
    pub fn begin_deferred_commit(&self) {
        let counter = self.deferred_commit_counter.fetch_add(1, SeqCst);
        assert!(counter.is_multiple_of(2), "two deferred commits are open");
    }

    /// A rollback calls [`Self::record_discarded_result`] first.
    pub fn end_deferred_commit(&self) {
        self.deferred_commit_counter.fetch_add(1, SeqCst);
    }

    /// Stops the generation, because a caller may see the success of a write that was rolled back.
    pub fn record_discarded_result(&self) {
        self.has_discarded_result.store(true, SeqCst);
        self.database.stop_after_flush(StopReason::AutocommitDiscarded);
    }

    /// Returns a ticket for the writes since `generation`, or for all writes if that is `None`.
    /// `wait_for_retry` is the connection's busy handler, and `is_locked` whether it holds a lock.
    pub fn issue_ticket(
        &self,
        generation: Option<Generation>,
        is_locked: bool,
        mut wait_for_retry: impl FnMut() -> bool,
    ) -> Result<TicketId, SqlError> {
        let name = self.database.get_name();
        let build_error =
            |code, reason| SqlError::new(code, format!("{:?}: {reason}", name.as_str()));
        // The caller may be the one that has received the rows of this transaction.
        let counter = self.deferred_commit_counter.load(SeqCst);
        while !counter.is_multiple_of(2)
            && self.deferred_commit_counter.load(SeqCst) == counter
            && self.database.check_running().is_ok()
        {
            // The other connection's commit needs this one's lock, so a wait under it would deadlock.
            let can_wait = !is_locked || self.is_provisional.load(SeqCst);
            if !(can_wait && wait_for_retry())
                && self.deferred_commit_counter.load(SeqCst) == counter
            {
                let reason = "a write on another connection may have returned a result, and commits \
                              only once its statements are reset and no connection is reading";
                return Err(build_error(ffi::SQLITE_BUSY, reason.to_owned()));
            }
        }
        let ticket = self.database.issue_ticket();
        let ticket =
            ticket.map_err(|error| SqlError::from_error(&error, name, ffi::SQLITE_ERROR))?;
        let is_intact = |generation| {
            generation == self.database.get_generation()
                || self.history.intact_generations.contains(&generation)
        };
        let reason = match (generation, self.history.lossy_generation) {
            (None, None) => return Ok(ticket),
            (Some(generation), _) if is_intact(generation) => return Ok(ticket),
            (None, Some(lossy)) => format!(
                "generation {lossy} has lost a write of this process, which may be the caller's; \
                 read pagegate_generation() inside each transaction, and call \
                 pagegate_ticket(generation)"
            ),
            (Some(generation), _) => format!(
                "the outcome of a transaction of generation {generation} is unknown: a write has \
                 been lost since, or this process has no record of that generation for this name"
            ),
        };
        Err(build_error(STOPPED_CODE, reason))
    }

    /// Returns the history for the successor of this generation, which has stopped. `next` is the
    /// successor, or `None` after a clean close or if the database has been deleted.
    pub fn extend_history(&self, next: Option<&SharedDatabase>) -> LossHistory {
        let last_ticket = self.database.get_last_ticket();
        let is_flushed = matches!(self.database.get_outcome(last_ticket), Ok(Outcome::Survived));
        let has_survived = match next.map(|next| next.get_outcome(last_ticket)) {
            Some(Ok(Outcome::Survived)) => true,
            Some(Ok(Outcome::Lost)) => false,
            _ => is_flushed,
        };
        // An open deferred commit can no longer succeed. The order of the loads is the reverse of
        // that of the stores at a rollback.
        let has_lost_result = !self.deferred_commit_counter.load(SeqCst).is_multiple_of(2)
            && !self.is_idle_begin.load(SeqCst)
            || self.has_discarded_result.load(SeqCst);
        let generation = self.database.get_generation();
        if has_lost_result || !has_survived {
            return LossHistory { lossy_generation: Some(generation), intact_generations: vec![] };
        }
        let mut history = self.history.clone();
        if next.is_none() {
            history.intact_generations.clear();
        } else {
            history.intact_generations.insert(0, generation);
            history.intact_generations.truncate(MAX_INTACT_GENERATION_COUNT);
        }
        history
    }
}
