//! The `store` subcommand.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pagegate_metrics::read_anonymous_memory_bytes;
use pagegate_transport::{NodeConfig, build_runtime};
use tokio::runtime::Builder;

use crate::cluster_files::get_pid_path;
use crate::lock::lock_pid_file;
use crate::process::{LogFormat, initialize_logging, listen_for_shutdown, raise_open_file_limit};

/// The runtime serves peers and replies with pages. Commits have threads of their own.
const RUNTIME_THREAD_COUNTS: std::ops::RangeInclusive<usize> = 2..=8;
const CORES_PER_RUNTIME_THREAD: usize = 8;

/// Runs the storage node of `config_path` until SIGINT or SIGTERM. It starts its own tokio runtime,
/// so the caller is not within one. If the configuration has a pid file beside it, as those of
/// `cluster up` have, the node writes its pid there.
pub fn run_store(config_path: impl AsRef<Path>) -> Result<()> {
    let config_path = config_path.as_ref();
    initialize_logging("info", LogFormat::Text);
    let config = NodeConfig::from_file(config_path)?;
    raise_open_file_limit();
    // `run_node` reports a table that is invalid.
    let budget_bytes =
        pagegate_store::read_storage_options(&config).unwrap_or_default().memory_bytes;
    spawn_memory_purge(budget_bytes).context("cannot start a thread")?;
    let pid_path = get_pid_path(config_path);
    let Some(pid_file) = lock_pid_file(&pid_path, &config.data_directory)? else {
        return serve_until_shutdown(config);
    };
    let previous_contents = io::read_to_string(&pid_file).unwrap_or_default();
    replace_contents(&pid_file, &format!("{}\n", std::process::id()))
        .with_context(|| format!("cannot write {pid_path:?}"))?;
    serve_until_shutdown(config).inspect_err(|_| {
        let _ = replace_contents(&pid_file, &previous_contents);
    })
}

fn serve_until_shutdown(config: NodeConfig) -> Result<()> {
    let id = config.id;
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let (min_count, max_count) = RUNTIME_THREAD_COUNTS.into_inner();
    let thread_count = (core_count / CORES_PER_RUNTIME_THREAD).clamp(min_count, max_count);
    // SAFETY: any thread may call it at any time. Without `force` it returns nothing to the kernel.
    pagegate_store::set_heap_trim(|| unsafe { libmimalloc_sys::mi_collect(false) });
    let mut builder = Builder::new_multi_thread();
    // The threads of the blocking pool take turns as workers.
    builder.worker_threads(thread_count).on_thread_park(pagegate_store::trim_thread_heap);
    let runtime = build_runtime(builder.enable_all())?;
    let result = runtime.block_on(async {
        let shutdown = listen_for_shutdown()?;
        anyhow::Ok(pagegate_store::run_node(config, shutdown).await?)
    });
    runtime.shutdown_background();
    result.with_context(|| format!("node {id}"))
}

/// Returns freed memory to the kernel on a thread of its own: soon after the start, once a minute, and
/// whenever the process is near `budget_bytes`. By default the allocator does so after a second, on the
/// next thread that frees memory. That can be a commit thread with the node's lock, and the next
/// checkpoint cycle then faults the memory in again.
fn spawn_memory_purge(budget_bytes: u64) -> io::Result<()> {
    const PURGE_INTERVAL: Duration = Duration::from_secs(60);
    const CHECK_INTERVAL: Duration = Duration::from_millis(250);
    // A negative delay would disable the explicit purge too.
    const UNREACHED_DELAY_MS: std::ffi::c_long = 3_600_000;
    // SAFETY: no other thread has started, and the option takes any number of milliseconds.
    unsafe {
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, UNREACHED_DELAY_MS)
    };
    let purge = move || {
        let (start, mut next_purge) = (Instant::now(), CHECK_INTERVAL);
        loop {
            thread::sleep(CHECK_INTERVAL);
            let age = start.elapsed();
            if age >= next_purge || read_anonymous_memory_bytes() >= budget_bytes / 4 * 3 {
                // SAFETY: any thread may call it at any time.
                unsafe { libmimalloc_sys::mi_collect(true) };
                next_purge = age + age.min(PURGE_INTERVAL);
            }
        }
    };
    thread::Builder::new().name("store-purge".to_owned()).spawn(purge).map(drop)
}

/// Overwrites in place, because a rename would detach the lock from the path.
fn replace_contents(file: &File, contents: &str) -> io::Result<()> {
    file.write_all_at(contents.as_bytes(), 0)?;
    file.set_len(contents.len() as u64)
}
