//! The state that the actors of one host share during the load.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;

use super::Host;
use super::actor::Results;
use super::generator::Generator;
use crate::control::Notice;
use crate::engine::Engine;
use crate::metrics::{Arrival, Recorder};
use crate::schedule::Schedule;
use crate::system::count_cores;

/// Open databases, each with its actor.
pub type Sessions<E> = Vec<(u32, <E as Engine>::Session)>;

pub struct Load<E: Engine> {
    pub host_index: u32,
    pub schedule: &'static Schedule,
    pub engine: E,
    pub generator: Generator,
    pub recorder: Recorder,
    /// In ascending order.
    pub watched_actors: Vec<u32>,
    /// An arrival that has not completed by then is a failure.
    pub deadline_ns: u64,
    /// The databases of finished actors. They stay open, so that no close disturbs the last tickets.
    pub open_sessions: Mutex<Sessions<E>>,
    /// The results of each running actor.
    pub actor_results: Mutex<BTreeMap<u32, Arc<Results>>>,
    reports_outcomes: bool,
    notices: mpsc::Sender<Notice>,
    has_logged_failure: AtomicBool,
}

impl<E: Engine> Load<E> {
    /// Starts the generator, whose time 0 is `start`.
    pub fn start(host: &Host, engine: E, start: Instant) -> Result<Self> {
        let (schedule, host_index) = (host.schedule, host.setup.host_index);
        let leaves_host = move |destination| E::CAN_MOVE && destination != host_index;
        Ok(Self {
            host_index,
            schedule,
            engine,
            generator: Generator::start(
                schedule,
                start,
                host.setup.batch_interval,
                host.runtime.clone(),
                leaves_host,
            )?,
            // With `--call handler` the library's threads record too.
            recorder: Recorder::new(schedule, host.thread_count as usize + count_cores()),
            watched_actors: host.setup.watched_actors.clone(),
            deadline_ns: schedule.end_ns.saturating_add(host.setup.drain_timeout.as_nanos() as u64),
            open_sessions: Mutex::default(),
            actor_results: Mutex::default(),
            reports_outcomes: host.setup.reports_outcomes,
            notices: host.notices.clone(),
            has_logged_failure: AtomicBool::new(false),
        })
    }

    pub fn send_notice(&self, notice: Notice) {
        // The process exits when the control connection ends.
        let _ = self.notices.send(notice);
    }

    pub fn record_failure(&self, actor: u32, arrival: Arrival, reason: &str) {
        self.recorder.record_ticket(arrival, None);
        if !self.has_logged_failure.swap(true, Ordering::Relaxed) {
            let sequence = arrival.sequence;
            self.send_notice(Notice::Warning(format!(
                "arrival {sequence} of actor {actor} failed: {reason}"
            )));
        }
    }

    /// Sends what the actors have recorded since the previous call.
    pub fn send_measurements(&self) {
        if self.reports_outcomes {
            // The lock orders this notice before the one with which an actor leaves.
            let actors = self.actor_results.lock();
            let outcomes = actors.iter().map(|(actor, it)| (*actor, it.outcomes.lock().clone()));
            self.send_notice(Notice::Outcomes(outcomes.collect()));
        }
        self.send_notice(Notice::Windows(self.recorder.take_windows()));
        self.send_notice(Notice::Traces(self.recorder.take_traces()));
    }
}
