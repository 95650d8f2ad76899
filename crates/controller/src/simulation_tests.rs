//! Runs whole controllers, with `openraft`, on a simulated network and clock. Nodes crash, are
//! partitioned, and return with an old or empty disk, while an operator keeps changing the map.
//! Every applied entry and every served map must belong to one history.
//!
//! A seed fixes the faults. It does not fix `openraft`'s election timeouts or the order of tasks.

mod operator_commands;
mod storage_faults;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::founding::Founding;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, Role, codec};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::connections::{Transport, decode_response};
use crate::message::{ControllerStatus, Message, OperatorRequest, Phase};
use crate::raft::file::StateFile;
use crate::raft::state::State;
use crate::raft::{LogId, Proposal};
use crate::{CallError, Controller, ControllerOptions, ControllerSetup, LocalNode};

const ROUND_COUNT: usize = 4;
const FAULTS_PER_ROUND: usize = 25;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(600);

/// What a node's data directory holds.
#[derive(Clone)]
struct Disk {
    state_file: Option<Vec<u8>>,
    map: Arc<ClusterMap>,
}

#[derive(Default)]
struct History {
    maps: BTreeMap<u64, Arc<ClusterMap>>,
    applied_entries: BTreeMap<u64, (LogId, u64)>,
    /// Every proposal that a log has held, committed or not.
    proposals: BTreeMap<LogId, (u64, Arc<ClusterMap>)>,
    voter_sets: BTreeSet<Vec<NodeId>>,
    violations: Vec<String>,
}

impl History {
    fn record_map(&mut self, map: &Arc<ClusterMap>) {
        if self.maps.entry(map.version).or_insert_with(|| map.clone()) != map {
            self.violations.push(format!("two maps have version {}", map.version));
        }
    }

    fn record_state(&mut self, state: &State) {
        self.record_map(&state.machine.map);
        let mut machine = state.machine.clone();
        for entry in &state.entries {
            let base_version = machine.map.version;
            if machine.apply_entry(entry) {
                self.proposals.insert(entry.log_id, (base_version, machine.map.clone()));
            }
        }
        self.voter_sets.insert(state.machine.meta.last_membership.voter_ids().collect());
        let log_id = state.get_last_applied().expect("the initial entry is applied");
        let entry = (log_id, state.machine.map.version);
        let previous = *self.applied_entries.entry(log_id.index).or_insert(entry);
        if previous != entry {
            self.violations.push(format!("both {previous:?} and {entry:?} were applied"));
        }
    }
}

struct RunningProcess {
    process: Arc<Process>,
    controller: Arc<Controller>,
    _shutdown: oneshot::Sender<()>,
}

struct Cluster {
    initial_map: Arc<ClusterMap>,
    random: Mutex<StdRng>,
    /// Every version of each node's disk, oldest first.
    disks: Mutex<Vec<Vec<Disk>>>,
    processes: Mutex<BTreeMap<NodeId, RunningProcess>>,
    /// The nodes on one side of the partition.
    isolated_ids: Mutex<BTreeSet<NodeId>>,
    /// Pairs of nodes that exchange no message, and report each other as silent.
    cut_links: Mutex<BTreeSet<(NodeId, NodeId)>>,
    /// A node whose writes hang from its next applied map on, until the token is dropped.
    hung_disk: Mutex<Option<(NodeId, Weak<()>)>>,
    has_slow_messages: AtomicBool,
    history: Mutex<History>,
}

/// One start of a node. After its crash it neither writes nor sends.
struct Process {
    id: NodeId,
    cluster: Weak<Cluster>,
    has_crashed: AtomicBool,
}

impl Process {
    fn get_cluster(&self) -> Option<Arc<Cluster>> {
        self.cluster.upgrade().filter(|_| !self.has_crashed.load(Relaxed))
    }

    fn update_disk(&self, update: impl FnOnce(&mut Disk, &mut History)) -> io::Result<()> {
        let cluster = self.cluster.upgrade().ok_or(io::ErrorKind::BrokenPipe)?;
        let versions = &mut cluster.disks.lock()[self.id.0 as usize];
        if self.has_crashed.load(Relaxed) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let mut disk = versions.last().expect("a node has a disk").clone();
        update(&mut disk, &mut cluster.history.lock());
        versions.push(disk);
        Ok(())
    }
}

impl LocalNode for Process {
    fn get_map(&self) -> Arc<ClusterMap> {
        self.cluster.upgrade().expect("the test holds the cluster").get_disk(self.id).map
    }

    fn install_map(&self, map: Arc<ClusterMap>) {
        let _ = self.update_disk(|disk, history| {
            history.record_map(&map);
            if map.version > disk.map.version {
                disk.map = map;
            }
        });
    }

