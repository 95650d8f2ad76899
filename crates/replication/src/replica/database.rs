//! One database on one replica: the rules for promises, appends and reads.

pub(super) mod lease;

use std::borrow::Cow;

use bytes::Bytes;
use pagegate_protocol::{
    DatabaseId, Generation, Incarnations, LogSummary, Position, Record, RecordKind, Reply,
    Snapshot, Transfer, count_pages, patch,
};

use super::catch_up::CatchUp;
use super::{
    Change, ConnectionId, Log, LogChange, PageCondition, PageView, ReplicaOutput, WalReference,
};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// The result of offering a record to a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Placement {
    /// The record applies on the log, in place of any tail of an older generation.
    Next,
    Held,
    Gap,
    Conflict,
}

/// The result of offering a copy to a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Installation {
    /// The log has adopted the snapshot, and any records after it.
    Snapshot,
    Records,
    /// It may apply with further pieces.
    Incomplete,
    Discarded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Database {
    pub id: DatabaseId,
    pub log: Log,
    /// The LSN of the first change since a checkpoint captured the log.
    pub dirty_since: Option<u64>,
    wal_reference: WalReference,
    /// The connection of the promised generation, for late acknowledgements and the fence notice.
    owner: Option<(ConnectionId, Generation)>,
    pub catch_up: Option<Box<CatchUp>>,
    pub lease: Option<Box<lease::Lease>>,
    /// Whether a peer may not know the log's head or durable index yet.
    pub is_changed: bool,
}

/// Returns whether a full `snapshot` gives each page, with the checksum that the host wrote.
fn has_every_page(snapshot: &Snapshot) -> bool {
    let mut is_built = vec![false; count_pages(snapshot.state.file_size) as usize];
    for patch in snapshot.patch_lists.iter().flat_map(|list| patch::iter_patches(list)) {
        if let Some(is_built) = is_built.get_mut(patch.page_index as usize) {
            *is_built = patch::build_page([patch]).is_some();
        }
    }
    !is_built.contains(&false)
}

impl Database {
    pub fn new(id: DatabaseId) -> Self {
        Self {
            id,
            log: Log::default(),
            dirty_since: None,
            wal_reference: WalReference::default(),
            owner: None,
            catch_up: None,
            lease: None,
            is_changed: false,
        }
    }

    pub fn summarize(&self) -> LogSummary {
        LogSummary {
            database: self.id,
            promised: self.log.get_promised(),
            head: self.log.get_head(),
            file_size: self.log.get_file_size(u64::MAX),
            durable_index: self.log.get_durable_index(),
        }
    }

    /// Returns whether the log has reached the rank that the last restart requires.
    pub fn is_recovered(&self) -> bool {
        let required = self.catch_up.as_ref().and_then(|catch_up| catch_up.required);
        required.is_none_or(|rank| self.log.get_head().get_rank() >= rank)
            || has_bug(Bug::VoteBeforeCatchUp)
    }

    /// Persists and applies `change`, and notifies an owner that it fences.
    pub fn write(&mut self, change: LogChange, output: &mut impl ReplicaOutput) {
        if self.dirty_since.is_none() {
            self.wal_reference.head = Position::default();
        }
        let lsn = match &change {
            LogChange::Append { record, durable_index }
                if record.kind == RecordKind::Batch && self.log.is_extended_by(record) =>
            {
                output.persist_extension((self.id, &mut self.wal_reference), record, *durable_index)
            }
            _ => output.persist(&Change::Log(self.id, change.clone())),
        };
        self.dirty_since.get_or_insert(lsn);
        let (old_promise, is_removal) = (self.log.get_promised(), change == LogChange::Remove);
        assert!(self.log.apply(change), "a change does not fit the log of database {}", self.id);
        assert!(
            is_removal || self.log.get_promised() >= old_promise,
            "the promise of {} fell",
            self.id
        );
        let promised = self.log.get_promised();
        if let Some((connection, old)) = self.owner.take_if(|(_, owner)| *owner < promised) {
            count_branch("replica: previous owner notified");
            output.send_reply(connection, &Reply::Fenced { nonce: old.nonce, promised });
        }
    }

    pub fn promise(&mut self, generation: Generation, output: &mut impl ReplicaOutput) {
        if generation > self.log.get_promised() {
            self.write(LogChange::Promise(generation), output);
        }
    }

    /// Refuses `generation` if a higher one is promised. Returns whether it may proceed.
    pub fn check_fence(
        &self,
        connection: ConnectionId,
        generation: Generation,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let promised = self.log.get_promised();
        if generation >= promised || has_bug(Bug::SkipFence) {
            return true;
        }
        count_branch("replica: stale generation refused");
        output.send_reply(connection, &Reply::Fenced { nonce: generation.nonce, promised });
        false
    }

