//! The pragmas, functions, collations and attachments that a database declares when it is opened.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::Connection;

struct Declaration<F: ?Sized = dyn Fn(&Connection) -> rusqlite::Result<()> + Send + Sync> {
    is_validated: AtomicBool,
    configure: F,
}

/// Configures each connection of a database: pragmas, functions, collations, modules and read-only
/// attachments.
///
/// Create it once and use it for every open. Databases share connections if their schemas are equal
/// and their setups are clones of one value.
#[derive(Clone)]
pub struct ConnectionSetup(Arc<Declaration>);

impl ConnectionSetup {
    /// `configure` runs once for each connection, on any thread, before that connection has a
    /// database. It can therefore neither read nor write one. If it fails, the open fences nobody.
    pub fn new(
        configure: impl Fn(&Connection) -> rusqlite::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(Declaration { is_validated: AtomicBool::new(false), configure }))
    }

    pub(super) fn configure_connection(&self, connection: &Connection) -> rusqlite::Result<()> {
        (self.0.configure)(connection)
    }

    /// Returns whether it has succeeded, and depends on no file that can disappear.
    #[doc(hidden)]
    pub fn is_validated(&self) -> bool {
        self.0.is_validated.load(Relaxed)
    }

    pub(super) fn set_validated(&self, is_validated: bool) {
        self.0.is_validated.store(is_validated, Relaxed);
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
