//! The node that replaces a member, in the two epochs of the replacement.
//!
//! 1. **Learner.** It copies the shard by an ordinary start with both staying members. It is in no
//!    quorum, so a fault during the copy costs what it costs at any other time.
//! 2. **Joint.** It is recovered and votes at once, so the shard still survives any one fault. The
//!    old members may have voted without it since its copy. So it merges the promises and logs of
//!    both staying members again, from summaries of the joint epoch: the *final merge*. After those
//!    summaries no quorum of an earlier epoch can form.
//!
//! The controller ends each epoch only after this node has reported its copy for that epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, Rank};

use super::merge::BestLogs;
use super::{Context, Shard};
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::replica::{Change, Databases, Replica, ReplicaOutput};

/// The progress of the joining node in one epoch of a replacement.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum CopyState {
    Started,
    /// The summaries of the joint epoch are merged. These logs have yet to reach these ranks.
    Merged(BTreeMap<DatabaseId, Rank>),
    /// With the LSN of a change that follows the whole copy.
    Complete(u64),
}

fn get_rank(databases: &Databases, id: &DatabaseId) -> Rank {
    databases.get(id).map(|database| database.log.get_head().get_rank()).unwrap_or_default()
}

impl Shard {
    /// Returns whether this is the joining node, and its copy of the current epoch is not complete.
    pub fn is_copying(&self) -> bool {
        self.is_joining() && !matches!(self.copy, CopyState::Complete(_))
    }

    /// Returns whether the copy of the current epoch is among the changes below `durable_lsn`.
    pub fn has_durable_copy(&self, durable_lsn: u64) -> bool {
        let is_durable = |lsn| lsn < durable_lsn || has_bug(Bug::ReportCopyBeforeFsync);
        matches!(self.copy, CopyState::Complete(lsn) if is_durable(lsn))
    }

    pub(super) fn needs_final_merge(&self) -> bool {
        self.is_copying() && self.record.config.is_joint() && !has_bug(Bug::CompleteOnLearnerCopy)
    }

    /// Starts the copies that the final merge requires. They do not stop the logs from voting. As in
    /// a start, a later pair of summaries can only lower a rank.
    pub(super) fn set_final_ranks(
        &mut self,
        best_logs: &BestLogs<'_>,
        now: Duration,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        if !self.needs_final_merge() {
            return;
        }
        let mut ranks = BTreeMap::new();
        for (database, (node, log)) in best_logs {
            let rank = match &self.copy {
                CopyState::Merged(earlier) => {
                    log.head.get_rank().min(earlier.get(database).copied().unwrap_or_default())
                }
                _ => log.head.get_rank(),
            };
            if rank > get_rank(context.databases, database) {
                count_branch("membership: log below its final rank");
                ranks.insert(*database, rank);
                let database = Replica::get_or_insert(context.databases, *database);
                let catch_up = context.copies.add_target(database, rank, now);
                (catch_up.source, catch_up.file_size) = (Some(*node), log.file_size);
            }
        }
        self.copy = CopyState::Merged(ranks);
    }

    /// Marks the copy of the current epoch as complete, if it is.
    pub(super) fn finish_copy(&mut self, context: &mut Context<'_, impl ReplicaOutput>) {
        let has_final_ranks = match &mut self.copy {
            CopyState::Merged(ranks) => {
                ranks.retain(|database, rank| get_rank(context.databases, database) < *rank);
                ranks.is_empty()
            }
            _ => !self.needs_final_merge(),
        };
        if self.is_copying() && self.is_recovered() && has_final_ranks {
            count_branch(match self.record.config.is_joint() {
                true => "membership: copy complete",
                false => "membership: learner's copy complete",
            });
            self.summaries.clear();
            let lsn = context.output.persist(&Change::Shard(self.id, self.record.clone()));
            self.copy = CopyState::Complete(lsn);
        }
    }
}
