//! The disk work that a node hands out, apart from WAL writes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, DigestAnswer, PageSelection, Reply};
use pagegate_replication::replica::{
    ConnectionId, CopyPlan, CopyTask, Pace, PageView, PatchGroup, ReadKind, ReadTask,
};

use super::commit::{Commit, remove_unused_file};
use super::compaction::SweepKind;
use super::eviction::{IndexOutcome, IndexTask};
use super::idle_scrub::IndexScrub;
use super::inventory::FileGuard;
use super::scrub::ScrubbedEntry;
use super::staging::StageJob;
use super::transfer::{Recipient, TransferTask};
use crate::disk::{DiskPace, PaceSuspension, Sleep};
use crate::pages::{
    self, ALL_PAGES, Entry, Fold, FoldResult, IndexCache, Merge, MergeResult, PageError,
    ReadResult, Source, StoredView, WrittenFile,
};
use crate::{Directory, StorageError};

/// A read of more pages than this is a background download, not a page miss.
const MAX_INTERACTIVE_PAGE_COUNT: usize = 64;

#[derive(Debug)]
pub(super) enum Task {
    /// With the entry whose layers are beneath the view's patches.
    Read(ReadTask, Option<Arc<Entry>>),
    Transfer(Box<TransferTask>),
    /// With the entry of each plan that has a snapshot.
    Copy(CopyTask, Vec<Option<Arc<Entry>>>),
    /// The digest of the node's own pages, for the comparison with this token.
    Digest(u64, PageView, Option<Arc<Entry>>),
    /// Opens the layers of a database whose read failed, to learn whether the error has ended.
    Probe(DatabaseId, Arc<Entry>),
    Stage(Box<StageJob>),
    Fold(Vec<Fold>),
    Merge {
        sweep: SweepKind,
        merges: Vec<Merge>,
        may_use_reserve: bool,
        written_bytes: Arc<AtomicU64>,
    },
    Commit(Box<Commit>),
    Remove(Vec<String>),
    Scrub(Vec<ScrubbedEntry>),
    Index(Box<IndexTask>),
    IndexScrub(Box<IndexScrub>),
}

impl Task {
    pub fn from_read(task: ReadTask, entry: Option<Arc<Entry>>, slice_page_count: usize) -> Self {
        let ReadTask { connection, token, view, kind: ReadKind::Transfer(transfer) } = task else {
            return Self::Read(task, entry);
        };
        let recipient = Recipient { connection, token };
        Self::Transfer(
            TransferTask::new(recipient, *transfer, (view, entry), slice_page_count).into(),
        )
    }
}

/// Jobs of one class share threads, so that slow classes do not delay the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// A read that a transaction is waiting for.
    Interactive,
    /// A large read, or a copy for or from a peer.
    Bulk,
    /// A checkpoint, compaction or the scrub.
    Maintenance,
}

/// Disk work. Jobs may run concurrently and finish in any order.
#[derive(Debug)]
pub struct Job {
    pub(super) task: Task,
    /// Keeps the files that the task reads.
    pub(super) _guard: Option<FileGuard>,
    /// The pace of a job that writes, or of the scrub.
    pub(super) pace: Option<(DiskPace, PaceSuspension)>,
}

/// What a driver needs to schedule the slice of a transfer.
#[derive(Clone, Copy, Debug)]
pub struct TransferInfo {
    pub connection: ConnectionId,
    /// The first of its databases.
    pub database: DatabaseId,
    pub pace: Pace,
    /// The memory that the job holds while it waits.
    pub held_bytes: usize,
}

/// The results and the files of a job, or the error that a retry may overcome.
type Written<T> = Result<(Vec<T>, Vec<WrittenFile>), String>;

#[derive(Debug)]
pub(super) struct ScrubResult {
    pub scrubbed: ScrubbedEntry,
    pub layers: Result<(), PageError>,
    pub tail: Result<(), StorageError>,
}

