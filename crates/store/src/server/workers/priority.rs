//! Makes background threads yield their cores to the commit path. See `journal/node-scheduling.md`.
//!
//! | Threads | Scheduling |
//! |---|---|
//! | The commit path | A short time slice, with which a woken thread preempts others |
//! | Background | `SCHED_BATCH` at nice 10, so a tenth of a contended core |
//! | The same, while [`PriorityMonitor`] finds that they get enough CPU | `SCHED_IDLE` |
//!
//! Only under `SCHED_IDLE` does the kernel treat their cores as idle. Such a thread can starve, and
//! its return needs `RLIMIT_NICE` or `CAP_SYS_NICE`, so a process without either never uses it.
//!
//! A thread inherits its scheduling, so a background thread starts none that takes the node's lock.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fs, io};

use libc::{SCHED_BATCH, SCHED_IDLE, SCHED_OTHER, c_int, c_long, pid_t};
use rustix::process::{getpriority_process, nice, setpriority_process};

/// What a background thread adds to the process's nice value.
const BACKGROUND_NICENESS: i32 = 10;
/// The best-effort class at the level of that nice value. `SCHED_IDLE` alone implies the idle class,
/// which a disk with a busy WAL may serve only every 10 s.
const BACKGROUND_IO_PRIORITY: c_int = 2 << 13 | 6;
const IOPRIO_WHO_PROCESS: c_int = 1;
/// The least that the kernel allows. Kernels before 6.12 ignore it.
const COMMIT_PATH_SLICE: Duration = Duration::from_micros(100);

/// The time between two calls of [`PriorityMonitor::update_policy`].
pub const MONITOR_INTERVAL: Duration = Duration::from_millis(250);
/// The CPU time of all background threads in that interval below which a runnable one starves.
const MIN_CPU_TIME: Duration = Duration::from_millis(20);
/// The intervals for which they then run under `SCHED_BATCH`.
const BATCH_INTERVAL_COUNT: u32 = 4;
/// The identifier with which a thread names itself.
const OWN_THREAD: pid_t = 0;

fn check_result(result: c_long) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Returns -1 for a thread that has ended.
fn get_policy(thread: pid_t) -> c_int {
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread) as c_int }
}

/// It keeps the thread's nice value.
fn set_policy(thread: pid_t, policy: c_int) -> io::Result<()> {
    let priority: c_int = 0;
    // SAFETY: the kernel's `sched_param` is one `int`, which it only reads.
    check_result(unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &priority) })
}

/// Makes the calling thread a background thread.
pub fn lower_thread_priority() {
    let lower = || {
        nice(BACKGROUND_NICENESS)?;
        if get_policy(OWN_THREAD) == SCHED_OTHER {
            set_policy(OWN_THREAD, SCHED_BATCH)?;
        }
        // SAFETY: the call takes no pointer.
        check_result(unsafe {
            libc::syscall(
                libc::SYS_ioprio_set,
                IOPRIO_WHO_PROCESS,
                OWN_THREAD,
                BACKGROUND_IO_PRIORITY,
            )
        })
    };
    if let Err(error) = lower() {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

/// Gives the calling thread the commit path's time slice. Its share of a core stays the same.
pub fn shorten_time_slice() {
    let shorten = || {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: SCHED_OTHER as u32,
            sched_flags: 0,
            sched_nice: getpriority_process(None)?,
            sched_priority: 0,
            sched_runtime: COMMIT_PATH_SLICE.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: `attributes` is valid for its `size`, which the kernel changes only if it is wrong.
        check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, OWN_THREAD, &attributes, 0) })
    };
    if get_policy(OWN_THREAD) == SCHED_OTHER
        && let Err(error) = shorten()
    {
        tracing::debug!(%error, "cannot shorten the time slice of a thread");
    }
}

#[derive(Clone, Copy, Debug)]
struct ThreadSample {
    is_runnable: bool,
    cpu_time: Duration,
}

type Samples = BTreeMap<pid_t, ThreadSample>;

/// Returns `None` for a thread that has ended, or without a free descriptor.
fn read_sample(thread: pid_t) -> Option<ThreadSample> {
    let text = fs::read_to_string(format!("/proc/self/task/{thread}/stat")).ok()?;
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    // The fields `state`, `utime` and `stime` of proc_pid_stat(5).
    let tick_count = fields.get(11)?.parse::<u64>().ok()? + fields.get(12)?.parse::<u64>().ok()?;
    let cpu_time_ms = tick_count * 1000 / rustix::param::clock_ticks_per_second();
    Some(ThreadSample {
        is_runnable: fields[0] == "R",
        cpu_time: Duration::from_millis(cpu_time_ms),
    })
}

fn read_background_samples() -> io::Result<Samples> {
    let names = fs::read_dir("/proc/self/task")?.flatten().map(|entry| entry.file_name());
    // The directory is closed first, because it may have taken the last descriptor.
    let threads: Vec<_> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
    let background =
        threads.into_iter().filter(|it| matches!(get_policy(*it), SCHED_BATCH | SCHED_IDLE));
    Ok(background.filter_map(|thread| Some((thread, read_sample(thread)?))).collect())
}

