//! Executes one actor's schedule, from its start or its arrival on this host until its end or its
//! next move.
//!
//! An actor is two tasks. One submits a call for each arrival, and pushes it to a gate. The other
//! receives the results from that gate, as the task that answers the players would. With
//! `--call handler`, the library's callback replaces the gate and the second task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::load::Load;
use crate::control::{ActorState, Notice};
use crate::engine::handler::Handler;
use crate::engine::{Completion, Engine, ExecutionError, Submission};
use crate::metrics::{Arrival, TICKET_PHASE_COUNT};
use crate::schedule::{Cursor, NANOS_PER_SECOND, Step};
use crate::verification::Outcomes;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(64);
/// The failure reason of an arrival that has not completed in time.
const DRAIN_TIMEOUT: &str = "it did not complete within --drain-timeout of the last arrival";

/// How long after its host is lost or has left an actor's tickets count as displaced.
const DISPLACEMENT_NS: u64 = 10 * NANOS_PER_SECOND;

/// The state that the two tasks of an actor share.
pub struct Results {
    actor: u32,
    pub outcomes: Mutex<Outcomes>,
    /// Whether the session has failed, so that the next arrival must reopen the database.
    has_failed: AtomicBool,
    last_reply_ns: AtomicU64,
}

/// How an actor comes to a host.
pub enum Origin<Session> {
    /// It starts there, with its open database.
    Start(Session),
    Move,
    LeavingHost,
    LostHost,
}

/// How the results of a room's arrivals are received.
enum Output<E: Engine> {
    Gate { gate: E::Gate, receiver: JoinHandle<()> },
    Handler(Handler),
}

/// An open database.
struct Room<E: Engine> {
    session: E::Session,
    output: Output<E>,
    /// When the open returned.
    open_time_ns: u64,
}

struct Actor<E: Engine> {
    index: u32,
    load: Arc<Load<E>>,
    results: Arc<Results>,
    room: Option<Room<E>>,
}

/// Returns the notice that hands the actor to the coordinator, or that fails the run.
pub async fn run_actor<E: Engine>(
    load: Arc<Load<E>>,
    state: ActorState,
    origin: Origin<E::Session>,
) -> Notice {
    let ActorState { actor: index, cursor, outcomes, last_reply_ns } = state;
    let results = Arc::new(Results {
        actor: index,
        outcomes: outcomes.into(),
        has_failed: AtomicBool::new(false),
        last_reply_ns: last_reply_ns.into(),
    });
    load.actor_results.lock().insert(index, Arc::clone(&results));
    let result = Actor { index, load, results, room: None }.run_schedule(cursor, origin).await;
    result.unwrap_or_else(|error| Notice::Failed(format!("actor {index}: {error:#}")))
}

impl<E: Engine> Actor<E> {
    async fn run_schedule(
        mut self,
        mut cursor: Cursor,
        origin: Origin<E::Session>,
    ) -> Result<Notice> {
        let (load, index) = (Arc::clone(&self.load), self.index);
        let Load { schedule, generator, engine, .. } = &*load;
        let is_watched = load.watched_actors.binary_search(&index).is_ok();
        let displaced_until_ns = match origin {
            Origin::LeavingHost | Origin::LostHost => generator.get_time_ns() + DISPLACEMENT_NS,
            Origin::Start(_) | Origin::Move => 0,
        };
        match origin {
            Origin::Start(session) => {
                self.results.outcomes.lock().acknowledge_arrival(0, E::get_commit_count(&session));
                self.room = Some(self.start_room(session));
            }
            Origin::Move | Origin::LeavingHost => {}
            Origin::LostHost => Box::pin(self.recover_database(&mut cursor)).await?,
        }
        generator.subscribe_actor(index, cursor.clone());
        let destination = loop {
            let previous_cursor = cursor.clone();
            let step = schedule.advance_cursor(index, &mut cursor);
            let Some(time_ns) = step.get_time_ns() else { break None };
            let Some(now_ns) = generator.wait_for_step(index, time_ns).await else {
                cursor = previous_cursor;
                if !generator.is_released(index) {
                    Box::pin(self.close_room()).await?;
                }
                break Some(load.host_index);
            };
            match step {
                Step::Arrival { sequence, .. } => {
                    if self.results.has_failed.load(Ordering::Relaxed) {
                        Box::pin(self.close_room()).await?;
                    }
                    let arrival = Arrival {
                        is_watched,
                        is_displaced: time_ns < displaced_until_ns,
                        is_resumed: time_ns < displaced_until_ns
                            && self.room.as_ref().is_some_and(|room| time_ns >= room.open_time_ns),
                        ..Arrival::new(schedule, index, time_ns, sequence, self.room.is_none())
                    };
                    self.run_arrival(arrival, now_ns).await?;
                }
                Step::Close { destination, .. } => {
                    Box::pin(self.close_room()).await?;
                    match destination.filter(|_| E::CAN_MOVE) {
                        Some(host) if host != load.host_index => break Some(host),
                        Some(_) => engine.discard_local_state(index),
                        None => {}
                    }
                }
                Step::Delete { .. } => {
                    Box::pin(self.close_room()).await?;
                    if E::CAN_MOVE {
                        Box::pin(self.replace_database(time_ns, cursor.arrival_count)).await?;
                    }
                }
                Step::End => unreachable!("the end has no time"),
            }
        };
        let session = self.wait_for_results().await?;
        load.open_sessions.lock().extend(session.map(|session| (index, session)));
        load.actor_results.lock().remove(&index);
        let mut outcomes = std::mem::take(&mut *self.results.outcomes.lock());
        outcomes.arrival_count = cursor.arrival_count;
        let last_reply_ns = self.results.last_reply_ns.load(Ordering::Relaxed);
        let state = ActorState { actor: index, cursor, outcomes, last_reply_ns };
        Ok(match destination {
            Some(destination) => Notice::Handoff { destination, state },
            None => Notice::Finished(state),
        })
    }

