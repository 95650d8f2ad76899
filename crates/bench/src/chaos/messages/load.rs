//! One host's messages, wake times and listings. Its opens fence those of the other hosts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagegate::{DatabaseName, Error, Host, HostConfig};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::rooms::{Rooms, convert_time, parse_room, select_receiver};
use super::{GROUP_LENGTH, MessageEvent, MessageRecorder, ROOM_COUNT};

const SENDER_COUNT: usize = 2;
/// The calls of a sender between two opens.
const CALL_COUNT: usize = 12;
const MAX_CALL_INTERVAL_MS: u64 = 40;
/// Wake times and the times of listings are below it, and so before that of any pending message.
const MAX_TIME_MS: u64 = 1000;
const LISTING_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The deliveries that the transport keeps in order to repeat them.
const KEPT_DELIVERY_COUNT: usize = 256;

/// Loses replies, repeats old deliveries, and continues after the sender has stopped.
struct FaultyTransport {
    rooms: Arc<Rooms>,
    /// Each with its receiver.
    old_deliveries: Mutex<VecDeque<(u32, Vec<u8>)>>,
}

impl FaultyTransport {
    fn send_delivery(
        &self,
        name: &DatabaseName,
        delivery: Vec<u8>,
        random: &mut Xoshiro256PlusPlus,
    ) -> impl Future<Output = Result<Vec<u8>, Error>> + use<> {
        let (receiver, mut old_deliveries) =
            (parse_room(name.as_str()), self.old_deliveries.lock());
        old_deliveries.truncate(KEPT_DELIVERY_COUNT - 1);
        old_deliveries.push_front((receiver, delivery.clone()));
        if random.random_ratio(1, 4) {
            let (receiver, old) =
                old_deliveries[random.random_range(0..old_deliveries.len())].clone();
            tokio::spawn(self.rooms.clone().receive_delivery(receiver, old));
        }
        let reply = tokio::spawn(self.rooms.clone().receive_delivery(receiver, delivery));
        let loses_reply = random.random_ratio(1, 8);
        async move { reply.await.ok().filter(|_| !loses_reply).unwrap_or(Err(Error::Refused)) }
    }
}

/// Never returns.
pub async fn run_message_load(
    config: HostConfig,
    recorder: MessageRecorder,
    name_prefix: &str,
    seed: u64,
) {
    let host = loop {
        match Host::connect(config.clone()).await {
            Ok(host) => break host,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    };
    let rooms = Rooms::new(host, recorder, name_prefix);
    let transport = FaultyTransport { rooms: rooms.clone(), old_deliveries: Mutex::default() };
    let mut seeds = Xoshiro256PlusPlus::seed_from_u64(seed);
    let senders =
        [(); SENDER_COUNT].map(|()| run_sender(&transport, SeedableRng::from_rng(&mut seeds)));
    tokio::join!(join_all(senders), list_periodically(&rooms, seeds));
}

async fn run_sender(transport: &FaultyTransport, mut random: Xoshiro256PlusPlus) {
    let (rooms, mut transport_random) = (&transport.rooms, SeedableRng::from_rng(&mut random));
    loop {
        let index = random.random_range(0..ROOM_COUNT);
        let Ok(room) = rooms.acquire_room(index).await else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        let make_calls = async {
            for _ in 0..CALL_COUNT {
                let call = if random.random_ratio(1, 4) {
                    let time_ms = random.random_range(1..MAX_TIME_MS);
                    rooms.set_wake_time(&room, random.random_ratio(3, 4).then_some(time_ms))
                } else {
                    let receiver = select_receiver(index, random.random_range(0..GROUP_LENGTH / 2));
                    rooms.send_message(&room, receiver, random.random_ratio(1, 8))
                };
                tokio::spawn(rooms.clone().resolve_call(call));
                sleep(Duration::from_millis(random.random_range(0..MAX_CALL_INTERVAL_MS))).await;
            }
        };
        let send = |name, delivery| transport.send_delivery(&name, delivery, &mut transport_random);
        tokio::select! {
            () = make_calls => {}
            _ = room.deliver_messages(send) => sleep(Duration::from_millis(MAX_CALL_INTERVAL_MS)).await,
        }
    }
}

async fn list_periodically(rooms: &Rooms, mut random: Xoshiro256PlusPlus) {
    loop {
        sleep(LISTING_INTERVAL).await;
        let now_ms = random.random_range(0..MAX_TIME_MS);
        if let Some((start_ns, due)) = rooms.list_due_rooms(convert_time(now_ms)).await {
            rooms.recorder.record_event(MessageEvent::Listing { start_ns, now_ms, rooms: due });
        }
    }
}
