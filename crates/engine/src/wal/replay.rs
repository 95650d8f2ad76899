//! Reads the WAL from the device at a start, and tells a torn tail from damage.

use pagegate_protocol::compute_checksum;
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::Change;

use super::entry::{DecodedEntry, decode_entries};
use super::extension::ReplayedSlots;
use super::frame::{
    Cursor, FrameHeader, HEADER_BYTES, build_start_nonce, compute_frame_charge, is_secret_nonce,
};
use super::root::{Extent, RootFiles, WalRoot};
use super::{MAX_COUNTER, WalAnchor, WalWriter, format_segment_name};
use crate::{BLOCK_BYTES, DataFile, Directory, StorageError, StorageOptions};

const READ_AHEAD_BYTES: u64 = 1 << 20;

/// The result of reading the WAL.
pub struct Replay {
    /// The LSN of the next change. It is at least the anchor's synced LSN.
    pub next_lsn: u64,
    /// The charges of the frames that were replayed.
    pub replayed_bytes: u64,
    /// Whether a synced change may be missing. The caller records that durably before
    /// [`Self::open_writer`], which discards the evidence.
    pub has_damage: bool,
    directory: Directory,
    root_files: RootFiles,
    /// The next root, with the frames that were replayed as its closed extents.
    root: WalRoot,
    /// The segment of the open extent, and the position after its last frame.
    tail: Option<(u64, Cursor, DataFile)>,
    slots: ReplayedSlots,
    /// An earlier start has reported what is missing below this LSN.
    resumed_lsn: u64,
}

/// Calls `apply` with each change from the start of `anchor` on, in order. Changes after damage are
/// included. It changes no file, and every change that it passes on is durable.
pub fn replay_wal(
    directory: &Directory,
    anchor: WalAnchor,
    mut apply: impl FnMut(u64, Change),
) -> Result<Replay, StorageError> {
    let WalAnchor { wal_id, start_lsn, synced_lsn } = anchor;
    if start_lsn.max(synced_lsn) > MAX_COUNTER {
        return Err(StorageError::Damaged(format!("the checkpoint has an invalid {anchor:?}")));
    }
    let directory = directory.with_reserve();
    let (root_files, stored_root) = RootFiles::read(&directory, wal_id)?;
    let mut replay = Replay {
        next_lsn: start_lsn,
        replayed_bytes: 0,
        has_damage: false,
        directory,
        root_files,
        root: WalRoot { wal_id, trimmed_lsn: start_lsn, ..WalRoot::default() },
        tail: None,
        slots: ReplayedSlots::default(),
        resumed_lsn: stored_root.as_ref().map_or(0, |root| root.resumed_lsn),
    };
    match stored_root {
        None => replay.report_damage("no file wal-root-N has an intact root for this checkpoint"),
        Some(root) => {
            if root.trimmed_lsn > start_lsn {
                replay.report_damage("the checkpoint is older than the start of the WAL");
            }
            for extent in root.closed_extents.iter().filter(|extent| extent.end.lsn > start_lsn) {
                replay.read_extent(*extent, false, &mut apply)?;
            }
            if let Some(extent) = root.open_extent {
                replay.read_extent(extent, true, &mut apply)?;
            }
            replay.next_lsn = replay.next_lsn.max(root.resumed_lsn);
        }
    }
    if replay.next_lsn < synced_lsn {
        replay.report_damage(&format!("it ends below the checkpoint's synced LSN {synced_lsn}"));
        replay.next_lsn = synced_lsn;
    }
    Ok(replay)
}

impl Replay {
    /// Closes the WAL after the frames that were replayed, and continues it. `seed` must differ at
    /// each start, and need not be secret.
    pub fn open_writer(
        self,
        options: &StorageOptions,
        seed: u64,
    ) -> Result<WalWriter, StorageError> {
        let Self { directory, root_files, mut root, tail, has_damage, next_lsn, .. } = self;
        root.resumed_lsn = next_lsn;
        let tail = tail.filter(|(_, end, _)| !has_damage && end.lsn == next_lsn);
        let start_nonce = build_start_nonce(directory.generate_secret(seed)?);
        WalWriter::open(directory, options, start_nonce, (root_files, root), tail)
    }

