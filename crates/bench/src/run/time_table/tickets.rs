//! The tables about single tickets, beside the bare probe.

use std::collections::BTreeMap;

use pagegate_protocol::NodeId;

use super::markdown::{Table, build_row};
use crate::metrics::{Histogram, TICKET_PHASE_COUNT, TicketTrace};
use crate::monitor::probe::Probe;
use crate::run::measurements::TimeSamples;
use crate::run::report::{Percentiles, Report, find_median_p99_ms};

/// The key and the label of each of [`TicketTrace::durations_us`].
const PHASE_NAMES: [(&str, &str); TICKET_PHASE_COUNT] = [
    ("arrival_to_call", "Arrival to call"),
    ("queue", "Queue"),
    ("sql_and_commit", "SQL and commit"),
    ("until_sent", "Until written to sockets"),
    ("acknowledgement", "Acknowledgement"),
    ("delivery", "Delivery"),
];

/// The traces and probes that began in one interval of the schedule.
pub struct Interval<'a> {
    traces: Vec<&'a TicketTrace>,
    probes: Vec<&'a (usize, Probe)>,
}

impl<'a> Interval<'a> {
    pub fn select(samples: &'a TimeSamples, start_s: f64, duration_s: f64) -> Self {
        let is_inside =
            |time_ns: u64| (start_s..start_s + duration_s).contains(&(time_ns as f64 / 1e9));
        Self {
            traces: samples.traces.iter().filter(|trace| is_inside(trace.time_ns)).collect(),
            probes: samples.probes.iter().filter(|(_, probe)| is_inside(probe.time_ns)).collect(),
        }
    }

    fn compute_percentiles(&self, phase_index: usize) -> Percentiles {
        Percentiles::in_milliseconds(
            &self.traces.iter().map(|it| it.durations_us[phase_index]).collect(),
        )
    }

    pub fn compute_phase_percentiles(&self) -> BTreeMap<&'static str, Percentiles> {
        let keys = PHASE_NAMES.iter().enumerate();
        keys.map(|(index, (key, _))| (*key, self.compute_percentiles(index))).collect()
    }

    pub fn collect_quorum_latencies(&self) -> Histogram {
        self.probes.iter().filter_map(|(_, probe)| probe.get_quorum_latency_us()).collect()
    }

    pub fn group_replies_by_node(&self) -> BTreeMap<NodeId, Histogram> {
        let replies = self.probes.iter().flat_map(|(_, probe)| &probe.replies);
        group_latencies(replies.map(|reply| (reply.node, reply.round_trip_us)))
    }

    fn find_median_host_probe_p99_ms(&self) -> f64 {
        let probes = self.probes.iter();
        let latencies =
            probes.filter_map(|(host, probe)| Some((*host, probe.get_quorum_latency_us()?)));
        find_median_p99_ms(&group_latencies(latencies))
    }
}

fn group_latencies<Key: Ord>(
    latencies: impl Iterator<Item = (Key, u32)>,
) -> BTreeMap<Key, Histogram> {
    let mut groups = BTreeMap::<Key, Histogram>::new();
    latencies.for_each(|(key, latency_us)| {
        groups.entry(key).or_default().record_values(latency_us.into(), 1)
    });
    groups
}

fn list_percentiles(percentiles: &Percentiles) -> [f64; 3] {
    [percentiles.p50, percentiles.p99, percentiles.p999]
}

