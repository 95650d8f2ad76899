//! Shares one generation of a name among the callers of `Host::acquire`, and closes it once it is idle.
//!
//! Invariants:
//! 1. A name has a [`Slot`] exactly while an acquire of it runs, or its room is open.
//! 2. A slot's `attempt` lock covers each open and migration, so at most one runs.
//! 3. Handles are created only under a slot's `room` lock. A room that only its slot refers to under
//!    that lock therefore has none, and gets none once it has left the slot.

use std::collections::HashMap;
use std::fmt;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pagegate_host::{Error, StopReason};
use pagegate_protocol::DatabaseName;
use parking_lot::Mutex;

use crate::database::Database;
use crate::open_options::{OpenOptions, OpenSettings};

/// A shared handle of one generation, from [`Host::acquire`](crate::Host::acquire). It dereferences
/// to the [`Database`], and clones are cheap.
///
/// The database closes once it has had no handle for `idle_timeout`. A handle never reopens: after a
/// stop its calls fail, and the next `acquire` starts another generation.
#[derive(Clone)]
pub struct Room(Arc<OpenRoom>);

struct OpenRoom {
    database: Database,
    /// The length of the longest list of migrations that it is known to have.
    migration_count: AtomicUsize,
    last_release_time: Mutex<Instant>,
}

impl Room {
    /// As [`Database::close`], for all handles of this generation.
    pub async fn close(self) -> Result<(), Error> {
        self.close_generation().await
    }
}

impl Deref for Room {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.0.database
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        *self.0.last_release_time.lock() = Instant::now();
    }
}

impl fmt::Debug for Room {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Room").field(&self.0.database).finish()
    }
}

/// The rooms of one host. Dropping it closes those without a handle.
#[derive(Default)]
pub(crate) struct Rooms(Mutex<HashMap<DatabaseName, Arc<Slot>>>);

#[derive(Default)]
struct Slot {
    room: Mutex<Option<Arc<OpenRoom>>>,
    /// It holds the failure of the last attempt.
    attempt: tokio::sync::Mutex<Option<FailedAttempt>>,
}

/// Lets the acquires that have waited for an attempt fail with it, and not one after another.
struct FailedAttempt {
    options: OpenOptions,
    migration_count: usize,
    start_time: Instant,
    end_time: Instant,
    error: Error,
}

impl FailedAttempt {
    /// Returns the error of an acquire that began at `call_time`, if this attempt decides it. What an
    /// attempt has learned of the database counts only if it began after the acquire.
    fn find_error(&self, settings: &OpenSettings, call_time: Instant) -> Option<Error> {
        let is_equivalent = self.start_time > call_time
            && (self.options, self.migration_count)
                == (settings.options, settings.migrations.count_scripts());
        Some(match &self.error {
            Error::Unavailable(reason) if self.end_time > call_time => {
                Error::Unavailable(reason.clone())
            }
            // A drain fails every open that it overlaps.
            Error::Stopped(StopReason::Closed) if self.end_time > call_time => {
                StopReason::Closed.into()
            }
            error if is_equivalent => copy_error(error)?,
            _ => return None,
        })
    }
}

fn copy_error(error: &Error) -> Option<Error> {
    Some(match error {
        Error::Unavailable(reason) => Error::Unavailable(reason.clone()),
        Error::NotFound(name) => Error::NotFound(name.clone()),
        Error::Stopped(reason) => Error::Stopped(reason.clone()),
        &Error::StaleEpoch { requested, current } => Error::StaleEpoch { requested, current },
        Error::Migration { version, reason } => {
            Error::Migration { version: *version, reason: reason.clone() }
        }
        _ => return None,
    })
}

impl Slot {
    /// Returns the running room, unless `settings` needs a new generation.
    fn find_room(&self, settings: &OpenSettings) -> Result<Option<Room>, Error> {
        let room = self.room.lock().clone().map(Room);
        let Some(room) = room.filter(|room| room.get_stop_reason().is_none()) else {
            return Ok(None);
        };
        let current = room.generation().epoch;
        match settings.options.epoch {
            Some(requested) if requested > current => Ok(None),
            Some(requested) if requested < current => Err(Error::StaleEpoch { requested, current }),
            _ if room.queue.setup != settings.setup => Err(Error::Config(format!(
                "database {:?} is open with other pragmas or another connection setup; pass the \
                 same to each acquire",
                room.name().as_str()
            ))),
            _ => Ok(Some(room)),
        }
    }
}

/// Removes its slot from the registry once neither a room nor another guard needs it.
struct SlotGuard {
    rooms: Weak<Rooms>,
    name: DatabaseName,
    /// `None` only while it is dropped.
    slot: Option<Arc<Slot>>,
}

impl Deref for SlotGuard {
    type Target = Slot;

