use std::collections::BTreeSet;
use std::sync::Arc;

use pagegate_protocol::{DatabaseId, Generation, Position, Record, RecordKind, compute_checksum};
use pagegate_replication::replica::{Change, LogChange, WalReference};
use proptest::prelude::*;

use super::*;
use crate::{BLOCK_BYTES, Files, MemoryDisk, StorageOptions};

/// Four blocks in each segment.
const CHECKPOINT_WAL_BYTES: u64 = 8 * 4 * BLOCK_BYTES as u64;
const LOG_COUNT: usize = 4;

/// Returns a change with `patch_bytes` that no other `id` has.
fn build_change(id: u64, patch_bytes: usize) -> Change {
    let generation = Generation { epoch: 1, counter: 2, nonce: id };
    let (previous, patches) = (Position { index: id, hash: !id }, vec![id as u8; patch_bytes]);
    let record = Record::seal(generation, previous, RecordKind::Batch, id, 8192, patches.into());
    let change = LogChange::Append { record, durable_index: id / 2 };
    Change::Log(DatabaseId::from_bytes([id as u8; 16]), change)
}

/// A WAL, and the changes that a replay must return.
struct Model {
    disk: MemoryDisk,
    anchor: WalAnchor,
    writer: WalWriter,
    next_lsn: u64,
    expected: Vec<(u64, Change)>,
    /// Distinguishes the changes and the starts.
    last_id: u64,
    slots: SlotTable,
    /// The logs of [`Self::extend_logs`].
    references: [WalReference; LOG_COUNT],
}

fn open_directory(disk: &MemoryDisk) -> Directory {
    Directory::new(Arc::new(disk.clone()))
}

fn replay_changes(disk: &MemoryDisk, anchor: WalAnchor) -> (Replay, Vec<(u64, Change)>) {
    let mut changes = Vec::new();
    let replay =
        replay_wal(&open_directory(disk), anchor, |lsn, change| changes.push((lsn, change)));
    (replay.unwrap(), changes)
}

fn open_writer(replay: Replay, nonce: u64) -> WalWriter {
    let options =
        StorageOptions { checkpoint_wal_bytes: CHECKPOINT_WAL_BYTES, ..Default::default() };
    replay.open_writer(&options, nonce).unwrap()
}

impl Model {
    fn new() -> Self {
        let disk = MemoryDisk::default();
        let anchor = create_wal(&open_directory(&disk), 7).unwrap();
        let writer = open_writer(replay_changes(&disk, anchor).0, 1);
        let (expected, slots, references) = Default::default();
        Self { disk, anchor, writer, next_lsn: 0, expected, last_id: 1, slots, references }
    }

    fn with_frames(frame_count: usize) -> Self {
        let mut model = Self::new();
        (0..frame_count).for_each(|_| model.append_frame(&[100]));
        model
    }

    fn append_frame(&mut self, patch_lengths: &[usize]) {
        let (mut frame, first_lsn) = (vec![0; HEADER_BYTES], self.next_lsn);
        for length in patch_lengths {
            self.last_id += 1;
            let change = build_change(self.last_id, *length);
            match &change {
                Change::Log(id, LogChange::Append { record, durable_index }) if length % 2 == 0 => {
                    let log = (*id, &mut WalReference::default());
                    self.slots.encode_batch(log, record, *durable_index, &mut frame)
                }
                _ => encode_change(&change, &mut frame),
            }
            self.expected.push((self.next_lsn, change));
            self.next_lsn += 1;
        }
        self.writer.append_frame(first_lsn, patch_lengths.len() as u32, &mut frame).unwrap();
    }

