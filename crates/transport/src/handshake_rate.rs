//! Limits the rate of a node's TLS handshakes.
//!
//! Thousands at once would share the node's cores until all of them time out, and would delay the
//! heartbeats of open connections, whose clients then start further handshakes.

use std::io;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(2);
const BURST_COUNT: u32 = 128;
/// A client that has waited longer would give up during its handshake.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct HandshakeRate {
    /// The time up to which the admitted handshakes have used the rate. Waiters are served in order.
    used_until: Mutex<Instant>,
}

impl Default for HandshakeRate {
    fn default() -> Self {
        Self { used_until: Mutex::new(Instant::now()) }
    }
}

impl HandshakeRate {
    /// Waits until the handshake on `stream` may start. A client that has sent nothing, or has closed
    /// its connection, uses none of the rate.
    pub async fn admit_handshake(&self, stream: &TcpStream) -> io::Result<()> {
        let is_at_end = stream.peek(&mut [0]).await? == 0;
        let mut used_until = timeout(QUEUE_TIMEOUT, self.used_until.lock()).await?;
        if is_at_end || stream.ready(Interest::READABLE).await?.is_read_closed() {
            let message = "the client closed the connection before its handshake";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let now = Instant::now();
        *used_until = now.max(*used_until) + HANDSHAKE_INTERVAL;
        let delay = (*used_until - now).saturating_sub(HANDSHAKE_INTERVAL * BURST_COUNT);
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn handshakes_beyond_the_burst_are_paced_and_a_closed_client_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = async || {
            let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            (client, listener.accept().await.unwrap().0)
        };
        let (rate, start) = (HandshakeRate::default(), Instant::now());
        let (mut client, accepted) = connect().await;
        client.write_all(b"hello").await.unwrap();
        for _ in 0..BURST_COUNT + 50 {
            rate.admit_handshake(&accepted).await.unwrap();
        }
        assert!(start.elapsed() >= HANDSHAKE_INTERVAL * 50);

        let (client, accepted) = connect().await;
        drop(client);
        let error = rate.admit_handshake(&accepted).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
