//! The controller of one node: its life cycle, and the requests that it answers.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::access::AccessTable;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, Role, codec};
use pagegate_transport::Connector;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use crate::connections::{ConnectionPool, Transport};
use crate::health::HealthMonitor;
use crate::member_recovery::{Recovered, Recovery};
use crate::message::{
    ControllerStatus, LeaderStatus, MapUpdate, Message, OperatorRequest, Phase, Refusal,
};
use crate::peers::Peers;
use crate::processes::Processes;
use crate::raft::file::{FormatError, StateFile};
use crate::raft::incarnations::{Incarnation, Incarnations};
use crate::raft::network::Network;
use crate::raft::storage::Storage;
use crate::raft::{Raft, build_config};
use crate::{ControllerOptions, LocalNode, leader, operator};

const RESTART_INTERVAL: Duration = Duration::from_secs(2);

/// The state of a new group, and the sender of the result of writing it.
type Reset = (Recovered, oneshot::Sender<Result<(), String>>);

/// What a node's controller knows before it reaches another.
#[derive(Clone, Debug)]
pub struct ControllerSetup {
    pub own_id: NodeId,
    /// Random at each start of the process.
    pub process_nonce: u64,
    pub options: ControllerOptions,
    /// The map of the configuration file: the one from which the cluster was created, or a list of
    /// seeds. It supplies addresses, and tells a node without a state whether it may be a voter.
    pub configured_map: Arc<ClusterMap>,
}

pub struct Controller {
    pub(crate) setup: ControllerSetup,
    pub(crate) node: Arc<dyn LocalNode>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) storage: Storage,
    pub(crate) leader_status: Mutex<Option<LeaderStatus>>,
    pub(crate) health: HealthMonitor,
    /// Queues an operator's change behind the planner's, which would otherwise keep replacing it.
    pub(crate) proposal_lock: tokio::sync::Mutex<()>,
    pub(crate) phase: Mutex<Phase>,
    pub(crate) recovery: Recovery,
    /// Present only after recovery, so no Raft message is answered before it.
    raft: Mutex<Option<(Raft, Network)>>,
    processes: Processes,
    activation: Notify,
    /// A second reset must see the result of the first.
    reset_sender: tokio::sync::Mutex<mpsc::Sender<Reset>>,
    reset_receiver: Mutex<Option<mpsc::Receiver<Reset>>>,
}

impl Controller {
    /// `state_file` holds the bytes of the last [`LocalNode::write_state_file`], if any. Performs no
    /// I/O. Fails only for a file of a later format version; peers replace a damaged one.
    pub fn new(
        setup: ControllerSetup,
        node: Arc<dyn LocalNode>,
        connector: Connector,
        state_file: Option<&[u8]>,
    ) -> Result<Self, FormatError> {
        Self::with_transport(setup, node, Box::new(ConnectionPool::new(connector)), state_file)
    }

    pub(crate) fn with_transport(
        setup: ControllerSetup,
        node: Arc<dyn LocalNode>,
        transport: Box<dyn Transport>,
        state_file: Option<&[u8]>,
    ) -> Result<Self, FormatError> {
        let file = match state_file.map(StateFile::decode).transpose() {
            Err(error @ FormatError::Damaged) => {
                tracing::warn!(%error, "the state will be copied from the other voters");
                None
            }
            result => result?,
        };
        let cluster_id = node.get_map().cluster_id;
        // An upgrade or a restore leaves the state of the previous group on the nodes that do not vote.
        let file =
            file.filter(|file| file.state.iter().all(|it| it.machine.map.cluster_id == cluster_id));
        let (reset_sender, reset_receiver) = mpsc::channel(1);
        Ok(Self {
            peers: Arc::new(Peers::new(node.clone(), transport, &setup.configured_map.nodes)),
            setup,
            storage: Storage::new(node.clone(), file.unwrap_or_default()),
            node,
            leader_status: Mutex::default(),
            health: HealthMonitor::default(),
            proposal_lock: tokio::sync::Mutex::default(),
            phase: Mutex::new(Phase::Inactive),
            recovery: Recovery::default(),
            raft: Mutex::default(),
            processes: Processes::default(),
            activation: Notify::new(),
            reset_sender: tokio::sync::Mutex::new(reset_sender),
            reset_receiver: Mutex::new(Some(reset_receiver)),
        })
    }

    /// Runs until `shutdown` resolves. Call it once.
    pub async fn run(&self, shutdown: impl Future<Output = ()>) {
        let mut resets = self.reset_receiver.lock().take().expect("`run` is called once");
        let mut shutdown = std::pin::pin!(shutdown);
        let mut incarnation = None;
        loop {
            let reset = tokio::select! {
                () = &mut shutdown => None,
                reset = resets.recv() => reset,
                () = self.recover_and_run_raft(&mut incarnation) => None,
            };
            self.stop_raft().await;
            let Some((recovered, result_sender)) = reset else { return };
            let result = self.store_state(recovered).await;
            incarnation = result.clone().ok().or(incarnation);
            let _ = result_sender.send(result.map(drop));
        }
    }

