//! The heads that the logs had at the last pause; see [`points`](crate::points).
//!
//! A pause visits no log. Each saves its head when it is first borrowed for a change after that.

use std::ops::{Bound, RangeBounds};

use itertools::Itertools;
use pagegate_protocol::{DatabaseId, Head, Incarnations, ListPage, LogState, ShardConfig, ShardId};

use super::Databases;
use super::idle::get_bounds;
use crate::instrumentation::{Bug, has_bug};
use crate::points::{HeadRequest, HeadViews, PauseId, PauseReply, SavedLog};
use crate::replica::{Log, Replica};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SavedHead {
    /// The log has not changed since the pause after this one began.
    pause_number: u32,
    /// The head at that pause.
    head: Head,
}

impl SavedHead {
    /// Precedes each change of `log`. `pause_number` is that of the last pause.
    #[inline]
    pub fn save(&mut self, pause_number: u32, log: &Log) {
        if self.pause_number != pause_number {
            *self = Self { pause_number, head: log.get_head() };
        }
    }

    fn get_head(&self, pause_number: u32, log: &Log) -> Head {
        if self.pause_number == pause_number { self.head } else { log.get_head() }
    }
}

impl Databases {
    /// Like [`Self::range`], but it may omit the logs on disk that have not changed since the pause
    /// `since_number`. Their saved head is their head.
    fn iter_saved_heads(
        &self,
        ids: impl RangeBounds<DatabaseId>,
        since_number: u32,
    ) -> impl Iterator<Item = (DatabaseId, &Log, SavedHead)> {
        self.assert_complete();
        let bounds = get_bounds(&ids);
        let resident = self.partition_indexes.range(bounds).map(|(id, index)| {
            let entry = &self.partitions[*index].entries[id];
            (*id, &entry.database.log, entry.saved_head)
        });
        let idle =
            self.idle.iter_logs(bounds, since_number).filter(|(id, _)| !self.is_resident(id));
        let idle = idle.map(|(id, log)| {
            let saved = SavedHead { pause_number: self.pause_number, head: log.get_head() };
            (id, &self.idle.lend(id, log).log, saved)
        });
        resident.merge_by(idle, |left, right| left.0 < right.0)
    }

    /// Returns whether the log `id`, which is in memory, had its current head at the last pause.
    pub(super) fn has_saved_head(&self, id: DatabaseId) -> bool {
        let entry = &self.partitions[self.partition_indexes[&id]].entries[&id];
        let log = &entry.database.log;
        !self.has_saved_heads || entry.saved_head.get_head(self.pause_number, log) == log.get_head()
    }
}

impl Replica {
    /// Saves the heads of all logs. The caller sends no vote until it ends the pause.
    pub fn start_pause(&mut self) {
        let recovered = self.shards.keys().filter(|id| self.find_recovered_vote(**id).is_some());
        self.membership.paused_shards = recovered.copied().collect();
        self.databases.pause_number += 1;
        self.databases.has_saved_heads = true;
    }

    /// Lets the logs that have changed since the last pause leave memory.
    pub fn discard_saved_heads(&mut self) {
        self.databases.has_saved_heads = false;
    }

    /// Lets the node delete the logs of the shards that are `is_released`, once it has left them.
    pub fn release_paused_shards(&mut self, is_released: impl Fn(ShardId) -> bool) {
        self.membership.paused_shards.retain(|shard| !is_released(*shard));
    }

    pub fn get_pause_id(&self) -> PauseId {
        PauseId { process_nonce: self.start_token, number: self.databases.pause_number }
    }

    fn find_recovered_vote(&self, shard: ShardId) -> Option<Incarnations> {
        let shard = self.shards.get(&shard)?;
        shard.get_vote().filter(|_| shard.is_recovered() || has_bug(Bug::CountUnrecoveredMember))
    }

    pub fn build_pause_reply(&self) -> PauseReply {
        let shards =
            self.shards.keys().filter_map(|id| Some((*id, self.find_recovered_vote(*id)?)));
        PauseReply { id: self.get_pause_id(), shards: shards.collect() }
    }

    /// Returns the head of the log `id` at the last pause.
    pub fn find_saved_head(&self, id: DatabaseId) -> Option<Head> {
        let (_, log, saved) = self.databases.iter_saved_heads(id..=id, 0).next()?;
        Some(saved.get_head(self.databases.pause_number, log))
    }

    /// Lists the saved heads of the logs in `page` that may have changed since the pause
    /// `since_number`, and the last examined log if more follow. `config` is the shard's at `pause`.
    pub fn list_saved_heads(
        &self,
        (shard, config): (ShardId, &ShardConfig),
        (pause, since_number): (PauseId, u32),
        page: ListPage,
    ) -> Result<(Vec<SavedLog>, Option<DatabaseId>), &'static str> {
        if pause != self.get_pause_id() {
            return Err("it has restarted or paused again");
        } else if !self.databases.has_saved_heads {
            return Err("it has discarded the heads of the pause for lack of memory");
        }
        // The logs of an abandoned history are removed, and after the point those of a shard that it has left.
        let is_member = || {
            self.find_recovered_vote(shard).is_some()
                && self.map.get_config(shard).get_join_epoch(self.node)
                    == config.get_join_epoch(self.node)
        };
        let has_same_logs = (self.membership.paused_shards.contains(&shard) || is_member())
            && self.map.get_config(shard).history == config.history;
        if !has_same_logs {
            return Err("it no longer has the logs that it had at the pause");
        }
        let (first, last) = self.map.get_id_range(shard).into_inner();
        let start = match page {
            ListPage::First => Bound::Included(first),
            ListPage::After(id) => Bound::Excluded(id.clamp(first, last)),
        };
        let mut remaining =
            self.databases.iter_saved_heads((start, Bound::Included(last)), since_number);
        let (mut logs, mut last_id) = (Vec::new(), None);
        for (database, log, saved) in remaining.by_ref().take(self.page_length) {
            last_id = Some(database);
            if saved.pause_number >= since_number {
                let head = saved.get_head(pause.number, log);
                let is_durable =
                    head.position.index <= log.get_durable_index() && log.contains(head.position);
                logs.push(SavedLog { database, head, is_durable });
            }
        }
        Ok((logs, remaining.next().and(last_id)))
    }

    /// Returns the views that answer `request`, if the log contains exactly its head.
    pub fn build_head_views(&self, request: HeadRequest) -> Result<HeadViews, &'static str> {
        let HeadRequest { database, head: Head { position: mut head, .. }, since } = request;
        let log = self.get_log(database).ok_or("it lacks the database")?;
        let base = log.get_base().head.position;
        if has_bug(Bug::AcceptFoldedHead) && head.index < base.index {
            head = base;
        }
        if !log.contains(head) {
            return Err("its log does not contain the head");
        } else if since.index > head.index || since.index >= base.index && !log.contains(since) {
            return Err("its log contradicts the archive");
        } else if log.pages.is_damaged() || log.pages.is_unconfirmed {
            return Err("its pages are damaged or unconfirmed");
        }
        let build_view = |state: LogState| {
            let view = log.build_view(database, state.head.position.index);
            (state, view)
        };
        let durable_index = log.get_durable_index().clamp(since.index, head.index);
        let durable = build_view(log.compute_committed_state(durable_index));
        let undeclared = (durable_index < head.index && !has_bug(Bug::TakeDeclaredHead))
            .then(|| log.compute_committed_state(head.index))
            .filter(|state| state.head != durable.0.head);
        Ok(HeadViews { durable, undeclared: undeclared.map(build_view) })
    }
}
