//! An outgoing connection that reconnects by itself.
//!
//! A silent connection is reported, and keeps its queue. It stays open while the link tries to open
//! another. Whichever works is used: the old one after a pause of the node, and a new one after a
//! partition, when the old one is in TCP's backoff.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagegate_protocol::NodeInfo;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::activity::{Activity, MIN_SILENCE_TIMEOUT};
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::{ConnectError, Connection, Connector, FrameBuffer, FrameReader, SendQueue};

const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A silence that follows another within this time suggests an overloaded node, to which each
/// handshake adds load. The replacement then waits, twice as long each time, unless the path to the
/// node fails and recovers meanwhile.
const REPEATED_SILENCE_PERIOD: Duration = Duration::from_secs(10);
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_millis(250);
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_secs(8);

/// What happened on a [`Link`].
#[derive(Clone, Debug)]
pub enum LinkEvent {
    /// A new connection is established.
    Up,
    /// The connection ended, or an attempt failed. Earlier sends may have been lost, no further reply
    /// to them arrives, and sends are dropped until `Up`.
    Down(Arc<ConnectError>),
    /// The node has stopped answering on the open connection. Nothing has been lost. `Resumed` or
    /// `Down` ends the silence. The event repeats with the error of each failed replacement.
    Silent(Arc<ConnectError>),
    Resumed,
    Frame(Bytes),
}

/// The activity of a link's latest connection.
type SharedActivity = Arc<Mutex<Arc<Activity>>>;

/// A connection to one node. Dropping it closes the connection and discards unsent messages.
pub struct Link {
    queue: SendQueue,
    activity: SharedActivity,
    task: JoinHandle<()>,
}

