//! The replica's side of the page store: what a checkpoint takes from a log, and what it learns.
//!
//! The store keeps each log's pages as of its last checkpoint. The replica knows nothing of them
//! but their condition, and which copy they belong to.

use std::time::Duration;

use pagegate_protocol::{DatabaseId, Head, Rank};

use super::{Log, PageCondition, Replica};

impl Replica {
    /// Reports that the stored pages of `id` failed a check. A full copy from a peer replaces them.
    pub fn report_damage(&mut self, id: DatabaseId) {
        self.report_page_condition(id, PageCondition::Damaged);
    }

    /// Like [`Self::report_damage`], for any `condition`. A worse one that is known remains.
    pub fn report_page_condition(&mut self, id: DatabaseId, condition: PageCondition) {
        let database = Self::get_or_insert(&mut self.databases, id);
        database.log.lower_condition(condition);
        if database.log.pages.is_damaged() && self.shards.contains_key(&self.map.get_shard(id)) {
            self.copies.add_target(database, Rank::default(), Duration::ZERO);
        }
    }

    /// Reports that all stored pages of the copy `copy_number` have passed every check since they
    /// were reported as damaged, as after a passing read error. Returns whether that ends damage.
    pub fn retract_damage(&mut self, id: DatabaseId, copy_number: u64) -> bool {
        let pages = self.databases.get_mut(&id).map(|database| &mut database.log.pages);
        let damaged = pages.filter(|pages| {
            pages.copy_number == copy_number && pages.condition == PageCondition::Damaged
        });
        damaged.map(|pages| pages.condition = PageCondition::Intact).is_some()
    }

    /// Reports that every page of the copy `copy_number` builds, at the base and at `head`. Returns
    /// whether that ends a mismatch. Unconfirmed pages stay mismatched, since a peer contradicted them.
    pub fn retract_mismatch(&mut self, id: DatabaseId, copy_number: u64, head: Head) -> bool {
        let log = self.databases.get_mut(&id).map(|database| &mut database.log);
        let mismatched = log.filter(|log| {
            log.get_head() == head
                && log.pages.copy_number == copy_number
                && log.pages.condition == PageCondition::Mismatched
                && !log.pages.is_unconfirmed
        });
        mismatched.map(|log| log.pages.condition = PageCondition::Intact).is_some()
    }

    /// Lists the logs that have changed since they were captured, in no order.
    pub fn list_dirty_logs(&mut self) -> Vec<DatabaseId> {
        self.databases.list_dirty_ids()
    }

    /// Returns the LSN of the first change to `id` since it was captured.
    pub fn get_dirty_since(&self, id: DatabaseId) -> Option<u64> {
        self.databases.get(&id)?.dirty_since
    }

    /// Folds a log's durable records, and returns its whole state for a checkpoint.
    pub fn capture_log(&mut self, id: DatabaseId) -> Log {
        Self::get_or_insert(&mut self.databases, id).log.fold();
        self.capture_unfolded_log(id)
    }

    /// Like [`Self::capture_log`], but folds nothing.
    pub fn capture_unfolded_log(&mut self, id: DatabaseId) -> Log {
        let database = Self::get_or_insert(&mut self.databases, id);
        database.dirty_since = None;
        database.log.capture()
    }

    /// Records that the store now holds the first `group_count` unwritten patch groups of the copy
    /// `copy_number`.
    pub fn release_patches(&mut self, id: DatabaseId, copy_number: u64, group_count: usize) {
        let pages = self.databases.get_mut(&id).map(|database| &mut database.log.pages);
        if let Some(pages) = pages.filter(|pages| pages.copy_number == copy_number) {
            pages.unwritten = pages.unwritten.split_off(group_count);
        }
    }

    /// Undoes the capture of a log that was dirty since `lsn`.
    pub fn mark_dirty(&mut self, id: DatabaseId, lsn: u64) {
        Self::get_or_insert(&mut self.databases, id).dirty_since = Some(lsn);
    }
}