pub fn build_phase_table(report: &Report, load: &Interval) -> Table {
    let mut slowest_traces = load.traces.clone();
    slowest_traces.sort_by_key(|trace| std::cmp::Reverse(trace.get_total_us()));
    slowest_traces.truncate(load.traces.len().div_ceil(100));
    let build_trace_row = |label, get_duration_us: &dyn Fn(&TicketTrace) -> u32| {
        let percentiles = Percentiles::in_milliseconds(
            &load.traces.iter().map(|it| get_duration_us(it)).collect(),
        );
        let slowest_sum_us: f64 =
            slowest_traces.iter().map(|it| f64::from(get_duration_us(it))).sum();
        let slowest_mean_ms = slowest_sum_us / 1000.0 / slowest_traces.len() as f64;
        build_row(&[label], list_percentiles(&percentiles).into_iter().chain([slowest_mean_ms]))
    };
    let mut rows = Vec::new();
    if !load.traces.is_empty() {
        let phases = PHASE_NAMES.iter().enumerate();
        rows.extend(
            phases.map(|(index, name)| build_trace_row(name.1, &|it| it.durations_us[index])),
        );
        rows.push(build_trace_row("Traced tickets", &TicketTrace::get_total_us));
    }
    let tickets = list_percentiles(&report.ticket_ms);
    rows.push(build_row(&["**All tickets**"], tickets));
    let probes = Percentiles::in_milliseconds(&load.collect_quorum_latencies());
    if probes.count > 0 {
        let replies = load.probes.iter().flat_map(|(_, probe)| &probe.replies);
        let fdatasyncs =
            Percentiles::in_milliseconds(&replies.map(|reply| reply.fdatasync_us).collect());
        let probes = list_percentiles(&probes);
        rows.push(build_row(&["**Bare probe**"], probes));
        rows.push(build_row(&["One fdatasync of the probe"], list_percentiles(&fdatasyncs)));
        rows.push(build_row(
            &["Tickets / probe"],
            [0, 1, 2].map(|index| tickets[index] / probes[index]),
        ));
    }
    if report.hosts > 1 {
        rows.push(build_row(&["Median host's tickets", ""], [report.median_host_ticket_p99_ms]));
        let probe_p99_ms = (probes.count > 0).then(|| load.find_median_host_probe_p99_ms());
        rows.extend(probe_p99_ms.map(|p99_ms| build_row(&["Median host's probe", ""], [p99_ms])));
    }
    let note = format!(
        "{:.0} commits/s, {} failed. The phases are those of {} traced commits. The probe is the least \
         that these machines need: 200 bytes to three nodes' machines, an fdatasync on each, and the \
         second reply, with any injected latency. {} of {} probes had a quorum.",
        report.durable_per_s,
        report.failed_count,
        load.traces.len(),
        probes.count,
        load.probes.len()
    );
    let header = vec!["Phase", "p50", "p99", "p99.9", "Mean in the slowest 1%"];
    Table { title: "A ticket, in ms", note, header, rows }
}

pub fn build_period_table(report: &Report, samples: &TimeSamples) -> Table {
    let end_seconds = report.periods.iter().skip(1).map(|period| period.start_second as f64);
    let rows =
        report.periods.iter().zip(end_seconds.chain([report.duration_s])).map(|(period, end_s)| {
            let start_s = period.start_second as f64;
            let interval = Interval::select(samples, report.warmup_s + start_s, end_s - start_s);
            let probes = Percentiles::in_milliseconds(&interval.collect_quorum_latencies());
            let figures = [
                period.durable_per_s,
                period.ticket_ms.p50,
                period.ticket_ms.p99,
                period.median_host_ticket_p99_ms,
                period.worst_window_ticket_p99_ms,
                probes.p50,
                probes.p99,
            ];
            let phases =
                (0..TICKET_PHASE_COUNT).map(|index| interval.compute_percentiles(index).p99);
            let labels = [&*period.start_second.to_string(), &period.failed_count.to_string()];
            build_row(&labels, figures.into_iter().chain(phases))
        });
    let mut header = vec!["From second", "Failed", "Commits/s", "p50", "p99", "Median host's p99"];
    header.extend(["Worst second's p99", "Probe p50", "Probe p99"]);
    header.extend(PHASE_NAMES.map(|name| name.1));
    let note = "The last six columns are the p99 of each phase.".to_owned();
    Table { title: "Tickets in each period, in ms", note, header, rows: rows.collect() }
}
