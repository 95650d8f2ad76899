//! Sends the slices of transfers at the rate at which their connection takes them.
//!
//! A slice is read only once the connection's queue is nearly empty, so a receiver's requests hold
//! little memory, and its other replies wait behind few parts. The parts of a repair are also spread
//! over time. Sent at once, they would fill the network queues in front of the acknowledgements of a
//! node that quorums depend on.

use std::num::NonZeroU64;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Server;
use super::replies::ReplyQueue;
use crate::{Completion, Job, TransferInfo};

/// The unsent bytes of a connection above which no further slice is read for it.
const MAX_QUEUED_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A transfer whose slice cannot start for this long is dropped. Its receiver has timed out by then.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// What a waiting job counts beside its records.
const JOB_OVERHEAD_BYTES: usize = 4 << 10;

/// The encoded replies of a slice, and the result of its job.
pub(super) type Slice = (Vec<Vec<u8>>, Completion);

pub(super) struct Transfers {
    runtime: Handle,
    repair_bytes_per_s: NonZeroU64,
}

impl Transfers {
    /// Uses the current tokio runtime.
    pub fn new(repair_bytes_per_s: NonZeroU64) -> Self {
        Self { runtime: Handle::current(), repair_bytes_per_s }
    }
}

/// Runs `job`, a slice of the transfer `info`, in the background. It is dropped if its connection is gone.
pub(super) fn spawn_slice(server: &Server, job: Job, info: TransferInfo) {
    let Some(queue) = server.replies.find(info.connection) else { return };
    let reservation = server.replies.reserve_bytes(&queue, JOB_OVERHEAD_BYTES + info.held_bytes);
    let owner = server.this.upgrade().expect("the caller holds the server");
    server.transfers.runtime.spawn(async move {
        let server = owner;
        let _permit =
            timeout(START_TIMEOUT, wait_for_capacity(&queue, info.is_paced)).await.ok()?;
        let (sender, receiver) = oneshot::channel();
        server.queue_slice(job, queue.role, sender);
        let (frames, completion) = receiver.await.ok()?;
        drop(reservation);
        let _reservation = server.replies.reserve_bytes(&queue, frames.iter().map(Vec::len).sum());
        let rate = info.is_paced.then_some(server.transfers.repair_bytes_per_s);
        push_frames(&queue, frames, rate).await;
        server.update_node(|node, now| node.complete_job(completion, now));
        Some(())
    });
}

/// Waits until a slice may be read for `queue`. A copy for a quorum does not wait for paced ones.
async fn wait_for_capacity(queue: &ReplyQueue, is_paced: bool) -> SemaphorePermit<'_> {
    let permits = if is_paced { &queue.paced_slice_permits } else { &queue.slice_permits };
    let permit = permits.acquire().await.expect("the semaphore is never closed");
    while queue.frames.get_queued_bytes() >= MAX_QUEUED_BYTES {
        sleep(POLL_INTERVAL).await;
    }
    permit
}

/// Pushes `frames` to `queue`, at `bytes_per_s` if that is given, until its connection closes.
async fn push_frames(queue: &ReplyQueue, frames: Vec<Vec<u8>>, bytes_per_s: Option<NonZeroU64>) {
    let mut next_time = Instant::now();
    for frame in frames {
        if !queue.frames.push(&frame) {
            return;
        }
        if let Some(bytes_per_s) = bytes_per_s {
            next_time += Duration::from_secs_f64(frame.len() as f64 / bytes_per_s.get() as f64);
            if next_time > Instant::now() + POLL_INTERVAL {
                sleep_until(next_time).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagegate_protocol::Role;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn paced_replies_leave_at_the_configured_rate() {
        let (queue, reply_bytes) = (Arc::new(ReplyQueue::new(Role::Host)), 1000);
        let (sending_queue, rate) = (queue.clone(), NonZeroU64::new(reply_bytes as u64));
        let frames = vec![vec![0; reply_bytes]; 3];
        tokio::spawn(async move { push_frames(&sending_queue, frames, rate).await });
        sleep(Duration::from_millis(500)).await;
        for expected_count in [1, 2, 3, 3] {
            assert_eq!(queue.frames.get_queued_bytes(), expected_count * reply_bytes);
            sleep(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_slice_is_read_for_a_connection_that_does_not_take_its_replies() {
        let queue = ReplyQueue::new(Role::Host);
        let start_slice = |is_paced| timeout(START_TIMEOUT, wait_for_capacity(&queue, is_paced));
        let mut paced_permits = Vec::new();
        while let Ok(permit) = start_slice(true).await {
            paced_permits.push(permit);
        }
        assert_eq!(paced_permits.len(), super::super::replies::MAX_SLICE_COUNT);
        assert!(start_slice(false).await.is_ok());
        queue.frames.push(&vec![0; MAX_QUEUED_BYTES]);
        assert!(start_slice(false).await.is_err());
    }
}
