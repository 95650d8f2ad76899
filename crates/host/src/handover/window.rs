//! Bounds the pages that all prefetches of a host have in flight.
//!
//! Tickets share the network with the downloads, so the window follows the latency of the requests.
//! It grows while that stays near its recent minimum, and shrinks once a queue forms anywhere: in
//! the network, on a node, or before this host's disk. A queue delays even the fastest requests of a
//! round. Waits for a core delay only some, and a smaller window would not end them, so the mean has a
//! wider tolerance. `journal/handover.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The pages of a request while others wait. A ticket can queue behind the transmission of one.
const REQUEST_PAGE_COUNT: usize = 64;
const MIN_WINDOW_PAGE_COUNT: usize = 2 * REQUEST_PAGE_COUNT;
const MAX_WINDOW_PAGE_COUNT: usize = 16 << 10;

/// A round ends with this many replies, and with at least one window of pages.
const MIN_ROUND_REPLY_COUNT: usize = 8;
/// The *low latency* of a round is this percentile of its requests' latencies.
const LOW_PERCENTILE: usize = 10;
/// The rounds whose least low latency is the base, that of an empty queue.
const BASE_ROUND_COUNT: usize = 64;
/// How far the low and the mean latency may exceed the base, in addition to `TOLERATED_DELAY`.
const LOW_TOLERANCE_PERCENT: u32 = 10;
const MEAN_TOLERANCE_PERCENT: u32 = 30;
const TOLERATED_DELAY: Duration = Duration::from_millis(1);

/// Adjusts the window once in each round.
#[derive(Debug)]
struct Controller {
    window_page_count: usize,
    /// Whether no round has had a queue yet, so that the window grows quickly.
    is_starting: bool,
    /// The requests that were sent before this time say nothing about the current window.
    round_start: Instant,
    round: Round,
    low_latencies: VecDeque<Duration>,
}

#[derive(Debug, Default)]
struct Round {
    page_count: usize,
    latencies: Vec<Duration>,
    /// Whether the window has delayed or shortened a request.
    is_limited: bool,
}

impl Controller {
    fn new(now: Instant) -> Self {
        Self {
            window_page_count: MIN_WINDOW_PAGE_COUNT,
            is_starting: true,
            round_start: now,
            round: Round::default(),
            low_latencies: VecDeque::new(),
        }
    }

    fn record_reply(&mut self, page_count: usize, send_time: Instant, now: Instant) {
        if send_time < self.round_start {
            return;
        }
        self.round.page_count += page_count;
        self.round.latencies.push(now - send_time);
        if self.round.latencies.len() < MIN_ROUND_REPLY_COUNT
            || self.round.page_count < self.window_page_count
        {
            return;
        }
        let Round { mut latencies, is_limited, .. } = std::mem::take(&mut self.round);
        latencies.sort_unstable();
        let low = latencies[latencies.len() * LOW_PERCENTILE / 100];
        let mean = latencies.iter().sum::<Duration>() / latencies.len() as u32;
        if self.low_latencies.len() == BASE_ROUND_COUNT {
            self.low_latencies.pop_front();
        }
        self.low_latencies.push_back(low);
        let base = self.low_latencies.iter().fold(low, |base, other| base.min(*other));
        let compute_limit = |percent| base + base * percent / 100 + TOLERATED_DELAY;
        let has_queue = low > compute_limit(LOW_TOLERANCE_PERCENT)
            || mean > compute_limit(MEAN_TOLERANCE_PERCENT);
        let window = self.window_page_count;
        let window = if has_queue {
            self.is_starting = false;
            window - window / 6
        } else if !is_limited {
            window
        } else if self.is_starting {
            window + window / 2
        } else {
            window + window / 16
        };
        self.window_page_count = window.clamp(MIN_WINDOW_PAGE_COUNT, MAX_WINDOW_PAGE_COUNT);
        self.round_start = now;
    }
}

/// The priority of a request, and a number that makes it unique.
type WaiterKey = (Instant, u64);

pub(super) struct DownloadWindow(Mutex<State>);

struct State {
    controller: Controller,
    in_flight_page_count: usize,
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    last_number: u64,
}

impl State {
    fn wake_first_waiter(&self) {
        self.waiters.values().take(1).for_each(|waiter| waiter.notify_one());
    }

    /// Returns how many of `page_count` pages the waiter `key` has taken, if it is its turn.
    fn take_pages(&mut self, key: WaiterKey, page_count: usize) -> Option<usize> {
        let free_count =
            self.controller.window_page_count.saturating_sub(self.in_flight_page_count);
        let is_first = self.waiters.keys().next() == Some(&key);
        let is_shared = self.waiters.len() > 1 || self.in_flight_page_count > 0;
        let limit = if is_shared { free_count.min(REQUEST_PAGE_COUNT) } else { free_count };
        self.controller.round.is_limited |= free_count < page_count.min(limit + 1) || !is_first;
        if !is_first || free_count < page_count.min(REQUEST_PAGE_COUNT) {
            return None;
        }
        self.waiters.remove(&key);
        self.in_flight_page_count += page_count.min(limit);
        self.wake_first_waiter();
        Some(page_count.min(limit))
    }
}

impl Default for DownloadWindow {
    fn default() -> Self {
        let (in_flight_page_count, waiters, last_number) = Default::default();
        let controller = Controller::new(Instant::now());
        Self(Mutex::new(State { controller, in_flight_page_count, waiters, last_number }))
    }
}

impl DownloadWindow {
    /// Waits until some of `page_count` pages may be requested. The lowest `priority` goes first,
    /// and a request without pages does not wait.
    pub async fn acquire_permit(&self, priority: Instant, page_count: usize) -> Permit<'_> {
        let mut permit = Permit { window: self, key: None, page_count: 0, send_time: priority };
        if page_count == 0 {
            return permit;
        }
        let wakeup = Arc::new(Notify::new());
        let key = {
            let mut state = self.0.lock();
            state.last_number += 1;
            let key = (priority, state.last_number);
            state.waiters.insert(key, wakeup.clone());
            *permit.key.insert(key)
        };
        loop {
            if let Some(taken_count) = self.0.lock().take_pages(key, page_count) {
                (permit.page_count, permit.send_time) = (taken_count, Instant::now());
                return permit;
            }
            wakeup.notified().await;
        }
    }
}

/// A share of the window. Dropping it returns the share, or ends the wait for it.
pub(super) struct Permit<'a> {
    window: &'a DownloadWindow,
    key: Option<WaiterKey>,
    page_count: usize,
    send_time: Instant,
}

impl Permit<'_> {
    pub fn get_page_count(&self) -> usize {
        self.page_count
    }

    /// Records that the pages have arrived and are stored.
    pub fn record_completion(self) {
        if self.page_count > 0 {
            let controller = &mut self.window.0.lock().controller;
            controller.record_reply(self.page_count, self.send_time, Instant::now());
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let Some(key) = self.key else { return };
        let mut state = self.window.0.lock();
        state.waiters.remove(&key);
        state.in_flight_page_count -= self.page_count;
        state.wake_first_waiter();
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
