use std::time::Duration;

use pagegate::{Database, Error, Host, HostConfig};
use pagegate_protocol::admin::Fault;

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
