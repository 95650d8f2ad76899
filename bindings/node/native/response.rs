//! The responses to the operations of a [`Runner`](crate::runner::Runner).
//!
//! Each starts with a status and a number. A success is followed by the statements' results, and
//! a failure by a code, a message, and the index of the failed statement or -1.

use pagegate::{Error, Gated};

use crate::error::Failure;
use crate::words::Writer;

/// `lib/native.ts` repeats these. The number is the operation's result.
const STATUS_OK: f64 = 0.0;
/// The call was not applied. The number is the sequence that gates the error.
const STATUS_ROLLED_BACK: f64 = 1.0;
/// The statement failed, or the call was not applied for a reason that reveals no data.
const STATUS_FAILED: f64 = 2.0;

const NUMBER_INDEX: usize = 1;

/// Enough for the results of a few small statements.
const INITIAL_WORD_COUNT: usize = 32;

/// Returns the start of a successful response.
pub fn create_response() -> Writer {
    let mut response = Writer(Vec::with_capacity(INITIAL_WORD_COUNT));
    write_success(&mut response, 0);
    response
}

/// Each of these functions replaces the contents of `response`.
pub fn write_success(response: &mut Writer, number: u64) {
    write_header(response, STATUS_OK, number);
}

pub fn write_failure(response: &mut Writer, failure: Failure) {
    write_header(response, STATUS_FAILED, 0);
    write_details(response, &failure);
}

/// Describes how a call ended. After a commit, `write_value` starts the response.
pub fn write_call_end<T, E: Into<Failure>>(
    response: &mut Writer,
    result: Result<Gated<Result<T, E>>, Error>,
    write_value: impl FnOnce(&mut Writer, T),
) {
    match result.map(Gated::into_parts_without_durability) {
        Ok((Ok(value), ticket)) => {
            write_value(response, value);
            response.replace_number(NUMBER_INDEX, ticket.sequence() as f64);
        }
        Ok((Err(error), ticket)) => {
            write_header(response, STATUS_ROLLED_BACK, ticket.sequence());
            write_details(response, &error.into());
        }
        Err(error) => write_failure(response, error.into()),
    }
}

fn write_header(response: &mut Writer, status: f64, number: u64) {
    response.0.clear();
    response.write_number(status);
    response.write_number(number as f64);
}

fn write_details(response: &mut Writer, failure: &Failure) {
    response.write_text(failure.code.as_bytes());
    response.write_text(failure.message.as_bytes());
    response.write_number(failure.statement_index.map_or(-1.0, f64::from));
}
