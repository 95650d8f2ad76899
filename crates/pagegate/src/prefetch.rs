//! The guard of a prefetch.

use std::fmt;
use std::sync::Arc;

use pagegate_protocol::DatabaseName;

/// Keeps this host's copy of a database current; see [`Host::prefetch`](crate::Host::prefetch).
/// Dropping it before the open frees the copy. After the open it has no effect.
#[must_use = "dropping it before the open frees the prefetched pages"]
pub struct Prefetch {
    pub(crate) inner: Arc<pagegate_host::Prefetch>,
}

impl Prefetch {
    /// Returns the database's name.
    pub fn name(&self) -> &DatabaseName {
        self.inner.get_name()
    }
}

impl fmt::Debug for Prefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Prefetch({:?})", self.name().as_str())
    }
}
