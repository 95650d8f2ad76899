//! The `flushed` counter of one generation, and the tasks that wait for it.
//!
//! Invariant: `flushed` and `stop_reason` change only under the `waiters` lock, and neither changes
//! after a stop. A ticket therefore has one result for ever.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{Generation, Timeline};
use pagegate_replication::client::StopReason;
use parking_lot::Mutex;

use crate::fork::ProcessMarker;
use crate::ticket_id::{TicketId, TicketKind};

/// An empty list with a larger capacity than this is freed.
const RETAINED_WAITER_COUNT: usize = 64;

/// Follows any number of generations without a waiter for each commit. Its methods are called under
/// a generation's lock, so they must not block or use a ticket.
pub trait ProgressObserver: Send + Sync {
    /// The commits up to `flushed` of the generation with `key` are durable.
    fn handle_flushed(&self, key: u32, flushed: u64);
    /// The generation with `key` has stopped. No call for it follows.
    fn handle_stop(&self, key: u32);
}

/// The durable sequence of one generation, and why it stopped.
/// The fields that every commit uses come first.
#[repr(C)]
pub struct Progress {
    flushed: AtomicU64,
    pub(crate) process: ProcessMarker,
    /// Whether `stop_reason` is set.
    is_stopped: AtomicBool,
    waiters: Mutex<Waiters>,
    pub generation: Generation,
    /// `None` until an import has created the database.
    timeline: Option<Timeline>,
    stop_reason: OnceLock<StopReason>,
    stop_hook: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
#[repr(C)]
struct Waiters {
    /// Any one waiter. A generation with one output gate has no other, and never touches `list`'s buffer.
    inline: Option<(WaiterKey, Waker)>,
    /// Ordered by key.
    list: VecDeque<(WaiterKey, Waker)>,
    id_count: u64,
    observer: Option<(Arc<dyn ProgressObserver>, u32)>,
}

/// The awaited sequence, and an identifier that is unique within the generation.
pub(crate) type WaiterKey = (u64, NonZeroU64);

impl Waiters {
    fn pop_resolved(&mut self, flushed: u64) -> Option<Waker> {
        let is_resolved = |(key, _): &mut (WaiterKey, Waker)| key.0 <= flushed;
        let waiter =
            self.inline.take_if(is_resolved).or_else(|| self.list.pop_front_if(is_resolved));
        waiter.map(|(_, waker)| waker)
    }

    /// Returns the previous waker of `key`, to be dropped outside of the lock.
    fn set_waker(&mut self, key: WaiterKey, waker: &Waker) -> Option<Waker> {
        let current = match (self.find_index(key), &mut self.inline) {
            (Ok(index), _) => &mut self.list[index].1,
            (_, Some((inline_key, current))) if *inline_key == key => current,
            (_, inline @ None) => {
                *inline = Some((key, waker.clone()));
                return None;
            }
            (Err(index), _) => {
                self.list.insert(index, (key, waker.clone()));
                return None;
            }
        };
        (!current.will_wake(waker)).then(|| std::mem::replace(current, waker.clone()))
    }

    fn remove_waiter(&mut self, key: WaiterKey) -> Option<(WaiterKey, Waker)> {
        let inline = self.inline.take_if(|(inline_key, _)| *inline_key == key);
        inline.or_else(|| self.list.remove(self.find_index(key).ok()?))
    }

    fn find_index(&self, key: WaiterKey) -> Result<usize, usize> {
        match self.list.back() {
            Some((last_key, _)) if *last_key < key => Err(self.list.len()),
            _ => self.list.binary_search_by_key(&key, |(key, _)| *key),
        }
    }
}

impl Progress {
    pub fn new(generation: Generation, timeline: Option<Timeline>, flushed: u64) -> Self {
        let (stop_reason, stop_hook, waiters) = Default::default();
        let process = ProcessMarker::from_current_process();
        Self {
            generation,
            timeline,
            process,
            flushed: AtomicU64::new(flushed),
            is_stopped: AtomicBool::new(false),
            stop_reason,
            stop_hook,
            waiters,
        }
    }

    /// Returns the memory that every commit uses, without reading it.
    #[inline]
    pub(crate) fn get_working_set(self: &Arc<Self>) -> AddressRange {
        let AddressRange { start, length } = AddressRange::from_arc(self);
        let cold_bytes = size_of::<Self>() - std::mem::offset_of!(Self, generation);
        AddressRange { start, length: length - cold_bytes }
    }

