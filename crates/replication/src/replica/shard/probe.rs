//! The first step of a start: which members have lost state, and which incarnation this one takes.
//!
//! While two members have lost state, none of them announces an incarnation. Once a peer knew it,
//! that member's own disk would look like an old one when it returns, as after a missing mount.

use std::collections::BTreeMap;

use pagegate_protocol::{Incarnations, MemberState, NodeId, ProcessNonces};

use super::{Context, Phase, Shard};
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::replica::ReplicaOutput;

/// The part of a `Reply::Probed` that a start uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::replica) struct ProbeAnswer {
    pub state: MemberState,
    pub incarnations: Incarnations,
    pub nonces: ProcessNonces,
}

impl Shard {
    /// Handles the answer of `node`, which is of the current epoch.
    pub fn handle_probe_answer(
        &mut self,
        node: NodeId,
        answer: ProbeAnswer,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        // An incarnation is fsynced here before a peer learns it.
        let is_rolled_back =
            answer.incarnations.slots[self.get_own_slot()] > self.get_own_incarnation();
        let Phase::Probing(answers) = &mut self.phase else { return };
        // If the answer is outdated, the announcement is refused and the start repeats.
        answers.entry(node).or_insert(answer);
        if is_rolled_back {
            self.record_rollback(context.output);
        }
        self.finish_probe(context);
    }

    /// Ends the round once enough peers have answered: with an announcement, or else with the wait
    /// for the next round.
    pub(super) fn finish_probe(&mut self, context: &mut Context<'_, impl ReplicaOutput>) {
        let has_enough_peers = self.has_enough_peers();
        let (Phase::Probing(answers), true) = (&mut self.phase, has_enough_peers) else { return };
        let answers = std::mem::take(answers);
        if self.is_number_of_other_disk(&answers) && !has_bug(Bug::CompareOnlyNumbers) {
            self.record_rollback(context.output);
        }
        self.lost_members = self.list_lost_members(|node| Some(answers.get(&node)?.state));
        if (!self.lost_members.is_empty() || self.expects_second_loss(&answers))
            && !has_bug(Bug::AnnounceDuringDoubleLoss)
        {
            return count_branch("restart: two members lost state");
        }
        if self.is_learner() && self.record.state == MemberState::Lost {
            // Its logs may be those of an earlier membership, if damage has dropped their removal.
            self.enter_history(MemberState::Learning, false, context);
        } else if !self.record.is_in_current_history() {
            self.enter_history(MemberState::Lost, false, context);
        }
        let has_lost_state = self.record.state.has_lost_state();
        if has_lost_state {
            count_branch("restart: withheld incarnation announced");
        }
        let (own_slot, own) = (self.get_own_slot(), self.get_own_incarnation());
        let known = answers.values().map(|it| it.incarnations.slots[own_slot]).fold(0, u32::max);
        // A number that no peer has learned is used again rather than exceeded, on any disk. So no
        // announcement in flight is above the number of a later process.
        let step = 1 + u32::from(has_lost_state && has_bug(Bug::SkipIncarnationAfterLoss));
        let number =
            if has_bug(Bug::ReuseIncarnation) { known.max(1) } else { known.saturating_add(step) };
        let reports: Vec<_> = answers
            .iter()
            .map(|(node, it)| (self.get_slot(*node), it.incarnations, it.nonces))
            .collect();
        self.update_record(context.output, |record| {
            record.merge_incarnations(own_slot, &reports);
            record.take_incarnation(own_slot, own.max(number), context.process_nonce);
        });
        self.phase = Phase::Announcing;
        self.poll_peers(None, context);
    }

    /// Returns whether the peers know this disk's number only from processes on other disks. This
    /// one then stored the number without announcing it, and another disk has taken its place since.
    fn is_number_of_other_disk(&self, answers: &BTreeMap<NodeId, ProbeAnswer>) -> bool {
        let (slot, own) = (self.get_own_slot(), self.get_own_incarnation());
        let equal = answers.values().filter(|answer| answer.incarnations.slots[slot] == own);
        let mut nonces = equal.map(|it| it.nonces[slot]).filter(|nonce| *nonce != 0).peekable();
        nonces.peek().is_some() && nonces.all(|nonce| !self.record.has_own_process(slot, nonce))
    }

    /// Returns whether this node has lost state, and a peer will find from the same `answers` that
    /// it has too.
    fn expects_second_loss(&self, answers: &BTreeMap<NodeId, ProbeAnswer>) -> bool {
        let is_rolled_back = |node: &NodeId, set: &[NodeId]| {
            let slot = self.get_slot(*node);
            let get_known =
                |it: &NodeId| answers.get(it).map_or(0, |it| it.incarnations.slots[slot]);
            let known =
                set.iter().map(get_known).fold(self.record.incarnations.slots[slot], u32::max);
            answers.contains_key(node) && known > get_known(node)
        };
        self.record.get_state().has_lost_state()
            && !self.is_learner()
            && self.iter_own_sets().any(|set| set.iter().any(|node| is_rolled_back(node, &set)))
    }

    /// Stops voting and begins the start again, because a peer holds the incarnation `known` of
    /// another process of this node. That process may have voted, so a higher `known` is evidence of
    /// lost state, as after a rollback.
    pub(super) fn repeat_start(
        &mut self,
        known: u32,
        context: &mut Context<'_, impl ReplicaOutput>,
    ) {
        count_branch("restart: repeated after another process's announcement");
        if known > self.get_own_incarnation() {
            self.record_rollback(context.output);
        }
        let slot = self.get_own_slot();
        self.update_record(context.output, |record| {
            record.take_incarnation(slot, known.saturating_add(1), context.process_nonce);
        });
        self.reset_merge();
        (self.phase, self.next_poll) = (Phase::Probing(BTreeMap::new()), Default::default());
        self.poll_peers(None, context);
    }
}
