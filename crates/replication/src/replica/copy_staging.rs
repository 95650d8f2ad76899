//! Moves the pages of large copies to the disk as they arrive.
//!
//! The storage engine takes a [`StageTask`] whenever a copy holds enough patches, and writes them to a
//! file that no log refers to. Once all pages are there and fsynced, the copy is offered to its log like
//! any other. It is installed by one [`LogChange::InstallStaged`](super::LogChange), which names the
//! layers by their checksums. So a staged copy changes nothing before that, and a crash only loses it.

use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{CopyAssembler, DatabaseId, LogState, PAGE_SIZE};

use super::catch_up::{CatchUp, Schedule};
use super::copy_replies::RequestEnd;
use super::database::Installation;
use super::{Log, PageView, Replica, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// No further copy is requested while this many requests' bytes wait for the disk.
const MAX_UNSTAGED_REQUEST_COUNT: u64 = 8;

/// The part of a copy that is on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Stage {
    id: u64,
    /// The `BasePages::copy_number` of the pages on which a copy of changes applies.
    copy_number: u64,
    has_had_task: bool,
    /// The size of the running task.
    running_bytes: Option<u64>,
    /// Whether a piece has arrived since the copy was last offered to its log, and then its `is_last`.
    pub new_piece: Option<bool>,
}

/// The next write of a staged copy.
#[derive(Clone, Debug)]
pub struct StageTask {
    pub database: DatabaseId,
    pub stage_id: u64,
    /// In the first task of a copy of changes, the pages on which those apply.
    pub own_view: Option<PageView>,
    pub patch_lists: Vec<Bytes>,
    /// No patch is of a later state.
    pub state: LogState,
    /// Whether the copy has all pages with these patches.
    pub is_final: bool,
    pub is_full_copy: bool,
}

/// The outcome of a [`StageTask`].
#[derive(Clone, Debug)]
pub enum StageResult {
    Written,
    /// Every page of the task's state is in these layers, which are fsynced.
    Complete(Bytes),
    Failed,
}

impl Stage {
    /// Returns the stage of the incomplete copy in `assembler` for `log`, if that is or will be large.
    pub fn new_if_large(
        (assembler, log): (&CopyAssembler, &Log),
        min_bytes: u64,
        last_token: &mut u64,
    ) -> Option<Self> {
        let state = assembler.get_state().filter(|_| !assembler.has_all_pages())?;
        let is_large = match assembler.is_full_copy() {
            true => state.file_size >= min_bytes,
            // Changes to pages that cannot be read stay in memory.
            false => assembler.count_patch_bytes() as u64 >= min_bytes && log.can_serve_pages(),
        };
        is_large.then(|| {
            *last_token += 1;
            let (id, copy_number) = (*last_token, log.pages.copy_number);
            Self { id, copy_number, has_had_task: false, running_bytes: None, new_piece: None }
        })
    }
}

impl CatchUp {
    /// Returns whether the copy needs no further piece before the disk has answered.
    pub fn awaits_disk(&self) -> bool {
        self.stage.is_some_and(|stage| stage.running_bytes.is_some() || stage.new_piece.is_some())
            && self.assembler.as_ref().is_some_and(|assembler| assembler.has_all_pages())
    }
}

/// Returns the most that the pages which `assembler` lacks take, if it is a full copy.
fn count_remaining_bytes(assembler: &CopyAssembler) -> u64 {
    let state = assembler.get_state().filter(|_| assembler.is_full_copy());
    state.map_or(0, |state| state.file_size.saturating_sub(assembler.count_bytes() as u64))
}

impl Replica {
    /// Stages the copies of at least `byte_count` bytes, in steps of that size. By default none is.
    pub fn set_staging_bytes(&mut self, byte_count: u64) {
        self.copies.staging_bytes = Some(byte_count.max(PAGE_SIZE as u64));
    }

    fn iter_begun_copies(&self) -> impl Iterator<Item = (DatabaseId, &CatchUp, &CopyAssembler)> {
        self.copies.begun.iter().map(|id| {
            let catch_up = self.databases[id].catch_up.as_deref().expect("a begun copy is lagging");
            (*id, catch_up, catch_up.assembler.as_deref().expect("a begun copy has pieces"))
        })
    }

    /// Returns the disk space that the full copies which have begun will still take.
    pub(super) fn count_reserved_bytes(&self) -> u64 {
        self.iter_begun_copies().map(|(.., assembler)| count_remaining_bytes(assembler)).sum()
    }

