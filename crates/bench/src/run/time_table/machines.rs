//! The tables about the phases of a run, and what the machines did in them.

use std::collections::BTreeMap;

use pagegate_protocol::NodeId;

use super::markdown::{Table, build_row};
use crate::MIB;
use crate::metrics::Histogram;
use crate::monitor::usage::{Counter, Usage};
use crate::run::phase_log::{LOAD_PHASE, Machine, MachineRecord, Phase};

const ROLES: [&str; 2] = ["host", "node"];
const LISTED_MACHINE_COUNT: usize = 3;
/// A shorter phase has too few reports of usage.
const MIN_USAGE_DURATION_S: f64 = 1.0;
/// Threads that use less of a core are not listed.
const MIN_THREAD_CORES: f64 = 0.005;

type UsageColumn = (&'static str, fn(&Usage) -> f64);

const USAGE_COLUMNS: [UsageColumn; 14] = [
    ("Computing %", |usage| usage.get_core_percent(Counter::ComputingTime)),
    ("Steal %", |usage| usage.get_core_percent(Counter::StealTime)),
    ("Waiting for disk %", |usage| usage.get_core_percent(Counter::IoWaitTime)),
    ("Idle %", |usage| usage.get_core_percent(Counter::IdleTime)),
    ("Process, cores", |usage| usage.get_rate(Counter::ProcessTime)),
    ("Threads in run queue", |usage| usage.get_rate(Counter::RunQueueTime)),
    ("Disk busy %", |usage| 100.0 * usage.get_rate(Counter::DiskBusyTime)),
    ("Disk operations/s", |usage| usage.get_rate(Counter::DiskOperations)),
    ("Read MiB/s", |usage| usage.get_rate(Counter::DiskReadBytes) / MIB),
    ("Written MiB/s", |usage| usage.get_rate(Counter::DiskWrittenBytes) / MIB),
    ("Received MiB/s", |usage| usage.get_rate(Counter::ReceivedBytes) / MIB),
    ("Sent MiB/s", |usage| usage.get_rate(Counter::SentBytes) / MIB),
    ("Packets/s", |it| it.get_rate(Counter::ReceivedPackets) + it.get_rate(Counter::SentPackets)),
    ("Retransmits/s", |usage| usage.get_rate(Counter::RetransmittedSegments)),
];

/// Returns the least of `values` that `fraction` of them do not exceed, or NaN without any.
fn find_quantile(values: impl Iterator<Item = f64>, fraction: f64) -> f64 {
    let mut values: Vec<_> = values.filter(|value| !value.is_nan()).collect();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * fraction).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let values: Vec<_> = values.filter(|value| !value.is_nan()).collect();
    values.iter().sum::<f64>() / values.len() as f64
}

impl Phase {
    fn get_duration_s(&self) -> f64 {
        self.end.map_or(0.0, |end| (end - self.start).as_secs_f64())
    }

    /// Returns the machines of `role` that reported their usage.
    fn iter_records(&self, role: &str) -> impl Iterator<Item = &MachineRecord> + Clone {
        let machines = self.machines.iter().filter(move |(machine, _)| machine.get_role() == role);
        machines.map(|(_, record)| record).filter(|record| record.usage.duration_s > 0.0)
    }

    fn iter_finish_times(&self) -> impl Iterator<Item = (Machine, f64)> {
        let machines = self.machines.iter();
        machines.filter_map(|(machine, record)| Some((*machine, record.finish_time?.as_secs_f64())))
    }

    /// Returns the resource that was in use for the largest share of the phase, and that share.
    fn find_busiest_resource(&self) -> Option<(String, f64)> {
        let shares = ROLES.into_iter().flat_map(|role| {
            let usages = self.iter_records(role).map(|record| &record.usage);
            let core_shares =
                usages.clone().map(|it| it.get_core_percent(Counter::ComputingTime) / 100.0);
            [
                (format!("{role} cores"), compute_mean(core_shares)),
                (
                    format!("{role} disks"),
                    compute_mean(usages.map(|it| it.get_rate(Counter::DiskBusyTime))),
                ),
            ]
        });
        shares.filter(|(_, share)| !share.is_nan()).max_by(|left, right| left.1.total_cmp(&right.1))
    }
}

