//! Collects the events of a host's databases, and wakes the event loop once for all of them.

use std::sync::Arc;
use std::task::Wake;

use napi::Status;
use napi::bindgen_prelude::Function;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use pagegate::binding::ProgressObserver;
use parking_lot::Mutex;

/// The values of an event that are not a flushed sequence: the database's first step can continue,
/// or its generation has stopped. `lib/native.ts` repeats them.
const EVENT_POLL: f64 = -1.0;
const EVENT_STOP: f64 = -2.0;

/// Weak: `lib/event-loop.ts` decides whether the process may exit.
type Callback = ThreadsafeFunction<(), (), Vec<f64>, Status, false, true>;

/// Invariant: while `events` is not empty, a call of `callback` is scheduled.
pub struct Notifier {
    /// Each event is a database's identifier and a value.
    events: Arc<Mutex<Vec<f64>>>,
    callback: Callback,
}

impl Notifier {
    pub fn new(handle_events: Function<'_, Vec<f64>, ()>) -> napi::Result<Arc<Self>> {
        let events = Arc::new(Mutex::new(Vec::new()));
        let source = events.clone();
        let callback = handle_events
            .build_threadsafe_function::<()>()
            .weak::<true>()
            .build_callback(move |_| Ok(source.lock().drain(..).collect()))?;
        Ok(Arc::new(Self { events, callback }))
    }

    fn push_event(&self, database_id: u32, value: f64) {
        let mut events = self.events.lock();
        let is_first = events.is_empty();
        events.extend([database_id.into(), value]);
        drop(events);
        if is_first {
            // The call fails only after the JavaScript environment has ended.
            self.callback.call((), ThreadsafeFunctionCallMode::NonBlocking);
        }
    }
}

impl ProgressObserver for Notifier {
    fn handle_flushed(&self, database_id: u32, flushed: u64) {
        self.push_event(database_id, flushed as f64);
    }

    fn handle_stop(&self, database_id: u32) {
        self.push_event(database_id, EVENT_STOP);
    }
}

/// The waker of one database's steps.
pub struct CallWaker {
    pub notifier: Arc<Notifier>,
    pub database_id: u32,
}

impl Wake for CallWaker {
    fn wake(self: Arc<Self>) {
        self.notifier.push_event(self.database_id, EVENT_POLL);
    }
}
