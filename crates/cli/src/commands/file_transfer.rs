//! `import` and `export`, for one file or a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use pagegate::binding::{count_transferred_bytes, list_available_databases, matches_import};
use pagegate::{Error, Host, HostConfig, StopReason};
use pagegate_protocol::DatabaseName;

use super::file_names::{choose_paths, decode_file_name, is_name_file, write_name_file};
use super::output::{format_error, print_diagnostic, print_line};
use super::progress::Progress;
use super::{connect_host, connect_host_with};
use crate::process::listen_for_shutdown;

/// The `host_backlog_mib` of the import of one file. An eighth of it can wait in memory for a slow node.
const FILE_BACKLOG_MIB: usize = 128;

const DATABASE_EXTENSIONS: [&str; 3] = [".db", ".sqlite", ".sqlite3"];

/// SQLite's files beside a database. An import reads them through that database.
const AUXILIARY_SUFFIXES: [&str; 3] = ["-wal", "-shm", "-journal"];

const SQLITE_MAGIC: &[u8; 16] = b"SQLite format 3\0";

pub const DEFAULT_JOB_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct JobArguments {
    /// The number of databases that are transferred at once [default: 16, and for `restore` and
    /// `cluster recover` up to 256 small ones]
    #[arg(long, short, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub jobs: Option<u16>,
}

impl JobArguments {
    pub fn get_count(&self) -> usize {
        self.jobs.map_or(DEFAULT_JOB_COUNT, usize::from)
    }
}

/// The file of each database to transfer.
pub type Transfers = BTreeMap<DatabaseName, PathBuf>;

#[derive(Clone, Copy, PartialEq)]
pub enum Attempt {
    First,
    /// After a timeout, which may have left the first attempt's result in the store.
    Repeated,
}

pub enum Transfer {
    Completed,
    /// With the note to print.
    Skipped(String),
}

/// Starts a progress display that counts the bytes of `host`.
pub fn start_progress(
    host: &Host,
    past_participle: &'static str,
    database_count: usize,
) -> Progress {
    let host = host.clone();
    Progress::start(past_participle, database_count, move || count_transferred_bytes(&host))
}

pub async fn import_file(
    config_path: &Path,
    path: &Path,
    name: &DatabaseName,
    replaces: bool,
) -> Result<()> {
    let limit_backlog = |config: &mut HostConfig| {
        config.host_backlog_mib = config.host_backlog_mib.min(FILE_BACKLOG_MIB)
    };
    let host = connect_host_with(config_path, limit_backlog).await?;
    let _progress = start_progress(&host, "imported", 1);
    import_database(&host, name, path, replaces).await
}

pub async fn export_file(config_path: &Path, name: &DatabaseName, path: &Path) -> Result<()> {
    check_not_directory(path)?;
    let host = connect_host(config_path).await?;
    let _progress = start_progress(&host, "exported", 1);
    cancel_at_signal(export_database(&host, name, path)).await
}

pub fn check_not_directory(path: &Path) -> Result<()> {
    ensure!(!path.is_dir(), "{path:?} is a directory; give a file name, or use --recursive");
    Ok(())
}

/// Drops `export` at SIGINT or SIGTERM, which removes its temporary files.
pub async fn cancel_at_signal(export: impl Future<Output = Result<()>>) -> Result<()> {
    let signal = listen_for_shutdown()?;
    tokio::select! {
        result = export => result,
        () = signal => bail!("the export was interrupted by a signal"),
    }
}

