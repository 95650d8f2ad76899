//! The state of one simulation, and its event loop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, DatabaseName, NodeId, SessionId};
use pagegate_replication::replica::TICK_INTERVAL;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::controller::Leader;
use crate::costs::Resources;
use crate::host::{Host, Session};
use crate::load::Load;
use crate::network::Network;
use crate::node::{DiskWork, StorageNode};
use crate::oracle::Oracle;
use crate::random::Distributions;
use crate::{Endpoint, Envelope, Profile};

/// The characters of an event that a trace shows.
const TRACE_LINE_LENGTH: usize = 700;

#[derive(Debug)]
pub(crate) enum Event {
    Tick(Endpoint),
    Deliver(Envelope),
    /// Work of the process that had `start_count`.
    Disk {
        node: usize,
        start_count: u64,
        work: DiskWork,
    },
    StartNode(usize),
    /// A frame has arrived in a socket.
    Wake(Endpoint),
    /// The end of a CPU's work.
    Resume(Endpoint),
    /// The next call of the load.
    Arrive,
    /// A host takes the calls that have arrived.
    Commit(usize),
}

/// A cluster, its hosts and the oracle. Hosts, nodes and databases are named by their indexes.
pub struct Simulation {
    pub(crate) profile: Profile,
    pub(crate) random: Rng,
    pub(crate) now: Duration,
    /// The newest map, and version 1.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) initial_map: Arc<ClusterMap>,
    /// What the controller has read from nodes and not yet acted on.
    pub(crate) polled_statuses: Vec<(usize, NodeStatus)>,
    /// The production planner, once a scenario has started it.
    pub(crate) leader: Option<Leader>,
    pub(crate) names: Vec<DatabaseName>,
    pub(crate) network: Network,
    pub(crate) resources: Resources,
    pub(crate) load: Load,
    pub(crate) nodes: Vec<StorageNode>,
    pub(crate) hosts: Vec<Host>,
    /// Every session, ended ones included.
    pub(crate) sessions: BTreeMap<SessionId, Session>,
    /// One for each database.
    pub(crate) oracles: Vec<Oracle>,
    /// Whether a random fault has let a node start with one peer.
    pub(crate) has_declared_intact: bool,
    /// By due time, then by the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    paused_until: BTreeMap<Endpoint, Duration>,
    digest: u64,
    is_traced: bool,
}

