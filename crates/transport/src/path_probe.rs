//! Tells a partition that has healed from a node that is slow.
//!
//! The kernel of a slow node answers every SYN, and its connections resume by themselves. After a
//! partition they are in TCP's backoff, and only a new connection avoids that wait. A probe is a TCP
//! connection without TLS. All links of a [`Connector`](crate::Connector) share those to one address.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// Also the interval between failed probes. A path whose queue delays them longer has not recovered.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const ANSWERED_PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct PathProbes(parking_lot::Mutex<HashMap<SocketAddr, Weak<Path>>>);

#[derive(Default)]
struct Path {
    /// Whether the latest probe failed. The waiter that holds the lock sends the probes.
    has_failed: Mutex<bool>,
    recovered: Notify,
}

impl PathProbes {
    /// Resolves when `address` answers a probe after it has failed to answer one.
    pub async fn wait_for_recovery(&self, address: SocketAddr) {
        let path = self.get_path(address);
        tokio::select! {
            biased;
            () = path.recovered.notified() => {}
            () = path.probe_until_recovery(address) => {}
        }
    }

    fn get_path(&self, address: SocketAddr) -> Arc<Path> {
        let mut paths = self.0.lock();
        paths.retain(|_, path| path.strong_count() > 0);
        let path = paths.get(&address).and_then(Weak::upgrade).unwrap_or_default();
        paths.insert(address, Arc::downgrade(&path));
        path
    }
}

impl Path {
    async fn probe_until_recovery(&self, address: SocketAddr) {
        let mut has_failed = self.has_failed.lock().await;
        loop {
            let deadline = Instant::now() + PROBE_TIMEOUT;
            let result = timeout_at(deadline, TcpStream::connect(address)).await;
            let is_answered = result.is_ok_and(|stream| stream.is_ok());
            match (std::mem::replace(&mut *has_failed, !is_answered), is_answered) {
                (true, true) => return self.recovered.notify_waiters(),
                (false, true) => sleep(ANSWERED_PROBE_INTERVAL).await,
                (_, false) => sleep_until(deadline).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;
    use tokio::task::JoinSet;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn all_waiters_share_the_probes_and_learn_of_one_recovery() {
        const WAITER_COUNT: usize = 20;
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, probes) = (socket.local_addr().unwrap(), Arc::new(PathProbes::default()));
        let mut waiters = JoinSet::new();
        for probes in vec![probes; WAITER_COUNT] {
            waiters.spawn(async move { probes.wait_for_recovery(address).await });
        }
        assert!(timeout(2 * PROBE_TIMEOUT, waiters.join_next()).await.is_err());

        let listener = socket.listen(128).unwrap();
        timeout(Duration::from_secs(30), waiters.join_all()).await.unwrap();
        listener.accept().await.unwrap();
        assert!(timeout(PROBE_TIMEOUT, listener.accept()).await.is_err(), "a second probe arrived");
    }
}
