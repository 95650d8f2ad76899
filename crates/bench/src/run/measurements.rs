//! What the coordinator collects during a run, from which the report is computed.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::phase_log::PhaseLog;
use super::store::{ArchiveReport, ClusterSample, NodeRestart, StoreSample};
use crate::control::{HostDescription, HostSample};
use crate::metrics::{Histogram, TicketTrace, WARMUP_WINDOW, Windows};
use crate::monitor::probe::Probe;

/// Times are seconds from the end of the warm-up.
#[derive(Serialize)]
pub struct LostHost {
    pub host: usize,
    pub actor_count: usize,
    pub last_notice_s: f64,
    pub detected_s: f64,
    /// When the last of its databases was open on another host.
    pub recovered_s: f64,
}

/// Times are seconds from the end of the warm-up.
#[derive(Serialize)]
pub struct LeftHost {
    pub host: usize,
    /// The host that had no actors and received these. Without one, they were spread.
    pub successor: Option<usize>,
    pub actor_count: usize,
    pub start_s: f64,
    /// When it had closed the last of its databases.
    pub end_s: f64,
}

#[derive(Default)]
pub struct Measurements {
    /// The end of the warm-up, in seconds since the Unix epoch.
    pub start_unix_s: f64,
    pub name_prefix: String,
    /// Why the run ended early.
    pub error: Option<String>,
    pub lost_hosts: Vec<LostHost>,
    pub left_hosts: Vec<LeftHost>,
    pub node_restarts: Vec<NodeRestart>,
    /// The arrivals for which a lost host reported no result.
    pub interrupted_count: u64,
    pub descriptions: Vec<HostDescription>,
    pub windows: Windows,
    /// For each host, its tickets after the warm-up.
    pub host_tickets: BTreeMap<usize, Histogram>,
    /// `host_tickets` for the first second of each period.
    pub period_host_tickets: BTreeMap<usize, BTreeMap<usize, Histogram>>,
    /// For each host process, a sample at each window boundary.
    pub host_samples: BTreeMap<usize, Vec<HostSample>>,
    /// A sample at each window boundary, if there are storage nodes.
    pub store_samples: Vec<StoreSample>,
    pub cluster_samples: Vec<ClusterSample>,
    pub time_samples: TimeSamples,
    pub peak_rss_bytes: u64,
    pub peak_backlog_bytes: u64,
    pub cross_host_move_count: u64,
    /// The databases that the verification has read.
    pub checked_count: u32,
    pub mismatches: BTreeMap<u32, String>,
    pub warnings: Vec<String>,
    pub seeding_time: Duration,
    /// From the kill of every node before the verification until all were ready.
    pub store_restart_time: Option<Duration>,
    pub archive: Option<ArchiveReport>,
    pub verification_time: Duration,
}

impl Measurements {
    /// Merges the windows that `host` has handed over.
    pub fn merge_windows(&mut self, host: usize, windows: Windows, period_s: Option<u32>) {
        for (index, window) in windows {
            if index != WARMUP_WINDOW {
                self.host_tickets.entry(host).or_default().merge_histogram(&window.ticket);
                if let Some(length) = period_s.map(i64::from) {
                    let period = self.period_host_tickets.entry((index - index % length) as usize);
                    period.or_default().entry(host).or_default().merge_histogram(&window.ticket);
                }
            }
            self.windows.entry(index).or_default().merge_window(&window);
        }
    }
}

/// What the time table needs beyond the report. Each probe has its host's index.
#[derive(Default)]
pub struct TimeSamples {
    pub phase_log: PhaseLog,
    pub traces: Vec<TicketTrace>,
    pub probes: Vec<(usize, Probe)>,
}
