//! A storage node: the production `Replica` on a disk that holds what it persisted.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{
    ClusterMap, Head, Incarnations, MemberState, NodeId, RecordKind, Reply, Request, Role, patch,
};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, Log, ReadKind, ReadTask, Replica, ReplicaOutput, ShardRecord,
};

use crate::controller::SHARD;
use crate::history::{History, read_changes, read_pages};
use crate::process::{Address, Context, Effects, FIRST_HOST, Input, Message, Payload};
use crate::properties::SafetyProperty;

/// The time that one timeout adds. Retries of copies, polls and the comparison with peers all fall due.
const CLOCK_STEP: Duration = Duration::from_secs(5);

/// The last written checkpoint with every later `Change` replayed on it. Replaying at once instead
/// of at the restart merges the WALs that recover to the same state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    log: Option<Log>,
    pub record: Option<ShardRecord>,
    map: Option<Arc<ClusterMap>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    address: Address,
    replica: Replica,
    pub disk: Disk,
    now: Duration,
    start_count: u64,
    /// Whether the disk was rolled back and the node has not been able to vote since.
    pub is_damaged: bool,
    /// Whether a learner has been copying since such a rollback. Its log votes a tick before that ends.
    has_damaged_record: bool,
    /// The log that the replica would report to an open, or `None` while it does not vote.
    pub vote: Option<(Head, History)>,
    /// With a copied node, the incarnations in that vote. They decide which process counts.
    pub incarnations: Option<Incarnations>,
    /// The epoch of the replica's map, and the epoch for which its status reports a copy.
    pub config_epoch: u32,
    pub copied_epoch: Option<u32>,
}

struct Output<'a> {
    address: Address,
    disk: &'a mut Disk,
    effects: &'a mut Effects,
}

impl Output<'_> {
    fn send(&mut self, destination: Address, payload: Payload) {
        self.effects.messages.push(Message { source: self.address, destination, payload });
    }
}

impl ReplicaOutput for Output<'_> {
    /// Returns a constant: only the storage engine compares LSNs.
    fn persist(&mut self, change: &Change) -> u64 {
        match change.clone() {
            Change::Log(_, change) => {
                let log = self.disk.log.get_or_insert_default();
                log.apply(change);
                if log.iter_records_after(0).zip(log.iter_records_after(0).skip(1)).any(|pair| {
                    pair.0.kind == RecordKind::Chunk && pair.0.generation != pair.1.generation
                }) {
                    count_branch("model: start record follows a chunk");
                }
            }
            Change::Shard(_, record) => self.disk.record = Some(record),
            Change::MapDifference(_) => unreachable!("the map has one shard"),
            Change::Map(map) => self.disk.map = Some(map),
        }
        0
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply) {
        if let Reply::Conflict { .. } = reply {
            self.effects.report_violation(SafetyProperty::NoContradiction, format!("{reply:?}"));
        }
        self.send(connection.0 as Address, Payload::Reply(reply.clone()));
    }

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.send(node.0 as Address, Payload::Request(request.clone()));
    }

    fn start_read(&mut self, ReadTask { connection, token, view, kind, .. }: ReadTask) {
        match kind {
            ReadKind::Pages { nonce, .. } => match read_pages(&view) {
                Some(pages) => self.send_reply(connection, &Reply::Pages { nonce, token, pages }),
                None => self.effects.report_violation(
                    SafetyProperty::ReplicaMatchesHistory,
                    format!("a page of {view:?} is missing or fails its checksum"),
                ),
            },
            ReadKind::Changes(_) => unreachable!("no scenario has a prefetch"),
            ReadKind::Digest { .. } => unreachable!("no scenario has migrated pages"),
            ReadKind::Transfer(_) => unreachable!("no scenario has an export"),
        }
    }

    fn start_copy(&mut self, task: CopyTask) {
        let replies = task.build_replies(|_, plan, max_bytes| {
            let list = read_changes(&plan.view, plan.since_index);
            let patches = patch::iter_patches(&list).filter(|it| it.page_index >= plan.first_page);
            let mut patches = patches.peekable();
            let mut taken = Vec::new();
            while let Some(patch) = patches.next_if(|_| taken.len() < max_bytes) {
                taken.extend_from_slice(patch.encoded);
            }
            Some(vec![(vec![taken.into()], patches.next().map(|next| next.page_index))])
        });
        replies.iter().for_each(|reply| self.send_reply(task.connection, reply));
    }

    fn is_overloaded(&self) -> bool {
        false
    }
}

impl Node {
    /// Creates a node with an empty disk. `Input::Restart` starts it.
    pub fn new(address: Address, context: &Context) -> Self {
        Self {
            address,
            replica: Replica::new(context.map.clone(), NodeId(address as u32), 0),
            disk: Disk::default(),
            now: Duration::ZERO,
            start_count: 0,
            is_damaged: false,
            has_damaged_record: false,
            vote: None,
            incarnations: None,
            config_epoch: 1,
            copied_epoch: None,
        }
    }

    pub fn get_map(&self) -> &ClusterMap {
        self.replica.get_map()
    }

