//! Finds the members that acknowledge none of this host's records, and tells the other members.
//!
//! A node can answer its peers and the controller, and still be useless to a host. Only the host
//! knows, so its report is what makes `status` and `wait-ready` agree with it. No decision about
//! quorums or placement depends on a report.

use std::collections::BTreeSet;
use std::time::Duration;

use pagegate_protocol::{NodeId, REPLICA_COUNT, Request};

use super::{Client, ClientOutput};
use crate::instrumentation::count_branch;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A shard counts as unavailable once a commit has waited this long beside a silent member.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SilentNodes {
    /// The nodes that owed an acknowledgement at the last check, and have sent none since.
    awaited: BTreeSet<NodeId>,
    last_check: Duration,
}

impl SilentNodes {
    /// Records an acknowledgement of `node`, or a fence or a refusal instead of one.
    #[inline]
    pub fn record_answer(&mut self, node: NodeId) {
        self.awaited.remove(&node);
    }
}

impl Client {
    /// Reports the nodes that owed an acknowledgement at this check and the last, and sent none.
    pub(super) fn report_silent_nodes(&mut self, now: Duration, output: &mut impl ClientOutput) {
        let elapsed = now.saturating_sub(self.silent_nodes.last_check);
        if elapsed < CHECK_INTERVAL {
            return;
        } else if elapsed > 2 * CHECK_INTERVAL {
            // This host was idle or paused, and may have replies that it has not read.
            self.silent_nodes.awaited.clear();
        }
        let (mut owing, mut silent, mut recipients) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut stalled_shards = BTreeSet::new();
        for session in self.active.iter().filter_map(|id| self.sessions.get(id)) {
            let (Some(flusher), route) = (session.get_flusher(), session.get_route()) else {
                continue;
            };
            let members = &route.get_nodes()[..REPLICA_COUNT];
            let is_awaited = |(slot, _): &(usize, _)| flusher.awaits_ack(*slot, &self.window, now);
            for (_, node) in members.iter().enumerate().filter(is_awaited) {
                owing.insert(*node);
                if !self.silent_nodes.awaited.contains(node) {
                    continue;
                }
                let is_new_stall = flusher.is_stalled(STALL_TIMEOUT, now)
                    && stalled_shards.insert(self.map.get_shard(route.database));
                if silent.insert(*node) || is_new_stall {
                    recipients.extend(members.iter().filter(|member| *member != node));
                }
            }
        }
        self.silent_nodes = SilentNodes { awaited: owing, last_check: now };
        if !silent.is_empty() {
            count_branch("client: silent nodes reported");
            let request = Request::ReportSilentNodes {
                nodes: Vec::from_iter(silent),
                stalled_shards: Vec::from_iter(stalled_shards),
            };
            let mut recipients = Vec::from_iter(recipients);
            recipients.retain(|node| self.window.connections.admit_repeated_request(*node, now));
            output.send(&recipients, &request);
            // A silent node may have another address, which changes no epoch and stalls no session.
            output.send(&recipients, &Request::GetMap { known_version: self.map.version });
        }
    }
}
