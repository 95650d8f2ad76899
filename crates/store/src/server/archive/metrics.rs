//! The metrics of erasure and of the archive. Only the leader has the archive's gauges.

use std::sync::atomic::Ordering::Relaxed;

use pagegate_metrics::Exposition;

use super::ArchiveService;

impl ArchiveService {
    pub fn add_metrics(&self, exposition: &mut Exposition) {
        let help = "How long deleted data may have outlived the erasure bound on this disk";
        exposition.add_gauge(
            "erasure_overrun_seconds",
            help,
            self.erasure_overrun_s.load(Relaxed) as f64,
        );
        let Some(options) = &self.options else { return };
        let report = self.report.lock();
        for (name, help, value) in [
            (
                "archive_points",
                "Points that this node has completed as the leader",
                report.point_count,
            ),
            (
                "archive_failures",
                "Points that failed or were not consistent, and incomplete merges or collections",
                report.failure_count,
            ),
            (
                "archive_written_bytes",
                "Changes that this node has archived",
                self.written_bytes.load(Relaxed),
            ),
        ] {
            exposition.add_counter(name, help, value);
        }
        let Some(consistent_time) = report.consistent_time else { return };
        let oldest_age = report.oldest_time.map(|time| time.elapsed()).unwrap_or_default();
        for (name, help, value) in [
            (
                "archive_point_age_seconds",
                "The age of the newest consistent point",
                consistent_time.elapsed(),
            ),
            (
                "archive_interval_seconds",
                "The configured time between two points",
                options.interval,
            ),
            (
                "archive_point_duration_seconds",
                "The time that the last point took",
                report.point_duration,
            ),
            (
                "archive_pause_seconds",
                "The time that the last pause took to reach its quorums",
                report.pause_duration,
            ),
            (
                "archive_erasure_overrun_seconds",
                "How long the oldest point has outlived the erasure bound",
                oldest_age.saturating_sub(options.retention.get_erasure_bound()),
            ),
        ] {
            exposition.add_gauge(name, help, value.as_secs_f64());
        }
        let help = "The layers and manifests that were found damaged or missing within a day";
        exposition.add_gauge("archive_recent_damages", help, report.recent_damage_count as f64);
        let help = "Whether the last merge, collection or scrub was incomplete";
        let has_failed = report.maintenance_problem.is_some() || report.scrub_problem.is_some();
        exposition.add_gauge("archive_maintenance_error", help, f64::from(u8::from(has_failed)));
    }
}
