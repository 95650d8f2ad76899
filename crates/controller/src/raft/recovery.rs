//! Decides when a node that has just started may take part in Raft, and with which state.
//!
//! Its disk may be old or empty, so it may have forgotten a vote or an entry that it acknowledged.
//! The sender of each of those was a member, and made it durable before sending it. So the node
//! collects the state of **every** other member, and continues from the highest vote and the log of
//! the highest rank. This also covers an acknowledgement that is still in flight, which a quorum
//! of the others would not.
//!
//! The members are those of the newest applied membership and of each later one in the best log.
//! A stale view corrects itself, because one of the members that it names holds its successor.
//! A node that a majority shows to be no member has promised nothing that still counts, since a
//! voter is first committed as a learner.
//!
//! That fails if the recovering node and the voters without a state are a quorum, as a sole voter
//! is. The successor of the view can then be on any node, so every node of the map must report.
//!
//! No node builds a first state: the command that founds the cluster gives one to each voter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagegate_protocol::{ClusterMap, NodeId};
use serde::{Deserialize, Serialize};

use super::Membership;
use super::file::StateFile;
use super::incarnations::Incarnations;
use super::state::State;
use crate::message::{WaitReason, format_nodes};

/// Puts a group that an operator restarts ahead of whatever unreachable members hold: its term, its
/// log index and the version of its map.
pub const RESET_DISTANCE: u64 = 1 << 20;
/// The same for the epoch of each shard. A shard's epochs advance only with its members' help.
pub const RESET_EPOCH_DISTANCE: u32 = 1 << 10;

/// What one node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub file: StateFile,
    /// The map that the node serves, which is always a committed one.
    pub map: Arc<ClusterMap>,
}

/// The reports that were collected since this process started, including its own.
pub struct Reports(pub BTreeMap<NodeId, Report>);

impl Reports {
    fn iter_states(&self) -> impl Iterator<Item = &State> {
        self.0.values().filter_map(|report| report.file.state.as_deref())
    }

    pub fn merge_incarnations(&self) -> Incarnations {
        let mut merged = Incarnations::default();
        self.0.values().for_each(|report| merged.merge(&report.file.incarnations));
        merged
    }

    fn get_best_state(&self) -> Option<&State> {
        self.iter_states().max_by_key(|state| (state.get_last_log_id(), state.get_last_applied()))
    }

    /// Returns the newest map that a node serves or has applied. It is committed.
    pub fn get_newest_map(&self) -> &Arc<ClusterMap> {
        let applied = self.iter_states().map(|state| &state.machine.map);
        let maps = self.0.values().map(|report| &report.map).chain(applied);
        maps.max_by_key(|map| map.version).expect("a node has its own report")
    }

    /// Returns the newest applied membership, and the later ones in the best log.
    fn get_memberships(&self) -> Vec<&Membership> {
        let newest = self.iter_states().max_by_key(|state| state.get_last_applied());
        let Some((newest, best)) = newest.zip(self.get_best_state()) else { return Vec::new() };
        let later = best.iter_memberships_after(newest.get_last_applied());
        std::iter::once(newest.machine.meta.last_membership.membership()).chain(later).collect()
    }

    /// Returns the voters and learners.
    pub fn get_members(&self) -> BTreeSet<NodeId> {
        self.get_memberships().iter().flat_map(|each| each.nodes()).map(|(id, _)| *id).collect()
    }

    fn has_initial_log(&self) -> bool {
        self.get_best_state().and_then(State::get_last_log_id).is_some_and(|it| it.index == 0)
    }

    /// Returns whether `own_id` and the nodes that report no state could have committed an entry
    /// that no other member holds.
    pub fn may_lack_quorum_log(&self, own_id: NodeId) -> bool {
        let may_have_lost_log = |id: &&NodeId| {
            **id == own_id || self.0.get(id).is_some_and(|report| report.file.state.is_none())
        };
        let is_quorum =
            |ids: &BTreeSet<NodeId>| 2 * ids.iter().filter(may_have_lost_log).count() > ids.len();
        !self.has_initial_log()
            && self.get_memberships().iter().any(|it| it.get_joint_config().iter().all(is_quorum))
    }

    fn has_majority(&self, ids: &BTreeSet<NodeId>) -> bool {
        2 * ids.iter().filter(|id| self.0.contains_key(id)).count() > ids.len()
    }

    pub fn has_voter_majority(&self) -> bool {
        let memberships = self.get_memberships();
        let mut voter_sets = memberships.iter().flat_map(|each| each.get_joint_config());
        voter_sets.all(|voters| self.has_majority(voters))
    }