    pub(crate) fn count_damaged_root_copies(&self) -> u64 {
        self.root_files.damaged_count
    }

    fn report_damage(&mut self, reason: &str) {
        count_branch("wal: damage detected");
        tracing::error!(directory = self.directory.format_path("."), reason, "the WAL is damaged");
        self.has_damage = true;
    }

    fn read_extent(
        &mut self,
        extent: Extent,
        is_open: bool,
        apply: &mut impl FnMut(u64, Change),
    ) -> Result<(), StorageError> {
        let name = format_segment_name(extent.segment_number);
        let mut reader = match SegmentReader::open(&self.directory, &name, extent, is_open) {
            Err(StorageError::Damaged(reason)) => {
                self.report_damage(&reason);
                return Ok(());
            }
            result => result?,
        };
        let mut run = Extent { end: extent.start, ..extent };
        while is_open || run.end != extent.end {
            let damage = match reader.read_frame(run.end) {
                Ok(Some((header, entries))) => {
                    self.apply_frame(&header, entries, apply);
                    run.end = header.compute_end(run.end.offset);
                    continue;
                }
                Ok(None) => None,
                Err(StorageError::Damaged(reason)) => Some(reason),
                Err(error) => return Err(error),
            };
            let mut later = reader.find_later_frame(run.end)?;
            // Only its predecessor's checksum tells a frame with a public nonce from a stored blob.
            // One without a predecessor may show that a synced frame is lost, but is never applied.
            if later.take_if(|_| !is_secret_nonce(extent.start_nonce)).is_some() {
                let offset = run.end.offset;
                self.report_damage(&format!("{name} may lack a synced frame at {offset}"));
            }
            let synced_lsn = later.map_or(extent.end.lsn, |later| later.lsn);
            let is_covered = later.is_some() && synced_lsn <= self.root.trimmed_lsn;
            match damage {
                Some(reason) if !is_covered => self.report_damage(&reason),
                _ if synced_lsn > run.end.lsn.max(self.root.trimmed_lsn) => {
                    let offset = run.end.offset;
                    self.report_damage(&format!("{name} lacks the synced frame at {offset}"));
                }
                _ => {}
            }
            let Some(later) = later else { break };
            self.keep_run(run);
            (run.start, run.end) = (later, later);
        }
        self.keep_run(run);
        if is_open && reader.end_offset >= run.end.offset {
            self.tail = Some((extent.segment_number, run.end, reader.file));
        }
        Ok(())
    }

    fn apply_frame(
        &mut self,
        header: &FrameHeader,
        entries: Vec<DecodedEntry>,
        apply: &mut impl FnMut(u64, Change),
    ) {
        if header.first_lsn + u64::from(header.entry_count) > self.next_lsn {
            let length = header.get_length() as usize;
            self.replayed_bytes += compute_frame_charge(length, header.entry_count);
        }
        for (entry, lsn) in entries.into_iter().zip(header.first_lsn..) {
            if lsn < self.next_lsn {
                continue;
            }
            self.next_lsn = lsn + 1;
            match entry.resolve_change(&mut self.slots) {
                Some(change) => apply(lsn, change),
                None if self.has_damage || lsn < self.resumed_lsn => {
                    count_branch("wal: extension of a lost entry skipped");
                }
                None => self.report_damage(&format!("the entry at LSN {lsn} has no predecessor")),
            }
        }
    }

    fn keep_run(&mut self, run: Extent) {
        if run.end.lsn > run.start.lsn.max(self.root.trimmed_lsn) {
            self.root.closed_extents.push_back(run);
        }
    }
}

