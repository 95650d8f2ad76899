//! The page store's state, and the schedules of its background work. Nothing here performs I/O but
//! a [`Job`] and a commit.
//!
//! ```text
//! records --checkpoint--> layer of level 0 --sweep--> level 1 ... --cleanup--> base
//! ```
//!
//! Each job writes new files and ends by replacing entries in the [`Inventory`]. A commit then
//! makes those entries durable, after which the files that they replaced are removed.

mod checkpoint;
mod commit;
mod compaction;
mod debt;
mod erasure;
mod eviction;
mod idle_erasure;
mod idle_scrub;
mod inventory;
mod job;
mod open;
mod pins;
mod scrub;
mod space_limits;
mod space_loan;
mod staging;
mod transfer;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagegate_protocol::DatabaseId;
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{
    ConnectionId, CopyPlan, PageCondition, PageVerdict, PageView, Replica,
};

pub use self::checkpoint::is_space_scarce;
use self::checkpoint::{Checkpointer, RETRY_INTERVAL};
use self::commit::Committer;
pub(crate) use self::commit::remove_unused_file;
use self::compaction::{Compactor, apply_merge};
use self::eviction::{EvictionContext, Evictor};
use self::idle_scrub::IdleScrubber;
use self::inventory::Inventory;
pub use self::job::{Completion, Job, JobClass, JobContext, TransferInfo};
use self::job::{Outcome, ScrubResult, Task};
pub(crate) use self::open::OpenStore;
pub use self::pins::{ChangeSlice, PinnedLog, Pins, SliceCursor};
use self::scrub::Scrubber;
use self::space_limits::{Shortage, SpaceLimits};
use self::space_loan::SpaceLoan;
use self::staging::IdleStages;
pub(crate) use self::staging::build_staged_entry;
use crate::disk::{DiskPace, PaceSuspension};
use crate::outbox::Outbox;
use crate::pages::{Entry, Merge, MergeResult, PageError, WrittenFile};
use crate::{IdleIndex, StorageError, StorageOptions};

/// The space, in segments, for which a commit happens before the running work has ended.
const UNUSED_SEGMENT_COUNT: u64 = 32;
/// The time over which one job spreads the removal of all files that are due.
const REMOVAL_DURATION_S: u64 = 2;
/// The rate at which a commit writes the catalog.
const COMMIT_BYTES_PER_S: u64 = 32 << 20;

/// The last error of each kind of work, until that work succeeds.
#[derive(Debug, Default)]
struct DiskErrors {
    checkpoint: Option<String>,
    compaction: Option<String>,
    read: Option<String>,
}

fn record_error(slot: &mut Option<String>, error: String) {
    if slot.as_ref() != Some(&error) {
        tracing::error!(error, "a disk operation failed");
    }
    *slot = Some(error);
}

pub struct Engine {
    inventory: Inventory,
    committer: Committer,
    pub checkpointer: Checkpointer,
    compactor: Compactor,
    scrubber: Scrubber,
    idle_scrubber: IdleScrubber,
    evictor: Evictor,
    stages: IdleStages,
    is_removing: bool,
    pub space_loan: SpaceLoan,
    /// Shared by all paced jobs but the scrub, for which no checkpoint waits.
    pace_suspension: PaceSuspension,
    /// The files `orphan-*`.
    pub orphan_names: Vec<String>,
    /// The reads whose layers are chosen.
    reads: VecDeque<Job>,
    /// The time before which only a checkpoint commits, after a failure.
    next_commit: Duration,
    next_catalog_rewrite: Duration,
    errors: DiskErrors,
    /// The database of `errors.read`, and when to read it again. No host may ever do that.
    next_probe: Option<(DatabaseId, Duration)>,
    pub damage_count: u64,
    /// See `Node::count_damaged_copies`.
    pub damaged_copy_count: u64,
    options: StorageOptions,
}

