//! What the directed scenarios share. The oracle checks every event of a scenario, and
//! `check_recovery` at its end reopens the database and compares every replica's pages.

use std::time::Duration;

use pagegate_protocol::admin::ShardCondition;
use pagegate_protocol::{SessionId, ShardId};
use pagegate_replication::client::StopReason;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{Endpoint, LinkMode, Profile, SessionState, Simulation, Write};

/// The three nodes of the default profile.
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
/// The spare nodes of a profile that has them.
pub const D: usize = 3;
pub const E: usize = 4;
pub const F: usize = 5;

pub const SHARD: ShardId = ShardId(0);

/// Enough for any exchange of messages, and too short for a retry.
pub const SETTLE_TIME: Duration = Duration::from_millis(20);

/// Returns a ready cluster, and host 0's session of database 0 with one durable commit.
pub fn start_cluster_with(profile: Profile, seed: u64) -> (Simulation, SessionId) {
    let mut simulation = Simulation::new(profile, seed, std::env::var_os("TRACE").is_some());
    simulation.wait_until_complete();
    simulation.run_for(Duration::from_millis(100));
    let session = simulation.open_database(0, 0);
    simulation.write_durably(session, Write::Fill(4));
    simulation.run_for(SETTLE_TIME);
    (simulation, session)
}

pub fn start_cluster() -> (Simulation, SessionId) {
    start_cluster_with(Profile::default(), 0)
}

pub fn start_cluster_with_spares() -> (Simulation, SessionId) {
    start_cluster_with(Profile { spare_node_count: 1, ..Profile::default() }, 0)
}

/// Sets the mode of the links from `host` to each of `nodes`.
pub fn set_host_links(simulation: &mut Simulation, host: usize, nodes: &[usize], mode: LinkMode) {
    nodes.iter().for_each(|node| simulation.set_link_mode(Host(host), Node(*node), mode));
}

/// Sets the mode of the links from the other nodes to `node`.
pub fn set_peer_links(simulation: &mut Simulation, node: usize, mode: LinkMode) {
    [A, B, C].into_iter().for_each(|peer| simulation.set_link_mode(Node(peer), Node(node), mode));
}

/// Delivers the held frames of one link, and waits for their effects.
pub fn release_frames(simulation: &mut Simulation, from: Endpoint, to: Endpoint) {
    let frames = simulation.take_held_frames(from, to);
    assert!(!frames.is_empty(), "no frame from {from:?} to {to:?} is held");
    simulation.deliver_frames(frames);
    simulation.run_for(SETTLE_TIME);
}

pub fn wait_for_checkpoint(simulation: &mut Simulation, node: usize) {
    let get_count = |simulation: &Simulation| simulation.get_status(node).unwrap().checkpoint_count;
    let count = get_count(simulation);
    simulation.wait_until("a checkpoint has completed", |simulation| get_count(simulation) > count);
}

/// Returns why the only shard is incomplete on `node`.
pub fn find_condition(simulation: &Simulation, node: usize) -> Option<ShardCondition> {
    let mut status = simulation.get_status(node).unwrap();
    // A node on an empty disk knows of no shard until a peer sends the map.
    let wait_for_map = (status.map_version == 0).then_some(ShardCondition::WaitingForPeers(vec![]));
    status.incomplete_shards.pop().map(|(_, condition)| condition).or(wait_for_map)
}

pub fn is_fenced(simulation: &Simulation, session: SessionId) -> bool {
    matches!(simulation.get_session(session).state, SessionState::Stopped(StopReason::Fenced(_)))
}

/// Opens database 0 on `host`. Returns the last commit that it contains.
pub fn recover_sequence(simulation: &mut Simulation, host: usize) -> u64 {
    let session = simulation.open_database(host, 0);
    simulation.get_session(session).flushed
}

/// Runs until `node` has learned from summaries that it lags. Frames from its peers are held
/// afterwards, so it receives no copy.
pub fn hold_copies(simulation: &mut Simulation, node: usize) {
    set_peer_links(simulation, node, LinkMode::Hold);
    simulation.wait_until("the node is catching up", |simulation| {
        if let Some(ShardCondition::CatchingUp(_)) = find_condition(simulation, node) {
            return true;
        }
        for peer in [A, B, C] {
            let frames = simulation.take_held_frames(Node(peer), Node(node));
            simulation.deliver_frames(frames);
        }
        false
    });
}

/// Returns a cluster in which D has copied the shard as a learner, to replace C. The joint map exists,
/// but no node has it.
pub fn start_cluster_before_joint_epoch() -> (Simulation, SessionId) {
    let (mut simulation, session) = start_cluster_with_spares();
    simulation.begin_replacement(SHARD, C, D);
    simulation.finish_epoch(D);
    (simulation, session)
}

/// Commits until the WAL of `node`, whose checkpoints are stalled, is at its limit. Returns its size.
pub fn fill_wal(simulation: &mut Simulation, session: SessionId, node: usize) -> u64 {
    (0..60).for_each(|_| _ = simulation.write_durably(session, Write::Fill(4)));
    simulation.wait_until("the node has read up to its limit", |simulation| {
        simulation.get_status(node).unwrap().is_refusing_writes
    });
    simulation.run_for(SETTLE_TIME);
    simulation.get_status(node).unwrap().wal_bytes
}
