//! The durable state of one member of a shard, apart from its logs.

use std::cmp::Ordering;

use pagegate_protocol::{Incarnations, ProcessNonces, SLOT_COUNT, ShardConfig};
use serde::{Deserialize, Serialize};

/// What a member stores about its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedRecord", into = "EncodedRecord")]
pub struct ShardRecord {
    /// The configuration to whose slots `incarnations` and `nonces` refer.
    pub config: ShardConfig,
    pub incarnations: Incarnations,
    pub nonces: ProcessNonces,
    /// Set when a rollback or damage is detected at a restart, until every log has caught up.
    pub has_lost_state: bool,
    /// Raised when an operator accepts a loss. The members converge on the highest value.
    pub loss_marker: u32,
}

impl ShardRecord {
    pub(super) fn new(config: ShardConfig) -> Self {
        Self {
            config,
            incarnations: Incarnations { config_epoch: config.epoch, slots: [0; SLOT_COUNT] },
            nonces: [0; SLOT_COUNT],
            has_lost_state: false,
            loss_marker: 0,
        }
    }

    pub(super) fn convert(self, config: ShardConfig) -> Self {
        Self {
            config,
            incarnations: self.incarnations.convert(&self.config, &config),
            nonces: self.config.convert_slots(self.nonces, &config),
            ..self
        }
    }

    /// Raises the incarnation of every slot but `own_slot` to that which a peer knows. If two
    /// processes have announced the same number, it then belongs to neither.
    pub(super) fn merge_incarnations(
        &mut self,
        own_slot: usize,
        incarnations: Incarnations,
        nonces: ProcessNonces,
    ) {
        assert_eq!(self.incarnations.config_epoch, incarnations.config_epoch);
        for slot in (0..SLOT_COUNT).filter(|slot| *slot != own_slot) {
            match incarnations.slots[slot].cmp(&self.incarnations.slots[slot]) {
                Ordering::Greater => {
                    self.set_incarnation(slot, incarnations.slots[slot], nonces[slot])
                }
                Ordering::Equal if nonces[slot] != self.nonces[slot] => self.nonces[slot] = 0,
                _ => {}
            }
        }
    }

    pub(super) fn set_incarnation(&mut self, slot: usize, number: u32, nonce: u64) {
        (self.incarnations.slots[slot], self.nonces[slot]) = (number, nonce);
    }
}

/// A [`ShardRecord`] on disk, in every format version.
#[derive(Serialize, Deserialize)]
struct EncodedRecord {
    config: ShardConfig,
    incarnations: Incarnations,
    state: EncodedState,
}

/// Format 1 has the boolean `has_lost_state` here, which decodes as one of the first two variants.
#[derive(Serialize, Deserialize)]
enum EncodedState {
    Version1Intact,
    Version1Lost,
    Version2 { has_lost_state: bool, nonces: ProcessNonces, loss_marker: u32 },
}

impl From<ShardRecord> for EncodedRecord {
    fn from(record: ShardRecord) -> Self {
        let ShardRecord { config, incarnations, nonces, has_lost_state, loss_marker } = record;
        let state = EncodedState::Version2 { has_lost_state, nonces, loss_marker };
        Self { config, incarnations, state }
    }
}

impl From<EncodedRecord> for ShardRecord {
    fn from(EncodedRecord { config, incarnations, state }: EncodedRecord) -> Self {
        let record = Self { incarnations, ..Self::new(config) };
        match state {
            EncodedState::Version1Intact => record,
            EncodedState::Version1Lost => Self { has_lost_state: true, ..record },
            EncodedState::Version2 { has_lost_state, nonces, loss_marker } => {
                Self { has_lost_state, nonces, loss_marker, ..record }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{NodeId, Replacement, ReplacementPhase, codec};

    use super::*;

    #[test]
    fn format_1_record_of_a_joint_shard_decodes() {
        // Epoch 5, members 1 to 3 since epoch 1, node 4 replaces node 3, incarnations 6 to 9, lost.
        let bytes = [5, 1, 2, 3, 1, 1, 1, 1, 3, 4, 5, 6, 7, 8, 9, 1];
        let record: ShardRecord = codec::decode_next(&mut &bytes[..]).unwrap();
        let (leaving, joining, phase) = (NodeId(3), NodeId(4), ReplacementPhase::Joint);
        let expected = Replacement { leaving, joining, join_epoch: 5, phase };
        assert_eq!(record.config.replacement, Some(expected));
        assert_eq!((record.incarnations.slots, record.has_lost_state), ([6, 7, 8, 9], true));

        let record = ShardRecord { nonces: [1, 2, 3, u64::MAX], loss_marker: 10, ..record };
        assert_eq!(codec::decode_next(&mut &codec::encode(&record)[..]), Ok(record));
    }
}