/// Imports each file below `directory` as `prefix/` plus its relative path, without its extension.
/// A database that already equals its file counts as imported, so an interrupted run can be repeated.
pub async fn import_directory(
    config_path: &Path,
    (directory, prefix): (&Path, &str),
    replaces: bool,
    job_count: usize,
) -> Result<()> {
    let (mut transfers, mut refusals) = (Transfers::new(), Vec::new());
    collect_files(directory, &normalize_prefix(prefix), &mut transfers, &mut refusals)?;
    ensure!(transfers.len() + refusals.len() > 0, "directory {directory:?} has no files");
    let host = &connect_host(config_path).await?;
    let import = |name: &DatabaseName, path: &Path, attempt| {
        let (name, path) = (name.clone(), path.to_owned());
        async move {
            let has_same_contents = async || {
                let comparison = matches_import(host, path.clone(), name.clone()).await;
                comparison
                    .with_context(|| format!("cannot compare {path:?} with {:?}", name.as_str()))
            };
            // The first attempt may have taken effect, and a second would undo later commits.
            if replaces && attempt == Attempt::Repeated {
                ensure!(
                    has_same_contents().await?,
                    "{:?} differs from {path:?} after a timeout: either it was not replaced, or it \
                     has changed since",
                    name.as_str()
                );
                return Ok(Transfer::Completed);
            }
            match import_database(host, &name, &path, replaces).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::AlreadyExists(_))) => {
                    if !has_same_contents().await? {
                        return Err(error.context("the stored database differs from the file"));
                    }
                    Ok(Transfer::Completed)
                }
                result => result.map(|()| Transfer::Completed),
            }
        }
    };
    let progress = start_progress(host, "imported", transfers.len() + refusals.len());
    run_transfers((progress, job_count), &transfers, refusals, import).await
}

/// Exports each database under `prefix/` to a file that [`import_directory`] maps back to its name.
/// Refuses a `directory` from which an import would also restore another database.
pub async fn export_directory(
    config_path: &Path,
    prefix: &str,
    directory: &Path,
    job_count: usize,
) -> Result<()> {
    let host = connect_host(config_path).await?;
    let prefix = normalize_prefix(prefix);
    let (databases, shard_errors) = list_available_databases(&host, &prefix).await?;
    let names: Vec<_> = databases.into_iter().map(|database| database.name).collect();
    if names.is_empty() {
        let error = shard_errors.into_iter().next().map(anyhow::Error::from);
        return Err(error.unwrap_or_else(|| anyhow!("no database name starts with {prefix:?}")));
    }
    // Any other file may belong to an unavailable shard. That export fails in the end.
    let transfers = plan_export(names, &prefix, directory, shard_errors.is_empty())?;
    let (host, prefix_length) = (&host, prefix.len());
    let jobs = (start_progress(host, "exported", transfers.len()), job_count);
    let export = run_transfers(jobs, &transfers, Vec::new(), |name, path, _| async move {
        write_name_file(path, &name.as_str()[prefix_length..])?;
        match export_database(host, name, path).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound(_))) => {
                let mut note =
                    format!("skipped {:?}: it was deleted during the export", name.as_str());
                if path.exists() {
                    note += &format!("; {path:?} is from an earlier export");
                }
                Ok(Transfer::Skipped(note))
            }
            result => result.map(|()| Transfer::Completed),
        }
    });
    let result = cancel_at_signal(export).await;
    if !shard_errors.is_empty() {
        let shard_count = shard_errors.len();
        for error in shard_errors.into_iter().map(Into::into).chain(result.err()) {
            print_diagnostic(format_args!("error: {}", format_error(&error)));
        }
        bail!("the export lacks every database of {shard_count} unavailable shards");
    }
    result
}

/// Creates `directory`, and chooses a file in it for each of `names`, which start with `prefix`. If
/// `is_complete`, the directory must have no other database.
pub fn plan_export(
    names: Vec<DatabaseName>,
    prefix: &str,
    directory: &Path,
    is_complete: bool,
) -> Result<Transfers> {
    pagegate_fs::create_directory(directory)
        .with_context(|| format!("cannot create {directory:?}"))?;
    let relative_names: Vec<_> = names.iter().map(|name| &name.as_str()[prefix.len()..]).collect();
    let paths = choose_paths(directory, &relative_names)
        .with_context(|| format!("cannot create files in {directory:?}"))?;
    let transfers: Transfers = names.into_iter().zip(paths).collect();
    if is_complete {
        check_no_other_database(directory, &transfers.values().map(PathBuf::as_path).collect())?;
    }
    Ok(transfers)
}

/// Fails at the first database file below `directory` that [`collect_files`] would find and that is
/// not in `output_paths`.
fn check_no_other_database(directory: &Path, output_paths: &BTreeSet<&Path>) -> Result<()> {
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {directory:?}"))? {
        let entry = entry?;
        let (path, file_name) = (entry.path(), entry.file_name());
        let Some(file_name) = file_name.to_str() else { continue };
        let has_extension = strip_database_extension(file_name).is_some();
        if is_metadata(&path, file_name, has_extension) {
            continue;
        }
        if entry.file_type()?.is_dir() {
            check_no_other_database(&path, output_paths)?;
        } else if !output_paths.contains(path.as_path()) {
            ensure!(
                !has_extension && !has_sqlite_header(&path)?,
                "this export would not replace the database file {path:?}, and an import of the \
                 directory would restore it; remove the file, or export to a new directory"
            );
        }
    }
    Ok(())
}

