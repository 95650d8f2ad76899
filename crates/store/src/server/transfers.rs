//! Sends the slices of transfers at the rate at which their connection takes them.
//!
//! A slice is read only once the connection's queue is nearly empty, so a receiver's requests hold
//! little memory, and its other replies wait behind few parts. The copies for which no quorum waits
//! also share a rate, and their parts are spread over time. Sent at once, they would fill the network
//! queues in front of the acknowledgements of a node that every quorum depends on. A copy stops
//! waiting as soon as another member of its shard fails.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use pagegate_replication::replica::Pace;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{SemaphorePermit, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::Server;
use super::replies::{ReplyQueue, Reservation};
use crate::{Completion, Job, TransferInfo};

/// The rate of all copies of [`Pace::CatchUp`]; see `journal/catch-up.md`.
const CATCH_UP_BYTES_PER_S: NonZeroU64 = NonZeroU64::new(64 << 20).expect("it is not zero");
/// The unsent bytes of a connection above which no further slice is read for it.
const MAX_QUEUED_BYTES: usize = 2 << 20;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const URGENCY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The transfers of a connection that takes no reply for this long are dropped.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const STALL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// What a waiting job counts beside its records.
const JOB_OVERHEAD_BYTES: usize = 4 << 10;

/// The encoded replies of a slice, and the result of its job.
pub(super) type Slice = (Vec<Vec<u8>>, Completion);

/// Spaces the frames of any number of transfers.
struct RateLimiter {
    bytes_per_s: NonZeroU64,
    /// The time up to which the frames so far have used the rate.
    used_until: Mutex<Instant>,
}

impl RateLimiter {
    fn new(bytes_per_s: NonZeroU64) -> Self {
        Self { bytes_per_s, used_until: Mutex::new(Instant::now()) }
    }

    /// Waits until a frame of `byte_count` bytes may leave. Idle time earns no burst.
    async fn wait_for_turn(&self, byte_count: usize) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s.get() as f64);
        let now = Instant::now();
        let start = {
            let mut used_until = self.used_until.lock();
            let start = now.max(*used_until);
            *used_until = start + duration;
            start
        };
        if start > now + TIMER_RESOLUTION {
            sleep_until(start - TIMER_RESOLUTION).await;
        }
    }
}

pub(super) struct Transfers {
    runtime: Handle,
    catch_up_limiter: RateLimiter,
    repair_limiter: RateLimiter,
    is_stopped: watch::Sender<bool>,
}

impl Transfers {
    /// Uses the current tokio runtime.
    pub fn new(repair_bytes_per_s: NonZeroU64) -> Self {
        Self {
            runtime: Handle::current(),
            catch_up_limiter: RateLimiter::new(CATCH_UP_BYTES_PER_S),
            repair_limiter: RateLimiter::new(repair_bytes_per_s),
            is_stopped: watch::Sender::new(false),
        }
    }

    /// Ends the task of each current and later slice. One that waited for a stopped job thread would
    /// keep the server, and thus the lock of its data directory, forever.
    pub fn stop_slices(&self) {
        self.is_stopped.send_replace(true);
    }

    fn find_limiter(&self, pace: Pace) -> Option<&RateLimiter> {
        match pace {
            Pace::Urgent => None,
            Pace::CatchUp => Some(&self.catch_up_limiter),
            Pace::Repair => Some(&self.repair_limiter),
        }
    }
}

/// Runs `job`, a slice of the transfer `info`, in the background. It is dropped if its connection is gone.
pub(super) fn spawn_slice(server: &Server, job: Job, info: TransferInfo) {
    let Some(queue) = server.replies.find(info.connection) else { return };
    let reservation = server.replies.reserve_bytes(&queue, JOB_OVERHEAD_BYTES + info.held_bytes);
    let owner = server.this.upgrade().expect("the caller holds the server");
    server.transfers.runtime.spawn(async move {
        let mut is_stopped = owner.transfers.is_stopped.subscribe();
        tokio::select! {
            _ = send_slice(&owner, &queue, (job, info), reservation) => {}
            _ = is_stopped.wait_for(|is_stopped| *is_stopped) => {}
        }
    });
}

async fn send_slice(
    server: &Server,
    queue: &Arc<ReplyQueue>,
    (job, info): (Job, TransferInfo),
    reservation: Reservation,
) -> Option<()> {
    let is_urgent = || server.node.lock().get_replica().is_copy_urgent(queue.role, info.database);
    let (pace, _permit) = tokio::select! {
        biased;
        start = wait_for_start(queue, info.pace, is_urgent) => start,
        () = wait_for_stall(queue) => return None,
    };
    server.replies.find(info.connection)?;
    let (sender, receiver) = oneshot::channel();
    server.queue_slice(job, pace, sender);
    let (frames, completion) = receiver.await.ok()?;
    drop(reservation);
    let _reservation = server.replies.reserve_bytes(queue, frames.iter().map(Vec::len).sum());
    push_frames(queue, frames, server.transfers.find_limiter(pace), is_urgent).await;
    server.update_node(|node, now| node.complete_job(completion, now));
    Some(())
}

