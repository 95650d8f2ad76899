//! Deliveries that are in flight while their sender and receiver are restored.

use pagegate::{Call, Database, Error, Host, OpenOptions, Room};
use tokio::sync::mpsc;

use crate::support::wait_until;
use crate::{create_point, run_command, start_cluster};

async fn acquire_room(host: &Host, name: &str) -> Result<Room, Error> {
    host.acquire(name, OpenOptions::new().create().migrations(&["CREATE TABLE received (text)"]))
        .await
}

fn receive_delivery(room: &Database, delivery: Vec<u8>) -> Call<Vec<u8>> {
    room.receive_messages(delivery, |tx, message| {
        tx.execute("INSERT INTO received VALUES (?)", [message.payload.as_bytes()]).map(drop)
    })
}

async fn send_to_sellers(buyer: &Database, text: &'static str) {
    let send = buyer.transaction(move |tx| {
        ["eu/old-seller", "eu/new-seller"].iter().try_for_each(|name| tx.send_to(name, text))
    });
    send.durable().await.unwrap();
}

/// Returns the next delivery to each seller, which stay unacknowledged.
async fn capture_deliveries(buyer: &Database) -> [(String, Vec<u8>); 2] {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let transport = move |name: pagegate::DatabaseName, delivery| {
        sender.send((name.to_string(), delivery)).unwrap();
        std::future::pending::<Result<_, Error>>()
    };
    let capture = async { [receiver.recv().await.unwrap(), receiver.recv().await.unwrap()] };
    tokio::select! {
        reason = buyer.deliver_messages(transport) => panic!("{reason}"),
        deliveries = capture => deliveries,
    }
}

async fn deliver_all(host: &Host, buyer: &Database) {
    let transport = async |name: pagegate::DatabaseName, delivery| {
        let seller = acquire_room(host, name.as_str()).await?;
        Ok::<_, Error>(receive_delivery(&seller, delivery).durable().await?)
    };
    let is_empty = async || {
        let call: Call<_> =
            buyer.transaction(|tx| tx.prepare("SELECT 1 FROM pagegate_outbox")?.exists([]));
        !call.durable().await.unwrap()
    };
    tokio::select! {
        reason = buyer.deliver_messages(transport) => panic!("{reason}"),
        () = wait_until("the outbox is empty", is_empty) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delivery_from_before_a_restore_has_no_effect_and_later_ones_arrive_once() {
    let cluster = start_cluster().await;
    let host = cluster.connect_host().await;
    acquire_room(&host, "eu/old-seller").await.unwrap();
    send_to_sellers(&acquire_room(&host, "eu/buyer").await.unwrap(), "kept").await;
    let point = create_point(&cluster).await;
    // In the second round, the deliveries name the timelines of the first restore.
    for _ in 0..2 {
        let host = cluster.connect_host().await;
        let buyer = acquire_room(&host, "eu/buyer").await.unwrap();
        deliver_all(&host, &buyer).await;
        send_to_sellers(&buyer, "undone").await;
        let deliveries = capture_deliveries(&buyer).await;
        run_command(&cluster, &["restore", "eu", "-r", "--at", &point]).await;

        let host = cluster.connect_host().await;
        for (name, delivery) in deliveries {
            receive_delivery(&acquire_room(&host, &name).await.unwrap(), delivery)
                .durable()
                .await
                .unwrap();
        }
        let buyer = acquire_room(&host, "eu/buyer").await.unwrap();
        send_to_sellers(&buyer, "later").await;
        deliver_all(&host, &buyer).await;
        for name in ["eu/old-seller", "eu/new-seller"] {
            let shell = cluster.build_command(&["sql", name]);
            let query = shell.with_input("SELECT CAST(text AS TEXT) FROM received;");
            assert_eq!(query.expect_success().await, "kept\nlater\n", "{name}");
        }
    }
}
