//! The second step of a start: the announcement, and the merge of the peers' summaries.
//!
//! The announcement repeats periodically, without logs, which finds another process of this node.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{
    DatabaseId, Leaves, LogSummary, MemberState, NodeId, ShardSummary, SummaryPage,
};

use super::summary_pages::{AssemblyStep, PeerSummary, SummaryAssembler};
use super::{Context, CopyState, Phase, Shard, Summaries};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::replica::lag_counts::Lag;
use crate::replica::{Replica, ReplicaOutput};

/// For each database in the peers' summaries, the log of the highest rank and a peer that holds it.
pub(super) type BestLogs<'a> = BTreeMap<DatabaseId, (NodeId, &'a LogSummary)>;

impl Shard {
    /// Returns whether this node replaces `peer`, which is then the last choice as a source: it may
    /// be leaving because it is slow.
    pub fn is_leaving(&self, peer: NodeId) -> bool {
        self.is_joining() && !self.record.config.get_final_members().contains(&peer)
    }

    /// Stores the `incarnation` of `node`. Returns this node's summary, with the logs of `page`, and
    /// the last of those if more follow. Returns `None` until it knows whether it has lost state.
    pub fn handle_announcement(
        &mut self,
        node: NodeId,
        (incarnation, nonce): (u32, u64),
        page: Option<SummaryPage>,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) -> Option<(ShardSummary, Option<DatabaseId>)> {
        if self.is_probing() && self.lost_members.is_empty() {
            return None;
        }
        let slot = self.get_slot(node);
        let known = self.record.incarnations.slots[slot];
        if incarnation > known
            || incarnation == known
                && (has_bug(Bug::AcceptSecondNonce) || has_bug(Bug::ReuseIncarnation))
        {
            if self.phase == Phase::Announcing && incarnation > known {
                // That peer ignored this member's announcement while it was probing.
                self.poll_peers(Some(node), context);
            }
            self.update_record(context.output, |it| it.set_incarnation(slot, incarnation, nonce));
        }
        let page = page.filter(|_| self.record.is_in_current_history());
        let (logs, digests, next) =
            page.map(|it| context.build_summary_page(it)).unwrap_or_default();
        let summary = ShardSummary {
            incarnations: self.record.incarnations,
            nonces: self.record.nonces,
            state: self.record.get_state(),
            is_recovered: self.is_recovered(),
            logs,
            digests,
        };
        Some((summary, next))
    }

    /// Handles one page of the summary of `node`, which is of the current epoch.
    pub fn handle_summary(
        &mut self,
        node: NodeId,
        (summary, page, next): (ShardSummary, Option<SummaryPage>, Option<DatabaseId>),
        now: Duration,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        if !self.check_own_incarnation(&summary, context) {
            return;
        }
        if !self.needs_summaries() {
            return self.assembler = SummaryAssembler::default();
        }
        // A joining node uses no log of a recovering member, so it needs no further page.
        let is_ignored = self.is_joining() && !summary.is_recovered;
        let needs_logs = !is_ignored || has_bug(Bug::CopyFromUnrecoveredMember);
        match page
            .map(|page| self.assembler.add_page(node, (summary, page, next), needs_logs, context))
        {
            Some(AssemblyStep::Complete(summary)) => {
                self.summaries.insert(node, summary);
                self.merge_summaries(now, context);
            }
            Some(AssemblyStep::RequestNextPage) => self.poll_peers(Some(node), context),
            Some(AssemblyStep::Wait) | None => {}
        }
    }

    /// Returns whether `summary` follows the peer's fsync of this process's incarnation. If another
    /// process of this node has taken that number or a higher one, the start begins again.
    fn check_own_incarnation(
        &mut self,
        summary: &ShardSummary,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) -> bool {
        let (slot, own) = (self.get_own_slot(), self.get_own_incarnation());
        let (known, nonce) = (summary.incarnations.slots[slot], summary.nonces[slot]);
        if known < own || self.is_probing() {
            return false;
        } else if known == own && (nonce == context.process_nonce || self.get_vote().is_some()) {
            return true;
        } else if self.get_vote().is_some() && has_bug(Bug::AdoptOtherIncarnation) {
            self.record.set_incarnation(slot, known, context.process_nonce);
            return true;
        }
        self.repeat_start(known, context);
        false
    }

