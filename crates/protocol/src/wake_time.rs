//! The time at which a database asks to be opened, and the listing of those that are due.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, DatabaseName, Incarnations, NamespaceId, ShardId};

/// Milliseconds since the Unix epoch. `Option<WakeTime>` has the size of a `u64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WakeTime(NonZeroU64);

impl WakeTime {
    /// A `time_ms` of 0 becomes 1.
    pub fn from_unix_ms(time_ms: u64) -> Self {
        Self(NonZeroU64::new(time_ms).unwrap_or(NonZeroU64::MIN))
    }

    pub fn to_unix_ms(self) -> u64 {
        self.0.get()
    }
}

/// Asks for the databases of one namespace whose wake time is at most `now`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DueRequest {
    pub namespace: NamespaceId,
    pub now: WakeTime,
    pub cursors: Vec<DueCursor>,
}

/// Where a page of a shard's due databases begins, in the order of their times and identifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DueCursor {
    pub shard: ShardId,
    pub after: Option<(WakeTime, DatabaseId)>,
}

/// What one member has due at its heads. The pages of a reply have at most `MAX_LISTED_LOG_COUNT`
/// databases together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DuePage {
    pub cursor: DueCursor,
    pub databases: Vec<(WakeTime, DatabaseName)>,
    pub has_more: bool,
    pub incarnations: Incarnations,
}