    /// Every copy of a shard is complete at once.
    fn get_status(&self) -> NodeStatus {
        let map = self.get_map();
        let joined_shards = map.iter_shards().zip(&map.shards).filter_map(|(shard, config)| {
            (config.replacement?.joining == self.id).then_some((shard, config.epoch))
        });
        let copied_shards = joined_shards.collect();
        let cluster = self.cluster.upgrade().expect("the test holds the cluster");
        let shards = map.shards.iter().filter(|config| config.contains(self.id));
        let peers: BTreeSet<_> = shards.flat_map(|config| config.members).collect();
        let silent_peers = peers.into_iter().filter(|peer| cluster.is_cut(self.id, *peer));
        let silent_peers = silent_peers.map(|peer| (peer, RECOVERY_TIMEOUT)).collect();
        NodeStatus { map_version: map.version, copied_shards, silent_peers, ..Default::default() }
    }

    fn is_partitioned(&self, _peer: NodeId) -> bool {
        false
    }

    fn write_state_file(&self, bytes: &[u8]) -> io::Result<()> {
        let file = StateFile::decode(bytes).expect("the file is intact");
        let hung_disk = self.get_cluster().and_then(|cluster| cluster.hung_disk.lock().clone());
        if let Some((_, token)) = hung_disk.filter(|(id, _)| *id == self.id)
            && file.state.as_ref().is_some_and(|it| it.machine.map.version > self.get_map().version)
        {
            while token.strong_count() > 0 {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        self.update_disk(|disk, history| {
            file.state.iter().for_each(|state| history.record_state(state));
            disk.state_file = Some(bytes.to_vec());
        })
    }
}

impl Transport for Arc<Process> {
    /// A message in flight outlives its sender's crash and its caller's timeout.
    fn exchange_message<'a>(
        &'a self,
        peer: &'a NodeInfo,
        message: &'a Message,
    ) -> BoxFuture<'a, Result<Vec<u8>, CallError>> {
        let (sender, receiver, payload) = (self.id, peer.id, codec::encode(message));
        let delivery = self.get_cluster().map(|cluster| {
            tokio::spawn(async move {
                cluster.delay_message(sender, receiver).await?;
                let reply = cluster.handle_request(receiver, Role::Node(sender), &payload).await?;
                cluster.delay_message(receiver, sender).await.map(|()| reply)
            })
        });
        Box::pin(async move {
            let reply = match delivery {
                Some(delivery) => delivery.await.ok().flatten(),
                None => None,
            };
            Ok(reply.ok_or(io::Error::from(io::ErrorKind::ConnectionReset))?)
        })
    }

    fn close_idle_connections(&self, _peer: Option<NodeId>) {}
}

impl Cluster {
    fn new(seed: u64) -> Arc<Self> {
        Self::with_zones(seed, ["012", "0123", "012345"][seed as usize % 3])
    }

    /// Each character of `zones` is the zone of one node.
    fn with_zones(seed: u64, zones: &str) -> Arc<Self> {
        let build_node = |(id, zone): (u32, char)| NodeInfo {
            id: NodeId(id),
            address: format!("node:{id}"),
            zone: zone.to_string(),
        };
        let nodes = (0..).zip(zones.chars()).map(build_node).collect();
        let map = Arc::new(ClusterMap::build(nodes, 4).unwrap());
        let empty_disk = Disk {
            state_file: None,
            map: Arc::new(ClusterMap::from_seeds(map.nodes.clone(), 4).unwrap()),
        };
        let voters = crate::planner::choose_initial_voters(&map);
        let founding = Founding { map: map.clone(), voters, next_node_id: 0 };
        let build_disks = |node: &NodeInfo| {
            let is_voter = founding.voters.contains(&node.id);
            let state_file = is_voter.then(|| crate::encode_first_state_file(&founding));
            vec![empty_disk.clone(), Disk { state_file, map: map.clone() }]
        };
        let disks = Mutex::new(map.nodes.iter().map(build_disks).collect());
        Arc::new(Self {
            initial_map: map,
            random: Mutex::new(StdRng::seed_from_u64(seed)),
            disks,
            processes: Mutex::default(),
            isolated_ids: Mutex::default(),
            cut_links: Mutex::default(),
            hung_disk: Mutex::default(),
            has_slow_messages: AtomicBool::new(false),
            history: Mutex::default(),
        })
    }

    fn list_ids(&self) -> Vec<NodeId> {
        (0..self.disks.lock().len() as u32).map(NodeId).collect()
    }

