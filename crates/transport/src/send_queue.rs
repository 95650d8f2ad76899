//! The bounded outgoing queue of one connection.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::{FrameBuffer, FrameWriter, MAX_FRAME_BYTES};

/// The size up to which pushes are joined into one frame.
const TARGET_FRAME_BYTES: usize = 256 << 10;

/// The node's frame interval follows only a smaller frame. A larger one costs it mostly its bytes.
const MAX_PACED_FRAME_BYTES: usize = 64 << 10;

/// A frame of this size takes longer to encrypt and write than to pass to another thread.
const MIN_OFFLOADED_FRAME_BYTES: usize = 96 << 10;

/// One buffer fills while the other is written.
const MAX_SPARE_BUFFER_COUNT: usize = 2;

/// Messages from any number of threads, which one task writes as frames.
#[derive(Clone)]
pub struct SendQueue(Arc<Shared>);

struct Shared {
    limit_bytes: usize,
    state: Mutex<State>,
    /// It is locked before `state`.
    writer: Mutex<WriterState>,
    writer_wakeup: Notify,
    offload_runtime: OnceLock<Handle>,
}

/// The writer of [`SendQueue::write_to`], which [`SendQueue::write_or_push`] can use too.
#[derive(Default)]
enum WriterState {
    /// `write_to` uses it, or is not running.
    #[default]
    Absent,
    Idle(FrameWriter),
    /// A write of `write_or_push` that `write_to` must finish.
    Writing(Pin<Box<dyn Future<Output = io::Result<FrameWriter>> + Send>>),
}

#[derive(Default)]
struct State {
    frames: VecDeque<FrameBuffer>,
    spare_buffers: Vec<FrameBuffer>,
    /// Includes the frame that is being written.
    queued_bytes: usize,
    is_closed: bool,
}

