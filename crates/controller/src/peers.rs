//! Calls to the controllers of other nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{ClusterMap, NodeId, NodeInfo};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::connections::{Transport, decode_response};
use crate::message::Message;
use crate::{CallError, LocalNode};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Peers {
    node: Arc<dyn LocalNode>,
    transport: Box<dyn Transport>,
    addresses: Mutex<Addresses>,
}

struct Addresses {
    /// The entries of the configuration file that no map has repeated. They outrank `known`.
    overrides: Vec<NodeInfo>,
    /// Every node that this process has heard of, with the version of the newest map that lists it.
    known: BTreeMap<NodeId, (u64, NodeInfo)>,
}

impl Peers {
    pub fn new(
        node: Arc<dyn LocalNode>,
        transport: Box<dyn Transport>,
        seeds: &[NodeInfo],
    ) -> Self {
        let known = seeds.iter().map(|info| (info.id, (0, info.clone()))).collect();
        let addresses = Mutex::new(Addresses { overrides: seeds.to_vec(), known });
        Self { node, transport, addresses }
    }

    pub fn add_addresses(&self, map: &ClusterMap) {
        let mut addresses = self.addresses.lock();
        map.retain_overrides(&mut addresses.overrides);
        for info in &map.nodes {
            if addresses.known.get(&info.id).is_none_or(|(version, _)| *version <= map.version) {
                addresses.known.insert(info.id, (map.version, info.clone()));
            }
        }
    }

    pub fn get_known_ids(&self) -> Vec<NodeId> {
        self.addresses.lock().known.keys().copied().collect()
    }

    pub fn close_idle_connections(&self) {
        self.transport.close_idle_connections(None);
    }

    pub fn close_idle_connections_to(&self, peer: NodeId) {
        self.transport.close_idle_connections(Some(peer));
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        message: &Message,
    ) -> Result<T, CallError> {
        if self.node.is_partitioned(peer) {
            return Err(io::Error::other("an injected partition is active").into());
        }
        let info = self.get_info(peer)?;
        let exchange = self.transport.exchange_message(&info, message);
        let Ok(result) = tokio::time::timeout(CALL_TIMEOUT, exchange).await else {
            self.close_idle_connections_to(peer);
            return Err(CallError::Timeout(CALL_TIMEOUT));
        };
        decode_response(&result?)
    }

    pub fn get_info(&self, peer: NodeId) -> io::Result<NodeInfo> {
        let Addresses { overrides, known } = &*self.addresses.lock();
        let info = overrides.iter().find(|info| info.id == peer);
        let info = info.or_else(|| Some(&known.get(&peer)?.1)).cloned();
        info.ok_or_else(|| io::Error::other(format!("the address of node {peer} is unknown")))
    }
}
