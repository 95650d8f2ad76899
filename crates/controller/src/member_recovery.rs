//! Collects the other nodes' reports, for a recovery or an operator's reset.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use pagegate_protocol::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Controller;
use crate::message::{Message, Phase};
use crate::raft::incarnations::{Incarnation, Incarnations};
use crate::raft::recovery::{Report, Reports};
use crate::raft::state::State;

const MIN_RECOVERY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Recovery {
    /// The peers whose last call for a report failed.
    missing_peers: Mutex<BTreeSet<NodeId>>,
    /// Starts the next attempt at once. The last voter of a new cluster may fail before a timer fires.
    retry: Notify,
    is_declared_intact: AtomicBool,
}

impl Recovery {
    pub fn record_request(&self, peer: NodeId) {
        if self.missing_peers.lock().remove(&peer) {
            self.retry.notify_one();
        }
    }

    pub fn declare_intact(&self) {
        self.is_declared_intact.store(true, Ordering::Relaxed);
        self.retry.notify_one();
    }
}

/// A state with which this process may run Raft, and the incarnations that go with it.
pub(crate) struct Recovered {
    pub state: State,
    /// The entry of this node is the incarnation of this process.
    pub incarnations: Incarnations,
}

impl Controller {
    /// Announces a new incarnation, and waits for enough reports that follow its fsync.
    pub(crate) async fn wait_for_merged_state(&self) -> Recovered {
        let (own_id, nonce) = (self.setup.own_id, self.setup.process_nonce);
        let mut incarnation = self.storage.get_file().incarnations.build_next(own_id, nonce);
        let mut interval = MIN_RECOVERY_INTERVAL;
        loop {
            let is_intact = self.recovery.is_declared_intact.load(Ordering::Relaxed);
            let is_exceeded =
                |reports: &Reports| reports.merge_incarnations().get(own_id) > incarnation;
            let is_complete = |reports: &Reports| {
                // The declaration does not replace the report of a node that may still answer.
                let is_intact = is_intact && !reports.may_lack_quorum_log(own_id);
                let result = reports.merge_states(own_id, is_intact);
                result.map_err(|reason| *self.phase.lock() = Phase::Recovering(reason)).is_ok()
                    || is_exceeded(reports)
            };
            let reports = tokio::select! {
                reports = self.collect_reports(Some(incarnation), is_complete) => reports,
                () = self.recovery.retry.notified() => continue,
            };
            let mut incarnations = reports.merge_incarnations();
            if is_exceeded(&reports) {
                incarnation = incarnations.build_next(own_id, nonce);
            } else if let Ok(state) = reports.merge_states(own_id, is_intact) {
                self.recovery.is_declared_intact.store(false, Ordering::Relaxed);
                incarnations.merge(&Incarnations::from_entry(own_id, incarnation));
                return Recovered { state, incarnations };
            }
            // Either result leads to another attempt.
            let _ = timeout(interval, self.recovery.retry.notified()).await;
            interval = (interval * 2).min(MAX_RECOVERY_INTERVAL);
        }
    }

    /// Returns the state of a new group of this node alone, or why the operator's reset is refused.
    pub(crate) async fn build_reset_state(&self, lost_ids: &[NodeId]) -> Result<Recovered, String> {
        let (own_id, reports) = (self.setup.own_id, self.collect_reports(None, |_| false).await);
        let state = reports.build_reset_state(own_id, lost_ids)?;
        // A working group can commit and distribute a map between two reports, which looks like
        // the loss of that entry. A later report of its voters has the entry.
        if reports.has_voter_majority() {
            let later_reports = self.collect_reports(None, |_| false).await;
            later_reports.build_reset_state(own_id, lost_ids)?;
            if later_reports.get_newest_map() != reports.get_newest_map() {
                return Err("the cluster map changed while the nodes reported it".to_owned());
            }
        }
        let mut incarnations = reports.merge_incarnations();
        let incarnation = incarnations.build_next(own_id, self.setup.process_nonce);
        incarnations.merge(&Incarnations::from_entry(own_id, incarnation));
        Ok(Recovered { state, incarnations })
    }

    pub(crate) fn build_report(&self) -> Report {
        Report { map: self.node.get_map(), file: self.storage.get_file() }
    }

    /// Returns whether this node is a member by its own state or, without one, by its configuration
    /// file. Any other node recovers only once a member asks it to.
    pub(crate) fn expects_membership(&self) -> bool {
        let (own_id, map) = (self.setup.own_id, &self.setup.configured_map);
        match self.storage.get_state() {
            Some(_) => Reports([(own_id, self.build_report())].into()).get_members(),
            None if map.version > 0 => crate::planner::choose_initial_voters(map),
            None => BTreeSet::new(),
        }
        .contains(&own_id)
    }

    /// Asks every node that any report names, until `is_complete` holds or all calls have ended.
    async fn collect_reports(
        &self,
        incarnation: Option<Incarnation>,
        is_complete: impl Fn(&Reports) -> bool,
    ) -> Reports {
        let mut reports = Reports(BTreeMap::new());
        let mut called_ids = BTreeSet::from([self.setup.own_id]);
        let mut calls = FuturesUnordered::new();
        let mut next = Some((self.setup.own_id, Some(self.build_report())));
        while let Some((id, report)) = next {
            if let Some(report) = report {
                self.peers.add_addresses(&report.map);
                if let Some(state) = &report.file.state {
                    self.peers.add_addresses(&state.build_last_machine().map);
                }
                reports.0.insert(id, report);
                if is_complete(&reports) {
                    break;
                }
            } else {
                self.recovery.missing_peers.lock().insert(id);
            }
            for id in self.peers.get_known_ids().into_iter().filter(|id| called_ids.insert(*id)) {
                let message = Message::GetReport(incarnation);
                calls.push(async move { (id, self.peers.call(id, &message).await.ok()) });
            }
            next = calls.next().await;
        }
        reports
    }
}