    pub fn set_owner(&mut self, connection: ConnectionId, generation: Generation) {
        self.owner = Some((connection, generation));
    }

    pub fn is_owned_by(&self, connection: ConnectionId, generation: Generation) -> bool {
        self.owner == Some((connection, generation))
    }

    pub fn clear_owner(&mut self) {
        self.owner = None;
    }

    pub fn get_owner_connection(&self) -> Option<ConnectionId> {
        self.owner.map(|(connection, _)| connection)
    }

    /// Returns whether the host's patches do not fit this replica's pages. A start record is still
    /// acknowledged, so that the database can be deleted, or opened through the other replicas.
    fn withholds_acknowledgements(&self) -> bool {
        self.log.pages.condition == PageCondition::Mismatched
            && !matches!(self.log.get_last_kind(), Some(RecordKind::Start { .. }))
    }

    /// Acknowledges the head to its generation, if that is the owner and the replica may vote.
    pub fn acknowledge(&self, vote: Option<Incarnations>, output: &mut impl ReplicaOutput) {
        let head = self.log.get_head();
        if let (Some((connection, generation)), Some(incarnations)) = (self.owner, vote)
            && generation == head.generation
            && self.is_recovered()
            && !self.withholds_acknowledgements()
        {
            let reply = Reply::Ack { nonce: generation.nonce, head: head.position, incarnations };
            output.send_reply(connection, &reply);
        }
    }

    /// Classifies a record whose generation passed the fence.
    pub fn find_placement(&self, record: &Record) -> Placement {
        let (head, position) = (self.log.get_head(), record.get_position());
        if record.previous == head.position {
            return Placement::Next;
        }
        if record.generation == head.generation && position.index <= head.position.index + 1 {
            // A generation has one chain. A folded record can no longer be compared, but the
            // acknowledgement carries the head's hash, which the host checks.
            let is_folded = position.index < self.log.get_base().head.position.index;
            let is_held = is_folded || self.log.contains(position);
            return if is_held { Placement::Held } else { Placement::Conflict };
        }
        if record.generation != head.generation {
            if record.previous.index < self.log.get_durable_index() {
                return Placement::Conflict;
            }
            if matches!(record.kind, RecordKind::Start { .. }) && self.log.contains(record.previous)
            {
                count_branch("replica: conflicting tail replaced");
                return Placement::Next;
            }
        }
        Placement::Gap
    }

    /// Records that `generation`'s log is durable up to `index`.
    pub fn declare_durable(
        &mut self,
        generation: Generation,
        index: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let head = self.log.get_head();
        let index = index.min(head.position.index);
        if head.generation == generation
            && index > self.log.get_durable_index()
            && let Some(durable) = self.log.find_head(index)
        {
            self.write(LogChange::DeclareDurable(durable.position), output);
        }
    }

