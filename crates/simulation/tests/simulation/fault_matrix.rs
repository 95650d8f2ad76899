//! Each fault on each node of a move, in each phase of that move, under load. No ticket may wait for
//! more than a second of simulated time, and no generation may stop.
//!
//! The production planner drains C, so D replaces it. If the faulty node leads the controller, it is
//! the only node that has the latest map when the fault begins, and there is no controller until the
//! fault ends. That is harsher than an election.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::Planner;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, SessionId};
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Profile, SessionState, Simulation, Termination, Write};
use rayon::prelude::*;

use crate::support::*;

const MAX_TICKET_WAIT: Duration = Duration::from_secs(1);
const FAULT_DURATION: Duration = Duration::from_secs(7);
/// The time after which the leader's poll of a silent node fails.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// Each step commits to one database. Every fifth step runs the planner.
const STEP: Duration = Duration::from_millis(10);
const DATABASE_COUNT: usize = 4;
const NODES: [usize; 4] = [A, B, C, D];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Killed,
    PowerLoss,
    Restarted,
    RestartedEmpty,
    Paused,
    CutFromHosts,
    CutFromPeers,
    CutFromAll,
    CutInbound,
    CutOutbound,
    LossyLinks,
    SlowLinks,
    SlowDisk,
    HungDisk,
    FullDisk,
}

const FAULTS: [Fault; 15] = {
    use Fault::*;
    [
        Killed,
        PowerLoss,
        Restarted,
        RestartedEmpty,
        Paused,
        CutFromHosts,
        CutFromPeers,
        CutFromAll,
        CutInbound,
        CutOutbound,
        LossyLinks,
        SlowLinks,
        SlowDisk,
        HungDisk,
        FullDisk,
    ]
};

/// The epochs of the move, each with the time after its map at which a fault begins: with the map,
/// during the learner's copy or the final merge, and after the end.
const PHASES: [(u32, Duration); 6] = [
    (2, Duration::ZERO),
    (2, Duration::from_millis(400)),
    (3, Duration::ZERO),
    (3, Duration::from_millis(20)),
    (4, Duration::ZERO),
    (4, Duration::from_millis(40)),
];

#[derive(Clone, Copy, Debug)]
struct Case {
    fault: Fault,
    node: usize,
    is_leader: bool,
    phase: (u32, Duration),
}

struct Run {
    case: Case,
    simulation: Simulation,
    /// Each session, with the sequence and the time of its commits that are not durable.
    sessions: Vec<(SessionId, VecDeque<(u64, Duration)>)>,
    planner: Planner,
    fault_start: Option<Duration>,
    step_count: usize,
    longest_wait: Duration,
}

impl Run {
    fn start(case: Case) -> Self {
        let mut profile =
            Profile { spare_node_count: 1, database_count: DATABASE_COUNT, ..Profile::default() };
        profile.network.min_delay = Duration::from_millis(10);
        profile.network.max_jitter = Duration::from_millis(5);
        profile.storage.repair_bytes_per_s = (32 << 10).try_into().unwrap();
        let mut simulation = Simulation::new(profile, 0, std::env::var_os("TRACE").is_some());
        let mut map = ClusterMap::clone(simulation.get_map());
        let (id, address, zone) = (NodeId(D as u32), String::new(), "spare".to_owned());
        map.add_node(NodeInfo { id, address, zone }).unwrap();
        map.set_draining(NodeId(C as u32), true).unwrap();
        simulation.commit_map(map);
        simulation.publish_map(&NODES);
        simulation.wait_until_complete();
        let open_session = |database| {
            let session = simulation.open_database(0, database);
            simulation.write_durably(session, Write::Fill(4));
            (session, VecDeque::new())
        };
        Self {
            case,
            sessions: (0..DATABASE_COUNT).map(open_session).collect(),
            simulation,
            planner: Planner::new(&ControllerOptions::default()),
            fault_start: None,
            step_count: 0,
            longest_wait: Duration::ZERO,
        }
    }

    /// Polls the nodes, and commits and publishes the planner's map.
    fn run_controller(&mut self, elapsed: Duration) {
        use Fault::*;
        let Self { case, simulation, planner, .. } = self;
        let observations = &mut planner.observations;
        let fault_time = self.fault_start.map(|start| simulation.get_time() - start);
        if case.is_leader && fault_time.is_some() {
            return;
        }
        let is_silent = matches!(
            case.fault,
            PowerLoss | Paused | CutFromPeers | CutFromAll | CutInbound | CutOutbound
        );
        let mut reachable = Vec::new();
        for node in NODES {
            match fault_time.filter(|_| node == case.node && is_silent) {
                Some(time) if time < POLL_TIMEOUT => {}
                Some(_) => observations.record_poll(NodeId(node as u32), None),
                None => {
                    observations.record_poll(NodeId(node as u32), simulation.get_status(node));
                    reachable.push(node);
                }
            }
        }
        let map = simulation.get_map().clone();
        observations.advance_time(&map, elapsed);
        // As a voter, C stays in the map.
        let voters = BTreeSet::from([NodeId(C as u32)]);
        let plan = planner.plan_changes(&map, &voters);
        let epoch = plan.map.get_config(SHARD).epoch;
        simulation.commit_map(plan.map);
        if case.is_leader
            && case.phase == (epoch, Duration::ZERO)
            && epoch > map.get_config(SHARD).epoch
        {
            reachable = vec![case.node];
        }
        simulation.publish_map(&reachable);
    }

