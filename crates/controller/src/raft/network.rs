//! `openraft`'s messages, in both directions.
//!
//! `openraft` leaves timeouts to the network. Every call has that of [`Peers::call`], because the
//! one in `RPCOption` is a fraction of a heartbeat and would not cover a handshake and an fsync.

use std::sync::Arc;

use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use pagegate_protocol::{NodeId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::state::Machine;
use super::storage::Storage;
use super::{Raft, RaftMessage, Types, Vote};
use crate::message::Message;
use crate::peers::Peers;

/// Returns the encoded response to `message`.
pub async fn handle_message(raft: &Raft, message: RaftMessage) -> Result<Vec<u8>, String> {
    fn encode(result: Result<impl Serialize, impl ToString>) -> Result<Vec<u8>, String> {
        result.map(|response| codec::encode(&response)).map_err(|error| error.to_string())
    }
    match message {
        RaftMessage::Append(request) => {
            let result = raft.append_entries(request).await;
            encode(result.map(|response| response.map_err(StreamAppendError::from)))
        }
        RaftMessage::Vote(request) => encode(raft.vote(request).await),
        RaftMessage::PreVote(request) => encode(raft.pre_vote(request).await),
        RaftMessage::Snapshot(vote, machine) => {
            let meta = machine.meta.clone();
            let snapshot = SnapshotOf::<Types, Machine> { meta, snapshot: machine };
            encode(raft.install_full_snapshot(vote, snapshot).await)
        }
        RaftMessage::TransferLeader(request) => encode(raft.handle_transfer_leader(request).await),
    }
}

#[derive(Clone)]
pub struct Network {
    pub own_id: NodeId,
    pub peers: Arc<Peers>,
    pub storage: Storage,
}

pub struct Client {
    network: Network,
    target: NodeId,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, _node: &EmptyNode) -> Client {
        Client { network: self.clone(), target }
    }
}

impl Client {
    async fn call<T: DeserializeOwned>(
        &self,
        message: RaftMessage,
    ) -> Result<T, Unreachable<Types>> {
        let Network { own_id, peers, storage } = &self.network;
        let state = storage.expect_state();
        // `openraft` lets a voter campaign while its removal is not committed. A recovering member
        // would not ask that candidate for its state, and could forget a vote for it.
        if matches!(message, RaftMessage::Vote(_) | RaftMessage::PreVote(_))
            && !state.get_effective_membership().voter_ids().any(|id| id == *own_id)
        {
            return Err(Unreachable::from_string("a removed voter does not campaign"));
        }
        peers.add_addresses(&state.machine.map);
        peers.call(self.target, &Message::Raft(message)).await.map_err(Unreachable::from_string)
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Machine;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let response: Result<_, StreamAppendError<Types>> =
            self.call(RaftMessage::Append(request)).await?;
        Ok(response.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftMessage::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftMessage::PreVote(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Machine>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            result = self.call(RaftMessage::Snapshot(vote, snapshot.snapshot)) => Ok(result?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftMessage::TransferLeader(request)).await?)
    }
}