    /// Returns the pages that `generation` may read for `head`.
    pub fn find_view(
        &self,
        generation: Generation,
        head: Position,
    ) -> Result<PageView, &'static str> {
        let base = self.log.get_base().head;
        let index = if has_bug(Bug::ServeReadsAtAnyHead) {
            self.log.get_head().position.index
        } else if self.log.contains(head) {
            head.index
        } else if head.index < base.position.index && base.generation == generation {
            count_branch("replica: read served at a later base");
            base.position.index
        } else {
            count_branch("replica: read refused for its head");
            return Err("its log does not contain the requested head");
        };
        Ok(self.log.build_view(self.id, index))
    }

    /// Returns the whole log, for an export. The patches of its snapshot come from the view.
    pub fn plan_transfer(&self) -> (Transfer, PageView) {
        let state = match self.log.ends_with_durable_delete() {
            true => self.log.compute_state(),
            false => self.log.get_base().clone(),
        };
        let base_index = state.head.position.index;
        let snapshot = (base_index > 0).then(|| Snapshot { state, ..Snapshot::default() });
        let records = self.log.iter_records_after(base_index).collect();
        let transfer = Transfer { snapshot, records, durable_index: self.log.get_durable_index() };
        (transfer, self.log.build_view(self.id, base_index))
    }

    /// Adopts `transfer`, a prefix of a peer's log, if its rank is higher, or if it is a full copy that
    /// replaces damaged pages without lowering the rank. With `staged_layers`, the snapshot's pages are
    /// in those, and are verified if it is a full one.
    pub fn install_transfer(
        &mut self,
        transfer: &Transfer,
        staged_layers: Option<Bytes>,
        output: &mut impl ReplicaOutput,
    ) -> Installation {
        let Transfer { snapshot, records, durable_index } = transfer;
        let (mut snapshot, mut records, mut durable_index) =
            (snapshot.as_ref().map(Cow::Borrowed), Cow::from(records), *durable_index);
        let last_head = records.last().map(Record::get_head);
        let Some(head) = last_head.or(snapshot.as_ref().map(|snapshot| snapshot.state.head)) else {
            return Installation::Discarded;
        };
        let (old_rank, old_durable_index) =
            (self.log.get_head().get_rank(), self.log.get_durable_index());
        let is_higher = head.get_rank() > old_rank;
        let base_index = self.log.get_base().head.position.index;
        let committed_index = self.log.find_committed_index(old_durable_index);
        let is_full_copy = match &snapshot {
            Some(snapshot) => snapshot.since_index == 0,
            None => records[0].previous.index == 0,
        };
        // Only a writer that breaks the protocol makes a log of a higher rank lack a durable record.
        // Deleting the database then makes the replicas agree again.
        let is_delete = is_full_copy && snapshot.as_ref().is_some_and(|it| !it.state.exists);
        let min_index = if is_delete { 0 } else { old_durable_index };
        if is_higher && head.position.index < min_index {
            return Installation::Discarded;
        }
        if self.log.pages.is_damaged() && is_full_copy {
            if !is_higher {
                // The peer's log may end in an abandoned tail, so only the shared prefix is used.
                let last = records.iter().rposition(|peer| self.log.contains(peer.get_position()));
                records.to_mut().truncate(last.map_or(0, |offset| offset + 1));
                let start = snapshot.as_ref().map(|snapshot| snapshot.state.head.position);
                let end = records.last().map(Record::get_position).or(start);
                let Some(end) = end.filter(|end| self.log.contains(*end)) else {
                    return Installation::Incomplete;
                };
                records.to_mut().extend(self.log.iter_records_after(end.index));
            }
            if staged_layers.is_none() && snapshot.as_ref().is_some_and(|it| !has_every_page(it)) {
                return Installation::Discarded;
            }
            count_branch("catch-up: damaged pages replaced");
            durable_index = durable_index.max(old_durable_index);
            snapshot.get_or_insert_default();
        } else if !is_higher {
            return Installation::Incomplete;
        } else {
            let is_held =
                |position: Position| position.index < base_index || self.log.contains(position);
            snapshot.take_if(|snapshot| is_held(snapshot.state.head.position));
            let applies = if let Some(snapshot) = &snapshot {
                snapshot.since_index <= committed_index
                    && snapshot.state.head.position.index > min_index
            } else {
                records.to_mut().retain(|record| !is_held(record.get_position()));
                records.first().is_some_and(|first| self.log.can_append(first.previous))
            };
            if !applies {
                count_branch("catch-up: transfer no longer applies");
                return Installation::Discarded;
            }
        }
        let installation =
            if snapshot.is_some() { Installation::Snapshot } else { Installation::Records };
        match (snapshot.map(Cow::into_owned), staged_layers) {
            (Some(Snapshot { state, .. }), Some(layers)) => {
                self.write(LogChange::InstallStaged { state: state.into(), layers }, output);
            }
            (Some(snapshot), None) => {
                count_branch(match snapshot.since_index {
                    0 => "catch-up: full snapshot installed",
                    _ => "catch-up: partial snapshot installed",
                });
                let base = self.log.find_head(committed_index).expect("the log has it").position;
                self.write(LogChange::InstallSnapshot { base, snapshot: snapshot.into() }, output);
            }
            (None, _) => {}
        }
        for record in records.into_owned() {
            count_branch("catch-up: record installed");
            self.write(LogChange::Append { record, durable_index }, output);
        }
        assert!(
            self.log.get_head().get_rank() >= old_rank && self.log.get_durable_index() >= min_index,
            "a copy lowered the rank or the durable index of {}",
            self.id
        );
        installation
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::PAGE_SIZE;

    use super::*;

    #[test]
    fn a_full_copy_needs_every_page_with_its_checksum() {
        let mut list = Vec::new();
        patch::encode_difference(0, None, &[1; PAGE_SIZE], &mut list);
        let first_length = list.len();
        patch::encode_difference(1, None, &[2; PAGE_SIZE], &mut list);
        let is_accepted = |list: &[u8]| {
            let mut snapshot =
                Snapshot { patch_lists: vec![list.to_vec().into()], ..Snapshot::default() };
            snapshot.state.file_size = 2 * PAGE_SIZE as u64;
            has_every_page(&snapshot)
        };
        assert!(is_accepted(&list));
        assert!(!is_accepted(&list[..first_length]));
        list[100] ^= 1;
        assert!(!is_accepted(&list));
    }
}
