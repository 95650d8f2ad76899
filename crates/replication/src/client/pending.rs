//! The sealed records of one generation that are not yet durable.
//!
//! They form a hash chain, and none of them ever changes, so every send of a record has the same bytes.

use std::collections::VecDeque;

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{Generation, Position, Record, Request};

use super::credit::TrafficClass;
use super::route::Route;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PendingRecord {
    pub record: Record,
    /// The backlog bytes that its quorum releases.
    pub charge: usize,
    pub class: TrafficClass,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PendingRecords {
    pub route: Route,
    pub generation: Generation,
    records: VecDeque<PendingRecord>,
    patch_bytes: usize,
    /// The position and the commit sequence of the last sealed record.
    last: (Position, u64),
    /// The last durable record of this generation; index 0 until the start record is durable.
    flushed: Position,
}

impl PendingRecords {
    pub fn new(route: Route, start: Record) -> Self {
        Self {
            route,
            generation: start.generation,
            patch_bytes: 0,
            last: (start.get_position(), start.commit_sequence),
            flushed: Position::default(),
            records: [PendingRecord { record: start, charge: 0, class: TrafficClass::Commit }]
                .into(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn count_patch_bytes(&self) -> usize {
        self.patch_bytes
    }

    pub fn get_flushed(&self) -> Position {
        self.flushed
    }

    /// Returns the position and the commit sequence of the last sealed record.
    pub fn get_last(&self) -> (Position, u64) {
        self.last
    }

    /// Returns the index of the first pending record, or of the next one to be sealed.
    pub fn get_first_index(&self) -> u64 {
        self.get_end_index() - self.records.len() as u64
    }

    /// Returns the index of the next record to be sealed.
    pub fn get_end_index(&self) -> u64 {
        self.last.0.index + 1
    }

    pub fn find(&self, index: u64) -> Option<&PendingRecord> {
        self.records.get(usize::try_from(index.checked_sub(self.get_first_index())?).ok()?)
    }

    /// Returns whether a log that ends at `head` needs only pending records to become current.
    pub fn can_extend(&self, head: Position) -> bool {
        let next = self.find(head.index.wrapping_add(1));
        head == next.map_or(self.last.0, |next| next.record.previous)
    }

    pub fn push(&mut self, pending: PendingRecord) {
        assert_eq!(pending.record.previous, self.last.0, "a record does not extend its log");
        self.patch_bytes += pending.record.patches.len();
        self.last = (pending.record.get_position(), pending.record.commit_sequence);
        self.records.push_back(pending);
    }

    /// Removes the first record, which has become durable.
    pub fn pop(&mut self) -> PendingRecord {
        let pending = self.records.pop_front().expect("an acknowledged record is pending");
        self.patch_bytes -= pending.record.patches.len();
        self.flushed = pending.record.get_position();
        pending
    }

    /// Loads both ends of the list into the CPU's cache.
    pub fn prefetch(&self) {
        if let (Some(first), Some(last)) = (self.records.front(), self.records.back()) {
            AddressRange::from_value(first).prefetch();
            AddressRange::from_value(last).extend(0, size_of::<PendingRecord>()).prefetch();
        }
    }

    pub fn build_append(&self, record: Record) -> Request {
        let (database, config_epoch) = (self.route.database, self.route.get_config_epoch());
        let durable_index = self.flushed.index.min(record.previous.index);
        Request::Append { database, config_epoch, record, durable_index }
    }

    pub fn build_sync(&self, sent_index: u64) -> Request {
        Request::Sync {
            database: self.route.database,
            config_epoch: self.route.get_config_epoch(),
            generation: self.generation,
            sent_index,
            durable_index: self.flushed.index,
        }
    }
}
