//! Measures each node's acknowledgements, by timing one record at a time for each node.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{Ack, NodeId, SessionId};
use rustc_hash::FxHashMap;

use super::HostMetrics;

/// An older probe counts as a timeout when the node is sent another record.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

struct Probe {
    session: SessionId,
    record_index: u64,
    send_time: Duration,
}

/// The unacknowledged probes of one flusher thread. Times are those of its protocol client.
pub(crate) struct AckProbes {
    metrics: Arc<HostMetrics>,
    probes: FxHashMap<NodeId, Probe>,
}

impl AckProbes {
    pub fn new(metrics: Arc<HostMetrics>) -> Self {
        Self { metrics, probes: FxHashMap::default() }
    }

    /// Times the record that was sent to `node` at `now`, unless another is being timed.
    pub fn offer_record(&mut self, node: NodeId, session: SessionId, index: u64, now: Duration) {
        match self.probes.get(&node) {
            Some(probe) if now < probe.send_time + PROBE_TIMEOUT => return,
            Some(_) => _ = self.metrics.ack_timeout_counts.get_or_create(&[("node", node.0)]).inc(),
            None => {}
        }
        self.probes.insert(node, Probe { session, record_index: index, send_time: now });
    }

    #[inline]
    pub fn handle_ack(&mut self, node: NodeId, ack: &Ack, now: Duration) {
        if let Some(probe) = self.probes.get(&node)
            && probe.session == SessionId::from_nonce(ack.nonce)
            && probe.record_index <= ack.head.index
        {
            let latency_s = now.saturating_sub(probe.send_time).as_secs_f64();
            self.metrics.ack_latencies.get_or_create(&[("node", node.0)]).observe(latency_s);
            self.probes.remove(&node);
        }
    }

    /// A healthy node does not acknowledge the records of a session that has been fenced.
    pub fn remove_session(&mut self, session: SessionId) {
        self.probes.retain(|_, probe| probe.session != session);
    }
}
