//! Checks histories against the promises. It does no I/O.
//!
//! The writes of a database form a tree of states, and its generations are totally ordered, so the
//! checks of durability, order and contents need no clock. The promises about real time (exports,
//! `confirm_ownership`, the order of opens) compare only timestamps of the same monotonic clock;
//! calls on different machines count as concurrent, which can hide a violation but never adds one.

mod burst;
mod catalog;
mod database;
mod generations;
mod idle;
mod messages;
mod points;
mod report;
mod session;
mod states;

use std::collections::BTreeMap;

use super::contents::{Snapshot, WriteSize};
use super::history::{Call, Failure, Process, Request, Response};
use database::DatabaseHistory;
pub use messages::check_messages;
pub use report::{Promise, Report};
use session::Session;

/// Checks `processes`, which must be all the clients that ever used their databases.
pub fn check_history(processes: &[Process]) -> Report {
    let mut report = Report::new(processes);
    let mut databases: BTreeMap<&str, (Vec<Session<'_>>, Vec<&Call>)> = BTreeMap::new();
    for process in processes {
        check_process(process, &mut report);
        let mut calls_by_open: BTreeMap<usize, Vec<&Call>> = BTreeMap::new();
        for call in &process.calls {
            match call.open_index {
                Some(open_index) => calls_by_open.entry(open_index).or_default().push(call),
                None => databases.entry(&call.database).or_default().1.push(call),
            }
        }
        let mut prefetches = BTreeMap::new();
        for (index, open) in process.calls.iter().enumerate() {
            let is_prefetched = match (&open.request, open.get_response()) {
                (Request::Prefetch, Some(Response::Done)) => {
                    prefetches.entry(&open.database).or_insert(open);
                    continue;
                }
                (Request::Open { .. }, _) => prefetches
                    .remove(&open.database)
                    .is_some_and(|prefetch| prefetch.has_returned_before(open)),
                _ => continue,
            };
            let calls = calls_by_open.remove(&index).unwrap_or_default();
            if let Some(session) = Session::check_and_build(open, is_prefetched, calls, &mut report)
            {
                databases.entry(&open.database).or_default().0.push(session);
            }
        }
    }
    let build = |(name, (sessions, host_calls))| (name, DatabaseHistory::new(sessions, host_calls));
    let databases: BTreeMap<_, _> = databases.into_iter().map(build).collect();
    for database in databases.values() {
        database.check_contents(&mut report);
        generations::check_generations(database, &mut report);
        catalog::check_catalog(database, &mut report);
        idle::check_idle_periods(database, &mut report);
    }
    processes.iter().for_each(|process| points::check_points(process, &databases, &mut report));
    report
}

fn check_process(process: &Process, report: &mut Report) {
    for (peak_bytes, limit_bytes) in &process.backlog_samples {
        report.add_case(
            Promise::BoundedBacklog,
            &process.binding,
            peak_bytes <= limit_bytes,
            || format!("a host whose backlog reached {peak_bytes} of {limit_bytes} bytes"),
        );
    }
    for call in &process.calls {
        if let Some((_, failure)) = call.find_any_failure() {
            let keeps_setting = matches!(call.request, Request::Configure { is_setting_on: true });
            let holds = match failure {
                Failure::Unexpected(text) => keeps_setting && text.contains("recursive_triggers"),
                _ => true,
            };
            report.check_call(
                Promise::ExpectedErrors,
                holds,
                call,
                format_args!("unexpected error"),
            );
        }
        if let Request::Write(write) = call.request {
            let is_too_large = call.get_failure() == Some(&Failure::TooLarge);
            if is_too_large && write.size != WriteSize::AboveHostLimit
                || call.is_durable() && write.size == WriteSize::AboveDatabaseLimit
            {
                let context = format_args!("it fits the host's backlog");
                report.check_call(Promise::LargeTransaction, !is_too_large, call, context);
            }
        }
        match (&call.request, call.get_response()) {
            (Request::Violate(_), Some(response)) if call.get_failure().is_none() => {
                // Without a ticket, the caller was not told that it committed.
                let holds = matches!(response, Response::Rejected | Response::Unticketed(_));
                report.check_call(
                    Promise::ReportedViolation,
                    holds,
                    call,
                    format_args!("no error"),
                );
            }
            (_, Some(Response::Rejected)) => {
                let context = format_args!("it violates no constraint");
                report.check_call(Promise::ExpectedErrors, false, call, context);
            }
            (
                _,
                Some(Response::Gated { snapshot: Snapshot { run_count: Some(count), .. }, .. }),
            ) => {
                report.check_call(
                    Promise::SingleRun,
                    *count == 1,
                    call,
                    format_args!("expected 1 run"),
                );
            }
            _ => {}
        }
        if process.is_finished {
            let holds = call.get_response().is_some_and(|response| {
                !matches!(response, Response::Gated { .. }) || call.resolution.is_some()
            });
            report.check_call(Promise::WaitersAnswered, holds, call, format_args!("still pending"));
        }
    }
    if let Some(probe_index) = process.probe_index.filter(|_| process.is_finished) {
        check_progress(&process.calls[probe_index..], report);
    }
}

/// Requires an answered export of each database, and a durable write to each that was opened.
fn check_progress(calls: &[Call], report: &mut Report) {
    let mut databases: BTreeMap<&str, Vec<&Call>> = BTreeMap::new();
    calls.iter().for_each(|call| databases.entry(&call.database).or_default().push(call));
    for calls in databases.values() {
        let is_opened = calls.iter().any(|call| matches!(call.request, Request::Open { .. }));
        let holds = calls.iter().any(|call| match (&call.request, call.get_response()) {
            (Request::Write(_), _) => call.is_durable(),
            (_, Some(Response::Exported(_) | Response::Failed(Failure::NotFound))) => !is_opened,
            _ => false,
        });
        let context = format_args!("the last of {} calls after the faults", calls.len());
        report.check_call(Promise::Progress, holds, calls[calls.len() - 1], context);
    }
}