impl Engine {
    pub(crate) fn new(
        store: OpenStore,
        replica: &Replica,
        options: StorageOptions,
        nonce: u64,
    ) -> Self {
        let OpenStore { inventory, committer, damaged_copy_count, .. } = store;
        let mut compactor = Compactor::default();
        inventory
            .iter_entries(None)
            .for_each(|(id, _)| compactor.check_entry(id, &inventory, &options));
        Self {
            checkpointer: Checkpointer::new(committer.root.wal.get_start_lsn(), replica, nonce),
            damage_count: committer.root.has_lost_state.into(),
            inventory,
            committer,
            compactor,
            scrubber: Scrubber::new(replica),
            idle_scrubber: IdleScrubber::default(),
            evictor: Evictor::default(),
            stages: IdleStages::new(),
            is_removing: false,
            space_loan: SpaceLoan::default(),
            pace_suspension: PaceSuspension::default(),
            orphan_names: Vec::new(),
            damaged_copy_count,
            reads: VecDeque::new(),
            next_commit: Duration::ZERO,
            next_catalog_rewrite: options.scrub_interval,
            errors: DiskErrors::default(),
            next_probe: None,
            options,
        }
    }

    pub fn get_index(&self) -> &Arc<IdleIndex> {
        &self.inventory.index
    }

    /// Reports the accepted connections. The log of an owner on any other may leave memory.
    pub fn set_open_connections(&mut self, connections: BTreeSet<ConnectionId>) {
        self.evictor.open_connections = Some(connections);
    }

    /// Returns the disk space that folding the WAL and the tails can take.
    pub fn count_unfolded_bytes(&self, outbox: &Outbox) -> u64 {
        self.checkpointer.count_wal_bytes(outbox) + self.inventory.count_tail_bytes()
    }

    /// Returns the disk space that the running merges can still take.
    pub fn count_unmerged_bytes(&self) -> u64 {
        self.compactor.count_unwritten_bytes()
    }

    /// Returns the size of all layers and tails.
    pub fn count_stored_bytes(&self) -> u64 {
        self.inventory.count_live_bytes()
    }

    /// Returns the time before which superseded bytes have left the page store.
    pub fn get_erased_time(&self) -> Duration {
        self.compactor
            .eraser
            .completed_start_time
            .min(self.compactor.idle_eraser.completed_start_time)
    }

    pub fn get_disk_error(&self) -> Option<String> {
        let DiskErrors { checkpoint, compaction, read } = &self.errors;
        checkpoint.as_ref().or(compaction.as_ref()).or(read.as_ref()).cloned()
    }

    /// Returns whether the last sweep of the cleanup left a merge out for lack of disk space.
    pub fn has_skipped_cleanup(&self) -> bool {
        self.compactor.has_skipped_cleanup
    }

    /// Returns whether merges run, or files that they or a checkpoint replaced are yet to be removed.
    pub fn is_freeing_space(&self) -> bool {
        !self.compactor.is_idle()
            || self.inventory.has_replaced_files()
            || self.committer.is_running()
            || self.is_removing
    }

    /// Returns whether the durable catalog has every entry.
    pub fn is_committed(&self) -> bool {
        !self.inventory.has_changes()
            && !self.committer.is_running()
            && !self.committer.needs_rewrite
    }

    fn find_layers(&self, view: &PageView) -> Option<Arc<Entry>> {
        let entry = self.inventory.get_entry(view.database);
        entry.filter(|entry| entry.copy_number == view.copy_number).cloned()
    }

    /// Acts on the comparisons of migrated pages that have ended, and starts another.
    fn take_digest(&mut self, replica: &mut Replica, now: Duration) -> Option<Task> {
        for (id, verdict) in replica.take_page_verdicts() {
            let pages =
                replica.get_log(id).map(|log| &log.pages).filter(|pages| pages.is_unconfirmed);
            if let (PageVerdict::Contradicted(peer), Some(pages)) = (verdict, pages) {
                self.handle_damage(id, pages.copy_number, &PageError::Contradicted(peer), replica);
            }
            self.checkpointer.request_capture(id, false);
        }
        let (token, view) = replica.start_comparison(now)?;
        let entry = self.find_layers(&view);
        Some(Task::Digest(token, view, entry))
    }

