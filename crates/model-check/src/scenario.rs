//! The bounds of one check.

use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_replication::client::{ClientOptions, OpenMode};

use crate::model::{Cluster, State};
use crate::process::{Address, COPY_ADDRESS};
use crate::setup::SetupStep;

/// The most faults and timeouts of one execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Restarts on an intact disk. Any number of them may overlap.
    pub restart_count: u8,
    /// Restarts on an empty disk, the disk of the initial state or a backup. Another node's
    /// rollback is allowed as soon as the previous node votes again.
    pub rollback_count: u8,
    /// Copies of a disk, taken in any state, for a later rollback. One copy is kept.
    pub backup_count: u8,
    /// Calls of `Replica::capture_log`, whose checkpoint is written or not.
    pub capture_count: u8,
    /// Calls of `Replica::report_damage`.
    pub page_damage_count: u8,
    /// Clock advances. Between them time is frozen, and a node may tick any number of times.
    pub host_timeout_count: u8,
    pub node_timeout_count: u8,
    /// Connections from a host or a node that go down and come up again.
    pub reconnect_count: u8,
    /// Messages that are delivered and also stay in the network.
    pub duplicate_count: u8,
    /// Replacements that end with the old members.
    pub abort_count: u8,
}

/// What one host may do, the setup included. It opens the database once, and exits when it has
/// the results of all its calls.
#[derive(Clone, Copy, Debug)]
pub struct HostPlan {
    pub mode: OpenMode,
    pub counter_hint: u64,
    /// The nodes that its requests can reach after the setup.
    pub nodes: &'static [Address],
    /// The generations that the open may try after its first; at most 2.
    pub retry_count: u64,
    pub commit_count: u8,
    /// Whether it may read all pages, once.
    pub can_read: bool,
    /// The only node that it considers responsive, to which its read therefore goes first.
    pub preferred_node: Option<Address>,
    pub can_close: bool,
    /// Whether it may adopt maps.
    pub can_adopt_maps: bool,
}

/// A `sometimes` property.
#[derive(Clone, Copy, Debug)]
pub struct Goal {
    pub name: &'static str,
    pub condition: fn(&Cluster, &State) -> bool,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub budget: Budget,
    /// Whether each message between a host and a node may arrive any number of times. Without
    /// restarts that is also the smaller search, as states do not differ in what was consumed.
    pub has_unlimited_duplicates: bool,
    /// The nodes that may restart, fold, time out or report damage.
    pub faulty_nodes: &'static [Address],
    /// The leaving and the joining node of each replacement, the setup included.
    pub replacements: &'static [[Address; 2]],
    /// Whether a node that has left may tick, which leads to the deletion of its log.
    pub may_delete_retired_logs: bool,
    /// The node of which a second process runs at address 3. Each request for that node goes to both
    /// processes, as far as its sender's plan allows.
    pub copied_node: Option<Address>,
    /// Announcements of a higher incarnation are lost. Two processes of one node can otherwise
    /// exceed each other without end.
    pub max_incarnation: u32,
    /// The credit of a request for copies. With 1, each request gets one page or one record.
    pub copy_request_bytes: u64,
    /// The most logs in one message. With 1, a summary begins with digests alone.
    pub page_length: usize,
    pub hosts: Vec<HostPlan>,
    pub(crate) setup: Vec<SetupStep>,
    pub(crate) goals: Vec<Goal>,
    pub(crate) client_options: ClientOptions,
    /// The time that one host timeout adds.
    pub(crate) host_clock_step: Duration,
}

impl Scenario {
    /// Node 3 exists only if the members change.
    pub(crate) fn count_nodes(&self) -> usize {
        3 + usize::from(!self.replacements.is_empty())
    }

    pub(crate) fn count_node_processes(&self) -> usize {
        self.count_nodes() + usize::from(self.copied_node.is_some())
    }

    pub(crate) fn get_node_id(&self, address: Address) -> NodeId {
        NodeId(self.copied_node.filter(|_| address == COPY_ADDRESS).unwrap_or(address) as u32)
    }
}
