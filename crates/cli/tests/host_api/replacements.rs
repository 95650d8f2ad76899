//! `Host::replace`, and imports that other opens interrupt.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::join_all;
use pagegate::binding::PendingReplacement;
use pagegate::rusqlite::Connection;
use pagegate::{Error, OpenOptions, Outcome, StopReason};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, await_with_timeout, wait_until};
use crate::{Items, build_seed_sql, load_items, read_items, run_durably};

fn create_source(cluster: &TestCluster, row_count: usize) -> (PathBuf, Items) {
    let path = cluster.get_scratch_path(format!("source-{row_count}.db"));
    let connection = Connection::open(&path).unwrap();
    connection.execute_batch(&build_seed_sql(row_count)).unwrap();
    (path, read_items(&connection).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_fences_the_owner_starts_a_timeline_and_keeps_the_epoch() {
    let cluster = TestCluster::start().await;
    let (host, operator) = (cluster.connect_host().await, cluster.connect_host().await);
    let mut owner = host.open_with("room", OpenOptions::new().create().epoch(5)).await.unwrap();
    run_durably(&mut owner, &build_seed_sql(500)).await;
    for row_count in [3000, 10] {
        let ((path, expected), ticket) = (create_source(&cluster, row_count), owner.ticket().id());
        operator.replace(&path, "room").await.unwrap();
        assert!(matches!(
            await_with_timeout("the fence", owner.stopped()).await,
            StopReason::Fenced(_)
        ));
        let mut next = host.open("room").await.unwrap();
        assert!(load_items(&mut next).await == expected);
        assert!(next.get_timeline() != owner.get_timeline() && next.generation().epoch == 5);
        assert_eq!(next.get_outcome(ticket).unwrap(), Outcome::Expired);
        owner = next;
    }
    let (path, expected) = create_source(&cluster, 1);
    operator.replace(&path, "absent").await.unwrap();
    assert!(load_items(&mut host.open("absent").await.unwrap()).await == expected);

    std::fs::write(&path, "not a database").unwrap();
    assert!(matches!(operator.replace(&path, "room").await, Err(Error::InvalidFile { .. })));
    owner.confirm_ownership().await.unwrap();
}

/// Each room reopens, with the next epoch, as soon as it is fenced.
#[tokio::test(flavor = "multi_thread")]
async fn room_that_reopens_at_once_finds_the_replacement() {
    let cluster = TestCluster::start_with(|it| it.latency = "15ms..40ms".parse().unwrap()).await;
    let (host, operator) = (cluster.connect_host().await, cluster.connect_host().await);
    let (path, expected) = create_source(&cluster, 1000);
    let roll_back = async |index: usize| {
        let name = format!("room/{index}");
        let open = |epoch| host.open_with(&name, OpenOptions::new().create().epoch(epoch));
        let mut owner = open(5).await.unwrap();
        run_durably(&mut owner, &build_seed_sql(1)).await;
        let reopen = async {
            owner.stopped().await;
            open(6).await.unwrap()
        };
        let (result, mut next) = tokio::join!(operator.replace(&path, &name), reopen);
        result.unwrap();
        assert!(load_items(&mut next).await == expected, "{name} is not rolled back");
    };
    join_all((0..20).map(roll_back)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn opens_wait_while_a_replacement_is_pending_and_not_after_its_end() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", &build_seed_sql(7)).await;
    let operator = cluster.connect_host().await;
    // It outlasts a lease that is not renewed.
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(8)).await;
    let open_replacement = || PendingReplacement::open(&operator, "room".parse().unwrap());
    let replacement = open_replacement().await.unwrap();
    let error = host.open_or_create("room").await.unwrap_err().to_string();
    assert!(error.contains("being replaced"), "{error}");
    assert_eq!(load_items(&mut host.open_read_only("room").await.unwrap()).await.len(), 7);
    replacement.cancel().await;
    let timeline = host.open("room").await.unwrap().get_timeline();

    // A process that dies cancels nothing.
    drop(open_replacement().await.unwrap());
    let mut owner = cluster.connect_host().await.open("room").await.unwrap();
    assert_eq!((load_items(&mut owner).await.len(), owner.get_timeline()), (7, timeline));
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_replacement_writes_again_only_while_the_timeline_is_the_same() {
    let cluster = TestCluster::start().await;
    let (host, operator) = (cluster.connect_host().await, cluster.connect_host().await);
    let [(path, expected), (rival_path, rival_items)] =
        [20, 30].map(|it| create_source(&cluster, it));
    cluster.run_sql("room", &build_seed_sql(1)).await;
    let open_replacement = || PendingReplacement::open(&operator, "room".parse().unwrap());

    // A delete does not wait for the lease, and commits nothing.
    let replacement = open_replacement().await.unwrap();
    host.delete("room").await.unwrap();
    let next = replacement.try_write_file(path.clone()).await.unwrap().expect("it was fenced");
    assert!(next.try_write_file(path.clone()).await.unwrap().is_none());
    assert!(load_items(&mut host.open("room").await.unwrap()).await == expected);

    let replacement = open_replacement().await.unwrap();
    host.delete("room").await.unwrap();
    host.import(&rival_path, "room").await.unwrap();
    let mut owner = host.open("room").await.unwrap();
    let result = replacement.try_write_file(path).await.map(|next| next.is_some());
    assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced(_)))), "{result:?}");
    owner.confirm_ownership().await.unwrap();
    assert!(load_items(&mut owner).await == rival_items);
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_whose_acknowledgements_are_lost_keeps_the_next_owners_commits() {
    let cluster = TestCluster::start().await;
    let (host, operator) = (cluster.connect_host().await, cluster.connect_host().await);
    let (path, expected) = create_source(&cluster, 5);
    cluster.run_sql("room", &build_seed_sql(1)).await;
    let replacement = PendingReplacement::open(&operator, "room".parse().unwrap()).await.unwrap();
    let sequence = replacement.get_commit_sequence().unwrap();
    // The operator's future is not polled from its commit until the next owner has written.
    cluster.inject_fault(None, Fault::DropAcks(crate::support::UNTIL_CLEARED)).await;
    let mut write = std::pin::pin!(replacement.try_write_file(path));
    let is_stored =
        async || host.get_database_status("room").await.unwrap().commit_sequence > sequence;
    tokio::select! {
        _ = &mut write => panic!("it has ended without an acknowledgement"),
        () = wait_until("the nodes have the file", is_stored) => {}
    }
    let open = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.inject_fault(None, Fault::Clear).await;
    };
    let mut owner = tokio::join!(host.open("room"), open).0.unwrap();
    run_durably(&mut owner, "DELETE FROM item WHERE id = 5").await;
    assert!(write.await.unwrap().is_none());
    owner.confirm_ownership().await.unwrap();
    assert!(load_items(&mut owner).await == expected[..4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_many_times_the_backlog_is_imported_replaced_and_exported() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.host_backlog_mib = 2).await;
    let target = cluster.get_scratch_path("target.db");
    for row_count in [20_000, 15_000] {
        let (path, expected) = create_source(&cluster, row_count);
        match row_count {
            20_000 => host.import(&path, "room").await.unwrap(),
            _ => host.replace(&path, "room").await.unwrap(),
        }
        host.export("room", &target).await.unwrap();
        assert!(read_items(&Connection::open(&target).unwrap()).unwrap() == expected);
    }
    assert!(host.get_statistics().peak_backlog_bytes <= 2 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn source_that_changes_during_its_upload_leaves_the_database_as_it_was() {
    let cluster = TestCluster::start_with(|it| it.latency = "100ms".parse().unwrap()).await;
    cluster.run_sql("room", &build_seed_sql(7)).await;
    let host = cluster.connect_host_with(|it| it.host_backlog_mib = 1).await;
    let (path, _) = create_source(&cluster, 40_000);
    let change_source = async {
        let has_begun = async || pagegate::binding::count_transferred_bytes(&host) > 1 << 20;
        wait_until("the first chunks are sent", has_begun).await;
        Connection::open(&path).unwrap().execute_batch("DELETE FROM item WHERE id = 1").unwrap();
    };
    let error = tokio::join!(host.replace(&path, "room"), change_source).0.unwrap_err();
    assert!(error.to_string().contains("modified during the import"), "{error}");
    // The export passes the cancelled chunks, which precede a later commit.
    cluster.run_sql("room", "DELETE FROM item WHERE id = 7").await;
    assert_eq!(load_items(&mut host.open_read_only("room").await.unwrap()).await.len(), 6);
}
