//! Archives the shards of one assignment.
//!
//! It first lists and reserves the heads of all of them, with few calls, and then writes one layer for
//! each shard that has changed. A shard that takes too long gets a layer with some of its databases,
//! on which the next point builds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use pagegate_archive::{
    Archive, ArchiveError, Coverage, Entry, LayerWriter, Manifest, PointId, Tier, WriterId,
};
use pagegate_engine::SliceCursor;
use pagegate_protocol::{ListPage, NodeId, Position};
use pagegate_replication::points::{HeadRequest, PausedMember, SavedLog, Selection, select_heads};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use super::message::{
    AssignedShard, Assignment, CATCHING_UP, ListRequest, Message, Response, ShardResult,
    UNEXPECTED_RESPONSE,
};
use super::service::{CALL_TIMEOUT, CallError};
use super::shard_state::ShardState;
use crate::server::Server;

/// The shards whose chains are read, or whose layers are written, at once.
const SHARD_CONCURRENCY: usize = 8;
/// The shards or heads in one call.
const CALL_BATCH_LENGTH: usize = 4096;
/// The most databases that a manifest names as missing from a shard.
const MAX_MISSING_COUNT: usize = 64;
/// A point with few databases is not spread over its whole duration.
const MAX_DELAY_PER_DATABASE: Duration = Duration::from_millis(200);
/// The multiple of the budget in which a shard that is not behind may finish. Giving up would cost the
/// whole point its consistency.
const OVERTIME_FACTOR: u32 = 3;
/// The most unused time that the pace makes up for, as after a slow listing.
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);

/// A shard whose parent is known.
struct ShardTask {
    /// In the assignment.
    index: usize,
    assigned: AssignedShard,
    state: ShardState,
}

struct Archiver {
    server: Arc<Server>,
    archive: Archive,
    point: PointId,
    start: Instant,
    budget: Duration,
    /// The nodes that have failed a call, and get no further one.
    unreachable_nodes: Mutex<BTreeMap<NodeId, CallError>>,
    bytes_per_s: f64,
    /// When the pace next allows a database, and a slice.
    next_database_time: Mutex<Instant>,
    next_slice_time: Mutex<Instant>,
}

pub(super) async fn archive_shards(
    server: Arc<Server>,
    assignment: Assignment,
) -> Result<Vec<ShardResult>, String> {
    let (service, now) = (&server.archive, Instant::now());
    service.is_urgent.store(assignment.duration.is_zero(), Relaxed);
    let archiver = Archiver {
        archive: server.open_archive().await?,
        point: assignment.point,
        start: now,
        budget: assignment.budget,
        unreachable_nodes: Mutex::default(),
        bytes_per_s: f64::from(service.get_options()?.write_mib_per_s.get()) * f64::from(1 << 20),
        next_database_time: Mutex::new(now),
        next_slice_time: Mutex::new(now),
        server: server.clone(),
    };
    let results = archiver.run_assignment(&assignment).await;
    archiver.release_pins(&assignment, true).await;
    results
}

/// Reserves `duration` from `next_time` on, and returns its start.
fn reserve_time(next_time: &Mutex<Instant>, duration: Duration) -> Instant {
    let mut next_time = next_time.lock();
    let start = (*next_time).max(Instant::now() - MAX_BURST_DURATION);
    *next_time = start + duration;
    start
}

impl Archiver {
    async fn call_member(&self, node: NodeId, message: Message) -> Result<Response, CallError> {
        if let Some(error) = self.unreachable_nodes.lock().get(&node) {
            return Err(error.clone());
        }
        let result = self.server.call_node(node, message, CALL_TIMEOUT).await;
        if let Err(error @ CallError::Unreachable(_)) = &result
            && node != self.server.archive.own_id
        {
            self.unreachable_nodes.lock().insert(node, error.clone());
        }
        result
    }

