//! Turns a closure's wait for a later call of its own database, which can never end, into a panic.

use std::cell::Cell;

use pagegate_protocol::Generation;

thread_local! {
    static RUNNING_GENERATION: Cell<Option<Generation>> = const { Cell::new(None) };
}

/// Runs `closure`, which does not unwind, as a call of `generation`.
#[inline]
pub(crate) fn run_as_closure<R>(generation: Generation, closure: impl FnOnce() -> R) -> R {
    let outer = RUNNING_GENERATION.replace(Some(generation));
    let result = closure();
    RUNNING_GENERATION.set(outer);
    result
}

/// Called before a wait for a queued call of `generation`.
#[inline]
pub(crate) fn check_not_in_closure(generation: Generation) {
    assert!(
        RUNNING_GENERATION.get() != Some(generation),
        "a closure waits for a later call or barrier of its own database, which runs only after it"
    );
}
