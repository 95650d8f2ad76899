//! The owner of one generation of one database on this host: its log, its pages and its lifecycle.
//!
//! ```text
//! Running --start_close--> Closing --its owner's calls have ended--> Flushing --> Closed
//!    `------------------------stop_after_flush--------------------------^
//! ```
//!
//! In any state the flusher can report a stop, after which no commit is accepted. Invariants:
//!
//! 1. `committed` equals the cache's sequence, and both change only under the cache's lock.
//! 2. The state only advances. It becomes `Flushing` under that lock, with a `flush_reason`, and no
//!    commit follows.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::time::Instant;

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{ClusterId, DatabaseName, Generation, LogState, Timeline};
use pagegate_replication::client::{StopReason, compute_commit_charge};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, mpsc, oneshot, watch};

use crate::activity::{ActivityCounters, ActivityHistory};
use crate::backlog::Reservation;
use crate::backpressure::StartPermit;
use crate::cache::PageCache;
use crate::call_failures::{CallFailures, CoveredFailures};
use crate::config::{BacklogPolicy, HostConfig};
use crate::error::Error;
use crate::flusher_thread::Writer;
use crate::handover::Follower;
use crate::memory_limits::{MemoryCharge, MemoryCounter};
use crate::metrics::{CallTiming, TurnWaits, WaitTimer};
use crate::miss_latency::MissLatency;
use crate::page_pacer::PagePacer;
use crate::progress::Progress;
use crate::read_ahead_budget::ReadAheadBudget;
use crate::registry::Registry;
use crate::runtime::{BackgroundRuntime, join_task};
use crate::store_client::StoreClient;
use crate::ticket::{Ticket, wait_until_stopped};
use crate::ticket_id::{Outcome, TicketId, TicketKind};

/// The value of `idle_interval_count` exactly while the idle tracker does not list the generation.
pub(crate) const IDLE_MARKER: u32 = u32::MAX;

/// The layer that runs calls on a generation.
pub trait GenerationOwner: Send + Sync {
    /// Frees what an idle database does not need.
    fn release_memory(&self);
    /// Called before [`LocalGeneration::check_running`] first fails, except after a fork. Must not block.
    fn announce_stop(&self);
    /// Refuses later calls. If admitted ones remain, the result resolves when they have ended.
    fn close_queue(&self) -> Option<oneshot::Receiver<()>>;
    /// Returns whether an admitted call has not ended.
    fn has_calls(&self) -> bool;
}

