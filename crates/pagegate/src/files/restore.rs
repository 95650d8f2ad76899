//! What the commands on the archive need. Their files are downloaded and verified, so they are
//! stored byte for byte, without an import's checks.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use pagegate_host::{Upload, UploadMode};

use super::source::SourceFile;
use super::target::{CancellationGuard, TargetFile, WritePermit, check_target};
use crate::{ConnectionSetup, Database, DatabaseName, Error, Host};

/// A database whose owner is fenced, and whose other opens wait until this is used or dropped.
pub struct PendingReplacement(Upload);

impl PendingReplacement {
    /// Fences the owner of `name`, which need not exist.
    pub async fn open(host: &Host, name: DatabaseName) -> Result<Self, Error> {
        host.inner.open_upload(name, UploadMode::Replace).await.map(Self)
    }

    /// As [`Self::open`], for the restore that the cluster map records as `restore_number`. Other opens
    /// wait until the database is replaced or deleted, or until that restore ends.
    pub async fn open_in_restore(
        host: &Host,
        name: DatabaseName,
        restore_number: u32,
    ) -> Result<Self, Error> {
        host.inner.open_upload(name, UploadMode::Restore(restore_number)).await.map(Self)
    }

    /// Returns the number of commits of the database, or `None` if it does not exist.
    pub fn get_commit_sequence(&self) -> Option<u64> {
        self.0.get_commit_sequence()
    }

    /// Returns whether no other open has succeeded since this one.
    pub async fn is_owner(&self) -> bool {
        self.0.is_owner().await
    }

    /// Replaces the database with the file at `path`. If another open has prevented that, it returns
    /// a new replacement, before which that open may have committed.
    pub async fn try_write_file(self, path: PathBuf) -> Result<Option<Self>, Error> {
        let image = Arc::new(SourceFile::from_verified_file(path)?);
        Ok(self.0.try_write_image(image).await?.map(Self))
    }

    /// Leaves the database as it is, and lets other opens proceed.
    pub async fn cancel(self) {
        self.0.cancel().await;
    }
}

/// As [`Host::delete`], for the restore `restore_number`. 0 is none.
pub async fn delete_in_restore(
    host: &Host,
    name: DatabaseName,
    restore_number: u32,
) -> Result<(), Error> {
    host.inner.delete_in_restore(name, restore_number).await
}

/// As [`Host::import`], except that the caller limits how many run at once.
pub async fn import_verified_file(
    host: &Host,
    path: PathBuf,
    name: DatabaseName,
) -> Result<(), Error> {
    let image = Arc::new(SourceFile::from_verified_file(path)?);
    host.inner.open_upload(name, UploadMode::Create).await?.write_image(image).await
}

/// As [`Host::open_read_only`], for a copy of the file at `path`.
pub async fn open_verified_file(
    host: &Host,
    (path, name): (PathBuf, DatabaseName),
    setup: &ConnectionSetup,
) -> Result<Database, Error> {
    let generation = host.inner.open_image(name, SourceFile::from_verified_file(path)?).await?;
    host.start_database(generation, Some(setup.clone())).await
}

/// The target of an export whose pages the caller writes. Dropping it leaves the target unchanged.
pub struct ExportFile {
    target: TargetFile,
    _guard: CancellationGuard,
}

impl ExportFile {
    /// Creates an empty temporary file beside `path`.
    pub fn create(path: &Path) -> Result<Self, Error> {
        check_target(path)?;
        let permit = WritePermit::default();
        let _guard = CancellationGuard(permit.clone());
        Ok(Self { target: TargetFile::create(path.to_owned(), permit)?, _guard })
    }

    /// Returns the path of the temporary file.
    pub fn get_temporary_path(&self) -> &Path {
        self.target.get_temporary_path()
    }

    /// Replaces the target as [`Host::export`] does. `change_counter` identifies the contents.
    pub async fn commit(self, file_size: u64, change_counter: u32) -> Result<(), Error> {
        let Self { target, _guard } = self;
        let commit = tokio::task::spawn_blocking(move || target.commit(file_size, change_counter));
        commit.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}
