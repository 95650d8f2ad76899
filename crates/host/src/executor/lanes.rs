//! The lanes, and the threads that serve them.
//!
//! Invariants:
//!
//! 1. A lane has at most one thread. One with a queued task has one, unless none could be started;
//!    the monitor then tries again.
//! 2. `activity` is odd exactly while the lane's thread runs a task. Whoever advances it from an odd
//!    value decides: the task's own thread keeps the lane, and anyone else takes it away.
//! 3. A lane's `successor` is set only by the thread that has the lane. Whoever takes the lane away
//!    moves it to the queue, so a thread that blocks holds up no other task.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::thread::Thread;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use pagegate_protocol::cpu_cache::AddressRange;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};

use super::task_queue::{QueuedTask, Task, TaskQueue};

/// The longest time for which a thread without work sleeps before it gives up its lane. Tasks that
/// arrive meanwhile wake nobody, which saves more CPU than the SQL of two small transactions takes.
const MAX_IDLE_WAIT: Duration = Duration::from_micros(400);
/// That time until the thread has made a commit, which tells it the round trip.
const INITIAL_IDLE_WAIT: Duration = Duration::from_micros(150);

/// How long a thread without a lane is kept.
const SPARE_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds the threads, of which all but one for each lane wait for pages or run long statements.
const MAX_THREAD_COUNT: usize = 4096;

/// A thread without work steals from a lane with this many queued tasks. Stealing from a shorter
/// queue would move databases between cores all the time.
const STEAL_THRESHOLD: usize = 8;

/// A thread reports its CPU time after this many tasks. Reading that clock is a system call.
const USAGE_TASK_COUNT: u64 = 16;

/// How long the successors of a task may precede the other tasks of its lane.
const SUCCESSOR_DURATION: Duration = Duration::from_micros(100);

/// The same as a main thread's, so that SQL which works there also works here.
const STACK_BYTES: usize = 8 << 20;

pub(super) struct Lanes {
    pub lanes: Box<[Lane]>,
    /// New tasks go to the lanes below this index.
    pub active_count: CachePadded<AtomicUsize>,
    /// The threads that the monitor has taken a lane from while they were computing, and still are in that task.
    pub detached_count: AtomicUsize,
    /// What the threads have reported since the monitor last took it.
    pub usage: CachePadded<Usage>,
    /// The monitor advances it.
    pub clock_ms: CachePadded<AtomicU32>,
    pub monitor_thread: OnceLock<Thread>,
    pub is_monitor_parked: AtomicBool,
    pub is_shut_down: AtomicBool,
    spares: Mutex<Spares>,
}

/// The work of threads while they have a lane. It excludes their waits for a core.
#[derive(Default)]
pub(super) struct Usage {
    pub cpu_time_ns: AtomicU64,
    pub task_count: AtomicU64,
}

#[derive(Default)]
pub(super) struct Lane {
    queue: CachePadded<Mutex<Queue>>,
    task_expedited: Condvar,
    pub current: CachePadded<CurrentTask>,
}

/// What submitters do not touch.
#[derive(Default)]
pub(super) struct CurrentTask {
    pub activity: AtomicU64,
    /// It precedes the queue.
    successor: Mutex<Option<QueuedTask>>,
}

#[derive(Default)]
struct Queue {
    tasks: TaskQueue,
    has_thread: bool,
    /// The thread that served the lane last.
    worker: Option<Arc<Worker>>,
}

#[derive(Default)]
struct Spares {
    /// The most recently used thread is last, and is the next to get a lane.
    threads: Vec<Arc<Worker>>,
    thread_count: usize,
}

pub(super) struct Worker {
    pub thread_id: i32,
    /// Whether `detached_count` includes it.
    pub is_detached: AtomicBool,
    lane_index: Mutex<Option<usize>>,
    assigned: Condvar,
}

/// The lane of the current thread, and the `activity` of its task.
struct Assignment {
    lanes: Arc<Lanes>,
    lane_index: usize,
    activity: u64,
    /// The `activity` of the expected successor, and when the first of its series was admitted.
    successor: Option<(u64, Instant)>,
}

thread_local! {
    static ASSIGNMENT: RefCell<Option<Assignment>> = const { RefCell::new(None) };
    static IDLE_WAIT: Cell<Duration> = const { Cell::new(INITIAL_IDLE_WAIT) };
}