/// The parts of the host that a generation reports to.
pub(crate) struct GenerationContext {
    pub store: Arc<StoreClient>,
    pub registry: Registry<LocalGeneration>,
    /// Receives each generation that is used after it was idle.
    pub activations: mpsc::UnboundedSender<Weak<LocalGeneration>>,
    /// Receives each generation whose background copy can continue.
    pub prefetch_jobs: mpsc::UnboundedSender<Weak<LocalGeneration>>,
    /// `None` if pages are fetched only on demand.
    pub prefetch_pacer: Option<Arc<PagePacer>>,
    pub miss_latency: MissLatency,
    pub read_ahead_budget: ReadAheadBudget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GenerationState {
    Running,
    /// It admits no call, but the admitted ones may commit.
    Closing,
    /// It accepts no commit, and waits for the acknowledgements of the earlier ones.
    Flushing,
    /// It has released its pages.
    Closed,
}

/// Where the commits of a generation come from.
pub(crate) enum Access {
    Owner,
    /// A read-only handle, which takes the durable commits of the database's owners.
    Following(Box<Follower>),
    /// A read-only handle without further commits.
    Frozen,
}

/// The fields that every commit uses come first.
#[repr(C)]
pub struct LocalGeneration {
    pub cache: Mutex<PageCache>,
    pub(crate) writer: Writer,
    committed: AtomicU64,
    pub(crate) activity: ActivityCounters,
    pub(crate) turn_waits: TurnWaits,
    /// The number of trim intervals since the last use, or `IDLE_MARKER`.
    pub(crate) idle_interval_count: AtomicU32,
    /// A [`GenerationState`].
    state: AtomicU8,
    access: Access,
    flush_reason: OnceLock<StopReason>,
    has_abandoned_call: AtomicBool,
    /// Whether the open still waits for pages, which its own timeout then bounds.
    pub(crate) is_opening: AtomicBool,
    pub(crate) open_start_time: Instant,
    call_failures: Arc<CallFailures>,
    /// The fetch whose caller was cancelled. Its sender is dropped when it has installed its pages.
    pub(crate) detached_fetch: Mutex<Option<watch::Receiver<()>>>,
    close_result: OnceCell<Result<(), StopReason>>,
    /// Signalled when a call adds a message to the outbox, before that call commits.
    pub outbox_change: Notify,
    pub(crate) activity_history: Mutex<ActivityHistory>,
    name: DatabaseName,
    /// The log after this generation's start record.
    opened_state: LogState,
    owner: OnceLock<Weak<dyn GenerationOwner>>,
    pub(crate) context: Arc<GenerationContext>,
}

impl LocalGeneration {
    pub(crate) fn new(
        name: DatabaseName,
        writer: Writer,
        opened_state: LogState,
        cache: PageCache,
        (access, open_start_time): (Access, Instant),
        context: Arc<GenerationContext>,
    ) -> Self {
        Self {
            cache: Mutex::new(cache),
            writer,
            committed: AtomicU64::new(opened_state.commit_sequence),
            activity: ActivityCounters::default(),
            turn_waits: TurnWaits::default(),
            idle_interval_count: AtomicU32::new(IDLE_MARKER),
            state: AtomicU8::new(GenerationState::Running as u8),
            flush_reason: OnceLock::new(),
            has_abandoned_call: AtomicBool::new(false),
            access,
            is_opening: AtomicBool::new(false),
            open_start_time,
            call_failures: Arc::default(),
            detached_fetch: Mutex::default(),
            close_result: OnceCell::new(),
            outbox_change: Notify::new(),
            activity_history: Mutex::default(),
            name,
            opened_state,
            owner: OnceLock::new(),
            context,
        }
    }

    pub fn set_owner(&self, owner: Weak<dyn GenerationOwner>) {
        assert!(self.owner.set(owner.clone()).is_ok(), "the generation has an owner already");
        self.writer.progress.set_stop_hook(move || {
            owner.upgrade().inspect(|owner| owner.announce_stop());
        });
    }

    pub(crate) fn get_owner(&self) -> Option<Arc<dyn GenerationOwner>> {
        self.owner.get()?.upgrade()
    }

    /// Returns the memory that every commit uses.
    pub fn list_working_set(self: &Arc<Self>) -> [AddressRange; 3] {
        let hot_bytes = std::mem::offset_of!(Self, flush_reason);
        let this = AddressRange { start: Arc::as_ptr(self).addr(), length: hot_bytes };
        let Writer { progress, account, .. } = &self.writer;
        let counts = 2 * size_of::<usize>();
        [this.extend(counts, 0), progress.get_working_set(), AddressRange::from_arc(account)]
    }

    pub fn get_name(&self) -> &DatabaseName {
        &self.name
    }

    pub fn get_config(&self) -> &HostConfig {
        &self.context.store.config
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.context.store.cluster.get_map().cluster_id
    }

    pub fn get_runtime(&self) -> &BackgroundRuntime {
        &self.context.store.runtime
    }

    pub fn get_generation(&self) -> Generation {
        self.writer.progress.generation
    }

    /// Returns whether a restore or another replacement of this name has ever begun.
    pub fn has_replacement(&self) -> bool {
        self.opened_state.has_replacement()
    }

    pub fn get_timeline(&self) -> Timeline {
        // A read-only handle can find a database that has not been opened since format 1.
        self.opened_state.get_timeline().unwrap_or(Timeline(0))
    }

