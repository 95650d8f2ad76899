//! The staged copies from peers: their jobs, their files, and their installation.
//!
//! An installation replaces a database's entry at once, and its WAL entry lists all layers of the new one.
//! Their files stay until a commit has an entry that includes that WAL entry, so a replay finds them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{DatabaseId, LogState, codec};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{Log, Replica, StageResult, StageTask};

use super::Engine;
use super::job::{Job, JobContext, Task};
use crate::disk::{DiskPace, PaceSuspension};
use crate::outbox::Outbox;
use crate::pages::{
    ALL_PAGES, Entry, FileKind, Layer, PageError, Source, StagedLayers, verify_layers,
};
use crate::{Directory, StorageError};

/// The stages without a running job, by their identifiers.
pub(super) type IdleStages = BTreeMap<u64, (DatabaseId, StagedLayers)>;

#[derive(Debug)]
pub(super) struct StageJob {
    task: StageTask,
    staged: StagedLayers,
    /// The entry on which a copy of changes applies, with the copy number of its log.
    own_entry: Option<Arc<Entry>>,
    pub written_bytes: u64,
    /// What the read of the node's own pages has found.
    own_result: Result<(), PageError>,
    /// With all layers of the copy after a final task.
    result: Result<Option<Vec<Layer>>, PageError>,
}

/// Returns the entry of `log`, which has installed `state` and `layers` by the change at `lsn`.
pub(crate) fn build_staged_entry(log: &Log, state: LogState, layers: &[u8], lsn: u64) -> Entry {
    let entry = Entry {
        end_lsn: lsn + 1,
        promised: log.get_promised(),
        durable_index: state.head.position.index,
        base: state,
        layers: codec::decode_next(&mut &layers[..]).unwrap_or_default(),
        copy_number: log.pages.copy_number,
        ..Entry::default()
    };
    // Without layers, the first read reports the damage.
    if entry.is_well_formed() { entry } else { Entry { layers: Vec::new(), ..entry } }
}

impl StageJob {
    fn write_layers(
        &mut self,
        directory: &Directory,
        context: &JobContext,
    ) -> Result<Option<Vec<Layer>>, PageError> {
        let Self { task, staged, own_entry, .. } = self;
        let last_change = task.state.head.position.index;
        if let Some(view) = &task.own_view {
            let stored_index = own_entry.as_ref().map_or(0, |entry| entry.base.head.position.index);
            let stored = context.open_view(view, own_entry.as_deref());
            match staged.add_own_changes(directory, stored, (stored_index, last_change)) {
                Ok(result) => result?,
                Err(error) => self.own_result = Err(error),
            }
        }
        staged.add_patches(directory, &std::mem::take(&mut task.patch_lists), last_change)?;
        if !task.is_final || self.own_result.is_err() {
            return Ok(None);
        }
        let layers = own_entry.as_ref().map(|entry| entry.layers.clone()).unwrap_or_default();
        let mut entry = Entry { base: task.state.clone(), layers, ..Entry::default() };
        for layer in staged.sync_layers(directory)? {
            entry.replace_layers(entry.layers.len()..entry.layers.len(), Some(*layer));
        }
        if task.is_full_copy {
            // It may replace damaged pages, which are given up only for those that the host wrote.
            verify_layers(&mut Source::new(directory), task.database, &entry, ALL_PAGES)?;
        }
        Ok(Some(entry.layers))
    }

    pub fn run(&mut self, directory: &Directory, context: &JobContext) -> Result<(), StorageError> {
        let old_length = self.staged.describe_file().length;
        self.result = self.write_layers(directory, context);
        self.written_bytes = self.staged.describe_file().length - old_length;
        for error in [self.own_result.as_ref().err(), self.result.as_ref().err()] {
            if let Some(PageError::Storage(StorageError::Fatal(reason))) = error {
                return Err(StorageError::Fatal(reason.clone()));
            }
        }
        Ok(())
    }
}

impl Engine {
    /// Returns the entry with the layers beneath the copy of `task`.
    fn find_own_entry(&self, task: &StageTask, replica: &Replica) -> Option<Arc<Entry>> {
        let log = replica.get_log(task.database).filter(|_| !task.is_full_copy)?;
        let entry = self.inventory.get_entry(task.database);
        entry.filter(|entry| entry.copy_number == log.pages.copy_number).cloned()
    }

    /// Frees the files of the stages that the replica has discarded, and returns the next job.
    pub(super) fn take_stage_job(&mut self, replica: &mut Replica) -> Option<Job> {
        let is_discarded =
            |stage_id: &u64, (id, _): &mut (_, _)| !replica.has_stage(*id, *stage_id);
        for (_, (_, staged)) in self.stages.extract_if(.., is_discarded) {
            self.inventory.add_files(&[staged.describe_file()], |_| ());
        }
        let task = replica.take_stage_task()?;
        let staged = self.stages.remove(&task.stage_id).map(|(_, staged)| staged);
        let staged = staged.unwrap_or_else(|| {
            StagedLayers::new(task.database, self.inventory.allocate_file(FileKind::Segment))
        });
        let own_entry = self.find_own_entry(&task, replica);
        let (written_bytes, own_result, result) = (0, Ok(()), Ok(None));
        let job = StageJob { task, staged, own_entry, written_bytes, own_result, result };
        // A pace makes each step of the file go to the device, so that its fsync delays no other.
        let pace = Some((DiskPace::UNLIMITED, PaceSuspension::default()));
        Some(Job { task: Task::Stage(job.into()), _guard: Some(self.inventory.take_guard()), pace })
    }

    pub(super) fn complete_stage_job(
        &mut self,
        StageJob { task, staged, own_entry, own_result, result, .. }: StageJob,
        replica: &mut Replica,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let id = task.database;
        let list_layers = |entry: Option<Arc<Entry>>| entry.map(|entry| entry.layers.clone());
        // The name of a later layer may not be durable, and an earlier one may be gone.
        let is_current = list_layers(own_entry) == list_layers(self.find_own_entry(&task, replica));
        let result = match result {
            _ if own_result.is_err() => StageResult::Failed,
            Ok(Some(layers)) if is_current => {
                StageResult::Complete(Bytes::from(codec::encode(&layers)))
            }
            Ok(_) => StageResult::Written,
            Err(error) => {
                tracing::warn!(database = %id, %error, "cannot store a copy from a peer; retrying");
                StageResult::Failed
            }
        };
        if let (Some(view), true) = (&task.own_view, replica.has_stage(id, task.stage_id)) {
            self.handle_read(id, view.copy_number, own_result, replica, now);
        }
        let lsn = outbox.next_lsn;
        let is_installed = replica.complete_stage_task(&task, result.clone(), now, outbox);
        let (true, StageResult::Complete(layers)) = (is_installed, result) else {
            self.stages.insert(task.stage_id, (id, staged));
            return;
        };
        count_branch(match task.is_full_copy {
            true => "copy: staged pages installed",
            false => "copy: staged changes installed",
        });
        let log = replica.get_log(id).expect("it has installed the copy");
        let entry = build_staged_entry(log, task.state, &layers, lsn);
        self.inventory.add_files(&[staged.describe_file()], |inventory| {
            inventory.replace_entry(id, Some(entry.into()));
        });
        self.check_entry(id);
    }
}
