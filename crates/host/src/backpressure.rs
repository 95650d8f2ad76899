//! Defers the start of calls whose commits could only wait, so that they hold no memory and their
//! wait counts as queue time. See `journal/large-values.md`.
//!
//! | Condition | Deferred calls |
//! |---|---|
//! | The threads that wait for the local files have filled their memory | All |
//! | The commits that wait for the backlog have filled their memory | Those of databases with large commits, and all if the host's backlog is full |
//! | The store makes progress, but needs longer than `max_queue_delay` for the backlog | Those of databases with large commits |
//!
//! The last condition omits stalled databases, and a store that makes no progress at all: the
//! backlog exists to absorb a stall. No commit waits for a deferred call, so deferring cannot deadlock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::backlog::HostBacklog;
use crate::flusher_thread::FlusherThread;
use crate::generation::LocalGeneration;
use crate::memory_limits::{MemoryCharge, MemoryCounter};

/// No call is deferred for a smaller backlog. The store's rate is measured only above it.
const MIN_LIMIT_BYTES: usize = 16 << 20;
const RELEASE_INTERVAL: Duration = Duration::from_millis(1);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The samples over which the store's rate is averaged.
const SAMPLE_COUNT: usize = 6;
/// A database or the store is stalled after this time and two round trips without progress.
pub(crate) const STALL_DURATION: Duration = Duration::from_millis(250);
/// The most that one database counts towards the backlog's delay. It sends a larger commit in turns
/// with the others, which therefore do not wait for all of it.
pub(crate) const MAX_COUNTED_DATABASE_BYTES: usize = 4 << 20;

/// A waiting commit counts as at most this fraction of their limit, so that one defers no call.
const MIN_WAITING_COMMIT_COUNT: usize = 4;

/// What a flusher thread knows of the store.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoreSample {
    pub round_trip: Duration,
    /// The backlog that delays no other database.
    pub uncounted_bytes: usize,
    pub has_stalled_database: bool,
}

pub struct Backpressure {
    /// The commits that wait for the backlog, and the part of them beyond `max_counted_bytes` each.
    waiting_commits: Arc<MemoryCounter>,
    waiting_excess: Arc<MemoryCounter>,
    max_counted_bytes: usize,
    /// The library threads that wait for the queue of the local files, with their transactions.
    pub(crate) blocked_threads: Arc<MemoryCounter>,
    /// The expected commits of the calls that have been released, and have not started.
    released_commits: Arc<MemoryCounter>,
    backlog: Arc<HostBacklog>,
    flushers: Mutex<Vec<Arc<FlusherThread>>>,
    runtime: Handle,
    max_queue_delay: Duration,
    state: Mutex<State>,
}

struct State {
    /// The backlog at which calls with large commits are deferred.
    limit_bytes: usize,
    /// The oldest first, each with the expected size of its commit.
    waiters: VecDeque<(usize, oneshot::Sender<StartPermit>)>,
    is_releasing: bool,
    is_sampling: bool,
}

/// Lets a deferred call start. It is dropped when the call has a thread.
pub type StartPermit = MemoryCharge;

impl Backpressure {
    pub(crate) fn new(
        backlog: Arc<HostBacklog>,
        runtime: Handle,
        max_queue_delay: Duration,
        waiting_limit_bytes: usize,
    ) -> Arc<Self> {
        let (waiters, is_releasing, is_sampling) = Default::default();
        Arc::new(Self {
            waiting_commits: MemoryCounter::new(waiting_limit_bytes),
            waiting_excess: MemoryCounter::new(usize::MAX),
            max_counted_bytes: waiting_limit_bytes / MIN_WAITING_COMMIT_COUNT,
            blocked_threads: MemoryCounter::new(waiting_limit_bytes),
            released_commits: MemoryCounter::new(usize::MAX),
            backlog,
            flushers: Mutex::default(),
            runtime,
            max_queue_delay,
            state: Mutex::new(State {
                limit_bytes: MIN_LIMIT_BYTES,
                waiters,
                is_releasing,
                is_sampling,
            }),
        })
    }

