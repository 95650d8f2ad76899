//! A generation's page reads and ownership confirmations.

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_protocol::{
    FetchedPage, Incarnations, PAGE_SIZE, PageSelection, Request, compute_checksum,
};

use super::flusher::Flusher;
use super::read_scheduler::ReadId;
use super::route::Route;
use super::window::{SendTimes, Window};
use super::{ClientOutput, Event, ReadRequest, TICK_INTERVAL};
use crate::Votes;
use crate::instrumentation::count_branch;

/// Returns whether every page has the right length and the checksum that its writer computed.
pub(crate) fn verify_pages(pages: &[FetchedPage]) -> bool {
    pages.iter().all(|p| p.bytes.len() == PAGE_SIZE && compute_checksum(&p.bytes) == p.checksum)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PageRead {
    request: ReadRequest,
    /// When to give it to the scheduler. `None` while the scheduler has it, queued or in flight.
    enqueue_time: Option<Duration>,
    /// The slots that have refused it since it last waited.
    refusal_mask: u8,
    /// `None` until the scheduler first releases it. Before that it waits only for the host: for
    /// earlier reads or for the flush, which have their own timeouts.
    deadline: Option<Duration>,
    last_problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Confirmation {
    /// The later callers that it answers too. All of them asked before it was first sent.
    shared_tokens: Vec<u64>,
    /// `None` until the request is sent in the route's epoch.
    votes: Option<Votes<()>>,
    send_times: SendTimes,
    deadline: Duration,
}

/// The requests in progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reads {
    page_reads: BTreeMap<u64, PageRead>,
    /// The one in flight and the next, with their tokens, so that a stall cannot multiply the resends.
    confirmations: Vec<(u64, Confirmation)>,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.page_reads.is_empty() && self.confirmations.is_empty()
    }

    pub fn add_page_read(&mut self, token: u64, request: ReadRequest) {
        let (enqueue_time, deadline) = (Some(Duration::ZERO), None);
        let read =
            PageRead { request, enqueue_time, refusal_mask: 0, deadline, last_problem: None };
        self.page_reads.insert(token, read);
    }

    pub fn add_confirmation(&mut self, token: u64, deadline: Duration) {
        if let Some((_, next)) = self.confirmations.get_mut(1) {
            return next.shared_tokens.push(token);
        }
        let (shared_tokens, votes, send_times) = Default::default();
        self.confirmations
            .push((token, Confirmation { shared_tokens, votes, send_times, deadline }));
    }

    /// Forgets what refers to slots, after a change of the route. Any node answers a page read.
    pub fn restart_requests(&mut self) {
        for read in self.page_reads.values_mut() {
            read.refusal_mask = 0;
        }
        for (_, confirmation) in &mut self.confirmations {
            (confirmation.votes, confirmation.send_times) = Default::default();
        }
    }

    /// Sends the confirmations that are due, and enqueues the page reads that are.
    pub fn send_due(
        &mut self,
        route: &Route,
        flusher: &Flusher,
        window: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let (database, generation) = (route.database, flusher.get_generation());
        let config_epoch = route.get_config_epoch();
        for (&token, read) in &mut self.page_reads {
            if flusher.get_flushed_sequence() >= read.request.min_flushed
                && read.enqueue_time.take_if(|time| now >= *time).is_some()
            {
                window
                    .reads
                    .enqueue(ReadId { nonce: generation.nonce, token }, read.request.priority);
            }
        }
        if let Some(&mut (token, ref mut confirmation)) = self.confirmations.first_mut() {
            let votes = confirmation.votes.get_or_insert_with(|| route.create_votes());
            let is_missing = |slot| votes.get_current(slot).is_none();
            let request = Request::Confirm { database, config_epoch, generation, token };
            let is_due = confirmation.send_times.find_due_slots(route, is_missing, window, now);
            confirmation.send_times.send_request(
                (route, &request),
                |slot| is_due[slot],
                now,
                output,
            );
        }
    }

    /// Sends the page read that the scheduler has released to the best replica. If none may get it,
    /// it waits for the next tick.
    pub fn send_page_read(
        &mut self,
        id: ReadId,
        (route, flusher): (&Route, &Flusher),
        Window { reads: scheduler, options, .. }: &mut Window,
        now: Duration,
        output: &mut impl ClientOutput,
    ) {
        let Some(read) = self.page_reads.get_mut(&id.token) else { return };
        let timeout = read.request.timeout.unwrap_or(options.durability_timeout);
        read.deadline.get_or_insert(now.saturating_add(timeout));
        let nodes = route.get_nodes();
        let first = ((id.nonce >> 12).wrapping_add(id.token) % nodes.len() as u64) as usize;
        let slots = (first..first + nodes.len()).map(|slot| slot % nodes.len());
        let candidates =
            slots.filter(|slot| read.refusal_mask & 1 << slot == 0).filter_map(|slot| {
                let (is_stalled, in_flight_bytes) = scheduler.get_load(nodes[slot], now)?;
                // A stalled node that acknowledges records gets this read as its probe.
                let is_suspect = !output.is_responsive(nodes[slot]);
                Some((slot, (is_suspect, !flusher.is_current(slot), in_flight_bytes, is_stalled)))
            });
        let Some((slot, _)) = candidates.min_by_key(|(_, cost)| *cost) else {
            (read.enqueue_time, read.refusal_mask) = (Some(now + TICK_INTERVAL), 0);
            return;
        };
        let ReadRequest { page_indexes, priority, .. } = &read.request;
        scheduler.record_send((nodes[slot], id), *priority, page_indexes.len(), now);
        let request = Request::Read {
            database: route.database,
            config_epoch: route.get_config_epoch(),
            generation: flusher.get_generation(),
            token: id.token,
            head: flusher.get_flushed(),
            selection: PageSelection::Listed(page_indexes.clone()),
        };
        route.send_to_slot(slot, &request, output);
    }

    pub fn handle_pages(&mut self, token: u64, pages: Vec<FetchedPage>) -> Option<Event> {
        self.page_reads.remove(&token).map(|_| Event::Pages { token, pages })
    }

    /// Records that the replica in `slot` has refused the page read `token`.
    pub fn handle_refusal(&mut self, slot: usize, token: u64, problem: String) {
        if let Some(read) = self.page_reads.get_mut(&token) {
            count_branch("read: moved to another replica");
            read.refusal_mask |= 1 << slot;
            read.last_problem = Some(problem);
        }
    }

    pub fn handle_confirmed(
        &mut self,
        slot: usize,
        token: u64,
        incarnations: Incarnations,
    ) -> Option<impl Iterator<Item = Event> + use<>> {
        let (_, confirmation) = self.confirmations.first_mut().filter(|(it, _)| *it == token)?;
        let votes = confirmation.votes.as_mut()?;
        votes.insert(slot, (), incarnations);
        votes.iter_quorums().next()?;
        let tokens = [token].into_iter().chain(self.confirmations.remove(0).1.shared_tokens);
        Some(tokens.map(|token| Event::Confirmed { token }))
    }

    /// Removes the page reads that are past their deadline, and returns their failures.
    pub fn remove_expired(&mut self, now: Duration) -> impl Iterator<Item = Event> {
        let is_expired = move |read: &PageRead| read.deadline.is_some_and(|time| now >= time);
        self.page_reads.extract_if(.., move |_, read| is_expired(read)).map(|(token, read)| {
            let reason = read.last_problem.unwrap_or_else(|| "no replica answered".to_owned());
            Event::FetchFailed { token, reason }
        })
    }

    pub fn has_expired_confirmation(&self, now: Duration) -> bool {
        self.confirmations.iter().any(|(_, confirmation)| now >= confirmation.deadline)
    }
}