    /// Lets a recovery that is in progress finish with a majority of the voters, itself included.
    pub fn declare_intact(&self) {
        if matches!(*self.phase.lock(), Phase::Recovering(_)) {
            self.recovery.declare_intact();
        }
    }

    /// Replaces the state file with the state in memory, which ends any damage to the file.
    pub async fn rewrite_state_file(&self) -> std::io::Result<()> {
        self.storage.rewrite_file().await
    }

    /// Returns whether this node leads the controller, and a quorum has recently confirmed that.
    pub fn is_leader(&self) -> bool {
        self.leader_status.lock().is_some()
    }

    /// Waits for the current change of the map, and delays the next until the result is dropped.
    pub async fn suspend_changes(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.proposal_lock.lock().await
    }

    /// Returns whether a second process of any node has recently tried to start.
    pub fn has_refused_process(&self) -> bool {
        !self.processes.list_duplicated_ids().is_empty()
    }

    /// Returns whether `nonce` is that of the process which answers at the address of node `id`.
    pub async fn is_process_at_address(&self, id: NodeId, nonce: u64) -> bool {
        self.peers.add_addresses(&self.node.get_map());
        self.processes.is_at_address(&self.peers, id, nonce).await
    }

    /// Recovers once the node is needed, and then keeps Raft running. `incarnation` is that of the
    /// last recovery, while it is current. It never returns.
    async fn recover_and_run_raft(&self, incarnation: &mut Option<Incarnation>) {
        if incarnation.is_none() && !self.expects_membership() {
            self.activation.notified().await;
        }
        loop {
            let result = match *incarnation {
                Some(current) => self.run_raft(current).await.map(|()| None),
                None => self.store_state(self.wait_for_merged_state().await).await.map(Some),
            };
            self.stop_raft().await;
            match result {
                Ok(next) => *incarnation = next,
                // The state in memory outlives a failed write, so a restart of Raft forgets nothing.
                Err(error) => {
                    tracing::warn!(error, "the controller restarts");
                    *self.phase.lock() = Phase::Failed(error);
                    sleep(RESTART_INTERVAL).await;
                }
            }
        }
    }

    /// Writes `recovered`, gives its committed map to the node, and returns its own incarnation.
    async fn store_state(&self, recovered: Recovered) -> Result<Incarnation, String> {
        let Recovered { state, incarnations } = recovered;
        let (map, incarnation) = (state.machine.map.clone(), incarnations.get(self.setup.own_id));
        let result = self.storage.replace_state(state, incarnations).await;
        result.map_err(|error| format!("cannot write its state: {error}"))?;
        self.node.install_map(map);
        self.peers.close_idle_connections();
        Ok(incarnation)
    }

    /// Returns `Ok` when a later process of this node is known, and otherwise why Raft stopped.
    async fn run_raft(&self, incarnation: Incarnation) -> Result<(), String> {
        let (own_id, peers, storage) = (self.setup.own_id, self.peers.clone(), &self.storage);
        let superseded = Arc::new(Notify::new());
        let network = Network { own_id, incarnation, peers, storage: storage.clone(), superseded };
        let raft =
            Raft::new(own_id, build_config(), network.clone(), storage.clone(), storage.clone());
        let raft = raft.await.map_err(|error| error.to_string())?;
        *self.raft.lock() = Some((raft.clone(), network.clone()));
        *self.phase.lock() = Phase::Active;
        tokio::select! {
            error = leader::lead_when_elected(self, &raft) => Err(error),
            () = network.superseded.notified() => {
                tracing::warn!("another process has started as this node; the controller recovers");
                Ok(())
            }
        }
    }

    async fn stop_raft(&self) {
        *self.leader_status.lock() = None;
        let raft = self.raft.lock().take();
        if let Some((raft, _)) = raft {
            // It reports only why it had already stopped.
            let _ = raft.shutdown().await;
        }
    }

    pub(crate) fn get_raft(&self) -> Result<(Raft, Network), Refusal> {
        let own_id = self.setup.own_id;
        let reason = || format!("node {own_id} does not take part in the controller yet");
        self.raft.lock().clone().ok_or_else(|| Refusal::Unavailable(reason()))
    }

    /// Answers the payload of a `Request::Controller` with that of a `Reply::Controller`.
    pub async fn handle_request(&self, role: Role, mut payload: &[u8]) -> Vec<u8> {
        let result = match (codec::decode_next::<Message>(&mut payload), role) {
            (Ok(Message::Operator(request)), _) if request.is_permitted(role) => {
                self.handle_operator_request(role, request).await
            }
            (Ok(message), Role::Node(peer)) => self.handle_message(peer, message).await,
            (Ok(_), _) => Err(Refusal::from_credential()),
            (Err(error), _) => Err(Refusal::Invalid(error.to_string())),
        };
        codec::encode(&result)
    }

