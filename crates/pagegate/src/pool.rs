//! Chooses the connection for each call. Databases with one schema use the same ones in turn.
//!
//! With thousands of databases, a database's own connection and prepared statements have left the
//! CPU's cache by its next transaction, and a thread's have not; see `journal/connection-pool.md`.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use crossbeam_utils::CachePadded;
use pagegate_host::{Error, LocalGeneration, get_lane_index};
use pagegate_vfs::{
    CallMode, ConnectionSetup, Failure, MissPolicy, Reuse, RowCounts, SchemaFamily, SchemaKey,
    SqlConnection,
};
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
pub(crate) struct ConnectionPools(Mutex<PoolIndex>);

#[derive(Default)]
struct PoolIndex {
    by_key: HashMap<Arc<SchemaKey>, Weak<ConnectionPool>>,
    /// The pool that a database of each family has joined last.
    by_family: HashMap<SchemaFamily, Weak<ConnectionPool>>,
}

fn insert_pool<K: Eq + Hash>(
    pools: &mut HashMap<K, Weak<ConnectionPool>>,
    key: K,
    pool: &Arc<ConnectionPool>,
) {
    // A scan before each growth of the table takes constant time for each insertion.
    if pools.len() == pools.capacity() {
        pools.retain(|_, pool| pool.strong_count() > 0);
        pools.reserve(pools.len());
    }
    pools.insert(key, Arc::downgrade(pool));
}

impl ConnectionPools {
    fn get_or_create(&self, key: SchemaKey) -> Arc<ConnectionPool> {
        let mut index = self.0.lock();
        let pool = index.by_key.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let slots = std::iter::repeat_with(Default::default).take(SLOT_COUNT).collect();
            let pool = Arc::new(ConnectionPool { key: Arc::new(key), slots });
            insert_pool(&mut index.by_key, pool.key.clone(), &pool);
            pool
        });
        insert_pool(&mut index.by_family, pool.key.family.clone(), &pool);
        pool
    }

    /// Returns the pool to which a database of `family` most likely belongs.
    fn find_candidate(&self, family: &SchemaFamily) -> Option<Arc<ConnectionPool>> {
        self.0.lock().by_family.get(family)?.upgrade()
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
    /// One connection serves every call, and keeps their state.
    Session,
    /// The session's connection had state, and has been closed.
    LostSession,
}

/// Where one database's connections come from. It belongs to the call that has the turn.
#[derive(Default)]
pub(crate) struct ConnectionSource {
    /// The connection of the last call, unless that went to the pool or was closed.
    kept: Option<Box<SqlConnection>>,
    /// The shared connection of the last call, if that has left it bound for its successor.
    bound: Option<Box<SqlConnection>>,
    sharing: Sharing,
    pub row_counts: RowCounts,
}

impl ConnectionSource {
    /// Gives all later calls one connection, which keeps their state.
    pub fn start_session(&mut self) {
        if !matches!(self.sharing, Sharing::Session | Sharing::LostSession) {
            (self.kept, self.sharing) = (None, Sharing::Session);
        }
    }

    /// Returns a connection that is bound to `generation`, and has its schema.
    #[inline]
    pub fn acquire(
        &mut self,
        generation: &Arc<LocalGeneration>,
        mode: CallMode,
        miss_policy: MissPolicy,
        setup: Option<&ConnectionSetup>,
        pools: &ConnectionPools,
    ) -> Result<Box<SqlConnection>, Failure> {
        if let Some(connection) = self.bound.take_if(|_| mode == CallMode::Transaction) {
            return Ok(connection);
        }
        self.release_bound();
        let idle = self.kept.take().or_else(|| match &self.sharing {
            Sharing::Pool(pool) => pool.take_connection(),
            _ => None,
        });
        let (mut connection, candidate) = match idle {
            Some(connection) => (connection, None),
            None => self.borrow_or_open(generation, setup, pools)?,
        };
        let result = connection.bind(generation, mode, miss_policy);
        if let Err(failure) =
            result.and_then(|()| self.prepare_connection(&connection, candidate, setup, pools))
        {
            self.release(connection);
            return Err(failure);
        }
        Ok(connection)
    }

