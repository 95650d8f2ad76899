//! Schedules the scrub, which reads every layer and tail from the device, so that damage is
//! repaired before a second replica suffers any. The first pass starts with the node.
//!
//! It also ends a stored mismatch that the pages no longer show. Such a database accepts no commit,
//! so it is checked before all others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Head, count_pages};
use pagegate_replication::replica::{Log, PageCondition, PageView, Replica};

use super::checkpoint::RETRY_INTERVAL;
use super::inventory::Inventory;
use crate::StorageOptions;
use crate::pages::{ALL_PAGES, Entry, TailExtent};

/// The entries that one call examines under the node's lock.
const MAX_EXAMINED_COUNT: usize = 1024;
/// A database that takes longer to read is divided over several jobs, because a running job delays
/// the removal of every file.
const MAX_JOB_DURATION_S: u64 = 16;

#[derive(Debug)]
pub(crate) struct ScrubbedEntry {
    pub database: DatabaseId,
    pub entry: Arc<Entry>,
    /// All pages if `was_damaged`, since only a check of all of them ends damage.
    pub pages: Range<u32>,
    /// Whether the log was known to be damaged before the job began.
    pub was_damaged: bool,
    pub mismatch_check: Option<MismatchCheck>,
}

/// The states of a mismatched log in which every page must build to end the mismatch. The stored
/// layers do not suffice, because the patch that did not fit may be in a record.
#[derive(Debug)]
pub(crate) struct MismatchCheck {
    pub head: Head,
    /// At the base and at `head`.
    pub views: [PageView; 2],
}

/// Returns whether `log` has a mismatch that its own pages can refute. That of unconfirmed pages
/// may come from a comparison with a peer.
fn has_refutable_mismatch(log: &Log) -> bool {
    log.pages.condition == PageCondition::Mismatched && !log.pages.is_unconfirmed
}

impl ScrubbedEntry {
    fn new(database: DatabaseId, entry: &Arc<Entry>, log: &Log) -> Self {
        let is_checked = has_refutable_mismatch(log) && log.pages.copy_number == entry.copy_number;
        let mismatch_check = is_checked.then(|| {
            let heads = [log.get_base().head, log.get_head()];
            let views = heads.map(|head| log.build_view(database, head.position.index));
            MismatchCheck { head: log.get_head(), views }
        });
        let was_damaged = log.pages.is_damaged();
        Self { database, entry: entry.clone(), pages: ALL_PAGES, was_damaged, mismatch_check }
    }

    /// Returns the extents of the tail that the job reads: those of a database's first slice.
    pub fn get_tail(&self) -> &[TailExtent] {
        if self.pages.start == 0 { &self.entry.tail } else { &[] }
    }

    /// Limits the check to about `slice_bytes` of layers from `first_page` on. Returns the bytes that
    /// it then reads, and the first page of the next slice, if there is one.
    fn select_slice(&mut self, first_page: u32, slice_bytes: u64) -> (u64, Option<u32>) {
        let (layer_bytes, page_count) =
            (self.entry.count_layer_bytes(), count_pages(self.entry.base.file_size));
        let slice_count = if self.was_damaged { 1 } else { layer_bytes.div_ceil(slice_bytes) };
        let mut next_page = None;
        if slice_count > 1 {
            let end = first_page + u64::from(page_count).div_ceil(slice_count) as u32;
            next_page = Some(end).filter(|end| *end < page_count);
            self.pages = first_page..next_page.unwrap_or(u32::MAX);
        }
        let tail_bytes: u64 = self.get_tail().iter().map(|tail| tail.extent.length).sum();
        (layer_bytes / slice_count.max(1) + tail_bytes, next_page)
    }
}

#[derive(Debug, Default)]
pub(super) struct Scrubber {
    /// The last database of the current pass.
    cursor: Option<DatabaseId>,
    /// The database after `cursor` that is partly checked, and its first unchecked page.
    next_slice: Option<(DatabaseId, u32)>,
    pass_start: Duration,
    next_start: Duration,
    pub is_running: bool,
    /// The mismatched databases to check outside a pass, each with the earliest time for it.
    mismatch_checks: BTreeSet<(Duration, DatabaseId)>,
}

impl Scrubber {
    pub fn new(replica: &Replica) -> Self {
        let mismatched =
            replica.iter_resident_logs(None).filter(|(_, log)| has_refutable_mismatch(log));
        let mismatch_checks = mismatched.map(|(id, _)| (Duration::ZERO, id)).collect();
        Self { mismatch_checks, ..Self::default() }
    }

    /// Checks `id` again soon, if it is still mismatched then.
    pub fn repeat_mismatch_check(&mut self, id: DatabaseId, now: Duration) {
        self.mismatch_checks.insert((now + RETRY_INTERVAL, id));
    }

    /// Returns the job that checks the next mismatched database, if one is due.
    pub fn take_mismatch_check(
        &mut self,
        replica: &Replica,
        inventory: &Inventory,
        now: Duration,
    ) -> Option<Vec<ScrubbedEntry>> {
        loop {
            self.mismatch_checks.first().filter(|(time, _)| !self.is_running && now >= *time)?;
            let (_, id) = self.mismatch_checks.pop_first()?;
            let log = replica.get_log(id).filter(|log| has_refutable_mismatch(log));
            if let Some((entry, log)) = inventory.get_entry(id).zip(log) {
                self.is_running = true;
                return Some(vec![ScrubbedEntry::new(id, entry, log)]);
            }
        }
    }

    /// Returns the databases of the next job. They are consecutive, so it needs few reads.
    pub fn take_entries(
        &mut self,
        replica: &Replica,
        inventory: &Inventory,
        options: &StorageOptions,
        now: Duration,
    ) -> Option<Vec<ScrubbedEntry>> {
        if self.is_running || now < self.next_start {
            return None;
        }
        if self.cursor.is_none() && self.next_slice.is_none() {
            self.pass_start = now;
        }
        let (mut entries, mut job_bytes) = (Vec::new(), 0);
        for (id, entry) in inventory.iter_entries(self.cursor).take(MAX_EXAMINED_COUNT) {
            let slice = self.next_slice.take().filter(|(sliced, _)| *sliced == id);
            let entry_bytes: u64 = entry.iter_extents().map(|extent| extent.length).sum();
            if let Some(log) =
                replica.get_log(id).filter(|_| entry_bytes + entry.base.file_size > 0)
            {
                let mut scrubbed = ScrubbedEntry::new(id, entry, log);
                let (bytes, next_page) = scrubbed.select_slice(
                    slice.map_or(0, |(_, first_page)| first_page),
                    options.scrub_bytes_per_s.saturating_mul(MAX_JOB_DURATION_S),
                );
                entries.push(scrubbed);
                job_bytes += bytes;
                self.next_slice = next_page.map(|page| (id, page));
                if self.next_slice.is_some() {
                    break;
                }
            }
            self.cursor = Some(id);
            if job_bytes >= options.segment_bytes {
                break;
            }
        }
        let duration_us = job_bytes.saturating_mul(1_000_000) / options.scrub_bytes_per_s;
        self.next_start = now + Duration::from_micros(duration_us);
        if inventory.iter_entries(self.cursor).next().is_none() {
            (self.cursor, self.next_slice) = (None, None);
            let next_pass = self.pass_start.saturating_add(options.scrub_interval);
            self.next_start = self.next_start.max(next_pass);
        }
        self.is_running = !entries.is_empty();
        self.is_running.then_some(entries)
    }
}
