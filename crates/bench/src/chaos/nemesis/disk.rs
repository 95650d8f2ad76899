//! The schedules around a damaged disk.

use std::time::Duration;

use anyhow::{Context, Result};
use pagegate_cli::local_cluster::to_node_id;
use pagegate_protocol::admin::{Fault, Latency, ShardCondition};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, timeout_at};

use super::FaultKind::{self, *};
use super::{Nemesis, POLL_INTERVAL, Target};
use crate::chaos::damage::{copy_directory, damage_index, empty_directory, flip_bit};

const ISOLATION_TIME: Duration = Duration::from_secs(3);
/// It leaves time for a partition between the summary of a source and its first transfer.
const SLOW_SOURCE_LATENCY: Latency =
    Latency { min: Duration::from_millis(200), max: Duration::from_millis(400) };

impl Nemesis {
    /// Damages the disk of `node` while another node is partitioned, so that the most recent
    /// commits are then on a single reachable replica at most.
    pub(super) async fn damage_disk(&mut self, kind: FaultKind, node: usize) -> Result<()> {
        let node_directory = self.cluster.get_node_directory(node);
        let copy_path = self.directory.join(format!("node-{node}-copy"));
        // A new copy has the node's current incarnation, so its peers cannot detect the rollback.
        if kind == RollBackDisk && (self.random.random_bool(0.7) || !copy_path.exists()) {
            self.start_outage(Target::Node(node), false, Duration::ZERO).await?;
            copy_directory(&node_directory, &copy_path)?;
        }
        let mut nodes = self.list_nodes();
        let smaller_count = nodes.partition_point(|index| *index < node);
        nodes.rotate_left(smaller_count);
        let other = nodes[self.random.random_range(1..nodes.len())];
        let (delay, extra) = (self.draw_duration(300, 1500), self.draw_duration(0, 2000));
        if self.random.random_bool(0.6) {
            let nodes = nodes.into_iter().map(to_node_id).collect();
            let fault = Fault::Partition { hosts: true, nodes, duration: delay + extra };
            self.send_fault(Partition, Some(other), fault).await?;
        }
        self.wait_for(delay).await?;
        if self.membership.is_some() {
            let is_changing = self.wait_for_changing_node(&[node]).await?.is_some();
            self.count_fault(DamageDuringChange, is_changing);
        }
        let duration = self.draw_duration(0, 500);
        self.start_outage(Target::Node(node), true, duration).await?;
        let damage = match kind {
            WipeDisk => empty_directory(&node_directory).map(|()| Some("wiped".into())),
            DestroyNode => {
                self.destroy_node(node)?;
                empty_directory(&node_directory).map(|()| Some("destroyed".into()))
            }
            RollBackDisk => {
                copy_directory(&copy_path, &node_directory).map(|()| Some("rolled back".into()))
            }
            LoseIndexBlock => damage_index(&node_directory, &mut self.random),
            _ => flip_bit(&node_directory, &mut Xoshiro256PlusPlus::from_rng(&mut self.random)),
        };
        let damage = damage.with_context(|| format!("cannot damage {node_directory:?}"))?;
        self.count_fault(kind, damage.is_some());
        self.write_log(&format!("node {node}: {kind:?}: {damage:?}"))
    }

    /// Leaves the most recent commits only on source nodes that are cut off as soon as the wiped
    /// `node` has their summaries. An open loses them if `node` votes before it has caught up.
    pub(super) async fn wipe_with_lost_source(&mut self, node: usize) -> Result<()> {
        // A node with an outage would miss its part.
        self.wait_for_outages().await?;
        let mut sources = self.list_nodes();
        sources.retain(|index| *index != node);
        let lagging = sources.swap_remove(self.random.random_range(0..sources.len()));
        self.wait_for_summaries(lagging).await?;
        let build_partition = |hosts, nodes: &[usize]| {
            let nodes = nodes.iter().copied().map(to_node_id).collect();
            Fault::Partition { hosts, nodes, duration: ISOLATION_TIME }
        };
        self.apply_fault(lagging, build_partition(true, &self.list_nodes())).await?;
        let lag = self.draw_duration(1000, 2000);
        self.wait_for(lag).await?;

        // Hosts would resend to the lagging node the records that it missed.
        for host in 0..self.hosts.get_host_count() {
            self.start_outage(Target::Host(host), true, Duration::ZERO).await?;
        }
        self.start_outage(Target::Node(node), true, Duration::ZERO).await?;
        empty_directory(&self.cluster.get_node_directory(node))?;
        self.write_log(&format!("node {node} is wiped"))?;
        for &source in &sources {
            self.apply_fault(source, Fault::SetLatency(SLOW_SOURCE_LATENCY)).await?;
            self.apply_fault(source, build_partition(true, &[lagging])).await?;
        }
        self.apply_fault(lagging, build_partition(false, &sources)).await?;
        self.wait_for_summaries(node).await?;
        for source in sources {
            self.apply_fault(source, build_partition(true, &[lagging, node])).await?;
            self.apply_fault(source, Fault::SetLatency(self.latency)).await?;
        }
        self.wait_for(ISOLATION_TIME).await?;
        self.count_fault(WipeWithLostSource, true);
        Ok(())
    }

    /// Waits until `node` has its peers' summaries for every shard, at most for `ISOLATION_TIME`.
    async fn wait_for_summaries(&mut self, node: usize) -> Result<()> {
        let deadline = Instant::now() + ISOLATION_TIME;
        while Instant::now() < deadline {
            self.wait_for(POLL_INTERVAL).await?;
            let query = self.cluster.get_admin().get_node_status(to_node_id(node));
            if let Ok(Ok(status)) = timeout_at(deadline, query).await
                && !(status.incomplete_shards.iter())
                    .any(|(_, condition)| matches!(condition, ShardCondition::WaitingForPeers(_)))
            {
                break;
            }
        }
        Ok(())
    }
}
