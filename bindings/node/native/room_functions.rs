//! Runs the methods of [`Transaction`] for wake times and messages, in the place of a statement.
//!
//! A request is the function's number, its argument count and its arguments. Its result is a count and
//! that many values.

use std::collections::HashSet;
use std::time::{Duration, UNIX_EPOCH};

use pagegate::binding::compute_acknowledgement;
use pagegate::{Payload, Transaction};

use crate::error::Failure;
use crate::words::{Reader, Value, Writer, build_malformed_failure};

/// `lib/room-functions.ts` repeats these.
const SET_WAKE_TIME: i64 = 0;
const GET_WAKE_TIME: i64 = 1;
const SEND_TO: i64 = 2;
const UPDATE_OUTBOX: i64 = 3;
const ACCEPT_DELIVERY: i64 = 4;

fn convert_text(bytes: &[u8]) -> Result<&str, Failure> {
    str::from_utf8(bytes).map_err(|_| build_malformed_failure())
}

pub fn run_room_function(
    tx: &Transaction<'_>,
    request: &mut Reader<'_>,
    response: &mut Writer,
) -> Result<(), Failure> {
    let (function, argument_count) = (request.read_integer()?, request.read_integer()?);
    let arguments = (0..argument_count).map(|_| request.read_value());
    match (function, &arguments.collect::<Result<Vec<_>, _>>()?[..]) {
        (SET_WAKE_TIME, [Value::Null]) => tx.set_wake_time(None)?,
        (SET_WAKE_TIME, &[Value::Integer(time_ms @ 0..)]) => {
            tx.set_wake_time(UNIX_EPOCH + Duration::from_millis(time_ms as u64))?
        }
        (SEND_TO, &[Value::Text(name), Value::Text(text)]) => {
            tx.send_to(convert_text(name)?, convert_text(text)?)?
        }
        (SEND_TO, &[Value::Text(name), Value::Blob(bytes)]) => {
            tx.send_to(convert_text(name)?, bytes)?
        }
        (GET_WAKE_TIME, []) if let Some(time) = tx.get_wake_time()? => {
            response.write_number(1.0);
            let time_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
            response.write_number(time_ms as f64);
            return Ok(());
        }
        (GET_WAKE_TIME, []) => {}
        (UPDATE_OUTBOX, arguments) => return update_outbox(tx, arguments, response),
        (ACCEPT_DELIVERY, &[Value::Blob(bytes)]) => return accept_delivery(tx, bytes, response),
        _ => return Err(build_malformed_failure()),
    }
    response.write_number(0.0);
    Ok(())
}

/// Each argument is a delivery followed by its reply, or the name of a destination to omit. The result
/// has the destination, the bytes and the expected acknowledgement of each delivery.
fn update_outbox(
    tx: &Transaction<'_>,
    arguments: &[Value<'_>],
    response: &mut Writer,
) -> Result<(), Failure> {
    let mut busy_names = HashSet::new();
    let mut arguments = arguments.iter();
    while let Some(argument) = arguments.next() {
        match argument {
            Value::Blob(delivery) if let Some(Value::Blob(reply)) = arguments.next() => {
                tx.apply_reply(delivery, reply)?
            }
            Value::Text(name) => _ = busy_names.insert(convert_text(name)?.to_owned()),
            _ => return Err(build_malformed_failure()),
        }
    }
    let deliveries = tx.read_deliveries(&busy_names)?;
    response.write_number(3.0 * deliveries.len() as f64);
    for delivery in deliveries {
        response.write_text(delivery.destination.as_str().as_bytes());
        response.write_blob(&delivery.bytes);
        response.write_blob(&compute_acknowledgement(&delivery.bytes));
    }
    Ok(())
}

/// The result has the reply, and then the sender and the payload of each new message.
fn accept_delivery(
    tx: &Transaction<'_>,
    bytes: &[u8],
    response: &mut Writer,
) -> Result<(), Failure> {
    let (messages, reply) = tx.accept_delivery(bytes)?;
    response.write_number(1.0 + 2.0 * messages.len() as f64);
    response.write_blob(&reply);
    for message in messages {
        response.write_text(message.sender.as_str().as_bytes());
        match message.payload {
            Payload::Text(text) => response.write_text(text.as_bytes()),
            Payload::Bytes(bytes) => response.write_blob(&bytes),
        }
    }
    Ok(())
}
