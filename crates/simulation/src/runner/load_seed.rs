//! A seed under load: the production planner, machines of limited speed, and one machine, disk, link or
//! zone that fails or is slow.
//!
//! No ticket may fail or wait long while the fault lasts. Afterwards the cluster must become complete
//! and return to its earlier latency, without a drop in the load.

use std::time::Duration;

use fastrand::Rng;
use pagegate_controller::ControllerOptions;
use pagegate_controller::planner::check_removal;
use pagegate_protocol::NodeId;

use crate::random::Distributions;
use crate::{Endpoint, LinkMode, Profile, Simulation, Termination, Throttle, Write};

const SCALE: u32 = 200;
const MAX_TICKET_WAIT: Duration = Duration::from_secs(1);
const SAMPLE_DURATION: Duration = Duration::from_secs(2);
const MAX_FAULT_DURATION_S: u64 = 25;

/// What happens to one node, or to all nodes of its zone.
#[derive(Clone, Copy, Debug)]
enum LoadFault {
    SlowCpu,
    SlowDisk,
    SlowLink,
    LossyLink,
    /// Packets travel in one direction only, to or from some of the other processes.
    OneWayPartition,
    /// Connections open in one direction only, to or from some of the other nodes.
    OneWayFirewall,
    Pause,
    StallRequests,
    Terminate(Termination),
    Wipe,
}

const FAULTS: [LoadFault; 11] = [
    LoadFault::SlowCpu,
    LoadFault::SlowDisk,
    LoadFault::SlowLink,
    LoadFault::LossyLink,
    LoadFault::OneWayPartition,
    LoadFault::OneWayFirewall,
    LoadFault::Pause,
    LoadFault::StallRequests,
    LoadFault::Terminate(Termination::Crash),
    LoadFault::Terminate(Termination::PowerLoss),
    LoadFault::Wipe,
];

pub(super) fn draw_profile(seed: u64) -> Profile {
    let random = &mut Rng::with_seed(!seed);
    let zone_count = random.usize(3..=4);
    Profile {
        node_count: zone_count + random.usize(..=3),
        spare_node_count: random.usize(..=1),
        zone_count: Some(zone_count),
        shard_count: random.draw_item(&[2, 8, 16]),
        host_count: random.usize(1..=2),
        database_count: random.draw_item(&[4, 16, 64]),
        ..Profile::build_scaled(SCALE)
    }
}

impl Simulation {
    pub(super) fn run_load_seed(&mut self, is_fault_free: bool) {
        self.wait_until_complete();
        let page_count = self.random.draw_item(&[1, 4]);
        self.open_rooms(page_count);
        let failure_timeout = Duration::from_secs(self.random.draw_item(&[3, 10, 30]));
        let leader = self.random.usize(..self.profile.node_count);
        self.start_planner(leader, ControllerOptions { failure_timeout, ..Default::default() });
        let commits_per_s = self.random.draw_item(&[30, 100, 250]);
        self.set_load(commits_per_s, Write::Small);
        let baseline = self.run_interval(SAMPLE_DURATION);

        self.run_random_operation();
        let delay = self.random.draw_duration(SAMPLE_DURATION);
        self.run_for(delay);
        let duration = Duration::from_secs(self.random.u64(1..=MAX_FAULT_DURATION_S));
        if !is_fault_free {
            self.inject_load_fault(duration);
        }
        self.run_for(duration);
        self.check_tickets(.., MAX_TICKET_WAIT);

        self.end_faults();
        self.wait_until_complete();
        self.wait_until("no shard moves", |simulation| {
            simulation.run_for(Duration::from_millis(200));
            simulation.map.shards.iter().all(|config| config.replacement.is_none())
        });
        self.wait_until("the latency is that before the fault", |simulation| {
            let interval = simulation.run_interval(SAMPLE_DURATION);
            simulation.has_baseline_latency(interval, baseline.clone())
        });
        self.check_tickets(.., MAX_TICKET_WAIT);
        self.check_contents();
    }

    /// Adds the spare node if there is one, and may drain another.
    fn run_random_operation(&mut self) {
        (self.profile.node_count..self.nodes.len()).for_each(|node| self.add_node(node));
        let node = self.random.usize(..self.profile.node_count);
        if self.random.bool() && check_removal(&self.map, NodeId(node as u32), &[]).is_ok() {
            self.drain_node(node);
        }
    }

    fn inject_load_fault(&mut self, duration: Duration) {
        let (fault, first) =
            (self.random.draw_item(&FAULTS), self.random.usize(..self.nodes.len()));
        let zone = self.profile.build_node_info(first).zone;
        // A move within a zone has two copies there, and the failure model allows one damaged disk.
        let is_whole_zone = self.random.draw_chance(0.25) && !matches!(fault, LoadFault::Wipe);
        for node in 0..self.nodes.len() {
            if node == first || is_whole_zone && self.profile.build_node_info(node).zone == zone {
                self.write_trace(format_args!("{fault:?}: node {node}, {duration:?}"));
                self.apply_load_fault(fault, node, duration);
            }
        }
    }

    fn apply_load_fault(&mut self, fault: LoadFault, node: usize, duration: Duration) {
        let endpoint = Endpoint::Node(node);
        let (share, is_inbound) = (self.random.draw_item(&[0.3, 1.0]), self.random.bool());
        let mut others = self.list_endpoints();
        others.retain(|other| *other != endpoint && self.random.draw_chance(share));
        let orient = |other| if is_inbound { (other, endpoint) } else { (endpoint, other) };
        let links = others.into_iter().map(orient);
        match fault {
            LoadFault::SlowCpu => {
                let run_time_ms = self.random.draw_item(&[2, 8, 40]);
                self.set_throttle(endpoint, Throttle::from_milliseconds(run_time_ms, 200));
            }
            LoadFault::SlowDisk => {
                let factor = self.random.draw_item(&[20, 200, 2000]);
                self.set_disk_slowdown(node, factor);
            }
            LoadFault::SlowLink => {
                let bytes_per_s = self.random.draw_item(&[4_000, 20_000, 100_000]);
                self.set_bandwidth(endpoint, Some(bytes_per_s));
            }
            LoadFault::LossyLink => self.set_all_link_modes(endpoint, LinkMode::Lose(20)),
            LoadFault::OneWayPartition => {
                links.for_each(|(from, to)| self.partition_link(from, to, duration));
            }
            LoadFault::OneWayFirewall => {
                for link in links {
                    if let (client @ Endpoint::Node(_), Endpoint::Node(server)) = link {
                        self.disconnect_link(client, server, duration);
                    }
                }
            }
            LoadFault::Pause => self.pause_process(endpoint, duration),
            LoadFault::StallRequests => self.stall_requests(node, duration),
            LoadFault::Terminate(termination) => self.stop_node(node, termination),
            LoadFault::Wipe => {
                self.replace_disk(node, None);
                self.start_node(node);
            }
        }
    }
}
