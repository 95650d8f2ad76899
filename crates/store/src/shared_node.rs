//! Shares a [`Node`] among threads, so that commits wait neither for each other nor for the WAL.
//!
//! | Caller | Locks |
//! |---|---|
//! | A commit | Its partition, and for the hand-over that partition's output |
//! | The commit loop | The node, and each output in turn |
//! | Anything else | The node, and all partitions |
//!
//! Invariants:
//! 1. The partitions are lent unless a [`NodeGuard`] exists.
//! 2. While they are lent, a connection and a log each belong to one partition. A guard begins by
//!    moving all output to the node. So the replies of a connection, and the WAL entries of a log,
//!    keep their order.
//! 3. After a panic under a partition's lock or a guard, a partition is missing. No group is taken
//!    then, so nothing of a half-applied change is written or sent.
//!
//! See `journal/node-partitions.md`.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagegate_engine::Outbox;
use pagegate_protocol::{ClusterMap, Request};
use pagegate_replication::replica::ConnectionId;
use parking_lot::{Mutex, MutexGuard};

use crate::node::{LentPartition, get_partition_index};
use crate::{CommitLoop, Node, PARTITION_COUNT};

/// The output at which a partition takes no more requests, so that the node's limits apply to them.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// The wait for the node's lock after which a caller is told that it blocks.
const MAX_SHORT_WAIT: Duration = Duration::from_micros(500);

/// Runs its argument, which may block for long.
pub type RunBlocking = fn(&mut dyn FnMut());

#[derive(Default)]
struct PartitionState {
    lent: Option<LentPartition>,
    /// The output of the current batch.
    outbox: Outbox,
}

/// Partitions share no cache line, nor a pair that the CPU fetches together.
#[derive(Default)]
#[repr(align(128))]
struct Partition {
    state: Mutex<PartitionState>,
    /// The output of the batches that have ended.
    output: Mutex<Outbox>,
}

pub struct SharedNode {
    node: Mutex<Node>,
    partitions: [Partition; PARTITION_COUNT],
    /// [`Node::admits_all_records`] when the node last changed.
    admits_records: AtomicBool,
    run_blocking: RunBlocking,
}

impl SharedNode {
    /// A thread that waits long for the node's lock does so within `run_blocking`.
    pub fn new(node: Node, run_blocking: RunBlocking) -> Self {
        let (partitions, admits_records) = Default::default();
        let shared = Self { node: Mutex::new(node), partitions, admits_records, run_blocking };
        drop(shared.lock_partitions(shared.node.lock()));
        shared
    }

    fn lock_node(&self) -> MutexGuard<'_, Node> {
        let mut node = self.node.try_lock_for(MAX_SHORT_WAIT);
        if node.is_none() {
            (self.run_blocking)(&mut || node = Some(self.node.lock()));
        }
        let node = node.expect("run_blocking runs its argument");
        assert!(node.has_lent_partitions(), "a thread has panicked while it changed the node");
        node
    }

    fn lock_partitions<'a>(&'a self, node: MutexGuard<'a, Node>) -> NodeGuard<'a> {
        let states = self.partitions.each_ref().map(|partition| partition.state.lock());
        NodeGuard { shared: self, locks: Some((node, states)) }
    }

    fn collect_output(&self, node: &mut Node) {
        self.partitions
            .iter()
            .for_each(|partition| node.append_output(&mut partition.output.lock()));
    }

    /// Returns exclusive access to the node. It stops all commits.
    pub fn lock(&self) -> NodeGuard<'_> {
        let mut guard = self.lock_partitions(self.lock_node());
        let (node, states) = guard.locks.as_mut().expect("only the drop takes the locks");
        let partitions = states.each_mut().map(|state| state.lent.take());
        node.return_partitions(partitions.map(|lent| lent.expect("a commit has panicked")));
        self.collect_output(node);
        guard
    }

    /// Returns whether the node and its partitions were each free within `timeout`.
    pub fn is_responsive(&self, timeout: Duration) -> bool {
        self.node.try_lock_for(timeout).is_some()
            && self.partitions.iter().all(|it| it.state.try_lock_for(timeout).is_some())
    }

    /// See [`Node::get_map`]. It stops no commit.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.lock_node().get_map().clone()
    }

    /// See [`CommitLoop::exchange_group`]. It stops no commit.
    pub fn exchange_group(&self, commit_loop: &mut CommitLoop, now: Duration) -> bool {
        let mut node = self.lock_node();
        self.collect_output(&mut node);
        let has_group = commit_loop.exchange_group(&mut node, now);
        self.admits_records.store(node.admits_all_records(), Relaxed);
        has_group
    }

    /// Handles and removes the longest prefix of `requests` that needs only the partition of
    /// `connection`. The caller passes the rest to [`Node::handle_requests`].
    pub fn handle_in_partition(&self, connection: ConnectionId, requests: &mut Vec<Request>) {
        let Partition { state, output } = &self.partitions[get_partition_index(connection)];
        let mut state = state.lock();
        if self.admits_records.load(Relaxed)
            && output.lock().count_open_bytes() < MAX_OUTPUT_BYTES
            && let Some(mut lent) = state.lent.take()
        {
            lent.handle_requests(connection, requests, &mut state.outbox);
            output.lock().append_output(&mut state.outbox);
            state.lent = Some(lent);
        }
        // A waiting guard has stopped other partitions already.
        MutexGuard::unlock_fair(state);
    }
}

type StateGuards<'a> = [MutexGuard<'a, PartitionState>; PARTITION_COUNT];

/// Exclusive access. The threads that are waiting get their locks next, so a loop of guards delays
/// a commit by only one.
pub struct NodeGuard<'a> {
    shared: &'a SharedNode,
    locks: Option<(MutexGuard<'a, Node>, StateGuards<'a>)>,
}

impl Deref for NodeGuard<'_> {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.locks.as_ref().expect("only the drop takes the locks").0
    }
}

impl DerefMut for NodeGuard<'_> {
    fn deref_mut(&mut self) -> &mut Node {
        &mut self.locks.as_mut().expect("only the drop takes the locks").0
    }
}

impl Drop for NodeGuard<'_> {
    fn drop(&mut self) {
        let locks = self.locks.take().filter(|_| !std::thread::panicking());
        let Some((mut node, states)) = locks else { return };
        // The guard's holder may have taken a lost entry for an absent one. See invariant 3.
        if let Some(error) = node.get_index().get_failure() {
            panic!("cannot read the index: {error}");
        }
        self.shared.admits_records.store(node.admits_all_records(), Relaxed);
        for (mut state, lent) in states.into_iter().zip(node.lend_partitions()) {
            state.lent = Some(lent);
            node.prepare_outbox(&mut state.outbox);
            MutexGuard::unlock_fair(state);
        }
        MutexGuard::unlock_fair(node);
    }
}
