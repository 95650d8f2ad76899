//! `--time-table`: where the time of a ticket and of a whole run goes, as Markdown.

mod machines;
mod markdown;
mod tickets;

use std::collections::BTreeMap;

use super::measurements::TimeSamples;
use super::report::{Percentiles, Report, TimeTable};
use crate::metrics::Histogram;
use tickets::Interval;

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
