//! The markers of damage, which any process writes to the bucket once it has read a damaged object.
//!
//! They are the only record of it. A point is listed as damaged if one of its layers has a marker, and
//! no new point builds on such a layer.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use pagegate_protocol::ShardId;

use crate::chain::READ_CONCURRENCY;
use crate::{Archive, ArchiveError, LayerReference, ListedPoint, Manifest, PointSummary};

const DAMAGE_PREFIX: &str = "damage";

/// What a marker names.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// An object of this layer, or a snapshot that it names. The marker goes if it reads as intact later.
    Layer(ShardId, LayerReference),
    /// The chain that ends with this layer gives no database, although each object has its checksums.
    Chain(ShardId, LayerReference),
    Manifest(PointSummary),
}

impl Damage {
    fn format_key(self) -> String {
        let (kind, shard, layer) = match self {
            Self::Layer(shard, layer) => ("layer", shard, layer),
            Self::Chain(shard, layer) => ("chain", shard, layer),
            Self::Manifest(summary) => return format!("{DAMAGE_PREFIX}/{}", summary.format_name()),
        };
        format!("{DAMAGE_PREFIX}/{kind}.{shard}.{}", layer.writer.format_name())
    }
}

/// The key of each marker, and the bucket's time at which it was written.
#[derive(Clone, Debug, Default)]
pub struct DamageMarkers(HashMap<String, SystemTime>);

impl DamageMarkers {
    pub fn contains(&self, damage: Damage) -> bool {
        !self.0.is_empty() && self.0.contains_key(&damage.format_key())
    }

    pub fn is_chain_damaged(&self, shard: ShardId, layers: &[LayerReference]) -> bool {
        let has_marker = |layer: &LayerReference| {
            self.contains(Damage::Layer(shard, *layer))
                || self.contains(Damage::Chain(shard, *layer))
        };
        layers.iter().any(has_marker)
    }

    fn has_damaged_chain(&self, manifest: &Manifest) -> bool {
        let mut chains = manifest.map.iter_shards().zip(&manifest.shards);
        chains.any(|(shard, chain)| self.is_chain_damaged(shard, &chain.layers))
    }

    /// Counts the markers that are younger than `age` at the bucket's time `now`.
    pub fn count_recent(&self, age: Duration, now: SystemTime) -> usize {
        self.0.values().filter(|time| now.duration_since(**time).unwrap_or_default() < age).count()
    }
}

impl Archive {
    pub async fn list_damage(&self) -> Result<DamageMarkers, ArchiveError> {
        let objects = self.list_objects(DAMAGE_PREFIX).await?.into_iter();
        Ok(DamageMarkers(objects.map(|object| (object.key, object.modified)).collect()))
    }

    /// Writes the marker of `damage`. `reason` is its text, which only operators read.
    pub async fn mark_damage(&self, damage: Damage, reason: &str) -> Result<(), ArchiveError> {
        let key = damage.format_key();
        tracing::error!(reason, marker = key, "the archive is damaged");
        self.write_object(&key, format!("{reason}\n").into()).await
    }

    /// Marks the cause of `error`, with which a read of the retained chain `layers` has failed.
    pub async fn mark_damaged_chain(
        &self,
        shard: ShardId,
        layers: &[LayerReference],
        error: &ArchiveError,
    ) -> Result<(), ArchiveError> {
        let ArchiveError::Damaged { key, .. } = error else { return Ok(()) };
        // Only a daily layer names snapshots, and it is the first of its chain.
        let names_object = |(index, layer): &(usize, &LayerReference)| {
            key.starts_with(&format!("{}.", layer.writer.format_stem(shard, None)))
                || *index == 0 && key.starts_with("snapshots/")
        };
        let damage = match layers.iter().enumerate().find(names_object) {
            Some((_, layer)) => Some(Damage::Layer(shard, *layer)),
            None => layers.last().map(|last| Damage::Chain(shard, *last)),
        };
        match damage {
            Some(damage) => self.mark_damage(damage, &error.to_string()).await,
            None => Ok(()),
        }
    }

    pub(crate) async fn unmark_damage(&self, damage: Damage) -> Result<(), ArchiveError> {
        self.delete_objects(vec![damage.format_key()]).await
    }

    /// Deletes the markers that are older than `age`. A scrub writes one again if its layer still exists.
    pub(crate) async fn expire_damage(
        &self,
        age: Duration,
        now: SystemTime,
    ) -> Result<(), ArchiveError> {
        let mut markers = self.list_damage().await?.0;
        markers.retain(|_, time| now.duration_since(*time).unwrap_or_default() >= age);
        self.delete_objects(markers.into_keys().collect()).await
    }

    /// Returns for each of `points` whether it needs an object that is known to be damaged. Without a
    /// marker it reads no manifest.
    pub async fn find_damaged_points(
        &self,
        points: &[ListedPoint],
    ) -> Result<Vec<bool>, ArchiveError> {
        let markers = &self.list_damage().await?;
        if markers.0.is_empty() {
            return Ok(vec![false; points.len()]);
        }
        let is_damaged = |point: &ListedPoint| {
            let summary = point.summary;
            async move {
                match self.read_manifest(&summary).await {
                    Err(error) if error.is_damage() => Ok(true),
                    result => result.map(|manifest| markers.has_damaged_chain(&manifest)),
                }
            }
        };
        let checks: Vec<_> = points.iter().map(is_damaged).collect();
        stream::iter(checks).buffered(READ_CONCURRENCY).try_collect().await
    }
}
