//! Keeps the pages at the heads of a point readable while checkpoints fold past them.
//!
//! A *pin* holds a log's layers and the patches on top of them. It delays no checkpoint, only the
//! release of that memory and the removal of files. From a pause on, every log is pinned at its saved
//! head before it is folded, or its records are replaced. The archiver then *reserves* each head that it needs on one member, and
//! releases the others.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{DatabaseId, Head, LogState, Position, ShardId};
use pagegate_replication::points::{HeadRequest, HeadViews};
use pagegate_replication::replica::{PageView, Replica};
use serde::{Deserialize, Serialize};

use super::Engine;
use super::inventory::{FileGuard, Inventory};
use crate::Directory;
use crate::pages::{Entry, IndexCache, PageError, Source, StoredView};

/// The times after a pause at which its pins end, in case no archiver releases them.
const SAVED_HEAD_TIMEOUT: Duration = Duration::from_secs(90);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(180);
const SCARCE_SPACE_TIMEOUT: Duration = Duration::from_secs(3);
const SCARCE_MEMORY_TIMEOUT: Duration = Duration::from_secs(30);
/// Beyond this many reservations, as in the first point of idle databases, an unchanged log gets no pin.
const MAX_EAGER_PIN_COUNT: usize = 32 << 10;

/// Where the next slice of a [`PinnedLog`] begins. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceCursor {
    /// Whether the durable changes are complete, and those of the undeclared records follow.
    pub is_undeclared: bool,
    first_page: u32,
}

/// Merged changes of some pages.
#[derive(Debug)]
pub struct ChangeSlice {
    pub patch_lists: Vec<Bytes>,
    /// In the last slice of the durable or the undeclared changes: the state that they lead to, and
    /// the checksum of each of its pages as `u32le`.
    pub result: Option<(LogState, Vec<u8>)>,
    pub next: Option<SliceCursor>,
}

pub struct PinnedLog {
    head: Head,
    views: HeadViews,
    entry: Option<Arc<Entry>>,
    /// One read of each layer must not displace the indexes that hosts use.
    cache: OnceLock<IndexCache>,
    _guard: FileGuard,
}

impl fmt::Debug for PinnedLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PinnedLog").field("head", &self.head).finish_non_exhaustive()
    }
}

impl PinnedLog {
    fn new(
        request: HeadRequest,
        replica: &Replica,
        inventory: &Inventory,
    ) -> Result<Self, &'static str> {
        let views = replica.build_head_views(request)?;
        let entry = inventory.get_entry(request.database);
        let entry = entry.filter(|entry| entry.copy_number == views.durable.1.copy_number).cloned();
        let (cache, _guard) = (OnceLock::new(), inventory.take_guard());
        Ok(Self { head: request.head, views, entry, cache, _guard })
    }

    /// Reads the changes after `since` of at most `max_page_count` pages. It blocks on the disk.
    pub fn read_slice(
        &self,
        directory: &Directory,
        since: Position,
        cursor: SliceCursor,
        max_page_count: usize,
    ) -> Result<ChangeSlice, String> {
        let HeadViews { durable, undeclared } = &self.views;
        let ((state, view), since) = match (cursor.is_undeclared, undeclared) {
            (false, _) => (durable, since),
            (true, Some(undeclared)) => (undeclared, durable.0.head.position),
            (true, None) => return Err("the log has no undeclared records".to_owned()),
        };
        let mut stored = self.open_view(directory, view);
        let mut read = || {
            let (patch_lists, next_page) =
                stored.read_changes(since.index, cursor.first_page, max_page_count)?;
            if let Some(first_page) = next_page {
                let next = Some(SliceCursor { first_page, ..cursor });
                return Ok(ChangeSlice { patch_lists, result: None, next });
            }
            let next = (!cursor.is_undeclared && undeclared.is_some())
                .then_some(SliceCursor { is_undeclared: true, first_page: 0 });
            let result = Some((state.clone(), stored.list_checksums()?));
            Ok(ChangeSlice { patch_lists, result, next })
        };
        read().map_err(|error: PageError| error.to_string())
    }

    fn open_view<'a>(&'a self, directory: &'a Directory, view: &'a PageView) -> StoredView<'a> {
        let layers = self.entry.as_ref().map_or(&[][..], |entry| &entry.layers);
        let cache = self.cache.get_or_init(IndexCache::default);
        StoredView { view, layers, source: Source::new(directory), cache }
    }
}

/// The pins since the last pause. Methods return those that they end, so that the caller can free
/// them outside the node's lock.
#[derive(Debug, Default)]
pub struct Pins {
    pause_time: Duration,
    /// Whether logs are pinned at their saved heads, except those of `released_shards`.
    pins_saved_heads: bool,
    released_shards: BTreeSet<ShardId>,
    saved: BTreeMap<DatabaseId, PinnedLog>,
    reserved: BTreeMap<DatabaseId, (HeadRequest, Option<PinnedLog>)>,
}

impl Pins {
    pub fn start_pause(&mut self, now: Duration) -> Self {
        std::mem::replace(self, Self { pause_time: now, pins_saved_heads: true, ..Self::default() })
    }

    /// Returns whether the reservations of the last pause have expired.
    pub fn has_ended(&self, is_space_scarce: bool, now: Duration) -> bool {
        let timeout = if is_space_scarce { SCARCE_SPACE_TIMEOUT } else { RESERVATION_TIMEOUT };
        now.saturating_sub(self.pause_time) >= timeout
    }

