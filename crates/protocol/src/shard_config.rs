//! The members of one shard, and the replacement of one of them.

use serde::{Deserialize, Serialize};

use crate::{NodeId, ShardHistory};

/// The number of members of a shard. A member's index in the shard is its *slot*.
pub const REPLICA_COUNT: usize = 3;
/// The slot of the joining node during a replacement. Afterwards it has the leaving member's slot.
pub const JOINING_SLOT: usize = REPLICA_COUNT;
pub const SLOT_COUNT: usize = REPLICA_COUNT + 1;

/// The two configurations of a replacement, in their order. Each has an epoch of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementPhase {
    /// The joining node copies the shard. It is in no quorum, and no member's restart needs it.
    Learner,
    /// There is an old and a new set of members, and a quorum needs two nodes of each.
    Joint,
}

/// The exchange of one member for another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    pub leaving: NodeId,
    pub joining: NodeId,
    /// The first epoch of the replacement.
    pub join_epoch: u32,
    pub phase: ReplacementPhase,
}

/// The nodes of a shard in one configuration epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedConfig", into = "EncodedConfig")]
pub struct ShardConfig {
    /// Increases with each change. It starts at 1; no replica votes in epoch 0.
    pub epoch: u32,
    /// The members by slot; the old set during a replacement.
    pub members: [NodeId; REPLICA_COUNT],
    /// The epoch in which each member joined. A node that leaves and rejoins is a new member.
    pub join_epochs: [u32; REPLICA_COUNT],
    pub replacement: Option<Replacement>,
    pub history: ShardHistory,
}

impl ShardConfig {
    pub(crate) fn new(epoch: u32, members: [NodeId; REPLICA_COUNT]) -> Self {
        let (join_epochs, history) = ([epoch; REPLICA_COUNT], ShardHistory::default());
        Self { epoch, members, join_epochs, replacement: None, history }
    }

    /// Iterates over the members and then the joining node, which is the order of their slots.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.members.into_iter().chain(self.replacement.map(|replacement| replacement.joining))
    }

    pub fn find_slot(&self, node: NodeId) -> Option<usize> {
        self.iter_nodes().position(|member| member == node)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.find_slot(node).is_some()
    }

    pub fn get_leaving_slot(&self) -> Option<usize> {
        self.find_slot(self.replacement?.leaving)
    }

    pub fn is_joint(&self) -> bool {
        self.replacement.is_some_and(|replacement| replacement.phase == ReplacementPhase::Joint)
    }

    /// Returns the members after the replacement in progress, if there is one.
    pub fn get_final_members(&self) -> [NodeId; REPLICA_COUNT] {
        self.members.map(|member| match self.replacement {
            Some(replacement) if member == replacement.leaving => replacement.joining,
            _ => member,
        })
    }

    /// Iterates over the sets of which a quorum needs two nodes: the members and, while the
    /// configuration is joint, the final members.
    pub fn iter_member_sets(&self) -> impl Iterator<Item = [NodeId; REPLICA_COUNT]> + use<> {
        std::iter::once(self.members).chain(self.is_joint().then(|| self.get_final_members()))
    }

    /// Returns the epoch in which `node` joined, if it is a member or the joining node.
    pub fn get_join_epoch(&self, node: NodeId) -> Option<u32> {
        let join_epoch = self.join_epochs.get(self.find_slot(node)?).copied();
        join_epoch.or(self.replacement.map(|replacement| replacement.join_epoch))
    }

    /// Converts one value for each slot of this configuration to the slots of `to`. A node that has
    /// joined in between gets the default.
    pub fn convert_slots<T: Copy + Default>(
        &self,
        values: [T; SLOT_COUNT],
        to: &Self,
    ) -> [T; SLOT_COUNT] {
        let mut converted = [T::default(); SLOT_COUNT];
        for (value, node) in converted.iter_mut().zip(to.iter_nodes()) {
            if let Some(slot) = self.find_slot(node)
                && self.get_join_epoch(node) == to.get_join_epoch(node)
            {
                *value = values[slot];
            }
        }
        converted
    }
}

/// A [`ShardConfig`] on disk and on the wire, in every format version.
#[derive(Serialize, Deserialize)]
struct EncodedConfig {
    epoch: u32,
    members: [NodeId; REPLICA_COUNT],
    join_epochs: [u32; REPLICA_COUNT],
    extension: EncodedExtension,
}

#[derive(Serialize, Deserialize)]
enum EncodedExtension {
    /// No replacement, in the first history.
    None,
    /// A joint configuration that no learner epoch preceded.
    Version1 {
        leaving: NodeId,
        joining: NodeId,
    },
    Version2(Replacement),
    Version3(Option<Replacement>, ShardHistory),
}

impl From<ShardConfig> for EncodedConfig {
    fn from(
        ShardConfig { epoch, members, join_epochs, replacement, history }: ShardConfig,
    ) -> Self {
        let extension = match history == ShardHistory::default() {
            true => replacement.map_or(EncodedExtension::None, EncodedExtension::Version2),
            false => EncodedExtension::Version3(replacement, history),
        };
        Self { epoch, members, join_epochs, extension }
    }
}

impl From<EncodedConfig> for ShardConfig {
    fn from(EncodedConfig { epoch, members, join_epochs, extension }: EncodedConfig) -> Self {
        let (replacement, history) = match extension {
            EncodedExtension::None => (None, ShardHistory::default()),
            EncodedExtension::Version1 { leaving, joining } => {
                let phase = ReplacementPhase::Joint;
                let replacement = Replacement { leaving, joining, join_epoch: epoch, phase };
                (Some(replacement), ShardHistory::default())
            }
            EncodedExtension::Version2(replacement) => (Some(replacement), ShardHistory::default()),
            EncodedExtension::Version3(replacement, history) => (replacement, history),
        };
        Self { epoch, members, join_epochs, replacement, history }
    }
}

/// For each slot, the nonce of the process that announced the highest known incarnation. It is 0 if
/// that process is unknown, or if two processes announced the same number.
pub type ProcessNonces = [u64; SLOT_COUNT];

/// The stamp of a vote: the voter's configuration epoch, and the highest incarnation that it knows
/// for each slot of that configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnations {
    pub config_epoch: u32,
    pub slots: [u32; SLOT_COUNT],
}

impl Incarnations {
    /// Raises each slot to the maximum of `self` and `other`, which has the same `config_epoch`.
    pub fn merge(&mut self, other: Self) {
        debug_assert_eq!(self.config_epoch, other.config_epoch);
        for (own, other) in self.slots.iter_mut().zip(other.slots) {
            *own = other.max(*own);
        }
    }

    /// Converts incarnations of configuration `from` to the slots of `to`. A node that has joined
    /// in between starts at 0.
    pub fn convert(self, from: &ShardConfig, to: &ShardConfig) -> Self {
        Self { config_epoch: to.epoch, slots: from.convert_slots(self.slots, to) }
    }
}
