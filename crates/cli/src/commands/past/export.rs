//! `export --at` and `sql --at`.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pagegate::binding::ExportFile;
use pagegate_archive::{ArchivedDatabase, PointSelector};
use pagegate_protocol::DatabaseName;

use super::{Downloads, History, ScratchDirectory, describe_point};
use crate::commands::file_names::write_name_file;
use crate::commands::file_transfer::{
    Transfer, cancel_at_signal, check_not_directory, normalize_prefix, plan_export, run_transfers,
};
use crate::commands::sql;

async fn find_database(
    config_path: &Path,
    name: &DatabaseName,
    selector: &PointSelector,
) -> Result<ArchivedDatabase> {
    let history = History::open(config_path).await?;
    let id = history.get_id(name);
    let point = history.find_point(selector, &[id]).await?;
    point.find_database(id).await?.with_context(|| {
        format!("database {:?} did not exist at point {}", name.as_str(), describe_point(&point))
    })
}

pub async fn run_shell(
    config_path: &Path,
    name: &DatabaseName,
    selector: &PointSelector,
) -> Result<()> {
    let database = find_database(config_path, name, selector).await?;
    let directory = ScratchDirectory::create(config_path)?;
    let path = directory.get_path(database.id);
    Downloads::default().write_file(&database, &path).await?;
    sql::run_shell(config_path, name, sql::Source::File(path, directory.0)).await
}

pub async fn export_file(
    config_path: &Path,
    (name, selector): (&DatabaseName, &PointSelector),
    path: &Path,
) -> Result<()> {
    check_not_directory(path)?;
    let database = find_database(config_path, name, selector).await?;
    cancel_at_signal(export_database(&Downloads::default(), &database, path)).await
}

pub async fn export_directory(
    config_path: &Path,
    (prefix, selector): (&str, &PointSelector),
    directory: &Path,
    job_count: usize,
) -> Result<()> {
    let (history, prefix) = (History::open(config_path).await?, normalize_prefix(prefix));
    let point = history.find_point(selector, &[]).await?;
    let databases = &history.list_databases(&point, std::slice::from_ref(&prefix)).await?;
    ensure!(
        !databases.is_empty(),
        "no database name started with {prefix:?} at point {}",
        describe_point(&point)
    );
    let transfers = plan_export(databases.keys().cloned().collect(), &prefix, directory, true)?;
    let (downloads, prefix_length) = (&Downloads::default(), prefix.len());
    let jobs = (downloads.start_progress("exported", transfers.len()), job_count);
    cancel_at_signal(run_transfers(jobs, &transfers, Vec::new(), |name, path, _| async move {
        write_name_file(path, &name.as_str()[prefix_length..])?;
        export_database(downloads, &databases[name], path).await.map(|()| Transfer::Completed)
    }))
    .await
}

async fn export_database(
    downloads: &Downloads,
    database: &ArchivedDatabase,
    path: &Path,
) -> Result<()> {
    let mut hasher = DefaultHasher::new();
    (database.timeline, database.commit_sequence).hash(&mut hasher);
    let export = async {
        let file = ExportFile::create(path)?;
        downloads.write_file(database, file.get_temporary_path()).await?;
        anyhow::Ok(file.commit(database.file_size, hasher.finish() as u32).await?)
    };
    export.await.with_context(|| format!("cannot export {:?} to {path:?}", database.name.as_str()))
}