    /// Returns whether neither sender of `summaries` is known to have restarted since it sent its
    /// own. After a rollback, such a sender may have voted in the epoch before the joint one again.
    /// If it is one of two running processes of a node, it lacks the votes of the other.
    fn are_crash_consistent(&self, summaries: &Summaries) -> bool {
        let mut votes = Votes::new(&self.record.config);
        for (node, PeerSummary { summary, .. }) in summaries {
            votes.insert(self.get_slot(*node), (), summary.incarnations);
        }
        summaries.keys().all(|node| votes.get_current(self.get_slot(*node)).is_some())
            || has_bug(Bug::CopyFromOldIncarnation)
    }

    /// Takes the peers' summaries, once there is one from each peer that the start needs. Returns
    /// them if they may be merged.
    fn take_summaries(&mut self) -> Option<Summaries> {
        if self.is_probing() || !self.has_enough_peers() {
            return None;
        }
        let mut summaries = std::mem::take(&mut self.summaries);
        // The leaving member may hold the only other copy of what a recovering member lacks.
        let is_staying = |node: &NodeId| self.record.config.get_final_members().contains(node);
        let is_ignored = |node: &NodeId, PeerSummary { summary, .. }: &PeerSummary| {
            self.is_joining() && is_staying(node) && !summary.is_recovered
        };
        let lost_members = self.list_lost_members(|node| Some(summaries.get(&node)?.summary.state));
        if summaries.iter().any(|(node, summary)| is_ignored(node, summary))
            && !has_bug(Bug::CopyFromUnrecoveredMember)
        {
            count_branch("membership: summary of a recovering member ignored");
            summaries.retain(|node, summary| !is_ignored(node, summary));
            (self.summaries, self.lost_members) = (summaries, Vec::new());
            return None;
        }
        self.lost_members = lost_members;
        if !self.lost_members.is_empty() {
            count_branch("restart: second loss found in the summaries");
            return None;
        } else if !self.are_crash_consistent(&summaries) {
            count_branch("membership: summary of an old incarnation ignored");
            return None;
        }
        Some(summaries)
    }

    pub(super) fn merge_summaries(
        &mut self,
        now: Duration,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        let Some(summaries) = self.take_summaries() else { return };
        assert!(self.record.is_in_current_history(), "shard {}: {:?}", self.id, self.record);
        let own_slot = self.get_own_slot();
        let reports = summaries.iter().map(|(node, PeerSummary { summary, .. })| {
            (self.get_slot(*node), summary.incarnations, summary.nonces)
        });
        let reports: Vec<_> = reports.collect();
        self.update_record(context.output, |record| record.merge_incarnations(own_slot, &reports));
        let is_first_merge = self.phase == Phase::Announcing;
        let is_final_merge = self.needs_final_merge() && self.copy == CopyState::Started;
        let takes_promises = (is_first_merge
            || is_final_merge && !has_bug(Bug::FinalMergeWithoutPromises))
            && !(self.is_joining() && has_bug(Bug::CopyWithoutPromises));
        let mut best_logs = BestLogs::new();
        // Of equal logs the later peer wins, and alternating the order spreads the copies.
        let mut peers: Vec<_> = summaries.iter().collect();
        peers.rotate_left(self.id.0 as usize % summaries.len());
        peers.sort_by_key(|(node, _)| !self.is_leaving(**node));
        for (node, log) in
            peers.iter().flat_map(|(node, s)| s.summary.logs.iter().map(|log| (**node, log)))
        {
            if takes_promises {
                Replica::get_or_insert(context.databases, log.database)
                    .promise(log.promised, context.output);
            }
            let best = best_logs.entry(log.database).or_insert((node, log));
            if log.head.get_rank() >= best.1.head.get_rank() {
                *best = (node, log);
            }
        }
        context.memory.record_merge(self.id, best_logs.len(), now);
        if !self.is_recovered() {
            self.phase = Phase::Recovering;
            set_required_ranks(&best_logs, is_first_merge, now, context);
        }
        self.set_final_ranks(&best_logs, now, context);
        if is_first_merge {
            self.add_changed_logs(&summaries, &best_logs, context);
        }
        self.finish_recovery(context);
    }

