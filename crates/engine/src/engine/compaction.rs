//! Schedules the merges that bound the number of layers and the disk space.
//!
//! A *sweep* visits all databases in the order of their identifiers, which is also the order of
//! their layers in each segment. Its jobs therefore read few, large ranges.
//!
//! - The sweep of a level starts once any database has `merge_fan_in` layers of that level. It
//!   merges that level of every database into the next, and so frees all segments of the level.
//! - The cleanup follows each commit. It merges all layers of a database that has outgrown its
//!   size into a new base, and moves the live extents out of sparse files. The less space is free,
//!   the less superseded data it leaves, so that a node refuses no commit for the sake of that data.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagegate_protocol::{DatabaseId, count_pages};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::Replica;

use super::debt::{Debt, is_outgrown};
use super::erasure::Eraser;
use super::idle_erasure::IdleEraser;
use super::inventory::Inventory;
use super::space_limits::{Shortage, SpaceLimits};
use crate::StorageOptions;
use crate::disk::DiskPace;
use crate::pages::{BASE_LEVEL, Entry, FileId, FileKind, Layer, Merge, MergeGroup};

/// The jobs that run at once, each of another sweep.
const MAX_JOB_COUNT: usize = 2;
/// The same for any sweeps, from this debt ratio on. One job merges what about 400 MiB/s of large
/// values supersede; see `journal/large-values.md`.
const MAX_PARALLEL_JOB_COUNT: usize = 4;
const MIN_PARALLEL_DEBT_RATIO: f64 = 0.75;
/// The input of a job, in segments.
const SEGMENTS_PER_JOB: u64 = 4;
/// The entries that one call examines under the node's lock.
const MAX_EXAMINED_COUNT: usize = 1024;
/// The sweep of a level spreads its jobs over this share of the time since the previous one started.
const PACED_SHARE: f64 = 0.75;
/// A file is sparse below this share of live bytes, or below the second on a nearly full disk.
const MIN_LIVE_PERCENT: u64 = 50;
const LOW_DISK_MIN_LIVE_PERCENT: u64 = 90;
/// Databases keep their usual superseded data while the free space is this share of the stored bytes.
const AMPLE_SPACE_SHARE: f64 = 0.25;
/// The share of that data which they keep until the disk is full. It bounds the rewrites.
const MIN_ALLOWED_SHARE: f64 = 1.0 / 16.0;
/// See [`Shortage::Lasting`]. By default the controller gives such a node up after 30 s.
const LASTING_SHORTAGE_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SweepKind {
    Level(u8),
    Cleanup,
}

#[derive(Debug)]
struct RunningJob {
    first_database: DatabaseId,
    /// The most that it writes, and what it has written.
    output_bytes: u64,
    written_bytes: Arc<AtomicU64>,
}

#[derive(Debug, Default)]
struct Sweep {
    /// The last database that the sweep has examined.
    cursor: Option<DatabaseId>,
    duration: Duration,
    next_start: Duration,
    jobs: Vec<RunningJob>,
    /// The files that a cleanup empties, and the live bytes of the segments among them at its start.
    sparse_files: BTreeSet<FileId>,
    moved_bytes: u64,
}

/// Returns the most that a merge of all layers of `entry` writes: each page once, and an index.
fn estimate_base_bytes(entry: &Entry) -> u64 {
    entry.count_layer_bytes().min(entry.base.file_size + entry.base.file_size / 16)
}

/// Lowers `skipped_bytes` to the `usable_bytes` at which a merge fits that lacks `missing_bytes`.
fn record_skip(skipped_bytes: &mut Option<u64>, limits: SpaceLimits, missing_bytes: u64) {
    let needed_bytes = limits.usable_bytes + missing_bytes;
    *skipped_bytes = Some(skipped_bytes.map_or(needed_bytes, |bytes| bytes.min(needed_bytes)));
}

