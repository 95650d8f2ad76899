//! An open-loop benchmark for the workloads of `workloads/FORMAT.md`.
//!
//! [`run`] is the coordinator. It starts the storage nodes and the [`host`] processes, takes them
//! through seeding, load and verification over the [`control`] protocol, and prints the report.

mod affinity;
pub mod capacity;
pub mod chaos;
pub mod control;
pub mod engine;
pub mod host;
pub mod metrics;
pub mod monitor;
pub mod random;
pub mod run;
pub mod schedule;
pub mod seeding;
pub mod system;
pub mod verification;
pub mod workload;

/// The bytes in one mebibyte.
pub const MIB: f64 = 1024.0 * 1024.0;