    /// Appends a frame with the next batch of each `(log_index, commit_count, file_size)`. Returns the
    /// length of its entries.
    fn extend_logs(&mut self, batches: &[(usize, u64, u64)]) -> usize {
        let (mut frame, first_lsn) = (vec![0; HEADER_BYTES], self.next_lsn);
        for &(log_index, commit_count, file_size) in batches {
            self.last_id += 1;
            let (id, reference) =
                (DatabaseId::from_bytes([log_index as u8; 16]), &mut self.references[log_index]);
            let record = Record::seal(
                Generation { epoch: 1, counter: 2, nonce: log_index as u64 },
                Position { index: reference.head.index.max(1), ..reference.head },
                RecordKind::Batch,
                reference.commit_sequence.wrapping_add(commit_count),
                file_size,
                vec![self.last_id as u8; 70].into(),
            );
            let durable_index = record.previous.index.saturating_sub(self.last_id % 9);
            self.slots.encode_batch((id, reference), &record, durable_index, &mut frame);
            let change = Change::Log(id, LogChange::Append { record, durable_index });
            self.expected.push((self.next_lsn, change));
            self.next_lsn += 1;
        }
        self.writer.append_frame(first_lsn, batches.len() as u32, &mut frame).unwrap();
        frame.len() - HEADER_BYTES
    }

    fn run_checkpoint(&mut self, start_lsn: u64) {
        self.anchor.advance(start_lsn, self.next_lsn);
        self.expected.retain(|(lsn, _)| *lsn >= start_lsn);
        self.writer.trim(start_lsn, false).unwrap();
        self.writer.remove_surplus_segments(false).unwrap();
    }

    /// Restarts after `change` to the files. Returns whether it found damage, and the lost LSNs.
    fn restart_with(&mut self, change: impl FnOnce(&mut Files)) -> (bool, Vec<u64>) {
        let mut files = self.disk.copy_files();
        change(&mut files);
        self.disk = MemoryDisk::new(files.clone());
        let (replay, changes) = replay_changes(&self.disk, self.anchor);
        assert!(self.disk.copy_files() == files, "a replay changes no file");
        assert!(changes.iter().all(|change| self.expected.contains(change)), "a wrong change");
        assert!(changes.is_sorted_by(|left, right| left.0 < right.0));
        let lost = self.expected.iter().filter(|change| !changes.contains(change));
        let result = (replay.has_damage, lost.map(|(lsn, _)| *lsn).collect());
        self.last_id += 1;
        (self.next_lsn, self.expected) = (replay.next_lsn, changes);
        self.writer = open_writer(replay, self.last_id);
        self.slots = SlotTable::default();
        self.references.iter_mut().for_each(|reference| reference.number = 0);
        let segments = |files: Files| files.into_iter().filter(|(name, _)| is_segment_file(name));
        assert!(segments(self.disk.copy_files()).eq(segments(files)), "a start rewrites no frame");
        result
    }

    fn assert_clean_restart(&mut self) {
        assert_eq!(self.restart_with(|_| ()), (false, Vec::new()));
    }
}

fn flip_bit(name: &'static str, offset: usize) -> impl FnOnce(&mut Files) {
    move |files| files.get_mut(name).unwrap()[offset] ^= 1
}

#[test]
fn a_bad_last_frame_is_a_torn_tail_until_something_states_that_it_was_synced() {
    let damage_last_frame = || flip_bit("wal-0", 2 * BLOCK_BYTES + 50);
    assert_eq!(Model::with_frames(3).restart_with(damage_last_frame()), (false, vec![2]));
    let state_sync: [fn(&mut Model); 4] = [
        |model| model.append_frame(&[100]),
        |model| model.writer.write_root().unwrap(),
        |model| model.anchor.advance(0, 3),
        Model::assert_clean_restart,
    ];
    for state_sync in state_sync {
        let mut model = Model::with_frames(3);
        state_sync(&mut model);
        assert_eq!(model.restart_with(damage_last_frame()), (true, vec![2]));
        model.append_frame(&[100]);
        model.assert_clean_restart();
    }
}

#[test]
fn damage_to_a_frame_that_a_checkpoint_covers_is_ignored() {
    let mut model = Model::with_frames(3);
    model.run_checkpoint(2);
    assert_eq!(model.restart_with(flip_bit("wal-0", BLOCK_BYTES)), (false, Vec::new()));
}

#[test]
fn an_extension_takes_8_bytes_beside_its_patches() {
    let mut model = Model::new();
    model.extend_logs(&[(0, 1, 4096)]);
    assert_eq!(model.extend_logs(&[(0, 1, 4096)]), 70 + 8);
    model.assert_clean_restart();
}

