//! The phases of a run: random steps, then the end of all faults and the checks of liveness.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{NodeId, SessionId};
use pagegate_replication::client::{ClientOptions, OpenMode, StopReason};
use pagegate_replication::instrumentation::count_branch;

use crate::faults::UNRELIABLE_NODES;
use crate::random::Distributions;
use crate::{Endpoint, LinkMode, SessionState, Simulation, Termination, Write};

/// The simulated time within which each step must succeed once faults have ended.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a node must report that no intact copy exists before the operator replaces its disk.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than a round trip with an fsync, in any profile.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(200);
/// A scheduler epoch above those of every workload.
const FINAL_EPOCH: u64 = 1 << 32;

impl Simulation {
    /// Runs the profile's random actions and faults.
    pub fn run_random_steps(&mut self) {
        for _ in 0..self.profile.step_count {
            let interval = self.random.draw_duration(self.profile.max_step_interval);
            self.run_for(interval);
            if self.random.draw_chance(self.profile.controller_probability) {
                self.run_random_controller_action();
            }
            if self.random.draw_chance(self.profile.fault_probability) {
                self.inject_random_fault();
            } else {
                self.run_random_action();
            }
        }
    }

    /// Ends every fault, and checks that the cluster heals, keeps working without any one node,
    /// has the right contents on every replica and returns to its resource bounds.
    pub fn check_recovery(&mut self) {
        self.end_faults();
        self.finish_replacements();
        if self.profile.exceeds_failure_model {
            self.recover_with_operator();
        }
        self.wait_until_complete();
        self.wait_until_drained();
        let ClientOptions { open_timeout, durability_timeout, .. } = ClientOptions::default();
        self.profile.client =
            ClientOptions { open_timeout, durability_timeout, ..self.profile.client.clone() };
        for host in 0..self.hosts.len() {
            self.crash_host(host);
            self.tick_host(host);
        }
        let sessions = (0..self.names.len()).map(|index| self.reopen_database(index)).collect();
        self.oracles.iter().for_each(|oracle| oracle.check_existence_claims());
        self.check_writes_without_one_node(sessions);
        self.wait_until_complete();
        // The writes of the next check would repair a replica that does not catch up by itself.
        self.check_replicas();
        self.check_open_beside_isolated_node();
        self.wait_until_complete();
        self.check_replicas();
    }

    /// Ends every network and disk fault, and starts the nodes that are down.
    pub fn end_faults(&mut self) {
        self.write_trace(format_args!("all faults end"));
        self.profile.remove_faults();
        self.network.clear_faults();
        self.end_slowdowns();
        for endpoint in self.list_endpoints() {
            self.pause_process(endpoint, Duration::ZERO);
        }
        for node in 0..self.nodes.len() {
            self.nodes[node].disk.clear_faults();
            if self.nodes[node].has_lost_open_file() {
                self.stop_node(node, Termination::Crash);
            }
            self.stall_wal(node, Duration::ZERO);
            self.stall_maintenance(node, Duration::ZERO);
            self.start_node(node);
        }
    }

    /// Runs until `condition` holds, and fails if it does not within the liveness timeout.
    pub fn wait_until(&mut self, goal: &str, condition: impl FnMut(&mut Self) -> bool) {
        if !self.run_until(LIVENESS_TIMEOUT, condition) {
            let describe = |node| {
                let status = self.get_status(node).map(|status| {
                    (status.map_version, status.incomplete_shards, status.disk_error)
                });
                format!("node {node} (is_damaged: {}): {status:?}", self.nodes[node].is_damaged)
            };
            let statuses: Vec<_> = (0..self.nodes.len()).map(describe).collect();
            let sessions = self.hosts.iter().flat_map(|host| &host.sessions);
            let sessions: Vec<_> = sessions.map(|id| (id, &self.sessions[id].state)).collect();
            panic!("no progress: timed out waiting until {goal}; {statuses:?}; {sessions:?}");
        }
    }

    /// Returns whether every shard is complete on every replica, and all damage is repaired.
    pub fn is_complete(&mut self) -> bool {
        let nodes = 0..self.nodes.len();
        let is_complete = |node| {
            self.get_status(node).is_some_and(|status| {
                status.incomplete_shards.is_empty() && status.map_version == self.map.version
            })
        };
        // A late wait has few polls, so each audits every node.
        nodes.clone().all(is_complete)
            && nodes.filter(|node| !self.audit_repair(*node)).count() == 0
    }

    /// Waits until every shard is complete on every replica, and all damage is repaired.
    pub fn wait_until_complete(&mut self) {
        self.wait_until("every shard is complete", Self::is_complete);
    }

    /// Waits until every operation of every host has succeeded or failed.
    pub fn wait_until_drained(&mut self) {
        self.wait_until("every host is drained", |simulation| {
            (0..simulation.hosts.len()).all(|host| simulation.is_host_drained(host))
        });
    }

