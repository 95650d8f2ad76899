//! Reports a host's resource use, as a struct and as Prometheus metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pagegate_metrics::{Exposition, Page, serve_pages};
use pagegate_protocol::PAGE_SIZE;
use tokio::net::TcpListener;

use crate::error::Error;
use crate::host::Host;
use crate::metrics::SlowCallObserver;
use crate::store_client::StoreClient;
use crate::store_connector::StoreConnector;

/// A snapshot of a host's resource use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct HostStatistics {
    /// The bytes held by the unflushed commits of open databases, and by the send queues.
    pub backlog_bytes: usize,
    /// The highest backlog so far. It includes budget that was reserved but not used.
    pub peak_backlog_bytes: usize,
    /// The number of calls that failed with [`Error::Refused`].
    pub refusal_count: u64,
    /// The bytes of pages in memory, without SQLite's own caches.
    pub cached_bytes: usize,
    /// The bytes held by commits that wait for the backlog.
    pub waiting_commit_bytes: usize,
    /// The caches, schemas and statements of the library's SQLite connections, as last sampled.
    pub sqlite_bytes: usize,
    /// The bytes allocated in the local files, to open and to closed databases.
    pub local_file_bytes: usize,
    /// The number of pages received from the store.
    pub fetched_page_count: u64,
    /// The number of generations that have not been closed.
    pub open_database_count: usize,
}

impl Host {
    /// Returns the current resource use. The cost is proportional to the number of open databases.
    pub fn get_statistics(&self) -> HostStatistics {
        let StoreClient { backlog, backpressure, sqlite_memory, metrics, .. } =
            &*self.context.store;
        let generations = self.context.registry.list_generations(None);
        let unflushed_bytes =
            generations.iter().map(|generation| generation.writer.account.get_used_bytes());
        HostStatistics {
            backlog_bytes: unflushed_bytes.sum::<usize>() + backlog.get_queued_bytes(),
            peak_backlog_bytes: backlog.get_peak_bytes(),
            refusal_count: backlog.refusal_count.load(Relaxed),
            cached_bytes: self.memory.get_page_count() * PAGE_SIZE,
            waiting_commit_bytes: backpressure.count_waiting_bytes(),
            sqlite_bytes: sqlite_memory.get_used_bytes(),
            local_file_bytes: self.local_files.get_used_bytes(),
            fetched_page_count: metrics.fetched_page_count.get(),
            open_database_count: generations.len(),
        }
    }

    /// Returns the host's metrics in the OpenMetrics text format, for an application that has its
    /// own HTTP server. The cost is proportional to the number of open databases.
    pub fn render_metrics(&self) -> String {
        let StoreClient { metrics, config, cluster, connector, .. } = &*self.context.store;
        let statistics = self.get_statistics();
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
            "The time from a call until its commit is durable, for a random 1 in 64 commits",
            metrics.ticket_latency.clone(),
        );
        for node in &cluster.get_map().nodes {
            let label = [("node", node.id.0)];
            drop(metrics.ack_latencies.get_or_create(&label));
            drop(metrics.ack_timeout_counts.get_or_create(&label));
        }
        exposition.add_metric(
            "ack_latency_seconds",
            "The time until a node acknowledges a record, for one record at a time",
            metrics.ack_latencies.clone(),
        );
        exposition.add_metric(
            "ack_timeouts",
            "Timed records that a node did not acknowledge within 1 s",
            metrics.ack_timeout_counts.clone(),
        );
        exposition.add_metric(
            "open_latency_seconds",
            "The time until an open succeeds or fails",
            metrics.open_latency.clone(),
        );
        exposition.add_metric(
            "slow_calls",
            "Calls that exceeded slow_call_threshold, by their longest stage",
            metrics.slow_calls.counts.clone(),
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
        let limits = config.compute_memory_limits();
        let free_read_ahead_bytes = self.context.read_ahead_budget.count_free_pages() * PAGE_SIZE;
        for (name, help, value) in [
            ("memory_budget_bytes", "memory_mib", config.get_memory_mib() << 20),
            ("sqlite_bytes", "The library's SQLite connections", statistics.sqlite_bytes),
            (
                "waiting_commit_bytes",
                "Commits that wait for the backlog",
                statistics.waiting_commit_bytes,
            ),
            (
                "blocked_thread_bytes",
                "An estimate for the threads that wait for the local files",
                self.context.store.backpressure.blocked_threads.get_used_bytes(),
            ),
            (
                "queued_call_bytes",
                "Queued calls beyond 64 for each database, without the values that they capture",
                self.context.store.queued_calls.get_used_bytes(),
            ),
            (
                "read_ahead_bytes",
                "Pages that were requested ahead of need, and are not stored yet",
                limits.read_ahead_bytes.saturating_sub(free_read_ahead_bytes),
            ),
            (
                "local_patch_bytes",
                "Changes in memory of pages in the local files",
                limits.local_patch_bytes.saturating_sub(self.local_files.get_free_patch_bytes()),
            ),
            ("backlog_bytes", "Unflushed commits and send queues", statistics.backlog_bytes),
            ("backlog_limit_bytes", "host_backlog_mib", config.host_backlog_mib << 20),
            ("page_cache_bytes", "Pages in memory", statistics.cached_bytes),
            ("page_cache_limit_bytes", "page_cache_mib", config.page_cache_mib << 20),
            (
                "anonymous_memory_bytes",
                "The resident memory of the process that no file backs",
                pagegate_metrics::read_anonymous_memory_bytes() as usize,
            ),
            ("local_file_bytes", "Pages in local files", statistics.local_file_bytes),
            ("open_databases", "Generations that are not closed", statistics.open_database_count),
        ] {
            exposition.add_gauge(name, help, value as f64);
        }
        let map_version = cluster.get_map().version as f64;
        exposition.add_gauge("map_version", "The version of the cluster map", map_version);
        if let StoreConnector::Network(connector) = connector {
            exposition.add_certificate_expiry(connector.get_expiry());
        }
        exposition.render_text()
    }

    /// Reports each event of a slow call to `observer` too. Only the first observer is kept.
    pub fn set_slow_call_observer(&self, observer: SlowCallObserver) {
        drop(self.context.store.metrics.slow_calls.observer.set(observer));
    }

    /// Serves `/metrics` on `metrics_listen`, if that is set, for as long as the host lives.
    pub fn start_metrics_listener(self: &Arc<Self>) -> Result<(), Error> {
        let Some(address) = self.get_config().metrics_listen else { return Ok(()) };
        let _context = self.get_runtime().handle.enter();
        let listener = std::net::TcpListener::bind(address)
            .and_then(|listener| {
                listener.set_nonblocking(true).and(TcpListener::from_std(listener))
            })
            .map_err(|cause| Error::Io {
                operation: format!("bind metrics_listen {address}"),
                cause,
            })?;
        let host = Arc::downgrade(self);
        tokio::spawn(serve_pages(listener, move |path| {
            std::future::ready(match host.upgrade() {
                Some(host) if path == "/metrics" => Page::Metrics(host.render_metrics()),
                _ => Page::NotFound,
            })
        }));
        Ok(())
    }
}
