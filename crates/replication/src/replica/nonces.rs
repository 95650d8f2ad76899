//! Orders the processes of one data directory by their nonces.
//!
//! A start uses an incarnation number again if no peer has learned it, so the number alone does not
//! tell an old copy of a disk from the disk of another history. Each process therefore adds a random
//! increment to the highest nonce of its predecessors. The nonces of different directories, and
//! those of release `f4ccd7a`, are independent, and appear ordered with a probability of 2^-20.

use super::Replica;

const MAX_INCREMENT: u64 = 1 << 40;
/// Covers at least 16 starts.
const MAX_DISTANCE: u64 = 16 * MAX_INCREMENT;

/// Returns whether the process with `nonce` started on the directory of that with `earlier_nonce`, and
/// after it. Of two processes that started on copies of one state, either may count as the later one.
pub(super) fn is_later_process(nonce: u64, earlier_nonce: u64) -> bool {
    earlier_nonce != 0
        && nonce.checked_sub(earlier_nonce).is_some_and(|it| (1..=MAX_DISTANCE).contains(&it))
}

impl Replica {
    /// Derives this process's nonce from those on the disk. The caller invokes it once, after it has
    /// restored the state and before the replica sends a message.
    pub fn derive_process_nonce(&mut self) {
        let nonces = self.shards.values().map(|shard| shard.record.nonces[shard.get_own_slot()]);
        let previous = nonces.max().filter(|nonce| *nonce != 0);
        let increment = 1 + self.start_token % MAX_INCREMENT;
        self.start_token =
            previous.and_then(|nonce| nonce.checked_add(increment)).unwrap_or(self.start_token);
    }
}
