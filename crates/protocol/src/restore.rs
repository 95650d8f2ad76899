//! The restore of several databases, which excludes their owners and other such restores.
//!
//! The cluster map records at most one [`Restore`]. Its start record *locks* a log until the commit that
//! replaces the file, or until the map ends the restore. A replica with a locked log promises only to the
//! recorded restore. That start record is on a quorum, so restarts and clocks cannot release a lock.
//!
//! Invariants:
//! 1. Numbers rise, because each is a version of the [`AccessTable`]. A replica whose table precedes a
//!    number regards its lock as held.
//! 2. A restore takes over the locks of another only if it selects the same databases. Its promises come
//!    from a quorum that has its number, which therefore refuses the earlier restore.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::access::AccessTable;
use crate::{NamespaceId, codec};

/// A restore that has begun and not ended. Its command may have died.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Restore {
    pub number: u32,
    /// The number of the first restore that it has taken over, or else `number`.
    first_number: u32,
    pub request: RestoreRequest,
    /// The other points of the restores that it has taken over.
    pub earlier_points: Vec<String>,
    /// The state before the first of those restores. It is set before any database is changed.
    pub undo_point: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoreRequest {
    /// Random for each command.
    pub nonce: u64,
    /// The result of [`hash_selection`].
    pub selection_hash: u64,
    /// The arguments that select the databases, abbreviated for messages.
    pub selection: String,
    pub point: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Changes nothing while a restore of another selection is recorded.
    Begin(RestoreRequest),
    SetUndoPoint {
        number: u32,
        point: String,
    },
    /// Releases every lock, unless another restore has taken them over.
    End {
        number: u32,
    },
}

/// `arguments` are names, or prefixes if the restore `is_recursive`.
pub fn hash_selection(
    namespace: NamespaceId,
    is_recursive: bool,
    arguments: &BTreeSet<&String>,
) -> u64 {
    xxh3_64(&codec::encode(&(namespace, is_recursive, arguments)))
}

impl Restore {
    /// Names the restore, and the ways to end it.
    pub fn describe(&self) -> String {
        let RestoreRequest { selection, point, .. } = &self.request;
        format!(
            "the restore of {selection} to point {point} has not ended; if its command was \
             interrupted, repeat it, or run `pagegate restore --cancel`"
        )
    }
}

impl AccessTable {
    /// Applies `step`. Repeating the call changes nothing.
    pub fn update_restore(&mut self, step: &RestoreStep) {
        let number = self.version + 1;
        match (step, &mut self.restore) {
            (RestoreStep::Begin(request), None) => {
                self.restore = Some(Restore {
                    number,
                    first_number: number,
                    request: request.clone(),
                    earlier_points: Vec::new(),
                    undo_point: None,
                });
            }
            (RestoreStep::Begin(request), Some(restore))
                if restore.request.selection_hash == request.selection_hash
                    && restore.request.nonce != request.nonce =>
            {
                let earlier = std::mem::replace(&mut restore.request, request.clone());
                restore.earlier_points.push(earlier.point);
                restore.earlier_points.retain(|point| *point != request.point);
                restore.number = number;
            }
            (RestoreStep::SetUndoPoint { number, point }, Some(restore))
                if restore.number == *number && restore.undo_point.is_none() =>
            {
                restore.undo_point = Some(point.clone());
            }
            (RestoreStep::End { number }, Some(restore)) if restore.number == *number => {
                self.restore = None;
            }
            _ => return,
        }
        self.version = number;
    }

    /// Returns whether a replica may promise to an open of restore `own_number`, at a log that restore
    /// `lock_number` has locked. Each number is 0 for none.
    pub fn check_restore_lock(&self, own_number: u32, lock_number: u32) -> Result<(), String> {
        match &self.restore {
            Some(restore) if restore.number == own_number => Ok(()),
            _ if own_number > 0 => Err(format!("its map does not record restore {own_number}")),
            Some(restore) if lock_number >= restore.first_number => Err(LOCK_REFUSAL.to_owned()),
            _ if lock_number > self.version => Err(LOCK_REFUSAL.to_owned()),
            _ => Ok(()),
        }
    }
}

/// It names no database or point, since a host of any namespace may read it.
const LOCK_REFUSAL: &str = "the database is being restored; see `pagegate status`";

#[cfg(test)]
mod tests {
    use super::*;

    fn begin_restore(table: &mut AccessTable, nonce: u64, selection_hash: u64) -> u32 {
        let (selection, point) = (String::new(), format!("point-{nonce}"));
        let request = RestoreRequest { nonce, selection_hash, selection, point };
        table.update_restore(&RestoreStep::Begin(request));
        table.restore.as_ref().unwrap().number
    }

    #[test]
    fn lock_lasts_from_any_earlier_table_until_the_last_successor_ends() {
        let mut table = AccessTable::default();
        let earlier_table = table.clone();
        let first = begin_restore(&mut table, 1, 7);
        assert_eq!(begin_restore(&mut table, 1, 7), first, "a repeated request");
        assert_eq!(begin_restore(&mut table, 2, 8), first, "another selection");
        earlier_table.check_restore_lock(0, first).unwrap_err();
        earlier_table.check_restore_lock(first, 0).unwrap_err();
        table.check_restore_lock(0, 0).unwrap();
        table.update_restore(&RestoreStep::SetUndoPoint { number: first, point: "undo".into() });

        let second = begin_restore(&mut table, 3, 7);
        table.update_restore(&RestoreStep::SetUndoPoint { number: second, point: "mixed".into() });
        table.update_restore(&RestoreStep::End { number: first });
        let restore = table.restore.as_ref().unwrap();
        assert_eq!(restore.undo_point.as_deref(), Some("undo"));
        assert_eq!(restore.earlier_points, ["point-1"]);
        table.check_restore_lock(0, first).unwrap_err();
        table.check_restore_lock(first, first).unwrap_err();
        table.check_restore_lock(second, first).unwrap();

        table.update_restore(&RestoreStep::End { number: second });
        table.check_restore_lock(second, second).unwrap_err();
        table.check_restore_lock(0, second).unwrap();
        begin_restore(&mut table, 4, 8);
        table.check_restore_lock(0, second).unwrap();
    }
}
