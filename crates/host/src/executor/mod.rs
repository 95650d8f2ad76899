//! The library's threads, which run the calls of all databases; see `journal/call-executor.md`.
//!
//! A *lane* is a queue of tasks that at most one thread serves. A task's affinity selects one of the
//! active lanes, so a database's pages stay in one core's cache. The `monitor` matches the number of
//! active lanes to the load. A thread that blocks, runs a long task or is paused loses its lane to
//! another thread, so it delays only its own task.

mod lanes;
mod monitor;
mod task_queue;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) use lanes::set_idle_wait;
pub use lanes::{block_on, get_lane_index};
pub use task_queue::{Task, WorkingSet};

use self::lanes::Lanes;
use self::task_queue::{Priority, QueuedTask};

/// Its threads end after it is dropped and their queues are empty.
pub struct Executor(Arc<Lanes>);

impl Executor {
    /// Starts the monitor. Other threads start on demand.
    pub fn start(lane_count: usize) -> std::io::Result<Self> {
        let lanes = Arc::new(Lanes::new(lane_count));
        let monitored = lanes.clone();
        let monitor = std::thread::Builder::new()
            .name("pagegate-watch".into())
            .spawn(move || monitor::run_monitor(&monitored))?;
        lanes.monitor_thread.get_or_init(|| monitor.thread().clone());
        Ok(Self(lanes))
    }

    /// Queues `task`. Tasks with equal `affinity` tend to run on one thread.
    pub fn submit(&self, task: Arc<dyn Task>, affinity: usize, working_set: WorkingSet) {
        self.0.submit(QueuedTask { task, working_set, priority: Priority::Normal }, affinity);
    }

    /// As [`Self::submit`], for a task that should not wait for a round of the busy databases.
    pub fn submit_with_priority(
        &self,
        task: Arc<dyn Task>,
        affinity: usize,
        working_set: WorkingSet,
    ) {
        self.0.submit(QueuedTask { task, working_set, priority: Priority::High }, affinity);
    }

    /// Returns whether a successor of the task that this thread runs may precede the other tasks of its
    /// lane. A series of them has a time limit.
    #[inline]
    pub fn admit_successor(&self) -> bool {
        lanes::admit_successor()
    }

    /// As [`Self::submit`], for a successor that has been admitted. It runs next on this thread, so a host
    /// that has fallen behind needs less CPU for each task. If the thread loses its lane the task gets
    /// priority, because it may hold a shared connection.
    pub fn submit_successor(&self, task: Arc<dyn Task>, affinity: usize, working_set: WorkingSet) {
        let task = QueuedTask { task, working_set, priority: Priority::High };
        self.0.submit_successor(task, affinity);
    }

    /// Returns a wrapping clock that advances while any task is queued or running, apart from pauses
    /// of the process. Reading it costs no more than a load.
    #[inline]
    pub fn get_clock_ms(&self) -> u32 {
        self.0.clock_ms.load(Relaxed)
    }

    /// Loads what [`Self::submit`] locks into the CPU's cache.
    #[inline]
    pub fn prefetch_lane(&self, affinity: usize) {
        self.0.prefetch_lane(affinity);
    }

    /// Ends the idle wait of the thread for `affinity`, because a caller waits for one of its tasks.
    pub fn expedite(&self, affinity: usize) {
        self.0.expedite(affinity);
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.0.shut_down();
    }
}
