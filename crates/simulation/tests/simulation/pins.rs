//! The heads of a pause stay readable on a member whose log is copied over, truncated or retired.

use std::time::Duration;

use pagegate_protocol::{ListPage, Position, ShardConfig};
use pagegate_replication::points::HeadRequest;
use pagegate_simulation::Endpoint::{Host, Node};
use pagegate_simulation::{LinkMode, Simulation, Write};

use crate::support::*;

/// Pauses and resumes `node`. Returns the request for the only head that it has saved.
fn save_head(simulation: &mut Simulation, node: usize) -> HeadRequest {
    simulation.update_node(node, |core, now| core.pause(Duration::ZERO, now));
    list_head(simulation, node, *simulation.get_map().get_config(SHARD))
}

fn list_head(simulation: &Simulation, node: usize, config: ShardConfig) -> HeadRequest {
    let replica = simulation.get_replica(node).unwrap();
    let pause = (replica.get_pause_id(), 0);
    let (logs, _) = replica.list_saved_heads((SHARD, &config), pause, ListPage::First).unwrap();
    HeadRequest { database: logs[0].database, head: logs[0].head, since: Position::default() }
}

fn has_lost_head(simulation: &Simulation, node: usize, request: HeadRequest) -> bool {
    simulation.get_replica(node).unwrap().build_head_views(request).is_err()
}

fn take_pin(simulation: &mut Simulation, node: usize, request: HeadRequest) {
    simulation.update_node(node, |core, _| core.take_pin(request)).unwrap().unwrap();
}

#[test]
fn saved_head_survives_a_merged_copy_from_a_peer() {
    let (mut simulation, session) = start_cluster();
    let request = save_head(&mut simulation, C);
    set_host_links(&mut simulation, 0, &[C], LinkMode::Drop);
    set_peer_links(&mut simulation, C, LinkMode::Drop);
    (0..60).for_each(|_| _ = simulation.write_durably(session, Write::Small));
    set_peer_links(&mut simulation, C, LinkMode::Deliver);
    simulation.wait_until("the copy is installed", |it| has_lost_head(it, C, request));
    take_pin(&mut simulation, C, request);
}

#[test]
fn saved_head_survives_an_open_that_discards_it() {
    let (mut simulation, session) = start_cluster();
    set_host_links(&mut simulation, 0, &[A, B], LinkMode::Drop);
    set_peer_links(&mut simulation, C, LinkMode::Drop);
    simulation.send_write(session, Write::Small);
    simulation.run_for(SETTLE_TIME);
    let request = save_head(&mut simulation, C);
    set_host_links(&mut simulation, 1, &[C], LinkMode::Hold);
    simulation.open_database(1, 0);
    set_host_links(&mut simulation, 1, &[C], LinkMode::Deliver);
    release_frames(&mut simulation, Host(1), Node(C));
    simulation.wait_until("the tail is discarded", |it| has_lost_head(it, C, request));
    take_pin(&mut simulation, C, request);
}

#[test]
fn former_member_keeps_its_logs_until_the_point_releases_them() {
    let (mut simulation, _) = start_cluster_with_spares();
    let config = *simulation.get_map().get_config(SHARD);
    let request = save_head(&mut simulation, C);
    simulation.replace_member(SHARD, C, D);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_status(C).unwrap().retired_shard_count, 1);
    assert_eq!(list_head(&simulation, C, config), request);
    take_pin(&mut simulation, C, request);
    simulation.update_node(C, |core, _| core.release_pins(SHARD, true));
    simulation
        .wait_until("the logs are deleted", |it| it.get_status(C).unwrap().database_count == 0);
}
