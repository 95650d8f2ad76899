//! Makes work take time. It applies to the profiles that have a [`CostModel`].
//!
//! | Module | Models |
//! |---|---|
//! | `processor` | One CPU for each process, which serves its events and connections in turn |
//! | `stream` | TCP: ordered and reliable streams, socket buffers and each machine's bandwidth |
//! | `link` | The transport above TCP: bounded send queues, heartbeats and silence |
//! | `storage` | The time of a node's WAL writes and jobs |
//!
//! Production code still runs in no time, at the start of its interval, and its outputs leave at
//! the end. The interval follows from its frames, messages, bytes and fsyncs. So the model shows
//! work that a protocol repeats or queues, and not a slow algorithm within one call.

mod link;
mod processor;
mod storage;
mod stream;

use std::collections::BTreeMap;
use std::time::Duration;

use pagegate_replication::replica::ConnectionId;

use self::processor::Processor;
pub use self::processor::Throttle;
pub(crate) use self::storage::DiskLane;
use self::storage::Storage;
use self::stream::{Connection, Interface};
use crate::{Endpoint, Simulation};

/// The number of databases up to which every check that visits all of them runs.
const FULLY_AUDITED_DATABASE_COUNT: usize = 4;

/// The speed of every machine. [`Self::build_scaled`] has the measured values.
#[derive(Clone, Copy, Debug)]
pub struct CostModel {
    /// The CPU time to send or to receive a frame, apart from its contents.
    pub frame_time: Duration,
    /// The CPU time of a node for a message that it receives, with the reply.
    pub node_message_time: Duration,
    /// The CPU time of a host for a message to one node, or from one.
    pub host_message_time: Duration,
    /// The CPU time in which a flusher thread takes and seals a commit.
    pub commit_time: Duration,
    /// The CPU time of a job, apart from its bytes.
    pub job_time: Duration,
    /// The rate at which a CPU sends or receives bytes, and at which a job processes them.
    pub cpu_bytes_per_s: u64,
    /// The bandwidth of a machine in each direction.
    pub network_bytes_per_s: u64,
    pub disk_bytes_per_s: u64,
    pub fsync_time: Duration,
    /// The bytes of one stream that can be sent and not yet read.
    pub socket_buffer_bytes: usize,
    /// The size up to which queued messages share a frame.
    pub frame_bytes: usize,
    pub host_queue_bytes: usize,
    pub peer_queue_bytes: usize,
}

impl CostModel {
    /// Returns machines with `1 / scale` of the real throughput and buffers, and the real delays. A
    /// load of `1 / scale` of the real rate then fills the same share of them, and meets the same
    /// timeouts. Frames and fsyncs keep their costs, because their rates hardly follow the load.
    pub fn build_scaled(scale: u32) -> Self {
        Self {
            frame_time: Duration::from_micros(6),
            node_message_time: Duration::from_nanos(1350) * scale,
            host_message_time: Duration::from_nanos(400) * scale,
            commit_time: Duration::from_nanos(1100) * scale,
            job_time: Duration::from_micros(20) * scale,
            cpu_bytes_per_s: 600_000_000 / u64::from(scale),
            network_bytes_per_s: 1_250_000_000 / u64::from(scale),
            disk_bytes_per_s: 940_000_000 / u64::from(scale),
            fsync_time: Duration::from_micros(300),
            socket_buffer_bytes: (8 << 20) / scale as usize,
            frame_bytes: (64 << 10) / scale as usize,
            host_queue_bytes: (128 << 20) / scale as usize,
            peer_queue_bytes: (16 << 20) / scale as usize,
        }
    }

    fn compute_frame_time(&self, byte_count: usize) -> Duration {
        self.frame_time + compute_transfer_time(byte_count as u64, self.cpu_bytes_per_s)
    }
}

fn compute_transfer_time(byte_count: u64, bytes_per_s: u64) -> Duration {
    Duration::from_nanos((u128::from(byte_count) * 1_000_000_000 / u128::from(bytes_per_s)) as u64)
}

/// The resources of one host or node. They outlast its processes.
#[derive(Default)]
struct Machine {
    processor: Processor,
    interface: Interface,
    storage: Storage,
}

#[derive(Default)]
pub(crate) struct Resources {
    machines: BTreeMap<Endpoint, Machine>,
    /// The connections that have carried a frame. A closed one is removed at the next tick.
    connections: BTreeMap<ConnectionId, Connection>,
}

impl Simulation {
    fn get_costs(&self) -> CostModel {
        self.profile.costs.expect("the profile has a cost model")
    }

    fn get_machine(&mut self, endpoint: Endpoint) -> &mut Machine {
        self.resources.machines.entry(endpoint).or_default()
    }

    /// Returns every machine to its full speed.
    pub fn end_slowdowns(&mut self) {
        for machine in self.resources.machines.values_mut() {
            machine.processor.throttle = Throttle::default();
            (machine.interface.bytes_per_s, machine.interface.stall_end) = (None, Duration::ZERO);
            machine.storage.slowdown_factor = None;
        }
    }

    /// Returns whether to run a check whose cost follows the number of databases. Under load that
    /// is a sample, so that the mean cost of an event does not.
    pub(crate) fn draw_audit(&mut self) -> bool {
        self.profile.costs.is_none()
            || self.random.usize(..self.names.len()) < FULLY_AUDITED_DATABASE_COUNT
    }
}