#[derive(Debug, Default)]
pub(super) struct Compactor {
    sweeps: BTreeMap<SweepKind, Sweep>,
    last_start_times: BTreeMap<SweepKind, Duration>,
    due_sweeps: BTreeSet<SweepKind>,
    /// Whether a commit has ended since the due sweeps were last started.
    may_start_sweeps: bool,
    pub debt: Debt,
    pub eraser: Eraser,
    pub idle_eraser: IdleEraser,
    /// Whether a merge of the last cleanup that is due on any disk did not fit this one.
    pub has_skipped_cleanup: bool,
    /// The least `usable_bytes` at which a merge that the last cleanup skipped would fit.
    skipped_bytes: Option<u64>,
    /// The shortage when the last cleanup started.
    last_shortage: Shortage,
    /// Since when the node has reported a full disk, without a cleanup that could use the reserve.
    shortage_start: Option<Duration>,
    /// The largest base that any database needs. It falls at the end of a cleanup, to the largest
    /// one that was seen since the end of the previous cleanup.
    largest_base_bytes: u64,
    largest_seen_base_bytes: u64,
    /// The databases that a job is merging.
    merging: BTreeSet<DatabaseId>,
    /// The databases with a tail in a sparse file, which only a checkpoint can move.
    pub sparse_tails: Vec<DatabaseId>,
}

impl Sweep {
    /// Returns the ranges of the layers of `entry` to merge, each with the level of its result.
    /// Only a cleanup has `needs_base`.
    fn select_layers(
        &self,
        kind: SweepKind,
        entry: &Entry,
        options: &StorageOptions,
        needs_base: bool,
    ) -> Vec<(Range<usize>, u8)> {
        let layers = &entry.layers;
        match kind {
            SweepKind::Level(level) => {
                let start = layers.partition_point(|layer| layer.level > level);
                let end = layers.partition_point(|layer| layer.level >= level);
                match &layers[start..end] {
                    [] => Vec::new(),
                    [single] if single.extent.length >= options.dedicated_file_bytes => Vec::new(),
                    _ => vec![(start..end, (level + 1).min(BASE_LEVEL - 1))],
                }
            }
            SweepKind::Cleanup if needs_base => vec![(0..layers.len(), BASE_LEVEL)],
            SweepKind::Cleanup => (layers.iter().enumerate())
                .filter(|(_, layer)| self.sparse_files.contains(&layer.extent.file))
                .map(|(index, layer)| (index..index + 1, layer.level))
                .collect(),
        }
    }
}

impl Compactor {
    pub fn is_idle(&self) -> bool {
        self.sweeps.is_empty() && (self.due_sweeps.is_empty() || !self.may_start_sweeps)
    }

    /// Returns whether the last cleanup started at [`Shortage::Refusing`], and has merges left.
    pub fn is_ending_refusals(&self) -> bool {
        self.last_shortage == Shortage::Refusing
            && (self.sweeps.contains_key(&SweepKind::Cleanup) || self.skipped_bytes.is_some())
    }

    /// Returns whether the shortage is [`Shortage::Lasting`].
    pub fn update_shortage_timer(&mut self, reports_full_disk: bool, now: Duration) -> bool {
        self.shortage_start = reports_full_disk.then(|| self.shortage_start.unwrap_or(now));
        self.shortage_start.is_some_and(|start| now >= start + LASTING_SHORTAGE_DURATION)
    }

    /// Returns the most that the running jobs have yet to write.
    pub fn count_unwritten_bytes(&self) -> u64 {
        let jobs = self.sweeps.values().flat_map(|sweep| &sweep.jobs);
        jobs.map(|job| job.output_bytes.saturating_sub(job.written_bytes.load(Ordering::Relaxed)))
            .sum()
    }

    /// Returns whether the next job of a checkpoint must wait for a merge.
    pub fn delays_folds(&self) -> bool {
        self.debt.has_required_merges() && !self.merging.is_empty()
    }

