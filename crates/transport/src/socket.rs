//! The TCP socket under TLS: its options, its read buffer and the wire byte counter.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use crate::activity::Activity;
use crate::congestion::CongestionSampler;
use crate::idle_restart::IdleRestart;

/// rustls reads 4 KiB at a time, which without a buffer is one system call each.
const READ_BUFFER_BYTES: usize = 128 << 10;

const KEEPALIVE_IDLE: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// How long the kernel keeps a connection whose data is unacknowledged, or whose peer has a zero
/// window. It exceeds a 25 s stall, so a paused peer keeps its connections. A link replaces a silent
/// connection long before.
const USER_TIMEOUT_MS: u32 = 27_000;

static WIRE_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the TCP payload bytes that this process has sent and received, TLS overhead included.
pub fn get_wire_bytes() -> u64 {
    WIRE_BYTES.load(Ordering::Relaxed)
}

pub(crate) type Socket = BufReader<CountedStream>;

/// Sets the socket options of `stream` and wraps it.
pub(crate) fn configure_socket(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(&stream, USER_TIMEOUT_MS)?;
    Ok(BufReader::with_capacity(
        READ_BUFFER_BYTES,
        CountedStream { stream, activity: Arc::default(), congestion: None, idle_restart: None },
    ))
}

/// Changes the options of a connection's socket while another task uses it.
pub struct SocketHandle(pub(crate) Arc<Activity>);

impl SocketHandle {
    /// Selects BBR, unless the system does not permit it. The other algorithms restart from a window of
    /// 14 kB after an idle 200 ms, which doubles the time of an open. BBR's pauses to measure the round trip
    /// would be in the tail of commits, so it is only for pages; see `journal/host-resources.md`.
    pub fn keep_window_after_idle(&self) {
        if let Some(descriptor) = &*self.0.descriptor.lock() {
            // SAFETY: the socket takes this lock and removes the descriptor before it closes.
            let socket = unsafe { BorrowedFd::borrow_raw(*descriptor) };
            let _ = sockopt::set_tcp_congestion(socket, "bbr");
        }
    }
}

/// A stream that adds its traffic to [`get_wire_bytes`] and to its activity.
pub(crate) struct CountedStream {
    stream: TcpStream,
    pub activity: Arc<Activity>,
    /// Present on a client.
    congestion: Option<CongestionSampler>,
    idle_restart: Option<IdleRestart>,
}

impl CountedStream {
    /// Registers the socket with `runtime`. A socket's events arrive on the runtime that registered it.
    pub fn move_to_runtime(&mut self, runtime: &Handle) -> io::Result<()> {
        let _context = runtime.enter();
        self.stream = TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Starts the measurements that only a client needs.
    pub fn mark_as_client(&mut self) {
        self.congestion = Some(CongestionSampler::default());
        self.idle_restart = IdleRestart::new(self.stream.as_fd());
        self.publish_descriptor();
    }

    /// Call it once the socket is on its runtime.
    pub fn publish_descriptor(&self) {
        *self.activity.descriptor.lock() = Some(self.stream.as_raw_fd());
    }

    fn count_written(&mut self, byte_count: usize) -> usize {
        self.idle_restart.iter_mut().for_each(|restart| restart.burst_bytes += byte_count);
        add_wire_bytes(byte_count)
    }

    fn record_output(&mut self) {
        self.activity.record_output();
        let Some(sampler) = &mut self.congestion else { return };
        let (socket, now) = (self.stream.as_fd(), Instant::now());
        self.idle_restart.iter_mut().for_each(|restart| restart.prepare_write(socket, now));
        if let Some(interval) = sampler.sample_interval(socket, now) {
            let interval_us = interval.as_micros() as u32;
            self.activity.congestion_interval_us.store(interval_us, Ordering::Relaxed);
        }
    }
}

impl Drop for CountedStream {
    fn drop(&mut self) {
        *self.activity.descriptor.lock() = None;
    }
}

fn add_wire_bytes(byte_count: usize) -> usize {
    WIRE_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
    byte_count
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        self.activity.is_drained.store(false, Ordering::SeqCst);
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.activity.is_drained.store(result.is_pending(), Ordering::SeqCst);
        if let byte_count @ 1.. = buffer.filled().len() - previous_length {
            self.activity.record_input(add_wire_bytes(byte_count));
        }
        result
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.record_output();
        Pin::new(&mut self.stream)
            .poll_write(context, bytes)
            .map_ok(|count| self.count_written(count))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.record_output();
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        result.map_ok(|count| self.count_written(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
