//! One replica at about 1% of its speed. The test has a process of its own, to measure its memory.

mod support;

use std::time::Duration;

use rustix::process::Signal;

use crate::support::TestCluster;
use crate::support::command::send_signal;
use crate::support::ledger::{Ledger, expect_durable};

const BACKLOG_MIB: usize = 8;
const COMMIT_BYTES: usize = 256 << 10;

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_replica_leaves_the_memory_of_the_host_level_and_catches_up() {
    let mut cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| {
        (config.host_backlog_mib, config.flusher_thread_count) = (BACKLOG_MIB, 1);
    });
    let host = host.await;
    let mut room = Ledger::create(&host, "room").await;
    let sql = format!(
        "CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, payload);
         REPLACE INTO item VALUES (1, randomblob({COMMIT_BYTES}))"
    );
    let mut write_mib = async |size_mib: usize| {
        for _ in 0..size_mib {
            let mut tickets = vec![room.commit_next().await.unwrap()];
            for _ in 0..(1 << 20) / COMMIT_BYTES {
                let sql = sql.clone();
                let gated = room.database.transaction(move |tx| tx.execute_batch(&sql)).await;
                tickets.push(gated.unwrap().ticket());
            }
            expect_durable(tickets).await;
        }
        read_resident_bytes()
    };
    let pid = cluster.get_node_pid(2).unwrap();
    let throttle = async {
        loop {
            send_signal(pid, Signal::STOP);
            tokio::time::sleep(Duration::from_millis(200)).await;
            send_signal(pid, Signal::CONT);
            std::thread::sleep(Duration::from_millis(2));
        }
    };
    let (early_bytes, late_bytes) = tokio::select! {
        () = throttle => unreachable!(),
        sizes = async { (write_mib(32).await, write_mib(160).await) } => sizes,
    };
    assert!(late_bytes < early_bytes + (32 << 20), "{early_bytes} bytes, then {late_bytes}");
    assert!(host.get_statistics().peak_backlog_bytes <= BACKLOG_MIB << 20);

    cluster.resume_node(2).unwrap();
    cluster.kill_node(0).unwrap();
    room.commit_durably(1).await;
    cluster.verify_prefix("room", room.get_exact_count()).await;
}
