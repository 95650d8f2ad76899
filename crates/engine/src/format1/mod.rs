//! Migrates a data directory of format 1, when its node enters a cluster.
//!
//! 1. The manifest is copied to `format1-manifest`, and a root replaces it.
//! 2. [`MigrationPhase::Converting`]: the logs are rebuilt from that copy and the old WAL, and
//!    converted in batches. Each batch is committed, and then its images are removed, so the
//!    migration needs space for one batch. A later start skips the logs that the catalog has.
//! 3. [`MigrationPhase::Removing`]: the remaining files of format 1 are removed.
//!
//! A crash at any point repeats at most one batch. Records keep their hashes. The pages are
//! marked as unconfirmed, and are served once a peer has reported the same checksums.
//! The modules here only read, and their types never change.

mod image;
mod manifest;
mod wal;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagegate_protocol::{ClusterMap, DatabaseId, count_pages};
use pagegate_replication::replica::{Change, Log, PageCondition, Replica};

use self::manifest::{ImageLocation, Manifest};
use crate::disk::parse_file_number;
use crate::engine::{OpenStore, remove_unused_file};
use crate::pages::{
    ALL_PAGES, BASE_LEVEL, Entry, FileKind, Fold, LayerWriter, Output, PageError, Source,
    verify_layers,
};
use crate::root::{MigrationPhase, ORPHAN_PREFIX, Root};
use crate::{Directory, Identity, OpenError, StorageError, StorageOptions};

const SAVED_MANIFEST_NAME: &str = "format1-manifest";
const TEMPORARY_MANIFEST_NAME: &str = "manifest-new";
/// The size of a batch, in segments.
const SEGMENTS_PER_BATCH: u64 = 8;

/// Returns whether `name` holds data that only a migration reads.
pub(crate) fn is_format1_file(name: &str) -> bool {
    name == SAVED_MANIFEST_NAME || parse_file_number(name, image::FILE_PREFIX).is_some()
}

/// Returns the newest of the manifest's `copies` with its bytes, unless none of them decodes. A copy
/// with `identity` takes precedence over that of another node.
fn select_manifest<'a>(
    copies: &'a [Vec<u8>],
    identity: &Identity,
) -> Result<Option<(Manifest, &'a Vec<u8>)>, OpenError> {
    let manifests = copies.iter().filter_map(|bytes| Some((Manifest::decode(bytes)?, bytes)));
    let newest = manifests
        .max_by_key(|(manifest, _)| (manifest.get_identity() == *identity, manifest.sequence));
    newest.iter().try_for_each(|(manifest, _)| manifest.get_identity().require(identity))?;
    Ok(newest)
}

fn read_saved_manifest(directory: &Directory) -> Result<Option<Manifest>, StorageError> {
    match directory.read_file(SAVED_MANIFEST_NAME) {
        Err(StorageError::Damaged(_)) => Ok(None),
        result => Ok(Manifest::decode(&result?)),
    }
}

fn inspect_manifest(
    directory: &Directory,
    manifest: Manifest,
) -> Result<(Replica, bool), StorageError> {
    let (replica, _, has_lost_state) = recover_replica(directory, manifest)?;
    Ok((replica, has_lost_state))
}

/// Returns the replica of the manifest's `copies`, and whether it has lost state. It changes no file.
pub(crate) fn inspect_manifests(
    directory: &Directory,
    copies: &[Vec<u8>],
    identity: &Identity,
) -> Result<Option<(Replica, bool)>, OpenError> {
    let manifest = select_manifest(copies, identity)?;
    Ok(manifest.map(|(manifest, _)| inspect_manifest(directory, manifest)).transpose()?)
}

/// As [`inspect_manifests`], for a directory in [`MigrationPhase::Converting`].
pub(crate) fn inspect_saved_manifest(
    directory: &Directory,
) -> Result<Option<(Replica, bool)>, StorageError> {
    read_saved_manifest(directory)?.map(|it| inspect_manifest(directory, it)).transpose()
}

