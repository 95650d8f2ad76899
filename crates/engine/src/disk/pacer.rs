//! Spreads the disk operations of one background job over time.
//!
//! A WAL write waits behind the bytes that are already in the device's queue, and a cloud disk
//! delays every operation once a burst has exceeded its rate limit. A background job therefore has
//! one step in flight, and its steps follow a rate. See `journal/background-io.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The most that one background operation reads, writes or discards. Cloud disks count a larger
/// one as several.
pub(crate) const STEP_BYTES: usize = 256 << 10;
/// The lowest rate of a paced job, which bounds the duration of a small job and of each sleep.
const MIN_BYTES_PER_S: f64 = (16 << 20) as f64;

/// Blocks the calling thread for at most the given duration.
pub type Sleep = Arc<dyn Fn(Duration) + Send + Sync>;

/// While this is set, the running jobs that share it do not sleep. A job's pace is chosen at its
/// start, and other work can come to wait for it later.
pub(crate) type PaceSuspension = Arc<AtomicBool>;

/// The time that a job takes for each byte that it reads, writes or discards.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct DiskPace {
    seconds_per_byte: f64,
}

impl DiskPace {
    pub const UNLIMITED: Self = Self { seconds_per_byte: 0.0 };

    /// Returns the pace at which `bytes` take `duration`, or less at [`MIN_BYTES_PER_S`].
    pub fn new(bytes: u64, duration: Duration) -> Self {
        let seconds_per_byte = duration.as_secs_f64() / bytes.max(1) as f64;
        Self { seconds_per_byte: seconds_per_byte.min(1.0 / MIN_BYTES_PER_S) }
    }

    /// Returns the pace of `bytes_per_s`, however low that is.
    pub fn from_rate(bytes_per_s: u64) -> Self {
        Self { seconds_per_byte: 1.0 / bytes_per_s as f64 }
    }

    pub fn compute_duration(self, bytes: u64) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte * bytes as f64)
    }
}

pub(super) struct Pacer {
    pace: DiskPace,
    sleep: Option<Sleep>,
    suspension: PaceSuspension,
    /// The earliest start of the next step.
    due_time: Mutex<Option<Instant>>,
}

impl Pacer {
    pub fn new(pace: DiskPace, sleep: Option<Sleep>, suspension: PaceSuspension) -> Self {
        Self { pace, sleep, suspension, due_time: Mutex::default() }
    }

    /// Waits until a step of `bytes` may start. A job that is late gains no credit for a burst.
    pub fn wait_for_step(&self, bytes: usize) {
        let is_paced = !self.suspension.load(Ordering::Relaxed);
        let Some(sleep) = self.sleep.as_ref().filter(|_| is_paced) else { return };
        let (now, mut due_time) = (Instant::now(), self.due_time.lock());
        let start = due_time.map_or(now, |due_time| due_time.max(now));
        *due_time = Some(start + self.pace.compute_duration(bytes as u64));
        sleep(start - now);
    }
}
