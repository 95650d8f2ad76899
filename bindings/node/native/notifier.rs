//! Collects the events of a host's databases, and wakes the event loop once for all of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Wake;

use napi::Status;
use napi::bindgen_prelude::Function;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use pagegate::ProgressObserver;
use parking_lot::Mutex;

/// The value of an event that is not a flushed sequence: the generation has stopped, or its waiting
/// call can continue. `lib/native.ts` repeats it.
const EVENT_POLL: f64 = -1.0;

/// Weak: `lib/event-loop.ts` decides whether the process may exit.
type Callback = ThreadsafeFunction<(), (), (), Status, false, true>;

/// Invariant: while `events` is not empty, a call of `callback` is scheduled or running.
pub struct Notifier {
    /// A database's identifier and a value.
    events: Mutex<VecDeque<[f64; 2]>>,
    callback: Callback,
}

impl Notifier {
    /// `handle_events` has to call [`Self::take_events`].
    pub fn new(handle_events: Function<'_, (), ()>) -> napi::Result<Arc<Self>> {
        let callback = handle_events.build_threadsafe_function::<()>().weak::<true>().build()?;
        Ok(Arc::new(Self { events: Mutex::default(), callback }))
    }

    /// Moves the oldest events to `buffer`, and returns their count.
    pub fn take_events(&self, buffer: &mut [[f64; 2]]) -> usize {
        let mut events = self.events.lock();
        let count = events.len().min(buffer.len());
        buffer.iter_mut().zip(events.drain(..count)).for_each(|(entry, event)| *entry = event);
        if !events.is_empty() {
            self.schedule_callback();
        }
        count
    }

    fn push_event(&self, database_id: u32, value: f64) {
        let mut events = self.events.lock();
        events.push_back([database_id.into(), value]);
        if events.len() == 1 {
            drop(events);
            self.schedule_callback();
        }
    }

    fn schedule_callback(&self) {
        // The call fails only after the JavaScript environment has ended.
        self.callback.call((), ThreadsafeFunctionCallMode::NonBlocking);
    }
}

impl ProgressObserver for Notifier {
    fn handle_flushed(&self, database_id: u32, flushed: u64) {
        self.push_event(database_id, flushed as f64);
    }

    fn handle_stop(&self, database_id: u32) {
        self.push_event(database_id, EVENT_POLL);
    }
}

/// The waker of one database's waiting call.
pub struct CallWaker {
    pub notifier: Arc<Notifier>,
    pub database_id: u32,
}

impl Wake for CallWaker {
    fn wake(self: Arc<Self>) {
        self.notifier.push_event(self.database_id, EVENT_POLL);
    }
}
