//! Takes the points, while this node leads the controller or is that leader's delegate.
//!
//! Two leaders at once only make each other's points fail, since a point builds on one that was
//! complete before its own pause, and its keys are its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use pagegate_archive::{
    Archive, ArchiveError, Coverage, Damage, DamageMarkers, Manifest, PointId, PointSummary,
    ShardManifest, StoredManifest, Tier, UNSHARED_ARCHIVE,
};
use pagegate_protocol::{NodeId, ShardId};
use tokio::sync::watch;

use super::delegation::{delegate_points, renew_delegation};
use super::maintenance::maintain_archive;
use super::message::{
    AssignedShard, Assignment, Message, PointResult, Response, ShardResult, UNEXPECTED_RESPONSE,
};
use super::options::ArchiveOptions;
use super::pause::{Pause, pause_nodes};
use super::scrub::{scrub_parent, scrub_periodically};
use super::service::CallError;
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a point that failed or is not consistent. It doubles up to the interval.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long damage is reported after it was found.
const DAMAGE_REPORT_DURATION: Duration = Duration::from_hours(24);
/// An archiver that takes longer than three quarters of the interval, within these limits, is late.
const MIN_TIME_BUDGET: Duration = Duration::from_secs(5);
const MAX_TIME_BUDGET: Duration = Duration::from_secs(45);

/// Never returns.
pub(super) async fn lead_when_elected(server: &Arc<Server>) {
    let Some(options) = &server.archive.options else { return std::future::pending().await };
    let attempts = watch::Sender::new(false);
    tokio::join!(
        take_points(server, options, &attempts),
        maintain_archive(server, options, attempts.subscribe()),
        scrub_periodically(server, options),
        renew_delegation(server),
    );
}

