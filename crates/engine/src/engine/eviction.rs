//! Moves the entries of idle databases to the [index](crate::index), and back for compaction.
//!
//! ```text
//! Waiting -> Selecting -> Running (writes a run) -> Releasing -> Waiting
//!         -> Running (searches the index) -> Loading -> Waiting
//! ```
//!
//! Invariants:
//! 1. A log leaves memory only if the index has an entry that restores exactly that log.
//! 2. An entry of the inventory leaves memory together with its log.
//! 3. The runs change only at the end of `Running`. So an entry that a search has found is current
//!    unless it is in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::DatabaseId;
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{ConnectionId, Log, Replica};

use super::compaction::Compactor;
use super::debt::{can_shrink, is_outgrown};
use super::idle_erasure::ErasureBatch;
use super::inventory::Inventory;
use crate::index::{MAX_RUN_COUNT, ReadMode, Run, RunMerge, Runs, scan_runs};
use crate::pages::{Entry, FileId};
use crate::{Directory, StorageError, StorageOptions};

/// The logs that one call examines under the node's lock.
const MAX_EXAMINED_COUNT: usize = 512;
/// The least time between two such calls.
const STEP_INTERVAL: Duration = Duration::from_millis(4);
/// So many additional logs in memory start a checkpoint, after which they can be idle. With a small
/// budget it is an eighth of `max_log_count`.
const LOGS_PER_CHECKPOINT: usize = 1 << 15;
/// A node that has an index also writes this fraction of `max_resident_log_count`. The few logs that
/// would remain of a burst keep the allocator from returning most of its pages.
const MIN_BATCH_DIVISOR: usize = 32;
/// The time between two checkpoints while the node refuses opens.
const FULL_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// The time between two selections while memory is scarce.
const SCARCE_SELECTION_INTERVAL: Duration = Duration::from_millis(500);
/// The most entries that one job adds to the index, or returns to memory.
const MAX_BATCH_LENGTH: usize = 1 << 16;
/// The sparse files whose entries one search finds. A shared segment has at most 1,024.
const MAX_SEARCHED_FILE_COUNT: usize = MAX_BATCH_LENGTH / 1024;
/// The selections in one `checkpoint_interval`.
const SELECTIONS_PER_CHECKPOINT: u32 = 12;
/// More than nearly any entry takes in one copy of a run.
const ENTRY_BYTES: u64 = 1024;

type Entries = Vec<(DatabaseId, Arc<Entry>)>;

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Waiting,
    Selecting(Entries),
    Running,
    Releasing(Entries),
    Loading(Entries),
}

/// Finds the idle entries that compaction needs.
#[derive(Debug)]
pub(super) struct Search {
    runs: Runs,
    sparse_files: BTreeSet<FileId>,
    allowed_share: f64,
    options: StorageOptions,
}

#[derive(Debug)]
pub(super) enum IndexTask {
    Write(RunMerge),
    Search(Search),
    /// Finds entries with superseded bytes from `first_id` on, with about `max_bytes` of layers.
    SearchBases {
        runs: Runs,
        first_id: DatabaseId,
        max_bytes: u64,
    },
}

#[derive(Debug)]
pub(super) enum IndexOutcome {
    Written(RunMerge, Box<Run>),
    Found(Entries),
    /// With the entry at which the next search begins.
    FoundBases(Entries, Option<DatabaseId>),
    Failed(StorageError),
}

impl Search {
    fn find_entries(&self, directory: &Directory) -> Result<Entries, StorageError> {
        let scan =
            scan_runs(&self.runs, DatabaseId::MIN..=DatabaseId::MAX, ReadMode::Direct(directory));
        let (mut found, mut outgrown_count) = (Vec::new(), 0);
        for item in scan.decode_entries() {
            let (id, entry) = item?;
            let needs_base = outgrown_count < MAX_BATCH_LENGTH
                && is_outgrown(&entry, &self.options, self.allowed_share);
            outgrown_count += usize::from(needs_base);
            if needs_base || entry.iter_extents().any(|it| self.sparse_files.contains(&it.file)) {
                found.push((id, Arc::new(entry)));
            }
        }
        Ok(found)
    }
}

fn find_bases(
    runs: &Runs,
    first_id: DatabaseId,
    max_bytes: u64,
    directory: &Directory,
) -> Result<IndexOutcome, StorageError> {
    let (mut found, mut bytes) = (Vec::new(), 0);
    for item in
        scan_runs(runs, first_id..=DatabaseId::MAX, ReadMode::Direct(directory)).decode_entries()
    {
        let (id, entry) = item?;
        if bytes > max_bytes || found.len() == MAX_BATCH_LENGTH {
            return Ok(IndexOutcome::FoundBases(found, Some(id)));
        } else if can_shrink(&entry) {
            bytes += entry.count_layer_bytes();
            found.push((id, Arc::new(entry)));
        }
    }
    Ok(IndexOutcome::FoundBases(found, None))
}

