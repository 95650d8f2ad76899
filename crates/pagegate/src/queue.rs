//! The queue in which the calls of one database wait for their [`Turn`].
//!
//! Invariants:
//!
//! 1. At most one turn exists, and it holds the `ConnectionSource`.
//! 2. `call_count` counts the turn, the scheduled job and the entries that will get a turn. While it is
//!    0, there are no entries. Otherwise a turn exists, or the queue is in the executor with a job.
//! 3. A barrier is resolved after the turns before it have ended, and before the next one starts.
//! 4. A connection stays bound from one turn to the next only if the first `has_successor`.

mod call_rate;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use pagegate_host::{
    Backpressure, CoveredFailures, Error, Executor, GenerationOwner, Host, LocalGeneration,
    MemoryCounter, ProcessMarker, StartPermit, StopReason, Task, TicketId, TicketKind,
};
use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_vfs::ConnectionSetup;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use self::call_rate::CallRate;
use crate::pool::{ConnectionPools, ConnectionSource};
use crate::queue_delay::{AdmissionTime, QueueDelay};
use crate::ticket::{BarrierGroup, BarrierResolver, Ticket, Verdict};

/// Each database may queue this many calls, whatever the others do.
const RESERVED_CALL_COUNT: usize = 64;
const MAX_DATABASE_CALL_COUNT: usize = 1 << 16;
/// A database takes further ones in granules, so that an overloaded host does not contend for their counter.
const GRANULE_CALL_COUNT: usize = 64;
/// Their memory, without the values that their closures capture.
const GRANULE_BYTES: usize = GRANULE_CALL_COUNT * 256;

/// What the queues of one host share.
pub(crate) struct QueueContext {
    pub executor: Executor,
    pub pools: ConnectionPools,
    max_queue_delay_ms: u32,
    pub backpressure: Arc<Backpressure>,
    /// The calls of all databases beyond their reserved ones.
    excess_calls: Arc<MemoryCounter>,
    queue_count: AtomicUsize,
}

impl QueueContext {
    pub fn start(host: &Host) -> Result<Self, Error> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let executor = Executor::start(core_count)
            .map_err(|cause| Error::Io { operation: "start a thread".into(), cause })?;
        let max_queue_delay = host.get_config().max_queue_delay;
        Ok(Self {
            executor,
            pools: ConnectionPools::default(),
            max_queue_delay_ms: max_queue_delay.as_millis().try_into().unwrap_or(u32::MAX),
            backpressure: host.get_backpressure().clone(),
            excess_calls: host.get_queued_call_memory().clone(),
            queue_count: AtomicUsize::new(0),
        })
    }
}

/// A call that runs on a library thread.
pub(crate) trait Job: Send + Sync {
    fn run(self: Arc<Self>, turn: Turn);
}

type BarrierCallback = Box<dyn FnOnce(Ticket) + Send>;

/// Only a ticket ends the calls that later barriers describe. An application seldom asks for the
/// outcome of a gated value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BarrierKind {
    Ticket,
    Callback,
}

pub(crate) enum Entry {
    Job(Arc<dyn Job>, AdmissionTime),
    /// A call that runs on its caller's thread.
    Request(oneshot::Sender<Turn>),
    Barrier(BarrierCallback, CoveredFailures),
    /// A barrier whose ticket is determined before the result of the last call ahead is visible.
    Ticket(BarrierResolver, CoveredFailures),
    Close(oneshot::Sender<()>),
    /// The position of a call that was rejected for good, which fails only the barriers behind it.
    RejectedCall,
}

/// The fields that a caller uses come first.
#[repr(C)]
pub(crate) struct CallQueue {
    pub generation: Arc<LocalGeneration>,
    pub context: Arc<QueueContext>,
    pub affinity: usize,
    process: ProcessMarker,
    /// While it is false, an admission need not read the generation, which other cores write to.
    may_have_stopped: AtomicBool,
    /// A copy, so that scheduling reads nothing of the generation.
    generation_working_set: [AddressRange; 3],
    state: Mutex<State>,
    pub setup: Option<ConnectionSetup>,
}