    /// Returns whether the disk is too far behind the staged copies for further requests.
    pub(super) fn is_staging_behind(&self) -> bool {
        let count_bytes = |(_, catch_up, assembler): (_, &CatchUp, &CopyAssembler)| {
            let running_bytes = catch_up.stage?.running_bytes?;
            Some(running_bytes + assembler.count_patch_bytes() as u64)
        };
        self.iter_begun_copies().filter_map(count_bytes).sum::<u64>()
            >= MAX_UNSTAGED_REQUEST_COUNT * self.copies.sources.get_request_bytes()
    }

    /// Returns whether the copy of `id` still needs the files of `stage_id`.
    pub fn has_stage(&self, id: DatabaseId, stage_id: u64) -> bool {
        let catch_up = self.databases.get(&id).and_then(|database| database.catch_up.as_ref());
        catch_up.is_some_and(|it| it.stage.is_some_and(|stage| stage.id == stage_id))
    }

    /// Returns the next task. Each stage has one at a time, until [`Self::complete_stage_task`].
    pub fn take_stage_task(&mut self) -> Option<StageTask> {
        let min_bytes = self.copies.staging_bytes?;
        let is_due = |(_, catch_up, assembler): &(DatabaseId, &CatchUp, &CopyAssembler)| {
            catch_up.stage.is_some_and(|stage| stage.running_bytes.is_none())
                && (assembler.count_patch_bytes() as u64 >= min_bytes || catch_up.awaits_disk())
        };
        let (id, ..) = self.iter_begun_copies().find(is_due)?;
        let database = self.databases.get_mut(&id).expect("found above");
        let (log, catch_up) = (&database.log, database.catch_up.as_mut().expect("found above"));
        let assembler = catch_up.assembler.as_mut().expect("found above");
        let is_full_copy = assembler.is_full_copy();
        let stage = catch_up.stage.as_mut().expect("found above");
        let is_first = !std::mem::replace(&mut stage.has_had_task, true);
        let own_view = (is_first && !is_full_copy && !has_bug(Bug::StageWithoutOwnChanges))
            .then(|| log.build_view(id, log.get_durable_index()));
        stage.running_bytes = Some(assembler.count_patch_bytes() as u64);
        Some(StageTask {
            database: id,
            stage_id: stage.id,
            own_view,
            patch_lists: assembler.take_patch_lists(),
            state: assembler.get_state().expect("it has patches").clone(),
            is_final: assembler.has_all_pages(),
            is_full_copy,
        })
    }

    /// Ends `task`. Returns whether the log has adopted its layers, by the first change of this call.
    pub fn complete_stage_task(
        &mut self,
        task: &StageTask,
        result: StageResult,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let id = task.database;
        if !self.has_stage(id, task.stage_id) {
            return false;
        }
        let database = self.databases.get_mut(&id).expect("it has a stage");
        let catch_up = database.catch_up.as_mut().expect("it has a stage");
        let mut stage = Stage { running_bytes: None, ..catch_up.stage.expect("it has a stage") };
        let assembler = catch_up.assembler.take().expect("a stage has an assembler");
        let is_current = assembler.has_all_pages() && assembler.get_state() == Some(&task.state);
        let has_base = task.is_full_copy
            || database.log.can_serve_pages()
                && database.log.pages.copy_number == stage.copy_number;
        let installation = match result {
            StageResult::Failed => Installation::Discarded,
            _ if !has_base => Installation::Discarded,
            StageResult::Complete(layers) if is_current => {
                let is_last = stage.new_piece.take() == Some(true);
                match database.install_transfer(assembler.get_transfer(), Some(layers), output) {
                    Installation::Incomplete if is_last => Installation::Discarded,
                    installation => installation,
                }
            }
            _ => Installation::Incomplete,
        };
        let catch_up = database.catch_up.as_mut().expect("it has a stage");
        (catch_up.assembler, catch_up.stage) = (Some(assembler), Some(stage));
        if installation != Installation::Incomplete {
            self.copies.discard_pieces(id, catch_up);
        }
        if installation == Installation::Discarded {
            count_branch("copy: staged pages discarded");
            catch_up.has_progressed = Some(false);
        } else if installation != Installation::Incomplete {
            self.finish_installation(id, output);
        }
        let catch_up = self.databases.find_catch_up(id);
        if let Some(catch_up) = catch_up.filter(|it| it.schedule == Schedule::Staging) {
            match (installation, catch_up.source) {
                (Installation::Discarded, Some(node)) => {
                    self.record_failure(id, (node, RequestEnd::Answered), now);
                }
                _ => self.queue_copy(id, true),
            }
        }
        self.request_copies(now, output);
        installation == Installation::Snapshot
    }
}
