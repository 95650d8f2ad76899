//! Counts and latency histograms for one-second windows.
//!
//! Window 0 starts at the end of the warm-up, and window -1 is the whole warm-up. Each thread of a
//! host records into its own windows. The host hands them over each second, and the coordinator
//! merges them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::schedule::{NANOS_PER_SECOND, Schedule};

/// The latency recorded for an arrival that failed, one hour, so that it misses every target.
pub const FAILURE_LATENCY_US: u64 = 3_600_000_000;
pub const WARMUP_WINDOW: i64 = -1;

/// Latencies in microseconds, to three significant digits.
#[derive(Clone, Debug)]
pub struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl Histogram {
    pub fn record_values(&mut self, value_us: u64, count: u64) {
        self.0.record_n(value_us.min(FAILURE_LATENCY_US), count).expect("the histogram resizes");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns 0 if the histogram is empty.
    pub fn get_quantile_us(&self, quantile: f64) -> u64 {
        self.0.value_at_quantile(quantile)
    }

    pub fn merge_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes");
    }
}

impl FromIterator<u32> for Histogram {
    fn from_iter<Values: IntoIterator<Item = u32>>(values_us: Values) -> Self {
        let mut histogram = Self::default();
        values_us.into_iter().for_each(|value_us| histogram.record_values(value_us.into(), 1));
        histogram
    }
}

impl Serialize for Histogram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = self.0.iter_recorded();
        let buckets = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        buckets.collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Histogram {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut histogram = Self::default();
        for (value_us, count) in Vec::<(u64, u64)>::deserialize(deserializer)? {
            histogram.record_values(value_us, count);
        }
        Ok(histogram)
    }
}

/// Everything except `durable_count` is attributed to the window of the scheduled arrival.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    /// Arrivals that completed during this window.
    pub durable_count: u64,
    /// Arrivals that were refused at least once.
    pub refused_count: u64,
    pub failed_count: u64,
    /// The local commits of the arrivals that are sampled.
    pub commit: Histogram,
    /// With `heavy`, has exactly one value for each arrival, failed ones included.
    pub ticket: Histogram,
    /// The tickets of heavy actors.
    pub heavy: Histogram,
    pub open: Histogram,
    /// The part of the tickets whose actors are watched, and the part whose actors are displaced.
    pub watched: Histogram,
    pub displaced: Histogram,
    /// The part of `displaced` that arrived after the open had returned.
    pub resumed: Histogram,
    /// For each actor of a host that has left, how long an arrival waited without any reply.
    pub pause: Histogram,
    /// The local commits of quiet actors, which are not in `commit`.
    pub quiet_commit: Histogram,
    /// The part of `refused_count` that belongs to quiet actors.
    pub quiet_refused_count: u64,
}

impl Window {
    pub fn merge_window(&mut self, other: &Self) {
        self.durable_count += other.durable_count;
        self.refused_count += other.refused_count;
        self.failed_count += other.failed_count;
        self.commit.merge_histogram(&other.commit);
        self.ticket.merge_histogram(&other.ticket);
        self.heavy.merge_histogram(&other.heavy);
        self.open.merge_histogram(&other.open);
        self.watched.merge_histogram(&other.watched);
        self.displaced.merge_histogram(&other.displaced);
        self.resumed.merge_histogram(&other.resumed);
        self.pause.merge_histogram(&other.pause);
        self.quiet_commit.merge_histogram(&other.quiet_commit);
        self.quiet_refused_count += other.quiet_refused_count;
    }
}

pub type Windows = BTreeMap<i64, Window>;

pub const TICKET_PHASE_COUNT: usize = 6;

/// The phases of one arrival that committed and became durable.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TicketTrace {
    /// The scheduled arrival.
    pub time_ns: u64,
    /// The time until each of the library's five stages, and then until the actor had the result.
    pub durations_us: [u32; TICKET_PHASE_COUNT],
}

impl TicketTrace {
    pub fn get_total_us(&self) -> u32 {
        self.durations_us.iter().fold(0, |sum, duration_us| sum.saturating_add(*duration_us))
    }
}

/// One scheduled arrival.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub time_ns: u64,
    pub sequence: u64,
    pub opens_database: bool,
    pub is_heavy: bool,
    pub is_quiet: bool,
    /// Whether the database has a replica on a node of `--watch-node`.
    pub is_watched: bool,
    /// Whether the actor has recently come from a host that was lost or has left.
    pub is_displaced: bool,
    pub is_resumed: bool,
    /// Whether the actor awaits the local commit, to record its latency.
    pub is_sampled: bool,
}

impl Arrival {
    pub fn new(
        schedule: &Schedule,
        actor: u32,
        time_ns: u64,
        sequence: u64,
        opens_database: bool,
    ) -> Self {
        let (is_heavy, is_quiet) = (schedule.is_heavy(actor), schedule.is_quiet(actor));
        // The offset gives actors with few arrivals their share of the sample.
        let is_selected =
            (sequence + u64::from(actor)).is_multiple_of(schedule.commit_sample_interval);
        let is_sampled = is_quiet || is_selected && !is_heavy;
        let (is_watched, is_displaced, is_resumed) = (false, false, false);
        Self {
            time_ns,
            sequence,
            opens_database,
            is_heavy,
            is_quiet,
            is_watched,
            is_displaced,
            is_resumed,
            is_sampled,
        }
    }