    async fn run_assignment(&self, assignment: &Assignment) -> Result<Vec<ShardResult>, String> {
        self.archive
            .check_probe(assignment.probe_token)
            .await
            .map_err(|error| error.to_string())?;
        let mut results = vec![ShardResult::Failed(String::new()); assignment.shards.len()];
        let mut tasks = Vec::new();
        for (index, state) in self.load_states(assignment).await.into_iter().enumerate() {
            match state {
                Ok(state) => tasks.push(ShardTask {
                    index,
                    assigned: assignment.shards[index].clone(),
                    state,
                }),
                Err(error) => results[index] = ShardResult::Failed(error.to_string()),
            }
        }
        let mut selections = self.select_heads(&tasks).await;
        self.reserve_heads(&mut selections).await;
        self.release_pins(assignment, false).await;

        let database_count: usize = selections.iter().flatten().map(|it| it.requests.len()).sum();
        let duration = assignment.duration.saturating_sub(self.start.elapsed());
        let delay = (duration / database_count.max(1) as u32).min(MAX_DELAY_PER_DATABASE);
        let writes = tasks.into_iter().zip(selections).map(|(mut task, selection)| async move {
            let result = match selection {
                Some(selection) => self.write_layer(&mut task, selection, delay).await,
                None => Ok(ShardResult::Failed("no member has listed its databases".to_owned())),
            };
            // After an error the state may describe a layer that was never written.
            if result.is_ok() {
                self.server.archive.shard_states.lock().insert(task.assigned.shard, task.state);
            }
            (task.index, result.unwrap_or_else(|error| ShardResult::Failed(error.to_string())))
        });
        let mut writes =
            stream::iter(writes.collect::<Vec<_>>()).buffer_unordered(SHARD_CONCURRENCY);
        while let Some((index, result)) = writes.next().await {
            results[index] = result;
        }
        Ok(results)
    }

    async fn load_states(&self, assignment: &Assignment) -> Vec<Result<ShardState, ArchiveError>> {
        let mut cached = std::mem::take(&mut *self.server.archive.shard_states.lock());
        let parent = &OnceCell::<Result<Manifest, ArchiveError>>::new();
        let loads = assignment.shards.iter().map(|assigned| {
            let cached =
                cached.remove(&assigned.shard).filter(|state| state.is_parent_of(assigned));
            async move {
                match (cached, assignment.parent.filter(|_| assigned.last_point.is_some())) {
                    (Some(state), _) => Ok(state),
                    (None, None) => ShardState::read(&self.archive, assigned, &[]).await,
                    (None, Some(summary)) => {
                        let parent =
                            parent.get_or_init(|| self.archive.read_manifest(&summary)).await;
                        let parent = parent.as_ref().map_err(Clone::clone)?;
                        let layers = &parent.shards[assigned.shard.0 as usize].layers;
                        let result = ShardState::read(&self.archive, assigned, layers).await;
                        // The next point then starts another chain.
                        if let Err(error) = &result {
                            self.archive.mark_damaged_chain(assigned.shard, layers, error).await?;
                        }
                        result
                    }
                }
            }
        });
        stream::iter(loads.collect::<Vec<_>>()).buffered(SHARD_CONCURRENCY).collect().await
    }

    /// Returns the listing of `node` for each of `tasks` that it has listed completely.
    async fn list_member(
        &self,
        node: NodeId,
        tasks: &[ShardTask],
    ) -> Vec<(usize, PausedMember, Vec<SavedLog>)> {
        let mut pending = VecDeque::new();
        for (index, ShardTask { assigned, state, .. }) in tasks.iter().enumerate() {
            if let Some(member) = assigned.members.iter().find(|member| member.node == node) {
                let (shard, config, pause) = (assigned.shard, assigned.config, member.pause);
                let since_number = state.cursors.get_since_number(member);
                let request =
                    ListRequest { shard, config, pause, since_number, page: ListPage::First };
                pending.push_back((request, (index, *member, Vec::new())));
            }
        }
        let mut listings = Vec::new();
        while !pending.is_empty() {
            let requests =
                pending.iter().take(CALL_BATCH_LENGTH).map(|(request, _)| request.clone());
            let message = Message::List(requests.collect());
            let Ok(Response::Listed(results)) = self.call_member(node, message).await else {
                break;
            };
            for result in results {
                let Some((request, mut listing)) = pending.pop_front() else { break };
                let Ok((logs, next)) = result else { continue };
                listing.2.extend(logs);
                if let Some(id) = next {
                    pending.push_front((
                        ListRequest { page: ListPage::After(id), ..request },
                        listing,
                    ));
                    break;
                }
                listings.push(listing);
            }
        }
        listings
    }

