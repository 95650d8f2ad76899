//! The state machine of one node in one shard: from its start, or its joining, to its vote.
//!
//! A node cannot tell an intact disk from an old one, so every start takes the same steps, and so
//! do a node that joins and every node of a new [`history`].
//!
//! ```text
//! Probing --> Announcing --> Recovering --> Recovered
//!    ^------------+--------------+-------------+    a new history, or another process of this node
//! ```
//!
//! 1. [`probe`]: Ask both peers. Unless two members have lost state, pick an incarnation above any
//!    that they know for this node.
//! 2. [`merge`]: Announce it. Each peer fsyncs it and only then summarizes its logs. Any vote of an
//!    older incarnation is thus either in a summary, or excluded by [`Votes`](crate::Votes).
//! 3. Merge the incarnations and promises. Vote on a database once its log has the best rank.
//! 4. [`joining`]: The node that replaces a member merges once more, in the joint epoch.
//!
//! Invariants:
//! 1. Past `Probing`, the logs are of the configuration's history. Until then they affect no other
//!    process.
//! 2. All replies of one start are of one configuration epoch.
//! 3. An incarnation is a number and the nonce of its process. A peer accepts one nonce for each
//!    number, and a process needs both peers, so no two processes vote with the same number. A
//!    second running process of a node is therefore no worse than a rollback of its disk.

mod digests;
mod history;
mod joining;
mod merge;
mod probe;
mod record;
mod summary_pages;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    DatabaseId, Generation, Incarnations, JOINING_SLOT, MemberState, NodeId, REPLICA_COUNT,
    Request, ShardConfig, ShardId,
};

