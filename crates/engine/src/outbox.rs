//! The node's output gate: every message waits for the fsync of the changes before it.

mod messages;

use std::collections::{BTreeMap, VecDeque};

use pagegate_protocol::{Ack, DatabaseId, NodeId, Record, Reply, Request, ShardId, codec};
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, ReadTask, ReplicaOutput, WalReference,
};

use self::messages::Messages;
use crate::wal::{HEADER_BYTES, SlotTable, compute_frame_charge, encode_change};

/// The size of the open group at which the node takes only hosts' small requests.
const MAX_GROUP_BYTES: usize = 16 << 20;
/// The size at which it takes none. It holds a second of peak load, while the disk stalls.
const MAX_EXTENDED_GROUP_BYTES: usize = 64 << 20;

/// The copy of a deleted database is smaller than this, and is always accepted.
const MIN_COPY_LIMIT_BYTES: u64 = 2048;

/// Where a message goes: a reply to an accepted connection, or a request to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Destination {
    Connection(ConnectionId),
    Peer(NodeId),
}

/// One group commit: a WAL frame, and the messages to send once it is durable.
#[derive(Debug, Default)]
pub struct Group {
    pub first_lsn: u64,
    pub entry_count: u32,
    /// Space for the header, then the changes.
    pub frame: Vec<u8>,
    /// The WAL below this LSN is no longer needed.
    pub checkpoint_lsn: u64,
    pub is_disk_low: bool,
    /// The version of the map that is durable with this group.
    pub map_version: u64,
    messages: Messages,
}

impl Group {
    /// Removes the encoded messages, in frames that are in order for each destination.
    pub fn take_messages(&mut self, send: impl FnMut(Destination, Vec<u8>)) {
        self.messages.take_frames(send);
    }
}

/// Collects the outputs of the replica.
#[derive(Debug, Default)]
pub struct Outbox {
    open: Group,
    /// An empty group, whose buffers the next one uses.
    spare: Group,
    slots: SlotTable,
    pub next_lsn: u64,
    /// The changes below this LSN are fsynced.
    pub durable_lsn: u64,
    /// The shards with a repair that is not fsynced, each with the LSN that follows it.
    pub unsynced_repairs: BTreeMap<ShardId, u64>,
    /// The charges of all frames handed to the WAL, replayed ones included.
    pub wal_offset: u64,
    pub reads: VecDeque<ReadTask>,
    pub copies: VecDeque<CopyTask>,
    /// Whether the WAL or the disk is too full for more data.
    pub is_storage_full: bool,
    /// Whether requests that add to the WAL wait for a checkpoint.
    pub is_wal_blocked: bool,
    pub is_disk_low: bool,
    /// Whether a record, a copy or a merge waits for disk space.
    pub needs_disk_space: bool,
    /// Whether that is so, and the peers can replace whatever the files `orphan-*` hold.
    pub may_remove_orphans: bool,
    /// That of the `Node`, at the last tick.
    pub has_refused_record: bool,
    /// Whether a chunk or a voter's copy lacked disk space then.
    pub reports_full_disk: bool,
    /// The disk space that copies from peers and compactions may take.
    pub spare_disk_bytes: u64,
    /// The part of it that the copies of a voter may take.
    pub voter_disk_bytes: u64,
    /// The part of it that the copies of a learner may take.
    pub learner_disk_bytes: u64,
    pub drops_acks: bool,
    /// Whether copies from peers wait for a checkpoint.
    pub defers_copies: bool,
}

impl Outbox {
    pub fn new(next_lsn: u64, wal_offset: u64) -> Self {
        Self {
            next_lsn,
            durable_lsn: next_lsn,
            wal_offset,
            spare_disk_bytes: u64::MAX,
            voter_disk_bytes: u64::MAX,
            learner_disk_bytes: u64::MAX,
            ..Self::default()
        }
    }

    pub fn has_output(&self) -> bool {
        self.open.entry_count > 0 || self.open.messages.count_bytes() > 0
    }

    /// Returns the size of the open group's entries and messages.
    pub fn count_open_bytes(&self) -> usize {
        self.open.frame.len() + self.open.messages.count_bytes()
    }

    pub fn is_group_full(&self) -> bool {
        self.count_open_bytes() >= MAX_GROUP_BYTES
    }

    /// Returns whether the open group takes small requests although it is full.
    pub fn can_extend_group(&self) -> bool {
        self.count_open_bytes() < MAX_EXTENDED_GROUP_BYTES
            // Two groups can be unwritten, and each goes to the WAL and then to a segment.
            && self.spare_disk_bytes >= 4 * MAX_EXTENDED_GROUP_BYTES as u64
    }

    /// Returns `wal_offset` with the charge of the open frame.
    pub fn get_open_offset(&self) -> u64 {
        self.wal_offset + compute_frame_charge(self.open.frame.len(), self.open.entry_count)
    }

