//! Namespaces, read-only credentials and revocation, against real storage processes.

mod commands;
mod history;
mod namespaces;
mod requests;
mod revocation;
#[path = "../support/mod.rs"]
mod support;

use std::io;
use std::path::{Path, PathBuf};

use pagegate::{Error, Host, HostConfig};
use pagegate_protocol::{Reply, Request, Role};
use pagegate_transport::{ClusterConfig, ConnectError, RpcClient};

use self::support::command::{Invocation, format_path};
use self::support::{TestCluster, await_with_timeout};

/// Runs `credential create ID` with `options`, and returns the path of the new `cluster.toml`.
async fn create_credential(cluster: &TestCluster, id: &str, options: &[&str]) -> PathBuf {
    let directory = cluster.get_scratch_path(id);
    let arguments = ["credential", "create", id, "--output-dir", format_path(&directory)];
    cluster.build_command(&[&arguments, options].concat()).expect_success().await;
    directory.join("cluster.toml")
}

fn build_command(config_path: &Path, arguments: &[&str]) -> Invocation {
    Invocation::new(arguments).with_cluster(config_path)
}

/// Its timeouts exceed that of the tests, so an error that needs one fails the test.
async fn connect_host(config_path: &Path) -> Result<Host, Error> {
    let mut config = HostConfig::from_file(config_path).unwrap();
    config.cache_directory = config_path.parent().map(Path::to_owned);
    (config.open_timeout, config.durability_timeout) =
        (support::UNTIL_CLEARED, support::UNTIL_CLEARED);
    Host::connect(config).await
}

/// Connects to node `index` with the host credential of `config_path`.
async fn connect_node(config_path: &Path, index: usize) -> Result<RpcClient, ConnectError> {
    let config = ClusterConfig::from_file(config_path).unwrap();
    RpcClient::connect(&config.load_connector(Role::Host).unwrap(), &config.nodes[index]).await
}

async fn call_node(client: &mut RpcClient, request: &Request) -> io::Result<Reply> {
    client.send(request).await?;
    await_with_timeout("a reply", client.receive()).await
}

async fn assert_denied<T>(call: impl Future<Output = Result<T, Error>>, expected_message: &str) {
    let error = await_with_timeout("a refusal", call).await.err().expect("the call succeeded");
    assert!(matches!(error, Error::PermissionDenied(_)) && !error.is_retryable(), "{error:?}");
    assert!(error.to_string().contains(expected_message), "{error}");
}
