//! Keeps a node's record in step with its shard's history; see [`ShardHistory`].
//!
//! Logs of another history than the configuration's are *abandoned*. Their node counts as one that
//! has lost state. It discards them only once both peers are intact, or by an operator's command.
//!
//! [`ShardHistory`]: pagegate_protocol::ShardHistory

use std::ops::RangeInclusive;
use std::time::Duration;

use pagegate_protocol::{DatabaseId, MemberState, Rank, StoredShard};

use super::{Context, PendingHistory, Shard};
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::replica::{Change, Databases, LogChange, ReplicaOutput};

impl Shard {
    fn has_records(&self, context: &Context<'_, impl ReplicaOutput>) -> bool {
        self.describe_disk(context.databases, context.ids.clone()).has_records
    }

    /// `ids` is the shard's part of `databases`.
    pub fn describe_disk(
        &self,
        databases: &Databases,
        ids: RangeInclusive<DatabaseId>,
    ) -> StoredShard {
        let has_records = databases.range(ids).any(|(_, it)| it.log.get_head().position.index > 0);
        StoredShard { history: self.record.history, state: self.record.state, has_records }
    }

    /// Stores `token`, which a later configuration may name, and returns what the disk holds.
    pub fn prepare_history(
        &mut self,
        token: u64,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) -> StoredShard {
        count_branch("history: token stored");
        let state = self.record.get_state();
        self.update_record(context.output, |record| {
            if has_bug(Bug::OverwritePendingToken) {
                record.pending_histories.clear();
            }
            if record.pending_histories.iter().all(|pending| pending.token != token) {
                let is_given_up = state.has_lost_state();
                record.pending_histories.push(PendingHistory { token, is_given_up });
            }
        });
        StoredShard { state, ..self.describe_disk(context.databases, context.ids.clone()) }
    }

    /// Brings the record up to its configuration, at a start and after each change of the map.
    pub fn reconcile_record(&mut self, context: &mut Context<'_, impl ReplicaOutput>) {
        let (record, history) = (&self.record, self.record.config.history);
        let pending = record.pending_histories.iter().find(|it| it.token == history.token);
        if record.is_in_current_history() {
            // A learner reports its copy only once that state is fsynced.
            if record.state == MemberState::Learning && !self.is_learner() {
                self.record_loss(context.output);
            }
        } else if let Some(&PendingHistory { is_given_up, .. }) = pending {
            count_branch("history: entered with its token");
            let is_continued = record.history.is_some_and(|own| own.token == history.base_token);
            let state = match record.state {
                _ if !is_continued && self.is_learner() => MemberState::Learning,
                MemberState::Intact if is_continued => MemberState::Intact,
                MemberState::Learning if self.is_learner() => MemberState::Learning,
                _ if is_given_up => MemberState::GivenUp,
                _ => MemberState::Lost,
            };
            self.enter_history(state, is_continued, context);
        } else if self.is_learner() {
            self.enter_history(MemberState::Learning, false, context);
        } else if has_bug(Bug::TrustEmptyDirectory) && record.history.is_none() {
            self.enter_history(MemberState::Intact, true, context);
        } else if !self.has_records(context) || has_bug(Bug::KeepAbandonedLogs) {
            self.enter_history(MemberState::Lost, has_bug(Bug::KeepAbandonedLogs), context);
        }
    }

    /// Makes the record one of the configuration's history, and ends the copies of the previous one.
    pub(super) fn enter_history(
        &mut self,
        state: MemberState,
        keeps_logs: bool,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        assert!(self.is_probing(), "shard {} changes its history in {:?}", self.id, self.phase);
        let Context { databases, ids, copies, output, .. } = context;
        databases.update_range(ids.clone(), |database| {
            copies.cancel(database);
            if !keeps_logs && !database.log.is_empty() {
                count_branch("restart: abandoned log discarded");
                database.write(LogChange::Remove, *output);
            } else if database.log.pages.is_damaged() {
                copies.add_target(database, Rank::default(), Duration::ZERO);
            }
        });
        self.update_record(context.output, |record| {
            // The tokens that precede this one are of its epoch or an earlier one, which have ended.
            let mut tokens = record.pending_histories.iter().map(|pending| pending.token);
            if let Some(index) = tokens.position(|token| token == record.config.history.token) {
                record.pending_histories.drain(..=index);
            }
            (record.history, record.state) = (Some(record.config.history), state);
        });
    }

    /// Records a loss of state. No earlier command of the operator covers it.
    pub fn record_loss(&mut self, output: &mut impl ReplicaOutput) {
        let record = &mut self.record;
        record.state = MemberState::Lost;
        record.pending_histories.iter_mut().for_each(|pending| pending.is_given_up = false);
        output.persist(&Change::Shard(self.id, record.clone()));
    }

    /// Records that a peer knows a later process of this node than its disk does.
    pub(super) fn record_rollback(&mut self, output: &mut impl ReplicaOutput) {
        match self.record.get_state() {
            MemberState::Lost | MemberState::Learning => {}
            _ if self.is_learner() => {
                self.update_record(output, |record| record.state = MemberState::Learning);
            }
            MemberState::Intact | MemberState::GivenUp => {
                count_branch("restart: rollback detected");
                self.record_loss(output);
            }
        }
    }
}
