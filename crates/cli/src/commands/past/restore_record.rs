//! The cluster map's record of a restore of several databases; see [`pagegate_protocol::restore`].

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use pagegate_archive::PointId;
use pagegate_controller::message::OperatorRequest;
use pagegate_protocol::restore::{Restore, RestoreRequest, RestoreStep};

use crate::admin::AdminClient;
use crate::commands::output::print_diagnostic;
use crate::membership::call_leader;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a restore waits for one of other databases.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the node that takes the points may take to adopt a map.
const MAP_TIMEOUT: Duration = Duration::from_secs(30);
const SUPERSEDED: &str = "another command has taken over or cancelled this restore";

async fn apply_step(admin: &AdminClient, step: RestoreStep) -> Result<Option<Restore>> {
    call_leader(admin, OperatorRequest::UpdateRestore(step)).await
}

/// Records the restore, once no restore of other databases is recorded.
pub(super) async fn begin_restore(
    admin: &AdminClient,
    request: &RestoreRequest,
) -> Result<Restore> {
    let (mut rival_number, mut deadline) = (None, Instant::now());
    loop {
        let restore = apply_step(admin, RestoreStep::Begin(request.clone())).await?;
        let restore = restore.context("the controller has recorded no restore")?;
        if restore.request == *request {
            return Ok(restore);
        } else if rival_number.replace(restore.number) != Some(restore.number) {
            print_diagnostic(format_args!("waiting: {}", restore.describe()));
            deadline = Instant::now() + RIVAL_TIMEOUT;
        }
        ensure!(Instant::now() < deadline, "after {RIVAL_TIMEOUT:?}, {}", restore.describe());
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Records `point` unless a predecessor of restore `number` has an undo point, and returns the recorded
/// one. From the return on, no point is consistent until the restore ends.
pub(super) async fn set_undo_point(
    admin: &AdminClient,
    number: u32,
    point: PointId,
) -> Result<String> {
    let step = RestoreStep::SetUndoPoint { number, point: point.to_string() };
    let restore = apply_step(admin, step).await?.filter(|restore| restore.number == number);
    let undo_point = restore.and_then(|restore| restore.undo_point).context(SUPERSEDED)?;
    let wait = async {
        while !admin.get_archive_status().await.is_ok_and(|(_, status)| {
            status.is_leader && status.restore.is_some_and(|it| it.undo_point.is_some())
        }) {
            tokio::time::sleep(MAP_POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(MAP_TIMEOUT, wait).await;
    result.with_context(|| format!("no leader has had the undo point within {MAP_TIMEOUT:?}"))?;
    Ok(undo_point)
}

/// Releases the locks of restore `number`. It fails if a successor has them.
pub(super) async fn end_restore(admin: &AdminClient, ended: &Restore) -> Result<()> {
    let restore = apply_step(admin, RestoreStep::End { number: ended.number }).await?;
    let has_successor = |it: Restore| it.request.selection_hash == ended.request.selection_hash;
    ensure!(!restore.is_some_and(has_successor), SUPERSEDED);
    Ok(())
}

/// Returns once the map no longer records restore `number`. The nodes refuse its opens from then on, so
/// this only spares their timeouts.
pub(super) async fn wait_until_superseded(admin: &AdminClient, number: u32) -> anyhow::Error {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Ok((_, status)) = admin.get_archive_status().await
            && status.access_version >= number
            && status.restore.is_none_or(|restore| restore.number != number)
        {
            return anyhow!(SUPERSEDED);
        }
    }
}

/// Implements `restore --cancel`.
pub(super) async fn cancel_restore(admin: &AdminClient) -> Result<()> {
    // No restore has the number 0, so this step is a linearizable read.
    let Some(restore) = apply_step(admin, RestoreStep::End { number: 0 }).await? else {
        print_diagnostic("no restore is recorded");
        return Ok(());
    };
    end_restore(admin, &restore).await?;
    let RestoreRequest { selection, point, .. } = &restore.request;
    print_diagnostic(match &restore.undo_point {
        None => format!("cancelled the restore of {selection}, which had changed no database"),
        Some(undo_point) => format!(
            "cancelled the restore of {selection}; some of these databases may be at point {point} \
             and others not, and point {undo_point} has all as they were before"
        ),
    });
    Ok(())
}
