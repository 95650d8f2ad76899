//! The host's Prometheus metrics. Committing threads record nothing; see [`CommitSampler`].

mod sampler;

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use pagegate_metrics::{
    Counter, Exposition, Family, Histogram, Page, create_latency_histogram, serve_pages,
};
use pagegate_replication::client::StopReason;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use self::sampler::PendingCommits;
pub(crate) use self::sampler::{CommitSampler, SessionSamples};
use crate::services::Services;
use crate::{Error, Host};

const STOP_REASONS: [&str; 5] =
    ["closed", "fenced", "durability_timeout", "contradiction", "flusher_failed"];

/// What the flusher threads of a host record.
pub(crate) struct HostMetrics {
    ticket_latency: Histogram,
    commit_count: Counter,
    stop_counts: Family<[(&'static str, &'static str); 1], Counter>,
    pub connection_error_count: Counter,
    /// One entry for each flusher thread.
    pending_commits: Mutex<Vec<Arc<Mutex<PendingCommits>>>>,
}

impl HostMetrics {
    pub fn new() -> Self {
        let (commit_count, stop_counts, connection_error_count, pending_commits) =
            Default::default();
        let ticket_latency = create_latency_histogram();
        let metrics = Self {
            ticket_latency,
            commit_count,
            stop_counts,
            connection_error_count,
            pending_commits,
        };
        // `increase()` misses the first event of a series that did not start at 0.
        for reason in STOP_REASONS {
            drop(metrics.stop_counts.get_or_create(&[("reason", reason)]));
        }
        metrics
    }

    fn count_stop(&self, reason: &StopReason) {
        let label = match reason {
            StopReason::Closed => "closed",
            StopReason::Fenced(_) => "fenced",
            StopReason::DurabilityTimeout => "durability_timeout",
            StopReason::Contradiction { .. } => "contradiction",
            StopReason::FlusherFailed => "flusher_failed",
        };
        self.stop_counts.get_or_create(&[("reason", label)]).inc();
    }
}

impl Host {
    /// Returns the host's metrics in the OpenMetrics text format, for an application that has its
    /// own HTTP server. The cost is proportional to the number of open databases.
    pub fn render_metrics(&self) -> String {
        let (Services { metrics, config, cluster, connector, .. }, statistics) =
            (&*self.services, self.get_statistics());
        let flushers = metrics.pending_commits.lock().clone();
        let oldest_age = flushers.iter().map(|flusher| flusher.lock().compute_oldest_age()).max();
        let mut exposition = Exposition::new("pagegate_host");
        exposition.add_gauge(
            "oldest_unflushed_commit_age_seconds",
            "The age of the oldest commit that is not durable, up to 0.25 s too low",
            oldest_age.unwrap_or_default().as_secs_f64(),
        );
        exposition.add_metric(
            "ticket_latency_seconds",
            "The time until a commit is durable, for a random 1 in 64 commits",
            metrics.ticket_latency.clone(),
        );
        exposition.add_metric("commits", "Local commits", metrics.commit_count.clone());
        exposition.add_metric("stops", "Generations that stopped", metrics.stop_counts.clone());
        exposition.add_metric(
            "connection_errors",
            "Connections to nodes that failed or ended",
            metrics.connection_error_count.clone(),
        );
        for (name, help, value) in [
            ("refusals", "Commits refused for a full backlog", statistics.refusal_count),
            ("fetched_pages", "Pages received from the store", statistics.fetched_page_count),
        ] {
            exposition.add_counter(name, help, value);
        }
        for (name, help, value) in [
            ("backlog_bytes", "Unflushed commits and send queues", statistics.backlog_bytes),
            ("backlog_limit_bytes", "host_backlog_mib", config.host_backlog_mib << 20),
            ("page_cache_bytes", "Pages in memory", statistics.cached_bytes),
            ("local_file_bytes", "Pages in local files", statistics.local_file_bytes),
            ("open_databases", "Generations that are not closed", statistics.open_database_count),
        ] {
            exposition.add_gauge(name, help, value as f64);
        }
        let map_version = cluster.get_map().version as f64;
        exposition.add_gauge("map_version", "The version of the cluster map", map_version);
        exposition.add_certificate_expiry(connector.get_expiry());
        exposition.render_text()
    }
}

/// Serves `/metrics` on `address` for as long as `services` lives.
pub(crate) fn start_listener(services: &Arc<Services>, address: SocketAddr) -> Result<(), Error> {
    let _context = services.runtime.enter();
    let listener = std::net::TcpListener::bind(address)
        .and_then(|listener| listener.set_nonblocking(true).and(TcpListener::from_std(listener)))
        .map_err(|cause| Error::Io {
            operation: format!("bind metrics_listen {address}"),
            cause,
        })?;
    let services: Weak<Services> = Arc::downgrade(services);
    tokio::spawn(serve_pages(listener, move |path| {
        std::future::ready(match services.upgrade() {
            Some(services) if path == "/metrics" => {
                Page::Metrics(Host { services }.render_metrics())
            }
            _ => Page::NotFound,
        })
    }));
    Ok(())
}
