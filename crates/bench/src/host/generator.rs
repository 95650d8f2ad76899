//! Wakes each actor's task when its next step is due, as a network driver does when a request arrives.
//!
//! tokio's timers have a resolution of 1 ms, so one thread keeps the time instead. At most once in
//! `--batch-interval` it spawns one task that wakes every actor with a due step. Wake-ups from
//! inside the runtime use a worker's own queue; each one from this thread would lock the shared one.
//!
//! The thread and the actor each advance their own copy of the actor's cursor, so nothing but the
//! wake-up passes between them. An actor compares its step with the clock, and ignores a spurious one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::future::poll_fn;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::task::AtomicWaker;
use tokio::runtime::Handle;

use crate::schedule::{Cursor, Schedule, Step};

pub struct Generator {
    /// Time 0 of the schedule.
    start: Instant,
    /// Indexed by actor.
    wakers: Arc<[AtomicWaker]>,
    subscriptions: mpsc::Sender<(u32, Cursor)>,
    is_interrupted: AtomicBool,
    /// Indexed by actor.
    released_flags: Box<[AtomicBool]>,
}

impl Generator {
    /// Starts the thread, which ends when the generator is dropped. `leaves_host` tells whether a
    /// move to a host ends an actor's steps here.
    pub fn start(
        schedule: &'static Schedule,
        start: Instant,
        batch_interval: Duration,
        runtime: Handle,
        leaves_host: impl Fn(u32) -> bool + Send + 'static,
    ) -> Result<Self> {
        let wakers: Arc<[_]> =
            (0..schedule.get_actor_count()).map(|_| AtomicWaker::new()).collect();
        let (subscriptions, receiver) = mpsc::channel();
        let batch_wakers = Arc::clone(&wakers);
        let wake_actors = move |actors: Vec<u32>| {
            let wakers = Arc::clone(&batch_wakers);
            runtime.spawn(async move { actors.iter().for_each(|it| wakers[*it as usize].wake()) });
        };
        let due_times =
            DueTimes { schedule, leaves_host, cursors: vec![], heap: BinaryHeap::new() };
        std::thread::Builder::new()
            .name("generator".to_owned())
            .spawn(move || run_batches(due_times, start, batch_interval, &receiver, wake_actors))?;
        let released_flags = wakers.iter().map(|_| AtomicBool::new(false)).collect();
        Ok(Self {
            start,
            wakers,
            subscriptions,
            is_interrupted: AtomicBool::new(false),
            released_flags,
        })
    }

    /// Returns the time of the schedule, which is 0 until it starts.
    pub fn get_time_ns(&self) -> u64 {
        self.convert_time(Instant::now())
    }

    /// Returns `time` as a time of the schedule.
    pub fn convert_time(&self, time: Instant) -> u64 {
        (time - self.start).as_nanos() as u64
    }

    /// Wakes `actor` at each step after `cursor`, until it ends or leaves this host.
    pub fn subscribe_actor(&self, actor: u32, cursor: Cursor) {
        self.subscriptions.send((actor, cursor)).expect("the thread ends after the generator");
    }

    /// Ends every current and future wait for a step.
    pub fn interrupt_actors(&self) {
        self.is_interrupted.store(true, Ordering::SeqCst);
        self.wakers.iter().for_each(AtomicWaker::wake);
    }

    /// As [`Self::interrupt_actors`], for one actor.
    pub fn release_actor(&self, actor: u32) {
        self.released_flags[actor as usize].store(true, Ordering::SeqCst);
        self.wakers[actor as usize].wake();
    }

    pub fn is_released(&self, actor: u32) -> bool {
        self.released_flags[actor as usize].load(Ordering::SeqCst)
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.load(Ordering::SeqCst)
    }

