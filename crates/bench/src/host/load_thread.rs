//! A thread that runs a fixed set of actors, and those that move to it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Host;
use super::actor::{Origin, spawn_actor};
use super::executor::Executor;
use super::pinning::pin_thread;
use crate::control::{ActorState, Notice};
use crate::engine::Engine;
use crate::metrics::{Arrival, Recorder};
use crate::schedule::{NANOS_PER_SECOND, Schedule};
use crate::verification::Outcomes;

type Assignment<E> = (ActorState, Origin<<E as Engine>::Session>);
/// Open databases, each with its actor.
pub type Sessions<E> = Vec<(u32, <E as Engine>::Session)>;

/// The state that the tasks of one thread share.
pub struct LoadThread<E: Engine> {
    pub host_index: u32,
    pub schedule: Arc<Schedule>,
    pub engine: Arc<E>,
    pub executor: Executor,
    pub recorder: RefCell<Recorder>,
    /// The databases of finished actors. They stay open, so that no close disturbs the last tickets.
    pub open_sessions: RefCell<Sessions<E>>,
    /// The outcomes of each running actor.
    pub actor_outcomes: RefCell<BTreeMap<u32, Rc<RefCell<Outcomes>>>>,
    reports_outcomes: bool,
    notices: mpsc::Sender<Notice>,
    has_logged_failure: Cell<bool>,
    is_finished: Cell<bool>,
}

pub struct LoadThreadHandle<E: Engine> {
    assignments: UnboundedSender<Assignment<E>>,
    thread: JoinHandle<Sessions<E>>,
}

impl<E: Engine> LoadThreadHandle<E> {
    /// Starts a thread whose time 0 is `start`. With `core`, it runs only there.
    pub fn spawn(host: &Host, engine: Arc<E>, start: Instant, core: Option<usize>) -> Result<Self> {
        let (assignments, receiver) = unbounded_channel();
        let (schedule, notices) = (Arc::clone(&host.schedule), host.notices.clone());
        let (runtime, host_index) = (host.runtime.clone(), host.setup.host_index);
        let reports_outcomes = host.setup.reports_outcomes;
        let deadline_ns =
            schedule.end_ns.saturating_add(host.setup.drain_timeout.as_nanos() as u64);
        let thread = std::thread::Builder::new().name("load".to_owned()).spawn(move || {
            if let Some(core) = core {
                pin_thread(None, core).expect("the process may use the core");
            }
            let _runtime_context = runtime.enter();
            let thread = Rc::new(LoadThread {
                host_index,
                recorder: RefCell::new(Recorder::new(&schedule)),
                schedule,
                engine,
                executor: Executor::new(start, deadline_ns),
                open_sessions: RefCell::default(),
                actor_outcomes: RefCell::default(),
                reports_outcomes,
                notices,
                has_logged_failure: Cell::new(false),
                is_finished: Cell::new(false),
            });
            thread.executor.spawn_task(Rc::clone(&thread).receive_actors(receiver));
            thread.executor.spawn_task(Rc::clone(&thread).send_windows_periodically());
            thread.executor.run_tasks(&thread.is_finished);
            thread.send_windows();
            thread.open_sessions.take()
        })?;
        Ok(Self { assignments, thread })
    }

    pub fn assign_actor(&self, state: ActorState, origin: Origin<E::Session>) {
        assert!(self.assignments.send((state, origin)).is_ok(), "a load thread ended early");
    }

    /// Ends the thread. Every actor has finished.
    pub fn join(self) -> Sessions<E> {
        drop(self.assignments);
        self.thread.join().expect("a panic ends the process")
    }
}

impl<E: Engine> LoadThread<E> {
    pub fn send_notice(&self, notice: Notice) {
        // The process exits when the control connection ends.
        let _ = self.notices.send(notice);
    }

    pub fn record_failure(&self, actor: u32, arrival: Arrival, reason: &str) {
        self.recorder.borrow_mut().record_ticket(arrival, None);
        if !self.has_logged_failure.replace(true) {
            let sequence = arrival.sequence;
            self.send_notice(Notice::Warning(format!(
                "arrival {sequence} of actor {actor} failed: {reason}"
            )));
        }
    }

    fn send_windows(&self) {
        self.send_notice(Notice::Windows(self.recorder.borrow_mut().take_windows()));
    }

    fn send_outcomes(&self) {
        let actors = self.actor_outcomes.borrow();
        let outcomes = actors.iter().map(|(actor, outcomes)| (*actor, outcomes.borrow().clone()));
        self.send_notice(Notice::Outcomes(outcomes.collect()));
    }

    async fn receive_actors(self: Rc<Self>, mut receiver: UnboundedReceiver<Assignment<E>>) {
        while let Some((state, origin)) = receiver.recv().await {
            spawn_actor(&self, state, origin);
        }
        self.is_finished.set(true);
    }

    async fn send_windows_periodically(self: Rc<Self>) {
        loop {
            self.executor.sleep_until(self.executor.get_time_ns() + NANOS_PER_SECOND).await;
            if self.reports_outcomes {
                self.send_outcomes();
            }
            self.send_windows();
        }
    }
}
