//! The host's view of the cluster: the newest map that any of its flusher threads has received.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, ShardConfig, ShardId};
use pagegate_replication::client::EarlierConfigs;
use parking_lot::Mutex;
use tokio::sync::watch;

pub(crate) struct ClusterView {
    /// The nodes of the configuration file whose address no map has repeated.
    overrides: Mutex<Vec<NodeInfo>>,
    map: watch::Sender<Arc<ClusterMap>>,
    earlier_configs: Mutex<EarlierConfigs>,
    /// The nodes whose latest connection, on any flusher thread, failed or ended.
    down_ids: watch::Sender<BTreeSet<NodeId>>,
}

impl ClusterView {
    pub fn new(seed_map: ClusterMap) -> Self {
        Self {
            overrides: Mutex::new(seed_map.nodes.clone()),
            map: watch::Sender::new(Arc::new(seed_map)),
            earlier_configs: Mutex::default(),
            down_ids: watch::Sender::default(),
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    pub fn get_earlier_configs(&self) -> EarlierConfigs {
        self.earlier_configs.lock().clone()
    }

    pub fn list_earlier_configs(&self, shard: ShardId) -> Vec<ShardConfig> {
        self.earlier_configs.lock().get_configs(shard).to_vec()
    }

    pub fn record_earlier_config(&self, shard: ShardId, config: ShardConfig) {
        // The borrow keeps the map from changing to another history meanwhile.
        let map = self.map.borrow();
        self.earlier_configs.lock().record_config(&map, shard, config);
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    /// Adopts `map` if it is newer and can follow the current one. The number of shards is fixed,
    /// so that a `ShardId` is valid in every map.
    pub fn install_map(&self, map: &Arc<ClusterMap>) {
        self.map.send_if_modified(|current| {
            let is_adopted = map.version > current.version && current.check_successor(map).is_ok();
            if is_adopted {
                let version = map.version;
                crate::defer_log(move || tracing::debug!(version, "adopted a cluster map"));
                map.retain_overrides(&mut self.overrides.lock());
                self.earlier_configs.lock().record_configs(current, map);
                *current = map.clone();
            }
            is_adopted
        });
    }

    pub fn record_link(&self, id: NodeId, is_up: bool) {
        self.down_ids.send_if_modified(|ids| if is_up { ids.remove(&id) } else { ids.insert(id) });
    }

    /// Resolves once no node of `ids` is connected.
    pub async fn wait_until_down(&self, ids: &BTreeSet<NodeId>) {
        drop(self.down_ids.subscribe().wait_for(|down_ids| ids.is_subset(down_ids)).await);
    }

    /// Returns how to reach node `id`, unless it has been removed from the cluster.
    pub fn resolve_node(&self, id: NodeId) -> Option<NodeInfo> {
        let map = self.map.borrow();
        map.get_node(id)?;
        map.resolve_node(id, &self.overrides.lock()).cloned()
    }
}
