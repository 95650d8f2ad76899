//! The failed calls of a generation whose error no caller has observed.
//!
//! Failures are numbered as they occur. A barrier covers a range of those numbers, and fails if one
//! of them is still unobserved when the barrier's result is first read. The range starts when the
//! barrier is created, and ends when the calls before it have run.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::error::Error;

#[derive(Debug, Default)]
pub struct CallFailures(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The cause of each unobserved failure, by index.
    causes: BTreeMap<u64, String>,
    next_index: u64,
    /// A barrier has reported the failures below this index, so no later barrier covers them.
    reported_end: u64,
    /// The end of the latest barrier's range.
    covered_end: u64,
    /// A discarded failure at or above `covered_end`. It stands for all such failures.
    discarded_index: Option<u64>,
    /// The number of existing barriers, by the start of their range.
    barrier_counts: BTreeMap<u64, usize>,
    /// The unobserved calls that followed the start of a close. They have no index, because they fail
    /// only a later close.
    rejection_count: u64,
}

impl CallFailures {
    /// Returns the index of the new failure.
    pub fn record(&self, cause: String) -> u64 {
        let mut state = self.0.lock();
        let index = state.next_index;
        state.next_index += 1;
        state.causes.insert(index, cause);
        index
    }

    pub fn mark_observed(&self, index: u64) {
        self.0.lock().causes.remove(&index);
    }

    pub fn record_rejection(&self) {
        self.0.lock().rejection_count += 1;
    }

    pub fn mark_rejection_observed(&self) {
        self.0.lock().rejection_count -= 1;
    }

    pub fn has_unobserved_rejection(&self) -> bool {
        self.0.lock().rejection_count > 0
    }

    /// Records that failure `index` can no longer be observed. Returns its cause, unless a barrier
    /// has reported it.
    pub fn mark_discarded(&self, index: u64) -> Option<String> {
        let mut state = self.0.lock();
        if index >= state.covered_end
            && let Some(previous_index) = state.discarded_index.replace(index)
        {
            state.causes.remove(&previous_index);
        }
        state.causes.get(&index).filter(|_| index >= state.reported_end).cloned()
    }

    /// Returns the failures that a barrier covers if it follows every call so far.
    pub fn cover(self: &Arc<Self>) -> Option<CoveredFailures> {
        self.start_range().end_range()
    }

    /// Starts the range of a barrier that has to wait for earlier calls. A failure that another
    /// barrier reports meanwhile stays in it.
    pub fn start_range(self: &Arc<Self>) -> CoveredFailures {
        let mut state = self.0.lock();
        let start = state.reported_end;
        *state.barrier_counts.entry(start).or_default() += 1;
        CoveredFailures {
            failures: self.clone(),
            range: start..start,
            reported_cause: OnceLock::new(),
        }
    }
}

/// The failures that one barrier covers.
#[derive(Debug)]
pub struct CoveredFailures {
    failures: Arc<CallFailures>,
    range: Range<u64>,
    reported_cause: OnceLock<Option<String>>,
}

impl CoveredFailures {
    /// Extends the range to every failure so far. Returns `None` if none in it is unobserved.
    pub fn end_range(mut self) -> Option<Self> {
        let mut state = self.failures.0.lock();
        self.range.end = state.next_index;
        state.causes.range(self.range.clone()).next()?;
        (state.covered_end, state.discarded_index) = (self.range.end, None);
        drop(state);
        Some(self)
    }

    /// Returns whether [`Self::report`] would succeed.
    pub fn are_observed(&self) -> bool {
        let is_empty = self.failures.0.lock().causes.range(self.range.clone()).next().is_none();
        self.reported_cause.get().map_or(is_empty, Option::is_none)
    }

    /// Returns the barrier's result for a caller, who thereby knows of the failures. It is final.
    pub fn report(&self) -> Result<(), Error> {
        let cause = self.reported_cause.get_or_init(|| {
            let mut state = self.failures.0.lock();
            state.reported_end = state.reported_end.max(self.range.end);
            state.causes.range(self.range.clone()).next_back().map(|(_, cause)| cause.clone())
        });
        cause.clone().map_or(Ok(()), |cause| Err(Error::DiscardedCall(cause)))
    }
}

impl Drop for CoveredFailures {
    fn drop(&mut self) {
        let state = &mut *self.failures.0.lock();
        let count = state.barrier_counts.get_mut(&self.range.start).expect("it has been counted");
        *count -= 1;
        if *count == 0 {
            state.barrier_counts.remove(&self.range.start);
            let first_start = state.barrier_counts.keys().next().unwrap_or(&state.reported_end);
            state.causes = state.causes.split_off(first_start);
        }
    }
}
