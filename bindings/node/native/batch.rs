//! A call that runs on a library thread in one step.
//!
//! The thread that ends the call also writes its response into the notifier's events. So the event
//! loop reads the responses of many databases in sequence, and touches none of their native state.
//! Two threads can report the batches of one database out of order; JavaScript sorts them by index.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use pagegate::binding::{self, CallMode};
use pagegate::{Call, Database, Transaction};
use parking_lot::Mutex;

use crate::error::Failure;
use crate::notifier::Notifier;
use crate::response::{create_response, write_call_end};
use crate::statement::{SavepointPolicy, run_statements};
use crate::words::{Word, Writer};

/// Its call holds it, as its waker, until the call has ended.
pub struct Batch {
    call: Mutex<Option<Call<Writer, Failure>>>,
    notifier: Arc<Notifier>,
    database_id: u32,
    index: f64,
}

impl Batch {
    /// Fails if the call is refused. Otherwise it ends with an event.
    pub fn submit(
        database: &Database,
        mode: CallMode,
        is_required: bool,
        deadline: Option<Instant>,
        request: &[Word],
        (notifier, database_id, index): (Arc<Notifier>, u32, f64),
    ) -> Result<(), Failure> {
        let request = request.to_vec();
        let closure = move |transaction: &Transaction<'_>| {
            let mut results = create_response();
            run_statements(transaction, SavepointPolicy::Any, &request, &mut results)
                .map(|()| results)
        };
        let mut call = binding::submit_call(database, mode, is_required, deadline, closure);
        if !call.is_admitted() {
            let poll = Pin::new(&mut call).poll(&mut Context::from_waker(Waker::noop()));
            let Poll::Ready(Err(error)) = poll else { unreachable!("a refused call has failed") };
            return Err(error.into());
        }
        Arc::new(Self { call: Mutex::new(Some(call)), notifier, database_id, index }).wake();
        Ok(())
    }
}

impl Wake for Batch {
    fn wake(self: Arc<Self>) {
        let waker = Waker::from(self.clone());
        let mut call = self.call.lock();
        let poll = call.as_mut().map(|call| Pin::new(call).poll(&mut Context::from_waker(&waker)));
        let Some(Poll::Ready(result)) = poll else { return };
        *call = None;
        let mut response = Writer::default();
        write_call_end(&mut response, result, |response, results| *response = results);
        self.notifier.report_batch_end(self.database_id, self.index, &response);
    }
}
