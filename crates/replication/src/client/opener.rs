//! Opens a database: collects two promises, adopts the log of higher rank and builds the start
//! record. The open is complete once the flusher has made that record durable.

use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::{
    Changes, FetchedPage, Generation, Incarnations, LeaseMode, LogState, NodeId, Record,
    RecordKind, Request, SessionId, StartFormat,
};

use super::open_read::OpenRead;
use super::read_scheduler::{ReadId, ReadScheduler};
use super::route::Route;
use super::window::{SendTimes, Window};
use super::{ClientOutput, Event, OpenError, OpenMode, OpenRequest, Opened, ReadPriority};
use crate::Votes;
use crate::instrumentation::{Bug, count_branch, has_bug};

/// The token of the read of hot pages. The tokens of other reads are the caller's.
pub(super) const HOT_PAGES_TOKEN: u64 = u64::MAX;

const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(24);
/// The first attempt with `MAX_ATTEMPT_TIMEOUT`.
const LONGEST_ATTEMPT: u64 = 3;
/// The time that a start record may take, as a multiple of the time that its promises took.
const START_TIME_FACTOR: u32 = 4;
/// The attempts that follow a rejection at once. Later ones back off, to let a rival finish.
const IMMEDIATE_ATTEMPT_COUNT: u64 = 3;
const MAX_BACKOFF_FACTOR: u64 = 12;
/// What a backoff takes beyond its jitter, for the next tick and a round trip.
const BACKOFF_MARGIN_MS: u64 = 100;
/// How long an attempt waits for a quorum without the node whose log could not be copied.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// Later opens need counters above the hint, so half of the range is reserved for them.
const MAX_COUNTER_HINT: u64 = u64::MAX / 2;

/// Returns how long the attempt with `generation` may take to make its start record durable. It
/// never becomes an owner later, so an export can tell that it is abandoned.
///
/// The only replica with the adopted log may have died, and a new attempt adopts another. The
/// timeout doubles with each attempt, or an overloaded store would never answer in time.
pub(crate) fn get_attempt_timeout(generation: Generation) -> Duration {
    let factor = 2_u32.saturating_pow(SessionId::get_attempt(generation.nonce) as u32);
    (FIRST_ATTEMPT_TIMEOUT * factor).min(MAX_ATTEMPT_TIMEOUT)
}

/// A replica's `Reply::Promise`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PromiseVote {
    pub is_promised: bool,
    pub ends_with_chunk: bool,
    pub loss_marker: u32,
    pub state: LogState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Preparing {
        votes: Box<Votes<PromiseVote>>,
        send_times: SendTimes,
        /// The end of this attempt's backoff.
        first_send: Duration,
    },
    Starting {
        result: Result<Box<Opened>, OpenError>,
        /// The node whose log was adopted, if the rest of its quorum must copy that log.
        source: Option<NodeId>,
        /// `None` once it has been answered or given up.
        read: Option<OpenRead>,
        is_durable: bool,
    },
}

/// What the session does after an input to the opener.
pub(super) enum OpenStep {
    Wait,
    /// Replaces the flusher with one that sends this start record.
    Start(Record),
    /// Discards the flusher, as a new attempt has begun.
    Restart,
    Finish(Event),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Opener {
    route: Route,
    request: OpenRequest,
    generation: Generation,
    attempt: u64,
    only_if_exists: bool,
    /// The first attempt that sent a record which deletes the database.
    first_delete: Option<Generation>,
    /// Whether an attempt has sent a record which creates the database.
    may_have_created: bool,
    phase: Phase,
    /// A node that its peers may be unable to copy from, and the time until which this attempt
    /// does not adopt a log that only it holds.
    avoided: Option<(NodeId, Duration)>,
    attempt_deadline: Duration,
    /// When this attempt began, if it has skipped the shorter timeouts because the nodes were slow.
    extended_since: Option<Duration>,
    deadline: Duration,
    /// The latest failure, for the error message.
    last_problem: Option<String>,
}

impl Opener {
    /// Creates the opener. [`Self::tick`] sends its first requests.
    pub fn new(
        session: SessionId,
        route: Route,
        request: OpenRequest,
        now: Duration,
        timeout: Duration,
    ) -> Self {
        let (epoch, counter) = match request.mode {
            OpenMode::Recover { abandoned } => {
                (abandoned.epoch, abandoned.counter.saturating_add(1))
            }
            _ => (request.epoch.unwrap_or(0), request.counter_hint.clamp(1, MAX_COUNTER_HINT)),
        };
        let generation = Generation { epoch, counter, nonce: session.to_nonce(0) };
        Self {
            route,
            generation,
            attempt: 0,
            only_if_exists: matches!(request.mode, OpenMode::Existing | OpenMode::Delete)
                && !request.is_unconditional,
            first_delete: None,
            may_have_created: false,
            avoided: None,
            phase: Phase::Preparing {
                votes: Box::new(route.create_votes()),
                send_times: SendTimes::default(),
                first_send: Duration::ZERO,
            },
            attempt_deadline: now + get_attempt_timeout(generation),
            extended_since: None,
            deadline: now.saturating_add(timeout),
            last_problem: None,
            request,
        }
    }

