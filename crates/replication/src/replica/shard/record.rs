//! The durable state of one member of a shard, apart from its logs.

use std::cmp::Ordering;

use pagegate_protocol::{
    Incarnations, MemberState, ProcessNonces, SLOT_COUNT, ShardConfig, ShardHistory,
};
use serde::{Deserialize, Serialize};

/// A disk that has forgotten one of its processes counts as an old one if both peers know that
/// process, which is safe.
const MAX_EARLIER_NONCE_COUNT: usize = 16;

/// The token of a history that an operator has proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingHistory {
    pub token: u64,
    /// Whether the node had lost state by then, and has lost none since.
    pub is_given_up: bool,
}

/// What a member stores about its shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedRecord", into = "EncodedRecord")]
pub struct ShardRecord {
    /// The configuration to whose slots and history `incarnations` and `nonces` refer.
    pub config: ShardConfig,
    pub incarnations: Incarnations,
    pub nonces: ProcessNonces,
    /// The earlier processes on this disk that took the number of its own incarnation, oldest first.
    pub earlier_nonces: Vec<u64>,
    /// The history of the node's logs. `None` if they are of an earlier membership.
    pub history: Option<ShardHistory>,
    /// The node's state in `history`.
    pub state: MemberState,
    /// Oldest first. Any of them may still be committed, so a later one replaces none.
    pub pending_histories: Vec<PendingHistory>,
}

impl ShardRecord {
    /// Returns the record of a node that has no trace of this membership.
    pub fn new(config: ShardConfig) -> Self {
        Self {
            config,
            incarnations: Incarnations { config_epoch: config.epoch, slots: [0; SLOT_COUNT] },
            nonces: [0; SLOT_COUNT],
            earlier_nonces: Vec::new(),
            history: None,
            state: MemberState::Lost,
            pending_histories: Vec::new(),
        }
    }

    /// Returns the record of a node that holds the token of a new cluster.
    pub fn new_founder(config: ShardConfig) -> Self {
        Self { history: Some(config.history), state: MemberState::Intact, ..Self::new(config) }
    }

    pub fn is_in_current_history(&self) -> bool {
        self.history.is_some_and(|history| history.token == self.config.history.token)
    }

    /// Returns the node's state in the history of `config`.
    pub fn get_state(&self) -> MemberState {
        if self.is_in_current_history() { self.state } else { MemberState::Lost }
    }

    pub(in crate::replica) fn convert(&self, config: ShardConfig) -> Self {
        let mut record = Self { config, ..self.clone() };
        // The numbers of another history are no evidence of a rollback, so each begins at 0.
        if record.is_in_current_history() || config.history.token == self.config.history.token {
            record.incarnations = self.incarnations.convert(&self.config, &config);
            record.nonces = self.config.convert_slots(self.nonces, &config);
        } else {
            let Self { incarnations, nonces, .. } = Self::new(config);
            (record.incarnations, record.nonces) = (incarnations, nonces);
            record.earlier_nonces.clear();
        }
        if record.is_in_current_history() {
            record.history = Some(config.history);
        }
        record
    }

    /// Raises the incarnation of every slot but `own_slot` to that which a peer knows. Each report
    /// begins with its sender's slot. If two processes have announced the same number, it then belongs
    /// to neither.
    ///
    /// A sender's own number may be unannounced, so it changes no nonce that another node knows for
    /// that number. That nonce is the evidence that the sender's disk is an old one.
    pub(super) fn merge_incarnations(
        &mut self,
        own_slot: usize,
        reports: &[(usize, Incarnations, ProcessNonces)],
    ) {
        for (sender, incarnations, nonces) in reports {
            assert_eq!(self.incarnations.config_epoch, incarnations.config_epoch);
            for slot in (0..SLOT_COUNT).filter(|slot| *slot != own_slot && slot != sender) {
                match incarnations.slots[slot].cmp(&self.incarnations.slots[slot]) {
                    Ordering::Greater => {
                        self.set_incarnation(slot, incarnations.slots[slot], nonces[slot])
                    }
                    Ordering::Equal if nonces[slot] != self.nonces[slot] => self.nonces[slot] = 0,
                    _ => {}
                }
            }
        }
        for &(sender, incarnations, nonces) in reports {
            if incarnations.slots[sender] > self.incarnations.slots[sender] {
                self.set_incarnation(sender, incarnations.slots[sender], nonces[sender]);
            }
        }
    }

