//! The manifest, whose existence makes a point complete.

use std::sync::Arc;
use std::time::SystemTime;

use pagegate_protocol::{ClusterMap, DatabaseId, codec};
use serde::{Deserialize, Serialize};

use crate::chain::decode_object;
use crate::layer::FORMAT_VERSION;
use crate::{Archive, ArchiveError, LayerReference, PointSummary, Tier};

const MAGIC: &[u8; 8] = b"PGARCMAN";
pub(crate) const MANIFEST_PREFIX: &str = "points";

/// How far a shard's chain has the state of its point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// Every database is of the point's instant.
    Consistent,
    /// Every database but the listed ones is a member's from about that time.
    Recent(Vec<DatabaseId>),
    /// Any database may be older or absent. The chain is only a parent for later points.
    Outdated,
}

impl Coverage {
    pub(crate) fn includes(&self, id: DatabaseId) -> bool {
        match self {
            Self::Consistent => true,
            Self::Recent(missing_ids) => !missing_ids.contains(&id),
            Self::Outdated => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardManifest {
    /// Oldest first. Their tiers never rise.
    pub layers: Vec<LayerReference>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub summary: PointSummary,
    /// It has the cluster's id, each shard's history, and the namespaces and revocations.
    pub map: Arc<ClusterMap>,
    pub shards: Vec<ShardManifest>,
}

/// A manifest in a listing. A merged point has one for each of two tiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredManifest {
    pub summary: PointSummary,
    /// By the bucket's clock.
    pub completion_time: SystemTime,
}

pub(crate) fn format_manifest_key(summary: &PointSummary) -> String {
    format!("{MANIFEST_PREFIX}/{}", summary.format_name())
}

impl Manifest {
    /// Replaces the first layers of each chain with the equivalent ones of `merged`.
    pub fn apply_merge(&mut self, merged: &Self) {
        for (own, merged) in self.shards.iter_mut().zip(&merged.shards) {
            let last_point = merged.layers.last().map(|layer| layer.point);
            if let Some(last) = own.layers.iter().position(|it| Some(it.point) == last_point) {
                own.layers.splice(..=last, merged.layers.iter().copied());
            }
        }
    }
}

impl Archive {
    pub async fn write_manifest(&self, manifest: &Manifest) -> Result<(), ArchiveError> {
        let bytes = codec::encode_file(MAGIC, FORMAT_VERSION, manifest);
        self.write_object(&format_manifest_key(&manifest.summary), bytes.into()).await
    }

    pub async fn read_manifest(&self, summary: &PointSummary) -> Result<Manifest, ArchiveError> {
        let key = format_manifest_key(summary);
        let decode = |bytes: bytes::Bytes| {
            let manifest: Manifest = decode_object(MAGIC, &key, &bytes)?;
            if manifest.map.cluster_id != Some(self.get_cluster_id()) {
                Err(ArchiveError::from_damage(&key, "is of another cluster"))
            } else if manifest.summary != *summary
                || manifest.shards.len() != manifest.map.shards.len()
            {
                Err(ArchiveError::from_damage(&key, "is the manifest of another point"))
            } else {
                Ok(manifest)
            }
        };
        self.read_verified(&key, None, decode).await
    }

    /// Lists the manifests by their points, and then by their tiers.
    pub async fn list_manifests(&self) -> Result<Vec<StoredManifest>, ArchiveError> {
        let objects = self.list_objects(MANIFEST_PREFIX).await?.into_iter();
        let manifests = objects.filter_map(|object| {
            let summary = PointSummary::parse_name(&object.name)?;
            Some(StoredManifest { summary, completion_time: object.modified })
        });
        let mut manifests: Vec<_> = manifests.collect();
        manifests.sort_by_key(|manifest| (manifest.summary.id, manifest.summary.tier));
        Ok(manifests)
    }

    /// Returns the newest intact one of `manifests`, with its chains shortened by the newest merge.
    pub async fn read_parent(
        &self,
        manifests: &[StoredManifest],
    ) -> Result<Option<Manifest>, ArchiveError> {
        let Some(mut parent) = self.read_first_intact(manifests.iter().rev().collect()).await?
        else {
            return Ok(None);
        };
        let merges = manifests.iter().rev().filter(|it| it.summary.tier > Tier::Minute);
        let merges = merges.filter(|it| it.summary.id < parent.summary.id);
        if let Some(merged) = self.read_first_intact(merges.take(1).collect()).await? {
            parent.apply_merge(&merged);
        }
        Ok(Some(parent))
    }

    async fn read_first_intact(
        &self,
        manifests: Vec<&StoredManifest>,
    ) -> Result<Option<Manifest>, ArchiveError> {
        for manifest in manifests {
            match self.read_manifest(&manifest.summary).await {
                Err(error) if error.is_damage() => tracing::error!(%error, "a point is skipped"),
                result => return result.map(Some),
            }
        }
        Ok(None)
    }
}
