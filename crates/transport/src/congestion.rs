//! Lengthens a client's frame interval while its packets queue in the network.
//!
//! A node sets its interval from the frames that reach it. If the path is the bottleneck, fewer arrive,
//! and the node would ask for more. Only the sender's TCP round trip shows that queue.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A delayed TCP acknowledgement adds 40 ms to the round trip without any queue.
const TOLERATED_DELAY: Duration = Duration::from_millis(50);
const MAX_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct CongestionSampler {
    last_sample_time: Option<Instant>,
}

impl CongestionSampler {
    /// Returns the least frame interval for `socket`, or `None` if no sample is due.
    pub fn sample_interval(&mut self, socket: BorrowedFd<'_>, now: Instant) -> Option<Duration> {
        if self.last_sample_time.is_some_and(|time| now < time + SAMPLE_INTERVAL) {
            return None;
        }
        self.last_sample_time = Some(now);
        Some(compute_interval(read_queueing_delay(socket)))
    }
}

fn compute_interval(queueing_delay: Duration) -> Duration {
    (queueing_delay.saturating_sub(TOLERATED_DELAY) / 2).min(MAX_INTERVAL)
}

/// Returns TCP's smoothed round trip minus its minimum, or 0 if the kernel reports no minimum.
fn read_queueing_delay(socket: BorrowedFd<'_>) -> Duration {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `length` bytes to it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, value) = (socket.as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length);
        info
    };
    match info.tcpi_min_rtt {
        0 => Duration::ZERO,
        minimum_us => Duration::from_micros(info.tcpi_rtt.saturating_sub(minimum_us).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_with_a_fraction_of_the_required_packet_rate_stays_below_the_silence_timeout() {
        const STEP_S: f64 = 0.05;
        for capacity_per_s in [3000.0, 5000.0, 8000.0] {
            let mut delay_s = 0.0_f64;
            for _ in 0..400 {
                let interval = compute_interval(Duration::from_secs_f64(delay_s));
                let offered_per_s = 100.0 / interval.as_secs_f64().max(0.01);
                delay_s = (delay_s + STEP_S * (offered_per_s / capacity_per_s - 1.0)).max(0.0);
                assert!(delay_s < 0.25, "{delay_s} s at {capacity_per_s} frames/s");
            }
        }
        assert_eq!(compute_interval(Duration::from_millis(45)), Duration::ZERO);
    }
}
