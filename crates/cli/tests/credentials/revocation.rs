//! A revoked credential, through restarts, old disks and a running load.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagegate::StopReason;
use pagegate_protocol::access::AccessRefusal;
use pagegate_protocol::admin::Fault;
use pagegate_protocol::{DatabaseName, Generation};

use super::*;
use crate::support::ledger::{Ledger, expect_durable};
use crate::support::{UNTIL_CLEARED, wait_until};

const REVOKED: &str = "credential \"host\" is revoked";

fn copy_tree(source: &Path, target: &Path) {
    let status = std::process::Command::new("cp").arg("-aT").args([source, target]).status();
    assert!(status.unwrap().success());
}

/// Copies the files of a host that has the credential `host`. Returns the path of its `cluster.toml`.
fn deploy_host(cluster: &TestCluster, directory_name: &str) -> PathBuf {
    let (source, target) = (cluster.get_config_path(), cluster.get_scratch_path(directory_name));
    fs::create_dir_all(target.join("credentials")).unwrap();
    for name in ["cluster.toml", "credentials/ca.pem", "credentials/host.pem"] {
        fs::copy(source.with_file_name(name), target.join(name)).unwrap();
    }
    target.join("cluster.toml")
}

fn replace_key(source_config_path: &Path, target_config_path: &Path) {
    let paths = [source_config_path, target_config_path];
    let [source, target] = paths.map(|path| path.with_file_name("credentials/host.pem"));
    fs::copy(source, target).unwrap();
}

async fn is_refused_as_revoked(config_path: &Path, index: usize) -> bool {
    let error = connect_node(config_path, index).await.err();
    error.is_some_and(|error| matches!(error.get_refusal(), Some(AccessRefusal::Revoked(_))))
}

