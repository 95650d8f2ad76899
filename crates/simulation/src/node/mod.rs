//! Drives the production storage node as its server does, with a seeded schedule.

mod audit;
mod disk_work;
mod incarnations;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{NodeId, Request, Role, ShardId};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{ConnectionId, Log, Replica, ShardRecord};
use pagegate_replication::unfinished_batches::{BatchWatcher, SCAN_INTERVAL};
use pagegate_store::{
    CommitLoop, Directory, Identity, JobContext, Node, OpenError, StorageError, recover_node,
};

use self::audit::LogMarks;
pub(crate) use self::disk_work::DiskWork;
use self::incarnations::IncarnationHistory;
use crate::network::LinkChange;
use crate::random::Distributions;
use crate::simulation::Event;
use crate::{Endpoint, Envelope, SimulatedDisk, Simulation, Termination};

struct Process {
    node: Node,
    commit_loop: CommitLoop,
    directory: Directory,
    context: JobContext,
    start_time: Duration,
    /// Whether the commit loop writes a group or sleeps, and does not wait for the next.
    is_committing: bool,
    /// The state of the logs at the group that failed, while the commit loop retries it.
    retried_marks: Option<LogMarks>,
    /// The running jobs, except those of the scrub, which may never pause.
    job_count: usize,
    started_scrub_count: u64,
    completed_scrub_count: u64,
    /// `started_scrub_count` when the audit first found the damage gone.
    audited_scrub_count: Option<u64>,
    /// The frames of requests that wait because the node's disk is behind, by connection.
    unread_frames: BTreeMap<ConnectionId, (Role, VecDeque<Vec<Request>>)>,
    is_read_retry_scheduled: bool,
    /// The node's `damage_count` that injected damage explains.
    explained_damage_count: u64,
    batch_watcher: BatchWatcher,
    next_batch_scan: Duration,
}

pub(crate) struct StorageNode {
    pub disk: SimulatedDisk,
    process: Option<Process>,
    pub start_count: u64,
    /// Whether the last process ended without closing its connections.
    has_lost_power: bool,
    /// Whether the disk has injected damage that is not yet repaired.
    pub is_damaged: bool,
    /// Earlier states of the disk, for a rollback.
    pub snapshots: Vec<SimulatedDisk>,
    pub space_limit_end: Option<Duration>,
    /// Whether free space was ever limited, during which the WAL may pass its limit.
    pub has_had_space_limit: bool,
    wal_stall_end: Duration,
    maintenance_stall_end: Duration,
    synced_marks: LogMarks,
    incarnation_history: IncarnationHistory,
}

