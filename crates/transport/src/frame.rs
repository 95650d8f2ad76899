//! Length-prefixed frames over a TLS stream.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_rustls::TlsStream;

use crate::activity::Activity;
use crate::frame_rate::{FrameRate, MAX_INTERVAL};
use crate::greeting::Greetings;
use crate::latency::{DelayQueue, LatencyControl};
use crate::socket::Socket;

/// The largest frame, without its length prefix.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

const HEADER_BYTES: usize = size_of::<u32>();

/// The first byte of a node's frame that holds only a frame interval, in microseconds as `u32le`. It
/// is no variant index of a reply.
const INTERVAL_TAG: u8 = 0x7e;

/// The smallest receive allocation. Small frames share one.
const MIN_RESERVE_BYTES: usize = 32 << 10;

/// The most that a length prefix alone can allocate. A larger frame doubles its buffer as it fills.
const MAX_SPECULATIVE_BYTES: usize = 512 << 10;

/// Splits a byte stream into frames.
pub(crate) struct FrameDecoder<R> {
    input: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameDecoder<R> {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        loop {
            let mut total_bytes = HEADER_BYTES;
            if let Some(header) = self.buffer.first_chunk() {
                total_bytes += check_length(u32::from_le_bytes(*header) as usize)?;
                if self.buffer.len() >= total_bytes {
                    return Poll::Ready(Ok(Some(self.take_frame(total_bytes))));
                }
            }
            if ready!(self.poll_fill(context, total_bytes - self.buffer.len()))? == 0 {
                return Poll::Ready(if self.buffer.is_empty() {
                    Ok(None)
                } else {
                    let message = "the peer closed the connection within a frame";
                    Err(io::Error::new(ErrorKind::UnexpectedEof, message))
                });
            }
        }
    }

    fn take_frame(&mut self, total_bytes: usize) -> Bytes {
        let frame = self.buffer.split_to(total_bytes).split_off(HEADER_BYTES).freeze();
        if total_bytes > MAX_SPECULATIVE_BYTES {
            // Releases the large allocation together with the frame.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        frame
    }

    fn poll_fill(
        &mut self,
        context: &mut Context<'_>,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if self.buffer.capacity() - self.buffer.len() < missing_bytes.min(MIN_RESERVE_BYTES) {
            let limit = self.buffer.len().max(MAX_SPECULATIVE_BYTES);
            self.buffer.reserve(missing_bytes.clamp(MIN_RESERVE_BYTES, limit));
        }
        match ready!(pin!(self.input.read_buf(&mut self.buffer)).poll(context)) {
            // Frames delimit themselves, so a close without TLS's close_notify is a normal end.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Poll::Ready(Ok(0)),
            result => Poll::Ready(result),
        }
    }
}

fn check_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        let message = format!("a frame has {length} bytes; the limit is {MAX_FRAME_BYTES}");
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(length)
}

/// The receiving direction of a connection.
pub struct FrameReader {
    decoder: FrameDecoder<ReadHalf<TlsStream<Socket>>>,
    delay_queue: Option<DelayQueue>,
    pub(crate) activity: Arc<Activity>,
    /// Present on an accepted connection.
    pub(crate) frame_rate: Option<Arc<FrameRate>>,
    /// Present after the handshake.
    pub(crate) greetings: Option<Greetings>,
}

impl FrameReader {
    pub(crate) fn new(input: ReadHalf<TlsStream<Socket>>, activity: Arc<Activity>) -> Self {
        Self {
            decoder: FrameDecoder { input, buffer: BytesMut::new() },
            delay_queue: None,
            frame_rate: None,
            greetings: None,
            activity,
        }
    }

    /// Delays every frame by the round trip that `control` has when the frame arrives.
    ///
    /// No task reads in the background: frames arrive only during calls of [`Self::read_frame`],
    /// so a caller that stops reading applies TCP backpressure.
    pub fn with_latency(self, control: LatencyControl) -> Self {
        Self { delay_queue: Some(DelayQueue::new(control)), ..self }
    }