    pub(crate) fn add_flusher(&self, flusher: Arc<FlusherThread>) {
        self.flushers.lock().push(flusher);
    }

    /// Returns whether the next call of `generation` has to await [`LocalGeneration::wait_for_start`].
    #[inline]
    pub fn must_defer(self: &Arc<Self>, generation: &LocalGeneration) -> bool {
        let is_large = generation.activity.predict_large_commit() > 0;
        self.lacks_memory_for(is_large) || is_large && self.is_store_behind()
    }

    /// Returns whether a call of `generation` that was released has to be deferred again.
    pub fn lacks_memory(&self, generation: &LocalGeneration) -> bool {
        self.lacks_memory_for(generation.activity.predict_large_commit() > 0)
    }

    #[inline]
    fn lacks_memory_for(&self, is_large: bool) -> bool {
        self.blocked_threads.is_full()
            || self.waiting_commits.is_full() && (is_large || self.backlog.has_waiters())
    }

    /// Returns whether a library thread waits for the local files, whose own timeout ends that wait.
    pub(crate) fn is_disk_behind(&self) -> bool {
        self.blocked_threads.get_used_bytes() > 0
    }

    pub(crate) fn charge_waiting_commit(&self, bytes: usize) -> [MemoryCharge; 2] {
        let counted_bytes = bytes.min(self.max_counted_bytes);
        [
            self.waiting_commits.charge(counted_bytes),
            self.waiting_excess.charge(bytes - counted_bytes),
        ]
    }

    pub(crate) fn count_waiting_bytes(&self) -> usize {
        self.waiting_commits.get_used_bytes() + self.waiting_excess.get_used_bytes()
    }

    #[cold]
    fn is_store_behind(self: &Arc<Self>) -> bool {
        let mut state = self.state.lock();
        !self.has_space(&mut state) || !state.waiters.is_empty()
    }

    fn count_backlog_bytes(&self) -> usize {
        self.backlog.get_commit_bytes() + self.released_commits.get_used_bytes()
    }

    /// Returns whether a call with a large commit may start.
    fn has_space(self: &Arc<Self>, state: &mut State) -> bool {
        let backlog_bytes = self.count_backlog_bytes();
        if backlog_bytes >= MIN_LIMIT_BYTES && !std::mem::replace(&mut state.is_sampling, true) {
            self.runtime.spawn(self.clone().update_limit());
        }
        backlog_bytes < state.limit_bytes
    }

    /// Queues a call. `expected_bytes` is 0 unless its commit is expected to be large.
    pub(crate) fn request_start(
        self: &Arc<Self>,
        expected_bytes: usize,
    ) -> oneshot::Receiver<StartPermit> {
        let (mut state, (sender, receiver)) = (self.state.lock(), oneshot::channel());
        // Only memory defers the other calls, so they wait for no large commit.
        let position = match expected_bytes {
            0 => state.waiters.partition_point(|(bytes, _)| *bytes == 0),
            _ => state.waiters.len(),
        };
        state.waiters.insert(position, (expected_bytes, sender));
        if !std::mem::replace(&mut state.is_releasing, true) {
            self.runtime.spawn(self.clone().release_waiters());
        }
        receiver
    }

    async fn release_waiters(self: Arc<Self>) {
        loop {
            sleep(RELEASE_INTERVAL).await;
            let mut state = self.state.lock();
            while let Some(&(expected_bytes, ref sender)) = state.waiters.front()
                && (sender.is_closed()
                    || !self.lacks_memory_for(expected_bytes > 0)
                        && (expected_bytes == 0 || self.has_space(&mut state)))
            {
                let (_, sender) = state.waiters.pop_front().expect("it has a first waiter");
                drop(sender.send(self.released_commits.charge(expected_bytes)));
            }
            if state.waiters.is_empty() {
                (state.waiters, state.is_releasing) = Default::default();
                return;
            }
        }
    }

