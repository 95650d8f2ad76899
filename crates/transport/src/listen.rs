//! Binds a node's port.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 4096;

/// Binds the first usable socket address of `address`. `[::]:PORT` accepts both IP versions, or
/// IPv4 on a machine without IPv6.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let mut result = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for address in lookup_host(address).await? {
        result = result.or_else(|_| bind_socket_address(address));
    }
    result
}

fn bind_socket_address(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        match &socket {
            Ok(socket) => rustix::net::sockopt::set_ipv6_v6only(socket, false)?,
            Err(_) => return bind_socket_address((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        }
    }
    let socket = socket?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpStream;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn ipv4_listener_queues_more_than_128_connections() {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let mut streams = Vec::new();
        for index in 0..200 {
            let connect = TcpStream::connect(listener.local_addr().unwrap());
            let result = timeout(Duration::from_secs(30), connect).await;
            streams
                .push(result.unwrap_or_else(|_| panic!("client {index} is not queued")).unwrap());
        }
    }
}
