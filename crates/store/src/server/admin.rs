//! Answers operators. These replies promise nothing durable, so they do not wait for the WAL.

use std::time::UNIX_EPOCH;

use pagegate_protocol::Role;
use pagegate_protocol::admin::{AdminReply, AdminRequest, FoundingRequest, NodeStatus};
use rustix::time::{ClockId, clock_gettime};

use super::Server;

pub(super) async fn handle_request(
    server: &Server,
    role: Role,
    request: AdminRequest,
) -> AdminReply {
    if !matches!(
        request,
        AdminRequest::GetStatus
            | AdminRequest::GetUsage { .. }
            | AdminRequest::Founding(_)
            | AdminRequest::Archive(_)
    ) {
        tracing::info!(?request, "an operator's request");
    }
    let shard_count = match request {
        AdminRequest::GetStatus => return AdminReply::Status(Box::new(get_status(server))),
        AdminRequest::Archive(payload) => {
            return AdminReply::Archive(server.handle_archive_request(role, &payload).await.into());
        }
        AdminRequest::GetUsage { namespace, shards } => {
            return AdminReply::Usage(
                super::usage::measure_usage(server, namespace, &shards).await,
            );
        }
        AdminRequest::DeclareIntact => {
            server.get_controller().declare_intact();
            server.update_node(|node, now| node.declare_intact(now))
        }
        AdminRequest::Founding(request) => {
            if request == FoundingRequest::Suspend {
                tracing::info!("an operator suspends this node for a restore");
                server.suspension.notify_one();
            }
            return AdminReply::Running(server.node.lock().get_map().clone());
        }
        AdminRequest::InjectFault(fault) => {
            if let Err(reason) = server.faults.inject(fault) {
                return AdminReply::Refused(reason.to_owned());
            }
            server.update_node(|node, _| node.set_drops_acks(server.faults.drops_acks()));
            0
        }
    };
    AdminReply::Done { shard_count }
}

pub(super) fn get_status(server: &Server) -> NodeStatus {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let expiry = server.monitor.connector.get_expiry().duration_since(UNIX_EPOCH);
    NodeStatus {
        certificate_expiry_s: expiry.unwrap_or_default().as_secs(),
        disk_written_bytes: server.disk.get_written_bytes(),
        wire_bytes: pagegate_transport::get_wire_bytes(),
        cpu_time_us: cpu_time.tv_sec as u64 * 1_000_000 + cpu_time.tv_nsec as u64 / 1_000,
        ..server.get_node_status()
    }
}
