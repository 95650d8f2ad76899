//! Schedules checkpoints.
//!
//! A checkpoint captures each dirty log in the order of the identifiers, writes their layers and
//! tails in jobs of many logs, and ends with a commit. Only then is the WAL before its start
//! reusable. A log whose job fails keeps its old entry, and holds the WAL back.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, DatabaseId, ShardId};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{Log, Replica, ShardRecord};

use super::commit::Committer;
use super::inventory::Inventory;
use super::pins::Pins;
use crate::StorageOptions;
use crate::disk::DiskPace;
use crate::outbox::Outbox;
use crate::pages::{Entry, FileKind, Fold, FoldResult, TailExtent};

/// The jobs that run at once while a checkpoint is behind the WAL's growth. Otherwise one runs, so
/// that a WAL write never waits behind more than one of its writes.
const MAX_JOB_COUNT: usize = 3;
/// This and `segment_bytes` bound the time for which capturing a job's logs holds the node's lock.
const MAX_LOGS_PER_JOB: usize = 512;
/// What a record counts towards `segment_bytes` beside its patches.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// A checkpoint spreads its jobs over this share of the time since the previous one started. The
/// disk then sees no burst, and memory is freed about as fast as new records take it.
const PACED_SHARE: f64 = 0.6;
const MAX_DELAY_PER_LOG: Duration = Duration::from_micros(2500);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether the node refuses some records for lack of space, or soon will. It then frees
/// space as early as it can.
pub fn is_space_scarce(outbox: &Outbox, options: &StorageOptions) -> bool {
    outbox.spare_disk_bytes < options.reserved_disk_bytes
}

/// A point in the WAL at which a replay can start.
#[derive(Clone, Copy, Debug, Default)]
struct WalMark {
    lsn: u64,
    offset: u64,
}

#[derive(Debug)]
struct Round {
    start: WalMark,
    start_time: Duration,
    /// The map and the shard records at `start`. A later record could clear `has_lost_state`
    /// before the recovered logs are durable.
    map: Arc<ClusterMap>,
    shards: Vec<(ShardId, ShardRecord)>,
    folds_quiet_logs: bool,
    delay_per_log: Duration,
    /// The growth of the WAL within which the checkpoint should end.
    allowed_bytes: u64,
    /// The last mark before every entry that a failed log still needs.
    needed: WalMark,
    queue: VecDeque<DatabaseId>,
    log_count: usize,
    job_count: usize,
    has_failed: bool,
    is_committing: bool,
}

impl Round {
    fn count_started_logs(&self) -> u32 {
        (self.log_count - self.queue.len()) as u32
    }

    fn is_behind(&self, outbox: &Outbox) -> bool {
        let bytes_per_log = self.allowed_bytes / self.log_count.max(1) as u64;
        let allowed_bytes = bytes_per_log * u64::from(self.count_started_logs());
        outbox.wal_offset - self.start.offset > allowed_bytes || outbox.is_storage_full
    }

    /// Returns the time at which the logs that have started should be written.
    fn get_due_time(&self) -> Duration {
        self.start_time + self.delay_per_log * self.count_started_logs()
    }

    /// Returns whether another job may start.
    fn has_capacity(&self, outbox: &Outbox, now: Duration) -> bool {
        if self.is_behind(outbox) {
            return self.job_count < MAX_JOB_COUNT;
        }
        self.job_count == 0 && now >= self.get_due_time()
    }
}

#[derive(Debug)]
pub struct Checkpointer {
    round: Option<Round>,
    /// The start of the durable root's WAL. The offset is at or before the LSN.
    durable: WalMark,
    /// The start of the last checkpoint that finished.
    previous_start: WalMark,
    /// When the last checkpoint ended; `None` before the first, which starts at once.
    last_end: Option<Duration>,
    last_start_time: Option<Duration>,
    /// The logs whose durable records are in a tail, and when a checkpoint next folds such logs.
    quiet_logs: BTreeSet<DatabaseId>,
    next_quiet_fold: Duration,
    /// The logs that the next checkpoint captures and whose tails it rewrites, dirty or not.
    requested_logs: BTreeSet<DatabaseId>,
    /// Whether the next checkpoint starts after `RETRY_INTERVAL`.
    is_urgent: bool,
    has_failed: bool,
    /// Random for each start.
    nonce: u64,
    pub completed_count: u64,
    /// The heads that the archive needs, and that a fold would pass.
    pub pins: Pins,
}

