//! Background work: copying the pages of opened databases, and trimming those that are idle.
//! Neither costs any CPU while every database is complete and idle.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::PAGE_SIZE;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::session::Session;

const TRIM_INTERVAL: Duration = Duration::from_secs(1);

const IDLE_MARKER: u32 = u32::MAX;

/// The heap is trimmed only after this many databases have become idle or were closed.
const MIN_HEAP_TRIM_DATABASE_COUNT: usize = 64;

/// A demand fetch may queue behind this many requests of the background copy.
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 8;

/// The number of trim intervals since a database was used, or `IDLE_MARKER` exactly while the
/// database is not in the list of `trim_sessions`.
pub(crate) struct Activity(AtomicU32);

impl Default for Activity {
    fn default() -> Self {
        Self(AtomicU32::new(IDLE_MARKER))
    }
}

/// A database and the page at which its copy continues.
type PrefetchJob = (Weak<Session>, u32);

pub(crate) struct Maintenance {
    activations: mpsc::UnboundedSender<Weak<Session>>,
    prefetch_jobs: mpsc::UnboundedSender<PrefetchJob>,
}

impl Maintenance {
    pub fn start(runtime: &Handle, prefetch_mib_per_s: usize) -> Self {
        let (activations, receiver) = mpsc::unbounded_channel();
        runtime.spawn(trim_sessions(receiver));
        let (prefetch_jobs, receiver) = mpsc::unbounded_channel();
        if prefetch_mib_per_s > 0 {
            runtime.spawn(run_prefetcher(receiver, prefetch_mib_per_s << 20));
        }
        Self { activations, prefetch_jobs }
    }

    pub fn mark_used(&self, session: &Arc<Session>) {
        let Activity(interval_count) = &session.activity;
        if interval_count.load(Relaxed) > 0 && interval_count.swap(0, Relaxed) == IDLE_MARKER {
            drop(self.activations.send(Arc::downgrade(session)));
        }
    }

    pub fn start_prefetch(&self, session: &Arc<Session>) {
        drop(self.prefetch_jobs.send((Arc::downgrade(session), 0)));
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

/// Serves the databases in turn, one request each, at `bytes_per_s` in total.
async fn run_prefetcher(mut jobs: mpsc::UnboundedReceiver<PrefetchJob>, bytes_per_s: usize) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_PREFETCH_COUNT));
    let mut next_request_time = Instant::now();
    while let Some((weak_session, start_index)) = jobs.recv().await {
        tokio::time::sleep_until(next_request_time).await;
        let permit = permits.clone().acquire_owned().await;
        let Some(session) = weak_session.upgrade() else { continue };
        let Some(prefetch) = session.plan_prefetch(start_index) else { continue };
        let duration_s = (prefetch.pages.len() * PAGE_SIZE) as f64 / bytes_per_s as f64;
        next_request_time = Instant::now() + Duration::from_secs_f64(duration_s);
        tokio::spawn(async move {
            let next_index = prefetch.next_index;
            let next_index = match session.run_prefetch(prefetch).await {
                Ok(true) => next_index,
                Err(error) if error.is_retryable() => start_index,
                Ok(false) | Err(_) => return,
            };
            drop(permit);
            drop(session.services.maintenance.prefetch_jobs.send((weak_session, next_index)));
        });
    }
}