    /// Pairs each new read with the layers beneath its view. It runs before any entry changes,
    /// because a later layer could hold changes from beyond the view's head.
    fn attach_layers(&mut self, outbox: &mut Outbox) {
        for task in outbox.reads.drain(..) {
            let entry = self.find_layers(&task.view);
            let guard = Some(self.inventory.take_guard());
            let task = Task::from_read(task, entry, self.options.transfer_slice_page_count);
            self.reads.push_back(Job { task, _guard: guard, pace: None });
        }
        for task in outbox.copies.drain(..) {
            let find_layers = |plan: &CopyPlan| self.find_layers(&plan.snapshot.as_ref()?.view);
            let entries = task.plans.iter().map(find_layers).collect();
            let guard = Some(self.inventory.take_guard());
            self.reads.push_back(Job {
                task: Task::Copy(task, entries),
                _guard: guard,
                pace: None,
            });
        }
    }

    pub fn take_job(
        &mut self,
        replica: &mut Replica,
        outbox: &mut Outbox,
        free_disk_bytes: u64,
        now: Duration,
    ) -> Option<Job> {
        self.attach_layers(outbox);
        self.inventory.end_borrows();
        let is_awaited = self.compactor.delays_folds()
            || self.needs_space_soon(outbox)
            || self.compute_allowed_share(outbox) < 1.0;
        self.pace_suspension.store(is_awaited, Ordering::Relaxed);
        if let Some(job) = self.reads.pop_front().or_else(|| self.take_stage_job(replica)) {
            return Some(job);
        }
        // The scrub comes first, so that a caller can check the stored entries without changing any.
        let reading_task = (self.take_scrub(replica, now))
            .or_else(|| Some((self.take_probe(now)?, None)))
            .or_else(|| Some((self.take_digest(replica, now)?, None)))
            .or_else(|| self.take_merges(replica, outbox, free_disk_bytes, now));
        if let Some((task, pace)) = reading_task {
            let suspension = match task {
                Task::Scrub(_) | Task::IndexScrub(_) => PaceSuspension::default(),
                _ => self.pace_suspension.clone(),
            };
            let pace = pace.map(|pace| (pace, suspension));
            return Some(Job { task, _guard: Some(self.inventory.take_guard()), pace });
        }
        let (task, pace) = (self.take_removal(outbox))
            .or_else(|| self.take_folds(replica, outbox, now))
            .or_else(|| self.take_index_task(replica, outbox, now))
            .or_else(|| {
                Some((self.take_commit(outbox, now)?, self.select_pace(outbox, COMMIT_BYTES_PER_S)))
            })?;
        Some(Job { task, _guard: None, pace: Some((pace, self.pace_suspension.clone())) })
    }

    fn take_probe(&mut self, now: Duration) -> Option<Task> {
        let (id, _) = self.next_probe.take_if(|(_, due_time)| now >= *due_time)?;
        Some(Task::Probe(id, self.inventory.get_entry(id).cloned().unwrap_or_default()))
    }

    fn take_index_task(
        &mut self,
        replica: &mut Replica,
        outbox: &Outbox,
        now: Duration,
    ) -> Option<(Task, DiskPace)> {
        let (allowed_share, spare_disk_bytes) =
            (self.compute_allowed_share(outbox), outbox.spare_disk_bytes);
        let Self { inventory, compactor, evictor, options, .. } = self;
        if evictor.needs_checkpoint(replica, options) {
            self.checkpointer.retry_soon();
        }
        let context = EvictionContext {
            replica,
            inventory,
            compactor,
            options,
            allowed_share,
            spare_disk_bytes,
        };
        let task = evictor.take_task(context, now);
        inventory.has_pending_run = evictor.has_pending_entries();
        Some((Task::Index(task?.into()), DiskPace::from_rate(options.repair_bytes_per_s.get())))
    }