    pub fn get_generation(&self) -> Generation {
        self.generation
    }

    /// Sends `Prepare` to each replica whose promise is missing. With `window`, the request may be a
    /// repetition, and goes only to the replicas that have answered or lost the previous one.
    fn send_prepare(
        &mut self,
        window: Option<&mut Window>,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let Phase::Preparing { votes, send_times, .. } = &mut self.phase else { return };
        let restore_number = self.request.restore_number;
        let request = Request::Prepare {
            database: self.route.database,
            config_epoch: self.route.get_config_epoch(),
            generation: self.generation,
            only_if_exists: self.only_if_exists,
            lease: match self.request.mode {
                _ if restore_number > 0 => LeaseMode::Restore(restore_number),
                OpenMode::Replace => LeaseMode::Take,
                OpenMode::Delete => LeaseMode::Ignore,
                _ => LeaseMode::Wait,
            },
        };
        // Once an avoidance has ended, any repeated promise completes the quorum with its node.
        let is_repeated = self.avoided.is_some_and(|(_, end)| now >= end);
        let is_missing =
            |slot| is_repeated || votes.get_current(slot).is_none_or(|vote| !vote.is_promised);
        let is_due = match window {
            Some(window) => send_times.find_due_slots(&self.route, is_missing, window, now),
            None => std::array::from_fn(is_missing),
        };
        send_times.send_request((&self.route, &request), |slot| is_due[slot], now, output);
    }

    /// Continues with the nodes of a later configuration epoch. An adopted log stays adopted,
    /// because a joining node copies the promises.
    pub fn change_route(&mut self, route: Route, now: Duration, output: &mut impl ClientOutput) {
        self.route = route;
        match &mut self.phase {
            Phase::Preparing { votes, .. } => {
                **votes = route.create_votes();
                self.send_prepare(None, now, output);
            }
            Phase::Starting { read, .. } => {
                read.take_if(|read| {
                    !route.get_nodes().contains(&read.get_node()) && !read.is_for_copy()
                });
            }
        }
    }

