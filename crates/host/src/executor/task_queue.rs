//! The queued tasks of one lane, in two classes that share its thread.

use std::collections::VecDeque;
use std::sync::Arc;

use pagegate_protocol::cpu_cache::AddressRange;

/// The most tasks of [`Priority::High`] that run in a row while others wait. They then take about as
/// long as one other task with its successors, so neither class can starve the other.
const MAX_HIGH_PRIORITY_COUNT: u8 = 16;

/// The working sets of this many tasks, from the running one on, have been requested.
const PREFETCHED_TASK_COUNT: usize = 3;

pub trait Task: Send + Sync {
    fn run(self: Arc<Self>);
    /// Loads into the CPU's cache what `run` reaches through its working set. It is called one task
    /// ahead, and must not block.
    fn prefetch(&self) {}
}

/// The memory that a task uses first. It is loaded into the CPU's cache two tasks ahead: with
/// thousands of databases, each range would otherwise cost a miss that waits for the previous one.
pub type WorkingSet = [AddressRange; 5];

/// Tasks of one priority start in the order of their submission, unless another lane steals them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// A short task, which should not wait for a round of the busy databases of an overloaded host.
    High,
    Normal,
}

pub(super) struct QueuedTask {
    pub task: Arc<dyn Task>,
    pub working_set: WorkingSet,
    pub priority: Priority,
}

/// The task to run, and what to load into the CPU's cache once the queue is unlocked.
pub(super) struct NextTask {
    task: Arc<dyn Task>,
    following_task: Option<Arc<dyn Task>>,
    working_sets: [WorkingSet; PREFETCHED_TASK_COUNT],
    working_set_count: usize,
}

impl NextTask {
    #[inline]
    pub fn prefetch_and_unwrap(self) -> Arc<dyn Task> {
        let ranges = self.working_sets[..self.working_set_count].as_flattened();
        ranges.iter().filter(|it| it.length > 0).for_each(|range| range.prefetch_for_write());
        self.following_task.inspect(|task| task.prefetch());
        self.task
    }
}

#[derive(Default)]
pub(super) struct TaskQueue {
    /// Indexed by [`Priority`].
    classes: [VecDeque<QueuedTask>; 2],
    /// For each class, how many of its first tasks have had their working sets requested.
    prefetched_counts: [u8; 2],
    /// The tasks of high priority since the last other one.
    high_priority_count: u8,
}

impl TaskQueue {
    #[inline]
    pub fn count_tasks(&self) -> usize {
        self.classes[0].len() + self.classes[1].len()
    }

    #[inline]
    pub fn push_task(&mut self, task: QueuedTask) {
        self.classes[task.priority as usize].push_back(task);
    }

    /// Removes the older half of each class.
    pub fn take_older_half(&mut self) -> Vec<QueuedTask> {
        self.prefetched_counts = [0; 2];
        self.classes.iter_mut().flat_map(|tasks| tasks.drain(..tasks.len().div_ceil(2))).collect()
    }

    pub fn into_tasks(self) -> impl Iterator<Item = QueuedTask> {
        self.classes.into_iter().flatten()
    }

    #[inline]
    pub fn pop_task(&mut self) -> Option<NextTask> {
        let [high, normal] = &self.classes;
        let is_high = !high.is_empty()
            && (normal.is_empty() || self.high_priority_count < MAX_HIGH_PRIORITY_COUNT);
        self.high_priority_count =
            if is_high { self.high_priority_count.saturating_add(1) } else { 0 };
        let class = (if is_high { Priority::High } else { Priority::Normal }) as usize;
        let (tasks, prefetched_count) =
            (&mut self.classes[class], &mut self.prefetched_counts[class]);
        let end = tasks.len().min(PREFETCHED_TASK_COUNT);
        let new_tasks = tasks.range(usize::from(*prefetched_count)..end);
        let (working_set_count, mut working_sets) = (new_tasks.len(), [WorkingSet::default(); _]);
        working_sets.iter_mut().zip(new_tasks).for_each(|(set, task)| *set = task.working_set);
        let task = tasks.pop_front()?.task;
        *prefetched_count = end as u8 - 1;
        // Other cores have written the entries, and the next call reads this one.
        tasks.get(PREFETCHED_TASK_COUNT - 1).inspect(|it| AddressRange::from_value(*it).prefetch());
        let following_task = tasks.front().map(|queued| queued.task.clone());
        Some(NextTask { task, following_task, working_sets, working_set_count })
    }
}
