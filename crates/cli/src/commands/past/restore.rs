//! `restore`: rolls databases back in place.
//!
//! ```text
//! download and verify all -> verify their present state -> lock all -> take the undo point -> replace or delete each
//! ```
//!
//! Invariant: a database is overwritten only at a commit that a printed point has. No database opens
//! again before it is restored, so a restored one never meets one that is not, even if this process dies.
//! One database is replaced atomically, and so needs no lock.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::select;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use pagegate::binding::{PendingReplacement, delete_in_restore};
use pagegate::{Error, Host};
use pagegate_archive::{ArchivedDatabase, Point, PointSelector};
use pagegate_protocol::restore::{Restore as RestoreRecord, RestoreRequest, hash_selection};

use super::jobs::Jobs;
use super::restore_record::{
    begin_restore, cancel_restore, end_restore, set_undo_point, wait_until_superseded,
};
use super::targets::{Target, find_created, find_names, find_prefixes, find_superseded};
use super::{Downloads, History, ScratchDirectory, describe_point};
use crate::admin::AdminClient;
use crate::commands::connect_host;
use crate::commands::file_transfer::{JobArguments, normalize_prefix, start_progress};
use crate::commands::output::{format_error, print_diagnostic, print_line};
use crate::process::listen_for_shutdown;

/// The opens, or the lookups, that are in flight at once.
const CONCURRENT_REQUEST_COUNT: usize = 256;
/// The points that may fail, or lack a commit, before a restore gives up.
const MAX_POINT_ATTEMPT_COUNT: usize = 5;
/// The times that other opens may fence the replacement of a database without a commit.
const MAX_WRITE_ATTEMPT_COUNT: usize = 100;
/// The names that the record of a restore shows.
const MAX_SHOWN_NAME_COUNT: usize = 3;
/// The listings of the databases that were created during a recursive restore. One that is created after
/// the last counts as created after the restore.
const MAX_LISTING_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[arg(value_name = "NAME", required_unless_present_any = ["names_from", "cancels"])]
    names: Vec<String>,
    /// A point of `history`, an RFC 3339 time, or an age like 20m. A time selects the last point before it
    #[arg(long = "at", value_name = "POINT", required_unless_present = "cancels")]
    selector: Option<PointSelector>,
    /// Restore every database that is or was under NAME/ (all, if NAME is empty)
    #[arg(long = "recursive", short = 'r')]
    is_recursive: bool,
    /// Read further names from this file, one on each line; - is standard input
    #[arg(long, value_name = "FILE")]
    names_from: Option<PathBuf>,
    /// Print what would happen, and change nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// End an interrupted restore, and let the databases that it has not restored open as they are
    #[arg(long = "cancel", conflicts_with_all = ["names", "selector", "is_recursive", "names_from", "is_dry_run"])]
    cancels: bool,
    #[command(flatten)]
    jobs: JobArguments,
}

type Fenced = Vec<(Target, PendingReplacement)>;

pub async fn restore_databases(config_path: &Path, options: RestoreArguments) -> Result<()> {
    let Some(selector) = &options.selector.filter(|_| !options.cancels) else {
        return cancel_restore(&AdminClient::from_file(config_path)?).await;
    };
    let names = read_names(&options)?;
    let (history, host) = (History::open(config_path).await?, connect_host(config_path).await?);
    let prefixes = names.iter().filter(|_| options.is_recursive);
    let prefixes: Vec<_> = prefixes.map(|name| normalize_prefix(name)).collect();
    let (point, mut targets) = match options.is_recursive {
        true => find_prefixes(&history, &host, &prefixes, selector).await?,
        false => find_names(&history, &host, &names, selector).await?,
    };
    if options.is_dry_run {
        return print_plan(&point, targets);
    }
    // This order takes the fewest requests to the archive.
    targets.sort_by_key(|target| target.id);
    let request = (options.is_recursive || names.len() > 1).then(|| {
        build_request(
            &history,
            if options.is_recursive { &prefixes } else { &names },
            options.is_recursive,
            &point,
        )
    });
    let restore = Restore {
        history,
        host,
        prefixes,
        directory: ScratchDirectory::create(config_path)?,
        jobs: Jobs::new(&options.jobs),
    };
    restore.run(&mut targets, request).await?;
    let deleted_count = targets.iter().filter(|target| target.archived.is_none()).count();
    print_diagnostic(format_args!(
        "restored {} databases to point {}, and deleted {deleted_count} that did not exist then",
        targets.len() - deleted_count,
        describe_point(&point)
    ));
    Ok(())
}