    pub fn handle_promise(
        &mut self,
        slot: usize,
        vote: PromiseVote,
        incarnations: Incarnations,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> OpenStep {
        let Phase::Preparing { votes, .. } = &mut self.phase else { return OpenStep::Wait };
        votes.merge(slot, vote, incarnations, |old, new| {
            if !old.is_promised {
                *old = new;
            }
        });
        let mut has_disagreement = false;
        let (mut adopted, mut loss_marker, mut source) = (None, 0, None);
        for quorum in votes.iter_quorums() {
            let [(_, first), ..] = quorum;
            let is_missing = |(_, vote): &(usize, &PromiseVote)| {
                !vote.is_promised
                    && vote.state.head.generation == first.state.head.generation
                    && !(vote.ends_with_chunk && self.request.mode == OpenMode::Delete)
            };
            if quorum.iter().all(|(_, vote)| vote.is_promised) {
                let best = quorum.into_iter().max_by_key(|(voter, vote)| {
                    let (generation, index) = vote.state.head.get_rank();
                    let generation = (!has_bug(Bug::AdoptLongestLog)).then_some(generation);
                    // Of equal logs, the one that answered first is likely the least loaded.
                    (generation, index, *voter != slot)
                });
                let needs_copy = quorum.iter().any(|(_, vote)| vote.state.head != first.state.head);
                let holder =
                    best.filter(|_| needs_copy).map(|(slot, _)| self.route.get_nodes()[slot]);
                if let (OpenMode::Recover { .. }, Some(node)) = (self.request.mode, holder) {
                    // This mode has no second attempt.
                    self.avoided.get_or_insert((node, now + AVOIDANCE_DURATION));
                }
                if self.avoided.is_some_and(|(node, end)| holder == Some(node) && now < end)
                    && !has_bug(Bug::RetryOpenWithSameSource)
                {
                    count_branch("open: log of an avoided node skipped");
                    continue;
                }
                loss_marker = quorum.iter().fold(0, |max, (_, vote)| vote.loss_marker.max(max));
                (adopted, source) = (best, holder);
            } else if quorum.iter().all(is_missing) && self.only_if_exists {
                return OpenStep::Finish(Event::OpenFailed(OpenError::NotFound));
            } else {
                has_disagreement = true;
            }
        }
        if let Some((slot, vote)) = adopted {
            let vote = PromiseVote { loss_marker, ..vote.clone() };
            if let Some(start) = self.extended_since {
                // If the nodes were only paused, a log that cannot be copied is left as early as ever.
                let timeout = FIRST_ATTEMPT_TIMEOUT.max(START_TIME_FACTOR * (now - start));
                self.attempt_deadline = self.attempt_deadline.min(now + timeout);
            }
            return self.adopt_log(slot, source, vote);
        }
        if has_disagreement && std::mem::take(&mut self.only_if_exists) {
            count_branch("open: replicas disagree on existence");
            self.send_prepare(None, now, output);
        }
        OpenStep::Wait
    }

    /// Builds the start record on `state`, which the replica in `slot` holds. An open that fails
    /// on that state still makes it durable first, so that its answer stays true.
    fn adopt_log(
        &mut self,
        slot: usize,
        source: Option<NodeId>,
        PromiseVote { mut state, ends_with_chunk, loss_marker, .. }: PromiseVote,
    ) -> OpenStep {
        // A database that was created after this call's first delete belongs to a rival.
        let is_recreated = self.first_delete.is_some_and(|own| state.is_created_after(own));
        let (exists, error) = match (self.request.mode, state.exists) {
            (OpenMode::Delete, true) if is_recreated => {
                count_branch("open: retried delete found a newer database");
                (true, None)
            }
            (OpenMode::ExistingOrCreate, _)
            | (OpenMode::Existing | OpenMode::Recover { .. }, true) => (true, None),
            (OpenMode::Replace, exists) => (exists, None),
            (OpenMode::Import, true) => (true, Some(OpenError::AlreadyExists)),
            (OpenMode::Import, false) | (OpenMode::Delete, true) => (false, None),
            (OpenMode::Delete, false) if self.first_delete.is_some() || ends_with_chunk => {
                (false, None)
            }
            (OpenMode::Existing | OpenMode::Delete | OpenMode::Recover { .. }, false) => {
                (false, Some(OpenError::NotFound))
            }
        };
        if self.request.mode == OpenMode::Delete && (state.exists || ends_with_chunk) {
            self.first_delete.get_or_insert(self.generation);
        }
        self.may_have_created |= exists && !state.exists;
        self.only_if_exists = false;
        let head = state.head.position;
        let is_owner = !matches!(self.request.mode, OpenMode::Delete | OpenMode::Recover { .. });
        let issues_tickets = is_owner && error.is_none();
        let is_replacement = self.request.mode == OpenMode::Replace;
        let format = match issues_tickets && !has_bug(Bug::AssumeCleanClose) {
            _ if is_replacement => StartFormat::Replacement {
                loss_marker,
                restore_number: self.request.restore_number,
            },
            issues_tickets => StartFormat::Version2 { issues_tickets, loss_marker },
        };
        let record = Record::seal(
            self.generation,
            head,
            RecordKind::Start { name: self.request.name.clone(), exists, format },
            state.commit_sequence,
            if exists { state.file_size } else { 0 },
            Bytes::new(),
        );
        state.apply(&record);
        let is_cache_valid = (self.request.cached_head_hash)
            .is_some_and(|hash| hash == head.hash || has_bug(Bug::KeepClosedPagesAtAnyHead));
        let needs_read =
            issues_tickets && !is_replacement && state.file_size > 0 && !is_cache_valid;
        let copy = self.request.copy.filter(|copy| copy.has_timeline_of(&state));
        let read =
            needs_read.then(|| OpenRead::new(self.route.get_nodes()[slot], head, &state, copy));
        let opened = Opened { state, is_cache_valid, hot_pages: Vec::new(), changes: None };
        self.phase = Phase::Starting {
            result: error.map_or(Ok(opened.into()), Err),
            source,
            read,
            is_durable: false,
        };
        OpenStep::Start(record)
    }

    /// Asks the scheduler for the read of hot pages, if the open needs them.
    pub fn enqueue_hot_read(&self, scheduler: &mut ReadScheduler) {
        if let Phase::Starting { read: Some(_), .. } = self.phase {
            let id = ReadId { nonce: self.generation.nonce, token: HOT_PAGES_TOKEN };
            scheduler.enqueue(id, ReadPriority::Open);
        }
    }

    /// Sends the read that the scheduler has released. The open goes on without it if no replica
    /// may get it.
    pub fn send_hot_read(
        &mut self,
        id: ReadId,
        scheduler: &mut ReadScheduler,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        if let Phase::Starting { read, .. } = &mut self.phase {
            read.take_if(|read| {
                !read.send(&self.route, (self.generation, id), scheduler, now, output)
            });
        }
    }

    /// Ends the wait for hot pages from `slot`. They are optional, so `pages` may be empty. The read
    /// for a copy ends only through the scheduler, which passes it to another replica first.
    pub fn handle_hot_pages(&mut self, slot: usize, pages: Vec<FetchedPage>) {
        let node = self.route.get_nodes()[slot];
        if let Phase::Starting { result: Ok(opened), read, .. } = &mut self.phase
            && read.take_if(|read| read.get_node() == node && !read.is_for_copy()).is_some()
        {
            opened.hot_pages = pages;
        }
    }

    pub fn handle_changes(&mut self, mut changes: Box<Changes>) {
        if let Phase::Starting { result: Ok(opened), read, .. } = &mut self.phase
            && read.take_if(|read| read.accepts_changes(&changes)).is_some()
        {
            opened.hot_pages = std::mem::take(&mut changes.pages);
            opened.changes = Some(changes);
        }
    }

    pub fn record_problem(&mut self, node: NodeId, problem: &str) {
        self.last_problem = Some(format!("node {node}: {problem}"));
    }

    /// Returns the result of the open, given that the start record is durable.
    pub fn try_finish(&mut self, now: Duration, output: &mut impl ClientOutput) -> OpenStep {
        let Phase::Starting { result, read, is_durable, .. } = &mut self.phase else {
            return OpenStep::Wait;
        };
        let is_expired = now >= self.attempt_deadline;
        if !std::mem::replace(is_durable, true) && is_expired {
            count_branch("open: start record acknowledged too late");
            return self.retry_above(self.generation, now, output);
        }
        if read.is_some() && !is_expired {
            return OpenStep::Wait;
        }
        OpenStep::Finish(match std::mem::replace(result, Err(OpenError::NotFound)) {
            Ok(opened) => Event::Opened(opened),
            Err(error) => Event::OpenFailed(error),
        })
    }

    /// Begins an attempt with a generation above `promised`.
    pub fn retry_above(
        &mut self,
        promised: Generation,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> OpenStep {
        if self.request.mode == OpenMode::Import && promised > self.generation {
            let reason = format!("the rival open {promised} replaced it");
            return OpenStep::Finish(Event::OpenFailed(OpenError::Timeout(reason)));
        }
        if let Some(requested) = self.request.epoch.filter(|epoch| *epoch < promised.epoch) {
            let mut error = OpenError::StaleEpoch { requested, current: promised.epoch };
            if self.first_delete.is_some() {
                // The rival may have adopted the record that deletes the database.
                error = OpenError::Timeout(format!("the delete's outcome is unknown: {error}"));
            } else if self.may_have_created {
                error = OpenError::Timeout(format!("it may have created the database: {error}"));
            }
            return OpenStep::Finish(Event::OpenFailed(error));
        }
        if let OpenMode::Recover { .. } = self.request.mode {
            let reason = "the attempt timed out, or a rival open replaced it".to_owned();
            return OpenStep::Finish(Event::OpenFailed(OpenError::Timeout(reason)));
        }
        count_branch("open: retried with a higher generation");
        (self.attempt, self.extended_since) = (self.attempt + 1, None);
        // The range grows, so that any number of opens that replace each other finish in turn.
        let range_ms = 251 * (self.attempt / IMMEDIATE_ATTEMPT_COUNT).clamp(1, MAX_BACKOFF_FACTOR);
        let jitter_ms = (self.generation.nonce >> 12).wrapping_mul(self.attempt) % range_ms;
        // A rival that opens during the backoff has its clock, in milliseconds, as its counter. An
        // import outranks no rival.
        let is_delayed =
            self.attempt >= IMMEDIATE_ATTEMPT_COUNT && self.request.mode != OpenMode::Import;
        let increment = 2 + if is_delayed { jitter_ms + BACKOFF_MARGIN_MS } else { 0 };
        self.generation = Generation {
            epoch: promised.epoch,
            // The counter in between belongs to `OpenMode::Recover`.
            counter: promised.counter.saturating_add(increment).max(self.generation.counter),
            nonce: SessionId::from_nonce(self.generation.nonce).to_nonce(self.attempt),
        };
        self.attempt_deadline = now + get_attempt_timeout(self.generation);
        self.phase = Phase::Preparing {
            votes: Box::new(self.route.create_votes()),
            send_times: SendTimes::default(),
            first_send: now + Duration::from_millis(jitter_ms),
        };
        if self.attempt < IMMEDIATE_ATTEMPT_COUNT {
            self.send_prepare(None, now, output);
        }
        OpenStep::Restart
    }

    /// Retries and times out an open whose start record is not yet durable.
    pub fn tick(
        &mut self,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) -> OpenStep {
        if now >= self.deadline {
            return OpenStep::Finish(Event::OpenFailed(OpenError::Timeout(self.describe_wait())));
        }
        if now >= self.attempt_deadline {
            count_branch(match self.phase {
                Phase::Preparing { .. } => "open: promises timed out",
                Phase::Starting { .. } => "open: start record timed out",
            });
            self.avoided = match self.phase {
                Phase::Starting { source, .. } => {
                    source.map(|node| (node, now + AVOIDANCE_DURATION))
                }
                Phase::Preparing { .. } => None,
            };
            let is_extended = self.attempt + 1 < LONGEST_ATTEMPT && self.are_nodes_slow(window);
            if is_extended {
                count_branch("open: timeout extended for slow nodes");
                self.attempt = LONGEST_ATTEMPT - 1;
            }
            let step = self.retry_above(self.generation, now, output);
            self.extended_since = is_extended.then_some(now);
            return step;
        }
        if matches!(self.phase, Phase::Preparing { first_send, .. } if now >= first_send) {
            self.send_prepare(Some(window), now, output);
        }
        OpenStep::Wait
    }

    /// Returns whether two connected nodes have yet to reach this attempt's `Prepare`. One round trip
    /// then exceeds the timeout, and the next attempt needs two.
    fn are_nodes_slow(&self, window: &mut Window) -> bool {
        let Phase::Preparing { votes, send_times, .. } = &self.phase else { return false };
        let is_slow = |(slot, node): &(usize, &NodeId)| {
            votes.get_current(*slot).is_none()
                && send_times.is_queued(*slot, window.get_connection(**node))
        };
        self.route.get_nodes().iter().enumerate().filter(is_slow).count() >= 2
    }

    fn describe_wait(&self) -> String {
        let wait = match &self.phase {
            Phase::Starting { .. } => "the start record is not on two replicas".to_owned(),
            Phase::Preparing { votes, .. } => {
                let missing = self
                    .route
                    .get_nodes()
                    .iter()
                    .enumerate()
                    .filter(|(slot, _)| votes.get_current(*slot).is_none());
                let nodes: Vec<_> = missing.map(|(_, node)| node.0).collect();
                format!("no promise from nodes {nodes:?}")
            }
        };
        self.last_problem.as_ref().map_or(wait.clone(), |problem| format!("{wait}; {problem}"))
    }
}
