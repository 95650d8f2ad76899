//! Two lost disks in a shard: the wait for the operator, and the disks that return afterwards.
//!
//! An accepted loss starts a new history of the shard, which the *loss marker* names. Ranks and
//! indexes of two histories cannot be compared.
//!
//! Invariants:
//! 1. A node's logs belong to the history of its marker. It keeps them under a higher marker only if
//!    it takes part in that acceptance. Otherwise they are *abandoned*, and it discards them.
//! 2. Summaries are merged only if all have the node's own marker. So every node of the shard, a
//!    learner included, has stored the marker of an acceptance before a lost member votes.
//! 3. A node that stores a marker announces no incarnation below it. The marker is at least the Unix
//!    time, so the incarnations of a history exceed those of every abandoned disk.
//! 4. Until a process has compared its marker with its peers', its logs affect no other process.

use std::collections::BTreeMap;

use pagegate_protocol::{NodeId, ShardId, ShardSummary};

use super::probe::get_min_incarnation;
use super::shard::{Phase, Shard};
use super::{LogChange, Replica, ReplicaOutput, ShardRecord};
use crate::instrumentation::{Bug, count_branch, has_bug};

pub(super) type Summaries = BTreeMap<NodeId, ShardSummary>;

/// What one process knows of the losses of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LossState {
    /// The nodes that had lost state when this node's marker was last found current.
    checked_lost_nodes: Option<Vec<NodeId>>,
    /// Whether a peer has connected since then, and so may have another disk.
    has_new_peer: bool,
    /// Once the operator has accepted the loss, the lowest marker of the new history.
    min_marker: Option<u32>,
    /// The nodes that the status named then. The loss of any other needs another command.
    given_up_nodes: Vec<NodeId>,
    /// Whether this node has taken part in raising the marker since its last merge.
    is_marker_raised: bool,
}

impl LossState {
    pub fn is_history_checked(&self) -> bool {
        self.checked_lost_nodes.is_some() || has_bug(Bug::KeepAbandonedLogs)
    }

    pub fn is_accepted(&self) -> bool {
        self.min_marker.is_some()
    }

    /// Returns whether the operator has accepted the loss of each of `nodes`.
    pub fn covers_nodes(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.given_up_nodes.contains(node))
    }

    /// Returns the state of a new process that has received the same command of the operator.
    pub fn keep_acceptance(&self) -> Self {
        let (min_marker, given_up_nodes) = (self.min_marker, self.given_up_nodes.clone());
        Self { min_marker, given_up_nodes, ..Self::default() }
    }

    pub fn is_marker_raised(&self) -> bool {
        self.is_marker_raised
    }

    pub fn record_merge(&mut self) {
        (self.checked_lost_nodes, self.is_marker_raised) = (Some(Vec::new()), false);
        self.has_new_peer = false;
    }

    pub fn record_recovery(&mut self) {
        self.min_marker = None;
        self.given_up_nodes.clear();
    }
}

impl Shard {
    /// Records a new connection to `peer`, whose earlier summary may be of another disk.
    pub fn record_connection(&mut self, peer: NodeId) {
        if self.get_vote().is_none() && self.record.config.contains(peer) {
            self.summaries.remove(&peer);
            self.loss.has_new_peer = self.loss.checked_lost_nodes.is_some();
        }
    }

    /// Stores a higher `loss_marker`. A process that has its incarnation raises that too: each member
    /// learns it from the summary that it must merge before it votes under this marker.
    fn write_marker(&mut self, loss_marker: u32, output: &mut impl ReplicaOutput) {
        let mut record = ShardRecord { loss_marker, ..self.record };
        if loss_marker > self.record.loss_marker && !matches!(self.phase, Phase::CheckingLoss(_)) {
            let own = &mut record.incarnations.slots[self.get_own_slot()];
            *own = get_min_incarnation(loss_marker).max(*own);
        }
        if loss_marker != self.record.loss_marker {
            self.peer_foundings = Default::default();
        }
        self.write_record(record, output);
    }

    /// Adopts a higher `loss_marker` as a node that takes part in its acceptance.
    pub fn raise_marker(&mut self, loss_marker: u32, output: &mut impl ReplicaOutput) {
        if loss_marker > self.record.loss_marker {
            self.write_marker(loss_marker, output);
            self.loss.is_marker_raised = true;
        }
    }

