//! The controller of one node: its life cycle, and the requests that it answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, Role, codec};
use pagegate_transport::Connector;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use crate::connections::{ConnectionPool, Transport};
use crate::message::{
    ControllerStatus, LeaderStatus, Message, OperatorRequest, Phase, Refusal, WaitReason,
};
use crate::peers::Peers;
use crate::raft::network::{self, Network};
use crate::raft::recovery::{Report, Reports};
use crate::raft::state::{FormatError, State};
use crate::raft::storage::Storage;
use crate::raft::{Raft, build_config};
use crate::{ControllerOptions, LocalNode, leader, operator, planner};

const MIN_RECOVERY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
const RESTART_INTERVAL: Duration = Duration::from_secs(2);

/// The state of a new group, and the sender of the result of writing it.
type Reset = (State, oneshot::Sender<Result<(), String>>);

pub struct Controller {
    pub(crate) own_id: NodeId,
    pub(crate) options: ControllerOptions,
    pub(crate) node: Arc<dyn LocalNode>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) storage: Storage,
    pub(crate) leader_status: Mutex<Option<LeaderStatus>>,
    /// Queues an operator's change behind the planner's, which would otherwise keep replacing it.
    pub(crate) proposal_lock: tokio::sync::Mutex<()>,
    phase: Mutex<Phase>,
    /// Present only after recovery, so no Raft message is answered before it.
    raft: Mutex<Option<Raft>>,
    activation: Notify,
    /// The peers whose last call for a report failed.
    missing_peers: Mutex<BTreeSet<NodeId>>,
    missing_peer_started: Notify,
    is_declared_intact: AtomicBool,
    reset_sender: mpsc::Sender<Reset>,
    reset_receiver: Mutex<Option<mpsc::Receiver<Reset>>>,
}

impl Controller {
    /// `configured_map` is that of the configuration file, and `state_file` holds the bytes of the
    /// last [`LocalNode::write_state_file`], if any. Performs no I/O. Fails only for a file of
    /// another format version; peers replace a damaged one.
    pub fn new(
        own_id: NodeId,
        options: ControllerOptions,
        node: Arc<dyn LocalNode>,
        connector: Connector,
        configured_map: Arc<ClusterMap>,
        state_file: Option<&[u8]>,
    ) -> Result<Self, FormatError> {
        let transport = Box::new(ConnectionPool::new(connector));
        Self::with_transport(own_id, options, node, transport, configured_map, state_file)
    }

    pub(crate) fn with_transport(
        own_id: NodeId,
        options: ControllerOptions,
        node: Arc<dyn LocalNode>,
        transport: Box<dyn Transport>,
        configured_map: Arc<ClusterMap>,
        state_file: Option<&[u8]>,
    ) -> Result<Self, FormatError> {
        let peers = Arc::new(Peers::new(node.clone(), transport, &configured_map.nodes));
        let stored_state = match state_file.map(State::decode_file).transpose() {
            Err(error @ FormatError::Damaged) => {
                tracing::warn!(%error, "the state will be copied from the other voters");
                None
            }
            result => result?,
        };
        // A node that was added later has no initial map, and so can never start a group.
        let state = stored_state.or_else(|| {
            let voters = planner::choose_initial_voters(&configured_map);
            (configured_map.version > 0).then(|| State::build(configured_map, voters, 0, 0))
        });
        let (reset_sender, reset_receiver) = mpsc::channel(1);
        Ok(Self {
            own_id,
            options,
            storage: Storage::new(node.clone(), state),
            node,
            peers,
            leader_status: Mutex::default(),
            proposal_lock: tokio::sync::Mutex::default(),
            phase: Mutex::new(Phase::Inactive),
            raft: Mutex::default(),
            activation: Notify::new(),
            missing_peers: Mutex::default(),
            missing_peer_started: Notify::new(),
            is_declared_intact: AtomicBool::new(false),
            reset_sender,
            reset_receiver: Mutex::new(Some(reset_receiver)),
        })
    }

