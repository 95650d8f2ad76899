//! SQLite connections that all databases with one schema use in turn.
//!
//! With thousands of databases, a database's own connection and prepared statements have left the
//! CPU's cache by its next transaction, and a thread's have not; see `journal/connection-pool.md`.
//! Between two calls a pooled connection holds its parsed schema and statements, and no page.

mod handoff;
mod restrictions;
mod schema_key;
mod transaction;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

pub(super) use self::restrictions::{disable_change_counts, find_unpooled_feature};
use self::schema_key::SchemaKey;
pub(super) use self::transaction::PoolMembership;
pub use self::transaction::PooledTransaction;
use super::connection::SqlConnection;

/// A pool keeps at most this many idle connections.
const SLOT_COUNT: usize = 64;

type Slot = Mutex<Option<Box<SqlConnection>>>;

thread_local! {
    static HOME_SLOT_INDEX: usize = {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        THREAD_COUNT.fetch_add(1, Relaxed) % SLOT_COUNT
    };
}

/// The pools of a host. Each lives as long as a database uses it.
#[derive(Default)]
pub(crate) struct ConnectionPools(Mutex<HashMap<SchemaKey, Weak<ConnectionPool>>>);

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
            let pool = Arc::new(ConnectionPool { slots });
            pools.insert(key, Arc::downgrade(&pool));
            pool
        })
    }
}

/// The idle connections of one schema. There are as many as there have been concurrent calls.
struct ConnectionPool {
    slots: Box<[CachePadded<Slot>]>,
}

impl ConnectionPool {
    /// Iterates over the slots, from the one in which this thread left its last connection.
    fn iter_slots(&self) -> impl Iterator<Item = &Slot> {
        let home_index = HOME_SLOT_INDEX.try_with(|index| *index).unwrap_or(0);
        let (before, after) = self.slots.split_at(home_index);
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
