//! `restore`: rolls databases back in place.
//!
//! ```text
//! download and verify all -> verify their present state -> fence all -> take the undo point -> replace or delete each
//! ```
//!
//! Invariant: a database is overwritten only at a commit that a printed point has. No database opens
//! again before it is restored, so a restored one never meets one that is not.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use pagegate::binding::PendingReplacement;
use pagegate::{Error, Host};
use pagegate_archive::{ArchivedDatabase, Point, PointSelector};

use super::targets::{Target, find_created, find_names, find_prefixes};
use super::{Downloads, History, ScratchDirectory, describe_point};
use crate::commands::connect_host;
use crate::commands::file_transfer::{JobArguments, normalize_prefix, start_progress};
use crate::commands::output::{format_error, print_diagnostic, print_line};
use crate::process::listen_for_shutdown;

/// The opens, or the lookups, that are in flight at once.
const CONCURRENT_REQUEST_COUNT: usize = 256;
/// The points that may fail, or lack a commit, before a restore gives up.
const MAX_POINT_ATTEMPT_COUNT: usize = 5;
/// The times that a database may be opened by others during its restore.
const MAX_ROUND_COUNT: usize = 10;
/// The listings of the databases that were created during a recursive restore. One that is created after
/// the last counts as created after the restore.
const MAX_LISTING_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[arg(value_name = "NAME", required_unless_present = "names_from")]
    names: Vec<String>,
    /// A point of `history`, an RFC 3339 time, or an age like 20m. A time selects the last point before it
    #[arg(long = "at", value_name = "POINT")]
    selector: PointSelector,
    /// Restore every database that is or was under NAME/ (all, if NAME is empty)
    #[arg(long = "recursive", short = 'r')]
    is_recursive: bool,
    /// Read further names from this file, one on each line; - is standard input
    #[arg(long, value_name = "FILE")]
    names_from: Option<PathBuf>,
    /// Print what would happen, and change nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    #[command(flatten)]
    jobs: JobArguments,
}

type Fenced = Vec<(Target, PendingReplacement)>;

pub async fn restore_databases(config_path: &Path, options: RestoreArguments) -> Result<()> {
    let names = read_names(&options)?;
    let (history, host) = (History::open(config_path).await?, connect_host(config_path).await?);
    let prefixes = names.iter().filter(|_| options.is_recursive);
    let prefixes: Vec<_> = prefixes.map(|name| normalize_prefix(name)).collect();
    let (point, mut targets) = match options.is_recursive {
        true => find_prefixes(&history, &host, &prefixes, &options.selector).await?,
        false => find_names(&history, &host, &names, &options.selector).await?,
    };
    if options.is_dry_run {
        return print_plan(&point, targets);
    }
    // This order takes the fewest requests to the archive.
    targets.sort_by_key(|target| target.id);
    let restore = Restore {
        history,
        host,
        prefixes,
        directory: ScratchDirectory::create(config_path)?,
        job_count: options.jobs.get_count(),
    };
    let signal = listen_for_shutdown()?;
    tokio::select! {
        result = restore.run(&mut targets) => result?,
        () = signal => bail!("the restore was interrupted by a signal; repeat it with --at {}", point.get_summary().id),
    }
    let deleted_count = targets.iter().filter(|target| target.archived.is_none()).count();
    print_diagnostic(format_args!(
        "restored {} databases to point {}, and deleted {deleted_count} that did not exist then",
        targets.len() - deleted_count,
        describe_point(&point)
    ));
    Ok(())
}

fn read_names(options: &RestoreArguments) -> Result<Vec<String>> {
    let mut names = options.names.clone();
    if let Some(path) = &options.names_from {
        let text = match path.as_os_str() == "-" {
            true => std::io::read_to_string(std::io::stdin()),
            false => std::fs::read_to_string(path),
        };
        let text = text.with_context(|| format!("cannot read the names in {path:?}"))?;
        // With --recursive, an empty line would select every database.
        names.extend(text.lines().filter(|line| !line.is_empty()).map(String::from));
    }
    ensure!(!names.is_empty(), "--names-from has no names");
    names.sort();
    names.dedup();
    Ok(names)
}

