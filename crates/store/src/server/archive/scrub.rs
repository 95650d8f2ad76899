//! Has the nodes read the archive, so that damage is found while they still have the data.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_archive::{Archive, ArchiveError, Manifest, ScrubPlan};

use super::distribution::distribute_calls;
use super::message::Message;
use super::options::ArchiveOptions;
use crate::server::Server;

/// Each pass reads the newest point, and the earlier ones of one shard in this many.
const HISTORY_PASS_COUNT: u32 = 24;
/// How long the nodes read the parent of a point that an operator has requested.
const PARENT_SCRUB_DURATION: Duration = Duration::from_secs(3);

/// Never returns.
pub(super) async fn scrub_periodically(server: &Arc<Server>, options: &ArchiveOptions) {
    let mut pass_number = rand::random_range(0..HISTORY_PASS_COUNT);
    let mut start = Instant::now();
    loop {
        tokio::time::sleep(options.scrub_interval.saturating_sub(start.elapsed())).await;
        start = Instant::now();
        if !server.leads_archive() {
            continue;
        }
        pass_number = (pass_number + 1) % HISTORY_PASS_COUNT;
        let pass = async {
            let archive = server.open_archive().await?;
            let plan = async move {
                let plan = archive.plan_scrub(|shard| shard.0 % HISTORY_PASS_COUNT == pass_number);
                plan.await.map_err(|error| error.to_string())
            };
            let plan = server.archive.run_in_background(plan).await?;
            run_plan(server, plan, Some(options.scrub_mib_per_s), None).await
        };
        let problem = pass.await.err().filter(|_| server.leads_archive());
        if let Some(problem) = &problem {
            tracing::warn!(problem, "the archive's scrub is incomplete");
        }
        server.archive.report.lock().scrub_problem = problem;
    }
}

/// Reads as much of `parent` as [`PARENT_SCRUB_DURATION`] allows.
pub(super) async fn scrub_parent(
    server: &Arc<Server>,
    archive: &Archive,
    parent: &Manifest,
) -> Result<(), ArchiveError> {
    let mut plan = ScrubPlan::default();
    plan.add_manifest(parent, &archive.list_damage().await?, |_| true);
    let scrub = run_plan(server, plan, None, Some(Instant::now() + PARENT_SCRUB_DURATION));
    // The periodic scrub reads the rest, and reports a node that cannot.
    let _ = tokio::time::timeout(PARENT_SCRUB_DURATION, scrub).await;
    Ok(())
}

async fn run_plan(
    server: &Arc<Server>,
    plan: ScrubPlan,
    mib_per_s: Option<NonZeroU32>,
    deadline: Option<Instant>,
) -> Result<(), String> {
    let mut shards = plan.into_shards();
    // A pass that ends early must not always miss the same shards.
    let first_index = rand::random_range(0..shards.len().max(1));
    shards.rotate_left(first_index);
    let messages = shards.into_iter().map(|(shard, layers)| {
        (shard, move || {
            let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
            Message::Scrub { shard, layers: layers.clone(), mib_per_s, timeout }
        })
    });
    for (shard, result) in distribute_calls(server, messages.collect()).await {
        result.map_err(|reason| format!("cannot scrub shard {shard}: {reason}"))?;
    }
    Ok(())
}
