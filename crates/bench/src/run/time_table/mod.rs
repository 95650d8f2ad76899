//! `--time-table`: where the time of a ticket and of a whole run goes, as Markdown.

mod machines;
mod markdown;
mod phase_log;
mod tickets;

use std::collections::BTreeMap;

use serde::Serialize;

use super::report::{Percentiles, Report};
use crate::metrics::{Histogram, TicketTrace};
use crate::monitor::probe::Probe;
pub use phase_log::{LOAD_PHASE, Machine, PhaseLog};
use tickets::Interval;

/// What the time table needs beyond the report. Each probe has its host's index.
#[derive(Default)]
pub struct TimeSamples {
    pub phase_log: PhaseLog,
    pub traces: Vec<TicketTrace>,
    pub probes: Vec<(usize, Probe)>,
}

/// The field names are keys of `--json`.
#[derive(Serialize)]
pub struct TimeTable {
    pub probe_ms: Percentiles,
    pub ticket_phases_ms: BTreeMap<&'static str, Percentiles>,
    #[serde(rename = "time_table")]
    pub markdown: String,
}

impl TimeTable {
    pub fn build(
        report: &Report,
        samples: &TimeSamples,
        host_tickets: &BTreeMap<usize, Histogram>,
    ) -> Self {
        let load = Interval::select(samples, report.warmup_s, report.duration_s);
        let phases = samples.phase_log.list_phases();
        let tables = [
            tickets::build_phase_table(report, &load),
            tickets::build_period_table(report, samples),
            machines::build_duration_table(&phases),
            machines::build_usage_table(&phases, report.nodes),
            machines::build_thread_table(&phases, report.durable_per_s),
            machines::build_tail_table(&phases, host_tickets, &load.group_replies_by_node()),
        ];
        Self {
            probe_ms: Percentiles::in_milliseconds(&load.collect_quorum_latencies()),
            ticket_phases_ms: load.compute_phase_percentiles(),
            markdown: tables.map(|table| table.to_string()).concat().trim_end().to_owned(),
        }
    }
}
