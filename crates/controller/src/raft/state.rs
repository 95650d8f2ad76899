//! A member's vote, log and state machine.

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::alias::{LeaderIdOf, SnapshotMetaOf, StoredMembershipOf};
use pagegate_protocol::{ClusterMap, NodeId};
use serde::{Deserialize, Serialize};

use super::encoding::EncodedState;
use super::{Entry, LogId, Membership, Types, Vote};

/// The state machine, which is also its own snapshot.
#[derive(Clone, Debug)]
pub struct Machine {
    /// The last applied entry and membership.
    pub meta: SnapshotMetaOf<Types>,
    pub map: Arc<ClusterMap>,
    /// Above the id of every node that a map ever listed. Raft is unsafe if an id is reused.
    pub next_node_id: u32,
}

impl Machine {
    /// Returns whether `entry` replaced the map. An entry that is already applied has no effect;
    /// the worker of a Raft instance that has just stopped can still deliver one.
    pub fn apply_entry(&mut self, entry: &Entry) -> bool {
        if Some(entry.log_id) <= self.meta.last_log_id {
            return false;
        }
        self.meta.last_log_id = Some(entry.log_id);
        match &entry.payload {
            EntryPayload::Normal(proposal) => {
                return proposal.apply_to(&self.map).map(|map| self.set_map(map)).is_some();
            }
            EntryPayload::Membership(membership) => {
                self.meta.last_membership =
                    StoredMembershipOf::<Types>::new(Some(entry.log_id), membership.clone());
            }
            _ => {}
        }
        false
    }

    /// Like an entry, a snapshot that is not ahead of this machine has no effect.
    pub fn install_snapshot(&mut self, snapshot: Self) {
        if snapshot.meta.last_log_id > self.meta.last_log_id {
            *self = snapshot;
        }
    }

    fn set_map(&mut self, map: Arc<ClusterMap>) {
        let next_ids = map.nodes.iter().map(|node| node.id.0.saturating_add(1));
        self.next_node_id = next_ids.fold(self.next_node_id, u32::max);
        self.map = map;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedState", into = "EncodedState")]
pub struct State {
    pub vote: Vote,
    pub last_purged: Option<LogId>,
    pub entries: Vec<Entry>,
    pub machine: Machine,
}

impl State {
    /// Returns the state of a group of `voters` whose only entry, at `term` and `index`, is
    /// applied. Equal arguments give equal states on all nodes.
    pub fn build(map: Arc<ClusterMap>, voters: BTreeSet<NodeId>, term: u64, index: u64) -> Self {
        let node_id = *voters.first().expect("a group has a voter");
        let log_id = Some(LogId::new(LeaderIdOf::<Types> { term, node_id }, index));
        let membership = Membership::new_with_defaults(vec![voters], []);
        let last_membership = StoredMembershipOf::<Types>::new(log_id, membership);
        let meta = SnapshotMetaOf::<Types> { last_log_id: log_id, last_membership };
        let mut machine = Machine { meta, map: map.clone(), next_node_id: 0 };
        machine.set_map(map);
        let vote = Vote::new_committed(term, node_id);
        Self { vote, last_purged: log_id, entries: Vec::new(), machine }
    }

    pub fn get_last_applied(&self) -> Option<LogId> {
        self.machine.meta.last_log_id
    }

    /// Returns the rank of the log in an election.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).max(self.get_last_applied())
    }

    /// Iterates over the memberships in the entries after `log_id`.
    pub fn iter_memberships_after(
        &self,
        log_id: Option<LogId>,
    ) -> impl Iterator<Item = &Membership> {
        self.entries.iter().filter_map(move |entry| match &entry.payload {
            EntryPayload::Membership(membership) if Some(entry.log_id) > log_id => Some(membership),
            _ => None,
        })
    }

    /// Returns the newest membership, which need not be committed.
    pub fn get_effective_membership(&self) -> &Membership {
        let applied = self.machine.meta.last_membership.membership();
        self.iter_memberships_after(self.get_last_applied()).last().unwrap_or(applied)
    }

    /// Returns the last map of the log, if that is `committed` or descends from it. A higher version
    /// does not show that: another leader may have replaced the entries that are not applied.
    pub fn find_last_map_after(&self, committed: &ClusterMap) -> Option<Arc<ClusterMap>> {
        let mut machine = self.machine.clone();
        let mut has_committed =
            machine.map.version > committed.version || *machine.map == *committed;
        for entry in &self.entries {
            has_committed |= machine.apply_entry(entry) && *machine.map == *committed;
        }
        has_committed.then_some(machine.map)
    }

    /// Returns the state machine after every entry, committed or not.
    pub fn build_last_machine(&self) -> Machine {
        let mut machine = self.machine.clone();
        for entry in &self.entries {
            machine.apply_entry(entry);
        }
        machine
    }
}