    async fn handle_operator_request(
        &self,
        role: Role,
        request: OperatorRequest,
    ) -> Result<Vec<u8>, Refusal> {
        match request {
            OperatorRequest::GetStatus => Ok(codec::encode(&ControllerStatus {
                map: match role {
                    Role::Host => self.node.get_map().strip_access(),
                    Role::Node(_) | Role::Admin => self.node.get_map(),
                },
                phase: self.phase.lock().clone(),
                leader: self.leader_status.lock().clone(),
                duplicated_ids: self.processes.list_duplicated_ids(),
            })),
            OperatorRequest::AddNode { address, zone } => {
                operator::add_node(self, &address, &zone).await.map(|info| codec::encode(&info))
            }
            OperatorRequest::RemoveNode(id) => {
                operator::set_draining(self, id, true).await.map(|version| codec::encode(&version))
            }
            OperatorRequest::CancelRemoval(id) => {
                operator::set_draining(self, id, false).await.map(|version| codec::encode(&version))
            }
            OperatorRequest::SetAddress { id, address } => {
                operator::set_address(self, id, &address)
                    .await
                    .map(|version| codec::encode(&version))
            }
            OperatorRequest::BeginHistories(histories) => {
                operator::begin_histories(self, &histories).await.map(|ids| codec::encode(&ids))
            }
            OperatorRequest::CreateCredential(identity) => {
                let update = |table: &mut AccessTable| {
                    table.add_credential(&identity).map(|()| identity.clone())
                };
                operator::update_access(self, "create-credential", update)
                    .await
                    .map(|version| codec::encode(&version))
            }
            OperatorRequest::UpdateRecovery(recovery, start) => {
                let version = operator::update_recovery(self, &recovery, start.as_ref()).await?;
                Ok(codec::encode(&version))
            }
            OperatorRequest::UpdateRestore(step) => {
                operator::update_restore(self, &step).await.map(|restore| codec::encode(&restore))
            }
            OperatorRequest::RevokeCredential { id, time_ms } => {
                let update = |table: &mut AccessTable| table.revoke_credential(&id, time_ms);
                operator::update_access(self, "revoke-credential", update)
                    .await
                    .map(|version| codec::encode(&version))
            }
            OperatorRequest::Reset { lost_ids } => {
                self.reset_group(&lost_ids).await.map(|()| Vec::new())
            }
        }
    }

    async fn handle_message(&self, peer: NodeId, message: Message) -> Result<Vec<u8>, Refusal> {
        self.recovery.record_request(peer);
        let activate = || self.get_raft().inspect_err(|_| self.activation.notify_one());
        match message {
            Message::Operator(_) => Err(Refusal::from_credential()),
            Message::Raft(stamp, request) => {
                let (raft, network) = activate()?;
                Ok(codec::encode(&network.handle_request(&raft, (peer, &stamp), request).await))
            }
            Message::GetReport(incarnation) => {
                if let Some(incarnation) = incarnation {
                    self.accept_incarnation(peer, incarnation).await?;
                }
                Ok(codec::encode(&self.build_report()))
            }
            Message::GetProcessNonce => Ok(codec::encode(&self.setup.process_nonce)),
            Message::Activate => activate().map(|_| Vec::new()),
            Message::Poll(update) => {
                self.health.record_leader(peer);
                Ok(codec::encode(&self.answer_poll(update)))
            }
            Message::GetStatus => Ok(codec::encode(&self.node.get_status())),
            Message::GetHealth if self.is_leader() => {
                Ok(codec::encode(&self.poll_cluster_health().await))
            }
            Message::GetHealth => Err(Refusal::Unavailable("it does not lead".to_owned())),
        }
    }

    async fn accept_incarnation(
        &self,
        peer: NodeId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        if !self.is_process_at_address(peer, incarnation.process_nonce).await {
            let reason = format!("the sender does not answer at the address of node {peer}");
            return Err(Refusal::Unavailable(reason));
        }
        let incarnations = Incarnations::from_entry(peer, incarnation);
        let result = self.storage.merge_incarnations(&incarnations).await;
        result.map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    pub(crate) fn answer_poll(&self, update: MapUpdate) -> NodeStatus {
        let map = match update {
            MapUpdate::None => None,
            MapUpdate::Difference(it) => it.apply_to(&self.node.get_map()).map(Arc::new),
            MapUpdate::Whole(map) => Some(map),
        };
        map.into_iter().for_each(|map| self.node.install_map(map));
        self.peers.add_addresses(&self.node.get_map());
        self.node.get_status()
    }

    async fn reset_group(&self, lost_ids: &[NodeId]) -> Result<(), Refusal> {
        let reset_sender = self.reset_sender.lock().await;
        let recovered = self.build_reset_state(lost_ids).await.map_err(Refusal::Invalid)?;
        let map_version = recovered.state.machine.map.version;
        tracing::warn!(map_version, ?lost_ids, "an operator resets the controller");
        let (result_sender, result_receiver) = oneshot::channel();
        // If the send fails, so does the receiver.
        let _ = reset_sender.send((recovered, result_sender)).await;
        let result = result_receiver.await.unwrap_or(Err("the node is stopping".to_owned()));
        result.map_err(Refusal::Unavailable)
    }
}
