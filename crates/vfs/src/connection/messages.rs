//! The tables of messages between databases, and the deliveries that carry their rows.
//!
//! Invariants:
//! 1. An outbox row keeps its timeline and the number of commits before its own. With its `sequence`,
//!    which orders the pending rows, they identify a message, also in a copy or a restored state of
//!    its sender. No SQL can lower the commit count, so a durable message's key is never reused.
//! 2. A delivery has the oldest pending rows for one destination, in order. So a receiver that has
//!    applied a `(commit_count, sequence)` has applied all lower ones of that timeline that were
//!    addressed to it.
//! 3. The inbox is keyed by the receiver's name too, because a copy of it gets other messages.
//! 4. A receiver that was ever replaced accepts only a delivery that names its present timeline, and
//!    otherwise replies with that. The sender commits it first. A restore fences all its databases before
//!    it replaces one, so a sender that it rolls back cannot, and its deliveries in flight have no effect.
//!
//! The caller releases a delivery, and an acknowledgement, only once its call is durable.

use std::collections::HashSet;
use std::time::SystemTime;

use pagegate_protocol::{ClusterId, DatabaseName, codec};
use rusqlite::types::ValueRef;
use rusqlite::{Error, OptionalExtension, Result, ffi};
use sha2::{Digest, Sha256};

use super::transaction::Transaction;
use super::wake_time::{OUTBOX_NAME, convert_to_wake_time};

const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// A delivery ends once it has reached one of these.
const DELIVERY_BYTES: usize = 1 << 20;
const DELIVERY_MESSAGE_COUNT: usize = 1000;

const DELIVERY_MAGIC: &[u8; 8] = b"PGDELIVR";
const DELIVERY_VERSION: u32 = 2;

const CREATE_OUTBOX_SQL: &str = "
    CREATE TABLE main.pagegate_outbox (sequence INTEGER PRIMARY KEY, destination TEXT NOT NULL, \
        timeline INTEGER NOT NULL, commit_count INTEGER NOT NULL, send_ms INTEGER NOT NULL, payload NOT NULL);
    CREATE INDEX main.pagegate_outbox_destination ON pagegate_outbox (destination)";
const CREATE_INBOX_SQL: &str = "CREATE TABLE main.pagegate_inbox (timeline INTEGER, receiver TEXT, \
    commit_count INTEGER NOT NULL, sequence INTEGER NOT NULL, PRIMARY KEY (timeline, receiver)) WITHOUT ROWID";
const RECEIVER_TABLE_NAME: &str = "pagegate_receiver";
const CREATE_RECEIVER_SQL: &str = "CREATE TABLE IF NOT EXISTS main.pagegate_receiver \
    (name TEXT PRIMARY KEY, timeline INTEGER NOT NULL) WITHOUT ROWID";

/// The contents of a message, of at most 1 MiB. It arrives in the form in which it was sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    /// From a `String` or a `&str`.
    Text(String),
    /// From a `Vec<u8>` or a `&[u8]`.
    Bytes(Vec<u8>),
}

impl Payload {
    /// Returns its bytes, which are UTF-8 for a text.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Bytes(bytes) => bytes,
        }
    }
}

impl From<String> for Payload {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl From<&str> for Payload {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes)
    }
}

impl From<&[u8]> for Payload {
    fn from(bytes: &[u8]) -> Self {
        Self::Bytes(bytes.into())
    }
}

/// What [`Transaction::send_to`] has sent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message {
    /// The database that has delivered it.
    pub sender: DatabaseName,
    /// Its contents.
    pub payload: Payload,
}

/// The pending messages for one destination.
#[doc(hidden)]
pub struct Delivery {
    pub destination: DatabaseName,
    pub bytes: Vec<u8>,
}

/// The timeline, the commit count and the sequence.
type MessageKey = (i64, i64, i64);
/// The key, whether the payload is text, and its bytes.
type EncodedRow = (MessageKey, bool, Vec<u8>);
/// The cluster, the sender, the destination, its timeline if the sender knows one, and the rows.
type EncodedDelivery = (ClusterId, DatabaseName, DatabaseName, Option<i64>, Vec<EncodedRow>);

/// Returns the reply with which a receiver confirms exactly the delivery of `bytes`.
#[doc(hidden)]
pub fn compute_acknowledgement(bytes: &[u8]) -> Vec<u8> {
    Sha256::digest(bytes).to_vec()
}