    /// Waits for the open, the commits and the reads of a session, all of which must succeed.
    pub fn wait_for_session(&mut self, id: SessionId) {
        self.wait_until("a session is drained", |simulation| {
            let session = simulation.get_session(id);
            let is_alive = matches!(session.state, SessionState::Opening | SessionState::Open);
            assert!(is_alive && session.failed_read_count == 0, "no progress: {session:?}");
            session.is_drained()
        });
    }

    /// Opens or creates a database, and verifies all of its pages.
    pub fn open_database(&mut self, host: usize, database: usize) -> SessionId {
        let id = self.start_open(host, database, OpenMode::ExistingOrCreate);
        self.wait_for_session(id);
        id
    }

    /// Checks that a plain open succeeds. One replica may hold the higher promise of an abandoned
    /// open and fence it afterwards, so a second open takes an epoch above all of those.
    fn reopen_database(&mut self, database: usize) -> SessionId {
        let id = self.start_open(1, database, OpenMode::ExistingOrCreate);
        self.wait_until_drained();
        let session = self.get_session(id);
        let is_state_expected = match session.state {
            SessionState::Stopped(StopReason::Fenced(rival)) => {
                let rival = self.sessions.get(&SessionId::from_nonce(rival.nonce));
                rival.is_some_and(|rival| rival.database == database && rival.commits.is_empty())
            }
            _ => session.state == SessionState::Open,
        };
        assert!(is_state_expected && session.failed_read_count == 0, "no progress: {session:?}");
        let id = self.start_open_with(0, database, OpenMode::Existing, Some(FINAL_EPOCH), 0);
        self.wait_for_session(id);
        id
    }

    /// Commits and sends `write`. Returns the commit's sequence number.
    pub fn send_write(&mut self, id: SessionId, write: Write) -> u64 {
        assert!(self.commit_write(id, write), "the backlog of {id:?} is full");
        self.flush_commits(self.sessions[&id].host);
        self.sessions[&id].get_committed()
    }

    /// Commits `write` and waits for its ticket. Returns the commit's sequence number.
    pub fn write_durably(&mut self, id: SessionId, write: Write) -> u64 {
        let sequence = self.send_write(id, write);
        self.wait_for_session(id);
        sequence
    }

    /// Acts only on what nodes report: accepts the loss of each shard that waits for it, and replaces
    /// the disk of a node that has no intact copy to repair from.
    fn recover_with_operator(&mut self) {
        let mut report_start = None;
        self.wait_until("the operator has recovered every shard", |simulation| {
            let lacks_copy = |node: usize| {
                let conditions = simulation.get_status(node).map(|status| status.incomplete_shards);
                let mut conditions = conditions.into_iter().flatten();
                conditions
                    .any(|(_, condition)| matches!(condition, ShardCondition::NoIntactCopy(_)))
            };
            if UNRELIABLE_NODES.into_iter().any(lacks_copy)
                && simulation.now >= *report_start.get_or_insert(simulation.now) + REPAIR_TIMEOUT
            {
                count_branch("operator: damaged disks replaced");
                report_start = None;
                for node in UNRELIABLE_NODES {
                    simulation.replace_disk(node, None);
                    simulation.start_node(node);
                }
            }
            simulation.accept_loss();
            simulation.is_complete()
        });
    }

    /// Stops every host, and withdraws the promises of every database, without a command to a node.
    pub fn abandon_history(&mut self) {
        (0..self.hosts.len()).for_each(|host| self.crash_host(host));
        self.discard_frames_in_flight();
        self.oracles.iter_mut().for_each(|oracle| oracle.accept_loss());
    }

    /// Lets one node miss durable commits, then stops another. Commits and opens must continue.
    fn check_writes_without_one_node(&mut self, sessions: Vec<SessionId>) {
        let mut members = self.get_members(0);
        self.random.shuffle(&mut members);
        let (lagging, stopped) = (Endpoint::Node(members[0]), members[1]);
        self.set_link_mode(Endpoint::Host(0), lagging, LinkMode::Drop);
        sessions.iter().for_each(|id| _ = self.write_durably(*id, Write::Small));
        let termination = self.random.draw_item(&[Termination::Crash, Termination::PowerLoss]);
        self.stop_node(stopped, termination);
        self.set_link_mode(Endpoint::Host(0), lagging, LinkMode::Deliver);
        for (database, mut id) in sessions.into_iter().enumerate() {
            if self.random.bool() {
                id = self.open_database(1, database);
            }
            self.write_durably(id, Write::Small);
            self.close_session(id);
        }
        if self.profile.controller_probability > 0.0 {
            self.check_replacement_of_stopped_node(stopped);
        }
        self.start_node(stopped);
    }