#[test]
fn a_lost_frame_costs_only_the_logs_that_have_an_entry_in_it() {
    let mut model = Model::new();
    for log_indexes in [&[0, 1, 2][..], &[0, 1], &[0, 1, 2]] {
        model.extend_logs(&Vec::from_iter(log_indexes.iter().map(|index| (*index, 1, 4096))));
    }
    // A checkpoint has captured log 1.
    model.references[1].head = Position::default();
    model.extend_logs(&[(0, 1, 4096), (1, 1, 4096), (2, 1, 4096)]);
    assert_eq!(model.restart_with(flip_bit("wal-0", BLOCK_BYTES)), (true, vec![3, 4, 5, 6, 8]));
    model.assert_clean_restart();
}

#[test]
fn an_extension_of_an_entry_before_the_checkpoint_is_damage() {
    let mut model = Model::new();
    (0..2).for_each(|_| _ = model.extend_logs(&[(0, 1, 4096)]));
    model.run_checkpoint(1);
    assert_eq!(model.restart_with(|_| ()), (true, vec![1]));
}

#[test]
fn a_segment_grows_ahead_of_small_frames_unless_the_disk_is_low() {
    for (is_disk_low, expected_block_counts) in [(false, [4, 4, 4]), (true, [1, 2, 3])] {
        let mut model = Model::new();
        model.writer.trim(0, is_disk_low).unwrap();
        for expected_count in expected_block_counts {
            model.append_frame(&[100]);
            assert_eq!(model.disk.copy_files()["wal-0"].len(), expected_count * BLOCK_BYTES);
        }
        model.assert_clean_restart();
    }
}

#[test]
fn a_missing_segment_is_damage() {
    for (name, lost) in [("wal-0", vec![0, 1, 2, 3]), ("wal-1", vec![4])] {
        let result = Model::with_frames(5).restart_with(|files| drop(files.remove(name)));
        assert_eq!(result, (true, lost));
    }
}

#[test]
fn one_copy_of_the_root_is_enough_and_the_other_is_restored() {
    let mut model = Model::with_frames(5);
    assert_eq!(model.restart_with(flip_bit("wal-root-1", 20)), (false, Vec::new()));
    assert_eq!(model.restart_with(|files| drop(files.remove("wal-root-2"))), (false, Vec::new()));
    assert_eq!(model.restart_with(|files| drop(files.remove("wal-root-1"))), (false, Vec::new()));
    let result = model.restart_with(|files| files.retain(|name, _| is_segment_file(name)));
    assert_eq!(result, (true, vec![0, 1, 2, 3, 4]));
}

#[test]
fn the_later_root_of_another_wal_in_one_copy_is_ignored() {
    let other = MemoryDisk::default();
    let anchor = create_wal(&open_directory(&other), 8).unwrap();
    let mut writer = open_writer(replay_changes(&other, anchor).0, 1);
    (0..10).for_each(|_| writer.write_root().unwrap());
    let mut model = Model::with_frames(3);
    for name in ["wal-root-1", "wal-root-2"] {
        let root = other.copy_files()[name].clone();
        let result = model.restart_with(|files| drop(files.insert(name.to_owned(), root)));
        assert_eq!(result, (false, Vec::new()));
    }
}

#[test]
fn frames_that_were_unreadable_once_do_not_replace_those_with_their_lsns() {
    let mut model = Model::with_frames(3);
    let old_segment = model.disk.copy_files()["wal-0"].clone();
    assert!(model.restart_with(|files| drop(files.remove("wal-0"))).0);
    model.append_frame(&[100]);
    let result = model.restart_with(|files| _ = files.entry("wal-0".into()).or_insert(old_segment));
    assert_eq!((result, model.next_lsn), ((false, Vec::new()), 1));
}

#[test]
fn a_checkpoint_from_before_a_trim_is_damage() {
    let mut model = Model::with_frames(5);
    let old_anchor = model.anchor;
    model.run_checkpoint(5);
    assert!(replay_changes(&model.disk, old_anchor).0.has_damage);
}

#[test]
fn a_frame_with_a_valid_checksum_that_does_not_decode_is_damage() {
    let mut model = Model::new();
    model.writer.append_frame(0, 1, &mut vec![0x7e; HEADER_BYTES + 1]).unwrap();
    assert_eq!(model.restart_with(|_| ()), (true, Vec::new()));
}