    pub fn handle_input(&mut self, input: Input, context: &Context, effects: &mut Effects) {
        let had_lost_state = self.has_lost_state();
        if let Input::Restart { disk } = input {
            if let Some(disk) = disk {
                (self.disk, self.is_damaged) = (context.disks[disk].clone(), true);
            }
            self.recover_replica(context);
        } else if input == Input::Timeout {
            self.now += CLOCK_STEP;
        }
        let (address, replica, now) = (self.address, &mut self.replica, self.now);
        let output = &mut Output { address, disk: &mut self.disk, effects };
        match input {
            Input::Receive(id) => {
                let Message { source, payload, .. } = context.messages[id].clone();
                let peer = context.scenario.get_node_id(source);
                match payload {
                    Payload::Request(request) => {
                        let role = if source < FIRST_HOST { Role::Node(peer) } else { Role::Host };
                        let connection = ConnectionId(source as u64);
                        replica.handle_request(connection, role, request, now, output);
                    }
                    Payload::Reply(reply) => replica.handle_reply(peer, reply, now, output),
                }
            }
            Input::Tick | Input::Timeout => replica.tick(now, output),
            Input::Reconnect(peer) => {
                replica.handle_link(NodeId(peer as u32), false, now, output);
                replica.handle_link(NodeId(peer as u32), true, now, output);
            }
            Input::Restart { .. } => {
                replica.tick(now, output);
                let ids = (0..context.scenario.count_nodes() as u32).map(NodeId);
                for peer in ids.filter(|peer| *peer != context.scenario.get_node_id(address)) {
                    replica.handle_link(peer, true, now, output);
                }
            }
            Input::Capture { is_written } if replica.get_log(context.database).is_some() => {
                let old_base = replica.get_log(context.database).map(|log| log.get_base().head);
                let log = replica.capture_log(context.database);
                if old_base != Some(log.get_base().head) {
                    count_branch("model: records folded");
                }
                if is_written {
                    self.disk.log = Some(log);
                }
            }
            Input::Capture { .. } => {}
            Input::InstallMap(id) => {
                replica.install_map(context.maps[id].clone(), output).expect("maps form a history");
            }
            Input::ReportDamage => replica.report_damage(context.database),
            _ => unreachable!("{input:?} is an input of hosts"),
        }
        if self.replica.get_log(context.database).is_some() {
            // Merges the states that differ only in whether a checkpoint is due.
            self.replica.mark_dirty(context.database, 0);
        }
        self.verify_logs(context, effects);
        let may_lose_state = had_lost_state
            || self.is_damaged
            || self.has_damaged_record
            || context.scenario.copied_node.is_some();
        let is_learning =
            self.disk.record.as_ref().is_some_and(|it| it.state == MemberState::Learning);
        self.has_damaged_record = is_learning && (self.is_damaged || self.has_damaged_record);
        if self.has_lost_state() && !may_lose_state {
            let description = format!("node {address} has {:?}", self.disk.record);
            effects.report_violation(SafetyProperty::IntactDiskStaysIntact, description);
        }
        self.config_epoch = self.replica.get_map().get_config(SHARD).epoch;
        self.copied_epoch = self.replica.list_copied_shards(u64::MAX).pop().map(|(_, epoch)| epoch);
        self.vote = self.query_vote(context);
        let is_compared = self.vote.is_some() && context.scenario.copied_node.is_some();
        let record = self.replica.iter_shard_records().next().filter(|_| is_compared);
        self.incarnations = record.map(|(_, record)| record.incarnations);
        if self.vote.is_some() && std::mem::take(&mut self.is_damaged) {
            count_branch("model: damaged node votes again");
        }
    }

    fn has_lost_state(&self) -> bool {
        self.disk.record.as_ref().is_some_and(|record| record.state.has_lost_state())
    }

    fn recover_replica(&mut self, context: &Context) {
        self.start_count += 1;
        self.now = Duration::ZERO;
        let node = context.scenario.get_node_id(self.address);
        let map = self.disk.map.as_ref().unwrap_or(&context.map).clone();
        self.replica =
            Replica::new(map, node, self.start_count << 32 | (self.address as u64) << 16);
        self.replica.set_page_length(context.scenario.page_length);
        self.replica.set_copy_request_bytes(context.scenario.copy_request_bytes);
        if let Some(log) = &self.disk.log {
            self.replica.restore_log(context.database, log.clone());
        }
        if let Some(record) = self.disk.record.clone() {
            self.replica.replay(0, Change::Shard(SHARD, record));
        }
    }

    /// Checks that the log in memory and the one on disk agree, and that the pages at the base and
    /// at every later index are those of the history up to that index.
    fn verify_logs(&self, context: &Context, effects: &mut Effects) {
        let empty = Log::default();
        let in_memory = self.replica.get_log(context.database).unwrap_or(&empty);
        let on_disk = self.disk.log.as_ref().unwrap_or(&empty);
        let summarize = |log: &Log| (log.get_promised(), log.compute_state());
        let has_expected_pages = |log: &Log| {
            let indexes = log.get_base().head.position.index..=log.get_head().position.index;
            indexes.filter_map(|index| log.find_head(index)).all(|Head { position, .. }| {
                read_pages(&log.build_view(context.database, position.index))
                    .is_some_and(|pages| context.get_history(position).matches_pages(&pages))
            })
        };
        if summarize(in_memory) != summarize(on_disk)
            || !has_expected_pages(in_memory)
            || !has_expected_pages(on_disk)
        {
            let description = format!("in memory: {in_memory:?}; on disk: {on_disk:?}");
            effects.report_violation(SafetyProperty::ReplicaMatchesHistory, description);
        }
    }

    /// Asks a copy of the replica for the state that it would send with a promise.
    fn query_vote(&self, context: &Context) -> Option<(Head, History)> {
        let (mut disk, mut effects) = (Disk::default(), Effects::default());
        let output = &mut Output { address: self.address, disk: &mut disk, effects: &mut effects };
        let (database, config_epoch) = (context.database, self.config_epoch);
        let request = Request::Query { database, config_epoch, token: 1 };
        self.replica.clone().handle_request(ConnectionId(0), Role::Host, request, self.now, output);
        match effects.messages.pop()?.payload {
            Payload::Reply(Reply::State { state, .. }) => {
                Some((state.head, context.get_history(state.head.position).clone()))
            }
            _ => None,
        }
    }
}
