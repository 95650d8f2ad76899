//! Rebuilds a node from its data directory: the root, the catalog, the tails, and then the WAL.
//!
//! Damage that may have lost a change is recorded in the root before any file that shows it is
//! overwritten or removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagegate_protocol::{ClusterId, ClusterMap, DatabaseId, LogState, PAGE_SIZE, ShardId};
use pagegate_replication::instrumentation::{Bug, count_branch, has_bug};
use pagegate_replication::replica::{Change, LogChange, Replica};

use crate::catalog::{Catalog, parse_catalog_name};
use crate::disk::SPARE_SUFFIX;
use crate::engine::{Engine, OpenStore, build_staged_entry, remove_unused_file};
use crate::index::{IdleIndex, VERIFICATION_FILE_NAME, is_index_verification_due, repair_runs};
use crate::outbox::Outbox;
use crate::pages::{Entry, FileId, PageError, Source, read_tail};
use crate::root::{self, MigrationPhase, Root, RootFiles, StoredRoot};
use crate::{DataFile, Directory, Identity, OpenError, StorageError, StorageOptions, format1, wal};

/// The entries whose tails are read together.
const TAIL_BATCH_COUNT: usize = 256;

/// The state of a data directory after its WAL is replayed.
pub struct RecoveredState {
    pub replica: Replica,
    pub outbox: Outbox,
    pub engine: Engine,
    pub wal: wal::WalWriter,
    /// The copies of the checkpoint's root, which are overwritten in place.
    pub root_files: Vec<DataFile>,
}

/// Recovers the state in `directory`, which may be empty. `nonce` must be random at each start.
///
/// An empty directory starts with `map`: a new cluster's first map, or a list of seeds. A stored map of
/// the same cluster takes precedence. One of another cluster or of an earlier release is replaced,
/// which the caller permits only if the directory holds the token of `map`.
pub fn recover_state(
    directory: &Directory,
    identity: Identity,
    map: Arc<ClusterMap>,
    options: &StorageOptions,
    nonce: u64,
) -> Result<RecoveredState, OpenError> {
    // The previous process may have renamed or created a file without an fsync.
    directory.sync()?;
    let (mut store, ReplayedStore { mut replica, replay, damaged_tails }) =
        open_and_replay_store(directory, &identity, &map, options, nonce)?;
    replica.set_repair_rate(options.repair_bytes_per_s);
    replica.set_copy_request_bytes((options.transfer_slice_page_count * PAGE_SIZE) as u64);
    replica.set_staging_bytes(options.dedicated_file_bytes);
    replica.set_scarce_log_count(options.scarce_log_count);
    replica.set_gap_buffer_bytes(options.gap_buffer_bytes);
    replica.set_page_length(options.max_listed_log_count);
    if replica.get_map().cluster_id != map.cluster_id {
        enter_cluster(directory, &mut store, &mut replica, map)?;
    }
    let committer = &mut store.committer;
    committer.write_root_at_start(directory)?;
    let root_files = committer.get_root_files().open_copies(directory)?;
    let mut outbox = Outbox::new(replay.next_lsn, replay.replayed_bytes);
    if committer.root.has_lost_state {
        count_branch("recovery: lost state detected");
        tracing::error!("the data directory is damaged; recovering from peers");
    }
    if !has_bug(Bug::IgnoreLostIndexBlock) {
        committer.root.iter_lost_shards().for_each(|id| replica.record_lost_logs(id, &mut outbox));
    }
    replica.start(committer.root.has_lost_every_shard(), &mut outbox);
    if is_index_verification_due(directory)? {
        remove_unused_file(directory, VERIFICATION_FILE_NAME)?;
    }
    store.remove_unused_files(directory)?;
    store.damaged_copy_count += replay.count_damaged_root_copies();
    let wal = replay.open_writer(options, nonce)?;

    let add_copy_number = |(id, reason)| {
        (id, store.inventory.get_entry(id).map_or(0, |entry| entry.copy_number), reason)
    };
    let damaged_layers = std::mem::take(&mut store.damaged_layers);
    let damaged_layers: Vec<_> = damaged_layers.into_iter().map(add_copy_number).collect();
    let mut engine = Engine::new(store, &replica, options.clone(), nonce);
    engine.orphan_names = directory.list()?;
    engine.orphan_names.retain(|name| name.starts_with(root::ORPHAN_PREFIX));
    damaged_tails.into_iter().for_each(|id| engine.checkpointer.request_capture(id, true));
    for (id, copy_number, reason) in damaged_layers {
        engine.handle_damage(
            id,
            copy_number,
            &PageError::from(StorageError::Damaged(reason)),
            &mut replica,
        );
    }
    Ok(RecoveredState { replica, outbox, engine, wal, root_files })
}

