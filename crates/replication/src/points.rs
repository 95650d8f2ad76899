//! Chooses the heads of a consistent point.
//!
//! The leader pauses the nodes. A paused node sends no vote, and saves the head of each log. At one
//! instant, the *decision*, the leader stops counting replies, and resumes the nodes. A member *counts*
//! if it replied before the decision, and was still paused when it heard of it.
//!
//! So a counting member's saved heads are from before the decision, and include all that it had voted
//! for by then. A ticket needs a vote from each quorum. Hence the highest heads of a counting quorum
//! have every ticket that resolved before the decision, and no commit made after it. No clock matters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, DatabaseId, Head, Incarnations, LogState, NodeId, Position, ShardConfig, ShardId,
};
use serde::{Deserialize, Serialize};

use crate::Votes;
use crate::instrumentation::{Bug, has_bug};
use crate::replica::PageView;

const MIN_DECISION_TIMEOUT: Duration = Duration::from_millis(50);
/// A host takes a node for silent after 500 ms, so a pause ends earlier unless the network is as slow.
const USUAL_MAX_DECISION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_DECISION_TIMEOUT: Duration = Duration::from_secs(1);

/// One pause of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseId {
    pub process_nonce: u64,
    /// It counts the process's pauses from 1.
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseReply {
    pub id: PauseId,
    /// The shards that the node had fully recovered, in ascending order.
    pub shards: Vec<(ShardId, Incarnations)>,
}

/// Returns the time after which the leader decides without all quorums, and that after which a node
/// resumes by itself. `round_trip` is how long the leader last waited for all quorums. `attempt`
/// counts the pauses for one point from 0.
pub fn compute_timeouts(round_trip: Duration, attempt: u32) -> (Duration, Duration) {
    let limit = (round_trip * 3 / 2).clamp(USUAL_MAX_DECISION_TIMEOUT, MAX_DECISION_TIMEOUT);
    let decision_timeout = ((3 * round_trip).max(MIN_DECISION_TIMEOUT) * (attempt + 1)).min(limit);
    (decision_timeout, 2 * decision_timeout)
}

/// A member that has saved the heads of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PausedMember {
    pub node: NodeId,
    pub pause: PauseId,
    pub incarnations: Incarnations,
    pub is_counted: bool,
}

/// Returns whether the counting ones of `members` include a quorum.
pub fn has_quorum(config: &ShardConfig, members: impl IntoIterator<Item = PausedMember>) -> bool {
    let (mut votes, mut count) = (Votes::new(config), 0);
    for member in members.into_iter().filter(|member| member.is_counted) {
        let slot = config.find_slot(member.node).expect("a member is in its configuration");
        votes.insert(slot, (), member.incarnations);
        count += 1;
    }
    votes.iter_quorums().next().is_some() || count > 0 && has_bug(Bug::ReadOneMember)
}

/// The leader's state in one pause.
pub struct PauseRound {
    map: Arc<ClusterMap>,
    /// For each shard. Until the decision, every member that has replied counts.
    members: Vec<Vec<PausedMember>>,
    is_decided: bool,
    /// The nodes that replied before the decision.
    timely_nodes: BTreeMap<NodeId, Vec<ShardId>>,
    lacking_count: usize,
}

impl PauseRound {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        let lacking_count = map.shards.len();
        let members = vec![Vec::new(); lacking_count];
        Self { map, members, is_decided: false, timely_nodes: BTreeMap::new(), lacking_count }
    }

    fn update_members(&mut self, shard: ShardId, update: impl FnOnce(&mut Vec<PausedMember>)) {
        let (config, members) = (self.map.get_config(shard), &mut self.members[shard.0 as usize]);
        let had_quorum = has_quorum(config, members.iter().copied());
        update(members);
        self.lacking_count -=
            usize::from(!had_quorum && has_quorum(config, members.iter().copied()));
    }

    /// Adds the only reply of `node`. A late one can still serve a point that is not consistent.
    pub fn add_reply(&mut self, node: NodeId, reply: PauseReply) {
        let mut shards = Vec::new();
        for (shard, incarnations) in reply.shards {
            let config = self.map.shards.get(shard.0 as usize);
            if config.is_some_and(|it| it.epoch == incarnations.config_epoch && it.contains(node)) {
                let is_counted = !self.is_decided;
                let member = PausedMember { node, pause: reply.id, incarnations, is_counted };
                self.update_members(shard, |members| members.push(member));
                shards.push(shard);
            }
        }
        if !self.is_decided || has_bug(Bug::CountLateMember) {
            self.timely_nodes.insert(node, shards);
        }
    }

    /// Returns whether each shard has a quorum: of replies before the decision, and afterwards of
    /// counting members.
    pub fn has_all_quorums(&self) -> bool {
        self.lacking_count == 0
    }

    /// Marks the decision. No node may be told to resume before this call.
    pub fn decide(&mut self) {
        (self.is_decided, self.lacking_count) = (true, self.members.len());
        self.members.iter_mut().flatten().for_each(|member| member.is_counted = false);
    }

    /// Records that `node` was still paused when it was told to resume.
    pub fn confirm_pause(&mut self, node: NodeId) {
        assert!(self.is_decided, "node {node} was resumed before the decision");
        for shard in self.timely_nodes.remove(&node).unwrap_or_default() {
            self.update_members(shard, |members| {
                members.iter_mut().for_each(|member| member.is_counted |= member.node == node)
            });
        }
    }

    pub fn get_members(&self, shard: ShardId) -> &[PausedMember] {
        assert!(self.is_decided, "a member counts only after the decision");
        &self.members[shard.0 as usize]
    }
}

