//! Large clusters, and the number of moves that run at once.

use std::time::Instant;

use pagegate_protocol::NodeId;

use crate::fleet::{Fleet, build_node};

fn double_cluster(fleet: &mut Fleet, zone_count: u32) {
    let node_count = fleet.map.nodes.len() as u32;
    for id in node_count..2 * node_count {
        fleet.map.add_node(build_node(id, id % zone_count)).unwrap();
    }
}

#[test]
fn doubling_moves_half_of_the_replicas_once_and_in_ranges() {
    for (node_count, zone_count, shard_count) in [(120, 3, 8192), (50, 5, 4096), (20, 20, 1024)] {
        let mut fleet = Fleet::new(node_count, zone_count, shard_count, 1);
        fleet.copy_probability = 1.0;
        double_cluster(&mut fleet, zone_count);
        let (mut step_times, mut version) = (Vec::new(), 0);
        // A shard whose move has just ended takes no other in that step.
        while std::mem::replace(&mut version, fleet.map.version) < fleet.map.version {
            for _ in 0..2 {
                let start = Instant::now();
                fleet.run_seconds(1);
                step_times.push(start.elapsed());
            }
        }
        let (step_count, range_count) = (step_times.len(), fleet.count_ranges());
        let longest = step_times.iter().max();
        println!("{node_count} nodes: {step_count} steps, {range_count} ranges, {longest:?}");
        let mut loads = (0..2 * node_count).map(|id| fleet.get_load(NodeId(id)));
        let mean_load = (3 * shard_count / (2 * node_count)) as usize;
        assert!(loads.all(|load| (mean_load..=mean_load + 1).contains(&load)));
        assert!(fleet.copies.len() <= 3 * shard_count as usize / 2 * 101 / 100);
        assert!(range_count <= 2 * node_count as usize * 4 && step_count <= 50);
    }
}

#[test]
fn long_copies_run_four_at_a_time() {
    let mut fleet = Fleet::new(6, 3, 256, 1);
    double_cluster(&mut fleet, 3);
    for _ in 0..20 {
        fleet.copy_probability = 0.0;
        fleet.run_seconds(5);
        fleet.copy_probability = 1.0;
        fleet.run_seconds(2);
    }
    assert_eq!(fleet.max_change_count, 4);
}
