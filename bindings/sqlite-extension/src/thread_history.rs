//! The last transaction of the current thread on each database. A pool can run a transaction and
//! its `pagegate_ticket()` on connections of different generations, and only the thread links them.
//!
//! Invariant: if a thread made or read a commit that did not survive, its next `pagegate_ticket()`
//! on that database fails, unless an earlier call already followed that transaction and the thread
//! has since committed in a later generation. Each loss fails at most one call in later generations.

use std::cell::RefCell;

use pagegate::extension::{FlushProgress, SharedDatabase};
use pagegate::{DatabaseName, Outcome, TicketId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{STOPPED_CODE, SqlError};

thread_local! {
    /// Inaccessible while the thread exits. Only the connection's generation is checked then.
    static HISTORY: RefCell<FxHashMap<DatabaseKey, LastTransaction>> = RefCell::default();
}

/// One name in one cluster. It stays equal across a close, a reopen and a delete.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct DatabaseKey(u128);

impl DatabaseKey {
    pub fn new(cluster_id: &str, name: &DatabaseName) -> Self {
        Self(xxh3_128(format!("{cluster_id}\0{name}").as_bytes()))
    }
}

struct LastTransaction {
    progress: FlushProgress,
    /// The newest commit that the transaction made or could read.
    sequence: u64,
    /// Whether the thread has since got a ticket of that generation, or the error of its stop.
    is_reported: bool,
    earlier_loss: Option<Loss>,
}

/// A transaction of an earlier generation that is not known to have survived.
#[derive(Clone, Copy)]
struct Loss {
    ticket: TicketId,
    is_reported: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// This includes the schema load of a new connection, so it does not show that the caller has
    /// handled a reported loss.
    Read,
    Commit,
}

impl LastTransaction {
    fn belongs_to(&self, database: &SharedDatabase) -> bool {
        self.progress.get_generation() == database.get_generation()
    }

    fn is_durable(&self) -> bool {
        self.earlier_loss.is_none() && self.sequence <= self.progress.get_flushed()
    }

    /// Returns a transaction that is not known to be in `database`, the latest generation. An
    /// unreported one takes precedence.
    fn find_loss(&self, database: &SharedDatabase) -> Option<Loss> {
        if self.belongs_to(database) || self.sequence <= self.progress.get_flushed() {
            return self.earlier_loss;
        }
        let ticket = self.progress.build_ticket_id(self.sequence);
        let has_survived = matches!(database.get_outcome(ticket), Ok(Outcome::Survived));
        let loss = (!has_survived).then_some(Loss { ticket, is_reported: self.is_reported });
        self.earlier_loss.into_iter().chain(loss).min_by_key(|loss| loss.is_reported)
    }
}

/// Records that this thread has made or can read the newest commit of `database`. The caller holds
/// a lock on the file, which excludes other commits.
pub fn record_transaction(key: DatabaseKey, database: &SharedDatabase, access: Access) {
    let sequence = database.get_committed();
    let _ = HISTORY.try_with(|history| {
        let mut history = history.borrow_mut();
        let last = history.get_mut(&key);
        let earlier_loss = last.as_ref().and_then(|last| last.find_loss(database));
        let earlier_loss = earlier_loss.filter(|loss| access == Access::Read || !loss.is_reported);
        if let Some(last) = last.filter(|last| last.belongs_to(database)) {
            (last.sequence, last.is_reported, last.earlier_loss) = (sequence, false, earlier_loss);
            return;
        }
        if history.len() == history.capacity() {
            // The map grows only for entries that are pending or lost. Half of it is free
            // afterwards, so the scan takes amortized constant time.
            history.retain(|_, last| !last.is_durable());
            let entry_count = history.len();
            history.reserve(entry_count);
        }
        let progress = database.get_flush_progress();
        history
            .insert(key, LastTransaction { progress, sequence, is_reported: false, earlier_loss });
    });
}

/// Records that `pagegate_ticket()` fails on this thread because `database` has stopped.
pub fn record_reported_stop(key: DatabaseKey, database: &SharedDatabase) {
    let _ = HISTORY.try_with(|history| {
        let mut history = history.borrow_mut();
        if let Some(last) = history.get_mut(&key).filter(|last| last.belongs_to(database)) {
            last.is_reported = true;
            if let Some(loss) = &mut last.earlier_loss {
                loss.is_reported = true;
            }
        }
    });
}

/// Records that this thread takes a ticket of the running generation `database`. Fails if that
/// ticket would skip a lost transaction of this thread, which is then forgotten.
pub fn record_ticket(key: DatabaseKey, database: &SharedDatabase) -> Result<(), SqlError> {
    let loss = HISTORY.try_with(|history| {
        let mut history = history.borrow_mut();
        let last = history.get_mut(&key)?;
        let loss = last.find_loss(database);
        if last.belongs_to(database) {
            (last.is_reported, last.earlier_loss) = (true, None);
        } else {
            history.remove(&key);
        }
        loss
    });
    let Ok(Some(Loss { ticket, .. })) = loss else { return Ok(()) };
    let message = format!(
        "{:?}: this thread made or read commit {ticket} of a stopped generation, which is lost or \
         has no recorded outcome; its other commits may be durable",
        database.get_name().as_str()
    );
    Err(SqlError::new(STOPPED_CODE, message))
}
