//! Opens or deletes a database, so that `NotFound` means that nothing changed.
//!
//! A replica that has just received a rival's create promises a conditional open, and so fences that
//! rival and stores the epoch, even if the other two then report that the database is absent. So a query
//! comes first. If the absence is final, nothing else is sent. Otherwise the open is unconditional, and
//! a name that the query finds absent is decided in the epoch that the name already has.
//!
//! Invariant: a call deletes at most once, because a second delete could remove a rival's database.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_replication::client::{OpenMode, OpenRequest, Opened};

use crate::error::Error;
use crate::flusher_thread::{FlusherThread, Writer};
use crate::query::{Existence, query_existence, wait_until_settled};
use crate::store_client::StoreClient;

/// How long a rival may take for a step, beyond eight round trips. An open that then decides the name
/// makes an import start again.
const MIN_RIVAL_TIMEOUT: Duration = Duration::from_millis(500);

/// As [`FlusherThread::open`]. `deadline` is set if the call has already used part of its timeout.
pub(crate) async fn open_in_epoch(
    store: &StoreClient,
    flusher: &Arc<FlusherThread>,
    mut request: OpenRequest,
    mut deadline: Option<Instant>,
) -> Result<(Writer, Box<Opened>), Error> {
    let mut existence = None;
    // A handover is spared the round trip, since `run_opens` never fails it with `NotFound`.
    let is_handover = request.epoch.is_some() && request.copy.is_some();
    if request.mode != OpenMode::ExistingOrCreate && !is_handover {
        let start_time = Instant::now();
        let query = query_existence(store, flusher, &request.name);
        let mut found = apply_deadline(store, flusher, deadline, query).await?;
        let end_time = *deadline.get_or_insert(start_time + store.config.open_timeout);
        if !found.is_settled {
            // The open needs two round trips, and only it decides a name whose rival has died.
            let round_trip = start_time.elapsed();
            let spare_time = end_time.saturating_duration_since(Instant::now() + 2 * round_trip);
            let timeout = (MIN_RIVAL_TIMEOUT + 8 * round_trip).min(spare_time / 4);
            let wait = wait_until_settled(store, flusher, &request.name, &mut found);
            let _ = store.runtime.apply_timeout(timeout, wait).await;
        }
        let cancels_import = request.mode == OpenMode::Delete && found.may_have_chunks;
        if found.is_settled && !found.may_exist && !cancels_import {
            return Err(Error::NotFound(request.name));
        }
        (existence, request.is_unconditional) = (Some(found), true);
    }
    let open = |request| {
        let timeout = deadline.map(|it| it.saturating_duration_since(Instant::now()));
        flusher.open(request, timeout.unwrap_or(store.config.open_timeout), store.create_account())
    };
    run_opens(request, existence, open).await
}

/// Returns the epoch of a request that can fail with `NotFound`.
fn find_raised_epoch(request: &OpenRequest) -> Option<u64> {
    request.epoch.filter(|_| request.mode != OpenMode::ExistingOrCreate)
}

async fn run_opens<T, F: Future<Output = Result<T, Error>>>(
    request: OpenRequest,
    existence: Option<Existence>,
    mut open: impl FnMut(OpenRequest) -> F,
) -> Result<T, Error> {
    let old_epoch = existence.as_ref().map(|it| it.promised.epoch);
    let Some(epoch) = find_raised_epoch(&request).filter(|epoch| Some(*epoch) > old_epoch) else {
        return open(request).await;
    };
    let describe = |event| {
        Error::Unavailable(format!("{event}; the call may have raised its epoch to {epoch}"))
    };
    if existence.is_some_and(|it| !it.may_exist) {
        match open(OpenRequest { epoch: old_epoch, ..request.clone() }).await.map(drop) {
            // A rival has created it meanwhile.
            Err(Error::StaleEpoch { .. }) => {}
            Ok(()) if request.mode == OpenMode::Existing => {}
            // The delete has succeeded in the old epoch. An import's start record, which leaves the
            // database absent, stores the new one.
            Ok(()) => {
                let import = OpenRequest { mode: OpenMode::Import, ..request };
                return open(import).await.map_err(|error| match error {
                    Error::AlreadyExists(_) => {
                        describe("the database was deleted and created again")
                    }
                    error => error,
                });
            }
            Err(error) => return Err(error),
        }
    }
    open(request).await.map_err(|error| match error {
        Error::NotFound(_) => describe("the database has vanished"),
        error => error,
    })
}

/// Limits `future`, which has a whole `open_timeout` of its own, to what remains of the call's.
pub(crate) async fn apply_deadline<T>(
    store: &StoreClient,
    flusher: &FlusherThread,
    deadline: Option<Instant>,
    future: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let Some(deadline) = deadline else { return future.await };
    let timeout = deadline.saturating_duration_since(Instant::now());
    store.runtime.apply_timeout(timeout, future).await.unwrap_or_else(|_| {
        let reason = "open_timeout has passed, including a wait for this host's close of the \
                      database or for the query of its state";
        Err(flusher.explain_timeout(reason.into()))
    })
}

#[cfg(test)]
mod tests {
    use pagegate_protocol::Generation;

    use super::*;
    use crate::flusher_thread::build_open_request;

    #[test]
    fn delete_leaves_a_database_that_a_rival_creates_after_it() {
        let request = build_open_request("room".parse().unwrap(), OpenMode::Delete);
        let (generation, promised) = <(Generation, Generation)>::default();
        let existence = Existence {
            may_exist: false,
            generation,
            promised,
            is_settled: false,
            may_have_chunks: false,
        };
        let mut delete_count = 0;
        let open = |request: OpenRequest| {
            delete_count += usize::from(request.mode == OpenMode::Delete);
            std::future::ready(match request.mode {
                OpenMode::Import => Err(Error::AlreadyExists(request.name)),
                _ => Ok(()),
            })
        };
        let request = OpenRequest { epoch: Some(5), ..request };
        let result = pollster::block_on(run_opens(request, Some(existence), open));
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert_eq!(delete_count, 1);
    }
}
