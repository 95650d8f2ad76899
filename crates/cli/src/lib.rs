//! The `pagegate` command, and the parts of it that tests and benchmarks reuse.

pub mod admin;
pub mod archive;
pub mod cluster_files;
pub mod cluster_status;
mod commands;
mod config_file;
pub mod credentials;
pub mod founding;
pub mod local_cluster;
mod lock;
mod loss;
pub mod membership;
mod node_process;
mod process;
mod store;
mod usage;

pub use commands::{run_arguments, run_command_line};
pub use process::{listen_for_shutdown, raise_open_file_limit};
pub use store::run_store;
