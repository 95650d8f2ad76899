//! Splits the list of a shard's logs into pages, and joins the pages of a peer's summary.
//!
//! A restart needs each log as of some time after the peer's fsync of the announcement, and not all
//! logs as of one time. So pages that agree in everything but their logs equal one summary: the same
//! process sent them, in the same state of recovery, and knew the same incarnations.

use std::collections::BTreeMap;
use std::ops::Bound;

use pagegate_protocol::{
    DatabaseId, ListPage, MAX_LISTED_LOG_COUNT, NodeId, ShardId, ShardSummary,
};

use super::Replica;
use super::database::Database;
use crate::instrumentation::{Bug, count_branch, has_bug};

impl Replica {
    /// Returns the databases of one page of `shard`, and the last one's identifier if more follow.
    pub(super) fn list_page(
        &self,
        shard: ShardId,
        page: ListPage,
    ) -> (Vec<&Database>, Option<DatabaseId>) {
        let (first, last) = self.map.get_id_range(shard).into_inner();
        let start = match page {
            ListPage::First => Bound::Included(first),
            ListPage::After(id) => Bound::Excluded(id.clamp(first, last)),
        };
        let range = self.databases.range((start, Bound::Included(last)));
        let mut remaining = range.map(|(_, database)| &**database);
        let databases: Vec<_> = remaining.by_ref().take(self.page_length).collect();
        let next = remaining.next().and(databases.last()).map(|database| database.id);
        (databases, next)
    }

    /// Lowers the number of logs in one message, so that a test with few logs has several pages.
    pub fn set_page_length(&mut self, log_count: usize) {
        self.page_length = log_count.clamp(1, MAX_LISTED_LOG_COUNT);
    }
}

/// The incomplete summaries of one shard, each with the last log of its last page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SummaryAssembler(BTreeMap<NodeId, (ShardSummary, DatabaseId)>);

/// The result of [`SummaryAssembler::add_page`].
pub(super) enum AssemblyStep {
    Complete(ShardSummary),
    RequestNextPage,
    /// The page is not the expected one. The periodic request recovers from a lost page.
    Wait,
}

impl SummaryAssembler {
    pub fn get_next_page(&self, node: NodeId) -> ListPage {
        self.0.get(&node).map_or(ListPage::First, |(_, last)| ListPage::After(*last))
    }

    pub fn add_page(
        &mut self,
        node: NodeId,
        mut summary: ShardSummary,
        page: ListPage,
        next: Option<DatabaseId>,
    ) -> AssemblyStep {
        if page != self.get_next_page(node) {
            return AssemblyStep::Wait;
        }
        if let Some((mut earlier, _)) = self.0.remove(&node) {
            let mut logs = std::mem::take(&mut earlier.logs);
            logs.append(&mut summary.logs);
            if earlier != summary {
                count_branch("restart: summary changed between its pages");
                return AssemblyStep::RequestNextPage;
            }
            summary.logs = logs;
        }
        match next.filter(|_| !has_bug(Bug::MergeFirstPageOnly)) {
            Some(last) => {
                count_branch("restart: summary continued in another page");
                self.0.insert(node, (summary, last));
                AssemblyStep::RequestNextPage
            }
            None => AssemblyStep::Complete(summary),
        }
    }
}
