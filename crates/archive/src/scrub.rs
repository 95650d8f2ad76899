//! Reads the objects that points need, and marks the layers that are damaged.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pagegate_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::chain::READ_CONCURRENCY;
use crate::layer::Extent;
use crate::manifest::format_manifest_key;
use crate::{
    Archive, ArchiveError, Damage, DamageMarkers, LayerReference, Manifest, PointSummary, WriterId,
};

/// What a paced request counts as at least, which bounds the rate of requests too.
const MIN_REQUEST_BYTES: usize = 512 << 10;

/// A layer to verify.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScrubbedLayer {
    layer: LayerReference,
    /// A manifest that refers to it. Once that has expired, the layer may be missing as garbage.
    referrer: PointSummary,
    has_marker: bool,
}

/// For each shard, the layers of some manifests.
#[derive(Debug, Default)]
pub struct ScrubPlan(BTreeMap<ShardId, BTreeMap<WriterId, ScrubbedLayer>>);

impl ScrubPlan {
    /// Adds the layers that `manifest` has for the shards that are `is_selected`.
    pub fn add_manifest(
        &mut self,
        manifest: &Manifest,
        markers: &DamageMarkers,
        is_selected: impl Fn(ShardId) -> bool,
    ) {
        let referrer = manifest.summary;
        let chains = manifest.map.iter_shards().zip(&manifest.shards);
        for (shard, chain) in chains.filter(|(shard, _)| is_selected(*shard)) {
            for &layer in &chain.layers {
                let has_marker = markers.contains(Damage::Layer(shard, layer));
                let added = ScrubbedLayer { layer, referrer, has_marker };
                let known = self.0.entry(shard).or_default().entry(layer.writer).or_insert(added);
                // This one expires last.
                if (referrer.tier, referrer.id) > (known.referrer.tier, known.referrer.id) {
                    *known = added;
                }
            }
        }
    }

    /// Returns the layers of each shard that has any, newest first.
    pub fn into_shards(self) -> Vec<(ShardId, Vec<ScrubbedLayer>)> {
        let sort_layers = |(shard, layers): (ShardId, BTreeMap<_, _>)| {
            let mut layers: Vec<ScrubbedLayer> = layers.into_values().collect();
            layers.sort_by_key(|it| std::cmp::Reverse(it.layer.point));
            (shard, layers)
        };
        self.0.into_iter().map(sort_layers).collect()
    }
}

/// Verifies the layers of one shard.
struct Scrubber<'a> {
    archive: &'a Archive,
    shard: ShardId,
    mib_per_s: Option<NonZeroU32>,
    /// The result for each snapshot that was read. Many daily layers name the same one.
    snapshots: HashMap<String, Result<(), ArchiveError>>,
}

impl<'a> Scrubber<'a> {
    fn new(archive: &'a Archive, shard: ShardId, mib_per_s: Option<NonZeroU32>) -> Self {
        Self { archive, shard, mib_per_s, snapshots: HashMap::new() }
    }

    async fn wait_for_pace(&self, byte_count: usize) {
        if let Some(rate) = self.mib_per_s {
            let mib = byte_count.max(MIN_REQUEST_BYTES) as f64 / f64::from(1 << 20);
            tokio::time::sleep(Duration::from_secs_f64(mib / f64::from(rate.get()))).await;
        }
    }

    async fn verify_object(&self, key: &str, extents: &[Extent]) -> Result<(), ArchiveError> {
        let verify = |bytes: Bytes| {
            extents.iter().try_for_each(|extent| extent.extract(key, 0, &bytes).map(drop))?;
            Ok(bytes.len())
        };
        let result = self.archive.read_verified(key, None, verify).await;
        self.wait_for_pace(*result.as_ref().unwrap_or(&0)).await;
        result.map(drop)
    }

    async fn verify_layer(&mut self, layer: LayerReference) -> Result<(), ArchiveError> {
        self.wait_for_pace(layer.index.length as usize).await;
        let mut objects = BTreeMap::<_, Vec<_>>::new();
        for entry in self.archive.read_index(self.shard, layer).await?.entries {
            for delta in std::iter::once(entry.durable).chain(entry.undeclared) {
                let stem = delta.format_stem(self.shard, layer.writer, entry.database);
                for (_, extent) in delta.blocks {
                    let key = format!("{stem}.{}", extent.part);
                    objects.entry((key, delta.snapshot.is_some())).or_default().push(extent);
                }
            }
        }
        let mut snapshots = std::mem::take(&mut self.snapshots);
        let mut result = Ok(());
        objects.retain(|(key, _), _| {
            snapshots
                .get(key)
                .inspect(|known| result = result.clone().and((*known).clone()))
                .is_none()
        });
        let scrubber = &*self;
        let reads = objects.into_iter().map(|((key, is_snapshot), extents)| async move {
            (scrubber.verify_object(&key, &extents).await, key, is_snapshot)
        });
        let concurrency = if self.mib_per_s.is_some() { 1 } else { READ_CONCURRENCY };
        let mut reads = stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(concurrency);
        while result.is_ok()
            && let Some((own_result, key, is_snapshot)) = reads.next().await
        {
            snapshots.extend(is_snapshot.then(|| (key, own_result.clone())));
            result = own_result;
        }
        drop(reads);
        self.snapshots = snapshots;
        result
    }
}

impl Archive {
    /// Reads `layers` at up to `mib_per_s`, and updates their markers.
    pub async fn scrub_layers(
        &self,
        shard: ShardId,
        layers: &[ScrubbedLayer],
        mib_per_s: Option<NonZeroU32>,
    ) -> Result<(), ArchiveError> {
        let mut scrubber = Scrubber::new(self, shard, mib_per_s);
        for &ScrubbedLayer { layer, referrer, has_marker } in layers {
            let damage = Damage::Layer(shard, layer);
            match scrubber.verify_layer(layer).await {
                Ok(()) if has_marker => self.unmark_damage(damage).await?,
                // The collector deletes a manifest before its layers.
                Err(error) if error.is_damage() => {
                    if !has_marker && self.has_object(&format_manifest_key(&referrer)).await? {
                        self.mark_damage(damage, &error.to_string()).await?;
                    }
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Returns the newest chain of each shard, and all retained layers of those that are `is_selected`.
    /// It marks the manifests that are damaged.
    pub async fn plan_scrub(
        &self,
        is_selected: impl Fn(ShardId) -> bool,
    ) -> Result<ScrubPlan, ArchiveError> {
        let (manifests, markers) = (self.list_manifests().await?, self.list_damage().await?);
        let mut plan = ScrubPlan::default();
        for stored in &manifests {
            let damage = Damage::Manifest(stored.summary);
            match self.read_manifest(&stored.summary).await {
                Ok(manifest) => {
                    plan.add_manifest(&manifest, &markers, &is_selected);
                    if markers.contains(damage) {
                        self.unmark_damage(damage).await?;
                    }
                }
                Err(error) if !error.is_damage() => return Err(error),
                Err(error) => {
                    let key = format_manifest_key(&stored.summary);
                    if !markers.contains(damage) && self.has_object(&key).await? {
                        self.mark_damage(damage, &error.to_string()).await?;
                    }
                }
            }
        }
        if let Some(newest) = self.read_parent(&manifests).await? {
            plan.add_manifest(&newest, &markers, |_| true);
        }
        Ok(plan)
    }
}