    /// Notes the debt of `id`, and the levels of which it has too many layers. A sweep in progress
    /// will reach it.
    pub fn check_entry(&mut self, id: DatabaseId, inventory: &Inventory, options: &StorageOptions) {
        self.debt.update_database(id, inventory, options);
        let Some(entry) = inventory.get_entry(id) else { return };
        self.largest_seen_base_bytes = self.largest_seen_base_bytes.max(estimate_base_bytes(entry));
        self.largest_base_bytes = self.largest_base_bytes.max(self.largest_seen_base_bytes);
        for layers in entry.layers.chunk_by(|older, newer| older.level == newer.level) {
            let kind = SweepKind::Level(layers[0].level);
            if layers.len() >= options.merge_fan_in.max(2) && !self.sweeps.contains_key(&kind) {
                self.due_sweeps.insert(kind);
            }
        }
    }

    /// Returns the share of their usual superseded data that databases may keep with `spare_bytes`
    /// of disk space. It falls early enough for any new base to fit beside the old layers.
    pub fn compute_allowed_share(
        &self,
        spare_bytes: u64,
        inventory: &Inventory,
        options: &StorageOptions,
    ) -> f64 {
        let free_bytes =
            spare_bytes.saturating_sub(options.reserved_disk_bytes + self.largest_base_bytes);
        let ample_bytes = inventory.count_live_bytes().max(1) as f64 * AMPLE_SPACE_SHARE;
        (free_bytes as f64 / ample_bytes).clamp(MIN_ALLOWED_SHARE, 1.0)
    }

    /// Returns the share of live bytes below which a file is sparse.
    pub fn compute_min_live_percent(allowed_share: f64) -> u64 {
        let range = (LOW_DISK_MIN_LIVE_PERCENT - MIN_LIVE_PERCENT) as f64;
        LOW_DISK_MIN_LIVE_PERCENT - (range * allowed_share) as u64
    }

    /// Returns whether a merge has `entry`, or a cleanup would take it. Sweeps see only those in memory.
    pub fn needs_entry(
        &self,
        (id, entry): (DatabaseId, &Entry),
        inventory: &Inventory,
        options: &StorageOptions,
        allowed_share: f64,
    ) -> bool {
        let percent = Self::compute_min_live_percent(allowed_share);
        self.merging.contains(&id)
            || self.debt.has_database(id)
            || self.idle_eraser.needs_base(id, entry)
            || is_outgrown(entry, options, allowed_share)
            || entry.iter_extents().any(|it| {
                inventory.is_sparse(it.file, percent) || self.idle_eraser.needs_move(it.file)
            })
    }

    pub fn handle_commit(&mut self) {
        self.due_sweeps.insert(SweepKind::Cleanup);
        self.may_start_sweeps = true;
    }

    /// Gives `sweep` those of `files` whose live layers fit the disk together. A file is freed only
    /// once all of its layers have moved, so moving a part of each would only take space.
    fn select_sparse_files(
        &mut self,
        sweep: &mut Sweep,
        files: Vec<(FileId, u64)>,
        limits: SpaceLimits,
    ) {
        self.debt.sparse_bytes = 0;
        for (file, live_bytes) in files {
            if sweep.sparse_files.contains(&file) {
                continue;
            }
            // A checkpoint moves the tails, whose space is accounted for already.
            let moved_bytes = if file.kind == FileKind::Tail { 0 } else { live_bytes };
            if sweep.moved_bytes + moved_bytes <= limits.cleanup_bytes {
                sweep.sparse_files.insert(file);
                sweep.moved_bytes += moved_bytes;
                self.debt.sparse_bytes += live_bytes;
            } else {
                let shortage = live_bytes.saturating_sub(limits.cleanup_bytes).max(1);
                self.has_skipped_cleanup = true;
                record_skip(&mut self.skipped_bytes, limits, shortage);
            }
        }
    }

