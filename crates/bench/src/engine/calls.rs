//! The statements and the errors of a call, in either form of the `pagegate` engine.

use pagegate::{CallError, Error, Transaction};

use super::ExecutionError;
use crate::schedule::Schedule;

/// It draws the values itself, so that every engine allocates and frees them on one thread.
pub(super) fn run_arrival_statements(
    transaction: &Transaction<'_>,
    schedule: &Schedule,
    actor: u32,
    sequence: u64,
) -> rusqlite::Result<()> {
    let request = schedule.draw_request(actor, sequence);
    let prepare = |sql: &str| transaction.prepare_cached(sql);
    schedule.get_program(&request).run_statements_with(prepare, &request.values)
}

pub(super) fn classify_call_error(error: CallError<impl Into<anyhow::Error>>) -> ExecutionError {
    match error {
        CallError::RolledBack(error) | CallError::MapFailed(error) => {
            ExecutionError::Fatal(error.into())
        }
        CallError::NotApplied(error) => classify_error(error),
        CallError::Unknown { ticket, reason } => {
            ExecutionError::Unknown { ticket_id: ticket.to_string(), reason: reason.to_string() }
        }
    }
}

pub(super) fn classify_error(error: Error) -> ExecutionError {
    match error {
        error if error.is_retryable() => ExecutionError::Refused,
        Error::Stopped(_) => ExecutionError::NotApplied(error.to_string()),
        error => ExecutionError::Fatal(error.into()),
    }
}
