//! Appends frames, and reuses the segments that checkpoints have covered.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use pagegate_protocol::compute_checksum;
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};

use super::frame::{Cursor, FrameHeader, HEADER_BYTES};
use super::root::{Extent, RootFiles, WalRoot, remove_or_log};
use super::{MAX_COUNTER, SEGMENT_PREFIX, format_segment_name};
use crate::disk::parse_file_number;
use crate::{BLOCK_BYTES, DataFile, Directory, StorageError, StorageOptions};

/// The most segments that one checkpoint interval fills.
const SEGMENTS_PER_CHECKPOINT: u64 = 8;
/// The unused segments that are kept. They hold a WAL at its limit, because the removal of a segment
/// delays a group, and the first write of a new one is slower than an overwrite.
const MAX_FREE_SEGMENT_COUNT: u64 = 3 * SEGMENTS_PER_CHECKPOINT + 2;
/// On a low disk, the frames that checkpoints have covered take about this share of the reserve.
const RESERVE_PER_LOW_DISK_SEGMENT: u64 = 16;
/// A segment grows by this many times a frame of up to [`MAX_SMALL_FRAME_BYTES`] that passes its end. The next
/// frames then overwrite zeros: the fsync of a longer file also writes its metadata, which takes half as
/// long again. A larger step would be in the tail of commits. See `journal/small-groups.md`.
const GROWTH_FACTOR: u64 = 8;
const MAX_SMALL_FRAME_BYTES: u64 = 16 << 10;

struct FreeSegment {
    number: u64,
    length: u64,
}

/// Appends to the WAL. After `StorageError::Retryable`, any call may be repeated.
pub struct WalWriter {
    directory: Directory,
    segment_bytes: u64,
    /// The size from which a checkpoint ends the open segment on a low disk.
    low_disk_segment_bytes: u64,
    start_nonce: u64,
    root: WalRoot,
    root_files: RootFiles,
    /// Whether `root` lists other extents than one of its stored copies does.
    is_root_dirty: bool,
    /// The end of the WAL that the stored root states.
    recorded_lsn: u64,
    /// The file of `root.open_extent`.
    segment: Option<Arc<DataFile>>,
    /// The length of `segment`.
    segment_length: u64,
    /// As of the last [`Self::trim`].
    is_disk_low: bool,
    /// The segments that `root` does not list.
    free_segments: VecDeque<FreeSegment>,
    next_number: u64,
    /// The segments below this number are removed and not reused.
    retired_number: u64,
}

impl WalWriter {
    /// Durably replaces the stored root with `root`, whose extents are closed. The WAL continues at
    /// `next_lsn`: in `tail`, a segment and the offset after its last frame, or in another segment.
    pub(super) fn open(
        directory: Directory,
        options: &StorageOptions,
        start_nonce: u64,
        (root_files, mut root): (RootFiles, WalRoot),
        tail: Option<(u64, Cursor, DataFile)>,
    ) -> Result<Self, StorageError> {
        let segment = tail.map(|(segment_number, start, file)| {
            root.open_extent = Some(Extent { segment_number, start_nonce, start, end: start });
            Arc::new(file)
        });
        let segment_length = segment.as_ref().map_or(Ok(0), |file| file.get_length())?;
        let names = directory.list()?;
        let numbers = names.iter().filter_map(|name| parse_file_number(name, SEGMENT_PREFIX));
        let numbers: BTreeSet<_> = numbers.filter(|number| *number <= MAX_COUNTER).collect();
        let used: BTreeSet<_> = root.iter_extents().map(|extent| extent.segment_number).collect();
        let mut writer = Self {
            directory,
            segment_bytes: options.checkpoint_wal_bytes / SEGMENTS_PER_CHECKPOINT,
            low_disk_segment_bytes: options.reserved_disk_bytes / RESERVE_PER_LOW_DISK_SEGMENT,
            start_nonce,
            root,
            root_files,
            is_root_dirty: true,
            recorded_lsn: 0,
            segment,
            segment_length,
            is_disk_low: false,
            free_segments: VecDeque::new(),
            next_number: numbers.union(&used).last().map_or(0, |number| number + 1),
            retired_number: 0,
        };
        writer.write_root()?;
        numbers.difference(&used).for_each(|number| writer.add_free_segment(*number));
        Ok(writer)
    }

