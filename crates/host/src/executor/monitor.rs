//! Replaces threads that are stuck in a task, and matches the number of active lanes to the load.
//! It runs only while a lane has a thread or a task.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::time::Duration;

use super::lanes::{Lanes, STEAL_THRESHOLD};

const TICK_INTERVAL: Duration = Duration::from_millis(1);

/// The most ticks for which one task can delay the others of its lane.
const MAX_STALL_TICK_COUNT: usize = 100;

/// The weight of one tick in the mean number of running tasks.
const LOAD_WEIGHT: f64 = 1.0 / 32.0;

/// A lane is added above the first utilization, and removed if the rest would stay below the second.
const GROW_UTILIZATION: f64 = 0.8;
const SHRINK_UTILIZATION: f64 = 0.6;

/// Each change of the active lanes moves most databases to another core.
const SHRINK_TICK_COUNT: u32 = 100;

#[derive(Clone, Copy, Default)]
struct Observation {
    activity: u64,
    /// The number of ticks for which `activity` has not changed.
    tick_count: usize,
}

struct Monitor<'a> {
    lanes: &'a Arc<Lanes>,
    observations: Vec<Observation>,
    /// The mean number of lanes that run a task.
    load: f64,
    underloaded_tick_count: u32,
}

pub(super) fn run_monitor(lanes: &Arc<Lanes>) {
    let observations = vec![Observation::default(); lanes.lanes.len()];
    let mut monitor = Monitor { lanes, observations, load: 0.0, underloaded_tick_count: 0 };
    while !lanes.is_shut_down.load(SeqCst) {
        std::thread::sleep(TICK_INTERVAL);
        monitor.replace_stalled_threads();
        if monitor.staff_lanes() {
            continue;
        }
        lanes.is_monitor_parked.store(true, SeqCst);
        if !monitor.staff_lanes() {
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
        let Lanes { lanes, detached_count, .. } = &**self.lanes;
        let mut running_count = 0;
        for (lane_index, observation) in self.observations.iter_mut().enumerate() {
            let activity = lanes[lane_index].activity.load(Acquire);
            let tick_count =
                if activity == observation.activity { observation.tick_count + 1 } else { 0 };
            *observation = Observation { activity, tick_count };
            if activity.is_multiple_of(2) {
                continue;
            }
            running_count += 1;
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
            } else if is_sleeping {
                self.lanes.spread_tasks(lane_index);
            }
        }
        self.scale_lanes(running_count);
    }

    fn scale_lanes(&mut self, running_count: u32) {
        self.load += (f64::from(running_count) - self.load) * LOAD_WEIGHT;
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
    fn staff_lanes(&self) -> bool {
        let statuses: Vec<_> = self.lanes.lanes.iter().map(|lane| lane.get_status()).collect();
        let mut thief_count: usize =
            statuses.iter().map(|(task_count, _)| task_count / (2 * STEAL_THRESHOLD)).sum();
        for (lane_index, &(task_count, has_thread)) in statuses.iter().enumerate() {
            if !has_thread && (task_count > 0 || thief_count > 0) {
                thief_count -= usize::from(task_count == 0);
                self.lanes.staff_lane(lane_index);
            }
        }
        statuses.iter().any(|&(task_count, has_thread)| task_count > 0 || has_thread)
    }
}
