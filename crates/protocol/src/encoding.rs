//! The encodings of [`Record`] and [`LogState`], on the wire and on disk.
//!
//! Each encoded value states its format by a variant index. A variant never changes once it is
//! released, so stored values of every format decode, and a later format adds a variant. The types
//! in memory can change freely.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::log_state::{HistoryEntry, Lineage};
use crate::{
    DatabaseName, Generation, Head, LogState, Position, Record, RecordKind, StartFormat, Timeline,
    WakeTime,
};

#[derive(Serialize, Deserialize)]
enum EncodedKind {
    Batch,
    Chunk,
    StartFormat1 { name: DatabaseName, exists: bool },
    StartFormat2 { name: DatabaseName, exists: bool, issues_tickets: bool, loss_marker: u32 },
    Close,
    WakeBatch(Option<WakeTime>),
    StartReplacement { name: DatabaseName, exists: bool, loss_marker: u32, restore_number: u32 },
}

#[derive(Serialize, Deserialize)]
struct EncodedRecord<Patches> {
    generation: Generation,
    previous: Position,
    kind: EncodedKind,
    commit_sequence: u64,
    file_size: u64,
    patches: Patches,
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
}

impl From<RecordKind> for EncodedKind {
    fn from(kind: RecordKind) -> Self {
        match kind {
            RecordKind::Batch => Self::Batch,
            RecordKind::Chunk => Self::Chunk,
            RecordKind::Start { name, exists, format } => match format {
                StartFormat::Version1 => Self::StartFormat1 { name, exists },
                StartFormat::Version2 { issues_tickets, loss_marker } => {
                    Self::StartFormat2 { name, exists, issues_tickets, loss_marker }
                }
                StartFormat::Replacement { loss_marker, restore_number } => {
                    Self::StartReplacement { name, exists, loss_marker, restore_number }
                }
            },
            RecordKind::Close => Self::Close,
            RecordKind::WakeBatch(time) => Self::WakeBatch(time),
        }
    }
}

impl From<EncodedKind> for RecordKind {
    fn from(kind: EncodedKind) -> Self {
        match kind {
            EncodedKind::Batch => Self::Batch,
            EncodedKind::Chunk => Self::Chunk,
            EncodedKind::StartFormat1 { name, exists } => {
                Self::Start { name, exists, format: StartFormat::Version1 }
            }
            EncodedKind::StartFormat2 { name, exists, issues_tickets, loss_marker } => {
                let format = StartFormat::Version2 { issues_tickets, loss_marker };
                Self::Start { name, exists, format }
            }
            EncodedKind::StartReplacement { name, exists, loss_marker, restore_number } => {
                let format = StartFormat::Replacement { loss_marker, restore_number };
                Self::Start { name, exists, format }
            }
            EncodedKind::Close => Self::Close,
            EncodedKind::WakeBatch(time) => Self::WakeBatch(time),
        }
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { generation, previous, commit_sequence, file_size, hash, .. } = *self;
        let (kind, patches) = (self.kind.clone().into(), &self.patches);
        EncodedRecord { generation, previous, kind, commit_sequence, file_size, patches, hash }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedRecord { generation, previous, kind, commit_sequence, file_size, patches, hash } =
            EncodedRecord::<Bytes>::deserialize(deserializer)?;
        Ok(Self {
            generation,
            previous,
            kind: kind.into(),
            commit_sequence,
            file_size,
            patches,
            hash,
            is_verified: false,
        })
    }
}

/// A state after its head. Format 1 had an optional name here, whose tag is 0 or 1.
#[derive(Serialize, Deserialize)]
enum EncodedState {
    UnnamedFormat1(StateFormat1),
    NamedFormat1(DatabaseName, StateFormat1),
    Format2(StateFormat2),
    WithWakeTime(StateFormat2, WakeTime),
    /// With `is_replacing` and `restore_number`.
    WithReplacement(StateFormat2, Option<WakeTime>, (bool, u32)),
}

#[derive(Serialize, Deserialize)]
struct StateFormat1 {
    exists: bool,
    file_size: u64,
    commit_sequence: u64,
    /// Each generation with its last commit.
    history: Vec<(Generation, u64)>,
}