    #[inline]
    pub fn is_read_only(&self) -> bool {
        !matches!(self.access, Access::Owner)
    }

    fn check_owner(&self) -> Result<(), Error> {
        if self.is_read_only() { Err(Error::ReadOnly) } else { Ok(()) }
    }

    /// Moves a read-only handle to the latest commit that it has received. No transaction is running.
    pub fn apply_remote_commits(&self) -> Result<(), StopReason> {
        let Access::Following(follower) = &self.access else { return Ok(()) };
        let result = follower.update_cache(|| self.cache.lock());
        if let Some(sequence) = result.inspect_err(|reason| self.stop(reason.clone()))? {
            let mut wakers = Vec::new();
            self.writer.progress.advance(sequence, &mut wakers);
            // After a stop `flushed` stays, and a ticket must not exceed it.
            self.committed.store(self.writer.progress.get_flushed(), Ordering::Release);
            wakers.into_iter().for_each(std::task::Waker::wake);
        }
        self.check_running()
    }

    pub fn get_progress(&self) -> &Arc<Progress> {
        &self.writer.progress
    }

    pub fn get_committed(&self) -> u64 {
        self.committed.load(Ordering::Acquire)
    }

    pub(crate) fn count_own_commits(&self) -> u64 {
        self.get_committed() - self.opened_state.commit_sequence
    }

    /// Records that the call of `timing` has left the queue.
    #[inline]
    pub fn start_turn(&self, timing: &mut CallTiming) {
        timing.start_turn(&self.activity);
    }

    /// Returns how long the running call has waited for pages.
    pub fn get_page_wait(&self) -> Duration {
        Duration::from_micros(self.turn_waits.pages_us.load(Ordering::Relaxed).into())
    }

    /// Returns a ticket for every commit so far.
    pub fn issue_ticket(&self) -> Ticket {
        Ticket::new(self.writer.progress.clone(), self.get_committed())
    }

    #[inline]
    pub(crate) fn get_state(&self) -> GenerationState {
        use GenerationState::{Closed, Closing, Flushing, Running};
        [Running, Closing, Flushing, Closed][usize::from(self.state.load(Ordering::Acquire))]
    }

    fn advance_state(&self, state: GenerationState) {
        let is_valid = state < GenerationState::Flushing || self.flush_reason.get().is_some();
        assert!(is_valid, "the state {state:?} needs a flush_reason");
        self.state.fetch_max(state as u8, Ordering::AcqRel);
    }

    /// Returns the reason if the generation accepts no further commit.
    #[inline]
    pub fn check_running(&self) -> Result<(), StopReason> {
        self.writer.progress.check_running()?;
        match self.get_state() {
            GenerationState::Running | GenerationState::Closing => Ok(()),
            GenerationState::Flushing | GenerationState::Closed => {
                Err(self.flush_reason.get().expect("advance_state has checked it").clone())
            }
        }
    }

    pub fn wait_until_stopped(&self) -> impl Future<Output = StopReason> + Send + use<> {
        wait_until_stopped(self.writer.progress.clone())
    }

    /// Keeps the idle tracker from freeing the generation's memory.
    pub fn mark_used(self: &Arc<Self>) {
        let count = &self.idle_interval_count;
        if count.load(Ordering::Relaxed) > 0 && count.swap(0, Ordering::Relaxed) == IDLE_MARKER {
            drop(self.context.activations.send(Arc::downgrade(self)));
        }
    }

    /// Returns the backlog of the generation's unflushed commits and reservations.
    pub fn get_backlog_bytes(&self) -> usize {
        self.writer.account.get_used_bytes()
    }