    fn is_cut(&self, first: NodeId, second: NodeId) -> bool {
        let links = self.cut_links.lock();
        links.contains(&(first, second)) || links.contains(&(second, first))
    }

    fn draw_number(&self, range: Range<usize>) -> usize {
        self.random.lock().random_range(range)
    }

    fn get_disk(&self, id: NodeId) -> Disk {
        self.disks.lock()[id.0 as usize].last().expect("a node has a disk").clone()
    }

    /// Returns `None` if the message is lost.
    async fn delay_message(&self, sender: NodeId, receiver: NodeId) -> Option<()> {
        let is_slow = self.has_slow_messages.load(Relaxed) && self.draw_number(0..10) == 0;
        let delay_ms = self.draw_number(1..if is_slow { 4000 } else { 40 });
        sleep(Duration::from_millis(delay_ms as u64)).await;
        let isolated_ids = self.isolated_ids.lock();
        let is_same_side = isolated_ids.contains(&sender) == isolated_ids.contains(&receiver);
        (is_same_side && !self.is_cut(sender, receiver)).then_some(())
    }

    async fn handle_request(&self, id: NodeId, role: Role, payload: &[u8]) -> Option<Vec<u8>> {
        let get_parts = |it: &RunningProcess| (it.process.clone(), it.controller.clone());
        let (process, controller) = self.processes.lock().get(&id).map(get_parts)?;
        let reply = controller.handle_request(role, payload).await;
        process.get_cluster().map(|_| reply)
    }

    async fn call_as_operator(&self, id: NodeId, request: OperatorRequest) -> Option<Vec<u8>> {
        self.handle_request(id, Role::Admin, &codec::encode(&Message::Operator(request))).await
    }

    fn start_node(self: &Arc<Self>, id: NodeId) {
        if self.processes.lock().contains_key(&id) {
            return;
        }
        let (cluster, has_crashed) = (Arc::downgrade(self), AtomicBool::new(false));
        let process = Arc::new(Process { id, cluster, has_crashed });
        let setup = ControllerSetup {
            own_id: id,
            process_nonce: self.random.lock().random(),
            options: ControllerOptions {
                failure_timeout: Duration::from_secs(2),
                ..Default::default()
            },
            configured_map: self.initial_map.clone(),
        };
        let controller = Controller::with_transport(
            setup,
            process.clone(),
            Box::new(process.clone()),
            self.get_disk(id).state_file.as_deref(),
        );
        let controller = Arc::new(controller.unwrap());
        let (_shutdown, shutdown) = oneshot::channel();
        let running = RunningProcess { process, controller: controller.clone(), _shutdown };
        self.processes.lock().insert(id, running);
        tokio::spawn(async move { controller.run(async { shutdown.await.unwrap_or(()) }).await });
    }

    fn crash_node(&self, id: NodeId) {
        let _disks = self.disks.lock();
        if let Some(running) = self.processes.lock().remove(&id) {
            running.process.has_crashed.store(true, Relaxed);
        }
    }

    fn roll_back_disk(&self, id: NodeId) {
        self.crash_node(id);
        let versions = &mut self.disks.lock()[id.0 as usize];
        let max_lost_count = [3, 30, usize::MAX][self.draw_number(0..3)].min(versions.len());
        versions.truncate(versions.len() - self.draw_number(0..max_lost_count));
    }

    /// Only `victim` loses data, as the failure model has one lost disk at a time.
    fn inject_fault(self: &Arc<Self>, victim: NodeId, random: &mut StdRng) {
        let ids = self.list_ids();
        let id = *ids.choose(random).unwrap();
        match random.random_range(0..10) {
            0 => self.crash_node(id),
            1 => *self.isolated_ids.lock() = ids.sample(random, ids.len() / 2).copied().collect(),
            2 => self.isolated_ids.lock().clear(),
            3..6 => {
                self.roll_back_disk(victim);
                self.start_node(victim);
            }
            6 => ids.iter().for_each(|id| self.crash_node(*id)),
            _ => ids.iter().for_each(|id| self.start_node(*id)),
        }
    }

    /// Proposes a different next map on every node. Only a leader accepts it.
    fn propose_maps(self: &Arc<Self>) {
        for (id, running) in &*self.processes.lock() {
            let Ok((raft, _)) = running.controller.get_raft() else { continue };
            let base = running.controller.storage.expect_state().machine.map.clone();
            let mut next = ClusterMap { version: base.version + 1, ..ClusterMap::clone(&base) };
            next.nodes[0].address = format!("proposal-{id}:{}", self.draw_number(1..65536));
            let proposal = Proposal::from_maps(&base, &next);
            tokio::spawn(async move { raft.client_write(proposal).await.is_ok() });
        }
    }

