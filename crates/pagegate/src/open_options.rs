//! How a database is opened.

use pagegate_vfs::ConnectionSetup;

/// How to open a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OpenOptions {
    /// Whether to create an empty database if none has the name.
    pub create: bool,
    /// The scheduler's epoch for this assignment. An open with a lower epoch than the database's
    /// fails, and does not fence the owner. `None` keeps the database's epoch.
    pub epoch: Option<u64>,
}

impl OpenOptions {
    /// Returns the options that open an existing database.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates the database if it does not exist.
    #[must_use]
    pub fn create(self) -> Self {
        Self { create: true, ..self }
    }

    /// Sets the scheduler's epoch.
    #[must_use]
    pub fn epoch(self, epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..self }
    }

    /// Applies `setup` to every connection of the database.
    #[must_use]
    pub fn connection_setup(self, setup: &ConnectionSetup) -> OpenSettings {
        OpenSettings { options: self, setup: Some(setup.clone()) }
    }
}

/// [`OpenOptions`] with a [`ConnectionSetup`].
#[derive(Clone, Debug, Default)]
pub struct OpenSettings {
    pub(crate) options: OpenOptions,
    pub(crate) setup: Option<ConnectionSetup>,
}

impl From<OpenOptions> for OpenSettings {
    fn from(options: OpenOptions) -> Self {
        Self { options, setup: None }
    }
}
