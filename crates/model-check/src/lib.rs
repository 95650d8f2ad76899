//! An exhaustive model check of the production `Client` and `Replica`, for one database on three
//! nodes, and a fourth that can replace one.
//!
//! A [`Scenario`] is a scripted initial state, a plan for each host and a [`Budget`] of faults.
//! [`check_scenario`] visits every state that these allow, and checks the safety properties of
//! `properties.rs` in each. It also requires a witness for each of the scenario's goals, so that a
//! scenario cannot pass by never reaching its subject.
//!
//! Outside the model: liveness, the storage engine (a step's changes are durable atomically), the
//! host library, the exchange of maps, scheduler epochs, imports, transfers of
//! several parts, and more than one database. States are compared by a 64-bit fingerprint.
//!
//! [`check_identity`] covers the operator's commands, in a model of its own.
//!
//! The check needs debug assertions, which enable the branch counters and the deliberate bugs:
//!
//! ```text
//! cargo run --profile simulation -p pagegate-model-check -- --large
//! ```
#![cfg(debug_assertions)]
#![forbid(unsafe_code)]

mod catalog;
mod check;
mod controller;
mod history;
mod host;
mod identity;
mod interner;
mod model;
mod node;
mod process;
mod properties;
mod scenario;
mod setup;

pub use catalog::{find_scenario, list_large_scenarios, list_small_scenarios};
pub use check::{CheckOptions, Counterexample, Report, check_scenario};
pub use identity::{
    IdentityBudget, IdentityMutation, IdentityReport, IdentityScenario, check_identity,
};
pub use properties::SafetyProperty;
pub use scenario::{Budget, HostPlan, Scenario};
