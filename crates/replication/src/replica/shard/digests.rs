//! The pages of a member's summary: first its digests, then the logs of the leaves that differ.
//!
//! A busy log differs between two members at any instant, and would make its whole leaf differ. So the
//! first page lists the logs on which the members have not agreed yet, and both sides leave those out
//! of their digests. That list is only a hint: a log that differs and is not listed changes a digest.

use std::ops::{Bound, RangeInclusive};

use pagegate_protocol::{
    DatabaseId, Head, LEAF_COUNT, LeafSet, Leaves, ListPage, LogSummary, SummaryPage,
};

use super::Context;
use crate::instrumentation::{Bug, has_bug};
use crate::replica::Databases;

/// The logs, the digests and the last log of a page that is continued.
type PageContents = (Vec<LogSummary>, Vec<(u8, u128)>, Option<DatabaseId>);

impl Databases {
    /// Returns the digest of each leaf of the shard with `ids`, without the logs in `omitted`, which ascend.
    fn compute_digests(
        &self,
        ids: RangeInclusive<DatabaseId>,
        omitted: &[LogSummary],
    ) -> [u128; LEAF_COUNT] {
        let (leaves, mut digests) = (Leaves::new(&ids), self.compute_idle_digests(&ids, omitted));
        let is_omitted =
            |id: &DatabaseId| omitted.binary_search_by_key(id, |it| it.database).is_ok();
        for (id, database) in self.iter_resident(ids).filter(|(id, _)| !is_omitted(id)) {
            let mut summary = database.summarize();
            if has_bug(Bug::DigestWithoutPromise) {
                summary.promised = summary.head.generation;
            } else if has_bug(Bug::DigestWithoutHead) {
                (summary.head, summary.durable_index) = (Head::default(), 0);
            }
            let digest = &mut digests[usize::from(leaves.get_leaf(*id))];
            *digest = digest.wrapping_add(summary.compute_digest());
        }
        digests
    }
}

impl<Output> Context<'_, Output> {
    /// Returns the number of logs that cost less to list than to compare in another round trip.
    pub(super) fn count_few_logs(&self) -> usize {
        self.page_length / 128
    }

    pub(super) fn build_summary_page(&self, page: SummaryPage) -> PageContents {
        let summarize = |id: &DatabaseId| self.databases.get(id).map(|it| it.summarize());
        let SummaryPage::Leaves(selected, start) = page else {
            let mut all_ids = self.databases.range(self.ids.clone()).map(|(id, _)| id);
            let few_logs =
                all_ids.by_ref().take(self.count_few_logs()).filter_map(summarize).collect();
            if all_ids.next().is_none() {
                return (few_logs, Vec::new(), None);
            }
            let changed = self.changed_logs.iter_ids(self.ids.clone()).take(self.page_length - 1);
            let logs: Vec<_> = changed.filter_map(summarize).collect();
            let digests =
                (0..=u8::MAX).zip(self.databases.compute_digests(self.ids.clone(), &logs));
            return (logs, digests.filter(|(_, digest)| *digest != 0).collect(), None);
        };
        let leaves = Leaves::new(&self.ids);
        let list_leaf = |leaf| {
            let (first, last) = leaves.get_id_range(leaf).into_inner();
            let start = match start {
                ListPage::After(id) if id >= first => Bound::Excluded(id.min(last)),
                _ => Bound::Included(first),
            };
            self.databases.range((start, Bound::Included(last)))
        };
        let mut remaining = selected.iter().flat_map(list_leaf).map(|(_, it)| it.summarize());
        let logs: Vec<_> = remaining.by_ref().take(self.page_length).collect();
        let next = remaining.next().and(logs.last()).map(|last| last.database);
        (logs, Vec::new(), next)
    }

    /// Returns the leaves in which this member's logs differ from those that a peer has not listed.
    pub(super) fn find_different_leaves(
        &self,
        logs: &[LogSummary],
        digests: &[(u8, u128)],
    ) -> LeafSet {
        let mut differences = self.databases.compute_digests(self.ids.clone(), logs);
        for (leaf, digest) in digests {
            differences[usize::from(*leaf)] ^= digest;
        }
        (0..=u8::MAX).filter(|leaf| differences[usize::from(*leaf)] != 0).collect()
    }
}
