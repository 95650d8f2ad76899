//! Selects the databases of a restore.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagegate::{Error, Host};
use pagegate_archive::{ArchiveError, ArchivedDatabase, Point, PointSelector, Requirement};
use pagegate_protocol::{DatabaseId, DatabaseName};

use super::{CONCURRENT_LISTING_COUNT, History, describe_point};

/// A database, and its state at the point.
#[derive(Clone)]
pub(super) struct Target {
    pub name: DatabaseName,
    pub id: DatabaseId,
    /// `None` if it did not exist then.
    pub archived: Option<ArchivedDatabase>,
}

pub(super) async fn find_names(
    history: &History,
    host: &Host,
    names: &[String],
    selector: &PointSelector,
) -> Result<(Point, Vec<Target>)> {
    let mut names =
        names.iter().map(|name| name.parse()).collect::<Result<Vec<DatabaseName>, _>>()?;
    names.sort_by_key(DatabaseName::to_id);
    let ids: Vec<_> = names.iter().map(|name| history.get_id(name)).collect();
    let point = history.find_point(selector, &ids).await?;
    let find_target = async |(name, id): (DatabaseName, DatabaseId)| {
        let archived = point.find_database(id).await?;
        let is_absent = archived.is_none()
            && match host.get_database_status(name.as_str()).await {
                Err(Error::NotFound(_)) => true,
                result => result.map(|_| false)?,
            };
        anyhow::Ok((Target { name, id, archived }, is_absent))
    };
    let lookups = stream::iter(names.into_iter().zip(ids)).map(find_target);
    let targets: Vec<_> = lookups.buffered(CONCURRENT_LISTING_COUNT).try_collect().await?;
    let absent_names = targets.iter().filter(|(_, is_absent)| *is_absent);
    let absent_names = absent_names.map(|(target, _)| target.name.as_str()).collect();
    if let Some(name) = find_unknown_argument(history, absent_names, false).await? {
        bail!("database {name:?} does not exist, and did not at point {}", describe_point(&point));
    }
    let targets = targets.into_iter().map(|(target, _)| target).collect();
    Ok((point, targets))
}

/// Finds the databases that are under `prefixes` now, or were at the point.
pub(super) async fn find_prefixes(
    history: &History,
    host: &Host,
    prefixes: &[String],
    selector: &PointSelector,
) -> Result<(Point, Vec<Target>)> {
    let point = history.find_point(selector, &[]).await?;
    let archived = history.list_databases(&point, prefixes).await?.into_iter();
    let mut targets: Vec<_> =
        archived.map(|(name, it)| Target { name, id: it.id, archived: Some(it) }).collect();
    targets.extend(find_created(history, host, prefixes, &targets).await?);
    let is_absent = |prefix: &&str| !targets.iter().any(|it| it.name.as_str().starts_with(prefix));
    let absent_prefixes = prefixes.iter().map(String::as_str).filter(is_absent).collect();
    if let Some(prefix) = find_unknown_argument(history, absent_prefixes, true).await? {
        let point = describe_point(&point);
        bail!("no database name starts with {prefix:?}, and none did at point {point}");
    }
    Ok((point, targets))
}

/// Finds the databases under `prefixes` that are not among `targets`, which has all of the point.
pub(super) async fn find_created(
    history: &History,
    host: &Host,
    prefixes: &[String],
    targets: &[Target],
) -> Result<Vec<Target>> {
    let mut created = BTreeMap::new();
    for prefix in prefixes {
        for database in host.list(prefix).await? {
            let (id, name) = (history.get_id(&database.name), database.name);
            created.insert(id, Target { name, id, archived: None });
        }
    }
    targets.iter().for_each(|target| drop(created.remove(&target.id)));
    Ok(created.into_values().collect())
}

/// Finds the databases under `prefixes` at `point` that are not among `targets`. A restore to `point`
/// that was taken over may still be creating them.
pub(super) async fn find_superseded(
    history: &History,
    point: &str,
    prefixes: &[String],
    targets: &[Target],
) -> Result<Vec<Target>> {
    if prefixes.is_empty() {
        return Ok(Vec::new());
    }
    let selector = point.parse().map_err(anyhow::Error::msg)?;
    let point = match history.archive.find_point(&selector, Requirement::Databases(&[])).await {
        // No command still runs with a point that has expired.
        Err(ArchiveError::Missing(_)) => return Ok(Vec::new()),
        result => result?,
    };
    let mut databases = history.list_databases(&point, prefixes).await?;
    targets.iter().for_each(|target| drop(databases.remove(&target.name)));
    Ok(databases.into_iter().map(|(name, it)| Target { name, id: it.id, archived: None }).collect())
}

/// Returns one of `arguments` that matches no name in the archive. Deleted names count, so that a
/// restore can be repeated after its deletes, while a misspelled name stays an error.
async fn find_unknown_argument<'a>(
    history: &History,
    mut arguments: BTreeSet<&'a str>,
    are_prefixes: bool,
) -> Result<Option<&'a str>> {
    if arguments.is_empty() {
        return Ok(None);
    }
    let archive = &history.archive;
    let Some(newest) = archive.read_parent(&archive.list_manifests().await?).await? else {
        return Ok(arguments.pop_first());
    };
    let chains = stream::iter(newest.map.iter_shards().zip(&newest.shards))
        .map(|(shard, chain)| archive.read_chain(shard, &chain.layers));
    let mut chains = chains.buffer_unordered(CONCURRENT_LISTING_COUNT);
    while !arguments.is_empty()
        && let Some(chain) = chains.try_next().await?
    {
        let entries = chain.iter_entries().map(|(_, entry)| entry);
        let entries = entries.filter(|it| it.database.get_namespace() == history.namespace);
        for name in entries.filter_map(|entry| entry.get_version().name.as_ref()) {
            match are_prefixes {
                true => arguments.retain(|prefix| !name.as_str().starts_with(prefix)),
                false => drop(arguments.remove(name.as_str())),
            }
        }
    }
    Ok(arguments.pop_first())
}
