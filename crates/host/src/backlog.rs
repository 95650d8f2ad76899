//! The bounds on unflushed bytes, for each database and for the host.
//!
//! A database's [`Account`] takes host budget in granules and charges commits against those, so a
//! commit rarely touches the host's lock. Invariants:
//!
//! 1. `Account::used_bytes <= Account::granted_bytes`.
//! 2. The host's `used_bytes` is the sum of all grants and of the send queues.
//! 3. It never exceeds the limit. Busy databases and long send queues stop at seven eighths of it,
//!    not counting the databases that are within their share of the reserve.
//!    Of the rest, quiet databases share one half, and short send queues have the other, so a full
//!    backlog can always be sent. A commit of up to seven eighths is also admitted once all other
//!    grants would fit the quiet databases' half, which they never leave while they commit.
//! 4. Long send queues grow only while all queues hold at most half of the limit, and short ones
//!    three quarters, so that many slow nodes cannot take the budget of busy databases.
//! 5. A granule shrinks as databases open, so that unused grants take half of that half.
//!
//! Lock order: account, then host.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use crate::error::Error;

const MAX_GRANULE_BYTES: usize = 16 << 10;

/// While half of the quiet databases' reserve is free, one of them may hold this many shares of it.
/// Busy databases are counted in the shares, but never use theirs.
const MAX_BORROWED_SHARE_COUNT: usize = 3;

pub(crate) struct HostBacklog {
    limit_bytes: usize,
    busy_limit_bytes: usize,
    database_limit_bytes: usize,
    /// It follows `account_count`.
    granule_bytes: AtomicUsize,
    account_count: AtomicUsize,
    /// The sum of the grants that are within their account's share of the reserve.
    quiet_bytes: AtomicUsize,
    pub refusal_count: AtomicU64,
    state: Mutex<HostState>,
}

#[derive(Default)]
struct HostState {
    used_bytes: usize,
    peak_bytes: usize,
    queued_bytes: usize,
    served_waiter_count: u64,
    /// The budget that [`Account::release`] has returned.
    flushed_bytes: u64,
    /// Whether a request has been denied since the last release. Its task may not be among `waiters` yet.
    has_denied_request: bool,
    /// First-in, first-out for each [`Priority`].
    waiters: [VecDeque<(usize, oneshot::Sender<Grant>)>; 2],
}

#[derive(Clone, Copy)]
enum Priority {
    Quiet,
    Busy,
}

/// Host budget on its way to a waiter. It returns to the host if the waiter has been cancelled.
struct Grant {
    host: Arc<HostBacklog>,
    bytes: usize,
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.host.release(self.bytes, false);
    }
}

