//! Names the process behind each Raft message.
//!
//! Two processes of one node, such as a machine and its running copy, would be two voters with one
//! id. So each recovery takes a new incarnation, which every other member fsyncs before it reports
//! its state. A member ignores the requests and the responses of a lower incarnation, and a process
//! that learns of a higher one for its own node stops Raft and recovers again.

use std::collections::BTreeMap;

use pagegate_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// One recovery of one process. The field order is the comparison order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation {
    pub number: u64,
    pub process_nonce: u64,
}

/// The highest incarnation that a node knows of each node.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    pub fn from_entry(id: NodeId, incarnation: Incarnation) -> Self {
        Self(BTreeMap::from([(id, incarnation)]))
    }

    pub fn get(&self, id: NodeId) -> Incarnation {
        self.0.get(&id).copied().unwrap_or_default()
    }

    /// Returns an incarnation of `process_nonce` above every known one of node `id`.
    pub fn build_next(&self, id: NodeId, process_nonce: u64) -> Incarnation {
        Incarnation { number: self.get(id).number.saturating_add(1), process_nonce }
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(id, incarnation)| self.get(*id) >= *incarnation)
    }

    pub fn merge(&mut self, other: &Self) {
        for (id, incarnation) in &other.0 {
            self.0.insert(*id, self.get(*id).max(*incarnation));
        }
    }
}

/// Accompanies each Raft request and response. `known` reaches the members that join later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub sender: Incarnation,
    pub known: Incarnations,
}

impl Stamp {
    /// Returns whether `known` has no higher incarnation of node `id`, which made this stamp.
    pub fn is_current(&self, id: NodeId, known: &Incarnations) -> bool {
        self.sender >= known.get(id)
    }
}
