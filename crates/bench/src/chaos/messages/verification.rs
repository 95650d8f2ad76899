//! Delivers what is pending after the faults, and records the final state of the rooms.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::{select_all, try_join_all};
use pagegate::{Call, Host, HostConfig, Room};
use tokio::time::{Instant, sleep, timeout};

use super::rooms::{Rooms, parse_room, read_state, select_receiver};
use super::{CallOutcome, MessageEvent, MessageRecorder, ROOM_COUNT, RoomState};
use crate::chaos::host::PROGRESS_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A pending message makes its sender due after 10 s.
const PENDING_DURATION: Duration = Duration::from_secs(11);
/// How long a replica that lags may list a room that is no longer due.
const STALE_LISTING_TIMEOUT: Duration = Duration::from_secs(30);

/// No other host may be running.
pub async fn verify_rooms(
    cluster_path: &Path,
    history_path: &Path,
    name_prefix: &str,
) -> Result<()> {
    let host = Host::connect(HostConfig::from_file(cluster_path)?).await?;
    let rooms = Rooms::new(host, MessageRecorder::open(history_path)?, name_prefix);
    let mut last_error = None;
    let verify = async {
        while let Err(error) = verify_once(&rooms).await {
            last_error = Some(error);
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(PROGRESS_TIMEOUT, verify).await;
    result.with_context(|| {
        format!("messages stay pending after the faults; last error: {last_error:?}")
    })
}

async fn verify_once(rooms: &Arc<Rooms>) -> Result<()> {
    let opened = try_join_all((0..ROOM_COUNT).map(|room| rooms.acquire_room(room))).await?;
    try_join_all(opened.iter().zip(0..).map(async |(room, index)| {
        let call = rooms.send_message(room, select_receiver(index, 1), false);
        ensure!(
            rooms.clone().resolve_call(call).await == CallOutcome::Durable,
            "a send has failed"
        );
        Ok(())
    }))
    .await?;
    let list_rooms = async || {
        let listing = rooms.list_due_rooms(SystemTime::now() + PENDING_DURATION).await;
        listing.map(|(_, rooms)| rooms).context("the listing is incomplete")
    };
    rooms.recorder.record_event(MessageEvent::ListingOfSenders { rooms: list_rooms().await? });

    let deliver = |room: &Room| {
        Box::pin(room.deliver_messages(|name, delivery| {
            rooms.clone().receive_delivery(parse_room(name.as_str()), delivery)
        }))
    };
    let wait_until_delivered = async {
        while read_states(&opened).await?.iter().any(|state| !state.pending.is_empty()) {
            sleep(POLL_INTERVAL).await;
        }
        read_states(&opened).await
    };
    let states = tokio::select! {
        states = wait_until_delivered => states?,
        (reason, ..) = select_all(opened.iter().map(deliver)) => anyhow::bail!("{reason}"),
    };
    let (mut due_rooms, deadline) = (list_rooms().await?, Instant::now() + STALE_LISTING_TIMEOUT);
    let is_stale = |room: &u32| states[*room as usize].wake_time_ms.is_none();
    while due_rooms.iter().any(is_stale) && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        due_rooms = list_rooms().await?;
    }
    rooms.recorder.record_event(MessageEvent::Final { states, due_rooms });
    Ok(())
}

async fn read_states(opened: &[Room]) -> Result<Vec<RoomState>> {
    let read = |(room, index): (&Room, u32)| {
        let call: Call<_> = room.transaction(move |tx| {
            read_state(index, |sql| tx.prepare(sql)?.query_map([], |row| row.try_into())?.collect())
        });
        call.durable()
    };
    Ok(try_join_all(opened.iter().zip(0..).map(read)).await?)
}
