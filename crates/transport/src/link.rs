//! An outgoing connection that reconnects by itself.
//!
//! A silent connection is reported as down, and its queue is dropped, so that a node that returns
//! gets current messages. The connection stays open while the link tries to open another. Whichever
//! works first is used: the old one after a pause of the node, and a new one after a partition, when
//! the old one is in TCP's backoff.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagegate_protocol::NodeInfo;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use crate::activity::Activity;
use crate::{ConnectError, Connection, Connector, FrameReader, SendQueue};

const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// What happened on a [`Link`].
#[derive(Clone, Debug)]
pub enum LinkEvent {
    /// A connection is established, and sends are accepted.
    Up,
    /// The connection ended or is silent, or an attempt failed. Earlier sends may have been lost.
    Down(Arc<ConnectError>),
    Frame(Bytes),
}

/// A connection to one node. Dropping it closes the connection and discards unsent messages.
pub struct Link {
    queue: SendQueue,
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
        let driver = Driver { connector, node, queue: queue.clone(), on_event };
        let task = tokio::spawn(driver.maintain_connection());
        Self { queue, task }
    }

    /// Queues `messages` as [`SendQueue::push`] does. Sends during the first connection attempt
    /// are queued; sends while the link is down are dropped.
    pub fn send(&self, messages: &[u8]) -> bool {
        self.queue.push(messages)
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

impl Driver {
    fn emit(&self, event: LinkEvent) {
        self.on_event.lock()(event);
    }

    fn report_up(&self) {
        self.queue.reopen();
        self.emit(LinkEvent::Up);
    }

    fn report_down(&self, error: ConnectError) {
        self.queue.suspend();
        self.emit(LinkEvent::Down(Arc::new(error)));
    }

    async fn maintain_connection(self) {
        let mut backoff = Backoff(MIN_BACKOFF);
        let mut connection = self.connect_with_retries(&mut backoff).await;
        loop {
            let connected_at = Instant::now();
            self.report_up();
            let (reader, writer) = connection.into_split();
            let activity = reader.activity.clone();
            let result = tokio::select! {
                Err(error) = self.receive_frames(reader) => Err(error),
                result = self.queue.write_to(writer) => {
                    result.and(Err(io::Error::other("the send queue was closed")))
                }
                replacement = self.replace_when_silent(&activity) => Ok(replacement),
            };
            connection = match result {
                Ok(replacement) => replacement,
                Err(error) => {
                    self.report_down(ConnectError::new(&self.node, error));
                    // A node that accepts and closes at once is retried like one that refuses.
                    if connected_at.elapsed() > MAX_BACKOFF {
                        backoff = Backoff(MIN_BACKOFF);
                    }
                    backoff.wait(Instant::now()).await;
                    self.connect_with_retries(&mut backoff).await
                }
            };
        }
    }

    async fn connect_with_retries(&self, backoff: &mut Backoff) -> Connection {
        loop {
            let attempt_start = Instant::now();
            match self.connector.connect(&self.node).await {
                Ok(connection) => return connection,
                Err(error) => self.report_down(error),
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

    /// Returns a new connection that was established while that of `activity` stayed silent.
    async fn replace_when_silent(&self, activity: &Activity) -> Connection {
        loop {
            let next_input = activity.wait_for_silence().await;
            let error = io::Error::new(io::ErrorKind::TimedOut, "it sent nothing for 500 ms");
            self.report_down(ConnectError::new(&self.node, error));
            let mut backoff = Backoff(MIN_BACKOFF);
            tokio::select! {
                biased;
                () = next_input => self.report_up(),
                connection = self.connect_with_retries(&mut backoff) => return connection,
            }
        }
    }
}
