//! Keeps apart the running nodes of different foundings, which [`probe`](super::probe) does only at
//! a start.
//!
//! Invariants:
//! 1. A log has only records of its shard's founding. A start record and a snapshot name theirs, and
//!    a host's promises are no quorum across two. So two markers that were drawn in one first start
//!    never both have records, and the node with the other one takes the used one.
//! 2. A node copies nothing from a peer that it knows to be of another founding. It stops voting once
//!    two peers are, or once such a peer votes while no connected one has this node's marker.
//! 3. A node does not adopt a map that moves its records to a member of another founding.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    ClusterMap, MapError, NodeId, Record, RecordKind, ShardId, ShardSummary, StartFormat, Transfer,
};

use super::probe::{are_foundings_different, is_accepted_marker};
use super::shard::Shard;
use super::{Replica, ReplicaOutput};
use crate::instrumentation::count_branch;

/// How long a map waits for the members' markers once one of them replies. Those of an earlier
/// release reply without a marker.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The probes after which an outvoted node stops voting. The first answer may be an outdated one,
/// from before the peer replaced an unused marker.
const CONFIRMATION_COUNT: u32 = 2;

/// What one process knows of the foundings of a shard's other nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PeerFoundings {
    /// The last summary on each node's current connection, without its logs.
    answers: BTreeMap<NodeId, ShardSummary>,
    /// Whether a peer has probed since the last announcement. It answers only probes meanwhile.
    has_probing_peer: bool,
    /// The consecutive polls at which the answers have outvoted this node.
    outvoted_count: u32,
    /// While a map waits to remove this node, the deadline and the time of the next probes.
    departure: Option<(Duration, Duration)>,
}

impl PeerFoundings {
    pub fn remove_answer(&mut self, node: NodeId) {
        self.answers.remove(&node);
    }
}

fn find_start_marker(record: &Record) -> Option<u32> {
    match record.kind {
        RecordKind::Start { format: StartFormat::Version2 { loss_marker, .. }, .. } => {
            Some(loss_marker)
        }
        RecordKind::Start { format: StartFormat::Version1, .. } => Some(0),
        _ => None,
    }
}

impl Shard {
    /// Returns whether `record` starts a generation in another founding. Any other record applies
    /// only on a log that has its generation's start record.
    pub fn is_foreign_record(&self, record: &Record) -> bool {
        find_start_marker(record)
            .is_some_and(|marker| are_foundings_different(self.record.loss_marker, marker))
    }

    pub fn is_foreign_transfer(&self, transfer: &Transfer) -> bool {
        let states = transfer.snapshot.iter().map(|snapshot| &snapshot.state);
        let states = states.filter(|state| state.head.position.index > 0);
        let markers = states.map(|state| state.get_loss_marker());
        let marker = markers.chain(transfer.records.iter().filter_map(find_start_marker)).max();
        marker.is_some_and(|marker| are_foundings_different(self.record.loss_marker, marker))
    }

    /// Returns whether this node votes, and `summary` is of a complete member across an accepted loss
    /// in which only one of the two took part. The marker of that loss names no founding.
    pub fn is_across_acceptance(&self, summary: &ShardSummary) -> bool {
        self.get_vote().is_some()
            && summary.is_recovered
            && !summary.has_lost_state
            && is_accepted_marker(self.record.loss_marker)
                != is_accepted_marker(summary.loss_marker)
    }

    pub fn is_foreign_peer(&self, node: NodeId) -> bool {
        let answer = self.peer_foundings.answers.get(&node);
        answer.is_some_and(|it| self.has_other_founding(it) || self.is_across_acceptance(it))
    }

    /// Returns whether `node`, a member in a later map, is of another history. A higher marker of an
    /// accepted loss proves nothing, because this node may have missed that acceptance.
    fn is_foreign_successor(&self, node: NodeId) -> bool {
        self.peer_foundings.answers.get(&node).is_some_and(|answer| {
            self.has_other_founding(answer)
                || is_accepted_marker(self.record.loss_marker)
                    && !is_accepted_marker(answer.loss_marker)
                    && answer.is_recovered
                    && !answer.has_lost_state
        })
    }

    /// Returns whether a map that removes this node has a member of another history.
    pub fn is_refusing_map(&self) -> bool {
        let state = &self.peer_foundings;
        state.departure.is_some() && state.answers.keys().any(|it| self.is_foreign_successor(*it))
    }

    fn is_outvoted(&self) -> bool {
        let iter_answers =
            || self.iter_required_peers().filter_map(|peer| self.peer_foundings.answers.get(&peer));
        self.iter_required_peers().filter(|peer| self.is_foreign_peer(*peer)).count() >= 2
            || iter_answers().any(|it| it.is_recovered && self.has_other_founding(it))
                && iter_answers().all(|it| it.loss_marker != self.record.loss_marker)
    }