#[derive(Debug)]
pub(super) enum Outcome {
    Read {
        database: DatabaseId,
        copy_number: u64,
        result: Result<(), PageError>,
    },
    Copy(Vec<ReadResult>),
    Stage(Box<StageJob>),
    /// A transfer that has more slices.
    Slice(Box<TransferTask>),
    Digest {
        token: u64,
        database: DatabaseId,
        copy_number: u64,
        result: Result<u64, PageError>,
    },
    Fold(Vec<Fold>, Written<FoldResult>),
    Merge(SweepKind, Vec<Merge>, Written<MergeResult>),
    Commit(Box<Commit>, Result<(), String>),
    Remove,
    Scrub(Vec<ScrubResult>),
    Index(Box<IndexOutcome>),
    IndexScrub(Box<IndexScrub>),
}

/// The result of a job, for `Node::complete_job`.
#[derive(Debug)]
pub struct Completion(pub(super) Outcome);

impl Completion {
    /// Returns the size of what the job has written for a checkpoint or a copy.
    pub fn count_folded_bytes(&self) -> u64 {
        match &self.0 {
            Outcome::Fold(_, Ok((_, files))) => files.iter().map(|file| file.length).sum(),
            Outcome::Stage(job) => job.written_bytes,
            _ => 0,
        }
    }
}

/// What the jobs of one node share.
pub struct JobContext {
    directory: Directory,
    cache: IndexCache,
    sleep: Option<Sleep>,
}

impl JobContext {
    /// Returns a context whose jobs never sleep.
    pub fn new(directory: Directory) -> Self {
        Self { directory, cache: IndexCache::default(), sleep: None }
    }

    /// See `StorageOptions::layer_cache_bytes`.
    pub fn with_cache_bytes(self, capacity_bytes: u64) -> Self {
        Self { cache: IndexCache::new(capacity_bytes), ..self }
    }

    pub fn count_cache_bytes(&self) -> u64 {
        self.cache.count_bytes()
    }

    /// Makes background jobs call `sleep` between their disk operations.
    pub fn with_sleep(self, sleep: impl Fn(Duration) + Send + Sync + 'static) -> Self {
        Self { sleep: Some(Arc::new(sleep)), ..self }
    }

    pub(super) fn open_view<'a>(
        &'a self,
        view: &'a PageView,
        entry: Option<&'a Entry>,
    ) -> StoredView<'a> {
        let layers = entry.map_or(&[][..], |entry| &entry.layers);
        StoredView { view, layers, source: Source::new(&self.directory), cache: &self.cache }
    }
}

/// Passes on a fatal error, and turns any other into its text.
fn split_fatal<T>(result: Result<T, StorageError>) -> Result<Result<T, String>, StorageError> {
    match result {
        Err(error @ StorageError::Fatal(_)) => Err(error),
        result => Ok(result.map_err(|error| error.to_string())),
    }
}

fn pass_on_fatal<T>(result: Result<T, PageError>) -> Result<Result<T, PageError>, StorageError> {
    match result {
        Err(PageError::Storage(error @ StorageError::Fatal(_))) => Err(error),
        result => Ok(result),
    }
}

impl Job {
    pub fn get_class(&self) -> JobClass {
        let task = match &self.task {
            Task::Read(task, _) => task,
            Task::Digest(..) | Task::Transfer(_) | Task::Copy(..) | Task::Stage(_) => {
                return JobClass::Bulk;
            }
            _ => return JobClass::Maintenance,
        };
        let selection = match &task.kind {
            ReadKind::Pages { selection, .. } => selection,
            ReadKind::Changes(plan) if plan.is_for_open => &plan.selection,
            _ => return JobClass::Bulk,
        };
        match selection {
            PageSelection::Listed(pages) if pages.len() > MAX_INTERACTIVE_PAGE_COUNT => {
                JobClass::Bulk
            }
            _ => JobClass::Interactive,
        }
    }

