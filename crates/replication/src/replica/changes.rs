//! Plans the reply to `Request::ReadChanges`.

use pagegate_protocol::{
    ChangeRequest, Changes, DatabaseId, LogState, MAX_CHANGE_BYTES, PageSelection, Position, Record,
};

use super::{Log, PageView};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A reply that the storage engine completes from a [`PageView`] at `changes.state`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChangePlan {
    pub nonce: u64,
    pub changes: Changes,
    /// Whether the engine finds the changed pages, by the upper bounds of their last changes.
    /// Otherwise `changes.patch_lists` is complete.
    pub needs_changed_pages: bool,
    /// Whether the reply validates a copy for an open.
    pub is_for_open: bool,
    pub selection: PageSelection,
}

impl Log {
    pub(super) fn plan_changes(
        &self,
        (database, nonce): (DatabaseId, u64),
        ChangeRequest { since, adopted_head, selection }: ChangeRequest,
    ) -> Result<(ChangePlan, PageView), &'static str> {
        let index = match adopted_head {
            Some(head) if self.contains(head) => head.index,
            Some(_) => return Err("its log does not contain the requested head"),
            None if has_bug(Bug::PrefetchUndeclaredTail) => u64::MAX,
            None => self.get_durable_index(),
        };
        let state = self.compute_committed_state(index);
        let mut changes = Changes { since, ..Changes::default() };
        let mut needs_changed_pages = (1..state.head.position.index).contains(&since.index);
        if needs_changed_pages && let Some(lists) = self.collect_lists_after(since, &state) {
            count_branch("changes: taken from records");
            (changes.patch_lists, needs_changed_pages) = (lists, false);
        }
        let view = self.build_view(database, state.head.position.index);
        changes.state = state;
        let is_for_open = adopted_head.is_some();
        Ok((ChangePlan { nonce, changes, needs_changed_pages, is_for_open, selection }, view))
    }

    /// Returns the patches of the records from `since` to `state`, unless some of those are folded
    /// or they exceed a reply.
    fn collect_lists_after(&self, since: Position, state: &LogState) -> Option<Vec<bytes::Bytes>> {
        if !self.contains(since) {
            return None;
        }
        let record_count = (state.head.position.index - since.index) as usize;
        let (mut records, mut remaining_bytes) = (Vec::new(), MAX_CHANGE_BYTES);
        for record in self.iter_records_after(since.index).take(record_count) {
            remaining_bytes =
                remaining_bytes.checked_sub(size_of::<Record>() + record.patches.len())?;
            records.push(record);
        }
        Some(Record::collect_patches(records).into_iter().map(|(_, list)| list).collect())
    }
}
