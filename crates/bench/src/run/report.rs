//! The figures of a run. The field names are the keys of `--json`.

use std::collections::BTreeMap;

use pagegate_protocol::REPLICA_COUNT;
use serde::Serialize;

use super::fault::FaultOption;
use super::measurements::{LeftHost, LostHost, Measurements};
use super::options::{PlacementKind, RunOptions};
use super::store::{ArchiveReport, ClusterSample, NodeRestart, StoreSample};
use crate::MIB;
use crate::control::{HostDescription, HostSample};
use crate::engine::{CallForm, EngineKind};
use crate::metrics::{Histogram, WARMUP_WINDOW, Window, list_window_boundaries};
use crate::schedule::Schedule;
use crate::workload::Overrides;

const MAX_LISTED_MISMATCH_COUNT: usize = 5;
/// A run with more steal does not measure the product.
const MAX_STEAL_PERCENT: f64 = 2.0;
const MICROS_PER_MILLI: f64 = 1000.0;

/// All values are 0 if `count` is.
#[derive(Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub count: u64,
}

impl Percentiles {
    pub fn in_milliseconds(histogram: &Histogram) -> Self {
        Self::compute(histogram, MICROS_PER_MILLI)
    }

    fn compute(histogram: &Histogram, unit_us: f64) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|rank| histogram.get_quantile_us(rank) as f64 / unit_us);
        Self { p50, p99, p999, max, count: histogram.get_count() }
    }
}

/// Operations per second and node.
#[derive(Serialize)]
pub struct DiskOperations {
    pub reads: f64,
    pub writes: f64,
    pub flushes: f64,
    pub total: f64,
}

impl DiskOperations {
    /// Returns the rates of `counters` between the first and the last of `samples`. `node_seconds` is
    /// that interval times the number of nodes.
    fn compute(
        samples: &[StoreSample],
        node_seconds: f64,
        counters: fn(&StoreSample) -> Option<[u64; 3]>,
    ) -> Option<Self> {
        let (first, last) = (counters(samples.first()?)?, counters(samples.last()?)?);
        let [reads, writes, flushes] = [0, 1, 2]
            .map(|index| (last[index].saturating_sub(first[index]) as f64 / node_seconds).round());
        Some(Self { reads, writes, flushes, total: reads + writes + flushes })
    }
}

/// One second after the warm-up. Gauges are read at its end.
#[derive(Serialize)]
pub struct TimelineEntry {
    pub second: usize,
    pub offered: u64,
    /// Completions during this second. The other counts and the latencies go by arrival.
    pub durable: u64,
    pub ticket_p50_ms: f64,
    pub ticket_p99_ms: f64,
    pub ticket_max_ms: f64,
    pub watched_p99_ms: f64,
    pub displaced_p99_ms: f64,
    pub resumed_p99_ms: f64,
    pub commit_p99_us: f64,
    pub refused: u64,
    pub failed: u64,
    /// The largest of any host, as is `host_backlog_mib`.
    pub host_rss_mib: f64,
    pub host_backlog_mib: f64,
    /// The sum over all nodes.
    pub store_wal_mib: f64,
    /// The largest of any node that this command started, as is `store_disk_mib`.
    pub store_rss_mib: f64,
    pub store_disk_mib: f64,
    pub store_read_pause_ms: f64,
    /// The `total` of [`DiskOperations`], as is `device_operations`.
    pub store_disk_calls: Option<f64>,
    pub device_operations: Option<f64>,
    pub unreachable_nodes: usize,
    /// The replicas that reachable nodes are joining, restoring or catching up on.
    pub incomplete_replicas: usize,
    /// It rises when the replacement of a replica starts or ends.
    pub map_version: u64,
}

/// Consecutive seconds of the timeline, for `--period-s`.
#[derive(Serialize)]
pub struct Period {
    pub start_second: usize,
    pub durable_per_s: f64,
    pub ticket_ms: Percentiles,
    pub median_host_ticket_p99_ms: f64,
    pub watched_ms: Percentiles,
    pub displaced_ms: Percentiles,
    pub resumed_ms: Percentiles,
    pub open_ms: Percentiles,
    pub worst_window_ticket_p99_ms: f64,
    pub failed_count: u64,
}