    /// Gives one member a record that no other has, and cuts it off from its peers but not from the
    /// hosts, which it answers first. An open must succeed while that lasts.
    fn check_open_beside_isolated_node(&mut self) {
        let session = self.open_database(0, 0);
        let isolated = self.random.draw_item(&self.get_members(0));
        let peers: Vec<_> = (0..self.nodes.len()).filter(|node| *node != isolated).collect();
        for peer in peers.into_iter().map(Endpoint::Node) {
            self.set_link_mode(peer, Endpoint::Node(isolated), LinkMode::Drop);
            self.set_link_mode(Endpoint::Node(isolated), peer, LinkMode::Drop);
            self.set_link_mode(Endpoint::Host(0), peer, LinkMode::Drop);
            self.set_link_mode(Endpoint::Host(1), peer, LinkMode::Delay(SLOW_LINK_DELAY));
        }
        self.send_write(session, Write::Small);
        self.run_for(SLOW_LINK_DELAY);
        self.crash_host(0);
        let session = self.open_database(1, 0);
        self.write_durably(session, Write::Small);
        self.close_session(session);
        self.network.clear_faults();
    }

    /// Replaces a stopped node in every shard. No restart may wait for it afterwards.
    fn check_replacement_of_stopped_node(&mut self, stopped: usize) {
        for shard in self.map.iter_shards() {
            if self.map.get_config(shard).contains(NodeId(stopped as u32)) {
                let candidates = self.list_outside_nodes(shard);
                let joining = self.random.draw_item(&candidates);
                self.replace_member(shard, stopped, joining);
            }
        }
        let running: Vec<_> = (0..self.nodes.len()).filter(|node| *node != stopped).collect();
        self.wait_until("a node has stored the map", |simulation| {
            let mut statuses = running.iter().flat_map(|node| simulation.get_status(*node));
            statuses.any(|status| status.map_version == simulation.map.version)
        });
        running.iter().for_each(|node| self.stop_node(*node, Termination::PowerLoss));
        running.iter().for_each(|node| self.start_node(*node));
        for database in 0..self.names.len() {
            let id = self.open_database(0, database);
            self.write_durably(id, Write::Small);
            self.close_session(id);
        }
    }

    /// Checks that all replicas converge, have the right pages and release their space.
    fn check_replicas(&mut self) {
        self.check_replica_contents();
        self.wait_until("disk use is within its bounds", |simulation| {
            (0..simulation.nodes.len()).all(|node| simulation.is_disk_use_bounded(node))
        });
    }

    /// Checks that all replicas converge, and that the audited ones have the right pages.
    pub fn check_replica_contents(&mut self) {
        for database in 0..self.names.len() {
            let (members, head) =
                (self.get_members(database), self.oracles[database].get_durable_head());
            self.wait_until("the replicas have one log", |simulation| {
                let mut logs = members.iter().map(|node| simulation.get_log(*node, database));
                logs.all(|log| log.is_some_and(|log| log.get_head().position == head))
            });
            if self.draw_audit() {
                members.into_iter().for_each(|node| self.start_export(0, database, Some(node)));
            }
            if self.profile.costs.is_some() {
                self.wait_until_drained();
            }
        }
        self.wait_until_drained();
    }

    /// Returns whether an idle node's files are within bounds that no history can raise.
    fn is_disk_use_bounded(&self, node: usize) -> bool {
        let (disk, options) = (self.get_disk(node), &self.profile.storage);
        let page_files = [disk.list_files("segment-"), disk.list_files("tail-")].concat();
        let segments = disk.list_wal_segments();
        let max_file_bytes = u64::from(self.profile.max_page_count) * 4096;
        let max_segment_bytes = options.checkpoint_wal_bytes / 8 + disk.get_largest_write_bytes();
        let max_database_bytes =
            4 * (2 * max_file_bytes + options.layer_slack_bytes) + 2 * max_file_bytes;
        let own_count =
            (0..self.names.len()).filter(|index| self.get_members(*index).contains(&node)).count();
        let page_file_bytes: u64 = page_files.iter().map(|(_, length)| length).sum();
        page_files.len() <= own_count * 8 * options.merge_fan_in
            && page_file_bytes <= own_count as u64 * max_database_bytes
            && disk.list_files("catalog-").len() == 2
            && disk.list_files("index-").len() <= 16
            && segments.len() <= 40
            && segments.iter().all(|(_, length)| *length <= max_segment_bytes)
            && self.get_status(node).is_some_and(|status| {
                status.disk_error.is_none()
                    && status.retired_shard_count == 0
                    && status.database_count <= own_count as u64
                    && status.wal_bytes
                        <= options.checkpoint_wal_bytes + disk.get_largest_write_bytes()
            })
    }
}
