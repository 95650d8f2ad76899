//! The pragmas, functions and collations that a database declares when it is opened.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use rusqlite::Connection;

type SetupFunction = dyn Fn(&Connection) -> rusqlite::Result<()> + Send + Sync;

/// Configures each connection of a database: pragmas, functions and collations.
///
/// Create it once and use it for every open. Databases share connections if their schemas are equal
/// and their setups are clones of one value.
#[derive(Clone)]
pub struct ConnectionSetup(pub(super) Arc<SetupFunction>);

impl ConnectionSetup {
    /// `configure` runs once for each connection, on any thread. It cannot write to the database.
    pub fn new(
        configure: impl Fn(&Connection) -> rusqlite::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(configure))
    }
}

impl PartialEq for ConnectionSetup {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for ConnectionSetup {}

impl Hash for ConnectionSetup {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Arc::as_ptr(&self.0).addr().hash(hasher);
    }
}

impl fmt::Debug for ConnectionSetup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ConnectionSetup").finish_non_exhaustive()
    }
}
