//! Decides which points are merged and which expire, and deletes what no point needs.
//!
//! All times are the bucket's, so no node's clock can shorten the retention.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use pagegate_protocol::ShardId;
use serde::{Deserialize, Serialize};

use crate::manifest::{MANIFEST_PREFIX, format_manifest_key};
use crate::{
    Archive, ArchiveError, LayerReference, Manifest, PointSummary, StoredManifest, Tier, WriterId,
};

/// The layers of one tier in a chain at which they are merged early, as after many requested points.
const MAX_TIER_LAYER_COUNT: usize = 100;
/// How long a due merge waits for a consistent point.
const CONSISTENCY_TIMEOUT: Duration = Duration::from_mins(15);

/// How long a point of each tier stays after its successor in that tier is complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    #[serde(with = "humantime_serde")]
    pub minute: Duration,
    #[serde(with = "humantime_serde")]
    pub hourly: Duration,
    #[serde(with = "humantime_serde")]
    pub daily: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        let [minute, hourly, daily] = [6, 3 * 24, 30 * 24].map(Duration::from_hours);
        Self { minute, hourly, daily }
    }
}

fn compute_age(time: SystemTime, now: SystemTime) -> Duration {
    now.duration_since(time).unwrap_or_default()
}

impl Retention {
    /// Returns the longest time for which the archive keeps superseded or deleted bytes: until the
    /// next daily point, then its predecessor's retention, and a day for merges and the collector.
    pub fn get_erasure_bound(&self) -> Duration {
        self.daily.saturating_add(Duration::from_hours(48))
    }

    fn get_duration(&self, tier: Tier) -> Duration {
        match tier {
            Tier::Minute => self.minute,
            Tier::Hourly => self.hourly,
            Tier::Daily => self.daily,
        }
    }

    /// Returns whether the manifest at `index` of a whole listing has expired.
    fn is_expired(&self, manifests: &[StoredManifest], index: usize, now: SystemTime) -> bool {
        let own = manifests[index].summary;
        let mut later = manifests[index..].iter().filter(|it| it.summary.id > own.id);
        // `cluster recover` needs a consistent point, so the last one stays as long as any may.
        let is_last_consistent =
            own.is_consistent && !later.clone().any(|it| it.summary.is_consistent);
        let duration = if is_last_consistent { self.daily } else { self.get_duration(own.tier) };
        let successor = later.find(|it| it.summary.tier >= own.tier);
        successor.is_some_and(|it| compute_age(it.completion_time, now) >= duration)
    }
}

/// Returns the tier into which `newest`, the result of [`Archive::read_parent`], is due to be merged.
pub fn select_merge(
    manifests: &[StoredManifest],
    newest: &Manifest,
    now: SystemTime,
) -> Option<Tier> {
    let is_due = |tier: Tier| {
        let last = manifests.iter().rfind(|it| it.summary.tier >= tier).or(manifests.first());
        // The period counts from the point, and not from the end of its merge.
        let point = manifests.iter().find(|it| Some(it.summary.id) == last.map(|it| it.summary.id));
        let age = point.map_or(Duration::ZERO, |it| compute_age(it.completion_time, now));
        let delay = if newest.summary.is_consistent { Duration::ZERO } else { CONSISTENCY_TIMEOUT };
        let input_tier = if tier == Tier::Daily { Tier::Hourly } else { Tier::Minute };
        let is_long = |layers: &[LayerReference]| {
            layers.iter().filter(|it| it.tier == input_tier).count() >= MAX_TIER_LAYER_COUNT
        };
        age >= tier.get_period(Duration::ZERO) + delay
            || newest.shards.iter().any(|shard| is_long(&shard.layers))
    };
    (newest.summary.tier == Tier::Minute && is_due(Tier::Hourly))
        .then(|| if is_due(Tier::Daily) { Tier::Daily } else { Tier::Hourly })
}

/// What the retained points need of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReferences {
    layers: BTreeMap<WriterId, LayerReference>,
    /// The sequence numbers of the newest complete point and merge. The objects of later ones may
    /// be of a writer that has not finished.
    point_sequence: u64,
    merge_sequence: u64,
    /// That of the newest manifest that reads as damaged. It may be intact later, and may refer to
    /// any earlier object.
    damaged_sequence: u64,
}

