//! The hosts and the generations of the process.
//!
//! Invariants:
//! 1. A stopped generation leaves its [`Slot`] only through [`Slot::reopen`]. Closing connections
//!    changes nothing, so a new connection after a lost write always meets the stopped generation.
//! 2. The slot of a name that has lost a commit is never freed.
//! 3. Once a call with an epoch has succeeded, the database's epoch in the store is that epoch.
//! 4. A slot's read-only copies learn of its next generation before any connection can write to it.
//!
//! Lock order: `Slot::state`, then any one other lock.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use pagegate::binding::{SharedDatabase, load_authority_id, load_config};
use pagegate::{
    DatabaseName, Error, Generation, Host, HostConfig, OpenOptions, TicketId, Timeline,
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::generation::OpenGeneration;
use crate::process;
use crate::target::Target;

pub type ClusterId = String;

static HOSTS: Mutex<BTreeMap<(ClusterId, PathBuf), Host>> = Mutex::new(BTreeMap::new());
/// The key in `HOSTS` of each absolute path. A link keeps its host when it gets a new target.
static RESOLVED_PATHS: Mutex<BTreeMap<PathBuf, PathBuf>> = Mutex::new(BTreeMap::new());
static SLOTS: Mutex<BTreeMap<DatabaseName, Vec<Arc<Slot>>>> = Mutex::new(BTreeMap::new());
/// The latest generation of each slot, by the timelines of its generations' tickets.
static GENERATIONS: RwLock<FxHashMap<Option<Timeline>, SharedDatabase>> =
    RwLock::new(FxHashMap::with_hasher(FxBuildHasher));

/// One name in one cluster.
pub struct Slot {
    pub authority_id: ClusterId,
    /// Held during an open or a close.
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    /// The latest generation and its host.
    current: Option<(OpenGeneration, Host)>,
    /// The latest generation that has lost a commit of this process.
    lossy_generation: Option<Generation>,
    /// This slot's keys in `GENERATIONS`.
    keys: Vec<Option<Timeline>>,
    /// When and why the store was last unavailable to an open.
    last_failure: Option<(Instant, String)>,
    /// Shared with the read-only copies that were opened while the slot had no generation.
    successor: Weak<OnceLock<OpenGeneration>>,
}

/// Gives a read-only copy the generation that this process starts later.
pub struct Successor {
    generation: Arc<OnceLock<OpenGeneration>>,
    /// Dropped last, when the slot may have become unused.
    _cleanup: SlotCleanup,
}

impl Successor {
    pub fn get_generation(&self) -> Option<&OpenGeneration> {
        self.generation.get()
    }
}

struct SlotCleanup(DatabaseName);

impl Drop for SlotCleanup {
    fn drop(&mut self) {
        remove_unused_slots(&self.0);
    }
}

/// The generation of a new connection, and its successor if it is a read-only copy.
type OpenResult = (OpenGeneration, Option<Successor>);

/// Returns the running generation of `target`, and opens one if the name has none. A read-only
/// connection then gets a copy of its own instead.
pub fn open_generation(target: &Target) -> Result<(ClusterId, OpenResult), Error> {
    process::install_handlers();
    let config = load_config(&target.cluster_path)?;
    let authority_id = load_authority_id(&config)?;
    let result = find_or_create_slot(authority_id.clone(), &target.name).open(target, config);
    remove_unused_slots(&target.name);
    Ok((authority_id, result?))
}

fn resolve_path(path: &Path) -> PathBuf {
    let absolute_path = std::path::absolute(path).unwrap_or(path.to_owned());
    let resolved_path = path.canonicalize().unwrap_or(absolute_path.clone());
    RESOLVED_PATHS.lock().entry(absolute_path).or_insert(resolved_path).clone()
}

fn find_or_start_host(key: (ClusterId, PathBuf), config: HostConfig) -> Result<Host, Error> {
    let mut hosts = HOSTS.lock();
    if let Some(host) = hosts.get(&key) {
        return Ok(host.clone());
    }
    Ok(hosts.entry(key).or_insert(process::start_host(config)?).clone())
}

fn find_or_create_slot(authority_id: ClusterId, name: &DatabaseName) -> Arc<Slot> {
    let mut slots = SLOTS.lock();
    let slots = slots.entry(name.clone()).or_default();
    if let Some(slot) = slots.iter().find(|slot| slot.authority_id == authority_id) {
        return slot.clone();
    }
    let slot = Arc::new(Slot { authority_id, state: Mutex::default() });
    slots.push(slot.clone());
    slot
}

/// Frees the slots of `name` that have no generation, copy or loss, and that no thread is using.
pub fn remove_unused_slots(name: &DatabaseName) {
    let mut all_slots = SLOTS.lock();
    let Some(slots) = all_slots.get_mut(name) else { return };
    // A slot is cloned only under the lock.
    slots.retain_mut(|slot| {
        Arc::get_mut(slot).map(|slot| slot.state.get_mut()).is_none_or(|state| {
            state.current.is_some()
                || state.lossy_generation.is_some()
                || state.successor.strong_count() > 0
        })
    });
    if slots.is_empty() {
        all_slots.remove(name);
    }
}

pub fn list_hosts() -> Vec<Host> {
    HOSTS.lock().values().cloned().collect()
}

/// Returns the slots of `name`, one for each cluster.
pub fn list_slots(name: &DatabaseName) -> Vec<Arc<Slot>> {
    SLOTS.lock().get(name).cloned().unwrap_or_default()
}

/// Passes the latest generation of the database that `ticket` names to `inspect`, which must not
/// block. A clone would write to two reference counts that are rarely in the CPU's cache.
pub fn inspect_database<T>(
    ticket: TicketId,
    inspect: impl FnOnce(&SharedDatabase) -> T,
) -> Option<T> {
    GENERATIONS.read().get(&ticket.timeline).map(inspect)
}

impl SlotState {
    /// Opens the database for a call that began at `start_time`. If an open has timed out since, the
    /// call shares its error, so that concurrent calls do not wait one timeout after another.
    fn open_database(
        &mut self,
        host: &Host,
        name: &DatabaseName,
        options: OpenOptions,
        start_time: Instant,
    ) -> Result<SharedDatabase, Error> {
        if let Some((_, reason)) = self.last_failure.as_ref().filter(|it| it.0 > start_time) {
            return Err(Error::Unavailable(reason.clone()));
        }
        SharedDatabase::open(host, name.clone(), options).inspect_err(|error| {
            if let Error::Unavailable(reason) = error {
                self.last_failure = Some((Instant::now(), reason.clone()));
            }
        })
    }

    fn install_generation(&mut self, database: SharedDatabase, host: Host) -> OpenGeneration {
        self.retire_generation(Some(&database));
        self.keys.push(database.get_last_ticket().timeline);
        self.keys.dedup();
        GENERATIONS.write().extend(self.keys.iter().map(|key| (*key, database.clone())));
        let generation = OpenGeneration { database, lossy_generation: self.lossy_generation };
        if let Some(successor) = std::mem::take(&mut self.successor).upgrade() {
            successor.get_or_init(|| generation.clone());
        }
        self.current.insert((generation, host)).0.clone()
    }

    fn retire_generation(&mut self, successor: Option<&SharedDatabase>) {
        if let Some((previous, _)) = self.current.take() {
            self.lossy_generation = previous.find_last_loss(successor);
        }
    }

    fn remove_generation(&mut self) {
        self.retire_generation(None);
        for key in std::mem::take(&mut self.keys) {
            GENERATIONS.write().remove(&key);
        }
    }

    /// Replaces the current generation, which has stopped. After an error it stays current.
    fn replace_generation(&mut self, epoch: u64, start_time: Instant) -> Result<(), Error> {
        let Some((stopped, host)) = self.current.clone() else { return Ok(()) };
        let options = OpenOptions { create: false, epoch: Some(epoch) };
        match self.open_database(&host, stopped.database.get_name(), options, start_time) {
            Ok(database) => drop(self.install_generation(database, host)),
            Err(Error::NotFound(_)) => self.remove_generation(),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Flushes and replaces the running generation if `epoch` is above its own, because only an
    /// open records an epoch in the store. Returns whether it did.
    fn raise_epoch(
        &mut self,
        running: &SharedDatabase,
        epoch: Option<u64>,
        start_time: Instant,
    ) -> Result<bool, Error> {
        let current = running.get_generation().epoch;
        match epoch {
            Some(requested) if requested < current => Err(Error::StaleEpoch { requested, current }),
            Some(requested) if requested > current => {
                running.close()?;
                self.replace_generation(requested, start_time).map(|()| true)
            }
            _ => Ok(false),
        }
    }
}

impl Slot {
    fn open(&self, target: &Target, config: HostConfig) -> Result<OpenResult, Error> {
        let (start_time, mut state) = (Instant::now(), self.state.lock());
        if let Some((generation, _)) = state.current.clone() {
            generation.database.check_running()?;
            state.raise_epoch(&generation.database, target.options.epoch, start_time)?;
        }
        if let Some((generation, _)) = &state.current {
            return Ok((generation.clone(), None));
        }
        let key = (self.authority_id.clone(), resolve_path(&target.cluster_path));
        let host = find_or_start_host(key, config)?;
        if target.is_read_only {
            let generation = state.successor.upgrade().unwrap_or_default();
            state.successor = Arc::downgrade(&generation);
            drop(state);
            let successor = Successor { generation, _cleanup: SlotCleanup(target.name.clone()) };
            let database = SharedDatabase::open_read_only(&host, target.name.clone())?;
            return Ok((OpenGeneration { database, lossy_generation: None }, Some(successor)));
        }
        let database = state.open_database(&host, &target.name, target.options, start_time)?;
        Ok((state.install_generation(database, host), None))
    }

    /// Replaces a generation that has stopped or has a lower epoch, and returns whether it did. After
    /// an error the name stays failed. `epoch` defaults to that of the stopped generation, so that a
    /// previous owner cannot fence the one that the scheduler has chosen since.
    pub fn reopen(&self, epoch: Option<u64>) -> Result<bool, Error> {
        let (start_time, mut state) = (Instant::now(), self.state.lock());
        let Some((generation, _)) = state.current.clone() else { return Ok(false) };
        let database = &generation.database;
        if database.check_running().is_ok() {
            return state.raise_epoch(database, epoch, start_time);
        }
        // This frees its pages, and fails with the reason of the stop.
        let _ = database.close();
        state
            .replace_generation(epoch.unwrap_or(database.get_generation().epoch), start_time)
            .map(|()| true)
    }

    /// Flushes and ends the generation. Returns false if there is none. After an error the name
    /// stays failed.
    pub fn close(&self) -> Result<bool, Error> {
        let mut state = self.state.lock();
        let Some((generation, _)) = &state.current else { return Ok(false) };
        generation.database.close()?;
        state.remove_generation();
        Ok(true)
    }
}
