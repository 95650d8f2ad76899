//! `--pin-threads`: a core for each load thread. A kernel that may choose sometimes queues a load
//! thread and a flusher on one core for a time slice; see `journal/tail-latency.md`.

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Confines every thread of this process to the cores after the first `load_thread_count`, and
/// returns those first ones.
pub fn reserve_load_cores(load_thread_count: u32) -> Result<Vec<usize>> {
    let mut other_cores = sched_getaffinity(None)?;
    let core_count = other_cores.count();
    ensure!(
        load_thread_count < core_count,
        "--pin-threads needs more cores than load threads, but has {core_count} for {load_thread_count}"
    );
    let cores = (0..CpuSet::MAX_CPU).filter(|core| other_cores.is_set(*core));
    let load_cores: Vec<_> = cores.take(load_thread_count as usize).collect();
    load_cores.iter().for_each(|core| other_cores.unset(*core));
    for task in std::fs::read_dir("/proc/self/task")? {
        let thread_id = task?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), &other_cores) {
            // The thread has ended.
            Err(rustix::io::Errno::SRCH) => {}
            result => result.with_context(|| format!("cannot move thread {thread_id}"))?,
        }
    }
    Ok(load_cores)
}

/// Confines the calling thread to `core`.
pub fn pin_thread(core: usize) {
    let mut cores = CpuSet::new();
    cores.set(core);
    sched_setaffinity(None, &cores).expect("the process may use the core");
}
