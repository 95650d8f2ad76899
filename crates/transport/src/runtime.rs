//! Builds runtimes whose blocking pool survives the process's limit on threads.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime whose `spawn_blocking` never panics. tokio panics if it can start no thread while
/// its pool is empty, and otherwise queues the task, so the pool starts with a thread and ends none.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    if catch_unwind(AssertUnwindSafe(|| drop(runtime.spawn_blocking(|| ())))).is_err() {
        runtime.shutdown_background();
        return Err(io::ErrorKind::WouldBlock.into());
    }
    Ok(runtime)
}
