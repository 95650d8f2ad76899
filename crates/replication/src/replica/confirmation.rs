//! Confirms pages that come from format 1, whose checksums cannot reveal a misdirected block.
//!
//! Until then the replica serves them to nobody. It sends its peers a position of its log, and
//! each answers with a digest of its page checksums at that position. The pages are
//! - confirmed if any peer has the same digest, or if no peer has a copy to compare with;
//! - wrong if a peer whose own pages are confirmed has another digest. Two that agree thus repair
//!   the third.
//!
//! Two that differ while the third has no copy stay unconfirmed, and are reported.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{
    CopyRequest, DatabaseId, DigestAnswer, NodeId, Position, Reply, Request, ShardId,
};

use super::copy_plans::CopyStart;
use super::{ConnectionId, PageView, ReadKind, ReadTask, Replica, ReplicaOutput};

/// The comparisons in progress at once, and the databases that one call considers.
const MAX_COMPARISON_COUNT: usize = 64;
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// It doubles with each comparison that decides nothing, up to `MAX_FAILURE_COUNT` times.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The undecided comparisons after which a database is reported as having no intact copy.
const MAX_FAILURE_COUNT: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Comparison {
    database: DatabaseId,
    position: Position,
    /// The digest of this replica's pages, once the store has computed it.
    digest: Option<u64>,
    deadline: Duration,
    /// The peers that have answered, each with whether it lacks a copy to compare with.
    answers: BTreeMap<NodeId, bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Confirmations {
    /// Each unconfirmed database is either waiting or being compared. With its failure count.
    unconfirmed: BTreeMap<DatabaseId, u32>,
    waiting: BTreeSet<(Duration, DatabaseId)>,
    by_token: BTreeMap<u64, Comparison>,
    verdicts: Vec<(DatabaseId, PageVerdict)>,
}

/// The result of a comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PageVerdict {
    Confirmed,
    /// This peer's confirmed pages are different. The store reports that as a mismatch.
    Contradicted(NodeId),
}

impl Confirmations {
    pub fn add_database(&mut self, id: DatabaseId) {
        if self.unconfirmed.insert(id, 0).is_none() {
            self.waiting.insert((Duration::ZERO, id));
        }
    }

    fn retry_later(&mut self, token: u64, now: Duration) {
        let id = self.by_token.remove(&token).expect("the comparison is in progress").database;
        let failure_count = self.unconfirmed.get_mut(&id).expect("it is being compared");
        *failure_count = MAX_FAILURE_COUNT.min(*failure_count + 1);
        self.waiting.insert((now + RETRY_DELAY * (1 << *failure_count), id));
    }
}

impl Replica {
    /// Starts the next comparison that is due. The store computes the digest of the returned view,
    /// and passes it to [`Self::handle_own_digest`] with the returned token.
    pub fn start_comparison(&mut self, now: Duration) -> Option<(u64, PageView)> {
        let state = &mut self.confirmations;
        for _ in state.by_token.len()..MAX_COMPARISON_COUNT {
            state.waiting.first().filter(|(due_time, _)| now >= *due_time)?;
            let (_, id) = state.waiting.pop_first()?;
            let log = self.databases.get(&id).map(|database| &database.log);
            let Some(log) = log.filter(|log| log.pages.is_unconfirmed) else {
                state.unconfirmed.remove(&id);
                continue;
            };
            let shard = self.shards.get(&self.map.get_shard(id));
            if shard.is_none_or(|shard| shard.get_vote().is_none()) || log.pages.is_damaged() {
                state.waiting.insert((now + RETRY_DELAY, id));
                continue;
            }
            self.last_token += 1;
            let (position, answers) = (log.get_head().position, BTreeMap::new());
            let deadline = Duration::MAX;
            let comparison = Comparison { database: id, position, digest: None, deadline, answers };
            state.by_token.insert(self.last_token, comparison);
            return Some((self.last_token, log.build_view(id, position.index)));
        }
        None
    }

    /// Continues the comparison `token`. `digest` is `None` if the store could not compute it.
    pub fn handle_own_digest(
        &mut self,
        token: u64,
        digest: Option<u64>,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let comparison = self.confirmations.by_token.get_mut(&token).expect("it has no deadline");
        let (database, position) = (comparison.database, comparison.position);
        let shard = self.shards.get(&self.map.get_shard(database)).filter(|_| digest.is_some());
        let Some(shard) = shard else { return self.confirmations.retry_later(token, now) };
        (comparison.digest, comparison.deadline) = (digest, now + REPLY_TIMEOUT);
        for peer in shard.iter_peers() {
            if self.last_heard.contains_key(&peer) {
                output.send_request(peer, &Request::GetPageDigest { database, token, position });
            } else {
                // An operator who lets the shard start without a member gives up its copy too.
                comparison.answers.insert(peer, shard.is_declared_intact);
            }
        }
    }