    fn build_wait_reason(&self, ids: BTreeSet<NodeId>) -> WaitReason {
        WaitReason::Peers(ids.into_iter().filter(|id| !self.0.contains_key(id)).collect())
    }

    /// Returns the state with which `own_id` may join. `is_intact` is an operator's assertion that
    /// its disk lost nothing.
    pub fn merge_states(&self, own_id: NodeId, is_intact: bool) -> Result<State, WaitReason> {
        let newest_map = self.get_newest_map();
        let all_nodes: BTreeSet<_> = newest_map.nodes.iter().map(|node| node.id).collect();
        let Some(best) = self.get_best_state() else {
            // A voter that missed the publication of the first map gets its state from a peer.
            let has_every_report = all_nodes.iter().all(|id| self.0.contains_key(id));
            return Err(match newest_map.version > 1 || has_every_report {
                true => WaitReason::LostLog { log_version: 0, served_version: newest_map.version },
                false => self.build_wait_reason(all_nodes),
            });
        };
        let mut members = self.get_members();
        if self.may_lack_quorum_log(own_id) {
            members.extend(&all_nodes);
        }
        let has_enough_reports = if members.contains(&own_id) && !is_intact {
            members.iter().all(|id| self.0.contains_key(id))
        } else {
            self.has_voter_majority()
        };
        if !has_enough_reports {
            return Err(self.build_wait_reason(members));
        }
        // The remaining checks detect the loss of every voter's disk.
        if self.has_initial_log() && !self.has_majority(&all_nodes) {
            return Err(self.build_wait_reason(all_nodes));
        }
        if best.find_last_map_after(newest_map).is_none() {
            let log_version = best.machine.map.version;
            return Err(WaitReason::LostLog { log_version, served_version: newest_map.version });
        }
        let votes = self.iter_states().map(|state| state.vote);
        let vote = votes.max_by_key(|vote| (vote.leader_id, vote.committed)).unwrap_or(best.vote);
        Ok(State { vote, ..best.clone() })
    }

    /// Returns the state of a new group whose only voter is `own_id`, with the newest committed map
    /// that any node reported. Refuses if the existing group can still work.
    ///
    /// It keeps a later entry of the best log, which a lost leader may have acknowledged, only if that
    /// descends from the committed map.
    ///
    /// A node that has not reported may hold a newer map, so the operator must name it in `lost_ids`.
    /// The new map outranks such a map in its version and in every epoch. No two configurations then
    /// share an epoch, and a process that holds the older history adopts the new one.
    pub fn build_reset_state(&self, own_id: NodeId, lost_ids: &[NodeId]) -> Result<State, String> {
        let last_machine = self.get_best_state().map(State::build_last_machine);
        let committed = self.get_newest_map();
        let last_map = self.get_best_state().and_then(|best| best.find_last_map_after(committed));
        // Voters that may lack a quorum's log wait for every node, so a lost one blocks them.
        let is_blocked = !lost_ids.is_empty() && self.may_lack_quorum_log(own_id);
        if last_map.is_some() && self.has_voter_majority() && !is_blocked {
            return Err("a majority of the controller's voters is reachable".to_owned());
        }
        let mut map = last_map.unwrap_or_else(|| committed.clone());
        if map.version == 0 || map.get_node(own_id).is_none() {
            return Err(format!("node {own_id} is not in a committed cluster map"));
        }
        let ids: BTreeSet<_> = map.nodes.iter().chain(&committed.nodes).map(|it| it.id).collect();
        let missing_ids: Vec<_> = ids.into_iter().filter(|id| !self.0.contains_key(id)).collect();
        if !missing_ids.iter().all(|id| lost_ids.contains(id)) {
            let names: Vec<_> = missing_ids.iter().map(NodeId::to_string).collect();
            return Err(format!(
                "{} did not answer, and may hold a newer cluster map; start every node that can \
                 run, and name those that never will: `pagegate cluster reset-controller --lost {}`",
                format_nodes(&missing_ids),
                names.join(",")
            ));
        }
        let next_map = Arc::make_mut(&mut map);
        next_map.version += RESET_DISTANCE;
        next_map.shards.iter_mut().for_each(|config| config.epoch += RESET_EPOCH_DISTANCE);
        let term = self.iter_states().map(|state| state.vote.leader_id.term).max().unwrap_or(0);
        let log_ids = self.iter_states().filter_map(State::get_last_log_id);
        let index = log_ids.map(|log_id| log_id.index).max().unwrap_or(0);
        let mut state =
            State::build(map, [own_id].into(), term + RESET_DISTANCE, index + RESET_DISTANCE);
        let next_node_id = last_machine.map_or(0, |machine| machine.next_node_id);
        state.machine.next_node_id = state.machine.next_node_id.max(next_node_id);
        Ok(state)
    }
}
