//! Connects the controller to this node's core and data directory.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_controller::{Controller, ControllerOptions, ControllerSetup, LocalNode};
use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{ClusterMap, NodeId, Request, Role};
use pagegate_transport::{Connector, NodeConfig};

use super::Server;
use crate::{Directory, NodeError, StorageError};

const STATE_FILE_NAME: &str = "controller";
const MIN_REWRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The server owns the controller, and Raft's tasks can outlive both for a moment.
struct Adapter(Weak<Server>);

/// Returns the contents of the controller's state file. Its peers replace an unreadable one.
pub(crate) fn read_state_file(disk: &Directory) -> Option<Vec<u8>> {
    let result = disk.resolve_name(STATE_FILE_NAME).and_then(|name| disk.read_file(&name));
    if let Err(error) = &result
        && disk.list().is_ok_and(|names| names.iter().any(|name| name == STATE_FILE_NAME))
    {
        tracing::warn!(%error, "cannot read the controller's state file");
    }
    result.ok()
}

pub(crate) fn write_state_file(directory: &Directory, bytes: &[u8]) -> Result<(), StorageError> {
    directory.with_reserve().replace_file(&directory.resolve_name(STATE_FILE_NAME)?, bytes)
}

/// Sets `server.controller`, without starting it.
pub(super) fn create_controller(
    server: &Arc<Server>,
    config: &NodeConfig,
    options: ControllerOptions,
    connector: Connector,
) -> Result<(), NodeError> {
    let adapter = Arc::new(Adapter(Arc::downgrade(server)));
    let setup = ControllerSetup {
        own_id: config.id,
        process_nonce: adapter.get_status().process_nonce,
        options,
        configured_map: Arc::new(config.build_map()?),
    };
    let file = read_state_file(&server.directory);
    let controller = Controller::new(setup, adapter, connector, file.as_deref())?;
    server.controller.get_or_init(|| controller);
    Ok(())
}

/// Rewrites the state file once in each `scrub_interval`, and never returns. Only a start reads
/// the file, so the damage of several voters would otherwise accumulate until they restart together.
pub(super) async fn rewrite_state_file_periodically(server: Arc<Server>, scrub_interval: Duration) {
    loop {
        tokio::time::sleep(scrub_interval.max(MIN_REWRITE_INTERVAL)).await;
        if let Err(error) = server.get_controller().rewrite_state_file().await {
            tracing::warn!(%error, "cannot rewrite the controller's state file");
        }
    }
}

impl Server {
    pub(super) fn get_controller(&self) -> &Controller {
        self.controller.get().expect("the controller exists before a connection is accepted")
    }

    /// Returns whether `request` announces the start of a process that does not answer at the
    /// address of its node. Such a request is dropped, and its sender repeats it.
    pub(super) async fn is_foreign_start(&self, role: Role, request: &Request) -> bool {
        let (Role::Node(peer), Request::Announce { token, .. }) = (role, request) else {
            return false;
        };
        !self.get_controller().is_process_at_address(peer, *token).await
    }

    pub(super) async fn handle_controller_request(&self, role: Role, payload: &[u8]) -> Vec<u8> {
        if let Role::Node(_) = role {
            self.faults.wait_for_stall_end(role).await;
        }
        self.get_controller().handle_request(role, payload).await
    }
}

impl Adapter {
    fn get_server(&self) -> Arc<Server> {
        self.0.upgrade().expect("only `Controller::run` and requests use the node's core")
    }
}

impl LocalNode for Adapter {
    fn get_map(&self) -> Arc<ClusterMap> {
        self.get_server().node.get_map()
    }

    fn install_map(&self, map: Arc<ClusterMap>) {
        if let Err(error) = self.get_server().update_node(|node, _| node.install_map(map)) {
            tracing::error!(%error, "the controller's map was refused");
        }
    }

    fn get_status(&self) -> NodeStatus {
        self.get_server().get_node_status()
    }

    fn is_partitioned(&self, peer: NodeId) -> bool {
        self.0.upgrade().is_none_or(|server| server.faults.is_partitioned(Role::Node(peer)))
    }

    fn write_state_file(&self, bytes: &[u8]) -> io::Result<()> {
        // This reference keeps the directory locked until the write has ended.
        let server = self.0.upgrade().ok_or_else(|| io::Error::other("the node has stopped"))?;
        let result = write_state_file(&server.directory, bytes);
        // The directory is shared, so a failed fsync may also have dropped the engine's changes.
        if let Err(error @ StorageError::Fatal(_)) = &result {
            server.fail(error.clone().into());
        }
        result.map_err(io::Error::other)
    }
}