/// A log in a member's listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLog {
    pub database: DatabaseId,
    pub head: Head,
    /// Whether the member knows by now that `head` is durable.
    pub is_durable: bool,
}

/// What the archive has of a log. The default is that of a log that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchivedLog {
    pub head: Head,
    /// The next changes start here. The records from here to `head` may be lost.
    pub durable: Position,
    /// Whether one of those records has an effect.
    pub has_undeclared_records: bool,
}

/// The changes that a point needs of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadRequest {
    pub database: DatabaseId,
    pub head: Head,
    /// A durable position at or before `head`.
    pub since: Position,
}

/// A log at the head of a [`HeadRequest`].
#[derive(Debug)]
pub struct HeadViews {
    /// At the last position up to the head that is known to be durable.
    pub durable: (LogState, PageView),
    /// At the head, unless no complete record follows that position.
    pub undeclared: Option<(LogState, PageView)>,
}

/// For each member of a shard, a pause up to which the archive has all of that member's heads.
#[derive(Clone, Debug, Default)]
pub struct ListCursors(BTreeMap<NodeId, PauseId>);

impl ListCursors {
    /// Returns the number of the pause since which `member` lists its changed logs; 0 for all logs.
    pub fn get_since_number(&self, member: &PausedMember) -> u32 {
        let cursor = self.0.get(&member.node).filter(|cursor| {
            cursor.process_nonce == member.pause.process_nonce
                && cursor.number <= member.pause.number
        });
        cursor.map_or(0, |cursor| cursor.number)
    }
}

/// The result of [`select_heads`].
#[derive(Debug)]
pub struct Selection {
    pub is_consistent: bool,
    /// In the order of the databases, each with a member that has saved its head.
    pub requests: Vec<(HeadRequest, NodeId)>,
    used_members: Vec<PausedMember>,
}

impl Selection {
    /// The caller has archived every request.
    pub fn advance_cursors(&self, cursors: &mut ListCursors) {
        cursors.0.extend(self.used_members.iter().map(|member| (member.node, member.pause)));
        if has_bug(Bug::ShareListCursor) {
            let newest = cursors.0.values().map(|cursor| cursor.number).max().unwrap_or(0);
            cursors.0.values_mut().for_each(|cursor| cursor.number = newest);
        }
    }
}

/// Takes the highest head of each log in `listings`, unless the archive has one as high. The archive
/// must be from before the pause. Without a counting quorum, it uses every member that has listed.
pub fn select_heads(
    config: &ShardConfig,
    mut listings: Vec<(PausedMember, Vec<SavedLog>)>,
    get_archived: impl Fn(DatabaseId) -> ArchivedLog,
) -> Selection {
    let is_consistent = has_quorum(config, listings.iter().map(|(member, _)| *member));
    listings.retain(|(member, _)| member.is_counted || !is_consistent);
    let mut highest = BTreeMap::<DatabaseId, (SavedLog, NodeId)>::new();
    for (member, logs) in &listings {
        for log in logs {
            let best = highest.entry(log.database).or_insert((*log, member.node));
            let get_key = |log: &SavedLog| (log.head.get_rank(), log.is_durable);
            if (get_key(log) > get_key(&best.0)) != has_bug(Bug::TakeLowestHead) {
                *best = (*log, member.node);
            }
        }
    }
    let requests = highest.into_values().filter_map(|(log, node)| {
        let (SavedLog { database, head, is_durable }, archived) = (log, get_archived(log.database));
        // Until then, the bytes that the undeclared records supersede cannot be erased.
        let has_become_durable =
            head == archived.head && archived.has_undeclared_records && is_durable;
        let is_higher = head.get_rank() > archived.head.get_rank()
            || head != archived.head && has_bug(Bug::ReplaceWithLowerRank);
        let since = match has_bug(Bug::ChainOnUndeclaredRecords) {
            true => archived.head.position,
            false => archived.durable,
        };
        (is_higher || has_become_durable).then_some((HeadRequest { database, head, since }, node))
    });
    let requests = requests.collect();
    Selection { is_consistent, requests, used_members: listings.iter().map(|it| it.0).collect() }
}
