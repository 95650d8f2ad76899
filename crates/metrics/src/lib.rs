//! The Prometheus exposition and the HTTP endpoint that hosts and storage nodes share.
#![forbid(unsafe_code)]

mod exposition;
mod http;
mod process_memory;

pub use exposition::{Exposition, create_latency_histogram};
pub use http::{Page, serve_pages};
pub use process_memory::{read_anonymous_memory_bytes, read_memory_limit_bytes};
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::family::Family;
pub use prometheus_client::metrics::histogram::Histogram;
