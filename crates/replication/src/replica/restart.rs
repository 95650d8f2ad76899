//! Restores a shard's member after a start.
//!
//! A node cannot tell an intact disk from an old one, so every start takes these steps:
//! 1. **Probe** both peers. If all three disks are of one [history](super::probe), pick an
//!    incarnation above any that the peers know for this member.
//! 2. **Announce** it. Each peer fsyncs it and only then summarizes its logs. Any vote of an older
//!    incarnation is thus either reflected in a summary or excluded by [`Votes`](crate::Votes).
//! 3. Merge the incarnations and promises. Vote on a database once its log has the best rank.
//!
//! An incarnation is a number and the nonce of its process. A peer accepts one nonce for each number,
//! and a process needs both peers, so no two processes vote with the same number. A process that
//! finds a higher number stops voting and begins again. A second running process of a node is
//! therefore no worse than a rollback of its disk.
//!
//! All replies must be of the member's configuration epoch; a peer with another one causes an
//! exchange of maps instead. A node that joins takes the same steps, but accepts only the summaries
//! of recovered members.
//!
//! A member that has lost state first asks whether a second one has; see [`loss`](super::loss).
//!
//! The announcement repeats periodically, without logs, which finds another process of this node.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    DatabaseId, Incarnations, ListPage, NodeId, Reply, Request, ShardConfig, ShardId, ShardSummary,
};

use super::joining::BestLogs;
use super::loss::Summaries;
use super::probe::{PROBE_PAGE, get_min_incarnation};
use super::shard::{CopyState, Phase, Shard};
use super::summary_pages::{AssemblyStep, SummaryAssembler};
use super::{ConnectionId, Replica, ReplicaOutput, ShardRecord};
use crate::instrumentation::{Bug, count_branch, has_bug};

/// The interval between requests while a restart waits, and between announcements afterwards.
const RESTART_INTERVAL: Duration = Duration::from_millis(250);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// The first interval is at least this for each shard of the node. Requests that were repeated
/// faster than the peers answer them would keep the answers from ever catching up.
const RESTART_INTERVAL_PER_SHARD: Duration = Duration::from_micros(50);

impl Replica {
    /// Answers a `Probe`, unless this node has found a foreign disk. Returns false if it is not a
    /// member in `config`.
    pub(super) fn handle_probe(
        &self,
        connection: ConnectionId,
        id: ShardId,
        config: ShardConfig,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let Some(shard) = self.shards.get(&id) else { return false };
        let is_early = config.epoch > shard.record.config.epoch && config.replacement.is_some();
        if config != shard.record.config && !(is_early && has_bug(Bug::CopyBeforeJointEpoch)) {
            return false;
        }
        if shard.is_probing() && !shard.lost_members.is_empty() {
            return true;
        }
        let ShardRecord { incarnations, nonces, .. } = shard.record.convert(config);
        let is_complete = self.is_complete(shard);
        let reply = Reply::Probed { shard: id, token, is_complete, incarnations, nonces };
        output.send_reply(connection, &reply);
        true
    }