/// The steps are those of "A leaked host key" in docs/access.md.
#[tokio::test(flavor = "multi_thread")]
async fn the_procedure_for_a_leaked_key_stops_its_holder_and_loses_no_ticket_of_the_other_hosts() {
    let cluster = TestCluster::start_with(|it| it.latency = "2ms..6ms".parse().unwrap()).await;
    let paths = ["host-0", "host-1", "leaked"].map(|name| deploy_host(&cluster, name));
    let is_stopping = Arc::new(AtomicBool::new(false));
    let mut writers = Vec::new();
    for (host_index, path) in paths[..2].iter().enumerate() {
        let host = connect_host(path).await.unwrap();
        for index in 0..4 {
            let mut ledger = Ledger::create(&host, &format!("room/{host_index}/{index}")).await;
            let (host, is_stopping) = (host.clone(), is_stopping.clone());
            writers.push(tokio::spawn(async move {
                while !is_stopping.load(Relaxed) {
                    ledger.commit_durably(4).await;
                }
                ledger.commit_durably(4).await;
                (ledger, host)
            }));
        }
    }
    let leaked_host = connect_host(&paths[2]).await.unwrap();
    let mut leaked = Ledger::create(&leaked_host, "leaked").await;
    leaked.commit_durably(2).await;

    let new_path = create_credential(&cluster, "hosts-2", &[]).await;
    for path in [&paths[0], &paths[1], &cluster.get_config_path()] {
        replace_key(&new_path, path);
    }
    cluster.build_command(&["credential", "revoke", "host"]).expect_success().await;

    let reason = await_with_timeout("the stop", leaked.database.stopped()).await;
    assert!(matches!(reason, StopReason::CredentialRevoked(_)), "{reason:?}");
    assert_eq!(reason.to_string(), REVOKED);
    assert_denied(leaked_host.open("room/0/0"), REVOKED).await;
    assert_denied(leaked_host.open_or_create("room/0/0"), REVOKED).await;
    assert_denied(leaked_host.delete("room/0/0"), REVOKED).await;
    assert_denied(leaked_host.list(""), REVOKED).await;
    assert_denied(leaked_host.prefetch("room/0/0"), REVOKED).await;
    assert_denied(leaked_host.export("room/0/0", cluster.get_scratch_path("x.db")), REVOKED).await;
    assert_denied(connect_host(&paths[2]), REVOKED).await;
    for command in ["list", "status"] {
        build_command(&paths[2], &[command]).expect_failure(REVOKED).await;
    }
    is_stopping.store(true, Relaxed);
    for writer in writers {
        let (ledger, _host) = writer.await.unwrap();
        cluster.verify_prefix(&ledger.name, ledger.get_exact_count()).await;
    }

    // A host that was missed continues with the new key, without a restart.
    replace_key(&new_path, &paths[2]);
    wait_until("the new key is in use", async || leaked_host.list("").await.is_ok()).await;
    Ledger::recover(&leaked_host, "leaked", 2..=2).await.commit_durably(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pending_ticket_of_a_revoked_credential_fails_with_the_cause() {
    let cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "other", &[]).await;
    let host = connect_host(&cluster.get_config_path()).await.unwrap();
    let mut ledger = Ledger::create(&host, "room").await;
    expect_durable(ledger.commit_many(2).await).await;
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    let ticket = ledger.commit_next().await.unwrap();
    cluster.build_command(&["credential", "revoke", "host"]).expect_success().await;
    let error = await_with_timeout("the ticket", ticket).await.unwrap_err();
    assert!(error.to_string().contains(REVOKED), "{error}");
    cluster.inject_fault(None, Fault::Clear).await;
    Ledger::recover(&connect_host(&path).await.unwrap(), "room", 2..=3).await;

    cluster.build_command(&["cluster", "renew-certificates"]).expect_success().await;
    cluster.build_command(&["list"]).expect_failure(REVOKED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_old_or_empty_disk_serves_nothing_to_a_revoked_credential() {
    let mut cluster = TestCluster::start().await;
    let (path, directory) = (cluster.get_config_path(), cluster.get_node_directory(0));
    Ledger::create(&cluster.connect_host().await, "room").await.commit_durably(3).await;
    let old_disk = cluster.get_scratch_path("old-disk");
    cluster.pause_node(0).unwrap();
    copy_tree(&directory, &old_disk);
    cluster.resume_node(0).unwrap();
    cluster.build_command(&["credential", "revoke", "host"]).expect_success().await;

    cluster.kill_node(0).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    copy_tree(&old_disk, &directory);
    (1..3).for_each(|index| cluster.pause_node(index).unwrap());
    cluster.start_node(0).unwrap();
    // Without its peers it cannot know of the revocation, and must serve no database.
    let mut client = None;
    wait_until("node 0 listens", async || {
        client = connect_node(&path, 0).await.ok();
        client.is_some()
    })
    .await;
    let mut client = client.unwrap();
    let (database, config_epoch, token) = ("room".parse::<DatabaseName>().unwrap().to_id(), 1, 1);
    let generation = Generation { epoch: 9, counter: 1, nonce: 1 };
    for request in [
        Request::Pull { database, token },
        Request::Query { database, config_epoch, token },
        Request::Prepare {
            database,
            config_epoch,
            generation,
            only_if_exists: false,
            lease: pagegate_protocol::LeaseMode::Wait,
        },
    ] {
        let reply = call_node(&mut client, &request).await.unwrap();
        assert!(matches!(reply, Reply::Unavailable { .. }), "{reply:?}");
    }
    (1..3).for_each(|index| cluster.resume_node(index).unwrap());
    await_with_timeout("the end of the connection", client.receive()).await.unwrap_err();
    assert!(is_refused_as_revoked(&path, 0).await);

    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(0).unwrap();
    fs::remove_dir_all(&directory).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    assert!(is_refused_as_revoked(&path, 0).await);

    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    cluster.start_node(0).unwrap();
    wait_until("node 0 refuses it alone", async || is_refused_as_revoked(&path, 0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revoke_fails_and_names_a_node_that_is_down() {
    let mut cluster = TestCluster::start().await;
    let path = create_credential(&cluster, "leaked", &[]).await;
    cluster.kill_node(2).unwrap();
    let arguments = ["credential", "revoke", "leaked", "--timeout", "2s"];
    let completion = cluster.build_command(&arguments).run().await;
    assert_eq!(completion.status.code(), Some(1));
    completion.assert_failure("but node 2 may still accept it");
    assert!(is_refused_as_revoked(&path, 0).await && is_refused_as_revoked(&path, 1).await);

    cluster.start_node(2).unwrap();
    cluster
        .build_command(&["credential", "revoke", "leaked", "--timeout", "2m"])
        .expect_success()
        .await;
    assert!(is_refused_as_revoked(&path, 2).await);
}
