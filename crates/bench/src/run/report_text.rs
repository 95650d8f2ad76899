//! The report without `--json`.

use std::fmt::{self, Formatter};

use serde::Serialize;
use serde_json::Value;

use super::report::{Percentiles, Report};

/// Formats a name, a list or a table for one line. Unset entries are omitted.
fn format_setting(setting: &impl Serialize) -> String {
    match serde_json::to_value(setting).unwrap_or_default() {
        Value::Null => String::new(),
        Value::String(text) => text,
        Value::Array(items) => items.iter().map(format_setting).collect::<Vec<_>>().join(", "),
        Value::Object(entries) => {
            let entries = entries.iter().filter(|(_, value)| !value.is_null());
            let entries = entries.map(|(key, value)| format!("{key}={}", format_setting(value)));
            entries.collect::<Vec<_>>().join(", ")
        }
        other => other.to_string(),
    }
}

/// Writes nothing if `text` is empty.
fn write_row(formatter: &mut Formatter, label: &str, text: &str) -> fmt::Result {
    if text.is_empty() { Ok(()) } else { writeln!(formatter, "{label:<18}{text}") }
}

impl Report {
    fn write_setup(&self, formatter: &mut Formatter) -> fmt::Result {
        let Self { workload, hosts, nodes, actor_count, seed, warmup_s, duration_s, .. } = self;
        let mut rows = vec![
            ("workload", format!("{workload}, seed {seed}, {duration_s} s after {warmup_s} s")),
            ("engine", format_setting(&self.engine)),
            ("call", format_setting(&self.call)),
            ("batch interval", format!("{} us", self.batch_interval_us)),
            ("setup", format!("actors {actor_count}, hosts {hosts}, storage nodes {nodes}")),
            ("placement", if *hosts > 1 { format_setting(&self.placement) } else { String::new() }),
            ("injected latency", format_setting(&self.latency)),
            ("overrides", format_setting(&self.overrides)),
            ("faults", format_setting(&self.faults)),
            ("host options", format_setting(&self.host_options)),
            ("storage options", format_setting(&self.storage_options)),
        ];
        for host in &self.host_configurations {
            rows.push(("hardware", format_setting(&host.hardware)));
            rows.push(("host threads", host.thread_count.to_string()));
            rows.extend(host.notes.iter().map(|note| ("note", note.clone())));
        }
        rows.extend(self.warnings.iter().map(|warning| ("warning", warning.clone())));
        rows.iter().try_for_each(|(label, text)| write_row(formatter, label, text))
    }

