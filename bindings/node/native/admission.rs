//! Refuses a database's bodies while they wait too long for the event loop, by the rule that the
//! library applies to calls that wait for its threads.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pagegate::binding::{self, AdmissionTime, QueueDelay};
use pagegate::{Database, Error};

/// A longer gap between two readings of the clock is a pause of the process, and counts as this.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(50);

thread_local! {
    /// The time of the last reading, and its value.
    static CLOCK: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::ZERO));
}

fn read_clock_ms() -> u32 {
    let ((last_time, total), now) = (CLOCK.get(), Instant::now());
    let total = total + (now - last_time).min(MAX_CLOCK_STEP);
    CLOCK.set((now, total));
    total.as_millis() as u32
}

pub struct BodyAdmission {
    delay: QueueDelay,
    max_delay_ms: u32,
    /// Whether a body waits for the event loop. Otherwise the delay stands still, and needs no clock.
    is_waiting: bool,
    last_time_ms: u32,
}

impl BodyAdmission {
    pub fn new(database: &Database) -> Self {
        let max_delay = binding::get_config(database).max_queue_delay;
        let max_delay_ms = max_delay.as_millis().try_into().unwrap_or(u32::MAX);
        Self { delay: QueueDelay::default(), max_delay_ms, is_waiting: false, last_time_ms: 0 }
    }

    fn get_time_ms(&mut self) -> u32 {
        if self.is_waiting {
            self.last_time_ms = read_clock_ms();
        }
        self.last_time_ms
    }

    /// Fails if a new body of `database` is to be refused.
    pub fn check_delay(&mut self, database: &Database) -> Result<(), Error> {
        let now_ms = self.get_time_ms();
        match self.delay.is_overloaded(now_ms, self.max_delay_ms) {
            true => Err(binding::record_refusal(database)),
            false => Ok(()),
        }
    }

    pub fn record_admission(&mut self) -> AdmissionTime {
        self.delay.record_admission(self.last_time_ms)
    }

    /// Records that the oldest body waits only for the event loop.
    pub fn start_wait(&mut self) {
        self.is_waiting = true;
        let now_ms = self.get_time_ms();
        self.delay.start_wait(now_ms);
    }

    /// Records that the oldest body begins. `next_admission` is that of the body behind it.
    pub fn end_wait(&mut self, next_admission: Option<AdmissionTime>) {
        let now_ms = self.get_time_ms();
        self.delay.end_wait(now_ms, next_admission);
        self.is_waiting = false;
    }
}
