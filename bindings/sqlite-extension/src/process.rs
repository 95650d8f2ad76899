//! The loading process: its forks, its signals and its exit.

use std::io::Write;
use std::mem::MaybeUninit;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagegate::binding::{connect_host, drain_host};
use pagegate::rusqlite::ffi;
use pagegate::{Error, Host, HostConfig};

use crate::error::SqlError;
use crate::registry;

/// How long the exit of the process waits for commits that are not durable yet.
const EXIT_FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

static IS_FORKED: AtomicBool = AtomicBool::new(false);

/// Returns whether this process was forked from one that had opened a database. It then lacks the
/// host's threads, and any lock that one of them held stays locked, so it must not use either.
pub fn is_forked() -> bool {
    IS_FORKED.load(Relaxed)
}

pub fn check_not_forked() -> Result<(), SqlError> {
    if is_forked() {
        let message = "this process was forked after its parent had opened a pagegate database; \
                       fork before the first open, or start the child with exec";
        return Err(SqlError::new(ffi::SQLITE_IOERR_LOCK, message));
    }
    Ok(())
}

/// Installs the handlers of fork and exit, once. It precedes every lock of an open.
pub fn install_handlers() {
    static INSTALLATION: Once = Once::new();
    // SAFETY: the library is never unloaded, and `mark_forked` is async-signal-safe.
    INSTALLATION.call_once(|| unsafe {
        libc::pthread_atfork(None, None, Some(mark_forked));
        libc::atexit(flush_at_exit);
    });
}

extern "C" fn mark_forked() {
    IS_FORKED.store(true, Relaxed);
}

extern "C" fn flush_at_exit() {
    if is_forked() {
        return;
    }
    let drain_hosts = || {
        let deadline = Instant::now() + EXIT_FLUSH_TIMEOUT;
        for host in registry::list_hosts() {
            for name in drain_host(&host, deadline.saturating_duration_since(Instant::now())) {
                let _ = writeln!(
                    std::io::stderr(),
                    "pagegate: the last commits to {:?} were not durable at exit",
                    name.as_str()
                );
            }
        }
    };
    // The exiting thread has already destroyed its thread-local variables.
    let _ = std::panic::catch_unwind(|| {
        std::thread::Builder::new().spawn(drain_hosts).map(std::thread::JoinHandle::join).is_ok()
    });
}

/// Starts a host whose threads block SIGPIPE. A C program does not ignore that signal, so a write
/// to a node that has died would terminate it.
pub fn start_host(config: HostConfig) -> Result<Host, Error> {
    let (mut blocked, mut previous) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: each set is initialized before it is read. New threads inherit the mask.
    unsafe {
        libc::sigemptyset(blocked.as_mut_ptr());
        libc::sigaddset(blocked.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), previous.as_mut_ptr());
        let result = connect_host(config);
        libc::pthread_sigmask(libc::SIG_SETMASK, previous.as_ptr(), std::ptr::null_mut());
        result
    }
}
