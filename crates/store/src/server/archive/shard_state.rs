//! What an archiver remembers of a shard between points, so that it need not read the chain again.

use std::collections::HashMap;

use pagegate_archive::{Archive, ArchiveError, Entry, LayerReference, PointId};
use pagegate_protocol::DatabaseId;
use pagegate_replication::points::{ArchivedLog, ListCursors};

use super::message::AssignedShard;

#[derive(Debug, Default)]
pub(super) struct ShardState {
    /// The chain that this describes: the token of its history, and the point of its last layer.
    history_token: u64,
    last_point: Option<PointId>,
    /// Each with the sequence number of the point of its layer.
    logs: HashMap<DatabaseId, (ArchivedLog, u64)>,
    pub cursors: ListCursors,
}

impl ShardState {
    pub async fn read(
        archive: &Archive,
        assigned: &AssignedShard,
        layers: &[LayerReference],
    ) -> Result<Self, ArchiveError> {
        let mut state = Self { history_token: assigned.config.history.token, ..Self::default() };
        for (index, entry) in archive.read_chain(assigned.shard, layers).await?.iter_entries() {
            state.add_entry(entry, layers[*index].point);
        }
        state.last_point = layers.last().map(|layer| layer.point);
        Ok(state)
    }

    pub fn is_parent_of(&self, assigned: &AssignedShard) -> bool {
        (self.history_token, self.last_point)
            == (assigned.config.history.token, assigned.last_point)
    }

    /// Adds an entry of the layer of `point`, which becomes the last one.
    pub fn add_entry(&mut self, entry: &Entry, point: PointId) {
        let log = ArchivedLog {
            head: entry.head,
            durable: entry.durable.version.position,
            has_undeclared_records: entry.undeclared.is_some(),
        };
        self.logs.insert(entry.database, (log, point.sequence));
        self.last_point = Some(point);
    }

    pub fn get_log(&self, id: DatabaseId) -> ArchivedLog {
        self.logs.get(&id).map(|(log, _)| *log).unwrap_or_default()
    }

    /// Returns the sequence number of the point at which `id` was last archived.
    pub fn find_sequence(&self, id: DatabaseId) -> Option<u64> {
        self.logs.get(&id).map(|(_, sequence)| *sequence)
    }
}