/// Returns the extents of `entry` that hold the first records of `log` and are worth keeping, so
/// that a long tail is written once.
fn find_kept_tail(entry: &Entry, log: &Log, options: &StorageOptions) -> Vec<TailExtent> {
    let base_index = log.get_base().head.position.index;
    let mut previous_index = base_index;
    let is_kept = |tail: &TailExtent| {
        std::mem::replace(&mut previous_index, tail.last.index) + 1 == tail.first_index
            && log.contains(tail.last)
            && tail.extent.length >= options.min_fold_bytes
    };
    let unfolded = entry.tail.iter().copied().skip_while(|tail| tail.last.index <= base_index);
    unfolded.take_while(is_kept).inspect(|_| count_branch("checkpoint: tail kept")).collect()
}

impl Checkpointer {
    pub fn new(wal_start_lsn: u64, replica: &Replica, nonce: u64) -> Self {
        let durable = WalMark { lsn: wal_start_lsn, offset: 0 };
        let is_unfolded = |log: &Log| log.get_durable_index() > log.get_base().head.position.index;
        let unfolded = replica.iter_resident_logs(None).filter(|(_, log)| is_unfolded(log));
        Self {
            round: None,
            durable,
            previous_start: durable,
            last_end: None,
            last_start_time: None,
            quiet_logs: unfolded.map(|(id, _)| id).collect(),
            next_quiet_fold: Duration::ZERO,
            requested_logs: BTreeSet::new(),
            is_urgent: false,
            has_failed: false,
            nonce,
            completed_count: 0,
            pins: Pins::default(),
        }
    }

    pub fn get_durable_lsn(&self) -> u64 {
        self.durable.lsn
    }

    pub fn is_running(&self) -> bool {
        self.round.is_some()
    }

    /// Returns an upper bound of the WAL bytes that a restart would replay.
    pub fn count_wal_bytes(&self, outbox: &Outbox) -> u64 {
        if outbox.next_lsn == self.durable.lsn {
            0
        } else {
            outbox.wal_offset - self.durable.offset
        }
    }

    /// Makes the next checkpoint write the entry and the tail of `id` again.
    pub fn request_capture(&mut self, id: DatabaseId, is_urgent: bool) {
        self.requested_logs.insert(id);
        self.is_urgent |= is_urgent;
    }

    /// Makes the next checkpoint start after [`RETRY_INTERVAL`].
    pub fn retry_soon(&mut self) {
        self.is_urgent = true;
    }

    /// Returns whether the WAL is longer than steady load makes it between checkpoints, as after
    /// imports. A checkpoint then starts at once, and is not paced.
    pub fn is_overdue(&self, outbox: &Outbox, options: &StorageOptions) -> bool {
        self.count_wal_bytes(outbox) >= options.checkpoint_wal_bytes / 2 * 3
    }

    fn is_due(&self, outbox: &Outbox, options: &StorageOptions, now: Duration) -> bool {
        let Some(last_end) = self.last_end else { return true };
        let elapsed = now.saturating_sub(last_end);
        if self.is_urgent && elapsed >= RETRY_INTERVAL || self.has_failed {
            return elapsed >= RETRY_INTERVAL;
        }
        // Nodes that hold the same shards see the same bytes. The nonce keeps them out of step.
        let bytes = options.checkpoint_wal_bytes;
        let threshold = bytes - self.nonce.rotate_left(self.completed_count as u32) % (bytes / 4);
        let is_pressed =
            outbox.is_storage_full || outbox.needs_disk_space || is_space_scarce(outbox, options);
        let interval = if is_pressed { RETRY_INTERVAL } else { options.checkpoint_interval };
        let has_work = outbox.next_lsn > self.durable.lsn
            || !self.requested_logs.is_empty()
            || !self.quiet_logs.is_empty() && now >= self.next_quiet_fold;
        outbox.wal_offset - self.previous_start.offset >= threshold
            || self.is_overdue(outbox, options)
            || has_work && elapsed >= interval
            // The scrub reads neither the root nor the catalog. A rewrite ends any damage to them.
            || elapsed >= options.scrub_interval.max(options.checkpoint_interval)
    }

