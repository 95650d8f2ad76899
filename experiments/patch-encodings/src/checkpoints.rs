//! Feeds one database's commits to a storage node, and measures its checkpoints.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use pagegate_protocol::{
    ClusterMap, DatabaseName, Generation, NodeId, NodeInfo, PAGE_SIZE, Position, Record,
    RecordKind, Request, Role, patch,
};
use pagegate_replication::replica::ConnectionId;
use pagegate_store::{DirectoryDisk, Identity, JobContext, StorageOptions, recover_node};

/// Returns the bytes that the checkpoints of `lists` write, and their time.
pub fn run_checkpoints(file: &[u8], lists: &[Vec<u8>], interval: usize) -> Result<(u64, Duration)> {
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(DirectoryDisk::lock(directory.path())?);
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 1)?);
    let identity = Identity { cluster_id: String::new(), node: NodeId(0), shard_count: 1 };
    let options = StorageOptions { scrub_interval: Duration::MAX, ..StorageOptions::default() };
    let (mut node, mut wal) = recover_node(&*disk, identity, map, options.clone(), 1)?;
    let context = JobContext::new(disk.clone(), options.clone());
    let name: DatabaseName = "room".parse()?;
    let mut import = vec![Vec::new(); file.len() / PAGE_SIZE];
    for (index, page) in file.as_chunks().0.iter().enumerate() {
        patch::encode_difference(index as u32, None, page, &mut import[index]);
    }
    let (mut previous, mut page_count, mut now) = (Position::default(), 0, Duration::ZERO);
    let mut totals = None;
    for group in std::iter::once(&import[..]).chain(lists.chunks(interval)) {
        for list in group {
            let ends = patch::iter_patches(list).map(|patch| patch.page_index + 1);
            page_count = ends.fold(page_count, u32::max);
            let (generation, kind) = (Generation::default(), RecordKind::Batch);
            let file_size = u64::from(page_count) * PAGE_SIZE as u64;
            let record = Record::seal(generation, previous, kind, 0, file_size, list.clone().into());
            previous = record.get_position();
            let (database, durable_index) = (name.to_id(), previous.index);
            let request = Request::Append { database, config_epoch: 1, record, durable_index };
            node.handle_request(ConnectionId(0), Role::Host, request, now);
        }
        let mut group = node.take_group().expect("records were added");
        wal.write_group(&*disk, &mut group)?;
        node.complete_group(group);
        now += options.checkpoint_interval;
        let (start_bytes, start) = (disk.get_written_bytes(), Instant::now());
        while let Some(job) = node.take_job(now) {
            node.complete_job(job.run(&context, |_, _| ())?, now);
        }
        // The import's checkpoint does not count.
        totals = Some(totals.map_or((0, Duration::ZERO), |(bytes, elapsed)| {
            (bytes + disk.get_written_bytes() - start_bytes, elapsed + start.elapsed())
        }));
    }
    assert_eq!(node.get_status().damage_count, 0);
    Ok(totals.unwrap_or_default())
}
