//! Process-wide setup: logging and shutdown signals.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pagegate_transport::{DEFERRED_LOGS, LogQueue};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// The environment variable that selects log levels, such as `debug` or `pagegate_store=debug`.
pub(crate) const LOG_VARIABLE: &str = "RUST_LOG";

/// A line is written before its caller continues, so that a crash loses none, unless standard error
/// has been busy for this long.
const WRITE_TIMEOUT: Duration = Duration::from_millis(50);
/// As `WRITE_TIMEOUT`, for the lines that are queued when the process exits.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static STDERR_QUEUE: LazyLock<Arc<LogQueue>> = LazyLock::new(Arc::default);

/// Standard error for a process that must run on while nothing reads it.
pub(crate) struct QueuedStderr;

impl Write for QueuedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let line = bytes.to_vec();
        STDERR_QUEUE.push_entry(move || drop(io::stderr().write_all(&line)));
        STDERR_QUEUE.wait_until_empty(WRITE_TIMEOUT);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

extern "C" fn flush_logs() {
    DEFERRED_LOGS.wait_until_empty(EXIT_TIMEOUT);
    STDERR_QUEUE.wait_until_empty(EXIT_TIMEOUT);
}

/// A node stops only once the panic of one of its threads has been reported.
fn report_panic(info: &std::panic::PanicHookInfo<'_>) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    let mut text = format!("thread '{}' {info}\n", thread.name().unwrap_or("<unnamed>"));
    if backtrace.status() == BacktraceStatus::Captured {
        text += &backtrace.to_string();
    }
    drop(QueuedStderr.write_all(text.as_bytes()));
}

/// Returns a value of `LOG_VARIABLE`. `openraft` logs each failed message to a voter that is down;
/// the controller reports what matters of that.
pub(crate) fn build_log_filter(level: &str) -> String {
    format!("{level},openraft=off")
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

/// Sends logs and panics to [`QueuedStderr`]. It has no effect if the process has a subscriber.
pub(crate) fn initialize_logging(default_level: &str, format: LogFormat) {
    let filter = EnvFilter::try_from_env(LOG_VARIABLE)
        .unwrap_or_else(|_| build_log_filter(default_level).into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| QueuedStderr)
        .log_internal_errors(false);
    let result = match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    if result.is_ok() {
        STDERR_QUEUE.start_permanent_thread();
        DEFERRED_LOGS.start_permanent_thread();
        std::panic::set_hook(Box::new(report_panic));
        // SAFETY: `flush_logs` uses only statics, and does not unwind.
        unsafe { libc::atexit(flush_logs) };
    }
}

/// Installs handlers for SIGINT and SIGTERM now, and returns a future for the first such signal.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Raises the soft limit to the hard limit: there are several descriptors for each connection.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // The process also works within the inherited limit.
    let _ = setrlimit(Resource::Nofile, limit);
}
