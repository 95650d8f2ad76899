//! Writes the index again without the blocks that both copies have lost.
//!
//! A block belongs to one shard, so only that shard loses state. Its start then compares digests with
//! both peers, and copies the logs that are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagegate_protocol::{ClusterMap, ShardId};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};

use super::run::{Run, RunReference};
use super::scan::{ReadMode, scan_runs};
use super::writer::RunMerge;
use crate::{Directory, StorageError};

/// An empty file. While it exists, a start reads the whole index.
pub(crate) const VERIFICATION_FILE_NAME: &str = "verify-index";

/// Precedes the end of a process that has found `error` in its index. Without the file, the next
/// process finds the same damage when it needs that block, or scrubs it.
pub(super) fn request_verification(directory: &Directory, error: &StorageError) {
    if let StorageError::Damaged(_) = error
        && let Err(error) =
            directory.with_reserve().create(VERIFICATION_FILE_NAME).and_then(|_| directory.sync())
    {
        tracing::error!(%error, "cannot request a verification of the index");
    }
}

/// Returns whether the next start of `directory` verifies and repairs its index.
pub fn is_index_verification_due(directory: &Directory) -> Result<bool, StorageError> {
    Ok(directory.list()?.iter().any(|name| name == VERIFICATION_FILE_NAME))
}

/// Writes the intact entries of the runs at `references` as the run `number`. Returns that run, and the
/// shards that lack entries now. The error is damage only if a footer is lost.
pub(crate) fn repair_runs(
    directory: &Directory,
    references: &[RunReference],
    map: &Arc<ClusterMap>,
    number: u64,
) -> Result<(RunReference, BTreeSet<ShardId>), StorageError> {
    let (mut runs, mut entries, mut lost_shards) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    for reference in references.iter().rev() {
        let mut run = Run::open(directory, *reference, 0)?;
        for (previous_id, block) in run.remove_lost_blocks(directory)? {
            count_branch("index: lost block dropped");
            let shard = map.get_shard(block.last_id);
            lost_shards.insert(shard);
            // An older entry may be one that the block replaced or removed, and whose files are gone.
            let ids = previous_id.max(*map.get_id_range(shard).start())..=block.last_id;
            for raw in scan_runs(&runs, ids, ReadMode::Direct(directory)) {
                let (id, _) = raw?;
                if block.filter.may_contain(id) && !has_bug(Bug::ExposeEntryOfOlderRun) {
                    entries.insert(id, Arc::default());
                }
            }
        }
        runs.insert(0, Arc::new(run));
    }
    let (entries, map) = (entries.into_iter().collect(), map.clone());
    let merge = RunMerge { number, entries, runs, older_runs: Vec::new(), map, pause_number: 0 };
    let run = merge.write_run(directory, directory)?;
    directory.sync()?;
    Ok((run.reference, lost_shards))
}
