//! Spreads the parts of a repair copy over time. Sent at once, a large database would fill the
//! network queues in front of the acknowledgements of a node that quorums depend on.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use super::replies::ReplyQueue;

pub(super) struct Pacer {
    runtime: Handle,
    bytes_per_s: NonZeroU64,
}

impl Pacer {
    /// Uses the current tokio runtime.
    pub fn new(bytes_per_s: NonZeroU64) -> Self {
        Self { runtime: Handle::current(), bytes_per_s }
    }

    /// Pushes `frames` to `queue` in the background, until its connection closes.
    pub fn send_frames(&self, queue: Arc<ReplyQueue>, frames: Vec<Vec<u8>>) {
        let bytes_per_s = self.bytes_per_s.get() as f64;
        queue.paced_bytes.fetch_add(frames.iter().map(Vec::len).sum(), Relaxed);
        self.runtime.spawn(async move {
            let mut next_time = Instant::now();
            for frame in frames {
                sleep_until(next_time).await;
                next_time += Duration::from_secs_f64(frame.len() as f64 / bytes_per_s);
                if !queue.frames.push(&frame) {
                    return;
                }
                queue.paced_bytes.fetch_sub(frame.len(), Relaxed);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_leave_at_the_configured_rate() {
        let (queue, reply_bytes) = (Arc::new(ReplyQueue::new(pagegate_protocol::Role::Host)), 1000);
        let pacer = Pacer::new(NonZeroU64::new(reply_bytes as u64).unwrap());
        pacer.send_frames(queue.clone(), vec![vec![0; reply_bytes]; 3]);
        tokio::time::sleep(Duration::from_millis(500)).await;
        for expected_count in [1, 2, 3, 3] {
            assert_eq!(queue.frames.get_queued_bytes(), expected_count * reply_bytes);
            assert_eq!(queue.paced_bytes.load(Relaxed), (3 - expected_count) * reply_bytes);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
