//! The points of an archive, and the gaps between them.

use std::time::{Duration, SystemTime};

use crate::{Archive, ArchiveError, PointSummary, StoredManifest, Tier};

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

impl Archive {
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