    fn deref(&self) -> &Slot {
        self.slot.as_ref().expect("the guard is alive")
    }
}

impl Drop for SlotGuard {
    fn drop(&mut self) {
        let Some(rooms) = self.rooms.upgrade() else { return };
        let mut slots = rooms.0.lock();
        let slot = self.slot.take().expect("it is dropped once");
        if Arc::strong_count(&slot) == 2 && slot.room.lock().is_none() {
            slots.remove(&self.name);
        }
        // The next guard must find the lower count.
        drop(slot);
    }
}

impl Rooms {
    fn get_slot(self: &Arc<Self>, name: DatabaseName) -> SlotGuard {
        let slot = Some(self.0.lock().entry(name.clone()).or_default().clone());
        SlotGuard { rooms: Arc::downgrade(self), name, slot }
    }

    /// `open_database` starts a generation with `settings`, and applies its migrations.
    pub async fn acquire_room<F: Future<Output = Result<Database, Error>>>(
        self: &Arc<Self>,
        name: DatabaseName,
        settings: &OpenSettings,
        open_database: impl FnOnce() -> F,
    ) -> Result<Room, Error> {
        let (slot, migration_count) = (self.get_slot(name), settings.migrations.count_scripts());
        let is_migrated = |room: &Room| room.0.migration_count.load(Relaxed) >= migration_count;
        if let Some(room) = slot.find_room(settings)?.filter(is_migrated) {
            return Ok(room);
        }
        let call_time = Instant::now();
        let mut last_failure = slot.attempt.lock().await;
        let room = slot.find_room(settings)?;
        if let Some(room) = room.clone().filter(is_migrated) {
            return Ok(room);
        }
        if let Some(error) = last_failure.as_ref().and_then(|it| it.find_error(settings, call_time))
        {
            return Err(error);
        }
        let start_time = Instant::now();
        let result = match room {
            Some(room) => settings.migrations.apply_scripts(&room).await.map(|()| room),
            None => {
                // An open waits for a close. It would fence the calls of a running generation.
                let previous = slot.room.lock().take();
                drop(previous.map(|room| room.database.queue.generation.start_close()));
                // The box keeps the future of an acquire that opens nothing small.
                Box::pin(open_database()).await.map(|database| self.insert_room(&slot, database))
            }
        };
        *last_failure = result.as_ref().err().and_then(copy_error).map(|error| FailedAttempt {
            options: settings.options,
            migration_count,
            start_time,
            end_time: Instant::now(),
            error,
        });
        result.inspect(|room| _ = room.0.migration_count.fetch_max(migration_count, Relaxed))
    }

    fn insert_room(self: &Arc<Self>, slot: &Slot, database: Database) -> Room {
        let (name, stop) = (database.name().clone(), database.stopped());
        let generation = database.queue.generation.clone();
        let last_release_time = Mutex::new(Instant::now());
        let room = Arc::new(OpenRoom { database, migration_count: 0.into(), last_release_time });
        *slot.room.lock() = Some(room.clone());
        let closer = IdleCloser { rooms: Arc::downgrade(self), name, room: Arc::downgrade(&room) };
        let idle_timeout = generation.get_config().idle_timeout;
        generation.get_runtime().handle.spawn(closer.run(idle_timeout, stop));
        Room(room)
    }
}

/// Takes a room out of its slot once it is idle or has stopped. It keeps no host alive.
struct IdleCloser {
    rooms: Weak<Rooms>,
    name: DatabaseName,
    room: Weak<OpenRoom>,
}

impl IdleCloser {
    async fn run(self, idle_timeout: Duration, stop: impl Future) {
        let (mut stop, mut delay) = (std::pin::pin!(stop), Some(idle_timeout));
        while let Some(duration) = delay {
            let has_stopped = tokio::time::timeout(duration, &mut stop).await.is_ok();
            delay = self.try_remove_room(idle_timeout, has_stopped);
        }
    }

    /// Returns the least time for which the room stays in its slot, or `None` if it has left it.
    fn try_remove_room(&self, idle_timeout: Duration, has_stopped: bool) -> Option<Duration> {
        let slot = self.rooms.upgrade()?.get_slot(self.name.clone());
        let mut entry = slot.room.lock();
        let room = entry.as_ref().filter(|room| Arc::as_ptr(room) == self.room.as_ptr())?;
        let delay = match Arc::strong_count(room) {
            1 => idle_timeout.saturating_sub(room.last_release_time.lock().elapsed()),
            _ => idle_timeout,
        };
        if !has_stopped && !delay.is_zero() {
            return Some(delay);
        }
        // The close begins under the lock, so that the next open waits for it.
        drop(room.database.queue.generation.start_close());
        *entry = None;
        None
    }
}
