//! Resolves the names of nodes.
//!
//! The system's resolver blocks, for 5 s if its first server is down. Each address therefore has at
//! most one lookup, on a thread of its own, which all connection attempts share and which outlives
//! them. While it is slow, they use the previous result; TLS refuses any other node found there.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The age of a lookup from which its callers use the previous result.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
/// The wait without a previous result. It allows for two name servers that are down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Clone, Default)]
struct Lookup {
    /// `Some` while a lookup is in progress.
    start_time: Option<Instant>,
    /// The result of the latest successful lookup.
    addresses: Option<Vec<SocketAddr>>,
    /// Why the latest lookup failed.
    error: Option<String>,
}

pub(crate) struct Resolver {
    lookups: Mutex<HashMap<String, watch::Sender<Lookup>>>,
    look_up: Arc<LookupFunction>,
}

impl Default for Resolver {
    fn default() -> Self {
        let look_up = |address: &str| Ok(address.to_socket_addrs()?.collect());
        Self { lookups: Mutex::default(), look_up: Arc::new(look_up) }
    }
}

impl Resolver {
    /// Returns the socket addresses of `address`, which is `HOST:PORT`.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let sender = self.lookups.lock().entry(address.to_owned()).or_default().clone();
        let mut receiver = sender.subscribe();
        let started = self.start_lookup(address, sender);
        let Lookup { start_time, addresses: previous, .. } = receiver.borrow().clone();
        if let Err(error) = started {
            let message = format!("cannot start a thread for the name lookup: {error}");
            return previous.ok_or_else(|| io::Error::new(error.kind(), message));
        }
        let deadline = match start_time.filter(|_| previous.is_some()) {
            Some(start_time) => start_time + FALLBACK_DELAY,
            None => Instant::now() + LOOKUP_TIMEOUT,
        };
        // Another caller may start the next lookup before this task sees the end of its own.
        let has_ended = |it: &Lookup| it.start_time.is_none() || it.start_time != start_time;
        match timeout_at(deadline, receiver.wait_for(has_ended)).await {
            Ok(Ok(lookup)) => match &lookup.error {
                Some(error) => Err(io::Error::other(error.clone())),
                None => Ok(lookup.addresses.clone().unwrap_or_default()),
            },
            _ => previous.ok_or_else(|| {
                let message = format!("the name lookup did not complete within {LOOKUP_TIMEOUT:?}");
                io::Error::new(ErrorKind::TimedOut, message)
            }),
        }
    }

    /// Waits for a lookup of `address`, unless an earlier one has succeeded.
    pub async fn wait_for_first_result(&self, address: &str) -> io::Result<()> {
        let sender = self.lookups.lock().get(address).cloned();
        if sender.is_none_or(|sender| sender.borrow().addresses.is_none()) {
            self.resolve_address(address).await?;
        }
        Ok(())
    }

    /// Starts a lookup unless one is in progress.
    fn start_lookup(&self, address: &str, sender: watch::Sender<Lookup>) -> io::Result<()> {
        let (address, look_up, result_sender) =
            (address.to_owned(), self.look_up.clone(), sender.clone());
        let run_lookup = move || {
            let result = look_up(&address);
            result_sender.send_modify(|lookup| {
                (lookup.start_time, lookup.error) = (None, None);
                match result {
                    Ok(addresses) => lookup.addresses = Some(addresses),
                    Err(error) => lookup.error = Some(error.to_string()),
                }
            });
        };
        let mut result = Ok(());
        sender.send_if_modified(|lookup| {
            if lookup.start_time.is_none() {
                // `spawn_blocking` would panic if no thread can be started.
                let builder = std::thread::Builder::new().name("pagegate-lookup".into());
                result = builder.spawn(run_lookup).map(drop);
                lookup.start_time = result.is_ok().then(Instant::now);
            }
            false
        });
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn slow_lookup_outlives_its_callers_and_its_result_serves_during_the_next() {
        let (answers, receiver) = mpsc::sync_channel::<SocketAddr>(0);
        let receiver = Mutex::new(receiver);
        let look_up = move |_: &str| Ok(vec![receiver.lock().recv().map_err(io::Error::other)?]);
        let resolver = Resolver { look_up: Arc::new(look_up), ..Resolver::default() };
        let resolve = || resolver.resolve_address("node:1");
        for _ in 0..3 {
            assert!(timeout(Duration::from_millis(10), resolve()).await.is_err());
        }
        let [old, new] = ["10.0.0.1:1", "10.0.0.2:1"].map(|text| text.parse().unwrap());
        answers.send(old).unwrap();
        for _ in 0..3 {
            assert_eq!(resolve().await.unwrap(), [old]);
        }
        answers.send(new).unwrap();
        while resolve().await.unwrap() != [new] {}
        drop(answers);
        while resolve().await.is_ok() {}
    }
}
