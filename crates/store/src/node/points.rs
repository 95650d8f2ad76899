//! A node's part in the history: the pause, the pins of a point's heads, and erasure.

use std::time::Duration;

use pagegate_engine::{PinnedLog, Pins, is_space_scarce};
use pagegate_protocol::{RecordKind, Reply, Request, ShardId};
use pagegate_replication::instrumentation::{Bug, has_bug};
use pagegate_replication::points::{HeadRequest, PauseId, PauseReply};

use super::Node;

impl Node {
    /// Saves the heads, and starts no group commit for `timeout` or until [`Self::resume`]. The group
    /// that is being written has no vote beyond those heads. Also returns the previous pause's pins.
    pub fn pause(&mut self, timeout: Duration, now: Duration) -> (PauseReply, Pins) {
        self.replica.start_pause();
        self.pause_end = now + timeout;
        (self.replica.build_pause_reply(), self.engine.checkpointer.pins.start_pause(now))
    }

    /// Ends `pause`. Returns whether it has lasted until now.
    pub fn resume(&mut self, pause: PauseId, now: Duration) -> bool {
        pause == self.replica.get_pause_id()
            && (now < std::mem::take(&mut self.pause_end) || has_bug(Bug::CountTimedOutMember))
    }

    pub(crate) fn is_paused(&self, now: Duration) -> bool {
        now < self.pause_end && !has_bug(Bug::VoteDuringPause)
    }

    /// Returns whether [`Self::take_pin`] can answer `request` later, whatever is folded meanwhile.
    pub fn reserve_head(&mut self, request: HeadRequest) -> bool {
        self.engine.reserve_head(request, &self.replica)
    }

    pub fn take_pin(&mut self, request: HeadRequest) -> Result<PinnedLog, &'static str> {
        self.engine.take_pin(request, &self.replica)
    }

    pub(super) fn pin_copied_logs(&mut self, reply: &Reply) {
        if let Reply::Copies { pieces, .. } = reply {
            pieces
                .iter()
                .for_each(|it| self.engine.pin_before_replacement(it.database, &self.replica));
        }
    }

    /// The start record of an open that has adopted another log replaces the last records of this one.
    pub(super) fn pin_truncated_log(&mut self, request: &Request) {
        if let Request::Append { database, record, .. } = request
            && matches!(record.kind, RecordKind::Start { .. })
            && self
                .replica
                .get_log(*database)
                .is_some_and(|it| it.get_head().position != record.previous)
        {
            self.engine.pin_before_replacement(*database, &self.replica);
        }
    }

    /// See [`Pins::release_shard`].
    pub fn release_pins(&mut self, shard: ShardId, ends_reservations: bool) -> Pins {
        if ends_reservations {
            self.replica.release_paused_shards(|paused| paused == shard);
        }
        self.engine.checkpointer.pins.release_shard(&self.replica, shard, ends_reservations)
    }

    pub(crate) fn is_erasure_due(&self, last_start: Option<Duration>, now: Duration) -> bool {
        self.options.is_erasure_due(last_start, now)
    }

    /// Returns for how long superseded bytes may have been on the disk beyond the bound: two erasure
    /// intervals, and a third of one for the pass. That is seven days by default.
    pub fn compute_erasure_overrun(&self, now: Duration) -> Duration {
        let bound = self.options.erasure_interval.saturating_mul(7) / 3;
        now.saturating_sub(self.engine.get_erased_time()).saturating_sub(bound)
    }

    /// The driver calls it about once a second.
    pub fn expire_pins(&mut self, now: Duration) -> Pins {
        let pins = &self.engine.checkpointer.pins;
        if self.replica.is_memory_scarce() && !pins.needs_saved_heads(self.is_memory_full(), now) {
            self.replica.discard_saved_heads();
        }
        let is_scarce = is_space_scarce(&self.outbox, &self.options);
        if self.engine.checkpointer.pins.has_ended(is_scarce, now) {
            self.replica.release_paused_shards(|_| true);
        }
        self.engine.checkpointer.pins.expire_pins(is_scarce, now)
    }
}
