//! Reads a data directory without changing it, so that its previous release still opens it.

use std::collections::BTreeSet;

use pagegate_protocol::founding::{DirectoryContents, StoredState, sample_generations};
use pagegate_protocol::{ClusterId, MemberState, ShardId, StoredShard, codec};
use pagegate_replication::replica::Replica;
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::OpenStore;
use crate::recovery::{is_data_file, replay_store};
use crate::root::{MigrationPhase, ORPHAN_PREFIX, RootFiles, StoredRoot};
use crate::{Directory, Identity, OpenError, StorageError, format1};

/// Returns the cluster id in the root of `directory`. A root of format 1 or 2 has none.
pub fn read_cluster_id(
    directory: &Directory,
    identity: &Identity,
) -> Result<Option<ClusterId>, OpenError> {
    Ok(match RootFiles::read(directory, identity)?.0 {
        StoredRoot::Current(root) => root.cluster_id,
        StoredRoot::Format1(_) | StoredRoot::Missing => None,
    })
}

/// Returns what a start would recover from `directory`.
pub fn inspect_directory(
    directory: &Directory,
    identity: &Identity,
) -> Result<DirectoryContents, OpenError> {
    let (stored, root_files) = RootFiles::read(directory, identity)?;
    let recovered = match stored {
        StoredRoot::Current(root) => {
            root.identity.require(identity)?;
            match root.catalog.read(directory, identity.shard_count) {
                Err(StorageError::Damaged(_)) => None,
                Ok(_) if root.migration == MigrationPhase::Converting => {
                    let recovered = format1::inspect_saved_manifest(directory)?;
                    recovered.map(|(replica, is_damaged)| {
                        describe_replica(&replica, |_| is_damaged || root.has_lost_state)
                    })
                }
                catalog => {
                    let mut store = OpenStore::new(directory, root, root_files, catalog?)?;
                    let replayed = replay_store(directory, &mut store, BTreeSet::new(), 0)?;
                    let root = &store.committer.root;
                    let has_lost_state = |id| {
                        root.has_lost_every_shard() || root.iter_lost_shards().any(|it| it == id)
                    };
                    let state = replayed.map(|it| describe_replica(&it.replica, has_lost_state));
                    state.filter(|_| store.inventory.index.get_failure().is_none())
                }
            }
        }
        StoredRoot::Format1(copies) => format1::inspect_manifests(directory, &copies, identity)?
            .map(|(replica, is_damaged)| describe_replica(&replica, |_| is_damaged)),
        StoredRoot::Missing => None,
    };
    let holds_data = |name: &String| is_data_file(name) || name.starts_with(ORPHAN_PREFIX);
    Ok(match recovered {
        Some(state) => DirectoryContents::Stored(state),
        None if directory.list()?.iter().any(holds_data) => DirectoryContents::Unreadable,
        None => DirectoryContents::Empty,
    })
}

fn describe_replica(replica: &Replica, has_lost_state: impl Fn(ShardId) -> bool) -> StoredState {
    let shards = replica.iter_stored_shards().map(|(id, shard)| {
        let state = if has_lost_state(id) { MemberState::Lost } else { shard.state };
        (id, StoredShard { state, ..shard })
    });
    let (map, records) = (replica.get_map().clone(), Vec::from_iter(replica.iter_shard_records()));
    let nonces = records.iter().map(|(id, record)| (*id, record.nonces)).collect();
    let sample_shard = |id| {
        let logs = replica.iter_logs_in(map.get_id_range(id));
        (id, sample_generations(logs.map(|(_, log)| log.compute_state())))
    };
    let ids = records.iter().map(|(id, _)| *id).filter(|_| map.cluster_id.is_none());
    let generation_samples = ids.map(sample_shard).collect();
    let fingerprint = xxh3_64(&codec::encode(&(&map, records)));
    StoredState { map, shards: shards.collect(), nonces, generation_samples, fingerprint }
}