/// Returns whether a thread is runnable in both samples, and all together got too little CPU between them.
fn is_starving(previous: &Samples, current: &Samples) -> bool {
    let pairs = current.iter().filter_map(|(thread, new)| Some((previous.get(thread)?, new)));
    let cpu_times = pairs.clone().map(|(old, new)| new.cpu_time.saturating_sub(old.cpu_time));
    cpu_times.sum::<Duration>() < MIN_CPU_TIME
        && pairs.into_iter().any(|(old, new)| old.is_runnable && new.is_runnable)
}

/// Moves the process's background threads between `SCHED_IDLE` and `SCHED_BATCH`, in which a drop leaves them.
pub struct PriorityMonitor {
    /// Only the threads in it can be under `SCHED_IDLE`, and those that they have started since.
    samples: Samples,
    remaining_batch_count: u32,
}

impl PriorityMonitor {
    /// Returns `None` if the process cannot raise a priority, or the operator has chosen its policy. The
    /// calling thread may then have a lower priority.
    pub fn new() -> Option<Self> {
        let niceness = getpriority_process(None).ok()?;
        let may_raise =
            || nice(1).is_ok_and(|it| it > niceness && setpriority_process(None, niceness).is_ok());
        (get_policy(OWN_THREAD) == SCHED_OTHER && may_raise())
            .then(|| Self { samples: Samples::new(), remaining_batch_count: 0 })
    }

    pub fn update_policy(&mut self) {
        let samples = read_background_samples();
        if samples.as_ref().map_or(true, |samples| is_starving(&self.samples, samples)) {
            self.remaining_batch_count = BATCH_INTERVAL_COUNT;
        }
        self.samples = samples.unwrap_or_else(|_| std::mem::take(&mut self.samples));
        self.apply_policy(if self.remaining_batch_count > 0 { SCHED_BATCH } else { SCHED_IDLE });
        self.remaining_batch_count = self.remaining_batch_count.saturating_sub(1);
    }

    fn apply_policy(&self, policy: c_int) {
        let other_policy = if policy == SCHED_IDLE { SCHED_BATCH } else { SCHED_IDLE };
        for &thread in self.samples.keys().filter(|thread| get_policy(**thread) == other_policy) {
            // It fails only for a thread that has just ended.
            let _ = set_policy(thread, policy);
        }
    }
}

impl Drop for PriorityMonitor {
    fn drop(&mut self) {
        self.samples.extend(read_background_samples().unwrap_or_default());
        self.apply_policy(SCHED_BATCH);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};

    use super::*;

    #[test]
    fn threads_starve_if_one_stays_runnable_and_all_together_get_too_little() {
        let build_samples = |threads: [(bool, u64); 2]| {
            let build = |(is_runnable, ms)| ThreadSample {
                is_runnable,
                cpu_time: Duration::from_millis(ms),
            };
            (1..).zip(threads.map(build)).collect::<Samples>()
        };
        let previous = build_samples([(true, 100), (false, 100)]);
        assert!(is_starving(&previous, &build_samples([(true, 110), (false, 100)])));
        assert!(!is_starving(&previous, &build_samples([(true, 110), (false, 110)])));
        assert!(!is_starving(&previous, &build_samples([(false, 100), (true, 100)])));
        assert!(!is_starving(&Samples::new(), &previous));
    }

    #[test]
    fn a_background_thread_is_idle_only_while_it_can_return_and_does_not_starve() {
        let (is_done, (sender, receiver), mut cores) =
            (&AtomicBool::new(false), mpsc::channel(), CpuSet::new());
        cores.set(sched_getcpu());
        let spin = move || {
            sched_setaffinity(None, &cores).unwrap();
            while !is_done.load(Relaxed) {}
        };
        let (policies, has_monitor) = thread::scope(|scope| {
            scope.spawn(spin);
            scope.spawn(move || {
                lower_thread_priority();
                sender.send(gettid().as_raw_pid()).unwrap();
                spin();
            });
            let (thread, mut monitor) = (receiver.recv().unwrap(), PriorityMonitor::new());
            let mut policies = vec![get_policy(thread)];
            for monitor in monitor.iter_mut() {
                for _ in 0..100 {
                    monitor.update_policy();
                    policies.push(get_policy(thread));
                    policies.dedup();
                    if policies.len() == 3 {
                        break;
                    }
                    thread::sleep(MONITOR_INTERVAL);
                }
                monitor.apply_policy(SCHED_IDLE);
            }
            let has_monitor = monitor.take().is_some();
            policies.push(get_policy(thread));
            is_done.store(true, Relaxed);
            (policies, has_monitor)
        });
        let expected: &[c_int] = match has_monitor {
            true => &[SCHED_BATCH, SCHED_IDLE, SCHED_BATCH, SCHED_BATCH],
            false => &[SCHED_BATCH; 2],
        };
        assert_eq!(policies, expected);
    }
}
