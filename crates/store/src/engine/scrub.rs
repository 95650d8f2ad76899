//! Schedules the scrub, which reads every layer and tail from the device, so that damage is
//! repaired before a second replica suffers any. The first pass starts with the node.
//!
//! It also ends a stored mismatch that the pages no longer show. Such a database accepts no commit,
//! so it is checked before all others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Head};
use pagegate_replication::replica::{Log, PageCondition, PageView, Replica};

use super::checkpoint::RETRY_INTERVAL;
use super::inventory::Inventory;
use crate::StorageOptions;
use crate::pages::Entry;

/// The entries that one call examines under the node's lock.
const MAX_EXAMINED_COUNT: usize = 1024;

#[derive(Debug)]
pub(crate) struct ScrubbedEntry {
    pub database: DatabaseId,
    pub entry: Arc<Entry>,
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
        Self { database, entry: entry.clone(), was_damaged: log.pages.is_damaged(), mismatch_check }
    }
}

#[derive(Debug, Default)]
pub(super) struct Scrubber {
    /// The last database of the current pass.
    cursor: Option<DatabaseId>,
    pass_start: Duration,
    next_start: Duration,
    pub is_running: bool,
    /// The mismatched databases to check outside a pass, each with the earliest time for it.
    mismatch_checks: BTreeSet<(Duration, DatabaseId)>,
}

impl Scrubber {
    pub fn new(replica: &Replica) -> Self {
        let mismatched = replica.iter_logs(None).filter(|(_, log)| has_refutable_mismatch(log));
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
        if self.cursor.is_none() {
            self.pass_start = now;
        }
        let (mut entries, mut job_bytes) = (Vec::new(), 0);
        for (id, entry) in inventory.iter_entries(self.cursor).take(MAX_EXAMINED_COUNT) {
            self.cursor = Some(id);
            let entry_bytes: u64 = entry.iter_extents().map(|extent| extent.length).sum();
            if let Some(log) =
                replica.get_log(id).filter(|_| entry_bytes + entry.base.file_size > 0)
            {
                entries.push(ScrubbedEntry::new(id, entry, log));
                job_bytes += entry_bytes;
            }
            if job_bytes >= options.segment_bytes {
                break;
            }
        }
        let duration_us = job_bytes.saturating_mul(1_000_000) / options.scrub_bytes_per_s;
        self.next_start = now + Duration::from_micros(duration_us);
        if inventory.iter_entries(self.cursor).next().is_none() {
            self.cursor = None;
            let next_pass = self.pass_start.saturating_add(options.scrub_interval);
            self.next_start = self.next_start.max(next_pass);
        }
        self.is_running = !entries.is_empty();
        self.is_running.then_some(entries)
    }
}
