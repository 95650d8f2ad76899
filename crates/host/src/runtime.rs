//! The runtime for a host's timers and background work, so that callers need no particular one.

use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinError;
use tokio::time::Timeout;
use tokio_util::task::AbortOnDropHandle;

/// Bounds the threads that read, encode and write files.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

pub struct BackgroundRuntime {
    pub handle: Handle,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

impl BackgroundRuntime {
    pub(crate) fn start(thread_count: usize) -> std::io::Result<Self> {
        Self::build(
            Builder::new_multi_thread()
                .thread_name("pagegate-work")
                .worker_threads(thread_count)
                .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
                .enable_all(),
        )
    }

    /// Starts a runtime that runs only blocking functions, on at most `thread_count` threads.
    pub(crate) fn start_blocking_pool(thread_count: usize) -> std::io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        Self::build(builder.thread_name("pagegate-disk").max_blocking_threads(thread_count))
    }

    fn build(builder: &mut Builder) -> std::io::Result<Self> {
        // A caller's thread can start a thread of the pool, which must not keep that caller's signal mask.
        let mask = replace_signal_mask(None);
        builder.on_thread_start(move || _ = replace_signal_mask(Some(&mask)));
        let runtime = pagegate_transport::build_runtime(builder)?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// Limits `future` to `duration`. The result can be awaited on any executor.
    pub fn apply_timeout<F: Future>(&self, duration: Duration, future: F) -> Timeout<F> {
        let _context = self.handle.enter();
        tokio::time::timeout(duration, future)
    }

    /// Runs `future` on this runtime until it ends or the caller is cancelled.
    pub async fn run_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> T {
        join_task(AbortOnDropHandle::new(self.handle.spawn(future))).await
    }

    /// Runs `function` on a thread that may block.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        join_task(AbortOnDropHandle::new(self.handle.spawn_blocking(function))).await
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Returns this thread's signal mask, and replaces it if there is a `new_mask`.
fn replace_signal_mask(new_mask: Option<&libc::sigset_t>) -> libc::sigset_t {
    // SAFETY: a zeroed set is valid, and both pointers are valid or null.
    unsafe {
        let (new_mask, mut mask) =
            (new_mask.map_or(std::ptr::null(), std::ptr::from_ref), std::mem::zeroed());
        libc::pthread_sigmask(libc::SIG_SETMASK, new_mask, &mut mask);
        mask
    }
}

/// Returns a task's result, and propagates its panic. The caller keeps the runtime alive.
pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[test]
fn later_threads_have_the_signal_mask_of_the_start() {
    let (original_mask, mut mask) = (replace_signal_mask(None), replace_signal_mask(None));
    // SAFETY: the set is initialized.
    unsafe { libc::sigaddset(&mut mask, libc::SIGUSR2) };
    replace_signal_mask(Some(&mask));
    let runtime = BackgroundRuntime::start_blocking_pool(2).unwrap();
    replace_signal_mask(Some(&original_mask));
    let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
    let tasks = [barrier.clone(), barrier].map(|barrier| {
        runtime.handle.spawn_blocking(move || {
            barrier.wait();
            // SAFETY: the set is initialized.
            unsafe { libc::sigismember(&replace_signal_mask(None), libc::SIGUSR2) }
        })
    });
    assert_eq!(tasks.map(|task| pollster::block_on(task).unwrap()), [1, 1]);
}
