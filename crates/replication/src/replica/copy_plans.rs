//! The source's side of a copy: what to send of each log, and how to divide that into replies.

use std::iter;

use bytes::Bytes;
use pagegate_protocol::{
    CopyPiece, CopyRequest, DatabaseId, LogState, MAX_COPIED_LOG_COUNT, MAX_COPY_BYTES, NodeId,
    Record, RecordKind, Reply, Role, SnapshotSlice, count_record_bytes,
};

use super::{ConnectionId, Log, Pace, PageView, Replica, ReplicaOutput};
use crate::instrumentation::count_branch;

/// The size at which a piece or a reply ends. The receiver takes no commit while it installs one.
pub const REPLY_BYTES: usize = 256 << 10;
/// More durable records than this are sent as a snapshot. A busy database changes the same rows
/// again, and the receiver's work then follows the bytes that differ and not the commits.
const MAX_UNMERGED_RECORD_COUNT: u64 = 16;
/// So are records of this size together, which the receiver then need not write to its WAL.
const MAX_UNMERGED_BYTES: usize = 1 << 20;

/// The changes that the storage engine reads from `view`, which is at `state`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotPlan {
    pub since_index: u64,
    pub first_page: u32,
    state: LogState,
    pub view: PageView,
}

/// What a source sends of one log. Without a snapshot and records, that is a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CopyPlan {
    pub database: DatabaseId,
    pub snapshot: Option<Box<SnapshotPlan>>,
    records: Vec<Record>,
    durable_index: u64,
    /// Whether the log ends with `records`.
    is_last: bool,
}

/// The patch lists of a range of pages, and the first page after it unless none has changed.
pub type PageRange = (Vec<Bytes>, Option<u32>);

/// The answer to one `Request::Copy`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CopyTask {
    pub connection: ConnectionId,
    pub token: u64,
    pub pace: Pace,
    pub max_bytes: usize,
    /// Never empty.
    pub plans: Vec<CopyPlan>,
}

impl CopyPlan {
    fn new_refusal(database: DatabaseId) -> Self {
        Self { database, snapshot: None, records: Vec::new(), durable_index: 0, is_last: true }
    }

    pub fn count_record_bytes(&self) -> usize {
        self.records.iter().map(count_record_bytes).sum()
    }

    /// Returns the pieces, given the `ranges` that were read of the snapshot.
    fn build_pieces(&self, ranges: Vec<PageRange>) -> Vec<CopyPiece> {
        let Self { database, durable_index, .. } = *self;
        let build_piece = |slice| CopyPiece {
            database,
            slice,
            records: Vec::new(),
            durable_index,
            is_last: false,
        };
        let mut pieces = Vec::new();
        if let Some(SnapshotPlan { since_index, first_page, state, .. }) = self.snapshot.as_deref()
        {
            let mut cursor = Some(*first_page);
            for (patch_lists, next_page) in ranges {
                let first_page = std::mem::replace(&mut cursor, next_page).expect("a page remains");
                let (since_index, state) = (*since_index, state.clone());
                let slice =
                    SnapshotSlice { since_index, state, first_page, next_page, patch_lists };
                pieces.push(build_piece(Some(slice.into())));
            }
            if cursor.is_some() {
                count_branch("copy: snapshot exceeds the credit");
                return pieces;
            }
        } else {
            pieces.push(build_piece(None));
        }
        let mut piece_bytes = 0;
        for record in &self.records {
            if piece_bytes >= REPLY_BYTES {
                pieces.push(build_piece(None));
                piece_bytes = 0;
            }
            piece_bytes += count_record_bytes(record);
            pieces.last_mut().expect("pushed above").records.push(record.clone());
        }
        pieces.last_mut().expect("pushed above").is_last = self.is_last;
        pieces
    }
}

