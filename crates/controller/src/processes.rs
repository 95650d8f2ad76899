//! Decides whether a process that wants to start as a node is the one at that node's address.
//!
//! Safety does not depend on this; incarnations provide it. Without it a running copy of a node and
//! the original would exclude each other in turn, without end.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::message::Message;
use crate::peers::Peers;

/// How long a refusal holds before the address is asked again.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a second process is reported after its last request.
const REPORT_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The process that last answered at the address.
    nonce: Option<u64>,
    last_refusal: Option<Instant>,
    last_duplicate: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Processes(Mutex<BTreeMap<NodeId, Entry>>);

fn is_within(time: Option<Instant>, duration: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < duration)
}

impl Processes {
    pub async fn is_at_address(&self, peers: &Peers, id: NodeId, nonce: u64) -> bool {
        let known = self.0.lock().get(&id).copied().unwrap_or_default();
        if known.nonce == Some(nonce) || is_within(known.last_refusal, RETRY_INTERVAL) {
            return known.nonce == Some(nonce);
        }
        // An idle connection may lead to a process that lost power, and so never closed it.
        peers.close_idle_connections_to(id);
        let found = peers.call::<u64>(id, &Message::GetProcessNonce).await.ok();
        let mut entries = self.0.lock();
        let entry = entries.entry(id).or_default();
        entry.nonce = found.or(entry.nonce);
        entry.last_refusal = (found != Some(nonce)).then(Instant::now);
        if found.is_some_and(|found| found != nonce) {
            if !is_within(entry.last_duplicate, REPORT_DURATION) {
                tracing::warn!(node = %id, "a second process of a node is refused");
            }
            entry.last_duplicate = Some(Instant::now());
        }
        found == Some(nonce)
    }

    pub fn list_duplicated_ids(&self) -> Vec<NodeId> {
        let entries = self.0.lock();
        let recent = entries.iter().filter(|(_, it)| is_within(it.last_duplicate, REPORT_DURATION));
        recent.map(|(id, _)| *id).collect()
    }
}
