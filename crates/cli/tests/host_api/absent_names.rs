//! Opens of a name whose create, import or delete is undecided.

use std::time::Duration;

use futures_util::future::join_all;
use pagegate::{DatabaseName, Error};
use pagegate_protocol::admin::Fault;
use pagegate_protocol::{Generation, Reply, Request, Role};
use pagegate_transport::{ClusterConfig, RpcClient};

use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

/// Sends node `index` the `Prepare` of a creator that then dies. Returns whether it was promised.
async fn send_prepare(cluster: &TestCluster, name: &str, index: usize) -> bool {
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let connector = config.load_connector(Role::Host).unwrap();
    let database = name.parse::<DatabaseName>().unwrap().to_id();
    let generation = Generation { epoch: 0, counter: 1 << 50, nonce: 1 << 20 };
    let mut client = RpcClient::connect(&connector, &config.nodes[index]).await.unwrap();
    let request = Request::Prepare {
        database,
        config_epoch: 1,
        generation,
        only_if_exists: false,
        lease: pagegate_protocol::LeaseMode::Wait,
    };
    client.send(&request).await.unwrap();
    matches!(client.receive().await.unwrap(), Reply::Promise { .. })
}

#[tokio::test(flavor = "multi_thread")]
async fn open_fences_nobody_if_a_slower_quorum_agrees() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    cluster.inject_fault(Some(2), Fault::SetLatency("100ms".parse().unwrap())).await;
    // A stall of the machine can outlast the wait for that quorum, so one name must succeed.
    let mut index = 0;
    wait_until("an open has left the creator's promise", async || {
        index += 1;
        let name = format!("room-{index}");
        host.open_or_create(&name).await.unwrap().close().await.unwrap();
        host.delete(&name).await.unwrap();
        assert!(send_prepare(&cluster, &name, 0).await);
        assert!(matches!(host.open(&name).await, Err(Error::NotFound(_))));
        send_prepare(&cluster, &name, 0).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn open_decides_an_abandoned_create_on_a_slow_link() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    host.open_or_create("room").await.unwrap().close().await.unwrap();
    host.delete("room").await.unwrap();
    for index in 0..3 {
        assert!(send_prepare(&cluster, "room", index).await);
    }
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(2)).await;
    cluster.inject_fault(None, Fault::SetLatency("300ms".parse().unwrap())).await;
    wait_until("an open has decided the name", async || {
        matches!(host.open("room").await, Err(Error::NotFound(_)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn timeout_of_an_open_names_its_cause() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE item (id);").await;
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(1)).await;
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    wait_until("the error names the start record", async || {
        host.open("room").await.unwrap_err().to_string().contains("start record")
    })
    .await;
}

/// An open that has lost to the delete tries again without another query, and fences the import.
#[tokio::test(flavor = "multi_thread")]
async fn opens_beside_a_delete_let_the_next_import_finish() {
    let cluster = TestCluster::start_with(|it| it.latency = "15ms..40ms".parse().unwrap()).await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let path = cluster.get_scratch_path("source.db");
    rusqlite::Connection::open(&path).unwrap().execute_batch("CREATE TABLE item (id)").unwrap();
    let race_calls = async |index: u64| {
        let name = format!("room-{index}");
        hosts[0].open_or_create(&name).await.unwrap().close().await.unwrap();
        let restore = async {
            hosts[0].delete(&name).await.unwrap();
            hosts[0].import(&path, &name).await
        };
        let open = async |factor: u64| {
            tokio::time::sleep(Duration::from_millis(index * factor % 61)).await;
            hosts[1].open(&name).await
        };
        let (imported, opens) = tokio::join!(restore, join_all([3, 7, 11, 13].map(&open)));
        let is_absent =
            matches!(hosts[0].get_database_status(&name).await, Err(Error::NotFound(_)));
        let has_not_found = opens.iter().any(|it| matches!(it, Err(Error::NotFound(_))));
        assert!(
            !(matches!(imported, Err(Error::Stopped(_))) && is_absent && has_not_found),
            "opens that found no database stopped a restore"
        );
    };
    for first_index in (0..4000).step_by(40) {
        join_all((first_index..first_index + 40).map(&race_calls)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_that_finds_no_database_fences_no_stalled_import() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    host.open_or_create("room").await.unwrap().close().await.unwrap();
    host.delete("room").await.unwrap();
    let send_prepares =
        async || join_all([0, 1, 2].map(|it| send_prepare(&cluster, "room", it))).await;
    assert_eq!(send_prepares().await, [true; 3]);
    assert!(matches!(host.open("room").await, Err(Error::NotFound(_))));
    assert_eq!(send_prepares().await, [true; 3], "the open has fenced the stalled generation");
}
