//! Flusher threads. Each has its own protocol client and connections, and each generation uses one.

mod cluster;
mod command;
mod commit_inbox;
mod config;
mod exchange;
mod inbox;
mod links;
mod output;
mod revocation;
mod sampling;
mod worker;
mod writer;

pub(crate) use cluster::ClusterView;
use command::{Batch, Command, Responder};
pub(crate) use config::FlusherConfig;
pub(crate) use inbox::FlusherThread;
pub(crate) use worker::spawn_flusher_thread;
pub(crate) use writer::{Writer, build_open_request};