    fn start_sweeps(
        &mut self,
        inventory: &Inventory,
        limits: SpaceLimits,
        allowed_share: f64,
        options: &StorageOptions,
        now: Duration,
    ) {
        for kind in self.due_sweeps.clone().into_iter().rev() {
            // A sweep that overtook the one below it would leave that one's segments half used.
            let is_blocked = match kind {
                SweepKind::Level(level @ 1..) => {
                    self.sweeps.contains_key(&SweepKind::Level(level - 1))
                }
                _ => false,
            };
            if is_blocked || self.sweeps.contains_key(&kind) {
                continue;
            }
            self.due_sweeps.remove(&kind);
            let previous_start = self.last_start_times.insert(kind, now).unwrap_or_default();
            let duration = now.saturating_sub(previous_start).mul_f64(PACED_SHARE);
            let mut sweep = Sweep { duration, next_start: now, ..Sweep::default() };
            if kind == SweepKind::Cleanup {
                let percent = Self::compute_min_live_percent(allowed_share);
                (self.has_skipped_cleanup, self.skipped_bytes) = (false, None);
                let mut files = inventory.list_sparse_files(percent);
                files.extend(self.eraser.start_cleanup(inventory, options, now));
                files.extend(self.idle_eraser.list_files(inventory));
                self.select_sparse_files(&mut sweep, files, limits);
                self.debt.sparse_bytes += self.eraser.count_merged_bytes();
                self.debt.remove_empty_databases(inventory);
                self.last_shortage = limits.shortage;
            }
            self.sweeps.insert(kind, sweep);
        }
    }

