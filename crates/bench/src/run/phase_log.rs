//! The phases of a run: when each machine finished them, and what it did meanwhile.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::NodeId;
use parking_lot::Mutex;

use crate::monitor::usage::Usage;

/// The phase whose arrivals the report measures.
pub const LOAD_PHASE: &str = "load";

/// A process of the run, with the cores, network and disk that it can use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Host(usize),
    Node(NodeId),
}

impl Machine {
    pub fn get_role(self) -> &'static str {
        match self {
            Self::Host(_) => "host",
            Self::Node(_) => "node",
        }
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Host(index) => write!(formatter, "host {index}"),
            Self::Node(id) => write!(formatter, "node {id}"),
        }
    }
}

#[derive(Clone, Default)]
pub struct MachineRecord {
    /// The time from the start of the phase until the machine had finished it.
    pub finish_time: Option<Duration>,
    pub database_count: u32,
    pub usage: Usage,
    /// The part of `usage` before the long tail.
    pub usage_before_tail: Usage,
}

#[derive(Clone)]
pub struct Phase {
    pub name: &'static str,
    pub start: Instant,
    /// `None` for the latest phase.
    pub end: Option<Instant>,
    /// When 90% of the hosts had answered the phase's command.
    tail_start: Option<Instant>,
    pub machines: BTreeMap<Machine, MachineRecord>,
}

/// Shared by the coordinator and the readers of its connections.
#[derive(Clone, Default)]
pub struct PhaseLog(Arc<Mutex<Vec<Phase>>>);

impl PhaseLog {
    /// Ends the latest phase at `start`, which can be in the future, and begins the phase `name`.
    pub fn start_phase(&self, name: &'static str, start: Instant) {
        let mut phases = self.0.lock();
        for phase in phases.iter_mut() {
            phase.start = phase.start.min(start);
            phase.end = Some(phase.end.map_or(start, |end| end.min(start)));
        }
        phases.push(Phase { name, start, end: None, tail_start: None, machines: BTreeMap::new() });
    }

    fn update_latest_phase(&self, update: impl FnOnce(&mut Phase)) {
        self.0.lock().last_mut().map(update);
    }

    /// Records that `machine` was busy with the latest phase until now, or with `false` that it takes part.
    pub fn record_activity(&self, machine: Machine, is_busy: bool) {
        self.update_latest_phase(|phase| {
            let finish_time =
                phase.machines.entry(machine).or_default().finish_time.get_or_insert_default();
            if is_busy {
                *finish_time = phase.start.elapsed();
            }
        });
    }

    pub fn record_tail_start(&self) {
        self.update_latest_phase(|phase| {
            phase.tail_start = phase.tail_start.or(Some(Instant::now()))
        });
    }

    pub fn count_database(&self, machine: Machine) {
        self.update_latest_phase(|phase| {
            phase.machines.entry(machine).or_default().database_count += 1
        });
    }

    /// Divides `usage`, whose interval ends now, among the phases that it overlaps.
    pub fn add_usage(&self, machine: Machine, usage: &Usage) {
        let now = Instant::now();
        let get_age_s = |time: Instant| (now - time).as_secs_f64().min(usage.duration_s);
        for phase in self.0.lock().iter_mut() {
            let compute_fraction = |end: Option<Instant>| {
                (get_age_s(phase.start) - end.map_or(0.0, get_age_s)) / usage.duration_s
            };
            let fraction = compute_fraction(phase.end);
            let fraction_before_tail = compute_fraction(phase.tail_start.or(phase.end));
            if fraction > 0.0 {
                let record = phase.machines.entry(machine).or_default();
                record.usage.add_usage(usage, fraction);
                record.usage_before_tail.add_usage(usage, fraction_before_tail);
            }
        }
    }

    /// Returns the phases that have begun. The latest one ends now.
    pub fn list_phases(&self) -> Vec<Phase> {
        let (mut phases, now) = (self.0.lock().clone(), Instant::now());
        phases.retain(|phase| phase.start <= now);
        phases.iter_mut().for_each(|phase| phase.end = Some(phase.end.unwrap_or(now).min(now)));
        phases
    }
}