impl HostBacklog {
    pub fn new(limit_bytes: usize, database_limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            busy_limit_bytes: limit_bytes - limit_bytes / 8,
            database_limit_bytes,
            granule_bytes: AtomicUsize::new(1),
            account_count: AtomicUsize::new(0),
            quiet_bytes: AtomicUsize::new(0),
            refusal_count: AtomicU64::new(0),
            state: Mutex::default(),
        })
    }

    pub fn get_peak_bytes(&self) -> usize {
        self.state.lock().peak_bytes
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.state.lock().queued_bytes
    }

    /// Returns the budget that the databases hold.
    pub fn get_commit_bytes(&self) -> usize {
        let state = self.state.lock();
        state.used_bytes - state.queued_bytes
    }

    /// Returns whether a commit waits or is about to wait for the host's limit, and not only for its database's.
    #[cold]
    pub fn has_waiters(&self) -> bool {
        let state = self.state.lock();
        state.has_denied_request || state.waiters.iter().any(|waiters| !waiters.is_empty())
    }

    pub fn get_flushed_bytes(&self) -> u64 {
        self.state.lock().flushed_bytes
    }

    #[cfg(test)]
    pub fn get_free_bytes(&self) -> usize {
        self.limit_bytes - self.state.lock().used_bytes
    }

    /// Returns the size of each of the two reserves: for quiet databases, and for short send queues.
    pub fn get_reserve_bytes(&self) -> usize {
        (self.limit_bytes - self.busy_limit_bytes) / 2
    }

    /// Charges `bytes` that are about to enter a send queue. Returns false if there is no space.
    pub fn try_charge_queue(&self, bytes: usize, is_queue_short: bool) -> bool {
        let limit_bytes = if is_queue_short { self.limit_bytes } else { self.get_busy_limit() };
        let mut state = self.state.lock();
        let has_space = state.used_bytes + bytes <= limit_bytes
            && (is_queue_short || state.queued_bytes + bytes <= self.limit_bytes / 2);
        if has_space {
            state.queued_bytes += bytes;
            state.add_used_bytes(bytes);
        }
        has_space
    }

    /// Returns whether a send queue that is not empty may count as short.
    pub fn can_short_queues_grow(&self) -> bool {
        self.get_queued_bytes() <= self.limit_bytes / 4 * 3
    }

    /// Frees `bytes` that have left the send queues.
    pub fn release_queue(self: &Arc<Self>, bytes: usize) {
        let mut state = self.state.lock();
        state.queued_bytes -= bytes;
        state.used_bytes -= bytes;
        self.serve_waiters(state);
    }

    /// Returns a function that tells whether the waiters have advanced since its previous call: a
    /// running generation has returned space, and a waiter was served or the backlog has shrunk.
    /// The space of a generation that stops is no progress of the store.
    pub fn observe_progress(&self) -> impl FnMut() -> bool + Send {
        let get_position = || {
            let state = self.state.lock();
            (state.flushed_bytes, (state.served_waiter_count, Reverse(state.used_bytes)))
        };
        let mut previous_position = get_position();
        move || {
            let position = get_position();
            let previous = std::mem::replace(&mut previous_position, position);
            position.0 > previous.0 && position.1 > previous.1
        }
    }

    fn set_account_count(&self, account_count: usize) {
        let granule_bytes = self.get_reserve_bytes() / 4 / account_count.max(1);
        let max_bytes = (self.limit_bytes >> 16).clamp(1, MAX_GRANULE_BYTES);
        self.granule_bytes.store(granule_bytes.clamp(1, max_bytes), Relaxed);
    }

    /// Returns the `used_bytes` at which busy databases and long send queues stop.
    fn get_busy_limit(&self) -> usize {
        self.busy_limit_bytes + self.quiet_bytes.load(Relaxed).min(self.get_reserve_bytes())
    }

    fn get_share_bytes(&self) -> usize {
        self.get_reserve_bytes() / self.account_count.load(Relaxed).max(1)
    }

    fn get_priority(&self, backlog_bytes: usize) -> Priority {
        let share_bytes = self.get_share_bytes();
        let is_half_free = || {
            let state = self.state.lock();
            // Borrowers must not take the space that the first busy waiter needs.
            let waiter = state.waiters[Priority::Busy as usize].front();
            state.used_bytes - state.queued_bytes + waiter.map_or(0, |(bytes, _)| *bytes)
                <= self.busy_limit_bytes + self.get_reserve_bytes() / 2
        };
        let is_quiet = backlog_bytes <= share_bytes
            || (backlog_bytes <= MAX_BORROWED_SHARE_COUNT * share_bytes && is_half_free());
        if is_quiet { Priority::Quiet } else { Priority::Busy }
    }

    fn has_space(&self, state: &HostState, bytes: usize, priority: Priority) -> bool {
        let used_bytes = state.used_bytes + bytes;
        match priority {
            Priority::Busy => {
                used_bytes <= self.get_busy_limit()
                    || (state.used_bytes - state.queued_bytes <= self.get_reserve_bytes()
                        && used_bytes <= self.limit_bytes)
            }
            Priority::Quiet => {
                used_bytes <= self.limit_bytes
                    && used_bytes - state.queued_bytes
                        <= self.limit_bytes - self.get_reserve_bytes()
            }
        }
    }

    fn try_take(&self, bytes: usize, priority: Priority) -> bool {
        let mut state = self.state.lock();
        let waiters = &mut state.waiters[priority as usize];
        while waiters.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
        let is_granted = waiters.is_empty() && self.has_space(&state, bytes, priority);
        if is_granted {
            state.add_used_bytes(bytes);
        }
        state.has_denied_request |= !is_granted;
        is_granted
    }

    async fn take(self: &Arc<Self>, bytes: usize, priority: Priority) -> Grant {
        /// Serves the waiters behind one that was cancelled.
        struct CancellationGuard<'a>(&'a Arc<HostBacklog>);
        impl Drop for CancellationGuard<'_> {
            fn drop(&mut self) {
                self.0.serve_waiters(self.0.state.lock());
            }
        }
        let _guard = CancellationGuard(self);
        let (sender, receiver) = oneshot::channel();
        self.state.lock().waiters[priority as usize].push_back((bytes, sender));
        self.serve_waiters(self.state.lock());
        receiver.await.expect("a waiter is removed only when it is served or cancelled")
    }

    fn release(self: &Arc<Self>, bytes: usize, is_flush: bool) {
        if bytes > 0 {
            let mut state = self.state.lock();
            state.flushed_bytes += if is_flush { bytes as u64 } else { 0 };
            state.used_bytes -= bytes;
            state.has_denied_request = false;
            self.serve_waiters(state);
        }
    }

    fn serve_waiters(self: &Arc<Self>, mut state: MutexGuard<'_, HostState>) {
        assert!(state.queued_bytes <= state.used_bytes, "the send queues exceed the backlog");
        assert!(state.used_bytes <= self.limit_bytes, "the backlog exceeds host_backlog_mib");
        let mut served = Vec::new();
        for priority in [Priority::Quiet, Priority::Busy] {
            while let Some((bytes, sender)) = state.waiters[priority as usize].front() {
                let bytes = if sender.is_closed() { 0 } else { *bytes };
                if bytes > 0 && !self.has_space(&state, bytes, priority) {
                    break;
                }
                state.add_used_bytes(bytes);
                state.served_waiter_count += u64::from(bytes > 0);
                let waiter = state.waiters[priority as usize].pop_front();
                served.extend(waiter.map(|(_, sender)| (bytes, sender)));
            }
        }
        drop(state);
        for (bytes, sender) in served {
            drop(sender.send(Grant { host: self.clone(), bytes }));
        }
    }
}