#[derive(Default)]
struct State {
    /// The call for which the queue is in the executor. It precedes `entries`, whose buffer a
    /// database without a backlog of calls therefore never touches.
    scheduled_job: Option<Arc<dyn Job>>,
    entries: VecDeque<Entry>,
    call_count: usize,
    delay: QueueDelay,
    call_rate: CallRate,
    connections: ConnectionSource,
    close_reason: Option<StopReason>,
    /// Whether a call ahead of `entries` was refused because the generation is stopping.
    has_rejected_call: bool,
    /// The first commit of the calls that a barrier's outcome describes: those since the previous
    /// ticket. Barriers without a call between them describe the same ones.
    first_sequence: u64,
    /// The sequence of the previous ticket, until the next call.
    ticket_sequence: Option<u64>,
}

impl State {
    /// Returns whether the reserved calls and the granules are all in use.
    #[inline]
    fn needs_granule(&self) -> bool {
        const {
            assert!(
                (MAX_DATABASE_CALL_COUNT - RESERVED_CALL_COUNT).is_multiple_of(GRANULE_CALL_COUNT)
            )
        };
        let excess_count = self.call_count.checked_sub(RESERVED_CALL_COUNT);
        excess_count.is_some_and(|count| count.is_multiple_of(GRANULE_CALL_COUNT))
    }

    /// Records that a call has reached the front of the queue.
    #[inline]
    fn record_call(&mut self) {
        if let Some(sequence) = self.ticket_sequence.take() {
            self.first_sequence = sequence + 1;
        }
    }

    fn record_rejection_at_front(&mut self) {
        self.record_call();
        self.has_rejected_call = true;
    }

    #[cold]
    fn record_rejected_call(&mut self) {
        match self.entries.back() {
            None => self.record_rejection_at_front(),
            Some(Entry::RejectedCall) => {}
            Some(_) => self.entries.push_back(Entry::RejectedCall),
        }
    }
}

/// The exclusive right to run SQL on a database. Dropping it lets the next call start.
pub(crate) struct Turn {
    pub queue: Arc<CallQueue>,
    pub connections: ConnectionSource,
    /// Whether the next turn is a job's that is queued already, and will run at once on this thread.
    pub has_successor: bool,
    has_ended: bool,
}

/// What follows the end of a turn, outside of any lock. Dropping it carries that out.
#[derive(Default)]
pub(crate) struct Continuation {
    /// Boxed, because most turns have none.
    waiters: Option<Box<Waiters>>,
    /// The queue to submit, with the memory of its job.
    scheduled: Option<(Arc<CallQueue>, AddressRange, Placement)>,
}

/// The entries other than jobs that the end of a turn has reached.
#[derive(Default)]
struct Waiters {
    barriers: Vec<(BarrierCallback, Ticket)>,
    closes: Vec<oneshot::Sender<()>>,
    request: Option<(oneshot::Sender<Turn>, Turn)>,
}

/// Where a job waits in its lane.
#[derive(Clone, Copy)]
enum Placement {
    Successor,
    Quiet,
    Busy,
}

impl CallQueue {
    pub fn new(
        generation: Arc<LocalGeneration>,
        context: Arc<QueueContext>,
        setup: Option<ConnectionSetup>,
    ) -> Arc<Self> {
        let generation_working_set = generation.list_working_set();
        let affinity = context.queue_count.fetch_add(1, Relaxed);
        let state = State { first_sequence: generation.get_committed() + 1, ..State::default() };
        let queue = Arc::new(Self {
            generation,
            state: Mutex::new(state),
            context,
            setup,
            affinity,
            process: ProcessMarker::from_current_process(),
            may_have_stopped: AtomicBool::new(false),
            generation_working_set,
        });
        queue.generation.set_owner(Arc::downgrade(&queue) as _);
        queue
    }

    /// Returns the reason if a new call would be rejected for good.
    pub fn check_open(&self) -> Result<(), StopReason> {
        self.generation.check_running()?;
        self.state.lock().close_reason.clone().map_or(Ok(()), Err)
    }

    #[inline]
    pub fn check_not_forked(&self) -> Result<(), StopReason> {
        self.process.check_not_forked()
    }

    /// In a forked child, returns the error of a call that was queued in the parent, which may apply it.
    #[inline]
    pub fn check_inherited_call(&self) -> Result<(), Error> {
        self.process.check_not_forked().map_err(|reason| {
            let id = self.generation.issue_ticket().get_id();
            Error::Unknown {
                ticket: TicketId { kind: TicketKind::Undetermined, ..id }.into(),
                reason,
            }
        })
    }