/// Returns a valid frame with one change, whose writer would have had `start_nonce`.
fn forge_frame(start_nonce: u64, first_lsn: u64) -> Vec<u8> {
    let mut body = Vec::new();
    encode_change(&build_change(99, 10), &mut body);
    let header = frame::FrameHeader {
        start_nonce,
        first_lsn,
        body_length: body.len() as u64,
        entry_count: 1,
        previous_checksum: 0,
        body_checksum: compute_checksum(&body),
    };
    let mut frame = [&header.encode()[..], &body].concat();
    frame.resize(BLOCK_BYTES, 0);
    frame
}

/// Appends `frame` to `wal-0`, where a recycled segment has the bodies of its old frames.
fn append_stale_block(frame: Vec<u8>) -> impl FnOnce(&mut Files) {
    |files| files.get_mut("wal-0").unwrap().extend(frame)
}

#[test]
fn a_blob_with_the_process_nonce_is_no_frame() {
    let result = Model::with_frames(2).restart_with(append_stale_block(forge_frame(1, 3)));
    assert_eq!(result, (false, Vec::new()));
}

#[test]
fn the_start_nonce_on_a_real_disk_does_not_follow_from_the_process_nonce() {
    let read_start_nonce = || {
        let path = tempfile::tempdir().unwrap();
        let directory = Directory::new(Arc::new(crate::DirectoryDisk::lock(path.path()).unwrap()));
        let replay = replay_wal(&directory, create_wal(&directory, 7).unwrap(), |_, _| ()).unwrap();
        open_writer(replay, 1).append_frame(0, 1, &mut vec![0; HEADER_BYTES + 1]).unwrap();
        directory.read_file("wal-0").unwrap()[..8].to_vec()
    };
    assert_ne!(read_start_nonce(), read_start_nonce());
}

#[test]
fn a_wal_with_a_public_nonce_replays_only_its_chain_of_frames() {
    const PUBLIC_NONCE: u64 = 0x1234_5678_9abc_def0;
    let build_model = || {
        let mut model = Model::new();
        let directory = open_directory(&model.disk);
        let (files, root) = RootFiles::read(&directory, 7).unwrap();
        let (options, root) = (StorageOptions::default(), (files, root.unwrap()));
        model.writer = WalWriter::open(directory, &options, PUBLIC_NONCE, root, None).unwrap();
        (0..3).for_each(|_| model.append_frame(&[100]));
        model
    };
    build_model().assert_clean_restart();
    let restart_with_blob = |first_lsn| {
        build_model().restart_with(append_stale_block(forge_frame(PUBLIC_NONCE, first_lsn)))
    };
    assert_eq!(restart_with_blob(1 << 40), (false, Vec::new()));
    // It could be a frame whose predecessor's write was lost.
    assert_eq!(restart_with_blob(4), (true, Vec::new()));
    assert_eq!(build_model().restart_with(flip_bit("wal-0", BLOCK_BYTES)), (true, vec![1, 2]));
}

#[test]
fn a_header_holds_a_body_length_above_4_gib() {
    let header = frame::FrameHeader {
        start_nonce: 1,
        first_lsn: 2,
        body_length: 5 << 30,
        entry_count: 3,
        previous_checksum: 4,
        body_checksum: compute_checksum(b"body"),
    };
    assert_eq!(frame::FrameHeader::parse(&header.encode(), 1), Some(header));
    assert_eq!(frame::FrameHeader::parse(&header.encode(), 2), None);
}

#[test]
fn endless_writes_and_restarts_reuse_a_bounded_set_of_files() {
    let (mut model, mut names) = (Model::new(), BTreeSet::new());
    for _ in 0..50 {
        (0..6).for_each(|_| model.append_frame(&[100]));
        model.assert_clean_restart();
        model.run_checkpoint(model.next_lsn - 1);
        names.extend(model.disk.copy_files().into_keys());
    }
    assert!(names.len() <= 5, "{names:?}");
}

