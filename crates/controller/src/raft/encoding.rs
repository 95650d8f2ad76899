//! The disk and wire types of Raft's state and messages. They are separate from those of
//! `openraft`, so that an upgrade of that library changes no format.

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::alias::{LeaderIdOf, SnapshotMetaOf, StoredMembershipOf};
use pagegate_protocol::{ClusterMap, MapDifference, NodeId};
use serde::{Deserialize, Serialize};

use super::state::{Machine, State};
use super::{Entry, LogId, Membership, Proposal, Types, Vote};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EncodedVote {
    term: u64,
    node_id: NodeId,
    is_committed: bool,
}

impl From<Vote> for EncodedVote {
    fn from(Vote { leader_id, committed }: Vote) -> Self {
        Self { term: leader_id.term, node_id: leader_id.node_id, is_committed: committed }
    }
}

impl From<EncodedVote> for Vote {
    fn from(EncodedVote { term, node_id, is_committed }: EncodedVote) -> Self {
        Self { leader_id: LeaderIdOf::<Types> { term, node_id }, committed: is_committed }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EncodedLogId {
    term: u64,
    node_id: NodeId,
    index: u64,
}

impl From<LogId> for EncodedLogId {
    fn from(LogId { leader_id, index }: LogId) -> Self {
        Self { term: leader_id.term, node_id: leader_id.node_id, index }
    }
}

impl From<EncodedLogId> for LogId {
    fn from(EncodedLogId { term, node_id, index }: EncodedLogId) -> Self {
        Self::new(LeaderIdOf::<Types> { term, node_id }, index)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct EncodedMembership {
    voter_sets: Vec<BTreeSet<NodeId>>,
    /// The voters and the learners.
    node_ids: BTreeSet<NodeId>,
}

impl From<&Membership> for EncodedMembership {
    fn from(membership: &Membership) -> Self {
        let node_ids = membership.nodes().map(|(id, _)| *id).collect();
        Self { voter_sets: membership.get_joint_config().clone(), node_ids }
    }
}

impl From<EncodedMembership> for Membership {
    fn from(EncodedMembership { voter_sets, node_ids }: EncodedMembership) -> Self {
        Self::new_with_defaults(voter_sets, node_ids)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedEntry {
    log_id: EncodedLogId,
    payload: EncodedPayload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum EncodedPayload {
    Blank,
    Map { base_version: u64, map: Arc<ClusterMap> },
    Membership(EncodedMembership),
    Difference(Arc<MapDifference>),
}

impl From<Entry> for EncodedEntry {
    fn from(Entry { log_id, payload }: Entry) -> Self {
        let payload = match payload {
            EntryPayload::Blank => EncodedPayload::Blank,
            EntryPayload::Normal(Proposal::Whole { base_version, map }) => {
                EncodedPayload::Map { base_version, map }
            }
            EntryPayload::Normal(Proposal::Difference(it)) => EncodedPayload::Difference(it),
            EntryPayload::Membership(membership) => {
                EncodedPayload::Membership((&membership).into())
            }
        };
        Self { log_id: log_id.into(), payload }
    }
}

impl From<EncodedEntry> for Entry {
    fn from(EncodedEntry { log_id, payload }: EncodedEntry) -> Self {
        let payload = match payload {
            EncodedPayload::Blank => EntryPayload::Blank,
            EncodedPayload::Map { base_version, map } => {
                EntryPayload::Normal(Proposal::Whole { base_version, map })
            }
            EncodedPayload::Difference(it) => EntryPayload::Normal(Proposal::Difference(it)),
            EncodedPayload::Membership(membership) => EntryPayload::Membership(membership.into()),
        };
        Self { log_id: log_id.into(), payload }
    }
}

/// In format 1, `Unused` is an empty string.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedMachine<Unused = ()> {
    last_applied: Option<EncodedLogId>,
    membership_log_id: Option<EncodedLogId>,
    membership: EncodedMembership,
    unused: Unused,
    map: Arc<ClusterMap>,
    next_node_id: u32,
}

impl From<Machine> for EncodedMachine {
    fn from(Machine { meta, map, next_node_id }: Machine) -> Self {
        Self {
            last_applied: meta.last_log_id.map(Into::into),
            membership_log_id: meta.last_membership.log_id().map(Into::into),
            membership: meta.last_membership.membership().into(),
            unused: (),
            map,
            next_node_id,
        }
    }
}

impl<Unused> From<EncodedMachine<Unused>> for Machine {
    fn from(machine: EncodedMachine<Unused>) -> Self {
        let last_membership = StoredMembershipOf::<Types>::new(
            machine.membership_log_id.map(Into::into),
            machine.membership.into(),
        );
        let last_log_id = machine.last_applied.map(Into::into);
        let meta = SnapshotMetaOf::<Types> { last_log_id, last_membership };
        Self { meta, map: machine.map, next_node_id: machine.next_node_id }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedState<Unused = ()> {
    vote: EncodedVote,
    last_purged: Option<EncodedLogId>,
    entries: Vec<EncodedEntry>,
    machine: EncodedMachine<Unused>,
}

impl From<State> for EncodedState {
    fn from(State { vote, last_purged, entries, machine }: State) -> Self {
        Self {
            vote: vote.into(),
            last_purged: last_purged.map(Into::into),
            entries: entries.into_iter().map(Into::into).collect(),
            machine: machine.into(),
        }
    }
}

impl<Unused> From<EncodedState<Unused>> for State {
    fn from(EncodedState { vote, last_purged, entries, machine }: EncodedState<Unused>) -> Self {
        Self {
            vote: vote.into(),
            last_purged: last_purged.map(Into::into),
            entries: entries.into_iter().map(Into::into).collect(),
            machine: machine.into(),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftRequest {
    /// Answered by `Appended`, `Conflict` or `HigherVote`.
    Append {
        vote: EncodedVote,
        previous: Option<EncodedLogId>,
        entries: Vec<EncodedEntry>,
        committed: Option<EncodedLogId>,
    },
    /// Answered by `Vote`. `transferring_vote` is that of a leader which hands over to the sender.
    Vote {
        is_pre_vote: bool,
        vote: EncodedVote,
        last_log_id: Option<EncodedLogId>,
        transferring_vote: Option<EncodedVote>,
    },
    /// Answered by `SnapshotInstalled`.
    Snapshot { vote: EncodedVote, machine: EncodedMachine },
    /// Answered by `TransferAccepted`.
    TransferLeader { vote: EncodedVote, successor: NodeId, last_log_id: Option<EncodedLogId> },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RaftResponse {
    Appended(Option<EncodedLogId>),
    Conflict(EncodedLogId),
    HigherVote(EncodedVote),
    Vote { vote: EncodedVote, is_granted: bool, last_log_id: Option<EncodedLogId> },
    SnapshotInstalled(EncodedVote),
    TransferAccepted,
}