    /// Returns the next job, the sweep that it belongs to, its pace, and the counter of its writes.
    pub fn take_merges(
        &mut self,
        replica: &Replica,
        inventory: &mut Inventory,
        limits: SpaceLimits,
        options: &StorageOptions,
        now: Duration,
    ) -> Option<(SweepKind, Vec<Merge>, DiskPace, Arc<AtomicU64>)> {
        // A node that refuses commits may make none of its own, and removals free space after one.
        if !self.sweeps.contains_key(&SweepKind::Cleanup)
            && (limits.shortage > self.last_shortage
                || self.skipped_bytes.is_some_and(|bytes| bytes <= limits.usable_bytes))
        {
            self.handle_commit();
        }
        let allowed_share = match limits.shortage {
            Shortage::Refusing => 0.0,
            _ => self.compute_allowed_share(limits.spare_bytes, inventory, options),
        };
        let is_pressed = allowed_share < 1.0;
        if std::mem::take(&mut self.may_start_sweeps) {
            self.start_sweeps(inventory, limits, allowed_share, options, now);
        }
        let ratio = self.debt.compute_ratio(inventory, options);
        // Each job checks `limits` alone, so parallel ones need space for all of their outputs.
        let max_output_bytes =
            2 * self.largest_base_bytes + SEGMENTS_PER_JOB * options.segment_bytes;
        let is_parallel = ratio >= MIN_PARALLEL_DEBT_RATIO
            && !is_pressed
            && limits.spare_bytes / 2 >= MAX_PARALLEL_JOB_COUNT as u64 * max_output_bytes;
        let max_job_count = match is_parallel {
            _ if limits.shortage >= Shortage::Scarce => 1,
            true => MAX_PARALLEL_JOB_COUNT,
            false => MAX_JOB_COUNT,
        };
        if self.sweeps.values().map(|sweep| sweep.jobs.len()).sum::<usize>() >= max_job_count {
            return None;
        }
        let has_entries = |sweep: &Sweep| inventory.iter_entries(sweep.cursor).next().is_some();
        let ready = self.sweeps.iter_mut().filter(|(_, sweep)| match sweep.jobs.is_empty() {
            true => now >= sweep.next_start || is_pressed,
            false => is_parallel && has_entries(sweep),
        });
        let (&kind, sweep) = ready.min_by_key(|(_, sweep)| (sweep.jobs.len(), sweep.next_start))?;
        let (mut selected, mut job_bytes, mut examined_count) = (Vec::new(), 0, 0);
        let mut used_bytes = 0;
        for (id, entry) in inventory.iter_entries(sweep.cursor).take(MAX_EXAMINED_COUNT) {
            let is_sparse = |file| sweep.sparse_files.contains(file);
            if entry.tail.iter().any(|tail| is_sparse(&tail.extent.file)) {
                self.sparse_tails.push(id);
            }
            // The layers of a replaced copy are dropped at the next checkpoint.
            let is_usable = replica.get_log(id).is_some_and(|log| {
                !log.pages.is_damaged() && log.pages.copy_number == entry.copy_number
            });
            let needs_base = kind == SweepKind::Cleanup
                && (is_usable && self.eraser.needs_base(id, entry)
                    || self.idle_eraser.needs_base(id, entry)
                    || is_outgrown(entry, options, allowed_share));
            let base_bytes = estimate_base_bytes(entry);
            self.largest_seen_base_bytes = self.largest_seen_base_bytes.max(base_bytes);
            let base_limit_bytes = match entry.layers.first().filter(|_| needs_base) {
                // The new base takes the place of a move.
                Some(base) if is_sparse(&base.extent.file) => limits.cleanup_bytes,
                Some(_) => limits.get_base_limit(entry, sweep.moved_bytes, options),
                None => u64::MAX,
            };
            let missing_bytes = (used_bytes + base_bytes).saturating_sub(base_limit_bytes);
            // A database whose base does not fit may still keep a sparse file from being freed.
            let writes_base = needs_base && missing_bytes == 0;
            let ranges = sweep.select_layers(kind, entry, options, writes_base);
            let inputs = ranges.iter().flat_map(|(range, _)| &entry.layers[range.clone()]);
            let input_bytes: u64 = inputs.map(|layer| layer.extent.length).sum();
            let output_bytes =
                if writes_base { base_bytes } else { input_bytes.min(2 * entry.base.file_size) };
            let limit_bytes = match kind {
                SweepKind::Level(_) => limits.level_bytes,
                SweepKind::Cleanup if writes_base => base_limit_bytes,
                SweepKind::Cleanup => limits.cleanup_bytes,
            };
            let excess_bytes = (used_bytes + output_bytes).saturating_sub(limit_bytes);
            let shortage = [missing_bytes, excess_bytes].into_iter().filter(|it| *it > 0).min();
            if shortage.is_some() && !selected.is_empty() {
                break;
            }
            (sweep.cursor, examined_count) = (Some(id), examined_count + 1);
            if let Some(shortage) = shortage {
                count_branch("compaction: skipped for disk space");
                if kind == SweepKind::Cleanup {
                    record_skip(&mut self.skipped_bytes, limits, shortage);
                    // A base that is only early is no reason to free space by other means.
                    self.has_skipped_cleanup |=
                        excess_bytes > 0 || is_outgrown(entry, options, 1.0);
                }
            }
            if excess_bytes == 0 && !ranges.is_empty() && is_usable && self.merging.insert(id) {
                (job_bytes, used_bytes) = (job_bytes + input_bytes, used_bytes + output_bytes);
                selected.push((id, entry.clone(), ranges));
                if job_bytes >= SEGMENTS_PER_JOB * options.segment_bytes {
                    break;
                }
            }
        }
        let duration = match kind {
            _ if is_pressed => Duration::ZERO,
            SweepKind::Cleanup => self.debt.compute_cleanup_duration(job_bytes),
            SweepKind::Level(_) => sweep
                .duration
                .mul_f64(examined_count as f64 / inventory.count_entries().max(1) as f64),
        };
        // A job writes at most what it reads.
        let pace = DiskPace::new(2 * job_bytes, duration.mul_f64((1.0 - ratio).max(0.0)));
        sweep.next_start = now + pace.compute_duration(2 * job_bytes);
        let Some(&(first_database, ..)) = selected.first() else {
            if sweep.jobs.is_empty() && !has_entries(sweep) {
                self.sweeps.remove(&kind);
                if kind == SweepKind::Cleanup {
                    self.debt.sparse_bytes = 0;
                    self.shortage_start.take_if(|_| self.last_shortage >= Shortage::Lasting);
                    self.largest_base_bytes = std::mem::take(&mut self.largest_seen_base_bytes);
                }
                // A sweep that was due meanwhile may have waited for this one.
                self.may_start_sweeps = self.due_sweeps.iter().any(|due| match (kind, *due) {
                    (SweepKind::Level(ended), SweepKind::Level(level)) => level == ended + 1,
                    (ended, due) => ended == due,
                });
            }
            return None;
        };
        let written_bytes = Arc::<AtomicU64>::default();
        sweep.jobs.push(RunningJob {
            first_database,
            output_bytes: used_bytes,
            written_bytes: written_bytes.clone(),
        });
        Some((kind, build_merges(selected, inventory, options), pace, written_bytes))
    }