impl HostState {
    fn add_used_bytes(&mut self, bytes: usize) {
        self.used_bytes += bytes;
        self.peak_bytes = self.peak_bytes.max(self.used_bytes);
    }
}

/// The backlog of one generation.
pub(crate) struct Account {
    host: Arc<HostBacklog>,
    state: Mutex<AccountState>,
    released: Notify,
}

#[derive(Default)]
struct AccountState {
    used_bytes: usize,
    granted_bytes: usize,
    /// Its part of the host's `quiet_bytes`.
    quiet_bytes: usize,
    has_waiter: bool,
    is_closed: bool,
}

impl Account {
    pub fn new(host: Arc<HostBacklog>) -> Self {
        host.set_account_count(host.account_count.fetch_add(1, Relaxed) + 1);
        Self { host, state: Mutex::default(), released: Notify::new() }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.state.lock().used_bytes
    }

    /// Returns [`Error::TooLarge`] if a commit of `bytes` can never be admitted.
    pub fn check_size(&self, bytes: usize) -> Result<(), Error> {
        match self.host.busy_limit_bytes {
            limit_bytes if bytes > limit_bytes => {
                Err(Error::TooLarge { required_bytes: bytes, limit_bytes })
            }
            _ => Ok(()),
        }
    }

    /// Changes a reservation of `held_bytes`, possibly 0, to `bytes`. Returns false, and changes
    /// nothing, if there is no space.
    pub fn try_reserve(&self, held_bytes: usize, bytes: usize) -> bool {
        if bytes <= held_bytes {
            self.release(held_bytes - bytes);
            return true;
        }
        let mut state = self.state.lock();
        if state.is_closed || !self.has_space(state.used_bytes - held_bytes, bytes) {
            return false;
        }
        let used_bytes = state.used_bytes - held_bytes + bytes;
        if used_bytes > state.granted_bytes {
            let missing_bytes = used_bytes - state.granted_bytes;
            let grant_bytes = missing_bytes.max(self.host.granule_bytes.load(Relaxed));
            if !self.host.try_take(grant_bytes, self.host.get_priority(used_bytes)) {
                return false;
            }
            state.granted_bytes += grant_bytes;
            self.update_quiet_bytes(&mut state);
        }
        state.used_bytes = used_bytes;
        true
    }

