//! What a process and its machine did in an interval, from Linux's counters.

use std::collections::{BTreeMap, HashMap};
use std::fs::read_to_string;
use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::system::read_device_counters;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const SECONDS_PER_TICK: f64 = 0.01;
const SECTOR_BYTES: f64 = 512.0;

/// Times are in seconds.
#[derive(Clone, Copy)]
pub enum Counter {
    /// The time of the cores that the process may use. The next four are its parts.
    CoreTime,
    ComputingTime,
    StealTime,
    IoWaitTime,
    IdleTime,
    /// The CPU time of the process, and the time in which its threads waited for a core.
    ProcessTime,
    RunQueueTime,
    /// The four of the network interface with the most traffic.
    ReceivedBytes,
    ReceivedPackets,
    SentBytes,
    SentPackets,
    RetransmittedSegments,
    /// The four of the data directory's block device.
    DiskBusyTime,
    DiskReadBytes,
    DiskWrittenBytes,
    DiskOperations,
}

const COUNTER_COUNT: usize = Counter::DiskOperations as usize + 1;

/// The threads of one name.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ThreadUsage {
    pub lifetime_s: f64,
    pub cpu_s: f64,
    pub run_queue_s: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    pub machine_name: String,
    /// The CPU time of a fixed loop, which compares the speed of processors.
    pub loop_time_ms: f64,
    pub duration_s: f64,
    counters: [f64; COUNTER_COUNT],
    pub threads: BTreeMap<String, ThreadUsage>,
}

impl Usage {
    pub fn get_total(&self, counter: Counter) -> f64 {
        self.counters[counter as usize]
    }

    /// Returns the increase of `counter` per second.
    pub fn get_rate(&self, counter: Counter) -> f64 {
        self.get_total(counter) / self.duration_s
    }

    /// Returns `counter` as a percentage of [`Counter::CoreTime`].
    pub fn get_core_percent(&self, counter: Counter) -> f64 {
        100.0 * self.get_total(counter) / self.get_total(Counter::CoreTime)
    }

    /// Adds `fraction` of `other`.
    pub fn add_usage(&mut self, other: &Self, fraction: f64) {
        self.machine_name.clone_from(&other.machine_name);
        self.loop_time_ms = other.loop_time_ms;
        self.duration_s += fraction * other.duration_s;
        self.counters.iter_mut().zip(other.counters).for_each(|(sum, it)| *sum += fraction * it);
        for (name, threads) in &other.threads {
            let sum = self.threads.entry(name.clone()).or_default();
            sum.lifetime_s += fraction * threads.lifetime_s;
            sum.cpu_s += fraction * threads.cpu_s;
            sum.run_queue_s += fraction * threads.run_queue_s;
        }
    }

    fn add_count(&mut self, counter: Counter, count: f64) {
        self.counters[counter as usize] += count;
    }
}

/// Reports the usage of the process that `get_pid` names until `on_usage` fails. While that process
/// does not exist, it reports the machine alone.
pub fn report_usage(
    data_directory: &Path,
    get_pid: impl Fn() -> Option<i32>,
    mut on_usage: impl FnMut(Usage) -> Result<()>,
) -> Result<()> {
    let machine_name = read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned();
    let loop_time_ms = measure_loop_time_ms();
    let mut previous = Snapshot::read(data_directory, get_pid())?;
    loop {
        std::thread::sleep(REPORT_INTERVAL);
        let current = Snapshot::read(data_directory, get_pid())?;
        let machine_name = machine_name.clone();
        on_usage(Usage { machine_name, loop_time_ms, ..current.subtract(&previous) })?;
        previous = current;
    }
}

fn measure_loop_time_ms() -> f64 {
    let read_time_ms = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let time_loop = |_| {
        let start_ms = read_time_ms();
        let mix = |sum: u64, index| sum.wrapping_mul(sum).rotate_left(7) ^ index;
        black_box((0..black_box(1_000_000)).fold(0, mix));
        read_time_ms() - start_ms
    };
    (0..5).map(time_loop).fold(f64::INFINITY, f64::min)
}

/// The kernel's counters at one time, each list in the order of its file.
struct Snapshot {
    time: Instant,
    pid: Option<i32>,
    /// The cores that the process may use.
    cores: HashMap<usize, Vec<u64>>,
    process_ticks: Option<u64>,
    /// For each thread id, its name and its `schedstat`.
    threads: HashMap<std::ffi::OsString, (String, Vec<u64>)>,
    interfaces: HashMap<String, Vec<u64>>,
    retransmitted_segment_count: u64,
    device: Option<[u64; 16]>,
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(0)).collect()
}

/// Returns the increase of each counter. A missing one counts as 0.
fn build_increase_function<'a>(current: &'a [u64], previous: &'a [u64]) -> impl Fn(usize) -> f64 {
    let get_counter = |list: &[u64], index: usize| list.get(index).copied().unwrap_or(0);
    move |index| get_counter(current, index).saturating_sub(get_counter(previous, index)) as f64
}

