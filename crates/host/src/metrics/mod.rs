//! The host's Prometheus metrics. Committing threads record nothing; see [`CommitSampler`].

mod registry;
mod sampler;

pub(crate) use registry::HostMetrics;
pub(crate) use sampler::{CommitSampler, SessionSamples};
