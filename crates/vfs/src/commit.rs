//! A transaction between SQLite's commit and its publication.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use pagegate_host::cache::PageCache;
use pagegate_host::{
    CallTiming, Error, LocalGeneration, MemoryCharge, Reservation, StopReason,
    compute_commit_charge,
};
use pagegate_protocol::WakeTime;

use crate::staging::Staging;

const MAX_REUSED_PATCH_BYTES: usize = 64 << 10;
/// What a commit that waits for the backlog holds beside its patches: its task, its timer and its call.
const WAITING_OVERHEAD_BYTES: usize = 2 << 10;

thread_local! {
    static SPARE_PATCHES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A patch list, and the backlog that is reserved for it.
pub(crate) struct EncodedPatches {
    pub bytes: Vec<u8>,
    pub reservation: Option<Reservation>,
}

impl EncodedPatches {
    pub fn new() -> Self {
        let mut bytes = SPARE_PATCHES.try_with(Cell::take).unwrap_or_default();
        bytes.clear();
        Self { bytes, reservation: None }
    }

    pub fn get_charge(&self) -> usize {
        compute_commit_charge(self.bytes.len())
    }

    /// Reserves the charge unless that has been done. Returns false if the backlog is full.
    pub fn try_reserve(&mut self, generation: &LocalGeneration) -> Result<bool, Error> {
        if self.reservation.is_none() {
            self.reservation = generation.try_reserve_backlog(self.get_charge())?;
        }
        Ok(self.reservation.is_some())
    }

    /// Makes the reserved commit visible, and returns its sequence. `update_cache` applies the patches.
    #[inline]
    pub fn publish(
        &mut self,
        generation: &LocalGeneration,
        timing: CallTiming,
        update_cache: impl FnOnce(&mut PageCache, &[u8]),
    ) -> Result<u64, StopReason> {
        let publish = || {
            let reservation = self.reservation.take().expect("the backlog is reserved");
            generation.publish(&mut self.bytes, reservation, timing, update_cache)
        };
        // After a panic the cache may differ from the log.
        catch_unwind(AssertUnwindSafe(publish)).unwrap_or_else(|_| {
            generation.stop(StopReason::InternalError);
            Err(StopReason::InternalError)
        })
    }
}

impl Drop for EncodedPatches {
    fn drop(&mut self) {
        if self.bytes.capacity() <= MAX_REUSED_PATCH_BYTES {
            let _ = SPARE_PATCHES.try_with(|spare| spare.set(std::mem::take(&mut self.bytes)));
        }
    }
}

/// Changes that SQLite has committed, and that nobody else can see yet. Dropping it discards them.
/// No other commit of the generation is published while it exists.
pub struct PendingCommit {
    staging: Box<Staging>,
    patches: EncodedPatches,
    /// Present if it has to wait for the backlog. It then keeps only its patches.
    waiting_charge: Option<[MemoryCharge; 2]>,
    /// The database's wake time, if the commit may change it.
    pub(crate) wake_time: Option<Option<WakeTime>>,
}

impl PendingCommit {
    pub(crate) fn new(
        mut staging: Box<Staging>,
        mut patches: EncodedPatches,
        generation: &LocalGeneration,
    ) -> Self {
        let waiting_charge = patches.reservation.is_none().then(|| {
            staging.release_pages();
            patches.bytes.shrink_to_fit();
            generation.charge_waiting_commit(patches.bytes.len() + WAITING_OVERHEAD_BYTES)
        });
        Self { staging, patches, waiting_charge, wake_time: None }
    }

    /// Returns whether its backlog is reserved.
    pub fn is_reserved(&self) -> bool {
        self.patches.reservation.is_some()
    }

    /// Waits for its backlog. Returns false if `backlog_policy` or `durability_timeout` ends the wait.
    pub async fn reserve(&mut self, generation: &LocalGeneration) -> Result<bool, Error> {
        if !self.is_reserved() {
            self.patches.reservation =
                generation.reserve_backlog(self.patches.get_charge()).await?;
            self.waiting_charge.take_if(|_| self.patches.reservation.is_some());
        }
        Ok(self.is_reserved())
    }

    /// Makes the reserved commit visible, and returns its sequence.
    pub fn publish(
        self,
        generation: &LocalGeneration,
        timing: CallTiming,
    ) -> Result<u64, StopReason> {
        let Self { staging, mut patches, wake_time, .. } = self;
        let timing = timing.with_wake_time_change(wake_time);
        let result = patches
            .publish(generation, timing, |cache, patches| staging.apply_patches(cache, patches));
        staging.recycle();
        result
    }
}
