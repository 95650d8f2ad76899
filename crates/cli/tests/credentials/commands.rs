//! The files, the listing and the log lines of credentials.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::*;
use crate::support::wait_until;

fn get_key_path(config_path: &Path) -> PathBuf {
    config_path.with_file_name("credentials/host.pem")
}

#[tokio::test(flavor = "multi_thread")]
async fn create_writes_only_a_hosts_files_and_refuses_a_used_id_or_directory() {
    let cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "eu.Hosts_1", &["--namespace", "studio-a"]).await;
    let mut names: Vec<_> = fs::read_dir(path.with_file_name("credentials"))
        .unwrap()
        .map(|it| it.unwrap().file_name())
        .collect();
    names.sort();
    assert_eq!(names, ["ca.pem", "host.pem"]);
    assert_eq!(get_key_path(&path).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    create_credential(&cluster, "backup", &["--read-only"]).await;
    cluster.build_command(&["credential", "revoke", "backup"]).expect_success().await;

    let (unused, used) = (cluster.get_scratch_path("unused"), path.parent().unwrap());
    for (id, directory, message) in [
        ("eu.Hosts_1", &*unused, "already exists"),
        ("host", &unused, "already exists"),
        ("backup", &unused, "is revoked"),
        ("admin", &unused, "is reserved"),
        ("a/b", &unused, "ASCII letters"),
        ("new", used, "needs its own directory"),
    ] {
        let arguments = ["credential", "create", id, "--output-dir", format_path(directory)];
        cluster.build_command(&arguments).expect_failure(message).await;
        assert!(!unused.join("credentials").exists() && !unused.join("cluster.toml").exists());
    }
    let arguments = ["credential", "revoke", "new"];
    cluster.build_command(&arguments).expect_failure("no credential \"new\"").await;
    for arguments in [&["credential", "list"][..], &["credential", "revoke", "host"]] {
        build_command(&path, arguments).expect_failure("no admin credential").await;
    }

    let listing = cluster.build_command(&["credential", "list", "--json"]).expect_success().await;
    let listing: Vec<Value> = serde_json::from_str(&listing).unwrap();
    let summarize = |it: &Value| json!([it["id"], it["namespace"], it["read_only"], it["revoked"]]);
    let expected = [
        json!(["host", "default", false, false]),
        json!(["eu.Hosts_1", "studio-a", false, false]),
        json!(["backup", "default", true, true]),
    ];
    assert_eq!(listing.iter().map(summarize).collect::<Vec<_>>(), expected);
    let text = cluster
        .build_command(&["credential", "list", "--namespace", "studio-a"])
        .expect_success()
        .await;
    assert!(
        text.starts_with("eu.Hosts_1: namespace studio-a, read-write") && text.lines().count() == 1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_host_ignores_a_key_of_another_namespace() {
    let cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await;
    let host = connect_host(&path).await.unwrap();
    fs::copy(get_key_path(&cluster.get_config_path()), get_key_path(&path)).unwrap();
    cluster.inject_fault(None, pagegate_protocol::admin::Fault::Disconnect).await;
    host.open_or_create("room").await.unwrap();
    assert_eq!(cluster.build_command(&["list"]).expect_success().await, "");
    assert_eq!(
        cluster.build_command(&["list", "--namespace", "a"]).expect_success().await,
        "room\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_of_a_damaged_key_file_does_not_quote_it() {
    let cluster = TestCluster::prepare_with(|_| {});
    let key_path = get_key_path(&cluster.get_config_path());
    let contents = fs::read_to_string(&key_path).unwrap();
    let (certificate, key) = contents.split_at(contents.find("-----BEGIN PRIVATE").unwrap());
    // The parser's error has the whole line of a malformed header.
    fs::write(&key_path, format!("{certificate}{}x\n", key.replace('\n', " "))).unwrap();
    let completion = cluster.build_command(&["list"]).run().await;
    completion.assert_failure("no PEM private key");
    let secret = key.lines().nth(2).unwrap();
    let secret_bytes = format!("{:?}", secret.as_bytes());
    assert!(!completion.stderr.contains(secret));
    assert!(!completion.stderr.contains(secret_bytes.trim_matches(['[', ']'])));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_delete_and_credential_change_is_one_log_line_that_names_the_credential() {
    let mut cluster = TestCluster::start().await;
    let start_node = |cluster: &TestCluster, index| {
        let path = cluster.get_node_config_path(index);
        Invocation::new(&["store", "--config", format_path(&path), "--log-format", "json"])
            .with_variable("RUST_LOG", "info")
            .spawn()
    };
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    let nodes = [0, 1, 2].map(|index| start_node(&cluster, index));
    let is_ready =
        async || cluster.get_admin().get_cluster_status().await.not_ready_reason.is_none();
    wait_until("the nodes are ready", is_ready).await;

    let path = create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await;
    let host = connect_host(&path).await.unwrap();
    host.open_or_create("room").await.unwrap().close().await.unwrap();
    host.delete("room").await.unwrap();
    // Neither of these discards anything.
    host.delete("room").await.unwrap_err();
    let file = cluster.get_scratch_path("file.db");
    pagegate::rusqlite::Connection::open(&file)
        .unwrap()
        .execute_batch("CREATE TABLE t (x)")
        .unwrap();
    host.import(&file, "room").await.unwrap();
    build_command(&path, &["import", format_path(&file), "room", "--replace"])
        .expect_success()
        .await;
    cluster.build_command(&["delete", "room", "--namespace", "a"]).expect_success().await;
    for _ in 0..2 {
        cluster.build_command(&["credential", "revoke", "a-hosts"]).expect_success().await;
    }

    let key = fs::read_to_string(get_key_path(&path)).unwrap();
    let mut events = Vec::new();
    nodes.iter().for_each(|node| node.send_signal(Signal::TERM));
    for node in nodes {
        let log = node.wait_for_exit().await.stderr;
        assert!(key.lines().all(|line| line.len() < 32 || !log.contains(line)));
        let lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let format_event = |line: Value| {
            let keys = ["action", "credential", "namespace", "database", "subject"];
            keys.iter().filter_map(|key| line[key].as_str()).collect::<Vec<_>>().join(" ")
        };
        events.push(
            lines.filter(|line| line["target"] == "audit").map(format_event).collect::<Vec<_>>(),
        );
    }
    let count_lines = |event: &str| events.iter().flatten().filter(|it| *it == event).count();
    let changes = ["create-credential admin a a-hosts", "revoke-credential admin a a-hosts"];
    assert_eq!(changes.map(count_lines), [1, 1], "{events:?}");
    // Each replica that receives a delete or a replacement logs it.
    let deletes =
        ["delete a-hosts a room", "replace a-hosts a room", "delete admin a room"].map(count_lines);
    assert!(deletes.iter().all(|count| (2..=3).contains(count)), "{events:?}");
    assert_eq!(events.iter().flatten().count(), 2 + deletes.iter().sum::<usize>(), "{events:?}");
}
