//! Everything that happened to one database, and the promises about its contents.

use std::collections::HashSet;
use std::iter::repeat;

use super::burst::{Burst, infer_refused_writes};
use super::session::Session;
use super::states::StateTree;
use super::{Promise, Report};
use crate::chaos::contents::{EMPTY_STATE, Write, WriteId};
use crate::chaos::history::{Call, Failure, Generation, Request};

/// A delete or a restore that may have taken effect. It reports no generation, so the opens around it
/// bound one.
pub(super) struct Deletion<'a> {
    pub call: &'a Call,
    /// The state that it leaves.
    pub state: WriteId,
    /// The highest generation that opened before the call.
    pub lower_bound: Option<Generation>,
    /// The lowest generation that opened after the call had returned.
    pub upper_bound: Option<Generation>,
}

impl Deletion<'_> {
    pub fn may_follow(&self, generation: Generation) -> bool {
        self.upper_bound.is_none_or(|bound| generation < bound)
    }

    pub fn may_precede(&self, generation: Generation) -> bool {
        self.lower_bound < Some(generation)
    }
}

pub(super) struct DatabaseHistory<'a> {
    /// In the order of their generations.
    pub sessions: Vec<Session<'a>>,
    /// The calls on a `Host`: opens, deletes, imports, exports, prefetches and queries.
    pub host_calls: Vec<&'a Call>,
    pub deletions: Vec<Deletion<'a>>,
    pub states: StateTree,
}

impl<'a> DatabaseHistory<'a> {
    pub fn new(mut sessions: Vec<Session<'a>>, host_calls: Vec<&'a Call>) -> Self {
        sessions.sort_by_key(|session| session.generation);
        remove_refused_writes(&mut sessions, &host_calls);
        let deletes = host_calls.iter().filter_map(|call| match call.request {
            Request::Delete if call.get_failure() != Some(&Failure::NotFound) => {
                Some((call, EMPTY_STATE))
            }
            Request::Restore { state } => Some((call, state)),
            _ => None,
        });
        let deletions = deletes.map(|(call, state)| {
            let earlier = sessions.iter().rfind(|session| session.open.has_returned_before(call));
            let later = sessions.iter().find(|session| call.has_returned_before(session.open));
            let [lower_bound, upper_bound] = [earlier, later].map(|found| Some(found?.generation));
            Deletion { call, state, lower_bound, upper_bound }
        });
        let deletions = deletions.collect();
        let commits = sessions.iter().flat_map(|session| {
            let ids = session.writes.iter().map(|write| write.id);
            session.initial_state.into_iter().chain(ids).zip(session.writes.iter().copied())
        });
        let imports = host_calls.iter().filter_map(|call| match call.request {
            Request::Import(write) => Some((EMPTY_STATE, write)),
            _ => None,
        });
        let states = StateTree::build(commits.chain(imports));
        Self { sessions, host_calls, deletions, states }
    }

    /// Returns the sessions whose initial state is known. The others changed nothing.
    pub fn iter_observed_sessions(&self) -> impl Iterator<Item = &Session<'a>> {
        self.sessions.iter().filter(|session| session.initial_state.is_some())
    }

    /// Returns whether a delete may have followed `generation` before `call` returned.
    pub fn may_be_deleted(&self, generation: Generation, call: &Call) -> bool {
        let may_intervene = |deletion: &Deletion<'_>| {
            deletion.may_follow(generation) && !call.has_returned_before(deletion.call)
        };
        self.deletions.iter().any(may_intervene)
    }

    pub fn check_contents(&self, report: &mut Report) {
        let session_calls = || self.sessions.iter().flat_map(|session| &session.calls);
        let mut visible_states = HashSet::new();
        let readers = self.sessions.iter().map(|session| (&session.calls, session.is_prefetched));
        let readers = readers.chain([(&self.host_calls, false)]);
        for (call, is_prefetched) in
            readers.flat_map(|(calls, flag)| calls.iter().zip(repeat(flag)))
        {
            let Some(snapshot) = call.get_snapshot() else { continue };
            visible_states.insert(snapshot.state);
            let expected = self.states.get_digests(snapshot.state);
            if expected.is_none() || snapshot.digests.iter().any(Option::is_some) {
                let is_equal = expected.is_some_and(|expected| {
                    let mut pairs = snapshot.digests.into_iter().zip(expected);
                    pairs.all(|(actual, expected)| actual.is_none_or(|actual| actual == expected))
                });
                let holds = is_equal && snapshot.integrity_error.is_none();
                let context = format_args!("the digests of that state are {expected:?}");
                report.check_call(Promise::ExactContents, holds, call, context);
                if is_prefetched {
                    report.check_call(Promise::PrefetchedContents, holds, call, context);
                }
            }
        }
        // A write that is visible only in part has the wrong digests instead.
        for call in session_calls() {
            if let Some(burst) = Burst::from_call(call) {
                let refused =
                    burst.refused_writes.iter().map(|it| (Promise::RefusalLeavesNoTrace, it));
                let cancelled = burst.cancelled_writes.iter().map(|it| (Promise::RequiredCall, it));
                for (promise, Write { id, .. }) in refused.chain(cancelled) {
                    let context = format_args!("a later call saw write {id}");
                    report.check_call(promise, !visible_states.contains(id), call, context);
                }
            }
            let (promise, write) = match (&call.request, call.get_failure()) {
                (Request::RollBack(write) | Request::Violate(write), _) => {
                    (Promise::RollbackLeavesNoTrace, write)
                }
                (Request::Write(write), Some(failure))
                    if !failure.is_stop() || visible_states.contains(&write.id) =>
                {
                    (Promise::RefusalLeavesNoTrace, write)
                }
                _ => continue,
            };
            let holds = !visible_states.contains(&write.id);
            report.check_call(promise, holds, call, format_args!("a later call saw the write"));
        }
    }
}

/// Removes the refused writes of each burst whose host died before it had recorded the results.
fn remove_refused_writes(sessions: &mut [Session<'_>], host_calls: &[&Call]) {
    let calls = sessions.iter().flat_map(|session| &session.calls).chain(host_calls);
    let mut marks: Vec<_> = calls.filter_map(|call| call.get_snapshot()?.last_burst).collect();
    marks.dedup();
    for session in sessions {
        let refused: Vec<_> =
            session.calls.iter().flat_map(|call| infer_refused_writes(call, &marks)).collect();
        session.writes.retain(|write| !refused.contains(write));
    }
}
