//! The points of an archive, and the gaps between them.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, stream};
use pagegate_protocol::DatabaseId;

use crate::chain::READ_CONCURRENCY;
use crate::{
    Archive, ArchiveError, Manifest, PointSummary, StoredManifest, Tier, Version, WriterId,
};

/// A point may be late by its period and this much before there is a gap.
const GAP_TOLERANCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedPoint {
    /// With the point's highest tier.
    pub summary: PointSummary,
    /// The lowest tier that still retains the point, and so its successor.
    lowest_tier: Tier,
}

impl ListedPoint {
    /// Returns whether later points should exist by `time`.
    pub fn is_outdated_at(&self, time: SystemTime) -> bool {
        let period = self.lowest_tier.get_period(self.summary.interval);
        time > self.summary.time + 2 * period + GAP_TOLERANCE
    }
}

/// One database at one point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatabaseState {
    /// The point lacks it, or is damaged.
    Unknown,
    Absent,
    Present {
        file_size: u64,
        commit_sequence: u64,
    },
}

impl Archive {
    /// Returns the state of the database `id` at each of `points`. It reads each index once.
    pub async fn read_history(
        &self,
        points: &[ListedPoint],
        id: DatabaseId,
    ) -> Result<Vec<DatabaseState>, ArchiveError> {
        let reads: Vec<_> = points.iter().map(|point| self.read_manifest(&point.summary)).collect();
        let mut manifests = stream::iter(reads).buffered(READ_CONCURRENCY);
        let (mut states, mut layer_states) = (Vec::new(), HashMap::new());
        while let Some(manifest) = manifests.next().await {
            let state = async { self.find_state(&manifest?, id, &mut layer_states).await };
            states.push(match state.await {
                Err(error) if error.is_damage() => {
                    tracing::warn!(%error, "a point cannot be read");
                    DatabaseState::Unknown
                }
                result => result?,
            });
        }
        Ok(states)
    }

    /// `layer_states` has the entry of `id` in each layer that was read before.
    async fn find_state(
        &self,
        manifest: &Manifest,
        id: DatabaseId,
        layer_states: &mut HashMap<WriterId, Option<DatabaseState>>,
    ) -> Result<DatabaseState, ArchiveError> {
        let shard = manifest.map.get_shard(id);
        let chain = &manifest.shards[shard.0 as usize];
        if !chain.coverage.includes(id) {
            return Ok(DatabaseState::Unknown);
        }
        for layer in chain.layers.iter().rev() {
            let state = match layer_states.get(&layer.writer) {
                Some(state) => *state,
                None => {
                    let entries = self.read_index(shard, *layer).await?.entries;
                    let entry = entries.iter().find(|entry| entry.database == id);
                    entry.map(|entry| match *entry.get_version() {
                        Version { exists: false, .. } => DatabaseState::Absent,
                        Version { file_size, commit_sequence, .. } => {
                            DatabaseState::Present { file_size, commit_sequence }
                        }
                    })
                }
            };
            layer_states.insert(layer.writer, state);
            if let Some(state) = state {
                return Ok(state);
            }
        }
        Ok(DatabaseState::Absent)
    }

    /// Lists the complete points, oldest first.
    pub async fn list_points(&self) -> Result<Vec<ListedPoint>, ArchiveError> {
        let manifests = self.list_manifests().await?;
        let points = manifests.chunk_by(|left, right| left.summary.id == right.summary.id);
        let describe = |tiers: &[StoredManifest]| ListedPoint {
            summary: tiers[tiers.len() - 1].summary,
            lowest_tier: tiers[0].summary.tier,
        };
        Ok(points.map(describe).collect())
    }
}
