//! The host's Prometheus metrics, and the events of slow calls. Committing threads only read the
//! clock; each call's [`CallTiming`] travels with its commit to the flusher thread.

mod ack_probes;
mod call_timing;
mod call_trace;
mod registry;
mod sampler;
mod slow_calls;

pub(crate) use ack_probes::AckProbes;
pub use call_timing::CallTiming;
pub(crate) use call_timing::{Timestamp, TurnWaits, WaitTimer};
pub use call_trace::CallTrace;
pub(crate) use registry::HostMetrics;
pub(crate) use sampler::{CommitSampler, SessionSamples};
pub use slow_calls::{SlowCall, SlowCallObserver};
