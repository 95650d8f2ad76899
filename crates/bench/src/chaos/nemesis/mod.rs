//! Injects overlapping faults into the nodes and hosts of a run on one machine.
//!
//! It stays within the failure model: after it damages a disk, it damages no other until that
//! node's status shows every shard complete. Every other kind of fault continues meanwhile. A
//! destroyed node counts as a damaged disk until it is in no shard.

mod disk;
mod membership;
mod revocation;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use pagegate_cli::local_cluster::{LocalCluster, to_node_id};
use pagegate_protocol::admin::{Fault, Latency};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use tokio::time::{Instant, sleep, timeout};

pub(super) use self::membership::Membership;
use self::revocation::Revocations;
use super::host::PROGRESS_TIMEOUT;
use super::host_processes::{HostProcesses, read_monotonic_clock};
use super::options::LocalOptions;

/// The nodes' `scrub_interval`.
pub(super) const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node runs without faults before its status is trusted to show a flipped bit.
const DETECTION_TIME: Duration = SCRUB_INTERVAL.saturating_mul(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const INJECTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FaultKind {
    KillHost,
    KillAllHosts,
    PauseHost,
    KillNode,
    KillAllNodes,
    PauseNode,
    PauseAllNodes,
    Stall,
    DropAcks,
    Disconnect,
    Partition,
    WipeDisk,
    RollBackDisk,
    FlipBit,
    /// Damage to the same blocks in both copies of the index.
    LoseIndexBlock,
    /// A wipe after which hosts reach only that node and a lagging one, and it cannot catch up.
    WipeWithLostSource,
    AddNode,
    RemoveNode,
    DestroyNode,
    /// The kill of a node that is in a joint configuration.
    KillDuringChange,
    /// A disk fault or the destruction of a node that is in a joint configuration.
    DamageDuringChange,
    /// The hosts get a new credential, and their previous one is revoked.
    RevokeCredential,
}

use FaultKind::*;

const DISK_FAULTS: [FaultKind; 5] =
    [WipeDisk, RollBackDisk, FlipBit, LoseIndexBlock, WipeWithLostSource];
const MEMBERSHIP_FAULTS: [FaultKind; 3] = [AddNode, RemoveNode, DestroyNode];
const OTHER_FAULTS: [FaultKind; 11] = [
    KillHost,
    KillAllHosts,
    PauseHost,
    KillNode,
    KillAllNodes,
    PauseNode,
    PauseAllNodes,
    Stall,
    DropAcks,
    Disconnect,
    Partition,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Target {
    Host(usize),
    Node(usize),
}

/// A process that is killed or paused until `end`.
struct Outage {
    target: Target,
    is_killed: bool,
    end: Instant,
}

pub(super) struct Nemesis {
    pub cluster: LocalCluster,
    pub hosts: HostProcesses,
    pub fault_counts: BTreeMap<FaultKind, usize>,
    random: Xoshiro256PlusPlus,
    /// The round trip of a node without a fault.
    latency: Latency,
    directory: PathBuf,
    log: File,
    outages: Vec<Outage>,
    /// What remains of the current permutations of the disk, other and membership faults.
    schedules: [Vec<FaultKind>; 3],
    /// `None` if the nodes are fixed.
    membership: Option<Membership>,
    revocations: Revocations,
}

impl Nemesis {
    pub fn new(
        cluster: LocalCluster,
        hosts: HostProcesses,
        membership: Option<Membership>,
        directory: &Path,
        options: &LocalOptions,
    ) -> Result<Self> {
        let mut kinds = [&DISK_FAULTS[..], &OTHER_FAULTS, &[RevokeCredential]].concat();
        if membership.is_some() {
            kinds.extend(MEMBERSHIP_FAULTS.iter().chain(&[KillDuringChange, DamageDuringChange]));
        }
        Ok(Self {
            cluster,
            hosts,
            fault_counts: kinds.into_iter().map(|kind| (kind, 0)).collect(),
            random: Xoshiro256PlusPlus::seed_from_u64(options.load.seed),
            latency: options.latency,
            directory: directory.into(),
            log: File::create(directory.join("faults.log"))?,
            outages: Vec::new(),
            schedules: Default::default(),
            membership,
            revocations: Revocations::default(),
        })
    }

    /// Starts a membership change, injects one disk fault among several others, ends them all, and
    /// waits for the repair.
    pub async fn run_round(&mut self) -> Result<()> {
        let change = self.membership.is_some().then(|| self.take_fault(2, &MEMBERSHIP_FAULTS));
        let disk_fault = match change {
            Some(DestroyNode) => DestroyNode,
            _ => self.select_disk_fault(),
        };
        // Without a restart, the repair of a destroyed node must need no operator.
        let restarts_nodes = disk_fault != DestroyNode || self.random.random_bool(0.5);
        if let Some(change) = change {
            self.start_change(change).await?;
        }
        let disk_fault_step = self.random.random_range(0..3);
        for step in 0..self.random.random_range(4..8) {
            if change.is_some() && restarts_nodes && self.random.random_bool(0.4) {
                self.kill_changing_node().await?;
            }
            let kind = match self.take_fault(1, &OTHER_FAULTS) {
                KillNode if !restarts_nodes => PauseNode,
                KillAllNodes if !restarts_nodes => PauseAllNodes,
                kind => kind,
            };
            self.inject_fault(kind).await?;
            if step == disk_fault_step {
                // The copy of a disk then precedes the revocation, and its rollback may follow that.
                self.start_revocation()?;
                self.inject_fault(disk_fault).await?;
            }
            let gap = self.draw_duration(100, 2000);
            self.wait_for(gap).await?;
        }
        self.wait_for_outages().await?;
        if change.is_some() {
            self.finish_change(restarts_nodes).await?;
        }
        self.wait_for_repair().await?;
        if matches!(disk_fault, FlipBit | LoseIndexBlock) {
            self.wait_for(DETECTION_TIME).await?;
            self.wait_for_repair().await?;
        }
        self.finish_revocation().await?;
        self.restart_hosts_without_seeds().await
    }

    /// A kind that has found no file to damage is tried again before any other is repeated.
    fn select_disk_fault(&mut self) -> FaultKind {
        let drawn = self.take_fault(0, &DISK_FAULTS);
        let is_missing = |kind: &FaultKind| self.fault_counts.get(kind) == Some(&0);
        std::iter::once(drawn).chain(DISK_FAULTS).find(is_missing).unwrap_or(drawn)
    }

    /// Waits until one status query shows every shard complete on every node, and no change.
    pub async fn wait_for_repair(&mut self) -> Result<()> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        while let Some(reason) = self.find_wait_reason().await? {
            if Instant::now() >= deadline {
                bail!("no repair within {PROGRESS_TIMEOUT:?} after the faults ended: {reason}");
            }
            self.wait_for(POLL_INTERVAL).await?;
        }
        self.write_log("every shard is complete")
    }

    async fn find_wait_reason(&mut self) -> Result<Option<String>> {
        match self.cluster.find_wait_reason().await? {
            None if self.membership.is_some() => Ok(self.find_unfinished_change().await),
            reason => Ok(reason),
        }
    }

    /// Returns the nodes that were neither removed nor destroyed.
    pub fn list_nodes(&self) -> Vec<usize> {
        let destroyed = self.membership.as_ref().and_then(|membership| membership.destroyed_node);
        self.cluster.list_node_indexes().filter(|index| Some(*index) != destroyed).collect()
    }

    fn draw_node(&mut self) -> usize {
        let nodes = self.list_nodes();
        nodes[self.random.random_range(0..nodes.len())]
    }

    fn has_outage(&self, node: usize) -> bool {
        self.outages.iter().any(|outage| outage.target == Target::Node(node))
    }

    fn count_fault(&mut self, kind: FaultKind, is_injected: bool) {
        *self.fault_counts.entry(kind).or_default() += usize::from(is_injected);
    }

    fn take_fault(&mut self, schedule_index: usize, kinds: &[FaultKind]) -> FaultKind {
        let schedule = &mut self.schedules[schedule_index];
        if schedule.is_empty() {
            schedule.extend(kinds);
            schedule.shuffle(&mut self.random);
        }
        schedule.pop().expect("refilled above")
    }

    fn draw_duration(&mut self, min_ms: u64, max_ms: u64) -> Duration {
        Duration::from_millis(self.random.random_range(min_ms..=max_ms))
    }

    async fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let (node, host_count) = (self.draw_node(), self.hosts.get_host_count());
        let host = self.random.random_range(0..host_count);
        // Some faults outlast the durability_timeout of the constrained hosts.
        let max_ms = *[300, 1500, 1500, 4000].choose(&mut self.random).expect("not empty");
        let duration = self.draw_duration(max_ms / 4, max_ms);
        let selection = self.random.random_bool(0.6).then_some(node);
        self.write_log(&format!("{kind:?} for {duration:?}"))?;
        let (targets, is_killed) = match kind {
            KillHost | PauseHost => (vec![Target::Host(host)], kind == KillHost),
            KillNode | PauseNode => (vec![Target::Node(node)], kind == KillNode),
            KillAllHosts => ((0..host_count).map(Target::Host).collect(), true),
            KillAllNodes | PauseAllNodes => {
                (self.list_nodes().into_iter().map(Target::Node).collect(), kind == KillAllNodes)
            }
            Stall | DropAcks | Disconnect | Partition => {
                let fault = match kind {
                    Stall => Fault::Stall(duration),
                    DropAcks => Fault::DropAcks(duration),
                    Disconnect => Fault::Disconnect,
                    _ => self.draw_partition(duration),
                };
                return self.send_fault(kind, selection, fault).await;
            }
            WipeDisk | RollBackDisk | FlipBit | LoseIndexBlock | DestroyNode => {
                return self.damage_disk(kind, node).await;
            }
            WipeWithLostSource => return self.wipe_with_lost_source(node).await,
            AddNode | RemoveNode | KillDuringChange | DamageDuringChange | RevokeCredential => {
                unreachable!("another module injects {kind:?}")
            }
        };
        for target in targets {
            let duration = duration + self.draw_duration(0, 300);
            self.start_outage(target, is_killed, duration).await?;
        }
        self.count_fault(kind, true);
        Ok(())
    }

    fn draw_partition(&mut self, duration: Duration) -> Fault {
        let ids = self.list_nodes().into_iter().map(to_node_id);
        let nodes: Vec<_> = ids.filter(|_| self.random.random_bool(0.6)).collect();
        Fault::Partition {
            hosts: self.random.random_bool(0.7) || nodes.is_empty(),
            nodes,
            duration,
        }
    }

    /// Sends `fault` to `node`, or to all. It counts if a node applied it; others may be down.
    async fn send_fault(
        &mut self,
        kind: FaultKind,
        node: Option<usize>,
        fault: Fault,
    ) -> Result<()> {
        let mut is_applied = false;
        for index in node.map_or_else(|| self.list_nodes(), |node| vec![node]) {
            if !self.has_outage(index) {
                is_applied |= self.apply_fault(index, fault.clone()).await?;
            }
        }
        self.count_fault(kind, is_applied);
        Ok(())
    }

    /// Returns whether `node` applied `fault`.
    async fn apply_fault(&mut self, node: usize, fault: Fault) -> Result<bool> {
        let call = self.cluster.get_admin().inject_fault(Some(to_node_id(node)), fault.clone());
        let is_applied = matches!(timeout(INJECTION_TIMEOUT, call).await, Ok(Ok(())));
        self.write_log(&format!("node {node}: {fault:?}, applied: {is_applied}"))?;
        Ok(is_applied)
    }

    async fn wait_for_outages(&mut self) -> Result<()> {
        while !self.outages.is_empty() {
            self.wait_for(POLL_INTERVAL).await?;
        }
        Ok(())
    }

    /// Kills or pauses `target` for `duration`. A process that is already killed stays so.
    async fn start_outage(
        &mut self,
        target: Target,
        kills: bool,
        duration: Duration,
    ) -> Result<()> {
        self.check_processes()?;
        let previous = self.outages.extract_if(.., |outage| outage.target == target).next();
        let was_killed = previous.is_some_and(|outage| outage.is_killed);
        match (target, kills) {
            _ if was_killed => {}
            (Target::Host(index), true) => self.hosts.kill_host(index).await?,
            (Target::Host(index), false) => self.hosts.send_signal(index, Signal::STOP)?,
            (Target::Node(index), true) => self.cluster.kill_node(index)?,
            (Target::Node(index), false) => self.cluster.pause_node(index)?,
        }
        let is_killed = kills || was_killed;
        self.outages.push(Outage { target, is_killed, end: Instant::now() + duration });
        self.write_log(&format!("{target:?} is {}", if is_killed { "killed" } else { "paused" }))
    }

    /// Sleeps for `duration`, and ends the outages that are due meanwhile.
    pub async fn wait_for(&mut self, duration: Duration) -> Result<()> {
        let end = Instant::now() + duration;
        loop {
            self.check_processes()?;
            self.poll_revocations().await?;
            let now = Instant::now();
            let due: Vec<_> = self.outages.extract_if(.., |outage| outage.end <= now).collect();
            for Outage { target, is_killed, .. } in due {
                match (target, is_killed) {
                    (Target::Host(index), true) => self.hosts.start_host(index)?,
                    (Target::Host(index), false) => self.hosts.send_signal(index, Signal::CONT)?,
                    (Target::Node(index), true) => self.cluster.start_node(index)?,
                    (Target::Node(index), false) => self.cluster.resume_node(index)?,
                }
                self.write_log(&format!("{target:?} runs again"))?;
            }
            if now >= end {
                return Ok(());
            }
            sleep(POLL_INTERVAL.min(end - now)).await;
        }
    }

    fn check_processes(&mut self) -> Result<()> {
        if let Some((index, status)) = self.cluster.reap_exited_nodes().first() {
            bail!("node {index} exited by itself: {status}");
        }
        self.hosts.check_running()
    }

    /// Appends to `faults.log`, with the clock of the histories.
    fn write_log(&mut self, message: &str) -> Result<()> {
        Ok(writeln!(self.log, "{} {message}", read_monotonic_clock().as_nanos())?)
    }
}