/// A commit, in the `per_commit` figures, is an arrival that completed in the measured interval.
/// The store's figures are sums over all nodes, divided by the three replicas.
#[derive(Serialize)]
pub struct Report {
    pub workload: String,
    /// Why the run ended early. The other figures then cover only a part of it.
    pub error: Option<String>,
    pub name_prefix: String,
    pub engine: EngineKind,
    pub hosts: u32,
    pub placement: PlacementKind,
    pub nodes: usize,
    pub actor_count: u32,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    /// `None` if this command injected none.
    pub latency: Option<String>,
    pub overrides: Overrides,
    pub faults: Vec<FaultOption>,
    /// `None` for the other engines.
    pub call: Option<CallForm>,
    pub batch_interval_us: u64,
    pub host_options: toml::Table,
    pub storage_options: toml::Table,
    /// The distinct configurations of the hosts.
    pub host_configurations: Vec<HostDescription>,
    pub warnings: Vec<String>,

    pub offered_per_s: f64,
    pub durable_per_s: f64,
    pub commit_us: Percentiles,
    /// `commit_us` has one of this many arrivals.
    pub commit_sample_interval: u64,
    pub ticket_ms: Percentiles,
    /// `ticket_ms` of each host.
    pub host_ticket_ms: Vec<Percentiles>,
    pub median_host_ticket_p99_ms: f64,
    /// The tickets of the databases on the nodes of `--watch-node`.
    pub watched_ms: Percentiles,
    /// The tickets of actors in the 10 s after they came from a host that was lost or has left.
    pub displaced_ms: Percentiles,
    pub resumed_ms: Percentiles,
    pub pause_ms: Percentiles,
    pub open_ms: Percentiles,
    pub heavy_ms: Percentiles,
    pub quiet_commit_us: Percentiles,
    pub worst_window_ticket_p99_ms: f64,
    pub refused_count: u64,
    pub quiet_refused_count: u64,
    pub failed_count: u64,
    pub warmup_failed_count: u64,
    /// The arrivals for which a lost host reported no result. They are in no other figure.
    pub interrupted_count: u64,
    pub lost_hosts: Vec<LostHost>,
    pub left_hosts: Vec<LeftHost>,
    pub node_restarts: Vec<NodeRestart>,
    pub cross_host_move_count: u64,
    pub host_cpu_us_per_commit: f64,
    pub store_cpu_us_per_commit: f64,
    pub wire_bytes_per_commit: f64,
    pub disk_bytes_per_commit: f64,
    pub store_checkpoint_count: u64,
    /// The largest of any node that this command started, as is `store_peak_disk_mib`.
    pub store_peak_rss_mib: f64,
    pub store_peak_disk_mib: f64,
    /// The time in which a node did not read from its hosts, summed over the nodes.
    pub store_read_pause_s: f64,
    /// The calls that the nodes made on their files.
    pub store_disk_calls_per_s: Option<DiskOperations>,
    /// The requests that the nodes' block device completed, if they have one on this machine. They
    /// include those of the hosts' local files and of other processes, so they are an upper bound.
    pub device_operations_per_s: Option<DiskOperations>,
    /// That of the host whose machine lost the most.
    pub steal_s: f64,
    /// `steal_s` as a share of that machine's core-seconds.
    pub steal_percent: f64,
    pub host_peak_rss_mib: f64,
    pub host_peak_backlog_mib: f64,
    /// Whether every database equals its replay.
    pub verified: bool,
    pub checked_count: u32,
    pub mismatch_count: usize,
    pub mismatches: Vec<String>,
    pub seeding_s: f64,
    /// From the kill of every node until all were ready. `None` if this command started none.
    pub store_restart_s: Option<f64>,
    /// `None` without an archive.
    pub archive: Option<ArchiveReport>,
    pub verification_s: f64,
    /// The start of second 0 of the timeline, on the coordinator's clock.
    pub start_unix_s: f64,
    pub periods: Vec<Period>,
    pub timeline: Vec<TimelineEntry>,
    /// With `--cluster`.
    pub cluster_statuses: Vec<ClusterSample>,
    #[serde(flatten)]
    pub time_table: Option<TimeTable>,
}

fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

fn convert_to_mib(bytes: u64) -> f64 {
    round_figure(bytes as f64 / MIB)
}

/// Returns how much `counter` grew from the first sample to the last.
fn compute_increase<Sample>(samples: &[Sample], counter: impl Fn(&Sample) -> u64) -> u64 {
    samples.last().map_or(0, &counter).saturating_sub(samples.first().map_or(0, &counter))
}

/// The field names are keys of `--json`.
#[derive(Serialize)]
pub struct TimeTable {
    pub probe_ms: Percentiles,
    pub ticket_phases_ms: BTreeMap<&'static str, Percentiles>,
    #[serde(rename = "time_table")]
    pub markdown: String,
}

impl Report {
    pub fn build(
        options: &RunOptions,
        schedule: &Schedule,
        node_count: usize,
        is_tmpfs: bool,
        mut measurements: Measurements,
    ) -> Self {
        let warmup = measurements.windows.remove(&WARMUP_WINDOW).unwrap_or_default();
        let mut total = Window::default();
        measurements.windows.values().for_each(|window| total.merge_window(window));
        let timeline: Vec<_> = (0..list_window_boundaries(schedule).len() - 1)
            .map(|second| build_timeline_entry(&measurements, node_count, second))
            .collect();
        let periods = options.period_s.iter().flat_map(|&length| timeline.chunks(length as usize));
        let periods = periods.map(|entries| build_period(&measurements, entries)).collect();
        let duration_s = schedule.workload.duration.as_secs_f64();
        let commit_count = total.durable_count.max(1) as f64;
        let store_samples = &measurements.store_samples;
        let compute_replica_cost = |counter: fn(&StoreSample) -> u64| {
            let increase = compute_increase(store_samples, counter) as f64;
            round_figure(increase / REPLICA_COUNT as f64 / commit_count)
        };
        let host_samples = measurements.host_samples.values();
        let host_cpu_time_us: u64 =
            host_samples.map(|samples| compute_increase(samples, |entry| entry.cpu_time_us)).sum();
        let find_store_peak_mib = |gauge: fn(&StoreSample) -> u64| {
            convert_to_mib(store_samples.iter().map(gauge).max().unwrap_or(0))
        };
        let node_seconds = node_count as f64 * duration_s;
        let compute_operations =
            |counters| DiskOperations::compute(store_samples, node_seconds, counters);
        let machine_times = measurements.host_samples.values().map(|samples| {
            let steal_ms = compute_increase(samples, |entry| entry.machine_time.steal_ms);
            (steal_ms, compute_increase(samples, |entry| entry.machine_time.total_ms))
        });
        let (steal_ms, total_ms) = machine_times.max().unwrap_or_default();
        let steal_percent = round_figure(100.0 * steal_ms as f64 / total_ms.max(1) as f64);
        let has_latency = matches!(options.engine, EngineKind::Pagegate | EngineKind::Slatedb);
        let mut warnings = measurements.warnings;
        if is_tmpfs && options.get_local_node_count() > 0 {
            warnings.push("the data directory is a tmpfs, so fsync writes nothing".to_owned());
        }
        let store_checkpoint_count =
            compute_increase(store_samples, |entry| entry.checkpoint_count);
        if node_count > 0 && store_checkpoint_count == 0 {
            warnings.push("no node completed a checkpoint in the measured interval".to_owned());
        }
        if steal_percent > MAX_STEAL_PERCENT {
            warnings.push(format!("the machine lost {steal_percent}% of its time to steal"));
        }
        if cfg!(debug_assertions) {
            warnings.push("this is a debug build".to_owned());
        }
        let mismatches = measurements.mismatches.iter().take(MAX_LISTED_MISMATCH_COUNT);
        Self {
            workload: schedule.workload.name.clone(),
            error: measurements.error,
            name_prefix: measurements.name_prefix,
            engine: options.engine,
            hosts: options.hosts,
            placement: options.placement,
            nodes: node_count,
            actor_count: schedule.get_actor_count(),
            seed: options.seed,
            warmup_s: schedule.workload.warmup.as_secs_f64(),
            duration_s,
            latency: options.latency.filter(|_| has_latency).map(String::from),
            overrides: options.get_overrides(),
            faults: options.fault.clone(),
            call: (options.engine == EngineKind::Pagegate).then_some(options.call),
            batch_interval_us: options.batch_interval.as_micros() as u64,
            host_options: options.get_host_table(),
            storage_options: options.get_storage_table(),
            host_configurations: measurements.descriptions,
            warnings,
            offered_per_s: round_figure(
                (total.ticket.get_count() + total.heavy.get_count()) as f64 / duration_s,
            ),
            durable_per_s: round_figure(total.durable_count as f64 / duration_s),
            commit_us: Percentiles::compute(&total.commit, 1.0),
            commit_sample_interval: schedule.commit_sample_interval,
            ticket_ms: Percentiles::in_milliseconds(&total.ticket),
            host_ticket_ms: (measurements.host_tickets.values())
                .map(Percentiles::in_milliseconds)
                .collect(),
            median_host_ticket_p99_ms: find_median_p99_ms(&measurements.host_tickets),
            watched_ms: Percentiles::in_milliseconds(&total.watched),
            displaced_ms: Percentiles::in_milliseconds(&total.displaced),
            resumed_ms: Percentiles::in_milliseconds(&total.resumed),
            pause_ms: Percentiles::in_milliseconds(&total.pause),
            open_ms: Percentiles::in_milliseconds(&total.open),
            heavy_ms: Percentiles::in_milliseconds(&total.heavy),
            quiet_commit_us: Percentiles::compute(&total.quiet_commit, 1.0),
            worst_window_ticket_p99_ms: find_worst_p99_ms(&timeline),
            refused_count: total.refused_count,
            quiet_refused_count: total.quiet_refused_count,
            failed_count: total.failed_count,
            warmup_failed_count: warmup.failed_count,
            interrupted_count: measurements.interrupted_count,
            lost_hosts: measurements.lost_hosts,
            left_hosts: measurements.left_hosts,
            node_restarts: measurements.node_restarts,
            cross_host_move_count: measurements.cross_host_move_count,
            host_cpu_us_per_commit: round_figure(host_cpu_time_us as f64 / commit_count),
            store_cpu_us_per_commit: compute_replica_cost(|sample| sample.cpu_time_us),
            wire_bytes_per_commit: compute_replica_cost(|sample| sample.wire_bytes),
            disk_bytes_per_commit: compute_replica_cost(|sample| sample.disk_bytes),
            store_checkpoint_count,
            store_peak_rss_mib: find_store_peak_mib(|sample| sample.rss_bytes),
            store_peak_disk_mib: find_store_peak_mib(|sample| sample.disk_use_bytes),
            store_read_pause_s: compute_increase(store_samples, |it| it.read_pause_us) as f64 / 1e6,
            store_disk_calls_per_s: compute_operations(|it| Some(it.disk_call_counts)),
            device_operations_per_s: compute_operations(|it| it.device_operation_counts),
            steal_s: steal_ms as f64 / 1000.0,
            steal_percent,
            host_peak_rss_mib: convert_to_mib(measurements.peak_rss_bytes),
            host_peak_backlog_mib: convert_to_mib(measurements.peak_backlog_bytes),
            verified: measurements.mismatches.is_empty()
                && measurements.checked_count == schedule.get_actor_count()
                && options.reuse_databases.is_none(),
            checked_count: measurements.checked_count,
            mismatch_count: measurements.mismatches.len(),
            mismatches: mismatches.map(|(actor, text)| format!("actor {actor}: {text}")).collect(),
            seeding_s: round_figure(measurements.seeding_time.as_secs_f64()),
            archive: measurements.archive,
            store_restart_s: measurements
                .store_restart_time
                .map(|time| round_figure(time.as_secs_f64())),
            verification_s: round_figure(measurements.verification_time.as_secs_f64()),
            start_unix_s: round_figure(measurements.start_unix_s),
            periods,
            timeline,
            cluster_statuses: measurements.cluster_samples,
            time_table: None,
        }
    }
}