/// Saves the newest of the manifest's `copies` and returns its map, unless none of them decodes.
pub(crate) fn begin_migration(
    directory: &Directory,
    copies: &[Vec<u8>],
    identity: &Identity,
) -> Result<Option<Arc<ClusterMap>>, OpenError> {
    let Some((manifest, bytes)) = select_manifest(copies, identity)? else { return Ok(None) };
    tracing::info!(log_count = manifest.logs.len(), "migrating the data directory from format 1");
    directory.remove(TEMPORARY_MANIFEST_NAME)?;
    directory.replace_file(SAVED_MANIFEST_NAME, bytes)?;
    Ok(Some(manifest.map))
}

/// Continues the migration of `store` from the phase that its root states.
pub(crate) fn finish_migration(
    directory: &Directory,
    store: &mut OpenStore,
    options: &StorageOptions,
) -> Result<(), StorageError> {
    // No file of format 1 is removed while a copy of the root can be a manifest, or in an earlier phase.
    store.committer.write_root_at_start(directory)?;
    // The batch that an ended process did not commit holds the space that its repetition needs.
    store.remove_unused_files(directory)?;
    if store.committer.root.migration == MigrationPhase::Converting {
        match read_saved_manifest(directory)? {
            Some(manifest) => convert_logs(directory, manifest, store, options)?,
            None => {
                report_lost_state(directory, store)?;
            }
        }
        store.committer.root.migration = MigrationPhase::Removing;
        store.commit(directory)?;
    }
    let Root { has_lost_state, sequence, .. } = store.committer.root;
    let is_old = |name: &String| name == SAVED_MANIFEST_NAME || wal::is_segment_file(name);
    for name in directory.list()?.into_iter().filter(is_old) {
        if has_lost_state {
            directory.rename(&name, &format!("{ORPHAN_PREFIX}{sequence:016x}-{name}"))?;
        } else {
            directory.remove(&name)?;
        }
    }
    directory.sync()?;
    store.committer.root.migration = MigrationPhase::Finished;
    tracing::info!("the migration is complete");
    store.committer.write_root_at_start(directory)
}

fn report_lost_state(directory: &Directory, store: &mut OpenStore) -> Result<(), StorageError> {
    store.committer.root.has_lost_state = true;
    store.committer.write_root_at_start(directory)
}

/// Rebuilds the state in which the node of format 1 would have started.
fn recover_replica(
    directory: &Directory,
    manifest: Manifest,
) -> Result<(Replica, BTreeMap<DatabaseId, ImageLocation>, bool), StorageError> {
    let mut replica = Replica::new(manifest.map.clone(), manifest.get_identity().node, 0);
    let (mut images, mut has_lost_state) = (BTreeMap::new(), false);
    for (id, entry) in &manifest.logs {
        match entry.decode_log() {
            Some(log) => replica.restore_log(*id, log),
            None => has_lost_state = true,
        }
        images.extend(entry.image.map(|image| (*id, image)));
    }
    for (id, record) in &manifest.shards {
        replica.replay(manifest.wal_start_lsn, Change::Shard(*id, record.clone()));
    }
    has_lost_state |= !wal::replay_wal(directory, &manifest, &mut replica)?;
    Ok((replica, images, has_lost_state))
}