    /// Locks the queue for a new call, unless that is rejected for good.
    #[inline]
    fn lock_if_open(&self) -> Result<MutexGuard<'_, State>, StopReason> {
        self.process.check_not_forked()?;
        let may_have_stopped = self.may_have_stopped.load(Relaxed);
        let running = if may_have_stopped { self.generation.check_running() } else { Ok(()) };
        let mut state = self.state.lock();
        match running.err().or_else(|| state.close_reason.clone()) {
            None => Ok(state),
            Some(reason) => {
                state.record_rejected_call();
                Err(reason)
            }
        }
    }

    /// Loads the queue into the CPU's cache, without waiting for it.
    #[inline]
    pub fn prefetch_admission(self: &Arc<Self>) {
        AddressRange::from_arc(self).prefetch_for_write();
    }

    /// Counts a new call, unless the queues are full.
    #[inline]
    fn count_new_call(&self, state: &mut State) -> Result<(), Error> {
        if state.needs_granule()
            && (state.call_count >= MAX_DATABASE_CALL_COUNT
                || !self.context.excess_calls.try_add(GRANULE_BYTES))
        {
            return Err(self.generation.record_refusal());
        }
        state.call_count += 1;
        Ok(())
    }

    /// Admits a call that runs on a library thread, or refuses it.
    #[inline]
    pub fn admit_job(self: &Arc<Self>, job: Arc<dyn Job>, is_required: bool) -> Result<(), Error> {
        let QueueContext { executor, max_queue_delay_ms, .. } = &*self.context;
        executor.prefetch_lane(self.affinity);
        let mut state = self.lock_if_open()?;
        let now_ms = executor.get_clock_ms();
        if state.delay.is_overloaded(now_ms, *max_queue_delay_ms) && !is_required {
            return Err(self.generation.record_refusal());
        }
        self.count_new_call(&mut state)?;
        let admission = state.delay.record_admission(now_ms);
        state.call_rate.record_call(now_ms);
        if state.call_count > 1 {
            state.entries.push_back(Entry::Job(job, admission));
            return Ok(());
        }
        let (job_range, placement) = self.schedule_job(&mut state, job, false);
        drop(state);
        self.submit_job(job_range, placement);
        Ok(())
    }

    /// Admits a call that runs on its caller's thread, or refuses it.
    pub fn admit_request(self: &Arc<Self>, sender: oneshot::Sender<Turn>) -> Result<(), Error> {
        let mut state = self.lock_if_open()?;
        self.count_new_call(&mut state)?;
        state.entries.push_back(Entry::Request(sender));
        let continuation = (state.call_count == 1).then(|| self.advance(&mut state, false));
        drop(state);
        drop(continuation);
        Ok(())
    }

    /// Returns whether the next call has to await [`LocalGeneration::wait_for_start`].
    #[inline]
    pub fn must_defer(&self) -> bool {
        self.context.backpressure.must_defer(&self.generation)
    }

    /// Returns the turn if every earlier call has ended, and the call need not be deferred.
    #[inline]
    pub fn try_take_turn(self: &Arc<Self>) -> Result<Option<Turn>, Error> {
        let mut state = self.lock_if_open()?;
        Ok((state.call_count == 0 && !self.must_defer()).then(|| {
            state.call_count = 1;
            Turn::new(self.clone(), &mut state)
        }))
    }

    /// Returns a ticket for every call so far.
    pub fn issue_barrier(&self) -> Ticket {
        match self.add_barrier(BarrierKind::Ticket, |failures| {
            let (resolver, ticket) = Ticket::new_barrier(self.generation.issue_ticket());
            (Entry::Ticket(resolver, failures), ticket)
        }) {
            Ok(ticket) | Err(ticket) => ticket,
        }
    }

    /// Queues the barrier that `build_entry` returns, or returns the ticket if no call is ahead.
    pub fn add_barrier<T>(
        &self,
        kind: BarrierKind,
        build_entry: impl FnOnce(CoveredFailures) -> (Entry, T),
    ) -> Result<T, Ticket> {
        let Some(failures) = self.generation.get_call_failures().map(|it| it.start_range()) else {
            // The process has forked.
            return Err(Ticket::new(self.generation.issue_ticket(), Verdict::Abandoned));
        };
        let mut state = self.state.lock();
        if state.call_count == 0 {
            return Err(self.resolve_barrier(&mut state, kind, failures));
        }
        let (entry, value) = build_entry(failures);
        state.entries.push_back(entry);
        Ok(value)
    }

    fn resolve_barrier(
        &self,
        state: &mut State,
        kind: BarrierKind,
        failures: CoveredFailures,
    ) -> Ticket {
        let commits = self.generation.issue_ticket();
        if kind == BarrierKind::Ticket {
            state.ticket_sequence = Some(commits.get_id().sequence);
        }
        let ticket = if state.has_rejected_call || self.generation.has_abandoned_call() {
            Ticket::new(commits.into_failed(), Verdict::Abandoned)
        } else {
            let failures = failures.end_range().map(Arc::new);
            Ticket::new(commits, failures.map_or(Verdict::Prefix, Verdict::FailedCalls))
        };
        ticket.with_first_sequence(state.first_sequence)
    }

    /// Lets the admitted calls run, and then stops the generation because a required call was refused.
    pub fn stop_after_calls(&self) {
        if self.generation.check_running().is_err() {
            return;
        }
        let generation = self.generation.clone();
        let stop = move |_| {
            generation.record_abandoned_call();
            generation.stop_after_flush(StopReason::RequiredCallFailed);
        };
        self.state.lock().close_reason.get_or_insert(StopReason::RequiredCallFailed);
        if let Err(ticket) = self.add_barrier(BarrierKind::Callback, |failures| {
            (Entry::Barrier(Box::new(stop.clone()), failures), ())
        }) {
            stop(ticket);
        }
    }

    /// Resolves the barriers at the front, and starts the next call. No turn exists.
    #[inline]
    fn advance(self: &Arc<Self>, state: &mut State, has_successor: bool) -> Continuation {
        let mut continuation = Continuation::default();
        let mut barrier_group: Option<BarrierGroup> = None;
        while let Some(entry) = state.entries.pop_front() {
            match entry {
                Entry::Barrier(callback, failures) => {
                    let ticket = self.resolve_barrier(state, BarrierKind::Callback, failures);
                    continuation.get_waiters().barriers.push((callback, ticket));
                }
                Entry::Ticket(resolver, failures) => {
                    let ticket = self.resolve_barrier(state, BarrierKind::Ticket, failures);
                    resolver.set_ticket(ticket.clone(), barrier_group.get_or_insert_default());
                    continuation
                        .get_waiters()
                        .barriers
                        .push((Box::new(|_| drop(resolver)), ticket));
                }
                Entry::Close(sender) => continuation.get_waiters().closes.push(sender),
                Entry::RejectedCall => state.record_rejection_at_front(),
                Entry::Request(sender) if sender.is_closed() => self.count_ended_call(state),
                Entry::Request(sender) => {
                    let turn = Turn::new(self.clone(), state);
                    continuation.get_waiters().request = Some((sender, turn));
                    return continuation;
                }
                Entry::Job(job, _) => {
                    let (job_range, placement) = self.schedule_job(state, job, has_successor);
                    continuation.scheduled = Some((self.clone(), job_range, placement));
                    return continuation;
                }
            }
        }
        assert_eq!(state.call_count, 0, "a call is unaccounted for");
        continuation
    }

    /// Makes `job` the one that the executor runs, and returns the arguments of [`Self::submit_job`].
    #[inline]
    fn schedule_job(
        &self,
        state: &mut State,
        job: Arc<dyn Job>,
        is_successor: bool,
    ) -> (AddressRange, Placement) {
        state.delay.start_wait(self.context.executor.get_clock_ms());
        let placement = match (is_successor, state.call_rate.is_quiet()) {
            (true, _) => Placement::Successor,
            (false, true) => Placement::Quiet,
            (false, false) => Placement::Busy,
        };
        (AddressRange::from_arc(state.scheduled_job.insert(job)), placement)
    }

    #[inline]
    fn submit_job(self: &Arc<Self>, job_range: AddressRange, placement: Placement) {
        let [generation, progress, account] = self.generation_working_set;
        let working_set = [AddressRange::from_arc(self), job_range, generation, progress, account];
        let submit = match placement {
            Placement::Successor => Executor::submit_successor,
            Placement::Quiet => Executor::submit_with_priority,
            Placement::Busy => Executor::submit,
        };
        submit(&self.context.executor, self.clone(), self.affinity, working_set);
    }

    fn count_ended_call(&self, state: &mut State) {
        state.call_count -= 1;
        if state.needs_granule() {
            self.context.excess_calls.release(GRANULE_BYTES);
        }
    }

    /// Submits the scheduled job again once it may start. Its wait counts as one for a thread.
    #[cold]
    fn defer_job(self: Arc<Self>) {
        self.state.lock().connections.release_bound();
        self.generation.get_runtime().handle.clone().spawn(async move {
            let permit = self.generation.wait_for_start().await;
            let job = Arc::new(ReleasedJob { queue: self.clone(), permit: Mutex::new(permit) });
            self.context.executor.submit(job, self.affinity, Default::default());
        });
    }

    #[inline]
    fn run_job(self: Arc<Self>) {
        let mut state = self.state.lock();
        let job = state.scheduled_job.take().expect("a queue is submitted only with a job");
        let mut has_request_ahead = false;
        let next_admission = state.entries.iter().find_map(|entry| match entry {
            Entry::Job(job, admission) => {
                // The executor does not prefetch a successor.
                AddressRange::from_arc(job).prefetch_for_write();
                Some(*admission)
            }
            other => {
                has_request_ahead |= matches!(other, Entry::Request(_));
                None
            }
        });
        state.entries.get(2).inspect(|entry| AddressRange::from_value(*entry).prefetch());
        let executor = &self.context.executor;
        state.delay.end_wait(executor.get_clock_ms(), next_admission);
        let mut turn = Turn::new(self.clone(), &mut state);
        turn.has_successor =
            next_admission.is_some() && !has_request_ahead && executor.admit_successor();
        drop(state);
        job.run(turn);
    }
}

