//! Executes one actor's schedule, from its start or its arrival on this host until its end or its
//! next move.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;

use anyhow::{Context, Result, bail};

use super::DRAIN_TIMEOUT;
use super::load_thread::LoadThread;
use super::ticket_queue::{PendingTicket, TicketQueue};
use crate::control::{ActorState, Notice};
use crate::engine::{Engine, ExecutionError, TicketFailure};
use crate::metrics::Arrival;
use crate::schedule::{Cursor, Request, Step};
use crate::verification::Outcomes;

const MIN_RETRY_DELAY_NS: u64 = 1_000_000;
const MAX_RETRY_DELAY_NS: u64 = 64_000_000;

/// The state that the actor's task shares with the observer of its tickets.
struct Actor<E: Engine> {
    index: u32,
    thread: Rc<LoadThread<E>>,
    tickets: RefCell<TicketQueue<E::Ticket>>,
    outcomes: Rc<RefCell<Outcomes>>,
    /// Whether the session has failed, so that the next arrival must reopen the database.
    has_failed: Cell<bool>,
}

/// How an actor comes to a load thread.
pub enum Origin<Session> {
    /// It starts there, with its open database.
    Start(Session),
    Move,
    LostHost,
}

pub fn spawn_actor<E: Engine>(
    thread: &Rc<LoadThread<E>>,
    state: ActorState,
    origin: Origin<E::Session>,
) {
    let actor = Rc::new(Actor {
        index: state.actor,
        thread: Rc::clone(thread),
        tickets: RefCell::new(TicketQueue::new()),
        outcomes: Rc::new(RefCell::new(state.outcomes)),
        has_failed: Cell::new(false),
    });
    thread.actor_outcomes.borrow_mut().insert(actor.index, Rc::clone(&actor.outcomes));
    thread.executor.spawn_task(Rc::clone(&actor).observe_tickets());
    thread.executor.spawn_task(async move {
        let result = actor.run_schedule(state.cursor, origin).await;
        let notice = result
            .unwrap_or_else(|error| Notice::Failed(format!("actor {}: {error:#}", actor.index)));
        actor.thread.send_notice(notice);
    });
}

impl<E: Engine> Actor<E> {
    /// Returns the notice that hands the actor to the coordinator.
    async fn run_schedule(&self, mut cursor: Cursor, origin: Origin<E::Session>) -> Result<Notice> {
        let LoadThread { schedule, executor, engine, .. } = &*self.thread;
        let mut session = match origin {
            Origin::Start(session) => {
                self.outcomes.borrow_mut().acknowledge_arrival(0, E::get_commit_count(&session));
                Some(session)
            }
            Origin::Move => None,
            Origin::LostHost => Some(Box::pin(self.recover_database(&mut cursor)).await?),
        };
        let destination = loop {
            match schedule.advance_cursor(self.index, &mut cursor) {
                Step::Arrival { time_ns, sequence } => {
                    executor.sleep_until(time_ns).await;
                    if self.has_failed.get() {
                        self.close_session(&mut session).await;
                    }
                    let arrival = Arrival {
                        time_ns,
                        sequence,
                        opens_database: session.is_none(),
                        is_heavy: schedule.is_heavy(self.index),
                        is_quiet: schedule.is_quiet(self.index),
                    };
                    self.run_arrival(arrival, &mut session).await?;
                }
                Step::Close { time_ns, destination } => {
                    executor.sleep_until(time_ns).await;
                    self.close_session(&mut session).await;
                    match destination.filter(|_| E::CAN_MOVE) {
                        Some(host) if host != self.thread.host_index => break Some(host),
                        Some(_) => engine.discard_local_state(self.index),
                        None => {}
                    }
                }
                Step::End => break None,
            }
        };
        self.wait_for_tickets().await;
        self.tickets.borrow_mut().close();
        self.thread.open_sessions.borrow_mut().extend(session.map(|session| (self.index, session)));
        self.thread.actor_outcomes.borrow_mut().remove(&self.index);
        let mut outcomes = self.outcomes.take();
        outcomes.arrival_count = cursor.arrival_count;
        let state = ActorState { actor: self.index, cursor, outcomes };
        Ok(match destination {
            Some(destination) => Notice::Handoff { destination, state },
            None => Notice::Finished(state),
        })
    }

