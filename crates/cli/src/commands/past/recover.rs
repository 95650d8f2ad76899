//! `cluster recover`: fills an empty cluster with one point of another cluster's archive.
//!
//! The cluster's map names that point until every database is stored, and the nodes refuse hosts
//! meanwhile. Each import is atomic, so a repeated run only skips the databases that exist.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagegate::binding::import_verified_file;
use pagegate::{Error, Host};
use pagegate_archive::{
    Archive, ArchiveUrl, ArchivedDatabase, Point, PointId, PointSelector, Requirement,
};
use pagegate_controller::message::OperatorRequest;
use pagegate_protocol::NamespaceId;
use pagegate_protocol::access::{CredentialEntry, HostIdentity, Label, Recovery, RecoveryStart};

use super::jobs::Jobs;
use super::{CONCURRENT_LISTING_COUNT, Downloads, ScratchDirectory, describe_point};
use crate::admin::AdminClient;
use crate::cluster_status::NodeReport;
use crate::commands::connect_host_with;
use crate::commands::file_transfer::JobArguments;
use crate::commands::output::{print_diagnostic, print_line};
use crate::commands::progress::Progress;
use crate::membership::call_leader;
use crate::process::listen_for_shutdown;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the reachable nodes may take to adopt a map.
const MAP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// The archive of the lost cluster: s3://BUCKET/PREFIX or a directory
    #[arg(long = "from", value_name = "URL")]
    url: ArchiveUrl,
    /// A point of `history --from URL`, an RFC 3339 time, or an age like 20m [default: the newest
    /// consistent point, or that of an interrupted recovery]
    #[arg(long = "at", value_name = "POINT")]
    selector: Option<PointSelector>,
    /// Copy only part K of N, so that N machines share the work. Give each the same --at. The last to
    /// finish ends the recovery
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    part: Part,
    #[command(flatten)]
    jobs: JobArguments,
}

/// A range of the placement keys.
#[derive(Clone, Copy)]
struct Part {
    index: u32,
    count: u32,
}

impl Part {
    fn contains(self, database: &ArchivedDatabase) -> bool {
        (u64::from(database.name.to_placement_key()) * u64::from(self.count)) >> 32
            == u64::from(self.index)
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (number, count) = text.split_once('/')?;
            let (index, count) = (number.parse::<u32>().ok()?.checked_sub(1)?, count.parse().ok()?);
            (index < count).then_some(Self { index, count })
        };
        parse().ok_or_else(|| format!("part {text:?} is not K/N with 1 <= K <= N"))
    }
}