/// A job that was deferred. It has no permit if its generation has stopped.
struct ReleasedJob {
    queue: Arc<CallQueue>,
    permit: Mutex<Option<StartPermit>>,
}

impl Task for ReleasedJob {
    fn run(self: Arc<Self>) {
        let (queue, has_permit) = (self.queue.clone(), self.permit.lock().take().is_some());
        // The jobs that were released with this one may have filled that memory again.
        match has_permit && queue.context.backpressure.lacks_memory(&queue.generation) {
            true => queue.defer_job(),
            false => queue.run_job(),
        }
    }
}

impl Task for CallQueue {
    fn run(self: Arc<Self>) {
        if self.must_defer() { self.defer_job() } else { self.run_job() }
    }

    fn prefetch(&self) {
        self.generation.cache.try_lock().inspect(|cache| cache.prefetch_frequent_pages());
    }
}

impl GenerationOwner for CallQueue {
    fn release_memory(&self) {
        let mut state = self.state.lock();
        state.connections.release_memory();
        state.entries.shrink_to(4);
    }

    fn announce_stop(&self) {
        self.may_have_stopped.store(true, Relaxed);
    }

    fn close_queue(&self) -> Option<oneshot::Receiver<()>> {
        let mut state = self.state.lock();
        state.close_reason.get_or_insert(StopReason::Closed);
        (state.call_count > 0).then(|| {
            let (sender, receiver) = oneshot::channel();
            state.entries.push_back(Entry::Close(sender));
            receiver
        })
    }

