//! What a flusher thread is started with.

use std::sync::Arc;
use std::time::Duration;

use pagegate_replication::client::ClientOptions;

use super::cluster::ClusterView;
use crate::backlog::HostBacklog;
use crate::metrics::HostMetrics;
use crate::store_connector::StoreConnector;

#[derive(Clone)]
pub(crate) struct FlusherConfig {
    pub cluster: Arc<ClusterView>,
    pub connector: StoreConnector,
    /// Runs the bulk connections, so that no commit waits while pages are decrypted and decoded.
    /// It also encrypts and writes large frames.
    pub bulk_runtime: tokio::runtime::Handle,
    pub backlog: Arc<HostBacklog>,
    pub metrics: Arc<HostMetrics>,
    pub client_options: ClientOptions,
    pub queue_limit_bytes: usize,
    /// A send queue up to this size may use the backlog's reserve.
    pub short_queue_bytes: usize,
    pub frame_delay: Duration,
}
