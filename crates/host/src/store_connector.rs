//! How a host reaches its nodes.

use std::io;
use std::sync::Arc;

use pagegate_protocol::{NodeInfo, Reply, Request, codec};
use pagegate_transport::{ConnectError, Connector, Link, LinkEvent, RpcClient};
use tokio::sync::mpsc;

use crate::error::Error;
use crate::memory_store::MemoryStore;

#[derive(Clone)]
pub(crate) enum StoreConnector {
    Network(Connector),
    Memory(Arc<MemoryStore>),
}

/// As [`RpcClient`].
pub(crate) enum StoreConnection {
    Network(Box<RpcClient>),
    Memory(Link, mpsc::UnboundedReceiver<Reply>),
}

impl StoreConnector {
    /// As [`Link::spawn`].
    pub fn spawn_link(
        &self,
        node: NodeInfo,
        queue_limit_bytes: usize,
        handle_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Link {
        match self {
            Self::Network(connector) => {
                Link::spawn(connector.clone(), node, queue_limit_bytes, handle_event)
            }
            Self::Memory(store) => store.spawn_link(node.id, queue_limit_bytes, handle_event),
        }
    }

    /// Fails if the credential is read-only. The nodes would close the connection.
    pub fn check_write_permission(&self) -> Result<(), Error> {
        let Self::Network(connector) = self else { return Ok(()) };
        match connector.get_identity().as_host().filter(|host| host.is_read_only) {
            Some(host) => Err(Error::PermissionDenied(format!(
                "credential {:?} is read-only, and the call would fence or change a database",
                host.id.as_str()
            ))),
            None => Ok(()),
        }
    }

    pub async fn connect(&self, node: &NodeInfo) -> Result<StoreConnection, ConnectError> {
        Ok(match self {
            Self::Network(connector) => {
                StoreConnection::Network(Box::new(RpcClient::connect(connector, node).await?))
            }
            Self::Memory(store) => {
                let (sender, replies) = mpsc::unbounded_channel();
                let link = store.spawn_link(node.id, usize::MAX / 2, move |event| {
                    let LinkEvent::Frame(frame) = event else { return };
                    codec::decode_all(&frame).flatten().for_each(|reply| drop(sender.send(reply)));
                });
                StoreConnection::Memory(link, replies)
            }
        })
    }
}

impl StoreConnection {
    pub async fn send(&mut self, request: &Request) -> io::Result<()> {
        match self {
            Self::Network(client) => client.send(request).await?,
            Self::Memory(link, _) => {
                assert!(link.send(&codec::encode(request)), "the link is closed")
            }
        }
        Ok(())
    }

    pub async fn receive(&mut self) -> io::Result<Reply> {
        match self {
            Self::Network(client) => client.receive().await,
            Self::Memory(_, replies) => {
                replies.recv().await.ok_or(io::ErrorKind::BrokenPipe.into())
            }
        }
    }
}