    /// Reserves `bytes` of backlog, or returns `None` if it is full.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if `bytes` can never be reserved, and [`Error::ReadOnly`].
    pub fn try_reserve_backlog(&self, bytes: usize) -> Result<Option<Reservation>, Error> {
        self.check_owner()?;
        self.writer.account.check_size(bytes)?;
        Ok(Reservation::try_new(&self.writer.account, bytes))
    }

    /// Waits for `bytes` of backlog, as far as `backlog_policy` and `durability_timeout` allow.
    /// Returns `None` if they end the wait. Cancel-safe.
    pub async fn reserve_backlog(&self, bytes: usize) -> Result<Option<Reservation>, Error> {
        self.check_owner()?;
        self.writer.account.check_size(bytes)?;
        if self.get_config().backlog_policy == BacklogPolicy::Refuse {
            return Ok(None);
        }
        let _timer = WaitTimer::new(&self.turn_waits.backlog_us);
        let reservation = Reservation::wait(&self.writer.account, bytes);
        tokio::select! {
            biased;
            reason = self.wait_until_stopped() => Err(reason.into()),
            result = self.context.store.wait_for_backlog(reservation) => Ok(result),
        }
    }

    /// Counts the `bytes` of a commit that waits for the backlog.
    pub fn charge_waiting_commit(&self, bytes: usize) -> [MemoryCharge; 2] {
        self.context.store.backpressure.charge_waiting_commit(bytes)
    }

    pub fn get_sqlite_memory(&self) -> &Arc<MemoryCounter> {
        &self.context.store.sqlite_memory
    }

    /// Waits until a deferred call may start. Returns `None` once the generation has stopped, as it
    /// does if the backlog makes no progress for `durability_timeout`.
    pub async fn wait_for_start(&self) -> Option<StartPermit> {
        let store = &self.context.store;
        let mut request = store.backpressure.request_start(self.activity.predict_large_commit());
        loop {
            let flushed_bytes = store.backlog.get_flushed_bytes();
            let wait = store.runtime.apply_timeout(store.config.durability_timeout, &mut request);
            tokio::select! {
                biased;
                _ = self.wait_until_stopped() => return None,
                result = wait => if let Ok(permit) = result { return permit.ok() },
            }
            if store.backlog.get_flushed_bytes() == flushed_bytes
                && !store.backpressure.is_disk_behind()
            {
                self.stop(StopReason::DurabilityTimeout);
            }
        }
    }

    /// Returns [`Error::Refused`] if a commit may not wait for a full backlog.
    pub fn check_backlog_policy(&self) -> Result<(), Error> {
        match self.get_config().backlog_policy {
            BacklogPolicy::Wait => Ok(()),
            BacklogPolicy::Refuse => Err(self.record_refusal()),
        }
    }

    /// Counts a refusal, and returns its error.
    pub fn record_refusal(&self) -> Error {
        self.context.store.backlog.refusal_count.fetch_add(1, Ordering::Relaxed);
        Error::Refused
    }

    /// Records that a call was not applied because the generation stopped.
    pub fn record_abandoned_call(&self) {
        self.has_abandoned_call.store(true, Ordering::Release);
    }

    /// Returns `None` in a forked child, where another thread of the parent may have held their lock.
    pub fn get_call_failures(&self) -> Option<&Arc<CallFailures>> {
        self.writer.progress.process.check_not_forked().ok().map(|()| &self.call_failures)
    }

    /// Returns the unobserved failures that a barrier behind every ended call covers.
    pub fn cover_failures(&self) -> Option<CoveredFailures> {
        self.get_call_failures()?.cover()
    }

    pub fn has_abandoned_call(&self) -> bool {
        self.has_abandoned_call.load(Ordering::Acquire)
    }

