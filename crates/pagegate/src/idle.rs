//! Frees the memory of databases that are not in use. It costs no CPU while all are idle.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::session::Session;

const TRIM_INTERVAL: Duration = Duration::from_secs(1);

const IDLE_MARKER: u32 = u32::MAX;

/// The heap is trimmed only after this many databases have become idle or were closed.
const MIN_HEAP_TRIM_DATABASE_COUNT: usize = 64;

/// The number of trim intervals since a database was used, or `IDLE_MARKER` exactly while the
/// database is not in the list of `trim_sessions`.
pub(crate) struct Activity(AtomicU32);

impl Default for Activity {
    fn default() -> Self {
        Self(AtomicU32::new(IDLE_MARKER))
    }
}

pub(crate) struct IdleTracker {
    activations: mpsc::UnboundedSender<Weak<Session>>,
}

impl IdleTracker {
    pub fn start(runtime: &Handle) -> Self {
        let (activations, receiver) = mpsc::unbounded_channel();
        runtime.spawn(trim_sessions(receiver));
        Self { activations }
    }

    pub fn mark_used(&self, session: &Arc<Session>) {
        let Activity(interval_count) = &session.activity;
        if interval_count.load(Relaxed) > 0 && interval_count.swap(0, Relaxed) == IDLE_MARKER {
            drop(self.activations.send(Arc::downgrade(session)));
        }
    }
}

async fn trim_sessions(mut activations: mpsc::UnboundedReceiver<Weak<Session>>) {
    let (mut sessions, mut idled_count) = (Vec::new(), 0);
    while !sessions.is_empty() || activations.recv_many(&mut sessions, 1).await > 0 {
        tokio::time::sleep(TRIM_INTERVAL).await;
        sessions.extend(std::iter::from_fn(|| activations.try_recv().ok()));
        let previous_count = sessions.len();
        let trim_task = tokio::task::spawn_blocking(move || {
            sessions
                .retain(|session| session.upgrade().is_some_and(|session| trim_session(&session)));
            sessions
        });
        sessions = trim_task.await.unwrap_or_default();
        idled_count += previous_count - sessions.len();
        if sessions.is_empty() && idled_count >= MIN_HEAP_TRIM_DATABASE_COUNT {
            idled_count = 0;
            drop(tokio::task::spawn_blocking(trim_heap));
        }
    }
}

/// Returns the C heap's free pages to the kernel. glibc otherwise keeps those that lie between live
/// allocations. It locks each arena meanwhile, so this runs only while no database is in use.
fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        // SAFETY: this is the signature of glibc's function, which has no preconditions.
        unsafe extern "C" {
            safe fn malloc_trim(pad_bytes: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// Frees what `session` holds beyond its needs. Returns whether it is still in use.
fn trim_session(session: &Session) -> bool {
    let idle_timeout = session.services.config.idle_timeout;
    let increment = |count: u32| {
        if TRIM_INTERVAL * (count + 1) < idle_timeout { count + 1 } else { IDLE_MARKER }
    };
    let interval_count = increment(session.activity.0.update(Relaxed, Relaxed, increment));
    if interval_count > 1 {
        session.writer.account.trim();
    }
    while session.cache.lock().shrink_to_budget() {}
    if interval_count < IDLE_MARKER {
        return true;
    }
    if let Some(release_connection_memory) = session.release_connection_memory.get() {
        release_connection_memory();
    }
    while session.activity.0.load(Relaxed) > 0 && session.cache.lock().spill_page() {}
    // Without local space, an idle database keeps its pages only below half of the memory limit.
    while session.activity.0.load(Relaxed) > 0 && session.cache.lock().shrink_while_idle() {}
    false
}
