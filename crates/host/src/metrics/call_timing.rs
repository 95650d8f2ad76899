//! The times of one call, from its start to the end of its turn. A fast call reads the precise
//! clock once, and allocates only if it has a deadline or is made inside a `tracing` span.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagegate_protocol::WakeTime;
use rustix::time::{ClockId, clock_gettime};
use tracing::level_filters::LevelFilter;
use tracing::{Level, Span};

use super::call_trace::{CallTrace, Stage};
use crate::activity::ActivityCounters;

/// It lags the precise clock by up to one tick of the kernel, and costs a fraction of it.
#[cfg(target_os = "linux")]
const COARSE_CLOCK: ClockId = ClockId::MonotonicCoarse;
#[cfg(not(target_os = "linux"))]
const COARSE_CLOCK: ClockId = ClockId::Monotonic;

/// A stage that ends this soon after the call, by the coarse clock, counts towards the next stage.
const MIN_OFFSET_US: u32 = 2000;

/// Microseconds of the monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct Timestamp(u64);

impl Timestamp {
    #[inline]
    pub fn read_clock() -> Self {
        Self::from_clock(ClockId::Monotonic)
    }

    #[inline]
    fn from_clock(clock: ClockId) -> Self {
        let time = clock_gettime(clock);
        Self(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
    }

    #[inline]
    fn count_us_since(self, start: Self) -> u32 {
        self.0.saturating_sub(start.0).try_into().unwrap_or(u32::MAX)
    }
}

/// When a call was made, and where it spent its time on this host.
#[derive(Clone)]
pub struct CallTiming {
    start: Timestamp,
    /// The offsets from `start` at which its turn began and ended.
    turn_start_us: u32,
    turn_end_us: u32,
    details: Option<Box<Details>>,
}

#[derive(Clone, Default)]
struct Details {
    span: Option<Span>,
    trace: Option<CallTrace>,
    deadline: Option<Instant>,
    wake_time: Option<Option<WakeTime>>,
    pages_us: u32,
    backlog_us: u32,
}

impl CallTiming {
    /// Starts the timing of a call that is made now, in the current span.
    #[inline]
    pub fn start_call() -> Self {
        let span = (Level::WARN <= LevelFilter::current()).then(Span::current);
        let span = span.filter(|span| !span.is_disabled());
        let trace = CallTrace::take_next().inspect(|trace| trace.record_stage(Stage::Called));
        let details = (span.is_some() || trace.is_some())
            .then(|| Box::new(Details { span, trace, ..Details::default() }));
        Self { start: Timestamp::read_clock(), turn_start_us: 0, turn_end_us: 0, details }
    }

    #[inline]
    pub(super) fn get_trace(&self) -> Option<&CallTrace> {
        self.details.as_ref()?.trace.as_ref()
    }

    #[inline]
    pub(super) fn record_stage(&self, stage: Stage) {
        self.get_trace().inspect(|trace| trace.record_stage(stage));
    }

    /// Sets the time by which the call has to start.
    #[inline]
    pub fn with_deadline(mut self, deadline: Option<Instant>) -> Self {
        if deadline.is_some() {
            self.details.get_or_insert_default().deadline = deadline;
        }
        self
    }

    /// Makes the call's commit state the database's wake time, if `change` has one. It travels here
    /// so that no other commit has to carry a field for it.
    #[inline]
    pub fn with_wake_time_change(mut self, change: Option<Option<WakeTime>>) -> Self {
        if change.is_some() {
            self.details.get_or_insert_default().wake_time = change;
        }
        self
    }

    #[inline]
    pub fn get_wake_time_change(&self) -> Option<Option<WakeTime>> {
        self.details.as_ref()?.wake_time
    }

    #[inline]
    pub fn is_past_deadline(&self) -> bool {
        let deadline = self.details.as_ref().and_then(|details| details.deadline);
        deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    /// Records that the call has left the queue.
    #[inline]
    pub(crate) fn start_turn(&mut self, activity: &ActivityCounters) {
        self.record_stage(Stage::Started);
        let coarse_time = Timestamp::from_clock(COARSE_CLOCK);
        self.turn_start_us = self.measure_offset_us(coarse_time);
        activity.start_turn(coarse_time.0 as u32);
    }

    #[inline]
    pub(crate) fn end_turn(&mut self, waits: &TurnWaits, activity: &ActivityCounters) {
        self.record_stage(Stage::Committed);
        let (coarse_time, mut wait_us) = (Timestamp::from_clock(COARSE_CLOCK), 0);
        self.turn_end_us = self.measure_offset_us(coarse_time).max(self.turn_start_us);
        if waits.pages_us.load(Relaxed) | waits.backlog_us.load(Relaxed) != 0 {
            let details = self.details.get_or_insert_default();
            details.pages_us = waits.pages_us.swap(0, Relaxed);
            details.backlog_us = waits.backlog_us.swap(0, Relaxed);
            wait_us = details.pages_us.saturating_add(details.backlog_us);
        }
        activity.end_turn(coarse_time.0 as u32, wait_us);
    }

    #[inline]
    fn measure_offset_us(&self, coarse_time: Timestamp) -> u32 {
        if coarse_time.count_us_since(self.start) < MIN_OFFSET_US {
            return 0;
        }
        Timestamp::read_clock().count_us_since(self.start)
    }

    /// Returns the time from the call to the end of its turn.
    pub(crate) fn get_local_duration(&self) -> Duration {
        Duration::from_micros(self.turn_end_us.into())
    }

    #[inline]
    pub(crate) fn compute_age(&self, now: Timestamp) -> Duration {
        Duration::from_micros(now.count_us_since(self.start).into())
    }

    /// Divides the time until `end` among queue, pages, backlog, SQL and replication.
    pub(super) fn divide_duration(&self, end: Timestamp) -> [Duration; 5] {
        let waits_us = self.details.as_ref().map_or((0, 0), |it| (it.pages_us, it.backlog_us));
        let turn_us = self.turn_end_us.saturating_sub(self.turn_start_us);
        let backlog_us = waits_us.1.min(turn_us);
        let pages_us = waits_us.0.min(turn_us - backlog_us);
        let replication_us = end.count_us_since(self.start).saturating_sub(self.turn_end_us);
        [self.turn_start_us, pages_us, backlog_us, turn_us - backlog_us - pages_us, replication_us]
            .map(|duration_us| Duration::from_micros(duration_us.into()))
    }

    pub(super) fn into_span(self) -> Span {
        self.details.and_then(|details| details.span).unwrap_or_else(Span::none)
    }
}

/// The waits of the call that has a generation's turn.
#[derive(Default)]
pub(crate) struct TurnWaits {
    pub pages_us: AtomicU32,
    pub backlog_us: AtomicU32,
}

/// Adds its lifetime to a field of [`TurnWaits`].
pub(crate) struct WaitTimer<'a>(&'a AtomicU32, Timestamp);

impl<'a> WaitTimer<'a> {
    pub fn new(total_us: &'a AtomicU32) -> Self {
        Self(total_us, Timestamp::read_clock())
    }
}

impl Drop for WaitTimer<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(Timestamp::read_clock().count_us_since(self.1), Relaxed);
    }
}
