//! Ranks the open databases by their recent commits, bytes and SQL time.
//!
//! A call only adds to totals. The idle tracker samples them once a second, and assigns the
//! difference to the current period. All databases of a process share the periods' boundaries.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use pagegate_protocol::DatabaseName;
use parking_lot::Mutex;

use crate::generation::LocalGeneration;
use crate::host::Host;

/// A result covers the current period and the previous one.
const PERIOD: Duration = Duration::from_secs(10);

/// Up to this number of open databases, a ranking samples each. That takes about 0.3 µs for each.
const MAX_SCAN_COUNT: usize = 2048;
/// A host with more databases ranks only candidates, unless the caller asks for more than these.
const CANDIDATE_COUNT: usize = 256;

/// The size from which a commit costs the store more for its bytes than for its record.
const LARGE_COMMIT_BYTES: usize = 16 << 10;

/// What [`Host::get_busiest_databases`](crate::Host::get_busiest_databases) ranks by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivityMetric {
    /// [`DatabaseActivity::commit_count`].
    Commits,
    /// [`DatabaseActivity::byte_count`].
    Bytes,
    /// [`DatabaseActivity::sql_time`].
    SqlTime,
}

/// The work of one open database in the last 10 to 20 seconds.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DatabaseActivity {
    /// The database's name.
    pub name: DatabaseName,
    /// Its local commits.
    pub commit_count: u64,
    /// The changes that those commits send to each replica.
    pub byte_count: u64,
    /// The time in which its calls ran, reads included, without their waits for pages and for the
    /// backlog. It is sampled at the kernel's clock ticks, which are 1 to 10 ms apart.
    pub sql_time: Duration,
}

/// One value for each [`ActivityMetric`]. The time is in microseconds.
type Counts = [u64; 3];

/// Only the call that has the generation's turn writes them.
#[derive(Default)]
pub(crate) struct ActivityCounters {
    byte_count: AtomicU64,
    sql_us: AtomicU64,
    /// The wrapping coarse time at which the running turn began. It is 0 without one.
    turn_start_us: AtomicU32,
    /// One bit for each of the last commits, set for a large one, and the size of the last such one.
    large_commit_bits: AtomicU8,
    large_commit_kib: AtomicU16,
}

impl ActivityCounters {
    #[inline]
    pub fn add_bytes(&self, byte_count: usize) {
        self.byte_count.store(self.byte_count.load(Relaxed) + byte_count as u64, Relaxed);
        let is_large = byte_count >= LARGE_COMMIT_BYTES;
        let bits = self.large_commit_bits.load(Relaxed) << 1 | u8::from(is_large);
        self.large_commit_bits.store(bits, Relaxed);
        if is_large {
            self.large_commit_kib.store((byte_count >> 10).try_into().unwrap_or(u16::MAX), Relaxed);
        }
    }

    /// Returns the expected bytes of the next commit if two of the last eight were large, or else 0.
    #[inline]
    pub fn predict_large_commit(&self) -> usize {
        let bits = self.large_commit_bits.load(Relaxed);
        match bits & bits.wrapping_sub(1) {
            0 => 0,
            _ => usize::from(self.large_commit_kib.load(Relaxed)) << 10,
        }
    }

    #[inline]
    pub fn start_turn(&self, coarse_time_us: u32) {
        self.turn_start_us.store(coarse_time_us | 1, Relaxed);
    }

    /// A turn counts with the clock ticks that fall into it, which estimates short ones without bias.
    #[inline]
    pub fn end_turn(&self, coarse_time_us: u32, wait_us: u32) {
        let start_us = self.turn_start_us.load(Relaxed);
        self.turn_start_us.store(0, Relaxed);
        if start_us != 0 && start_us != coarse_time_us | 1 {
            let sql_us = (coarse_time_us | 1).wrapping_sub(start_us).saturating_sub(wait_us);
            self.sql_us.store(self.sql_us.load(Relaxed) + u64::from(sql_us), Relaxed);
        }
    }
}

/// A generation's totals at the starts of the last two periods, and at its last sample.
#[derive(Default)]
pub(crate) struct ActivityHistory {
    period_index: u64,
    period_starts: [Counts; 2],
    last_sample: Counts,
}

impl ActivityHistory {
    /// Returns the growth of `totals` in the period `period_index` and the one before it.
    fn add_sample(&mut self, period_index: u64, totals: Counts) -> Counts {
        for _ in 0..period_index.saturating_sub(self.period_index).min(2) {
            self.period_starts = [self.period_starts[1], self.last_sample];
        }
        self.period_index = self.period_index.max(period_index);
        self.last_sample = totals;
        std::array::from_fn(|index| totals[index] - self.period_starts[0][index])
    }
}

fn get_period_index() -> u64 {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    START_TIME.elapsed().as_secs() / PERIOD.as_secs()
}