impl ShardReferences {
    /// Returns whether `layers` has all that a point needs of `writer`, now or later.
    fn is_complete_for(&self, writer: WriterId) -> bool {
        let end = if writer.is_merge { self.merge_sequence } else { self.point_sequence };
        (self.damaged_sequence + 1..end).contains(&writer.id.sequence)
    }
}

impl Archive {
    /// Deletes the manifests that have expired at the bucket's time `now`. Returns what the others
    /// refer to, for each shard.
    pub async fn expire_points(
        &self,
        retention: &Retention,
        now: SystemTime,
    ) -> Result<Vec<ShardReferences>, ArchiveError> {
        let manifests = self.list_manifests().await?;
        let (expired, retained): (Vec<_>, Vec<_>) =
            (0..manifests.len()).partition(|index| retention.is_expired(&manifests, *index, now));
        let keys = expired.iter().map(|index| format_manifest_key(&manifests[*index].summary));
        self.delete_objects(keys.collect()).await?;
        self.expire_damage(retention.get_erasure_bound(), now).await?;
        let find_sequence = |tier| {
            let newest = manifests.iter().rfind(|it| it.summary.tier >= tier);
            newest.map_or(0, |it| it.summary.id.sequence)
        };
        let empty = ShardReferences {
            layers: BTreeMap::new(),
            point_sequence: find_sequence(Tier::Minute),
            merge_sequence: find_sequence(Tier::Hourly),
            damaged_sequence: 0,
        };
        let has_ended = |name: &str| {
            PointSummary::parse_name(name).is_some_and(|it| it.id.sequence < empty.merge_sequence)
        };
        self.delete_partial_files(MANIFEST_PREFIX, has_ended).await?;
        let (mut references, mut damaged_sequence) = (Vec::new(), 0);
        for index in retained {
            let summary = &manifests[index].summary;
            let manifest = match self.read_manifest(summary).await {
                Err(error) if error.is_damage() => {
                    tracing::error!(%error, "earlier objects stay until this point expires");
                    damaged_sequence = summary.id.sequence;
                    continue;
                }
                result => result?,
            };
            references.resize(manifest.shards.len().max(references.len()), empty.clone());
            for (references, shard) in references.iter_mut().zip(&manifest.shards) {
                references.layers.extend(shard.layers.iter().map(|layer| (layer.writer, *layer)));
            }
        }
        references.iter_mut().for_each(|it| it.damaged_sequence = damaged_sequence);
        Ok(references)
    }

    /// Deletes the layers of `shard` that are not among `references`. With `includes_snapshots`, it
    /// also reads the daily layers, and deletes the snapshots that none of them names.
    pub async fn collect_garbage(
        &self,
        shard: ShardId,
        references: &ShardReferences,
        includes_snapshots: bool,
    ) -> Result<(), ArchiveError> {
        let find_known_writer =
            |name: &str| WriterId::parse_name(name).filter(|it| references.is_complete_for(*it));
        self.delete_garbage(&format!("layers/{shard}"), |name| {
            find_known_writer(name).is_some_and(|writer| !references.layers.contains_key(&writer))
        })
        .await?;
        if !includes_snapshots {
            return Ok(());
        }
        let mut stems = BTreeSet::new();
        for layer in references.layers.values() {
            if layer.tier != Tier::Daily {
                continue;
            }
            for entry in self.read_index(shard, *layer).await?.entries {
                let writer = entry.durable.snapshot;
                stems.extend(writer.map(|writer| writer.format_stem(shard, Some(entry.database))));
            }
        }
        let prefix = format!("snapshots/{shard}");
        self.delete_garbage(&prefix, |name| {
            let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
            find_known_writer(name).is_some() && !stems.contains(&format!("{prefix}/{stem}"))
        })
        .await
    }

    async fn delete_garbage(
        &self,
        prefix: &str,
        is_garbage: impl Fn(&str) -> bool,
    ) -> Result<(), ArchiveError> {
        let mut objects = self.list_objects(prefix).await?;
        objects.retain(|object| is_garbage(&object.name));
        self.delete_objects(objects.into_iter().map(|object| object.key).collect()).await?;
        self.delete_partial_files(prefix, is_garbage).await
    }
}
