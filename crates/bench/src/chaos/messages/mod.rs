//! The load of messages between rooms and of wake times, in a local run.
//!
//! It has rooms and a history of its own. The rooms form two groups, each of which sends only within
//! itself, and the operator restores the second as a whole. All processes append to one file.

mod load;
mod rooms;
mod verification;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub(super) use self::load::run_message_load;
pub(super) use self::rooms::{RESTORED_GROUP_NAME, format_room_prefix, read_exported_rooms};
pub(super) use self::verification::verify_rooms;
use super::history::Generation;
use super::host_processes::read_monotonic_clock;

/// The file in the directory of the run.
pub(super) const MESSAGE_HISTORY_NAME: &str = "messages.jsonl";
pub const GROUP_LENGTH: u32 = 8;
pub const ROOM_COUNT: u32 = 2 * GROUP_LENGTH;

/// Returns whether the operator restores `room`.
pub fn is_restored(room: u32) -> bool {
    room >= GROUP_LENGTH
}

/// What a caller was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    Durable,
    NotApplied,
    Unknown,
}

/// The tables of one room. Messages are in the order of their commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomState {
    pub room: u32,
    /// Each message with its receiver.
    pub sent: Vec<(i64, u32)>,
    /// Each message with the sender that the library named.
    pub received: Vec<(i64, u32)>,
    pub pending: Vec<i64>,
    pub wake_time_ms: Option<u64>,
}

/// Each `id` is random, and identifies a call. The payload of a message is its `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageEvent {
    /// Precedes its commit.
    Send {
        id: i64,
        sender: u32,
    },
    /// Precedes its commit. `order` sorts the changes of one room.
    SetWakeTime {
        id: i64,
        room: u32,
        order: (Generation, u64),
        time_ms: Option<u64>,
    },
    Resolve {
        id: i64,
        outcome: CallOutcome,
    },
    /// A receiver's handler has run. Its commit may still be lost.
    Handle {
        id: i64,
    },
    /// A result of `list_due` that came too early to omit a shard.
    Listing {
        start_ns: u64,
        now_ms: u64,
        rooms: Vec<u32>,
    },
    /// The due rooms at a time 11 s after each has sent a durable message that is not delivered.
    ListingOfSenders {
        rooms: Vec<u32>,
    },
    /// The rooms at a consistent point.
    Point {
        states: Vec<RoomState>,
    },
    /// The operator has restored its group.
    Restore,
    /// After the faults, once no message is pending. `due_rooms` is the last listing for a time after all.
    Final {
        states: Vec<RoomState>,
        due_rooms: Vec<u32>,
    },
    /// An error that no fault may cause.
    Unexpected(String),
}

/// Each event with its time on the monotonic clock, in nanoseconds.
pub type MessageHistory = Vec<(u64, MessageEvent)>;

pub(super) struct MessageRecorder(File);

fn read_clock_ns() -> u64 {
    read_monotonic_clock().as_nanos() as u64
}

impl MessageRecorder {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        file.map(Self).with_context(|| format!("cannot open history {path:?}"))
    }

    /// Each line is one write. It begins with a newline, in case a killed process has torn the last.
    pub fn record_event(&self, event: MessageEvent) {
        let line = serde_json::to_string(&(read_clock_ns(), event)).expect("an event has no map");
        (&self.0)
            .write_all(format!("\n{line}").as_bytes())
            .unwrap_or_else(super::history::exit_on_error);
    }
}

/// A torn line is of an event that its process did not outlive, and is omitted.
pub(super) fn read_message_history(path: &Path) -> Result<MessageHistory> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read history {path:?}"))?;
    Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
}
