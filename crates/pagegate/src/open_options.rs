//! How a database is opened.

use pagegate_vfs::ConnectionSetup;

use crate::migrations::Migrations;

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
        OpenSettings::from(self).connection_setup(setup)
    }

    /// Runs those of `migrations` that the database lacks, before the open returns.
    #[must_use]
    pub fn migrations(self, migrations: impl Into<Migrations>) -> OpenSettings {
        OpenSettings::from(self).migrations(migrations)
    }
}

/// [`OpenOptions`] with a [`ConnectionSetup`] or [`Migrations`].
#[derive(Clone, Debug, Default)]
pub struct OpenSettings {
    pub(crate) options: OpenOptions,
    pub(crate) setup: Option<ConnectionSetup>,
    pub(crate) migrations: Migrations,
}

impl OpenSettings {
    /// As [`OpenOptions::create`].
    #[must_use]
    pub fn create(self) -> Self {
        Self { options: self.options.create(), ..self }
    }

    /// As [`OpenOptions::epoch`].
    #[must_use]
    pub fn epoch(self, epoch: u64) -> Self {
        Self { options: self.options.epoch(epoch), ..self }
    }

    /// As [`OpenOptions::connection_setup`].
    #[must_use]
    pub fn connection_setup(self, setup: &ConnectionSetup) -> Self {
        Self { setup: Some(setup.clone()), ..self }
    }

    /// As [`OpenOptions::migrations`].
    #[must_use]
    pub fn migrations(self, migrations: impl Into<Migrations>) -> Self {
        Self { migrations: migrations.into(), ..self }
    }
}

impl From<OpenOptions> for OpenSettings {
    fn from(options: OpenOptions) -> Self {
        Self { options, ..Self::default() }
    }
}
