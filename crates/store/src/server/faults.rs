//! Injected faults. Admin connections are exempt from all of them.

use std::time::Duration;

use pagegate_protocol::admin::{Fault, Latency};
use pagegate_protocol::{NodeId, Role};
use pagegate_transport::LatencyControl;
use tokio::sync::watch;
use tokio::time::Instant;

const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);

/// The end of each timed fault.
#[derive(Debug, Default)]
struct State {
    stall: Option<Instant>,
    disk_stall: Option<Instant>,
    drop_acks: Option<Instant>,
    partition: Option<Instant>,
    partitions_hosts: bool,
    partitioned_nodes: Vec<NodeId>,
    disconnect_count: u64,
}

fn is_active(end: Option<Instant>) -> bool {
    end.is_some_and(|end| Instant::now() < end)
}

impl State {
    fn is_partitioned(&self, role: Role) -> bool {
        is_active(self.partition)
            && match role {
                Role::Host => self.partitions_hosts,
                Role::Node(node) => self.partitioned_nodes.contains(&node),
                Role::Admin => false,
            }
    }
}

pub(super) struct Faults {
    is_enabled: bool,
    latency: LatencyControl,
    state: watch::Sender<State>,
}

impl Faults {
    pub fn new(is_enabled: bool, latency: Latency) -> Self {
        Self { is_enabled, latency: LatencyControl::new(latency), state: watch::Sender::default() }
    }

    pub fn inject(&self, fault: Fault) -> Result<(), &'static str> {
        if !self.is_enabled {
            return Err("the node was started without fault_injection = true");
        }
        let compute_end = |duration: Duration| Some(Instant::now() + duration.min(MAX_DURATION));
        self.state.send_modify(|state| match fault {
            Fault::Stall(duration) => state.stall = compute_end(duration),
            Fault::StallDisk(duration) => state.disk_stall = compute_end(duration),
            Fault::SetLatency(latency) => self.latency.set(latency),
            Fault::DropAcks(duration) => state.drop_acks = compute_end(duration),
            Fault::Disconnect => state.disconnect_count += 1,
            Fault::Partition { hosts, nodes, duration } => {
                state.partition = compute_end(duration);
                (state.partitions_hosts, state.partitioned_nodes) = (hosts, nodes);
            }
            Fault::Clear => {
                *state = State { disconnect_count: state.disconnect_count, ..State::default() }
            }
        });
        Ok(())
    }

    /// Closes the accepted connections of hosts and peers once, even without `fault_injection`.
    pub fn close_connections(&self) {
        self.state.send_modify(|state| state.disconnect_count += 1);
    }

    pub fn get_latency(&self, role: Role) -> LatencyControl {
        if role == Role::Admin {
            LatencyControl::new(Latency::default())
        } else {
            self.latency.clone()
        }
    }

    pub fn is_disk_stalled(&self) -> bool {
        is_active(self.state.borrow().disk_stall)
    }

    pub fn drops_acks(&self) -> bool {
        is_active(self.state.borrow().drop_acks)
    }

    pub fn is_partitioned(&self, role: Role) -> bool {
        self.state.borrow().is_partitioned(role)
    }

    pub async fn wait_for_stall_end(&self, role: Role) {
        while role != Role::Admin && is_active(self.state.borrow().stall) {
            let mut changes = self.state.subscribe();
            let end = changes.borrow().stall.unwrap_or_else(Instant::now);
            // Either result leads to another check.
            let _ = tokio::time::timeout_at(end, changes.changed()).await;
        }
    }

    /// Resolves when a connection of `role` that was accepted just now must close.
    pub async fn wait_for_disconnect(&self, role: Role) {
        let mut changes = self.state.subscribe();
        let initial_count = changes.borrow().disconnect_count;
        let must_close = |state: &State| {
            state.is_partitioned(role)
                || role != Role::Admin && state.disconnect_count > initial_count
        };
        changes.wait_for(must_close).await.expect("the sender outlives this call");
    }
}