impl Delivery {
    /// Returns whether `reply` is a result of `accept_delivery` for it: its acknowledgement, which the
    /// receiver's timeline follows if that has applied nothing.
    pub fn is_answered_by(&self, reply: &[u8]) -> bool {
        let timeline = reply.strip_prefix(&compute_acknowledgement(&self.bytes)[..]);
        timeline.is_some_and(|timeline| [0, size_of::<i64>()].contains(&timeline.len()))
    }
}

fn build_misuse_error(reason: impl ToString) -> Error {
    Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_MISUSE), Some(reason.to_string()))
}

fn decode_delivery(bytes: &[u8]) -> Result<EncodedDelivery> {
    codec::decode_file(DELIVERY_MAGIC, DELIVERY_VERSION, bytes)
        .map_err(|error| build_misuse_error(format!("the delivery cannot be decoded: {error:?}")))
}

impl Transaction<'_> {
    fn get_cluster_id(&self) -> Result<ClusterId> {
        let id = self.state.file.borrow().get_generation().get_cluster_id();
        id.ok_or_else(|| {
            build_misuse_error("the cluster has no id; run `pagegate cluster upgrade`")
        })
    }

    fn get_own_name(&self) -> DatabaseName {
        self.state.file.borrow().get_generation().get_name().clone()
    }

    /// Sends `payload` to the database `name` if this transaction becomes durable. It arrives exactly
    /// once, in order with this database's other messages to `name`, through `Database::deliver_messages`.
    ///
    /// # Errors
    /// `SQLITE_MISUSE` for an invalid name, and for a payload above 1 MiB.
    pub fn send_to(&self, name: &str, payload: impl Into<Payload>) -> Result<()> {
        name.parse::<DatabaseName>().map_err(build_misuse_error)?;
        let payload = payload.into();
        let length = payload.as_bytes().len();
        if length > MAX_PAYLOAD_BYTES {
            let reason = format!("payload has {length} bytes; the limit is {MAX_PAYLOAD_BYTES}");
            return Err(build_misuse_error(reason));
        }
        let generation = self.state.file.borrow().get_generation().clone();
        let (timeline, row_id) = (generation.get_timeline().0 as i64, self.last_insert_rowid());
        let commit_count = generation.get_committed() as i64;
        let send_ms = convert_to_wake_time(SystemTime::now()).to_unix_ms() as i64;
        self.write_wake_tables(|| {
            if !self.raw.table_exists(Some("main"), OUTBOX_NAME)? {
                self.raw.execute_batch(CREATE_OUTBOX_SQL)?;
            }
            let sql = "INSERT INTO main.pagegate_outbox VALUES (NULL, ?, ?, ?, ?, ?)";
            let mut statement = self.raw.prepare_cached(sql)?;
            match &payload {
                Payload::Text(text) => {
                    statement.execute((name, timeline, commit_count, send_ms, text))
                }
                Payload::Bytes(bytes) => {
                    statement.execute((name, timeline, commit_count, send_ms, bytes))
                }
            }
        })?;
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.state.handle.get(), row_id) };
        generation.outbox_change.notify_one();
        Ok(())
    }

    /// Returns a delivery for each destination with pending messages that is not in `excluded_names`.
    #[doc(hidden)]
    pub fn read_deliveries(&self, excluded_names: &HashSet<String>) -> Result<Vec<Delivery>> {
        let (mut deliveries, mut name) = (Vec::new(), String::new());
        if !self.raw.table_exists(Some("main"), OUTBOX_NAME)? {
            return Ok(deliveries);
        }
        let sql = "SELECT min(destination) FROM main.pagegate_outbox WHERE destination > ?";
        while let Some(next) = self.raw.prepare_cached(sql)?.query_row([&name], |row| row.get(0))? {
            name = next;
            if !excluded_names.contains(&name) {
                deliveries.push(self.read_delivery(name.parse().map_err(build_misuse_error)?)?);
            }
        }
        Ok(deliveries)
    }

    fn read_delivery(&self, destination: DatabaseName) -> Result<Delivery> {
        let sql = "SELECT timeline, commit_count, sequence, payload FROM main.pagegate_outbox \
                   WHERE destination = ? ORDER BY sequence";
        let mut statement = self.raw.prepare_cached(sql)?;
        let mut query = statement.query([destination.as_str()])?;
        let (mut rows, mut byte_count) = (Vec::<EncodedRow>::new(), 0);
        while rows.len() < DELIVERY_MESSAGE_COUNT
            && byte_count < DELIVERY_BYTES
            && let Some(row) = query.next()?
        {
            let value = row.get_ref(3)?;
            let payload = value.as_bytes()?.to_vec();
            byte_count += payload.len();
            let key = (row.get(0)?, row.get(1)?, row.get(2)?);
            rows.push((key, matches!(value, ValueRef::Text(_)), payload));
        }
        let sql = "SELECT timeline FROM main.pagegate_receiver WHERE name = ?";
        let timeline: Option<i64> =
            match self.raw.table_exists(Some("main"), RECEIVER_TABLE_NAME)? {
                true => self
                    .raw
                    .prepare_cached(sql)?
                    .query_row([destination.as_str()], |row| row.get(0))
                    .optional()?,
                false => None,
            };
        let delivery = (self.get_cluster_id()?, self.get_own_name(), &destination, timeline, rows);
        let bytes = codec::encode_file(DELIVERY_MAGIC, DELIVERY_VERSION, &delivery);
        Ok(Delivery { destination, bytes })
    }

    /// Deletes the rows of an own delivery if `reply` acknowledges it, and otherwise stores the receiver's
    /// timeline. The caller has checked [`Delivery::is_answered_by`].
    #[doc(hidden)]
    pub fn apply_reply(&self, bytes: &[u8], reply: &[u8]) -> Result<()> {
        let (_, _, destination, _, rows) = decode_delivery(bytes)?;
        if let Some(Ok(timeline)) = reply.get(Sha256::output_size()..).map(TryInto::try_into) {
            self.raw.execute_batch(CREATE_RECEIVER_SQL)?;
            let sql = "REPLACE INTO main.pagegate_receiver VALUES (?, ?)";
            let parameters = (destination.as_str(), i64::from_le_bytes(timeline));
            return self.raw.prepare_cached(sql)?.execute(parameters).map(drop);
        }
        self.write_wake_tables(|| {
            let sql = "DELETE FROM main.pagegate_outbox \
                       WHERE timeline = ? AND commit_count = ? AND sequence = ?";
            let mut statement = self.raw.prepare_cached(sql)?;
            rows.iter().try_for_each(|&(key, ..)| statement.execute(key).map(drop))
        })
    }

    /// Returns the messages of a delivery that this database has not received, and marks them. Also
    /// returns the reply for the sender.
    #[doc(hidden)]
    pub fn accept_delivery(&self, bytes: &[u8]) -> Result<(Vec<Message>, Vec<u8>)> {
        let (cluster_id, sender, destination, named_timeline, rows) = decode_delivery(bytes)?;
        let (own_id, own_name) = (self.get_cluster_id()?, self.get_own_name());
        if (cluster_id, &destination) != (own_id, &own_name) {
            return Err(build_misuse_error(format!(
                "the delivery is for {:?} of cluster {cluster_id}, not for {:?} of cluster {own_id}",
                destination.as_str(),
                own_name.as_str()
            )));
        }
        let generation = self.state.file.borrow().get_generation().clone();
        let (own_timeline, mut reply) =
            (generation.get_timeline().0 as i64, compute_acknowledgement(bytes));
        if generation.has_replacement() && named_timeline != Some(own_timeline) {
            reply.extend(own_timeline.to_le_bytes());
            return Ok((Vec::new(), reply));
        }
        if !self.raw.table_exists(Some("main"), "pagegate_inbox")? {
            self.raw.execute_batch(CREATE_INBOX_SQL)?;
        }
        let sql = "INSERT INTO main.pagegate_inbox VALUES (?1, ?2, ?3, ?4) \
                   ON CONFLICT (timeline, receiver) DO UPDATE SET commit_count = ?3, sequence = ?4 \
                   WHERE (commit_count, sequence) < (?3, ?4) RETURNING 1";
        let (mut statement, mut messages) = (self.raw.prepare_cached(sql)?, Vec::new());
        for ((timeline, commit_count, sequence), is_text, payload) in rows {
            let key = (timeline, own_name.as_str(), commit_count, sequence);
            if statement.query_one(key, |_| Ok(())).optional()?.is_some() {
                let payload = match is_text {
                    true => Payload::Text(String::from_utf8(payload).map_err(build_misuse_error)?),
                    false => Payload::Bytes(payload),
                };
                messages.push(Message { sender: sender.clone(), payload });
            }
        }
        Ok((messages, reply))
    }
}
