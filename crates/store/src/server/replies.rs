//! The queues of unsent replies, and their bounds.
//!
//! The bounds apply before a request is read or a reply is built, so no reply is dropped for them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pagegate_protocol::Role;
use pagegate_replication::replica::ConnectionId;
use pagegate_transport::SendQueue;
use parking_lot::RwLock;
use tokio::sync::Semaphore;

const RESERVED_CONNECTION_BYTES: usize = 64 << 10;
/// The slices of transfers that are being read or sent for one connection, at each pace.
pub(super) const MAX_SLICE_COUNT: usize = 3;

/// An accepted connection's replies.
pub(super) struct ReplyQueue {
    pub role: Role,
    pub frames: SendQueue,
    /// The memory of the transfers that are not in `frames` yet.
    reserved_bytes: AtomicUsize,
    /// One semaphore for each `Pace`, so that no transfer waits for a slower one.
    pub slice_permits: [Semaphore; 3],
}

impl ReplyQueue {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            frames: SendQueue::new(usize::MAX),
            reserved_bytes: AtomicUsize::new(0),
            slice_permits: std::array::from_fn(|_| Semaphore::new(MAX_SLICE_COUNT)),
        }
    }

    fn count_bytes(&self) -> usize {
        self.frames.get_queued_bytes() + self.reserved_bytes.load(Relaxed)
    }
}

/// Bytes that count towards a queue's bound until this is dropped.
pub(super) struct Reservation(Arc<ReplyQueue>, usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.reserved_bytes.fetch_sub(self.1, Relaxed);
    }
}

pub(super) struct ReplyQueues {
    /// One connection may take half of this. Above it in total, only the connections below
    /// `RESERVED_CONNECTION_BYTES` are served. Clients that do not read their replies thus cannot stop
    /// those that do.
    max_bytes: usize,
    queues: RwLock<HashMap<ConnectionId, Arc<ReplyQueue>>>,
    /// The total at the last [`Self::update_total`], plus everything added since.
    total_bytes: AtomicUsize,
}

impl ReplyQueues {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, queues: RwLock::default(), total_bytes: AtomicUsize::new(0) }
    }

    pub fn count_bytes(&self) -> usize {
        self.total_bytes.load(Relaxed)
    }

    pub fn list_connections(&self) -> BTreeSet<ConnectionId> {
        self.queues.read().keys().copied().collect()
    }

    pub fn insert(&self, id: ConnectionId, role: Role) -> Arc<ReplyQueue> {
        let queue = Arc::new(ReplyQueue::new(role));
        self.queues.write().insert(id, queue.clone());
        queue
    }

    pub fn remove(&self, id: ConnectionId) {
        let _queue = self.queues.write().remove(&id);
    }

    pub fn find(&self, id: ConnectionId) -> Option<Arc<ReplyQueue>> {
        self.queues.read().get(&id).cloned()
    }

    pub fn count_connections(&self) -> usize {
        self.queues.read().len()
    }

    /// Queues encoded messages. They are dropped if the connection is gone; senders retry.
    pub fn push(&self, id: ConnectionId, frame: &[u8]) {
        if self.find(id).is_some_and(|queue| queue.frames.push(frame)) {
            self.total_bytes.fetch_add(frame.len(), Relaxed);
        }
    }

    /// As [`Self::push`], with [`SendQueue::write_or_push`].
    pub fn write_or_push(&self, id: ConnectionId, frame: Vec<u8>) {
        let byte_count = frame.len();
        if self.find(id).is_some_and(|queue| queue.frames.write_or_push(frame)) {
            self.total_bytes.fetch_add(byte_count, Relaxed);
        }
    }

    pub fn reserve_bytes(&self, queue: &Arc<ReplyQueue>, bytes: usize) -> Reservation {
        queue.reserved_bytes.fetch_add(bytes, Relaxed);
        self.total_bytes.fetch_add(bytes, Relaxed);
        Reservation(queue.clone(), bytes)
    }

    /// Subtracts the replies that have been sent from the total. The server calls it at each tick.
    pub fn update_total(&self) {
        let queues: Vec<_> = self.queues.read().values().cloned().collect();
        self.total_bytes.store(queues.iter().map(|queue| queue.count_bytes()).sum(), Relaxed);
    }

    /// Returns whether the connection of `queue` must get no more replies for now.
    pub fn is_full(&self, queue: &ReplyQueue) -> bool {
        let is_node_full = self.count_bytes() >= self.max_bytes;
        queue.count_bytes()
            >= if is_node_full { RESERVED_CONNECTION_BYTES } else { self.max_bytes / 2 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_that_do_not_read_share_one_bound_and_leave_the_others_served() {
        const REPLY_BYTES: usize = 1 << 20;
        const MAX_NODE_BYTES: usize = 512 << 20;
        let queues = ReplyQueues::new(MAX_NODE_BYTES);
        let stalled: Vec<_> =
            (0..100).map(|id| queues.insert(ConnectionId(id), Role::Host)).collect();
        let mut reservations = Vec::new();
        while let Some(queue) = stalled.iter().find(|queue| !queues.is_full(queue)) {
            reservations.push(queues.reserve_bytes(queue, REPLY_BYTES));
        }
        queues.update_total();
        let total_bytes: usize = stalled.iter().map(|queue| queue.count_bytes()).sum();
        assert!(total_bytes <= MAX_NODE_BYTES + 100 * REPLY_BYTES, "{total_bytes}");
        assert!(!queues.is_full(&queues.insert(ConnectionId(100), Role::Host)));

        (0..2).for_each(|id| queues.remove(ConnectionId(id)));
        queues.update_total();
        assert!(!queues.is_full(&stalled[99]));
    }
}