    /// Returns `None` for a shard that no member has listed.
    async fn select_heads(&self, tasks: &[ShardTask]) -> Vec<Option<Selection>> {
        let members = tasks.iter().flat_map(|task| &task.assigned.members);
        let nodes: BTreeSet<_> = members.map(|member| member.node).collect();
        let mut listings = vec![Vec::new(); tasks.len()];
        let calls: Vec<_> = nodes.into_iter().map(|node| self.list_member(node, tasks)).collect();
        for (index, member, logs) in join_all(calls).await.into_iter().flatten() {
            listings[index].push((member, logs));
        }
        let select = |(task, listings): (&ShardTask, Vec<_>)| {
            (!listings.is_empty())
                .then(|| select_heads(&task.assigned.config, listings, |id| task.state.get_log(id)))
        };
        tasks.iter().zip(listings).map(select).collect()
    }

    /// Returns for each of `requests` whether `node` has reserved it.
    async fn reserve_on(&self, node: NodeId, requests: Vec<HeadRequest>) -> Vec<bool> {
        let mut results = Vec::new();
        for batch in requests.chunks(CALL_BATCH_LENGTH) {
            match self.call_member(node, Message::Reserve(batch.to_vec())).await {
                Ok(Response::Reserved(batch_results)) => results.extend(batch_results),
                _ => break,
            }
        }
        results.resize(requests.len(), false);
        results
    }

    /// Makes this node the source of each head that it has by now, which is nearly all of them. The
    /// others are reserved on the members that listed them.
    async fn reserve_heads(&self, selections: &mut [Option<Selection>]) {
        let own_id = self.server.archive.own_id;
        let mut requests = Vec::new();
        selections
            .iter_mut()
            .flatten()
            .for_each(|selection| requests.extend(&mut selection.requests));
        let heads = requests.iter().map(|(request, _)| *request).collect();
        let results = self.reserve_on(own_id, heads).await;
        let mut remote = BTreeMap::<_, Vec<_>>::new();
        for ((request, source), is_local) in requests.into_iter().zip(results) {
            match is_local {
                true => *source = own_id,
                false => remote.entry(*source).or_default().push(*request),
            }
        }
        let calls: Vec<_> =
            remote.into_iter().map(|(node, heads)| self.reserve_on(node, heads)).collect();
        join_all(calls).await;
    }

    async fn release_pins(&self, assignment: &Assignment, ends_reservations: bool) {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for assigned in &assignment.shards {
            let members = assigned.members.iter();
            members.for_each(|member| shards.entry(member.node).or_default().push(assigned.shard));
        }
        let release =
            |(node, shards)| self.call_member(node, Message::Release { shards, ends_reservations });
        // Pins also expire.
        join_all(shards.into_iter().map(release).collect::<Vec<_>>()).await;
    }

    async fn wait_for_pace(&self, next_time: &Mutex<Instant>, duration: Duration) {
        if !self.server.archive.is_urgent.load(Relaxed) {
            sleep_until(reserve_time(next_time, duration)).await;
        }
    }