    /// Waits for space and reserves `bytes`, which have passed [`Self::check_size`]. The caller
    /// holds no other reservation, and cancels the wait when the generation stops. Cancel-safe.
    pub async fn reserve(&self, bytes: usize) {
        let used_bytes = loop {
            let released = self.released.notified();
            {
                let mut state = self.state.lock();
                if self.has_space(state.used_bytes, bytes) {
                    break state.used_bytes + bytes;
                }
                state.has_waiter = true;
            }
            released.await;
        };
        let mut grant = self.host.take(bytes, self.host.get_priority(used_bytes)).await;
        let mut state = self.state.lock();
        if !state.is_closed {
            state.used_bytes += bytes;
            state.granted_bytes += std::mem::take(&mut grant.bytes);
            self.update_quiet_bytes(&mut state);
        }
    }

    fn has_space(&self, used_bytes: usize, bytes: usize) -> bool {
        used_bytes == 0 || used_bytes + bytes <= self.host.database_limit_bytes
    }

    /// Frees `bytes` of reservations or flushed commits.
    pub fn release(&self, bytes: usize) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        assert!(bytes <= state.used_bytes, "a database releases more backlog than it holds");
        state.used_bytes -= bytes;
        if std::mem::take(&mut state.has_waiter) {
            self.released.notify_waiters();
        }
        let granule_bytes = self.host.granule_bytes.load(Relaxed);
        if state.granted_bytes - state.used_bytes >= 2 * granule_bytes {
            self.return_grants(state, granule_bytes);
        }
    }

    /// Returns all unused budget to the host.
    pub fn trim(&self) {
        self.return_grants(self.state.lock(), 0);
    }

    /// Returns everything to the host. Later reservations fail and later releases do nothing.
    pub fn close(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_closed, true) {
            self.host.set_account_count(self.host.account_count.fetch_sub(1, Relaxed) - 1);
            state.used_bytes = 0;
            self.return_grants(state, 0);
        }
    }

    fn update_quiet_bytes(&self, state: &mut AccountState) {
        let is_quiet = state.granted_bytes <= self.host.get_share_bytes();
        let quiet_bytes = if is_quiet { state.granted_bytes } else { 0 };
        let previous_bytes = std::mem::replace(&mut state.quiet_bytes, quiet_bytes);
        self.host.quiet_bytes.fetch_add(quiet_bytes.wrapping_sub(previous_bytes), Relaxed);
    }

    fn return_grants(&self, mut state: MutexGuard<'_, AccountState>, kept_bytes: usize) {
        assert!(state.used_bytes <= state.granted_bytes, "a database's backlog exceeds its grant");
        let returned_bytes = state.granted_bytes - state.used_bytes - kept_bytes;
        state.granted_bytes -= returned_bytes;
        self.update_quiet_bytes(&mut state);
        drop(state);
        // Only `release` keeps a granule.
        self.host.release(returned_bytes, kept_bytes > 0);
    }
}

/// Backlog that is reserved for one commit. Dropping it returns the bytes.
pub struct Reservation {
    account: Arc<Account>,
    bytes: usize,
}

impl Reservation {
    pub(crate) fn try_new(account: &Arc<Account>, bytes: usize) -> Option<Self> {
        account.try_reserve(0, bytes).then(|| Self { account: account.clone(), bytes })
    }

    /// As [`Account::reserve`].
    pub(crate) async fn wait(account: &Arc<Account>, bytes: usize) -> Self {
        account.reserve(bytes).await;
        Self { account: account.clone(), bytes }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Leaves the release of `charge_bytes` to the flusher, and returns the rest.
    pub(crate) fn transfer_to_flusher(mut self, charge_bytes: usize) {
        assert!(charge_bytes <= self.bytes, "a commit's charge exceeds its reservation");
        self.bytes -= charge_bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.account.release(self.bytes);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.close();
    }
}
