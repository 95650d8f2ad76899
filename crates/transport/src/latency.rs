//! Injected latency.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagegate_protocol::admin::Latency;
use parking_lot::Mutex;

use crate::PreciseTimer;

/// The delayed bytes, of all connections of a [`LatencyControl`], at which they stop reading.
const MAX_DELAYED_BYTES: usize = 64 << 20;
/// The bytes that a connection may delay regardless, so that others cannot block it.
const MIN_DELAYED_BYTES: usize = 256 << 10;

/// Bounds the reads before each delivery, so that a fast sender cannot postpone due frames.
const MAX_READS_PER_DELIVERY: usize = 16;

/// Longer delays are truncated, which keeps every deadline representable.
const MAX_DELAY: Duration = Duration::from_secs(24 * 3600);

/// The injected round trip of any number of connections. It can change while they are open.
#[derive(Clone, Debug, Default)]
pub struct LatencyControl {
    latency: Arc<Mutex<Latency>>,
    delayed_bytes: Arc<AtomicUsize>,
}

impl LatencyControl {
    pub fn new(latency: Latency) -> Self {
        Self { latency: Arc::new(Mutex::new(latency)), delayed_bytes: Arc::default() }
    }

    /// Sets the round trip of the frames that arrive from now on.
    pub fn set(&self, latency: Latency) {
        *self.latency.lock() = latency;
    }

    fn sample_delay(&self) -> Duration {
        let Latency { min, max } = *self.latency.lock();
        let delay = if min < max { rand::random_range(min..=max) } else { min };
        delay.min(MAX_DELAY)
    }
}

/// Holds the frames of one connection until their deadlines, in arrival order.
pub(crate) struct DelayQueue {
    control: LatencyControl,
    frames: VecDeque<(Instant, Bytes)>,
    delayed_bytes: usize,
    /// How the input ended. It is reported after the last frame.
    end: Option<io::Result<()>>,
    timer: Option<PreciseTimer>,
}

impl DelayQueue {
    pub(crate) fn new(control: LatencyControl) -> Self {
        Self { control, frames: VecDeque::new(), delayed_bytes: 0, end: None, timer: None }
    }

    /// Polls for the next due frame, and meanwhile queues the frames of `poll_input`.
    pub(crate) fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        mut poll_input: impl FnMut(&mut Context<'_>) -> Poll<io::Result<Option<Bytes>>>,
    ) -> Poll<io::Result<Option<Bytes>>> {
        let mut read_count = 0;
        loop {
            let has_space = self.delayed_bytes < MIN_DELAYED_BYTES
                || self.control.delayed_bytes.load(Relaxed) < MAX_DELAYED_BYTES;
            let can_read = self.end.is_none() && has_space;
            let input = if can_read { poll_input(context) } else { Poll::Pending };
            let has_read = input.is_ready();
            match input {
                Poll::Ready(Ok(Some(frame))) => {
                    let delay = self.control.sample_delay();
                    if delay.is_zero() && self.frames.is_empty() {
                        return Poll::Ready(Ok(Some(frame)));
                    }
                    self.delayed_bytes += compute_charge(&frame);
                    self.control.delayed_bytes.fetch_add(compute_charge(&frame), Relaxed);
                    self.frames.push_back((Instant::now() + delay, frame));
                }
                Poll::Ready(result) => self.end = Some(result.map(drop)),
                Poll::Pending => {}
            }
            read_count += 1;
            if has_read && read_count < MAX_READS_PER_DELIVERY {
                continue;
            }
            if let Some((_, frame)) = self.frames.pop_front_if(|(due, _)| *due <= Instant::now()) {
                self.delayed_bytes -= compute_charge(&frame);
                self.control.delayed_bytes.fetch_sub(compute_charge(&frame), Relaxed);
                return Poll::Ready(Ok(Some(frame)));
            }
            if !has_read {
                let Some(&(deadline, _)) = self.frames.front() else { return self.poll_end() };
                let timer = match &mut self.timer {
                    Some(timer) => timer,
                    None => self.timer.insert(PreciseTimer::new()?),
                };
                ready!(timer.poll_deadline(context, deadline))?;
            }
        }
    }

    fn poll_end(&mut self) -> Poll<io::Result<Option<Bytes>>> {
        match &mut self.end {
            Some(end) => Poll::Ready(std::mem::replace(end, Ok(())).map(|()| None)),
            None => Poll::Pending,
        }
    }
}

impl Drop for DelayQueue {
    fn drop(&mut self) {
        self.control.delayed_bytes.fetch_sub(self.delayed_bytes, Relaxed);
    }
}

fn compute_charge(frame: &Bytes) -> usize {
    frame.len() + size_of::<(Instant, Bytes)>()
}