#[test]
fn a_checkpoint_frees_the_space_of_frames_that_exceed_a_segment() {
    let mut model = Model::new();
    for _ in 0..3 {
        (0..4).for_each(|_| model.append_frame(&[4 * CHECKPOINT_WAL_BYTES as usize]));
        model.run_checkpoint(model.next_lsn);
        while model.writer.needs_trim(model.next_lsn, false) {
            model.writer.remove_surplus_segments(false).unwrap();
        }
        let byte_count: usize = model.disk.copy_files().values().map(Vec::len).sum();
        assert!(byte_count as u64 <= 3 * CHECKPOINT_WAL_BYTES, "the WAL has {byte_count} bytes");
    }
    model.assert_clean_restart();
    model.append_frame(&[100]);
    model.assert_clean_restart();
}

#[derive(Clone, Debug)]
enum Step {
    Append(Vec<usize>),
    /// See [`Model::extend_logs`].
    Extend(Vec<(usize, u64, u64)>),
    BeginTable,
    Checkpoint(prop::sample::Index),
    Restart,
    /// Overwrites a block with one that any file had at any time, and restarts.
    ReplaceBlock(prop::sample::Index, prop::sample::Index),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let commit_count = prop_oneof![8 => 0..3u64, 1 => any::<u64>()];
    let batch = (0..LOG_COUNT, commit_count, prop_oneof![4 => Just(4096), 1 => 0..1u64 << 40]);
    prop_oneof![
        8 => prop::collection::vec(batch, 1..6).prop_map(Step::Extend),
        2 => Just(Step::BeginTable),
        8 => prop::collection::vec(0..3000usize, 1..4).prop_map(Step::Append),
        2 => any::<prop::sample::Index>().prop_map(Step::Checkpoint),
        1 => Just(Step::Restart),
        2 => any::<(prop::sample::Index, prop::sample::Index)>().prop_map(|(source, target)| Step::ReplaceBlock(source, target)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// A misdirected, lost or stale block never yields a wrong change. It loses none without a
    /// report of damage, except the last frame while nothing states that it was synced.
    #[test]
    fn a_wrong_block_is_reported_or_harmless(steps in prop::collection::vec(generate_step(), 1..60)) {
        let (mut model, mut blocks) = (Model::new(), BTreeSet::from([vec![0; BLOCK_BYTES]]));
        let (mut unconfirmed_lsn, mut start_lsns) = (u64::MAX, vec![0]);
        for step in steps {
            let files = model.disk.copy_files();
            blocks.extend(files.values().flat_map(|bytes| bytes.chunks(BLOCK_BYTES)).map(Vec::from));
            match step {
                Step::Append(lengths) => {
                    unconfirmed_lsn = model.next_lsn;
                    model.append_frame(&lengths);
                    continue;
                }
                Step::Extend(batches) => {
                    unconfirmed_lsn = model.next_lsn;
                    model.extend_logs(&batches);
                    continue;
                }
                Step::BeginTable => {
                    model.slots.begin_table();
                    start_lsns.push(model.next_lsn);
                    continue;
                }
                Step::Checkpoint(index) => {
                    // Before the first extension, a replay can start within any frame.
                    let lsns = model.anchor.start_lsn..=model.next_lsn;
                    let is_start = |lsn: &u64| start_lsns.contains(lsn) || model.references == [WalReference::default(); LOG_COUNT];
                    let start_lsn = *index.get(&Vec::from_iter(lsns.filter(is_start)));
                    start_lsns.push(start_lsn);
                    model.run_checkpoint(start_lsn);
                }
                Step::Restart => model.assert_clean_restart(),
                Step::ReplaceBlock(source, target) => {
                    let source = blocks.iter().nth(source.index(blocks.len())).unwrap();
                    let (has_damage, lost) = model.restart_with(|files| {
                        let targets = files.values_mut().flat_map(|bytes| bytes.chunks_mut(BLOCK_BYTES));
                        target.get_mut(&mut targets.collect::<Vec<_>>()).copy_from_slice(source);
                    });
                    start_lsns.retain(|lsn| *lsn <= model.next_lsn);
                    prop_assert!(has_damage || lost.iter().all(|lsn| *lsn >= unconfirmed_lsn));
                }
            }
            unconfirmed_lsn = u64::MAX;
        }
        model.assert_clean_restart();
    }
}
