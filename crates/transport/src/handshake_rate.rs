//! Limits the rate of a node's TLS handshakes.
//!
//! Thousands at once would share the node's cores until all of them time out, and would delay the
//! heartbeats of open connections, whose clients then start further handshakes. The rate
//! follows their measured cost, which depends on the keys and on the node's share of a core.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::connection::{HANDSHAKE_TIMEOUT, MAX_HANDSHAKE_TIMEOUT};

const MIN_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(2);
/// Bounds the effect of a handshake during which the process was paused.
const MAX_HANDSHAKE_COST: Duration = Duration::from_millis(25);
/// Handshakes may occupy one thread for the inverse of this share of the time.
const INTERVAL_PER_COST: u32 = 2;
/// The inverse of one handshake's weight in the mean cost.
const COST_SAMPLE_COUNT: u64 = 32;
/// How far admissions may run ahead of the rate: 128 handshakes at the minimum interval.
const BURST_DURATION: Duration = Duration::from_millis(256);

pub(crate) struct HandshakeRate {
    /// The time up to which the admitted handshakes have used the rate. Waiters are served in order.
    used_until: Mutex<Instant>,
    mean_cost_us: AtomicU64,
}

impl Default for HandshakeRate {
    fn default() -> Self {
        Self { used_until: Mutex::new(Instant::now()), mean_cost_us: AtomicU64::new(0) }
    }
}

impl HandshakeRate {
    /// Waits until the handshake on `stream` may start. A client that has sent nothing, or has closed
    /// its connection, uses none of the rate.
    pub async fn admit_handshake(&self, stream: &TcpStream) -> io::Result<()> {
        let is_at_end = timeout(HANDSHAKE_TIMEOUT, stream.peek(&mut [0])).await?? == 0;
        // A refusal would send the client to the end of the queue, so only its own timeout ends the wait.
        let mut used_until = timeout(MAX_HANDSHAKE_TIMEOUT, self.used_until.lock()).await?;
        if is_at_end || stream.ready(Interest::READABLE).await?.is_read_closed() {
            let message = "the client closed the connection before its handshake";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let now = Instant::now();
        let interval = Duration::from_micros(self.mean_cost_us.load(Relaxed)) * INTERVAL_PER_COST;
        *used_until = now.max(*used_until) + interval.max(MIN_HANDSHAKE_INTERVAL);
        let delay = (*used_until - now).saturating_sub(BURST_DURATION);
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        Ok(())
    }

    /// Runs `handshake`, and records the time for which it occupied its thread if it succeeds.
    pub async fn measure_handshake<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let (mut handshake, mut cost) = (std::pin::pin!(handshake), Duration::ZERO);
        let poll_handshake = poll_fn(|context| {
            let start_time = Instant::now();
            let result = handshake.as_mut().poll(context);
            cost += start_time.elapsed();
            result
        });
        let value = poll_handshake.await?;
        let cost_us = cost.min(MAX_HANDSHAKE_COST).as_micros() as u64;
        let add_sample =
            |mean_us| (mean_us * (COST_SAMPLE_COUNT - 1) + cost_us) / COST_SAMPLE_COUNT;
        self.mean_cost_us.update(Relaxed, Relaxed, add_sample);
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn handshakes_beyond_the_burst_are_paced_by_their_cost_and_a_closed_client_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || {
            let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (client, listener.accept().await.unwrap().0)
        };
        let (rate, start) = (HandshakeRate::default(), Instant::now());
        let (mut client, accepted) = connect().await;
        client.write_all(b"hello").await.unwrap();
        for _ in 0..128 + 50 {
            rate.admit_handshake(&accepted).await.unwrap();
        }
        assert!(start.elapsed() >= MIN_HANDSHAKE_INTERVAL * 50);

        for _ in 0..COST_SAMPLE_COUNT {
            let handshake = async {
                std::thread::sleep(MAX_HANDSHAKE_COST);
                Ok(())
            };
            rate.measure_handshake(handshake).await.unwrap();
        }
        let start = Instant::now();
        for _ in 0..30 {
            rate.admit_handshake(&accepted).await.unwrap();
        }
        assert!(start.elapsed() >= MAX_HANDSHAKE_COST * 30 - BURST_DURATION, "the cost is ignored");

        let (client, accepted) = connect().await;
        drop(client);
        let error = rate.admit_handshake(&accepted).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
