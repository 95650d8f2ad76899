//! Decides from a database's queue time whether the host is too overloaded for another of its calls.
//!
//! The *delay* is the time for which the database has waited for a thread since its oldest queued job
//! was admitted. It omits the time in which the database ran, or waited for pages, the backlog or a
//! caller, because refusing its calls would not shorten that. See `journal/queue-delay.md`.

use std::time::{Duration, Instant};

/// A burst whose delay exceeds the limit for less than this is served whole.
const GRACE_PERIOD_MS: u32 = 1000;

/// An overload has ended once the delay has stayed within the limit for this long. Until then, each
/// excess is refused at once: a new grace period would let the queue grow by another second.
const RECOVERY_PERIOD: Duration = Duration::from_secs(1);

/// The database's total wait when a job was admitted.
#[derive(Clone, Copy)]
pub struct AdmissionTime(u32);

/// One database's queue time. All times in milliseconds are of one wrapping clock that omits pauses.
#[derive(Default)]
pub struct QueueDelay {
    /// The sum of the ended waits for a thread.
    total_wait_ms: u32,
    wait_start_ms: Option<u32>,
    /// `None` exactly while no job is queued.
    oldest_admission: Option<AdmissionTime>,
    load: Load,
}

#[derive(Default)]
enum Load {
    #[default]
    Normal,
    Exceeded {
        start_ms: u32,
    },
    /// Boxed, so that every call touches fewer cache lines.
    Overloaded {
        last_excess_time: Box<Instant>,
    },
}

impl QueueDelay {
    #[inline]
    fn compute_total_wait_ms(&self, now_ms: u32) -> u32 {
        let current_wait_ms = self.wait_start_ms.map_or(0, |start| now_ms.wrapping_sub(start));
        self.total_wait_ms.wrapping_add(current_wait_ms)
    }

    /// Returns whether a new call is to be refused.
    #[inline]
    pub fn is_overloaded(&mut self, now_ms: u32, max_delay_ms: u32) -> bool {
        let total_wait_ms = self.compute_total_wait_ms(now_ms);
        let delay_ms = self.oldest_admission.map_or(0, |it| total_wait_ms.wrapping_sub(it.0));
        if delay_ms > max_delay_ms {
            return self.record_excess(now_ms, Instant::now());
        }
        if matches!(self.load, Load::Exceeded { .. }) {
            self.load = Load::Normal;
        }
        false
    }

    /// The executor's clock stands still on an idle host, so the recovery is timed by `now`.
    #[cold]
    fn record_excess(&mut self, now_ms: u32, now: Instant) -> bool {
        match &mut self.load {
            Load::Overloaded { last_excess_time } if now - **last_excess_time < RECOVERY_PERIOD => {
                **last_excess_time = now;
            }
            Load::Exceeded { start_ms } if now_ms.wrapping_sub(*start_ms) >= GRACE_PERIOD_MS => {
                self.load = Load::Overloaded { last_excess_time: Box::new(now) };
            }
            Load::Exceeded { .. } => {}
            Load::Normal | Load::Overloaded { .. } => {
                self.load = Load::Exceeded { start_ms: now_ms }
            }
        }
        matches!(self.load, Load::Overloaded { .. })
    }

    /// Records that a job is queued.
    #[inline]
    pub fn record_admission(&mut self, now_ms: u32) -> AdmissionTime {
        let admission = AdmissionTime(self.compute_total_wait_ms(now_ms));
        self.oldest_admission.get_or_insert(admission);
        admission
    }

    /// Records that the oldest job waits for a thread from now on.
    #[inline]
    pub fn start_wait(&mut self, now_ms: u32) {
        self.wait_start_ms = Some(now_ms);
    }

    /// Records that the oldest job has a thread. `next_admission` is that of the job behind it.
    #[inline]
    pub fn end_wait(&mut self, now_ms: u32, next_admission: Option<AdmissionTime>) {
        self.total_wait_ms = self.compute_total_wait_ms(now_ms);
        (self.wait_start_ms, self.oldest_admission) = (None, next_admission);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MAX_DELAY_MS: u32 = 100;

    /// Offers one call in each millisecond, to a database that waits `wait_ms` for a thread before
    /// each call and then runs for `run_ms`. Returns each call's time until its start, or `None` if
    /// it is refused. The clock wraps after a second.
    fn simulate_calls(call_count: u32, wait_ms: u32, run_ms: u32) -> Vec<Option<u32>> {
        let (mut delay, mut queue) = (QueueDelay::default(), VecDeque::new());
        let (mut latencies, mut idle_time, mut start_time) = (vec![], 0, None);
        for time in 0.. {
            let now_ms = (u32::MAX - 1000).wrapping_add(time);
            if time < call_count {
                latencies.push(None);
                if !delay.is_overloaded(now_ms, MAX_DELAY_MS) {
                    queue.push_back((time, delay.record_admission(now_ms)));
                }
            } else if queue.is_empty() {
                break;
            }
            if start_time == Some(time) {
                let (arrival_time, _) = queue.pop_front().unwrap();
                delay.end_wait(now_ms, queue.front().map(|(_, admission)| *admission));
                latencies[arrival_time as usize] = Some(time - arrival_time);
                (idle_time, start_time) = (time + run_ms, None);
            }
            if start_time.is_none() && time >= idle_time && !queue.is_empty() {
                delay.start_wait(now_ms);
                start_time = Some(time + wait_ms);
            }
        }
        latencies
    }

    #[test]
    fn overload_is_served_for_a_second_and_then_keeps_its_delay_bounded() {
        let latencies = simulate_calls(10_000, 2, 0);
        assert!(latencies[..1200].iter().all(Option::is_some));
        let admitted: Vec<_> = latencies[1300..].iter().flatten().collect();
        assert!(admitted.iter().all(|latency| **latency <= 2 * MAX_DELAY_MS + 10));
        // The capacity is 500 calls in a second, and the first 1,200 take 2.4 s.
        assert!(admitted.len() > 3700, "{} calls were admitted", admitted.len());
    }

    #[test]
    fn time_in_a_databases_own_calls_is_no_delay() {
        assert!(simulate_calls(90, 1, 500).iter().all(Option::is_some));
        let mut delay = QueueDelay::default();
        for now_ms in 0..60_000 {
            assert!(!delay.is_overloaded(now_ms, MAX_DELAY_MS));
            delay.record_admission(now_ms);
        }
    }

    #[test]
    fn later_burst_gets_a_new_grace_period() {
        let (mut delay, start) = (QueueDelay::default(), Instant::now());
        assert!(!delay.record_excess(0, start));
        assert!(delay.record_excess(GRACE_PERIOD_MS, start));
        assert!(delay.record_excess(GRACE_PERIOD_MS + 1, start + RECOVERY_PERIOD / 2));
        assert!(!delay.record_excess(GRACE_PERIOD_MS + 2, start + RECOVERY_PERIOD * 2));
    }
}
