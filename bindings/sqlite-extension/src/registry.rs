//! The hosts and the generations of the process.
//!
//! Invariant: a generation leaves its [`Slot`] only through [`Slot::reopen`], or through a
//! [`Slot::close`] that made every commit durable. Closing connections changes nothing, so a new
//! connection after a lost write always meets the stopped generation.
//!
//! Lock order: `Slot::transition`, then any one other lock.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use pagegate::extension::{SharedDatabase, load_cluster_id, load_config};
use pagegate::{DatabaseName, Error, Generation, Host, HostConfig, OpenOptions};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::process;
use crate::target::Target;

pub type ClusterId = String;

static HOSTS: Mutex<BTreeMap<(ClusterId, PathBuf), Host>> = Mutex::new(BTreeMap::new());
static SLOTS: Mutex<BTreeMap<DatabaseName, Vec<Arc<Slot>>>> = Mutex::new(BTreeMap::new());
/// The latest generation of each slot, by its current and its stopped generations, for tickets.
static GENERATIONS: RwLock<FxHashMap<Generation, SharedDatabase>> =
    RwLock::new(FxHashMap::with_hasher(FxBuildHasher));

/// One name in one cluster.
pub struct Slot {
    pub cluster_id: ClusterId,
    /// Held during an open or a close.
    transition: Mutex<History>,
    database: RwLock<Option<SharedDatabase>>,
}

#[derive(Default)]
struct History {
    /// The host of the latest open.
    host: Option<Host>,
    /// The scheduler epoch of the latest generation.
    epoch: Option<u64>,
    /// This slot's keys in `GENERATIONS`.
    generations: Vec<Generation>,
}

/// Returns the running generation of `target`, and opens one if the name has none.
pub fn open_database(target: &Target) -> Result<(ClusterId, SharedDatabase), Error> {
    process::install_handlers();
    let config = load_config(&target.cluster_path)?;
    let cluster_id = load_cluster_id(&config)?;
    let result = find_or_create_slot(cluster_id.clone(), &target.name).open(target, config);
    remove_unused_slots(&target.name);
    Ok((cluster_id, result?))
}

fn find_or_start_host(key: (ClusterId, PathBuf), config: HostConfig) -> Result<Host, Error> {
    let mut hosts = HOSTS.lock();
    if let Some(host) = hosts.get(&key) {
        return Ok(host.clone());
    }
    Ok(hosts.entry(key).or_insert(process::start_host(config)?).clone())
}

fn find_or_create_slot(cluster_id: ClusterId, name: &DatabaseName) -> Arc<Slot> {
    let mut slots = SLOTS.lock();
    let slots = slots.entry(name.clone()).or_default();
    if let Some(slot) = slots.iter().find(|slot| slot.cluster_id == cluster_id) {
        return slot.clone();
    }
    let (transition, database) = Default::default();
    let slot = Arc::new(Slot { cluster_id, transition, database });
    slots.push(slot.clone());
    slot
}

/// Frees the slots of `name` that have no generation and that no thread is using.
pub fn remove_unused_slots(name: &DatabaseName) {
    let mut all_slots = SLOTS.lock();
    let Some(slots) = all_slots.get_mut(name) else { return };
    // A slot is cloned only under the lock.
    slots
        .retain_mut(|slot| Arc::get_mut(slot).is_none_or(|slot| slot.database.get_mut().is_some()));
    if slots.is_empty() {
        all_slots.remove(name);
    }
}

pub fn list_hosts() -> Vec<Host> {
    HOSTS.lock().values().cloned().collect()
}

/// Returns the slots of `name`, one for each cluster in which it has a generation.
pub fn list_slots(name: &DatabaseName) -> Vec<Arc<Slot>> {
    SLOTS.lock().get(name).cloned().unwrap_or_default()
}

/// Returns the latest generation of the database to which `generation` belongs.
pub fn find_database(generation: Generation) -> Option<SharedDatabase> {
    GENERATIONS.read().get(&generation).cloned()
}

impl Slot {
    fn get_database(&self) -> Option<SharedDatabase> {
        self.database.read().clone()
    }

    fn open(&self, target: &Target, config: HostConfig) -> Result<SharedDatabase, Error> {
        let mut history = self.transition.lock();
        if let Some(database) = self.get_database() {
            return database.check_running().map(|()| database);
        }
        let path = target.cluster_path.canonicalize();
        let key = (self.cluster_id.clone(), path.unwrap_or(target.cluster_path.clone()));
        let host = history.host.insert(find_or_start_host(key, config)?);
        let database = SharedDatabase::open(host, target.name.clone(), target.options)?;
        self.install_database(&mut history, &database, target.options.epoch);
        Ok(database)
    }

    fn install_database(
        &self,
        history: &mut History,
        database: &SharedDatabase,
        epoch: Option<u64>,
    ) {
        history.epoch = epoch;
        *self.database.write() = Some(database.clone());
        history.generations.push(database.get_generation());
        let entries = history.generations.iter().map(|generation| (*generation, database.clone()));
        GENERATIONS.write().extend(entries);
    }

    fn clear_database(&self, history: &mut History) {
        *self.database.write() = None;
        for generation in std::mem::take(&mut history.generations) {
            GENERATIONS.write().remove(&generation);
        }
    }

    /// Replaces a stopped generation. Returns false, and does nothing, if there is none. After an
    /// error the name stays failed. `epoch` defaults to that of the stopped generation, so that a
    /// previous owner cannot fence the one that the scheduler has chosen since.
    pub fn reopen(&self, epoch: Option<u64>) -> Result<bool, Error> {
        let mut history = self.transition.lock();
        let stopped = self.get_database().filter(|database| database.check_running().is_err());
        let (Some(stopped), Some(host)) = (stopped, &history.host) else { return Ok(false) };
        // This frees its pages, and fails with the reason of the stop.
        let _ = stopped.close();
        let epoch = epoch.or(history.epoch);
        let options = OpenOptions { create: false, epoch };
        match SharedDatabase::open(host, stopped.get_name().clone(), options) {
            Ok(database) => self.install_database(&mut history, &database, epoch),
            Err(Error::NotFound(_)) => self.clear_database(&mut history),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Flushes and ends the generation. Returns false if there is none. After an error the name
    /// stays failed.
    pub fn close(&self) -> Result<bool, Error> {
        let mut history = self.transition.lock();
        let Some(database) = self.get_database() else { return Ok(false) };
        database.close()?;
        self.clear_database(&mut history);
        Ok(true)
    }
}
