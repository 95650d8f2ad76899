//! The databases whose wake time has passed.

use std::ops::{Bound, RangeBounds};
use std::time::SystemTime;

use pagegate_host::Error;
use pagegate_protocol::DatabaseName;
use pagegate_vfs::convert_to_wake_time;

use crate::host::Host;

impl Host {
    /// Lists the databases whose [wake time](crate::Transaction::set_wake_time) is at most `now`, and
    /// whose [placement key](DatabaseName::to_placement_key) is in `key_range`, the earliest first. It
    /// fences nobody. Its cost is one request to each node of that range, and the names that are due.
    ///
    /// A name is listed until a commit changes its time, also while its database is open. If a shard
    /// has no quorum, the list has the other shards' names after two seconds.
    ///
    /// # Errors
    /// [`Error::Unavailable`] if the list would be empty although a shard has not answered.
    pub async fn list_due(
        &self,
        key_range: impl RangeBounds<u32>,
        now: SystemTime,
    ) -> Result<Vec<DatabaseName>, Error> {
        let first_key = match key_range.start_bound() {
            Bound::Included(key) => Some(*key),
            Bound::Excluded(key) => key.checked_add(1),
            Bound::Unbounded => Some(0),
        };
        let last_key = match key_range.end_bound() {
            Bound::Included(key) => Some(*key),
            Bound::Excluded(key) => key.checked_sub(1),
            Bound::Unbounded => Some(u32::MAX),
        };
        let Some((first_key, last_key)) = first_key.zip(last_key) else { return Ok(Vec::new()) };
        self.inner.list_due(first_key..=last_key, convert_to_wake_time(now)).await
    }
}
