//! The manifest of format 1.
//!
//! ```text
//! file = "pagegate"  1:u32le  postcard(Manifest)  crc32c(all before):u32le
//! ```
//!
//! The protocol types in it still decode the bytes of format 1.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pagegate_protocol::{
    ClusterMap, DatabaseId, Generation, Head, LogState, MAX_FILE_SIZE, NodeId, Record, ShardId,
    codec,
};
use pagegate_replication::replica::{BasePages, Log, PageCondition, PatchGroup, ShardRecord};
use serde::Deserialize;

use crate::Identity;
use crate::pages::MAX_COUNTER;
use crate::root::MAGIC;

#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) struct ImageLocation {
    pub file_number: u64,
    /// The valid part of the file.
    pub length: u64,
}

#[derive(Deserialize)]
pub(super) struct LogEntry {
    /// The log includes every change below this LSN.
    pub end_lsn: u64,
    pub image: Option<ImageLocation>,
    log: Bytes,
}

#[derive(Deserialize)]
struct StoredLog {
    promised: Generation,
    base: LogState,
    _image: Option<ImageLocation>,
    unwritten: Vec<Vec<(u64, Bytes)>>,
    is_damaged: bool,
    _copy_number: u64,
    records: Vec<Record>,
    durable_index: u64,
    _head: Head,
}

#[derive(Deserialize)]
pub(super) struct Manifest {
    authority_id: String,
    node: NodeId,
    shard_count: u32,
    pub sequence: u64,
    pub wal_salt: u64,
    /// Replay starts at `wal_start_lsn`. The WAL was durable up to `wal_end_lsn` at least.
    pub wal_start_lsn: u64,
    pub wal_end_lsn: u64,
    pub map: Arc<ClusterMap>,
    pub shards: Vec<(ShardId, ShardRecord)>,
    pub logs: BTreeMap<DatabaseId, LogEntry>,
}

impl Manifest {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode_file::<Self>(MAGIC, 1, bytes).ok().filter(|manifest| {
            manifest.map.shards.len() == manifest.shard_count as usize
                && manifest.map.check_successor(&manifest.map).is_ok()
        })
    }

    pub fn get_identity(&self) -> Identity {
        let (node, shard_count) = (self.node, self.shard_count);
        Identity { authority_id: self.authority_id.clone(), node, shard_count }
    }
}

impl LogEntry {
    pub fn decode_log(&self) -> Option<Log> {
        let log: StoredLog = codec::decode_next(&mut &self.log[..]).ok()?;
        if log.base.file_size > MAX_FILE_SIZE || log.base.head.position.index > MAX_COUNTER {
            return None;
        }
        let pages = BasePages {
            unwritten: log.unwritten.into_iter().map(PatchGroup::new).collect(),
            condition: if log.is_damaged { PageCondition::Damaged } else { PageCondition::Intact },
            ..BasePages::default()
        };
        Some(Log::restore(log.promised, log.base, pages, log.records, log.durable_index))
    }
}
