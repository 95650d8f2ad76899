//! The counters that a host's threads share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_metrics::{Counter, Family, Histogram, create_latency_histogram};
use pagegate_replication::client::StopReason;
use parking_lot::Mutex;

use super::slow_calls::SlowCalls;
use crate::progress::Progress;

const STOP_REASONS: [&str; 8] = [
    "closed",
    "fenced",
    "durability_timeout",
    "contradiction",
    "flusher_failed",
    "required_call_failed",
    "credential_revoked",
    "internal_error",
];

/// Few, because a host has one such histogram for each node.
const ACK_BUCKETS_S: [f64; 9] = [0.002, 0.01, 0.02, 0.03, 0.045, 0.06, 0.1, 0.25, 1.0];

type NodeLabel = [(&'static str, u32); 1];

/// What the flusher threads of a host record.
pub(crate) struct HostMetrics {
    pub ticket_latency: Histogram,
    pub open_latency: Histogram,
    pub ack_latencies: Family<NodeLabel, Histogram>,
    pub ack_timeout_counts: Family<NodeLabel, Counter>,
    pub slow_calls: Arc<SlowCalls>,
    pub commit_count: Counter,
    pub stop_counts: Family<[(&'static str, &'static str); 1], Counter>,
    pub connection_error_count: Counter,
    pub fetched_page_count: Counter,
    /// One entry for each flusher thread.
    pub pending_commits: Mutex<Vec<Arc<Mutex<PendingCommits>>>>,
}

impl HostMetrics {
    pub fn new(slow_call_threshold: Duration) -> Self {
        let (commit_count, stop_counts, connection_error_count, pending_commits) =
            Default::default();
        let ticket_latency = create_latency_histogram();
        let metrics = Self {
            ticket_latency,
            open_latency: create_latency_histogram(),
            ack_latencies: Family::new_with_constructor(|| Histogram::new(ACK_BUCKETS_S)),
            ack_timeout_counts: Family::default(),
            slow_calls: Arc::new(SlowCalls::new(slow_call_threshold)),
            commit_count,
            stop_counts,
            connection_error_count,
            fetched_page_count: Counter::default(),
            pending_commits,
        };
        // `increase()` misses the first event of a series that did not start at 0.
        for reason in STOP_REASONS {
            drop(metrics.stop_counts.get_or_create(&[("reason", reason)]));
        }
        metrics
    }

    pub fn count_stop(&self, reason: &StopReason) {
        let label = match reason {
            StopReason::Closed => "closed",
            StopReason::Fenced(_) | StopReason::Replaced => "fenced",
            StopReason::DurabilityTimeout | StopReason::ImportTimeout(_) => "durability_timeout",
            StopReason::Contradiction { .. } => "contradiction",
            StopReason::FlusherFailed => "flusher_failed",
            StopReason::RequiredCallFailed => "required_call_failed",
            StopReason::CredentialRevoked(_) => "credential_revoked",
            StopReason::InternalError | StopReason::Forked | StopReason::CopyLost => {
                "internal_error"
            }
        };
        self.stop_counts.get_or_create(&[("reason", label)]).inc();
    }
}

/// A generation, and its latest commit at the time of a snapshot.
pub(super) type PendingCommit = (Arc<Progress>, u64);

/// One flusher thread's snapshots, oldest first.
#[derive(Default)]
pub(crate) struct PendingCommits(VecDeque<(Instant, Vec<PendingCommit>)>);

impl PendingCommits {
    /// Returns the age of the oldest snapshot with a commit that has neither resolved nor failed.
    pub fn compute_oldest_age(&mut self) -> Duration {
        self.remove_settled();
        self.0.front().map_or(Duration::ZERO, |(time, _)| time.elapsed())
    }

    pub fn add_snapshot(&mut self, commits: Vec<PendingCommit>, now: Instant) {
        self.0.push_back((now, commits));
        self.remove_settled();
    }

    fn remove_settled(&mut self) {
        self.0.retain_mut(|(_, commits)| {
            let is_settled = |(progress, sequence): &mut PendingCommit| {
                progress.get_flushed() >= *sequence || progress.check_running().is_err()
            };
            while commits.pop_if(is_settled).is_some() {}
            !commits.is_empty()
        });
    }
}