impl IndexTask {
    /// `paced` is the job's handle of `directory`. After an error the node must exit.
    pub fn run(
        self,
        paced: &Directory,
        directory: &Directory,
    ) -> Result<IndexOutcome, StorageError> {
        let result = match self {
            Self::Write(merge) => merge
                .write_run(paced, directory)
                .map(|run| IndexOutcome::Written(merge, run.into())),
            Self::Search(search) => search.find_entries(paced).map(IndexOutcome::Found),
            Self::SearchBases { runs, first_id, max_bytes } => {
                find_bases(&runs, first_id, max_bytes, paced)
            }
        };
        match result {
            Err(error @ StorageError::Retryable(_)) => Ok(IndexOutcome::Failed(error)),
            // The next start repairs the index.
            result => result,
        }
    }
}

/// What the evictor uses of the rest of the node.
pub(super) struct EvictionContext<'a> {
    pub replica: &'a mut Replica,
    pub inventory: &'a mut Inventory,
    pub compactor: &'a mut Compactor,
    pub options: &'a StorageOptions,
    /// See [`Compactor::compute_allowed_share`].
    pub allowed_share: f64,
    pub spare_disk_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Evictor {
    phase: Phase,
    /// The last log that the current pass has examined.
    cursor: Option<DatabaseId>,
    next_selection: Duration,
    next_search: Duration,
    next_step: Duration,
    /// The fewest logs in memory since the last request for a checkpoint.
    min_resident_count: usize,
    /// Whether a request is due: no log can be added, or most logs need only a checkpoint to be idle.
    is_checkpoint_due: bool,
    /// Those logs in the current pass.
    ended_count: usize,
    /// When to check again whether a log can be added.
    next_memory_check: Duration,
    /// The accepted connections. Without them, every log with an owner stays in memory.
    pub open_connections: Option<BTreeSet<ConnectionId>>,
}

/// Returns whether `entry` restores `log`, apart from its copy number, which is 0 after a restore.
fn is_restored_by(log: &Log, entry: &Entry) -> bool {
    let mut restored = entry.restore_log(Vec::new());
    restored.pages.copy_number = entry.copy_number;
    entry.tail.is_empty() && restored == *log
}

impl Evictor {
    /// Returns whether a run that is not in the index yet may have an entry of any database.
    pub fn has_pending_entries(&self) -> bool {
        matches!(self.phase, Phase::Selecting(_) | Phase::Running)
    }

    pub fn needs_checkpoint(&mut self, replica: &Replica, options: &StorageOptions) -> bool {
        let count = replica.count_resident_logs();
        let added_count = LOGS_PER_CHECKPOINT.min(options.max_log_count / 8);
        let base_count = self.min_resident_count.max(options.max_resident_log_count);
        let is_due = count >= base_count.saturating_add(added_count)
            || std::mem::take(&mut self.is_checkpoint_due);
        self.min_resident_count = if is_due { count } else { self.min_resident_count.min(count) };
        is_due
    }

