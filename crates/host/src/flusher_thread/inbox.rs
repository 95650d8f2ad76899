//! The inbox through which other threads reach a flusher thread.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use pagegate_protocol::{NodeId, REPLICA_COUNT};
use pagegate_transport::ConnectError;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::command::Command;
use super::commit_inbox::CommitInbox;
use crate::backpressure::StoreSample;
use crate::error::Error;

/// A refused record is sent again several times in this time, so an older refusal has ended.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Inbox {
    pub(super) commands: Vec<Command>,
    /// Whether the thread waits for `wakeup`. Otherwise it will look at the inbox by itself.
    pub(super) is_parked: bool,
    pub(super) has_terminated: bool,
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct FlusherThread {
    pub(super) commits: CommitInbox,
    /// The other commands. Each is handled after the commits that were pushed before it.
    pub(super) inbox: CachePadded<Mutex<Inbox>>,
    pub(super) wakeup: Notify,
    pub(super) last_token: AtomicU64,
    /// The latest refusal of a record, with its time and its node.
    pub(super) last_refusal: Mutex<Option<(Instant, NodeId, String)>>,
    /// The errors of the nodes that are unreachable now.
    pub(super) link_errors: Mutex<Vec<Arc<ConnectError>>>,
}

impl FlusherThread {
    pub(super) fn submit(&self, command: Command) {
        let mut inbox = self.inbox.lock();
        if inbox.has_terminated {
            return;
        }
        inbox.commands.push(command);
        let is_parked = std::mem::take(&mut inbox.is_parked);
        drop(inbox);
        if is_parked {
            self.wakeup.notify_one();
        }
    }

    /// Stops every generation of this flusher thread and ends its thread.
    pub fn shut_down(&self) {
        self.submit(Command::Shutdown);
    }

    /// Asks some of the known nodes for a newer map.
    pub fn refresh_map(&self) {
        self.submit(Command::RefreshMap);
    }

    /// Asks one node for a newer map.
    pub fn poll_map(&self) {
        self.submit(Command::PollMap);
    }

    pub async fn sample_store(&self) -> StoreSample {
        let (sender, receiver) = oneshot::channel();
        self.submit(Command::SampleStore(sender));
        receiver.await.unwrap_or_default()
    }

    /// Closes the connections that are no longer used.
    pub fn sweep_links(&self) {
        self.submit(Command::SweepLinks);
    }

    /// Returns why a node refuses records now, if one does.
    pub fn find_refusal(&self) -> Option<String> {
        let (time, node, reason) = self.last_refusal.lock().clone()?;
        (time.elapsed() < REFUSAL_LIFETIME).then(|| format!("node {node}: {reason}"))
    }

    /// Appends the errors of the connections that are down now, and a current refusal of records, to
    /// the `reason` of a timeout.
    pub fn explain_timeout(&self, mut reason: String) -> Error {
        if let Some(refusal) = self.find_refusal().filter(|refusal| !reason.contains(refusal)) {
            reason += &format!("; {refusal}");
        }
        let errors = self.link_errors.lock();
        let listed: Vec<_> = errors.iter().take(REPLICA_COUNT).map(ToString::to_string).collect();
        Error::Unavailable(match errors.len() {
            0 => reason,
            count => format!("{reason} (unreachable nodes: {count}; {})", listed.join("; ")),
        })
    }
}