    /// Fences the lost host, and skips the arrivals that it can have executed until then.
    async fn recover_database(&self, cursor: &mut Cursor) -> Result<E::Session> {
        let LoadThread { schedule, executor, engine, .. } = &*self.thread;
        let session = loop {
            match executor.run_until_deadline(engine.open_session(self.index)).await {
                Some(Ok(session)) => break session,
                Some(Err(ExecutionError::Fatal(error))) => return Err(error),
                _ if executor.is_past_deadline() => {
                    bail!("open after a lost host: {DRAIN_TIMEOUT}")
                }
                _ => executor.sleep_until(executor.get_time_ns() + MAX_RETRY_DELAY_NS).await,
            }
        };
        let mut outcomes = self.outcomes.borrow_mut();
        engine.resolve_outcomes(&session, &mut outcomes)?;
        let acknowledged_arrival = outcomes.get_acknowledged_arrival();
        schedule.skip_steps(self.index, cursor, executor.get_time_ns(), acknowledged_arrival);
        outcomes.add_interruption(cursor.arrival_count, E::get_commit_count(&session));
        self.thread.send_notice(Notice::Recovered { actor: self.index });
        Ok(session)
    }

    async fn run_arrival(&self, arrival: Arrival, session: &mut Option<E::Session>) -> Result<()> {
        let LoadThread { schedule, executor, recorder, .. } = &*self.thread;
        let request = schedule.draw_request(self.index, arrival.sequence);
        let transaction = &schedule.workload.transactions[request.transaction_index];
        let mut retry_delay_ns = MIN_RETRY_DELAY_NS;
        let reason = loop {
            if executor.is_past_deadline() {
                break DRAIN_TIMEOUT.to_owned();
            }
            match executor.run_until_deadline(self.execute_request(&request, session)).await {
                Some(Ok(ticket)) => {
                    recorder.borrow_mut().record_commit(arrival, Some(executor.get_time_ns()));
                    let pending =
                        PendingTicket { arrival, read_only: transaction.read_only, ticket };
                    self.tickets.borrow_mut().push_ticket(pending);
                    return Ok(());
                }
                Some(Err(ExecutionError::Refused)) => {
                    if retry_delay_ns == MIN_RETRY_DELAY_NS {
                        recorder.borrow_mut().record_refusal(arrival);
                    }
                    executor.sleep_until(executor.get_time_ns() + retry_delay_ns).await;
                    retry_delay_ns = (retry_delay_ns * 2).min(MAX_RETRY_DELAY_NS);
                }
                Some(Err(ExecutionError::Unavailable(reason))) => {
                    self.has_failed.set(true);
                    break reason;
                }
                Some(Err(ExecutionError::Fatal(error))) => {
                    return Err(error).with_context(|| {
                        format!("arrival {}, transaction {:?}", arrival.sequence, transaction.name)
                    });
                }
                None => {}
            }
        };
        self.outcomes.borrow_mut().add_lost(arrival.sequence);
        recorder.borrow_mut().record_commit(arrival, None);
        self.thread.record_failure(self.index, arrival, &reason);
        Ok(())
    }

    async fn execute_request(
        &self,
        request: &Request,
        session: &mut Option<E::Session>,
    ) -> Result<E::Ticket, ExecutionError> {
        let engine = &self.thread.engine;
        let session = match session {
            Some(session) => session,
            None => {
                // Boxed, so that the rare open does not enlarge the state of every transaction.
                let opened = Box::pin(engine.open_session(self.index)).await?;
                // The store remembers only the most recent generations, so this cannot wait.
                engine
                    .resolve_outcomes(&opened, &mut self.outcomes.borrow_mut())
                    .map_err(ExecutionError::Fatal)?;
                session.insert(opened)
            }
        };
        engine.execute_request(session, request).await
    }

    async fn wait_for_tickets(&self) {
        poll_fn(|context| self.tickets.borrow_mut().poll_drained(context)).await;
    }

    async fn close_session(&self, session: &mut Option<E::Session>) {
        self.wait_for_tickets().await;
        self.has_failed.set(false);
        if let Some(session) = session.take() {
            let closing = Box::pin(self.thread.engine.close_session(self.index, session));
            self.thread.executor.run_until_deadline(closing).await;
        }
    }

    async fn observe_tickets(self: Rc<Self>) {
        let LoadThread { executor, recorder, .. } = &*self.thread;
        while let Some((pending, result)) = poll_fn(|context| {
            self.tickets.borrow_mut().poll_oldest(context, executor.is_past_deadline())
        })
        .await
        {
            let PendingTicket { arrival, read_only, ticket } = pending;
            let Err(TicketFailure(reason)) = result else {
                recorder.borrow_mut().record_ticket(arrival, Some(executor.get_time_ns()));
                let commit_count = E::get_ticket_commit_count(&ticket);
                self.outcomes.borrow_mut().acknowledge_arrival(arrival.sequence, commit_count);
                continue;
            };
            self.has_failed.set(true);
            self.thread.record_failure(self.index, arrival, &reason);
            let mut outcomes = self.outcomes.borrow_mut();
            if read_only {
                outcomes.add_lost(arrival.sequence);
            } else {
                outcomes.add_unknown(arrival.sequence, E::get_ticket_id(&ticket));
            }
        }
    }
}