pub async fn recover_cluster(config_path: &Path, arguments: RecoverArguments) -> Result<()> {
    let (url, selector, part) = (&arguments.url, arguments.selector, arguments.part);
    let admin = AdminClient::from_file(config_path)?;
    let map = admin.fetch_map().await?;
    let (unfinished, own_id) = (map.access.recovery.clone(), map.cluster_id);
    let archive = Archive::discover_other(url, own_id).await?;
    ensure!(
        Some(archive.get_cluster_id()) != own_id,
        "{url} is this cluster's own archive; use `pagegate restore`, or recover into a new cluster"
    );
    let selector = match (selector, &unfinished) {
        (Some(selector), _) => selector,
        (None, Some(recovery)) => recovery.point.parse().map_err(anyhow::Error::msg)?,
        (None, None) => PointSelector::Latest,
    };
    let point = archive.find_point(&selector, Requirement::Consistent).await?;
    let id = point.get_summary().id;
    if !matches!(selector, PointSelector::Id(_)) {
        check_damage(&archive, id).await?;
    }
    ensure!(
        point.get_map().access.recovery.is_none(),
        "point {id} is of a cluster that was still being recovered; use the archive of its source"
    );
    print_diagnostic(format_args!(
        "recovering point {} of cluster {}",
        describe_point(&point),
        archive.get_cluster_id()
    ));
    let databases = list_databases(&point).await?;
    if unfinished.is_none() {
        for (_, namespace) in map.access.iter_namespaces() {
            if let Some(database) =
                connect_admin_host(config_path, namespace).await?.list("").await?.first()
            {
                // Another part may have begun meanwhile.
                let is_recovering = admin.fetch_map().await?.access.recovery.is_some();
                ensure!(
                    is_recovering,
                    "the cluster is not empty: it has database {:?}",
                    database.name.as_str()
                );
            }
        }
    }
    let namespaces: BTreeMap<_, _> = point.get_map().access.iter_namespaces().collect();
    let recovery = Recovery { cluster_id: archive.get_cluster_id(), point: id.to_string() };
    let start = RecoveryStart {
        namespaces: namespaces.values().cloned().collect(),
        known_version: map.access.version,
    };
    publish_change(&admin, OperatorRequest::UpdateRecovery(recovery.clone(), Some(start))).await?;
    repeat_initial_revocation(&admin, &archive).await?;

    let (database_count, downloads) =
        (databases.values().map(Vec::len).sum::<usize>(), Downloads::default());
    let own_count = databases.values().flatten().filter(|it| part.contains(it)).count();
    let progress = downloads.start_progress("recovered", own_count);
    let copy = RecoveryCopy {
        downloads,
        progress,
        directory: ScratchDirectory::create(config_path)?,
        jobs: Jobs::new(&arguments.jobs),
        part,
    };
    let copy_all = async {
        let get_databases = |id| databases.get(id).map_or(&[][..], Vec::as_slice);
        for (id, namespace) in &namespaces {
            let host = connect_admin_host(config_path, namespace.clone()).await?;
            copy.copy_databases(&host, get_databases(id)).await?;
        }
        // Of two parts that finish at once, at least one lists after both have stored everything.
        let mut missing_count = 0;
        for (id, namespace) in namespaces.iter().filter(|_| part.count > 1) {
            let host = connect_admin_host(config_path, namespace.clone()).await?;
            let stored: BTreeSet<_> = host.list("").await?.into_iter().map(|it| it.name).collect();
            missing_count +=
                get_databases(id).iter().filter(|it| !stored.contains(&it.name)).count();
        }
        Ok(missing_count)
    };
    let signal = listen_for_shutdown()?;
    let result = tokio::select! {
        result = copy_all => result,
        () = signal => Err(anyhow::anyhow!("it was interrupted by a signal")),
    };
    // The error may be about a database that a host has written since.
    if result.is_err() && admin.fetch_map().await.is_ok_and(|it| it.access.recovery.is_none()) {
        bail!("another command has completed the recovery");
    }
    let missing_count = result.context(
        "the recovery is incomplete, and the cluster refuses hosts; run this command again",
    )?;
    drop(copy);
    if missing_count > 0 {
        return print_line(format_args!(
            "recovered {own_count} databases; the cluster refuses hosts until other parts have copied \
             {missing_count} more"
        ));
    }
    publish_change(&admin, OperatorRequest::UpdateRecovery(recovery, None)).await?;
    print_line(format_args!(
        "recovered {database_count} databases from point {}",
        describe_point(&point)
    ))
}

/// Fails if the point `id` is known to be damaged. A recovery that has begun cannot select another.
async fn check_damage(archive: &Archive, id: PointId) -> Result<()> {
    let mut points = archive.list_points().await?;
    points.retain(|point| point.summary.is_consistent && point.summary.id <= id);
    let damaged = archive.find_damaged_points(&points).await?;
    let intact = points.iter().zip(damaged).rfind(|(_, is_damaged)| !is_damaged);
    match intact.map(|(point, _)| point.summary.id) {
        Some(intact_id) if intact_id == id => Ok(()),
        Some(intact_id) => bail!(
            "point {id} is damaged; --at {intact_id} selects the last one before it that is not"
        ),
        None => bail!("point {id} and every earlier consistent one are damaged"),
    }
}

