//! Requests that belong to no generation.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pagegate_protocol::{NodeId, Reply, Request};
use pagegate_replication::client::StopReason;
use tokio::sync::mpsc;

use super::command::RoutedReply;
use super::{Command, FlusherThread};
use crate::error::Error;

impl FlusherThread {
    /// Starts an exchange of requests and replies that belong to no generation.
    pub fn start_exchange(self: &Arc<Self>) -> Exchange {
        let token = self.last_token.fetch_add(1, Relaxed) + 1;
        let (sender, replies) = mpsc::unbounded_channel();
        self.submit(Command::Route { token, sender: Some(sender) });
        Exchange { flusher: self.clone(), token, replies }
    }
}

/// Requests that share one token, and their replies.
pub(crate) struct Exchange {
    flusher: Arc<FlusherThread>,
    pub token: u64,
    replies: mpsc::UnboundedReceiver<RoutedReply>,
}

impl Exchange {
    /// Sends `request`, which may be lost.
    pub fn send(&self, node: NodeId, request: Request) {
        self.flusher.submit(Command::Send { node, request: Box::new(request) });
    }

    /// As [`Self::send`], for a request that `node` has not answered. It is dropped while the earlier
    /// copies may still be waiting there.
    pub fn repeat(&self, node: NodeId, request: Request) {
        self.flusher.submit(Command::Repeat { node, request: Box::new(request) });
    }

    /// As [`Self::send`], after the durable records that wait for `node` because it is slow.
    pub fn send_after_records(&self, node: NodeId, request: Request) {
        self.flusher.submit(Command::SendAfterRecords { node, request: Box::new(request) });
    }

    pub async fn receive(&mut self) -> Result<(NodeId, Reply), Error> {
        self.replies.recv().await.ok_or(Error::Stopped(StopReason::FlusherFailed))?
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.flusher.submit(Command::Route { token: self.token, sender: None });
    }
}