    /// Runs until `shutdown` resolves. Call it once.
    pub async fn run(&self, shutdown: impl Future<Output = ()>) {
        let mut resets = self.reset_receiver.lock().take().expect("`run` is called once");
        let mut shutdown = std::pin::pin!(shutdown);
        let mut is_recovered = false;
        loop {
            let reset = tokio::select! {
                () = &mut shutdown => None,
                reset = resets.recv() => reset,
                () = self.recover_and_run_raft(&mut is_recovered) => None,
            };
            self.stop_raft().await;
            let Some((state, result_sender)) = reset else { return };
            let result = self.storage.replace_state(state).await;
            is_recovered |= result.is_ok();
            let _ = result_sender.send(result.map_err(|error| error.to_string()));
        }
    }

    /// Lets a recovery that is in progress finish with a majority of the voters, itself included.
    pub fn declare_intact(&self) {
        self.is_declared_intact.store(true, Ordering::Relaxed);
    }

    /// Recovers once the node is needed, and then keeps Raft running. It never returns.
    async fn recover_and_run_raft(&self, is_recovered: &mut bool) {
        if !*is_recovered {
            if !self.build_own_reports().get_members().contains(&self.own_id) {
                self.activation.notified().await;
            }
            self.recover_state().await;
            *is_recovered = true;
        }
        loop {
            // The state in memory outlives a failed write, so a restart of Raft forgets nothing.
            let error = self.run_raft().await;
            self.stop_raft().await;
            self.report_failure(error).await;
        }
    }

    async fn report_failure(&self, error: String) {
        tracing::warn!(error, "the controller restarts");
        *self.phase.lock() = Phase::Failed(error);
        sleep(RESTART_INTERVAL).await;
    }

    async fn recover_state(&self) {
        loop {
            let state = tokio::select! {
                state = self.wait_for_merged_state() => state,
                // The last voter of a new cluster may fail before a timer would have fired.
                () = self.missing_peer_started.notified() => continue,
            };
            match self.storage.replace_state(state).await {
                Ok(()) => return self.peers.close_idle_connections(),
                Err(error) => self.report_failure(format!("cannot write its state: {error}")).await,
            }
        }
    }

    async fn wait_for_merged_state(&self) -> State {
        let mut interval = MIN_RECOVERY_INTERVAL;
        loop {
            let is_intact = self.is_declared_intact.load(Ordering::Relaxed);
            let merge = |reports: &Reports| reports.merge_states(self.own_id, is_intact);
            let reports = self.collect_reports(|reports| self.is_merged(merge(reports))).await;
            if let Ok(state) = merge(&reports) {
                return state;
            }
            sleep(interval).await;
            interval = (interval * 2).min(MAX_RECOVERY_INTERVAL);
        }
    }

    /// Returns whether `result` is a state, and otherwise publishes its reason.
    fn is_merged(&self, result: Result<State, WaitReason>) -> bool {
        result.map_err(|reason| *self.phase.lock() = Phase::Recovering(reason)).is_ok()
    }

    fn build_report(&self) -> Report {
        Report { map: self.node.get_map(), state: self.storage.get_state() }
    }

    fn build_own_reports(&self) -> Reports {
        Reports(BTreeMap::from([(self.own_id, self.build_report())]))
    }

    /// Asks every node that any report names, until `is_complete` holds or all calls have ended.
    async fn collect_reports(&self, is_complete: impl Fn(&Reports) -> bool) -> Reports {
        let mut reports = Reports(BTreeMap::new());
        let mut called_ids = BTreeSet::from([self.own_id]);
        let mut calls = FuturesUnordered::new();
        let mut next = Some((self.own_id, Some(self.build_report())));
        while let Some((id, report)) = next {
            if let Some(report) = report {
                self.peers.add_addresses(&report.map);
                if let Some(state) = &report.state {
                    self.peers.add_addresses(&state.build_last_machine().map);
                }
                reports.0.insert(id, report);
                if is_complete(&reports) {
                    break;
                }
            } else {
                self.missing_peers.lock().insert(id);
            }
            for id in self.peers.get_known_ids().into_iter().filter(|id| called_ids.insert(*id)) {
                calls
                    .push(async move { (id, self.peers.call(id, &Message::GetReport).await.ok()) });
            }
            next = calls.next().await;
        }
        reports
    }

