//! Reads the snapshots of a reply to `Request::Copy`.

use std::sync::Arc;

use pagegate_protocol::{DatabaseId, PAGE_SIZE, Reply};
use pagegate_replication::replica::{CopyTask, PageRange, REPLY_BYTES, SnapshotPlan};

use super::source::MAX_PRELOADED_BYTES;
use super::{Entry, Extent, IndexCache, PageError, Source, StoredView};
use crate::Directory;

/// The small layers of consecutive logs are read together, up to this size.
const PRELOAD_BYTES: u64 = 2 << 20;

/// The outcome of reading one database, with its `BasePages::copy_number`.
pub(crate) type ReadResult = (DatabaseId, u64, Result<(), PageError>);

impl StoredView<'_> {
    /// Returns the first ranges of `plan`, which end once they have `max_bytes`.
    fn read_ranges(
        &mut self,
        plan: &SnapshotPlan,
        max_bytes: usize,
    ) -> Result<Vec<PageRange>, PageError> {
        let (stack, changed) = self.find_changed_pages(plan.since_index, plan.first_page)?;
        let (mut ranges, mut lists, mut remainder) = (Vec::new(), Vec::new(), &changed[..]);
        let (mut range_bytes, mut total_bytes) = (0, 0);
        loop {
            let step_bytes = (max_bytes - total_bytes).min(REPLY_BYTES - range_bytes);
            let page_count = step_bytes.div_ceil(PAGE_SIZE).min(remainder.len());
            let pages = remainder.split_off(..page_count).expect("it has that many");
            for list in self.build_patch_lists(&stack, pages, plan.since_index)? {
                (range_bytes, total_bytes) = (range_bytes + list.len(), total_bytes + list.len());
                lists.push(list);
            }
            let is_last = remainder.is_empty() || total_bytes >= max_bytes;
            if is_last || range_bytes >= REPLY_BYTES {
                ranges.push((std::mem::take(&mut lists), remainder.first().copied()));
                range_bytes = 0;
            }
            if is_last {
                return Ok(ranges);
            }
        }
    }
}

/// Lists the small layers that the first of `snapshots` need, and returns the number of those.
fn list_next_extents<'a>(
    snapshots: impl Iterator<Item = (Option<&'a SnapshotPlan>, &'a Option<Arc<Entry>>)>,
) -> (Vec<&'a Extent>, usize) {
    let (mut extents, mut byte_count, mut log_count) = (Vec::new(), 0, 0);
    for (plan, entry) in snapshots {
        if byte_count >= PRELOAD_BYTES {
            break;
        }
        log_count += 1;
        let Some((plan, entry)) = plan.zip(entry.as_ref()) else { continue };
        for layer in entry.layers.iter().filter(|layer| layer.last_change > plan.since_index) {
            byte_count += layer.extent.length;
            extents.extend(Some(&layer.extent).filter(|it| it.length <= MAX_PRELOADED_BYTES));
        }
    }
    (extents, log_count)
}

/// Returns the replies to `task`, and what its reads have found. `entries` has the layers beneath the
/// view of each plan.
pub(crate) fn read_copies(
    directory: &Directory,
    cache: &IndexCache,
    task: &CopyTask,
    entries: &[Option<Arc<Entry>>],
) -> (Vec<Reply>, Vec<ReadResult>) {
    let (mut results, mut source, mut preloaded_end) = (Vec::new(), None, 0);
    let replies = task.build_replies(|index, plan, max_bytes| {
        if index >= preloaded_end {
            let plans = task.plans[index..].iter().map(|plan| plan.snapshot.as_deref());
            let (extents, log_count) = list_next_extents(plans.zip(&entries[index..]));
            source.insert(Source::new(directory)).preload(extents);
            preloaded_end = index + log_count;
        }
        let (view, shared) = (&plan.view, source.take().expect("the first snapshot creates it"));
        let layers = entries[index].as_ref().map_or(&[][..], |entry| &entry.layers);
        let mut stored = StoredView { view, layers, source: shared, cache };
        let result = stored.read_ranges(plan, max_bytes);
        source = Some(stored.source);
        let (ranges, result) = match result {
            Ok(ranges) => (Some(ranges), Ok(())),
            Err(error) => (None, Err(error)),
        };
        results.push((view.database, view.copy_number, result));
        ranges
    });
    (replies, results)
}
