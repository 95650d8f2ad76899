//! Stores the records that a checkpoint does not fold.
//!
//! ```text
//! tail = postcard(Record)*
//! ```

use pagegate_protocol::{DatabaseId, Record, codec};

use super::output::OutputFile;
use super::{Extent, Source, TailExtent, compute_extent_checksum};
use crate::StorageError;

/// The size at which a tail continues in another extent, which bounds the memory that one takes.
const EXTENT_BYTES: usize = 8 << 20;

/// Appends `records`, which are consecutive, to `file`, and their extents to `tail`.
pub(super) fn write_tail(
    file: &mut OutputFile,
    database: DatabaseId,
    records: impl Iterator<Item = Record>,
    tail: &mut Vec<TailExtent>,
) -> Result<(), StorageError> {
    let (mut records, mut bytes) = (records.peekable(), Vec::new());
    while let Some(first) = records.next() {
        let mut last = first.get_position();
        codec::encode_into(&first, &mut bytes);
        while let Some(record) = records.next_if(|_| bytes.len() < EXTENT_BYTES) {
            codec::encode_into(&record, &mut bytes);
            last = record.get_position();
        }
        let (offset, checksum) = (file.get_length(), compute_extent_checksum(database, &bytes));
        let extent = Extent { file: file.id, offset, length: bytes.len() as u64, checksum };
        let first_index = first.get_position().index;
        tail.push(TailExtent { extent, first_index, last });
        file.append(&bytes)?;
        bytes.clear();
    }
    Ok(())
}

pub(crate) fn read_tail(
    source: &mut Source<'_>,
    database: DatabaseId,
    TailExtent { extent, .. }: &TailExtent,
) -> Result<Vec<Record>, StorageError> {
    let bytes = source.read(extent.file, extent.get_range())?;
    extent.verify_part(database, extent.offset, &bytes, extent.checksum)?;
    codec::decode_all(&bytes).collect::<Result<_, _>>().map_err(|_| extent.report_malformed())
}
