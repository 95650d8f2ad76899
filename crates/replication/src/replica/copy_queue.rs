//! The logs whose copies wait for credit, in groups that can each go to one source.
//!
//! The groups of one priority take turns, so no shard waits for the source of another. Within a
//! group the order is that of arrival: for hosts the busiest database first, and otherwise that of the
//! identifiers, in which the source's segments hold them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use pagegate_protocol::{DatabaseId, NodeId, ShardId};

/// From the first to be served. A copy that has begun precedes new ones, so few are incomplete at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Priority {
    AwaitedAndBegun,
    /// A host writes to the log, so a quorum may wait for it.
    Awaited,
    Begun,
    Background,
}

impl Priority {
    pub const ALL: [Self; 4] =
        [Self::AwaitedAndBegun, Self::Awaited, Self::Begun, Self::Background];

    pub fn is_awaited(self) -> bool {
        self <= Self::Awaited
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Group {
    pub priority: Priority,
    pub shard: ShardId,
    /// Whether these are full copies for a joining, empty or damaged replica.
    pub is_repair: bool,
    /// The peer that is known to have the logs, unless any will do.
    pub source: Option<NodeId>,
    /// Whether a request has brought nothing, so that `source` is asked even if it is slow.
    pub has_failed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Level {
    /// A log that has left its group stays listed until its turn.
    groups: BTreeMap<Group, VecDeque<DatabaseId>>,
    /// The group that was served last, while there are others.
    cursor: Option<Group>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct CopyQueue([Level; Priority::ALL.len()]);

impl CopyQueue {
    pub fn push(&mut self, group: Group, id: DatabaseId) {
        self.0[group.priority as usize].groups.entry(group).or_default().push_back(id);
    }

    /// As [`Self::push`], for a log that has had its turn and was not answered.
    pub fn push_front(&mut self, group: Group, id: DatabaseId) {
        self.0[group.priority as usize].groups.entry(group).or_default().push_front(id);
    }

    pub fn count_groups(&self, priority: Priority) -> usize {
        self.0[priority as usize].groups.len()
    }

    /// Returns the group of `priority` that follows `previous`, or the one whose turn is next.
    pub fn find_next_group(&self, priority: Priority, previous: Option<Group>) -> Option<Group> {
        let Level { groups, cursor } = &self.0[priority as usize];
        let start = previous.or(*cursor).map_or(Bound::Unbounded, Bound::Excluded);
        groups.range((start, Bound::Unbounded)).chain(groups).next().map(|(group, _)| *group)
    }

    pub fn pop(&mut self, group: Group) -> Option<DatabaseId> {
        let Level { groups, cursor } = &mut self.0[group.priority as usize];
        let ids = groups.get_mut(&group)?;
        let id = ids.pop_front();
        if ids.is_empty() {
            groups.remove(&group);
        }
        *cursor = (!groups.is_empty()).then_some(group);
        id
    }
}
