//! The fixed seeds and the directed scenarios of the simulation.

#[cfg(debug_assertions)]
mod bugs;
mod catch_up;
mod closes;
mod collapses;
#[cfg(debug_assertions)]
mod coverage;
mod digests;
mod disk_failures;
mod disk_model;
mod exports;
mod fault_matrix;
mod fencing;
mod first_starts;
mod flow_control;
mod flushing;
mod gray_nodes;
mod histories;
mod idle_logs;
mod idle_tails;
mod log_memory;
mod losses;
mod membership;
mod membership_safety;
mod migration;
mod page_store;
mod pins;
mod prefetches;
mod regressions;
mod repairs;
mod restarts;
mod seeds;
mod slow_members;
mod staged_copies;
mod support;