use self::joining::CopyState;
pub(super) use self::probe::ProbeAnswer;
pub use self::record::{PendingHistory, ShardRecord};
use self::summary_pages::{PeerSummary, SummaryAssembler};
use super::catch_up::Copies;
use super::changed_logs::ChangedLogs;
use super::memory::LogMemory;
use super::{Change, ConnectionId, Databases, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

type Summaries = BTreeMap<NodeId, PeerSummary>;

/// What a step of a [`Shard`] uses of its node.
pub(super) struct Context<'a, Output> {
    pub databases: &'a mut Databases,
    /// The shard's part of `databases`.
    pub ids: RangeInclusive<DatabaseId>,
    pub copies: &'a mut Copies,
    pub changed_logs: &'a mut ChangedLogs,
    pub memory: &'a mut LogMemory,
    /// The connected peers.
    pub last_heard: &'a BTreeMap<NodeId, Duration>,
    pub process_nonce: u64,
    /// The most logs in one message.
    pub page_length: usize,
    pub output: &'a mut Output,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// With the peers' answers in the current round.
    Probing(BTreeMap<NodeId, ProbeAnswer>),
    Announcing,
    /// The summaries are merged, but some logs may be below their required rank.
    Recovering,
    Recovered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Shard {
    pub id: ShardId,
    node: NodeId,
    pub record: ShardRecord,
    phase: Phase,
    /// The peers' summaries since the last merge, while [`Self::needs_summaries`] holds.
    summaries: Summaries,
    assembler: SummaryAssembler,
    /// Whether a recovery makes progress, and further summaries would list much of the shard again.
    is_copying_many_logs: bool,
    /// The members that have lost state, while that needs an operator.
    lost_members: Vec<NodeId>,
    /// On the joining node, its progress in the current epoch.
    copy: CopyState,
    pub is_declared_intact: bool,
    pub next_poll: Duration,
    /// The highest generation of each connection that has sent a `Sync` while the shard did not vote.
    pub deferred_owners: BTreeMap<(DatabaseId, ConnectionId), Generation>,
}

impl Shard {
    pub fn new(id: ShardId, node: NodeId, record: ShardRecord) -> Self {
        Self {
            id,
            node,
            record,
            phase: Phase::Probing(BTreeMap::new()),
            summaries: BTreeMap::new(),
            assembler: SummaryAssembler::default(),
            is_copying_many_logs: false,
            lost_members: Vec::new(),
            copy: CopyState::Started,
            is_declared_intact: false,
            next_poll: Duration::ZERO,
            deferred_owners: BTreeMap::new(),
        }
    }

    /// Restores a record from the disk, unless it belongs to an earlier membership of this node.
    pub fn restore_record(&mut self, record: &ShardRecord) {
        let config = self.record.config;
        if record.config.get_join_epoch(self.node) == config.get_join_epoch(self.node) {
            self.record = record.convert(config);
        }
    }

    /// Moves to a later configuration. A start that has not merged its summaries begins again.
    pub fn change_config(&mut self, config: ShardConfig) {
        let previous = self.record.config;
        if config == previous {
            return;
        }
        assert!(
            config.epoch > previous.epoch,
            "shard {}: {config:?} follows {previous:?}",
            self.id
        );
        self.record = self.record.convert(config);
        self.reset_merge();
        if config.history.token != previous.history.token {
            self.is_declared_intact = false;
            self.phase = Phase::Probing(BTreeMap::new());
        } else if self.get_vote().is_none()
            || self.is_joining() && has_bug(Bug::NoVoteBeforeFinalMerge)
        {
            count_branch("membership: restart repeated in a later epoch");
            self.phase = Phase::Probing(BTreeMap::new());
        }
        if self.is_waiting_for_peers() {
            self.next_poll = Duration::ZERO;
        }
    }

    fn reset_merge(&mut self) {
        self.summaries.clear();
        self.assembler = SummaryAssembler::default();
        self.lost_members.clear();
        self.copy = CopyState::Started;
    }

    /// Records a new connection to `peer`, whose earlier replies may be of another disk.
    pub fn record_connection(&mut self, peer: NodeId) {
        match &mut self.phase {
            Phase::Probing(answers) => drop(answers.remove(&peer)),
            Phase::Announcing => drop(self.summaries.remove(&peer)),
            Phase::Recovering | Phase::Recovered => {}
        }
    }

    /// Lets the start continue with one peer, unless this disk is known to have lost state.
    pub fn declare_intact(&mut self, now: Duration, context: &mut Context<'_, impl ReplicaOutput>) {
        self.is_declared_intact = true;
        self.finish_probe(context);
        self.merge_summaries(now, context);
    }

    fn get_own_incarnation(&self) -> u32 {
        self.record.incarnations.slots[self.get_own_slot()]
    }

    /// Returns whether the peers' summaries are merged: during a start, and on the joining node
    /// until its copy of the joint epoch is complete.
    pub fn needs_summaries(&self) -> bool {
        self.phase == Phase::Announcing
            || self.is_recovering() && !(self.is_copying_many_logs && self.lost_members.is_empty())
            || self.needs_final_merge()
    }

    /// Returns whether a peer's next page is of many leaves, and the merge could follow the listing.
    pub fn can_list_many_logs(&self, last_heard: &BTreeMap<NodeId, Duration>) -> bool {
        self.needs_summaries() && !self.assembler.is_empty() && {
            let mut missing = self.list_missing_peers().into_iter();
            missing
                .clone()
                .any(|it| self.assembler.has_many_leaves(it) && last_heard.contains_key(&it))
                && (self.is_declared_intact || missing.all(|peer| last_heard.contains_key(&peer)))
        }
    }

    /// Returns whether a vote or a replacement waits for the peers' replies.
    pub fn is_waiting_for_peers(&self) -> bool {
        self.get_wait().is_some() || self.needs_final_merge() && self.copy == CopyState::Started
    }

    pub fn is_learner(&self) -> bool {
        self.is_joining() && !self.record.config.is_joint()
    }

    pub fn get_own_slot(&self) -> usize {
        self.get_slot(self.node)
    }

    fn get_slot(&self, node: NodeId) -> usize {
        self.record.config.find_slot(node).expect("the configuration contains the node")
    }

    pub fn is_joining(&self) -> bool {
        self.get_own_slot() == JOINING_SLOT
    }

    pub fn is_probing(&self) -> bool {
        matches!(self.phase, Phase::Probing(_))
    }

    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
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

    /// Iterates over the peers whose replies a start needs: those with which this node shares a set
    /// of members. After an accepted loss it needs all, since a learner's logs may be the best ones.
    pub fn iter_required_peers(&self) -> impl Iterator<Item = NodeId> {
        let needs_every_peer = self.record.get_state() == MemberState::GivenUp
            && !has_bug(Bug::AcceptLossWithoutLearner);
        self.iter_peers().filter(move |peer| {
            needs_every_peer || self.iter_own_sets().any(|set| set.contains(peer))
        })
    }

    /// Returns the incarnations to put in a vote, or `None` while the shard may not vote.
    pub fn get_vote(&self) -> Option<Incarnations> {
        let is_merged = matches!(self.phase, Phase::Recovering | Phase::Recovered);
        assert!(!is_merged || self.record.is_in_current_history(), "{:?} votes", self.record);
        is_merged.then_some(self.record.incarnations)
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

    fn list_missing_peers(&self) -> Vec<NodeId> {
        let is_missing = |peer: &NodeId| match &self.phase {
            Phase::Probing(answers) => !answers.contains_key(peer),
            _ => !self.summaries.contains_key(peer),
        };
        let mut missing: Vec<_> = self.iter_required_peers().filter(is_missing).collect();
        missing.sort_unstable();
        missing
    }

    fn has_enough_peers(&self) -> bool {
        let is_intact = self.record.get_state() == MemberState::Intact;
        // The joining node's disk says nothing about the votes that preceded the joint epoch.
        let needs_one_peer = self.is_declared_intact && is_intact && !self.is_joining()
            || has_bug(Bug::CatchUpFromOnePeer);
        let missing = self.list_missing_peers();
        let count_missing =
            |set: [NodeId; REPLICA_COUNT]| set.iter().filter(|node| missing.contains(node)).count();
        missing.is_empty()
            || needs_one_peer && self.iter_own_sets().all(|it| count_missing(it) <= 1)
    }

    /// Lists the nodes that have lost state, of each own set of members that needs an operator for
    /// that. `find_peer_state` returns `None` for a peer that has not replied.
    fn list_lost_members(
        &self,
        find_peer_state: impl Fn(NodeId) -> Option<MemberState>,
    ) -> Vec<NodeId> {
        let get_state = |node| match node == self.node {
            true if self.is_learner() => MemberState::Learning,
            true => self.record.get_state(),
            false => find_peer_state(node).unwrap_or(MemberState::Intact),
        };
        let is_listed = |node: &NodeId| {
            let mut sets = self.iter_own_sets().filter(|set| set.contains(node));
            get_state(*node).has_lost_state()
                && sets.any(|set| MemberState::needs_operator(set.map(get_state)))
        };
        self.record.config.iter_nodes().filter(is_listed).collect()
    }

    /// Applies `update` to the record, and persists the result if it differs.
    fn update_record(
        &mut self,
        output: &mut impl ReplicaOutput,
        update: impl FnOnce(&mut ShardRecord),
    ) {
        let previous = self.record.clone();
        update(&mut self.record);
        if self.record != previous {
            output.persist(&Change::Shard(self.id, self.record.clone()));
        }
    }

    pub fn build_probe(&self, process_nonce: u64) -> Request {
        Request::Probe { shard: self.id, config: self.record.config, token: process_nonce }
    }

    /// Sends the current phase's request to each connected peer that has not replied, or only to
    /// `selected`.
    pub fn poll_peers(
        &self,
        selected: Option<NodeId>,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        let is_polled = |peer: &NodeId| {
            selected.map_or(context.last_heard.contains_key(peer), |node| node == *peer)
        };
        for peer in self.list_missing_peers().into_iter().filter(is_polled) {
            let may_list =
                !self.assembler.has_many_leaves(peer) || context.memory.is_admitted(self.id);
            let request = match self.phase {
                Phase::Probing(_) => self.build_probe(context.process_nonce),
                _ => Request::Announce {
                    shard: self.id,
                    config_epoch: self.record.config.epoch,
                    token: context.process_nonce,
                    incarnation: self.get_own_incarnation(),
                    page: (self.needs_summaries() && may_list)
                        .then(|| self.assembler.get_next_page(peer)),
                },
            };
            context.output.send_request(peer, &request);
        }
    }
}
