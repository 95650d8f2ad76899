//! The `[archive]` table of a node's configuration. The leader's intervals, `scrub_mib_per_s` and
//! `retention` apply.

use std::num::NonZeroU32;
use std::time::Duration;

use pagegate_archive::{ArchiveUrl, Retention};
use serde::Deserialize;

const INTERVALS: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_hours(1);
/// A shorter retention could delete a point's objects while its successor is built on them.
const MIN_RETENTION: Duration = Duration::from_hours(1);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ArchiveOptions {
    pub url: ArchiveUrl,
    /// The time between the starts of two points.
    #[serde(default = "get_default_interval", with = "humantime_serde")]
    pub interval: Duration,
    /// The most that the node writes for points that nobody waits for.
    #[serde(default = "get_default_rate")]
    pub write_mib_per_s: NonZeroU32,
    /// The least time between the starts of two scrubs.
    #[serde(default = "get_default_scrub_interval", with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// The most that each node reads for a scrub.
    #[serde(default = "get_default_scrub_rate")]
    pub scrub_mib_per_s: NonZeroU32,
    #[serde(default)]
    pub retention: Retention,
}

fn get_default_interval() -> Duration {
    Duration::from_secs(60)
}

fn get_default_rate() -> NonZeroU32 {
    NonZeroU32::new(64).expect("it is not zero")
}

fn get_default_scrub_interval() -> Duration {
    Duration::from_hours(1)
}

fn get_default_scrub_rate() -> NonZeroU32 {
    NonZeroU32::new(8).expect("it is not zero")
}

impl ArchiveOptions {
    pub fn from_table(table: toml::Table) -> Result<Self, String> {
        let options: Self = table.try_into().map_err(|error| format!("{error}"))?;
        let (interval, Retention { minute, hourly, daily }) = (options.interval, options.retention);
        if !INTERVALS.contains(&interval) {
            Err(format!("interval is {interval:?}; it must be between 1s and 1h"))
        } else if options.scrub_interval < *INTERVALS.start() {
            Err(format!("scrub_interval is {:?}; it must be at least 1s", options.scrub_interval))
        } else if ![MIN_RETENTION, minute, hourly, daily].is_sorted() {
            Err("retention needs 1h <= minute <= hourly <= daily".to_owned())
        } else {
            Ok(options)
        }
    }
}