    /// The entries in memory and those of the index take turns.
    fn take_scrub(&mut self, replica: &Replica, now: Duration) -> Option<(Task, Option<DiskPace>)> {
        if self.scrubber.is_running {
            return None;
        }
        let take_idle = |engine: &mut Self| {
            let step = engine.idle_scrubber.take_step(&engine.inventory, &engine.options, now)?;
            engine.scrubber.is_running = true;
            let pace = DiskPace::from_rate(engine.options.scrub_bytes_per_s);
            Some((Task::IndexScrub(step.into()), Some(pace)))
        };
        let task = match self.idle_scrubber.has_next_turn {
            true => take_idle(self).or_else(|| self.take_resident_scrub(replica, now)),
            false => self.take_resident_scrub(replica, now).or_else(|| take_idle(self)),
        }?;
        self.idle_scrubber.has_next_turn = matches!(task.0, Task::Scrub(_));
        Some(task)
    }

    fn take_resident_scrub(
        &mut self,
        replica: &Replica,
        now: Duration,
    ) -> Option<(Task, Option<DiskPace>)> {
        let Self { scrubber, inventory, options, .. } = self;
        let entries = (scrubber.take_mismatch_check(replica, inventory, now))
            .or_else(|| scrubber.take_entries(replica, inventory, options, now))?;
        // The check of a damaged database is not divided, and can end its repair.
        let bytes_per_s = match entries.iter().any(|scrubbed| scrubbed.was_damaged) {
            true => options.scrub_bytes_per_s.max(options.repair_bytes_per_s.get()),
            false => options.scrub_bytes_per_s,
        };
        Some((Task::Scrub(entries), Some(DiskPace::from_rate(bytes_per_s))))
    }

    fn compute_allowed_share(&self, outbox: &Outbox) -> f64 {
        self.compactor.compute_allowed_share(
            outbox.spare_disk_bytes,
            &self.inventory,
            &self.options,
        )
    }

    /// Returns whether commits may soon wait for a checkpoint, or for the space that one frees.
    fn needs_space_soon(&self, outbox: &Outbox) -> bool {
        is_space_scarce(outbox, &self.options)
            || self.checkpointer.is_overdue(outbox, &self.options)
    }

    /// Returns the pace of `bytes_per_s`, unless the disk or the WAL needs the space soon.
    fn select_pace(&self, outbox: &Outbox, bytes_per_s: u64) -> DiskPace {
        if self.needs_space_soon(outbox) {
            DiskPace::UNLIMITED
        } else {
            DiskPace::new(bytes_per_s, Duration::from_secs(1))
        }
    }

    fn take_removal(&mut self, outbox: &Outbox) -> Option<(Task, DiskPace)> {
        if self.is_removing {
            return None;
        }
        if outbox.may_remove_orphans && !self.orphan_names.is_empty() {
            tracing::warn!(
                "the peers have every shard; removing orphan-* for its space or for erasure"
            );
            self.is_removing = true;
            return Some((
                Task::Remove(std::mem::take(&mut self.orphan_names)),
                DiskPace::UNLIMITED,
            ));
        }
        let files = self.inventory.take_removable_files()?;
        self.is_removing = true;
        self.space_loan.start_removal(&files);
        let bytes: u64 = files.iter().map(|file| file.length).sum();
        let names = files.iter().map(|file| file.id.to_string()).collect();
        Some((Task::Remove(names), self.select_pace(outbox, bytes / REMOVAL_DURATION_S)))
    }

    fn take_folds(
        &mut self,
        replica: &mut Replica,
        outbox: &mut Outbox,
        now: Duration,
    ) -> Option<(Task, DiskPace)> {
        // With less superseded data allowed, a folded byte takes as many more merged ones to free.
        let min_ratio = 1.0 / self.compute_allowed_share(outbox);
        let Self { inventory, checkpointer, compactor, options, .. } = self;
        // A nearly full disk refuses commits, and needs checkpoints to free the WAL's space.
        if compactor.delays_folds() && !is_space_scarce(outbox, options) {
            count_branch("checkpoint: delayed for compaction");
            return None;
        }
        let (folds, bytes, pace) =
            checkpointer.take_folds(replica, inventory, outbox, options, now)?;
        compactor
            .debt
            .charge_fold(bytes, compactor.debt.compute_ratio(inventory, options).max(min_ratio));
        Some((Task::Fold(folds), pace))
    }