    /// Answers a peer's comparison. That is no vote, so restarting members serve each other.
    pub(super) fn serve_page_digest(
        &self,
        connection: ConnectionId,
        id: DatabaseId,
        (token, position): (u64, Position),
        output: &mut impl ReplicaOutput,
    ) {
        let answer = match self.get_log(id) {
            None => DigestAnswer::OtherLog(CopyRequest::new_full(id)),
            Some(log) if log.pages.is_damaged() => DigestAnswer::Damaged,
            Some(log) if log.contains(position) => {
                let kind = ReadKind::Digest { is_confirmed: !log.pages.is_unconfirmed };
                let view = log.build_view(id, position.index);
                return output.start_read(ReadTask { connection, token, view, kind });
            }
            Some(log) => DigestAnswer::OtherLog(log.build_copy_request(id)),
        };
        output.send_reply(connection, &Reply::PageDigest { token, answer });
    }

    pub(super) fn handle_page_digest(
        &mut self,
        peer: NodeId,
        token: u64,
        answer: DigestAnswer,
        now: Duration,
    ) {
        let state = &mut self.confirmations;
        let Some(comparison) = state.by_token.get_mut(&token) else { return };
        let (id, Some(own_digest)) = (comparison.database, comparison.digest) else { return };
        let database = self.databases.get_mut(&id).filter(|known| known.log.pages.is_unconfirmed);
        let (Some(database), Some(shard)) = (database, self.shards.get(&self.map.get_shard(id)))
        else {
            return state.retry_later(token, now);
        };
        let (verdict, has_no_copy) = match answer {
            DigestAnswer::Digest { digest, .. } if digest == own_digest => {
                (Some(PageVerdict::Confirmed), false)
            }
            DigestAnswer::Digest { is_confirmed, .. } => {
                (is_confirmed.then_some(PageVerdict::Contradicted(peer)), false)
            }
            DigestAnswer::Damaged => (None, true),
            // A peer that records alone bring up to date can be compared with later.
            DigestAnswer::OtherLog(request) => (
                None,
                matches!(database.log.find_copy_start(&request), Some(CopyStart::Snapshot(..))),
            ),
        };
        comparison.answers.insert(peer, has_no_copy);
        let answers = shard.iter_peers().map(|peer| comparison.answers.get(&peer));
        let is_only_copy = answers.clone().all(|has_no_copy| has_no_copy == Some(&true));
        match verdict.or(is_only_copy.then_some(PageVerdict::Confirmed)) {
            Some(PageVerdict::Confirmed) => {
                database.log.pages.is_unconfirmed = false;
                state.by_token.remove(&token);
                state.unconfirmed.remove(&id);
                state.verdicts.push((id, PageVerdict::Confirmed));
            }
            Some(verdict) => {
                state.verdicts.push((id, verdict));
                state.retry_later(token, now);
            }
            None if answers.flatten().count() == shard.iter_peers().count() => {
                state.retry_later(token, now)
            }
            None => {}
        }
    }

    /// Returns the results of comparisons since the last call.
    pub fn take_page_verdicts(&mut self) -> Vec<(DatabaseId, PageVerdict)> {
        std::mem::take(&mut self.confirmations.verdicts)
    }

    pub(super) fn tick_confirmations(&mut self, now: Duration) {
        let state = &mut self.confirmations;
        let expired = state.by_token.iter().filter(|(_, comparison)| now >= comparison.deadline);
        for token in expired.map(|(token, _)| *token).collect::<Vec<_>>() {
            state.retry_later(token, now);
        }
    }

    /// Iterates over the undecided comparisons of each unconfirmed database of `shard`.
    fn iter_failure_counts(&self, shard: ShardId) -> impl Iterator<Item = u32> + Clone {
        let listed = self.confirmations.unconfirmed.range(self.map.get_id_range(shard));
        let is_unconfirmed = |id| self.get_log(id).is_some_and(|log| log.pages.is_unconfirmed);
        listed.filter(move |(id, _)| is_unconfirmed(**id)).map(|(_, count)| *count)
    }

    pub(super) fn has_undecided_pages(&self, shard: ShardId) -> bool {
        self.iter_failure_counts(shard).any(|count| count > 0)
    }

    /// Returns what the unconfirmed databases of `shard` mean for it, if it has any.
    pub(super) fn find_confirmation_condition(&self, shard: ShardId) -> Option<ShardCondition> {
        let failure_counts = self.iter_failure_counts(shard);
        let undecided = failure_counts.clone().filter(|count| *count == MAX_FAILURE_COUNT);
        match (undecided.count(), failure_counts.count()) {
            (_, 0) => None,
            (0, unconfirmed_count) => Some(ShardCondition::CatchingUp(unconfirmed_count as u32)),
            (undecided_count, _) => Some(ShardCondition::NoIntactCopy(undecided_count as u32)),
        }
    }
}
