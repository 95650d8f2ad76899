//! The JavaScript object that owns a database, and its methods that are not on the hot path.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;

use napi::bindgen_prelude::PromiseRaw;
use napi::{Env, Result};
use napi_derive::napi;
use pagegate::{Database, Error, Outcome, Room, StopReason, TicketId, Timeline, binding};

use crate::error::{CodedError, CodedResult, Failure, convert_error, spawn_promise};
use crate::exit_warning::record_abandoned_database;
use crate::notifier::Notifier;
use crate::runner::Runner;
use crate::words::Word;

/// The bits of a database's identifier that are its slot's index. The others count the slot's uses,
/// so a late event of a released database is not taken for one of the slot's next database.
const SLOT_MASK: u32 = (1 << 20) - 1;
const ID_MASK: u32 = (1 << 30) - 1;

// A thread can have several instances of the package's JavaScript, so only this module allocates identifiers.
thread_local! {
    static RUNNERS: RefCell<Vec<Option<Runner>>> = RefCell::default();
    /// The next identifier of each free slot.
    static FREE_IDS: RefCell<VecDeque<u32>> = RefCell::default();
}

/// Returns the identifier of the new runner, or `None` if every slot is in use.
fn insert_runner(database: Database, notifier: Arc<Notifier>) -> Option<u32> {
    RUNNERS.with_borrow_mut(|runners| {
        let database_id = FREE_IDS.with_borrow_mut(VecDeque::pop_front).or_else(|| {
            let index = runners.len() as u32;
            (index <= SLOT_MASK).then(|| runners.push(None)).map(|()| index)
        })?;
        let slot = &mut runners[(database_id & SLOT_MASK) as usize];
        assert!(slot.is_none(), "the slot of database_id {database_id} is in use");
        *slot = Some(Runner::new(database, database_id, notifier));
        Some(database_id)
    })
}

/// Also returns `None` while the thread's variables are being destroyed.
fn remove_runner(database_id: u32) -> Option<Runner> {
    let runner =
        RUNNERS.try_with(|it| find_slot(&mut it.borrow_mut(), database_id)?.take()).ok()??;
    let next_id = (database_id + SLOT_MASK + 1) & ID_MASK;
    let _ = FREE_IDS.try_with(|free_ids| free_ids.borrow_mut().push_back(next_id));
    Some(runner)
}

/// Returns `None` once the database has been released. `action` calls no JavaScript.
pub fn with_runner<T>(database_id: u32, action: impl FnOnce(&mut Runner) -> T) -> Option<T> {
    RUNNERS.with_borrow_mut(|runners| find_slot(runners, database_id)?.as_mut().map(action))
}

/// Prefetches for the bodies that start next, each one step further than the one behind it.
pub fn prefetch_databases(database_ids: &[Word]) {
    RUNNERS.with_borrow(|runners| {
        for (distance, word) in database_ids.iter().enumerate() {
            let index = f64::from_bits(*word) as u32 & SLOT_MASK;
            match (distance, runners.get(index as usize)) {
                (0, Some(Some(runner))) => binding::prefetch_pages(&runner.database),
                (1, Some(Some(runner))) => runner.working_set.prefetch(),
                (2, Some(slot)) => binding::prefetch(slot),
                _ => {}
            }
        }
    });
}

fn find_slot(runners: &mut [Option<Runner>], database_id: u32) -> Option<&mut Option<Runner>> {
    let slot = runners.get_mut((database_id & SLOT_MASK) as usize)?;
    slot.as_ref().is_some_and(|runner| runner.database_id == database_id).then_some(slot)
}

#[napi(object)]
pub struct Stop {
    pub code: String,
    pub message: String,
    pub flushed: f64,
}

#[napi]
pub struct NativeDatabase {
    /// `None` once it has been released.
    database_id: Cell<Option<u32>>,
    /// Any identifier of this generation.
    ticket_id: TicketId,
    timeline: Timeline,
    /// Keeps the library from closing an acquired database, whose use only JavaScript knows.
    room: Cell<Option<Room>>,
}

/// The result of an acquire, until JavaScript knows whether it has that generation already.
#[napi]
pub struct NativeRoom {
    room: Cell<Option<Room>>,
    generation: String,
    notifier: Arc<Notifier>,
}

impl NativeRoom {
    pub fn new(room: Room, notifier: Arc<Notifier>) -> Self {
        Self { generation: room.generation().to_string(), room: Cell::new(Some(room)), notifier }
    }
}

#[napi]
impl NativeRoom {
    #[napi]
    pub fn get_generation(&self) -> String {
        self.generation.clone()
    }