    fn start_room(&self, session: E::Session) -> Room<E> {
        let (load, results) = (Arc::clone(&self.load), Arc::clone(&self.results));
        let on_reply = move |completion: Completion, end_time: Option<Instant>| {
            let end_time_ns = end_time.map(|time| load.generator.convert_time(time));
            load.recorder.record_commit(completion.0.arrival, end_time_ns);
            results.record_completion(&load, completion);
        };
        let output = match self.load.engine.spawn_handler(&session, self.index, on_reply) {
            Some(handler) => Output::Handler(handler),
            None => self.start_gate(),
        };
        Room { session, output, open_time_ns: self.load.generator.get_time_ns() }
    }

    fn start_gate(&self) -> Output<E> {
        let (gate, mut receiver) = E::create_gate();
        let (load, results) = (Arc::clone(&self.load), Arc::clone(&self.results));
        let receiver = tokio::spawn(async move {
            while let Some(completion) = E::receive_result(&mut receiver).await {
                results.record_completion(&load, completion);
            }
        });
        Output::Gate { gate, receiver }
    }

    async fn open_room(&mut self) -> Result<Room<E>, ExecutionError> {
        let engine = &self.load.engine;
        let session = engine.open_session(self.index).await?;
        // The store remembers only the most recent generations, so this cannot wait.
        let mut outcomes = self.results.outcomes.lock();
        engine.resolve_outcomes(&session, &mut outcomes).map_err(ExecutionError::Fatal)?;
        Ok(self.start_room(session))
    }

    /// Deletes the database and seeds it again, for the `delete` of `time_ns`.
    async fn replace_database(&mut self, time_ns: u64, arrival_count: u64) -> Result<()> {
        let (load, index) = (Arc::clone(&self.load), self.index);
        let replace = move || loop {
            let Load { engine, generator, deadline_ns, .. } = &*load;
            let result = engine.delete_database(index).and_then(|()| engine.seed_database(index));
            let is_unavailable = |error: &anyhow::Error| {
                matches!(error.downcast_ref(), Some(pagegate::Error::Unavailable(_)))
            };
            if !result.as_ref().is_err_and(is_unavailable) || generator.get_time_ns() > *deadline_ns
            {
                return result;
            }
        };
        tokio::task::spawn_blocking(replace).await?.context("delete")?;
        *self.results.outcomes.lock() = Outcomes::from_deletion(time_ns, arrival_count);
        Ok(())
    }

    /// Fences the lost host, and skips the arrivals that it can have executed until then.
    async fn recover_database(&mut self, cursor: &mut Cursor) -> Result<()> {
        let load = Arc::clone(&self.load);
        let Load { schedule, generator, deadline_ns, .. } = &*load;
        let deletion_ns = schedule.skip_steps(self.index, cursor, generator.get_time_ns(), 0);
        // The lost host may have executed any part of a `delete` that it had not reported.
        if deletion_ns > self.results.outcomes.lock().deletion_ns {
            self.replace_database(deletion_ns.unwrap_or_default(), cursor.arrival_count).await?;
        }
        let room = loop {
            match self.open_room().await {
                Ok(room) => break room,
                Err(ExecutionError::Fatal(error)) => return Err(error),
                _ if generator.get_time_ns() > *deadline_ns => {
                    bail!("open after a lost host: {DRAIN_TIMEOUT}")
                }
                _ => sleep(MAX_RETRY_DELAY).await,
            }
        };
        let mut outcomes = self.results.outcomes.lock();
        let acknowledged_arrival = outcomes.get_acknowledged_arrival();
        schedule.skip_steps(self.index, cursor, generator.get_time_ns(), acknowledged_arrival);
        outcomes.add_interruption(cursor.arrival_count, E::get_commit_count(&room.session));
        self.load.send_notice(Notice::Recovered { actor: self.index });
        self.room = Some(room);
        Ok(())
    }

