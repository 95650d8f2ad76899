//! Keeps TCP's congestion window across the idle periods of a client's connection.
//!
//! By default Linux shrinks the window to 14 kB once a connection has been idle for its retransmission
//! timeout, so that the next commit of 128 kB takes four round trips. BBR is exempt from that rule, but
//! cuts its window to four segments every 10 s, which would be in the tail of a steady load. A socket
//! therefore uses a new instance of BBR from the end of each idle period, for at most [`BBR_DURATION`].
//!
//! The kernel paces a socket for good once it has used BBR, which delays a commit of 10 kB by up to a
//! fifth of a round trip. So this starts only after a short burst that a restarted window cannot
//! carry. See `journal/host-resources.md`.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::net::sockopt;

/// Below the least retransmission timeout, which is 200 ms.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(150);
const BBR_DURATION: Duration = Duration::from_secs(2);
/// A restarted window takes three round trips for this.
const MIN_BURST_BYTES: usize = 64 << 10;

pub(crate) struct IdleRestart {
    /// The system's algorithm.
    algorithm: String,
    write_time: Instant,
    /// The end of the last idle period, and the bytes that were written since.
    burst_start_time: Instant,
    pub burst_bytes: usize,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Disabled,
    /// The socket uses `algorithm` until the next idle period ends.
    Enabled,
    UsingBbr,
}

impl IdleRestart {
    pub fn new(socket: BorrowedFd<'_>) -> Option<Self> {
        let algorithm = sockopt::tcp_congestion(socket).ok().filter(|name| name != "bbr")?;
        let (now, state) = (Instant::now(), State::Disabled);
        Some(Self { algorithm, write_time: now, burst_start_time: now, burst_bytes: 0, state })
    }

    /// Precedes each write. Where the process may not select BBR, the socket keeps its algorithm.
    pub fn prepare_write(&mut self, socket: BorrowedFd<'_>, now: Instant) {
        let is_burst_short = self.write_time - self.burst_start_time < BBR_DURATION;
        let was_idle = now - std::mem::replace(&mut self.write_time, now) >= MIN_IDLE_DURATION;
        if self.state == State::UsingBbr && (was_idle || !is_burst_short) {
            let _ = sockopt::set_tcp_congestion(socket, &self.algorithm);
            self.state = State::Enabled;
        }
        if was_idle {
            let is_needed = is_burst_short && self.burst_bytes >= MIN_BURST_BYTES;
            (self.burst_start_time, self.burst_bytes) = (now, 0);
            if (is_needed || self.state == State::Enabled)
                && sockopt::set_tcp_congestion(socket, "bbr").is_ok()
            {
                self.state = State::UsingBbr;
            }
        }
    }
}

#[test]
fn a_socket_uses_bbr_only_between_large_bursts() {
    use std::os::fd::AsFd;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let idle_algorithm = sockopt::set_tcp_congestion(&socket, "bbr").map_or("reno", |()| "bbr");
    sockopt::set_tcp_congestion(&socket, "reno").unwrap();
    let mut restart = IdleRestart::new(socket.as_fd()).unwrap();
    let mut now = restart.write_time;
    for (gap_ms, write_count, write_bytes, expected) in [
        (100, 30, 100_000, "reno"),
        (1000, 5, 10_000, "reno"),
        (1000, 1, 100_000, "reno"),
        (1000, 5, 100, idle_algorithm),
        (100, 20, 100, idle_algorithm),
        (100, 1, 100, "reno"),
        (200, 1, 100, idle_algorithm),
    ] {
        for _ in 0..write_count {
            now += Duration::from_millis(gap_ms);
            restart.prepare_write(socket.as_fd(), now);
            restart.burst_bytes += write_bytes;
        }
        assert_eq!(sockopt::tcp_congestion(&socket).unwrap(), expected, "after {gap_ms} ms");
    }
}