impl CopyTask {
    /// Returns the replies. `read_snapshot` gets the index of a plan, its snapshot and the bytes that
    /// remain of the credit. It returns at least one range, or `None` after an error.
    pub fn build_replies<'a>(
        &'a self,
        mut read_snapshot: impl FnMut(usize, &'a SnapshotPlan, usize) -> Option<Vec<PageRange>>,
    ) -> Vec<Reply> {
        let (mut messages, mut message_bytes) = (vec![Vec::new()], 0);
        let mut remaining_bytes = self.max_bytes;
        for (index, plan) in self.plans.iter().enumerate() {
            let ranges = (plan.snapshot.as_ref())
                .map_or(Some(Vec::new()), |it| read_snapshot(index, it, remaining_bytes));
            let pieces = match ranges {
                Some(ranges) => plan.build_pieces(ranges),
                None => vec![CopyPiece::new_refusal(plan.database)],
            };
            for piece in pieces {
                if message_bytes > 0 && message_bytes + piece.count_bytes() > REPLY_BYTES {
                    messages.push(Vec::new());
                    message_bytes = 0;
                }
                message_bytes += piece.count_bytes();
                remaining_bytes = remaining_bytes.saturating_sub(piece.count_bytes());
                messages.last_mut().expect("it is never empty").push(piece);
            }
            if remaining_bytes == 0 {
                break;
            }
        }
        let (token, message_count) = (self.token, messages.len());
        let build_reply =
            |(pieces, count)| Reply::Copies { token, pieces, is_last: count == message_count };
        iter::zip(messages, 1..).map(build_reply).collect()
    }
}

/// Where the copy of a log begins.
pub(super) enum CopyStart {
    /// With the records after this index.
    Records(u64),
    /// With the changes from the first index up to the second.
    Snapshot(u64, u64),
}

impl Log {
    /// Returns the index of the last complete record up to `index`, or that of the base.
    pub(super) fn find_committed_index(&self, index: u64) -> u64 {
        let last = self.find_complete_record(index).map(|record| record.get_position());
        last.unwrap_or(self.get_base().head.position).index
    }

    /// Returns the request for what a log of a higher rank has beyond this one.
    pub(super) fn build_copy_request(&self, database: DatabaseId) -> CopyRequest {
        let (rank, position) = (self.get_head().get_rank(), self.get_head().position);
        let since_index = self.find_committed_index(self.get_durable_index());
        CopyRequest { rank, position, since_index, ..CopyRequest::new_full(database) }
    }

    pub(super) fn ends_with_durable_delete(&self) -> bool {
        matches!(self.get_last_kind(), Some(RecordKind::Start { exists: false, .. }))
            && self.get_head().position.index == self.get_durable_index()
    }

    pub(super) fn can_serve_pages(&self) -> bool {
        !self.pages.is_damaged() && !self.pages.is_unconfirmed
    }

    /// Returns `None` if this log has nothing for the sender of `request`.
    pub(super) fn find_copy_start(&self, request: &CopyRequest) -> Option<CopyStart> {
        let CopyRequest { rank, position, since_index, first_page, .. } = *request;
        if self.get_head().get_rank() <= rank {
            return None;
        }
        let durable_index = self.find_committed_index(self.get_durable_index());
        if self.ends_with_durable_delete() {
            // A full disk has no space for what precedes the delete, and needs the delete most.
            count_branch("replica: delete copied without its history");
            return Some(CopyStart::Snapshot(0, durable_index));
        }
        if let Some(first_page) = first_page {
            // The receiver has learned that `position` is durable, which this log may not know.
            let is_held = self.contains(position)
                && self.find_committed_index(position.index) == position.index;
            let is_newer = durable_index > position.index;
            let index = match (is_held, is_newer) {
                (true, true) if first_page > 0 => position.index,
                (_, true) => durable_index,
                (true, false) => position.index,
                (false, false) => return None,
            };
            return (since_index < index).then_some(CopyStart::Snapshot(since_index, index));
        }
        let base_index = self.get_base().head.position.index;
        let after_index = if self.contains(position) { position.index } else { since_index };
        let missing_count = durable_index.saturating_sub(after_index);
        let missing = self.iter_records_after(after_index).take(missing_count as usize);
        let is_merged = missing_count > MAX_UNMERGED_RECORD_COUNT
            || missing.map(|record| record.patches.len()).sum::<usize>() >= MAX_UNMERGED_BYTES;
        if after_index >= base_index && !(is_merged && self.can_serve_pages()) {
            return Some(CopyStart::Records(after_index));
        }
        (since_index < durable_index).then_some(CopyStart::Snapshot(since_index, durable_index))
    }

