//! Deadlines below a millisecond.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A timerfd. tokio's timers round up to a millisecond.
pub struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` returns the same open descriptor until the `AsyncFd` drops it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Is ready at `deadline`, and possibly earlier; the caller compares the time again.
    pub fn poll_deadline(
        &mut self,
        context: &mut Context<'_>,
        deadline: Instant,
    ) -> Poll<io::Result<()>> {
        if self.armed_deadline != Some(deadline) {
            // A zero value would disarm the timer.
            let delay = deadline.duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(delay).expect("a delay fits a timespec");
            let value = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &value)?;
            self.armed_deadline = Some(deadline);
        }
        // Arming resets the expiration count, so the descriptor never needs to be read.
        ready!(self.descriptor.poll_read_ready(context))?.clear_ready();
        self.armed_deadline = None;
        Poll::Ready(Ok(()))
    }
}
