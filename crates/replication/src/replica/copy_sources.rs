//! Judges the peers from which this node copies by their progress.
//!
//! A large copy may take long to start, so a peer that owes one is also asked for its map version.
//! That reply passes through the commit loops of both nodes, and shows whether the peer works. The
//! timeouts follow the round trips of these pings, and omit the time in which the peer's replies
//! wait for this node to read them.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{NodeId, RoundTrip};

/// The interval at which a peer that owes a copy and sends nothing is asked for a reply.
const PING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    /// The time of the first ping since its last reply.
    unanswered_since: Option<Duration>,
    next_ping: Duration,
    round_trip: RoundTrip,
    /// When it last delivered a part of any copy, or had input that this node had not read.
    last_part: Duration,
    /// The highest token of which it has delivered a part, by whether that copy was paced.
    newest_tokens: [u64; 2],
    /// The estimated bytes of the copies that it has been asked for.
    owed_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CopySources(BTreeMap<NodeId, Source>);

impl CopySources {
    /// Forgets the pings to `node`, whose link is up again.
    pub fn record_connection(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|source| source.unanswered_since = None);
    }

    pub fn record_reply(&mut self, node: NodeId, now: Duration) {
        if let Some(source) = self.0.get_mut(&node)
            && let Some(ping_time) = source.unanswered_since.take()
        {
            source.round_trip.add_sample(now.saturating_sub(ping_time));
        }
    }

    /// Records that `node` has sent something which this node has not read yet.
    pub fn record_pending_input(&mut self, node: NodeId, now: Duration) {
        self.record_reply(node, now);
        self.0.entry(node).and_modify(|source| source.last_part = now);
    }

    pub fn record_part(&mut self, node: NodeId, (token, is_paced): (u64, bool), now: Duration) {
        // Before the first tick, an entry would only be another state for the model check.
        if !now.is_zero() {
            let source = self.0.entry(node).or_default();
            let newest_token = &mut source.newest_tokens[usize::from(is_paced)];
            (source.last_part, *newest_token) = (now, token.max(*newest_token));
        }
    }

    pub fn get_newest_token(&self, node: NodeId, is_paced: bool) -> u64 {
        self.0.get(&node).map_or(0, |source| source.newest_tokens[usize::from(is_paced)])
    }

    /// Returns whether to ping `node`, which has sent nothing for a copy since `waiting_since`.
    pub fn take_ping(&mut self, node: NodeId, waiting_since: Duration, now: Duration) -> bool {
        if now < waiting_since + PING_INTERVAL {
            return false;
        }
        let source = self.0.entry(node).or_default();
        let is_due = now >= source.next_ping;
        if is_due {
            source.next_ping = now + PING_INTERVAL;
            source.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    /// Returns the time after which a reply of `node` is overdue.
    pub fn get_timeout(&self, node: NodeId) -> Duration {
        self.0.get(&node).map(|source| source.round_trip).unwrap_or_default().get_timeout()
    }

    /// Returns when the oldest unanswered ping was sent to `node`.
    pub fn get_ping_time(&self, node: NodeId) -> Option<Duration> {
        self.0.get(&node)?.unanswered_since
    }

    pub fn is_silent(&self, node: NodeId, now: Duration) -> bool {
        self.get_ping_time(node).is_some_and(|time| now >= time + self.get_timeout(node))
    }

    pub fn get_owed_bytes(&self, node: NodeId) -> u64 {
        self.0.get(&node).map_or(0, |source| source.owed_bytes)
    }

    pub fn add_owed_bytes(&mut self, node: NodeId, bytes: u64) {
        self.0.entry(node).or_default().owed_bytes += bytes;
    }

    pub fn remove_owed_bytes(&mut self, node: NodeId, bytes: u64) {
        self.0.entry(node).or_default().owed_bytes -= bytes;
        // An entry without information would be another state for the model check.
        self.0.retain(|_, source| *source != Source::default());
    }

    /// Iterates over the peers that have been asked for a copy.
    pub fn iter_owing(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, source)| source.owed_bytes > 0).map(|(node, _)| *node)
    }

    pub fn get_last_part(&self, node: NodeId) -> Duration {
        self.0.get(&node).map_or(Duration::ZERO, |source| source.last_part)
    }
}
