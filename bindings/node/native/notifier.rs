//! Collects the events of a host's databases, and wakes the event loop once for all of them.
//!
//! An event is a database's identifier and a value: its flushed sequence, or an `EVENT_` constant.

use std::sync::Arc;
use std::task::Wake;

use napi::Status;
use napi::bindgen_prelude::{Function, ToNapiValue};
use napi::sys::{napi_env, napi_value};
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use pagegate::binding::ProgressObserver;
use parking_lot::Mutex;

use crate::node_api::create_array_buffer;
use crate::words::{RETAINED_WORD_COUNT, Writer};

/// The database's step can continue. `lib/native.ts` repeats these constants.
const EVENT_POLL: f64 = -1.0;
const EVENT_STOP: f64 = -2.0;
/// It is followed by the call's index, the word count of its response, and that response.
const EVENT_BATCH_END: f64 = -3.0;

/// Weak: `lib/event-loop.ts` decides whether the process may exit.
type Callback = ThreadsafeFunction<(), (), Events, Status, false, true>;

/// JavaScript receives them as one `ArrayBuffer`.
pub struct Events(Writer);

impl ToNapiValue for Events {
    unsafe fn to_napi_value(env: napi_env, Self(events): Self) -> napi::Result<napi_value> {
        // SAFETY: the caller passes the current environment.
        unsafe { create_array_buffer(env, &events.0) }
    }
}

/// Invariant: while `events` is not empty, a call of `callback` is scheduled.
pub struct Notifier {
    events: Arc<Mutex<Writer>>,
    callback: Callback,
}

impl Notifier {
    pub fn new(handle_events: Function<'_, Events, ()>) -> napi::Result<Arc<Self>> {
        let events = Arc::new(Mutex::new(Writer::default()));
        let source = events.clone();
        let take_events = move |_| {
            let mut events = source.lock();
            let next = Writer(Vec::with_capacity(events.0.len().min(RETAINED_WORD_COUNT)));
            Ok(Events(std::mem::replace(&mut *events, next)))
        };
        let builder = handle_events.build_threadsafe_function::<()>().weak::<true>();
        Ok(Arc::new(Self { events, callback: builder.build_callback(take_events)? }))
    }

    fn push_event(&self, database_id: u32, value: f64, write_rest: impl FnOnce(&mut Writer)) {
        let mut events = self.events.lock();
        let is_first = events.0.is_empty();
        events.write_number(database_id.into());
        events.write_number(value);
        write_rest(&mut events);
        drop(events);
        if is_first {
            // The call fails only after the JavaScript environment has ended.
            self.callback.call((), ThreadsafeFunctionCallMode::NonBlocking);
        }
    }

    pub fn report_batch_end(&self, database_id: u32, call_index: f64, response: &Writer) {
        self.push_event(database_id, EVENT_BATCH_END, |events| {
            events.write_number(call_index);
            events.write_number(response.0.len() as f64);
            events.0.extend_from_slice(&response.0);
        });
    }
}

impl ProgressObserver for Notifier {
    fn handle_flushed(&self, database_id: u32, flushed: u64) {
        self.push_event(database_id, flushed as f64, |_| ());
    }

    fn handle_stop(&self, database_id: u32) {
        self.push_event(database_id, EVENT_STOP, |_| ());
    }
}

/// The waker of one database's step.
pub struct StepWaker {
    pub notifier: Arc<Notifier>,
    pub database_id: u32,
}

impl Wake for StepWaker {
    fn wake(self: Arc<Self>) {
        self.notifier.push_event(self.database_id, EVENT_POLL, |_| ());
    }
}
