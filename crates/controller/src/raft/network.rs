//! Carries `openraft`'s messages in both directions, between current incarnations only.
//!
//! `openraft` leaves timeouts to the network. Every call has that of [`Peers::call`], because the
//! one in `RPCOption` is a fraction of a heartbeat and would not cover a handshake and an fsync.

use std::sync::Arc;
use std::time::Duration;

use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use pagegate_protocol::NodeId;
use tokio::sync::Notify;

use super::encoding::{RaftRequest, RaftResponse};
use super::incarnations::{Incarnation, Stamp};
use super::state::Machine;
use super::storage::Storage;
use super::{Raft, Types, Vote};
use crate::message::Message;
use crate::peers::Peers;

/// A member whose write of the state file lasts this long sends nothing. `openraft` would keep
/// sending the heartbeats of a leader that cannot apply its entries, so no other would be elected.
const HUNG_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// The response to `Message::Raft`. A refusal has a stamp too, so its receiver learns the reason.
pub type StampedResponse = (Stamp, Result<RaftResponse, String>);

/// The network of one incarnation.
#[derive(Clone)]
pub struct Network {
    pub own_id: NodeId,
    pub incarnation: Incarnation,
    pub peers: Arc<Peers>,
    pub storage: Storage,
    /// Notified when a higher incarnation of this node is known.
    pub superseded: Arc<Notify>,
}

impl Network {
    fn build_stamp(&self) -> Stamp {
        Stamp { sender: self.incarnation, known: self.storage.get_file().incarnations }
    }

    /// Stores what `stamp` knows, and fails unless both this process and `peer` are current.
    async fn check_stamp(&self, peer: NodeId, stamp: &Stamp) -> Result<(), String> {
        self.storage.merge_incarnations(&stamp.known).await.map_err(|error| error.to_string())?;
        let own = self.build_stamp();
        if !own.is_current(self.own_id, &own.known) {
            self.superseded.notify_one();
            return Err(format!("node {} has a later process", self.own_id));
        }
        let is_current = stamp.is_current(peer, &own.known);
        is_current.then_some(()).ok_or_else(|| format!("node {peer} has a later process"))
    }

    pub async fn handle_request(
        &self,
        raft: &Raft,
        (peer, stamp): (NodeId, &Stamp),
        request: RaftRequest,
    ) -> StampedResponse {
        let handle = async {
            self.check_stamp(peer, stamp).await?;
            dispatch_request(raft, request).await.map_err(|error| error.to_string())
        };
        let response = handle.await;
        // A later process of `peer` may have read this node's state before the request changed it.
        // A stamp that is built afterwards names that process, so `peer` does not count the response.
        (self.build_stamp(), response)
    }
}

