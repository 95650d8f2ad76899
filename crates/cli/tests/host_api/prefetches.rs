use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use pagegate::{Database, Error, Host, HostConfig};
use pagegate_protocol::admin::{Fault, Latency};
use pagegate_transport::ClusterConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};
use crate::{assert_store_matches, build_seed_sql, load_items, run_durably};

const ROW_COUNT: usize = 4000;
const CHANGE_SQL: &str = "UPDATE item SET payload = randomblob(900) WHERE id % 97 = 0;
    DELETE FROM item WHERE id % 101 = 0;
    INSERT INTO item (payload) SELECT randomblob(1000) FROM item LIMIT 30";

async fn create_room(cluster: &TestCluster) -> (Host, Database) {
    let host = cluster.connect_host().await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(ROW_COUNT)).await;
    (host, db)
}

/// Connects a host that fetches a page only for a prefetch, an open or a miss.
async fn connect_successor(cluster: &TestCluster) -> Host {
    cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await
}

/// Opens the room on `successor`, and compares its rows with those that `owner` has. Returns the
/// number of pages that reading them has fetched.
async fn take_over_room(cluster: &TestCluster, mut owner: Database, successor: &Host) -> u64 {
    let expected = load_items(&mut owner).await;
    let mut db = successor.open("room").await.unwrap();
    let fetched_count = successor.get_statistics().fetched_page_count;
    assert!(load_items(&mut db).await == expected, "the successor has other rows");
    let missed_count = successor.get_statistics().fetched_page_count - fetched_count;
    run_durably(&mut db, CHANGE_SQL).await;
    assert_store_matches(cluster, db).await;
    missed_count
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetched_database_opens_with_every_page_of_its_last_commit() {
    let cluster = TestCluster::start().await;
    let ((host, owner), successor) =
        (create_room(&cluster).await, connect_successor(&cluster).await);
    owner.close().await.unwrap();
    let (first, second) = tokio::join!(successor.prefetch("room"), successor.prefetch("room"));
    let _guard = second.unwrap();
    drop(first.unwrap());
    let page_count = successor.get_database_status("room").await.unwrap().file_size / 4096;
    let mut owner = host.open("room").await.unwrap();
    for _ in 0..5 {
        run_durably(&mut owner, CHANGE_SQL).await;
    }
    assert_eq!(take_over_room(&cluster, owner, &successor).await, 0);
    assert!(successor.get_statistics().fetched_page_count < 2 * page_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetched_pages_follow_rewrites_of_the_whole_database() {
    let cluster = TestCluster::start().await;
    let ((host, mut owner), successor) =
        (create_room(&cluster).await, connect_successor(&cluster).await);
    let path = cluster.get_scratch_path("room.db");
    host.export("room", &path).await.unwrap();
    for step in ["vacuum", "recreate", "import"] {
        successor.discard_local_state("room");
        let _guard = successor.prefetch("room").await.unwrap();
        if step != "vacuum" {
            host.delete("room").await.unwrap();
        }
        if step == "import" {
            host.import(&path, "room").await.unwrap();
        }
        if step != "vacuum" {
            owner = host.open_or_create("room").await.unwrap();
        }
        match step {
            "vacuum" => run_durably(&mut owner, "DELETE FROM item WHERE id % 3 = 0; VACUUM").await,
            "recreate" => run_durably(&mut owner, &build_seed_sql(ROW_COUNT)).await,
            _ => {}
        }
        take_over_room(&cluster, owner, &successor).await;
        owner = host.open("room").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_needs_only_two_nodes_and_its_guard_frees_the_pages() {
    let mut cluster = TestCluster::start().await;
    let ((_host, mut owner), successor) =
        (create_room(&cluster).await, connect_successor(&cluster).await);
    cluster.kill_node(0).unwrap();
    let guard = successor.prefetch("room").await.unwrap();
    assert_eq!(guard.name().as_str(), "room");
    wait_until("pages are local", async || successor.get_statistics().local_file_bytes > 0).await;
    drop(guard);
    wait_until("the pages are freed", async || successor.get_statistics().local_file_bytes == 0)
        .await;
    run_durably(&mut owner, CHANGE_SQL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_reports_why_it_failed() {
    let cluster = TestCluster::start().await;
    let (host, owner) = create_room(&cluster).await;
    owner.close().await.unwrap();
    assert!(matches!(host.prefetch("absent").await, Err(Error::NotFound(_))));
    assert!(matches!(host.prefetch("").await, Err(Error::InvalidName(_))));

    let small = cluster.connect_host_with(|config| config.local_file_limit_mib = 1).await;
    let error = small.prefetch("room").await.unwrap_err();
    assert!(error.to_string().contains("local_file_limit_mib"), "{error}");
    wait_until("the pages are freed", async || small.get_statistics().local_file_bytes == 0).await;

    let shorten_timeout =
        |config: &mut HostConfig| config.open_timeout = Duration::from_millis(200);
    let successor = cluster.connect_host_with(shorten_timeout).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    assert!(matches!(successor.prefetch("room").await, Err(Error::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetched_copy_is_used_instead_of_the_few_pages_of_an_earlier_open() {
    let cluster = TestCluster::start().await;
    let ((_host, owner), successor) =
        (create_room(&cluster).await, connect_successor(&cluster).await);
    owner.close().await.unwrap();
    successor.open("room").await.unwrap().close().await.unwrap();
    let _prefetch = successor.prefetch("room").await.unwrap();
    let mut db = successor.open("room").await.unwrap();
    let fetched_count = successor.get_statistics().fetched_page_count;
    assert_eq!(load_items(&mut db).await.len(), ROW_COUNT);
    assert_eq!(successor.get_statistics().fetched_page_count, fetched_count);
}

async fn set_latency(cluster: &TestCluster, latency: Duration) {
    cluster.inject_fault(None, Fault::SetLatency(Latency { min: latency, max: latency })).await;
}

async fn create_rooms(host: &Host, room_count: usize, row_count: usize) -> Vec<Database> {
    let create_room = async |index| {
        let mut db = host.open_or_create(&format!("room/{index}")).await.unwrap();
        run_durably(&mut db, &build_seed_sql(row_count)).await;
        db
    };
    join_all((0..room_count).map(create_room)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_copies_the_pages_again_that_are_rewritten_during_its_pass() {
    let cluster = TestCluster::start().await;
    let (host, successor) = (cluster.connect_host().await, connect_successor(&cluster).await);
    let mut owner = host.open_or_create("room").await.unwrap();
    run_durably(&mut owner, &build_seed_sql(20_000)).await;
    set_latency(&cluster, Duration::from_millis(60)).await;
    let rewrite = async {
        let has_begun = async || successor.get_statistics().fetched_page_count > 600;
        wait_until("the first pages are copied", has_begun).await;
        run_durably(&mut owner, "UPDATE item SET payload = randomblob(1000) WHERE id < 2000").await;
        // The next record declares that one durable.
        run_durably(&mut owner, "UPDATE item SET payload = randomblob(1000) WHERE id = 1").await;
    };
    let (guard, ()) = tokio::join!(successor.prefetch("room"), rewrite);
    let _guard = guard.unwrap();
    let mut db = successor.open("room").await.unwrap();
    set_latency(&cluster, Duration::ZERO).await;
    let fetched_count = successor.get_statistics().fetched_page_count;
    load_items(&mut db).await;
    assert_eq!(successor.get_statistics().fetched_page_count, fetched_count, "pages were absent");
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetches_that_wait_for_each_other_share_one_timeout_in_an_outage() {
    const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
    let cluster = TestCluster::start().await;
    let rooms = create_rooms(&cluster.connect_host().await, 50, 500).await;
    let names: Vec<_> = rooms.iter().map(|db| db.name().clone()).collect();
    assert!(join_all(rooms.into_iter().map(Database::close)).await.iter().all(Result::is_ok));
    let successor = cluster.connect_host_with(|config| config.open_timeout = OPEN_TIMEOUT).await;
    set_latency(&cluster, Duration::from_millis(100)).await;
    let prefetches = join_all(names.iter().map(|name| successor.prefetch(name.as_str())));
    let stall = async {
        wait_until("pages arrive", async || successor.get_statistics().fetched_page_count > 0)
            .await;
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        Instant::now()
    };
    let (results, stall_time) = tokio::join!(prefetches, stall);
    assert!(results.iter().any(|result| matches!(result, Err(Error::Unavailable(_)))));
    assert!(stall_time.elapsed() < 6 * OPEN_TIMEOUT, "the prefetches timed out in turn");
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetches_leave_a_slow_node_to_the_other_replicas() {
    const ROOM_COUNT: usize = 24;
    let cluster = TestCluster::start().await;
    let rooms = create_rooms(&cluster.connect_host().await, ROOM_COUNT, 2000).await;
    let names: Vec<_> = rooms.iter().map(|db| db.name().clone()).collect();
    assert!(join_all(rooms.into_iter().map(Database::close)).await.iter().all(Result::is_ok));
    let (successor, slow_bytes) = connect_through_slow_link(&cluster, 1, 512 << 10).await;
    let guards = join_all(names.iter().map(|name| successor.prefetch(name.as_str()))).await;
    assert!(guards.iter().all(Result::is_ok));
    let (slow_bytes, total_bytes) =
        (slow_bytes.load(Relaxed), successor.get_statistics().local_file_bytes);
    assert!(
        slow_bytes < total_bytes / 10,
        "the slow node sent {slow_bytes} of {total_bytes} bytes"
    );
}

/// Connects a host whose connections to the first `node_count` nodes together receive at most
/// `bytes_per_s`, and counts their bytes.
async fn connect_through_slow_link(
    cluster: &TestCluster,
    node_count: usize,
    bytes_per_s: u32,
) -> (Host, Arc<AtomicUsize>) {
    let mut text = std::fs::read_to_string(cluster.get_config_path()).unwrap();
    let (received_bytes, link) =
        (Arc::new(AtomicUsize::new(0)), Arc::new(tokio::sync::Mutex::new(())));
    let nodes = ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes;
    for node in nodes.into_iter().take(node_count) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        text = text.replace(&node.address, &listener.local_addr().unwrap().to_string());
        let (received_bytes, link) = (received_bytes.clone(), link.clone());
        let relay = async move |mut client: TcpStream| {
            let mut server = TcpStream::connect(node.address).await?;
            let ((mut requests, mut to_client), (mut replies, mut to_server)) =
                (client.split(), server.split());
            let relay_replies = async {
                let mut buffer = vec![0; 64 << 10];
                while let length @ 1.. = replies.read(&mut buffer).await? {
                    if length > 1000 {
                        let _turn = link.lock().await;
                        tokio::time::sleep(Duration::from_secs(length as u64) / bytes_per_s).await;
                    }
                    received_bytes.fetch_add(length, Relaxed);
                    to_client.write_all(&buffer[..length]).await?;
                }
                Ok(())
            };
            tokio::try_join!(tokio::io::copy(&mut requests, &mut to_server), relay_replies)
        };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay.clone()(client));
            }
        });
    }
    let path = cluster.get_config_path().with_file_name("slow-link.toml");
    std::fs::write(&path, text).unwrap();
    (Host::connect(HostConfig::from_file(path).unwrap()).await.unwrap(), received_bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_that_queue_on_a_slow_link_are_requested_once() {
    check_changes_are_requested_once(80, 8 << 20).await;
}

/// The connections share the link, so that no node completes a reply within the timeout of a poll.
#[tokio::test(flavor = "multi_thread")]
async fn changes_that_arrive_after_the_reply_timeout_are_requested_once() {
    check_changes_are_requested_once(36, 2 << 20).await;
}

async fn check_changes_are_requested_once(room_count: usize, bytes_per_s: u32) {
    let change_bytes = room_count * 400_000;
    let cluster = TestCluster::start_with(|options| options.storage = None).await;
    let mut rooms = create_rooms(&cluster.connect_host().await, room_count, 1).await;
    let (successor, received_bytes) = connect_through_slow_link(&cluster, 3, bytes_per_s).await;
    let guards = join_all(rooms.iter().map(|db| successor.prefetch(db.name().as_str()))).await;
    assert!(guards.iter().all(Result::is_ok));
    let sql = "INSERT INTO item (payload) VALUES (randomblob(400000))";
    join_all(rooms.iter_mut().map(|db| run_durably(db, sql))).await;
    wait_until("every copy has its changes", async || {
        let byte_count = received_bytes.load(Relaxed);
        assert!(byte_count < 2 * change_bytes, "replies were discarded and requested again");
        successor.get_statistics().local_file_bytes >= change_bytes
    })
    .await;
    assert!(received_bytes.load(Relaxed) > change_bytes / 2, "the link was bypassed");
}
