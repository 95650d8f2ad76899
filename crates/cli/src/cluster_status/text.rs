//! The text form of `pagegate status`.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::HumanBytes;
use pagegate_controller::message::format_nodes;
use pagegate_controller::planner::Health;
use pagegate_protocol::ShardId;
use pagegate_transport::expiry::format_expiry_warning;

use super::{ClusterStatus, NodeReport, ShardChange, WaitingShards};

/// The shard ids that are listed for one condition. The JSON form lists all.
const MAX_LISTED_SHARD_COUNT: usize = 8;

impl fmt::Display for WaitingShards {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let listed = self.shards.iter().take(MAX_LISTED_SHARD_COUNT).map(ShardId::to_string);
        write!(formatter, "node {}, shards {}", self.node, listed.collect::<Vec<_>>().join(", "))?;
        if self.shards.len() > MAX_LISTED_SHARD_COUNT {
            write!(formatter, " and {} more", self.shards.len() - MAX_LISTED_SHARD_COUNT)?;
        }
        write!(formatter, ": {}", self.reason)
    }
}

impl fmt::Display for NodeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} ({}, {}): ", self.id, self.address, self.zone)?;
        if self.is_draining {
            write!(formatter, "draining, ")?;
        }
        if let Some(health) = self.health.filter(|health| *health != Health::Up) {
            write!(formatter, "{health}, ")?;
        }
        if self.has_second_process {
            write!(formatter, "a second process with its credential is refused; stop that one, ")?;
        }
        let Some(status) = &self.status else {
            let error = self.error.as_deref().unwrap_or_default();
            let prefix = format!("node {} at {}: ", self.id, self.address);
            return write!(formatter, "unreachable: {}", error.trim_start_matches(&prefix));
        };
        if let Some(reason) = status.standby {
            return write!(formatter, "standby: {reason}");
        }
        match (status.find_disk_problem(), &self.problem) {
            (Some(problem), _) => write!(formatter, "disk error: {problem}")?,
            (None, Some(problem)) => write!(formatter, "{problem}")?,
            (None, None) => write!(formatter, "up")?,
        }
        write!(
            formatter,
            ", {} shards, {} logs, {} of WAL, {} of free disk",
            status.shard_count,
            status.database_count,
            HumanBytes(status.wal_bytes),
            HumanBytes(status.free_disk_bytes)
        )?;
        if status.damage_count > 0 {
            write!(formatter, ", damage detected {} times", status.damage_count)?;
        }
        let expiry = UNIX_EPOCH.checked_add(Duration::from_secs(status.certificate_expiry_s));
        if let Some(warning) = expiry.and_then(format_expiry_warning) {
            write!(formatter, ", {warning}")?;
        }
        Ok(())
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} shards: {} under-replicated, {} unavailable",
            self.shard_count, self.under_replicated_shards, self.unavailable_shards
        )?;
        self.cluster_id.iter().try_for_each(|id| write!(formatter, "cluster {id}, "))?;
        write!(formatter, "map version {}", self.map_version)?;
        if let Some(leader) = &self.controller {
            let voters = format_nodes(&leader.voters);
            write!(formatter, "; the controller runs on {voters}, and node {} leads", leader.id)?;
        }
        writeln!(formatter)?;
        for reason in self.list_block_reasons() {
            writeln!(formatter, "controller: {reason}")?;
        }
        for ShardChange { shard, leaving, joining, .. } in &self.changes {
            writeln!(formatter, "shard {shard}: node {joining} is replacing node {leaving}")?;
        }
        self.nodes.iter().try_for_each(|node| writeln!(formatter, "{node}"))?;
        self.waiting_shards.iter().try_for_each(|group| writeln!(formatter, "{group}"))?;
        self.next_step.iter().try_for_each(|step| writeln!(formatter, "to end the wait: {step}"))
    }
}