    /// Answers the `Announce` of `node`, once this member knows whether it has lost state itself.
    /// Returns false if this node is not a member in `config_epoch`.
    pub(super) fn handle_announce(
        &mut self,
        (connection, node): (ConnectionId, NodeId),
        (shard_id, config_epoch): (ShardId, u32),
        token: u64,
        (incarnation, page): (u32, Option<ListPage>),
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let Some(shard) = self.shards.get_mut(&shard_id) else { return false };
        let mut record = shard.record;
        let is_current = config_epoch == record.config.epoch
            || config_epoch > record.config.epoch && has_bug(Bug::CopyBeforeJointEpoch);
        let slot = record.config.find_slot(node).filter(|_| is_current);
        // A node with an earlier map needs the marker to decide on this one.
        let is_behind = self.founding_marker.is_some() && config_epoch < record.config.epoch;
        if page == Some(PROBE_PAGE) && (slot.is_some() || is_behind) {
            if incarnation == 0 {
                self.record_probe(shard_id);
            }
            let mut summary = self.build_probe_answer(shard_id);
            summary.incarnations.config_epoch = config_epoch.max(record.config.epoch);
            let reply = Reply::Summary { shard: shard_id, token, summary, page, next: None };
            output.send_reply(connection, &reply);
            return slot.is_some();
        }
        let Some(slot) = slot else { return false };
        if shard.is_probing() {
            if self.founding_marker.is_some() {
                // The founder has its marker now, and the previous release answers a probe only now.
                let is_connected = |peer: &NodeId| self.last_heard.contains_key(peer);
                shard.poll_peers(self.start_token, is_connected, output);
            }
            return true;
        }
        let known = record.incarnations.slots[slot];
        if incarnation > known
            || incarnation == known
                && (has_bug(Bug::AcceptSecondNonce) || has_bug(Bug::ReuseIncarnation))
        {
            record.set_incarnation(slot, incarnation, token);
        }
        if record != shard.record && shard.get_vote().is_none() {
            // That peer ignored this member's announcement while it was probing.
            shard.poll_peers(self.start_token, |peer| *peer == node, output);
        }
        shard.write_record(record, output);
        let is_recovered = shard.is_recovered();
        let (databases, next) = page.map(|page| self.list_page(shard_id, page)).unwrap_or_default();
        let summary = ShardSummary {
            incarnations: Incarnations { config_epoch, ..record.incarnations },
            nonces: record.nonces,
            loss_marker: record.loss_marker,
            has_lost_state: record.has_lost_state,
            is_recovered,
            logs: databases.iter().map(|database| database.summarize()).collect(),
        };
        output.send_reply(
            connection,
            &Reply::Summary { shard: shard_id, token, summary, page, next },
        );
        true
    }

    pub(super) fn handle_summary(
        &mut self,
        node: NodeId,
        shard_id: ShardId,
        (summary, page, next): (ShardSummary, Option<ListPage>, Option<DatabaseId>),
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let shard = self.shards.get_mut(&shard_id);
        let Some(shard) = shard.filter(|it| it.record.config.contains(node)) else { return };
        if page == Some(PROBE_PAGE)
            || shard.has_other_founding(&summary)
            || shard.is_across_acceptance(&summary)
        {
            return self.handle_probe_answer(node, shard_id, summary, output);
        }
        if let Phase::CheckingLoss(_) = shard.phase {
            shard.summaries.insert(node, summary);
            return self.merge_summaries(shard_id, now, output);
        }
        if !shard.check_own_incarnation(&summary, self.start_token, output) {
            return;
        }
        if shard.get_vote().is_some() {
            shard.raise_marker(summary.loss_marker, output);
        }
        if !shard.needs_summaries() {
            return shard.assembler = SummaryAssembler::default();
        }
        // A joining node uses only the marker of a recovering member, so it needs no further page.
        let is_ignored = shard.is_joining() && !summary.is_recovered;
        let next = next.filter(|_| !is_ignored || has_bug(Bug::CopyFromUnrecoveredMember));
        match page.map(|page| shard.assembler.add_page(node, summary, page, next)) {
            Some(AssemblyStep::Complete(summary)) => {
                shard.summaries.insert(node, summary);
                self.merge_summaries(shard_id, now, output);
            }
            Some(AssemblyStep::RequestNextPage) => {
                shard.poll_peers(self.start_token, |peer| *peer == node, output);
            }
            Some(AssemblyStep::Wait) | None => {}
        }
    }