    /// Returns `None` unless the job reads copies for a peer, or a slice of an export.
    pub fn describe_transfer(&self) -> Option<TransferInfo> {
        match &self.task {
            Task::Transfer(task) => Some(TransferInfo {
                connection: task.recipient.connection,
                database: task.view.database,
                pace: Pace::Urgent,
                held_bytes: task.splitter.count_record_bytes(),
            }),
            Task::Copy(CopyTask { connection, pace, plans, .. }, _) => Some(TransferInfo {
                connection: *connection,
                database: plans[0].database,
                pace: *pace,
                held_bytes: plans.iter().map(CopyPlan::count_record_bytes).sum(),
            }),
            _ => None,
        }
    }

    pub fn is_scrub(&self) -> bool {
        matches!(self.task, Task::Scrub(_) | Task::IndexScrub(_))
    }

    pub fn is_merge(&self) -> bool {
        matches!(self.task, Task::Merge { .. })
    }

    /// Returns the connection that the job answers, with its refusal for `reason`.
    pub fn build_refusal(&self, reason: &str) -> Option<(ConnectionId, Reply)> {
        let Task::Read(task, _) = &self.task else { return None };
        Some((task.connection, build_refusal(task, reason)))
    }

    /// Returns references to the patches that the job writes. A driver that holds them until after
    /// `Node::complete_job` frees them outside the node's lock.
    pub fn share_patches(&self) -> Vec<PatchGroup> {
        let Task::Fold(folds) = &self.task else { return Vec::new() };
        folds.iter().flat_map(|fold| fold.log.pages.unwritten.iter().cloned()).collect()
    }

    /// Runs the job, and passes its replies to `send`. After an error the node must exit.
    pub fn run(
        self,
        context: &JobContext,
        mut send: impl FnMut(ConnectionId, Reply),
    ) -> Result<Completion, StorageError> {
        let paced = self.pace.map(|(pace, suspension)| {
            context.directory.with_pace(pace, context.sleep.clone(), suspension)
        });
        let directory = paced.as_ref().unwrap_or(&context.directory);
        Ok(Completion(match self.task {
            Task::Read(task, entry) => {
                let result = build_replies(context.open_view(&task.view, entry.as_deref()), &task)
                    .map(|replies| {
                        replies.into_iter().for_each(|reply| send(task.connection, reply))
                    })
                    .inspect_err(|error| {
                        send(task.connection, build_refusal(&task, &error.to_string()))
                    });
                let (database, copy_number) = (task.view.database, task.view.copy_number);
                Outcome::Read { database, copy_number, result: pass_on_fatal(result)? }
            }
            Task::Transfer(mut task) => {
                let Recipient { connection, token } = task.recipient;
                let result = (task.read_slice(directory, &context.cache))
                    .map(|replies| replies.into_iter().for_each(|reply| send(connection, reply)))
                    .inspect_err(|error| {
                        send(
                            connection,
                            Reply::Unavailable { nonce: 0, token, reason: error.to_string() },
                        )
                    });
                let (database, copy_number) = (task.view.database, task.view.copy_number);
                match pass_on_fatal(result)? {
                    Ok(()) if !task.splitter.is_finished() => Outcome::Slice(task),
                    result => Outcome::Read { database, copy_number, result },
                }
            }
            Task::Copy(task, entries) => {
                let (replies, results) =
                    pages::read_copies(directory, &context.cache, &task, &entries);
                replies.into_iter().for_each(|reply| send(task.connection, reply));
                let check =
                    |(id, copy_number, result)| Ok((id, copy_number, pass_on_fatal(result)?));
                Outcome::Copy(results.into_iter().map(check).collect::<Result<_, StorageError>>()?)
            }
            Task::Digest(token, view, entry) => {
                let result =
                    pass_on_fatal(context.open_view(&view, entry.as_deref()).compute_digest())?;
                Outcome::Digest {
                    token,
                    database: view.database,
                    copy_number: view.copy_number,
                    result,
                }
            }
            Task::Probe(database, entry) => {
                let result =
                    pages::verify_layers(&mut Source::new(directory), database, &entry, 0..0);
                let copy_number = entry.copy_number;
                Outcome::Read { database, copy_number, result: pass_on_fatal(result)? }
            }
            Task::Stage(mut job) => {
                job.run(directory, context)?;
                Outcome::Stage(job)
            }
            Task::Fold(folds) => {
                let written = split_fatal(pages::run_folds(directory, &folds))?;
                Outcome::Fold(folds, written)
            }
            Task::Merge { sweep, merges, may_use_reserve, written_bytes } => {
                let directory = &directory.with_write_counter(written_bytes);
                let directory =
                    if may_use_reserve { &directory.with_half_reserve() } else { directory };
                let written = split_fatal(pages::run_merges(directory, &merges))?;
                Outcome::Merge(sweep, merges, written)
            }
            Task::Commit(mut commit) => {
                let result = split_fatal(commit.run(directory))?;
                Outcome::Commit(commit, result)
            }
            Task::Remove(names) => {
                names.iter().try_for_each(|name| remove_unused_file(directory, name))?;
                Outcome::Remove
            }
            Task::Index(task) => Outcome::Index(task.run(directory, &context.directory)?.into()),
            Task::IndexScrub(mut step) => {
                step.run(directory)?;
                Outcome::IndexScrub(step)
            }
            Task::Scrub(entries) => Outcome::Scrub(scrub_entries(directory, entries)?),
        }))
    }
}

