//! Flusher threads. Each has its own protocol client and connections, and each generation uses one.
//! This file is the inbox through which other threads reach one.

mod cluster;
mod command;
mod exchange;
mod links;
mod output;
mod sampling;
mod worker;
mod writer;

use std::sync::atomic::AtomicU64;

pub(crate) use cluster::ClusterView;
use command::{Batch, Command, Responder};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
pub(crate) use worker::{FlusherConfig, spawn_flusher_thread};
pub(crate) use writer::{Writer, build_open_request};

use crate::Error;

#[derive(Default)]
struct Inbox {
    batch: Batch,
    /// Whether the thread waits for `wakeup`. Otherwise it will look at the inbox by itself.
    is_parked: bool,
    has_terminated: bool,
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct FlusherThread {
    inbox: Mutex<Inbox>,
    wakeup: Notify,
    last_token: AtomicU64,
    last_link_error: Mutex<Option<String>>,
}

impl FlusherThread {
    fn submit(&self, command: Command) {
        self.push_command(self.inbox.lock(), command);
    }

    fn push_command(&self, mut inbox: MutexGuard<'_, Inbox>, command: Command) {
        if inbox.has_terminated {
            inbox.batch.patch_bytes.clear();
            return;
        }
        inbox.batch.commands.push(command);
        let is_parked = std::mem::take(&mut inbox.is_parked);
        drop(inbox);
        if is_parked {
            self.wakeup.notify_one();
        }
    }

    /// Stops every generation of this flusher thread and ends its thread.
    pub fn shut_down(&self) {
        self.submit(Command::Shutdown);
    }

    /// Asks some of the known nodes for a newer map.
    pub fn refresh_map(&self) {
        self.submit(Command::RefreshMap);
    }

    /// Appends the most recent connection error, if any, to the `reason` of a timeout.
    pub fn explain_timeout(&self, reason: String) -> Error {
        Error::Unavailable(match &*self.last_link_error.lock() {
            Some(link_error) => format!("{reason} (last connection error: {link_error})"),
            None => reason,
        })
    }
}
