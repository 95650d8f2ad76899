//! A copy of a database that leaves its owner running. It ends at a *durable head*: one that contains
//! every ticket resolved before the export began, and that every later log contains.
//!
//! The better log of a quorum has the first property but not the second: its tail may be on one
//! replica only. A head has the second if a host declared it durable, or if a quorum holds it and
//! has promised no later generation, because those replies are equal to acknowledgements.
//!
//! An open that was abandoned after its promises can leave no such head, and only another open
//! decides the tail. A node makes that open, at the reader's request, once the abandoned attempt's timeout has passed:
//! that attempt can no longer become an owner, and its promise has fenced every earlier one. Only a
//! rival that opens just then, with the abandoned counter or the next, can be stopped by it.

use std::time::Duration;

use pagegate_protocol::{Generation, Incarnations, LogState, Rank, Reply};

use crate::Votes;
use crate::client::{MAX_ATTEMPT_TIMEOUT, get_attempt_timeout};
use crate::instrumentation::{Bug, count_branch, has_bug};
use crate::quorum::find_durable_head;

/// A replica's reply to `Request::Query`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaState {
    pub log: LogState,
    pub promised: Generation,
    /// The index up to which a host declared the log durable.
    durable_index: u64,
}

impl ReplicaState {
    /// Returns the vote in a `Reply::State`.
    pub fn from_reply(reply: Reply) -> Option<(Self, Incarnations)> {
        let Reply::State { state, promised, durable_index, incarnations, .. } = reply else {
            return None;
        };
        Some((Self { log: *state, promised, durable_index }, incarnations))
    }

    /// Returns whether the head is known to be durable, whatever the replicas have promised since.
    pub fn is_declared_durable(&self) -> bool {
        self.durable_index == self.log.head.position.index
    }

    fn get_rank(&self) -> Rank {
        self.log.head.get_rank()
    }
}

/// Returns how long to observe an attempt with `timeout`. The margin is for unequal clock rates.
const fn add_clock_margin(timeout: Duration) -> Duration {
    timeout.saturating_add(Duration::from_millis(timeout.as_millis() as u64 / 16))
}

/// Returns the time after its promise from which the open with `generation` cannot become an owner.
pub fn get_abandonment_delay(generation: Generation) -> Duration {
    add_clock_margin(get_attempt_timeout(generation))
}

/// The longest time for which one abandoned attempt delays a [`HeadSearch`].
pub const MAX_ABANDONMENT_DELAY: Duration = add_clock_margin(MAX_ATTEMPT_TIMEOUT);

/// What the caller of a [`HeadSearch`] does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SearchStep {
    /// Copies the log up to the head of `state`, which is durable, from the replica in `slot`.
    Copy { slot: usize, state: Box<LogState> },
    /// Discards the replies so far, and queries with a new token.
    Restart,
    /// Opens the database with `OpenMode::Recover`, closes it, and then does the same as `Restart`.
    Recover { abandoned: Generation },
}

/// A promise above the generation of every log of a quorum.
#[derive(Clone, Copy, Debug)]
struct UnfinishedOpen {
    generation: Generation,
    /// The best rank of that quorum. It rises while an owner that has missed the promise commits.
    rank: Rank,
    /// The time after which the attempt cannot complete.
    expiry: Duration,
}

/// Finds a durable head in the replies to queries that were sent after its creation.
#[derive(Clone, Debug, Default)]
pub struct HeadSearch {
    /// A rank that no earlier ticket exceeds: the lowest of the best ranks of all quorums so far.
    required_rank: Option<Rank>,
    unfinished_open: Option<UnfinishedOpen>,
}

impl HeadSearch {
    /// Returns whether a quorum has replied.
    pub fn has_quorum(&self) -> bool {
        self.required_rank.is_some()
    }

    /// Returns whether a replica has promised a generation that has not started.
    pub fn is_waiting_for_open(&self) -> bool {
        self.unfinished_open.is_some()
    }

    /// Examines `votes`, the replies to queries that were sent at `query_time` or later. With
    /// `None`, the caller waits for further replies, and repeats the queries.
    pub fn advance(
        &mut self,
        votes: &Votes<ReplicaState>,
        query_time: Duration,
        now: Duration,
    ) -> Option<SearchStep> {
        if let Some((slot, state)) = self.find_head(votes) {
            return Some(SearchStep::Copy { slot, state: Box::new(state.clone()) });
        }
        let generation = votes.iter_quorums().flatten().map(|(_, state)| state.promised).max()?;
        // The start record may be on one replica, from which the others cannot copy.
        let ranks = votes.iter_quorums().filter_map(|it| it.iter().map(|it| it.1.get_rank()).max());
        let rank = ranks.filter(|rank| rank.0 < generation).max()?;
        // Lower values are no progress: the replica with the highest ones may not have replied yet.
        self.unfinished_open.take_if(|open| generation > open.generation || rank > open.rank);
        let expiry = now + get_abandonment_delay(generation);
        let open = *self.unfinished_open.get_or_insert(UnfinishedOpen { generation, rank, expiry });
        if query_time >= open.expiry || has_bug(Bug::RecoverBeforeAttemptTimeout) {
            count_branch("export: abandoned open recovered");
            self.unfinished_open = None;
            return Some(SearchStep::Recover { abandoned: open.generation });
        }
        (now >= open.expiry).then_some(SearchStep::Restart)
    }

    /// Returns the state at a durable head and the slot of a replica that holds it.
    fn find_head<'a>(&mut self, votes: &'a Votes<ReplicaState>) -> Option<(usize, &'a LogState)> {
        let mut candidates = Vec::new();
        for mut quorum in votes.iter_quorums() {
            quorum.sort_by_key(|(_, state)| state.get_rank());
            let [lowest, _, highest] = quorum;
            self.required_rank = self.required_rank.into_iter().chain([highest.1.get_rank()]).min();
            if find_durable_head(quorum.map(|(_, it)| (it.promised, it.log.head))).is_some() {
                candidates.push(lowest);
            }
            candidates.extend(quorum.into_iter().filter(|(_, state)| {
                state.is_declared_durable() || has_bug(Bug::ExportUnconfirmedTail)
            }));
        }
        let required_rank = self.required_rank?;
        candidates.retain(|(_, state)| state.get_rank() >= required_rank);
        if candidates.is_empty() {
            count_branch("export: no durable head yet");
        }
        candidates.first().map(|(slot, state)| (*slot, &state.log))
    }
}