/// Sets the delay that this thread may add to a task by sleeping without work, up to a limit.
#[inline]
pub(crate) fn set_idle_wait(duration: Duration) {
    IDLE_WAIT.set(duration);
}

/// Returns the index of the lane whose task this thread runs, if it is a library thread.
pub fn get_lane_index() -> Option<usize> {
    ASSIGNMENT.try_with(|it| it.borrow().as_ref().map(|it| it.lane_index)).ok().flatten()
}

/// Blocks the thread until `future` resolves. A library thread first passes its lane to another.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    // Inside a tokio task, a future that has spent the task's budget would never be woken.
    let mut future = std::pin::pin!(tokio::task::coop::unconstrained(future));
    if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        return value;
    }
    let _ = ASSIGNMENT.try_with(|assignment| {
        if let Some(assignment) = &*assignment.borrow() {
            let Assignment { lanes, lane_index, activity, .. } = assignment;
            lanes.take_lane(*lane_index, *activity);
        }
    });
    pollster::block_on(future)
}

fn read_thread_cpu_time_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl Usage {
    pub fn add(&self, cpu_time_ns: u64, task_count: u64) {
        self.cpu_time_ns.fetch_add(cpu_time_ns, Relaxed);
        self.task_count.fetch_add(task_count, Relaxed);
    }
}

impl Assignment {
    /// Returns whether the running task's series has time for another.
    fn admit_successor(&mut self) -> bool {
        let now = Instant::now();
        let series = self.successor.filter(|(activity, _)| *activity >= self.activity);
        let start_time = series.map_or(now, |(_, start_time)| start_time);
        let is_admitted = now - start_time < SUCCESSOR_DURATION;
        self.successor = is_admitted.then_some((self.activity + 2, start_time));
        is_admitted
    }

    /// Makes `task` the next one of this thread, or returns it.
    fn set_successor(&self, task: QueuedTask) -> Option<QueuedTask> {
        let current = &self.lanes.lanes[self.lane_index].current;
        let mut successor = current.successor.lock();
        let has_lane = current.activity.load(Relaxed) == self.activity;
        let is_admitted = self.successor.is_some_and(|(activity, _)| activity == self.activity + 2);
        if has_lane && is_admitted && successor.is_none() {
            successor.replace(task)
        } else {
            Some(task)
        }
    }
}

/// Returns whether a successor of this thread's task may precede the other tasks of its lane.
pub(super) fn admit_successor() -> bool {
    ASSIGNMENT.with_borrow_mut(|it| it.as_mut().is_some_and(Assignment::admit_successor))
}

impl Lane {
    pub fn get_worker(&self) -> Option<Arc<Worker>> {
        self.queue.lock().worker.clone()
    }

    /// Returns the number of queued tasks, and whether the lane has a thread.
    pub fn get_status(&self) -> (usize, bool) {
        let queue = self.queue.lock();
        (queue.tasks.count_tasks(), queue.has_thread)
    }
}

