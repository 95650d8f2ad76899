//! The entries of a WAL frame.
//!
//! Nearly every entry is a batch that continues its log in the same generation. Such an *extension*
//! omits the generation, the previous position and most of the database's identifier. Replay takes
//! them from the one log on whose head the record has the stored hash.
//!
//! ```text
//! entry = postcard(Change) | 0x7f postcard(Extension)
//! ```

use bytes::Bytes;
use pagegate_protocol::codec::{self, DecodeError};
use pagegate_protocol::compact::BatchFields;
use pagegate_protocol::{DatabaseId, Head, Record};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{Change, LogChange, Replica};
use serde::{Deserialize, Serialize};

/// Replaces the variant index of a [`Change`].
const EXTENSION_TAG: u8 = 0x7f;

pub(crate) enum Entry {
    Change(Change),
    Extension(Extension<Bytes>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Extension<Patches> {
    database_prefix: [u8; 4],
    /// See [`compute_check`].
    check: [u8; 8],
    fields: BatchFields,
    patches: Patches,
}

/// Returns the XOR of the record's hash and the two halves of `database`.
fn compute_check(database: DatabaseId, record: &Record) -> [u8; 8] {
    let halves = u128::from_be_bytes(database.to_bytes());
    (record.hash ^ halves as u64 ^ (halves >> 64) as u64).to_le_bytes()
}

/// Appends to `frame` the entry of `record`, a batch on the head of `database`.
pub(crate) fn encode_extension(
    database: DatabaseId,
    record: &Record,
    durable_index: u64,
    frame: &mut Vec<u8>,
) {
    let extension = Extension {
        database_prefix: database.to_bytes().as_chunks().0[0],
        check: compute_check(database, record),
        fields: BatchFields::new(record, durable_index),
        patches: &record.patches,
    };
    frame.push(EXTENSION_TAG);
    codec::encode_into(&extension, frame);
}

impl Entry {
    /// Decodes the entries of a frame's `body`.
    pub fn decode_all(mut body: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let mut entries = Vec::new();
        while let Some((&tag, remainder)) = body.split_first() {
            entries.push(if tag == EXTENSION_TAG {
                body = remainder;
                Self::Extension(codec::decode_next(&mut body)?)
            } else {
                Self::Change(codec::decode_next(&mut body)?)
            });
        }
        Ok(entries)
    }

    /// Returns the entry's change. An extension has none if it continues no log of `replica`: a
    /// checkpoint already includes it, or it follows a gap in the WAL.
    pub fn into_change(self, replica: &Replica) -> Option<Change> {
        let Extension { database_prefix, check, fields, patches } = match self {
            Self::Change(change) => return Some(change),
            Self::Extension(extension) => extension,
        };
        let [first, last] = [0, 0xff].map(|filler| {
            DatabaseId::from_bytes(std::array::from_fn(|index| {
                database_prefix.get(index).copied().unwrap_or(filler)
            }))
        });
        for (database, log) in replica.iter_logs_in(first..=last) {
            let Head { generation, position: previous } = log.get_head();
            let record = fields.seal_record(generation, previous, patches.clone());
            if compute_check(database, &record) == check {
                let durable_index = fields.get_durable_index(previous);
                return Some(Change::Log(database, LogChange::Append { record, durable_index }));
            }
        }
        count_branch("wal: extension of no head skipped");
        None
    }
}
