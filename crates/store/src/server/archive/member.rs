//! What a member does for the archivers of its shards. Each lock of the node is short.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagegate_archive::{Version, compute_digest};
use pagegate_engine::{ChangeSlice, SliceCursor};
use pagegate_protocol::{ListPage, ShardId};
use pagegate_replication::points::{HeadRequest, PauseReply};
use tokio::task::yield_now;

use super::message::{ListRequest, ListResult, Slice};
use crate::server::Server;

/// No leader's timeout is longer, so no message can stop commits for more than this.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The logs after which a reply takes no further shard.
const MAX_LISTED_COUNT: usize = 16 << 10;
/// The reservations or released shards under one lock of the node.
const LOCK_BATCH_LENGTH: usize = 16;
const SLICE_PAGE_COUNT: usize = 1024;
const MAX_YIELD: Duration = Duration::from_millis(250);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// It exceeds the time between two slices: one upload, and the lowest pace for a slice of each shard.
const OPEN_PIN_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn pause_node(server: &Server, timeout: Duration) -> PauseReply {
    server.update_node(|node, now| node.pause(timeout.min(MAX_PAUSE), now)).0
}

/// Also samples the erasure overrun. Never returns.
pub(super) async fn expire_pins_periodically(server: &Server) {
    loop {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
        let (_pins, overrun) = server
            .update_node(|node, now| (node.expire_pins(now), node.compute_erasure_overrun(now)));
        server.archive.erasure_overrun_s.store(overrun.as_secs(), Relaxed);
        server.archive.open_pins.lock().retain(|_, (_, time)| time.elapsed() < OPEN_PIN_TIMEOUT);
    }
}

/// Answers a prefix of `requests`, which ends with the first that has a further page.
pub(super) async fn list_heads(server: &Server, requests: Vec<ListRequest>) -> Vec<ListResult> {
    let (mut results, mut listed_count) = (Vec::new(), 0);
    for ListRequest { shard, config, pause, since_number, mut page } in requests {
        let mut logs = Vec::new();
        let result = loop {
            let node = || server.node.lock();
            let result = node().get_replica().list_saved_heads(
                (shard, &config),
                (pause, since_number),
                page,
            );
            yield_now().await;
            let (listed, next) = match result {
                Ok(result) => result,
                Err(reason) => break Err(reason.to_owned()),
            };
            listed_count += listed.len();
            logs.extend(listed);
            match next.filter(|_| listed_count < MAX_LISTED_COUNT) {
                Some(id) => page = ListPage::After(id),
                None => break Ok((logs, next)),
            }
        };
        results.push(result);
        if listed_count >= MAX_LISTED_COUNT {
            break;
        }
    }
    results
}

pub(super) async fn reserve_heads(server: &Server, requests: &[HeadRequest]) -> Vec<bool> {
    let mut results = Vec::new();
    for batch in requests.chunks(LOCK_BATCH_LENGTH) {
        server.update_node(|node, _| results.extend(batch.iter().map(|it| node.reserve_head(*it))));
        yield_now().await;
    }
    results
}

pub(super) async fn release_pins(server: &Server, shards: &[ShardId], ends_reservations: bool) {
    for batch in shards.chunks(LOCK_BATCH_LENGTH) {
        let ended: Vec<_> = server.update_node(|node, _| {
            batch.iter().map(|shard| node.release_pins(*shard, ends_reservations)).collect()
        });
        drop(ended);
        yield_now().await;
    }
}

/// All slices of one request come from the same pin.
pub(super) async fn read_slice(
    server: Arc<Server>,
    request: HeadRequest,
    cursor: SliceCursor,
) -> Result<Slice, String> {
    let service = &server.archive;
    let _permit = service.read_permits.acquire().await.expect("the semaphore is never closed");
    let key = (request.database, request.head.position, request.since);
    let pin = match cursor == SliceCursor::default() {
        true => Arc::new(server.node.lock().take_pin(request)?),
        false => service.open_pins.lock().remove(&key).ok_or("its pin has expired")?.0,
    };
    let owner = server.clone();
    let read = move || {
        let start = Instant::now();
        let ChangeSlice { patch_lists, result, next } =
            pin.read_slice(&owner.directory, request.since, cursor, SLICE_PAGE_COUNT)?;
        if next.is_some() {
            owner.archive.open_pins.lock().insert(key, (pin, Instant::now()));
        }
        let version =
            result.map(|(state, checksums)| Version::new(&state, compute_digest(&checksums)));
        // It yields to a checkpoint that is behind, as the copies for peers do.
        let share = owner.urgency.lock().copy_share;
        std::thread::sleep(start.elapsed().mul_f64(1.0 / share - 1.0).min(MAX_YIELD));
        Ok(Slice { patch_lists, version, next })
    };
    let task =
        async { tokio::task::spawn_blocking(read).await.map_err(|error| error.to_string())? };
    service.run_in_background(task).await
}
