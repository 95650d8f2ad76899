//! `list`, `delete` and `status`.

use std::path::Path;

use anyhow::{Result, bail};
use indicatif::HumanBytes;
use pagegate::DatabaseStatus;
use pagegate_protocol::DatabaseName;
use pagegate_protocol::admin::NamespaceUsage;
use pagegate_store::ArchiveStatus;
use serde_json::json;

use super::archive_status::{format_archive_json, format_archive_lines};
use super::connect_host;
use super::output::{print_line, print_text};
use crate::admin::AdminClient;
use crate::cluster_status::ClusterStatus;

pub async fn list_databases(config_path: &Path, prefix: &str, is_json: bool) -> Result<()> {
    let databases = connect_host(config_path).await?.list(prefix).await?.into_iter();
    if is_json {
        let entries = databases.map(|info| json!({"name": info.name, "file_size": info.file_size}));
        print_line(entries.collect::<serde_json::Value>())
    } else {
        print_text(databases.map(|info| format!("{}\n", info.name)).collect::<String>())
    }
}

pub async fn delete_database(
    config_path: &Path,
    name: &DatabaseName,
    epoch: Option<u64>,
) -> Result<()> {
    let host = connect_host(config_path).await?;
    Ok(match epoch {
        Some(epoch) => host.delete_with_epoch(name.as_str(), epoch).await,
        None => host.delete(name.as_str()).await,
    }?)
}

/// Prints the cluster's status, and that of database `name`. An unhealthy cluster is not an error,
/// unless no node answers or the database's shard is unavailable.
pub async fn print_status(
    config_path: &Path,
    name: Option<&DatabaseName>,
    is_json: bool,
) -> Result<()> {
    let admin = AdminClient::from_file(config_path)?;
    // Only the admin credential learns of the archive.
    let (cluster, archive) = tokio::join!(admin.get_cluster_status(), admin.get_archive_status());
    let archive = archive.ok().map(|(_, status)| status);
    let usages = match name {
        Some(_) => None,
        None => crate::usage::measure_usage(&admin, &cluster).await,
    };
    let errors: Vec<_> = cluster.nodes.iter().filter_map(|node| node.error.as_deref()).collect();
    if errors.len() == cluster.nodes.len() {
        print_report((&cluster, &usages, &archive), None, is_json)?;
        bail!("no storage node answered: {}", errors[0]);
    }
    let Some(name) = name else {
        print_report((&cluster, &usages, &archive), None, is_json)?;
        let (count, total_count) = (cluster.unavailable_shards, cluster.shard_count);
        anyhow::ensure!(count == 0, "{count} of {total_count} shards are unavailable");
        return Ok(());
    };
    let shard = admin.get_map().get_shard(name.to_id());
    if !admin.is_database_available(&cluster, name.to_id()).await {
        print_report((&cluster, &usages, &archive), None, is_json)?;
        bail!("database {:?} is in shard {shard}, which is unavailable", name.as_str());
    }
    let database = connect_host(config_path).await?.get_database_status(name.as_str()).await?;
    print_report((&cluster, &usages, &archive), Some(database), is_json)
}

fn print_report(
    (cluster, usages, archive): (
        &ClusterStatus,
        &Option<Vec<NamespaceUsage>>,
        &Option<ArchiveStatus>,
    ),
    database: Option<DatabaseStatus>,
    is_json: bool,
) -> Result<()> {
    if is_json {
        let mut report = serde_json::to_value(cluster)?;
        report["namespaces"] = serde_json::to_value(usages)?;
        report["archive"] = archive.as_ref().map(format_archive_json).into();
        if let Some(database) = database {
            report["database"] = json!({
                "name": database.name,
                "file_size": database.file_size,
                "generation": database.generation.to_string(),
                "commit_sequence": database.commit_sequence,
                "shard": database.shard,
                "nodes": database.nodes,
            });
        }
        return print_line(report);
    }
    print_text(cluster)?;
    for NamespaceUsage { namespace, databases, bytes } in usages.iter().flatten() {
        print_line(format_args!(
            "namespace {namespace}: {databases} databases, {}",
            HumanBytes(*bytes)
        ))?;
    }
    archive.iter().flat_map(format_archive_lines).try_for_each(print_line)?;
    let Some(database) = database else { return Ok(()) };
    let nodes: Vec<_> = database.nodes.iter().map(ToString::to_string).collect();
    print_line(format_args!(
        "database {:?}: {}, {} commits, generation {}, shard {} on nodes {}",
        database.name.as_str(),
        HumanBytes(database.file_size),
        database.commit_sequence,
        database.generation,
        database.shard,
        nodes.join(", ")
    ))
}