    async fn write_layer(
        &self,
        ShardTask { assigned, state, .. }: &mut ShardTask,
        mut selection: Selection,
        delay_per_database: Duration,
    ) -> Result<ShardResult, ArchiveError> {
        if assigned.is_behind {
            selection.requests.sort_by_key(|(request, _)| state.find_sequence(request.database));
        }
        let writer = WriterId { is_merge: false, id: self.point };
        let mut output = LayerWriter::new(&self.archive, assigned.shard, writer);
        let budget = self.budget * if assigned.is_behind { 1 } else { OVERTIME_FACTOR };
        let (mut missing_ids, mut is_late) = (Vec::new(), false);
        let mut reason = (!selection.is_consistent).then(|| "no quorum was paused".to_owned());
        for &(request, source) in &selection.requests {
            self.wait_for_pace(&self.next_database_time, delay_per_database).await;
            is_late = self.start.elapsed() >= budget;
            if is_late {
                reason = Some(CATCHING_UP.to_owned());
                break;
            }
            let mut result = self.copy_changes(&mut output, request, source).await?;
            // A log contradicts the archive only after a loss beyond the failure model. A full copy
            // then lets the shard continue.
            let full_copy = (HeadRequest { since: Position::default(), ..request }, source);
            let others = assigned.config.iter_nodes().filter(|node| *node != source);
            for (request, other) in others.map(|node| (request, node)).chain([full_copy]) {
                if let Err(first_error) = result {
                    result =
                        self.copy_changes(&mut output, request, other).await?.or(Err(first_error));
                }
            }
            match result {
                Ok(entry) => {
                    state.add_entry(&entry, self.point);
                    output.add_entry(entry);
                }
                Err(error) => {
                    reason = Some(format!(
                        "no member has supplied database {}: {error}",
                        request.database
                    ));
                    missing_ids.push(request.database);
                }
            }
        }
        let layer = match output.is_empty() {
            true => None,
            false => Some(output.finish(self.point, Tier::Minute).await?),
        };
        if !is_late && missing_ids.is_empty() {
            selection.advance_cursors(&mut state.cursors);
        }
        let coverage = match &reason {
            None => Coverage::Consistent,
            Some(_) if is_late || missing_ids.len() > MAX_MISSING_COUNT => Coverage::Outdated,
            Some(_) => Coverage::Recent(missing_ids),
        };
        Ok(ShardResult::Written { layer, coverage, reason })
    }

    /// The inner error is that of `source`, after which `output` can still be used.
    async fn copy_changes(
        &self,
        output: &mut LayerWriter,
        request: HeadRequest,
        source: NodeId,
    ) -> Result<Result<Entry, CallError>, ArchiveError> {
        let (mut cursor, mut durable) = (SliceCursor::default(), None);
        let mut writer = output.start_delta(request.since);
        loop {
            let slice = match self.call_member(source, Message::Read(request, cursor)).await {
                Ok(Response::Slice(slice)) => slice,
                Ok(_) => return Ok(Err(CallError::Refused(UNEXPECTED_RESPONSE.to_owned()))),
                Err(error) => return Ok(Err(error)),
            };
            for list in &slice.patch_lists {
                writer.add_patches(list).await?;
            }
            let byte_count: usize = slice.patch_lists.iter().map(|list| list.len()).sum();
            self.server.archive.written_bytes.fetch_add(byte_count as u64, Relaxed);
            let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
            self.wait_for_pace(&self.next_slice_time, duration).await;
            let HeadRequest { database, head, .. } = request;
            match (slice.version, slice.next) {
                (None, Some(next)) => cursor = next,
                (Some(version), Some(next)) => {
                    let position = version.position;
                    (durable, cursor) = (Some(writer.finish(version)), next);
                    writer = output.start_delta(position);
                }
                (Some(version), None) => {
                    let last = writer.finish(version);
                    return Ok(Ok(match durable {
                        Some(durable) => Entry { database, head, durable, undeclared: Some(last) },
                        None => Entry { database, head, durable: last, undeclared: None },
                    }));
                }
                (None, None) => return Ok(Err(CallError::Refused(UNEXPECTED_RESPONSE.to_owned()))),
            }
        }
    }
}
