//! Replaces threads that are stuck in a task, and matches the number of active lanes to the load.
//! It runs only while a lane has a thread or a task.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::lanes::Lanes;

const TICK_INTERVAL: Duration = Duration::from_millis(1);

/// A longer tick was a pause of the process, of which the executor's clock omits the rest.
const MAX_TICK_DURATION: Duration = Duration::from_millis(20);

/// The most ticks for which one task can delay the others of its lane.
const MAX_STALL_TICK_COUNT: usize = 100;

/// The weight of one tick in the means of the usage.
const LOAD_WEIGHT: f64 = 1.0 / 32.0;

/// The mean ticks between two samples of a thread's state, each of which reads a file in `/proc`.
const SLEEP_SAMPLE_TICK_COUNT: u32 = 8;

/// A lane is added above the first utilization, and removed if the rest would stay below the second.
const GROW_UTILIZATION: f64 = 0.88;
const SHRINK_UTILIZATION: f64 = 0.8;

/// Each change of the active lanes moves most databases to another core.
const SHRINK_TICK_COUNT: u32 = 100;

/// Inactive lanes get threads while the queued tasks would take the others longer than this.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
struct Observation {
    activity: u64,
    /// The number of ticks for which `activity` has not changed.
    tick_count: usize,
}

struct Monitor<'a> {
    lanes: &'a Arc<Lanes>,
    observations: Vec<Observation>,
    /// The mean number of lanes that compute, or sleep in a task. It excludes waits for a core: they
    /// grow with the number of threads, so a busy host would activate every lane.
    load: f64,
    tasks_per_s: f64,
    tick_time: Instant,
    clock: Duration,
    underloaded_tick_count: u32,
    /// The last result of [`Self::sample_sleeping_lanes`].
    sleeping_count: usize,
}

pub(super) fn run_monitor(lanes: &Arc<Lanes>) {
    let observations = vec![Observation::default(); lanes.lanes.len()];
    let mut monitor = Monitor {
        lanes,
        observations,
        load: 0.0,
        tasks_per_s: 0.0,
        tick_time: Instant::now(),
        clock: Duration::ZERO,
        underloaded_tick_count: 0,
        sleeping_count: 0,
    };
    while !lanes.is_shut_down.load(SeqCst) {
        std::thread::sleep(TICK_INTERVAL);
        monitor.replace_stalled_threads();
        monitor.update_load();
        monitor.scale_lanes();
        if monitor.ensure_lane_threads() {
            continue;
        }
        lanes.is_monitor_parked.store(true, SeqCst);
        if !monitor.ensure_lane_threads() {
            std::thread::park();
        }
        lanes.is_monitor_parked.store(false, SeqCst);
    }
}

/// Returns whether the kernel reports the thread as waiting for anything but a core.
fn is_sleeping(thread_id: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/stat"));
    // The state follows the thread's name, which is in parentheses.
    status.is_ok_and(|text| text.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with('R')))
}

