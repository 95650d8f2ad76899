//! Wake times, read-only opens and the archive, in namespaces and with read-only credentials.

use std::time::{Duration, SystemTime};

use pagegate_cli::local_cluster::ArchiveSetting;
use pagegate_protocol::admin::Fault;

use super::*;
use crate::support::UNTIL_CLEARED;
use crate::support::ledger::{Ledger, assert_prefix, read_contents};

#[tokio::test(flavor = "multi_thread")]
async fn a_wake_time_is_listed_only_in_its_namespace() {
    let cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await;
    let hosts = [cluster.connect_host().await, connect_host(&path).await.unwrap()];
    let now = SystemTime::now();
    for (host, name) in hosts.iter().zip(["of-default", "of-a"]) {
        let database = host.open_or_create(name).await.unwrap();
        let call: pagegate::Call<()> = database.transaction(move |tx| tx.set_wake_time(Some(now)));
        call.durable().await.unwrap();
    }
    for (host, name) in hosts.iter().zip(["of-default", "of-a"]) {
        let names = host.list_due(.., now + Duration::from_secs(1)).await.unwrap();
        assert_eq!(names, [name.parse().unwrap()]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_handle_of_a_read_only_credential_stops_at_its_revocation() {
    let cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "reader", &["--read-only"]).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    ledger.commit_durably(3).await;
    let shell = build_command(&path, &["sql", "room"]).with_input("SELECT count(*) FROM entries;");
    assert_eq!(shell.expect_success().await, "3\n");
    let snapshot = connect_host(&path).await.unwrap().open_read_only("room").await.unwrap();
    ledger.commit_durably(1).await;

    cluster.build_command(&["credential", "revoke", "reader"]).expect_success().await;
    let reason = await_with_timeout("the stop", snapshot.stopped()).await;
    assert_eq!(reason.to_string(), "credential \"reader\" is revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_reads_and_changes_only_one_namespace() {
    let cluster = TestCluster::start_with(|it| it.archive = ArchiveSetting::Default).await;
    let path = create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await;
    let hosts = [cluster.connect_host().await, connect_host(&path).await.unwrap()];
    let mut ledgers = Vec::new();
    for (host, count) in hosts.iter().zip([1, 2]) {
        ledgers.push(Ledger::create(host, "room").await);
        ledgers.last_mut().unwrap().commit_durably(count).await;
    }
    let point = cluster.build_command(&["history", "create-point"]).expect_success().await;
    let arguments = ["restore", "room", "--at", point.trim()];
    for ledger in &mut ledgers {
        ledger.commit_durably(3).await;
    }
    build_command(&path, &arguments).expect_failure("admin credential").await;
    let in_namespace = [&arguments[..], &["--namespace", "a"]].concat();
    cluster.build_command(&in_namespace).expect_success().await;
    Ledger::recover(&hosts[1], "room", 2..=2).await.commit_durably(3).await;

    // Without the option, an operator's commands use the namespace of the host credential.
    let key_paths =
        [path, cluster.get_config_path()].map(|it| it.with_file_name("credentials/host.pem"));
    std::fs::copy(&key_paths[0], &key_paths[1]).unwrap();
    cluster.build_command(&arguments).expect_success().await;
    Ledger::recover(&hosts[1], "room", 2..=2).await;
    ledgers[0].commit_durably(1).await;
    Ledger::recover(&hosts[0], "room", 5..=5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_decides_an_abandoned_open_for_the_export_of_a_read_only_credential() {
    let mut cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "writer", &["--namespace", "a"]).await;
    let reader_path =
        create_credential(&cluster, "reader", &["--namespace", "a", "--read-only"]).await;
    let mut config = HostConfig::from_file(&path).unwrap();
    (config.durability_timeout, config.open_timeout) =
        (Duration::from_secs(5), Duration::from_secs(5));
    let writer = Host::connect(config).await.unwrap();
    let mut ledger = Ledger::create(&writer, "room").await;
    cluster.kill_node(2).unwrap();

    // Only node 0 receives the commit, so nobody declares it durable, and then the open's promise.
    let partition = |hosts| Fault::Partition { hosts, nodes: Vec::new(), duration: UNTIL_CLEARED };
    cluster.inject_fault(Some(1), partition(true)).await;
    ledger.commit_next().await.unwrap().await.unwrap_err();
    assert!(matches!(writer.open("room").await, Err(Error::Unavailable(_))));
    cluster.inject_fault(Some(1), partition(false)).await;

    let file = cluster.get_scratch_path("room.db");
    let reader = connect_host(&reader_path).await.unwrap();
    await_with_timeout("the export", reader.export("room", &file)).await.unwrap();
    let connection = pagegate::rusqlite::Connection::open(&file).unwrap();
    assert_prefix("room", &read_contents(&connection).unwrap(), 1..=1);
    Ledger::recover(&connect_host(&path).await.unwrap(), "room", 1..=1).await;
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, "");
}
