//! The commands that read databases of the past from the archive.

mod export;
mod jobs;
mod recover;
mod restore;
mod restore_record;
mod targets;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use humantime::format_rfc3339_seconds;
use pagegate_archive::{
    Archive, ArchiveError, ArchivedDatabase, Point, PointSelector, Requirement,
};
use pagegate_protocol::access::Label;
use pagegate_protocol::{DatabaseId, DatabaseName, NamespaceId, Role};
use pagegate_transport::ClusterConfig;
use tempfile::TempDir;

pub use self::export::{export_directory, export_file, run_shell};
pub use self::recover::{RecoverArguments, recover_cluster};
pub use self::restore::{RestoreArguments, restore_databases};
use super::output::print_diagnostic;
use super::progress::Progress;
use super::{NAMESPACE, load_host_config};
use crate::admin::AdminClient;

/// The shards whose indexes are read at once.
const CONCURRENT_LISTING_COUNT: usize = 16;

/// The archive of the configured cluster, for one namespace.
struct History {
    admin: AdminClient,
    archive: Archive,
    namespace: NamespaceId,
}

impl History {
    async fn open(config_path: &Path) -> Result<Self> {
        let admin = AdminClient::from_file(config_path)?;
        let archive = admin.open_archive().await?;
        Ok(Self { namespace: find_namespace(Some(config_path), &archive).await?, admin, archive })
    }

    fn get_id(&self, name: &DatabaseName) -> DatabaseId {
        name.to_id().to_namespace(self.namespace)
    }

    /// Finds a point for `ids`, or for whole shards if there are none. Unless the user names it, a
    /// point for several databases is consistent.
    async fn find_point(&self, selector: &PointSelector, ids: &[DatabaseId]) -> Result<Point> {
        let is_named = matches!(selector, PointSelector::Id(_));
        let requirement = if is_named || ids.len() == 1 {
            Requirement::Databases(ids)
        } else {
            Requirement::Consistent
        };
        let point = self.archive.find_point(selector, requirement).await?;
        let summary = point.get_summary();
        if !is_named {
            print_diagnostic(format_args!("selected point {}", describe_point(&point)));
        } else if !summary.is_consistent && ids.len() != 1 {
            let id = summary.id;
            print_diagnostic(format_args!(
                "warning: point {id} is not consistent, so its databases are of different instants"
            ));
        }
        Ok(point)
    }

    /// Returns the databases at `point` whose names start with one of `prefixes`.
    async fn list_databases(
        &self,
        point: &Point,
        prefixes: &[String],
    ) -> Result<BTreeMap<DatabaseName, ArchivedDatabase>> {
        let listings =
            stream::iter(point.get_map().iter_shards()).map(|shard| point.list_databases(shard));
        let (mut listings, mut databases) =
            (listings.buffer_unordered(CONCURRENT_LISTING_COUNT), BTreeMap::new());
        while let Some(listing) = listings.try_next().await? {
            let is_selected = |database: &ArchivedDatabase| {
                database.id.get_namespace() == self.namespace
                    && prefixes.iter().any(|prefix| database.name.as_str().starts_with(prefix))
            };
            databases
                .extend(listing.into_iter().filter(is_selected).map(|it| (it.name.clone(), it)));
        }
        Ok(databases)
    }
}

/// Returns the number, in the newest point, of `--namespace` or else of the host credential's namespace.
/// A number is never reused.
pub async fn find_namespace(config_path: Option<&Path>, archive: &Archive) -> Result<NamespaceId> {
    let name = match (NAMESPACE.get(), config_path) {
        (None, Some(path)) => {
            let credential = ClusterConfig::from_file(path)?.load_credential(Role::Host)?;
            credential.identity.as_host().map(|host| host.namespace.clone())
        }
        (name, _) => name.cloned(),
    };
    let Some(name) = &name.filter(|name| *name != Label::default_namespace()) else {
        return Ok(NamespaceId::DEFAULT);
    };
    let point = archive.find_point(&PointSelector::Latest, Requirement::Databases(&[])).await?;
    let namespace = point.get_map().access.find_namespace(name).ok();
    namespace.with_context(|| format!("no point has the namespace {:?}", name.as_str()))
}

fn describe_point(point: &Point) -> String {
    let summary = point.get_summary();
    format!("{} of {}", summary.id, format_rfc3339_seconds(summary.time))
}

/// Counts the bytes of the databases that a command has downloaded.
#[derive(Clone, Default)]
struct Downloads(Arc<AtomicU64>);

impl Downloads {
    fn start_progress(&self, past_participle: &'static str, database_count: usize) -> Progress {
        let bytes = self.0.clone();
        Progress::start(past_participle, database_count, move || bytes.load(Relaxed))
    }

    async fn write_file(&self, database: &ArchivedDatabase, path: &Path) -> Result<()> {
        let (copy, path) = (database.clone(), path.to_owned());
        self.run_download(database, async move { copy.write_file(&path).await }).await
    }

    async fn verify_file(&self, database: &ArchivedDatabase) -> Result<()> {
        let discard = |_| std::future::ready(Ok(()));
        self.run_download(database, database.read_file().try_for_each(discard)).await
    }

    /// Each database has a task, because verifying its pages takes CPU time.
    async fn run_download(
        &self,
        database: &ArchivedDatabase,
        download: impl Future<Output = Result<(), ArchiveError>> + Send + 'static,
    ) -> Result<()> {
        let mut task = tokio::task::JoinSet::new();
        task.spawn(download);
        let result = task.join_next().await.expect("one task was spawned")?;
        result.with_context(|| {
            format!("cannot read {:?} from the archive", database.name.as_str())
        })?;
        self.0.fetch_add(database.file_size, Relaxed);
        Ok(())
    }
}

/// A private directory in `cache_directory` for downloaded files.
struct ScratchDirectory(TempDir);

impl ScratchDirectory {
    fn create(config_path: &Path) -> Result<Self> {
        use std::os::unix::fs::PermissionsExt;
        let parent =
            load_host_config(config_path)?.cache_directory.unwrap_or_else(std::env::temp_dir);
        let mut builder = tempfile::Builder::new();
        builder.prefix("pagegate-restore-").permissions(std::fs::Permissions::from_mode(0o700));
        let directory = std::fs::create_dir_all(&parent).and_then(|()| builder.tempdir_in(&parent));
        directory.map(Self).with_context(|| format!("cannot create a directory in {parent:?}"))
    }

    fn get_path(&self, id: DatabaseId) -> PathBuf {
        self.0.path().join(id.to_string())
    }
}