fn iter_measured_phases(phases: &[Phase]) -> impl Iterator<Item = &Phase> {
    phases.iter().filter(|phase| phase.get_duration_s() >= MIN_USAGE_DURATION_S)
}

pub fn build_duration_table(phases: &[Phase]) -> Table {
    let build_phase_row = |phase: &Phase| {
        let duration_s = phase.get_duration_s();
        let finish_times = [0.5, 0.9, 1.0]
            .map(|rank| find_quantile(phase.iter_finish_times().map(|it| it.1), rank));
        let resource = phase.find_busiest_resource().filter(|_| duration_s >= MIN_USAGE_DURATION_S);
        let (resource, share) = resource.unwrap_or((String::new(), f64::NAN));
        let figures = [duration_s].into_iter().chain(finish_times).chain([share * duration_s]);
        [build_row(&[phase.name], figures), vec![resource]].concat()
    };
    let mut rows: Vec<_> = phases.iter().map(build_phase_row).collect();
    rows.push(build_row(&["**Whole run**"], [phases.iter().map(Phase::get_duration_s).sum()]));
    let note = "When half, 90% and all of the machines had finished each phase: the nodes in `replication`, \
                and otherwise the hosts. The limit is the time for which the busiest kind of resource was in \
                use, so the least for the same work if nothing waited. The schedule fixes the length of the load.";
    let header = vec!["Phase", "Duration", "Half", "90%", "Last", "Limit", "Set by"];
    Table { title: "The run, in s", note: note.to_owned(), header, rows }
}

pub fn build_usage_table(phases: &[Phase], node_count: usize) -> Table {
    let mut rows = Vec::new();
    for (phase, role) in iter_measured_phases(phases).flat_map(|it| ROLES.map(|role| (it, role))) {
        let usages = phase.iter_records(role).map(|record| &record.usage_before_tail);
        if usages.clone().next().is_some() {
            let medians =
                USAGE_COLUMNS.map(|column| find_quantile(usages.clone().map(column.1), 0.5));
            let steal_percents = usages.map(|usage| usage.get_core_percent(Counter::StealTime));
            let worst_steal_percent = find_quantile(steal_percents, 1.0);
            rows.push(build_row(
                &[phase.name, role],
                medians.into_iter().chain([worst_steal_percent]),
            ));
        }
    }
    let monitored_count = phases.iter().map(|phase| phase.iter_records("node").count()).max();
    let note = format!(
        "Until 90% of the hosts had finished. The percentages are of the cores that the process may use; \
         processes on one machine see each other's use of cores, disk and network. {} of {node_count} \
         nodes had a monitor.",
        monitored_count.unwrap_or(0)
    );
    let names = USAGE_COLUMNS.map(|column| column.0);
    let header = [&["Phase", "Role"][..], &names, &["Worst steal %"]].concat();
    Table { title: "The median machine", note, header, rows }
}