fn find_worst_p99_ms(entries: &[TimelineEntry]) -> f64 {
    entries.iter().fold(0.0, |worst, entry| entry.ticket_p99_ms.max(worst))
}

/// With an even number of hosts, returns the higher of the two middle values.
pub fn find_median_p99_ms(host_tickets: &BTreeMap<usize, Histogram>) -> f64 {
    let tickets = host_tickets.values().filter(|tickets| tickets.get_count() > 0);
    let mut values_us: Vec<_> = tickets.map(|tickets| tickets.get_quantile_us(0.99)).collect();
    values_us.sort_unstable();
    values_us.get(values_us.len() / 2).map_or(0.0, |value| *value as f64 / MICROS_PER_MILLI)
}

fn build_period(measurements: &Measurements, entries: &[TimelineEntry]) -> Period {
    let mut total = Window::default();
    let windows = entries.iter().filter_map(|it| measurements.windows.get(&(it.second as i64)));
    windows.for_each(|window| total.merge_window(window));
    Period {
        start_second: entries[0].second,
        durable_per_s: round_figure(total.durable_count as f64 / entries.len() as f64),
        ticket_ms: Percentiles::in_milliseconds(&total.ticket),
        median_host_ticket_p99_ms: (measurements.period_host_tickets.get(&entries[0].second))
            .map_or(0.0, find_median_p99_ms),
        watched_ms: Percentiles::in_milliseconds(&total.watched),
        displaced_ms: Percentiles::in_milliseconds(&total.displaced),
        resumed_ms: Percentiles::in_milliseconds(&total.resumed),
        open_ms: Percentiles::in_milliseconds(&total.open),
        worst_window_ticket_p99_ms: find_worst_p99_ms(entries),
        failed_count: total.failed_count,
    }
}

