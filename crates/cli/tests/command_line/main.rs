//! The behaviour and the errors of the `pagegate` binary, against real storage processes.

mod cluster;
mod databases;
mod file_transfer;
mod operations;
mod read_only;
mod sql;
mod sql_differential;
#[path = "../support/mod.rs"]
mod support;
