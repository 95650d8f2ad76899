//! The calls of a burst: which of them may have been applied, and the promises about their results.

use super::{Promise, Report};
use crate::chaos::contents::{BurstMark, Write};
use crate::chaos::history::{Call, CallResult, Failure, Request, Response};

pub(super) struct Burst {
    /// The writes of which a prefix was committed, in order.
    pub possible_writes: Vec<Write>,
    /// The length of the prefix that was reported as durable.
    pub durable_count: usize,
    /// The writes that were reported as not applied.
    pub refused_writes: Vec<Write>,
    /// The required call that failed, and the calls behind it.
    pub cancelled_writes: Vec<Write>,
}

impl Burst {
    /// Returns `None` unless `call` is a burst.
    pub fn from_call(call: &Call) -> Option<Self> {
        let Request::Burst { writes, is_required, violating_index, .. } = &call.request else {
            return None;
        };
        let (results, is_barrier_durable) = match call.get_response() {
            Some(Response::Burst { results, barrier }) => (&results[..], barrier.is_ok()),
            _ => (&[][..], false),
        };
        let is_refused = |index| results.get(index) == Some(&CallResult::NotApplied);
        let end = (0..writes.len())
            .find(|index| *is_required && (is_refused(*index) || Some(*index) == *violating_index));
        let (run_writes, cancelled_writes) = writes.split_at(end.unwrap_or(writes.len()));
        let mut burst = Self {
            possible_writes: Vec::new(),
            durable_count: 0,
            refused_writes: Vec::new(),
            cancelled_writes: cancelled_writes.to_vec(),
        };
        for (index, write) in run_writes.iter().enumerate() {
            if is_refused(index) {
                burst.refused_writes.push(*write);
                continue;
            }
            burst.possible_writes.push(*write);
            if is_barrier_durable || results.get(index) == Some(&CallResult::Durable) {
                burst.durable_count = burst.possible_writes.len();
            }
        }
        Some(burst)
    }
}

/// Returns the writes of `call` that were refused, if it is a burst whose results are not in the
/// history. Such a write is refusable, and one of `marks` shows a later write without it.
pub(super) fn infer_refused_writes(call: &Call, marks: &[BurstMark]) -> Vec<Write> {
    let Request::Burst { writes, refusable_indexes, .. } = &call.request else { return Vec::new() };
    if matches!(call.get_response(), Some(Response::Burst { .. })) {
        return Vec::new();
    }
    let is_skipped = |index: &&usize| {
        marks.iter().any(|mark| {
            let suffix = mark.applied_mask >> **index;
            mark.first_write_id == writes[0].id && suffix != 0 && suffix & 1 == 0
        })
    };
    refusable_indexes.iter().filter(is_skipped).map(|index| writes[*index]).collect()
}

/// Checks the bursts among `calls`, which are those of one generation.
pub(super) fn check_bursts(calls: &[&Call], report: &mut Report) {
    let mut has_required_call = false;
    for call in calls {
        has_required_call |= matches!(call.request, Request::Burst { is_required: true, .. });
        if let Some((_, Failure::RequiredCallFailed)) = call.find_stop() {
            let context = format_args!("no required call preceded it");
            report.check_call(Promise::RequiredCall, has_required_call, call, context);
        }
        let (Some(burst), Some(Response::Burst { results, barrier })) =
            (Burst::from_call(call), call.get_response())
        else {
            continue;
        };
        let run_count = burst.possible_writes.len() + burst.refused_writes.len();
        let mut from_unknown =
            results.iter().skip_while(|it| !matches!(it, CallResult::Unknown(_)));
        let holds = results.len() == run_count + burst.cancelled_writes.len()
            && (from_unknown.next().is_none()
                || barrier.is_err() && from_unknown.all(|it| *it != CallResult::Durable));
        let context =
            format_args!("expected a result for each call, and no success after a failure");
        report.check_call(Promise::QueueOrder, holds, call, context);
        if let Request::Burst { refusable_indexes, .. } = &call.request
            && let Some((index, _)) = results.iter().enumerate().find(|(index, result)| {
                **result == CallResult::NotApplied && !refusable_indexes.contains(index)
            })
            && (barrier.is_ok() || results[index..].contains(&CallResult::Durable))
        {
            let context = format_args!("call {index} was not applied, without a cause or a stop");
            report.check_call(Promise::ExpectedErrors, false, call, context);
        }
        if !burst.cancelled_writes.is_empty() {
            let holds = barrier.as_ref().is_err_and(Failure::is_stop)
                && results.iter().skip(run_count).all(|it| *it != CallResult::Durable);
            let context = format_args!("required call {run_count} failed");
            report.check_call(Promise::RequiredCall, holds, call, context);
        }
    }
}
