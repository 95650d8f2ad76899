//! Schedules the scrub, which reads every layer and tail from the device, so that damage is
//! repaired before a second replica suffers any. The first pass starts with the node.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::DatabaseId;
use pagegate_replication::replica::Replica;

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
}

#[derive(Debug, Default)]
pub(super) struct Scrubber {
    /// The last database of the current pass.
    cursor: Option<DatabaseId>,
    pass_start: Duration,
    next_start: Duration,
    pub is_running: bool,
}

impl Scrubber {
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
                let was_damaged = log.pages.is_damaged();
                entries.push(ScrubbedEntry { database: id, entry: entry.clone(), was_damaged });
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
