//! Completes the reply to a reader that keeps a copy of a database current.

use pagegate_protocol::{Changes, MAX_CHANGE_BYTES, PAGE_SIZE, PageSelection};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ChangePlan;

use super::{PageError, StoredView};

/// The changed pages whose patches are built together. Those take at most about half a reply.
const STEP_PAGE_COUNT: usize = MAX_CHANGE_BYTES / PAGE_SIZE / 2;

impl StoredView<'_> {
    pub fn complete_changes(&mut self, plan: &ChangePlan) -> Result<Changes, PageError> {
        let mut changes = plan.changes.clone();
        if plan.needs_changed_pages {
            count_branch("changes: taken from the pages");
            self.add_changed_pages(&mut changes)?;
        }
        let needs_hot_pages = plan.is_for_open && !changes.stale_page_indexes.is_empty();
        let selection = if needs_hot_pages { &PageSelection::Hot } else { &plan.selection };
        if *selection != PageSelection::Listed(Vec::new()) {
            changes.pages = self.read_pages(selection)?;
        }
        if plan.is_for_open {
            changes.checksums = self.list_checksums()?.into();
        }
        Ok(changes)
    }

    fn add_changed_pages(&mut self, changes: &mut Changes) -> Result<(), PageError> {
        let (since_index, mut patch_bytes) = (changes.since.index, 0);
        let (stack, changed) = self.find_changed_pages(since_index, 0)?;
        for pages in changed.chunks(STEP_PAGE_COUNT) {
            if patch_bytes >= MAX_CHANGE_BYTES {
                changes.stale_page_indexes.extend(pages);
                continue;
            }
            let lists = self.build_patch_lists(&stack, pages, since_index)?;
            patch_bytes += lists.iter().map(|list| list.len()).sum::<usize>();
            changes.patch_lists.extend(lists);
        }
        Ok(())
    }
}
