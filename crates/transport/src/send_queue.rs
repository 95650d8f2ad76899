//! The bounded outgoing queue of one connection.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{FrameWriter, MAX_FRAME_BYTES};

/// The size up to which pushes are joined into one frame.
const TARGET_FRAME_BYTES: usize = 256 << 10;

/// The node's frame interval follows only a smaller frame. A larger one costs it mostly its bytes.
const MAX_PACED_FRAME_BYTES: usize = 64 << 10;

/// One buffer fills while the other is written.
const MAX_SPARE_BUFFER_COUNT: usize = 2;

/// Messages from any number of threads, which one task writes as frames.
#[derive(Clone)]
pub struct SendQueue(Arc<Shared>);

struct Shared {
    limit_bytes: usize,
    state: Mutex<State>,
    writer_wakeup: Notify,
}

#[derive(Default)]
struct State {
    frames: VecDeque<Vec<u8>>,
    spare_buffers: Vec<Vec<u8>>,
    /// Includes the frame that is being written.
    queued_bytes: usize,
    is_closed: bool,
}

impl SendQueue {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Shared {
            limit_bytes,
            state: Mutex::default(),
            writer_wakeup: Notify::new(),
        }))
    }

    /// Appends `messages`, one or more whole encoded messages, without blocking. Returns false if
    /// they were dropped: the queue is full or closed, or they exceed [`MAX_FRAME_BYTES`]. An empty
    /// queue accepts a push above its limit.
    pub fn push(&self, messages: &[u8]) -> bool {
        if messages.len() > MAX_FRAME_BYTES {
            let byte_count = messages.len();
            crate::defer_log(move || {
                tracing::error!(byte_count, "dropped a push above MAX_FRAME_BYTES")
            });
            return false;
        }
        let mut state = self.0.state.lock();
        let was_empty = state.frames.is_empty();
        let is_full = !was_empty && state.queued_bytes + messages.len() > self.0.limit_bytes;
        if state.is_closed || is_full {
            return false;
        }
        if !messages.is_empty() {
            state.append(messages);
            drop(state);
            if was_empty {
                self.0.writer_wakeup.notify_one();
            }
        }
        true
    }

    /// Returns the bytes that were pushed and are not yet written to the socket.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.state.lock().queued_bytes
    }

    /// Refuses later pushes. [`Self::write_to`] returns once it has written the earlier ones.
    pub fn close(&self) {
        self.0.state.lock().is_closed = true;
        self.0.writer_wakeup.notify_one();
    }

    /// Writes the queue to `writer` until it is closed and empty. When this call fails or is
    /// cancelled, the queue is closed and its contents are discarded. On an accepted connection it
    /// also writes the heartbeats, without which a `Link` replaces the connection.
    pub async fn write_to(&self, mut writer: FrameWriter) -> io::Result<()> {
        let _guard = DiscardGuard(self);
        loop {
            let mut heartbeat = pin!(writer.wait_for_heartbeat());
            loop {
                let frame = tokio::select! {
                    biased;
                    frame = self.pop_frame() => frame,
                    () = &mut heartbeat => break,
                };
                let Some(frame) = frame else { return Ok(()) };
                writer.advertise_interval().await?;
                writer.write_frame(&frame).await?;
                let interval = writer.get_frame_interval();
                let is_paced = !interval.is_zero() && frame.len() < MAX_PACED_FRAME_BYTES;
                self.0.state.lock().release(frame);
                if is_paced {
                    tokio::time::sleep(interval).await;
                }
            }
            writer.write_frame(&[]).await?;
        }
    }

    async fn pop_frame(&self) -> Option<Vec<u8>> {
        loop {
            {
                let mut state = self.0.state.lock();
                if state.is_closed || !state.frames.is_empty() {
                    return state.frames.pop_front();
                }
            }
            self.0.writer_wakeup.notified().await;
        }
    }

    /// Closes the queue and frees its contents. No `write_to` is running.
    pub(crate) fn discard(&self) {
        *self.0.state.lock() = State { is_closed: true, ..State::default() };
    }

    /// Accepts pushes again.
    pub(crate) fn reopen(&self) {
        self.0.state.lock().is_closed = false;
    }
}

impl State {
    fn append(&mut self, messages: &[u8]) {
        self.queued_bytes += messages.len();
        match self.frames.back_mut() {
            Some(frame) if frame.len() + messages.len() <= TARGET_FRAME_BYTES => {
                let length = frame.len() + messages.len();
                if length > frame.capacity() {
                    // Powers of two never exceed TARGET_FRAME_BYTES; doubling the capacity would.
                    frame.reserve_exact(length.next_power_of_two() - frame.len());
                }
                frame.extend_from_slice(messages);
            }
            _ => {
                let mut frame = self.spare_buffers.pop().unwrap_or_default();
                frame.reserve_exact(messages.len());
                frame.extend_from_slice(messages);
                self.frames.push_back(frame);
            }
        }
    }

    fn release(&mut self, mut frame: Vec<u8>) {
        self.queued_bytes -= frame.len();
        if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT
            && frame.capacity() <= TARGET_FRAME_BYTES
        {
            frame.clear();
            self.spare_buffers.push(frame);
        }
    }
}

struct DiscardGuard<'a>(&'a SendQueue);

impl Drop for DiscardGuard<'_> {
    fn drop(&mut self) {
        self.0.discard();
    }
}