    fn start_round(
        &mut self,
        replica: &mut Replica,
        outbox: &mut Outbox,
        options: &StorageOptions,
        now: Duration,
    ) {
        let folds_quiet_logs = now >= self.next_quiet_fold;
        let mut others = self.requested_logs.clone();
        if folds_quiet_logs {
            self.next_quiet_fold = now.saturating_add(options.checkpoint_interval);
            others.append(&mut self.quiet_logs);
        }
        let mut queue = replica.list_dirty_logs();
        queue.extend(others);
        queue.sort();
        queue.dedup();
        outbox.begin_slot_table();
        let start = WalMark { lsn: outbox.next_lsn, offset: outbox.wal_offset };
        let interval = now.saturating_sub(self.last_start_time.replace(now).unwrap_or(now));
        let share = if self.is_overdue(outbox, options) { 0.0 } else { PACED_SHARE };
        let spare_bytes =
            options.get_wal_limit_bytes().saturating_sub(self.count_wal_bytes(outbox));
        self.is_urgent = false;
        self.round = Some(Round {
            start,
            start_time: now,
            map: replica.get_map().clone(),
            shards: replica.iter_shard_records().collect(),
            folds_quiet_logs,
            delay_per_log: interval
                .mul_f64(share / queue.len().max(1) as f64)
                .min(MAX_DELAY_PER_LOG),
            allowed_bytes: options.checkpoint_wal_bytes.min(spare_bytes / 2),
            needed: start,
            log_count: queue.len(),
            queue: queue.into(),
            job_count: 0,
            has_failed: false,
            is_committing: false,
        });
    }

    /// Returns the logs of the next job with their size and its pace, and starts a checkpoint if one is due.
    pub(super) fn take_folds(
        &mut self,
        replica: &mut Replica,
        inventory: &mut Inventory,
        outbox: &mut Outbox,
        options: &StorageOptions,
        now: Duration,
    ) -> Option<(Vec<Fold>, u64, DiskPace)> {
        if self.round.is_none() && self.is_due(outbox, options, now) {
            self.start_round(replica, outbox, options, now);
        }
        let round = self.round.as_mut();
        let round =
            round.filter(|round| !round.queue.is_empty() && round.has_capacity(outbox, now))?;
        // The tail of a log that did not change outlives the others, and would pin their file.
        let [segment, busy_tails, idle_tails] = [FileKind::Segment, FileKind::Tail, FileKind::Tail]
            .map(|kind| inventory.allocate_file(kind));
        let (mut folds, mut job_bytes) = (Vec::new(), 0);
        for _ in 0..MAX_LOGS_PER_JOB {
            let has_space = |_: &mut _| job_bytes < options.segment_bytes;
            let Some(id) = round.queue.pop_front_if(has_space) else { break };
            let is_requested = self.requested_logs.remove(&id);
            let Some(log) = replica.get_log(id) else { continue };
            let is_quiet = !round.folds_quiet_logs
                && !is_requested
                && log.is_quiet(options.min_fold_bytes as usize);
            let dirty_since = replica.get_dirty_since(id);
            let log = if is_quiet {
                count_branch("checkpoint: quiet log not folded");
                self.quiet_logs.insert(id);
                replica.capture_unfolded_log(id)
            } else {
                self.quiet_logs.remove(&id);
                self.pins.pin_before_fold(id, replica, inventory);
                replica.capture_log(id)
            };
            let entry = inventory.get_entry(id).filter(|_| !is_requested);
            let kept_tail = entry.map(|entry| find_kept_tail(entry, &log, options));
            let mut fold = Fold {
                database: id,
                log,
                end_lsn: outbox.next_lsn,
                dirty_since,
                segment,
                tail_file: if dirty_since.is_some() { busy_tails } else { idle_tails },
                kept_tail: kept_tail.unwrap_or_default(),
            };
            // A delete writes nothing here, so it frees space even if every job fails.
            if !fold.needs_layer() && !fold.needs_tail() {
                let tail = fold.kept_tail.clone();
                install_fold(
                    &fold,
                    FoldResult { tail, ..FoldResult::default() },
                    replica,
                    inventory,
                );
                continue;
            }
            job_bytes += assign_large_files(&mut fold, inventory, options);
            folds.push(fold);
        }
        round.job_count += usize::from(!folds.is_empty());
        let pace = if round.is_behind(outbox) {
            DiskPace::UNLIMITED
        } else {
            DiskPace::new(job_bytes, round.get_due_time().saturating_sub(now))
        };
        (!folds.is_empty()).then_some((folds, job_bytes, pace))
    }

