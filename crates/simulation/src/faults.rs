//! The random faults, and the bookkeeping that keeps disk damage within the failure model.

use std::time::Duration;

use pagegate_replication::instrumentation::count_branch;

use crate::random::Distributions;
use crate::{Endpoint, SimulatedDisk, Simulation, Termination};

/// The nodes that a profile with `exceeds_failure_model` damages at any time.
pub(crate) const UNRELIABLE_NODES: [usize; 2] = [0, 1];

/// A kind of fault. Those of single frames are in the network's profile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    PartitionLink,
    PartitionNode,
    /// Cuts most of a host's links to nodes, each for its own duration.
    PartitionHost,
    Disconnect,
    PauseHost,
    PauseNode,
    StallWal,
    StallMaintenance,
    CrashHost,
    Terminate(Termination),
    TerminateAtDiskOperation(Termination),
    TerminateAll(Termination),
    FailFsync,
    EvictCache,
    LimitSpace,
    LimitSpaceOnAll,
    LimitInodes,
    DeclareIntact,
    RollBack,
    Wipe,
    CorruptWal,
    CorruptSegment,
    LoseSegment,
    CorruptManifest,
    CorruptBothManifests,
    /// A block of any file overwrites a block of a file of this kind.
    MisdirectWrite(FileKind),
    LoseWrite(FileKind),
    /// A block cannot be read until it is written again.
    FailReads(FileKind),
    /// Files cannot be opened during one start, and are intact afterwards.
    FailOpens(FileKind),
    LoseFile(FileKind),
    /// Every file is removed, also while the node runs.
    RemoveAllFiles,
}

/// The files that a fault damages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// The WAL's segments and its root.
    Wal,
    Any,
}

impl Fault {
    /// Every fault, with its typical weight.
    pub(crate) const WEIGHTS: [(Self, u32); 39] = [
        (Self::PartitionLink, 12),
        (Self::PartitionNode, 8),
        (Self::PartitionHost, 8),
        (Self::Disconnect, 4),
        (Self::PauseHost, 3),
        (Self::PauseNode, 3),
        (Self::StallWal, 2),
        (Self::StallMaintenance, 2),
        (Self::CrashHost, 2),
        (Self::Terminate(Termination::Crash), 2),
        (Self::Terminate(Termination::PowerLoss), 2),
        (Self::TerminateAtDiskOperation(Termination::Crash), 4),
        (Self::TerminateAtDiskOperation(Termination::PowerLoss), 4),
        (Self::TerminateAll(Termination::Crash), 1),
        (Self::TerminateAll(Termination::PowerLoss), 2),
        (Self::FailFsync, 4),
        (Self::EvictCache, 2),
        (Self::LimitSpace, 2),
        (Self::LimitSpaceOnAll, 1),
        (Self::LimitInodes, 1),
        (Self::DeclareIntact, 4),
        (Self::RollBack, 6),
        (Self::Wipe, 4),
        (Self::CorruptWal, 3),
        (Self::CorruptSegment, 3),
        (Self::LoseSegment, 1),
        (Self::CorruptManifest, 1),
        (Self::CorruptBothManifests, 1),
        (Self::MisdirectWrite(FileKind::Wal), 3),
        (Self::LoseWrite(FileKind::Wal), 3),
        (Self::FailReads(FileKind::Wal), 2),
        (Self::FailOpens(FileKind::Wal), 2),
        (Self::LoseFile(FileKind::Wal), 1),
        (Self::MisdirectWrite(FileKind::Any), 4),
        (Self::LoseWrite(FileKind::Any), 3),
        (Self::FailReads(FileKind::Any), 3),
        (Self::FailOpens(FileKind::Any), 3),
        (Self::LoseFile(FileKind::Any), 1),
        (Self::RemoveAllFiles, 1),
    ];

    /// Returns whether a node or its peers can always notice this fault. Only such faults may
    /// exceed the failure model. A declaration of an intact disk can hide an incarnation.
    pub(crate) fn is_detectable(self) -> bool {
        !matches!(
            self,
            Self::RollBack
                | Self::CorruptWal
                | Self::DeclareIntact
                | Self::MisdirectWrite(_)
                | Self::LoseWrite(_)
        )
    }
}

impl Simulation {
    /// Records that the disk of `node` has injected damage, which the node may then report.
    pub fn mark_damaged(&mut self, node: usize) {
        self.nodes[node].mark_damaged();
    }

    /// Returns whether `node` has injected damage that no audit has found repaired.
    pub fn is_damaged(&self, node: usize) -> bool {
        self.nodes[node].is_damaged
    }

    /// Cuts the power of `node` and gives it `disk`, or an empty one. The node stays down.
    pub fn replace_disk(&mut self, node: usize, disk: Option<SimulatedDisk>) {
        self.stop_node(node, Termination::PowerLoss);
        self.mark_damaged(node);
        self.nodes[node].disk = disk.unwrap_or_else(|| SimulatedDisk::new(self.random.u64(..)));
    }

