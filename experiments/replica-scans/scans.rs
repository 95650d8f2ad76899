//! Times what a checkpoint's start and a status do under the node's lock, at 250,000 logs.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{ClusterMap, DatabaseName, NodeId, NodeInfo};
use pagegate_replication::replica::{Log, Replica};

fn print_durations(name: &str, mut run: impl FnMut()) {
    let measure = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    let mut durations: Vec<Duration> = (0..9).map(measure).collect();
    durations.sort();
    println!("{name}: median {:.1?}, worst {:.1?}", durations[4], durations[8]);
}

fn main() {
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = ClusterMap::build((0..3).map(describe).collect(), 1024).unwrap();
    let mut replica = Replica::new(Arc::new(map), NodeId(0), 1);
    let build_id = |number| format!("room/{number}").parse::<DatabaseName>().unwrap().to_id();
    let ids: Vec<_> = (0..250_000).map(build_id).collect();
    ids.iter().for_each(|id| replica.restore_log(*id, Log::default()));
    ids[..2000].iter().for_each(|id| replica.mark_dirty(*id, 1));
    print_durations("2,000 dirty logs", || assert_eq!(replica.list_dirty_logs().len(), 2000));
    ids.iter().for_each(|id| replica.report_damage(*id));
    print_durations("all logs lag", || _ = black_box(replica.is_voter_waiting_for_disk_space()));
}
