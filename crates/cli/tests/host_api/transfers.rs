//! Audits the Rust example's transfers across deploys, killed hosts and nodes, and partitions.

#[path = "../../../../examples/rust-actor/src/transfer/outbox.rs"]
mod outbox;

use std::cell::RefCell;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use pagegate::{Database, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::{TestCluster, await_with_timeout, wait_until};

const NAMES: [&str; 2] = ["market", "castle"];
const TEST_NAME: &str =
    "transfers::each_transfer_is_credited_once_across_deploys_kills_and_partitions";
/// If it has the path of `cluster.toml`, the test's process is a host that runs until it is killed.
const HOST_VARIABLE: &str = "PAGEGATE_TRANSFER_HOST";
/// The transfers that each host confirms before its fault.
const TRANSFER_COUNT: usize = 16;

/// The source's index, the id and the amount of a transfer whose debit was reported durable.
type Transfer = (usize, i64, u32);

/// Opens one room after the other, so that the previous host briefly has only one of them.
async fn open_rooms(host: &Host) -> [Database; 2] {
    [host.open_or_create(NAMES[0]).await.unwrap(), host.open_or_create(NAMES[1]).await.unwrap()]
}

async fn run_debits(
    rooms: &[Database; 2],
    source: usize,
    confirm: impl Fn(Transfer),
) -> Result<()> {
    loop {
        let amount = rand::random_range(1..100);
        let id = outbox::start_transfer(&rooms[source], NAMES[1 - source], amount).await?;
        confirm((source, id, amount));
        // A delivery takes three round trips. It has to keep up, to meet debits that are in flight.
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..60))).await;
    }
}

async fn run_deliveries(rooms: &[Database; 2], source: usize) -> Result<()> {
    loop {
        outbox::deliver_transfers(&rooms[source], &rooms[1 - source]).await?;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Transfers in both directions until both generations have stopped.
async fn run_transfers(rooms: &[Database; 2], confirm: impl Fn(Transfer)) {
    let run_direction = async |source| {
        // Two concurrent deliveries present each transfer twice, as a retried request does.
        let deliver = || run_deliveries(rooms, source);
        tokio::join!(run_debits(rooms, source, &confirm), deliver(), deliver())
    };
    drop(tokio::join!(run_direction(0), run_direction(1)));
}

/// Runs the rooms in another process, and kills that during its transfers. Returns the confirmed ones.
async fn run_killed_host(cluster: &TestCluster) -> Vec<Transfer> {
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    command
        .args([TEST_NAME, "--exact", "--nocapture"])
        .env(HOST_VARIABLE, cluster.get_config_path());
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let mut confirmed = Vec::new();
    while let Some(line) = await_with_timeout("a transfer", lines.next_line()).await.unwrap() {
        confirmed.extend(serde_json::from_str::<Transfer>(&line));
        if confirmed.len() == TRANSFER_COUNT {
            process.start_kill().unwrap();
        }
    }
    assert!(confirmed.len() >= TRANSFER_COUNT, "the host ended with {:?}", process.wait().await);
    confirmed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_transfer_is_credited_once_across_deploys_kills_and_partitions() {
    if let Some(config_path) = std::env::var_os(HOST_VARIABLE) {
        let host = Host::connect(HostConfig::from_file(config_path).unwrap()).await.unwrap();
        let print = |transfer| println!("\n{}", serde_json::to_string(&transfer).unwrap());
        return run_transfers(&open_rooms(&host).await, print).await;
    }
    let mut cluster = TestCluster::start_with(|it| it.latency = "5ms".parse().unwrap()).await;
    let mut hosts = vec![cluster.connect_host().await];
    let mut rooms = open_rooms(&hosts[0]).await;
    for room in &rooms {
        outbox::create_account(room).await.unwrap();
    }
    let confirmed = RefCell::new(Vec::new());
    for round in 0..8 {
        let successor = cluster.connect_host().await;
        let deploy = async {
            let prefetches =
                tokio::join!(successor.prefetch(NAMES[0]), successor.prefetch(NAMES[1]));
            let _prefetches = (prefetches.0.unwrap(), prefetches.1.unwrap());
            let expected_count = confirmed.borrow().len() + TRANSFER_COUNT;
            wait_until("transfers are confirmed", async || {
                confirmed.borrow().len() >= expected_count
            })
            .await;
            match round % 4 {
                0 => {}
                1 => cluster.kill_node(round / 4).unwrap(),
                2 => {
                    let duration = Duration::from_millis(700);
                    let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration };
                    cluster.inject_fault(None, fault).await;
                }
                _ => {
                    let transfers = run_killed_host(&cluster).await;
                    confirmed.borrow_mut().extend(transfers);
                }
            }
            open_rooms(&successor).await
        };
        let transfers = run_transfers(&rooms, |transfer| confirmed.borrow_mut().push(transfer));
        (rooms, ()) = tokio::join!(deploy, transfers);
        hosts.push(successor);
        if round % 4 == 1 {
            cluster.start_node(round / 4).unwrap();
            cluster.wait_until_ready().await.unwrap();
        }
    }
    audit_rooms(&rooms, confirmed.take()).await;
}

/// Completes the deliveries. No gold may then be missing or new, and each of `confirmed` has one credit.
async fn audit_rooms(rooms: &[Database; 2], confirmed: Vec<Transfer>) {
    outbox::deliver_transfers(&rooms[0], &rooms[1]).await.unwrap();
    outbox::deliver_transfers(&rooms[1], &rooms[0]).await.unwrap();
    let total =
        outbox::get_gold(&rooms[0]).await.unwrap() + outbox::get_gold(&rooms[1]).await.unwrap();
    assert_eq!(total, 2 * outbox::INITIAL_GOLD);
    for (source, id, amount) in confirmed {
        let credit = rooms[1 - source].transaction(move |tx| {
            tx.query_row("SELECT sum(amount) FROM inbox WHERE id = ?1", [id], |row| {
                row.get::<_, u32>(0)
            })
        });
        assert_eq!(credit.durable().await.unwrap(), amount, "transfer {id} of room {source}");
    }
}