    /// Returns `None` if the generation has stopped since the acquire.
    #[napi(catch_unwind)]
    pub fn take_database(&self) -> Option<NativeDatabase> {
        let room = self.room.take().filter(|room| room.get_stop_reason().is_none())?;
        let database = NativeDatabase::new(binding::take_database(&room), self.notifier.clone());
        database.room.set(Some(room));
        Some(database)
    }

    #[napi(catch_unwind)]
    pub fn release(&self) {
        self.room.take();
    }
}

impl NativeDatabase {
    pub fn new(database: Database, notifier: Arc<Notifier>) -> Self {
        let (ticket_id, timeline) = (database.ticket().id(), database.get_timeline());
        let database_id = Cell::new(insert_runner(database, notifier));
        Self { database_id, ticket_id, timeline, room: Cell::default() }
    }

    fn read_database<T>(&self, read: impl FnOnce(&Database) -> T) -> CodedResult<T> {
        let value = self.database_id.get().and_then(|id| with_runner(id, |it| read(&it.database)));
        value.ok_or_else(|| convert_error(StopReason::Closed.into()))
    }

    fn spawn_operation<
        'env,
        F: Future<Output = std::result::Result<(), Error>> + Send + 'static,
    >(
        &self,
        env: &'env Env,
        start: impl FnOnce(&Database) -> F,
    ) -> Result<PromiseRaw<'env, ()>> {
        let future = self.read_database(start).ok();
        spawn_promise(env, async { future.ok_or(StopReason::Closed)?.await }, drop)
    }
}

impl Drop for NativeDatabase {
    fn drop(&mut self) {
        if let Some(runner) = self.database_id.take().and_then(remove_runner) {
            record_abandoned_database(&runner.database);
        }
    }
}

#[napi]
impl NativeDatabase {
    /// If the generation has stopped, returns why and its final `flushed`.
    #[napi(catch_unwind)]
    pub fn get_stop(&self) -> Option<Stop> {
        let (reason, flushed) = self.read_database(binding::get_final_state).ok()??;
        let Failure { code, message, .. } = Error::from(reason).into();
        Some(Stop { code: code.into(), message, flushed: flushed as f64 })
    }

    /// Frees the database and its connection.
    #[napi(catch_unwind)]
    pub fn release(&self) {
        drop((self.database_id.take().and_then(remove_runner), self.room.take()));
    }

    /// Returns whether the library still admits calls.
    #[napi(catch_unwind)]
    pub fn is_open(&self) -> bool {
        matches!(self.read_database(Database::get_stop_reason), Ok(None))
    }

    /// Returns the key of the database's operations and events.
    #[napi]
    pub fn get_id(&self) -> Result<u32, &'static str> {
        let message =
            || format!("one thread cannot have more than {} open databases", SLOT_MASK + 1);
        self.database_id.get().ok_or_else(|| CodedError::new("USAGE", message()))
    }

    /// Refuses new calls, and stops the generation once the admitted ones are durable.
    #[napi(catch_unwind)]
    pub fn stop_after_calls(&self) {
        let _ = self.read_database(binding::stop_after_calls);
    }

    #[napi]
    pub fn get_generation(&self) -> String {
        self.ticket_id.generation.to_string()
    }

    #[napi]
    pub fn get_timeline(&self) -> String {
        self.timeline.to_string()
    }

    #[napi]
    pub fn get_flushed(&self) -> Result<f64, &'static str> {
        Ok(self.read_database(Database::flushed)? as f64)
    }

    #[napi]
    pub fn format_ticket_id(&self, sequence: f64, is_applied: bool) -> String {
        let id = self.ticket_id.with_sequence(sequence as u64);
        if is_applied { id } else { id.to_not_applied() }.to_string()
    }

    #[napi]
    pub fn get_outcome(&self, ticket_id: String) -> Result<&'static str, &'static str> {
        let outcome = self.read_database(|database| database.get_outcome(ticket_id.parse()?))?;
        Ok(match outcome.map_err(convert_error)? {
            Outcome::Survived => "survived",
            Outcome::Lost => "lost",
            Outcome::Expired => "expired",
            Outcome::Pending => "pending",
        })
    }

    #[napi]
    pub fn confirm_ownership<'env>(&self, env: &'env Env) -> Result<PromiseRaw<'env, ()>> {
        self.spawn_operation(env, binding::confirm_ownership)
    }

    #[napi]
    pub fn close<'env>(&self, env: &'env Env) -> Result<PromiseRaw<'env, ()>> {
        self.spawn_operation(env, binding::start_close)
    }
}
