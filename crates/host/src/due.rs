//! Lists the databases whose wake time has passed.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::{DatabaseName, Reply, Request, WakeTime};
use pagegate_replication::due_listing::DueListing;
use tokio::time::{Instant, timeout_at};

use crate::error::Error;
use crate::host::Host;
use crate::store_client::StoreClient;

/// It is also the longest wait for a third member, if the first two disagree.
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// How long a shard without a quorum may delay the result of the others.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);

impl Host {
    /// Lists the due databases with a placement key in `keys`. It omits those of a shard without a
    /// quorum, unless the list would then be empty.
    pub async fn list_due(
        &self,
        keys: RangeInclusive<u32>,
        now: WakeTime,
    ) -> Result<Vec<DatabaseName>, Error> {
        self.check_not_forked()?;
        self.get_runtime().run_task(collect_names(self.context.store.clone(), keys, now)).await
    }
}

async fn collect_names(
    store: Arc<StoreClient>,
    keys: RangeInclusive<u32>,
    now: WakeTime,
) -> Result<Vec<DatabaseName>, Error> {
    let (flusher, open_timeout) = (store.select_flusher(), store.config.open_timeout);
    let mut exchange = flusher.start_exchange();
    let token = exchange.token;
    let mut listing = DueListing::new(&store.cluster.get_map(), keys, now);
    let (mut deadline, mut resend_interval) = (Instant::now() + open_timeout, MIN_RESEND_INTERVAL);
    let mut missing_count = listing.count_shards();
    while missing_count > 0 && Instant::now() < deadline {
        if resend_interval > 2 * MIN_RESEND_INTERVAL {
            flusher.refresh_map();
        }
        for (node, request) in listing.build_requests(&store.cluster.get_map()) {
            exchange.send(node, Request::ListDue { token, request });
        }
        let mut resend_time = deadline.min(Instant::now() + resend_interval);
        while let Ok(received) = timeout_at(resend_time, exchange.receive()).await {
            let (node, Reply::DueListing { pages, .. }) = received? else { continue };
            let next_request = listing.add_pages(node, pages);
            let earlier_count = missing_count;
            missing_count = listing.iter_missing_shards().count();
            if missing_count == 0 && listing.is_final() {
                break;
            }
            if missing_count < earlier_count || next_request.is_some() {
                deadline = Instant::now() + SHARD_TIMEOUT.min(open_timeout);
                resend_time = Instant::now() + MIN_RESEND_INTERVAL;
            }
            if let Some(request) = next_request {
                exchange.send(node, Request::ListDue { token, request });
            }
        }
        resend_interval = (resend_interval * 2).min(MAX_RESEND_INTERVAL);
    }
    let names = listing.list_names();
    match listing.iter_missing_shards().next().filter(|_| names.is_empty()) {
        Some(shard) => Err(flusher.explain_timeout(format!("no quorum of shard {shard} answered"))),
        None => Ok(names),
    }
}
