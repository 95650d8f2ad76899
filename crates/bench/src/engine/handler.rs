//! `--call handler`: each arrival is a message to the database's handler.

use std::convert::Infallible;
use std::time::Instant;

use pagegate::{Database, Mailbox};
use pagegate_host::CallTrace;

use super::calls::{classify_call_error, classify_error, run_arrival_statements};
use super::{Completion, ExecutionError, Submission};
use crate::metrics::Arrival;
use crate::schedule::Schedule;

struct Message {
    submission: Submission,
    /// When the statements of a sampled arrival ended.
    end_time: Option<Instant>,
}

pub struct Handler {
    mailbox: Mailbox<Message>,
    actor: u32,
    /// The schedule, if the run has `--time-table`.
    traced_schedule: Option<&'static Schedule>,
}

impl Handler {
    /// `on_reply` also gets the time at which the statements of a sampled arrival ended.
    pub(super) fn spawn(
        database: &Database,
        schedule: &'static Schedule,
        actor: u32,
        has_time_table: bool,
        mut on_reply: impl FnMut(Completion, Option<Instant>) + Send + 'static,
    ) -> Self {
        let mailbox = database.spawn_handler::<_, _, _, Infallible>(
            (),
            move |(), transaction, message: &mut Message| {
                let arrival = message.submission.arrival;
                run_arrival_statements(transaction, schedule, actor, arrival.sequence)?;
                message.end_time = arrival.is_sampled.then(Instant::now);
                Ok(())
            },
            move |Message { submission, end_time }, result| {
                on_reply((submission, result.map_err(classify_call_error)), end_time)
            },
        );
        Self { mailbox, actor, traced_schedule: has_time_table.then_some(schedule) }
    }

    pub fn send_arrival(&self, arrival: Arrival) -> Result<(), ExecutionError> {
        let send_message = |trace| {
            let submission = Submission { trace, ..arrival.into() };
            let result = self.mailbox.send(Message { submission, end_time: None });
            result.map_err(|refusal| classify_error(refusal.error))
        };
        if self.traced_schedule.is_some_and(|it| arrival.is_traced(it, self.actor)) {
            let trace = CallTrace::default();
            trace.trace_call(|| send_message(Some(trace.clone())))
        } else {
            send_message(None)
        }
    }

    /// Returns once every arrival has its reply, and `on_reply` is dropped.
    pub async fn close(self) {
        self.mailbox.close().await
    }
}