    /// Returns the next frame, or `None` once the peer has closed the connection. Cancel-safe.
    pub async fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        self.activity.set_reading(true);
        let result = poll_fn(|context| match &mut self.delay_queue {
            Some(queue) => queue.poll_frame(context, |context| self.decoder.poll_frame(context)),
            None => self.decoder.poll_frame(context),
        })
        .await;
        self.activity.set_reading(false);
        self.frame_rate.iter().for_each(|rate| rate.record_frame(Instant::now()));
        self.greetings.iter().try_for_each(Greetings::check_current)?;
        result
    }

    /// On a client, returns the next frame of replies; the end of the stream is an error. Cancel-safe.
    pub async fn expect_frame(&mut self) -> io::Result<Bytes> {
        loop {
            let frame = self.read_frame().await?.ok_or_else(|| {
                io::Error::new(ErrorKind::UnexpectedEof, "the peer closed the connection")
            })?;
            let interval = frame.strip_prefix(&[INTERVAL_TAG]).and_then(<[u8]>::as_array);
            let Some(interval) = interval else { return Ok(frame) };
            self.activity.frame_interval_us.store(u32::from_le_bytes(*interval), Relaxed);
        }
    }
}

/// The sending direction of a connection.
pub struct FrameWriter {
    output: WriteHalf<TlsStream<Socket>>,
    activity: Arc<Activity>,
    is_accepted: bool,
    /// On a node's connection to a host, with the interval that the host knows.
    pub(crate) advertised_rate: Option<(Arc<FrameRate>, Duration)>,
}

impl FrameWriter {
    pub(crate) fn new(
        output: WriteHalf<TlsStream<Socket>>,
        activity: Arc<Activity>,
        is_accepted: bool,
    ) -> Self {
        Self { output, activity, is_accepted, advertised_rate: None }
    }

    /// Resolves when an accepted connection owes its client an empty frame, and otherwise never.
    pub(crate) fn wait_for_heartbeat(&self) -> impl Future<Output = ()> + use<> {
        let activity = self.is_accepted.then(|| self.activity.clone());
        async move {
            match activity {
                Some(activity) => activity.wait_for_heartbeat().await,
                None => std::future::pending().await,
            }
        }
    }

    /// Returns how long this client must wait after a frame, for the node and for the network.
    pub(crate) fn get_frame_interval(&self) -> Duration {
        let Activity { frame_interval_us, congestion_interval_us, .. } = &*self.activity;
        let advertised = Duration::from_micros(frame_interval_us.load(Relaxed).into());
        let congestion = Duration::from_micros(congestion_interval_us.load(Relaxed).into());
        advertised.min(MAX_INTERVAL).max(congestion)
    }

    /// Tells a host the node's frame interval, if that has changed.
    pub(crate) async fn advertise_interval(&mut self) -> io::Result<()> {
        let Some((rate, known)) = &mut self.advertised_rate else { return Ok(()) };
        let interval = rate.get_interval();
        if std::mem::replace(known, interval) == interval {
            return Ok(());
        }
        let interval_us = (interval.as_micros() as u32).to_le_bytes();
        self.write_frame(&[&[INTERVAL_TAG][..], &interval_us].concat()).await
    }

    /// Writes `frame` to the socket. After an error or a cancellation the writer is unusable.
    pub async fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.write_slices([IoSlice::new(frame)].into_iter()).await
    }

    /// As [`Self::write_frame`], for the concatenation of `slices`.
    pub(crate) async fn write_slices(
        &mut self,
        slices: impl Iterator<Item = IoSlice<'_>>,
    ) -> io::Result<()> {
        let mut slices: Vec<_> = [IoSlice::new(&[])].into_iter().chain(slices).collect();
        let length = check_length(slices.iter().map(|slice| slice.len()).sum())?;
        let header = (length as u32).to_le_bytes();
        slices[0] = IoSlice::new(&header);
        // rustls gathers the slices into its records, so none costs a copy or a system call.
        let mut remainder = &mut slices[..];
        while !remainder.is_empty() {
            match self.output.write_vectored(remainder).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                byte_count => IoSlice::advance_slices(&mut remainder, byte_count),
            }
        }
        self.output.flush().await
    }
}

#[cfg(test)]
#[path = "frame_tests.rs"]
mod tests;
