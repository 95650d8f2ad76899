//! Joins the pages of a peer's summary.
//!
//! A restart needs each log as of some time after the peer's fsync of the announcement, and not all
//! logs as of one time. So pages that agree in everything but their logs equal one summary: the same
//! process sent them, in the same state of recovery, and knew the same incarnations.
//!
//! A log that no page lists was equal to this member's own when the digests arrived. Promises and ranks
//! only rise until the next change of history, which discards the pages, so merging it would change nothing.
//! For the same reason a listed log is dropped if the index has an equal one.

use std::collections::BTreeMap;

use pagegate_protocol::{DatabaseId, LeafSet, ListPage, NodeId, ShardSummary, SummaryPage};

use super::Context;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A summary with every log that differs from this member's, in the order of their identifiers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PeerSummary {
    pub summary: ShardSummary,
    /// The leaves whose digests differed.
    pub different_leaves: LeafSet,
    /// Whether so many of them are listed that the shard needs its turn; see [`memory`](crate::replica::memory).
    has_many_leaves: bool,
}

/// The incomplete summaries of one shard, each with its next page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SummaryAssembler(BTreeMap<NodeId, (PeerSummary, SummaryPage)>);

/// The result of [`SummaryAssembler::add_page`].
pub(super) enum AssemblyStep {
    Complete(PeerSummary),
    RequestNextPage,
    /// The page is not the expected one. The periodic request recovers from a lost page.
    Wait,
}

impl SummaryAssembler {
    pub fn get_next_page(&self, node: NodeId) -> SummaryPage {
        self.0.get(&node).map_or(SummaryPage::Digests, |(_, page)| *page)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_many_leaves(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|(summary, _)| summary.has_many_leaves)
    }

    /// With `needs_logs` false, the first page completes the summary.
    pub fn add_page<Output>(
        &mut self,
        node: NodeId,
        (mut summary, page, next): (ShardSummary, SummaryPage, Option<DatabaseId>),
        needs_logs: bool,
        context: &Context<'_, Output>,
    ) -> AssemblyStep {
        if page != self.get_next_page(node) {
            return AssemblyStep::Wait;
        }
        let digests = std::mem::take(&mut summary.digests);
        let (joined, next_page) = match (self.0.remove(&node), page) {
            (Some((mut joined, _)), SummaryPage::Leaves(leaves, _)) => {
                let mut logs = std::mem::take(&mut joined.summary.logs);
                let listed = std::mem::take(&mut summary.logs).into_iter();
                logs.extend(listed.filter(|log| !context.databases.has_idle_log(log)));
                if joined.summary != summary {
                    count_branch("restart: summary changed between its pages");
                    return AssemblyStep::RequestNextPage;
                }
                // A log of the first page is listed again with its leaf. Either version suffices.
                logs.sort_by_key(|log| log.database);
                logs.dedup_by_key(|log| log.database);
                joined.summary.logs = logs;
                let next = next.filter(|_| !has_bug(Bug::MergeFirstPageOnly));
                (joined, next.map(|last| SummaryPage::Leaves(leaves, ListPage::After(last))))
            }
            _ => {
                let different_leaves = context.find_different_leaves(&summary.logs, &digests);
                // In a leaf without a digest, the peer has listed all its logs.
                let leaves = digests.iter().map(|(leaf, _)| *leaf);
                let leaves: LeafSet = leaves.filter(|it| different_leaves.contains(*it)).collect();
                if digests.len() > leaves.iter().count() {
                    count_branch("restart: equal leaf skipped");
                }
                let next_page = SummaryPage::Leaves(leaves, ListPage::First);
                let next_page = (leaves != LeafSet::default()).then_some(next_page);
                let has_many_leaves = leaves.iter().count() > context.count_few_logs();
                (PeerSummary { summary, different_leaves, has_many_leaves }, next_page)
            }
        };
        match next_page.filter(|_| needs_logs) {
            Some(next_page) => {
                count_branch("restart: summary continued in another page");
                self.0.insert(node, (joined, next_page));
                AssemblyStep::RequestNextPage
            }
            None => AssemblyStep::Complete(joined),
        }
    }
}