#[derive(Serialize, Deserialize)]
struct StateFormat2 {
    name: Option<DatabaseName>,
    exists: bool,
    file_size: u64,
    commit_sequence: u64,
    /// The first generation, the last one if it differs, and their last commit.
    history: Vec<(Generation, Option<Generation>, u64)>,
    #[serde(with = "postcard::fixint::le")]
    timeline: u64,
    loss_marker: u32,
    creator: Generation,
    last_expired: Generation,
    is_closed: bool,
}

impl From<&LogState> for EncodedState {
    fn from(state: &LogState) -> Self {
        let LogState { exists, file_size, commit_sequence, .. } = *state;
        let (name, history) = (state.name.clone(), state.history.iter());
        let Some(&Lineage {
            timeline,
            loss_marker,
            creator,
            last_expired,
            is_closed,
            wake_time,
            is_replacing,
            restore_number,
            has_replacement,
        }) = state.lineage.as_deref()
        else {
            let history = history.map(|entry| (entry.last, entry.commit_sequence)).collect();
            let fields = StateFormat1 { exists, file_size, commit_sequence, history };
            return match name {
                Some(name) => Self::NamedFormat1(name, fields),
                None => Self::UnnamedFormat1(fields),
            };
        };
        let encode_entry = |&HistoryEntry { first, last, commit_sequence }| {
            (first, (last != first).then_some(last), commit_sequence)
        };
        let fields = StateFormat2 {
            name,
            exists,
            file_size,
            commit_sequence,
            history: history.map(encode_entry).collect(),
            timeline: timeline.0,
            loss_marker,
            creator,
            last_expired,
            is_closed,
        };
        match wake_time {
            _ if has_replacement => {
                Self::WithReplacement(fields, wake_time, (is_replacing, restore_number))
            }
            Some(time) => Self::WithWakeTime(fields, time),
            None => Self::Format2(fields),
        }
    }
}

impl StateFormat1 {
    fn into_state(self, head: Head, name: Option<DatabaseName>) -> LogState {
        let Self { exists, file_size, commit_sequence, history } = self;
        let decode_entry =
            |(last, commit_sequence)| HistoryEntry { first: last, last, commit_sequence };
        let history = history.into_iter().map(decode_entry).collect();
        LogState { head, name, exists, file_size, commit_sequence, history, lineage: None }
    }
}

impl StateFormat2 {
    fn into_state(
        self,
        head: Head,
        wake_time: Option<WakeTime>,
        replacement: Option<(bool, u32)>,
    ) -> LogState {
        let Self { name, exists, file_size, commit_sequence, history, .. } = self;
        let Self { timeline, loss_marker, creator, last_expired, is_closed, .. } = self;
        let decode_entry = |(first, last, commit_sequence): (_, Option<_>, _)| HistoryEntry {
            first,
            last: last.unwrap_or(first),
            commit_sequence,
        };
        let history = history.into_iter().map(decode_entry).collect();
        let (is_replacing, restore_number) = replacement.unwrap_or_default();
        let timeline = Timeline(timeline);
        let lineage = Lineage {
            timeline,
            loss_marker,
            creator,
            last_expired,
            is_closed,
            wake_time,
            is_replacing,
            restore_number,
            has_replacement: replacement.is_some(),
        };
        let lineage = Some(Box::new(lineage));
        LogState { head, name, exists, file_size, commit_sequence, history, lineage }
    }
}

impl Serialize for LogState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.head, EncodedState::from(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for LogState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (head, state) = Deserialize::deserialize(deserializer)?;
        Ok(match state {
            EncodedState::UnnamedFormat1(fields) => fields.into_state(head, None),
            EncodedState::NamedFormat1(name, fields) => fields.into_state(head, Some(name)),
            EncodedState::Format2(fields) => fields.into_state(head, None, None),
            EncodedState::WithWakeTime(fields, time) => fields.into_state(head, Some(time), None),
            EncodedState::WithReplacement(fields, time, flags) => {
                fields.into_state(head, time, Some(flags))
            }
        })
    }
}
