//! Failures of calls whose result was dropped before anyone had received it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::error::Error;

#[derive(Debug)]
pub struct DiscardedFailure {
    cause: String,
    is_reported: AtomicBool,
}

impl DiscardedFailure {
    /// Returns the error for a caller, who thereby knows of the failure.
    pub fn report(&self) -> Error {
        self.is_reported.store(true, Relaxed);
        Error::DiscardedCall(self.cause.clone())
    }
}

/// The latest discarded failure of one generation. It stands for the earlier ones too.
#[derive(Default)]
pub struct DiscardedFailures(Mutex<Option<Arc<DiscardedFailure>>>);

impl DiscardedFailures {
    pub(crate) fn record(&self, cause: String) {
        *self.0.lock() = Some(Arc::new(DiscardedFailure { cause, is_reported: false.into() }));
    }

    pub fn get_unreported(&self) -> Option<Arc<DiscardedFailure>> {
        self.0.lock().clone().filter(|failure| !failure.is_reported.load(Relaxed))
    }
}
