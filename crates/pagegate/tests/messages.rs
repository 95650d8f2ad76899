//! Messages between databases, on a host in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pagegate::{Call, CallError, Database, Error, Host, OpenOptions, Payload, Room};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;

const MIGRATIONS: [&str; 1] =
    ["CREATE TABLE sent (destination, text); CREATE TABLE received (sender, text)"];

async fn acquire_room(host: &Host, name: &str) -> Result<Room, Error> {
    host.acquire(name, OpenOptions::new().create().migrations(&MIGRATIONS)).await
}

fn send_text(db: &Database, destination: &str, text: &str) -> Call<()> {
    let (destination, text) = (destination.to_owned(), text.to_owned());
    db.transaction(move |tx| {
        tx.execute("INSERT INTO sent VALUES (?, ?)", [&destination, &text])?;
        let row_id = tx.last_insert_rowid();
        tx.send_to(&destination, text)?;
        assert_eq!(tx.last_insert_rowid(), row_id);
        Ok(())
    })
}

fn receive_delivery(db: &Database, delivery: Vec<u8>) -> Call<Vec<u8>> {
    db.receive_messages(delivery, |tx, message| {
        let Payload::Text(text) = message.payload else { panic!("a text has become bytes") };
        tx.execute("INSERT INTO received VALUES (?, ?)", [message.sender.as_str(), &text]).map(drop)
    })
}

/// Returns the rows of `sent` or `received`.
async fn read_rows(db: &Database, table: &str) -> Vec<(String, String)> {
    let sql = format!("SELECT * FROM {table}");
    let call: Call<_> =
        db.transaction(move |tx| tx.prepare(&sql)?.query_map([], |row| row.try_into())?.collect());
    call.durable().await.unwrap()
}