    pub(crate) fn inject_random_fault(&mut self) {
        let Some(fault) = self.random.draw_weighted(&self.profile.fault_weights) else { return };
        let (node, host) =
            (self.random.usize(..self.nodes.len()), self.random.usize(..self.hosts.len()));
        let duration = self.random.draw_duration(self.profile.max_fault_duration);
        let endpoints = self.list_endpoints();
        let other = self.random.draw_item(&endpoints);
        let disk = self.nodes[node].disk.clone();
        self.write_trace(format_args!(
            "{fault:?}: node {node}, host {host}, {other:?}, {duration:?}"
        ));
        if self.profile.fault_weights.iter().any(|(fault, _)| *fault == Fault::RollBack)
            && self.random.draw_chance(0.3)
        {
            let snapshot =
                crate::instrumentation::run_without_counting(|| disk.copy_synced_state());
            self.nodes[node].snapshots.push(snapshot);
        }
        match fault {
            Fault::PartitionLink => {
                count_branch("fault: one-way partition");
                let is_inbound = self.random.bool();
                self.partition_direction(node, other, is_inbound, duration);
            }
            Fault::PartitionNode => {
                count_branch("fault: partition of a node");
                let directions: &[bool] =
                    self.random.draw_item(&[&[true], &[false], &[true, false][..]]);
                for other in endpoints {
                    for is_inbound in directions {
                        self.partition_direction(node, other, *is_inbound, duration);
                    }
                }
            }
            Fault::PartitionHost => {
                count_branch("fault: partition of a host");
                for node in 0..self.nodes.len() {
                    let duration = duration * self.random.u32(..4) / 2;
                    self.partition_direction(node, Endpoint::Host(host), true, duration);
                }
            }
            Fault::Disconnect => {
                count_branch("fault: connection closed");
                self.disconnect_link(other, node, duration);
            }
            Fault::PauseHost => {
                count_branch("fault: host paused");
                self.pause_process(Endpoint::Host(host), duration);
            }
            Fault::PauseNode => {
                count_branch("fault: node paused");
                self.pause_process(Endpoint::Node(node), duration);
            }
            Fault::StallWal => {
                count_branch("fault: WAL stalled");
                self.stall_wal(node, duration);
            }
            Fault::StallMaintenance => {
                count_branch("fault: checkpoint stalled");
                self.stall_maintenance(node, duration);
            }
            Fault::CrashHost => {
                count_branch("fault: host crashed");
                self.crash_host(host);
            }
            Fault::Terminate(termination) => {
                count_branch(match termination {
                    Termination::Crash => "fault: node crashed",
                    Termination::PowerLoss => "fault: node lost power",
                });
                self.restart_node_later(node, termination);
            }
            Fault::TerminateAtDiskOperation(termination) => {
                count_branch(match termination {
                    Termination::Crash => "fault: crash at a disk operation",
                    Termination::PowerLoss => "fault: power loss at a disk operation",
                });
                disk.plan_termination(self.random.u32(..40), termination);
            }
            Fault::TerminateAll(termination) => {
                count_branch(match termination {
                    Termination::Crash => "fault: all nodes crashed",
                    Termination::PowerLoss => "fault: all nodes lost power",
                });
                (0..self.nodes.len()).for_each(|node| self.restart_node_later(node, termination));
            }
            Fault::FailFsync => {
                count_branch("fault: fsync failure");
                disk.plan_sync_failure(self.random.u32(..12));
            }
            Fault::EvictCache => {
                count_branch("fault: page cache evicted");
                disk.evict_clean_blocks();
            }
            Fault::LimitSpace => {
                count_branch("fault: space limited");
                self.limit_space(node, duration);
            }
            Fault::LimitSpaceOnAll => {
                count_branch("fault: space limited on all nodes");
                (0..self.nodes.len()).for_each(|node| self.limit_space(node, duration));
            }
            Fault::LimitInodes => {
                count_branch("fault: inodes limited");
                disk.limit_free_inodes(Some(self.random.u64(..4)));
                let state = &mut self.nodes[node];
                (state.space_limit_end, state.has_had_space_limit) =
                    (Some(self.now + duration), true);
            }
            Fault::DeclareIntact => {
                for node in 0..self.nodes.len() {
                    if !self.nodes[node].is_damaged
                        && self.update_node(node, |core, now| core.declare_intact(now)) > Some(0)
                    {
                        count_branch("fault: disk declared intact");
                        self.has_declared_intact = true;
                    }
                }
            }
            _ => self.inject_damage(fault, node),
        }
    }

    fn partition_direction(
        &mut self,
        node: usize,
        other: Endpoint,
        is_inbound: bool,
        duration: Duration,
    ) {
        let node = Endpoint::Node(node);
        let (from, to) = if is_inbound { (other, node) } else { (node, other) };
        self.partition_link(from, to, duration);
    }