impl SendQueue {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Shared {
            limit_bytes,
            state: Mutex::default(),
            writer: Mutex::default(),
            writer_wakeup: Notify::new(),
            offload_runtime: OnceLock::new(),
        }))
    }

    /// Lets the threads of `runtime` write the large frames, so that a thread which feeds several
    /// queues uses more cores as its load grows. Only the first call has an effect.
    pub fn offload_writes(&self, runtime: Handle) {
        self.0.offload_runtime.get_or_init(|| runtime);
    }

    /// Appends `messages`, one or more whole encoded messages, without blocking. Returns false if
    /// they were dropped: the queue is full or closed, or they exceed [`MAX_FRAME_BYTES`]. An empty
    /// queue accepts a push above its limit.
    pub fn push(&self, messages: &[u8]) -> bool {
        self.push_with(messages.len(), |frame| frame.push_bytes(messages))
    }

    /// As [`Self::push`] on an accepted connection. If the queue is idle, the calling thread encrypts and
    /// writes small `messages` itself, which costs less than waking the task. It never waits for the socket.
    pub fn write_or_push(&self, messages: Vec<u8>) -> bool {
        let is_small = (1..MIN_OFFLOADED_FRAME_BYTES).contains(&messages.len());
        let is_idle = || {
            let state = self.0.state.lock();
            state.frames.is_empty() && !state.is_closed
        };
        let mut slot = self.0.writer.lock();
        let mut writer = match std::mem::take(&mut *slot) {
            WriterState::Idle(writer) if is_small && is_idle() => writer,
            other => {
                *slot = other;
                return self.push(&messages);
            }
        };
        let mut write = Box::pin(async move {
            writer.advertise_interval().await?;
            writer.write_frame(&messages).await?;
            Ok(writer)
        });
        *slot = match write.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(writer)) => WriterState::Idle(writer),
            Poll::Ready(error) => WriterState::Writing(Box::pin(std::future::ready(error))),
            Poll::Pending => WriterState::Writing(write),
        };
        if matches!(*slot, WriterState::Writing(_)) {
            self.0.writer_wakeup.notify_one();
        }
        true
    }

    /// As [`Self::push`], without copying the payloads. It leaves `messages` empty.
    pub fn push_buffer(&self, messages: &mut FrameBuffer) -> bool {
        let is_pushed = self.push_with(messages.len(), |frame| frame.append(messages));
        messages.clear();
        is_pushed
    }

    fn push_with(&self, byte_count: usize, extend: impl FnOnce(&mut FrameBuffer)) -> bool {
        if byte_count > MAX_FRAME_BYTES {
            crate::defer_log(move || {
                tracing::error!(byte_count, "dropped a push above MAX_FRAME_BYTES")
            });
            return false;
        }
        let mut state = self.0.state.lock();
        let was_empty = state.frames.is_empty();
        let is_full = !was_empty && state.queued_bytes + byte_count > self.0.limit_bytes;
        if state.is_closed || is_full {
            return false;
        }
        if byte_count > 0 {
            extend(state.reserve_frame(byte_count));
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
        let mut heartbeat = pin!(writer.wait_for_heartbeat());
        loop {
            let (frame, is_closed) = {
                let mut state = self.0.state.lock();
                (state.frames.pop_front(), state.is_closed)
            };
            if let Some(mut frame) = frame {
                writer.advertise_interval().await?;
                (writer, frame) = self.write_buffer(writer, frame).await?;
                let interval = writer.get_frame_interval();
                let is_paced = !interval.is_zero() && frame.len() < MAX_PACED_FRAME_BYTES;
                self.0.state.lock().release(frame);
                if is_paced {
                    tokio::time::sleep(interval).await;
                }
                continue;
            }
            if is_closed {
                return Ok(());
            }
            *self.0.writer.lock() = WriterState::Idle(writer);
            let needs_heartbeat = tokio::select! {
                biased;
                () = self.0.writer_wakeup.notified() => false,
                () = &mut heartbeat => true,
            };
            let state = std::mem::take(&mut *self.0.writer.lock());
            writer = match state {
                WriterState::Idle(writer) => writer,
                WriterState::Writing(write) => write.await?,
                WriterState::Absent => unreachable!("one write_to runs at a time"),
            };
            if needs_heartbeat {
                writer.write_frame(&[]).await?;
                heartbeat.set(writer.wait_for_heartbeat());
            }
        }
    }

    /// Passes each frame to `handle_frame`, until the queue is closed and empty.
    pub(crate) async fn pass_frames(self, mut handle_frame: impl FnMut(Bytes)) {
        while let Some(frame) = self.pop_frame().await {
            let mut bytes = Vec::with_capacity(frame.len());
            frame.iter_slices().for_each(|slice| bytes.extend_from_slice(&slice));
            self.0.state.lock().release(frame);
            handle_frame(bytes.into());
        }
    }

    /// Writes `frame`, and returns both arguments.
    async fn write_buffer(
        &self,
        mut writer: FrameWriter,
        frame: FrameBuffer,
    ) -> io::Result<(FrameWriter, FrameBuffer)> {
        let is_large = frame.len() >= MIN_OFFLOADED_FRAME_BYTES;
        let write = async move {
            writer.write_slices(frame.iter_slices()).await?;
            Ok((writer, frame))
        };
        let Some(runtime) = self.0.offload_runtime.get().filter(|_| is_large) else {
            return write.await;
        };
        let mut task = JoinSet::new();
        task.spawn_on(write, runtime);
        task.join_next().await.expect("one task was spawned")?
    }

    async fn pop_frame(&self) -> Option<FrameBuffer> {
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
        *self.0.writer.lock() = WriterState::Absent;
        *self.0.state.lock() = State { is_closed: true, ..State::default() };
    }

    /// Accepts pushes again.
    pub(crate) fn reopen(&self) {
        self.0.state.lock().is_closed = false;
    }
}

impl State {
    /// Returns the frame to which the caller adds `byte_count` bytes.
    fn reserve_frame(&mut self, byte_count: usize) -> &mut FrameBuffer {
        self.queued_bytes += byte_count;
        if self.frames.back().is_none_or(|frame| frame.len() + byte_count > TARGET_FRAME_BYTES) {
            self.frames.push_back(self.spare_buffers.pop().unwrap_or_default());
        }
        self.frames.back_mut().expect("it has a frame")
    }

    fn release(&mut self, mut frame: FrameBuffer) {
        self.queued_bytes -= frame.len();
        if self.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT
            && frame.get_capacity() <= TARGET_FRAME_BYTES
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