async fn dispatch_request(
    raft: &Raft,
    request: RaftRequest,
) -> Result<RaftResponse, Box<dyn std::error::Error + Send + Sync>> {
    Ok(match request {
        RaftRequest::Append { vote, previous, entries, committed } => {
            let request = AppendEntriesRequest {
                vote: vote.into(),
                prev_log_id: previous.map(Into::into),
                entries: entries.into_iter().map(Into::into).collect(),
                leader_commit: committed.map(Into::into),
            };
            match raft.append_entries(request).await?.map_err(StreamAppendError::from) {
                Ok(log_id) => RaftResponse::Appended(log_id.map(Into::into)),
                Err(StreamAppendError::Conflict(log_id)) => RaftResponse::Conflict(log_id.into()),
                Err(StreamAppendError::HigherVote(vote)) => RaftResponse::HigherVote(vote.into()),
            }
        }
        RaftRequest::Vote { is_pre_vote, vote, last_log_id, transferring_vote } => {
            let request = VoteRequest {
                vote: vote.into(),
                last_log_id: last_log_id.map(Into::into),
                leadership_transfer_from: transferring_vote.map(Into::into),
            };
            let response = match is_pre_vote {
                true => raft.pre_vote(request).await?,
                false => raft.vote(request).await?,
            };
            RaftResponse::Vote {
                vote: response.vote.into(),
                is_granted: response.vote_granted,
                last_log_id: response.last_log_id.map(Into::into),
            }
        }
        RaftRequest::Snapshot { vote, machine } => {
            let machine = Machine::from(machine);
            let snapshot =
                SnapshotOf::<Types, Machine> { meta: machine.meta.clone(), snapshot: machine };
            let response = raft.install_full_snapshot(vote.into(), snapshot).await?;
            RaftResponse::SnapshotInstalled(response.vote.into())
        }
        RaftRequest::TransferLeader { vote, successor, last_log_id } => {
            let last_log_id = last_log_id.map(Into::into);
            let request = TransferLeaderRequest::new(vote.into(), successor, last_log_id);
            raft.handle_transfer_leader(request).await??;
            RaftResponse::TransferAccepted
        }
    })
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

fn reject_response(response: RaftResponse) -> Unreachable<Types> {
    Unreachable::from_string(format!("{response:?} does not answer the request"))
}

impl Client {
    async fn call(&self, request: RaftRequest) -> Result<RaftResponse, Unreachable<Types>> {
        let Network { peers, storage, .. } = &self.network;
        if storage.get_write_duration() >= HUNG_WRITE_TIMEOUT {
            return Err(Unreachable::from_string("a write of the state file has not finished"));
        }
        peers.add_addresses(&storage.expect_state().machine.map);
        let message = Message::Raft(self.network.build_stamp(), request);
        let (stamp, response): StampedResponse =
            peers.call(self.target, &message).await.map_err(Unreachable::from_string)?;
        let checked = self.network.check_stamp(self.target, &stamp).await;
        checked.and(response).map_err(Unreachable::from_string)
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, Unreachable<Types>> {
        // `openraft` lets a voter campaign while its removal is not committed. A recovering member
        // would not ask that candidate for its state, and could forget a vote for it.
        let state = self.network.storage.expect_state();
        if !state.get_effective_membership().voter_ids().any(|id| id == self.network.own_id) {
            return Err(Unreachable::from_string("a removed voter does not campaign"));
        }
        let request = RaftRequest::Vote {
            is_pre_vote,
            vote: request.vote.into(),
            last_log_id: request.last_log_id.map(Into::into),
            transferring_vote: request.leadership_transfer_from.map(Into::into),
        };
        match self.call(request).await? {
            RaftResponse::Vote { vote, is_granted, last_log_id } => {
                Ok(VoteResponse::new(Vote::from(vote), last_log_id.map(Into::into), is_granted))
            }
            response => Err(reject_response(response)),
        }
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Machine;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let request = RaftRequest::Append {
            vote: request.vote.into(),
            previous: request.prev_log_id.map(Into::into),
            entries: request.entries.into_iter().map(Into::into).collect(),
            committed: request.leader_commit.map(Into::into),
        };
        Ok(match self.call(request).await? {
            RaftResponse::Appended(log_id) => Ok(log_id.map(Into::into)),
            RaftResponse::Conflict(log_id) => {
                Err(StreamAppendError::Conflict(log_id.into()).into())
            }
            RaftResponse::HigherVote(vote) => {
                Err(StreamAppendError::HigherVote(vote.into()).into())
            }
            response => return Err(reject_response(response).into()),
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.request_vote(request, false).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.request_vote(request, true).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Machine>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // The snapshot is the live state machine, which a later leader may have advanced since this
        // call was scheduled. Its receiver would panic.
        if snapshot.meta.last_log_id.is_some_and(|log_id| log_id.leader_id > vote.leader_id) {
            return Err(Unreachable::from_string("the snapshot is of a later leader").into());
        }
        let request =
            RaftRequest::Snapshot { vote: vote.into(), machine: snapshot.snapshot.into() };
        tokio::select! {
            result = self.call(request) => match result? {
                RaftResponse::SnapshotInstalled(vote) => Ok(SnapshotResponse { vote: vote.into() }),
                response => Err(reject_response(response).into()),
            },
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = RaftRequest::TransferLeader {
            vote: (*request.from_leader()).into(),
            successor: *request.to_node_id(),
            last_log_id: request.last_log_id().copied().map(Into::into),
        };
        match self.call(request).await? {
            RaftResponse::TransferAccepted => Ok(Ok(())),
            response => Err(reject_response(response).into()),
        }
    }
}