    fn run_step(&mut self) {
        let (session, pending) = &mut self.sessions[self.step_count % DATABASE_COUNT];
        let sequence = self.simulation.send_write(*session, Write::Small);
        pending.push_back((sequence, self.simulation.get_time()));
        self.simulation.run_for(STEP);
        for (id, pending) in &mut self.sessions {
            let session = self.simulation.get_session(*id);
            assert_eq!(session.state, SessionState::Open, "{:?}", self.case);
            let wait = pending.front().map(|(_, start)| self.simulation.get_time() - *start);
            self.longest_wait = self.longest_wait.max(wait.unwrap_or_default());
            pending.retain(|(sequence, _)| *sequence > session.flushed);
        }
        assert!(self.longest_wait <= MAX_TICKET_WAIT, "long wait: {:?}", self.case);
        self.step_count += 1;
        if self.step_count.is_multiple_of(5) {
            self.run_controller(STEP * 5);
        }
    }

    fn run_load(&mut self, duration: Duration) {
        (0..duration.as_millis() / STEP.as_millis()).for_each(|_| self.run_step());
    }

    fn inject_fault(&mut self) {
        let Self { simulation, case: Case { fault, node, .. }, .. } = self;
        let node = *node;
        self.fault_start = Some(simulation.get_time());
        let (hosts, peers) = ([Host(0)], NODES.map(Node));
        let all = [&hosts[..], &peers[..]].concat();
        let mut set_links = |others: &[_], inbound, outbound| {
            for other in others {
                simulation.set_link_mode(*other, Node(node), inbound);
                simulation.set_link_mode(Node(node), *other, outbound);
            }
        };
        let slow = LinkMode::Delay(Duration::from_millis(800));
        match fault {
            Fault::CutFromHosts => set_links(&hosts, LinkMode::Drop, LinkMode::Drop),
            Fault::CutFromPeers => set_links(&peers, LinkMode::Drop, LinkMode::Drop),
            Fault::CutFromAll => set_links(&all, LinkMode::Drop, LinkMode::Drop),
            Fault::CutInbound => set_links(&all, LinkMode::Drop, LinkMode::Deliver),
            Fault::CutOutbound => set_links(&all, LinkMode::Deliver, LinkMode::Drop),
            Fault::LossyLinks => set_links(&all, LinkMode::Lose(30), LinkMode::Lose(30)),
            Fault::SlowLinks => set_links(&all, slow, slow),
            Fault::Killed | Fault::Restarted => simulation.stop_node(node, Termination::Crash),
            Fault::PowerLoss => simulation.stop_node(node, Termination::PowerLoss),
            Fault::RestartedEmpty => simulation.replace_disk(node, None),
            Fault::Paused => simulation.pause_process(Node(node), FAULT_DURATION),
            Fault::HungDisk => simulation.stall_wal(node, FAULT_DURATION),
            Fault::FullDisk => simulation.get_disk(node).limit_free_bytes(Some(0)),
            Fault::SlowDisk => {}
        }
    }

    /// Returns the longest wait of a ticket.
    fn finish(mut self) -> Duration {
        let Case { fault, node, phase: (epoch, delay), .. } = self.case;
        while self.simulation.get_map().get_config(SHARD).epoch < epoch {
            assert!(self.step_count < 3000, "no progress: {:?}", self.case);
            self.run_step();
        }
        self.run_load(delay);
        self.inject_fault();
        for _ in 0..5 {
            if fault == Fault::SlowDisk {
                self.simulation.stall_wal(node, FAULT_DURATION / 5 - STEP);
            }
            self.run_load(FAULT_DURATION / 5);
            if matches!(fault, Fault::Restarted | Fault::RestartedEmpty) {
                self.simulation.start_node(node);
            }
        }
        self.simulation.end_faults();
        self.fault_start = None;
        self.run_load(Duration::from_secs(2));

        let deadline = self.simulation.get_time() + Duration::from_secs(60);
        while !self.simulation.get_members(0).contains(&D) {
            assert!(self.simulation.get_time() < deadline, "no progress: {:?}", self.case);
            self.simulation.run_for(STEP * 20);
            self.run_controller(STEP * 20);
        }
        self.simulation.check_recovery();
        self.longest_wait
    }
}

fn list_cases(fault: Fault, node: usize) -> impl Iterator<Item = Case> {
    let build_cases =
        move |phase| [false, true].map(|is_leader| Case { fault, node, is_leader, phase });
    PHASES.into_iter().flat_map(build_cases)
}

/// The part of the matrix that detects the deliberate bugs.
pub fn check_loss_of_a_staying_member() {
    for fault in [Fault::PowerLoss, Fault::CutFromPeers] {
        list_cases(fault, A).for_each(|case| _ = Run::start(case).finish());
    }
}

#[test]
fn no_single_fault_during_a_move_delays_a_ticket_by_a_second() {
    for fault in FAULTS {
        let cases: Vec<_> =
            [A, C, D].into_iter().flat_map(|node| list_cases(fault, node)).collect();
        let waits = cases.par_iter().map(|case| Run::start(*case).finish());
        println!("{fault:?}: {} cases, longest wait {:?}", cases.len(), waits.max().unwrap());
    }
}