impl StorageNode {
    pub fn new(disk_seed: u64) -> Self {
        Self {
            disk: SimulatedDisk::new(disk_seed),
            process: None,
            start_count: 0,
            has_lost_power: false,
            is_damaged: false,
            snapshots: Vec::new(),
            space_limit_end: None,
            has_had_space_limit: false,
            wal_stall_end: Duration::ZERO,
            maintenance_stall_end: Duration::ZERO,
            synced_marks: LogMarks::default(),
            incarnation_history: IncarnationHistory::default(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Returns whether a connection that start number `start_count` accepted appears to be open.
    pub fn keeps_connection(&self, start_count: u64) -> bool {
        start_count == self.start_count && (self.is_running() || self.has_lost_power)
    }

    /// Returns whether the process will exit because one of its open files was removed.
    pub fn has_lost_open_file(&self) -> bool {
        let check = self.process.as_ref().map(|process| process.commit_loop.get_path_check());
        check.is_some_and(|check| check.verify_paths().is_err())
    }

    pub fn mark_damaged(&mut self) {
        self.is_damaged = true;
        self.process.iter_mut().for_each(|process| process.audited_scrub_count = None);
    }

    pub fn discard_unread_frames(&mut self) {
        self.process.iter_mut().for_each(|process| process.unread_frames.clear());
    }
}

impl Simulation {
    pub fn get_disk(&self, node: usize) -> &SimulatedDisk {
        &self.nodes[node].disk
    }

    /// Returns `None` while `node` is not running, as do the other accessors.
    pub fn get_status(&self, node: usize) -> Option<NodeStatus> {
        Some(self.nodes[node].process.as_ref()?.node.get_status())
    }

    pub fn get_replica(&self, node: usize) -> Option<&Replica> {
        Some(self.nodes[node].process.as_ref()?.node.get_replica())
    }

    pub fn get_log(&self, node: usize, database: usize) -> Option<&Log> {
        self.get_replica(node)?.get_log(self.names[database].to_id())
    }

    /// Returns `None` if `node` is not running, or is not in `shard`.
    pub fn get_shard_record(&self, node: usize, shard: ShardId) -> Option<ShardRecord> {
        let mut records = self.get_replica(node)?.iter_shard_records();
        records.find(|(id, _)| *id == shard).map(|(_, record)| record)
    }

    /// Returns whether `node` has no change that is not fsynced.
    pub(crate) fn is_wal_idle(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_none_or(|process| !process.is_committing)
    }

    /// Defers the WAL writes of `node` until `duration` has passed.
    pub fn stall_wal(&mut self, node: usize, duration: Duration) {
        self.nodes[node].wal_stall_end = self.now + duration;
    }

    /// Defers the checkpoint and scrub jobs of `node` until `duration` has passed.
    pub fn stall_maintenance(&mut self, node: usize, duration: Duration) {
        self.nodes[node].maintenance_stall_end = self.now + duration;
    }

    fn recover_disk(
        &mut self,
        node: usize,
        start_number: u64,
        directory: &Directory,
    ) -> Result<(Node, CommitLoop), OpenError> {
        let identity = Identity {
            authority_id: "simulation".to_owned(),
            node: NodeId(node as u32),
            shard_count: self.profile.shard_count,
        };
        let options = self.profile.storage.clone();
        // Only the first disks of the initial nodes hold the token of `cluster create`.
        let is_founder = node < self.profile.node_count && start_number == 1;
        let map = if is_founder { self.initial_map.clone() } else { self.build_seed_map() };
        let nonce = self.random.u64(..);
        let (core, commit_loop) = recover_node(directory, identity, map, options, nonce)?;
        Ok((core, commit_loop))
    }

    /// Starts `node` unless it is running. If a disk fault ends the start, another follows later.
    pub fn start_node(&mut self, node: usize) {
        if self.nodes[node].is_running() {
            return;
        }
        let disk = self.nodes[node].disk.clone();
        disk.set_tears_sectors(self.profile.tears_sectors);
        self.nodes[node].start_count += 1;
        let directory = Directory::new(Arc::new(disk.clone()));
        let result = self.recover_disk(node, self.nodes[node].start_count, &directory);
        disk.end_transient_errors();
        // The restart delay stands for the time of the recovery.
        disk.take_usage();
        if self.handle_termination(node) {
            return count_branch("process: ended during recovery");
        }
        let (core, commit_loop) = match result {
            Ok(recovered) => recovered,
            Err(OpenError::Storage(StorageError::Retryable(_) | StorageError::Fatal(_))) => {
                count_branch("process: recovery failed");
                return self.restart_node_later(node, Termination::Crash);
            }
            Err(error) => panic!("node {node} cannot recover: {error}"),
        };
        self.nodes[node].process = Some(Process {
            node: core,
            commit_loop,
            context: JobContext::new(directory.clone()),
            start_time: self.now,
            is_committing: false,
            retried_marks: None,
            directory,
            job_count: 0,
            started_scrub_count: 0,
            completed_scrub_count: 0,
            audited_scrub_count: None,
            unread_frames: BTreeMap::new(),
            is_read_retry_scheduled: false,
            explained_damage_count: 0,
            batch_watcher: BatchWatcher::default(),
            next_batch_scan: self.now,
        });
        self.check_recovered_logs(node);
        self.tick_node(node);
    }

    /// Ends the process of `node`, which stays down until [`Self::start_node`].
    pub fn stop_node(&mut self, node: usize, termination: Termination) {
        self.write_trace(format_args!("node {node} stops: {termination:?}"));
        let state = &mut self.nodes[node];
        state.has_lost_power = termination == Termination::PowerLoss;
        if state.has_lost_power {
            state.disk.lose_power();
        }
        if let Some(process) = state.process.take() {
            state.incarnation_history.record_stop(node, process.node.get_replica());
        }
        self.network.close_connections(Endpoint::Node(node));
    }

    pub(crate) fn restart_node_later(&mut self, node: usize, termination: Termination) {
        self.stop_node(node, termination);
        if let Some(max_delay) = self.profile.max_restart_delay {
            let delay = Duration::from_millis(1) + self.random.draw_duration(max_delay);
            self.schedule_event(delay, Event::StartNode(node));
        }
    }

    /// Stops `node` if its disk ended the process during the last operations.
    fn handle_termination(&mut self, node: usize) -> bool {
        let termination = self.nodes[node].disk.take_termination();
        termination.map(|termination| self.restart_node_later(node, termination)).is_some()
    }

    /// Calls `update` on a running node, then schedules the work that it produced.
    pub fn update_node<T>(
        &mut self,
        node: usize,
        update: impl FnOnce(&mut Node, Duration) -> T,
    ) -> Option<T> {
        let (start_count, is_audited) = (self.nodes[node].start_count, self.draw_audit());
        let process = self.nodes[node].process.as_mut()?;
        let now = self.now - process.start_time;
        let result = update(&mut process.node, now);
        let mut pause = None;
        process.unread_frames.retain(|connection, (role, frames)| {
            while let Some(requests) = frames.front_mut() {
                if let Err(duration) =
                    process.node.handle_requests((*connection, *role), requests, now)
                {
                    pause = Some(duration);
                    return true;
                }
                frames.pop_front();
            }
            false
        });
        // The server asks more often, which would only add events.
        let pause =
            pause.filter(|_| !std::mem::replace(&mut process.is_read_retry_scheduled, true));
        let mut scheduled = Vec::new();
        while let Some(job) = process.node.take_job(now) {
            process.job_count += usize::from(!job.is_scrub());
            process.started_scrub_count += u64::from(job.is_scrub());
            scheduled.push((self.profile.max_job_delay, DiskWork::RunJob(Box::new(job))));
        }
        if process.node.get_index().get_failure().is_some() {
            count_branch("process: exited because an idle entry is lost");
            self.restart_node_later(node, Termination::Crash);
            return Some(result);
        }
        if !process.is_committing && process.commit_loop.exchange_group(&mut process.node, now) {
            process.is_committing = true;
            let capture = || LogMarks::capture(node, process.node.get_replica());
            let marks = process.retried_marks.take().or_else(|| is_audited.then(capture));
            scheduled.push((self.profile.max_wal_delay, DiskWork::CommitGroup(marks)));
        }
        scheduled.extend(pause.map(|pause| (8 * pause, DiskWork::RetryRead)));
        for (max_delay, work) in scheduled {
            let delay = self.random.draw_duration(max_delay);
            self.schedule_event(delay, Event::Disk { node, start_count, work });
        }
        Some(result)
    }

    pub(crate) fn tick_node(&mut self, node: usize) {
        let state = &mut self.nodes[node];
        if state.space_limit_end.take_if(|end| *end <= self.now).is_some() {
            state.disk.limit_free_bytes(None);
            state.disk.limit_free_inodes(None);
        }
        let Some(process) = &state.process else { return };
        let reserve_bytes = self.profile.storage.get_held_disk_bytes();
        let result = process.commit_loop.get_path_check().verify_paths();
        let result = result.and_then(|()| process.directory.refill_reserve(reserve_bytes));
        if self.handle_termination(node) {
            return;
        }
        let Ok(free_bytes) = result else {
            count_branch("process: exited because a file is gone");
            return self.restart_node_later(node, Termination::Crash);
        };
        self.nodes[node].has_had_space_limit |= free_bytes < 1 << 30;
        let replica = self.get_process(node).node.get_replica();
        let (ids, linked) =
            (replica.get_map().nodes.iter().map(|it| it.id), replica.list_linked_peers());
        let peers = ids.filter(|id| linked.contains(id) || replica.is_connected(*id));
        for peer in peers.map(|id| id.0 as usize).collect::<Vec<_>>() {
            if let Some(change) = self.update_connection(Endpoint::Node(node), peer) {
                let (LinkChange::Connection { is_up } | LinkChange::Silence { is_up }) = change;
                self.update_node(node, |core, now| {
                    core.handle_link(NodeId(peer as u32), is_up, now);
                    if let LinkChange::Connection { is_up: false } = change {
                        core.handle_closed_connection(NodeId(peer as u32), now);
                    }
                });
            }
        }
        let connections = self.network.list_connections(node);
        let unread_peers = self.list_unread_peers(node);
        self.update_node(node, |core, now| {
            core.record_pending_input(|peer| unread_peers.contains(&(peer.0 as usize)), now);
            core.set_connection_count(connections.len());
            core.set_open_connections(connections);
            core.tick(free_bytes, now)
        });
        self.scan_unfinished_batches(node);
    }

    /// A host stands in for the client that the node's server runs.
    fn scan_unfinished_batches(&mut self, node: usize) {
        let (now, limits) = (self.now, (self.profile.unfinished_batch_timeout, usize::MAX));
        let process = self.nodes[node].process.as_mut().filter(|it| now >= it.next_batch_scan);
        let Some(Process { node: core, batch_watcher, next_batch_scan, .. }) = process else {
            return;
        };
        *next_batch_scan = now + SCAN_INTERVAL;
        for (id, batch) in batch_watcher.take_abandoned(core.get_replica(), limits, now) {
            let database = self.names.iter().position(|name| name.to_id() == id);
            let host = node % self.hosts.len();
            self.start_batch_check(host, database.expect("a log has a name"), batch);
        }
    }

    pub(crate) fn deliver_to_node(&mut self, node: usize, envelope: Envelope) {
        let Some(process) = &mut self.nodes[node].process else { return };
        if let (None, Endpoint::Node(peer)) = (envelope.connection, envelope.from) {
            for reply in envelope.decode_replies() {
                self.update_node(node, |core, now| {
                    core.handle_reply(NodeId(peer as u32), reply, now)
                });
            }
        } else {
            let role = match envelope.from {
                Endpoint::Host(_) => Role::Host,
                Endpoint::Node(peer) => Role::Node(NodeId(peer as u32)),
            };
            let mut requests: Vec<_> = envelope.decode_requests().collect();
            for request in &mut requests {
                let result = pagegate_protocol::Grant::from_role(role).authorize_request(request);
                assert_eq!(result, Ok(()), "{role:?} sent {request:?}");
            }
            let connection = envelope.connection.expect("requests have a connection");
            let (_, frames) =
                process.unread_frames.entry(connection).or_insert((role, VecDeque::new()));
            frames.push_back(requests);
            self.update_node(node, |_, _| ());
        }
    }

    fn get_process(&mut self, node: usize) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the caller found the node running")
    }
}