/// Resolves once `queue` has been full and unchanged for `START_TIMEOUT`. A slice that only waits
/// for its turn has no timeout, since its receiver would only ask again.
async fn wait_for_stall(queue: &ReplyQueue) {
    let (mut queued_bytes, mut last_change) = (0, Instant::now());
    while last_change.elapsed() < START_TIMEOUT {
        sleep(STALL_POLL_INTERVAL).await;
        let previous_bytes = std::mem::replace(&mut queued_bytes, queue.frames.get_queued_bytes());
        if queued_bytes != previous_bytes || queued_bytes < MAX_QUEUED_BYTES {
            last_change = Instant::now();
        }
    }
}

async fn wait_for_urgency(is_urgent: impl Fn() -> bool) {
    while !is_urgent() {
        sleep(URGENCY_POLL_INTERVAL).await;
    }
}

/// As [`wait_for_capacity`], at `pace` until `is_urgent`. Also returns the pace of the permit.
async fn wait_for_start(
    queue: &ReplyQueue,
    pace: Pace,
    is_urgent: impl Fn() -> bool,
) -> (Pace, SemaphorePermit<'_>) {
    tokio::select! {
        biased;
        permit = wait_for_capacity(queue, pace) => (pace, permit),
        () = wait_for_urgency(is_urgent), if pace != Pace::Urgent => {
            (Pace::Urgent, wait_for_capacity(queue, Pace::Urgent).await)
        }
    }
}

/// Waits until a slice of `pace` may be read for `queue`.
async fn wait_for_capacity(queue: &ReplyQueue, pace: Pace) -> SemaphorePermit<'_> {
    let permits = &queue.slice_permits[pace as usize];
    let permit = permits.acquire().await.expect("the semaphore is never closed");
    while queue.frames.get_queued_bytes() >= MAX_QUEUED_BYTES {
        sleep(POLL_INTERVAL).await;
    }
    permit
}

/// Pushes `frames` to `queue` until its connection closes. `limiter` applies until `is_urgent`.
async fn push_frames(
    queue: &ReplyQueue,
    frames: Vec<Vec<u8>>,
    mut limiter: Option<&RateLimiter>,
    is_urgent: impl Fn() -> bool,
) {
    let mut urgency = std::pin::pin!(wait_for_urgency(is_urgent));
    for frame in frames {
        if let Some(turn) = limiter.map(|limiter| limiter.wait_for_turn(frame.len())) {
            tokio::select! {
                biased;
                () = turn => {}
                () = &mut urgency => limiter = None,
            }
        }
        if !queue.frames.push(&frame) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::Role;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_replies_of_all_connections_share_one_rate() {
        const REPLY_BYTES: usize = 1000;
        let queues = [Role::Host; 2].map(ReplyQueue::new);
        let limiter = RateLimiter::new(NonZeroU64::new(REPLY_BYTES as u64).unwrap());
        let send =
            |queue| push_frames(queue, vec![vec![0; REPLY_BYTES]; 2], Some(&limiter), || false);
        let check_progress = async {
            sleep(Duration::from_millis(500)).await;
            for expected_count in [1, 2, 3, 4, 4] {
                let bytes: usize = queues.iter().map(|it| it.frames.get_queued_bytes()).sum();
                assert_eq!(bytes, expected_count * REPLY_BYTES);
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::join!(send(&queues[0]), send(&queues[1]), check_progress);
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_becomes_urgent_waits_neither_for_the_rate_nor_for_other_copies() {
        let (queue, limiter) = (ReplyQueue::new(Role::Host), RateLimiter::new(NonZeroU64::MIN));
        let failure_time = Instant::now() + Duration::from_secs(5);
        let is_urgent = || Instant::now() >= failure_time;
        let semaphore = &queue.slice_permits[Pace::Repair as usize];
        semaphore.forget_permits(semaphore.available_permits());
        let ((pace, _permit), ()) = tokio::join!(
            wait_for_start(&queue, Pace::Repair, is_urgent),
            push_frames(&queue, vec![vec![0; 1000]; 3], Some(&limiter), is_urgent),
        );
        assert_eq!((pace, queue.frames.get_queued_bytes()), (Pace::Urgent, 3000));
        assert!((failure_time..=failure_time + URGENCY_POLL_INTERVAL).contains(&Instant::now()));
    }

    #[tokio::test(start_paused = true)]
    async fn no_slice_is_read_for_a_connection_that_does_not_take_its_replies() {
        let queue = ReplyQueue::new(Role::Host);
        let start_slice = |pace| timeout(START_TIMEOUT, wait_for_capacity(&queue, pace));
        let mut repair_permits = Vec::new();
        while let Ok(permit) = start_slice(Pace::Repair).await {
            repair_permits.push(permit);
        }
        assert_eq!(repair_permits.len(), super::super::replies::MAX_SLICE_COUNT);
        assert!(start_slice(Pace::Urgent).await.is_ok());
        queue.frames.push(&vec![0; MAX_QUEUED_BYTES]);
        assert!(start_slice(Pace::Urgent).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_slice_is_dropped_only_if_its_connection_takes_no_reply() {
        let queue = ReplyQueue::new(Role::Host);
        assert!(timeout(10 * START_TIMEOUT, wait_for_stall(&queue)).await.is_err());
        queue.frames.push(&vec![0; MAX_QUEUED_BYTES]);
        assert!(timeout(2 * START_TIMEOUT, wait_for_stall(&queue)).await.is_ok());
    }
}
