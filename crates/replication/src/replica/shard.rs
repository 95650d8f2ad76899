//! One member's state of a shard, apart from its logs.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    DatabaseId, Generation, Incarnations, JOINING_SLOT, NodeId, REPLICA_COUNT, Rank, Request,
    ShardConfig, ShardId, ShardSummary,
};

use super::foundings::PeerFoundings;
use super::loss::LossState;
use super::summary_pages::SummaryAssembler;
use super::{Change, ConnectionId, ReplicaOutput, ShardRecord};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    /// With the peers' answers; see [`probe`](super::probe).
    Probing(BTreeMap<NodeId, ShardSummary>),
    /// A member that has lost state withholds this number while a second member has too. Once a
    /// peer knew it, the member's own disk would look like an old one when it returns.
    CheckingLoss(u32),
    Announcing,
    /// The summaries are merged, but some logs may be below their required rank.
    Recovering,
    Recovered,
}

/// The progress of the joining node in one epoch of a replacement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum CopyState {
    Started,
    /// The summaries of the joint epoch are merged. These logs have yet to reach these ranks.
    Merged(BTreeMap<DatabaseId, Rank>),
    /// With the LSN of a change that follows the whole copy.
    Complete(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Shard {
    pub id: ShardId,
    node: NodeId,
    pub record: ShardRecord,
    pub phase: Phase,
    /// The peers' summaries since the last merge, while [`Self::needs_summaries`] holds.
    pub summaries: BTreeMap<NodeId, ShardSummary>,
    pub assembler: SummaryAssembler,
    /// The members that lost state, if they are more than one, or the foreign nodes.
    pub lost_members: Vec<NodeId>,
    /// On the joining node, its progress in the current epoch.
    pub copy: CopyState,
    pub is_declared_intact: bool,
    /// Whether this process began without a record, and no peer knew an earlier one.
    pub is_first_start: bool,
    pub loss: LossState,
    pub peer_foundings: PeerFoundings,
    pub next_poll: Duration,
    /// The highest generation of each connection that has sent a `Sync` while the shard did not vote.
    pub deferred_owners: BTreeMap<(DatabaseId, ConnectionId), Generation>,
}

impl Shard {
    pub fn new(id: ShardId, node: NodeId, config: ShardConfig) -> Self {
        Self {
            id,
            node,
            record: ShardRecord::new(config),
            phase: Phase::Probing(BTreeMap::new()),
            summaries: BTreeMap::new(),
            assembler: SummaryAssembler::default(),
            lost_members: Vec::new(),
            copy: CopyState::Started,
            is_declared_intact: false,
            is_first_start: false,
            loss: LossState::default(),
            peer_foundings: PeerFoundings::default(),
            next_poll: Duration::ZERO,
            deferred_owners: BTreeMap::new(),
        }
    }

    /// Restores a record from the disk, unless it belongs to an earlier membership of this node.
    pub fn restore_record(&mut self, record: ShardRecord) {
        let config = self.record.config;
        if record.config.get_join_epoch(self.node) == config.get_join_epoch(self.node) {
            self.record = record.convert(config);
        }
    }

    /// Moves to a later configuration. A restart that has not merged its summaries begins again,
    /// because its replies must all be of one epoch.
    pub fn change_config(&mut self, config: ShardConfig) {
        if config == self.record.config {
            return;
        }
        self.record = self.record.convert(config);
        self.summaries.clear();
        self.assembler = SummaryAssembler::default();
        self.lost_members.clear();
        self.copy = CopyState::Started;
        if self.get_vote().is_none() || self.is_joining() && has_bug(Bug::NoVoteBeforeFinalMerge) {
            count_branch("membership: restart repeated in a later epoch");
            self.phase = Phase::Probing(BTreeMap::new());
        }
        if self.is_waiting_for_summaries() {
            self.next_poll = Duration::ZERO;
        }
    }

    /// Stops voting and begins the restart again, because a peer holds the incarnation `known` of
    /// another process of this node. That process may have voted, so a higher `known` is evidence of
    /// lost state, as after a rollback.
    fn repeat_restart(&mut self, known: u32, token: u64, output: &mut impl ReplicaOutput) {
        count_branch("restart: repeated after another process's announcement");
        let mut record = self.record;
        record.has_lost_state |= known > self.get_own_incarnation();
        record.set_incarnation(self.get_own_slot(), known.saturating_add(1), token);
        // The declaration has no effect on a member that has lost state.
        self.repeat_probe(record, token, output);
    }

    /// Stores `record`, and begins the restart as a new process would.
    pub fn return_to_probe(
        &mut self,
        record: ShardRecord,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        self.write_record(record, output);
        let deferred_owners = std::mem::take(&mut self.deferred_owners);
        *self = Self { record, deferred_owners, ..Self::new(self.id, self.node, record.config) };
        self.poll_peers(token, |_| true, output);
    }

    /// Returns whether `summary` follows the peer's fsync of this process's incarnation. If another
    /// process of this node has taken that number or a higher one, the restart begins again.
    pub fn check_own_incarnation(
        &mut self,
        summary: &ShardSummary,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let (slot, own) = (self.get_own_slot(), self.get_own_incarnation());
        let (known, nonce) = (summary.incarnations.slots[slot], summary.nonces[slot]);
        if known < own || matches!(self.phase, Phase::Probing(_)) {
            return false;
        } else if known == own && (nonce == token || self.get_vote().is_some()) {
            return true;
        } else if self.get_vote().is_some() && has_bug(Bug::AdoptOtherIncarnation) {
            self.record.set_incarnation(slot, known, token);
            return true;
        }
        self.repeat_restart(known, token, output);
        false
    }

    pub fn get_own_incarnation(&self) -> u32 {
        self.record.incarnations.slots[self.get_own_slot()]
    }

    /// Returns whether the peers' summaries are merged: during a restart, and on the joining node
    /// until its copy of the joint epoch is complete.
    pub fn needs_summaries(&self) -> bool {
        matches!(self.phase, Phase::Announcing | Phase::Recovering) || self.needs_final_merge()
    }

    /// Returns whether a vote or a replacement waits for the peers' replies.
    pub fn is_waiting_for_summaries(&self) -> bool {
        self.get_wait().is_some() || self.needs_final_merge() && self.copy == CopyState::Started
    }

    pub fn get_node(&self) -> NodeId {
        self.node
    }

    pub fn is_learner(&self) -> bool {
        self.is_joining() && !self.record.config.is_joint()
    }

    pub fn get_own_slot(&self) -> usize {
        self.record.config.find_slot(self.node).expect("a shard's configuration contains its node")
    }

    pub fn is_joining(&self) -> bool {
        self.get_own_slot() == JOINING_SLOT
    }

    /// Returns whether this is the joining node, and its copy of the current epoch is not complete.
    pub fn is_copying(&self) -> bool {
        self.is_joining() && !matches!(self.copy, CopyState::Complete(_))
    }

    pub fn needs_final_merge(&self) -> bool {
        self.is_copying() && self.record.config.is_joint() && !has_bug(Bug::CompleteOnLearnerCopy)
    }

    pub fn is_probing(&self) -> bool {
        matches!(self.phase, Phase::Probing(_))
    }

    pub fn is_recovered(&self) -> bool {
        self.phase == Phase::Recovered
    }

    /// Iterates over every other node of the configuration.
    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let node = self.node;
        self.record.config.iter_nodes().filter(move |peer| *peer != node)
    }

    /// Iterates over the sets of members that contain this node. A start needs the other two nodes
    /// of each, so neither the leaving nor the joining node needs the other. A learner needs both
    /// staying members, and no member needs a learner.
    fn iter_own_sets(&self) -> impl Iterator<Item = [NodeId; REPLICA_COUNT]> {
        let config = &self.record.config;
        let has_final_set = config.is_joint()
            || self.is_joining()
            || config.replacement.is_some() && has_bug(Bug::RestartWaitsForLearner);
        let sets = std::iter::once(config.members)
            .chain(has_final_set.then(|| config.get_final_members()))
            .filter(|set| set.contains(&self.node));
        sets.take(if has_bug(Bug::RestartCoversOneSet) { 1 } else { 2 })
    }

    /// Returns whether this node needs every other node of the shard, to continue after a loss.
    /// The learner's logs may then be the best that remain.
    fn needs_every_peer(&self) -> bool {
        self.loss.is_accepted()
            && self.record.has_lost_state
            && !has_bug(Bug::AcceptLossWithoutLearner)
    }

    /// Iterates over the peers whose replies a restart needs: those with which this node shares a
    /// set of members.
    pub fn iter_required_peers(&self) -> impl Iterator<Item = NodeId> {
        self.iter_peers().filter(|peer| {
            self.needs_every_peer() || self.iter_own_sets().any(|set| set.contains(peer))
        })
    }

    /// Returns the incarnations to put in a vote, or `None` while the shard may not vote.
    pub fn get_vote(&self) -> Option<Incarnations> {
        matches!(self.phase, Phase::Recovering | Phase::Recovered)
            .then_some(self.record.incarnations)
    }

    /// Returns why the shard may not vote, or cannot finish its recovery.
    pub fn get_wait(&self) -> Option<ShardCondition> {
        if !self.lost_members.is_empty() {
            return Some(ShardCondition::WaitingForOperator(self.lost_members.clone()));
        }
        self.get_vote()
            .is_none()
            .then(|| ShardCondition::WaitingForPeers(self.list_missing_peers()))
    }

    pub fn list_missing_peers(&self) -> Vec<NodeId> {
        let is_missing = |peer: &NodeId| match &self.phase {
            Phase::Probing(replies) => !replies.contains_key(peer),
            _ => !self.summaries.contains_key(peer),
        };
        let mut missing: Vec<_> = self.iter_required_peers().filter(is_missing).collect();
        missing.sort_unstable();
        missing
    }

    pub fn has_enough_peers(&self) -> bool {
        // The joining node's disk says nothing about the votes that preceded the joint epoch.
        let needs_one_peer =
            self.is_declared_intact && !self.record.has_lost_state && !self.is_joining()
                || has_bug(Bug::CatchUpFromOnePeer);
        let missing = self.list_missing_peers();
        if self.needs_every_peer() {
            return missing.is_empty();
        }
        self.iter_own_sets().all(|set| {
            set.iter().filter(|node| missing.contains(node)).count() <= usize::from(needs_one_peer)
        })
    }

    /// Returns whether neither sender of `summaries` is known to have restarted since it sent its
    /// own. After a rollback, such a sender may have voted in the epoch before the joint one again.
    /// If it is one of two running processes of a node, it lacks the votes of the other.
    pub fn are_crash_consistent(&self, summaries: &BTreeMap<NodeId, ShardSummary>) -> bool {
        let mut votes = Votes::new(&self.record.config);
        let find_slot = |node: &NodeId| self.record.config.find_slot(*node).expect("it is a peer");
        for (node, summary) in summaries {
            votes.insert(find_slot(node), (), summary.incarnations);
        }
        summaries.keys().all(|node| votes.get_current(find_slot(node)).is_some())
            || has_bug(Bug::CopyFromOldIncarnation)
    }

    /// Lists the nodes that lost state, of each set of members that has more than one.
    pub fn list_lost_members(&self, summaries: &BTreeMap<NodeId, ShardSummary>) -> Vec<NodeId> {
        let has_lost_state = |member: &NodeId| match summaries.get(member) {
            Some(summary) => summary.has_lost_state,
            None => *member == self.node && self.record.has_lost_state,
        };
        let sets = self
            .iter_own_sets()
            .filter(|set| set.iter().filter(|it| has_lost_state(it)).count() > 1);
        let nodes: Vec<_> = sets.flatten().filter(has_lost_state).collect();
        self.record.config.iter_nodes().filter(|node| nodes.contains(node)).collect()
    }

    pub fn write_record(&mut self, record: ShardRecord, output: &mut impl ReplicaOutput) {
        if record != self.record {
            self.record = record;
            output.persist(&Change::Shard(self.id, record));
        }
    }

    /// Sends the current phase's request to the peers that `is_selected` and have not answered.
    pub fn poll_peers(
        &self,
        token: u64,
        is_selected: impl Fn(&NodeId) -> bool,
        output: &mut impl ReplicaOutput,
    ) {
        let (shard, config) = (self.id, self.record.config);
        let is_withheld = matches!(self.phase, Phase::CheckingLoss(_));
        let incarnation = if is_withheld { 0 } else { self.get_own_incarnation() };
        for peer in self.list_missing_peers().into_iter().filter(is_selected) {
            let page = self.needs_summaries().then(|| self.assembler.get_next_page(peer));
            let request = match self.phase {
                Phase::Probing(_) => self.build_probe(token),
                _ => Request::Announce {
                    shard,
                    config_epoch: config.epoch,
                    token,
                    incarnation,
                    page,
                },
            };
            output.send_request(peer, &request);
        }
    }

    pub fn announce_incarnation(
        &mut self,
        number: u32,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let mut record = self.record;
        record.set_incarnation(self.get_own_slot(), number, token);
        self.write_record(record, output);
        self.phase = Phase::Announcing;
        self.poll_peers(token, |_| true, output);
    }
}