    /// Returns the log `id` if nothing but its entry needs to remain of it.
    fn find_idle_log<'a>(&self, id: DatabaseId, replica: &'a Replica) -> Option<&'a Log> {
        let is_open = |id| self.open_connections.as_ref().is_none_or(|open| open.contains(&id));
        replica.find_idle_log(id, is_open)
    }

    fn may_evict(&self, id: DatabaseId, entry: &Entry, context: &EvictionContext<'_>) -> bool {
        let EvictionContext { replica, inventory, compactor, options, allowed_share, .. } = context;
        self.find_idle_log(id, replica).is_some_and(|log| is_restored_by(log, entry))
            && !compactor.needs_entry((id, entry), inventory, options, *allowed_share)
    }

    /// Examines the next logs. Returns whether the batch of `entries` is complete.
    fn select_entries(&mut self, entries: &mut Entries, context: &mut EvictionContext<'_>) -> bool {
        let logs = context.replica.iter_resident_logs(self.cursor).take(MAX_EXAMINED_COUNT);
        let ids: Vec<_> = logs.map(|(id, _)| id).collect();
        self.cursor = ids.get(MAX_EXAMINED_COUNT - 1).copied();
        for id in ids {
            self.ended_count += usize::from(context.replica.has_ended_since_capture(id));
            if let Some(entry) = context.inventory.get_resident_entry(id) {
                entries.extend(self.may_evict(id, entry, context).then(|| (id, entry.clone())));
            } else if let Some(log) = self.find_idle_log(id, context.replica)
                && is_restored_by(log, &context.inventory.index.find_entry(id).unwrap_or_default())
            {
                count_branch("index: unchanged log dropped");
                context.replica.evict_log(id);
            }
        }
        if self.cursor.is_none() {
            let min_count = context.options.max_resident_log_count / MIN_BATCH_DIVISOR;
            let remaining_count =
                context.replica.count_resident_logs().saturating_sub(entries.len());
            self.is_checkpoint_due |=
                std::mem::take(&mut self.ended_count) > min_count.max(remaining_count / 2);
        }
        self.cursor.is_none() || entries.len() >= MAX_BATCH_LENGTH
    }

    /// Returns the job that adds `entries` and replaces each damaged run, as far as the disk has space.
    fn plan_merge(entries: Entries, context: &mut EvictionContext<'_>) -> Option<RunMerge> {
        let runs = context.inventory.index.get_runs();
        let min_run_count = runs.iter().rposition(|run| run.is_damaged()).map_or(0, |at| at + 1);
        let (mut entry_count, mut bytes) =
            (entries.len() as u64, entries.len() as u64 * ENTRY_BYTES);
        // Two copies may take half of the spare space.
        let max_bytes = context.spare_disk_bytes / 4;
        let mut run_count = 0;
        // The runs at least double in size from one to the next, like the digits of a counter.
        while let Some(run) = runs.get(run_count).map(|run| run.reference)
            && (run.entry_count < 2 * entry_count || run_count < min_run_count)
            && bytes + run.get_length() <= max_bytes
        {
            (entry_count, bytes) = (entry_count + run.entry_count, bytes + run.get_length());
            run_count += 1;
        }
        let is_useful = !entries.is_empty() || min_run_count > 0 && run_count >= min_run_count;
        (is_useful && bytes <= max_bytes && runs.len() - run_count < MAX_RUN_COUNT).then(|| {
            RunMerge {
                number: context.inventory.allocate_number(),
                entries,
                runs: runs[..run_count].to_vec(),
                older_runs: runs[run_count..].to_vec(),
                map: context.replica.get_map().clone(),
                pause_number: context.replica.get_pause_id().number,
            }
        })
    }

    /// Returns a search if it frees more than it reads, or if the disk or the erasure needs one.
    fn plan_search(context: &mut EvictionContext<'_>, now: Duration) -> Option<IndexTask> {
        let (inventory, options, allowed_share) =
            (&*context.inventory, context.options, context.allowed_share);
        let runs = inventory.index.get_runs();
        let limits = (options, MAX_SEARCHED_FILE_COUNT);
        let mut sparse_files =
            match context.compactor.idle_eraser.plan_batch(inventory, limits, now) {
                Some(ErasureBatch::Bases(first_id)) => {
                    return Some(IndexTask::SearchBases {
                        runs,
                        first_id,
                        max_bytes: options.checkpoint_wal_bytes,
                    });
                }
                Some(ErasureBatch::Files(files)) => files,
                None => BTreeSet::new(),
            };
        inventory.has_idle_layers().then_some(())?;
        let files =
            inventory.list_sparse_idle_files(Compactor::compute_min_live_percent(allowed_share));
        let free_bytes: u64 = files.iter().map(|(_, free_bytes)| free_bytes).sum();
        let is_due = allowed_share < 1.0
            || free_bytes >= inventory.index.count_disk_bytes()
            || !sparse_files.is_empty();
        sparse_files.extend(
            files.iter().take(MAX_SEARCHED_FILE_COUNT - sparse_files.len()).map(|(id, _)| *id),
        );
        is_due.then(|| {
            IndexTask::Search(Search {
                runs,
                sparse_files,
                allowed_share,
                options: options.clone(),
            })
        })
    }

    fn start_phase(
        &mut self,
        context: &mut EvictionContext<'_>,
        now: Duration,
    ) -> Option<IndexTask> {
        let options = context.options;
        if now >= self.next_search {
            self.next_search = now.saturating_add(options.checkpoint_interval);
            if let Some(task) = Self::plan_search(context, now) {
                return Some(task);
            }
        }
        if now < self.next_selection && self.cursor.is_none() {
            return None;
        }
        let interval = options.checkpoint_interval / SELECTIONS_PER_CHECKPOINT;
        let is_scarce = context.replica.is_memory_scarce();
        self.next_selection =
            now + if is_scarce { interval.min(SCARCE_SELECTION_INTERVAL) } else { interval };
        let divisor = if context.inventory.index.is_empty() { 1 } else { MIN_BATCH_DIVISOR };
        if context.replica.count_resident_logs() > options.max_resident_log_count / divisor {
            self.phase = Phase::Selecting(Vec::new());
            return None;
        }
        self.cursor = None;
        Self::plan_merge(Vec::new(), context).map(IndexTask::Write)
    }

    fn release_entry(
        &self,
        (id, entry): (DatabaseId, Arc<Entry>),
        context: &mut EvictionContext<'_>,
    ) {
        let is_current =
            context.inventory.get_resident_entry(id).is_some_and(|it| Arc::ptr_eq(it, &entry));
        if is_current && (self.may_evict(id, &entry, context) || has_bug(Bug::EvictChangedLog)) {
            count_branch("index: entry evicted");
            context.inventory.evict_entry(id);
            context.replica.evict_log(id);
        } else {
            count_branch("index: entry changed while its run was written");
        }
    }

    fn load_entry((id, entry): (DatabaseId, Arc<Entry>), context: &mut EvictionContext<'_>) {
        if context.inventory.get_resident_entry(id).is_none() {
            count_branch("index: entry loaded for compaction");
            context.replica.load_idle_log(id, entry.restore_log(Vec::new()));
            context.inventory.load_entry(id, entry);
            context.compactor.check_entry(id, context.inventory, context.options);
        }
    }

    /// Does a bounded part of the current phase, and returns the job that follows it.
    pub fn take_task(
        &mut self,
        mut context: EvictionContext<'_>,
        now: Duration,
    ) -> Option<IndexTask> {
        if now < self.next_step {
            return None;
        }
        self.next_step = now + STEP_INTERVAL;
        if now >= self.next_memory_check
            && context.replica.count_resident_logs() >= context.options.max_log_count
        {
            (self.is_checkpoint_due, self.next_memory_check) =
                (true, now + FULL_CHECKPOINT_INTERVAL);
        }
        let split_slice = |entries: &mut Entries| {
            entries.split_off(entries.len().saturating_sub(MAX_EXAMINED_COUNT))
        };
        let task = match std::mem::take(&mut self.phase) {
            Phase::Waiting => self.start_phase(&mut context, now),
            Phase::Selecting(mut entries) => {
                match self.select_entries(&mut entries, &mut context) {
                    true => {
                        let max_count = context.options.max_resident_log_count;
                        if context.replica.count_resident_logs() <= max_count
                            && entries.len() <= max_count / MIN_BATCH_DIVISOR
                        {
                            entries.clear();
                        }
                        Self::plan_merge(entries, &mut context).map(IndexTask::Write)
                    }
                    false => {
                        self.phase = Phase::Selecting(entries);
                        None
                    }
                }
            }
            Phase::Running => {
                self.phase = Phase::Running;
                None
            }
            Phase::Releasing(mut entries) => {
                split_slice(&mut entries)
                    .into_iter()
                    .for_each(|it| self.release_entry(it, &mut context));
                self.phase =
                    if entries.is_empty() { Phase::Waiting } else { Phase::Releasing(entries) };
                None
            }
            Phase::Loading(mut entries) => {
                split_slice(&mut entries)
                    .into_iter()
                    .for_each(|it| Self::load_entry(it, &mut context));
                self.phase =
                    if entries.is_empty() { Phase::Waiting } else { Phase::Loading(entries) };
                None
            }
        };
        task.inspect(|_| self.phase = Phase::Running)
    }

    pub fn complete_task(
        &mut self,
        outcome: IndexOutcome,
        inventory: &mut Inventory,
        compactor: &mut Compactor,
    ) {
        assert!(matches!(self.phase, Phase::Running), "one job of the index runs at a time");
        self.phase = match outcome {
            IndexOutcome::Written(RunMerge { entries, runs, .. }, run) => {
                inventory.index.replace_runs(runs.len(), *run);
                inventory.add_unused_files(
                    runs.iter().flat_map(|run| run.reference.list_files()).collect(),
                );
                Phase::Releasing(entries)
            }
            IndexOutcome::Found(entries) => Phase::Loading(entries),
            IndexOutcome::FoundBases(entries, next_id) => {
                compactor.idle_eraser.add_bases(
                    entries.iter().map(|(id, entry)| (*id, &**entry)),
                    next_id,
                    inventory,
                );
                Phase::Loading(entries)
            }
            IndexOutcome::Failed(error) => {
                tracing::warn!(%error, "a job of the index failed; retrying later");
                self.cursor = None;
                Phase::Waiting
            }
        };
    }
}