impl Lanes {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: std::iter::repeat_with(Lane::default).take(lane_count).collect(),
            active_count: CachePadded::new(AtomicUsize::new(1)),
            detached_count: AtomicUsize::new(0),
            usage: CachePadded::default(),
            clock_ms: CachePadded::default(),
            monitor_thread: OnceLock::new(),
            is_monitor_parked: AtomicBool::new(false),
            is_shut_down: AtomicBool::new(false),
            spares: Mutex::default(),
        }
    }

    #[inline]
    fn select_lane(&self, affinity: usize) -> usize {
        affinity % self.active_count.load(Relaxed)
    }

    pub fn submit(self: &Arc<Self>, task: QueuedTask, affinity: usize) {
        self.push_task(self.select_lane(affinity), task);
    }

    pub fn submit_successor(self: &Arc<Self>, task: QueuedTask, affinity: usize) {
        let mut task = Some(task);
        let _ = ASSIGNMENT.try_with(|assignment| {
            if let Some(assignment) = &*assignment.borrow()
                && Arc::ptr_eq(&assignment.lanes, self)
            {
                task = task.take().and_then(|task| assignment.set_successor(task));
            }
        });
        if let Some(task) = task {
            self.submit(task, affinity);
        }
    }

    /// Distributes a lane's tasks over all lanes, because more of them may get stuck.
    pub fn spread_tasks(self: &Arc<Self>, lane_index: usize) {
        let tasks = std::mem::take(&mut self.lanes[lane_index].queue.lock().tasks);
        for (task, index) in tasks.into_tasks().zip(lane_index..) {
            self.push_task(index % self.lanes.len(), task);
        }
    }

    fn push_task(self: &Arc<Self>, lane_index: usize, task: QueuedTask) {
        let mut queue = self.lanes[lane_index].queue.lock();
        queue.tasks.push_task(task);
        if !queue.has_thread {
            self.assign_thread(lane_index, queue);
        }
    }

    #[inline]
    pub fn prefetch_lane(&self, affinity: usize) {
        let lane = &self.lanes[self.select_lane(affinity)];
        AddressRange::from_value(&*lane.queue).prefetch_for_write();
    }

    pub fn expedite(&self, affinity: usize) {
        self.lanes[self.select_lane(affinity)].task_expedited.notify_one();
    }

    /// Gives the lane a thread unless it has one. That thread steals if the lane has no tasks.
    pub fn ensure_lane_thread(self: &Arc<Self>, lane_index: usize) {
        let queue = self.lanes[lane_index].queue.lock();
        if !queue.has_thread {
            self.assign_thread(lane_index, queue);
        }
    }

    fn assign_thread(self: &Arc<Self>, lane_index: usize, mut queue: MutexGuard<'_, Queue>) {
        queue.has_thread = true;
        drop(queue);
        if !self.start_thread(lane_index) {
            self.lanes[lane_index].queue.lock().has_thread = false;
        }
        if self.is_monitor_parked.load(SeqCst) && self.is_monitor_parked.swap(false, SeqCst) {
            self.monitor_thread.get().inspect(|thread| thread.unpark());
        }
    }

    fn start_thread(self: &Arc<Self>, lane_index: usize) -> bool {
        let mut spares = self.spares.lock();
        if let Some(spare) = spares.threads.pop() {
            *spare.lane_index.lock() = Some(lane_index);
            drop(spares);
            spare.assigned.notify_one();
            return true;
        }
        if spares.thread_count >= MAX_THREAD_COUNT {
            return false;
        }
        spares.thread_count += 1;
        drop(spares);
        let lanes = self.clone();
        let builder = std::thread::Builder::new().name("pagegate-sql".into());
        let result = builder.stack_size(STACK_BYTES).spawn(move || lanes.run_thread(lane_index));
        if result.is_err() {
            self.spares.lock().thread_count -= 1;
        }
        result.is_ok()
    }

    /// Takes the lane from the thread that runs its task `activity`, unless that task has ended.
    pub fn take_lane(self: &Arc<Self>, lane_index: usize, activity: u64) -> bool {
        let lane = &self.lanes[lane_index];
        let counter = &lane.current.activity;
        if counter.compare_exchange(activity, activity + 1, AcqRel, Relaxed).is_err() {
            return false;
        }
        let successor = lane.current.successor.lock().take();
        let mut queue = lane.queue.lock();
        successor.into_iter().for_each(|task| queue.tasks.push_task(task));
        queue.has_thread = false;
        if queue.tasks.count_tasks() > 0 {
            self.assign_thread(lane_index, queue);
        }
        true
    }

    fn run_thread(self: Arc<Self>, mut lane_index: usize) {
        let spare = Arc::new(Worker {
            thread_id: rustix::thread::gettid().as_raw_nonzero().get(),
            is_detached: AtomicBool::new(false),
            lane_index: Mutex::new(None),
            assigned: Condvar::new(),
        });
        let lanes = self.clone();
        ASSIGNMENT.set(Some(Assignment { lanes, lane_index, activity: 0, successor: None }));
        loop {
            self.lanes[lane_index].queue.lock().worker = Some(spare.clone());
            self.serve_lane(lane_index, &spare);
            match self.wait_for_lane(&spare) {
                Some(index) => lane_index = index,
                None => return,
            }
        }
    }

    /// Returns once the thread has given up the lane, or lost it.
    fn serve_lane(&self, lane_index: usize, worker: &Worker) {
        let (mut start_ns, mut task_count) = (read_thread_cpu_time_ns(), 0);
        loop {
            let task = self.take_task(lane_index);
            if task.is_none() || task_count == USAGE_TASK_COUNT {
                let end_ns = read_thread_cpu_time_ns();
                self.usage.add(end_ns.saturating_sub(start_ns), task_count);
                (start_ns, task_count) = (end_ns, 0);
            }
            if !task.is_some_and(|task| self.run_task(lane_index, worker, task)) {
                return;
            }
            task_count += 1;
        }
    }

    /// Returns the next task, or `None` after giving up the lane.
    fn take_task(&self, lane_index: usize) -> Option<Arc<dyn Task>> {
        let lane = &self.lanes[lane_index];
        if let Some(successor) = lane.current.successor.lock().take() {
            return Some(successor.task);
        }
        let mut queue = lane.queue.lock();
        if queue.tasks.count_tasks() == 0 {
            let stolen = MutexGuard::unlocked(&mut queue, || self.steal_tasks(lane_index));
            stolen.into_iter().for_each(|task| queue.tasks.push_task(task));
        }
        if queue.tasks.count_tasks() == 0 {
            lane.task_expedited.wait_for(&mut queue, IDLE_WAIT.get().min(MAX_IDLE_WAIT));
        }
        let next_task = queue.tasks.pop_task();
        queue.has_thread = next_task.is_some();
        drop(queue);
        Some(next_task?.prefetch_and_unwrap())
    }

    /// Takes the older half of the first long queue.
    fn steal_tasks(&self, thief_index: usize) -> Vec<QueuedTask> {
        let active_count = self.active_count.load(Relaxed);
        let victim_indexes = (1..=active_count).map(|offset| (thief_index + offset) % active_count);
        for victim_index in victim_indexes {
            if let Some(mut queue) = self.lanes[victim_index].queue.try_lock()
                && queue.tasks.count_tasks() >= STEAL_THRESHOLD
            {
                return queue.tasks.take_older_half();
            }
        }
        Vec::new()
    }

    /// Returns whether the thread still has the lane afterwards.
    fn run_task(&self, lane_index: usize, worker: &Worker, task: Arc<dyn Task>) -> bool {
        let counter = &self.lanes[lane_index].current.activity;
        let activity = counter.load(Acquire) + 1;
        counter.store(activity, Release);
        ASSIGNMENT.with_borrow_mut(|assignment| {
            let assignment = assignment.as_mut().expect("run_thread has set it");
            (assignment.lane_index, assignment.activity) = (lane_index, activity);
        });
        // The panic has been printed, and each task reports its own failure.
        drop(catch_unwind(AssertUnwindSafe(|| task.run())));
        let has_lane = counter.compare_exchange(activity, activity + 1, AcqRel, Relaxed).is_ok();
        if !has_lane {
            self.uncount_detached(worker);
        }
        has_lane
    }

    pub fn uncount_detached(&self, worker: &Worker) {
        if worker.is_detached.swap(false, AcqRel) {
            self.detached_count.fetch_sub(1, Relaxed);
        }
    }

    /// Returns the thread's next lane, or `None` if the thread is to end.
    fn wait_for_lane(&self, spare: &Arc<Worker>) -> Option<usize> {
        self.spares.lock().threads.push(spare.clone());
        let mut lane_index = spare.lane_index.lock();
        let is_waiting = |index: &mut Option<_>| index.is_none() && !self.is_shut_down.load(SeqCst);
        spare.assigned.wait_while_for(&mut lane_index, is_waiting, SPARE_TIMEOUT);
        if lane_index.is_some() {
            return lane_index.take();
        }
        drop(lane_index);
        let mut spares = self.spares.lock();
        let lane_index = spare.lane_index.lock().take();
        if lane_index.is_none() {
            spares.threads.retain(|other| !Arc::ptr_eq(other, spare));
            spares.thread_count -= 1;
        }
        lane_index
    }

    pub fn shut_down(&self) {
        self.is_shut_down.store(true, SeqCst);
        self.monitor_thread.get().inspect(|thread| thread.unpark());
        for spare in &self.spares.lock().threads {
            let _lane_index = spare.lane_index.lock();
            spare.assigned.notify_one();
        }
    }
}