    /// Plans the answer to `request`, with one record and further ones within `max_record_bytes`.
    fn plan_copy(&self, request: &CopyRequest, max_record_bytes: usize) -> Option<CopyPlan> {
        let database = request.database;
        let (snapshot, after_index) = match self.find_copy_start(request)? {
            CopyStart::Records(after_index) => (None, after_index),
            CopyStart::Snapshot(since_index, index) => {
                if !self.can_serve_pages() {
                    return None;
                }
                let first_page = request.first_page.filter(|_| since_index == request.since_index);
                let first_page = first_page.unwrap_or(0);
                if first_page > 0 && index > request.position.index {
                    count_branch("copy: pass continued at a later state");
                }
                let (state, view) =
                    (self.compute_committed_state(index), self.build_view(database, index));
                let snapshot = SnapshotPlan { since_index, first_page, state, view };
                (Some(snapshot.into()), index)
            }
        };
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for record in self.iter_records_after(after_index) {
            if byte_count >= max_record_bytes {
                break;
            }
            byte_count += count_record_bytes(&record);
            records.push(record);
        }
        let is_last =
            after_index.saturating_add(records.len() as u64) >= self.get_head().position.index;
        // A record of an earlier generation is durable through a later start record. A log that called it
        // durable without that record would report a conflict to a generation that is only fenced.
        let is_declared = records.first().is_none_or(|first| {
            is_last && byte_count <= REPLY_BYTES || first.generation == self.get_head().generation
        });
        let durable_index = if is_declared { self.get_durable_index() } else { 0 };
        Some(CopyPlan { database, snapshot, records, durable_index, is_last })
    }
}

impl Replica {
    /// Returns whether a quorum or a host may wait for this node's copy of the log `id` to `role`.
    pub fn is_copy_urgent(&self, role: Role, id: DatabaseId) -> bool {
        let (Role::Node(requester), Some(shard)) = (role, self.shards.get(&self.map.get_shard(id)))
        else {
            return true;
        };
        let config = &shard.record.config;
        let mut others = shard.iter_required_peers().filter(|peer| *peer != requester);
        (config.is_joint() || config.members.contains(&requester))
            && !others.all(|peer| self.is_peer_working(peer))
    }

    pub(super) fn is_peer_working(&self, peer: NodeId) -> bool {
        self.last_heard.contains_key(&peer) && !self.silent_nodes.is_suspected(peer)
    }

    /// A copy is not a vote, so restarting members serve each other once they have probed.
    pub(super) fn serve_copy(
        &self,
        (connection, role): (ConnectionId, Role),
        token: u64,
        (max_bytes, is_paced): (u32, bool),
        logs: &[CopyRequest],
        output: &mut impl ReplicaOutput,
    ) {
        let max_bytes = (max_bytes as usize).clamp(1, MAX_COPY_BYTES);
        let (mut plans, mut remaining_bytes, mut is_urgent) = (Vec::new(), max_bytes, false);
        for request in logs.iter().take(MAX_COPIED_LOG_COUNT) {
            let id = request.database;
            let log = self.get_log(id).filter(|_| self.is_history_checked(id));
            let plan = log.and_then(|log| log.plan_copy(request, remaining_bytes));
            let plan = plan.unwrap_or(CopyPlan::new_refusal(id));
            remaining_bytes = remaining_bytes.saturating_sub(plan.count_record_bytes());
            is_urgent = is_urgent || self.is_copy_urgent(role, id);
            plans.push(plan);
            if remaining_bytes == 0 {
                break;
            }
        }
        if plans.is_empty() {
            let reply = Reply::Copies { token, pieces: Vec::new(), is_last: true };
            return output.send_reply(connection, &reply);
        }
        let pace = if is_urgent {
            count_branch("catch-up: urgent copy served");
            Pace::Urgent
        } else if is_paced {
            Pace::Repair
        } else {
            Pace::CatchUp
        };
        output.start_copy(CopyTask { connection, token, pace, max_bytes, plans });
    }
}
