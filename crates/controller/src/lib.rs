//! The controller, which runs inside the storage nodes and decides the next cluster map.
//!
//! Three or five nodes in distinct zones replicate the map with Raft. Their leader polls every
//! node, asks the [`planner`] for the next map, commits it and sends it to all nodes. No request
//! for a database involves the controller, and no failure of it stops its node.
#![forbid(unsafe_code)]

mod connections;
mod founding;
mod health;
mod leader;
mod member;
mod member_recovery;
pub mod message;
mod operator;
mod options;
mod peers;
pub mod planner;
mod processes;
mod raft;
#[cfg(test)]
mod simulation_tests;
mod voters;

use std::io;
use std::sync::Arc;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId};

pub use connections::{CallError, call_controller};
pub use founding::{answer_in_standby, encode_first_state_file, read_next_node_id};
pub use member::{Controller, ControllerSetup};
pub use options::ControllerOptions;
pub use raft::file::FormatError;

/// The storage node that a [`Controller`] runs in.
pub trait LocalNode: Send + Sync {
    fn get_map(&self) -> Arc<ClusterMap>;
    /// Adopts `map`, which is committed, unless the node has a newer one.
    fn install_map(&self, map: Arc<ClusterMap>);
    fn get_status(&self) -> NodeStatus;
    /// Returns whether an injected fault separates this node from `peer`.
    fn is_partitioned(&self, peer: NodeId) -> bool;
    /// Replaces the controller's state file atomically and durably. It may block.
    fn write_state_file(&self, bytes: &[u8]) -> io::Result<()>;
}
