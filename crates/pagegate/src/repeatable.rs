//! Runs a closure on its caller's thread. After a page miss it is rolled back, and runs again once
//! the page has arrived, so that the thread never waits for the store.
//!
//! A miss closes the connection, because SQLite may have ignored it.

use std::panic::resume_unwind;
use std::sync::Arc;

use pagegate_host::CallTiming;
use pagegate_vfs::{CallMode, Failure, MissPolicy, Transaction, fetch_with_read_ahead};

use crate::call_result::LocalResult;
use crate::gated::Gated;
use crate::job::gate_result;
use crate::lease::{CommitStep, Lease, LeaseRequest};
use crate::queue::CallQueue;

/// After this many fetches the call blocks instead. Read-ahead has covered the largest database by
/// then, so the pages that the closure needs do not fit the memory and the local files together.
const MAX_MISS_COUNT: u32 = 80;

/// If pages became absent during this many runs, another run is unlikely to find all of its pages.
const MAX_LOSSY_RUN_COUNT: u32 = 3;

enum RunEnd<T, E> {
    Committed(T, CommitStep),
    RolledBack(Gated<Result<T, E>>),
}

pub(crate) async fn run_repeatable<T, E: From<rusqlite::Error>>(
    queue: &Arc<CallQueue>,
    closure: impl Fn(&Transaction<'_>) -> Result<T, E>,
) -> LocalResult<T, E> {
    let mut lease = match queue.try_take_turn()? {
        Some(turn) => Lease::new(turn, CallTiming::start_call()),
        None => LeaseRequest::new(queue).await?,
    };
    lease.miss_policy = MissPolicy::Fail;
    let (mut miss_count, mut lossy_run_count, mut loss_count) = (0, 0, None);
    let row_counts = *lease.get_row_counts();
    let (value, step) = loop {
        let page_index = match run_once(&mut lease, &closure) {
            Ok(RunEnd::Committed(value, step)) => break (value, step),
            Ok(RunEnd::RolledBack(gated)) => return Ok(gated),
            Err(Failure::AbsentPage(page_index)) => page_index,
            Err(failure) => return Err(lease.convert_failure(failure)),
        };
        // The next run must not count the rows that this one changed.
        *lease.get_row_counts() = row_counts;
        lease.pin_pages();
        let current_loss_count = queue.generation.cache.lock().loss_count;
        lossy_run_count += u32::from(
            loss_count.replace(current_loss_count).is_some_and(|it| it != current_loss_count),
        );
        // The allocation keeps the future of the common case small.
        Box::pin(fetch_with_read_ahead(&queue.generation, page_index, miss_count))
            .await
            .map_err(|error| lease.convert_failure(error.into()))?;
        miss_count += 1;
        if miss_count >= MAX_MISS_COUNT || lossy_run_count >= MAX_LOSSY_RUN_COUNT {
            lease.miss_policy = MissPolicy::Block;
        }
    };
    let end = match step {
        CommitStep::Ended(end) => end,
        CommitStep::Waiting(commit) => Box::pin(lease.wait_and_publish(commit)).await?,
    };
    let sql_error = end.0.as_ref().err().map(ToString::to_string);
    let mut gated = gate_result(value, end);
    gated.guard_rollback(&queue.generation, sql_error);
    Ok(gated)
}

fn run_once<T, E>(
    lease: &mut Lease,
    closure: impl Fn(&Transaction<'_>) -> Result<T, E>,
) -> Result<RunEnd<T, E>, Failure> {
    lease.try_begin(CallMode::Transaction)?;
    match lease.run_closure(closure) {
        Ok(Ok(value)) => Ok(RunEnd::Committed(value, lease.try_commit()?)),
        failure => {
            // A miss comes first, because it may be the cause of the error or of the panic.
            let sql_error = lease.get_last_error();
            let ticket = lease.try_roll_back()?;
            let result = failure.unwrap_or_else(|panic| resume_unwind(panic));
            let mut gated = Gated::from_call(result, ticket);
            gated.guard_rollback(lease.get_generation(), sql_error);
            Ok(RunEnd::RolledBack(gated))
        }
    }
}