async fn take_points(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    attempts: &watch::Sender<bool>,
) {
    let service = &server.archive;
    let (mut due_time, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
    loop {
        // Either result leads to another check.
        let _ = tokio::time::timeout(POLL_INTERVAL, service.point_request.notified()).await;
        let requests = std::mem::take(&mut *service.point_requests.lock());
        let start = Instant::now();
        if !server.leads_archive() {
            let reason = format!("node {} does not take the points", service.own_id);
            requests.into_iter().for_each(|it| drop(it.sender.send(Err(reason.clone()))));
            service.report.lock().consistent_time = None;
            continue;
        }
        service.report.lock().consistent_time.get_or_insert(start);
        if requests.is_empty() && start < due_time {
            continue;
        }
        let scrubs_parent = requests.iter().any(|request| request.scrubs_parent);
        let result = match find_parent(server, scrubs_parent).await {
            Ok(parent) => take_point(server, options, parent, !requests.is_empty()).await,
            Err(reason) => Err(reason),
        };
        let problem = result.as_ref().map_or_else(|it| Some(it.clone()), |it| it.problem.clone());
        let is_catching_up = result.as_ref().is_ok_and(|result| result.is_catching_up);
        (due_time, retry_delay) = match problem {
            None => (start + options.interval, MIN_RETRY_DELAY),
            Some(_) if is_catching_up => (Instant::now(), MIN_RETRY_DELAY),
            Some(_) => (Instant::now() + retry_delay, (2 * retry_delay).min(options.interval)),
        };
        record_point(server, start, result.is_ok(), problem);
        requests.into_iter().for_each(|it| drop(it.sender.send(result.clone())));
        attempts.send_replace(result.is_ok());
    }
}

fn record_point(server: &Server, start: Instant, is_complete: bool, problem: Option<String>) {
    let mut report = server.archive.report.lock();
    report.point_count += u64::from(is_complete);
    report.point_duration = start.elapsed();
    match &problem {
        None => report.consistent_time = Some(start),
        Some(problem) => {
            report.failure_count += 1;
            tracing::warn!(is_complete, problem, "the archive has no new consistent point");
        }
    }
    report.point_problem = problem;
}

/// Takes the ages of the points from the bucket, since an earlier leader may have written them.
fn record_ages(server: &Server, manifests: &[StoredManifest], now: SystemTime) {
    let convert_time = |manifest: &StoredManifest| {
        Instant::now().checked_sub(now.duration_since(manifest.completion_time).unwrap_or_default())
    };
    let mut report = server.archive.report.lock();
    report.oldest_time = manifests.first().and_then(convert_time);
    let is_consistent =
        |it: &&StoredManifest| it.summary.is_consistent && it.summary.tier == Tier::Minute;
    let newest_time = manifests.iter().rfind(is_consistent).and_then(convert_time);
    report.newest_point = manifests.iter().rfind(is_consistent).map(|it| it.summary);
    report.consistent_time = report.consistent_time.into_iter().chain(newest_time).min();
}

/// What a point builds on.
struct Parent {
    archive: Archive,
    probe_token: u64,
    /// That of the newest manifest, which may be damaged.
    sequence: u64,
    manifest: Option<Manifest>,
    markers: DamageMarkers,
}

/// No commit is paused for a bucket that is down or full.
async fn find_parent(server: &Arc<Server>, scrubs_parent: bool) -> Result<Parent, String> {
    let probe_token = rand::random();
    let probe = async {
        let archive = server.open_archive().await?;
        let now = archive.write_probe(probe_token).await.map_err(|error| error.to_string())?;
        Ok((archive, now))
    };
    let (archive, now) = match probe.await {
        Ok(result) => result,
        Err(reason) => {
            delegate_points(server).await;
            return Err(reason);
        }
    };
    let read = async {
        let manifests = archive.list_manifests().await?;
        let sequence = manifests.last().map_or(0, |newest| newest.summary.id.sequence);
        let last_seen = server.archive.report.lock().newest_point;
        if let Some(summary) = last_seen.filter(|summary| summary.id.sequence > sequence) {
            archive.mark_damage(Damage::Manifest(summary), "the newest point is missing").await?;
        }
        record_ages(server, &manifests, now);
        let manifest = archive.read_parent(&manifests).await?;
        if let Some(manifest) = manifest.as_ref().filter(|_| scrubs_parent) {
            scrub_parent(server, &archive, manifest).await?;
        }
        let markers = archive.list_damage().await?;
        let damage_count = markers.count_recent(DAMAGE_REPORT_DURATION, now);
        server.archive.report.lock().recent_damage_count = damage_count;
        Ok(Parent { archive, probe_token, sequence, manifest, markers })
    };
    read.await.map_err(|error: ArchiveError| error.to_string())
}

async fn take_point(
    server: &Arc<Server>,
    options: &ArchiveOptions,
    Parent { archive, probe_token, sequence, manifest: parent, markers }: Parent,
    is_urgent: bool,
) -> Result<PointResult, String> {
    let point = PointId::new(sequence + 1, rand::random());
    let pause = pause_nodes(server).await;
    let mut shards = build_parent_shards(&pause, parent.as_ref(), &markers);
    let parent_map = parent.as_ref().map(|parent| &*parent.map);
    let assignments = server.archive.archivers.lock().assign_shards(&pause, parent_map, &shards);
    let budget = (options.interval * 3 / 4).clamp(MIN_TIME_BUDGET, MAX_TIME_BUDGET);
    let duration = match is_urgent {
        true => Duration::ZERO,
        false => compute_duration(server, options.interval, budget),
    };
    let parent = parent.map(|parent| parent.summary);
    let assignment =
        Assignment { point, probe_token, parent, duration, budget, shards: Vec::new() };
    let mut results = run_assignments(server, &assignment, assignments).await;

    let is_catching_up = results.values().any(ShardResult::is_late);
    let (mut problems, mut written_shards) = (Vec::new(), Vec::new());
    for (id, shard) in pause.map.iter_shards().zip(&mut shards) {
        shard.coverage = Coverage::Outdated;
        let reason = match results.remove(&id) {
            Some(ShardResult::Written { layer, coverage, reason }) => {
                shard.layers.extend(layer);
                shard.coverage = coverage;
                written_shards.push(id);
                reason
            }
            Some(ShardResult::Failed(reason)) => Some(reason),
            None => Some("no recovered member has answered".to_owned()),
        };
        problems.extend(reason.map(|reason| (id, reason)));
    }
    let problem = problems.first().map(|(shard, reason)| {
        format!(
            "{} of {} shards are not consistent; shard {shard}: {reason}",
            problems.len(),
            shards.len()
        )
    });
    if written_shards.is_empty() {
        return Err(problem.expect("each shard has a problem"));
    }
    let problem = problem.or_else(|| pause.find_restore_problem());
    let is_consistent = problem.is_none();
    let summary = PointSummary::new(point, pause.decision_time, options.interval, is_consistent);
    let manifest = Manifest { summary, map: pause.map, shards };
    archive.write_manifest(&manifest).await.map_err(|error| error.to_string())?;
    if is_consistent {
        server.archive.report.lock().newest_point = Some(summary);
    }
    Ok(PointResult { summary, problem, is_catching_up })
}

/// Returns the time over which the work for a periodic point is spread. After a point that was not
/// consistent it is shorter, so that the newest consistent one stays within two intervals.
fn compute_duration(server: &Server, interval: Duration, budget: Duration) -> Duration {
    let longest = budget.min(interval * 3 / 4) * 8 / 9;
    let age = server.archive.report.lock().consistent_time.map(|time| time.elapsed());
    ((2 * interval).saturating_sub(age.unwrap_or_default()) * 2 / 3).clamp(longest / 4, longest)
}

/// Sends each node `template` with its shards, and returns the result of each shard.
async fn run_assignments(
    server: &Arc<Server>,
    template: &Assignment,
    assignments: BTreeMap<NodeId, Vec<AssignedShard>>,
) -> BTreeMap<ShardId, ShardResult> {
    let (start, archivers) = (Instant::now(), &server.archive.archivers);
    let calls = assignments.into_iter().map(|(node, shards)| async move {
        let ids: Vec<_> = shards.iter().map(|assigned| assigned.shard).collect();
        let message = Message::Archive(Assignment { shards, ..template.clone() });
        let results = match server.call_while_responsive(node, message).await {
            Ok(Response::Archived(results)) if results.len() == ids.len() => Ok(results),
            Ok(_) => Err(UNEXPECTED_RESPONSE.to_owned()),
            // Directories that are not shared must stay an error, or the leader's would get everything.
            Err(CallError::Refused(reason)) if !reason.ends_with(UNSHARED_ARCHIVE) => {
                archivers.lock().record_failure(node);
                Err(reason)
            }
            Err(error) => Err(error.to_string()),
        };
        let results = results.unwrap_or_else(|reason| vec![ShardResult::Failed(reason); ids.len()]);
        ((start.elapsed() >= template.budget).then_some(node), ids.into_iter().zip(results))
    });
    let (late_nodes, results): (Vec<_>, Vec<_>) =
        join_all(calls.collect::<Vec<_>>()).await.into_iter().unzip();
    archivers.lock().update_weights(&late_nodes.into_iter().flatten().collect::<Vec<_>>());
    results.into_iter().flatten().collect()
}

/// Returns the chain on which each shard continues.
fn build_parent_shards(
    pause: &Pause,
    parent: Option<&Manifest>,
    markers: &DamageMarkers,
) -> Vec<ShardManifest> {
    let build_shard = |id: ShardId| {
        // The logs of two histories cannot be compared.
        let parent = parent.filter(|parent| {
            parent.shards.len() == pause.map.shards.len()
                && parent.map.get_config(id).history == pause.map.get_config(id).history
                && !markers.is_chain_damaged(id, &parent.shards[id.0 as usize].layers)
        });
        let empty = || ShardManifest { layers: Vec::new(), coverage: Coverage::Outdated };
        parent.map_or_else(empty, |parent| parent.shards[id.0 as usize].clone())
    };
    pause.map.iter_shards().map(build_shard).collect()
}