fn build_refusal(task: &ReadTask, reason: &str) -> Reply {
    let nonce = match &task.kind {
        ReadKind::Pages { nonce, .. } => *nonce,
        ReadKind::Changes(plan) => plan.nonce,
        _ => 0,
    };
    Reply::Unavailable { nonce, token: task.token, reason: reason.to_owned() }
}

fn build_replies(mut stored: StoredView<'_>, task: &ReadTask) -> Result<Vec<Reply>, PageError> {
    let token = task.token;
    match &task.kind {
        ReadKind::Pages { nonce, selection } => {
            Ok(vec![Reply::Pages { nonce: *nonce, token, pages: stored.read_pages(selection)? }])
        }
        ReadKind::Changes(plan) => {
            let changes = Box::new(stored.complete_changes(plan)?);
            Ok(vec![Reply::Changes { nonce: plan.nonce, token, changes }])
        }
        &ReadKind::Digest { is_confirmed } => {
            let answer = DigestAnswer::Digest { digest: stored.compute_digest()?, is_confirmed };
            Ok(vec![Reply::PageDigest { token, answer }])
        }
        ReadKind::Transfer(..) => unreachable!("Task::from_read makes it a Task::Transfer"),
    }
}

fn scrub_entries(
    directory: &Directory,
    entries: Vec<ScrubbedEntry>,
) -> Result<Vec<ScrubResult>, StorageError> {
    let mut source = Source::new_direct(directory);
    let unsliced = entries.iter().filter(|scrubbed| scrubbed.pages == ALL_PAGES);
    source.preload(unsliced.flat_map(|scrubbed| scrubbed.entry.iter_extents()));
    let scrub = |scrubbed: ScrubbedEntry| {
        let (database, entry) = (scrubbed.database, &scrubbed.entry);
        let views = scrubbed.mismatch_check.as_ref().map_or(&[][..], |check| &check.views);
        let layers = pass_on_fatal(
            pages::verify_layers(&mut source, database, entry, scrubbed.pages.clone())
                .and_then(|()| pages::verify_views(&mut source, &entry.layers, views)),
        )?;
        let mut tails = scrubbed.get_tail().iter();
        match tails.try_for_each(|tail| pages::read_tail(&mut source, database, tail).map(drop)) {
            Err(error @ StorageError::Fatal(_)) => Err(error),
            tail => Ok(ScrubResult { scrubbed, layers, tail }),
        }
    };
    entries.into_iter().map(scrub).collect()
}
