//! The write-ahead log that all databases share.
//!
//! - A *frame* is one group commit, and is valid or absent as a whole.
//! - A *segment* is a file of frames. It is overwritten in place once a checkpoint covers it,
//!   because an fsync is faster when it changes no metadata.
//! - An *extent* is a run of consecutive frames that one process wrote to one segment.
//! - The WAL's *root* lists the extents. Every extent but the last is closed: the root has its end.
//! - The *anchor* is the checkpoint's reference to the WAL.
//!
//! Invariants:
//! 1. A frame is written only after its extent is in both copies of the root, and after its
//!    predecessor is synced. Each frame thus proves that every earlier one was synced.
//! 2. A frame counts only at its position in a listed extent: it has the extent's process start,
//!    the next LSN and its predecessor's checksum. A stale or misdirected frame never does.
//! 3. No block of a listed extent is written twice. A segment is reused or removed only after both
//!    copies of the root have dropped its extents.
//! 4. A bad frame is a torn tail if it is in the open extent, can be read, and neither a later
//!    frame, the root nor the anchor states that it was synced. Any other is damage.
//! 5. Bodies hold users' data. A frame without an intact predecessor is therefore applied only if
//!    its extent's nonce is secret.

mod entry;
mod extension;
mod frame;
mod replay;
mod root;
#[cfg(test)]
mod tests;
mod writer;

use serde::{Deserialize, Serialize};

pub(crate) use self::entry::encode_change;
pub(crate) use self::extension::SlotTable;
pub(crate) use self::frame::{HEADER_BYTES, compute_frame_charge};
pub use self::replay::{Replay, replay_wal};
use self::root::{RootFiles, WalRoot};
pub use self::writer::WalWriter;
use crate::disk::parse_file_number;
use crate::{Directory, StorageError};

const SEGMENT_PREFIX: &str = "wal-";
/// No node counts this far, so a larger LSN or offset is damage, and a smaller one cannot overflow.
const MAX_COUNTER: u64 = u64::MAX / 4;

fn format_segment_name(number: u64) -> String {
    format!("{SEGMENT_PREFIX}{number}")
}

/// Returns whether `name` is a file of frames.
pub fn is_segment_file(name: &str) -> bool {
    parse_file_number(name, SEGMENT_PREFIX).is_some()
}

/// What a checkpoint stores about the WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalAnchor {
    wal_id: u64,
    start_lsn: u64,
    /// An LSN below which every change was synced.
    synced_lsn: u64,
}

impl WalAnchor {
    /// Returns the LSN at which a replay starts.
    pub fn get_start_lsn(&self) -> u64 {
        self.start_lsn
    }

    /// Records that a checkpoint covers the changes below `start_lsn`, at which a slot table begins,
    /// and that those below `synced_lsn` are synced.
    pub fn advance(&mut self, start_lsn: u64, synced_lsn: u64) {
        assert!(start_lsn <= synced_lsn, "start_lsn {start_lsn} is above synced_lsn {synced_lsn}");
        (self.start_lsn, self.synced_lsn) = (start_lsn, synced_lsn);
    }
}

/// Durably starts an empty WAL in place of any earlier one. `nonce` must be random.
pub fn create_wal(directory: &Directory, nonce: u64) -> Result<WalAnchor, StorageError> {
    let (mut files, _) = RootFiles::read(&directory.with_reserve(), nonce)?;
    files.write(&WalRoot { wal_id: nonce, ..WalRoot::default() })?;
    Ok(WalAnchor { wal_id: nonce, start_lsn: 0, synced_lsn: 0 })
}