impl Simulation {
    /// Starts the nodes on empty disks. With `is_traced`, every event goes to standard error.
    pub fn new(profile: Profile, seed: u64, is_traced: bool) -> Self {
        let mut random = Rng::with_seed(seed);
        let infos = (0..profile.node_count).map(|node| profile.build_node_info(node)).collect();
        let map = Arc::new(ClusterMap::build(infos, profile.shard_count).expect("a valid profile"));
        let build_name = |_| format!("room/{}", random.u32(..)).parse().expect("a valid name");
        let names: Vec<DatabaseName> = (0..profile.database_count).map(build_name).collect();
        let mut simulation = Self {
            nodes: (0..profile.node_count + profile.spare_node_count)
                .map(|_| StorageNode::new(random.u64(..)))
                .collect(),
            hosts: (0..profile.host_count).map(|_| Host::new(&map, &profile.client)).collect(),
            oracles: (0..)
                .zip(&names)
                .map(|(index, name)| Oracle::new(index, name.to_id()))
                .collect(),
            names,
            sessions: BTreeMap::new(),
            network: Network::default(),
            resources: Resources::default(),
            load: Load::default(),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            paused_until: BTreeMap::new(),
            digest: 0,
            is_traced,
            random,
            profile,
            initial_map: map.clone(),
            polled_statuses: Vec::new(),
            leader: None,
            has_declared_intact: false,
            map,
        };
        (0..simulation.nodes.len()).for_each(|node| simulation.start_node(node));
        for endpoint in simulation.list_endpoints() {
            let delay = simulation.random.draw_duration(TICK_INTERVAL);
            simulation.schedule_event(delay, Event::Tick(endpoint));
        }
        simulation
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns a hash of every frame delivered so far, and of its time.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Returns the map of a process that knows only the addresses of the initial nodes.
    pub(crate) fn build_seed_map(&self) -> Arc<ClusterMap> {
        let nodes = self.initial_map.nodes.clone();
        Arc::new(ClusterMap::from_seeds(nodes, self.profile.shard_count).expect("a valid profile"))
    }

    pub fn get_database_id(&self, database: usize) -> pagegate_protocol::DatabaseId {
        self.names[database].to_id()
    }

    /// Returns the members of the shard of `database`; the old ones during a replacement.
    pub fn get_members(&self, database: usize) -> Vec<usize> {
        let shard = self.map.get_shard(self.names[database].to_id());
        self.map.get_members(shard).iter().map(|node| node.0 as usize).collect()
    }

    /// Returns whether two nodes share a shard, or may at another time.
    pub(crate) fn shares_shard(&self, left: usize, right: usize) -> bool {
        let nodes = [left, right].map(|node| NodeId(node as u32));
        let mut members = self.map.iter_shards().map(|shard| self.map.get_members(shard));
        self.profile.spare_node_count > 0
            || members.any(|members| nodes.iter().all(|node| members.contains(node)))
    }

    pub(crate) fn list_endpoints(&self) -> Vec<Endpoint> {
        let nodes = (0..self.nodes.len()).map(Endpoint::Node);
        nodes.chain((0..self.hosts.len()).map(Endpoint::Host)).collect()
    }

    /// Defers every event of `endpoint` by up to `duration`. A duration of 0 resumes its ticks.
    pub fn pause_process(&mut self, endpoint: Endpoint, duration: Duration) {
        self.paused_until.insert(endpoint, self.now + duration);
    }

    /// Returns the remainder of the pause of `endpoint`, if it is paused.
    pub(crate) fn find_pause(&self, endpoint: Endpoint) -> Option<Duration> {
        self.paused_until.get(&endpoint).filter(|end| **end > self.now).map(|end| *end - self.now)
    }

    pub(crate) fn write_trace(&self, message: std::fmt::Arguments<'_>) {
        if self.is_traced {
            let line: String = message.to_string().chars().take(TRACE_LINE_LENGTH).collect();
            eprintln!("{:10.6} {line}", self.now.as_secs_f64());
        }
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), event);
    }

    pub(crate) fn discard_frames_in_flight(&mut self) {
        self.events.retain(|_, event| !matches!(event, Event::Deliver(_)));
        self.nodes.iter_mut().for_each(StorageNode::discard_unread_frames);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let event = entry.remove();
            self.handle_event(event);
        }
        self.now = end;
    }

    /// Runs until `condition` holds, or for `timeout`. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let start = self.now;
        while !condition(self) {
            let elapsed = self.now - start;
            if elapsed >= timeout {
                return false;
            }
            self.run_for(Duration::from_millis(5) + elapsed / 8);
        }
        true
    }

    fn handle_event(&mut self, event: Event) {
        let endpoint = match &event {
            Event::Tick(endpoint) => {
                self.schedule_event(TICK_INTERVAL, Event::Tick(*endpoint));
                *endpoint
            }
            Event::Deliver(envelope) => envelope.to,
            Event::Disk { node, .. } | Event::StartNode(node) => Endpoint::Node(*node),
            Event::Commit(host) => Endpoint::Host(*host),
            Event::Wake(endpoint) => return self.wake_processor(*endpoint),
            Event::Resume(endpoint) => return self.resume_processor(*endpoint),
            Event::Arrive => return self.add_arrival(),
        };
        match (self.find_pause(endpoint), &event) {
            (Some(_), Event::Tick(_)) => {}
            _ if self.profile.costs.is_some() => self.queue_task(endpoint, event),
            (Some(remainder), _) => self.schedule_event(remainder, event),
            (None, _) => self.run_event(event),
        }
    }

    /// Runs an event of a process that is neither paused nor busy.
    pub(crate) fn run_event(&mut self, event: Event) {
        if !matches!(event, Event::Tick(_)) {
            self.write_trace(format_args!("{event:?}"));
        }
        match event {
            Event::Tick(Endpoint::Host(host)) => self.tick_host(host),
            Event::Tick(Endpoint::Node(node)) => self.tick_node(node),
            Event::Deliver(envelope) => {
                self.digest =
                    xxh3_64_with_seed(&envelope.frame, self.digest ^ self.now.as_nanos() as u64);
                match envelope.to {
                    Endpoint::Host(host) => self.deliver_to_host(host, &envelope),
                    Endpoint::Node(node) => self.deliver_to_node(node, envelope),
                }
            }
            Event::Disk { node, start_count, work } => self.run_disk_work(node, start_count, work),
            Event::StartNode(node) => self.start_node(node),
            Event::Commit(host) => self.commit_arrivals(host),
            Event::Wake(_) | Event::Resume(_) | Event::Arrive => {
                unreachable!("{event:?} needs no process")
            }
        }
    }
}
