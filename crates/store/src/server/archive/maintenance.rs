//! Merges points into hourly and daily ones, and deletes what has expired. The leader decides, and
//! each node takes one shard at a time. This work uses only the bucket.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use pagegate_archive::{Archive, Manifest, PointId, PointSummary, Tier, WriterId, select_merge};
use pagegate_protocol::ShardId;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::leader::DamagedShards;
use super::message::{Message, Response, UNEXPECTED_RESPONSE};
use super::options::ArchiveOptions;
use super::service::CallError;
use crate::server::Server;

const SHARD_TIMEOUT: Duration = Duration::from_hours(2);
/// A shard that fails on this many nodes is left for the next time.
const MAX_ATTEMPT_COUNT: usize = 2;
/// A collection follows each merge, and happens this often without one.
const COLLECTION_INTERVAL: Duration = Duration::from_mins(75);

/// What this process has collected.
#[derive(Default)]
struct Collections {
    last_time: Option<Instant>,
    /// The oldest and the newest daily point at the last collection of snapshots.
    daily_points: Option<(PointId, PointId)>,
}

/// Runs after each of the `attempts` to take a point, whose value says whether it was complete. It
/// never returns.
pub(super) async fn maintain_archive(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    damaged_shards: &DamagedShards,
    mut attempts: watch::Receiver<bool>,
) {
    let mut collections = Collections::default();
    loop {
        attempts.changed().await.expect("the sender outlives this call");
        let has_new_point = *attempts.borrow_and_update();
        let result =
            maintain_once(server, options, damaged_shards, has_new_point, &mut collections).await;
        let mut report = server.archive.report.lock();
        match result {
            Ok(false) => {}
            Ok(true) => report.maintenance_problem = None,
            Err(problem) => {
                tracing::warn!(problem, "the archive's merge or collection is incomplete");
                report.failure_count += 1;
                report.maintenance_problem = Some(problem);
            }
        }
    }
}

/// Returns whether anything was due.
async fn maintain_once(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    damaged_shards: &DamagedShards,
    has_new_point: bool,
    collections: &mut Collections,
) -> Result<bool, String> {
    // The attempt to take a point has reported a bucket that does not answer.
    let Ok(archive) = server.open_archive().await else { return Ok(false) };
    let Ok(manifests) = archive.list_manifests().await else { return Ok(false) };
    let Ok(Some(newest)) = archive.read_parent(&manifests).await else { return Ok(false) };
    let Ok(now) = archive.read_probe_time().await else { return Ok(false) };
    // A merge into a bucket that takes no manifest would only leave garbage.
    let tier = select_merge(&manifests, &newest, now).filter(|_| has_new_point);
    let age = now.duration_since(manifests[0].completion_time).unwrap_or_default();
    let is_recent = collections.last_time.is_some_and(|time| time.elapsed() < COLLECTION_INTERVAL);
    if tier.is_none() && (is_recent || age < options.retention.minute) {
        return Ok(false);
    }
    let merge_result = match tier {
        Some(tier) => merge_point(server, &archive, newest, tier, damaged_shards).await,
        None => Ok(()),
    };
    collections.last_time = Some(Instant::now());
    let collection_result = collect_garbage(server, options, archive, now, collections).await;
    merge_result.and(collection_result).map(|()| true)
}

