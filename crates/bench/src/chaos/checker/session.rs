//! One generation as its host saw it, and the promises that hold within it.

use std::ops::RangeInclusive;

use super::burst::{Burst, check_bursts};
use super::{Promise, Report};
use crate::chaos::contents::{EMPTY_STATE, Write, WriteId};
use crate::chaos::history::{Call, CallResult, Failure, Generation, Request, Response, Timestamp};

/// A state that the library reported as durable.
#[derive(Clone, Copy, Debug)]
pub(super) struct DurablePoint {
    pub time: Timestamp,
    pub state: WriteId,
    pub sequence: u64,
}

/// A successful open, and the calls on its `Database`, which are sequential.
pub(super) struct Session<'a> {
    pub open: &'a Call,
    pub generation: Generation,
    /// Whether its host had completed a prefetch of the database since its previous open.
    pub is_prefetched: bool,
    pub calls: Vec<&'a Call>,
    /// What the first read found. A session without one has not written anything.
    pub initial_state: Option<WriteId>,
    /// The writes that committed, in order, and the last ones whose outcome is unknown.
    pub writes: Vec<Write>,
    /// In commit order. The first is the initial state, which is durable when the open returns.
    pub durable_points: Vec<DurablePoint>,
    /// For each `VACUUM`, the number of `writes` before it and the commits that it may have made.
    vacuums: Vec<(usize, RangeInclusive<u64>)>,
}

impl<'a> Session<'a> {
    /// Returns `None` unless `open` is a successful open.
    pub fn check_and_build(
        open: &'a Call,
        is_prefetched: bool,
        calls: Vec<&'a Call>,
        report: &mut Report,
    ) -> Option<Self> {
        let &(open_time, Response::Opened { generation, mut sequence }) = open.response.as_ref()?
        else {
            return None;
        };
        let (mut initial_state, mut writes, mut durable_points) = (None, Vec::new(), Vec::new());
        let (mut current_state, mut vacuums) = (None, Vec::new());
        for call in &calls {
            if let Some(Burst { possible_writes, durable_count, .. }) = Burst::from_call(call) {
                for (index, write) in possible_writes.into_iter().enumerate() {
                    writes.push(write);
                    (current_state, sequence) = (Some(write.id), sequence + 1);
                    if let Some((time, _)) =
                        call.response.as_ref().filter(|_| index < durable_count)
                    {
                        durable_points.push(DurablePoint {
                            time: *time,
                            state: write.id,
                            sequence,
                        });
                    }
                }
            }
            match (&call.request, &call.response) {
                (request, Some((_, Response::Gated { sequence: actual, snapshot }))) => {
                    let state = current_state.get_or_insert_with(|| {
                        let state = *initial_state.insert(snapshot.state);
                        durable_points.push(DurablePoint { time: open_time, state, sequence });
                        state
                    });
                    if !writes.is_empty() || snapshot.state != *state {
                        let (holds, context) =
                            (snapshot.state == *state, format_args!("expected {state}"));
                        report.check_call(Promise::ReadOwnWrites, holds, call, context);
                    }
                    let increments = match request {
                        Request::Write(write) => {
                            writes.push(*write);
                            *state = write.id;
                            1..=1
                        }
                        // A VACUUM that changes no byte is not a commit.
                        Request::Vacuum => 0..=1,
                        _ => 0..=0,
                    };
                    let holds = increments.contains(&actual.wrapping_sub(sequence));
                    let context = format_args!("the previous sequence is {sequence}");
                    report.check_call(Promise::TicketSequence, holds, call, context);
                    if *request == Request::Vacuum {
                        let commit_count = u64::from(*actual != sequence);
                        vacuums.push((writes.len(), commit_count..=commit_count));
                    }
                    sequence = *actual;
                    if let Some((time, Ok(()))) = call.resolution {
                        durable_points.push(DurablePoint { time, state: *state, sequence });
                    }
                }
                (Request::Write(write), None | Some((_, Response::Unticketed(_)))) => {
                    writes.push(*write);
                    (current_state, sequence) = (Some(write.id), sequence + 1);
                }
                (Request::Vacuum, _) if call.get_failure().is_none_or(Failure::is_stop) => {
                    vacuums.push((writes.len(), 0..=1));
                }
                (Request::Close | Request::Barrier, &Some((time, Response::Done))) => {
                    durable_points.extend(current_state.map(|state| DurablePoint {
                        time,
                        state,
                        sequence,
                    }));
                }
                _ => {}
            }
        }
        check_stop(&calls, report);
        check_bursts(&calls, report);
        check_settings(&calls, report);
        Some(Self {
            open,
            generation,
            is_prefetched,
            calls,
            initial_state,
            writes,
            durable_points,
            vacuums,
        })
    }

    /// Returns whether a prefix of the commits ends at the state and the sequence of `point`. A
    /// commit that is missing from the middle, or applied twice, changes only the sequence.
    pub fn has_prefix(&self, point: DurablePoint) -> bool {
        let mut states = self.initial_state.into_iter().chain(self.writes.iter().map(|it| it.id));
        let Some(write_count) = states.position(|state| state == point.state) else { return false };
        let (mut min_count, mut max_count) = (write_count as u64, write_count as u64);
        for (index, counts) in self.vacuums.iter().filter(|(index, _)| *index <= write_count) {
            // The prefix may end before a VACUUM that follows its last write.
            min_count += if *index < write_count { *counts.start() } else { 0 };
            max_count += counts.end();
        }
        let commit_count = point.sequence.wrapping_sub(self.durable_points[0].sequence);
        // The delete of an empty database changes its sequence, but not its state.
        point.state == EMPTY_STATE || (min_count..=max_count).contains(&commit_count)
    }
}

fn check_settings(calls: &[&Call], report: &mut Report) {
    let mut is_configured = false;
    for call in calls {
        is_configured |= matches!(call.request, Request::Configure { is_setting_on: true });
        if let Some(Response::Gated { snapshot, .. }) = call.get_response()
            && let Some(is_setting_on) = snapshot.is_setting_on
            && (is_configured || is_setting_on)
        {
            let context = format_args!("a call has ended with recursive_triggers on");
            report.check_call(Promise::ConnectionSetting, !is_setting_on, call, context);
        }
    }
}

fn check_stop(calls: &[&Call], report: &mut Report) {
    let stop_times = calls.iter().filter_map(|call| Some(call.find_stop()?.0));
    let Some(stop_time) = stop_times.min_by_key(|time| time.time_ns) else { return };
    let mut failed_ticket: Option<&Call> = None;
    for call in calls {
        if let Some(failed) = failed_ticket.filter(|_| call.resolution.is_some()) {
            let context = format_args!("the ticket of {} failed", failed.location);
            report.check_call(Promise::TicketOrder, !call.is_durable(), call, context);
        }
        if matches!(call.resolution, Some((_, Err(_)))) {
            failed_ticket.get_or_insert(call);
        }
        // What is already durable or lost is final, so a stopped generation may still report it.
        if stop_time.is_before(call.start)
            && call.response.is_some()
            && !matches!(call.request, Request::GetOutcome { .. } | Request::Barrier)
        {
            let holds = match call.get_response() {
                Some(Response::Burst { results, barrier }) => {
                    barrier.is_err() && !results.contains(&CallResult::Durable)
                }
                _ => call.get_failure().is_some_and(|failure| failure.is_stop()),
            };
            let context = format_args!("the stop was reported at {}", stop_time.time_ns);
            report.check_call(Promise::PermanentStop, holds, call, context);
        }
    }
}
