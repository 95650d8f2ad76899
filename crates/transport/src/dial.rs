//! Opens the TCP connection to a name with any number of addresses.
//!
//! A new attempt starts every 250 ms, at the next address, and the first that succeeds wins. So an
//! address that drops packets delays the others by one interval, and after a partition no attempt
//! waits for the kernel's backoff of its SYN.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
/// Ends a repeated attempt, which bounds the open sockets. The first to each address has no timeout.
const REPEATED_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(600);

/// Fails once every address has refused. The caller applies a timeout.
pub(crate) async fn connect_tcp(mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut last_error = io::Error::new(ErrorKind::NotFound, "the name has no address");
    let (mut attempts, mut first_attempt_count) = (JoinSet::new(), addresses.len());
    while let Some(&address) = addresses.first() {
        addresses.rotate_left(1);
        let duration =
            if first_attempt_count > 0 { Duration::MAX } else { REPEATED_ATTEMPT_TIMEOUT };
        first_attempt_count = first_attempt_count.saturating_sub(1);
        attempts
            .spawn(async move { (address, timeout(duration, TcpStream::connect(address)).await) });
        let mut interval = std::pin::pin!(sleep(ATTEMPT_INTERVAL));
        loop {
            let (address, result) = tokio::select! {
                biased;
                Some(joined) = attempts.join_next() => joined.map_err(io::Error::other)?,
                () = &mut interval => break,
            };
            match result {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => {
                    addresses.retain(|other| *other != address);
                    last_error = error;
                    break;
                }
                Err(_elapsed) => {}
            }
        }
    }
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Returns a listener whose backlog is full, so that the kernel drops each SYN, and the
    /// connection that fills it.
    async fn create_full_listener() -> (TcpListener, TcpStream) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (listener, stream)
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_or_refuses_does_not_hide_the_next() {
        let (dropping, _stream) = create_full_listener().await;
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let refusing = TcpSocket::new_v4().unwrap();
        refusing.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let addresses = [dropping.local_addr(), refusing.local_addr(), working.local_addr()];
        let addresses = addresses.map(Result::unwrap);
        let stream = timeout(Duration::from_secs(30), connect_tcp(addresses.into())).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
        let error = connect_tcp(vec![addresses[1]]).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    }
}