/// Reads the frames of one extent.
struct SegmentReader {
    file: DataFile,
    start_nonce: u64,
    /// No frame of the extent ends after this offset, or after this LSN.
    end_offset: u64,
    end_lsn: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl SegmentReader {
    fn open(
        directory: &Directory,
        name: &str,
        extent: Extent,
        is_open: bool,
    ) -> Result<Self, StorageError> {
        let file = directory.open_direct(name)?;
        // The previous process may have ended between the write of a frame and its fsync.
        if is_open && !has_bug(Bug::SkipFsyncOnRecovery) {
            file.sync()?;
        }
        let (end_offset, end_lsn) =
            if is_open { (u64::MAX, MAX_COUNTER) } else { (extent.end.offset, extent.end.lsn) };
        let (end_offset, start_nonce) = (end_offset.min(file.get_length()?), extent.start_nonce);
        Ok(Self { file, start_nonce, end_offset, end_lsn, buffer: Vec::new(), buffer_offset: 0 })
    }

    /// Returns `None` if the range exceeds the extent.
    fn read_range(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>, StorageError> {
        if offset + length > self.end_offset {
            return Ok(None);
        }
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + length > buffer_end {
            let ahead = length.max(READ_AHEAD_BYTES).min(self.end_offset - offset);
            self.buffer = match self.file.read_range(offset, ahead as usize) {
                Err(StorageError::Damaged(_)) if ahead > length => {
                    self.file.read_range(offset, length as usize)?
                }
                result => result?,
            };
            self.buffer_offset = offset;
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length as usize]))
    }

    fn read_header(&mut self, offset: u64) -> Result<Option<FrameHeader>, StorageError> {
        let (start_nonce, end_lsn) = (self.start_nonce, self.end_lsn);
        let bytes = self.read_range(offset, HEADER_BYTES as u64)?;
        let header = bytes.and_then(|bytes| FrameHeader::parse(bytes, start_nonce));
        Ok(header.filter(|header| header.compute_end(offset).lsn <= end_lsn))
    }

    /// Returns the frame that follows `cursor`, or `None` if a torn write can explain its absence.
    fn read_frame(
        &mut self,
        cursor: Cursor,
    ) -> Result<Option<(FrameHeader, Vec<DecodedEntry>)>, StorageError> {
        let header = self.read_header(cursor.offset)?;
        let Some(header) = header.filter(|header| header.get_start(cursor.offset) == cursor) else {
            return Ok(None);
        };
        // The padding is included, so that the next frame does not start beyond the file's end.
        let padded_length = header.compute_end(cursor.offset).offset - cursor.offset;
        let frame = self.read_range(cursor.offset, padded_length)?;
        let body = frame.map(|frame| &frame[HEADER_BYTES..header.get_length() as usize]);
        let Some(body) = body.filter(|body| compute_checksum(body) == header.body_checksum) else {
            count_branch("wal: torn or damaged frame skipped");
            return Ok(None);
        };
        match decode_entries(body) {
            Ok(entries) if entries.len() == header.entry_count as usize => {
                Ok(Some((header, entries)))
            }
            _ => Err(StorageError::Damaged(format!(
                "the frame at {} of {} has a valid checksum, but does not decode",
                cursor.offset,
                self.file.get_name()
            ))),
        }
    }

    /// Returns the start of the first frame that was written after the one that follows `cursor`.
    fn find_later_frame(&mut self, cursor: Cursor) -> Result<Option<Cursor>, StorageError> {
        // Each entry takes at least one byte, so a header with a higher LSN is no frame of this extent.
        let later_lsns =
            cursor.lsn + 1..=cursor.lsn + self.end_offset.saturating_sub(cursor.offset);
        for offset in (cursor.offset..self.end_offset).step_by(BLOCK_BYTES) {
            match self.read_header(offset) {
                Ok(Some(header)) if later_lsns.contains(&header.first_lsn) => {
                    return Ok(Some(header.get_start(offset)));
                }
                Ok(_) | Err(StorageError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