    /// Records the end of a job, with one result for each of `folds` unless it failed.
    pub(super) fn complete_folds(
        &mut self,
        folds: &[Fold],
        results: Option<Vec<FoldResult>>,
        replica: &mut Replica,
        inventory: &mut Inventory,
    ) {
        let round = self.round.as_mut().expect("a job belongs to a round");
        round.job_count -= 1;
        if let Some(results) = results {
            let pairs = folds.iter().zip(results);
            return pairs.for_each(|(fold, result)| install_fold(fold, result, replica, inventory));
        }
        count_branch("checkpoint: job failed");
        round.has_failed = true;
        for fold in folds {
            if let Some(lsn) = fold.dirty_since {
                replica.mark_dirty(fold.database, lsn);
                if !has_bug(Bug::FailedFoldReleasesWal) {
                    let marks = [round.needed, self.previous_start];
                    let mark = marks.into_iter().find(|mark| mark.lsn <= lsn.min(round.needed.lsn));
                    round.needed = mark.unwrap_or(self.durable);
                }
            }
            if fold.kept_tail.is_empty() {
                self.requested_logs.insert(fold.database);
            }
        }
    }

    /// If only its commit remains of a checkpoint, prepares `committer` for it and returns `true`.
    pub(super) fn prepare_commit(&mut self, committer: &mut Committer, durable_lsn: u64) -> bool {
        let is_written = |round: &&mut Round| {
            round.queue.is_empty() && round.job_count == 0 && durable_lsn >= round.start.lsn
        };
        let Some(round) = self.round.as_mut().filter(is_written) else { return false };
        assert!(!round.is_committing, "a checkpoint has one commit");
        round.is_committing = true;
        (committer.map, committer.shards) = (round.map.clone(), std::mem::take(&mut round.shards));
        let start_lsn =
            if has_bug(Bug::ReplayFromLastCapture) { durable_lsn } else { round.needed.lsn };
        committer.root.wal.advance(start_lsn, durable_lsn);
        // The shard records carry the loss from here on. A node without a map has none yet.
        committer.root.has_lost_state &= committer.map.version == 0;
        true
    }

    /// Ends the checkpoint whose commit this was, if any. Returns whether all of it succeeded.
    pub fn complete_commit(&mut self, is_written: bool, now: Duration) -> bool {
        let Some(round) = self.round.take_if(|round| round.is_committing) else { return false };
        self.last_end = Some(now);
        self.has_failed = round.has_failed || !is_written;
        if is_written {
            count_branch("checkpoint: completed");
            self.completed_count += 1;
            self.durable = round.needed;
        }
        self.previous_start = round.start;
        !self.has_failed
    }
}

/// Gives a large layer or tail of `fold` a file of its own, which is freed without copying any
/// other. Returns what the fold counts towards its job's size.
fn assign_large_files(fold: &mut Fold, inventory: &mut Inventory, options: &StorageOptions) -> u64 {
    let lists = fold.log.pages.unwritten.iter().flat_map(|group| group.iter());
    let (list_count, list_bytes) =
        lists.fold((0, 0), |(count, bytes), (_, list)| (count + 1, bytes + list.len()));
    let records = fold.log.iter_records_after(fold.get_stored_index());
    let tail_bytes: usize =
        records.map(|record| record.patches.len() + RECORD_OVERHEAD_BYTES).sum();
    // The lists of many small commits merge into far less than their sum.
    let layer_bytes = list_bytes.saturating_sub(list_count * RECORD_OVERHEAD_BYTES) as u64;
    if layer_bytes.min(fold.log.get_base().file_size) >= options.dedicated_file_bytes {
        fold.segment = inventory.allocate_file(FileKind::Segment);
    }
    if tail_bytes as u64 >= options.dedicated_file_bytes {
        fold.tail_file = inventory.allocate_file(FileKind::Tail);
    }
    (list_bytes + list_count * RECORD_OVERHEAD_BYTES + tail_bytes) as u64
}

fn install_fold(fold: &Fold, result: FoldResult, replica: &mut Replica, inventory: &mut Inventory) {
    let (id, pages) = (fold.database, &fold.log.pages);
    // A staged copy has replaced the entry since the capture.
    let is_later =
        |entry: &Arc<Entry>| entry.copy_number > pages.copy_number && entry.end_lsn > fold.end_lsn;
    if inventory.get_entry(id).is_some_and(is_later) {
        return;
    }
    replica.release_patches(id, pages.copy_number, pages.unwritten.len());
    let entry = if inventory.may_remove_entry(id) && replica.forget_log(id) {
        count_branch("checkpoint: deleted log forgotten");
        inventory.raise_end_lsn(fold.end_lsn);
        None
    } else {
        Some(fold.build_entry(inventory.get_entry(id).map(Arc::as_ref), result).into())
    };
    inventory.replace_entry(id, entry);
}