impl Monitor<'_> {
    /// A sleeping thread is replaced at once. Replacing another adds a runnable thread, which makes
    /// the other tasks take longer. The limit
    /// therefore grows faster than their number, so that an overload cannot multiply the threads.
    fn replace_stalled_threads(&mut self) {
        let Lanes { lanes, detached_count, usage, .. } = &**self.lanes;
        for (lane_index, observation) in self.observations.iter_mut().enumerate() {
            let activity = lanes[lane_index].current.activity.load(Acquire);
            let tick_count =
                if activity == observation.activity { observation.tick_count + 1 } else { 0 };
            *observation = Observation { activity, tick_count };
            if activity.is_multiple_of(2) {
                continue;
            }
            let Some(worker) = (tick_count > 0).then(|| lanes[lane_index].get_worker()).flatten()
            else {
                continue;
            };
            let is_sleeping = is_sleeping(worker.thread_id);
            let excess = detached_count.load(Relaxed) / lanes.len();
            if !is_sleeping {
                if tick_count < (1 + excess * excess).min(MAX_STALL_TICK_COUNT) {
                    continue;
                }
                detached_count.fetch_add(1, Relaxed);
                worker.is_detached.store(true, SeqCst);
            }
            if !self.lanes.take_lane(lane_index, activity) {
                self.lanes.uncount_detached(&worker);
                continue;
            }
            // A thread that has lost its lane reports nothing.
            usage.add((tick_count as u64 + 1) * TICK_INTERVAL.as_nanos() as u64, 1);
            if is_sleeping {
                self.lanes.spread_tasks(lane_index);
            }
        }
    }

    /// Estimates from one sample how many lanes sleep in a task, as in the read of a local file.
    fn sample_sleeping_lanes(&self) -> usize {
        let lanes = self.lanes.lanes.iter().zip(&self.observations);
        let running = lanes.filter(|(_, observation)| !observation.activity.is_multiple_of(2));
        let sample = running.clone().choose(&mut rand::rng()).filter(|(lane, observation)| {
            lane.get_worker().is_some_and(|worker| is_sleeping(worker.thread_id))
                && lane.current.activity.load(Acquire) == observation.activity
        });
        sample.map_or(0, |_| running.count())
    }

    fn update_load(&mut self) {
        let now = Instant::now();
        let elapsed = (now - std::mem::replace(&mut self.tick_time, now)).max(TICK_INTERVAL);
        self.clock += elapsed.min(MAX_TICK_DURATION);
        self.lanes.clock_ms.store(self.clock.as_millis() as u32, Relaxed);
        let cpu_time = Duration::from_nanos(self.lanes.usage.cpu_time_ns.swap(0, Relaxed));
        let task_count = self.lanes.usage.task_count.swap(0, Relaxed) as f64;
        let weight = (LOAD_WEIGHT * elapsed.div_duration_f64(TICK_INTERVAL)).min(1.0);
        if rand::random_ratio(1, SLEEP_SAMPLE_TICK_COUNT) {
            self.sleeping_count = self.sample_sleeping_lanes();
        }
        let load = cpu_time.div_duration_f64(elapsed) + self.sleeping_count as f64;
        self.load += (load - self.load) * weight;
        self.tasks_per_s += (task_count / elapsed.as_secs_f64() - self.tasks_per_s) * weight;
    }

    fn scale_lanes(&mut self) {
        let active_count = self.lanes.active_count.load(Relaxed);
        let is_underloaded = self.load < (active_count - 1) as f64 * SHRINK_UTILIZATION;
        self.underloaded_tick_count =
            if is_underloaded { self.underloaded_tick_count + 1 } else { 0 };
        if self.load > active_count as f64 * GROW_UTILIZATION
            || self.underloaded_tick_count >= SHRINK_TICK_COUNT
        {
            let required_count = (self.load / GROW_UTILIZATION).ceil() as usize;
            self.lanes
                .active_count
                .store(required_count.clamp(1, self.observations.len()), Relaxed);
            self.underloaded_tick_count = 0;
        }
    }

    /// Gives a thread to each lane with tasks, and to further lanes that steal from a burst.
    /// Returns whether any lane is in use.
    fn ensure_lane_threads(&self) -> bool {
        let statuses: Vec<_> = self.lanes.lanes.iter().map(|lane| lane.get_status()).collect();
        let queued_count: usize = statuses.iter().map(|(task_count, _)| task_count).sum();
        let used_count = statuses
            .iter()
            .filter(|(task_count, has_thread)| *task_count > 0 || *has_thread)
            .count();
        let backlog_s = queued_count as f64 * self.load / self.tasks_per_s.max(f64::EPSILON);
        let required_count = (backlog_s / MAX_BACKLOG_DURATION.as_secs_f64()).ceil() as usize;
        let mut thief_count = required_count.saturating_sub(used_count);
        for (lane_index, &(task_count, has_thread)) in statuses.iter().enumerate() {
            if !has_thread && (task_count > 0 || thief_count > 0) {
                thief_count -= usize::from(task_count == 0);
                self.lanes.ensure_lane_thread(lane_index);
            }
        }
        used_count > 0
    }
}
