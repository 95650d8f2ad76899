//! Keeps TCP's congestion window across the idle periods of a client's connection.
//!
//! By default Linux shrinks the window to 14 kB once a connection has been idle for its retransmission
//! timeout, so that the next commit of 128 kB takes four round trips. BBR is exempt from that rule, but
//! cuts its window to four segments every 10 s, which would be in the tail of a steady load. A socket
//! therefore uses a new instance of BBR from the end of each idle period, for at most [`BBR_DURATION`].
//! See `journal/host-resources.md`.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustix::net::sockopt;

/// Below the least retransmission timeout, which is 200 ms.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(150);
const BBR_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct IdleRestart {
    /// The system's algorithm.
    algorithm: String,
    write_time: Instant,
    /// `None` while the socket uses `algorithm`.
    bbr_start_time: Option<Instant>,
}

impl IdleRestart {
    pub fn new(socket: BorrowedFd<'_>) -> Option<Self> {
        let algorithm = sockopt::tcp_congestion(socket).ok().filter(|name| name != "bbr")?;
        Some(Self { algorithm, write_time: Instant::now(), bbr_start_time: None })
    }

    /// Precedes each write. Where the process may not select BBR, the socket keeps its algorithm.
    pub fn prepare_write(&mut self, socket: BorrowedFd<'_>, now: Instant) {
        let was_idle = now - std::mem::replace(&mut self.write_time, now) >= MIN_IDLE_DURATION;
        if self.bbr_start_time.take_if(|start| was_idle || now - *start >= BBR_DURATION).is_some() {
            let _ = sockopt::set_tcp_congestion(socket, &self.algorithm);
        }
        if was_idle {
            self.bbr_start_time = sockopt::set_tcp_congestion(socket, "bbr").ok().map(|()| now);
        }
    }
}

#[test]
fn a_socket_uses_bbr_only_for_a_while_after_an_idle_period() {
    use std::os::fd::AsFd;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let idle_algorithm = sockopt::set_tcp_congestion(&socket, "bbr").map_or("reno", |()| "bbr");
    sockopt::set_tcp_congestion(&socket, "reno").unwrap();
    let mut restart = IdleRestart::new(socket.as_fd()).unwrap();
    let mut now = restart.write_time;
    for (gap_ms, write_count, expected) in [
        (100, 5, "reno"),
        (1000, 5, idle_algorithm),
        (100, 19, idle_algorithm),
        (100, 1, "reno"),
        (200, 1, idle_algorithm),
    ] {
        for _ in 0..write_count {
            now += Duration::from_millis(gap_ms);
            restart.prepare_write(socket.as_fd(), now);
        }
        assert_eq!(sockopt::tcp_congestion(&socket).unwrap(), expected, "after {gap_ms} ms");
    }
}
