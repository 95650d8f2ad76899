use std::fs;

use serde_json::Value;

use crate::support::command::{Invocation, format_path};
use crate::support::{TestCluster, wait_until};

/// Returns the report of `status --json`, and asserts that the exit code agrees with it.
async fn get_status(cluster: &TestCluster) -> Value {
    let completion = cluster.build_command(&["status", "--json"]).run().await;
    let status: Value = serde_json::from_str(&completion.stdout).unwrap();
    let expected_code = i32::from(status["unavailable_shards"] != 0);
    assert_eq!(completion.status.code(), Some(expected_code), "{completion:?}");
    assert!(!completion.stderr.contains("no storage node answered"), "{completion:?}");
    status
}

#[tokio::test]
async fn status_explains_a_waiting_shard_and_declare_intact_ends_the_wait() {
    let mut cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 5 AS x;").await;
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(get_status(&cluster).await["under_replicated_shards"], 0);
    let output = cluster.build_command(&["status", "room", "--json"]).expect_success().await;
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["database"]["name"], "room");

    cluster.kill_node(2).unwrap();
    let status = get_status(&cluster).await;
    assert_eq!(status["under_replicated_shards"], 16);
    assert_eq!(status["unavailable_shards"], 0);

    cluster.kill_node(1).unwrap();
    cluster.start_node(1).unwrap();
    wait_until("status names the missing peer", async || {
        cluster.build_command(&["status"]).run().await.stdout.contains("waiting for node 2")
    })
    .await;
    let command = cluster.build_command(&["status", "--json"]);
    let output = command.expect_failure("16 of 16 shards are unavailable").await;
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["unavailable_shards"], 16);

    cluster.build_command(&["cluster", "declare-intact", "--node", "1"]).expect_success().await;
    assert_eq!(cluster.run_sql("room", "UPDATE t SET x = x + 1 RETURNING x").await, "6\n");
}

#[tokio::test]
async fn loss_of_two_disks_waits_for_accept_loss() {
    let mut cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE t AS SELECT 5 AS x;").await;
    // A restart makes node 0 catch up, so that the remaining disk has the commit.
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    for index in [1, 2] {
        cluster.kill_node(index).unwrap();
        fs::remove_dir_all(cluster.get_node_directory(index)).unwrap();
    }
    [1, 2].into_iter().for_each(|index| cluster.start_node(index).unwrap());
    wait_until("both nodes wait for the operator on every shard", async || {
        let status = get_status(&cluster).await;
        let groups = status["waiting_shards"].as_array().unwrap().iter();
        let waiting = groups.filter(|group| group["reason"].to_string().contains("accept-loss"));
        waiting.map(|group| group["shards"].as_array().unwrap().len()).sum::<usize>() >= 2 * 16
    })
    .await;
    cluster.build_command(&["cluster", "accept-loss"]).expect_success().await;
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(cluster.run_sql("room", "SELECT x FROM t").await, "5\n");
}

#[tokio::test]
async fn every_fault_is_accepted_and_cleared() {
    let cluster = TestCluster::start().await;
    for arguments in [
        "fault stall 1h",
        "fault drop-acks 1h --node 1",
        "fault --node 2 partition 1h --hosts --peers 0,1",
        "fault latency 1ms..2ms",
        "fault disconnect",
        "fault clear",
    ] {
        cluster.build_command(&arguments.split(' ').collect::<Vec<_>>()).expect_success().await;
    }
    assert_eq!(cluster.run_sql("room", "CREATE TABLE t(x); SELECT 1").await, "1\n");
    cluster.build_command(&["fault", "clear", "--node", "9"]).expect_failure("no node 9").await;
    cluster.build_command(&["fault", "latency", "fast"]).expect_failure("15ms..40ms").await;
}

#[tokio::test]
async fn fault_needs_fault_injection_and_the_admin_credential() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = false).await;
    cluster.build_command(&["fault", "stall", "1h"]).expect_failure("refused").await;
    let credentials = cluster.get_config_path().with_file_name("credentials");
    fs::copy(credentials.join("host.pem"), credentials.join("admin.pem")).unwrap();
    cluster.build_command(&["fault", "clear"]).expect_failure("role host; expected admin").await;
    fs::remove_file(credentials.join("admin.pem")).unwrap();
    cluster.build_command(&["fault", "clear"]).expect_failure("admin.pem").await;
    assert_eq!(get_status(&cluster).await["under_replicated_shards"], 0);
}

#[tokio::test]
async fn credential_of_another_cluster_is_an_error_that_creates_nothing() {
    let (cluster, other) = tokio::join!(TestCluster::start(), TestCluster::start());
    let other_credential = other.get_config_path().with_file_name("credentials/host.pem");
    let text = fs::read_to_string(cluster.get_config_path()).unwrap();
    let text = text.replace("credentials/host.pem", format_path(&other_credential));
    let path = cluster.get_config_path().with_file_name("wrong.toml");
    fs::write(&path, text.replace("credentials/admin.pem", "absent.pem")).unwrap();
    for arguments in [&["sql", "room", "--create"][..], &["list"], &["status"]] {
        let command = Invocation::new(&[arguments, &["--cluster", format_path(&path)]].concat());
        command.expect_failure("rejected this credential").await;
    }
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, "");
}

#[tokio::test]
async fn missing_or_unknown_configuration_is_named() {
    Invocation::new(&["list"]).expect_failure("PAGEGATE_CLUSTER").await;
    let cluster = TestCluster::start().await;
    let path = cluster.get_config_path().with_file_name("other.toml");
    Invocation::new(&["list"]).with_cluster(&path).expect_failure("other.toml").await;
    let text = fs::read_to_string(cluster.get_config_path()).unwrap();
    for invalid_text in [format!("typo_key = 1\n{text}"), format!("{text}[host]\ntypo_key = 1")] {
        fs::write(&path, invalid_text).unwrap();
        let command = Invocation::new(&["sql", "room", "--create"]).with_cluster(&path);
        command.expect_failure("typo_key").await;
    }
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, "");
}

#[tokio::test]
async fn demo_verifies_its_rooms() {
    let output = Invocation::new(&["demo"]).expect_success().await;
    for expected in ["stalled", "killed", "fenced", "verified"] {
        assert!(output.contains(expected), "{output}");
    }
}
