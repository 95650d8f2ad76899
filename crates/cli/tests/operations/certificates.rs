use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagegate::{Host, HostConfig};
use pagegate_protocol::admin::Fault;
use pagegate_protocol::{NodeId, Role};
use pagegate_transport::credentials::{Authority, format_role};

use super::http::parse_metrics;
use super::load::Load;
use crate::support::{TestCluster, wait_until};

const DAY_S: u64 = 24 * 3600;
const NODE_0: Role = Role::Node(NodeId(0));
const ROLES: [Role; 4] = [Role::Host, NODE_0, Role::Node(NodeId(1)), Role::Node(NodeId(2))];

fn get_file_path(cluster: &TestCluster, file_name: &str) -> PathBuf {
    cluster.get_config_path().with_file_name("credentials").join(file_name)
}

fn get_credential_path(cluster: &TestCluster, role: Role) -> PathBuf {
    get_file_path(cluster, &format!("{}.pem", format_role(role)))
}

fn load_authority(cluster: &TestCluster) -> Authority {
    Authority::load(&get_file_path(cluster, "ca.pem"), &get_file_path(cluster, "ca.key")).unwrap()
}

fn get_unix_time_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// Returns the expiry that the host and each node report, or `None` if a node does not answer.
async fn fetch_expiries_s(cluster: &TestCluster, host: &Host) -> Option<Vec<u64>> {
    let host_expiry_s =
        parse_metrics(&host.render_metrics())["certificate_expiry_timestamp_seconds"];
    let statuses = cluster.get_admin().get_node_statuses().await.into_iter();
    let node_expiries_s = statuses.map(|(_, status)| Some(status.ok()?.certificate_expiry_s));
    node_expiries_s.chain([Some(host_expiry_s as u64)]).collect()
}

async fn assert_remaining_days(cluster: &TestCluster, host: &Host, expected_day_count: u64) {
    for expiry_s in fetch_expiries_s(cluster, host).await.unwrap() {
        assert_eq!((expiry_s - get_unix_time_s() + DAY_S / 2) / DAY_S, expected_day_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renewal_under_load_needs_no_restart() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let load = Load::start(&host).await;
    assert_remaining_days(&cluster, &host, 1095).await;
    // The application's user reads this file through its group.
    let host_path = get_credential_path(&cluster, Role::Host);
    fs::set_permissions(host_path, fs::Permissions::from_mode(0o640)).unwrap();
    for (day_count, is_warning_expected) in [(30, true), (400, false)] {
        let arguments = ["cluster", "renew-certificates", "--days", &day_count.to_string()];
        cluster.build_command(&arguments).expect_success().await;
        assert_remaining_days(&cluster, &host, day_count).await;
        cluster.inject_fault(None, Fault::Disconnect).await;
        load.expect_progress().await;
        let output = cluster.build_command(&["status"]).expect_success().await;
        assert_eq!(output.contains("renew-certificates"), is_warning_expected, "{output}");
    }
    for role in ROLES.into_iter().chain([Role::Admin]) {
        let metadata = fs::metadata(get_credential_path(&cluster, role)).unwrap();
        let expected_mode = if role == Role::Host { 0o640 } else { 0o600 };
        assert_eq!(metadata.permissions().mode() & 0o777, expected_mode);
    }
    load.drain_and_verify(&cluster).await;
}

/// The reconnection at the end succeeds only if both sides present their renewed certificates.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expiry_keeps_open_connections_and_renewal_restores_new_ones() {
    let cluster = TestCluster::start().await;
    let (host, authority) = (cluster.connect_host().await, load_authority(&cluster));
    let load = Load::start(&host).await;
    let mut latest_expiry_s = 0;
    // A file that has expired before a process reads it is ignored, so a slow attempt is repeated.
    wait_until("every process uses a short-lived certificate", async || {
        for role in ROLES {
            let pem = authority.issue_credential(role, Duration::from_secs(4)).unwrap();
            fs::write(get_credential_path(&cluster, role), pem).unwrap();
        }
        latest_expiry_s = get_unix_time_s() + 4;
        let expiries_s = fetch_expiries_s(&cluster, &host).await;
        expiries_s.is_some_and(|expiries_s| expiries_s.iter().all(|it| *it <= latest_expiry_s))
    })
    .await;
    wait_until("the certificates have expired", async || get_unix_time_s() > latest_expiry_s).await;
    load.expect_progress().await;
    cluster.build_command(&["status"]).expect_failure("certificate has expired").await;
    let config = HostConfig::from_file(cluster.get_config_path()).unwrap();
    let error = Host::connect(config).await.unwrap_err().to_string();
    assert!(error.contains("host.pem") && error.contains("expired at"), "{error}");

    cluster.build_command(&["cluster", "renew-certificates"]).expect_success().await;
    cluster.inject_fault(None, Fault::Disconnect).await;
    cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    load.drain_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unusable_replacement_keeps_the_previous_credential() {
    let cluster = TestCluster::start().await;
    let (host, authority) = (cluster.connect_host().await, load_authority(&cluster));
    let (lifetime, path) = (Duration::from_secs(DAY_S), get_credential_path(&cluster, NODE_0));
    let issue_credential = |role| authority.issue_credential(role, lifetime).unwrap();
    let (usable, other) = (issue_credential(NODE_0), issue_credential(NODE_0));
    let find_key = |pem: &str| pem.find("-----BEGIN PRIVATE KEY").unwrap();
    for contents in [
        String::new(),
        usable[..usable.len() - 40].to_owned(),
        [&usable[..find_key(&usable)], &other[find_key(&other)..]].concat(),
        issue_credential(Role::Host),
        issue_credential(Role::Node(NodeId(1))),
        authority.issue_credential(NODE_0, Duration::ZERO).unwrap(),
        Authority::generate().unwrap().issue_credential(NODE_0, lifetime).unwrap(),
    ] {
        fs::write(&path, contents).unwrap();
        assert_remaining_days(&cluster, &host, 1095).await;
    }
    fs::remove_file(&path).unwrap();
    assert_remaining_days(&cluster, &host, 1095).await;
    fs::write(&path, usable).unwrap();
    let status = cluster.get_admin().get_node_status(NodeId(0)).await.unwrap();
    assert!(status.certificate_expiry_s <= get_unix_time_s() + DAY_S);
}

#[tokio::test]
async fn renewal_with_bad_input_changes_no_file() {
    let cluster = TestCluster::start().await;
    let read_files = || ROLES.map(|role| fs::read(get_credential_path(&cluster, role)).unwrap());
    let (expected_files, key_path) = (read_files(), get_file_path(&cluster, "ca.key"));
    let arguments = ["cluster", "renew-certificates", "--days", "0"];
    cluster.build_command(&arguments).expect_failure("--days").await;
    fs::remove_file(&key_path).unwrap();
    cluster.build_command(&arguments[..2]).expect_failure("ca.key").await;
    Authority::generate().unwrap().write_key(&key_path).unwrap();
    cluster.build_command(&arguments[..2]).expect_failure("not the key").await;
    assert_eq!(read_files(), expected_files);
}
