//! Measures the time in which hosts' requests wait for the disk, and the node reads none.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Default)]
struct State {
    start: Option<Instant>,
    total: Duration,
    longest: Duration,
}

impl State {
    fn get_durations(&self) -> (Duration, Duration) {
        let current = self.start.map_or(Duration::ZERO, |start| start.elapsed());
        (self.total + current, self.longest.max(current))
    }
}

#[derive(Default)]
pub(super) struct ReadPauses {
    is_paused: AtomicBool,
    state: Mutex<State>,
}

impl ReadPauses {
    /// Records whether the node has just deferred a host's commits, or taken them.
    pub fn set_paused(&self, is_paused: bool) {
        if self.is_paused.load(Relaxed) != is_paused {
            let mut state = self.state.lock();
            (state.total, state.longest) = state.get_durations();
            state.start = is_paused.then(Instant::now);
            self.is_paused.store(is_paused, Relaxed);
        }
    }

    /// Returns the sum of all pauses and the longest one, a current one included.
    pub fn get_durations(&self) -> (Duration, Duration) {
        self.state.lock().get_durations()
    }
}
