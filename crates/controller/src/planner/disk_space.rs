//! Tracks the nodes whose disks have no space for the shards that they are joining.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::NodeId;
use pagegate_protocol::admin::{NodeStatus, ShardCondition};

/// A full node receives no shard for this many times the timeout. Only a copy shows whether it has
/// space again, because the leader knows neither a shard's size nor a node's reserve.
const BACKOFF_FACTOR: u32 = 10;

#[derive(Clone, Debug, Default)]
struct History {
    /// How long a copy has waited for space. A checkpoint or a merge may still free some.
    wait: Duration,
    backoff: Duration,
}

#[derive(Clone, Debug)]
pub struct DiskSpace {
    timeout: Duration,
    histories: BTreeMap<NodeId, History>,
}

impl DiskSpace {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, histories: BTreeMap::new() }
    }

    /// Accounts for `elapsed`, during which each of `statuses` held.
    pub fn advance_time(&mut self, statuses: &BTreeMap<NodeId, NodeStatus>, elapsed: Duration) {
        for (id, status) in statuses {
            let history = self.histories.entry(*id).or_default();
            let is_waiting =
                status.incomplete_shards.iter().any(|it| it.1 == ShardCondition::LacksSpace);
            history.wait = if is_waiting { history.wait + elapsed } else { Duration::ZERO };
            history.backoff = match history.wait >= self.timeout {
                true => self.timeout.saturating_mul(BACKOFF_FACTOR),
                false => history.backoff.saturating_sub(elapsed),
            };
        }
    }

    /// Returns whether node `id` must give up its copies, and start none.
    pub fn is_full(&self, id: NodeId) -> bool {
        self.histories.get(&id).is_some_and(|history| !history.backoff.is_zero())
    }
}