fn has_sqlite_header(path: &Path) -> Result<bool> {
    // Opening a FIFO would block.
    if !path.is_file() {
        return Ok(false);
    }
    let mut magic = [0; SQLITE_MAGIC.len()];
    match File::open(path).and_then(|mut file| file.read_exact(&mut magic)) {
        Ok(()) => Ok(&magic == SQLITE_MAGIC),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {path:?}")),
    }
}

fn strip_database_extension(file_name: &str) -> Option<&str> {
    DATABASE_EXTENSIONS.iter().find_map(|suffix| file_name.strip_suffix(suffix))
}

async fn import_database(
    host: &Host,
    name: &DatabaseName,
    path: &Path,
    replaces: bool,
) -> Result<()> {
    let result = match replaces {
        true => host.replace(path, name.as_str()).await,
        false => host.import(path, name.as_str()).await,
    };
    result.with_context(|| format!("cannot import {path:?} as {:?}", name.as_str()))
}

async fn export_database(host: &Host, name: &DatabaseName, path: &Path) -> Result<()> {
    let result = host.export(name.as_str(), path).await;
    result.with_context(|| format!("cannot export {:?} to {path:?}", name.as_str()))
}

/// Runs every transfer, even after one fails. Each is atomic by itself. `refusals` count as failed.
///
/// On a slow link a transfer can time out behind the data of the others, so it is repeated alone. A
/// timeout of that attempt means that the store is unavailable, and ends the repetitions.
pub async fn run_transfers<'a, F: Future<Output = Result<Transfer>>>(
    (progress, job_count): (Progress, usize),
    transfers: &'a Transfers,
    refusals: Vec<anyhow::Error>,
    transfer: impl Fn(&'a DatabaseName, &'a Path, Attempt) -> F,
) -> Result<()> {
    let total_count = transfers.len() + refusals.len();
    let (mut completed_count, mut failure_count) = (0, 0);
    let mut report_result = |result: Result<Transfer>| {
        match result {
            Ok(Transfer::Completed) => completed_count += 1,
            Ok(Transfer::Skipped(note)) => progress.print_note(note),
            Err(error) => {
                failure_count += 1;
                let message = format!("error: {}", format_error(&error));
                progress.print_note(message);
            }
        }
        progress.count_database();
    };
    refusals.into_iter().map(Err).for_each(&mut report_result);
    let transfer = &transfer;
    let mut results = stream::iter(transfers)
        .map(|(name, path)| async move { (name, path, transfer(name, path, Attempt::First).await) })
        .buffer_unordered(job_count);
    let mut timeouts = Vec::new();
    while let Some((name, path, result)) = results.next().await {
        match result {
            Err(error) if is_timeout(&error) => {
                let note = format!("will be repeated: {}", format_error(&error));
                progress.print_note(note);
                timeouts.push((name, path, error));
            }
            result => report_result(result),
        }
    }
    let mut is_store_available = true;
    for (name, path, first_error) in timeouts {
        let result = match is_store_available {
            true => transfer(name, path, Attempt::Repeated).await,
            false => Err(first_error),
        };
        is_store_available = !result.as_ref().is_err_and(is_timeout);
        report_result(result);
    }
    let past_participle = progress.past_participle;
    drop(progress);
    print_line(format_args!("{past_participle} {completed_count} databases"))?;
    ensure!(failure_count == 0, "{failure_count} of {total_count} databases failed");
    Ok(())
}

fn is_timeout(error: &anyhow::Error) -> bool {
    use StopReason::{DurabilityTimeout, ImportTimeout};
    error.downcast_ref().is_some_and(|error: &Error| {
        error.is_retryable()
            || matches!(error, Error::Stopped(DurabilityTimeout | ImportTimeout(_)))
    })
}

pub fn normalize_prefix(prefix: &str) -> String {
    if prefix.is_empty() || prefix.ends_with('/') { prefix.into() } else { format!("{prefix}/") }
}