    /// Returns why Raft stopped.
    async fn run_raft(&self) -> String {
        let storage = self.storage.clone();
        let network =
            Network { own_id: self.own_id, peers: self.peers.clone(), storage: storage.clone() };
        match Raft::new(self.own_id, build_config(), network, storage.clone(), storage).await {
            Ok(raft) => {
                *self.raft.lock() = Some(raft.clone());
                *self.phase.lock() = Phase::Active;
                leader::lead_when_elected(self, &raft).await
            }
            Err(error) => error.to_string(),
        }
    }

    async fn stop_raft(&self) {
        *self.leader_status.lock() = None;
        let raft = self.raft.lock().take();
        if let Some(raft) = raft {
            // It reports only why it had already stopped.
            let _ = raft.shutdown().await;
        }
    }

    pub(crate) fn get_raft(&self) -> Result<Raft, Refusal> {
        let reason = || format!("node {} does not take part in the controller yet", self.own_id);
        self.raft.lock().clone().ok_or_else(|| Refusal::Unavailable(reason()))
    }

    /// Answers the payload of a `Request::Controller` with that of a `Reply::Controller`.
    pub async fn handle_request(&self, role: Role, mut payload: &[u8]) -> Vec<u8> {
        if let Role::Node(peer) = role
            && self.missing_peers.lock().remove(&peer)
        {
            self.missing_peer_started.notify_waiters();
        }
        let result = match codec::decode_next::<Message>(&mut payload) {
            Ok(message) if message.is_permitted(role) => self.handle_message(message).await,
            Ok(_) => Err(Refusal::Invalid("the credential does not permit the request".to_owned())),
            Err(error) => Err(Refusal::Invalid(error.to_string())),
        };
        codec::encode(&result)
    }

    async fn handle_message(&self, message: Message) -> Result<Vec<u8>, Refusal> {
        let activate = || self.get_raft().inspect_err(|_| self.activation.notify_one());
        match message {
            Message::Operator(OperatorRequest::GetStatus) => Ok(codec::encode(&ControllerStatus {
                map: self.node.get_map(),
                phase: self.phase.lock().clone(),
                leader: self.leader_status.lock().clone(),
            })),
            Message::Operator(OperatorRequest::AddNode { address, zone }) => {
                operator::add_node(self, &address, &zone).await.map(|info| codec::encode(&info))
            }
            Message::Operator(OperatorRequest::RemoveNode(id)) => {
                operator::set_draining(self, id, true).await.map(|version| codec::encode(&version))
            }
            Message::Operator(OperatorRequest::CancelRemoval(id)) => {
                operator::set_draining(self, id, false).await.map(|version| codec::encode(&version))
            }
            Message::Operator(OperatorRequest::Reset) => {
                self.reset_group().await.map(|()| Vec::new())
            }
            Message::Raft(message) => {
                network::handle_message(&activate()?, message).await.map_err(Refusal::Unavailable)
            }
            Message::GetReport => Ok(codec::encode(&self.build_report())),
            Message::Activate => activate().map(|_| Vec::new()),
            Message::Poll(map) => Ok(codec::encode(&self.answer_poll(map))),
        }
    }

    pub(crate) fn answer_poll(&self, map: Option<Arc<ClusterMap>>) -> NodeStatus {
        map.into_iter().for_each(|map| self.node.install_map(map));
        self.node.get_status()
    }

    async fn reset_group(&self) -> Result<(), Refusal> {
        let reports = self.collect_reports(|_| false).await;
        let state = reports.build_reset_state(self.own_id).map_err(Refusal::Invalid)?;
        tracing::warn!(
            map_version = state.machine.map.version,
            "an operator resets the controller"
        );
        let (result_sender, result_receiver) = oneshot::channel();
        // If the send fails, so does the receiver.
        let _ = self.reset_sender.send((state, result_sender)).await;
        let result = result_receiver.await.unwrap_or(Err("the node is stopping".to_owned()));
        result.map_err(Refusal::Unavailable)
    }
}
