//! Answers a replica's reads from its records, which a store without checkpoints never folds.

use std::collections::BTreeSet;

use bytes::Bytes;
use pagegate_protocol::patch::{self, Patch};
use pagegate_protocol::{Changes, FetchedPage, PageSelection, Reply, count_pages};
use pagegate_replication::replica::{
    ChangePlan, PageRange, PageView, ReadKind, ReadTask, SnapshotPlan,
};

/// An open returns this many pages from the start of the file.
const HOT_PAGE_COUNT: u32 = 48;

pub(super) fn build_replies(ReadTask { token, view, kind, .. }: ReadTask) -> Vec<Reply> {
    match kind {
        ReadKind::Pages { nonce, selection } => {
            vec![Reply::Pages { nonce, token, pages: read_pages(&view, &selection) }]
        }
        ReadKind::Changes(plan) => {
            let nonce = plan.nonce;
            vec![Reply::Changes { nonce, token, changes: Box::new(complete_changes(&view, *plan)) }]
        }
        // Only a deleted database, which has no pages, is transferred as a snapshot.
        ReadKind::Transfer(transfer) => {
            transfer.into_parts().into_iter().map(|part| Reply::Transfer { token, part }).collect()
        }
        ReadKind::Digest { .. } => unreachable!("no page comes from format 1"),
    }
}

/// Lists the patches of a page with their log indexes, oldest first.
fn list_patches(view: &PageView, page_index: u32) -> Vec<(u64, Patch<'_>)> {
    view.patch_groups.iter().flat_map(|group| group.iter_page_patches(page_index)).collect()
}

fn get_last_patch(view: &PageView, page_index: u32) -> (u64, Patch<'_>) {
    list_patches(view, page_index).pop().expect("each page of the file has a patch")
}

fn read_pages(view: &PageView, selection: &PageSelection) -> Vec<FetchedPage> {
    let page_indexes: BTreeSet<_> = match selection {
        PageSelection::Hot => (0..HOT_PAGE_COUNT).collect(),
        PageSelection::Listed(page_indexes) => page_indexes.iter().copied().collect(),
    };
    let read_page = |&page_index: &u32| {
        let patches = list_patches(view, page_index);
        let page = patch::build_page(patches.iter().map(|(_, patch)| *patch));
        let (page, (_, last)) = page.zip(patches.last()).expect("the host's patches build a page");
        FetchedPage { page_index, checksum: last.checksum, bytes: Bytes::copy_from_slice(&page) }
    };
    page_indexes.range(..count_pages(view.file_size)).map(read_page).collect()
}

/// Returns each remaining page whole, which applies on any earlier state.
pub(super) fn read_snapshot(SnapshotPlan { view, first_page, .. }: &SnapshotPlan) -> PageRange {
    let mut list = Vec::new();
    for page_index in *first_page..count_pages(view.file_size) {
        let patches = list_patches(view, page_index);
        patch::merge_page_patches(patches.iter().map(|(_, patch)| *patch), &mut list);
    }
    (vec![list.into()], None)
}

fn complete_changes(view: &PageView, plan: ChangePlan) -> Changes {
    let (mut changes, page_indexes) = (plan.changes, 0..count_pages(view.file_size));
    if plan.needs_changed_pages {
        let is_changed = |index: &u32| get_last_patch(view, *index).0 > changes.since.index;
        changes.stale_page_indexes = page_indexes.clone().filter(is_changed).collect();
    }
    changes.pages = read_pages(view, &plan.selection);
    if plan.is_for_open {
        let checksums = page_indexes.map(|index| get_last_patch(view, index).1.checksum);
        changes.checksums = checksums.flat_map(u32::to_le_bytes).collect();
    }
    changes
}
