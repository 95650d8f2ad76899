//! Merges points into hourly and daily ones, and deletes what has expired. The leader decides, and
//! each node takes one shard at a time. This work uses only the bucket.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use pagegate_archive::{
    Archive, ArchiveError, Manifest, PointId, PointSummary, Tier, WriterId, select_merge,
};
use pagegate_protocol::{ClusterId, ShardId};
use tokio::sync::watch;

use super::distribution::distribute_calls;
use super::message::{Message, Response, UNEXPECTED_RESPONSE};
use super::options::ArchiveOptions;
use crate::server::Server;

/// A collection follows each merge, and happens this often without one.
const COLLECTION_INTERVAL: Duration = Duration::from_mins(75);
/// A former cluster that has attempted a point within this time still runs, and expires its own points.
const FORMER_CLUSTER_TIMEOUT: Duration = Duration::from_hours(12);

/// What this process has collected.
#[derive(Default)]
struct Collections {
    last_time: Option<Instant>,
    /// For each archive, the oldest and the newest daily point at the last collection of snapshots.
    daily_points: HashMap<ClusterId, (PointId, PointId)>,
}

/// Runs after each of the `attempts` to take a point, whose value says whether it was complete. It
/// never returns.
pub(super) async fn maintain_archive(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    mut attempts: watch::Receiver<bool>,
) {
    let mut collections = Collections::default();
    loop {
        attempts.changed().await.expect("the sender outlives this call");
        let has_new_point = *attempts.borrow_and_update();
        let result = maintain_once(server, options, has_new_point, &mut collections).await;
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
    has_new_point: bool,
    collections: &mut Collections,
) -> Result<bool, String> {
    // The attempt to take a point has reported a bucket that does not answer.
    let Ok(archive) = server.open_archive().await else { return Ok(false) };
    let Ok(manifests) = archive.list_manifests().await else { return Ok(false) };
    let Ok(Some(newest)) = archive.read_parent(&manifests).await else { return Ok(false) };
    let Ok(Some(now)) = archive.find_probe_time().await else { return Ok(false) };
    // A merge into a bucket that takes no manifest would only leave garbage.
    let tier = select_merge(&manifests, &newest, now).filter(|_| has_new_point);
    let age = now.duration_since(manifests[0].completion_time).unwrap_or_default();
    let is_recent = collections.last_time.is_some_and(|time| time.elapsed() < COLLECTION_INTERVAL);
    if tier.is_none() && (is_recent || age < options.retention.minute) {
        return Ok(false);
    }
    // A predecessor's archive may be the only copy until this one has a point that can be recovered.
    let is_recoverable = newest.summary.is_consistent && newest.map.access.recovery.is_none();
    let former_ids = newest.map.access.former_cluster_ids.iter().filter(|_| is_recoverable);
    let predecessors = former_ids.map(|id| (*id, age)).collect();
    let merge_result = match tier {
        Some(tier) => merge_point(server, &archive, newest, tier).await,
        None => Ok(()),
    };
    collections.last_time = Some(Instant::now());
    let collection_result = collect_garbage(server, options, archive, now, collections).await;
    let former_result =
        expire_former_archives(server, options, predecessors, now, collections).await;
    merge_result.and(collection_result).and(former_result).map(|()| true)
}

/// Applies the retention to the archives that this cluster's predecessors have at the same URL. Each of
/// `predecessors` has the age of its successor's oldest point, after which its last stays as a daily one does.
async fn expire_former_archives(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    mut predecessors: Vec<(ClusterId, Duration)>,
    now: SystemTime,
    collections: &mut Collections,
) -> Result<(), String> {
    let describe =
        |error: ArchiveError| format!("cannot expire a former cluster's archive: {error}");
    let (own_id, mut archives) = (server.node.get_map().cluster_id, Vec::new());
    let compute_age = |time| now.duration_since(time).unwrap_or_default();
    for index in 0.. {
        let Some(&(id, successor_age)) = predecessors.get(index) else { break };
        let archive = server.open_archive_of(id).await?;
        let Some(probe_time) = archive.find_probe_time().await.map_err(describe)? else { continue };
        if compute_age(probe_time) < FORMER_CLUSTER_TIMEOUT || Some(id) == own_id {
            continue;
        }
        let manifests = archive.list_manifests().await.map_err(describe)?;
        let newest = archive.read_parent(&manifests).await.map_err(describe)?;
        for id in newest.iter().flat_map(|it| &it.map.access.former_cluster_ids) {
            if !predecessors.iter().any(|(known, _)| known == id) {
                predecessors.push((*id, compute_age(manifests[0].completion_time)));
            }
        }
        archives.push((archive, compute_age(probe_time).min(successor_age)));
    }
    // An archive names its own predecessors, so those go first.
    for (archive, age) in archives.into_iter().rev() {
        if age < options.retention.daily {
            collect_garbage(server, options, archive, now, collections).await?;
        } else {
            tracing::info!(cluster = %archive.get_cluster_id(), "a former cluster's archive expires");
            let delete = async move { archive.delete_all().await.map_err(describe) };
            server.archive.run_in_background(delete).await?;
        }
    }
    Ok(())
}

/// Writes a second manifest of `manifest`'s point. A shard that fails keeps its chain. The point then
/// does not count as daily, so that the next hour tries again.
async fn merge_point(
    server: &Arc<Server>,
    archive: &Archive,
    mut manifest: Manifest,
    tier: Tier,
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
            Ok(Response::Merged(Err(reason))) => reason,
            Ok(_) => UNEXPECTED_RESPONSE.to_owned(),
            Err(reason) => reason,
        };
        problem.get_or_insert(format!("cannot merge the layers of shard {shard}: {reason}"));
    }
    if !server.leads_archive() {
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
    let (retention, cluster_id) = (options.retention, archive.get_cluster_id());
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
    let includes_snapshots = daily_points.is_none()
        || daily_points != collections.daily_points.get(&cluster_id).copied();
    let messages = references.into_iter().zip(0..).map(|(references, index)| {
        let shard = ShardId(index);
        (shard, move || Message::Collect {
            cluster_id,
            shard,
            references: references.clone(),
            includes_snapshots,
        })
    });
    for (shard, result) in distribute_calls(server, messages.collect()).await {
        result.map_err(|reason| format!("cannot delete the garbage of shard {shard}: {reason}"))?;
    }
    collections.daily_points.extend(daily_points.map(|points| (cluster_id, points)));
    Ok(())
}
