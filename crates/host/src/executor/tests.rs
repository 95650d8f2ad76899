use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::task_queue::{Priority, QueuedTask, TaskQueue};
use super::{Executor, Task, block_on};

const TIMEOUT: Duration = Duration::from_secs(60);

struct FunctionTask(Mutex<Option<Box<dyn FnOnce() + Send>>>);

impl Task for FunctionTask {
    fn run(self: Arc<Self>) {
        let function = self.0.lock().take().expect("a task runs once");
        function();
    }
}

fn submit(executor: &Executor, affinity: usize, function: impl FnOnce() + Send + 'static) {
    executor.submit(
        Arc::new(FunctionTask(Mutex::new(Some(Box::new(function))))),
        affinity,
        Default::default(),
    );
}

#[test]
fn every_task_runs_once_despite_panics_and_bursts() {
    let (executor, (sender, receiver)) = (Executor::start(4).unwrap(), mpsc::channel());
    for index in 0..50_000 {
        let sender = sender.clone();
        submit(&executor, index, move || {
            sender.send(index).unwrap();
            if index % 10_000 == 0 {
                std::panic::resume_unwind(Box::new(()));
            }
        });
    }
    drop(sender);
    let mut indexes: Vec<_> = std::iter::from_fn(|| receiver.recv_timeout(TIMEOUT).ok()).collect();
    indexes.sort_unstable();
    assert!(indexes.into_iter().eq(0..50_000));
}

#[test]
fn tasks_that_block_without_notice_do_not_hold_up_their_lane() {
    let (executor, (sender, receiver)) = (Executor::start(1).unwrap(), mpsc::channel());
    let barrier = Arc::new(Barrier::new(8));
    for _ in 0..8 {
        let (barrier, sender) = (barrier.clone(), sender.clone());
        submit(&executor, 0, move || sender.send(barrier.wait().is_leader()).unwrap());
    }
    assert_eq!((0..8).filter(|_| receiver.recv_timeout(TIMEOUT).unwrap()).count(), 1);
}

#[test]
fn hundreds_of_tasks_can_wait_at_once() {
    let (executor, (sender, receiver)) = (Executor::start(1).unwrap(), mpsc::channel());
    let barrier = Arc::new(tokio::sync::Barrier::new(300));
    for _ in 0..300 {
        let (barrier, sender) = (barrier.clone(), sender.clone());
        submit(&executor, 0, move || sender.send(block_on(barrier.wait()).is_leader()).unwrap());
    }
    assert_eq!((0..300).filter(|_| receiver.recv_timeout(TIMEOUT).unwrap()).count(), 1);
}

/// Sleeps for `sleep_duration`, and is its own successor until `is_stopped`.
struct RepeatedTask {
    executor: Executor,
    sleep_duration: Duration,
    is_stopped: AtomicBool,
}

impl RepeatedTask {
    fn start(lane_count: usize, sleep_duration: Duration) -> Arc<Self> {
        let executor = Executor::start(lane_count).unwrap();
        let task = Arc::new(Self { executor, sleep_duration, is_stopped: false.into() });
        task.clone().run();
        task
    }
}

impl Task for RepeatedTask {
    fn run(self: Arc<Self>) {
        std::thread::sleep(self.sleep_duration);
        if !self.is_stopped.load(Relaxed) {
            match self.executor.admit_successor() {
                true => self.executor.submit_successor(self.clone(), 0, Default::default()),
                false => self.executor.submit(self.clone(), 0, Default::default()),
            }
        }
    }
}

#[test]
fn endless_successors_do_not_starve_their_lane() {
    let (task, (sender, receiver)) = (RepeatedTask::start(1, Duration::ZERO), mpsc::channel());
    for index in 0..100 {
        let sender = sender.clone();
        submit(&task.executor, 0, move || sender.send(index).unwrap());
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(index));
    }
    task.is_stopped.store(true, Relaxed);
}

#[test]
fn tasks_that_sleep_briefly_activate_further_lanes() {
    let task = RepeatedTask::start(2, Duration::from_micros(300));
    (0..8).for_each(|_| task.clone().run());
    let deadline = Instant::now() + TIMEOUT;
    while task.executor.0.active_count.load(Relaxed) < 2 {
        assert!(Instant::now() < deadline, "active_count stayed 1 although the lane is saturated");
        std::thread::sleep(Duration::from_millis(1));
    }
    task.is_stopped.store(true, Relaxed);
}

#[test]
fn successor_of_a_task_that_blocks_runs_on_another_thread() {
    let (executor, (sender, receiver)) = (Arc::new(Executor::start(1).unwrap()), mpsc::channel());
    let shared_executor = executor.clone();
    submit(&executor, 0, move || {
        let (successor_sender, successor_receiver) = mpsc::channel();
        let successor = move || successor_sender.send(()).unwrap();
        let successor = Arc::new(FunctionTask(Mutex::new(Some(Box::new(successor)))));
        assert!(shared_executor.admit_successor());
        shared_executor.submit_successor(successor, 0, Default::default());
        sender.send(successor_receiver.recv_timeout(TIMEOUT)).unwrap();
    });
    assert_eq!(receiver.recv(), Ok(Ok(())));
}

#[test]
fn high_priority_precedes_queued_tasks_but_does_not_starve_them() {
    let (mut queue, order) = (TaskQueue::default(), Arc::new(Mutex::new(Vec::new())));
    for (index, priority) in
        [[Priority::Normal; 40], [Priority::High; 40]].concat().into_iter().enumerate()
    {
        let order = order.clone();
        let task = FunctionTask(Mutex::new(Some(Box::new(move || order.lock().push(index)))));
        queue.push_task(QueuedTask {
            task: Arc::new(task),
            working_set: Default::default(),
            priority,
        });
    }
    while let Some(task) = queue.pop_task() {
        task.prefetch_and_unwrap().run();
    }
    let expected = [40..56, 0..1, 56..72, 1..2, 72..80, 2..40].into_iter().flatten();
    assert_eq!(*order.lock(), expected.collect::<Vec<_>>());
}
