//! The threads that carry commits. Each has its own runtime, on which one task for each connection
//! decrypts, verifies and applies requests, and writes their replies. A database has one connection,
//! so its log stays in one core's cache. See `journal/store-threads.md`.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Returns 1 below 8 cores, 2 up to 17, and at most 4. The threads decrypt and verify in parallel,
/// but share the node's lock, so each further one adds less capacity and costs CPU.
fn count_threads() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).isqrt().clamp(1, 4)
}

/// Dropping it ends the threads' tasks, and waits for the threads.
pub(super) struct CommitThreads {
    /// The reference count of a handle is one more than its number of connections.
    runtimes: Vec<Arc<Handle>>,
    stop_senders: Vec<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

impl CommitThreads {
    pub fn spawn() -> io::Result<Self> {
        let mut pool = Self { runtimes: Vec::new(), stop_senders: Vec::new(), threads: Vec::new() };
        for _ in 0..count_threads() {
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
