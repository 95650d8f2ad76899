//! Passes messages, timers and commands to the state machine of each [`Shard`].

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    Incarnations, MemberState, NodeId, Reply, ShardConfig, ShardId, ShardSummary, StoredShard,
    SummaryPage,
};

use super::lag_counts::Lag;
use super::shard::{Context, Shard};
use super::{ConnectionId, Replica, ReplicaOutput};
use crate::instrumentation::{Bug, has_bug};

/// The interval between requests while a start waits, and between announcements afterwards.
const RESTART_INTERVAL: Duration = Duration::from_millis(250);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(5);
/// The first interval is at least this for each shard of the node. Requests that were repeated
/// faster than the peers answer them would keep the answers from ever catching up.
const RESTART_INTERVAL_PER_SHARD: Duration = Duration::from_micros(50);
/// A page of a summary with this many logs and digests takes long enough to build and read for the pages
/// of all shards to form a queue. A repeated request would lengthen that queue by as much again.
const LARGE_SUMMARY_LENGTH: usize = 128;
/// So requests wait until no such page has arrived for the first time, and at most for the second.
const SUMMARY_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SUMMARY_DELAY: Duration = Duration::from_secs(30);

impl Replica {
    pub(super) fn record_summary(&mut self, summary: &ShardSummary, now: Duration) {
        if summary.logs.len() + summary.digests.len() >= LARGE_SUMMARY_LENGTH {
            self.last_large_summary = Some(now);
        }
    }

