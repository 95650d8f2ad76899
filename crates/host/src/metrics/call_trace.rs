//! The exact times of selected calls, for the benchmark's time table.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// What a call that commits has reached, in order.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Called,
    /// It has left its database's queue.
    Started,
    Committed,
    /// The flusher thread has passed its record to the links.
    Sent,
    /// A quorum has acknowledged it.
    Durable,
}

const STAGE_COUNT: usize = Stage::Durable as usize + 1;

thread_local! {
    static NEXT_TRACE: Cell<Option<CallTrace>> = const { Cell::new(None) };
}

/// When one call reached each stage.
#[derive(Clone, Default)]
pub struct CallTrace(Arc<[OnceLock<Instant>; STAGE_COUNT]>);

impl CallTrace {
    /// Traces the first call that `make_call` makes on this thread.
    pub fn trace_call<T>(&self, make_call: impl FnOnce() -> T) -> T {
        NEXT_TRACE.set(Some(self.clone()));
        let result = make_call();
        NEXT_TRACE.set(None);
        result
    }

    /// Returns when the call was made, started, committed, was sent and became durable. Returns `None`
    /// unless it has a commit of its own, and that is durable.
    pub fn get_times(&self) -> Option<[Instant; STAGE_COUNT]> {
        let times = self.0.each_ref().map(OnceLock::get);
        times.iter().all(Option::is_some).then(|| times.map(|time| *time.expect("all are set")))
    }

    #[inline]
    pub(super) fn take_next() -> Option<Self> {
        NEXT_TRACE.take()
    }

    #[cold]
    pub(super) fn record_stage(&self, stage: Stage) {
        self.0[stage as usize].get_or_init(Instant::now);
    }
}