fn convert_logs(
    directory: &Directory,
    manifest: Manifest,
    store: &mut OpenStore,
    options: &StorageOptions,
) -> Result<(), StorageError> {
    let (replica, images, has_lost_state) = recover_replica(directory, manifest)?;
    if has_lost_state {
        report_lost_state(directory, store)?;
    }
    store.committer.map = replica.get_map().clone();
    store.committer.shards = replica.iter_shard_records().collect();
    let logs = replica.iter_logs(None).filter(|(id, _)| store.inventory.get_entry(*id).is_none());
    let mut logs = logs.collect::<Vec<_>>().into_iter().peekable();
    while logs.peek().is_some() {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while let Some((id, log)) =
            logs.next_if(|_| batch_bytes < SEGMENTS_PER_BATCH * options.segment_bytes)
        {
            let image = images.get(&id).copied();
            batch_bytes += image.map_or(0, |image| image.length).max(log.get_file_size(u64::MAX));
            batch.push((id, log, image));
        }
        convert_batch(directory, &batch, store, options)?;
        store.commit(directory)?;
        for (id, _, image) in batch {
            if let Some(image) = image.filter(|_| !is_damaged(store, id)) {
                remove_unused_file(directory, &image.format_name())?;
            }
        }
    }
    // The image of a damaged database stays for the operator, as does any that a lost log named.
    let damaged = images.iter().filter(|(id, _)| is_damaged(store, **id));
    let kept_names: BTreeSet<_> = damaged.map(|(_, image)| image.format_name()).collect();
    let is_unused = |name: &String| {
        parse_file_number(name, image::FILE_PREFIX).is_some() && !kept_names.contains(name)
    };
    let mut unused =
        directory.list()?.into_iter().filter(|name| !has_lost_state && is_unused(name));
    unused.try_for_each(|name| remove_unused_file(directory, &name))
}

fn is_damaged(store: &OpenStore, id: DatabaseId) -> bool {
    store.inventory.get_entry(id).is_none_or(|entry| entry.condition != PageCondition::Intact)
}

/// Writes each image as a base layer, with the unwritten patches and the records on top of it.
fn convert_batch(
    directory: &Directory,
    batch: &[(DatabaseId, &Log, Option<ImageLocation>)],
    store: &mut OpenStore,
    options: &StorageOptions,
) -> Result<(), StorageError> {
    let inventory = &mut store.inventory;
    let [base_segment, segment, tail_file] = [FileKind::Segment, FileKind::Segment, FileKind::Tail]
        .map(|kind| inventory.allocate_file(kind));
    let (entries, files) = Output::write_files(directory, |output| {
        let convert = |&(database, log, image): &(DatabaseId, &Log, Option<ImageLocation>)| {
            let (mut base, file_size) = (Entry::default(), log.get_base().file_size);
            let mut log = log.clone();
            // A full copy in the WAL replaced the image.
            if let Some(image) = image.filter(|_| log.pages.copy_number == 0) {
                let is_large = file_size.min(image.length) >= options.dedicated_file_bytes;
                let file = if is_large {
                    inventory.allocate_file(FileKind::Segment)
                } else {
                    base_segment
                };
                let mut writer = LayerWriter::new(output.get_file(file), database);
                image::copy_pages(directory, database, image, count_pages(file_size), &mut writer)?;
                base.layers.extend(writer.finish(BASE_LEVEL)?);
            }
            (log.pages.copy_number, log.pages.is_unconfirmed) = (0, file_size > 0);
            let (end_lsn, dirty_since, kept_tail) = (0, None, Vec::new());
            let fold = Fold { database, log, end_lsn, dirty_since, segment, tail_file, kept_tail };
            Ok((database, fold.build_entry(Some(&base), fold.run(directory, output)?)))
        };
        batch.iter().map(convert).collect::<Result<Vec<_>, _>>()
    })?;
    let mut source = Source::new(directory);
    let verify = |(id, mut entry): (DatabaseId, Entry)| {
        match verify_layers(&mut source, id, &entry, ALL_PAGES) {
            Ok(()) => {}
            Err(PageError::Storage(
                error @ (StorageError::Retryable(_) | StorageError::Fatal(_)),
            )) => {
                return Err(error);
            }
            Err(error) => {
                tracing::error!(database = %id, %error, "pages are damaged; a peer will repair them");
                entry.condition = entry.condition.max(PageCondition::Damaged);
            }
        }
        Ok((id, Arc::new(entry)))
    };
    let entries = entries.into_iter().map(verify).collect::<Result<Vec<_>, _>>()?;
    inventory.add_files(&files, |inventory| {
        entries.into_iter().for_each(|(id, entry)| inventory.replace_entry(id, Some(entry)));
    });
    Ok(())
}
