//! A copy of a database that takes no generation. It ends at a *durable head*: one that contains
//! every ticket resolved before the export began, and that every later log contains.
//!
//! The better log of a quorum has the first property but not the second: its tail may be on one
//! replica only. A head has the second if a host declared it durable, or if a quorum holds it and
//! has promised no later generation, because those replies are equal to acknowledgements.

use bytes::Bytes;
use pagegate_protocol::{
    Generation, Head, Incarnations, LogState, Page, Rank, Record, Reply, Transfer, count_pages,
    patch,
};

use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// A replica's reply to `Request::Query`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    pub log: LogState,
    promised: Generation,
    /// The index up to which a host declared the log durable.
    durable_index: u64,
}

impl ReplicaState {
    /// Returns the vote in a `Reply::State`.
    pub fn from_reply(reply: Reply) -> Option<(Self, Incarnations)> {
        let Reply::State { state, promised, durable_index, incarnations, .. } = reply else {
            return None;
        };
        Some((Self { log: *state, promised, durable_index }, incarnations))
    }

    /// Returns whether the replica promised a generation whose start record it lacks.
    pub fn has_unfinished_open(&self) -> bool {
        self.promised > self.log.head.generation
    }

    fn get_rank(&self) -> Rank {
        self.log.head.get_rank()
    }
}

/// Finds a durable head in the replies to queries that were sent after its creation.
#[derive(Clone, Debug, Default)]
pub struct HeadSearch {
    /// A rank that no earlier ticket exceeds: the lowest of the best ranks of all quorums so far.
    required_rank: Option<Rank>,
}

impl HeadSearch {
    /// Returns whether a quorum has replied. If there is still no result, its logs differ, or an
    /// unfinished open may replace their tail.
    pub fn has_quorum(&self) -> bool {
        self.required_rank.is_some()
    }

    /// Returns the state at a durable head and the slot of a replica that holds it. With `None`,
    /// the caller repeats the queries.
    pub fn find_head<'a>(
        &mut self,
        votes: &'a Votes<ReplicaState>,
    ) -> Option<(usize, &'a LogState)> {
        let mut candidates = Vec::new();
        for mut quorum in votes.iter_quorums() {
            quorum.sort_by_key(|(_, state)| state.get_rank());
            let [lowest, _, highest] = quorum;
            self.required_rank = self.required_rank.into_iter().chain([highest.1.get_rank()]).min();
            if lowest.1.log.head.generation == highest.1.log.head.generation
                && !quorum.iter().any(|(_, state)| state.has_unfinished_open())
            {
                candidates.push(lowest);
            }
            candidates.extend(quorum.into_iter().filter(|(_, state)| {
                state.durable_index == state.log.head.position.index
                    || has_bug(Bug::ExportUnconfirmedTail)
            }));
        }
        let required_rank = self.required_rank?;
        candidates.retain(|(_, state)| state.get_rank() >= required_rank);
        if candidates.is_empty() {
            count_branch("export: no durable head yet");
        }
        candidates.first().map(|(slot, state)| (*slot, &state.log))
    }
}

/// A database at one head.
#[derive(Debug)]
pub struct DatabaseCopy {
    pub state: LogState,
    patch_lists: Vec<Bytes>,
}

impl DatabaseCopy {
    /// Returns the contents of a full `transfer` at `head`, or at its snapshot if that is later: a
    /// snapshot is always durable. Returns `None` if `transfer` is malformed or lacks `head`.
    pub fn from_transfer(transfer: Transfer, head: Head) -> Option<Self> {
        let is_valid = transfer.is_valid();
        let Transfer { snapshot, mut records, .. } = transfer;
        let snapshot = snapshot.unwrap_or_default();
        let (mut state, mut patch_lists) = (snapshot.state, snapshot.patch_lists);
        let is_contiguous =
            records.first().is_none_or(|first| first.previous == state.head.position);
        let is_folded = state.head.position.index > head.position.index
            && state.head.generation >= head.generation;
        records.retain(|record| record.previous.index < head.position.index);
        records.iter().for_each(|record| state.apply(record));
        patch_lists.extend(Record::collect_patches(records).into_iter().map(|(_, list)| list));
        (is_valid && is_contiguous && (is_folded || state.head == head))
            .then_some(Self { state, patch_lists })
    }

    /// Iterates over the pages of the file. An error is the index of a missing or damaged page.
    pub fn iter_pages(&self) -> impl Iterator<Item = Result<Page, u32>> {
        let mut page_patches = vec![Vec::new(); count_pages(self.state.file_size) as usize];
        for patch in self.patch_lists.iter().flat_map(|list| patch::iter_patches(list)) {
            if let Some(patches) = page_patches.get_mut(patch.page_index as usize) {
                patches.push(patch);
            }
        }
        let pages = page_patches.into_iter().map(patch::build_page);
        pages.zip(0..).map(|(page, page_index)| page.ok_or(page_index))
    }
}