/// Opens and replays the store. If its index has damage, it repairs that and begins again. If a footer
/// is lost, it begins with an empty store.
fn open_and_replay_store(
    directory: &Directory,
    identity: &Identity,
    map: &Arc<ClusterMap>,
    options: &StorageOptions,
    nonce: u64,
) -> Result<(OpenStore, ReplayedStore), OpenError> {
    let mut repairs_index = is_index_verification_due(directory)?;
    loop {
        let mut store = open_store(directory, identity.clone(), map.clone(), nonce)?;
        if store.committer.root.migration != MigrationPhase::Finished {
            format1::finish_migration(directory, &mut store, options)?;
        }
        let repair = repairs_index.then(|| repair_index(directory, &mut store));
        if let Some(lost_shards) = discard_index_damage(repair.transpose())?
            && let Some(replayed) =
                replay_store(directory, &mut store, lost_shards.unwrap_or_default(), nonce)?
        {
            return Ok((store, replayed));
        }
        if std::mem::replace(&mut repairs_index, true) {
            count_branch("recovery: index lost");
            let files = (identity.clone(), store.committer.get_root_files().clone());
            let map = (map.cluster_id, map.clone());
            create_store(directory, files, map, MigrationPhase::Finished, nonce)?;
        }
    }
}

fn discard_index_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Damaged(reason)) => {
            tracing::error!(reason, "both copies of a part of the index are damaged");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Gives the root in memory an index without lost blocks. Returns the shards that had one.
fn repair_index(
    directory: &Directory,
    store: &mut OpenStore,
) -> Result<BTreeSet<ShardId>, StorageError> {
    let OpenStore { inventory, committer, .. } = store;
    if committer.root.runs.is_empty() {
        return Ok(BTreeSet::new());
    }
    let number = inventory.allocate_number();
    let (run, lost_shards) = repair_runs(directory, &committer.root.runs, &committer.map, number)?;
    tracing::warn!(?lost_shards, "the index was written again without its lost blocks");
    committer.root.runs = vec![run];
    Ok(lost_shards)
}

/// The state in a catalog and its WAL.
pub(crate) struct ReplayedStore {
    pub replica: Replica,
    replay: wal::Replay,
    damaged_tails: Vec<DatabaseId>,
}

/// Rebuilds the replica of `store`, and notes damage in its root, with the `lost_shards` of a repair
/// of the index. It changes no data. Returns `None` if the index needs a repair.
pub(crate) fn replay_store(
    directory: &Directory,
    store: &mut OpenStore,
    lost_shards: BTreeSet<ShardId>,
    nonce: u64,
) -> Result<Option<ReplayedStore>, StorageError> {
    let OpenStore { inventory, committer, .. } = store;
    let mut replica = Replica::new(committer.map.clone(), committer.root.identity.node, nonce);
    let entries: Vec<_> = inventory.iter_entries(None).collect();
    let mut damaged_tails = Vec::new();
    for batch in entries.chunks(TAIL_BATCH_COUNT) {
        damaged_tails.extend(restore_logs(directory, batch, &mut replica)?);
    }
    if discard_index_damage(open_index(directory, store, &mut replica))?.is_none() {
        return Ok(None);
    }
    let OpenStore { inventory, committer, .. } = store;
    for (id, record) in &committer.shards {
        replica.replay(committer.root.wal.get_start_lsn(), Change::Shard(*id, record.clone()));
    }
    let (mut is_loss_in_shards, mut staged) = (false, BTreeMap::new());
    let replay = wal::replay_wal(directory, committer.root.wal, |lsn, change| {
        is_loss_in_shards |=
            matches!(change, Change::Shard(..)) && lsn >= committer.root.lost_state_lsn;
        if let Change::Log(id, _) = change
            && !replica.is_log_resident(id)
            && let Some(entry) = inventory.index.find_entry(id)
        {
            count_branch("recovery: idle log changed in the WAL");
            replica.load_idle_log(id, entry.restore_log(Vec::new()));
            inventory.load_entry(id, entry.into());
        }
        let is_captured = matches!(&change, Change::Log(id, _)
            if inventory.get_resident_entry(*id).is_some_and(|entry| lsn < entry.end_lsn));
        if is_captured {
            return;
        }
        let installation = match &change {
            Change::Log(id, LogChange::InstallStaged { state, layers }) => {
                Some((*id, LogState::clone(state), layers.clone()))
            }
            _ => None,
        };
        replica.replay(lsn, change);
        if let Some((id, state, layers)) = installation {
            count_branch("recovery: staged copy replayed");
            let log = replica.get_log(id).expect("the change has created it");
            staged.insert(id, Arc::new(build_staged_entry(log, state, &layers, lsn)));
        }
    })?;

    committer.root.has_lost_state &= !is_loss_in_shards;
    if replay.has_damage || !damaged_tails.is_empty() {
        committer.root.record_loss(None, replay.next_lsn);
    } else if !lost_shards.is_empty() {
        committer.root.record_loss(Some(lost_shards), replay.next_lsn);
    }
    staged.retain(|id, entry| {
        replica.get_log(*id).is_some_and(|log| log.pages.copy_number == entry.copy_number)
    });
    store.add_staged_entries(directory, staged);
    let replayed = ReplayedStore { replica, replay, damaged_tails };
    discard_index_damage(store.inventory.index.get_failure().cloned().map_or(Ok(replayed), Err))
}

/// Opens the index, and passes on the totals of the entries that the catalog does not replace.
fn open_index(
    directory: &Directory,
    store: &mut OpenStore,
    replica: &mut Replica,
) -> Result<(), StorageError> {
    let OpenStore { inventory, committer, .. } = store;
    inventory.index = Arc::new(IdleIndex::open(directory, &committer.root.runs)?);
    let resident_ids = inventory.iter_entries(None).map(|(id, _)| id);
    let totals = inventory.index.read_totals(&committer.map, resident_ids)?;
    replica.set_idle_logs(inventory.index.clone(), totals.logs);
    for (id, bytes) in totals.file_bytes {
        // A read or the scrub reports a file that is missing.
        let read_length =
            || directory.open(&id.to_string()).and_then(|it| it.get_length()).unwrap_or(0);
        inventory.add_idle_file(id, bytes as u64, read_length);
    }
    Ok(())
}

/// Replaces the stored map with `map`, in one commit. The maps in the WAL then have lower versions.
fn enter_cluster(
    directory: &Directory,
    store: &mut OpenStore,
    replica: &mut Replica,
    map: Arc<ClusterMap>,
) -> Result<(), OpenError> {
    if map.version <= replica.get_map().version {
        return Err(OpenError::InterruptedFounding);
    }
    replica.enter_cluster(map.clone());
    (store.committer.map, store.committer.shards) = (map, replica.iter_shard_records().collect());
    Ok(store.commit(directory)?)
}

/// Reads the root and the catalog, or writes the first ones.
fn open_store(
    directory: &Directory,
    identity: Identity,
    map: Arc<ClusterMap>,
    nonce: u64,
) -> Result<OpenStore, OpenError> {
    let (stored, root_files) = RootFiles::read(directory, &identity)?;
    let (mut migration, cluster_id, mut map) = (MigrationPhase::Finished, map.cluster_id, map);
    match stored {
        StoredRoot::Current(root) => {
            root.identity.require(&identity)?;
            let root = Root { cluster_id, ..root };
            match root.catalog.read(directory, identity.shard_count) {
                Ok(catalog) => return Ok(OpenStore::new(directory, root, root_files, catalog)?),
                Err(StorageError::Damaged(reason)) => {
                    tracing::error!(reason, "both copies of the catalog are damaged");
                }
                Err(error) => return Err(error.into()),
            }
        }
        StoredRoot::Format1(copies) => {
            if let Some(stored_map) = format1::begin_migration(directory, &copies, &identity)? {
                (migration, map) = (MigrationPhase::Converting, stored_map);
            }
        }
        StoredRoot::Missing => {}
    }
    create_store(directory, (identity, root_files), (cluster_id, map), migration, nonce)
}

/// Writes a first root and catalog. Unless a migration needs them, any earlier files become orphans.
fn create_store(
    directory: &Directory,
    (identity, root_files): (Identity, RootFiles),
    (cluster_id, map): (Option<ClusterId>, Arc<ClusterMap>),
    migration: MigrationPhase,
    nonce: u64,
) -> Result<OpenStore, OpenError> {
    let has_lost_state = migration == MigrationPhase::Finished && orphan_files(directory, nonce)?;
    let root = Root::new(identity, wal::create_wal(directory, nonce)?);
    let root = Root { has_lost_state, migration, cluster_id, ..root };
    let mut store = OpenStore::new(directory, root, root_files, Catalog::new(map))?;
    store.commit(directory)?;
    Ok(store)
}

fn is_root_file(name: &str) -> bool {
    root::FILE_NAMES.contains(&name.trim_end_matches(SPARE_SUFFIX))
}

/// A first start that ended before it wrote the root leaves a catalog, and none of these files.
pub(crate) fn is_data_file(name: &str) -> bool {
    is_root_file(name)
        || wal::is_segment_file(name)
        || FileId::parse(name).is_some()
        || format1::is_format1_file(name)
}

/// Renames the files of a directory without a root or a catalog, since nothing is deleted on one
/// node's word. Returns whether it has any orphan: until the new root is written, they are the
/// record of the damage.
fn orphan_files(directory: &Directory, nonce: u64) -> Result<bool, StorageError> {
    let mut names = directory.list()?;
    let has_orphans = names.iter().any(|name| name.starts_with(root::ORPHAN_PREFIX));
    if !names.iter().any(|name| is_data_file(name)) {
        return Ok(has_orphans);
    }
    names.retain(|name| is_data_file(name) || parse_catalog_name(name).is_some());
    // A root must not outlive a file that it refers to, or a later start could find it readable.
    names.sort_by_key(|name| !is_root_file(name));
    for name in &names {
        let orphan_name = format!("{}{nonce:016x}-{name}", root::ORPHAN_PREFIX);
        directory.rename_unless_damaged(name, &orphan_name, name)?;
        if is_root_file(name) {
            directory.sync()?;
        }
    }
    directory.sync()?;
    Ok(true)
}

/// Restores the logs of `entries` with their tails. Returns those that lost records.
fn restore_logs(
    directory: &Directory,
    entries: &[(DatabaseId, &Arc<Entry>)],
    replica: &mut Replica,
) -> Result<Vec<DatabaseId>, StorageError> {
    let (mut source, mut damaged) = (Source::new_direct(directory), Vec::new());
    source.preload(entries.iter().flat_map(|(_, entry)| &entry.tail).map(|tail| &tail.extent));
    for &(id, entry) in entries {
        let mut records = Vec::new();
        for tail in &entry.tail {
            match read_tail(&mut source, id, tail) {
                Ok(stored) => records.extend(stored),
                Err(StorageError::Damaged(reason)) => {
                    count_branch("recovery: damaged tail detected");
                    tracing::error!(database = %id, reason, "stored records are damaged");
                    damaged.push(id);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        replica.restore_log(id, entry.restore_log(records));
    }
    Ok(damaged)
}
