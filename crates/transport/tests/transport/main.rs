//! Tests of the transport over loopback sockets.

mod authentication;
mod configuration;
mod frames;
mod links;
mod silence;
mod support;
