//! Spreads the parts of a repair copy over time. Sent at once, a large database would fill the
//! network queues in front of the acknowledgements of a node that quorums depend on.

use std::num::NonZeroU64;
use std::time::Duration;

use pagegate_protocol::{Reply, codec};
use pagegate_transport::SendQueue;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

pub(super) struct Pacer {
    runtime: Handle,
    bytes_per_s: NonZeroU64,
}

impl Pacer {
    /// Uses the current tokio runtime.
    pub fn new(bytes_per_s: NonZeroU64) -> Self {
        Self { runtime: Handle::current(), bytes_per_s }
    }

    /// Pushes `replies` to `queue` in the background, until its connection closes.
    pub fn send_replies(&self, queue: SendQueue, replies: Vec<Reply>) {
        let bytes_per_s = self.bytes_per_s.get() as f64;
        self.runtime.spawn(async move {
            let mut next_time = Instant::now();
            for reply in replies {
                sleep_until(next_time).await;
                let frame = codec::encode(&reply);
                next_time += Duration::from_secs_f64(frame.len() as f64 / bytes_per_s);
                if !queue.push(&frame) {
                    return;
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_leave_at_the_configured_rate() {
        let reply = Reply::Controller { token: 0, payload: vec![0; 1000].into() };
        let reply_bytes = codec::encode(&reply).len();
        let queue = SendQueue::new(usize::MAX);
        let pacer = Pacer::new(NonZeroU64::new(reply_bytes as u64).unwrap());
        pacer.send_replies(queue.clone(), vec![reply; 3]);
        tokio::time::sleep(Duration::from_millis(500)).await;
        for expected_count in [1, 2, 3, 3] {
            assert_eq!(queue.get_queued_bytes(), expected_count * reply_bytes);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
