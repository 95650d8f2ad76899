//! Opens database files without disturbing the SQLite connections that this process has to them.
//!
//! Closing any descriptor of a file releases all POSIX locks of its descriptor table on that file.
//! Another process could then write to the database, or delete its WAL, under the connection that
//! held them. So a user's file is opened only on a thread that has a descriptor table of its own.

use std::io;
use std::mem::MaybeUninit;

/// Runs `action` on a thread whose descriptor table has only the standard streams.
///
/// # Safety
/// `action` uses no descriptor that was opened outside of it, and none of its own outlives it. That
/// rules out SQLite's file connections, which share descriptors, logging, and waking a task.
pub(super) unsafe fn run_with_private_descriptors<T: Send>(
    action: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("pagegate-file".into());
        let thread = builder.spawn_scoped(scope, || unshare_descriptors().map(|()| action()))?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn unshare_descriptors() -> io::Result<()> {
    const FIRST_CLOSED_DESCRIPTOR: libc::c_uint = 3;
    let mut signals = MaybeUninit::uninit();
    // SAFETY: `sigfillset` initializes `signals`. The signals are blocked because a handler would
    // write to a descriptor of the process. `close_range` closes only this thread's copies; unlike
    // `unshare`, the default seccomp profiles of containers permit it.
    let code = unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
        let flags = libc::CLOSE_RANGE_UNSHARE;
        libc::syscall(libc::SYS_close_range, FIRST_CLOSED_DESCRIPTOR, libc::c_uint::MAX, flags)
    };
    if code == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    Err(io::Error::other(format!("close_range, which needs Linux 5.9, failed: {error}")))
}