    /// Takes the peers' summaries, once there is one from each peer that the restart needs. Returns
    /// them if they may be merged.
    fn take_summaries(
        &mut self,
        id: ShardId,
        output: &mut impl ReplicaOutput,
    ) -> Option<Summaries> {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        if shard.is_probing() || !shard.has_enough_peers() {
            return None;
        }
        let mut summaries = std::mem::take(&mut shard.summaries);
        let incarnation = shard.get_own_incarnation();
        let is_current = shard.get_vote().is_some() || self.check_history(id, &summaries, output);
        let lowers_rank = self.lowers_required_rank(id, &summaries);
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        // A new marker comes with a new incarnation, which these summaries precede.
        let has_one_history = incarnation == shard.get_own_incarnation()
            && summaries.values().all(|it| it.loss_marker == shard.record.loss_marker);

        // The leaving member may hold the only other copy of what a recovering member lacks.
        if is_current
            && shard.is_joining()
            && summaries.values().any(|summary| !summary.is_recovered)
            && !has_bug(Bug::CopyFromUnrecoveredMember)
        {
            count_branch("membership: summary of a recovering member ignored");
            summaries.retain(|_, summary| summary.is_recovered && has_one_history);
            shard.summaries = summaries;
            shard.lost_members.clear();
            return None;
        }
        let lost_members = shard.list_lost_members(&summaries);
        let has_two_losses = !lost_members.is_empty();
        let is_accepted = shard.loss.covers_nodes(&lost_members);
        // Of three lost members, the acceptance that this one has joined may concern only the others.
        let may_announce = is_accepted || lost_members.len() == 2;
        shard.lost_members = if is_accepted { Vec::new() } else { lost_members };
        if !is_current {
            return None;
        }
        let may_continue = !has_two_losses || shard.check_acceptance(lowers_rank, output);
        if let Phase::CheckingLoss(number) = shard.phase {
            if !has_two_losses || shard.loss.is_marker_raised() && may_announce {
                count_branch("restart: withheld incarnation announced");
                let number = number.max(get_min_incarnation(shard.record.loss_marker));
                shard.announce_incarnation(number, self.start_token, output);
            }
            return None;
        }
        if !shard.are_crash_consistent(&summaries) {
            count_branch("membership: summary of an old incarnation ignored");
            return None;
        }
        (may_continue && has_one_history).then_some(summaries)
    }

    /// Returns whether a log requires a rank that no log of `summaries` has.
    fn lowers_required_rank(&self, id: ShardId, summaries: &Summaries) -> bool {
        self.pulls.lagging.range(self.map.get_id_range(id)).any(|id| {
            let required = self.databases[id].catch_up.as_ref().and_then(|it| it.required);
            let find_rank = |summary: &ShardSummary| {
                let index = summary.logs.binary_search_by_key(id, |log| log.database).ok()?;
                Some(summary.logs[index].head.get_rank())
            };
            summaries.values().filter_map(find_rank).max() < required
        })
    }

    fn merge_summaries(&mut self, id: ShardId, now: Duration, output: &mut impl ReplicaOutput) {
        let Some(summaries) = self.take_summaries(id, output) else { return };
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        let mut record = shard.record;
        shard.loss.record_merge();
        for summary in summaries.values() {
            record.merge_incarnations(shard.get_own_slot(), summary.incarnations, summary.nonces);
        }
        shard.write_record(record, output);

        let is_first_merge = shard.phase == Phase::Announcing;
        let is_final_merge = shard.needs_final_merge() && shard.copy == CopyState::Started;
        let takes_promises = (is_first_merge
            || is_final_merge && !has_bug(Bug::FinalMergeWithoutPromises))
            && !(shard.is_joining() && has_bug(Bug::CopyWithoutPromises));
        let mut best_logs = BestLogs::new();
        // Of equal logs the later peer wins, and alternating the order spreads the copies.
        let mut peers: Vec<_> = summaries.iter().collect();
        peers.rotate_left(id.0 as usize % summaries.len());
        for (node, log) in peers.iter().flat_map(|(node, s)| s.logs.iter().map(|log| (**node, log)))
        {
            if takes_promises {
                Self::get_or_insert(&mut self.databases, log.database)
                    .promise(log.promised, output);
            }
            let best = best_logs.entry(log.database).or_insert((node, log));
            if log.head.get_rank() >= best.1.head.get_rank() {
                *best = (node, log);
            }
        }
        if !shard.is_recovered() {
            shard.phase = Phase::Recovering;
            self.set_required_ranks(id, &best_logs, is_first_merge, now, output);
            self.register_deferred_owners(id, output);
        }
        self.set_final_ranks(id, &best_logs, now);
        self.finish_recovery(id, output);
    }

