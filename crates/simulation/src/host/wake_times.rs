//! Commits that change a wake time, and the check of a listing against the oracles.

use pagegate_protocol::{NodeId, Reply, SessionId, WakeTime};
use pagegate_replication::due_listing::DueListing;
use pagegate_replication::instrumentation::count_branch;

use crate::Simulation;
use crate::contents::Contents;
use crate::workload::Action;

/// The times are few, so that they repeat and tie.
const MAX_TIME_MS: u64 = 4;

impl Simulation {
    /// Makes some commits, which have just been buffered, state a wake time.
    pub(super) fn draw_wake_time(&mut self, id: SessionId, contents: &mut Contents) {
        let has_wake_times = self.profile.action_weights.iter().any(|it| it.0 == Action::ListDue);
        if has_wake_times && self.random.u8(..3) == 0 {
            let time_ms = Some(self.random.u64(..=MAX_TIME_MS)).filter(|time_ms| *time_ms > 0);
            contents.wake_time = time_ms.map(WakeTime::from_unix_ms);
            self.hosts[self.sessions[&id].host].client.set_wake_time(id, contents.wake_time);
        }
    }

    /// Lists the due databases from copies of some running replicas, at one instant.
    pub(crate) fn check_due_listing(&mut self) {
        let now = WakeTime::from_unix_ms(self.random.u64(1..=MAX_TIME_MS));
        let silent_node = self.random.usize(..2 * self.nodes.len());
        let mut listing = DueListing::new(&self.map, 0..=u32::MAX, now);
        for (node, request) in listing.build_requests(&self.map) {
            let replica =
                self.get_replica(node.0 as usize).filter(|_| node != NodeId(silent_node as u32));
            let (Some(mut replica), mut next_request) = (replica.cloned(), Some(request)) else {
                continue;
            };
            while let Some(request) = next_request {
                let Reply::DueListing { pages, .. } = replica.list_due(0, request) else {
                    unreachable!()
                };
                next_request = listing.add_pages(node, pages);
            }
        }
        let (names, missing_shards) =
            (listing.list_names(), Vec::from_iter(listing.iter_missing_shards()));
        for (oracle, name) in self.oracles.iter().zip(&self.names) {
            // A node with an old disk votes until its peers have noticed it.
            if self.profile.exceeds_failure_model
                || missing_shards.contains(&self.map.get_shard(oracle.id))
            {
                continue;
            }
            let is_due = |contents: &Contents| contents.wake_time.is_some_and(|time| time <= now);
            let is_listed = names.contains(name);
            // In a joint epoch, two nodes may lack a durable commit, and each quorum may have one of them.
            let is_exact = !self.map.get_config(self.map.get_shard(oracle.id)).is_joint();
            if oracle.iter_possible_contents().all(is_due) {
                count_branch("host: due database checked");
                assert!(is_listed, "missed wake time: {name} is due at {now:?}");
            } else if is_exact && listing.is_final() && !oracle.iter_possible_contents().any(is_due)
            {
                assert!(!is_listed, "wrong wake time: {name} is not due at {now:?}");
            }
        }
    }
}