    /// Calls `update` on shard `id`, if this node is in it.
    pub(super) fn update_shard<T, Output: ReplicaOutput>(
        &mut self,
        id: ShardId,
        output: &mut Output,
        update: impl FnOnce(&mut Shard, &mut Context<'_, Output>) -> T,
    ) -> Option<T> {
        let shard = self.shards.get_mut(&id)?;
        let mut context = Context {
            databases: &mut self.databases,
            ids: self.map.get_id_range(id),
            copies: &mut self.copies,
            changed_logs: &mut self.changed_logs,
            memory: &mut self.memory,
            last_heard: &self.last_heard,
            process_nonce: self.start_token,
            page_length: self.page_length,
            output,
        };
        let result = update(shard, &mut context);
        if shard.get_vote().is_some() && !shard.deferred_owners.is_empty() {
            self.register_deferred_owners(id, output);
        }
        Some(result)
    }

    fn update_selected_shards<Output: ReplicaOutput>(
        &mut self,
        output: &mut Output,
        is_selected: impl Fn(&Self, &Shard) -> bool,
        mut update: impl FnMut(&mut Shard, &mut Context<'_, Output>),
    ) -> usize {
        let selected = self.shards.values().filter(|shard| is_selected(self, shard));
        let ids: Vec<_> = selected.map(|shard| shard.id).collect();
        ids.iter().filter_map(|id| self.update_shard(*id, output, &mut update)).count()
    }

    /// Ends the replay. With `has_lost_state`, recovery has found the WAL or the checkpoint damaged,
    /// so any shard may lack changes.
    pub fn start(&mut self, has_lost_state: bool, output: &mut impl ReplicaOutput) {
        self.update_selected_shards(
            output,
            |_, _| true,
            |shard, context| {
                if has_lost_state {
                    shard.record_loss(context.output);
                }
                shard.reconcile_record(context);
            },
        );
    }

    /// Answers a `Probe`. Returns false if this node is not in `config`.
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
        let record = shard.record.convert(config);
        let reply = Reply::Probed {
            shard: id,
            token,
            is_complete: self.is_complete(shard),
            access_version: self.map.access.version,
            state: record.get_state(),
            incarnations: record.incarnations,
            nonces: record.nonces,
        };
        output.send_reply(connection, &reply);
        true
    }

    /// Answers the `Announce` of `node`. Returns false unless both are in the shard in `config_epoch`.
    pub(super) fn handle_announce(
        &mut self,
        (connection, node): (ConnectionId, NodeId),
        (id, config_epoch): (ShardId, u32),
        token: u64,
        (incarnation, page): (u32, Option<SummaryPage>),
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let is_answered = self.update_shard(id, output, |shard, context| {
            let config = shard.record.config;
            let is_current = config_epoch == config.epoch
                || config_epoch > config.epoch && has_bug(Bug::CopyBeforeJointEpoch);
            if !is_current || !shard.iter_peers().any(|peer| peer == node) {
                return false;
            }
            if let Some((mut summary, next)) =
                shard.handle_announcement(node, (incarnation, token), page, context)
            {
                summary.incarnations = Incarnations { config_epoch, ..summary.incarnations };
                let reply = Reply::Summary { shard: id, token, summary, page, next };
                context.output.send_reply(connection, &reply);
            }
            true
        });
        is_answered == Some(true)
    }

    /// Answers a `PrepareHistory`, once its `token` is fsynced.
    pub(super) fn handle_prepare_history(
        &mut self,
        connection: ConnectionId,
        (id, config_epoch): (ShardId, u32),
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let stored = self.update_shard(id, output, |shard, context| {
            let is_current = shard.record.config.epoch == config_epoch;
            is_current.then(|| shard.prepare_history(token, context))
        });
        let reply = Reply::HistoryPrepared { shard: id, token, stored: stored.flatten() };
        output.send_reply(connection, &reply);
    }

    pub(super) fn tick_shards(&mut self, now: Duration, output: &mut impl ReplicaOutput) {
        let restart_interval =
            RESTART_INTERVAL.max(RESTART_INTERVAL_PER_SHARD * self.shards.len() as u32);
        self.last_large_summary.take_if(|time| now >= *time + SUMMARY_QUEUE_TIMEOUT);
        let delay = self.last_large_summary.map_or(Duration::ZERO, |_| MAX_SUMMARY_DELAY);
        // A shard with no time for its poll has not sent its request yet.
        let is_poll_due = |shard: &Shard| {
            let is_repeated = !shard.is_probing() && !shard.next_poll.is_zero();
            now >= shard.next_poll + if is_repeated { delay } else { Duration::ZERO }
        };
        let is_due = |_: &Self, shard: &Shard| {
            is_poll_due(shard) || shard.is_recovering() || shard.is_copying()
        };
        self.update_selected_shards(output, is_due, |shard, context| {
            if is_poll_due(shard) {
                // The offset keeps the shards' announcements from coinciding.
                let offset = ANNOUNCE_INTERVAL / 64 * (shard.id.0 % 16);
                let is_waiting = shard.is_waiting_for_peers();
                shard.next_poll =
                    now + if is_waiting { restart_interval } else { ANNOUNCE_INTERVAL - offset };
                shard.poll_peers(None, context);
            }
            shard.finish_recovery(context);
        });
    }

    /// Returns the unreachable peers of `shard` if a database does not vote or serve without them:
    /// the others could not supply its log, or did not confirm its pages.
    pub(super) fn find_awaited_peers(&self, shard: &Shard) -> Option<ShardCondition> {
        let is_unreachable = |peer: &NodeId| {
            !self.last_heard.contains_key(peer) || self.silent_nodes.is_silent(*peer)
        };
        let mut peers: Vec<_> = shard.iter_required_peers().filter(is_unreachable).collect();
        peers.sort_unstable();
        let lacks_source = self.count_lagging_logs(shard.id, Lag::RequiredCopyFailed) > 0;
        (!peers.is_empty() && (lacks_source || self.has_undecided_pages(shard.id)))
            .then_some(ShardCondition::WaitingForPeers(peers))
    }

    /// Iterates over the shards that vote, except on databases that are below their required rank.
    pub fn iter_recovering_shards(&self) -> impl Iterator<Item = ShardId> {
        self.iter_lagging_shards(Lag::Unrecovered).filter(|id| self.shards[id].is_recovering())
    }

    /// Returns the number of logs that the starts are copying, without those whose copy has failed.
    pub(super) fn count_recovering_logs(&self) -> usize {
        let count_logs = |shard| {
            let failed_count = self.count_lagging_logs(shard, Lag::RequiredCopyFailed);
            self.count_lagging_logs(shard, Lag::Unrecovered).saturating_sub(failed_count) as usize
        };
        self.iter_lagging_shards(Lag::Unrecovered).map(count_logs).sum()
    }

    /// Lists the shards that this node is joining and has copied, each with its current epoch, given
    /// that the changes below `durable_lsn` are fsynced.
    pub fn list_copied_shards(&self, durable_lsn: u64) -> Vec<(ShardId, u32)> {
        let is_copied = |shard: &&Shard| {
            shard.has_durable_copy(durable_lsn) && self.is_complete(shard)
                || has_bug(Bug::CompleteBeforeCopy)
                || !shard.record.config.is_joint() && has_bug(Bug::JointBeforeLearnerCopy)
        };
        let copied = self.shards.values().filter(|shard| shard.is_joining()).filter(is_copied);
        copied.map(|shard| (shard.id, shard.record.config.epoch)).collect()
    }

    /// Iterates over what the disk holds of each shard.
    pub fn iter_stored_shards(&self) -> impl Iterator<Item = (ShardId, StoredShard)> {
        let describe = |it: &Shard| it.describe_disk(&self.databases, self.map.get_id_range(it.id));
        self.shards.values().map(move |shard| (shard.id, describe(shard)))
    }

    /// Asks the peers of one shard for this node's incarnation. They drop the announcements of a
    /// process that has lost the node's address to another, but answer its probes.
    pub fn probe_for_successor(&self, output: &mut impl ReplicaOutput) {
        let Some(shard) = self.shards.values().find(|shard| shard.get_vote().is_some()) else {
            return;
        };
        for peer in shard.iter_required_peers().filter(|peer| self.last_heard.contains_key(peer)) {
            output.send_request(peer, &shard.build_probe(self.start_token));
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
        if !is_up {
            self.last_heard.remove(&node);
            return self.tick_copies(now, output);
        }
        self.last_heard.insert(node, now);
        self.copies.sources.record_connection(node);
        self.request_map(node, output);
        let has_node = |_: &Self, shard: &Shard| shard.record.config.contains(node);
        self.update_selected_shards(output, has_node, |shard, context| {
            shard.record_connection(node);
            shard.poll_peers(Some(node), context);
        });
    }

    /// Accepts the operator's word that this disk lost nothing: each shard that waits for its
    /// peers, for their logs or for their digests then needs only one. A joining node does so
    /// once its move is complete. Returns the number of such shards.
    pub fn declare_intact(&mut self, now: Duration, output: &mut impl ReplicaOutput) -> u32 {
        let is_eligible = |replica: &Self, shard: &Shard| {
            (!shard.is_recovered() || replica.find_confirmation_condition(shard.id).is_some())
                && matches!(shard.record.get_state(), MemberState::Intact | MemberState::Learning)
        };
        self.update_selected_shards(output, is_eligible, |shard, context| {
            shard.next_poll = shard.next_poll.min(now + RESTART_INTERVAL);
            shard.declare_intact(now, context);
        }) as u32
    }
}