/// Revokes the credential `host` if the lost cluster had, also after the recovered point. Every cluster
/// admits that identity, so its leaked key would work in a new one with the same authority.
async fn repeat_initial_revocation(admin: &AdminClient, archive: &Archive) -> Result<()> {
    let newest = archive.read_parent(&archive.list_manifests().await?).await?;
    let entries = newest.context("the archive has no intact point")?.map.access.list_credentials();
    let initial = entries.into_iter().find(|entry| entry.identity == HostIdentity::initial());
    if let Some(CredentialEntry { identity, revocation_time_ms: Some(time_ms) }) = initial {
        let id = identity.id;
        publish_change(admin, OperatorRequest::RevokeCredential { id: id.clone(), time_ms })
            .await?;
        print_diagnostic(format_args!(
            "credential {:?} is revoked, as in the lost cluster; hosts and operators need one of \
             `pagegate credential create`",
            id.as_str()
        ));
    }
    Ok(())
}

/// Returns the databases of each namespace, in the order that takes the fewest requests to read.
async fn list_databases(point: &Point) -> Result<BTreeMap<NamespaceId, Vec<ArchivedDatabase>>> {
    let listings =
        stream::iter(point.get_map().iter_shards()).map(|shard| point.list_databases(shard));
    let (mut listings, mut databases) =
        (listings.buffered(CONCURRENT_LISTING_COUNT), BTreeMap::<_, Vec<_>>::new());
    while let Some(listing) = listings.try_next().await? {
        listing
            .into_iter()
            .for_each(|it| databases.entry(it.id.get_namespace()).or_default().push(it));
    }
    Ok(databases)
}

/// A host with a namespace presents the admin credential, which a recovering cluster accepts.
async fn connect_admin_host(config_path: &Path, namespace: Label) -> Result<Host> {
    connect_host_with(config_path, |config| config.select_namespace(Some(namespace))).await
}

/// Returns once every reachable node has the map with the change of `request`.
async fn publish_change(admin: &AdminClient, request: OperatorRequest) -> Result<()> {
    let version: u64 = call_leader(admin, request).await?;
    let is_behind = |node: &NodeReport| {
        node.status.as_ref().is_some_and(|it| it.standby.is_none() && it.map_version < version)
    };
    let wait = async {
        while admin.get_cluster_status().await.nodes.iter().any(is_behind) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(MAP_TIMEOUT, wait).await;
    result.with_context(|| format!("a node has not adopted map {version} within {MAP_TIMEOUT:?}"))
}

struct RecoveryCopy {
    downloads: Downloads,
    progress: Progress,
    directory: ScratchDirectory,
    jobs: Jobs,
    part: Part,
}

impl RecoveryCopy {
    async fn copy_databases(&self, host: &Host, databases: &[ArchivedDatabase]) -> Result<()> {
        let mut missing: BTreeMap<_, _> =
            databases.iter().map(|it| (&it.name, it.file_size)).collect();
        for stored in host.list("").await? {
            ensure!(
                missing.remove(&stored.name) == Some(stored.file_size),
                "database {:?} is not that of the point; delete it with the option --namespace",
                stored.name.as_str()
            );
        }
        let own_databases = databases.iter().filter(|it| self.part.contains(it));
        let (pending, stored): (Vec<_>, Vec<_>) =
            own_databases.partition(|it| missing.contains_key(&it.name));
        stored.iter().for_each(|_| self.progress.count_database());
        stream::iter(pending)
            .map(|it| self.copy_database(host, it))
            .buffer_unordered(self.jobs.max_count)
            .try_collect()
            .await
    }

    async fn copy_database(&self, host: &Host, database: &ArchivedDatabase) -> Result<()> {
        let (path, name) = (self.directory.get_path(database.id), &database.name);
        let _permit = self.jobs.admit_transfer(database.file_size).await;
        self.downloads.write_file(database, &path).await?;
        match import_verified_file(host, path.clone(), name.clone()).await {
            // The import of an interrupted run has taken effect after the listing.
            Ok(()) | Err(Error::AlreadyExists(_)) => self.progress.count_database(),
            Err(error) => {
                return Err(error).with_context(|| format!("cannot store {:?}", name.as_str()));
            }
        }
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))
    }
}
