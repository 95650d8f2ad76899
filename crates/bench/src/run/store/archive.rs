//! The archive of the storage nodes.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::Serialize;

use super::Store;

/// It covers a first copy of all databases.
const POINT_TIMEOUT: Duration = Duration::from_hours(1);

/// The points of the measured interval.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ArchiveReport {
    /// Those that were completed in it.
    pub point_count: usize,
    pub inconsistent_count: usize,
    /// The highest age that the newest consistent point reached in it.
    pub max_point_age_s: f64,
}

impl Store {
    /// Archives the seeded databases, so that the load meets only the archive's steady work. Returns
    /// false if the cluster has no archive.
    pub async fn take_first_point(&self) -> Result<bool> {
        let has_archive = self.admin.get_archive_status().await?.1.url.is_some();
        if has_archive {
            self.admin
                .create_point(POINT_TIMEOUT)
                .await
                .context("the first point of the archive")?;
        }
        Ok(has_archive)
    }

    pub async fn describe_archive(&self, interval: Range<SystemTime>) -> Result<ArchiveReport> {
        let mut manifests = self.admin.open_archive().await?.list_manifests().await?;
        manifests.dedup_by_key(|manifest| manifest.summary.id);
        manifests.retain(|manifest| manifest.completion_time < interval.end);
        let completed = manifests.iter().filter(|it| it.completion_time >= interval.start);
        let consistent: Vec<_> = manifests.iter().filter(|it| it.summary.is_consistent).collect();
        // A point is the newest until its successor is complete.
        let ends = consistent.iter().skip(1).map(|it| it.completion_time).chain([interval.end]);
        let ages = consistent.iter().zip(ends).filter(|(_, end)| *end >= interval.start);
        let ages =
            ages.map(|(point, end)| end.duration_since(point.summary.time).unwrap_or_default());
        Ok(ArchiveReport {
            point_count: completed.clone().count(),
            inconsistent_count: completed.filter(|it| !it.summary.is_consistent).count(),
            max_point_age_s: ages.max().unwrap_or_default().as_millis() as f64 / 1000.0,
        })
    }
}
