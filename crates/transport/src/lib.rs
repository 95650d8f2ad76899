//! Connections between hosts, storage nodes and operators.
//!
//! Every connection is TLS 1.3 with a certificate on both sides, and carries frames: a `u32`
//! little-endian length followed by concatenated messages. The first frame of each side states its
//! cluster. The server's also tells the client that its certificate was accepted. Its empty frames are
//! heartbeats.

mod activity;
pub mod config;
mod congestion;
mod connection;
pub mod credentials;
mod dial;
pub mod expiry;
mod frame;
mod frame_buffer;
mod frame_rate;
mod greeting;
mod handshake_rate;
mod identity;
mod idle_restart;
mod latency;
mod link;
mod listen;
mod log_queue;
mod path_probe;
mod reload;
mod resolve;
mod rpc;
mod runtime;
mod send_queue;
mod socket;
mod status;
mod timer;
mod tls;

pub use config::{ClusterConfig, ConfigError, NodeConfig};
pub use connection::{Acceptor, Client, ConnectError, Connection, Connector};
pub use frame::{FrameReader, FrameWriter, MAX_FRAME_BYTES};
pub use frame_buffer::FrameBuffer;
pub use greeting::ClusterIdCell;
pub use identity::Identity;
pub use latency::LatencyControl;
pub use link::{Link, LinkEvent};
pub use listen::bind_listener;
pub use log_queue::{DEFERRED_LOGS, LogQueue, defer_log};
pub use rpc::RpcClient;
pub use runtime::build_runtime;
pub use send_queue::SendQueue;
pub use socket::{SocketHandle, get_wire_bytes};
pub use status::{fetch_status, fetch_statuses, request_confirmed_status};
pub use timer::PreciseTimer;