fn build_timeline_entry(
    measurements: &Measurements,
    node_count: usize,
    second: usize,
) -> TimelineEntry {
    let window = measurements.windows.get(&(second as i64)).cloned().unwrap_or_default();
    let ticket_ms = Percentiles::in_milliseconds(&window.ticket);
    let find_largest_mib = |gauge: fn(&HostSample) -> u64| {
        let samples = measurements.host_samples.values().filter_map(|list| list.get(second + 1));
        convert_to_mib(samples.map(gauge).max().unwrap_or(0))
    };
    let store_samples = measurements.store_samples.get(second..second + 2).unwrap_or_default();
    let store_sample = store_samples.last().copied().unwrap_or_default();
    let count_operations =
        |counters| Some(DiskOperations::compute(store_samples, node_count as f64, counters)?.total);
    TimelineEntry {
        second,
        offered: ticket_ms.count + window.heavy.get_count(),
        durable: window.durable_count,
        ticket_p50_ms: ticket_ms.p50,
        ticket_p99_ms: ticket_ms.p99,
        ticket_max_ms: ticket_ms.max,
        watched_p99_ms: Percentiles::in_milliseconds(&window.watched).p99,
        displaced_p99_ms: Percentiles::in_milliseconds(&window.displaced).p99,
        resumed_p99_ms: Percentiles::in_milliseconds(&window.resumed).p99,
        commit_p99_us: window.commit.get_quantile_us(0.99) as f64,
        refused: window.refused_count,
        failed: window.failed_count,
        host_rss_mib: find_largest_mib(|sample| sample.rss_bytes),
        host_backlog_mib: find_largest_mib(|sample| sample.backlog_bytes),
        store_wal_mib: convert_to_mib(store_sample.wal_bytes),
        store_rss_mib: convert_to_mib(store_sample.rss_bytes),
        store_disk_mib: convert_to_mib(store_sample.disk_use_bytes),
        store_read_pause_ms: compute_increase(store_samples, |it| it.read_pause_us) as f64
            / MICROS_PER_MILLI,
        store_disk_calls: count_operations(|it| Some(it.disk_call_counts)),
        device_operations: count_operations(|it| it.device_operation_counts),
        unreachable_nodes: store_sample.unreachable_node_count,
        incomplete_replicas: store_sample.incomplete_replica_count,
        map_version: store_sample.map_version,
    }
}