fn print_plan(point: &Point, mut targets: Vec<Target>) -> Result<()> {
    targets.sort_by(|left, right| left.name.cmp(&right.name));
    for Target { name, archived, .. } in &targets {
        print_line(match archived {
            Some(database) => format!("would restore {name} ({})", HumanBytes(database.file_size)),
            None => format!("would delete {name}, which did not exist then"),
        })?;
    }
    print_diagnostic(format_args!("nothing was changed; the point is {}", describe_point(point)));
    Ok(())
}

struct Restore {
    history: History,
    host: Host,
    /// Empty unless the restore is recursive.
    prefixes: Vec<String>,
    directory: ScratchDirectory,
    job_count: usize,
}

impl Restore {
    /// Adds the databases that were created meanwhile to `targets`.
    async fn run(&self, targets: &mut Vec<Target>) -> Result<()> {
        self.download_files(targets).await?;
        let (_, status) = self.history.admin.get_archive_status().await?;
        ensure!(
            status.is_leader,
            "the controller has no leader, which takes the undo point; nothing was changed"
        );
        self.verify_present_state(targets).await.context("nothing was changed")?;
        let mut fenced = Vec::new();
        if let Err(error) = self.fence_databases(targets, &mut fenced).await {
            cancel_replacements(fenced).await;
            return Err(error.context("no database was changed, but owners were stopped"));
        }
        let progress = start_progress(&self.host, "restored", targets.len());
        let mut failure_count = 0;
        for round in 0..MAX_ROUND_COUNT {
            let sequences: Vec<_> =
                fenced.iter().map(|(target, it)| (target, it.get_commit_sequence())).collect();
            let undo_point = match self.take_point(&sequences).await {
                Ok(point) => point.get_summary().id,
                Err(error) => {
                    let context = format!(
                        "{} databases were not changed, but their owners were stopped",
                        fenced.len()
                    );
                    cancel_replacements(fenced).await;
                    return Err(error.context("cannot take the undo point").context(context));
                }
            };
            if round == 0 {
                print_line(undo_point)?;
            }
            for (target, _) in fenced.iter().filter(|_| round > 0) {
                progress.print_note(format_args!(
                    "{:?} was opened during its restore; point {undo_point} has its later commits",
                    target.name.as_str()
                ));
            }
            let apply = |(target, replacement)| async move {
                let result = self.apply_target(&target, replacement).await;
                (target, result)
            };
            let mut results = stream::iter(std::mem::take(&mut fenced))
                .map(apply)
                .buffer_unordered(self.job_count);
            while let Some((target, result)) = results.next().await {
                match result {
                    Ok(Some(replacement)) => fenced.push((target, replacement)),
                    Ok(None) => progress.count_database(),
                    Err(error) => {
                        failure_count += 1;
                        let error =
                            error.context(format!("cannot restore {:?}", target.name.as_str()));
                        progress.print_note(format_args!("error: {}", format_error(&error)));
                    }
                }
            }
            if fenced.is_empty() {
                break;
            }
        }
        for (target, _) in &fenced {
            failure_count += 1;
            progress.print_note(format_args!(
                "error: other opens have interrupted each restore of {:?}",
                target.name.as_str()
            ));
        }
        cancel_replacements(fenced).await;
        ensure!(failure_count == 0, "{failure_count} of {} databases failed", targets.len());
        Ok(())
    }

    async fn download_files(&self, targets: &[Target]) -> Result<()> {
        let (downloads, databases) =
            (Downloads::default(), targets.iter().flat_map(|it| &it.archived));
        let progress = downloads.start_progress("downloaded", databases.clone().count());
        let download = async |database: &ArchivedDatabase| {
            downloads.write_file(database, &self.directory.get_path(database.id)).await?;
            progress.count_database();
            anyhow::Ok(())
        };
        let result = stream::iter(databases)
            .map(download)
            .buffer_unordered(self.job_count)
            .try_collect::<()>();
        result.await.context("nothing was changed")
    }

