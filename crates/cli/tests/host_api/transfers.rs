//! Audits the Rust example's transfers across deploys, killed nodes and partitions.

#[path = "../../../../examples/rust-actor/src/transfer/outbox.rs"]
mod outbox;

use std::cell::RefCell;
use std::time::Duration;

use pagegate::{Database, Host};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, wait_until};

const NAMES: [&str; 2] = ["market", "castle"];

/// The source's index, the id and the amount of each transfer whose debit was reported durable.
type Confirmed = RefCell<Vec<(usize, i64, u32)>>;

async fn open_rooms(host: &Host) -> [Database; 2] {
    [host.open_or_create(NAMES[0]).await.unwrap(), host.open_or_create(NAMES[1]).await.unwrap()]
}

/// Transfers from room `source` to the other until a generation stops.
async fn run_transfers(
    rooms: &[Database; 2],
    source: usize,
    confirmed: &Confirmed,
) -> anyhow::Result<()> {
    loop {
        for amount in [1, 10 + source as u32] {
            let id = outbox::start_transfer(&rooms[source], NAMES[1 - source], amount).await?;
            confirmed.borrow_mut().push((source, id, amount));
        }
        // Two concurrent deliveries present each transfer twice, as a retried request does.
        let deliver = || outbox::deliver_transfers(&rooms[source], &rooms[1 - source]);
        tokio::try_join!(deliver(), deliver())?;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_transfer_is_credited_once_across_deploys_kills_and_partitions() {
    let mut cluster = TestCluster::start().await;
    let mut hosts = vec![cluster.connect_host().await];
    let mut rooms = open_rooms(&hosts[0]).await;
    for room in &rooms {
        outbox::create_account(room).await.unwrap();
    }
    let confirmed = Confirmed::default();
    for round in 0..6 {
        let successor = cluster.connect_host().await;
        let deploy = async {
            let _prefetch = successor.prefetch(NAMES[round % 2]).await.unwrap();
            let expected_count = confirmed.borrow().len() + 8;
            wait_until("transfers are confirmed", async || {
                confirmed.borrow().len() >= expected_count
            })
            .await;
            match round % 3 {
                0 => {}
                1 => cluster.kill_node(round / 3).unwrap(),
                _ => {
                    let duration = Duration::from_millis(700);
                    let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration };
                    cluster.inject_fault(None, fault).await;
                }
            }
            open_rooms(&successor).await
        };
        let run = |source| run_transfers(&rooms, source, &confirmed);
        let (next_rooms, _, _) = tokio::join!(deploy, run(0), run(1));
        rooms = next_rooms;
        hosts.push(successor);
        if round % 3 == 1 {
            cluster.start_node(round / 3).unwrap();
            cluster.wait_until_ready().await.unwrap();
        }
    }

    outbox::deliver_transfers(&rooms[0], &rooms[1]).await.unwrap();
    outbox::deliver_transfers(&rooms[1], &rooms[0]).await.unwrap();
    let total =
        outbox::get_gold(&rooms[0]).await.unwrap() + outbox::get_gold(&rooms[1]).await.unwrap();
    assert_eq!(total, 2 * outbox::INITIAL_GOLD);
    for (source, id, amount) in confirmed.take() {
        let credit = rooms[1 - source].transaction(move |tx| {
            tx.query_row("SELECT sum(amount) FROM inbox WHERE id = ?1", [id], |row| {
                row.get::<_, u32>(0)
            })
        });
        assert_eq!(credit.durable().await.unwrap(), amount, "transfer {id} of room {source}");
    }
}
