//! The calls on the rooms of the message load, each of which is recorded.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagegate::{Call, CallError, Database, Error, Host, OpenOptions, Room};
use rusqlite::Connection;

use super::{
    CallOutcome, GROUP_LENGTH, MessageEvent, MessageRecorder, ROOM_COUNT, RoomState, is_restored,
    read_clock_ns,
};

const MIGRATIONS: [&str; 1] =
    ["CREATE TABLE sent (id, receiver); CREATE TABLE received (id, sender)"];
/// From this time on, `list_due` may omit a shard.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// The last component of the name under which the rooms are that the operator restores.
pub const RESTORED_GROUP_NAME: &str = "restored";

/// Returns the name under which all rooms are.
pub fn format_room_prefix(name_prefix: &str) -> String {
    format!("{name_prefix}messages")
}

fn get_group_name(room: u32) -> &'static str {
    if is_restored(room) { RESTORED_GROUP_NAME } else { "kept" }
}

pub(super) fn parse_room(name: &str) -> u32 {
    name.rsplit('/')
        .next()
        .and_then(|it| it.parse().ok())
        .expect("a room's name ends with its index")
}

/// Returns the room that follows `room` in its group, at `distance`.
pub(super) fn select_receiver(room: u32, distance: u32) -> u32 {
    room / GROUP_LENGTH * GROUP_LENGTH + (room + distance) % GROUP_LENGTH
}

pub(super) fn convert_time(time_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(time_ms)
}

pub(super) struct Rooms {
    pub host: Host,
    pub recorder: MessageRecorder,
    name_prefix: String,
    wake_change_count: AtomicU64,
}

impl Rooms {
    pub fn new(host: Host, recorder: MessageRecorder, name_prefix: &str) -> Arc<Self> {
        let name_prefix = name_prefix.to_owned();
        Arc::new(Self { host, recorder, name_prefix, wake_change_count: AtomicU64::new(0) })
    }

    fn format_name(&self, room: u32) -> String {
        format!("{}/{}/{room}", format_room_prefix(&self.name_prefix), get_group_name(room))
    }

    /// Records `error` if no fault can cause it.
    fn check_error(&self, error: Error) -> Error {
        if !matches!(
            error,
            Error::Stopped(_) | Error::Unknown { .. } | Error::Unavailable(_) | Error::Refused
        ) {
            self.recorder.record_event(MessageEvent::Unexpected(error.to_string()));
        }
        error
    }

    pub async fn acquire_room(&self, room: u32) -> Result<Room, Error> {
        let options = OpenOptions::new().create().migrations(&MIGRATIONS);
        self.host.acquire(&self.format_name(room), options).await.map_err(|it| self.check_error(it))
    }

    /// Waits for the ticket of `call`, and records its outcome.
    pub async fn resolve_call(self: Arc<Self>, (id, call): (i64, Call<()>)) -> CallOutcome {
        let outcome = match call.durable().await {
            Ok(()) => CallOutcome::Durable,
            Err(CallError::RolledBack(rusqlite::Error::InvalidQuery)) => CallOutcome::NotApplied,
            Err(CallError::Unknown { .. }) => CallOutcome::Unknown,
            Err(error) => {
                self.check_error(error.into());
                CallOutcome::NotApplied
            }
        };
        self.recorder.record_event(MessageEvent::Resolve { id, outcome });
        outcome
    }

    pub fn send_message(
        self: &Arc<Self>,
        database: &Database,
        receiver: u32,
        rolls_back: bool,
    ) -> (i64, Call<()>) {
        let (rooms, id, sender) =
            (self.clone(), rand::random(), parse_room(database.name().as_str()));
        let call = database.transaction(move |tx| {
            rooms.recorder.record_event(MessageEvent::Send { id, sender });
            tx.execute("INSERT INTO sent VALUES (?, ?)", (id, receiver))?;
            tx.send_to(&rooms.format_name(receiver), id.to_string())?;
            if rolls_back { Err(rusqlite::Error::InvalidQuery) } else { Ok(()) }
        });
        (id, call)
    }

    pub fn set_wake_time(
        self: &Arc<Self>,
        database: &Database,
        time_ms: Option<u64>,
    ) -> (i64, Call<()>) {
        let (rooms, id, room) =
            (self.clone(), rand::random(), parse_room(database.name().as_str()));
        let generation = database.generation().into();
        let call = database.transaction(move |tx| {
            let order = (generation, rooms.wake_change_count.fetch_add(1, Relaxed));
            rooms.recorder.record_event(MessageEvent::SetWakeTime { id, room, order, time_ms });
            tx.set_wake_time(time_ms.map(convert_time))
        });
        (id, call)
    }

    /// Opens `receiver` on this host, and returns its reply to `delivery`.
    pub async fn receive_delivery(
        self: Arc<Self>,
        receiver: u32,
        delivery: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let (room, rooms) = (self.acquire_room(receiver).await?, self.clone());
        let call = room.receive_messages(delivery, move |tx, message| {
            let id =
                String::from_utf8_lossy(message.payload.as_bytes()).parse().unwrap_or_default();
            rooms.recorder.record_event(MessageEvent::Handle { id });
            let row = (id, parse_room(message.sender.as_str()));
            tx.execute("INSERT INTO received VALUES (?, ?)", row).map(drop)
        });
        call.durable().await.map_err(|error| self.check_error(error.into()))
    }

    /// Returns when it asked, and the rooms that are due at `now`, unless a shard may be missing.
    pub async fn list_due_rooms(&self, now: SystemTime) -> Option<(u64, Vec<u32>)> {
        let start_ns = read_clock_ns();
        let names = self.host.list_due(.., now).await.map_err(|it| self.check_error(it)).ok()?;
        let rooms = names.iter().map(|name| parse_room(name.as_str())).collect();
        (Duration::from_nanos(read_clock_ns() - start_ns) < LISTING_TIMEOUT)
            .then_some((start_ns, rooms))
    }
}

/// `query` runs an SQL statement that returns two integers. A table that does not exist has no row.
pub(super) fn read_state(
    room: u32,
    query: impl Fn(&str) -> rusqlite::Result<Vec<(i64, u32)>>,
) -> rusqlite::Result<RoomState> {
    let read_table = |table: &str, columns: &str| match query(&format!(
        "SELECT 0, 0 FROM sqlite_schema WHERE name = '{table}'"
    ))?
    .len()
    {
        0 => Ok(Vec::new()),
        _ => query(&format!("SELECT {columns} FROM {table} NOT INDEXED")),
    };
    let pending = read_table("pagegate_outbox", "CAST(payload AS INTEGER), 0")?;
    Ok(RoomState {
        room,
        sent: read_table("sent", "*")?,
        received: read_table("received", "*")?,
        pending: pending.into_iter().map(|(id, _)| id).collect(),
        wake_time_ms: read_table("pagegate_wake_time", "*")?.first().map(|row| row.1.into()),
    })
}

/// Reads the rooms from `directory`, which has the export of both groups.
pub fn read_exported_rooms(directory: &Path) -> rusqlite::Result<Vec<RoomState>> {
    let read_room = |room| {
        let path = directory.join(format!("{}%2F{room}.db", get_group_name(room)));
        if !path.exists() {
            return Ok(RoomState { room, ..RoomState::default() });
        }
        let connection = Connection::open(path)?;
        read_state(room, |sql| {
            connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
        })
    };
    (0..ROOM_COUNT).map(read_room).collect()
}
