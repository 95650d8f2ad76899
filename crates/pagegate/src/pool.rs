//! Chooses the connection for each call. Databases with one schema use the same ones in turn.
//!
//! With thousands of databases, a database's own connection and prepared statements have left the
//! CPU's cache by its next transaction, and a thread's have not; see `journal/connection-pool.md`.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use crossbeam_utils::CachePadded;
use pagegate_host::{LocalGeneration, StopReason, get_lane_index};
use pagegate_vfs::{ConnectionSetup, Failure, MissPolicy, RowCounts, SchemaKey, SqlConnection};
use parking_lot::Mutex;

/// A pool keeps at most this many idle connections.
const SLOT_COUNT: usize = 64;

type Slot = Mutex<Option<Box<SqlConnection>>>;

thread_local! {
    /// The slot of a thread that is not the library's. Those have the lowest ones.
    static CALLER_SLOT_INDEX: usize = {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        SLOT_COUNT - 1 - THREAD_COUNT.fetch_add(1, Relaxed) % SLOT_COUNT
    };
}

/// The pools of a host. Each lives as long as a database uses it.
#[derive(Default)]
pub(crate) struct ConnectionPools(Mutex<HashMap<Arc<SchemaKey>, Weak<ConnectionPool>>>);

impl ConnectionPools {
    fn get_or_create(&self, key: SchemaKey) -> Arc<ConnectionPool> {
        let mut pools = self.0.lock();
        pools.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            // A scan before each growth of the table takes constant time for each insertion.
            if pools.len() == pools.capacity() {
                pools.retain(|_, pool| pool.strong_count() > 0);
                let live_count = pools.len();
                pools.reserve(live_count);
            }
            let slots = std::iter::repeat_with(Default::default).take(SLOT_COUNT).collect();
            let key = Arc::new(key);
            let pool = Arc::new(ConnectionPool { key: key.clone(), slots });
            pools.insert(key, Arc::downgrade(&pool));
            pool
        })
    }
}

/// The idle connections of one schema. There are as many as there have been concurrent calls.
struct ConnectionPool {
    key: Arc<SchemaKey>,
    slots: Box<[CachePadded<Slot>]>,
}

impl ConnectionPool {
    /// Iterates over the slots, from the one in which this thread left its last connection.
    fn iter_slots(&self) -> impl Iterator<Item = &Slot> {
        let home_index = get_lane_index().or_else(|| CALLER_SLOT_INDEX.try_with(|it| *it).ok());
        let (before, after) = self.slots.split_at(home_index.unwrap_or(0) % SLOT_COUNT);
        after.iter().chain(before).map(|slot| &**slot)
    }

    fn take_connection(&self) -> Option<Box<SqlConnection>> {
        self.iter_slots().find_map(|slot| slot.lock().take())
    }

    fn return_connection(&self, connection: Box<SqlConnection>) {
        if let Some(mut slot) = self.iter_slots().map(Mutex::lock).find(|slot| slot.is_none()) {
            *slot = Some(connection);
        }
    }
}

#[derive(Default)]
enum Sharing {
    /// The schema has not been read since the open, or since it changed.
    #[default]
    Unknown,
    Pool(Arc<ConnectionPool>),
    Unshared,
}

/// Where one database's connections come from. It belongs to the call that has the turn.
#[derive(Default)]
pub(crate) struct ConnectionSource {
    /// The connection of the last call, unless that went to the pool.
    kept: Option<Box<SqlConnection>>,
    sharing: Sharing,
    pub row_counts: RowCounts,
    /// A connection has been closed that a new one cannot replace, so the generation must stop.
    pub has_lost_state: bool,
    /// A call has committed to an attached file since the last barrier.
    pub has_file_commit: bool,
}

impl ConnectionSource {
    /// Returns a connection that is bound to `generation`.
    #[inline]
    pub fn acquire(
        &mut self,
        generation: &Arc<LocalGeneration>,
        miss_policy: MissPolicy,
        setup: Option<&ConnectionSetup>,
        pools: &ConnectionPools,
    ) -> Result<Box<SqlConnection>, Failure> {
        if self.has_lost_state {
            return Err(StopReason::ConnectionStateLost.into());
        }
        let idle = self.kept.take().or_else(|| match &self.sharing {
            Sharing::Pool(pool) => pool.take_connection(),
            _ => None,
        });
        let mut connection = match idle {
            Some(mut connection) => {
                connection.bind(generation, miss_policy);
                connection
            }
            None => SqlConnection::open(generation, miss_policy, setup)?,
        };
        if let Err(failure) = self.prepare_sharing(&mut connection, setup, pools) {
            self.release(connection);
            return Err(failure);
        }
        Ok(connection)
    }

    #[inline]
    fn prepare_sharing(
        &mut self,
        connection: &mut SqlConnection,
        setup: Option<&ConnectionSetup>,
        pools: &ConnectionPools,
    ) -> Result<(), Failure> {
        connection.load_schema()?;
        if matches!(self.sharing, Sharing::Unknown) && !connection.is_private() {
            let key = connection.read_schema_key(setup)?;
            self.sharing =
                key.map_or(Sharing::Unshared, |key| Sharing::Pool(pools.get_or_create(key)));
        }
        match &self.sharing {
            Sharing::Pool(pool) => connection.refresh_virtual_tables(&pool.key),
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn release(&mut self, mut connection: Box<SqlConnection>) {
        connection.unbind();
        if connection.has_changed_schema() {
            self.sharing = Sharing::Unknown;
        }
        if !connection.is_reusable() {
            self.has_lost_state |= !connection.is_replaceable();
            return;
        }
        if connection.is_private() {
            self.sharing = Sharing::Unshared;
        }
        // A pool's only database keeps its connection, and with it SQLite's cache.
        match &self.sharing {
            Sharing::Pool(pool) if Arc::strong_count(pool) > 1 => {
                connection.set_shared(true);
                pool.return_connection(connection);
            }
            _ => {
                connection.set_shared(false);
                self.kept = Some(connection);
            }
        }
    }

    /// Drops what the connection has derived from a commit that was never published.
    /// One that went to the pool has derived nothing but cached pages, which count as stale.
    pub fn discard_commit(&mut self) {
        let Some(connection) = &mut self.kept else { return };
        connection.discard_commit();
        if !connection.is_reusable() {
            self.has_lost_state |= !connection.is_replaceable();
            (self.kept, self.sharing) = (None, Sharing::Unknown);
        }
    }

    /// Frees what an idle database does not need.
    pub fn release_memory(&mut self) {
        if let Sharing::Pool(pool) = &self.sharing
            && Arc::strong_count(pool) > 1
        {
            self.kept = None;
        }
        self.kept.as_ref().inspect(|connection| connection.release_memory());
    }
}
