//! The read that accompanies an open's start record: the hot pages, or the changes to a copy.

use std::time::Duration;

use pagegate_protocol::{
    Changes, Generation, LogState, NodeId, PageSelection, Position, Request, count_pages,
};

use super::read_scheduler::{ReadId, ReadScheduler};
use super::route::Route;
use super::{ClientOutput, ReadPriority};
use crate::instrumentation::count_branch;
use crate::page_copy::{CopyVersion, verify_changes};

/// The expected length of a reply with hot pages, which the replica chooses.
const HOT_PAGE_COUNT: usize = 128;
/// The same for the changes to a copy.
const CHANGE_PAGE_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct OpenRead {
    /// The replica whose log was adopted.
    node: NodeId,
    head: Position,
    page_count: usize,
    copy: Option<CopyVersion>,
    asked_nodes: Vec<NodeId>,
}

impl OpenRead {
    /// `state` follows the start record on `head`.
    pub fn new(node: NodeId, head: Position, state: &LogState, copy: Option<CopyVersion>) -> Self {
        let page_count = count_pages(state.file_size) as usize;
        Self { node, head, page_count, copy, asked_nodes: Vec::new() }
    }

    pub fn get_node(&self) -> NodeId {
        self.node
    }

    pub fn is_for_copy(&self) -> bool {
        self.copy.is_some()
    }

    /// Sends the read to a replica that has not failed it and makes progress, and returns whether
    /// there is one. Only a copy is worth the round trip to a second replica.
    pub fn send(
        &mut self,
        route: &Route,
        (generation, id): (Generation, ReadId),
        scheduler: &mut ReadScheduler,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> bool {
        let others = route.get_nodes().iter().filter(|_| self.is_for_copy());
        let is_usable = |node: &&NodeId| {
            !self.asked_nodes.contains(node) && scheduler.get_load(**node, now).is_some()
        };
        let Some(&node) = [&self.node].into_iter().chain(others).find(is_usable) else {
            return false;
        };
        if node != self.node {
            count_branch("open: changes read from another replica");
        }
        self.asked_nodes.push(node);
        let (database, config_epoch) = (route.database, route.get_config_epoch());
        let (ReadId { nonce, token }, head) = (id, self.head);
        let (request, page_count) = match self.copy.map(|copy| copy.build_open_request(head)) {
            Some(request) => (
                Request::ReadChanges { database, config_epoch, nonce, token, request },
                CHANGE_PAGE_COUNT,
            ),
            None => {
                let selection = PageSelection::Hot;
                let request =
                    Request::Read { database, config_epoch, generation, token, head, selection };
                (request, HOT_PAGE_COUNT)
            }
        };
        scheduler.record_send((node, id), ReadPriority::Open, page_count.min(self.page_count), now);
        output.send(&[node], &request);
        true
    }

    pub fn accepts_changes(&self, changes: &Changes) -> bool {
        self.copy.is_some_and(|copy| copy.position == changes.since)
            && changes.iter_checksums().len() == self.page_count
            && verify_changes(changes)
    }
}