    /// Ends the pins that have lasted too long, or whose files the disk needs.
    pub fn expire_pins(&mut self, is_space_scarce: bool, now: Duration) -> Self {
        let (has_ended, mut ended) = (self.has_ended(is_space_scarce, now), Self::default());
        if has_ended || now.saturating_sub(self.pause_time) >= SAVED_HEAD_TIMEOUT {
            (self.pins_saved_heads, ended.saved) = (false, std::mem::take(&mut self.saved));
        }
        if has_ended {
            ended.reserved = std::mem::take(&mut self.reserved);
        }
        ended
    }

    /// Returns whether a point may still need the heads of the last pause, while memory is scarce.
    pub fn needs_saved_heads(&self, is_memory_full: bool, now: Duration) -> bool {
        now < self.pause_time
            + if is_memory_full { SCARCE_SPACE_TIMEOUT } else { SCARCE_MEMORY_TIMEOUT }
    }

    /// Ends the pins of `shard` at its saved heads, and with `ends_reservations` the others too.
    pub fn release_shard(
        &mut self,
        replica: &Replica,
        shard: ShardId,
        ends_reservations: bool,
    ) -> Self {
        let mut ended = Self::default();
        if (shard.0 as usize) < replica.get_map().shards.len() {
            let ids = replica.get_map().get_id_range(shard);
            self.released_shards.insert(shard);
            ended.saved = self.saved.extract_if(ids.clone(), |_, _| true).collect();
            ended.reserved = self.reserved.extract_if(ids, |_, _| ends_reservations).collect();
        }
        ended
    }

    /// Precedes a fold of the log `id`, which would pass every head below its durable index.
    pub(super) fn pin_before_fold(
        &mut self,
        id: DatabaseId,
        replica: &Replica,
        inventory: &Inventory,
    ) {
        if self.pins_saved_heads || !self.reserved.is_empty() {
            let durable_index = replica.get_log(id).map_or(0, |log| log.get_durable_index());
            self.pin_heads_below(durable_index, id, replica, inventory);
        }
    }

    /// Pins the reserved and the saved head of the log `id`, if they precede `end_index`.
    fn pin_heads_below(
        &mut self,
        end_index: u64,
        id: DatabaseId,
        replica: &Replica,
        inventory: &Inventory,
    ) {
        let pin_if_passed = |request: HeadRequest| {
            let is_passed = (1..end_index).contains(&request.head.position.index);
            is_passed.then(|| PinnedLog::new(request, replica, inventory).ok()).flatten()
        };
        if let Some((request, pin @ None)) = self.reserved.get_mut(&id) {
            *pin = pin_if_passed(*request);
        }
        if self.pins_saved_heads
            && !self.saved.contains_key(&id)
            && !self.released_shards.contains(&replica.get_map().get_shard(id))
            && let Some(head) = replica.find_saved_head(id)
            && let Some(pin) =
                pin_if_passed(HeadRequest { database: id, head, since: Position::default() })
        {
            self.saved.insert(id, pin);
        }
    }

    /// Removes or creates the pin that answers `request`.
    fn take_pin(
        &mut self,
        request: HeadRequest,
        replica: &Replica,
        inventory: &Inventory,
    ) -> Result<PinnedLog, &'static str> {
        let ids = request.database..=request.database;
        let reserved = self.reserved.extract_if(ids.clone(), |_, (own, _)| *own == request).next();
        // The pin of a log that lagged may know less to be durable than the archive does.
        let serves_request = |_: &DatabaseId, pin: &mut PinnedLog| {
            pin.head == request.head
                && request.since.index <= pin.views.durable.0.head.position.index
        };
        let take_saved = || Some(self.saved.extract_if(ids, serves_request).next()?.1);
        match reserved.and_then(|(_, (_, pin))| pin).or_else(take_saved) {
            Some(pin) => Ok(pin),
            None => PinnedLog::new(request, replica, inventory),
        }
    }

    /// Returns whether [`Self::take_pin`] can answer `request` from now on.
    fn reserve_head(
        &mut self,
        request: HeadRequest,
        replica: &Replica,
        inventory: &Inventory,
    ) -> bool {
        let Ok(pin) = self.take_pin(request, replica, inventory) else { return false };
        // A copy that has arrived earlier can still replace the records, without a checkpoint.
        let needs_pin = self.reserved.len() < MAX_EAGER_PIN_COUNT
            || replica.get_log(request.database).is_none_or(|it| it.get_head() != request.head);
        self.reserved.insert(request.database, (request, needs_pin.then_some(pin)));
        true
    }
}

impl Engine {
    /// Precedes a copy or a start record that may replace records of the log `id`.
    pub fn pin_before_replacement(&mut self, id: DatabaseId, replica: &Replica) {
        self.checkpointer.pins.pin_heads_below(u64::MAX, id, replica, &self.inventory);
    }

    /// Returns whether [`Self::take_pin`] can answer `request` later, whatever is folded meanwhile.
    pub fn reserve_head(&mut self, request: HeadRequest, replica: &Replica) -> bool {
        self.checkpointer.pins.reserve_head(request, replica, &self.inventory)
    }

    pub fn take_pin(
        &mut self,
        request: HeadRequest,
        replica: &Replica,
    ) -> Result<PinnedLog, &'static str> {
        self.checkpointer.pins.take_pin(request, replica, &self.inventory)
    }
}