    fn write_latencies(&self, formatter: &mut Formatter) -> fmt::Result {
        let header = ["p50", "p99", "p99.9", "max", "count"].map(|name| format!("{name:>12}"));
        write_row(formatter, "", &header.concat())?;
        let heavy_row = self.overrides.heavy_actors.map(|_| ("heavy ticket, ms", &self.heavy_ms));
        let quiet_row =
            self.overrides.quiet_actors.map(|_| ("quiet commit, us", &self.quiet_commit_us));
        let subset_rows = [
            ("watched, ms", &self.watched_ms),
            ("displaced, ms", &self.displaced_ms),
            ("resumed, ms", &self.resumed_ms),
            ("pause, ms", &self.pause_ms),
        ];
        let periods = self
            .periods
            .iter()
            .map(|period| (format!("ticket from {} s", period.start_second), &period.ticket_ms));
        for (label, percentiles) in [
            ("local commit, us", &self.commit_us),
            ("ticket, ms", &self.ticket_ms),
            ("open, ms", &self.open_ms),
        ]
        .into_iter()
        .chain(heavy_row)
        .chain(quiet_row)
        .chain(subset_rows.into_iter().filter(|(_, percentiles)| percentiles.count > 0))
        .map(|(label, percentiles)| (label.to_owned(), percentiles))
        .chain(periods)
        {
            let Percentiles { p50, p99, p999, max, count } = percentiles;
            let text = format!(" {p50:>11.2} {p99:>11.2} {p999:>11.2} {max:>11.2} {count:>11}");
            write_row(formatter, &label, &text)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.write_setup(formatter)?;
        writeln!(formatter)?;
        self.write_latencies(formatter)?;
        writeln!(formatter)?;
        let Self { offered_per_s, durable_per_s, refused_count, failed_count, .. } = self;
        let replica_cost = format!(
            "{:.2} us of CPU, {:.0} bytes on the wire, {:.0} bytes to disk, per commit",
            self.store_cpu_us_per_commit, self.wire_bytes_per_commit, self.disk_bytes_per_commit
        );
        let host_cost = format!(
            "{:.2} us of CPU per commit, peak RSS {:.0} MiB, peak backlog {:.1} MiB",
            self.host_cpu_us_per_commit, self.host_peak_rss_mib, self.host_peak_backlog_mib
        );
        let node_peaks = format!(
            "peak RSS {:.0} MiB, peak disk use {:.0} MiB",
            self.store_peak_rss_mib, self.store_peak_disk_mib
        );
        let failure_note = "a failed arrival is recorded with a latency of one hour";
        let warmup_misses = match self.warmup_failed_count {
            0 => String::new(),
            count => format!("{count} failed, which are in no other figure"),
        };
        let quiet_misses = format!("{} refused", self.quiet_refused_count);
        let rows = [
            ("throughput", format!("{durable_per_s:.0} durable/s of {offered_per_s:.0} offered/s")),
            ("worst 1 s window", format!("ticket p99 {:.2} ms", self.worst_window_ticket_p99_ms)),
            (
                "median host",
                if self.hosts > 1 {
                    format!("ticket p99 {:.2} ms", self.median_host_ticket_p99_ms)
                } else {
                    String::new()
                },
            ),
            ("misses", format!("{refused_count} refused, {failed_count} failed")),
            ("", if *failed_count > 0 { failure_note.to_owned() } else { String::new() }),
            ("warm-up", warmup_misses),
            ("quiet actors", self.overrides.quiet_actors.map_or(String::new(), |_| quiet_misses)),
            ("host", host_cost),
            ("each replica", if self.nodes > 0 { replica_cost } else { String::new() }),
            (
                "largest node",
                if self.store_peak_rss_mib > 0.0 { node_peaks } else { String::new() },
            ),
            (
                "read pauses",
                if self.nodes > 0 {
                    format!("{} s", self.store_read_pause_s)
                } else {
                    String::new()
                },
            ),
            ("calls per node/s", format_setting(&self.store_disk_calls_per_s)),
            ("device per node/s", format_setting(&self.device_operations_per_s)),
            ("steal", format!("{} s, {}%", self.steal_s, self.steal_percent)),
        ];
        rows.iter().try_for_each(|(label, text)| write_row(formatter, label, text))?;
        if let Some(archive) = &self.archive {
            write_row(formatter, "archive", &format_setting(archive))?;
        }
        for restart in &self.node_restarts {
            write_row(formatter, "node restart", &format_setting(restart))?;
        }
        for lost_host in &self.lost_hosts {
            write_row(formatter, "lost host", &format_setting(lost_host))?;
        }
        for left_host in &self.left_hosts {
            write_row(formatter, "left host", &format_setting(left_host))?;
        }
        if !self.lost_hosts.is_empty() {
            write_row(formatter, "interrupted", &format!("{} arrivals", self.interrupted_count))?;
        }
        write_row(formatter, "ended early", self.error.as_deref().unwrap_or_default())?;
        let result = match self.mismatch_count {
            _ if self.verified => "yes",
            0 => "incomplete",
            _ => "NO",
        };
        let matching_count = (self.checked_count as usize).saturating_sub(self.mismatch_count);
        write!(formatter, "{:<18}{result}, {matching_count} of {}", "verified", self.actor_count)?;
        self.time_table.iter().try_for_each(|table| write!(formatter, "\n\n{}", table.markdown))
    }
}
