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
    /// Every node that this process has heard of. The first address of an id stays, so those of the
    /// configuration file outrank those of a map.
    addresses: Mutex<BTreeMap<NodeId, NodeInfo>>,
}

impl Peers {
    pub fn new(
        node: Arc<dyn LocalNode>,
        transport: Box<dyn Transport>,
        seeds: &[NodeInfo],
    ) -> Self {
        let addresses = Mutex::new(seeds.iter().map(|info| (info.id, info.clone())).collect());
        Self { node, transport, addresses }
    }

    pub fn add_addresses(&self, map: &ClusterMap) {
        let mut addresses = self.addresses.lock();
        for info in &map.nodes {
            addresses.entry(info.id).or_insert_with(|| info.clone());
        }
    }

    pub fn get_known_ids(&self) -> Vec<NodeId> {
        self.addresses.lock().keys().copied().collect()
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

    fn get_info(&self, peer: NodeId) -> io::Result<NodeInfo> {
        let info = self.addresses.lock().get(&peer).cloned();
        info.ok_or_else(|| io::Error::other(format!("the address of node {peer} is unknown")))
    }
}
