//! Carries the controller's messages over connections that carry nothing else.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use futures_util::future::BoxFuture;
use pagegate_protocol::{NodeId, NodeInfo, Reply, Request, codec};
use pagegate_transport::{ConnectError, Connector, RpcClient};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::message::{Message, OperatorRequest, Refusal};

const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 4;

/// Why a call returned no response.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no reply within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// Sends `request` to `node` on a new connection. `T` is the request's response type.
pub async fn call_controller<T: DeserializeOwned>(
    connector: &Connector,
    node: &NodeInfo,
    request: OperatorRequest,
    timeout: Duration,
) -> Result<T, CallError> {
    connector.resolve_node(node).await?;
    let call = async {
        let mut client = RpcClient::connect(connector, node).await?;
        decode_response(&exchange_on_client(&mut client, &Message::Operator(request)).await?)
    };
    tokio::time::timeout(timeout, call).await.unwrap_or(Err(CallError::Timeout(timeout)))
}

/// Decodes the payload of a `Reply::Controller`.
pub(crate) fn decode_response<T: DeserializeOwned>(mut payload: &[u8]) -> Result<T, CallError> {
    let result: Result<Vec<u8>, Refusal> =
        codec::decode_next(&mut payload).map_err(io::Error::other)?;
    Ok(codec::decode_next(&mut &result?[..]).map_err(io::Error::other)?)
}

/// A connection has one call in flight and is closed if that fails, so tokens need not differ.
async fn exchange_on_client(client: &mut RpcClient, message: &Message) -> io::Result<Vec<u8>> {
    client.send(&Request::Controller { token: 1, payload: codec::encode(message).into() }).await?;
    loop {
        if let Reply::Controller { payload, .. } = client.receive().await? {
            return Ok(payload.into());
        }
    }
}

/// The network between controllers. The simulation replaces it.
pub(crate) trait Transport: Send + Sync {
    /// Returns the payload of `peer`'s reply. The caller applies the timeout.
    fn exchange_message<'a>(
        &'a self,
        peer: &'a NodeInfo,
        message: &'a Message,
    ) -> BoxFuture<'a, Result<Vec<u8>, CallError>>;

    /// Closes the unused connections to `peer`, or to all peers.
    fn close_idle_connections(&self, peer: Option<NodeId>);
}

pub(crate) struct ConnectionPool {
    connector: Connector,
    idle_clients: Mutex<HashMap<NodeId, Vec<RpcClient>>>,
}

impl ConnectionPool {
    pub fn new(connector: Connector) -> Self {
        Self { connector, idle_clients: Mutex::default() }
    }
}

impl Transport for ConnectionPool {
    fn exchange_message<'a>(
        &'a self,
        peer: &'a NodeInfo,
        message: &'a Message,
    ) -> BoxFuture<'a, Result<Vec<u8>, CallError>> {
        Box::pin(async move {
            loop {
                let idle_client = self.idle_clients.lock().get_mut(&peer.id).and_then(Vec::pop);
                let was_idle = idle_client.is_some();
                let mut client = match idle_client {
                    Some(client) => client,
                    None => RpcClient::connect(&self.connector, peer).await?,
                };
                match exchange_on_client(&mut client, message).await {
                    Ok(payload) => {
                        let mut idle_clients = self.idle_clients.lock();
                        let clients = idle_clients.entry(peer.id).or_default();
                        clients.truncate(MAX_IDLE_CONNECTIONS_PER_PEER - 1);
                        clients.push(client);
                        return Ok(payload);
                    }
                    // The peer may have restarted since. Every message can be repeated.
                    Err(_) if was_idle => {}
                    Err(error) => return Err(error.into()),
                }
            }
        })
    }

    fn close_idle_connections(&self, peer: Option<NodeId>) {
        self.idle_clients.lock().retain(|id, _| peer.is_some_and(|peer| peer != *id));
    }
}
