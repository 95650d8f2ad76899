//! Measures calls on a flusher thread. Each is compared with `slow_call_threshold` when it becomes
//! durable, and only a sample touches the shared histogram.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::cpu_cache::{self, AddressRange};
use pagegate_protocol::{DatabaseName, SessionId};
use parking_lot::Mutex;

use super::call_trace::{CallTrace, Stage};
use super::registry::{HostMetrics, PendingCommit, PendingCommits};
use super::slow_calls::AdmittedEvent;
use super::{CallTiming, Timestamp};
use crate::progress::Progress;

/// The mean number of commits between two samples. The gaps are random, so that a periodic workload
/// cannot hide a database. They count commits and not time, so that a stall has its true weight.
const MEAN_SAMPLE_GAP: u64 = 64;
/// Beyond this many pending calls, a generation keeps only the timings of samples.
const MAX_TIMED_CALL_COUNT: usize = 256;
/// An empty queue of calls with a larger capacity than this is freed.
const RETAINED_CALL_COUNT: usize = 32;
/// The least time between two snapshots of the pending commits.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(200);

/// The part of the metrics that one flusher thread owns.
pub(crate) struct CommitSampler {
    pub metrics: Arc<HostMetrics>,
    /// The slow calls that have ended since the flusher thread last looked up their nodes.
    pub events: Vec<(SessionId, AdmittedEvent)>,
    /// The traced commits that the flusher thread has not yet sent.
    unsent_traces: Vec<CallTrace>,
    slow_call_threshold: Duration,
    pending_commits: Arc<Mutex<PendingCommits>>,
    commit_count: u64,
    published_commit_count: u64,
    next_sampled_commit: u64,
    next_snapshot_time: Instant,
}

impl CommitSampler {
    pub fn new(metrics: Arc<HostMetrics>) -> Self {
        let pending_commits = Arc::<Mutex<PendingCommits>>::default();
        metrics.pending_commits.lock().push(pending_commits.clone());
        Self {
            slow_call_threshold: metrics.slow_calls.threshold,
            metrics,
            events: Vec::new(),
            unsent_traces: Vec::new(),
            pending_commits,
            commit_count: 0,
            published_commit_count: 0,
            next_sampled_commit: draw_sample_gap(),
            next_snapshot_time: Instant::now(),
        }
    }

    /// Counts a commit, and returns whether its latency is to be measured.
    #[inline]
    pub fn count_commit(&mut self, timing: &CallTiming) -> bool {
        if let Some(trace) = timing.get_trace() {
            self.unsent_traces.push(trace.clone());
        }
        self.commit_count += 1;
        let is_sampled = self.commit_count == self.next_sampled_commit;
        if is_sampled {
            self.next_sampled_commit += draw_sample_gap();
        }
        is_sampled
    }

    /// Records that the commits counted so far have been passed to the links.
    #[inline]
    pub fn record_sent_commits(&mut self) {
        self.unsent_traces.drain(..).for_each(|trace| trace.record_stage(Stage::Sent));
    }

    /// Publishes the count of commits, and returns whether a snapshot is due.
    pub fn tick(&mut self, now: Instant) -> bool {
        self.metrics.commit_count.inc_by(self.commit_count - self.published_commit_count);
        self.published_commit_count = self.commit_count;
        now >= self.next_snapshot_time
    }

    /// Records `commits`, which lists each generation's latest commit if no snapshot has it yet.
    pub fn add_snapshot(&mut self, commits: Vec<PendingCommit>, now: Instant) {
        self.next_snapshot_time = now + SNAPSHOT_INTERVAL;
        let mut pending_commits = self.pending_commits.lock();
        pending_commits.add_snapshot(commits, now);
    }
}

fn draw_sample_gap() -> u64 {
    rand::random_range(1..2 * MEAN_SAMPLE_GAP)
}

/// A call that waits for commit `sequence` to become durable.
struct PendingCall {
    sequence: u64,
    is_sampled: bool,
    timing: CallTiming,
}

/// The pending calls of one generation. Dropping it counts the generation's stop.
pub(crate) struct SessionSamples {
    metrics: Arc<HostMetrics>,
    progress: Arc<Progress>,
    name: DatabaseName,
    calls: VecDeque<PendingCall>,
    committed_sequence: u64,
    snapshot_sequence: u64,
}

impl SessionSamples {
    pub fn new(metrics: Arc<HostMetrics>, progress: Arc<Progress>, name: DatabaseName) -> Self {
        let (calls, committed_sequence) = (VecDeque::new(), progress.get_flushed());
        Self { metrics, progress, name, calls, committed_sequence, snapshot_sequence: 0 }
    }

    /// Loads what [`Self::add_commit`] writes to into the CPU's cache.
    #[inline]
    pub fn prefetch_newest_call(&self) {
        let newest = self.calls.back().map(AddressRange::from_value);
        newest.inspect(|range| range.extend(0, range.length).prefetch_for_write());
    }

    /// Loads what [`Self::end_calls`] reads into the CPU's cache.
    #[inline]
    pub fn prefetch_oldest_calls(&self) {
        self.calls.iter().take(2).for_each(cpu_cache::prefetch);
    }

    #[inline]
    pub fn add_commit(&mut self, timing: CallTiming, is_sampled: bool) {
        self.committed_sequence += 1;
        self.add_call(timing, is_sampled);
    }

    /// Adds a call that waits for every commit so far.
    #[inline]
    pub fn add_call(&mut self, timing: CallTiming, is_sampled: bool) {
        if is_sampled || self.calls.len() < MAX_TIMED_CALL_COUNT || timing.get_trace().is_some() {
            let sequence = self.committed_sequence;
            self.calls.push_back(PendingCall { sequence, is_sampled, timing });
        }
    }

    /// Ends the calls up to commit `flushed`. With `None` the generation has stopped, and all end.
    #[inline]
    pub fn end_calls(
        &mut self,
        session: SessionId,
        flushed: Option<u64>,
        now: Timestamp,
        sampler: &mut CommitSampler,
    ) {
        let has_ended = |call: &mut PendingCall| call.sequence <= flushed.unwrap_or(u64::MAX);
        while let Some(PendingCall { is_sampled, timing, .. }) = self.calls.pop_front_if(has_ended)
        {
            let age = timing.compute_age(now);
            if flushed.is_some() {
                timing.record_stage(Stage::Durable);
            }
            if is_sampled && flushed.is_some() {
                self.metrics.ticket_latency.observe(age.as_secs_f64());
            }
            if age >= sampler.slow_call_threshold {
                let outcome = if flushed.is_some() { "durable" } else { "stopped" };
                let event = self.metrics.slow_calls.count_call(&self.name, outcome, timing, now);
                sampler.events.extend(event.map(|event| (session, event)));
            }
        }
        if self.calls.is_empty() {
            self.calls.shrink_to(RETAINED_CALL_COUNT);
        }
    }

    /// Returns the snapshot entry of commit `sequence`, unless an earlier snapshot has it.
    pub fn take_snapshot_entry(&mut self, sequence: u64) -> Option<PendingCommit> {
        let previous_sequence = std::mem::replace(&mut self.snapshot_sequence, sequence);
        (sequence > previous_sequence).then(|| (self.progress.clone(), sequence))
    }
}

impl Drop for SessionSamples {
    fn drop(&mut self) {
        if let Err(reason) = self.progress.check_running() {
            self.metrics.count_stop(&reason);
        }
    }
}