/// Has each of `messages` answered by some node.
async fn distribute_calls(
    server: &Arc<Server>,
    messages: Vec<(ShardId, impl Fn() -> Message + Send)>,
) -> BTreeMap<ShardId, Result<Response, String>> {
    let describe = |(shard, _): &(ShardId, _)| (*shard, Err("no node has answered".to_owned()));
    let results = &Mutex::new(messages.iter().map(describe).collect::<BTreeMap<_, _>>());
    let mut remaining = VecDeque::from(messages);
    let map = server.node.get_map();
    let mut nodes: Vec<_> = map.nodes.iter().map(|node| node.id).collect();
    for attempt in 1..=MAX_ATTEMPT_COUNT {
        let (queue, failed) = (&Mutex::new(remaining), &Mutex::new(VecDeque::new()));
        let work = |node| async move {
            while server.get_controller().is_leader() {
                let Some((shard, build_message)) = queue.lock().pop_front() else { break };
                let result =
                    server.call_while_responsive(node, build_message(), SHARD_TIMEOUT).await;
                // A node that fails quickly would take every shard. In the last attempt, the shards
                // that fail everywhere must not stop the nodes.
                let must_stop = match &result {
                    Err(CallError::Refused(_)) => attempt < MAX_ATTEMPT_COUNT,
                    result => result.is_err(),
                };
                results.lock().insert(shard, result.map_err(|error| error.to_string()));
                if must_stop {
                    failed.lock().push_back((shard, build_message));
                    return None;
                }
            }
            Some(node)
        };
        let calls: Vec<_> = nodes.iter().copied().map(work).collect();
        let working: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        if !working.is_empty() {
            nodes = working;
        }
        remaining = std::mem::take(&mut *queue.lock());
        remaining.append(&mut failed.lock());
    }
    std::mem::take(&mut *results.lock())
}

/// Writes a second manifest of `manifest`'s point. A shard that fails keeps its chain. The point then
/// does not count as daily, so that the next hour tries again.
async fn merge_point(
    server: &Arc<Server>,
    archive: &Archive,
    mut manifest: Manifest,
    tier: Tier,
    damaged_shards: &DamagedShards,
) -> Result<(), String> {
    let sequence = manifest.summary.id.sequence;
    let mut messages = Vec::new();
    for (shard, chain) in manifest.map.iter_shards().zip(&manifest.shards) {
        if chain.layers.last().is_some_and(|last| last.tier < tier) {
            let layers = chain.layers.clone();
            messages.push((shard, move || {
                let writer =
                    WriterId { is_merge: true, id: PointId::new(sequence, rand::random()) };
                Message::Merge { shard, layers: layers.clone(), tier, writer }
            }));
        }
    }
    let mut problem = None;
    for (shard, result) in distribute_calls(server, messages).await {
        let reason = match result {
            Ok(Response::Merged(Ok(layers))) => {
                manifest.shards[shard.0 as usize].layers = layers;
                continue;
            }
            Ok(Response::Merged(Err(reason))) => {
                damaged_shards.lock().insert(shard);
                reason
            }
            Ok(_) => UNEXPECTED_RESPONSE.to_owned(),
            Err(reason) => reason,
        };
        problem.get_or_insert(format!("cannot merge the layers of shard {shard}: {reason}"));
    }
    if !server.get_controller().is_leader() {
        return Err("the node has stopped leading during a merge".to_owned());
    }
    let tier = if problem.is_some() { Tier::Hourly } else { tier };
    manifest.summary = PointSummary { tier, ..manifest.summary };
    archive.write_manifest(&manifest).await.map_err(|error| error.to_string())?;
    problem.map_or(Ok(()), Err)
}

async fn collect_garbage(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    archive: Archive,
    now: SystemTime,
    collections: &mut Collections,
) -> Result<(), String> {
    let retention = options.retention;
    let expire = async move {
        let references = archive.expire_points(&retention, now).await?;
        archive.list_manifests().await.map(|manifests| (references, manifests))
    };
    let task = async { expire.await.map_err(|error| error.to_string()) };
    let (references, manifests) = server.archive.run_in_background(task).await?;
    // Snapshots become garbage about once a day, and finding them reads every daily index.
    let daily =
        manifests.iter().filter(|it| it.summary.tier == Tier::Daily).map(|it| it.summary.id);
    let daily_points = daily.clone().min().zip(daily.max());
    let includes_snapshots = daily_points.is_none() || daily_points != collections.daily_points;
    let messages = references.into_iter().zip(0..).map(|(references, index)| {
        let shard = ShardId(index);
        (shard, move || Message::Collect {
            shard,
            references: references.clone(),
            includes_snapshots,
        })
    });
    for (shard, result) in distribute_calls(server, messages.collect()).await {
        result.map_err(|reason| format!("cannot delete the garbage of shard {shard}: {reason}"))?;
    }
    collections.daily_points = daily_points;
    Ok(())
}