    /// Sets the rank below which each log does not vote. Any pair of summaries taken after the
    /// announcement gives a safe rank, so a later pair can only lower it. That matters when a peer
    /// has since lost a record that was never durable.
    fn set_required_ranks(
        &mut self,
        id: ShardId,
        best_logs: &BestLogs<'_>,
        is_first_merge: bool,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        self.databases.update_range(self.map.get_id_range(id), |database| {
            let best = best_logs.get(&database.id);
            let rank = best.map(|(_, log)| log.head.get_rank()).unwrap_or_default();
            if !is_first_merge {
                if let Some(required) = database.catch_up.as_mut().and_then(|c| c.required.as_mut())
                {
                    *required = rank.min(*required);
                    self.pulls.resume(database, output);
                }
            } else if let Some((node, log)) = best
                && rank > database.log.get_head().get_rank()
            {
                count_branch("restart: log below its required rank");
                let catch_up = self.pulls.add_target(database, rank, now);
                catch_up.required = Some(rank);
                (catch_up.source, catch_up.file_size) = (Some(*node), log.file_size);
            }
        });
    }

    fn finish_recovery(&mut self, id: ShardId, output: &mut impl ReplicaOutput) {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        let mut lagging = self.pulls.lagging.range(self.map.get_id_range(id));
        if shard.phase == Phase::Recovering && lagging.all(|id| self.databases[id].is_recovered()) {
            count_branch("restart: shard recovered");
            shard.phase = Phase::Recovered;
            if !shard.needs_final_merge() {
                shard.summaries.clear();
            }
            shard.lost_members.clear();
            shard.loss.record_recovery();
            shard.write_record(ShardRecord { has_lost_state: false, ..shard.record }, output);
            output.report_repair(id);
        }
        self.finish_copy(id, output);
    }

    pub(super) fn tick_shards(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let mut recovering = Vec::new();
        let restart_interval =
            RESTART_INTERVAL.max(RESTART_INTERVAL_PER_SHARD * self.shards.len() as u32);
        for shard in self.shards.values_mut() {
            if shard.phase == Phase::Recovering || shard.is_copying() {
                recovering.push(shard.id);
            }
            if now >= shard.next_poll {
                // The offset keeps the shards' announcements from coinciding.
                let offset = ANNOUNCE_INTERVAL / 64 * (shard.id.0 % 16);
                let is_waiting = shard.is_waiting_for_summaries();
                let interval =
                    if is_waiting { restart_interval } else { ANNOUNCE_INTERVAL - offset };
                shard.next_poll = now + interval;
                let is_connected = |peer: &NodeId| self.last_heard.contains_key(peer);
                shard.poll_peers(self.start_token, is_connected, output);
                // A peer that has found a conflict answers only probes.
                let needs_probes = match shard.phase {
                    Phase::Probing(_) => shard.has_enough_peers(),
                    Phase::CheckingLoss(_) | Phase::Announcing => true,
                    _ => shard.check_peer_foundings(self.start_token, now, output),
                };
                if needs_probes && self.founding_marker.is_some() {
                    for peer in shard.iter_required_peers().filter(is_connected) {
                        output.send_request(peer, &shard.build_probe(self.start_token));
                    }
                }
            }
        }
        recovering.into_iter().for_each(|id| self.finish_recovery(id, output));
    }

