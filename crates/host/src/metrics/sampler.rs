//! Measures commits on a flusher thread. An unsampled commit costs one increment and one comparison
//! of thread-local integers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::registry::{HostMetrics, PendingCommit, PendingCommits};
use crate::progress::Progress;

/// The mean number of commits between two samples. The gaps are random, so that a periodic workload
/// cannot hide a database. They count commits and not time, so that a stall has its true weight.
const MEAN_SAMPLE_GAP: u64 = 64;
/// The least time between two snapshots of the pending commits.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(200);

/// The part of the metrics that one flusher thread owns.
pub(crate) struct CommitSampler {
    pub metrics: Arc<HostMetrics>,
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
            metrics,
            pending_commits,
            commit_count: 0,
            published_commit_count: 0,
            next_sampled_commit: draw_sample_gap(),
            next_snapshot_time: Instant::now(),
        }
    }

    /// Counts a commit, and returns whether its latency is to be measured.
    #[inline]
    pub fn count_commit(&mut self) -> bool {
        self.commit_count += 1;
        let is_sampled = self.commit_count == self.next_sampled_commit;
        if is_sampled {
            self.next_sampled_commit += draw_sample_gap();
        }
        is_sampled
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

/// The sampled commits of one generation. Dropping it counts the generation's stop.
pub(crate) struct SessionSamples {
    metrics: Arc<HostMetrics>,
    progress: Arc<Progress>,
    /// The sequence and start time of each sampled commit that is not durable.
    samples: VecDeque<(u64, Instant)>,
    snapshot_sequence: u64,
}

impl SessionSamples {
    pub fn new(metrics: Arc<HostMetrics>, progress: Arc<Progress>) -> Self {
        Self { metrics, progress, samples: VecDeque::new(), snapshot_sequence: 0 }
    }

    pub fn add_sample(&mut self, sequence: u64, start_time: Instant) {
        self.samples.push_back((sequence, start_time));
    }

    /// Records the latency of the samples up to commit `flushed`.
    #[inline]
    pub fn complete_samples(&mut self, flushed: u64) {
        while let Some((_, start_time)) = self.samples.pop_front_if(|sample| sample.0 <= flushed) {
            self.metrics.ticket_latency.observe(start_time.elapsed().as_secs_f64());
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