    fn limit_space(&mut self, node: usize, duration: Duration) {
        let max_free_bytes = self.random.draw_item(&[0, 4096, 64 << 10]);
        let state = &mut self.nodes[node];
        state.disk.limit_free_bytes(Some(self.random.u64(..=max_free_bytes)));
        (state.space_limit_end, state.has_had_space_limit) = (Some(self.now + duration), true);
    }

    /// Damages the disk of `node`, unless a node that shares a shard with it still has damage.
    fn inject_damage(&mut self, fault: Fault, mut node: usize) {
        if self.profile.exceeds_failure_model {
            node = self.random.draw_item(&UNRELIABLE_NODES);
        } else if (0..self.nodes.len())
            .any(|peer| peer != node && self.shares_shard(node, peer) && !self.audit_repair(peer))
        {
            return;
        }
        let prefix = match fault {
            Fault::CorruptWal => "wal-",
            Fault::CorruptSegment | Fault::LoseSegment => "segment-",
            Fault::CorruptManifest | Fault::CorruptBothManifests => "manifest-",
            Fault::MisdirectWrite(kind)
            | Fault::LoseWrite(kind)
            | Fault::FailReads(kind)
            | Fault::FailOpens(kind)
            | Fault::LoseFile(kind)
                if kind == FileKind::Wal =>
            {
                "wal-"
            }
            Fault::RollBack | Fault::Wipe | Fault::RemoveAllFiles => "",
            _ if self.profile.storage.max_resident_log_count == 0 && self.random.bool() => "index-",
            _ => self.random.draw_item(&[
                "segment-",
                "segment-",
                "tail-",
                "catalog-",
                "manifest-",
                "",
            ]),
        };
        let disk = self.nodes[node].disk.clone();
        let mut files = disk.list_files(prefix);
        files.retain(|(name, length)| *length > 0 && !name.starts_with("reserve-"));
        let Some((name, length)) = self.random.choice(&files) else { return };
        let offset = self.random.u64(..length);
        match fault {
            Fault::RollBack => {
                let snapshots = &mut self.nodes[node].snapshots;
                if snapshots.is_empty() {
                    return;
                }
                count_branch("fault: disk rolled back");
                let snapshot = snapshots.remove(self.random.usize(..snapshots.len()));
                self.replace_disk(node, Some(snapshot));
            }
            Fault::Wipe => {
                count_branch("fault: disk wiped");
                self.replace_disk(node, None);
            }
            Fault::CorruptWal => {
                count_branch("fault: bit flipped in the WAL");
                // Most of a small frame is padding.
                disk.flip_bit(name, offset / 4096 * 4096 + offset % 64);
            }
            Fault::CorruptSegment => {
                count_branch("fault: bit flipped in a segment");
                disk.flip_bit(name, offset);
            }
            Fault::LoseSegment => {
                count_branch("fault: segment lost");
                disk.lose_file(name);
            }
            Fault::CorruptManifest => {
                count_branch("fault: bit flipped in one manifest");
                disk.flip_bit(name, offset);
            }
            Fault::CorruptBothManifests => {
                count_branch("fault: bit flipped in both manifests");
                files.iter().for_each(|(name, length)| disk.flip_bit(name, offset % length));
            }
            Fault::MisdirectWrite(_) => {
                count_branch("fault: write misdirected");
                // A block of the same kind at the same offset is the most likely to pass a check.
                let sources = if self.random.bool() { files.clone() } else { disk.list_files("") };
                let (source, length) = self.random.choice(&sources).expect("it has the target");
                let is_same_offset = source != name && self.random.bool();
                let source_offset =
                    if is_same_offset { offset } else { self.random.u64(..=*length) };
                disk.misdirect_block((source, source_offset), (name, offset));
            }
            Fault::LoseWrite(_) => {
                count_branch("fault: write lost");
                disk.lose_last_write(name);
            }
            Fault::FailReads(_) => {
                count_branch("fault: block unreadable");
                disk.fail_reads(name, offset);
            }
            Fault::FailOpens(_) => {
                count_branch("fault: files unreadable during one start");
                let has_all_failed = self.random.bool();
                self.stop_node(node, Termination::Crash);
                for (other, _) in files.iter().filter(|(other, _)| has_all_failed || other == name)
                {
                    disk.fail_opens(other);
                }
            }
            Fault::LoseFile(_) => {
                count_branch("fault: file lost");
                disk.lose_file(name);
            }
            Fault::RemoveAllFiles => {
                count_branch("fault: all files removed");
                disk.list_files("").iter().for_each(|(name, _)| disk.lose_file(name));
            }
            _ => unreachable!("{fault:?} damages no disk"),
        }
        self.mark_damaged(node);
        if !self.nodes[node].is_running() || self.random.bool() {
            self.restart_node_later(node, Termination::Crash);
        }
    }
}
