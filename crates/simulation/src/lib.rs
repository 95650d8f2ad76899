//! Deterministic simulation of the production `Client` and storage `Node`.
//!
//! One seed selects a [`Profile`] and every later choice. A [`Simulation`] owns the clock, the
//! network and the disks, and panics as soon as a check fails. [`run_seed`] runs a random workload
//! under random faults; a directed scenario calls the same methods in a fixed order.
//!
//! | Module | Models or checks |
//! |---|---|
//! | `network`, `disk` | The environment and its faults |
//! | `costs`, `load` | The time that work takes, and the latency of tickets under a load |
//! | `node`, `host` | The drivers of the production code |
//! | `workload`, `faults` | The random choices of users and of the environment |
//! | `controller` | Membership changes: random ones, or those of the production planner |
//! | `oracle` | The promises, against the contents that hosts wrote |
//! | `points` | The archive's consistent points |
//! | `phases` | Liveness and resource bounds after the faults end |
//!
//! The placement of shards enters through `Simulation::map`, `get_members` and `shares_shard`; the
//! oracle does not depend on it. A new fault is a [`Fault`] variant with a weight. The test
//! `coverage` finds every `count_branch` name in the sources, and fails if nothing reaches one.
//!
//! ```text
//! cargo run --profile simulation -p pagegate-simulation -- --count 1000000
//! cargo run --profile simulation -p pagegate-simulation -- --load --count 10000
//! cargo run --profile simulation -p pagegate-simulation -- --points --count 100000
//! cargo run --profile simulation -p pagegate-simulation -- --seed 7 --trace
//! TRACE=1 cargo test -p pagegate-simulation NAME_OF_A_SCENARIO
//! ```
#![forbid(unsafe_code)]

mod contents;
mod controller;
mod costs;
mod disk;
mod faults;
mod host;
mod instrumentation;
mod load;
mod network;
mod node;
mod operator;
mod oracle;
mod phases;
mod points;
mod profile;
mod random;
mod runner;
mod simulation;
mod workload;

pub use controller::ControllerAction;
pub use costs::{CostModel, Throttle};
pub use disk::{SimulatedDisk, Termination};
pub use faults::{Fault, FileKind};
pub use host::{Session, SessionState};
pub use instrumentation::{IS_INSTRUMENTED, set_bug, take_branch_counts};
pub use load::TicketSummary;
pub use network::{Endpoint, Envelope, LinkMode};
pub use operator::PreparedHistory;
pub use profile::Profile;
pub use runner::{Failure, Report, RunOptions, run_seed, run_seeds};
pub use simulation::Simulation;
pub use workload::{Action, Write};