    /// Returns the identifier of the commits up to `sequence`.
    pub fn build_ticket_id(&self, sequence: u64) -> TicketId {
        let Self { generation, timeline, .. } = *self;
        TicketId { generation, sequence, timeline, kind: TicketKind::Commits, first_sequence: None }
    }

    #[inline]
    pub fn get_flushed(&self) -> u64 {
        self.flushed.load(Ordering::Acquire)
    }

    /// Returns the reason if the generation has stopped.
    #[inline]
    pub fn check_running(&self) -> Result<(), StopReason> {
        self.process.check_not_forked()?;
        match self.is_stopped.load(Ordering::Acquire) {
            false => Ok(()),
            true => Err(self.stop_reason.wait().clone()),
        }
    }

    /// Reports every later change to `observer`, with `key`.
    pub fn set_observer(&self, observer: Arc<dyn ProgressObserver>, key: u32) {
        self.waiters.lock().observer = Some((observer, key));
    }

    /// Makes `hook` run at least once before a later stop is visible, or now if one has occurred.
    pub(crate) fn set_stop_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        assert!(self.stop_hook.set(Box::new(hook)).is_ok(), "the stop hook is set already");
        // The lock orders this check against the second call of the hook in a concurrent `stop`.
        drop(self.waiters.lock());
        if self.check_running().is_err() {
            self.run_stop_hook();
        }
    }

    pub(crate) fn run_stop_hook(&self) {
        self.stop_hook.get().inspect(|hook| hook());
    }

    /// Raises `flushed` and appends the tasks to wake to `wakers`. Does nothing after a stop.
    pub fn advance(&self, flushed: u64, wakers: &mut Vec<Waker>) {
        let mut waiters = self.waiters.lock();
        if self.is_stopped.load(Ordering::Relaxed) || flushed <= self.get_flushed() {
            return;
        }
        self.flushed.store(flushed, Ordering::Release);
        if let Some((observer, key)) = &waiters.observer {
            observer.handle_flushed(*key, flushed);
        }
        while let Some(waker) = waiters.pop_resolved(flushed) {
            if !wakers.last().is_some_and(|last| last.will_wake(&waker)) {
                AddressRange { start: waker.data().addr(), length: 1 }.prefetch_for_write();
                wakers.push(waker);
            }
        }
        if waiters.list.is_empty() {
            waiters.list.shrink_to(RETAINED_WAITER_COUNT);
        }
    }

    /// Stops the generation and fails every waiter. The first reason is kept.
    pub fn stop(&self, reason: StopReason) {
        self.run_stop_hook();
        let mut waiters = self.waiters.lock();
        self.stop_reason.get_or_init(|| reason);
        self.is_stopped.store(true, Ordering::Release);
        if let Some((observer, key)) = waiters.observer.take() {
            observer.handle_stop(key);
        }
        let (inline, list) = (waiters.inline.take(), std::mem::take(&mut waiters.list));
        drop(waiters);
        self.run_stop_hook();
        inline.into_iter().chain(list).for_each(|(_, waker)| waker.wake());
    }

    /// Polls for `flushed >= sequence`. `id` names the caller's entry in the list of waiters.
    pub(crate) fn poll_sequence(
        &self,
        sequence: u64,
        id: &mut Option<NonZeroU64>,
        waker: &Waker,
    ) -> Poll<Result<(), StopReason>> {
        if sequence <= self.get_flushed() {
            return Poll::Ready(Ok(()));
        }
        self.process.check_not_forked()?;
        let mut waiters = self.waiters.lock();
        if sequence <= self.get_flushed() {
            return Poll::Ready(Ok(()));
        }
        self.check_running()?;
        let id = id.get_or_insert_with(|| {
            waiters.id_count += 1;
            NonZeroU64::MIN.saturating_add(waiters.id_count)
        });
        let previous_waker = waiters.set_waker((sequence, *id), waker);
        // Dropping a waker can drop a task and its tickets, which take this lock.
        drop(waiters);
        drop(previous_waker);
        Poll::Pending
    }

    pub(crate) fn remove_waiter(&self, key: WaiterKey) {
        if key.0 > self.get_flushed() && self.process.check_not_forked().is_ok() {
            let mut waiters = self.waiters.lock();
            let removed = waiters.remove_waiter(key);
            drop(waiters);
            drop(removed);
        }
    }

    pub fn count_waiters(&self) -> usize {
        let waiters = self.waiters.lock();
        waiters.list.len() + usize::from(waiters.inline.is_some())
    }
}
