//! Tells a connection that has stopped working from a peer that has nothing to say.
//!
//! A node sends at least one byte within about 200 ms of receiving any, and also while it is too
//! busy to read; if it has no reply, that is an empty frame. So a client that has written and then
//! receives nothing for 500 ms has a silent connection, unless the node has lately taken about as
//! long to answer. An idle connection costs nothing.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use pagegate_protocol::RoundTrip;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// Heartbeats and the replies to pings stay below this between two calls of `has_pending_input`.
const MIN_PROGRESS_BYTES: usize = 4 << 10;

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
    /// When output became unanswered, and how long the answers have taken.
    answers: Mutex<(Option<Instant>, RoundTrip)>,
    /// The socket, while it is open.
    pub descriptor: Mutex<Option<RawFd>>,
    /// Whether the last read found the socket empty, so that no buffer above it has a whole frame.
    pub is_drained: AtomicBool,
    unreported_bytes: AtomicUsize,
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
    /// Records that `byte_count` bytes arrived.
    pub fn record_input(&self, byte_count: usize) {
        self.unreported_bytes.fetch_add(byte_count, SeqCst);
        let (output_time, round_trip) = &mut *self.answers.lock();
        if let Some(time) = output_time.take() {
            round_trip.add_sample(time.elapsed());
        }
        self.input.record_event(&self.output);
    }

    /// Records an attempt to write, whether or not the socket had space.
    pub fn record_output(&self) {
        self.answers.lock().0.get_or_insert_with(Instant::now);
        self.output.record_event(&self.input);
    }

    /// Returns whether input waits to be read, or a large frame has made progress since the last call.
    pub fn has_pending_input(&self) -> bool {
        let guard = self.descriptor.lock();
        // SAFETY: the socket takes this lock and removes the descriptor before it closes.
        let Some(socket) = guard.map(|descriptor| unsafe { BorrowedFd::borrow_raw(descriptor) })
        else {
            return false;
        };
        self.unreported_bytes.swap(0, SeqCst) >= MIN_PROGRESS_BYTES
            || !self.is_drained.load(SeqCst)
            || rustix::io::ioctl_fionread(socket).is_ok_and(|byte_count| byte_count > 0)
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

    /// On a client, resolves when the connection is silent, with the timeout that has passed and a
    /// future for its next input.
    pub async fn wait_for_silence(&self) -> (Duration, impl Future<Output = ()>) {
        let (timeout, input_count) = loop {
            // The count is read first, so that input which answers the output changes it.
            let input_count = self.input.get_event_count();
            if !self.output.is_unanswered.load(SeqCst) {
                self.output.became_unanswered.notified().await;
                continue;
            }
            // The first half alone could be a pause of this process.
            let timeout = self.answers.lock().1.get_timeout().max(MIN_SILENCE_TIMEOUT);
            sleep(timeout / 2).await;
            if self.input.get_event_count() == input_count {
                sleep(timeout / 2).await;
                if self.input.get_event_count() == input_count {
                    break (timeout, input_count);
                }
            }
        };
        let next_input = async move {
            while self.input.get_event_count() == input_count {
                self.input.became_unanswered.notified().await;
            }
        };
        (timeout, next_input)
    }
}
