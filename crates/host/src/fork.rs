//! Detects that the process has forked. The child has none of the host's threads, so whatever it
//! inherited must fail instead of waiting for them.

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use pagegate_replication::client::StopReason;

static FORK_COUNT: AtomicU32 = AtomicU32::new(0);

/// Identifies the process that created a value.
#[derive(Clone, Copy)]
pub struct ProcessMarker(u32);

impl ProcessMarker {
    pub fn from_current_process() -> Self {
        extern "C" fn count_fork() {
            FORK_COUNT.fetch_add(1, Relaxed);
        }
        static REGISTRATION: Once = Once::new();
        REGISTRATION.call_once(|| {
            // SAFETY: the handler only increments an atomic, which is async-signal-safe.
            let code = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
            assert_eq!(code, 0, "pthread_atfork failed");
        });
        Self(FORK_COUNT.load(Relaxed))
    }

    /// Returns [`StopReason::Forked`] in a child of the marked process.
    #[inline]
    pub fn check_not_forked(self) -> Result<(), StopReason> {
        if self.0 == FORK_COUNT.load(Relaxed) { Ok(()) } else { Err(StopReason::Forked) }
    }
}