impl Snapshot {
    fn read(data_directory: &Path, pid: Option<i32>) -> Result<Self> {
        let allowed_cores =
            sched_getaffinity(pid.and_then(Pid::from_raw)).or_else(|_| sched_getaffinity(None))?;
        let parse_core = |line: &str| {
            let (index, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
            let index = index.parse().ok().filter(|index| allowed_cores.is_set(*index))?;
            Some((index, parse_numbers(ticks)))
        };
        let parse_interface = |line: &str| {
            let (name, counters) = line.split_once(':')?;
            Some((name.trim().to_owned(), parse_numbers(counters)))
        };
        let read_thread = |entry: std::fs::DirEntry| {
            let name = read_to_string(entry.path().join("comm")).ok()?.trim().to_owned();
            let counters = parse_numbers(&read_to_string(entry.path().join("schedstat")).ok()?);
            Some((entry.file_name(), (name, counters)))
        };
        let tasks = pid.and_then(|pid| std::fs::read_dir(format!("/proc/{pid}/task")).ok());
        let read_process_ticks = |pid| {
            // The user and system times are the 12th and 13th fields after the name.
            let text = read_to_string(format!("/proc/{pid}/stat")).ok()?;
            Some(parse_numbers(text.rsplit_once(')')?.1).get(11..13)?.iter().sum())
        };
        let protocols = read_to_string("/proc/net/snmp")?;
        let tcp_line = protocols.lines().rev().find_map(|line| line.strip_prefix("Tcp:"));
        let tcp_counters = parse_numbers(tcp_line.unwrap_or_default());
        Ok(Self {
            time: Instant::now(),
            pid,
            cores: read_to_string("/proc/stat")?.lines().filter_map(parse_core).collect(),
            process_ticks: pid.and_then(read_process_ticks),
            threads: tasks.into_iter().flatten().flatten().filter_map(read_thread).collect(),
            interfaces: read_to_string("/proc/net/dev")?
                .lines()
                .filter_map(parse_interface)
                .collect(),
            retransmitted_segment_count: tcp_counters.get(11).copied().unwrap_or(0),
            device: read_device_counters(data_directory),
        })
    }

    fn subtract(&self, previous: &Self) -> Usage {
        let duration_s = (self.time - previous.time).as_secs_f64();
        let mut usage = Usage { duration_s, ..Usage::default() };
        for (index, ticks) in &self.cores {
            let get_ticks =
                build_increase_function(ticks, previous.cores.get(index).unwrap_or(ticks));
            for (counter, indexes) in [
                (Counter::CoreTime, &[0, 1, 2, 3, 4, 5, 6, 7][..]),
                (Counter::ComputingTime, &[0, 1, 2, 5, 6]),
                (Counter::IdleTime, &[3]),
                (Counter::IoWaitTime, &[4]),
                (Counter::StealTime, &[7]),
            ] {
                let tick_count: f64 = indexes.iter().map(|index| get_ticks(*index)).sum();
                usage.add_count(counter, tick_count * SECONDS_PER_TICK);
            }
        }
        let previous_ticks = previous.process_ticks.filter(|_| previous.pid == self.pid);
        let tick_count =
            self.process_ticks.unwrap_or(0).saturating_sub(previous_ticks.unwrap_or(0));
        usage.add_count(Counter::ProcessTime, tick_count as f64 * SECONDS_PER_TICK);
        for (id, (name, counters)) in &self.threads {
            let previous_counters = previous.threads.get(id).map_or(&[][..], |thread| &thread.1);
            let get_nanoseconds = build_increase_function(counters, previous_counters);
            let name = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-');
            let sum = usage.threads.entry(name.to_owned()).or_default();
            sum.lifetime_s += duration_s;
            sum.cpu_s += get_nanoseconds(0) / 1e9;
            sum.run_queue_s += get_nanoseconds(1) / 1e9;
            usage.add_count(Counter::RunQueueTime, get_nanoseconds(1) / 1e9);
        }
        let traffic = self.interfaces.iter().filter_map(|(name, counters)| {
            Some(
                [0, 1, 8, 9].map(build_increase_function(counters, previous.interfaces.get(name)?)),
            )
        });
        let [received_bytes, received_packets, sent_bytes, sent_packets] =
            traffic.max_by_key(|counts| (counts[0] + counts[2]) as u64).unwrap_or_default();
        usage.add_count(Counter::ReceivedBytes, received_bytes);
        usage.add_count(Counter::ReceivedPackets, received_packets);
        usage.add_count(Counter::SentBytes, sent_bytes);
        usage.add_count(Counter::SentPackets, sent_packets);
        let segment_count =
            self.retransmitted_segment_count.saturating_sub(previous.retransmitted_segment_count);
        usage.add_count(Counter::RetransmittedSegments, segment_count as f64);
        if let (Some(current), Some(previous)) = (&self.device, &previous.device) {
            let get_count = build_increase_function(current, previous);
            usage.add_count(Counter::DiskBusyTime, get_count(9) / 1e3);
            usage.add_count(Counter::DiskReadBytes, get_count(2) * SECTOR_BYTES);
            usage.add_count(Counter::DiskWrittenBytes, get_count(6) * SECTOR_BYTES);
            usage.add_count(Counter::DiskOperations, get_count(0) + get_count(4) + get_count(15));
        }
        usage
    }
}