    /// Makes a commit visible, hands it to the flusher and returns its sequence. `update_cache`
    /// applies `patches` to the cache. `reservation` covers the commit's charge.
    pub fn publish(
        &self,
        patches: &mut Vec<u8>,
        reservation: Reservation,
        mut timing: CallTiming,
        update_cache: impl FnOnce(&mut PageCache, &[u8]),
    ) -> Result<u64, StopReason> {
        let mut cache = self.cache.lock();
        self.check_running()?;
        let sequence = cache.get_sequence() + 1;
        update_cache(&mut cache, patches);
        assert_eq!(cache.get_sequence(), sequence, "a commit must advance the cache by one");
        reservation.transfer_to_flusher(compute_commit_charge(patches.len()));
        self.committed.store(sequence, Ordering::Release);
        self.activity.add_bytes(patches.len());
        timing.end_turn(&self.turn_waits, &self.activity);
        self.writer.commit(patches, cache.get_file_size(), timing);
        Ok(sequence)
    }

    /// Ends the timing of a call without a commit. It is reported only if it is slow already.
    #[inline]
    pub fn end_timing(&self, mut timing: CallTiming) {
        timing.end_turn(&self.turn_waits, &self.activity);
        let duration = timing.get_local_duration();
        if !duration.is_zero()
            && duration >= self.get_config().slow_call_threshold
            && self.writer.progress.check_running().is_ok()
        {
            self.writer.report_slow_call(timing);
        }
    }

    pub async fn confirm_ownership(&self) -> Result<(), Error> {
        self.check_owner()?;
        self.check_running()?;
        self.writer.confirm_ownership().await
    }

    pub fn get_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        if ticket.generation.counter != 0 {
            self.check_owner()?;
        }
        match (self.get_last_call_outcome(ticket)?, ticket.first_sequence) {
            (Outcome::Lost, Some(first_sequence)) => {
                match self.get_last_call_outcome(ticket.with_sequence(first_sequence))? {
                    Outcome::Survived => Err(Error::PartlyApplied(ticket.into())),
                    outcome => Ok(outcome),
                }
            }
            (outcome, _) => Ok(outcome),
        }
    }

    fn get_last_call_outcome(&self, ticket: TicketId) -> Result<Outcome, Error> {
        let TicketId { generation, sequence, timeline, kind, .. } = ticket;
        let newest = self.writer.progress.build_ticket_id(self.get_committed());
        match kind {
            TicketKind::Commits => {}
            TicketKind::NotApplied => return Ok(Outcome::Lost),
            TicketKind::Undetermined => {
                let reason = format!("{ticket} was taken before the calls that it covers had run");
                return Err(Error::InvalidTicket(reason));
            }
        }
        if timeline.is_some() && timeline != newest.timeline {
            return Ok(Outcome::Expired);
        }
        // A read-only handle reads only durable commits.
        if generation.counter == 0 && generation.nonce != 0 && timeline.is_some() {
            return Ok(Outcome::Survived);
        }
        if generation < newest.generation {
            return Ok(match self.opened_state.get_outcome(timeline, generation, sequence) {
                pagegate_protocol::Outcome::Survived => Outcome::Survived,
                pagegate_protocol::Outcome::Lost => Outcome::Lost,
                pagegate_protocol::Outcome::Expired => Outcome::Expired,
            });
        }
        if generation > newest.generation || sequence > newest.sequence {
            let reason = format!("{ticket} is later than this generation's newest ticket {newest}");
            return Err(Error::InvalidTicket(reason));
        }
        let running = self.writer.progress.check_running();
        if sequence <= self.writer.progress.get_flushed() {
            return Ok(Outcome::Survived);
        }
        running?;
        Ok(Outcome::Pending)
    }

    /// Returns whether an admitted call is not durable: it is queued, unflushed or lost.
    pub(crate) fn has_unflushed_calls(&self) -> bool {
        self.get_owner().is_some_and(|owner| owner.has_calls())
            || self.has_abandoned_call()
            || self.cover_failures().is_some()
            || self.writer.progress.get_flushed() < self.get_committed()
    }

    /// Stops the generation without a flush.
    pub fn stop(&self, reason: StopReason) {
        self.writer.progress.stop(reason);
        self.writer.abort();
    }

