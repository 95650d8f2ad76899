//! The cluster's health for a node's metrics. The leader polls the nodes once for all that ask at the
//! same time, so the polls grow with the number of nodes and not with its square.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{FutureExt, join_all};
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::health::{ClusterHealth, HealthSummary};
use pagegate_protocol::{NodeId, ShardConfig};
use pagegate_transport::request_confirmed_status;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::message::Message;
use crate::planner::POLL_INTERVAL;
use crate::{CallError, Controller};

/// How long a node may take to report its status. Prometheus gives a scrape 10 s.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for a node that the leader takes for down, which must not delay every scrape.
const SUSPECT_STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time between two polls is this for each node, and at most [`POLL_INTERVAL`].
const INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// How long the sender of a poll counts as the leader.
const LEADER_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HealthMonitor {
    leader: Mutex<Option<(Instant, NodeId)>>,
    /// The latest result, and the start of its poll. The lock admits one poll at a time.
    latest: tokio::sync::Mutex<Option<(Instant, HealthSummary)>>,
    /// Whether this node has connected to all others for lack of a leader.
    has_polled_alone: AtomicBool,
}

impl HealthMonitor {
    pub fn record_leader(&self, id: NodeId) {
        *self.leader.lock() = Some((Instant::now(), id));
    }

    fn find_leader(&self) -> Option<NodeId> {
        self.leader.lock().filter(|(time, _)| time.elapsed() < LEADER_LIFETIME).map(|(_, id)| id)
    }
}

impl Controller {
    /// Returns the result of a poll that began after this call: the leader's, or else this node's.
    pub async fn get_cluster_health(&self) -> HealthSummary {
        if !self.is_leader() {
            if let Some(leader) = self.health.find_leader()
                && let Ok(health) = self.peers.call(leader, &Message::GetHealth).await
            {
                if self.health.has_polled_alone.swap(false, Relaxed) {
                    self.peers.close_idle_connections();
                }
                return health;
            }
            self.health.has_polled_alone.store(true, Relaxed);
        }
        self.poll_cluster_health().await
    }

    pub(crate) async fn poll_cluster_health(&self) -> HealthSummary {
        let call_time = Instant::now();
        let mut latest = self.health.latest.lock().await;
        if let Some((start_time, health)) = *latest {
            if start_time >= call_time {
                return health;
            }
            let interval = INTERVAL_PER_NODE * self.node.get_map().nodes.len() as u32;
            sleep_until(start_time + interval.min(POLL_INTERVAL)).await;
        }
        let (start_time, map) = (Instant::now(), self.node.get_map());
        self.peers.add_addresses(&map);
        let ids: BTreeSet<_> = map.shards.iter().flat_map(ShardConfig::iter_nodes).collect();
        let polls = ids.into_iter().map(|id| self.fetch_status(id).map(move |it| (id, it)).boxed());
        let statuses = join_all(polls).await.into_iter().collect();
        let health = ClusterHealth::from_polls(&map, &statuses, self.setup.own_id).summarize();
        *latest = Some((start_time, health));
        health
    }

    async fn fetch_status(&self, id: NodeId) -> Result<NodeStatus, String> {
        let is_suspect = self.leader_status.lock().as_ref().is_some_and(|status| {
            status.health.iter().any(|(node, health)| *node == id && !health.is_reachable())
        });
        let duration = if is_suspect { SUSPECT_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
        let request = request_confirmed_status(move || async move {
            match id == self.setup.own_id {
                true => Ok(self.node.get_status()),
                false => self.peers.call(id, &Message::GetStatus).await,
            }
        });
        let result = timeout(duration, request).await.unwrap_or(Err(CallError::Timeout(duration)));
        result.map_err(|error| format!("node {id}: {error}"))
    }
}
