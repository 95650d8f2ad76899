//! The commits that wait for a flusher thread, in one shard for each library thread's lane.
//!
//! A lane appends to memory that no other core touches until the flusher takes the batch. With one
//! list for all lanes, each commit missed the CPU's cache twice while it held the lock.
//!
//! The flusher collects every shard in each *round*, and handles a round's batches before it starts
//! the next. Invariant: the commits of one session that a round collects are in one shard, and no
//! later commit of it is collected in an earlier round. So they are handled in their order.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::Mutex;

use super::command::{Batch, Command};
use crate::executor::set_idle_wait;

const MAX_SHARD_COUNT: usize = 32;

/// The memory after the last command and after its patches that the next small commit uses.
const NEXT_COMMAND_BYTES: usize = 2 * size_of::<Command>();
const NEXT_PATCH_BYTES: usize = 256;

pub(super) struct CommitInbox {
    shards: Box<[CachePadded<Mutex<Shard>>]>,
}

#[derive(Default)]
struct Shard {
    batch: Batch,
    /// The round that will collect `batch`.
    round: u64,
    /// What the round trip lets a library thread add to a ticket. `None` before the first round.
    idle_wait: Option<Duration>,
    /// Whether the flusher waits for a wake-up. Otherwise it will collect the shard by itself.
    is_parked: bool,
    is_closed: bool,
}

/// The round and the shard of a session's last commit. A session's commits are never concurrent.
#[derive(Default)]
pub(super) struct InboxPosition(AtomicU64);

impl Default for CommitInbox {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self::new(core_count.min(MAX_SHARD_COUNT))
    }
}

impl CommitInbox {
    fn new(shard_count: usize) -> Self {
        Self { shards: std::iter::repeat_with(Default::default).take(shard_count).collect() }
    }

    /// Returns the argument of [`Self::collect_batches`].
    pub fn create_batches(&self) -> Vec<Batch> {
        self.shards.iter().map(|_| Batch::default()).collect()
    }

    /// Appends the command that `build_command` returns after it has appended any patches to its
    /// argument. Returns whether the flusher has to be woken.
    #[inline]
    pub fn push_command(
        &self,
        lane_index: Option<usize>,
        position: &InboxPosition,
        build_command: impl FnOnce(&mut Vec<u8>) -> Command,
    ) -> bool {
        let previous = position.0.load(Relaxed);
        let previous_round = previous / MAX_SHARD_COUNT as u64;
        let previous_index = previous as usize % MAX_SHARD_COUNT;
        let mut index = lane_index.map_or(previous_index, |index| index % self.shards.len());
        let mut shard = self.shards[index].lock();
        if index != previous_index && shard.round <= previous_round {
            drop(shard);
            (index, shard) = (previous_index, self.shards[previous_index].lock());
        }
        if shard.is_closed {
            return false;
        }
        position.0.store(shard.round * MAX_SHARD_COUNT as u64 + index as u64, Relaxed);
        let Batch { commands, patch_bytes } = &mut shard.batch;
        commands.push(build_command(patch_bytes));
        let next_ranges = [
            AddressRange { start: commands.as_ptr_range().end.addr(), length: NEXT_COMMAND_BYTES },
            AddressRange { start: patch_bytes.as_ptr_range().end.addr(), length: NEXT_PATCH_BYTES },
        ];
        shard.idle_wait.into_iter().for_each(set_idle_wait);
        let is_parked = std::mem::take(&mut shard.is_parked);
        drop(shard);
        next_ranges.into_iter().for_each(AddressRange::prefetch_for_write);
        is_parked
    }

    /// Runs a round: swaps each shard's batch with an empty one of `batches`.
    pub fn collect_batches(&self, batches: &mut [Batch], idle_wait: Duration) {
        self.shards
            .iter()
            .for_each(|shard| AddressRange::from_value(&**shard).prefetch_for_write());
        for (shard, batch) in self.shards.iter().zip(batches) {
            assert!(batch.commands.is_empty(), "the previous round has not been handled");
            let mut shard = shard.lock();
            std::mem::swap(&mut shard.batch, batch);
            (shard.round, shard.idle_wait) = (shard.round + 1, Some(idle_wait));
            shard.is_parked = false;
        }
    }

    /// Makes each shard's next commit wake the flusher. Returns false if a commit is waiting.
    pub fn try_park(&self) -> bool {
        self.shards.iter().all(|shard| {
            let mut shard = shard.lock();
            shard.is_parked = shard.batch.commands.is_empty();
            shard.is_parked
        })
    }

    /// Drops every commit, and every later one.
    pub fn close(&self) {
        for shard in &self.shards {
            let closed = Shard { is_closed: true, ..Shard::default() };
            let previous = std::mem::replace(&mut *shard.lock(), closed);
            drop(previous);
        }
    }
}

#[test]
fn commits_of_a_session_keep_their_order_while_it_moves_between_lanes() {
    use pagegate_protocol::SessionId;
    use rand::{RngExt, SeedableRng};
    const COMMIT_COUNT: u32 = 100_000;
    let inbox = &CommitInbox::new(4);
    let push_commits = |seed: u8| {
        let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed.into());
        let (position, session) = (InboxPosition::default(), SessionId::from_nonce(0));
        for sequence in 0..COMMIT_COUNT {
            let patches = [&[seed][..], &sequence.to_le_bytes()].concat();
            let lane_index = Some(random.random_range(0..7)).filter(|index| *index < 6);
            inbox.push_command(lane_index, &position, |_| Command::Chunk { session, patches });
        }
    };
    std::thread::scope(|scope| {
        let threads = [0, 1, 2].map(|seed| scope.spawn(move || push_commits(seed)));
        let (mut batches, mut counts, mut is_last_round) = (inbox.create_batches(), [0; 3], false);
        while !is_last_round {
            is_last_round = threads.iter().all(|thread| thread.is_finished());
            inbox.collect_batches(&mut batches, Duration::ZERO);
            for command in batches.iter_mut().flat_map(|batch| batch.commands.drain(..)) {
                let Command::Chunk { patches, .. } = command else { unreachable!() };
                let count: &mut u32 = &mut counts[usize::from(patches[0])];
                assert_eq!(patches[1..], count.to_le_bytes());
                *count += 1;
            }
        }
        assert_eq!(counts, [COMMIT_COUNT; 3]);
    });
}