async fn wait_for_empty_outbox(db: &Database) {
    let sql = "SELECT count(*) FROM pagegate_outbox";
    let count_rows = || db.transaction(move |tx| tx.query_row(sql, [], |row| row.get::<_, u32>(0)));
    let wait = async {
        while count_rows().durable().await.unwrap() > 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("the outbox stays full");
}

/// Delivers the messages of `db` directly, until it stops.
fn start_delivery(host: &Host, db: &Database) {
    let host = host.clone();
    tokio::spawn(db.deliver_messages(move |name, delivery| {
        let host = host.clone();
        async move {
            let room = acquire_room(&host, name.as_str()).await?;
            Ok::<_, Error>(receive_delivery(&room, delivery).durable().await?)
        }
    }));
}

/// Returns the first delivery of `db`, which stays unacknowledged.
async fn capture_delivery(db: &Database) -> Vec<u8> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let transport =
        move |_, delivery| std::future::ready(sender.send(delivery).map(|()| Vec::new()));
    tokio::select! {
        reason = db.deliver_messages(transport) => panic!("{reason}"),
        delivery = receiver.recv() => delivery.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_arrive_once_and_in_order_across_crashes_and_a_faulty_transport() {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    let (host, mut random) = (Host::create_in_memory(), StdRng::seed_from_u64(1));
    let old_deliveries = Arc::new(Mutex::new(Vec::new()));
    for round in 0..40 {
        let mut rooms = Vec::new();
        for name in NAMES {
            let room = acquire_room(&host, name).await.unwrap();
            let (host, old_deliveries) = (Host::clone(&host), old_deliveries.clone());
            let mut random = StdRng::seed_from_u64(random.random());
            tokio::spawn(room.deliver_messages(move |name, delivery: Vec<u8>| {
                let (host, fault) = (host.clone(), random.random_range(0..8));
                old_deliveries.lock().push((name.clone(), delivery.clone()));
                async move {
                    let room = acquire_room(&host, name.as_str()).await?;
                    let reply = receive_delivery(&room, delivery).durable().await?;
                    if fault == 0 { Err(Error::Refused) } else { Ok(reply) }
                }
            }));
            rooms.push(room);
        }
        let pause_step = random.random_range(0..12);
        for step in 0..12 {
            if step == pause_step {
                host.pause_flush();
            }
            let (room, destination) =
                (&rooms[random.random_range(0..3)], NAMES[random.random_range(0..3)]);
            drop(send_text(room, destination, &format!("{round}.{step}")).await.unwrap());
            let repeated = old_deliveries.lock().get(random.random_range(0..300)).cloned();
            if let Some((name, delivery)) = repeated {
                let index = NAMES.iter().position(|it| *it == name.as_str()).unwrap();
                drop(receive_delivery(&rooms[index], delivery).await.unwrap());
            }
            tokio::time::sleep(Duration::from_micros(random.random_range(0..2000))).await;
        }
        host.lose_unflushed();
    }
    let (mut sent, mut received) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for name in NAMES {
        let room = acquire_room(&host, name).await.unwrap();
        start_delivery(&host, &room);
        wait_for_empty_outbox(&room).await;
    }
    for name in NAMES {
        let room = acquire_room(&host, name).await.unwrap();
        for (destination, text) in read_rows(&room, "sent").await {
            sent.entry((name.to_owned(), destination)).or_default().push(text);
        }
        for (sender, text) in read_rows(&room, "received").await {
            received.entry((sender, name.to_owned())).or_default().push(text);
        }
    }
    assert_eq!(received, sent);
    assert!(sent.len() == 9 && sent.values().map(Vec::len).sum::<usize>() < 40 * 12);
}

#[tokio::test]
async fn copy_of_a_sender_repeats_nothing_and_copy_of_a_receiver_misses_nothing() {
    let (host, directory) = (Host::create_in_memory(), tempfile::tempdir().unwrap());
    let copy_room = async |name, copy_name| {
        host.export(name, directory.path().join(name)).await.unwrap();
        host.import(directory.path().join(name), copy_name).await.unwrap();
        acquire_room(&host, copy_name).await.unwrap()
    };
    let (sender, receiver) = (
        acquire_room(&host, "sender").await.unwrap(),
        acquire_room(&host, "receiver").await.unwrap(),
    );
    send_text(&sender, "receiver-copy", "first").durable().await.unwrap();
    send_text(&sender, "receiver", "shared").durable().await.unwrap();
    let sender_copy = copy_room("sender", "sender-copy").await;
    send_text(&sender, "receiver", "original").durable().await.unwrap();
    send_text(&sender_copy, "receiver", "copy").durable().await.unwrap();
    receive_delivery(&receiver, capture_delivery(&sender).await).durable().await.unwrap();
    let receiver_copy = copy_room("receiver", "receiver-copy").await;
    for room in [&sender, &sender_copy] {
        start_delivery(&host, room);
        wait_for_empty_outbox(room).await;
    }
    let read_texts = async |room: &Room| {
        Vec::from_iter(read_rows(room, "received").await.into_iter().map(|it| it.1))
    };
    assert_eq!(read_texts(&receiver).await, ["shared", "original", "copy"]);
    assert_eq!(read_texts(&receiver_copy).await, ["shared", "original", "first"]);
}

#[tokio::test]
async fn message_arrives_after_its_sender_has_reset_its_tables() {
    let host = Host::create_in_memory();
    let sender = acquire_room(&host, "sender").await.unwrap();
    start_delivery(&host, &sender);
    let scripts = [
        "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT)",
        "DELETE FROM sqlite_sequence",
        "DROP TABLE pagegate_outbox",
    ];
    for script in scripts {
        let call: Call<()> = sender.transaction(move |tx| tx.execute_batch(script));
        call.durable().await.unwrap();
        send_text(&sender, "receiver", script).durable().await.unwrap();
        wait_for_empty_outbox(&sender).await;
    }
    let rows = read_rows(&acquire_room(&host, "receiver").await.unwrap(), "received").await;
    assert_eq!(Vec::from_iter(rows.into_iter().map(|it| it.1)), scripts);
}

#[tokio::test]
async fn invalid_message_or_delivery_is_refused() {
    let (host, other_host) = (Host::create_in_memory(), Host::create_in_memory());
    let sender = acquire_room(&host, "sender").await.unwrap();
    for (name, text) in [("", String::new()), ("receiver", "x".repeat((1 << 20) + 1))] {
        let result = send_text(&sender, name, &text).durable().await;
        assert!(matches!(result, Err(CallError::RolledBack(_))), "{result:?}");
    }
    send_text(&sender, "receiver", "text").durable().await.unwrap();
    let delivery = capture_delivery(&sender).await;
    let receiver = acquire_room(&host, "receiver").await.unwrap();
    let foreign = acquire_room(&other_host, "receiver").await.unwrap();
    for (room, bytes, expected) in [
        (&foreign, &delivery[..], "is for \"receiver\" of cluster"),
        (&sender, &delivery[..], "not for \"sender\""),
        (&receiver, &delivery[1..], "cannot be decoded"),
    ] {
        let error = receive_delivery(room, bytes.to_vec()).durable().await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(read_rows(room, "received").await, []);
    }
    // A duplicate's acknowledgement waits for the first copy to be durable.
    host.pause_flush();
    let calls = [(); 2].map(|()| receive_delivery(&receiver, delivery.clone()));
    for call in calls {
        assert!(!call.await.unwrap().ticket().is_durable());
    }
}