    /// Iterates over the open files whose removal would lose later frames.
    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.root_files.iter_copies().chain(&self.segment)
    }

    fn get_end(&self) -> Cursor {
        self.root.iter_extents().last().map(|extent| extent.end).unwrap_or_default()
    }

    /// Returns whether the stored root does not state that the last frame was synced.
    pub fn has_unrecorded_frames(&self) -> bool {
        self.get_end().lsn > self.recorded_lsn
    }

    /// Writes both copies of the root, with the current end of the WAL.
    pub fn write_root(&mut self) -> Result<(), StorageError> {
        self.root_files.write(&self.root)?;
        (self.is_root_dirty, self.recorded_lsn) = (false, self.get_end().lsn);
        Ok(())
    }

    /// Makes a frame of `entry_count` entries from `first_lsn` on durable. `frame` has space for the
    /// header, and then the entries.
    pub fn append_frame(
        &mut self,
        first_lsn: u64,
        entry_count: u32,
        frame: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let has_space = |extent: Extent| {
            extent.end.offset < self.segment_bytes.max(1)
                && extent.segment_number >= self.retired_number
        };
        if !self.root.open_extent.is_some_and(has_space) {
            self.open_next_segment(first_lsn)?;
        }
        if self.is_root_dirty {
            self.write_root()?;
        }
        let (Some(extent), Some(segment)) = (&mut self.root.open_extent, &self.segment) else {
            unreachable!("a segment was opened above");
        };
        assert_eq!(first_lsn, extent.end.lsn, "a frame continues the LSNs of its extent");
        let length = frame.len();
        let header = FrameHeader {
            start_nonce: self.start_nonce,
            first_lsn,
            body_length: (length - HEADER_BYTES) as u64,
            entry_count,
            previous_checksum: extent.end.checksum,
            body_checksum: compute_checksum(&frame[HEADER_BYTES..]),
        };
        frame[..HEADER_BYTES].copy_from_slice(&header.encode());
        let offset = extent.end.offset;
        let mut end = header.compute_end(offset).offset;
        if end > self.segment_length && end - offset <= MAX_SMALL_FRAME_BYTES && !self.is_disk_low {
            let growth_end =
                offset + (GROWTH_FACTOR * (end - offset)).min(self.low_disk_segment_bytes);
            end = end.max(growth_end.min(self.segment_bytes).next_multiple_of(BLOCK_BYTES as u64));
        }
        frame.resize((end - offset) as usize, 0);
        let result = segment.write_all_at(frame, offset);
        frame.truncate(length);
        result?;
        self.segment_length = self.segment_length.max(end);
        if !has_bug(Bug::AcknowledgeBeforeFsync) {
            segment.sync()?;
        }
        extent.end = header.compute_end(extent.end.offset);
        Ok(())
    }

    fn open_next_segment(&mut self, first_lsn: u64) -> Result<(), StorageError> {
        let (segment_number, file, length) = loop {
            let index = self.free_segments.iter().position(|it| it.number >= self.retired_number);
            let Some((index, number)) = index.map(|it| (it, self.free_segments[it].number)) else {
                let file = self.directory.create_direct(&format_segment_name(self.next_number))?;
                self.directory.sync()?;
                self.next_number += 1;
                break (self.next_number - 1, file, 0);
            };
            match self.directory.open_direct(&format_segment_name(number)) {
                Ok(file) => {
                    count_branch("wal: segment recycled");
                    let segment = self.free_segments.remove(index).expect("it was found above");
                    break (number, file, segment.length);
                }
                Err(StorageError::Damaged(error)) => {
                    tracing::warn!(error, "an unused WAL segment is skipped");
                    self.free_segments.remove(index);
                }
                Err(error) => return Err(error),
            }
        };
        let start = Cursor { offset: 0, lsn: first_lsn, checksum: self.get_end().checksum };
        let extent = Extent { segment_number, start_nonce: self.start_nonce, start, end: start };
        self.root.closed_extents.extend(self.root.open_extent.replace(extent));
        (self.segment, self.segment_length) = (Some(Arc::new(file)), length);
        self.is_root_dirty = true;
        Ok(())
    }

    /// Replaces each segment once a checkpoint covers it. Reuse overwrites only a part of its frames,
    /// and an idle node reuses none.
    pub fn retire_segments(&mut self) {
        self.retired_number = self.next_number;
    }

    fn is_open_segment_retired(&self, checkpoint_lsn: u64) -> bool {
        let extent = self.root.open_extent.filter(|extent| extent.end.lsn <= checkpoint_lsn);
        extent.is_some_and(|extent| extent.segment_number < self.retired_number)
    }

    fn add_free_segment(&mut self, number: u64) {
        let length = self.directory.open(&format_segment_name(number)).and_then(|f| f.get_length());
        self.free_segments.push_back(FreeSegment { number, length: length.unwrap_or(u64::MAX) });
    }

    /// Returns the index of a free segment that is not worth its disk space.
    fn find_surplus_segment(&self, is_disk_low: bool) -> Option<usize> {
        let segment_bytes = self.segment_bytes.max(BLOCK_BYTES as u64);
        let lengths = self.free_segments.iter().map(|segment| segment.length);
        let max_bytes = if is_disk_low { 0 } else { MAX_FREE_SEGMENT_COUNT * segment_bytes };
        // A frame can be far longer than a segment, as for the copy of a large database.
        let is_surplus =
            |it: &FreeSegment| it.length > 2 * segment_bytes || it.number < self.retired_number;
        self.free_segments.iter().position(is_surplus).or_else(|| {
            let free_bytes: u64 = lengths.map(|length| length.max(segment_bytes)).sum();
            (free_bytes > max_bytes).then_some(0)
        })
    }

    /// Returns whether [`Self::trim`] or [`Self::remove_surplus_segments`] has anything to do.
    pub fn needs_trim(&self, checkpoint_lsn: u64, is_disk_low: bool) -> bool {
        checkpoint_lsn > self.root.trimmed_lsn
            || self.is_open_segment_retired(checkpoint_lsn)
            || self.find_surplus_segment(is_disk_low).is_some()
    }

    /// Drops the extents below `checkpoint_lsn`, the start of a durable checkpoint's anchor.
    pub fn trim(&mut self, checkpoint_lsn: u64, is_disk_low: bool) -> Result<(), StorageError> {
        self.is_disk_low = is_disk_low;
        let is_retired = self.is_open_segment_retired(checkpoint_lsn);
        if checkpoint_lsn > self.root.trimmed_lsn || is_retired {
            self.root.trimmed_lsn = self.root.trimmed_lsn.max(checkpoint_lsn);
            self.is_root_dirty = true;
            let is_covered = |extent: &mut Extent| extent.end.lsn <= checkpoint_lsn;
            // An idle node would otherwise keep a full segment, with a last frame of any length.
            let is_full = |extent: &Extent| extent.end.offset >= self.segment_bytes.max(1);
            // A whole segment can exceed the reserve, and opens add frames however full the disk is.
            let must_end = |extent: &mut Extent| {
                is_covered(extent) && (is_full(extent) || is_retired)
                    || is_disk_low && extent.end.offset > self.low_disk_segment_bytes
            };
            if let Some(extent) = self.root.open_extent.take_if(must_end) {
                self.root.closed_extents.push_back(extent);
                self.segment = None;
            }
            while let Some(Extent { segment_number, .. }) =
                self.root.closed_extents.pop_front_if(is_covered)
            {
                if self.root.iter_extents().all(|other| other.segment_number != segment_number) {
                    self.add_free_segment(segment_number);
                }
            }
            if let Some(extent) =
                self.root.open_extent.as_mut().filter(|e| e.end.lsn <= checkpoint_lsn)
            {
                extent.start = extent.end;
            }
        }
        if self.is_root_dirty { self.write_root() } else { Ok(()) }
    }

    /// Follows a successful [`Self::trim`]. A removal takes milliseconds, so only a low disk gets
    /// several.
    pub fn remove_surplus_segments(&mut self, is_disk_low: bool) -> Result<(), StorageError> {
        assert!(!self.is_root_dirty, "a stored root may list a free segment");
        while let Some(index) = self.find_surplus_segment(is_disk_low) {
            let segment = self.free_segments.remove(index).expect("the index was found above");
            remove_or_log(&self.directory, &format_segment_name(segment.number))?;
            if !is_disk_low {
                break;
            }
        }
        Ok(())
    }
}
