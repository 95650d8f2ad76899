//! Opens a name for an import, which must not fence an owner.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{DatabaseName, Generation, Request};
use pagegate_replication::client::{OpenMode, OpenRequest, Opened};
use pagegate_replication::export::{ReplicaState, get_abandonment_delay};

use crate::download::query_durable_state;
use crate::error::Error;
use crate::flusher_thread::{FlusherThread, Writer, build_open_request};
use crate::query::query_existence;
use crate::store_client::StoreClient;

/// The longest wait of an import for a member that is connected but does not answer.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);

/// The interval of an import's queries while a rival's open, whose promise it has seen, may complete.
const RIVAL_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Starts the generation of an import, without fencing an owner of `name`. That generation is the
/// lowest above `promised` and the promises that a query sees, so a rival that creates the database later
/// outranks it.
pub(crate) async fn open_absent_database(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
    mut promised: Generation,
) -> Result<(Writer, Box<Opened>), Error> {
    let mut deadline = Instant::now() + store.config.open_timeout;
    let mut rival: Option<(Generation, Instant)> = None;
    loop {
        let query_time = Instant::now();
        let existence = query_existence(store, flusher, name).await?;
        promised = promised.max(existence.promised);
        // The latest log may end in the last record of an import that is later lost.
        if existence.may_exist && query_durable_state(store, name).await?.1.exists {
            return Err(Error::AlreadyExists(name.clone()));
        }
        // That open may be in flight, and would complete before this one's promises.
        if promised > existence.generation {
            if rival.is_none() {
                deadline += get_abandonment_delay(promised);
            }
            if rival.take_if(|(generation, _)| *generation < promised).is_some()
                && query_time >= deadline
            {
                return Err(Error::Unavailable(format!(
                    "the rival open {promised} is in progress"
                )));
            }
            let expiry = Instant::now() + get_abandonment_delay(promised);
            if query_time < rival.get_or_insert((promised, expiry)).1 {
                let wait = std::future::pending::<()>();
                let _ = store.runtime.apply_timeout(RIVAL_POLL_INTERVAL, wait).await;
                continue;
            }
        }
        let request = OpenRequest {
            epoch: Some(promised.epoch),
            // The rival's next attempt skips this counter, and so outranks the import.
            counter_hint: promised.counter.saturating_add(1),
            ..build_open_request(name.clone(), OpenMode::Import)
        };
        match flusher.open(request, store.config.open_timeout, store.create_account()).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => {}
            result => return result,
        }
    }
}

/// Waits until each connected member of the shard of `name` has read what `flusher` sent it earlier.
///
/// An import completes at two acknowledgements. Without this wait, a series of imports would build a
/// queue in front of the slowest member, and every open that needs that node would wait behind it.
/// Returns the highest promise of those members, since that of the slowest would stop the import too.
pub(crate) async fn wait_for_members(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    name: &DatabaseName,
) -> Generation {
    let mut promised = Generation::default();
    let (mut maps, database) = (store.cluster.subscribe(), name.to_id());
    let map = maps.borrow().clone();
    let shard = map.get_shard(database);
    let config = map.get_config(shard);
    let (mut exchange, mut pending_ids) =
        (flusher.start_exchange(), BTreeSet::from(config.members));
    for id in config.members {
        exchange.send_after_records(
            id,
            Request::Query { database, config_epoch: config.epoch, token: exchange.token },
        );
    }
    let receive_replies = async {
        loop {
            let (id, reply) = tokio::select! {
                Ok(received) = exchange.receive() => received,
                () = store.cluster.wait_until_down(&pending_ids) => return,
                // A node does not answer a request of an earlier epoch.
                _ = maps.wait_for(|map| map.get_config(shard) != config) => return,
            };
            pending_ids.remove(&id);
            if let Some((state, _)) = ReplicaState::from_reply(reply) {
                promised = promised.max(state.promised);
            }
        }
    };
    drop(
        store
            .runtime
            .apply_timeout(MEMBER_TIMEOUT.min(store.config.open_timeout), receive_replies)
            .await,
    );
    promised
}
