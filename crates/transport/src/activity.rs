//! Tells a connection that has stopped working from a peer that has nothing to say.
//!
//! A node sends at least one byte within about 200 ms of receiving any, and also while it is too
//! busy to read; if it has no reply, that is an empty frame. So a client that has written and then
//! receives nothing for 500 ms has a silent connection. An idle connection costs nothing.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Silence is two consecutive intervals. The first alone could be a pause of this process.
const SILENCE_INTERVAL: Duration = Duration::from_millis(250);

/// What has happened on one socket. It has one waiting task.
#[derive(Default)]
pub(crate) struct Activity {
    input: Direction,
    output: Direction,
    /// Whether the application waits for a frame.
    is_reading: AtomicBool,
    /// On a client, the least interval between its frames that the node has asked for.
    pub frame_interval_us: AtomicU32,
    /// The least interval that the delay in the network calls for.
    pub congestion_interval_us: AtomicU32,
}

#[derive(Default)]
struct Direction {
    event_count: AtomicU64,
    /// Whether the latest event on the socket was in this direction.
    is_unanswered: AtomicBool,
    became_unanswered: Notify,
}

impl Direction {
    fn mark_unanswered(&self) {
        if !self.is_unanswered.swap(true, SeqCst) {
            self.became_unanswered.notify_one();
        }
    }

    fn record_event(&self, opposite: &Self) {
        self.event_count.fetch_add(1, SeqCst);
        opposite.is_unanswered.store(false, SeqCst);
        self.mark_unanswered();
    }

    fn get_event_count(&self) -> u64 {
        self.event_count.load(SeqCst)
    }
}

impl Activity {
    /// Records that bytes arrived.
    pub fn record_input(&self) {
        self.input.record_event(&self.output);
    }

    /// Records an attempt to write, whether or not the socket had space.
    pub fn record_output(&self) {
        self.output.record_event(&self.input);
    }

    pub fn set_reading(&self, is_reading: bool) {
        self.is_reading.store(is_reading, SeqCst);
        if !is_reading {
            self.input.mark_unanswered();
        }
    }

    /// On a node, resolves when it owes its client a sign of life.
    pub async fn wait_for_heartbeat(&self) {
        loop {
            while self.is_reading.load(SeqCst) && !self.input.is_unanswered.load(SeqCst) {
                self.input.became_unanswered.notified().await;
            }
            let output_count = self.output.get_event_count();
            sleep(HEARTBEAT_INTERVAL).await;
            if self.output.get_event_count() == output_count {
                return;
            }
        }
    }

    /// On a client, resolves when the connection is silent, with a future for its next input.
    pub async fn wait_for_silence(&self) -> impl Future<Output = ()> {
        let input_count = loop {
            // The count is read first, so that input which answers the output changes it.
            let input_count = self.input.get_event_count();
            if !self.output.is_unanswered.load(SeqCst) {
                self.output.became_unanswered.notified().await;
                continue;
            }
            sleep(SILENCE_INTERVAL).await;
            if self.input.get_event_count() == input_count {
                sleep(SILENCE_INTERVAL).await;
                if self.input.get_event_count() == input_count {
                    break input_count;
                }
            }
        };
        async move {
            while self.input.get_event_count() == input_count {
                self.input.became_unanswered.notified().await;
            }
        }
    }
}