    /// Waits until `time_ns`, which is that of a step of the subscribed `actor`. Returns the time
    /// then, or `None` if the wait is interrupted.
    pub async fn wait_for_step(&self, actor: u32, time_ns: u64) -> Option<u64> {
        let due_time = self.start + Duration::from_nanos(time_ns);
        let poll_clock = || match Instant::now().checked_duration_since(due_time) {
            _ if self.is_interrupted() || self.is_released(actor) => Poll::Ready(None),
            Some(delay) => Poll::Ready(Some(time_ns + delay.as_nanos() as u64)),
            None => Poll::Pending,
        };
        // An actor that is behind its schedule must still yield its worker.
        tokio::task::coop::consume_budget().await;
        poll_fn(|context| {
            if let ready @ Poll::Ready(_) = poll_clock() {
                return ready;
            }
            self.wakers[actor as usize].register(context.waker());
            poll_clock()
        })
        .await
    }
}

/// The time of the next step of each subscribed actor.
struct DueTimes<LeavesHost> {
    schedule: &'static Schedule,
    leaves_host: LeavesHost,
    /// For each subscription, its actor and the cursor after the step in `heap`. It has no cursor if
    /// that step is its last.
    cursors: Vec<(u32, Option<Cursor>)>,
    /// Each entry is a time and an index into `cursors`.
    heap: BinaryHeap<Reverse<(u64, usize)>>,
}

impl<LeavesHost: Fn(u32) -> bool> DueTimes<LeavesHost> {
    fn add_subscription(&mut self, actor: u32, cursor: Cursor) {
        // The entry is due at once, which only causes a spurious wake-up.
        self.heap.push(Reverse((0, self.cursors.len())));
        self.cursors.push((actor, Some(cursor)));
    }

    fn get_next_time_ns(&self) -> Option<u64> {
        self.heap.peek().map(|entry| entry.0.0)
    }

    /// Returns an actor for each step up to `now_ns`.
    fn take_due_actors(&mut self, now_ns: u64, capacity: usize) -> Vec<u32> {
        let mut actors = Vec::with_capacity(capacity);
        while let Some(mut entry) = self.heap.peek_mut().filter(|entry| entry.0.0 <= now_ns) {
            let (actor, cursor) = &mut self.cursors[entry.0.1];
            actors.push(*actor);
            match cursor.as_mut().map(|cursor| self.schedule.advance_cursor(*actor, cursor)) {
                Some(Step::Arrival { time_ns, .. } | Step::Delete { time_ns }) => {
                    entry.0.0 = time_ns
                }
                Some(Step::Close { time_ns, destination }) => {
                    cursor.take_if(|_| destination.is_some_and(&self.leaves_host));
                    entry.0.0 = time_ns;
                }
                Some(Step::End) | None => drop(PeekMut::pop(entry)),
            }
        }
        actors
    }
}

fn run_batches(
    mut due_times: DueTimes<impl Fn(u32) -> bool>,
    start: Instant,
    batch_interval: Duration,
    subscriptions: &mpsc::Receiver<(u32, Cursor)>,
    wake_actors: impl Fn(Vec<u32>),
) {
    // The default slack would lengthen each sleep by 50 us. A kernel that refuses only does that.
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
    let (mut earliest_batch_ns, mut batch_length) = (0, 0);
    loop {
        let batch_time = (due_times.get_next_time_ns())
            .map(|time_ns| start + Duration::from_nanos(time_ns.max(earliest_batch_ns)));
        let timeout = batch_time.map_or(Duration::MAX, |time| time - Instant::now());
        match subscriptions.recv_timeout(timeout) {
            Ok((actor, cursor)) => due_times.add_subscription(actor, cursor),
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            Err(mpsc::RecvTimeoutError::Timeout) => {
                let now_ns = start.elapsed().as_nanos() as u64;
                let actors = due_times.take_due_actors(now_ns, batch_length * 2);
                (earliest_batch_ns, batch_length) =
                    (now_ns + batch_interval.as_nanos() as u64, actors.len());
                wake_actors(actors);
            }
        }
    }
}
