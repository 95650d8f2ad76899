//! The node's lock. Commit threads share it, and everything else holds it exclusively.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, Request};
use pagegate_replication::replica::ConnectionId;
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::Node;

/// The wait after which a worker of the general runtime passes its tasks to another thread.
const MAX_WORKER_WAIT: Duration = Duration::from_micros(500);

/// Calls `block`. A worker of the general runtime first passes its tasks to another thread.
pub(super) fn run_blocking<T>(block: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(block),
        _ => block(),
    }
}

/// The node's partitions are lent unless a [`NodeGuard`] exists.
pub(super) struct NodeLock(RwLock<Node>);

impl NodeLock {
    pub fn new(mut node: Node) -> Self {
        node.lend_partitions();
        Self(RwLock::new(node))
    }

    pub fn lock(&self) -> NodeGuard<'_> {
        let guard = self.try_lock_for(MAX_WORKER_WAIT);
        guard.unwrap_or_else(|| NodeGuard::new(run_blocking(|| self.0.write())))
    }

    pub fn try_lock_for(&self, timeout: Duration) -> Option<NodeGuard<'_>> {
        self.0.try_write_for(timeout).map(NodeGuard::new)
    }

    /// See [`Node::get_map`]. It delays no commit.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        let node = self.0.try_read_for(MAX_WORKER_WAIT);
        node.unwrap_or_else(|| run_blocking(|| self.0.read())).get_map().clone()
    }

    /// See [`Node::handle_in_partition`].
    pub fn handle_in_partition(&self, connection: ConnectionId, requests: &mut Vec<Request>) {
        self.0.read().handle_in_partition(connection, requests);
    }
}

/// Exclusive access. A thread that is waiting gets the lock next, so a loop of calls delays commits
/// by only one.
pub(super) struct NodeGuard<'a>(Option<RwLockWriteGuard<'a, Node>>);

impl<'a> NodeGuard<'a> {
    fn new(mut node: RwLockWriteGuard<'a, Node>) -> Self {
        node.collect_partitions();
        Self(Some(node))
    }
}

impl Deref for NodeGuard<'_> {
    type Target = Node;

    fn deref(&self) -> &Node {
        self.0.as_ref().expect("only the drop takes the guard")
    }
}

impl DerefMut for NodeGuard<'_> {
    fn deref_mut(&mut self) -> &mut Node {
        self.0.as_mut().expect("only the drop takes the guard")
    }
}

impl Drop for NodeGuard<'_> {
    fn drop(&mut self) {
        // After a panic the partitions may be in any state. Each later use of the node then panics.
        if !std::thread::panicking() {
            self.lend_partitions();
        }
        self.0.take().into_iter().for_each(RwLockWriteGuard::unlock_fair);
    }
}
