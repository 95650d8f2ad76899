//! Joins the pages of a peer's summary.
//!
//! A restart needs each log as of some time after the peer's fsync of the announcement, and not all
//! logs as of one time. So pages that agree in everything but their logs equal one summary: the same
//! process sent them, in the same state of recovery, and knew the same incarnations.

use std::collections::BTreeMap;

use pagegate_protocol::{DatabaseId, ListPage, NodeId, ShardSummary};

use crate::instrumentation::{Bug, count_branch, has_bug};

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
