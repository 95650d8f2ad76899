//! Requests and replies, one at a time, for everything off the commit path.

use std::io::{self, ErrorKind};

use bytes::{Buf, Bytes};
use pagegate_protocol::admin::{AdminReply, AdminRequest};
use pagegate_protocol::{ClusterId, NodeInfo, Reply, Request, WireVersion};

use crate::{ConnectError, Connector, FrameReader, FrameWriter};

/// A connection to one node. Only `connect` has a timeout; the caller bounds the other calls.
pub struct RpcClient {
    reader: FrameReader,
    writer: FrameWriter,
    version: WireVersion,
    peer_cluster_id: Option<ClusterId>,
    /// The undecoded remainder of the current frame.
    frame: Bytes,
    last_admin_token: u64,
}

impl RpcClient {
    pub async fn connect(connector: &Connector, node: &NodeInfo) -> Result<Self, ConnectError> {
        let connection = connector.connect(node).await?;
        let (version, peer_cluster_id) =
            (connection.get_version(), connection.get_peer_cluster_id());
        let (reader, writer) = connection.into_split();
        Ok(Self {
            reader,
            writer,
            version,
            peer_cluster_id,
            frame: Bytes::new(),
            last_admin_token: 0,
        })
    }

    /// Returns the cluster id that the node had at the handshake.
    pub fn get_peer_cluster_id(&self) -> Option<ClusterId> {
        self.peer_cluster_id
    }

    pub async fn send(&mut self, request: &Request) -> io::Result<()> {
        let mut frame = Vec::new();
        self.version.encode_request(request, &mut frame);
        self.writer.write_frame(&frame).await
    }

    /// Returns the next reply. A closed connection is an error. Cancel-safe.
    pub async fn receive(&mut self) -> io::Result<Reply> {
        while self.frame.is_empty() {
            self.frame = self.reader.expect_frame().await?;
        }
        let mut remainder = &self.frame[..];
        let reply = self
            .version
            .decode_reply(&mut remainder)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        self.frame.advance(self.frame.len() - remainder.len());
        Ok(reply)
    }

    /// Sends `request` and returns its reply. Replies to other requests are discarded.
    pub async fn call_admin(&mut self, request: AdminRequest) -> io::Result<AdminReply> {
        self.last_admin_token += 1;
        let expected_token = self.last_admin_token;
        self.send(&Request::Admin { token: expected_token, request }).await?;
        loop {
            match self.receive().await? {
                Reply::Admin { token, reply } if token == expected_token => return Ok(reply),
                Reply::Unavailable { token, reason, .. } if token == expected_token => {
                    return Ok(AdminReply::Refused(reason));
                }
                _ => {}
            }
        }
    }
}