/// `arguments` are names, or prefixes if the restore `is_recursive`.
fn build_request(
    history: &History,
    arguments: &[String],
    is_recursive: bool,
    point: &Point,
) -> RestoreRequest {
    let arguments: BTreeSet<_> = arguments.iter().collect();
    let shown = arguments.iter().take(MAX_SHOWN_NAME_COUNT).map(|name| format!("{name:?}"));
    let mut selection = shown.collect::<Vec<_>>().join(", ");
    if arguments.len() > MAX_SHOWN_NAME_COUNT {
        selection += &format!(" and {} more", arguments.len() - MAX_SHOWN_NAME_COUNT);
    }
    RestoreRequest {
        nonce: rand::random(),
        selection_hash: hash_selection(history.namespace, is_recursive, &arguments),
        selection: if is_recursive { format!("all under {selection}") } else { selection },
        point: point.get_summary().id.to_string(),
    }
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
    jobs: Jobs,
}

impl Restore {
    /// Adds the databases that were created meanwhile to `targets`. `request` is `None` for one name.
    async fn run(&self, targets: &mut Vec<Target>, request: Option<RestoreRequest>) -> Result<()> {
        let signal =
            listen_for_shutdown()?.map(|()| anyhow!("the restore was interrupted by a signal"));
        let (mut signal, admin) = (std::pin::pin!(signal), &self.history.admin);
        let prepare = async {
            self.download_files(targets).await?;
            ensure!(
                admin.get_archive_status().await?.1.is_leader,
                "the controller has no leader, which takes the undo point"
            );
            self.verify_present_state(targets).await?;
            match &request {
                Some(request) => begin_restore(admin, request).await.map(Some),
                None => Ok(None),
            }
        };
        let record = race_error(prepare, &mut signal).await.context("nothing was changed")?;
        let interruption = async {
            match &record {
                Some(record) => {
                    select(signal, Box::pin(wait_until_superseded(admin, record.number)))
                        .await
                        .factor_first()
                        .0
                }
                None => signal.await,
            }
        };
        let (mut interruption, mut fenced) = (std::pin::pin!(interruption), Vec::new());
        let stop = self.stop_owners(targets, record.as_ref(), &mut fenced);
        if let Err(error) = race_error(stop, &mut interruption).await {
            stream::iter(fenced).for_each_concurrent(None, |(_, it)| it.cancel()).await;
            // The locks of an interrupted predecessor stay, since it may have changed some databases.
            let is_released = match &record {
                Some(record) => {
                    record.undo_point.is_none() && end_restore(admin, record).await.is_ok()
                }
                None => true,
            };
            let context = "this command has changed no database, but owners were stopped";
            let error = error.context(context);
            return Err(if is_released { error } else { error.context(describe_locks(&request)) });
        }
        let number = record.as_ref().map_or(0, |record| record.number);
        let result = race_error(self.apply_targets(fenced, number), interruption).await;
        match &record {
            Some(record) => {
                result.with_context(|| describe_locks(&request))?;
                end_restore(admin, record).await.context("every database was restored; `pagegate restore --cancel` ends a restore that `pagegate status` shows")
            }
            None => result,
        }
    }

    /// Fences `targets`, and prints the undo point.
    async fn stop_owners(
        &self,
        targets: &mut Vec<Target>,
        record: Option<&RestoreRecord>,
        fenced: &mut Fenced,
    ) -> Result<()> {
        for point in record.iter().flat_map(|record| &record.earlier_points) {
            targets.extend(find_superseded(&self.history, point, &self.prefixes, targets).await?);
        }
        self.fence_databases(targets, record.map_or(0, |it| it.number), fenced).await?;
        let sequences: Vec<_> =
            fenced.iter().map(|(target, it)| (target, it.get_commit_sequence())).collect();
        let point = self.take_point(&sequences).await.context("cannot take the undo point")?;
        let point = point.get_summary().id;
        let undo_point = match record {
            Some(record) => set_undo_point(&self.history.admin, record.number, point).await?,
            None => point.to_string(),
        };
        if undo_point != point.to_string() {
            print_diagnostic(format_args!(
                "the undo point is that of the interrupted restore; point {point} has the commits since"
            ));
        }
        print_line(undo_point)
    }