    fn take_commit(&mut self, outbox: &Outbox, now: Duration) -> Option<Task> {
        // An LSN that an entry includes must never be given to another change after a crash.
        let is_ahead = outbox.durable_lsn < self.inventory.get_end_lsn();
        if self.committer.is_running() || is_ahead && !has_bug(Bug::CommitAheadOfWal) {
            return None;
        }
        if !self.checkpointer.prepare_commit(&mut self.committer, outbox.durable_lsn) {
            let min_unused_bytes = if is_space_scarce(outbox, &self.options) {
                1
            } else {
                UNUSED_SEGMENT_COUNT * self.options.segment_bytes
            };
            let is_due = self.inventory.has_changes()
                && now >= self.next_commit
                && (self.compactor.is_idle() && !self.checkpointer.is_running()
                    || self.inventory.count_unused_bytes() >= min_unused_bytes);
            if !is_due {
                return None;
            }
            count_branch("commit: between checkpoints");
            let wal = &mut self.committer.root.wal;
            wal.advance(wal.get_start_lsn(), outbox.durable_lsn);
        }
        if now >= self.next_catalog_rewrite {
            self.next_catalog_rewrite = now.saturating_add(self.options.scrub_interval);
            self.committer.needs_rewrite = true;
        }
        Some(Task::Commit(Box::new(self.committer.begin_commit(&mut self.inventory))))
    }

    fn take_merges(
        &mut self,
        replica: &Replica,
        outbox: &Outbox,
        free_disk_bytes: u64,
        now: Duration,
    ) -> Option<(Task, Option<DiskPace>)> {
        // The cleanup frees more than it writes, so it runs on a nearly full disk too. That takes a
        // commit, and so does a delete, for which half of the held space always remains.
        let (may_use_reserve, held_bytes) =
            (outbox.is_disk_low, self.options.get_held_disk_bytes());
        let kept_bytes = if may_use_reserve { held_bytes / 2 } else { held_bytes };
        let usable_bytes = free_disk_bytes.saturating_sub(kept_bytes);
        let unfolded_bytes = self.count_unfolded_bytes(outbox);
        let usable_bytes = usable_bytes.saturating_sub(unfolded_bytes).max(usable_bytes / 4);
        let was_refusing = outbox.has_refused_record || self.compactor.is_ending_refusals();
        let is_lasting = self.compactor.update_shortage_timer(outbox.reports_full_disk, now);
        let bytes = (usable_bytes, self.space_loan.get_credit_bytes(&self.options));
        let limits = SpaceLimits::new(outbox, bytes, was_refusing, is_lasting, &self.options);
        let earlier_bytes = self.count_unmerged_bytes();
        let Self { inventory, compactor, options, .. } = self;
        let job = compactor.take_merges(replica, inventory, limits, options, now);
        compactor
            .sparse_tails
            .drain(..)
            .for_each(|id| self.checkpointer.request_capture(id, false));
        let (sweep, merges, pace, written_bytes) = job?;
        if limits.shortage != Shortage::Refusing {
            let output_bytes = self.count_unmerged_bytes().saturating_sub(earlier_bytes);
            self.space_loan.borrow_bytes(output_bytes.saturating_sub(limits.free_bytes));
        }
        Some((Task::Merge { sweep, merges, may_use_reserve, written_bytes }, Some(pace)))
    }

