//! Crash-consistent quorums.

use pagegate_protocol::{Generation, Head, Incarnations, JOINING_SLOT, SLOT_COUNT, ShardConfig};

use crate::instrumentation::{Bug, count_branch, has_bug};

/// What a quorum needs to know of a [`ShardConfig`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct QuorumRule {
    pub config_epoch: u32,
    /// Present only in a joint configuration. A learner is in no quorum.
    leaving_slot: Option<u8>,
}

impl QuorumRule {
    pub fn new(config: &ShardConfig) -> Self {
        let is_joint = config.is_joint() || has_bug(Bug::JointQuorumWithLearner);
        let leaving_slot = config.get_leaving_slot().filter(|_| is_joint).map(|slot| slot as u8);
        Self { config_epoch: config.epoch, leaving_slot }
    }

    /// Returns the slots of each minimal quorum. A quorum of two repeats its second slot.
    fn list_quorums(self) -> [[usize; 3]; 3] {
        match self.leaving_slot.map(usize::from).filter(|_| !has_bug(Bug::QuorumOfOldSetOnly)) {
            None => [[0, 1, 1], [0, 2, 2], [1, 2, 2]],
            Some(leaving) => {
                let (left, right) = ((leaving + 1) % 3, (leaving + 2) % 3);
                let leaving = if has_bug(Bug::QuorumOfNewSetOnly) { JOINING_SLOT } else { leaving };
                [
                    [left, right, right],
                    [left, leaving, JOINING_SLOT],
                    [right, leaving, JOINING_SLOT],
                ]
            }
        }
    }
}

/// Returns the lowest head of a quorum's logs, each given with its promise, if that head is durable:
/// all promises and last records are of one generation, so the votes equal its acknowledgements.
/// That a quorum holds a record is not enough, because a later generation may have started without it.
pub(crate) fn find_durable_head(logs: [(Generation, Head); 3]) -> Option<Head> {
    let lowest = logs.map(|(_, head)| head).into_iter().min_by_key(Head::get_rank)?;
    let is_current = |(promised, head): &(Generation, Head)| {
        head.generation == lowest.generation
            && (*promised == lowest.generation || has_bug(Bug::DecideTailUnderPromise))
    };
    logs.iter().all(is_current).then_some(lowest)
}

/// The latest reply of each node of a shard, in one configuration epoch. A quorum has two nodes of
/// each set of members.
///
/// Replies are no quorum if one of them knows a newer incarnation of another's sender. That sender
/// may have restarted after it replied, and lost what it replied about. A reply outside the quorum
/// has no effect on it: its node may be down, and the only one that knows that incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Votes<T> {
    rule: QuorumRule,
    slots: [Option<(T, Incarnations)>; SLOT_COUNT],
}

impl<T> Votes<T> {
    pub fn new(config: &ShardConfig) -> Self {
        Self::with_rule(QuorumRule::new(config))
    }

    pub(crate) fn with_rule(rule: QuorumRule) -> Self {
        Self { rule, slots: std::array::from_fn(|_| None) }
    }

    /// Records the reply of `slot`, unless it is of another configuration epoch or a later
    /// incarnation of that node has replied.
    pub fn insert(&mut self, slot: usize, value: T, incarnations: Incarnations) {
        self.merge(slot, value, incarnations, |old, new| *old = new);
    }

    /// As [`Self::insert`], but `combine` joins two replies of the same incarnation.
    pub fn merge(
        &mut self,
        slot: usize,
        value: T,
        mut incarnations: Incarnations,
        combine: impl FnOnce(&mut T, T),
    ) {
        if incarnations.config_epoch != self.rule.config_epoch {
            count_branch("quorum: vote of another epoch ignored");
            if !has_bug(Bug::CombineConfigEpochs) {
                return;
            }
            incarnations.config_epoch = self.rule.config_epoch;
        }
        match &mut self.slots[slot] {
            Some((_, known)) if known.slots[slot] > incarnations.slots[slot] => {}
            Some((old, known)) if known.slots[slot] == incarnations.slots[slot] => {
                combine(old, value);
                known.merge(incarnations);
            }
            entry => *entry = Some((value, incarnations)),
        }
    }

    /// Returns the reply of `slot`, unless another reply knows that its sender has restarted since.
    pub fn get_current(&self, slot: usize) -> Option<&T> {
        self.get_current_among(slot, 0..SLOT_COUNT)
    }

    /// As [`Self::get_current`], but compares only with the replies of `other_slots`.
    fn get_current_among(
        &self,
        slot: usize,
        other_slots: impl IntoIterator<Item = usize>,
    ) -> Option<&T> {
        let (value, own) = self.slots[slot].as_ref()?;
        let mut others = other_slots.into_iter().filter_map(|other| self.slots[other].as_ref());
        if others.any(|(_, other)| other.slots[slot] > own.slots[slot]) {
            count_branch("quorum: vote of an old incarnation excluded");
            return has_bug(Bug::IgnoreIncarnations).then_some(value);
        }
        Some(value)
    }

    /// Iterates over the minimal quorums, each as `(slot, reply)` pairs. A quorum of two repeats its
    /// second pair.
    pub fn iter_quorums(&self) -> impl Iterator<Item = [(usize, &T); 3]> {
        self.rule.list_quorums().into_iter().filter_map(move |quorum @ [first, second, third]| {
            let get_vote = |slot| Some((slot, self.get_current_among(slot, quorum)?));
            Some([get_vote(first)?, get_vote(second)?, get_vote(third)?])
        })
    }
}
