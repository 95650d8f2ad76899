//! Moves logging off the threads that carry commits, because a subscriber or a pipe may block.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{Dispatch, Span, dispatcher};

/// Bounds the entries that wait for a blocked subscriber. A stall can stop this many generations.
const MAX_ENTRY_COUNT: usize = 4096;

/// How long a blocked subscriber may delay the exit of the process.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The events of [`defer_log`]. The process waits for them when it exits.
pub static DEFERRED_LOGS: LazyLock<Arc<LogQueue>> = LazyLock::new(|| {
    static PROCESS_ID: AtomicU32 = AtomicU32::new(0);
    extern "C" fn flush_events() {
        // A forked child lacks the queue's thread, which may have held its lock.
        if PROCESS_ID.load(Relaxed) == std::process::id() {
            DEFERRED_LOGS.wait_until_empty(EXIT_TIMEOUT);
        }
    }
    PROCESS_ID.store(std::process::id(), Relaxed);
    // SAFETY: `flush_events` uses only statics, and does not unwind.
    unsafe { libc::atexit(flush_events) };
    Arc::default()
});

/// Runs functions in order, on a thread that by default exists only while some are queued.
#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    pushed: Condvar,
    emptied: Condvar,
}

#[derive(Default)]
struct State {
    entries: VecDeque<Box<dyn FnOnce() + Send>>,
    dropped_count: u64,
    /// When the queue became busy, while a thread runs its entries.
    start_time: Option<Instant>,
    has_permanent_thread: bool,
    /// Whether the permanent thread has yet to notice that the queue is busy.
    is_thread_requested: bool,
}

impl LogQueue {
    /// Starts a thread that never ends, so that entries also run at the process's limit on threads.
    pub fn start_permanent_thread(self: &Arc<Self>) {
        let queue = self.clone();
        let serve_queue = move || loop {
            let is_idle = |state: &mut State| !state.is_thread_requested;
            let mut state = queue.state.lock();
            queue.pushed.wait_while(&mut state, is_idle);
            state.is_thread_requested = false;
            drop(state);
            queue.run_entries();
        };
        self.state.lock().has_permanent_thread |= spawn_thread(serve_queue);
    }

    /// Queues `entry` and returns true, or drops it if the queue is full. If no thread can be
    /// started, the entry waits for the next push or [`Self::wait_until_empty`].
    pub fn push_entry(self: &Arc<Self>, entry: impl FnOnce() + Send + 'static) -> bool {
        let mut state = self.state.lock();
        let is_accepted = state.entries.len() < MAX_ENTRY_COUNT;
        match is_accepted {
            true => state.entries.push_back(Box::new(entry)),
            false => state.dropped_count += 1,
        }
        if state.start_time.is_none() {
            let queue = self.clone();
            state.is_thread_requested = state.has_permanent_thread;
            self.pushed.notify_one();
            let has_thread =
                state.has_permanent_thread || spawn_thread(move || queue.run_entries());
            state.start_time = has_thread.then(Instant::now);
        }
        is_accepted
    }

    /// Waits until every entry has run, or the queue has been busy for `busy_timeout`. The callers
    /// share that time, so one stall delays none of them twice. If the queue got no thread, the
    /// caller runs the entries.
    pub fn wait_until_empty(&self, busy_timeout: Duration) {
        let mut state = self.state.lock();
        if let Some(start_time) = state.start_time {
            let is_busy = |state: &mut State| state.start_time == Some(start_time);
            self.emptied.wait_while_until(&mut state, is_busy, start_time + busy_timeout);
        } else if !state.entries.is_empty() {
            state.start_time = Some(Instant::now());
            drop(state);
            self.run_entries();
        }
    }

    fn run_entries(&self) {
        loop {
            let mut state = self.state.lock();
            let entry = match state.entries.pop_front() {
                Some(entry) => entry,
                None if state.dropped_count > 0 => {
                    let dropped_count = std::mem::take(&mut state.dropped_count);
                    Box::new(move || tracing::warn!(dropped_count, "the log dropped events"))
                }
                None => {
                    (state.entries, state.start_time) = Default::default();
                    self.emptied.notify_all();
                    return;
                }
            };
            drop(state);
            // The panic of a subscriber has been printed, and must not end the queue.
            drop(catch_unwind(AssertUnwindSafe(entry)));
        }
    }
}

/// Returns whether the thread has started. `spawn_blocking` would panic instead.
fn spawn_thread(function: impl FnOnce() + Send + 'static) -> bool {
    std::thread::Builder::new().name("pagegate-events".into()).spawn(function).is_ok()
}

/// Runs `emit_event` on another thread, with the caller's subscriber and span. Every event of the
/// host library goes through it.
pub fn defer_log(emit_event: impl FnOnce() + Send + 'static) {
    let (dispatch, span) = (dispatcher::get_default(Dispatch::clone), Span::current());
    DEFERRED_LOGS.push_entry(move || {
        // Setting a default would end the fallback of `tracing` to the `log` crate.
        match dispatch.is::<tracing::subscriber::NoSubscriber>() {
            true => emit_event(),
            false => dispatcher::with_default(&dispatch, || span.in_scope(emit_event)),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn blocked_entry_blocks_no_caller_and_bounds_the_queue() {
        let (queue, (sender, receiver)) = (Arc::<LogQueue>::default(), mpsc::sync_channel(0));
        let push_number = |number: usize| {
            let sender = sender.clone();
            queue.push_entry(move || sender.send(number).unwrap())
        };
        assert!(queue.push_entry(|| panic!("an expected panic of a subscriber")));
        let accepted: Vec<_> = (0..2 * MAX_ENTRY_COUNT).filter(|it| push_number(*it)).collect();
        assert!((MAX_ENTRY_COUNT - 1..=MAX_ENTRY_COUNT + 1).contains(&accepted.len()));
        queue.wait_until_empty(Duration::from_millis(10));
        drop(sender);
        assert_eq!(receiver.iter().collect::<Vec<_>>(), accepted);
    }
}
