//! Stands in for `cluster accept-loss`, with the production steps and without its network.

use std::collections::BTreeSet;
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{ClusterMap, NodeId, Request, Role, ShardHistory, ShardId, StoredShard};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ConnectionId;

use crate::Simulation;

/// The network discards the replies on this connection.
pub(crate) const OPERATOR_CONNECTION: ConnectionId = ConnectionId(u64::MAX);
const FSYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// A history whose token every node of `shard` has stored in `epoch`.
#[derive(Clone, Copy, Debug)]
pub struct PreparedHistory {
    shard: ShardId,
    epoch: u32,
    history: ShardHistory,
}

impl Simulation {
    /// Accepts the loss of the shards that wait for an operator, and whose nodes all answer.
    pub fn accept_loss(&mut self) {
        for prepared in self.prepare_histories() {
            self.commit_history(prepared);
        }
    }

    /// Takes the first step of [`Self::accept_loss`].
    pub fn prepare_histories(&mut self) -> Vec<PreparedHistory> {
        let statuses = (0..self.nodes.len()).filter_map(|node| self.get_status(node));
        let conditions = statuses.flat_map(|status| status.incomplete_shards);
        let waiting = conditions
            .filter(|(_, condition)| matches!(condition, ShardCondition::WaitingForOperator(_)));
        let shards: BTreeSet<_> = waiting.map(|(shard, _)| shard).collect();
        let prepare_history = |shard| {
            let config = *self.map.get_config(shard);
            let token = ShardHistory::build_token(self.random.u64(..));
            let store_token = |node| Some((node, self.store_token(node, shard, token)?));
            let replicas = config.iter_nodes().map(store_token).collect::<Option<Vec<_>>>()?;
            let history = ShardHistory::build_next(&config, token, &replicas)?;
            Some(PreparedHistory { shard, epoch: config.epoch, history })
        };
        shards.into_iter().filter_map(prepare_history).collect()
    }

    /// Returns the answer of node `id`, once it has fsynced `token`.
    fn store_token(&mut self, id: NodeId, shard: ShardId, token: u64) -> Option<StoredShard> {
        let (node, config_epoch) = (id.0 as usize, self.map.get_config(shard).epoch);
        let start_count = self.nodes[node].start_count;
        let stored = self.update_node(node, |core, now| {
            let request = Request::PrepareHistory { shard, config_epoch, token };
            core.handle_request(OPERATOR_CONNECTION, Role::Admin, request, now);
            let replica = core.get_replica();
            let (_, record) = replica.iter_shard_records().find(|(id, _)| *id == shard)?;
            let (_, stored) = replica.iter_stored_shards().find(|(id, _)| *id == shard)?;
            let has_token = record.pending_histories.iter().any(|it| it.token == token);
            has_token.then_some(StoredShard { state: record.get_state(), ..stored })
        })??;
        // The group in progress may precede the token, which the next one then has.
        let mut remaining_count = 2;
        let mut durable_lsn = self.update_node(node, |core, _| core.get_durable_lsn())?;
        let is_synced = self.run_until(FSYNC_TIMEOUT, |simulation| {
            let lsn = simulation.update_node(node, |core, _| core.get_durable_lsn());
            remaining_count -= i32::from(lsn.is_some_and(|lsn| lsn > durable_lsn));
            durable_lsn = lsn.unwrap_or(durable_lsn);
            remaining_count <= 0 || simulation.is_wal_idle(node)
        });
        let is_same_process =
            self.nodes[node].is_running() && self.nodes[node].start_count == start_count;
        (is_synced && is_same_process).then_some(stored)
    }

    /// Takes the second step, unless the shard has left its epoch. It first stops every host.
    pub fn commit_history(&mut self, PreparedHistory { shard, epoch, history }: PreparedHistory) {
        let mut map = ClusterMap::clone(&self.map);
        if map.begin_history(shard, epoch, history).is_err() {
            return;
        }
        count_branch("operator: loss accepted");
        self.write_trace(format_args!("the operator accepts the loss of shard {shard}"));
        (0..self.hosts.len()).for_each(|host| self.crash_host(host));
        self.discard_frames_in_flight();
        let oracles = self.oracles.iter_mut().filter(|oracle| map.get_shard(oracle.id) == shard);
        oracles.for_each(|oracle| oracle.accept_loss());
        self.commit_map(map);
        self.publish_map(&Vec::from_iter(0..self.nodes.len()));
    }
}