    /// Follows the store's rate for as long as the backlog exceeds the least limit.
    async fn update_limit(self: Arc<Self>) {
        let flushers = self.flushers.lock().clone();
        let mut estimator = LimitEstimator::new(Instant::now(), self.backlog.get_flushed_bytes());
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let mut store = StoreSample::default();
            for flusher in &flushers {
                let sample = flusher.sample_store().await;
                store.round_trip = store.round_trip.max(sample.round_trip);
                store.uncounted_bytes += sample.uncounted_bytes;
                store.has_stalled_database |= sample.has_stalled_database;
            }
            estimator.add_sample(Instant::now(), self.backlog.get_flushed_bytes());
            let mut state = self.state.lock();
            state.limit_bytes = estimator.compute_limit(store, self.max_queue_delay);
            if self.count_backlog_bytes() < MIN_LIMIT_BYTES {
                (state.limit_bytes, state.is_sampling) = (MIN_LIMIT_BYTES, false);
                return;
            }
        }
    }
}

/// Estimates the backlog that the store flushes within a round trip and a given delay.
struct LimitEstimator {
    /// Times, each with the bytes flushed until then.
    samples: VecDeque<(Instant, u64)>,
    progress_time: Instant,
}

impl LimitEstimator {
    fn new(now: Instant, flushed_bytes: u64) -> Self {
        Self { samples: [(now, flushed_bytes)].into(), progress_time: now }
    }

    fn get_last_sample(&self) -> (Instant, u64) {
        *self.samples.back().expect("it starts with a sample")
    }

    fn add_sample(&mut self, now: Instant, flushed_bytes: u64) {
        if flushed_bytes > self.get_last_sample().1 {
            self.progress_time = now;
        }
        self.samples.push_back((now, flushed_bytes));
        self.samples.drain(..self.samples.len().saturating_sub(SAMPLE_COUNT + 1));
    }

    fn compute_limit(&self, store: StoreSample, max_delay: Duration) -> usize {
        let ((start, start_bytes), (now, flushed_bytes)) =
            (self.samples[0], self.get_last_sample());
        // A slow store acknowledges the chunks of large commits for a long time before any is flushed.
        if store.has_stalled_database
            && now - self.progress_time >= STALL_DURATION + 2 * store.round_trip
        {
            return usize::MAX;
        }
        let share = (store.round_trip + max_delay).div_duration_f64(now - start);
        let bytes = ((flushed_bytes - start_bytes) as f64 * share) as usize;
        bytes.max(MIN_LIMIT_BYTES).saturating_add(store.uncounted_bytes)
    }
}

#[test]
fn the_limit_follows_the_rate_of_the_store_and_ends_in_a_stall() {
    const MIB: usize = 1 << 20;
    let (mut now, mut flushed_bytes) = (Instant::now(), 0);
    let mut estimator = LimitEstimator::new(now, flushed_bytes);
    for (mib_per_s, uncounted_mib, has_stalled_database, expected_bytes) in [
        (1000, 0, false, 125 * MIB),
        (400, 300, true, 350 * MIB),
        (20, 0, false, MIN_LIMIT_BYTES),
        (0, 0, true, usize::MAX),
        (0, 0, false, MIN_LIMIT_BYTES),
        (1000, 0, false, 125 * MIB),
    ] {
        for _ in 0..SAMPLE_COUNT {
            (now, flushed_bytes) = (now + SAMPLE_INTERVAL, flushed_bytes + (mib_per_s << 20) / 20);
            estimator.add_sample(now, flushed_bytes);
        }
        let round_trip = Duration::from_millis(25);
        let store =
            StoreSample { round_trip, uncounted_bytes: uncounted_mib * MIB, has_stalled_database };
        let limit_bytes = estimator.compute_limit(store, Duration::from_millis(100));
        assert!(limit_bytes.abs_diff(expected_bytes) < 16, "{limit_bytes} at {mib_per_s} MiB/s");
    }
}