    async fn apply_targets(&self, fenced: Fenced, number: u32) -> Result<()> {
        let target_count = fenced.len();
        let progress = start_progress(&self.host, "restored", target_count);
        let apply = |(target, replacement): (Target, _)| async move {
            let _permit = self
                .jobs
                .admit_transfer(target.archived.as_ref().map_or(0, |it| it.file_size))
                .await;
            let result = self.apply_target(&target, replacement, number).await;
            result.with_context(|| format!("cannot restore {:?}", target.name.as_str()))
        };
        let mut results = stream::iter(fenced).map(apply).buffer_unordered(self.jobs.max_count);
        let mut failure_count = 0;
        while let Some(result) = results.next().await {
            match result {
                Ok(()) => progress.count_database(),
                Err(error) => {
                    failure_count += 1;
                    progress.print_note(format_args!("error: {}", format_error(&error)));
                }
            }
        }
        ensure!(failure_count == 0, "{failure_count} of {target_count} databases failed");
        Ok(())
    }

    async fn download_files(&self, targets: &[Target]) -> Result<()> {
        let (downloads, databases) =
            (Downloads::default(), targets.iter().flat_map(|it| &it.archived));
        let progress = downloads.start_progress("downloaded", databases.clone().count());
        let download = async |database: &ArchivedDatabase| {
            let _permit = self.jobs.admit_transfer(database.file_size).await;
            downloads.write_file(database, &self.directory.get_path(database.id)).await?;
            progress.count_database();
            anyhow::Ok(())
        };
        let result = stream::iter(databases)
            .map(download)
            .buffer_unordered(self.jobs.max_count)
            .try_collect::<()>();
        result.await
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
                let _permit = self.jobs.admit_transfer(present.file_size).await;
                let result = downloads.verify_file(&present).await;
                if let Some(error) = result.as_ref().err().and_then(|it| it.downcast_ref()) {
                    // Without the right to write, the scrub finds the damage later.
                    drop(point.mark_damage(target.id, error).await);
                }
                result.context(
                    "the restore could not be undone; repeat it, since the nodes archive a damaged \
                     shard again",
                )?;
            }
            progress.count_database();
            anyhow::Ok(())
        };
        stream::iter(targets).map(verify).buffer_unordered(self.jobs.max_count).try_collect().await
    }

    /// Fences `targets` for the restore `number`, or 0 for none, and adds the databases that have been created under the prefixes since they
    /// were listed. Those may have traded with the others.
    async fn fence_databases(
        &self,
        targets: &mut Vec<Target>,
        number: u32,
        fenced: &mut Fenced,
    ) -> Result<()> {
        let open = async |target: &Target| {
            let result =
                PendingReplacement::open_in_restore(&self.host, target.name.clone(), number).await;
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
                let result = self.history.admin.take_point(false).await??;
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

    async fn apply_target(
        &self,
        target: &Target,
        mut replacement: PendingReplacement,
        number: u32,
    ) -> Result<()> {
        let (saved_sequence, path) =
            (replacement.get_commit_sequence(), self.directory.get_path(target.id));
        for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
            // Only a database without a lock can have had another owner, if the nodes lost the lease.
            ensure!(
                replacement.get_commit_sequence() == saved_sequence,
                "it has commits that the undo point lacks, and was not changed; repeat the command"
            );
            replacement = if target.archived.is_some() {
                let Some(next) = replacement.try_write_file(path.clone()).await? else {
                    drop(std::fs::remove_file(path));
                    return Ok(());
                };
                next
            } else if number > 0 || replacement.is_owner().await {
                return match delete_in_restore(&self.host, target.name.clone(), number).await {
                    Ok(()) | Err(Error::NotFound(_)) => Ok(()),
                    Err(error) => Err(error.into()),
                };
            } else {
                PendingReplacement::open(&self.host, target.name.clone()).await?
            };
        }
        bail!("other opens have fenced each of {MAX_WRITE_ATTEMPT_COUNT} attempts")
    }
}

/// Returns the result of `task`, unless `error` is ready first.
async fn race_error<T>(
    task: impl Future<Output = Result<T>>,
    error: impl Future<Output = anyhow::Error>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = task => result,
        error = error => Err(error),
    }
}

fn describe_locks(request: &Option<RestoreRequest>) -> String {
    let point = request.as_ref().map_or("", |request| &request.point);
    format!(
        "unless another command ends this restore, the databases that it has not restored stay \
         closed; repeat it with --at {point}, or run `pagegate restore --cancel`"
    )
}