    /// Returns the foreign peers of a node that is about to stop voting for them.
    pub fn find_foreign_peers(&self) -> Option<ShardCondition> {
        let peers = self.iter_required_peers().filter(|peer| self.is_foreign_peer(*peer));
        self.is_outvoted().then(|| ShardCondition::WaitingForPeers(peers.collect()))
    }

    /// Runs at each poll of a node that votes. Returns whether the node must probe its peers.
    pub fn check_peer_foundings(
        &mut self,
        token: u64,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let (is_outvoted, state) = (self.is_outvoted(), &mut self.peer_foundings);
        let has_probing_peer = std::mem::take(&mut state.has_probing_peer);
        state.outvoted_count = if is_outvoted { state.outvoted_count + 1 } else { 0 };
        if state.outvoted_count > CONFIRMATION_COUNT {
            count_branch("restart: repeated beside another founding");
            self.return_to_probe(self.record, token, output);
        } else if is_outvoted {
            self.next_poll = now + PROBE_INTERVAL;
        }
        has_probing_peer || is_outvoted
    }
}

impl Replica {
    /// Records the founding of `node`, whose `summary` may be of any configuration epoch.
    pub(super) fn record_founding(&mut self, node: NodeId, id: ShardId, summary: &ShardSummary) {
        if let Some(shard) = self.shards.get_mut(&id).filter(|_| self.founding_marker.is_some()) {
            let was_foreign = shard.is_foreign_peer(node);
            shard
                .peer_foundings
                .answers
                .insert(node, ShardSummary { logs: Vec::new(), ..*summary });
            if !was_foreign && shard.is_foreign_peer(node) && shard.get_vote().is_some() {
                (shard.next_poll, shard.peer_foundings.has_probing_peer) = (Duration::ZERO, true);
            }
        }
    }

    /// Records that a peer probes shard `id`. It may then take another marker, which a declaration can
    /// leave this node alone with.
    pub(super) fn record_probe(&mut self, id: ShardId) {
        let may_be_alone = self.shards[&id].is_declared_intact && !self.has_records(id);
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        if self.founding_marker.is_some() && shard.get_vote().is_some() {
            shard.peer_foundings.has_probing_peer = true;
            if may_be_alone && shard.peer_foundings.outvoted_count == 0 {
                shard.next_poll = Duration::ZERO;
            }
        }
    }

    /// Returns whether the caller may pass `map`, a successor of this node's, to
    /// [`Self::install_map`]. If not, it asks again at each tick.
    ///
    /// A map names no founding, and this node deletes the logs of a shard that it has left. So unless
    /// it has taken part in the replacement, it first asks the members in `map` for their markers.
    pub fn check_map_founding(
        &mut self,
        map: &ClusterMap,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> Result<bool, MapError> {
        let is_unexpected_departure = |shard: &&Shard| {
            let config = &shard.record.config;
            config.get_join_epoch(self.node) != map.get_config(shard.id).get_join_epoch(self.node)
                && (shard.get_vote().is_none() || config.replacement.is_none())
                && self.founding_marker.is_some()
                && shard.get_own_incarnation() > 0
                && self.has_records(shard.id)
        };
        let ids: Vec<_> =
            self.shards.values().filter(is_unexpected_departure).map(|it| it.id).collect();
        let mut result = Ok(true);
        for id in ids {
            let shard = self.shards.get_mut(&id).expect("listed above");
            let members = map.get_members(id).into_iter();
            let members = members.filter(|it| *it != self.node && self.map.get_node(*it).is_some());
            let foreign_member = members.clone().find(|member| shard.is_foreign_successor(*member));
            let (probe, state) = (shard.build_probe(self.start_token), &mut shard.peer_foundings);
            let (deadline, next_probe) =
                state.departure.get_or_insert((now + DEPARTURE_TIMEOUT, now));
            // One member may be down for long, and this node reaches those without an address only
            // with `map`.
            let has_address = |member: &NodeId| self.map.get_node(*member) == map.get_node(*member);
            let has_replied = |member: NodeId| {
                state.answers.contains_key(&member)
                    || self.last_heard.get(&member).is_some_and(|it| now < *it + 2 * PROBE_INTERVAL)
            };
            if members.clone().filter(has_address).count() >= 2 && !members.clone().any(has_replied)
            {
                *deadline = now + DEPARTURE_TIMEOUT;
            }
            let mut missing = members.clone().filter(|member| !state.answers.contains_key(member));
            if now >= *next_probe {
                *next_probe = now + PROBE_INTERVAL;
                let connected = members.clone().filter(|it| self.last_heard.contains_key(it));
                connected.for_each(|member| output.send_request(member, &probe));
            }
            if let Some(node) = foreign_member {
                count_branch("membership: map of another founding refused");
                *deadline = now + DEPARTURE_TIMEOUT;
                result = Err(MapError::OtherFounding { shard: id, node });
            } else if now < *deadline && missing.next().is_some() {
                count_branch("membership: map deferred for the members' markers");
                result = result.map(|_| false);
            }
        }
        result
    }
}
