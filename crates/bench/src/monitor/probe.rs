//! The least that a durable write costs on these machines: a host sends 200 bytes to the monitors of
//! three nodes, each does an fdatasync, and the second reply counts.
//!
//! A node's injected latency is added to its reply's time. A sleep would add a wake-up as well.

use std::convert::Infallible;
use std::io::{BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pagegate_protocol::admin::Latency;
use pagegate_protocol::{NodeId, NodeInfo, REPLICA_COUNT};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, sleep, timeout};

use super::{PROBE_SERVICE, RECONNECT_DELAY, REPLY_TIMEOUT, connect_to_monitor};

const REQUEST_BYTES: usize = 200;
const BLOCK_BYTES: usize = 4096;
/// The mean interval between the probes that one node receives from all hosts.
const NODE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProbeReply {
    pub node: NodeId,
    /// With the node's injected latency.
    pub round_trip_us: u32,
    pub fdatasync_us: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    /// When it was sent, in the time of the schedule.
    pub time_ns: u64,
    /// The replies that arrived in time, the fastest first.
    pub replies: Vec<ProbeReply>,
}

impl Probe {
    /// Returns `None` if no quorum replied.
    pub fn get_quorum_latency_us(&self) -> Option<u32> {
        self.replies.get(REPLICA_COUNT / 2).map(|reply| reply.round_trip_us)
    }
}

/// Answers until the connection ends. Requests that arrive during one fdatasync share the next.
pub(super) fn answer_probes(
    stream: std::net::TcpStream,
    directory: &Path,
    latency: Latency,
) -> Result<()> {
    // The file has no name, so the node does not see it. No later write changes its size.
    let (file, mut block) = (tempfile::tempfile_in(directory)?, [0; BLOCK_BYTES]);
    file.write_all_at(&block, 0).and_then(|()| file.sync_all())?;
    let mut reader = BufReader::with_capacity(1 << 16, &stream);
    loop {
        let mut request_count = 0;
        while request_count == 0 || reader.buffer().len() >= REQUEST_BYTES {
            reader.read_exact(&mut block[..REQUEST_BYTES])?;
            request_count += 1;
        }
        let start = Instant::now();
        file.write_all_at(&block, 0).and_then(|()| file.sync_data())?;
        let fdatasync_us = start.elapsed().as_micros() as u32;
        let encode_reply = |_| {
            let injected_us = rand::random_range(latency.min..=latency.max).as_micros() as u32;
            [injected_us.to_le_bytes(), fdatasync_us.to_le_bytes()].concat()
        };
        (&stream).write_all(&(0..request_count).flat_map(encode_reply).collect::<Vec<u8>>())?;
    }
}

/// Returns one node in each of three zones. Consecutive hosts get different ones.
pub fn select_targets(nodes: &[NodeInfo], host_index: usize) -> Vec<NodeInfo> {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_key(|node| (&node.zone, node.id));
    let zones: Vec<_> = nodes.chunk_by(|left, right| left.zone == right.zone).collect();
    let select_node = |index: usize| {
        let position = host_index * REPLICA_COUNT + index;
        let zone = zones[position % zones.len()];
        zone[position / zones.len() % zone.len()].clone()
    };
    (0..REPLICA_COUNT.min(zones.len())).map(select_node).collect()
}

/// Returns the interval between the probes of one host.
pub fn compute_interval(host_count: u32, node_count: usize) -> Duration {
    let hosts_per_node = f64::from(host_count) * REPLICA_COUNT as f64 / node_count as f64;
    NODE_INTERVAL.mul_f64(hosts_per_node.max(1.0))
}

/// When a probe was sent, and where its reply goes.
type Request = (Instant, oneshot::Sender<ProbeReply>);

/// Probes `targets` once in each `interval` from `start` on, without waiting for earlier probes. It
/// never returns.
pub async fn send_probes(
    targets: Vec<NodeInfo>,
    start: Instant,
    interval: Duration,
    on_probe: impl Fn(Probe),
) {
    let (senders, links): (Vec<_>, Vec<_>) = (targets.into_iter())
        .map(|node| {
            let (sender, requests) = mpsc::unbounded_channel();
            (sender, run_link(node, requests))
        })
        .unzip();
    let send_probe = async || {
        let send_time = Instant::now();
        let replies = senders.iter().map(|sender| {
            let (responder, reply) = oneshot::channel();
            sender.send((send_time, responder)).expect("a link never ends");
            timeout(REPLY_TIMEOUT, reply)
        });
        let mut replies: Vec<_> = join_all(replies).await.into_iter().flatten().flatten().collect();
        replies.sort_by_key(|reply| reply.round_trip_us);
        Probe { time_ns: (send_time - start).as_nanos() as u64, replies }
    };
    let schedule_probes = async {
        let mut ticks = tokio::time::interval_at(start.into(), interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                _ = ticks.tick() => probes.push(send_probe()),
                Some(probe) = probes.next() => on_probe(probe),
            }
        }
    };
    tokio::join!(join_all(links), schedule_probes);
}

/// Keeps a connection to the monitor of `node`. Without one, it drops the requests.
async fn run_link(node: NodeInfo, mut requests: mpsc::UnboundedReceiver<Request>) {
    loop {
        // The time table counts the probes without a quorum.
        let Err(_) = exchange_probes(&node, &mut requests).await;
        let drop_requests = async { while requests.recv().await.is_some() {} };
        tokio::select! {
            () = drop_requests => return,
            () = sleep(RECONNECT_DELAY) => {}
        }
    }
}

async fn exchange_probes(
    node: &NodeInfo,
    requests: &mut mpsc::UnboundedReceiver<Request>,
) -> Result<Infallible> {
    let (reader, mut writer) = connect_to_monitor(&node.address, PROBE_SERVICE).await?.into_split();
    let mut reader = tokio::io::BufReader::new(reader);
    // Their times would include the wait for the connection.
    while requests.try_recv().is_ok() {}
    let (sent_requests, mut pending_requests) = mpsc::unbounded_channel::<Request>();
    let write_requests = async {
        loop {
            sent_requests.send(requests.recv().await.context("the probes have ended")?)?;
            writer.write_all(&[0; REQUEST_BYTES]).await?;
        }
    };
    let read_replies = async {
        loop {
            let (send_time, responder) = pending_requests.recv().await.context("no writer")?;
            let read_reply =
                async { anyhow::Ok((reader.read_u32_le().await?, reader.read_u32_le().await?)) };
            let (injected_us, fdatasync_us) = timeout(REPLY_TIMEOUT, read_reply).await??;
            let round_trip_us = injected_us.saturating_add(send_time.elapsed().as_micros() as u32);
            let _ = responder.send(ProbeReply { node: node.id, round_trip_us, fdatasync_us });
        }
    };
    tokio::select! {
        result = write_requests => result,
        result = read_replies => result,
    }
}
