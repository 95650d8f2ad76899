//! Delivers the events of slow calls to JavaScript.

use std::time::Duration;

use napi::bindgen_prelude::Function;
use napi::threadsafe_function::ThreadsafeFunctionCallMode;
use napi_derive::napi;
use pagegate::binding::{SlowCall, SlowCallObserver};

/// `lib/types.ts` documents the fields.
#[napi(object)]
pub struct SlowCallEvent {
    pub database: String,
    pub outcome: String,
    pub cause: String,
    pub total_ms: f64,
    pub queue_ms: f64,
    pub pages_ms: f64,
    pub backlog_ms: f64,
    pub sql_ms: f64,
    pub replication_ms: f64,
    pub nodes: Vec<u32>,
    pub late_nodes: Vec<u32>,
    pub suppressed_count: f64,
}

impl From<&SlowCall> for SlowCallEvent {
    fn from(call: &SlowCall) -> Self {
        let convert_to_ms = |duration: Duration| duration.as_micros() as f64 / 1000.0;
        let [queue_ms, pages_ms, backlog_ms, sql_ms, replication_ms] =
            call.durations.map(convert_to_ms);
        Self {
            database: call.database.as_str().into(),
            outcome: call.outcome.into(),
            cause: call.cause.into(),
            total_ms: convert_to_ms(call.durations.iter().sum()),
            queue_ms,
            pages_ms,
            backlog_ms,
            sql_ms,
            replication_ms,
            nodes: call.nodes.clone(),
            late_nodes: call.late_nodes.clone(),
            suppressed_count: call.suppressed_count as f64,
        }
    }
}

/// The observer does not keep the process alive.
pub fn create_observer(
    listener: Function<'_, SlowCallEvent, ()>,
) -> napi::Result<SlowCallObserver> {
    let callback = listener.build_threadsafe_function::<SlowCallEvent>().weak::<true>().build()?;
    Ok(Box::new(move |call| {
        _ = callback.call(call.into(), ThreadsafeFunctionCallMode::NonBlocking)
    }))
}
