//! The threads that carry commits. Each has its own runtime, on which one task for each connection
//! decrypts, verifies and applies requests, and writes their replies. Each has its own partition of
//! the node, with the logs that its connections write. See `journal/node-partitions.md`.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use pagegate_replication::replica::ConnectionId;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::workers::shorten_time_slice;
use crate::PARTITION_COUNT;

/// A runtime takes several descriptors, so a low limit on them also limits the threads.
const MIN_CONNECTIONS_PER_THREAD: usize = 32;

/// Returns one for every two cores. Checkpoints and the WAL need the others.
fn count_threads(connection_limit: usize) -> usize {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    (core_count / 2).min(connection_limit / MIN_CONNECTIONS_PER_THREAD).clamp(1, PARTITION_COUNT)
}

/// Dropping it ends the threads' tasks, and waits for the threads.
pub(super) struct CommitThreads {
    /// The reference count of a handle is one more than its number of connections.
    runtimes: Vec<Arc<Handle>>,
    stop_senders: Vec<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

impl CommitThreads {
    pub fn spawn(connection_limit: usize) -> io::Result<Self> {
        let mut pool = Self { runtimes: Vec::new(), stop_senders: Vec::new(), threads: Vec::new() };
        for _ in 0..count_threads(connection_limit) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let (stop_sender, stop_receiver) = oneshot::channel();
            pool.runtimes.push(Arc::new(runtime.handle().clone()));
            pool.stop_senders.push(stop_sender);
            runtime.spawn(super::heap::trim_periodically());
            let builder = thread::Builder::new().name("store-commit".to_owned());
            pool.threads.push(builder.spawn(move || {
                shorten_time_slice();
                drop(runtime.block_on(stop_receiver));
            })?);
        }
        Ok(pool)
    }

    /// Returns the runtime with the fewest connections, which counts as one more until it is dropped,
    /// and an identifier in that thread's partition for the accepted connection `number`.
    pub fn assign_connection(&self, number: u64) -> (ConnectionId, Arc<Handle>) {
        let runtimes = self.runtimes.iter().enumerate();
        let (index, runtime) =
            runtimes.min_by_key(|(_, handle)| Arc::strong_count(handle)).expect("not empty");
        (ConnectionId(number * PARTITION_COUNT as u64 + index as u64), runtime.clone())
    }
}

impl Drop for CommitThreads {
    fn drop(&mut self) {
        self.stop_senders.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
