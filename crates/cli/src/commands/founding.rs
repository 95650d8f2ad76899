//! `cluster create`, `cluster upgrade` and `cluster restore`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagegate_controller::message::format_nodes;
use pagegate_protocol::NodeId;
use pagegate_protocol::founding::FoundingKind;

use super::output::{print_diagnostic, print_line};
use crate::admin::AdminClient;
use crate::founding::{FoundingCommand, FoundingProgress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Covers the probes of every shard, after which restored copies of different ages report lost state.
const START_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn found_cluster(
    kind: FoundingKind,
    config_path: &Path,
    lost_ids: Vec<NodeId>,
    timeout: Duration,
) -> Result<()> {
    let mut command = FoundingCommand::new(kind, config_path, lost_ids.clone())?;
    let (start_time, mut report_time) = (Instant::now(), Instant::now());
    let (id, excluded) = loop {
        let reason = match command.advance().await? {
            FoundingProgress::Finished { id, excluded } => break (id, excluded),
            FoundingProgress::Waiting(reason) => reason,
        };
        ensure!(
            start_time.elapsed() < timeout,
            "not finished within {timeout:?}: {reason}; the command can be repeated"
        );
        if report_time.elapsed() >= REPORT_INTERVAL {
            print_diagnostic(format_args!("waiting: {reason}"));
            report_time = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    print_line(format_args!(
        "The cluster has id {id}. Copy {} to the hosts{}.",
        config_path.display(),
        if kind == FoundingKind::Restore { ", and restart them" } else { "" }
    ))?;
    let absent_ids = [excluded, lost_ids].concat();
    if !absent_ids.is_empty() {
        return print_line(format_args!(
            "The disks of {} are no part of it. Their shards wait until each of those nodes starts \
             on an empty directory, or until `pagegate cluster declare-intact`.",
            format_nodes(&absent_ids)
        ));
    }
    let admin = AdminClient::from_file(config_path)?;
    let wait = async {
        match kind {
            FoundingKind::Restore => admin.accept_loss_with(None, START_TIMEOUT).await.map(drop),
            FoundingKind::Create | FoundingKind::Upgrade => admin.wait_until_available().await,
        }
    };
    let result = tokio::time::timeout(timeout, wait).await;
    result.with_context(|| format!("a shard is still unavailable after {timeout:?}"))??;
    print_line("every shard is available")
}
