//! Lets a session count a quorum of any one configuration epoch that its host knows.
//!
//! A node can give a map to a host and fail before its peers have it. The peers then vote in an
//! earlier epoch until a controller reaches them. Their quorum is as safe as it is for a host that
//! never received the map, so a session that is stalled moves to their epoch. They send their
//! configuration, since the host may never have had it.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, DatabaseId, NodeId, SessionId, ShardConfig, ShardId};

use super::map_refresh::STALL_INTERVAL;
use super::route::Route;
use super::{Client, ClientOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// The configurations that are kept for each shard: those of one replacement.
const KEPT_CONFIG_COUNT: usize = 3;

/// The configurations that preceded those of a map, in the order in which they were last recorded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EarlierConfigs(BTreeMap<ShardId, Vec<ShardConfig>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct EarlierEpochs {
    pub configs: EarlierConfigs,
    /// The recent votes in a known epoch other than their session's, with that epoch and their time.
    votes: BTreeMap<(SessionId, NodeId), (u32, Duration)>,
    /// The sessions that have changed their epoch here within `STALL_INTERVAL`.
    move_times: BTreeMap<SessionId, Duration>,
}

impl EarlierConfigs {
    pub fn record_configs(&mut self, previous: &ClusterMap, next: &ClusterMap) {
        for (shard, config) in previous.iter_shards().zip(&previous.shards) {
            self.record_config(next, shard, *config);
        }
    }

    /// Keeps `config` if it precedes that of `shard` in `map`. The votes of an earlier history, which
    /// an operator has given up, must never count.
    pub fn record_config(&mut self, map: &ClusterMap, shard: ShardId, config: ShardConfig) {
        let Some(current) = map.shards.get(shard.0 as usize) else { return };
        if (1..current.epoch).contains(&config.epoch) {
            let configs = self.0.entry(shard).or_default();
            configs.retain(|it| it.epoch != config.epoch);
            configs.push(config);
            configs.retain(|it| it.history == current.history);
            configs.drain(..configs.len().saturating_sub(KEPT_CONFIG_COUNT));
        }
    }

    pub fn get_configs(&self, shard: ShardId) -> &[ShardConfig] {
        self.0.get(&shard).map_or(&[], Vec::as_slice)
    }
}

impl EarlierEpochs {
    pub fn remove_expired(&mut self, now: Duration) {
        self.votes.retain(|_, (_, time)| now < *time + STALL_INTERVAL);
        self.move_times.retain(|_, time| now < *time + STALL_INTERVAL);
    }

    /// Returns the highest epoch in which two nodes have recently sent `session` a vote.
    fn find_shared_epoch(&self, session: SessionId) -> Option<u32> {
        let votes = self.votes.range((session, NodeId(0))..=(session, NodeId(u32::MAX)));
        let epochs = votes.map(|(_, (epoch, _))| *epoch);
        epochs.clone().filter(|epoch| epochs.clone().filter(|it| it == epoch).count() >= 2).max()
    }
}

impl Client {
    /// Replaces the earlier configurations, for a client that may have skipped maps of its host.
    pub fn set_earlier_configs(&mut self, configs: EarlierConfigs) {
        self.earlier_epochs.configs = configs;
    }

    fn find_config(&self, database: DatabaseId, epoch: u32) -> Option<ShardConfig> {
        let shard = self.map.get_shard(database);
        let earlier = self.earlier_epochs.configs.get_configs(shard).iter();
        earlier.chain([self.map.get_config(shard)]).find(|config| config.epoch == epoch).copied()
    }

    /// Records that `node` voted in `epoch`, which is not that of the session's `route`. A session
    /// follows two nodes to a later epoch at once.
    pub(super) fn handle_vote_of_other_epoch(
        &mut self,
        (id, route): (SessionId, Route),
        (node, epoch): (NodeId, u32),
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let Some(config) = self.find_config(route.database, epoch) else { return };
        self.earlier_epochs.votes.insert((id, node), (epoch, now));
        if epoch > route.get_config_epoch()
            && self.earlier_epochs.find_shared_epoch(id) == Some(epoch)
        {
            self.move_session(id, Route::from_config(&config, route.database), now, output);
        }
    }

    /// Moves a stalled session to the earlier epoch of two of its nodes. If it is stalled in an
    /// earlier epoch, it returns to that of the map.
    pub(super) fn select_epoch_after_stall(
        &mut self,
        id: SessionId,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let Some(route) = self.sessions.get(&id).map(|session| session.get_route()) else { return };
        let newest = Route::new(&self.map, route.database);
        let shared_epoch = self.earlier_epochs.find_shared_epoch(id);
        let shared = shared_epoch.and_then(|epoch| self.find_config(route.database, epoch));
        let next = shared.map_or(newest, |config| Route::from_config(&config, route.database));
        if next != route
            && !self.earlier_epochs.move_times.contains_key(&id)
            && !has_bug(Bug::QuorumOfNewestEpochOnly)
        {
            count_branch("client: stalled session moved to another epoch");
            self.move_session(id, next, now, output);
        }
    }

    fn move_session(
        &mut self,
        id: SessionId,
        route: Route,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        for node in route.get_nodes() {
            self.earlier_epochs.votes.remove(&(id, *node));
        }
        self.earlier_epochs.move_times.insert(id, now);
        self.update(id, output, |session, window, output| {
            session.change_route(route, window, now, output)
        });
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::{NodeInfo, ShardHistory};

    use super::*;

    #[test]
    fn a_configuration_of_an_earlier_history_is_not_kept() {
        let describe =
            |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
        let first = ClusterMap::build((0..3).map(describe).collect(), 1).unwrap();
        let (mut configs, mut second, shard) =
            (EarlierConfigs::default(), first.clone(), ShardId(0));
        second.shards[0].epoch += 1;
        configs.record_config(&second, shard, first.shards[0]);
        assert_eq!(configs.get_configs(shard), first.shards);

        let mut third = second.clone();
        third.begin_history(shard, 2, ShardHistory { number: 1, token: 1, base_token: 0 }).unwrap();
        configs.record_configs(&second, &third);
        configs.record_config(&third, shard, first.shards[0]);
        assert_eq!(configs.get_configs(shard), []);
    }
}
