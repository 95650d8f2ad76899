//! Calls and stops for a front end that chooses the kind of each call at run time.

use std::time::Instant;

use pagegate_vfs::CallMode;

use crate::job::submit_closure;
use crate::{Call, Database, StopReason, Transaction};

/// As [`Database::transaction`] or [`Database::execute`]. Either may be required, or have the
/// deadline of [`Database::transaction_with_deadline`].
pub fn submit_call<T: Send + 'static, E: From<rusqlite::Error> + Send + 'static>(
    database: &Database,
    mode: CallMode,
    is_required: bool,
    deadline: Option<Instant>,
    closure: impl FnOnce(&Transaction<'_>) -> Result<T, E> + Send + 'static,
) -> Call<T, E> {
    submit_closure(&database.queue, mode, is_required, deadline, closure)
}

/// Reports that the front end cannot run a call that has been admitted. No later call commits.
pub fn stop_after_flush(database: &Database) {
    let generation = &database.queue.generation;
    if generation.check_running().is_ok() {
        generation.stop_after_flush(StopReason::RequiredCallFailed);
    }
}