/// Adds the files below `directory` to `transfers`, and to `refusals` those that are known not to
/// be importable. Two files with one database name are an error.
fn collect_files(
    directory: &Path,
    prefix: &str,
    transfers: &mut Transfers,
    refusals: &mut Vec<anyhow::Error>,
) -> Result<()> {
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {directory:?}"))? {
        let entry = entry?;
        let (path, file_name) = (entry.path(), entry.file_name());
        let Some(file_name) = file_name.to_str() else {
            refusals.push(anyhow!("cannot import {path:?}: its name is not UTF-8"));
            continue;
        };
        let stem = strip_database_extension(file_name);
        let is_auxiliary = AUXILIARY_SUFFIXES.iter().any(|suffix| {
            file_name.strip_suffix(suffix).is_some_and(|base| directory.join(base).is_file())
        });
        if is_metadata(&path, file_name, stem.is_some()) {
            print_diagnostic(format_args!("skipped the hidden or system file {path:?}"));
        } else if entry.file_type()?.is_dir() {
            collect_files(&path, &format!("{prefix}{file_name}/"), transfers, refusals)?;
        } else if !is_auxiliary && !is_name_file(file_name) {
            match derive_name(&path, prefix, file_name, stem) {
                Err(error) => refusals.push(error.context(format!("cannot import {path:?}"))),
                Ok(name) => {
                    if let Some(other_path) = transfers.insert(name.clone(), path.clone()) {
                        bail!(
                            "{path:?} and {other_path:?} would both be named {:?}",
                            name.as_str()
                        );
                    }
                }
            }
        }
    }
    Ok(())
}

/// Returns whether `path` is a hidden entry such as `.git` or `.DS_Store`, the `lost+found` of a
/// volume, or the `._NAME` file in which macOS keeps the attributes of `NAME`.
fn is_metadata(path: &Path, file_name: &str, has_database_extension: bool) -> bool {
    let described_name = file_name.strip_prefix("._");
    file_name.starts_with('.') && !has_database_extension
        || file_name == "lost+found" && path.is_dir()
        || described_name.is_some_and(|name| path.with_file_name(name).exists())
}

/// `stem` is `file_name` without its database extension, if it has one.
fn derive_name(
    path: &Path,
    prefix: &str,
    file_name: &str,
    stem: Option<&str>,
) -> Result<DatabaseName> {
    // SQLite takes any empty file for a database, a lock file too.
    let is_empty = path.metadata().is_ok_and(|status| status.len() == 0);
    ensure!(
        stem.is_some() || !is_empty,
        "it is empty and has none of the extensions {DATABASE_EXTENSIONS:?}"
    );
    let relative_name = decode_file_name(path, stem.unwrap_or(file_name))?;
    Ok(format!("{prefix}{relative_name}").parse()?)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Runs 20 transfers, each of which times out beside `capacity` others. Returns the result and
    /// the number of attempts.
    async fn run_on_link(capacity: usize) -> (Result<()>, usize) {
        let build_entry = |index| (format!("room-{index}").parse().unwrap(), PathBuf::new());
        let transfers: Transfers = (0..20).map(build_entry).collect();
        let (running_count, attempt_count) = (&Cell::new(0), &Cell::new(0));
        let result = run_transfers(
            (Progress::start("copied", 20, || 0), 8),
            &transfers,
            Vec::new(),
            |_, _, _| async move {
                attempt_count.set(attempt_count.get() + 1);
                let other_count = running_count.replace(running_count.get() + 1);
                tokio::task::yield_now().await;
                running_count.set(running_count.get() - 1);
                ensure!(other_count < capacity, Error::Unavailable("timeout".into()));
                Ok(Transfer::Completed)
            },
        );
        (result.await, attempt_count.get())
    }

    #[tokio::test]
    async fn transfer_that_times_out_beside_others_is_repeated_alone() {
        let (result, attempt_count) = run_on_link(1).await;
        result.unwrap();
        assert!((21..40).contains(&attempt_count), "{attempt_count}");
    }

    #[tokio::test]
    async fn unavailable_store_costs_one_repetition() {
        let (result, attempt_count) = run_on_link(0).await;
        assert_eq!(result.unwrap_err().to_string(), "20 of 20 databases failed");
        assert_eq!(attempt_count, 21);
    }
}