    /// Returns once `arrival` is submitted or has failed, so that a retry precedes later arrivals.
    async fn run_arrival(&mut self, arrival: Arrival, mut now_ns: u64) -> Result<()> {
        let mut retry_delay = MIN_RETRY_DELAY;
        let error = loop {
            if now_ns > self.load.deadline_ns {
                break ExecutionError::NotApplied(DRAIN_TIMEOUT.to_owned());
            }
            match self.submit_arrival(arrival).await {
                Ok(()) => return Ok(()),
                Err(ExecutionError::Refused) => {}
                Err(error) => break error,
            }
            if retry_delay == MIN_RETRY_DELAY {
                self.load.recorder.record_refusal(arrival);
            }
            Box::pin(sleep(retry_delay)).await;
            retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
            now_ns = self.load.generator.get_time_ns();
        };
        self.load.recorder.record_commit(arrival, None);
        self.results.record_result(&self.load, arrival.into(), Err(error))
    }

    async fn submit_arrival(&mut self, arrival: Arrival) -> Result<(), ExecutionError> {
        if self.room.is_none() {
            // Boxed, so that the rare open does not enlarge the state of every transaction.
            self.room = Some(Box::pin(self.open_room()).await?);
        }
        let Room { session, output, .. } = self.room.as_mut().expect("the room is open");
        let gate = match output {
            Output::Gate { gate, .. } => gate,
            Output::Handler(handler) => return handler.send_arrival(arrival),
        };
        let Load { engine, generator, recorder, .. } = &*self.load;
        let (submission, call) = engine.submit_call(session, self.index, arrival).await?;
        if arrival.is_sampled {
            recorder.record_commit(arrival, Some(generator.get_time_ns()));
        }
        if let Some(call) = call {
            E::push_call(gate, submission, call).await;
            return Ok(());
        }
        self.results.record_result(&self.load, submission, Ok(())).map_err(ExecutionError::Fatal)
    }

    /// Returns the open database, if any, once every submitted call has its result.
    async fn wait_for_results(&mut self) -> Result<Option<E::Session>> {
        let Some(Room { session, output, .. }) = self.room.take() else { return Ok(None) };
        match output {
            Output::Gate { gate, receiver } => {
                drop(gate);
                receiver.await?;
            }
            Output::Handler(handler) => handler.close().await,
        }
        Ok(Some(session))
    }

    async fn close_room(&mut self) -> Result<()> {
        if let Some(session) = self.wait_for_results().await? {
            self.load.engine.close_session(self.index, session).await;
        }
        self.results.has_failed.store(false, Ordering::Relaxed);
        Ok(())
    }
}

impl Results {
    fn record_completion<E: Engine>(&self, load: &Load<E>, (submission, result): Completion) {
        if let Err(error) = self.record_result(load, submission, result) {
            load.send_notice(Notice::Failed(format!("actor {}: {error:#}", self.actor)));
        }
    }

    /// Records how an arrival ended. An error fails the run.
    fn record_result<E: Engine>(
        &self,
        load: &Load<E>,
        Submission { arrival, commit_count, trace }: Submission,
        result: Result<(), ExecutionError>,
    ) -> Result<()> {
        let (now_ns, sequence) = (load.generator.get_time_ns(), arrival.sequence);
        let get_transaction = || load.schedule.select_transaction(self.actor, sequence);
        let mut outcomes = self.outcomes.lock();
        let reason = match result {
            Ok(()) => {
                let commit_count = commit_count.unwrap_or_else(|| {
                    outcomes.get_acknowledged_commit_count()
                        + u64::from(!get_transaction().read_only)
                });
                outcomes.acknowledge_arrival(sequence, commit_count);
                if arrival.opens_database && arrival.is_displaced {
                    let last_reply_ns = self.last_reply_ns.load(Ordering::Relaxed);
                    load.recorder.record_pause(arrival, last_reply_ns, now_ns);
                }
                self.last_reply_ns.store(now_ns, Ordering::Relaxed);
                if let Some(times) = trace.and_then(|trace| trace.get_times()) {
                    let mut end_times_ns = [now_ns; TICKET_PHASE_COUNT];
                    end_times_ns[..times.len()]
                        .copy_from_slice(&times.map(|it| load.generator.convert_time(it)));
                    load.recorder.record_trace(arrival, end_times_ns);
                }
                match now_ns <= load.deadline_ns {
                    true => load.recorder.record_ticket(arrival, Some(now_ns)),
                    false => load.record_failure(self.actor, arrival, DRAIN_TIMEOUT),
                }
                return Ok(());
            }
            Err(ExecutionError::Unknown { ticket_id, reason }) if !get_transaction().read_only => {
                outcomes.add_unknown(sequence, ticket_id);
                reason
            }
            Err(ExecutionError::NotApplied(reason) | ExecutionError::Unknown { reason, .. }) => {
                outcomes.add_lost(sequence);
                reason
            }
            Err(ExecutionError::Refused) => {
                bail!("arrival {sequence} was refused after later arrivals had been submitted")
            }
            Err(ExecutionError::Fatal(error)) => {
                let name = &get_transaction().name;
                return Err(error).context(format!("arrival {sequence}, transaction {name:?}"));
            }
        };
        self.has_failed.store(true, Ordering::Relaxed);
        load.record_failure(self.actor, arrival, &reason);
        Ok(())
    }
}