    /// Ends a job of sweep `kind`.
    pub fn complete_job(&mut self, kind: SweepKind, merges: &[Merge]) {
        let sweep = self.sweeps.get_mut(&kind).expect("a sweep outlasts its jobs");
        sweep.jobs.retain(|job| job.first_database != merges[0].database);
        for merge in merges {
            assert!(self.merging.remove(&merge.database), "a database has one merge at a time");
            let inputs = merge.groups.iter().flat_map(|group| &group.inputs);
            self.debt.credit_merge(inputs.map(|layer| layer.extent.length).sum());
        }
    }
}

type Selection = (DatabaseId, Arc<Entry>, Vec<(Range<usize>, u8)>);

fn build_merges(
    selected: Vec<Selection>,
    inventory: &mut Inventory,
    options: &StorageOptions,
) -> Vec<Merge> {
    // Bases outlive other layers, so they share no segment with them.
    let [base_segment, other_segment] =
        [(); 2].map(|()| inventory.allocate_file(FileKind::Segment));
    let build_merge = |(database, entry, ranges): Selection| {
        let build_group = |(range, level): (Range<usize>, u8)| {
            let inputs = entry.layers[range].to_vec();
            let largest_bytes = inputs.iter().map(|layer| layer.extent.length).max().unwrap_or(0);
            let input_bytes: u64 = inputs.iter().map(|layer| layer.extent.length).sum();
            let expected_bytes = if level == BASE_LEVEL { input_bytes } else { largest_bytes };
            let segment =
                if expected_bytes.min(entry.base.file_size) >= options.dedicated_file_bytes {
                    inventory.allocate_file(FileKind::Segment)
                } else if level == BASE_LEVEL {
                    base_segment
                } else {
                    other_segment
                };
            MergeGroup {
                has_every_layer: inputs.len() == entry.layers.len(),
                inputs,
                level,
                segment,
            }
        };
        let groups = ranges.into_iter().map(build_group).collect();
        let (copy_number, page_count) = (entry.copy_number, count_pages(entry.base.file_size));
        Merge { database, copy_number, page_count, groups }
    };
    selected.into_iter().map(build_merge).collect()
}

/// Returns the entry in which `outputs` replace the inputs of `merge`, unless a checkpoint has
/// dropped those from `entry` meanwhile.
pub(super) fn apply_merge(
    entry: &Entry,
    merge: &Merge,
    outputs: &[Option<Layer>],
) -> Option<Entry> {
    let mut entry = entry.clone();
    for (group, output) in merge.groups.iter().zip(outputs) {
        let start = entry.layers.iter().position(|layer| layer.extent == group.inputs[0].extent)?;
        let range = start..start + group.inputs.len();
        let extents = entry.layers[range.clone()].iter().map(|layer| layer.extent);
        assert!(
            extents.eq(group.inputs.iter().map(|layer| layer.extent)),
            "a merge's inputs stay together"
        );
        entry.replace_layers(range, *output);
    }
    Some(entry)
}