    /// Returns a new connection, or one of another database together with its pool.
    #[cold]
    fn borrow_or_open(
        &self,
        generation: &LocalGeneration,
        setup: Option<&ConnectionSetup>,
        pools: &ConnectionPools,
    ) -> Result<(Box<SqlConnection>, Option<Arc<ConnectionPool>>), Error> {
        match self.sharing {
            Sharing::LostSession => {
                return Err(Error::Unsupported(
                    "a statement of a session whose pragmas, temporary objects or attachments were \
                     discarded with a failed call",
                ));
            }
            Sharing::Unknown
                if let Some(family) = SchemaFamily::find(generation, setup)
                    && let Some(pool) = pools.find_candidate(&family)
                    && let Some(connection) = pool.take_connection() =>
            {
                return Ok((connection, Some(pool)));
            }
            _ => {}
        }
        let mut connection = SqlConnection::open(generation.get_config(), setup)?;
        if matches!(self.sharing, Sharing::Session) {
            connection.start_session();
        }
        Ok((connection, None))
    }

    #[inline]
    fn prepare_connection(
        &mut self,
        connection: &SqlConnection,
        candidate: Option<Arc<ConnectionPool>>,
        setup: Option<&ConnectionSetup>,
        pools: &ConnectionPools,
    ) -> Result<(), Failure> {
        if let Some(pool) = candidate
            && connection.verify_schema_key(&pool.key)?
        {
            self.sharing = Sharing::Pool(pool);
        }
        connection.load_schema()?;
        if matches!(self.sharing, Sharing::Unknown) {
            let key = connection.read_schema_key(setup)?;
            self.sharing =
                key.map_or(Sharing::Unshared, |key| Sharing::Pool(pools.get_or_create(key)));
        }
        match &self.sharing {
            Sharing::Pool(pool) => connection.refresh_virtual_tables(&pool.key),
            _ => Ok(()),
        }
    }

    /// As [`Self::release`], after a commit whose successor runs at once and with the same miss policy.
    /// If it can, the connection keeps SQLite's cache and the lent pages for that call.
    #[inline]
    pub fn pass_to_successor(&mut self, connection: Box<SqlConnection>) {
        match connection.prepare_successor() {
            true => self.bound = Some(connection),
            false => self.release(connection),
        }
    }

    /// Releases the connection that the previous call has passed on, unless this one has taken it.
    #[inline]
    pub fn release_bound(&mut self) {
        if let Some(connection) = self.bound.take() {
            self.release(connection);
        }
    }

    #[inline]
    pub fn release(&mut self, mut connection: Box<SqlConnection>) {
        match (connection.unbind(), &self.sharing) {
            (Reuse::Never | Reuse::Failed, _) => return self.close_connection(&connection),
            (Reuse::NewKey, Sharing::Pool(_) | Sharing::Unshared) => {
                self.sharing = Sharing::Unknown
            }
            // A pool's only database keeps its connection, and with it SQLite's cache.
            (Reuse::SameKey, Sharing::Pool(pool)) if Arc::strong_count(pool) > 1 => {
                connection.set_shared(true);
                return pool.return_connection(connection);
            }
            _ => {}
        }
        connection.set_shared(false);
        if connection.is_heap_budget_full() {
            connection.release_memory();
        }
        self.kept = Some(connection);
    }

    /// Records that `connection`, whose call may have changed the schema, serves no further call.
    #[cold]
    fn close_connection(&mut self, connection: &SqlConnection) {
        self.sharing = match self.sharing {
            Sharing::Session if connection.has_session_state() => Sharing::LostSession,
            Sharing::Session => Sharing::Session,
            _ => Sharing::Unknown,
        };
    }

    /// Drops what the connection has derived from a commit that was never published.
    /// One that went to the pool has derived nothing but cached pages, which count as stale.
    pub fn discard_commit(&mut self) {
        if let Some(connection) = self.kept.take() {
            self.close_connection(&connection);
        }
    }

    /// Records that another host has changed the schema. A session's connection notices that itself.
    pub fn forget_schema(&mut self) {
        if !matches!(self.sharing, Sharing::Session | Sharing::LostSession) {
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
        self.kept.iter_mut().for_each(|connection| connection.release_memory());
    }
}
