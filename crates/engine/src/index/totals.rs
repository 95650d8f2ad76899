//! The totals of a run: those of its entries, less those of the entries that they hide in older runs.
//! So the sum over all runs gives the totals of the index.

use std::collections::BTreeMap;

use pagegate_protocol::{ClusterMap, DatabaseId};
use pagegate_replication::replica::IdleTotals;
use serde::{Deserialize, Serialize};

use crate::pages::{Entry, FileId, FileKind, MAX_COUNTER};

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub logs: IdleTotals,
    /// The size of the layers in each file, unless it is 0.
    pub file_bytes: BTreeMap<FileId, i64>,
}

impl Totals {
    fn add_file_bytes(&mut self, file: FileId, bytes: i64) {
        let sum = self.file_bytes.entry(file).or_default();
        *sum = sum.wrapping_add(bytes);
        if *sum == 0 {
            self.file_bytes.remove(&file);
        }
    }

    /// Adds `entry`, or with a `sign` of -1 subtracts it. A replaced entry is subtracted first.
    pub fn add_entry(&mut self, map: &ClusterMap, id: DatabaseId, entry: &Entry, sign: i64) {
        if !entry.is_empty() {
            self.logs.add_log(map, id, entry.restore_log(Vec::new()), sign);
            entry
                .iter_extents()
                .for_each(|it| self.add_file_bytes(it.file, sign * it.length as i64));
        }
    }

    /// Applies the totals of a newer run.
    pub fn add_totals(&mut self, newer: Self) {
        self.logs.add_totals(newer.logs);
        newer.file_bytes.into_iter().for_each(|(file, bytes)| self.add_file_bytes(file, bytes));
    }

    /// See [`IdleTotals::normalize`].
    pub fn normalize(&mut self, map: &ClusterMap) -> bool {
        let is_in_range = |(file, bytes): (&FileId, &i64)| {
            file.kind == FileKind::Segment
                && file.number <= MAX_COUNTER
                && (1..1 << 40).contains(bytes)
        };
        self.logs.normalize(map) && self.file_bytes.iter().all(is_in_range)
    }
}