pub fn build_thread_table(phases: &[Phase], durable_per_s: f64) -> Table {
    let mut rows = Vec::new();
    for (phase, role) in
        phases.iter().filter(|it| it.name == LOAD_PHASE).flat_map(|it| ROLES.map(|role| (it, role)))
    {
        let mut sum = Usage::default();
        phase.iter_records(role).for_each(|record| sum.add_usage(&record.usage, 1.0));
        let process_count = sum.duration_s / phase.get_duration_s();
        let mut build_thread_row = |name: &str, totals: [f64; 3]| {
            let [thread_count, cores, waiting_count] = totals.map(|total| total / sum.duration_s);
            let cpu_us_per_commit = cores * process_count * 1e6 / durable_per_s;
            if cores >= MIN_THREAD_CORES {
                rows.push(build_row(
                    &[role, name],
                    [thread_count, cores, waiting_count, cpu_us_per_commit],
                ));
            }
        };
        for (name, threads) in &sum.threads {
            build_thread_row(name, [threads.lifetime_s, threads.cpu_s, threads.run_queue_s]);
        }
        let lifetime_s = sum.threads.values().map(|threads| threads.lifetime_s).sum();
        let [cpu_s, run_queue_s] =
            [Counter::ProcessTime, Counter::RunQueueTime].map(|it| sum.get_total(it));
        build_thread_row("**Whole process**", [lifetime_s, cpu_s, run_queue_s]);
    }
    let note = "In the mean process. The CPU per commit is that of all processes, so of all three replicas.";
    let header = vec!["Role", "Name", "Threads", "Cores", "In run queue", "CPU per commit, us"];
    Table { title: "Threads during the load", note: note.to_owned(), header, rows }
}

/// A machine, the value by which it is ranked, and the number of its databases or tickets.
type Ranking = (Machine, f64, f64);

/// Lists the machines with the largest values, and then the median of each figure.
fn build_tail_rows(phase: &Phase, criterion: &str, mut rankings: Vec<Ranking>) -> Vec<Vec<String>> {
    if rankings.len() < 2 {
        return Vec::new();
    }
    rankings.sort_by(|left, right| right.1.total_cmp(&left.1));
    let describe_machine = |&(machine, value, work): &Ranking| {
        let usage = phase.machines.get(&machine).map(|it| it.usage.clone()).unwrap_or_default();
        let mut figures = vec![value, work, usage.loop_time_ms];
        figures.extend(USAGE_COLUMNS.map(|column| column.1(&usage)));
        (format!("{machine} {}", usage.machine_name), figures)
    };
    let mut machines: Vec<_> = rankings.iter().map(describe_machine).collect();
    let find_median =
        |index| find_quantile(machines.iter().map(|it: &(_, Vec<f64>)| it.1[index]), 0.5);
    let medians = (0..machines[0].1.len()).map(find_median).collect();
    machines.truncate(LISTED_MACHINE_COUNT);
    machines.push(("median".to_owned(), medians));
    machines
        .into_iter()
        .map(|(name, figures)| build_row(&[phase.name, &name, criterion], figures))
        .collect()
}

pub fn build_tail_table(
    phases: &[Phase],
    host_tickets: &BTreeMap<usize, Histogram>,
    node_replies: &BTreeMap<NodeId, Histogram>,
) -> Table {
    let get_p99_ms = |latencies: &Histogram| latencies.get_quantile_us(0.99) as f64 / 1000.0;
    let build_rows = |phase: &Phase| {
        if phase.name != LOAD_PHASE {
            let rank = |(machine, time_s)| {
                (machine, time_s, phase.machines[&machine].database_count.into())
            };
            return build_tail_rows(
                phase,
                "finish, s",
                phase.iter_finish_times().map(rank).collect(),
            );
        }
        let hosts = host_tickets.iter();
        let hosts =
            hosts.map(|(host, it)| (Machine::Host(*host), get_p99_ms(it), it.get_count() as f64));
        let nodes =
            node_replies.iter().map(|(node, it)| (Machine::Node(*node), get_p99_ms(it), f64::NAN));
        let mut rows = build_tail_rows(phase, "ticket p99, ms", hosts.collect());
        rows.extend(build_tail_rows(phase, "probe p99, ms", nodes.collect()));
        rows
    };
    let note = "Over the whole phase. More steal or a longer time for a fixed loop show a slower machine, and \
                idle time a wait for others. The work is a host's databases, or its tickets in the load.";
    let mut header = vec!["Phase", "Machine", "Ranked by", "Value", "Work", "Fixed loop, ms"];
    header.extend(USAGE_COLUMNS.map(|column| column.0));
    let rows = iter_measured_phases(phases).flat_map(build_rows).collect();
    Table { title: "The slowest machines", note: note.to_owned(), header, rows }
}