    /// Refuses further commits at once, flushes the earlier ones, and stops with `reason`.
    pub fn stop_after_flush(self: &Arc<Self>, reason: StopReason) {
        self.refuse_commits(reason);
        drop(self.start_close());
    }

    fn refuse_commits(&self, reason: StopReason) {
        // From then on, the close may hold the cache's lock while it writes every page.
        if self.writer.progress.process.check_not_forked().is_ok()
            && self.get_state() < GenerationState::Flushing
        {
            self.writer.progress.run_stop_hook();
            let _cache = self.cache.lock();
            self.flush_reason.get_or_init(|| reason);
            self.advance_state(GenerationState::Flushing);
        }
    }

    /// Refuses further calls. Then, in the background, lets the admitted ones end, flushes their
    /// commits and stops the generation. Every call of this method yields the same result.
    pub fn start_close(
        self: &Arc<Self>,
    ) -> impl Future<Output = Result<(), StopReason>> + Send + use<> {
        let task = self.writer.progress.process.check_not_forked().map(|()| {
            self.advance_state(GenerationState::Closing);
            let calls = self.get_owner().and_then(|owner| owner.close_queue());
            if calls.is_none() {
                self.refuse_commits(StopReason::Closed);
            }
            let generation = self.clone();
            self.get_runtime().handle.spawn(async move {
                let close = || generation.flush_and_close(calls);
                generation.close_result.get_or_init(close).await.clone()
            })
        });
        // The generation keeps the task's runtime alive.
        let generation = self.clone();
        async move {
            let result = join_task(task?).await;
            drop(generation);
            result
        }
    }

    /// As [`Self::start_close`], for a caller who reports the error, so that no drain repeats it.
    pub fn close(self: &Arc<Self>) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let (generation, close) = (self.clone(), self.start_close());
        async move {
            let result = close.await;
            if result == Err(StopReason::Forked) {
                return Ok(result?);
            }
            let registry = &generation.context.registry;
            registry.mark_loss_reported(&generation.name, generation.get_generation());
            result?;
            generation.cover_failures().map_or(Ok(()), |failures| failures.report())
        }
    }

    async fn flush_and_close(
        self: &Arc<Self>,
        calls: Option<oneshot::Receiver<()>>,
    ) -> Result<(), StopReason> {
        if let Some(calls) = calls {
            tokio::select! {
                _ = calls => {}
                _ = self.wait_until_stopped() => {}
            }
        }
        self.refuse_commits(StopReason::Closed);
        let committed = self.get_committed();
        let mut result = self.issue_ticket().await;
        let is_flushed = result.is_ok();
        if let Some(reason) = self.flush_reason.get().filter(|it| **it != StopReason::Closed) {
            self.writer.progress.stop(reason.clone());
            result = result.and(Err(reason.clone()));
        }
        let position = self.writer.close().await.filter(|_| is_flushed);
        if self.is_read_only() {
            self.writer.progress.stop(StopReason::Closed);
        }
        // Without its record the close is not clean, and uses an entry of the history of outcomes.
        if let Err(reason @ StopReason::DurabilityTimeout) = self.writer.progress.check_running() {
            result = result.and(Err(reason));
        }
        let generation = self.clone();
        let release_pages = move || match position {
            Some(position) => {
                generation.cache.lock().retain(generation.name.clone(), position.hash)
            }
            None => generation.cache.lock().clear(),
        };
        self.get_runtime().run_blocking(release_pages).await;
        assert_eq!(self.get_committed(), committed, "a commit has followed the state Flushing");
        self.advance_state(GenerationState::Closed);
        self.unregister();
        result
    }

    fn unregister(&self) {
        let has_lost_calls = self.has_unflushed_calls();
        self.context.registry.unregister(&self.name, self.get_generation(), has_lost_calls);
    }
}

impl Drop for LocalGeneration {
    fn drop(&mut self) {
        self.unregister();
    }
}