    /// Adds the entry that `encode` appends to the open frame, and returns its LSN.
    fn add_entry(&mut self, encode: impl FnOnce(&SlotTable, &mut Vec<u8>)) -> u64 {
        if self.open.entry_count == 0 {
            self.open.frame.resize(HEADER_BYTES, 0);
        }
        encode(&self.slots, &mut self.open.frame);
        self.open.entry_count += 1;
        self.next_lsn += 1;
        self.next_lsn - 1
    }

    /// Makes `next_lsn` a position at which a replay can start. No partition may be lent.
    pub(crate) fn begin_slot_table(&mut self) {
        self.slots.begin_table();
    }

    /// Makes `partition` ready for a lent partition. The LSNs that it assigns are lower bounds of those
    /// that [`Self::append_output`] assigns.
    pub fn prepare_partition(&self, partition: &mut Self) {
        (partition.next_lsn, partition.drops_acks) = (self.next_lsn, self.drops_acks);
        partition.slots.follow_table(&self.slots);
    }

    /// Moves the entries and messages of `other` to the end of the open group.
    pub fn append_output(&mut self, other: &mut Self) {
        let Group { frame, entry_count, messages, .. } = &mut other.open;
        if *entry_count > 0 {
            if self.open.entry_count == 0 {
                std::mem::swap(&mut self.open.frame, frame);
            } else {
                self.open.frame.extend_from_slice(&frame[HEADER_BYTES..]);
            }
            frame.clear();
            frame.shrink_to(MAX_GROUP_BYTES / 4);
            self.next_lsn += u64::from(*entry_count);
            self.open.entry_count += std::mem::take(entry_count);
        }
        self.open.messages.append_messages(messages);
    }

    pub fn take_group(&mut self) -> Group {
        let mut group = std::mem::replace(&mut self.open, std::mem::take(&mut self.spare));
        group.first_lsn = self.next_lsn - u64::from(group.entry_count);
        self.wal_offset += compute_frame_charge(group.frame.len(), group.entry_count);
        group
    }

    pub fn complete_group(&mut self, mut group: Group) {
        self.durable_lsn = group.first_lsn + u64::from(group.entry_count);
        self.unsynced_repairs.retain(|_, end_lsn| *end_lsn > self.durable_lsn);
        if group.frame.capacity() <= 4 * MAX_GROUP_BYTES {
            group.frame.clear();
            self.spare = Group { frame: group.frame, messages: group.messages, ..Group::default() };
        }
    }
}

impl ReplicaOutput for Outbox {
    fn persist(&mut self, change: &Change) -> u64 {
        self.add_entry(|_, frame| encode_change(change, frame))
    }

    fn persist_extension(
        &mut self,
        log: (DatabaseId, &mut WalReference),
        record: &Record,
        durable_index: u64,
    ) -> u64 {
        self.add_entry(|slots, frame| slots.encode_batch(log, record, durable_index, frame))
    }

    #[inline]
    fn send_reply(&mut self, connection: ConnectionId, reply: &Reply) {
        let (messages, destination) =
            (&mut self.open.messages, Destination::Connection(connection));
        match *reply {
            Reply::Ack { .. } if self.drops_acks => {}
            Reply::Ack { nonce, head, incarnations } => {
                let ack = Ack { nonce, head, incarnations };
                messages.add_message(destination, |bytes| ack.encode_into(bytes));
            }
            _ => messages.add_message(destination, |bytes| codec::encode_into(reply, bytes)),
        }
    }

    fn send_request(&mut self, node: NodeId, request: &Request) {
        let encode = |bytes: &mut _| codec::encode_into(request, bytes);
        self.open.messages.add_message(Destination::Peer(node), encode);
    }

    fn start_read(&mut self, task: ReadTask) {
        self.reads.push_back(task);
    }

    fn start_copy(&mut self, task: CopyTask) {
        self.copies.push_back(task);
    }

    fn report_repair(&mut self, shard: ShardId) {
        if self.next_lsn > self.durable_lsn {
            self.unsynced_repairs.insert(shard, self.next_lsn);
        }
    }

    fn is_overloaded(&self) -> bool {
        self.defers_copies || self.is_wal_blocked || self.is_group_full()
    }

    fn is_disk_low(&self) -> bool {
        self.is_disk_low
    }

    /// A copy is written to the WAL and then to a segment.
    fn get_copy_limit_bytes(&self, is_learner: bool) -> u64 {
        let spare_bytes = if is_learner { self.learner_disk_bytes } else { self.voter_disk_bytes };
        let limit = (spare_bytes / 2).saturating_sub(self.open.frame.len() as u64);
        limit.max(MIN_COPY_LIMIT_BYTES)
    }
}
