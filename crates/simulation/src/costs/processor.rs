//! The CPU of a process: a host's flusher thread, or whatever holds a node's lock.

use std::collections::VecDeque;
use std::time::Duration;

use crate::simulation::Event;
use crate::{Endpoint, Simulation};

/// Lets a machine compute only during the first `run_time` of each `period`, as a CPU quota or a
/// core that is shared with busy processes does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    pub run_time: Duration,
    pub period: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        Self::from_milliseconds(100, 100)
    }
}

impl Throttle {
    pub const fn from_milliseconds(run_time_ms: u64, period_ms: u64) -> Self {
        assert!(0 < run_time_ms && run_time_ms <= period_ms);
        Self {
            run_time: Duration::from_millis(run_time_ms),
            period: Duration::from_millis(period_ms),
        }
    }

    /// Returns the first time at which the machine runs and has computed for `work` since `start`.
    pub(super) fn compute_end_time(self, start: Duration, work: Duration) -> Duration {
        let [run_time, period, start, work] =
            [self.run_time, self.period, start, work].map(|time| time.as_nanos() as u64);
        let total = start / period * run_time + (start % period).min(run_time) + work;
        Duration::from_nanos(total / run_time * period + total % run_time)
    }
}

#[derive(Default)]
pub(super) struct Processor {
    pub throttle: Throttle,
    busy_until: Duration,
    /// The events that are due, apart from frames.
    tasks: VecDeque<Event>,
    has_queued_tick: bool,
    /// Tasks and frames alternate, so that neither starves the other.
    is_frame_next: bool,
    is_resume_scheduled: bool,
}

impl Simulation {
    /// Limits the CPU of `endpoint`, until it is set again.
    pub fn set_throttle(&mut self, endpoint: Endpoint, throttle: Throttle) {
        self.get_machine(endpoint).processor.throttle = throttle;
    }

    /// Returns when `endpoint` will have ended its current work, and can compute.
    pub(crate) fn get_idle_time(&mut self, endpoint: Endpoint) -> Duration {
        let now = self.now;
        let Processor { throttle, busy_until, .. } = self.get_machine(endpoint).processor;
        throttle.compute_end_time(busy_until.max(now), Duration::ZERO)
    }

    /// Keeps `endpoint` busy for `work` more. Its queued frames leave afterwards.
    pub(crate) fn charge_cpu(&mut self, endpoint: Endpoint, work: Duration) {
        let now = self.now;
        let processor = &mut self.get_machine(endpoint).processor;
        processor.busy_until =
            processor.throttle.compute_end_time(processor.busy_until.max(now), work);
        if !std::mem::replace(&mut processor.is_resume_scheduled, true) {
            let delay = processor.busy_until - now;
            self.schedule_event(delay, Event::Resume(endpoint));
        }
    }

    /// Makes `endpoint` look for work as soon as it is free.
    pub(crate) fn wake_processor(&mut self, endpoint: Endpoint) {
        self.charge_cpu(endpoint, Duration::ZERO);
    }

    /// Runs `event` once `endpoint` has time for it. Ticks that are late merge into one.
    pub(crate) fn queue_task(&mut self, endpoint: Endpoint, event: Event) {
        let processor = &mut self.get_machine(endpoint).processor;
        if !matches!(event, Event::Tick(_))
            || !std::mem::replace(&mut processor.has_queued_tick, true)
        {
            processor.tasks.push_back(event);
        }
        self.wake_processor(endpoint);
    }

    /// Starts the next work of `endpoint`. The next tick resumes a paused process.
    pub(crate) fn resume_processor(&mut self, endpoint: Endpoint) {
        let (now, is_paused) = (self.now, self.find_pause(endpoint).is_some());
        let processor = &mut self.get_machine(endpoint).processor;
        processor.is_resume_scheduled = false;
        if is_paused {
            return;
        } else if processor.busy_until > now {
            return self.wake_processor(endpoint);
        }
        processor.is_frame_next = !processor.is_frame_next;
        let is_frame_next = processor.is_frame_next || processor.tasks.is_empty();
        let event = match is_frame_next.then(|| self.serve_connection(endpoint)).flatten() {
            Some(Some(envelope)) => Some(Event::Deliver(envelope)),
            Some(None) => None,
            None => self.get_machine(endpoint).processor.tasks.pop_front(),
        };
        let Some(event) = event else { return };
        if let Event::Tick(_) = event {
            self.get_machine(endpoint).processor.has_queued_tick = false;
            self.tick_links(endpoint);
            if let Endpoint::Node(node) = endpoint {
                self.tick_leader(node);
            }
        }
        self.run_event(event);
        self.wake_processor(endpoint);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttled_work_ends_when_a_simulated_scheduler_has_run_it() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let period_ms = random.u64(1..20);
            let (run_time_ms, start_ms) = (random.u64(1..=period_ms), random.u64(..50));
            let work_ms = random.u64(..30);
            let mut running_times = (start_ms..).filter(|time| time % period_ms < run_time_ms);
            let expected_ms = running_times.nth(work_ms as usize).unwrap();
            let [start, work] = [start_ms, work_ms].map(Duration::from_millis);
            let throttle = Throttle::from_milliseconds(run_time_ms, period_ms);
            assert_eq!(throttle.compute_end_time(start, work), Duration::from_millis(expected_ms));
        }
    }
}
