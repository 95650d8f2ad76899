//! The node that replaces a member, in the two epochs of the replacement.
//!
//! 1. **Learner.** It copies the shard by an ordinary restart with both staying members. It is in no
//!    quorum, so a fault during the copy costs what it costs at any other time.
//! 2. **Joint.** It is recovered and votes at once, so the shard still survives any one fault. The
//!    old members may have voted without it since its copy. So it merges the promises and logs of
//!    both staying members again, from summaries of the joint epoch: the *final merge*. After those
//!    summaries no quorum of an earlier epoch can form.
//!
//! The controller ends each epoch only after this node has reported its copy for that epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, LogSummary, NodeId, Rank, ShardId};

use super::shard::{CopyState, Shard};
use super::{Change, Databases, Replica, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// For each database in the peers' summaries, the log of the highest rank and a peer that holds it.
pub(super) type BestLogs<'a> = BTreeMap<DatabaseId, (NodeId, &'a LogSummary)>;

fn get_rank(databases: &Databases, id: &DatabaseId) -> Rank {
    databases.get(id).map(|database| database.log.get_head().get_rank()).unwrap_or_default()
}

impl Replica {
    /// Starts the copies that the final merge requires. They do not stop the logs from voting. As in
    /// a restart, a later pair of summaries can only lower a rank.
    pub(super) fn set_final_ranks(&mut self, id: ShardId, best_logs: &BestLogs<'_>, now: Duration) {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        if !shard.needs_final_merge() {
            return;
        }
        let mut ranks = BTreeMap::new();
        for (database, (node, log)) in best_logs {
            let rank = match &shard.copy {
                CopyState::Merged(earlier) => {
                    log.head.get_rank().min(earlier.get(database).copied().unwrap_or_default())
                }
                _ => log.head.get_rank(),
            };
            if rank > get_rank(&self.databases, database) {
                count_branch("membership: log below its final rank");
                ranks.insert(*database, rank);
                let database = Self::get_or_insert(&mut self.databases, *database);
                let catch_up = self.pulls.add_target(database, rank, now);
                (catch_up.source, catch_up.file_size) = (Some(*node), log.file_size);
            }
        }
        shard.copy = CopyState::Merged(ranks);
    }

    /// Marks the copy of the current epoch as complete, if it is.
    pub(super) fn finish_copy(&mut self, id: ShardId, output: &mut impl ReplicaOutput) {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        let has_final_ranks = match &mut shard.copy {
            CopyState::Merged(ranks) => {
                ranks.retain(|database, rank| get_rank(&self.databases, database) < *rank);
                ranks.is_empty()
            }
            _ => !shard.needs_final_merge(),
        };
        if shard.is_copying() && shard.is_recovered() && has_final_ranks {
            count_branch(match shard.record.config.is_joint() {
                true => "membership: copy complete",
                false => "membership: learner's copy complete",
            });
            shard.summaries.clear();
            shard.copy = CopyState::Complete(output.persist(&Change::Shard(id, shard.record)));
        }
    }

    /// Lists the shards that this node is joining and has copied, each with its current epoch, given
    /// that the changes below `durable_lsn` are fsynced.
    pub fn list_copied_shards(&self, durable_lsn: u64) -> Vec<(ShardId, u32)> {
        let is_copied = |shard: &&Shard| {
            let is_durable = |lsn| lsn < durable_lsn || has_bug(Bug::ReportCopyBeforeFsync);
            matches!(shard.copy, CopyState::Complete(lsn) if is_durable(lsn))
                && self.is_complete(shard)
                || has_bug(Bug::CompleteBeforeCopy)
                || !shard.record.config.is_joint() && has_bug(Bug::JointBeforeLearnerCopy)
        };
        let copied = self.shards.values().filter(|shard| shard.is_joining()).filter(is_copied);
        copied.map(|shard| (shard.id, shard.record.config.epoch)).collect()
    }
}