    fn has_calls(&self) -> bool {
        self.state.lock().call_count > 0
    }
}

impl Turn {
    fn new(queue: Arc<CallQueue>, state: &mut State) -> Self {
        state.record_call();
        let connections = std::mem::take(&mut state.connections);
        Self { queue, connections, has_successor: false, has_ended: false }
    }

    /// Ends the turn, unless it has ended.
    #[inline]
    pub fn end(&mut self) -> Continuation {
        if std::mem::replace(&mut self.has_ended, true) {
            return Continuation::default();
        }
        let mut state = self.queue.state.lock();
        state.connections = std::mem::take(&mut self.connections);
        self.queue.count_ended_call(&mut state);
        let continuation = self.queue.advance(&mut state, self.has_successor);
        // A result can outlive its database for long, and keeps the queue alive.
        if state.call_count == 0 && state.close_reason.is_some() {
            let connections = std::mem::take(&mut state.connections);
            drop(state);
            drop(connections);
        }
        continuation
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        drop(self.end());
    }
}

impl Continuation {
    fn get_waiters(&mut self) -> &mut Waiters {
        self.waiters.get_or_insert_default()
    }
}

impl Drop for Continuation {
    #[inline]
    fn drop(&mut self) {
        if let Some(waiters) = self.waiters.take() {
            let Waiters { barriers, closes, request } = *waiters;
            barriers.into_iter().for_each(|(callback, ticket)| callback(ticket));
            drop(closes);
            drop(request.map(|(sender, turn)| sender.send(turn)));
        }
        if let Some((queue, job_range, placement)) = self.scheduled.take() {
            queue.submit_job(job_range, placement);
        }
    }
}