    /// Returns the unreachable peers of `shard` if a database does not vote or serve without them:
    /// the others could not supply its log, or did not confirm its pages.
    pub(super) fn find_awaited_peers(&self, shard: &Shard) -> Option<ShardCondition> {
        let is_unreachable = |peer: &NodeId| {
            !self.last_heard.contains_key(peer) || self.silent_nodes.is_silent(*peer)
        };
        let mut peers: Vec<_> = shard.iter_required_peers().filter(is_unreachable).collect();
        peers.sort_unstable();
        let lacks_source = |id: &DatabaseId| {
            let catch_up = self.databases[id].catch_up.as_ref();
            catch_up.is_some_and(|it| it.required.is_some() && it.failure_count > 0)
        };
        let mut lagging = self.pulls.lagging.range(self.map.get_id_range(shard.id));
        (!peers.is_empty() && (lagging.any(lacks_source) || self.has_undecided_pages(shard.id)))
            .then_some(ShardCondition::WaitingForPeers(peers))
    }

    /// Iterates over the shards that vote, except on databases that are below their required rank.
    pub fn iter_recovering_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_recovering = |shard: &&Shard| {
            let mut lagging = self.pulls.lagging.range(self.map.get_id_range(shard.id));
            shard.phase == Phase::Recovering && lagging.any(|id| !self.databases[id].is_recovered())
        };
        self.shards.values().filter(is_recovering).map(|shard| shard.id)
    }

    /// Asks the peers of one shard for this node's incarnation. They drop the announcements of a
    /// process that has lost the node's address to another, but answer its probes.
    pub fn probe_for_successor(&self, output: &mut impl ReplicaOutput) {
        let Some(shard) = self.shards.values().find(|shard| shard.get_vote().is_some()) else {
            return;
        };
        let (config, token) = (shard.record.config, self.start_token);
        for peer in shard.iter_required_peers().filter(|peer| self.last_heard.contains_key(peer)) {
            output.send_request(peer, &Request::Probe { shard: shard.id, config, token });
        }
    }

    /// Returns whether a peer's `reply` shows that this process votes with an incarnation which
    /// another process of its node has exceeded.
    pub fn is_superseded(&self, reply: &Reply) -> bool {
        let (id, known) = match reply {
            Reply::Probed { shard, incarnations, .. } => (shard, incarnations),
            Reply::Summary { shard, summary, .. } => (shard, &summary.incarnations),
            _ => return false,
        };
        self.shards.get(id).is_some_and(|shard| {
            let slot = shard.get_own_slot();
            shard.get_vote().is_some_and(|own| {
                own.config_epoch == known.config_epoch && own.slots[slot] < known.slots[slot]
            })
        })
    }

    /// Reports that the connection to the peer `node` came up or went down.
    pub fn handle_link(
        &mut self,
        node: NodeId,
        is_up: bool,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        self.shards.values_mut().for_each(|shard| shard.peer_foundings.remove_answer(node));
        if !is_up {
            if self.last_heard.remove(&node).is_some() {
                self.pulls.requeue_paced();
            }
            return self.tick_pulls(now, output);
        }
        self.last_heard.insert(node, now);
        self.pulls.sources.record_reply(node);
        self.request_map(node, output);
        for shard in self.shards.values_mut() {
            shard.record_connection(node);
            shard.poll_peers(self.start_token, |peer| *peer == node, output);
        }
    }

    /// Accepts the operator's word that this disk lost nothing: each shard that waits for its
    /// peers, for their logs or for their digests then needs only one. A joining node does so
    /// once its move is complete. Returns the number of such shards.
    pub fn declare_intact(&mut self, now: Duration, output: &mut impl ReplicaOutput) -> u32 {
        let is_eligible = |shard: &&Shard| {
            (!shard.is_recovered() || self.find_confirmation_condition(shard.id).is_some())
                && !shard.record.has_lost_state
        };
        let ids: Vec<_> = self.shards.values().filter(is_eligible).map(|shard| shard.id).collect();
        for id in &ids {
            let shard = self.shards.get_mut(id).expect("listed above");
            shard.is_declared_intact = true;
            shard.next_poll = shard.next_poll.min(now + RESTART_INTERVAL);
            self.finish_probe(*id, output);
            self.merge_summaries(*id, now, output);
        }
        ids.len() as u32
    }
}
