//! The entries of a frame. Each holds a whole [`Change`], except for an [`Extension`].

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::codec::{self, DecodeError};
use pagegate_protocol::compact::BatchFields;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Generation, LogState, MapDifference, Position, Record, ShardId,
    Snapshot,
};
use pagegate_replication::replica::{Change, LogChange, ShardRecord};
use serde::{Deserialize, Serialize};

use super::extension::{Extension, FIRST_SLOT_TAG, ReplayedSlots};

/// The disk format of a [`Change`]. The order of the variants and fields is a part of the format.
#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    /// An `Append` of a batch without its kind and hash. Only format 2 writes it.
    Batch(DatabaseId, Generation, Position, BatchFields, Cow<'a, Bytes>),
    Append(DatabaseId, Cow<'a, Record>, u64),
    Promise(DatabaseId, Generation),
    DeclareDurable(DatabaseId, Position),
    InstallSnapshot(DatabaseId, Position, Cow<'a, Snapshot>),
    Remove(DatabaseId),
    Shard(ShardId, Cow<'a, ShardRecord>),
    Map(Cow<'a, ClusterMap>),
    /// With the encoded list of the database's layers.
    InstallStaged(DatabaseId, Cow<'a, LogState>, Bytes),
    MapDifference(Arc<MapDifference>),
    /// A `Batch` after the slot that it defines.
    Definition(u64, DatabaseId, Generation, Position, BatchFields, Cow<'a, Bytes>),
}

/// An entry whose change may depend on earlier ones.
pub(super) enum DecodedEntry {
    /// With the slot that it defines.
    Whole(Change, Option<u64>),
    Extension(Extension),
}

impl DecodedEntry {
    /// Returns `None` if the entry depends on a lost one.
    pub fn resolve_change(self, slots: &mut ReplayedSlots) -> Option<Change> {
        match self {
            Self::Whole(change, slot) => {
                if let (Some(slot), Change::Log(id, LogChange::Append { record, .. })) =
                    (slot, &change)
                {
                    slots.define_slot(slot, *id, record);
                }
                Some(change)
            }
            Self::Extension(extension) => slots.resolve_extension(extension),
        }
    }
}

/// Appends to `frame` the entry that defines `slot` as `record`, a `RecordKind::Batch` of `database`.
pub(super) fn encode_definition(
    slot: u64,
    database: DatabaseId,
    record: &Record,
    durable_index: u64,
    frame: &mut Vec<u8>,
) {
    let (fields, patches) =
        (BatchFields::new(record, durable_index), Cow::Borrowed(&record.patches));
    let entry =
        Entry::Definition(slot, database, record.generation, record.previous, fields, patches);
    codec::encode_into(&entry, frame);
}

/// Appends the entry of `change` to `frame`.
pub(crate) fn encode_change(change: &Change, frame: &mut Vec<u8>) {
    let entry = match change {
        Change::Log(id, LogChange::Append { record, durable_index }) => {
            Entry::Append(*id, Cow::Borrowed(record), *durable_index)
        }
        Change::Log(id, LogChange::Promise(generation)) => Entry::Promise(*id, *generation),
        Change::Log(id, LogChange::DeclareDurable(position)) => {
            Entry::DeclareDurable(*id, *position)
        }
        Change::Log(id, LogChange::InstallSnapshot { base, snapshot }) => {
            Entry::InstallSnapshot(*id, *base, Cow::Borrowed(snapshot))
        }
        Change::Log(id, LogChange::InstallStaged { state, layers }) => {
            Entry::InstallStaged(*id, Cow::Borrowed(state), layers.clone())
        }
        Change::Log(id, LogChange::Remove) => Entry::Remove(*id),
        Change::Shard(id, record) => Entry::Shard(*id, Cow::Borrowed(record)),
        Change::Map(map) => Entry::Map(Cow::Borrowed(map)),
        Change::MapDifference(difference) => Entry::MapDifference(difference.clone()),
    };
    codec::encode_into(&entry, frame);
}

/// Decodes the entries of a frame's `body`.
pub(super) fn decode_entries(mut body: &[u8]) -> Result<Vec<DecodedEntry>, DecodeError> {
    let mut entries = Vec::new();
    while !body.is_empty() {
        let tag: u64 = codec::decode_next(&mut { body })?;
        entries.push(if tag >= FIRST_SLOT_TAG {
            DecodedEntry::Extension(Extension::decode_next(&mut body)?)
        } else {
            let entry: Entry<'_> = codec::decode_next(&mut body)?;
            let slot = if let Entry::Definition(slot, ..) = entry { Some(slot) } else { None };
            DecodedEntry::Whole(entry.into_change(), slot)
        });
    }
    Ok(entries)
}

impl Entry<'_> {
    fn into_change(self) -> Change {
        match self {
            Self::Batch(id, generation, previous, fields, patches)
            | Self::Definition(_, id, generation, previous, fields, patches) => {
                let record = fields.seal_record(generation, previous, patches.into_owned());
                let durable_index = fields.get_durable_index(previous);
                Change::Log(id, LogChange::Append { record, durable_index })
            }
            Self::Append(id, record, durable_index) => {
                Change::Log(id, LogChange::Append { record: record.into_owned(), durable_index })
            }
            Self::Promise(id, generation) => Change::Log(id, LogChange::Promise(generation)),
            Self::DeclareDurable(id, position) => {
                Change::Log(id, LogChange::DeclareDurable(position))
            }
            Self::InstallSnapshot(id, base, snapshot) => {
                let snapshot = Box::new(snapshot.into_owned());
                Change::Log(id, LogChange::InstallSnapshot { base, snapshot })
            }
            Self::InstallStaged(id, state, layers) => Change::Log(
                id,
                LogChange::InstallStaged { state: state.into_owned().into(), layers },
            ),
            Self::Remove(id) => Change::Log(id, LogChange::Remove),
            Self::Shard(id, record) => Change::Shard(id, record.into_owned()),
            Self::MapDifference(difference) => Change::MapDifference(difference),
            Self::Map(map) => Change::Map(Arc::new(map.into_owned())),
        }
    }
}
