//! The initial states and the bounds of the identity check.

use std::sync::Arc;

use pagegate_protocol::founding::FoundingKind;
use pagegate_protocol::{ClusterId, ClusterMap, Generation, Head, ShardHistory};
use pagegate_replication::replica::{LogChange, ShardRecord};

use super::disk::{Disk, FIRST_MAP, SHARD};
use super::{IdentityModel, State, build_start_record};

/// The most actions of each kind in one execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct IdentityBudget {
    /// From five on, all three nodes can return to old or empty disks, which nothing reveals.
    pub swap_count: u8,
    pub run_count: u8,
    /// The runs that end within a start.
    pub power_loss_count: u8,
    /// The attempts of the scenario's founding command.
    pub command_count: u8,
    /// The attempts of `accept-loss`.
    pub acceptance_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdentityScenario {
    /// All six disks are empty.
    Create,
    /// The mounted disks are of an earlier release, and nodes 0 and 1 have a commit. The other disks
    /// of nodes 1 and 2 are of two other foundings, with logs of a higher rank. The first has the same marker.
    Upgrade,
    /// The same with the disks of release 0.1.0, which have neither markers nor nonces.
    UpgradeOfFormat1,
    /// The mounted disks are copies. The others have later commits.
    Restore,
    /// A running cluster, in which nodes 0 and 1 have a commit of a high rank.
    AcceptLoss,
    /// The same cluster without an operator, and with power losses.
    MissingMounts,
}

impl IdentityScenario {
    pub const ALL: [Self; 6] = [
        Self::Create,
        Self::Upgrade,
        Self::UpgradeOfFormat1,
        Self::Restore,
        Self::AcceptLoss,
        Self::MissingMounts,
    ];

    /// Returns the bounds of the tests, or with `is_large` those of a longer run.
    pub fn get_budget(self, is_large: bool) -> IdentityBudget {
        let (swap_count, run_count, power_loss_count, command_count, acceptance_count) =
            match (self, is_large) {
                (Self::Create, false) => (3, 2, 0, 2, 0),
                (Self::Create, true) => (4, 3, 1, 2, 0),
                (Self::Upgrade | Self::UpgradeOfFormat1, false) => (2, 2, 1, 2, 0),
                (Self::Upgrade | Self::UpgradeOfFormat1, true) => (3, 3, 1, 2, 0),
                (Self::Restore, false) => (1, 3, 1, 2, 0),
                (Self::Restore, true) => (1, 3, 1, 2, 1),
                (Self::AcceptLoss, false) => (4, 3, 0, 0, 2),
                (Self::AcceptLoss, true) => (4, 3, 1, 0, 1),
                (Self::MissingMounts, false) => (4, 3, 1, 0, 0),
                (Self::MissingMounts, true) => (4, 4, 2, 0, 0),
            };
        IdentityBudget { swap_count, run_count, power_loss_count, command_count, acceptance_count }
    }

    pub(super) fn build_initial_state(self) -> (State, Option<FoundingKind>) {
        match self {
            Self::Create => (State::default(), Some(FoundingKind::Create)),
            Self::Upgrade | Self::UpgradeOfFormat1 => {
                let build_disk = |loss_marker, nonce| match self {
                    Self::Upgrade => build_old_disk(loss_marker, nonce),
                    _ => build_old_disk(0, 0),
                };
                let mut state = State {
                    mounted: std::array::from_fn(|_| build_disk(7, 100)),
                    ..State::default()
                };
                state.confirmed = Some(append_commit(&mut state.mounted[..2], 1).position);
                (state.unmounted[1], state.unmounted[2]) = (build_disk(7, 200), build_disk(9, 300));
                append_commit(&mut state.unmounted[1..2], 5);
                append_commit(&mut state.unmounted[2..], 6);
                (state, Some(FoundingKind::Upgrade))
            }
            Self::Restore => {
                let mut state = start_cluster();
                state.confirmed = Some(append_commit(&mut state.mounted, 1).position);
                state.unmounted = state.mounted.clone();
                append_commit(&mut state.unmounted, 5);
                // The operator declares the restore with the copies mounted, and swaps one afterwards.
                (State { is_host_stopped: true, ..state }, Some(FoundingKind::Restore))
            }
            Self::AcceptLoss | Self::MissingMounts => {
                let mut state = start_cluster();
                state.confirmed = Some(append_commit(&mut state.mounted[..2], 5).position);
                (state, None)
            }
        }
    }
}

fn build_old_disk(loss_marker: u32, nonce: u64) -> Disk {
    let mut record = ShardRecord::new_founder(*FIRST_MAP.get_config(SHARD));
    record.history = Some(ShardHistory::from_loss_marker(loss_marker));
    record.incarnations.slots[..3].fill(1);
    record.nonces[..3].fill(nonce);
    Disk { map: Some(FIRST_MAP.clone()), record: Some(record), ..Disk::default() }
}

/// Appends one record with the scheduler `epoch` to `disks`, whose logs are equal.
fn append_commit(disks: &mut [Disk], epoch: u64) -> Head {
    let generation = Generation { epoch, counter: 1, nonce: epoch << 32 };
    let record = build_start_record(generation, disks[0].log.get_head(), 0);
    for disk in disks {
        disk.log.apply(LogChange::Append { record: record.clone(), durable_index: 0 });
    }
    record.get_head()
}

/// Returns a new cluster whose nodes have started once.
fn start_cluster() -> State {
    let cluster_id = Some(ClusterId([0; 16]));
    let map = Arc::new(ClusterMap { cluster_id, ..ClusterMap::clone(&FIRST_MAP) });
    let disk = Disk { map: Some(map.clone()), ..Disk::default() };
    let mounted = std::array::from_fn(|_| disk.clone());
    let mut state =
        State { mounted, committed: Some(map), host_id: cluster_id, ..State::default() };
    state.budget.run_count = u8::MAX;
    let model = IdentityModel { initial: State::default(), founding_kind: None, mutation: None };
    model.run_nodes(&mut state, None, None);
    state
}