    /// Ends every fault, and waits until a leader is idle and all its voters have recovered.
    async fn wait_for_recovery(self: &Arc<Self>, seed: u64) {
        self.isolated_ids.lock().clear();
        self.has_slow_messages.store(false, Relaxed);
        self.list_ids().into_iter().for_each(|id| self.start_node(id));
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            sleep(Duration::from_secs(1)).await;
            let mut statuses = Vec::<ControllerStatus>::new();
            for id in self.list_ids() {
                let reply = self.call_as_operator(id, OperatorRequest::GetStatus).await;
                statuses.push(decode_response(&reply.unwrap()).unwrap());
            }
            let violations = self.history.lock().violations.clone();
            assert!(violations.is_empty(), "seed {seed}: {violations:?}");
            let is_active = |id: &NodeId| statuses[id.0 as usize].phase == Phase::Active;
            let mut leaders = statuses.iter().filter_map(|status| status.leader.as_ref());
            if leaders.any(|leader| leader.is_idle && leader.voters.iter().all(is_active)) {
                return;
            }
            assert!(Instant::now() < deadline, "seed {seed}: no recovery: {statuses:#?}");
        }
    }
}

fn build_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

/// Returns the simulated time from the loss of the leader until another node leads.
async fn measure_election(cluster: &Arc<Cluster>, seed: u64) -> Duration {
    cluster.wait_for_recovery(seed).await;
    let find_leader = |excluded_id| {
        let processes = cluster.processes.lock();
        let mut leaders = processes.iter().filter(|(_, running)| running.controller.is_leader());
        leaders.find(|(id, _)| Some(**id) != excluded_id).map(|(id, _)| *id)
    };
    let (lost_id, start) = (find_leader(None).unwrap(), Instant::now());
    match seed % 2 {
        0 => cluster.crash_node(lost_id),
        _ => *cluster.isolated_ids.lock() = [lost_id].into(),
    }
    while find_leader(Some(lost_id)).is_none() && start.elapsed() < RECOVERY_TIMEOUT {
        sleep(Duration::from_millis(10)).await;
    }
    start.elapsed()
}

/// An election that two candidates split is repeated, so the bound applies to the median.
#[test]
fn lost_leader_is_replaced_within_three_seconds() {
    let measure = |seed| {
        let cluster = Cluster::new(seed);
        build_runtime().block_on(measure_election(&cluster, seed))
    };
    let mut durations: Vec<_> = (0..24).map(measure).collect();
    durations.sort();
    println!("{durations:?}");
    assert!(
        durations[12] < Duration::from_secs(3) && durations[23] < RECOVERY_TIMEOUT,
        "{durations:?}"
    );
}

/// Returns the number of maps and of voter sets.
async fn run_seed(cluster: &Arc<Cluster>, seed: u64) -> (usize, usize) {
    let mut random = StdRng::seed_from_u64(seed);
    cluster.wait_for_recovery(seed).await;
    for _ in 0..ROUND_COUNT {
        let victim = *cluster.list_ids().choose(&mut random).unwrap();
        cluster.has_slow_messages.store(true, Relaxed);
        for _ in 0..FAULTS_PER_ROUND {
            cluster.inject_fault(victim, &mut random);
            for _ in 0..random.random_range(0..16) {
                cluster.propose_maps();
                sleep(Duration::from_millis(random.random_range(0..1000))).await;
            }
        }
        cluster.wait_for_recovery(seed).await;
    }
    let history = cluster.history.lock();
    (history.maps.len(), history.voter_sets.len())
}

/// `FIRST_SEED` and `SEED_COUNT` in the environment select another run.
fn get_seeds(default_count: u64) -> Range<u64> {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first_seed = read_variable("FIRST_SEED", 0);
    first_seed..first_seed + read_variable("SEED_COUNT", default_count)
}

#[test]
fn maps_form_one_history_under_crashes_partitions_and_disk_rollbacks() {
    let seeds = get_seeds(6);
    let seed_count = seeds.end - seeds.start;
    let (mut map_count, mut voter_change_count) = (0, 0);
    for seed in seeds {
        // The runtime is dropped first, and its tasks with it.
        let cluster = Cluster::new(seed);
        let (maps, voter_sets) = build_runtime().block_on(run_seed(&cluster, seed));
        (map_count, voter_change_count) = (map_count + maps, voter_change_count + voter_sets - 1);
    }
    println!("{seed_count} seeds, {map_count} maps, {voter_change_count} further voter sets");
    assert!(map_count > 20 * seed_count as usize && voter_change_count > 0);
}