    pub fn complete_job(
        &mut self,
        Completion(outcome): Completion,
        replica: &mut Replica,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        self.attach_layers(outbox);
        match outcome {
            Outcome::Read { database, copy_number, result } => {
                self.handle_read(database, copy_number, result, replica, now);
            }
            Outcome::Copy(mut results) => {
                // A success ends the report of an error, so the errors come last.
                results.sort_by_key(|(.., result)| result.is_err());
                for (database, copy_number, result) in results {
                    self.handle_read(database, copy_number, result, replica, now);
                }
            }
            Outcome::Stage(job) => self.complete_stage_job(*job, replica, outbox, now),
            Outcome::Slice(task) => {
                self.reads.push_back(Job { task: Task::Transfer(task), _guard: None, pace: None });
            }
            Outcome::Digest { token, database, copy_number, result } => {
                replica.handle_own_digest(token, result.as_ref().ok().copied(), now, outbox);
                self.handle_read(database, copy_number, result.map(drop), replica, now);
            }
            Outcome::Fold(folds, Ok((results, files))) => {
                let mismatches =
                    results.iter().map(|result| result.mismatched_page).collect::<Vec<_>>();
                self.inventory.add_files(&files, |inventory| {
                    self.checkpointer.complete_folds(&folds, Some(results), replica, inventory);
                });
                for (fold, mismatched_page) in folds.iter().zip(mismatches) {
                    self.check_entry(fold.database);
                    if let Some(error) = mismatched_page.map(PageError::Mismatch) {
                        self.handle_damage(
                            fold.database,
                            fold.log.pages.copy_number,
                            &error,
                            replica,
                        );
                    }
                }
            }
            Outcome::Fold(folds, Err(error)) => {
                self.checkpointer.complete_folds(&folds, None, replica, &mut self.inventory);
                record_error(&mut self.errors.checkpoint, error);
            }
            Outcome::Merge(sweep, merges, written) => {
                self.compactor.complete_job(sweep, &merges);
                match written {
                    Ok((results, files)) => {
                        self.errors.compaction = None;
                        self.complete_merges(&merges, results, &files, replica);
                    }
                    Err(error) => {
                        // On an idle node, nothing else would start the next cleanup soon.
                        self.checkpointer.retry_soon();
                        record_error(&mut self.errors.compaction, error);
                    }
                }
            }
            Outcome::Commit(commit, result) => {
                self.committer.complete_commit(*commit, result.is_ok(), &mut self.inventory);
                if self.checkpointer.complete_commit(result.is_ok(), now) {
                    // The cleanup that follows tries again whatever failed to merge.
                    (self.errors.checkpoint, self.errors.compaction) = (None, None);
                }
                match result {
                    Ok(()) => self.compactor.handle_commit(),
                    Err(error) => {
                        self.next_commit = now + RETRY_INTERVAL;
                        self.checkpointer.retry_soon();
                        record_error(&mut self.errors.checkpoint, error);
                    }
                }
            }
            Outcome::Remove => {
                self.is_removing = false;
                self.space_loan.complete_removal();
            }
            Outcome::Index(outcome) => {
                self.evictor.complete_task(*outcome, &mut self.inventory, &mut self.compactor)
            }
            Outcome::IndexScrub(step) => {
                let entries = self.idle_scrubber.complete_step(*step, &self.inventory);
                let pace = DiskPace::from_rate(self.options.scrub_bytes_per_s);
                self.reads.push_back(Job {
                    task: Task::Scrub(entries),
                    _guard: Some(self.inventory.take_guard()),
                    pace: Some((pace, PaceSuspension::default())),
                });
            }
            Outcome::Scrub(results) => {
                self.scrubber.is_running = false;
                results.into_iter().for_each(|result| self.complete_scrub(result, replica, now));
            }
        }
    }

    fn check_entry(&mut self, id: DatabaseId) {
        self.compactor.check_entry(id, &self.inventory, &self.options);
    }

