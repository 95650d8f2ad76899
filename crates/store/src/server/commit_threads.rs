//! The threads that carry commits. Each has its own runtime, on which one task for each connection
//! decrypts, verifies and applies requests, and writes their replies. A database has one connection,
//! so its log stays in one core's cache. See `journal/store-threads.md`.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// All threads share the node's lock, which more than this many would only wait for.
const MAX_THREAD_COUNT: usize = 8;
/// The other cores are left to the WAL, checkpoints, reads and peers.
const CORES_PER_THREAD: usize = 4;

/// Dropping it ends the threads' tasks, and waits for the threads.
pub(super) struct CommitThreads {
    /// The reference count of a handle is one more than its number of connections.
    runtimes: Vec<Arc<Handle>>,
    stop_senders: Vec<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

impl CommitThreads {
    pub fn spawn() -> io::Result<Self> {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let mut pool = Self { runtimes: Vec::new(), stop_senders: Vec::new(), threads: Vec::new() };
        for _ in 0..(core_count / CORES_PER_THREAD).clamp(1, MAX_THREAD_COUNT) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let (stop_sender, stop_receiver) = oneshot::channel();
            pool.runtimes.push(Arc::new(runtime.handle().clone()));
            pool.stop_senders.push(stop_sender);
            let builder = thread::Builder::new().name("store-commit".to_owned());
            pool.threads.push(builder.spawn(move || drop(runtime.block_on(stop_receiver)))?);
        }
        Ok(pool)
    }

    /// Returns the runtime with the fewest connections. The result counts as one until it is dropped.
    pub fn select_runtime(&self) -> Arc<Handle> {
        self.runtimes
            .iter()
            .min_by_key(|handle| Arc::strong_count(handle))
            .expect("not empty")
            .clone()
    }
}

impl Drop for CommitThreads {
    fn drop(&mut self) {
        self.stop_senders.clear();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
