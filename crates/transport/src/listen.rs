//! Binds a node's port.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::net::{TcpListener, TcpSocket};

/// The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 4096;

/// Binds `address`. `[::]:PORT` accepts both IP versions, or IPv4 on a machine without IPv6.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let parsed = address.parse::<SocketAddr>().ok();
    let Some(wildcard) = parsed.filter(|parsed| parsed.ip() == Ipv6Addr::UNSPECIFIED) else {
        return TcpListener::bind(address).await;
    };
    let Ok(socket) = TcpSocket::new_v6() else {
        return TcpListener::bind((Ipv4Addr::UNSPECIFIED, wildcard.port())).await;
    };
    rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    socket.set_reuseaddr(true)?;
    socket.bind(wildcard)?;
    socket.listen(BACKLOG)
}
