//! `--pin-threads`: a core for each load thread and each flusher thread. A kernel that may choose
//! sometimes queues two of them on one core for several time slices; see `journal/tail-latency.md`.

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::sched_setaffinity;

use crate::system::{build_cpu_set, list_allowed_cores};

/// The contents of a flusher thread's `comm` file.
const FLUSHER_THREAD_NAME: &str = "pagegate-flush\n";

/// Pins each flusher thread to one of the cores after the first `load_thread_count`, and returns
/// those first ones. The process's other threads keep every core.
pub fn assign_cores(load_thread_count: u32) -> Result<Vec<usize>> {
    let mut cores = list_allowed_cores()?;
    ensure!(
        (load_thread_count as usize) < cores.len(),
        "--pin-threads needs more cores than load threads, but has {} for {load_thread_count}",
        cores.len()
    );
    let flusher_cores = cores.split_off(load_thread_count as usize);
    for (thread_id, core) in list_flusher_threads()?.into_iter().zip(flusher_cores.iter().cycle()) {
        pin_thread(Pid::from_raw(thread_id), *core)
            .with_context(|| format!("cannot pin thread {thread_id} to core {core}"))?;
    }
    Ok(cores)
}

fn list_flusher_threads() -> Result<Vec<i32>> {
    let mut thread_ids = Vec::new();
    for task in std::fs::read_dir("/proc/self/task")? {
        let task = task?;
        // The read fails if the thread has ended.
        let name = std::fs::read_to_string(task.path().join("comm"));
        if name.is_ok_and(|name| name == FLUSHER_THREAD_NAME) {
            thread_ids.push(task.file_name().to_string_lossy().parse()?);
        }
    }
    Ok(thread_ids)
}

/// Confines the thread `thread_id`, or with `None` the calling thread, to `core`.
pub fn pin_thread(thread_id: Option<Pid>, core: usize) -> rustix::io::Result<()> {
    sched_setaffinity(thread_id, &build_cpu_set(&[core]))
}