    /// Returns whether `--time-table` traces it. The hash makes that independent of `is_sampled`.
    pub fn is_traced(&self, schedule: &Schedule, actor: u32) -> bool {
        let hash = xxh3_64_with_seed(&self.sequence.to_le_bytes(), actor.into());
        !self.is_heavy && hash.is_multiple_of(schedule.trace_interval)
    }
}

/// The alignment keeps the locks of two threads in different cache lines.
#[derive(Default)]
#[repr(align(128))]
struct ThreadWindows(Mutex<Windows>);

/// One host's measurements since it last handed them over.
pub struct Recorder {
    warmup_ns: u64,
    end_ns: u64,
    threads: Box<[ThreadWindows]>,
    traces: Mutex<Vec<TicketTrace>>,
}

impl Recorder {
    /// Up to `thread_count` threads record without contention.
    pub fn new(schedule: &Schedule, thread_count: usize) -> Self {
        let threads = (0..thread_count).map(|_| ThreadWindows::default()).collect();
        Self {
            warmup_ns: schedule.warmup_ns,
            end_ns: schedule.end_ns,
            threads,
            traces: Mutex::default(),
        }
    }

    fn update_window(&self, time_ns: u64, update: impl FnOnce(&mut Window)) {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed));
        let windows = &self.threads[THREAD_INDEX.with(|index| index % self.threads.len())].0;
        let offset_ns = time_ns.checked_sub(self.warmup_ns);
        let index = offset_ns.map_or(WARMUP_WINDOW, |offset| (offset / NANOS_PER_SECOND) as i64);
        update(windows.lock().entry(index).or_default());
    }

    pub fn record_refusal(&self, arrival: Arrival) {
        self.update_window(arrival.time_ns, |window| {
            window.refused_count += 1;
            window.quiet_refused_count += u64::from(arrival.is_quiet);
        });
    }

    /// Records a local commit at `now_ns`, or with `None` an arrival that never committed.
    pub fn record_commit(&self, arrival: Arrival, now_ns: Option<u64>) {
        if arrival.is_sampled {
            self.update_window(arrival.time_ns, |Window { commit, quiet_commit, .. }| {
                let histogram = if arrival.is_quiet { quiet_commit } else { commit };
                histogram.record_values(compute_latency(arrival, now_ns), 1);
            });
        }
    }

    /// Records a completion at `now_ns`, or with `None` a failure.
    pub fn record_ticket(&self, arrival: Arrival, now_ns: Option<u64>) {
        let latency_us = compute_latency(arrival, now_ns);
        self.update_window(arrival.time_ns, |window| {
            let histogram = if arrival.is_heavy { &mut window.heavy } else { &mut window.ticket };
            histogram.record_values(latency_us, 1);
            for (is_member, histogram) in [
                (arrival.opens_database, &mut window.open),
                (arrival.is_watched, &mut window.watched),
                (arrival.is_displaced, &mut window.displaced),
                (arrival.is_resumed, &mut window.resumed),
            ] {
                if is_member {
                    histogram.record_values(latency_us, 1);
                }
            }
            window.failed_count += u64::from(now_ns.is_none());
        });
        if let Some(now_ns) = now_ns.filter(|now_ns| *now_ns < self.end_ns) {
            self.update_window(now_ns, |window| window.durable_count += 1);
        }
    }

    /// Records that `arrival`, the first on this host, completed at `now_ns`. The previous host
    /// released its last reply at `last_reply_ns`.
    pub fn record_pause(&self, arrival: Arrival, last_reply_ns: u64, now_ns: u64) {
        let pause_us = now_ns.saturating_sub(last_reply_ns.max(arrival.time_ns)).div_ceil(1000);
        self.update_window(arrival.time_ns, |window| window.pause.record_values(pause_us, 1));
    }

    /// Records the phases of `arrival`, which ended at `end_times_ns`.
    pub fn record_trace(&self, arrival: Arrival, end_times_ns: [u64; TICKET_PHASE_COUNT]) {
        let mut start_ns = arrival.time_ns;
        let durations_us = end_times_ns.map(|end_ns| {
            let duration_ns = end_ns.saturating_sub(start_ns);
            start_ns += duration_ns;
            ((duration_ns + 500) / 1000).try_into().unwrap_or(u32::MAX)
        });
        self.traces.lock().push(TicketTrace { time_ns: arrival.time_ns, durations_us });
    }

    pub fn take_traces(&self) -> Vec<TicketTrace> {
        std::mem::take(&mut self.traces.lock())
    }

    pub fn take_windows(&self) -> Windows {
        let mut merged = Windows::new();
        for thread in &self.threads {
            let windows = std::mem::take(&mut *thread.0.lock());
            for (index, window) in windows {
                merged.entry(index).or_default().merge_window(&window);
            }
        }
        merged
    }
}

fn compute_latency(arrival: Arrival, now_ns: Option<u64>) -> u64 {
    now_ns.map_or(FAILURE_LATENCY_US, |now_ns| (now_ns - arrival.time_ns).div_ceil(1000))
}

/// Returns the start of each measured window, and then the end of the last one.
pub fn list_window_boundaries(schedule: &Schedule) -> Vec<u64> {
    let starts = (schedule.warmup_ns..schedule.end_ns).step_by(NANOS_PER_SECOND as usize);
    starts.chain([schedule.end_ns]).collect()
}