    fn complete_merges(
        &mut self,
        merges: &[Merge],
        results: Vec<MergeResult>,
        files: &[WrittenFile],
        replica: &mut Replica,
    ) {
        self.inventory.add_files(files, |inventory| {
            for (merge, outputs) in merges.iter().zip(&results) {
                let (Ok(outputs), Some(entry)) = (outputs, inventory.get_entry(merge.database))
                else {
                    continue;
                };
                match apply_merge(entry, merge, outputs) {
                    Some(entry) => inventory.replace_entry(merge.database, Some(entry.into())),
                    None => count_branch("compaction: result discarded"),
                }
            }
        });
        for (merge, result) in merges.iter().zip(results) {
            match result {
                Ok(_) => self.check_entry(merge.database),
                Err(error) => {
                    self.handle_damage(merge.database, merge.copy_number, &error, replica)
                }
            }
        }
    }

    fn complete_scrub(&mut self, result: ScrubResult, replica: &mut Replica, now: Duration) {
        let ScrubResult { scrubbed, layers, tail } = result;
        let (id, copy_number) = (scrubbed.database, scrubbed.entry.copy_number);
        // It needs no lookup in the index.
        if layers.is_ok()
            && self.inventory.get_resident_entry(id).is_none()
            && !scrubbed.was_damaged
        {
            return;
        }
        let current = self.inventory.get_entry(id);
        if let Err(StorageError::Damaged(reason)) = tail
            && current
                .is_some_and(|entry| entry.tail.iter().any(|own| scrubbed.entry.tail.contains(own)))
        {
            count_branch("scrub: damaged tail detected");
            tracing::error!(database = %id, reason, "stored records are damaged; writing them again");
            self.damage_count += 1;
            self.checkpointer.request_capture(id, true);
        }
        let is_current = current.is_some_and(|entry| entry.layers == scrubbed.entry.layers);
        let has_scrubbed_layer = current
            .is_some_and(|entry| entry.layers.iter().any(|it| scrubbed.entry.layers.contains(it)));
        if layers.is_ok()
            && scrubbed.was_damaged
            && is_current
            && replica.retract_damage(id, copy_number)
        {
            count_branch("scrub: damage was transient");
            tracing::warn!(database = %id, "pages that could not be read are intact again");
            self.checkpointer.request_capture(id, true);
        }
        if let Some(check) = scrubbed.mismatch_check {
            if layers.is_ok() && is_current && replica.retract_mismatch(id, copy_number, check.head)
            {
                tracing::warn!(database = %id, "mismatched pages pass every check; using them again");
                self.checkpointer.request_capture(id, true);
            } else if matches!(layers, Ok(()) | Err(PageError::Storage(StorageError::Retryable(_))))
            {
                self.scrubber.repeat_mismatch_check(id, now);
            }
        }
        // A log that the node has forgotten since starts at copy number 0 again.
        if is_current || has_scrubbed_layer {
            self.handle_read(id, copy_number, layers, replica, now);
        }
    }

    fn handle_read(
        &mut self,
        id: DatabaseId,
        copy_number: u64,
        result: Result<(), PageError>,
        replica: &mut Replica,
        now: Duration,
    ) {
        if let Err(PageError::Storage(StorageError::Retryable(error))) = result {
            self.next_probe = Some((id, now + RETRY_INTERVAL));
            return record_error(&mut self.errors.read, error);
        }
        (self.errors.read, self.next_probe) = (None, None);
        if let Err(error) = result {
            self.handle_damage(id, copy_number, &error, replica);
        }
    }

    /// Starts the repair of `id`, unless a full copy has replaced the one that `error` is about.
    pub(crate) fn handle_damage(
        &mut self,
        id: DatabaseId,
        copy_number: u64,
        error: &PageError,
        replica: &mut Replica,
    ) {
        let Some(pages) = replica.get_log(id).map(|log| &log.pages) else { return };
        if pages.is_damaged() || pages.copy_number != copy_number {
            return;
        }
        count_branch("pages: damage detected");
        tracing::error!(database = %id, %error, "pages are damaged; repairing them from a peer");
        self.damage_count += 1;
        let condition = match error {
            PageError::Mismatch(_) | PageError::Contradicted(_) => PageCondition::Mismatched,
            PageError::Storage(_) => PageCondition::Damaged,
        };
        replica.report_page_condition(id, condition);
        self.checkpointer.request_capture(id, true);
    }
}
