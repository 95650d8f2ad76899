//! Turns the results of polls into the health of each node.
//!
//! A node's downtime grows while its polls fail and shrinks at the same rate while they succeed.
//! Short outages therefore start no copy, and a node that is mostly down is still replaced. A
//! poll can take seconds to fail, so downtime counts from the time at which an answer was due.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use pagegate_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Replacing a voter copies no database, and restores the controller's own redundancy.
const MAX_VOTER_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest time between a node's answer and the leader's next poll.
pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BACKOFF_EXPONENT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Up,
    /// The node answers, but was recently down. It keeps its replicas and receives no new ones.
    Unstable,
    /// The node does not answer the leader or its peers, or its disk fails or hangs, for less than `failure_timeout` so far.
    Suspect,
    /// The node's replicas are copied to other nodes.
    Dead,
    /// The node answers, but stays behind its peers. Its replicas move away until it keeps up.
    Lagging,
}

impl Health {
    pub fn is_reachable(self) -> bool {
        matches!(self, Self::Up | Self::Unstable | Self::Lagging)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Up => "up",
            Self::Unstable => "unstable",
            Self::Suspect => "suspect",
            Self::Dead => "dead",
            Self::Lagging => "lagging",
        })
    }
}

#[derive(Clone, Debug, Default)]
struct History {
    is_up: bool,
    has_been_up: bool,
    downtime: Duration,
    time_since_poll: Duration,
    /// The times that the node returned after it was dead.
    return_count: u32,
    /// The uptime that the node still needs before it receives replicas.
    backoff: Duration,
}

#[derive(Clone, Debug)]
pub struct FailureDetector {
    failure_timeout: Duration,
    histories: BTreeMap<NodeId, History>,
}

impl FailureDetector {
    pub fn new(failure_timeout: Duration) -> Self {
        Self { failure_timeout, histories: BTreeMap::new() }
    }

    pub fn record_poll(&mut self, id: NodeId, is_up: bool) {
        let was_dead = self.get_health(id) == Health::Dead;
        let history = self.histories.entry(id).or_default();
        if is_up && !history.has_been_up {
            // A new node may be started long after it was added.
            history.downtime = Duration::ZERO;
        } else if is_up && was_dead {
            history.return_count += 1;
            let factor = 1 << history.return_count.min(MAX_BACKOFF_EXPONENT);
            history.backoff = self.failure_timeout.saturating_mul(factor);
        } else if is_up && !history.is_up {
            history.backoff = history.backoff.max(self.failure_timeout / 2);
        } else if !is_up && history.is_up {
            let overdue_time = history.time_since_poll.saturating_sub(POLL_INTERVAL);
            history.downtime = (history.downtime + overdue_time).min(self.failure_timeout);
        }
        history.time_since_poll = Duration::ZERO;
        history.is_up = is_up;
        history.has_been_up |= is_up;
    }

    /// Accounts for `elapsed`, during which each node's last result held.
    pub fn advance_time(&mut self, elapsed: Duration) {
        for history in self.histories.values_mut() {
            let time_until_poll = POLL_INTERVAL.saturating_sub(history.time_since_poll);
            history.time_since_poll += elapsed;
            if history.is_up {
                let elapsed = elapsed.min(time_until_poll);
                history.downtime = history.downtime.saturating_sub(elapsed);
                history.backoff = history.backoff.saturating_sub(elapsed);
            } else {
                history.downtime = (history.downtime + elapsed).min(self.failure_timeout);
            }
        }
    }

    /// Forgets all downtime. For when the leader's own network is the likelier cause.
    pub fn reset_downtime(&mut self) {
        for history in self.histories.values_mut() {
            (history.downtime, history.time_since_poll) = (Duration::ZERO, Duration::ZERO);
        }
    }

    pub fn has_result(&self, id: NodeId) -> bool {
        self.histories.contains_key(&id)
    }

    pub fn get_health(&self, id: NodeId) -> Health {
        match self.histories.get(&id) {
            Some(history) if history.is_up && history.backoff.is_zero() => Health::Up,
            Some(history) if history.is_up => Health::Unstable,
            Some(history) if history.downtime >= self.failure_timeout => Health::Dead,
            _ => Health::Suspect,
        }
    }

    /// Returns whether the node has been down for long enough to lose its vote.
    pub fn is_failed_voter(&self, id: NodeId) -> bool {
        let timeout = self.failure_timeout.min(MAX_VOTER_TIMEOUT);
        self.histories.get(&id).is_some_and(|history| !history.is_up && history.downtime >= timeout)
    }
}
