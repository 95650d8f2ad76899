//! Storage processes whose disks are old, empty, damaged or full.

mod damage;
mod full_disk;
mod many_shards;
mod missing_files;
#[path = "../support/mod.rs"]
mod support;
mod system_calls;
mod tmpfs;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagegate::Host;
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::NodeStatus;

use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};

async fn get_node_status(cluster: &TestCluster, index: usize) -> NodeStatus {
    cluster.get_admin().get_node_status(NodeId(index as u32)).await.unwrap()
}

/// Waits until node `index` answers with a status for which `condition` holds.
async fn wait_for_status(
    cluster: &TestCluster,
    index: usize,
    description: &str,
    condition: impl Fn(&NodeStatus) -> bool,
) {
    let get_status = || cluster.get_admin().get_node_status(NodeId(index as u32));
    wait_until(description, async || get_status().await.is_ok_and(|status| condition(&status)))
        .await;
}

async fn create_ledgers(host: &Host, prefix: &str, count: usize) -> Vec<Ledger> {
    let mut ledgers = Vec::new();
    for index in 0..count {
        ledgers.push(Ledger::create(host, &format!("{prefix}/{index}")).await);
    }
    ledgers
}

/// Closes `ledgers`, and returns the name and commit count of each.
async fn close_ledgers(ledgers: Vec<Ledger>) -> Vec<(String, u64)> {
    let mut counts = Vec::new();
    for ledger in ledgers {
        ledger.database.close().await.unwrap();
        counts.push((ledger.name, ledger.commit_count));
    }
    counts
}

/// Asserts that a host without local state reads exactly the commits of `counts`.
async fn verify_counts(cluster: &TestCluster, counts: &[(String, u64)]) {
    let host = cluster.connect_host().await;
    for (name, count) in counts {
        Ledger::recover(&host, name, *count..=*count).await;
    }
}

/// Commits to `ledgers` until `action` completes. Every ticket must resolve.
async fn run_under_load(ledgers: &mut [Ledger], action: impl Future<Output = ()>) {
    let is_done = AtomicBool::new(false);
    let load = async {
        while !is_done.load(Relaxed) {
            for ledger in &mut *ledgers {
                ledger.commit_durably(2).await;
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::join!(biased; load, async {
        action.await;
        is_done.store(true, Relaxed);
    });
}