impl LocalGeneration {
    fn sample_activity(&self, period_index: u64) -> Counts {
        let mut history = self.activity_history.lock();
        let ActivityCounters { byte_count, sql_us, .. } = &self.activity;
        let totals = [self.count_own_commits(), byte_count.load(Relaxed), sql_us.load(Relaxed)];
        history.add_sample(period_index, totals)
    }
}

/// Removes all but the `count` samples with the highest `metric_index`, and those where that is 0.
fn retain_highest<T>(samples: &mut Vec<(Counts, T)>, metric_index: usize, count: usize) {
    samples.retain(|(counts, _)| counts[metric_index] > 0);
    if count < samples.len() {
        samples.select_nth_unstable_by_key(count, |(counts, _)| Reverse(counts[metric_index]));
        samples.truncate(count);
    }
}

/// For each metric, the generations that led when the idle tracker last sampled them.
#[derive(Default)]
pub(crate) struct BusiestCandidates(Mutex<[Vec<Weak<LocalGeneration>>; 3]>);

/// The leaders so far in one pass of the idle tracker, for each metric.
pub(crate) struct CandidateSelection {
    period_index: u64,
    samples: [Vec<(Counts, Weak<LocalGeneration>)>; 3],
}

impl CandidateSelection {
    /// A generation can be added twice: as an earlier candidate, and by the tracker.
    const RETAINED_COUNT: usize = 2 * CANDIDATE_COUNT;

    pub fn add_generation(&mut self, generation: &Arc<LocalGeneration>) {
        let counts = generation.sample_activity(self.period_index);
        for (index, samples) in self.samples.iter_mut().enumerate().filter(|it| counts[it.0] > 0) {
            samples.push((counts, Arc::downgrade(generation)));
            if samples.len() == 4 * Self::RETAINED_COUNT {
                retain_highest(samples, index, Self::RETAINED_COUNT);
            }
        }
    }
}

impl BusiestCandidates {
    fn list_generations(&self, metric_index: usize) -> Vec<Arc<LocalGeneration>> {
        let mut generations: Vec<_> =
            self.0.lock()[metric_index].iter().filter_map(Weak::upgrade).collect();
        generations.retain(|generation| generation.check_running().is_ok());
        generations
    }

    /// It starts with the earlier candidates, which a short `idle_timeout` takes from the tracker.
    pub fn start_selection(&self) -> CandidateSelection {
        let period_index = get_period_index();
        let samples = std::array::from_fn(|index| {
            let generations = self.list_generations(index).into_iter();
            generations.map(|it| (it.sample_activity(period_index), Arc::downgrade(&it))).collect()
        });
        CandidateSelection { period_index, samples }
    }

    pub fn finish_selection(&self, selection: CandidateSelection) {
        for (index, mut samples) in selection.samples.into_iter().enumerate() {
            retain_highest(&mut samples, index, CandidateSelection::RETAINED_COUNT);
            let mut generations: Vec<_> = samples.into_iter().map(|(_, it)| it).collect();
            generations.sort_unstable_by_key(Weak::as_ptr);
            generations.dedup_by_key(|it| it.as_ptr());
            self.0.lock()[index] = generations;
        }
    }
}

impl Host {
    /// Returns at most `count` databases whose `metric` is above 0, the highest first.
    pub fn get_busiest_databases(
        &self,
        metric: ActivityMetric,
        count: usize,
    ) -> Vec<DatabaseActivity> {
        if self.check_not_forked().is_err() {
            return Vec::new();
        }
        let registry = &self.context.registry;
        let generations = match count <= CANDIDATE_COUNT && registry.count_names() > MAX_SCAN_COUNT
        {
            true => self.busiest_candidates.list_generations(metric as usize),
            false => registry.list_generations(None),
        };
        let period_index = get_period_index();
        let samples = generations.iter().map(|it| (it.sample_activity(period_index), it));
        let mut samples: Vec<_> = samples.collect();
        retain_highest(&mut samples, metric as usize, count);
        samples.sort_by_key(|(counts, it)| (Reverse(counts[metric as usize]), it.get_name()));
        let activities = samples.into_iter().map(|([commit_count, byte_count, sql_us], it)| {
            let (name, sql_time) = (it.get_name().clone(), Duration::from_micros(sql_us));
            DatabaseActivity { name, commit_count, byte_count, sql_time }
        });
        activities.collect()
    }
}

#[test]
fn a_sample_covers_its_period_and_the_previous_one() {
    let mut history = ActivityHistory::default();
    let samples = [(5, 1), (5, 3), (6, 7), (7, 7), (8, 7), (20, 9), (19, 10), (21, 10), (23, 10)];
    let counts =
        samples.map(|(period_index, total)| history.add_sample(period_index, [total; 3])[0]);
    assert_eq!(counts, [1, 3, 7, 4, 0, 2, 3, 3, 0]);
}
