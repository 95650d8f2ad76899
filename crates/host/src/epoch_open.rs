//! Opens or deletes a database with a scheduler epoch, so that `NotFound` means that nothing changed.
//!
//! A replica that has just received a rival's create promises the epoch, even if the other two then
//! report that the database is absent. So a query comes first, and a name that it finds absent is
//! decided in the epoch that the name already has.

use std::sync::Arc;
use std::time::Instant;

use pagegate_replication::client::{OpenMode, OpenRequest, Opened};

use crate::error::Error;
use crate::flusher_thread::{FlusherThread, Writer};
use crate::query::{Existence, query_existence};
use crate::store_client::StoreClient;

/// As [`FlusherThread::open`]. `deadline` is set if the call has already used part of its timeout.
pub(crate) async fn open_in_epoch(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    request: OpenRequest,
    mut deadline: Option<Instant>,
) -> Result<(Writer, Box<Opened>), Error> {
    let open = |request, deadline| {
        apply_deadline(store, deadline, flusher.open(request, store.create_account()))
    };
    let Some(epoch) = request.epoch.filter(|_| request.mode != OpenMode::ExistingOrCreate) else {
        return open(request, deadline).await;
    };
    // A prefetch has found the database, which spares a handover the round trip.
    if request.copy.is_none() {
        let end_time = deadline.unwrap_or_else(|| Instant::now() + store.config.open_timeout);
        let query = query_existence(store, flusher, &request.name);
        let Existence { may_exist, promised, .. } = apply_deadline(store, deadline, query).await?;
        deadline = Some(end_time);
        if epoch <= promised.epoch {
            return open(request, deadline).await;
        } else if !may_exist {
            match open(OpenRequest { epoch: Some(promised.epoch), ..request.clone() }, deadline)
                .await
            {
                // A rival has created it meanwhile.
                Err(Error::StaleEpoch { .. }) => {}
                Ok(_) if request.mode == OpenMode::Existing => {}
                // The delete has succeeded in the old epoch. An import's start record, which leaves
                // the database absent, stores the new one.
                Ok(deleted) => {
                    drop(deleted);
                    let import = OpenRequest { mode: OpenMode::Import, ..request.clone() };
                    match open(import, deadline).await {
                        Err(Error::AlreadyExists(_)) => {}
                        result => return result,
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }
    open(request, deadline).await.map_err(|error| match error {
        Error::NotFound(_) => Error::Unavailable(format!(
            "the database vanished during the call, which may have raised its epoch to {epoch}"
        )),
        error => error,
    })
}

/// Limits `future`, which has a whole `open_timeout` of its own, to what remains of the call's.
pub(crate) async fn apply_deadline<T>(
    store: &StoreClient,
    deadline: Option<Instant>,
    future: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let Some(deadline) = deadline else { return future.await };
    let timeout = deadline.saturating_duration_since(Instant::now());
    store.runtime.apply_timeout(timeout, future).await.unwrap_or_else(|_| {
        let reason = "open_timeout has passed, including a wait for this host's close of the \
                      database or for the query of its epoch";
        Err(Error::Unavailable(reason.into()))
    })
}
