//! `openraft`'s log store and state machine, over one file that each write replaces.
//!
//! A change becomes readable only after it is durable. Whatever a member has sent is therefore in
//! the state that it reports, which [`super::recovery`] depends on.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::{LogState, RaftLogReader, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::file::StateFile;
use super::incarnations::Incarnations;
use super::state::{Machine, State};
use super::{Entry, LogId, Types, Vote};
use crate::LocalNode;

const HAS_STATE: &str = "Raft starts only after recovery has written a state";

#[derive(Clone)]
pub struct Storage(Arc<Shared>);

struct Shared {
    node: Arc<dyn LocalNode>,
    durable_file: Mutex<StateFile>,
    write_lock: Mutex<()>,
    /// When the write that is in progress began.
    write_start: Mutex<Option<Instant>>,
}

impl Storage {
    pub fn new(node: Arc<dyn LocalNode>, file: StateFile) -> Self {
        let (durable_file, write_lock, write_start) =
            (Mutex::new(file), Mutex::new(()), Mutex::new(None));
        Self(Arc::new(Shared { node, durable_file, write_lock, write_start }))
    }

    /// Returns how long the write that is in progress has lasted, or zero.
    pub fn get_write_duration(&self) -> Duration {
        self.0.write_start.lock().map_or(Duration::ZERO, |start| start.elapsed())
    }

    pub fn get_file(&self) -> StateFile {
        self.0.durable_file.lock().clone()
    }

    pub fn get_state(&self) -> Option<Arc<State>> {
        self.0.durable_file.lock().state.clone()
    }

    /// Replaces the state, and merges `incarnations` in the same write.
    pub async fn replace_state(&self, state: State, incarnations: Incarnations) -> io::Result<()> {
        self.update_file(move |file| {
            file.state = Some(Arc::new(state));
            file.incarnations.merge(&incarnations);
        })
        .await
    }

    /// Writes the file only if `incarnations` has a higher entry.
    pub async fn merge_incarnations(&self, incarnations: &Incarnations) -> io::Result<()> {
        if self.0.durable_file.lock().incarnations.includes(incarnations) {
            return Ok(());
        }
        let incarnations = incarnations.clone();
        self.update_file(move |file| file.incarnations.merge(&incarnations)).await
    }

    /// Writes the file with its current contents.
    pub async fn rewrite_file(&self) -> io::Result<()> {
        self.update_file(|_| ()).await
    }

    pub fn expect_state(&self) -> Arc<State> {
        self.get_state().expect(HAS_STATE)
    }

    async fn update_state<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.update_file(|file| update(Arc::make_mut(file.state.as_mut().expect(HAS_STATE)))).await
    }

    /// The write completes even if the caller is cancelled, so writes stay serialized.
    async fn update_file<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut StateFile) -> T + Send + 'static,
    ) -> io::Result<T> {
        let storage = self.clone();
        let write = move || {
            let _guard = storage.0.write_lock.lock();
            let mut file = storage.get_file();
            let result = update(&mut file);
            *storage.0.write_start.lock() = Some(Instant::now());
            let written = storage.0.node.write_state_file(&file.encode());
            *storage.0.write_start.lock() = None;
            written?;
            *storage.0.durable_file.lock() = file;
            Ok(result)
        };
        tokio::task::spawn_blocking(write).await?
    }

    fn get_snapshot(&self) -> SnapshotOf<Types, Machine> {
        let machine = self.expect_state().machine.clone();
        SnapshotOf::<Types, Machine> { meta: machine.meta.clone(), snapshot: machine }
    }
}

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<Entry>> {
        let state = self.expect_state();
        let entries = state.entries.iter().filter(|entry| range.contains(&entry.log_id.index));
        Ok(entries.cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.expect_state().vote))
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.expect_state();
        let last_log_id = state.entries.last().map(|entry| entry.log_id).or(state.last_purged);
        Ok(LogState { last_purged_log_id: state.last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let vote = *vote;
        self.update_state(move |state| state.vote = vote).await
    }

    async fn append<Entries>(
        &mut self,
        entries: Entries,
        callback: IOFlushed<Types>,
    ) -> io::Result<()>
    where
        Entries: IntoIterator<Item = Entry> + Send,
        Entries::IntoIter: Send,
    {
        let entries = Vec::from_iter(entries);
        self.update_state(|state| state.entries.extend(entries)).await?;
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let last_index = last_log_id.map(|log_id| log_id.index);
        self.update_state(move |state| {
            state.entries.retain(|entry| Some(entry.log_id.index) <= last_index);
        })
        .await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.update_state(move |state| {
            state.entries.retain(|entry| entry.log_id.index > log_id.index);
            state.last_purged = state.last_purged.max(Some(log_id));
        })
        .await
    }
}

impl RaftStateMachine<Types> for Storage {
    type SnapshotData = Machine;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.get_snapshot().meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let is_applied =
                self.update_state(move |state| state.machine.apply_entry(&entry)).await?;
            responder.into_iter().for_each(|responder| responder.send(is_applied));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        machine: Machine,
    ) -> io::Result<()> {
        self.update_state(|state| state.machine.install_snapshot(machine)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Machine>>> {
        Ok(Some(self.get_snapshot()))
    }
}

impl RaftSnapshotBuilder<Types> for Storage {
    type SnapshotData = Machine;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Machine>> {
        Ok(self.get_snapshot())
    }
}