    /// Starts to compare the logs that may differ from a peer's, or whose tails are undecided. Nothing on
    /// disk says which logs the peers have seen. A log that is being copied joins once it is installed,
    /// unless two peers have the same one.
    fn add_changed_logs(
        &self,
        summaries: &Summaries,
        best_logs: &BestLogs<'_>,
        Context { databases, ids, changed_logs, memory, .. }: &mut Context<'_, impl ReplicaOutput>,
    ) {
        let leaves = Leaves::new(ids);
        let count_best_copies = |id: DatabaseId| {
            let is_best = |PeerSummary { summary, .. }: &&PeerSummary| {
                let index = summary.logs.binary_search_by_key(&id, |log| log.database);
                index.is_ok_and(|index| {
                    best_logs.get(&id).is_some_and(|best| *best.1 == summary.logs[index])
                })
            };
            summaries.values().filter(is_best).count()
        };
        let iter_different_peers = |leaf| {
            self.iter_peers().filter(move |peer| {
                summaries.get(peer).is_none_or(|it| it.different_leaves.contains(leaf))
            })
        };
        for leaf in (0..=u8::MAX).filter(|leaf| databases.has_idle_logs(self.id, *leaf)) {
            iter_different_peers(leaf).for_each(|peer| memory.defer_leaf(peer, self.id, leaf));
        }
        // The merge of the promises has loaded `best_logs`, and a log on disk has no tail.
        databases.update_resident(ids.clone(), |database| {
            let log = &database.log;
            let is_changed = log.get_durable_index() < log.get_head().position.index
                || best_logs.contains_key(&database.id)
                || iter_different_peers(leaves.get_leaf(database.id)).next().is_some();
            match &mut database.catch_up {
                Some(catch_up) if catch_up.required.is_some() => {
                    catch_up.is_settled = count_best_copies(database.id) >= 2;
                }
                _ if is_changed => changed_logs.add(database),
                _ => {}
            }
        });
    }

    /// Ends the recovery and the joining node's copy, if their logs have arrived.
    pub fn finish_recovery(&mut self, context: &mut Context<'_, impl ReplicaOutput>) {
        let counts = context.databases.get_lag_counts(self.id);
        self.is_copying_many_logs = self.is_recovering()
            && counts.get(Lag::Unrecovered) as usize > context.count_few_logs()
            && counts.get(Lag::RequiredCopyFailed) == 0;
        if self.is_recovering() && counts.get(Lag::Unrecovered) == 0 {
            count_branch("restart: shard recovered");
            self.phase = Phase::Recovered;
            if !self.needs_final_merge() {
                self.summaries.clear();
            }
            self.lost_members.clear();
            self.update_record(context.output, |record| record.state = MemberState::Intact);
            context.output.report_repair(self.id);
        }
        self.finish_copy(context);
    }
}

/// Sets the rank below which each log does not vote. Any pair of summaries taken after the
/// announcement gives a safe rank, so a later pair can only lower it. That matters when a peer has
/// since lost a record that was never durable.
fn set_required_ranks(
    best_logs: &BestLogs<'_>,
    is_first_merge: bool,
    now: Duration,
    Context { databases, ids, copies, output, .. }: &mut Context<'_, impl ReplicaOutput>,
) {
    best_logs.keys().for_each(|id| _ = databases.load_database(*id));
    databases.update_resident(ids.clone(), |database| {
        let best = best_logs.get(&database.id);
        let rank = best.map(|(_, log)| log.head.get_rank()).unwrap_or_default();
        if !is_first_merge {
            if let Some(required) = database.catch_up.as_mut().and_then(|it| it.required.as_mut()) {
                *required = rank.min(*required);
                copies.resume(database, *output);
            }
        } else if let Some((node, log)) = best
            && rank > database.log.get_head().get_rank()
        {
            count_branch("restart: log below its required rank");
            let catch_up = copies.add_target(database, rank, now);
            catch_up.required = Some(rank);
            (catch_up.source, catch_up.file_size) = (Some(*node), log.file_size);
        }
    });
}