    /// Reads `targets` from a new point. The undo point builds on that one, so damage there would lose
    /// the commits that the restore overwrites.
    async fn verify_present_state(&self, targets: &[Target]) -> Result<()> {
        let sequences: Vec<_> = targets.iter().map(|target| (target, None)).collect();
        let point = self.take_point(&sequences).await.context("cannot take a point")?;
        let downloads = Downloads::default();
        let progress = downloads.start_progress("verified", targets.len());
        let get_commit = |it: &ArchivedDatabase| (it.timeline, it.commit_sequence);
        let verify = async |target: &Target| {
            if let Some(present) = point.find_database(target.id).await?
                && target.archived.as_ref().map(get_commit) != Some(get_commit(&present))
            {
                downloads.verify_file(&present).await.context(
                    "the restore could not be undone; use `export`, `export --at` and \
                     `import --replace` instead",
                )?;
            }
            progress.count_database();
            anyhow::Ok(())
        };
        stream::iter(targets).map(verify).buffer_unordered(self.job_count).try_collect().await
    }

    /// Fences `targets`, and adds the databases that have been created under the prefixes since they
    /// were listed. Those may have traded with the others.
    async fn fence_databases(&self, targets: &mut Vec<Target>, fenced: &mut Fenced) -> Result<()> {
        let open = async |target: &Target| {
            let result = PendingReplacement::open(&self.host, target.name.clone()).await;
            let describe = || format!("cannot open {:?}", target.name.as_str());
            anyhow::Ok((target.clone(), result.with_context(describe)?))
        };
        for listing_count in 0..=MAX_LISTING_COUNT {
            let opens = stream::iter(&targets[fenced.len()..]).map(open);
            let mut results = opens.buffer_unordered(CONCURRENT_REQUEST_COUNT);
            while let Some(result) = results.try_next().await? {
                fenced.push(result);
            }
            drop(results);
            if listing_count < MAX_LISTING_COUNT {
                let (history, host) = (&self.history, &self.host);
                targets.extend(find_created(history, host, &self.prefixes, targets).await?);
            }
            if targets.len() == fenced.len() {
                break;
            }
        }
        fenced.sort_by_key(|(target, _)| target.id);
        Ok(())
    }

    /// Returns a new point that has each target with at least its commit sequence, and that a
    /// recursive restore can list.
    async fn take_point(&self, sequences: &[(&Target, Option<u64>)]) -> Result<Point> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let attempt = async {
                let result = self.history.admin.take_point().await??;
                attempt_count -= usize::from(result.is_catching_up);
                let point = self.history.archive.open_point(&result.summary).await?;
                if !result.summary.is_consistent && !self.prefixes.is_empty() {
                    self.history.list_databases(&point, &[]).await?;
                }
                let check = async |(target, sequence): &(&Target, Option<u64>)| {
                    let archived =
                        point.find_database(target.id).await?.map(|it| it.commit_sequence);
                    let name = target.name.as_str();
                    ensure!(archived >= *sequence, "it lacks the last commits of {name:?}");
                    Ok(())
                };
                stream::iter(sequences)
                    .map(check)
                    .buffered(super::CONCURRENT_LISTING_COUNT)
                    .try_collect::<()>()
                    .await?;
                anyhow::Ok(point)
            };
            match attempt.await {
                Err(_) if attempt_count < MAX_POINT_ATTEMPT_COUNT => {
                    tokio::time::sleep(std::time::Duration::from_secs(1)).await
                }
                result => return result,
            }
        }
    }

    /// Returns a new replacement if another owner has committed since the undo point.
    async fn apply_target(
        &self,
        target: &Target,
        mut replacement: PendingReplacement,
    ) -> Result<Option<PendingReplacement>> {
        let (saved_sequence, path) =
            (replacement.get_commit_sequence(), self.directory.get_path(target.id));
        if target.archived.is_none() {
            if !replacement.is_owner().await {
                return Ok(Some(PendingReplacement::open(&self.host, target.name.clone()).await?));
            }
            return match self.host.delete(target.name.as_str()).await {
                Ok(()) | Err(Error::NotFound(_)) => Ok(None),
                Err(error) => Err(error.into()),
            };
        }
        for _ in 0..MAX_ROUND_COUNT {
            let Some(next) = replacement.try_write_file(path.clone()).await? else {
                drop(std::fs::remove_file(path));
                return Ok(None);
            };
            replacement = next;
            if replacement.get_commit_sequence() != saved_sequence {
                break;
            }
        }
        Ok(Some(replacement))
    }
}

async fn cancel_replacements(fenced: Fenced) {
    stream::iter(fenced).for_each_concurrent(None, |(_, replacement)| replacement.cancel()).await;
}