    /// Returns whether `loss_marker`, the highest of `summaries`, is that of an acceptance which still
    /// waits for this node. Only a lost member raises a marker, and it recovers after all others have it.
    fn is_acceptance_pending(
        &self,
        summaries: &Summaries,
        loss_marker: u32,
        has_records: bool,
    ) -> bool {
        let is_higher = |summary: &&ShardSummary| summary.loss_marker > self.record.loss_marker;
        let (lost, intact): (Vec<_>, Vec<_>) = summaries.values().partition(|it| it.has_lost_state);
        if !lost.iter().any(is_higher) {
            return false;
        } else if self.get_own_incarnation() < loss_marker {
            // Had another disk of this node stored this marker or an earlier one, a peer would know
            // a higher incarnation.
            let limit = if has_records { self.get_own_incarnation() } else { loss_marker - 1 };
            return summaries
                .values()
                .all(|it| it.incarnations.slots[self.get_own_slot()] <= limit);
        }
        // The marker is of an earlier release, or was raised without a clock.
        let is_survivor = !self.record.has_lost_state && lost.len() > 1;
        is_survivor || !intact.is_empty() && !intact.iter().any(is_higher)
    }

    /// Returns whether a restart may use `summaries`, of which two members have lost state. The
    /// first merge needs a raised marker, and so does a later one if it `lowers_rank`.
    pub fn check_acceptance(&mut self, lowers_rank: bool, output: &mut impl ReplicaOutput) -> bool {
        let Some(min_marker) = self.loss.min_marker.filter(|_| self.lost_members.is_empty()) else {
            count_branch("restart: two members lost state");
            return false;
        };
        if self.loss.is_marker_raised || self.get_vote().is_some() && !lowers_rank {
            return true;
        }
        if self.record.has_lost_state {
            self.raise_marker(self.record.loss_marker.saturating_add(1).max(min_marker), output);
        }
        false
    }
}

impl Replica {
    pub(super) fn has_records(&self, id: ShardId) -> bool {
        let mut databases = self.databases.range(self.map.get_id_range(id));
        databases.any(|(_, database)| database.log.get_head().position.index > 0)
    }

    pub(super) fn discard_logs(&mut self, id: ShardId, output: &mut impl ReplicaOutput) {
        self.databases.update_range(self.map.get_id_range(id), |database| {
            self.pulls.cancel(database);
            if !database.log.is_empty() {
                count_branch("restart: abandoned log discarded");
                database.write(LogChange::Remove, output);
            }
        });
    }

    /// Gives a node that does not vote the highest marker of `summaries`, and discards its logs if
    /// they are abandoned. Returns false if that must wait for its peers or for the operator.
    pub(super) fn check_history(
        &mut self,
        id: ShardId,
        summaries: &Summaries,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let has_records = self.has_records(id);
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        let record = shard.record;
        let markers = summaries.values().map(|summary| summary.loss_marker);
        let loss_marker = markers.fold(record.loss_marker, u32::max);
        let lost_peers = summaries.iter().filter(|(_, summary)| summary.has_lost_state);
        let mut lost_nodes: Vec<_> = lost_peers.map(|(node, _)| *node).collect();
        let has_lost_peer = !lost_nodes.is_empty();
        lost_nodes.extend(record.has_lost_state.then_some(self.node));

        // No acceptance ends without this node, so only another disk can bring a finished one.
        let is_same_loss = shard.loss.checked_lost_nodes.as_ref().is_some_and(|checked| {
            has_lost_peer && (!shard.loss.has_new_peer || *checked == lost_nodes)
        });
        let is_learner = shard.is_learner();
        // Its logs may be those of an earlier membership, if damage has dropped their removal.
        let has_unknown_history = is_learner && record.has_lost_state;
        if !has_unknown_history
            && (is_same_loss || shard.is_acceptance_pending(summaries, loss_marker, has_records))
        {
            shard.raise_marker(loss_marker, output);
        } else if loss_marker > record.loss_marker && !has_bug(Bug::KeepAbandonedLogs) {
            shard.loss.checked_lost_nodes = None;
            if !record.has_lost_state && !is_learner {
                // The next summaries are of both peers, even if the disk was declared intact.
                shard.write_record(ShardRecord { has_lost_state: true, ..record }, output);
                return false;
            }
            let is_single_loss =
                !has_lost_peer && summaries.values().all(|it| it.loss_marker == loss_marker);
            if has_records && !is_learner && !is_single_loss && !shard.loss.is_accepted() {
                return false;
            }
            self.discard_logs(id, output);
        }
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        shard.write_marker(loss_marker, output);
        shard.loss.checked_lost_nodes = (!has_unknown_history).then_some(lost_nodes);
        shard.loss.has_new_peer = false;
        true
    }

    /// Lets each shard that lost state on two members continue from the best remaining logs, and
    /// returns the number of such shards. `min_marker` should exceed that of every earlier call,
    /// because no member knows the previous marker if all three disks are lost.
    pub fn accept_loss(&mut self, min_marker: u32) -> u32 {
        let mut shard_count = 0;
        for shard in self.shards.values_mut().filter(|shard| !shard.lost_members.is_empty()) {
            shard.loss.given_up_nodes = std::mem::take(&mut shard.lost_members);
            shard.loss.min_marker = Some(min_marker);
            shard_count += 1;
        }
        shard_count
    }
}
