//! The time at which a database asks to be opened.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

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