    /// Gives this node, which has `own_slot`, the incarnation `number` of the process `nonce`.
    pub(super) fn take_incarnation(&mut self, own_slot: usize, number: u32, nonce: u64) {
        if number != self.incarnations.slots[own_slot] {
            self.earlier_nonces.clear();
        } else if nonce != self.nonces[own_slot] {
            self.earlier_nonces.push(self.nonces[own_slot]);
            let excess_count = self.earlier_nonces.len().saturating_sub(MAX_EARLIER_NONCE_COUNT);
            self.earlier_nonces.drain(..excess_count);
        }
        self.set_incarnation(own_slot, number, nonce);
    }

    /// Returns whether the process `nonce` took the number of `own_slot` on this disk.
    pub(super) fn has_own_process(&self, own_slot: usize, nonce: u64) -> bool {
        self.nonces[own_slot] == nonce || self.earlier_nonces.contains(&nonce)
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
    Version3(ProcessNonces, Vec<u64>, Option<ShardHistory>, MemberState, Vec<PendingHistory>),
}

impl From<ShardRecord> for EncodedRecord {
    fn from(record: ShardRecord) -> Self {
        let ShardRecord {
            config,
            incarnations,
            nonces,
            earlier_nonces,
            history,
            state,
            pending_histories,
        } = record;
        let state =
            EncodedState::Version3(nonces, earlier_nonces, history, state, pending_histories);
        Self { config, incarnations, state }
    }
}

impl From<EncodedRecord> for ShardRecord {
    fn from(EncodedRecord { config, incarnations, state }: EncodedRecord) -> Self {
        let (has_lost_state, nonces, loss_marker) = match state {
            EncodedState::Version1Intact => (false, [0; SLOT_COUNT], 0),
            EncodedState::Version1Lost => (true, [0; SLOT_COUNT], 0),
            EncodedState::Version2 { has_lost_state, nonces, loss_marker } => {
                (has_lost_state, nonces, loss_marker)
            }
            EncodedState::Version3(nonces, earlier_nonces, history, state, pending_histories) => {
                return Self {
                    config,
                    incarnations,
                    nonces,
                    earlier_nonces,
                    history,
                    state,
                    pending_histories,
                };
            }
        };
        let history = Some(ShardHistory::from_loss_marker(loss_marker));
        let state = if has_lost_state { MemberState::Lost } else { MemberState::Intact };
        Self { incarnations, nonces, history, state, ..Self::new(config) }
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{NodeId, Replacement, ReplacementPhase, codec};

    use super::*;

    #[test]
    fn unannounced_number_of_an_old_disk_keeps_the_nonce_that_a_peer_knows() {
        // Epoch 5, members 1 to 3 since epoch 1, no replacement, incarnations 0, intact.
        let bytes = [5, 1, 2, 3, 1, 1, 1, 0, 5, 0, 0, 0, 0, 0];
        let empty: ShardRecord = codec::decode_next(&mut &bytes[..]).unwrap();
        let incarnations = Incarnations { config_epoch: 5, slots: [0, 2, 1, 0] };
        let (old_disk, peer) = ((1, incarnations, [0, 7, 5, 0]), (2, incarnations, [0, 8, 5, 0]));
        for reports in [[old_disk, peer], [peer, old_disk]] {
            let mut record = empty.clone();
            record.merge_incarnations(0, &reports);
            assert_eq!((record.incarnations, record.nonces), (incarnations, [0, 8, 5, 0]));

            record.merge_incarnations(0, &[old_disk]);
            assert_eq!(record.nonces[1], 8);
            record.merge_incarnations(0, &[(2, incarnations, old_disk.2)]);
            assert_eq!(record.nonces[1], 0);
        }
    }

    #[test]
    fn format_1_record_of_a_joint_shard_decodes() {
        // Epoch 5, members 1 to 3 since epoch 1, node 4 replaces node 3, incarnations 6 to 9, lost.
        let bytes = [5, 1, 2, 3, 1, 1, 1, 1, 3, 4, 5, 6, 7, 8, 9, 1];
        let record: ShardRecord = codec::decode_next(&mut &bytes[..]).unwrap();
        let (leaving, joining, phase) = (NodeId(3), NodeId(4), ReplacementPhase::Joint);
        let expected = Replacement { leaving, joining, join_epoch: 5, phase };
        assert_eq!(record.config.replacement, Some(expected));
        assert_eq!((record.incarnations.slots, record.state), ([6, 7, 8, 9], MemberState::Lost));

        let pending_histories = vec![PendingHistory { token: u64::MAX, is_given_up: true }];
        let (nonces, earlier_nonces) = ([1, 2, 3, u64::MAX], vec![4, 5]);
        let record = ShardRecord { nonces, earlier_nonces, pending_histories, ..record };
        assert_eq!(codec::decode_next(&mut &codec::encode(&record)[..]), Ok(record));
    }
}