impl Link {
    /// Starts connecting on the current tokio runtime. `on_event` runs on the link's task and
    /// must not block.
    pub fn spawn(
        connector: Connector,
        node: NodeInfo,
        queue_limit_bytes: usize,
        on_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Self {
        let queue = SendQueue::new(queue_limit_bytes);
        let on_event = Mutex::new(Box::new(on_event) as _);
        let activity = SharedActivity::default();
        let driver =
            Driver { connector, node, queue: queue.clone(), activity: activity.clone(), on_event };
        let task = tokio::spawn(driver.maintain_connection());
        Self { queue, activity, task }
    }

    /// Starts a link whose peer is `handle_frame`, which runs on the current tokio runtime.
    pub fn spawn_in_process(
        queue_limit_bytes: usize,
        handle_frame: impl FnMut(Bytes) + Send + 'static,
    ) -> Self {
        let queue = SendQueue::new(queue_limit_bytes);
        let task = tokio::spawn(queue.clone().pass_frames(handle_frame));
        Self { queue, activity: SharedActivity::default(), task }
    }

    /// Queues `messages` as [`SendQueue::push`] does. Sends during the first connection attempt
    /// are queued; sends while the link is down are dropped.
    pub fn send(&self, messages: &[u8]) -> bool {
        self.queue.push(messages)
    }

    /// As [`Self::send`]; see [`SendQueue::push_buffer`].
    pub fn send_buffer(&self, messages: &mut FrameBuffer) -> bool {
        self.queue.push_buffer(messages)
    }

    /// See [`SendQueue::offload_writes`].
    pub fn offload_writes(&self, runtime: Handle) {
        self.queue.offload_writes(runtime);
    }

    /// Returns whether the node has sent something that no event has delivered yet.
    pub fn has_pending_input(&self) -> bool {
        self.activity.lock().has_pending_input()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_queued_bytes()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// The state of a link's task.
struct Driver {
    connector: Connector,
    node: NodeInfo,
    queue: SendQueue,
    activity: SharedActivity,
    on_event: Mutex<Box<dyn FnMut(LinkEvent) + Send>>,
}

/// The delay before the next attempt. It is random, so that the hosts that lost one node at the
/// same time do not all return at the same time.
struct Backoff(Duration);

impl Backoff {
    /// Waits for the rest of the delay, which began at `attempt_start`, and doubles it.
    async fn wait(&mut self, attempt_start: Instant) {
        let delay = rand::random_range(self.0 / 2..=self.0);
        tokio::time::sleep(delay.saturating_sub(attempt_start.elapsed())).await;
        self.0 = (self.0 * 2).min(MAX_BACKOFF);
    }
}

/// The end of a link's latest silence, and how long its replacement waited.
#[derive(Default)]
struct SilenceHistory {
    end_time: Option<Instant>,
    replacement_delay: Duration,
}

impl SilenceHistory {
    /// Counts a slow handshake as a silence that ends at `now`.
    fn record_handshake(&mut self, duration: Duration, now: Instant) {
        if duration >= MIN_SILENCE_TIMEOUT {
            self.end_time = Some(now);
            self.replacement_delay = self.replacement_delay.max(2 * duration);
        }
    }

    /// Returns how long to wait for the old connection before opening another.
    fn start_silence(&mut self, now: Instant) -> Duration {
        let is_repeated = self.end_time.is_some_and(|time| now < time + REPEATED_SILENCE_PERIOD);
        self.replacement_delay = match is_repeated {
            true => {
                (self.replacement_delay * 2).clamp(MIN_REPLACEMENT_DELAY, MAX_REPLACEMENT_DELAY)
            }
            false => Duration::ZERO,
        };
        self.replacement_delay
    }
}

impl Driver {
    fn emit(&self, event: LinkEvent) {
        self.on_event.lock()(event);
    }

    fn report_up(&self) {
        self.queue.reopen();
        self.emit(LinkEvent::Up);
    }

    fn report_down(&self, error: ConnectError) {
        self.queue.discard();
        self.emit(LinkEvent::Down(Arc::new(error)));
    }

    async fn maintain_connection(self) {
        let mut backoff = Backoff(MIN_BACKOFF);
        let mut silences = SilenceHistory::default();
        let mut connection = self.reconnect(&mut backoff).await;
        loop {
            let connected_at = Instant::now();
            silences.record_handshake(connection.handshake_duration, connected_at);
            self.report_up();
            let address = connection.peer_address;
            let (reader, writer) = connection.into_split();
            let activity = reader.activity.clone();
            *self.activity.lock() = activity.clone();
            let result = tokio::select! {
                // Silence is judged only after the pending input has been read.
                biased;
                result = self.queue.write_to(writer) => {
                    result.and(Err(io::Error::other("the send queue was closed")))
                }
                Err(error) = self.receive_frames(reader) => Err(error),
                replacement = self.replace_when_silent(address, &activity, &mut silences) => {
                    Ok(replacement)
                }
            };
            connection = match result {
                Ok(replacement) => {
                    let error = io::Error::other("a new connection has replaced the silent one");
                    self.report_down(ConnectError::new(&self.node, error));
                    replacement
                }
                Err(error) => {
                    self.report_down(ConnectError::new(&self.node, error));
                    // A node that accepts and closes at once is retried like one that refuses.
                    if connected_at.elapsed() > MAX_BACKOFF {
                        backoff = Backoff(MIN_BACKOFF);
                    }
                    backoff.wait(Instant::now()).await;
                    self.reconnect(&mut backoff).await
                }
            };
        }
    }

    async fn reconnect(&self, backoff: &mut Backoff) -> Connection {
        self.connect_with_retries(backoff, |error| self.report_down(error)).await
    }

    async fn connect_with_retries(
        &self,
        backoff: &mut Backoff,
        report: impl Fn(ConnectError),
    ) -> Connection {
        let mut tls_timeout = HANDSHAKE_TIMEOUT;
        loop {
            let attempt_start = Instant::now();
            match self.connector.connect_with_timeout(&self.node, &mut tls_timeout).await {
                Ok(connection) => return connection,
                Err(error) => report(error),
            }
            backoff.wait(attempt_start).await;
        }
    }

    async fn receive_frames(&self, mut reader: FrameReader) -> io::Result<Infallible> {
        loop {
            let frame = reader.expect_frame().await?;
            if !frame.is_empty() {
                self.emit(LinkEvent::Frame(frame));
            }
        }
    }

    /// Returns a new connection that was established while that of `activity`, to `address`, stayed
    /// silent.
    async fn replace_when_silent(
        &self,
        address: SocketAddr,
        activity: &Activity,
        silences: &mut SilenceHistory,
    ) -> Connection {
        loop {
            let (timeout, next_input) = activity.wait_for_silence().await;
            let report_silence = |error| self.emit(LinkEvent::Silent(Arc::new(error)));
            let message = format!("it sent nothing for {} ms", timeout.as_millis());
            report_silence(ConnectError::new(
                &self.node,
                io::Error::new(io::ErrorKind::TimedOut, message),
            ));
            let delay = silences.start_silence(Instant::now());
            let connect = async {
                if !delay.is_zero() {
                    let recovery = self.connector.path_probes.wait_for_recovery(address);
                    _ = tokio::time::timeout(delay, recovery).await;
                }
                let mut backoff = Backoff(MIN_BACKOFF);
                let connection = self.connect_with_retries(&mut backoff, report_silence).await;
                // A slow node may serve the handshake first, and the old connection within as long.
                tokio::time::sleep(connection.handshake_duration).await;
                connection
            };
            let replacement = tokio::select! {
                biased;
                () = next_input => None,
                connection = connect => Some(connection),
            };
            silences.end_time = Some(Instant::now());
            match replacement {
                Some(connection) => return connection,
                None => self.emit(LinkEvent::Resumed),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_silences_delay_the_replacement() {
        let (mut history, mut now) = (SilenceHistory::default(), Instant::now());
        let delays_ms = [0, 1, 1, 1, 1, 1, 1, 1, 10, 9].map(|gap_s| {
            now += Duration::from_secs(gap_s);
            let delay = history.start_silence(now);
            history.end_time = Some(now);
            delay.as_millis()
        });
        assert_eq!(delays_ms, [0, 250, 500, 1000, 2000, 4000, 8000, 8000, 0, 250]);
    }

    #[test]
    fn a_slow_handshake_delays_the_first_replacement() {
        let delays_ms = [(100, 1), (600, 1), (5000, 1), (600, 10)].map(|(duration_ms, gap_s)| {
            let (mut history, now) = (SilenceHistory::default(), Instant::now());
            history.record_handshake(Duration::from_millis(duration_ms), now);
            history.start_silence(now + Duration::from_secs(gap_s)).as_millis()
        });
        assert_eq!(delays_ms, [0, 2400, 8000, 0]);
    }
}
