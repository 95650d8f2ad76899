//! Each fault on a staying member while shards move. The simulator has every role and phase, and
//! bounds the waits; here commits must go on while the fault lasts.

use futures_util::future::join_all;
use pagegate_protocol::admin::Fault;

use super::support::UNTIL_CLEARED;
use super::*;

const LATENCY: &str = "40ms";

/// Returns the controller's leader, once it is a staying member of a move in progress.
async fn wait_for_staying_leader(cluster: &TestCluster) -> NodeId {
    let status = wait_for_status(cluster, "a move needs the leader", |status| {
        status.controller.as_ref().is_some_and(|leader| {
            status
                .changes
                .iter()
                .any(|change| change.leaving != leader.id && change.joining != leader.id)
        })
    });
    get_leader(&status.await).id
}

/// Starts a load, and moves shards to a new node one at a time.
async fn start_moves(failure_timeout: &str) -> (TestCluster, Load) {
    let mut cluster = TestCluster::start_with(|options| {
        options.latency = LATENCY.parse().unwrap();
        options.shard_count = 64;
        options.controller = Some(toml::toml! {
            failure_timeout = failure_timeout
            max_changes_per_node = 1
        });
    })
    .await;
    let load = Load::start(&cluster).await;
    add_node_without_waiting(&mut cluster).await;
    (cluster, load)
}

enum MemberFault {
    Injected(Fault),
    Pause,
    Kill,
}

fn list_faults() -> impl Iterator<Item = MemberFault> {
    let (duration, nodes) = (UNTIL_CLEARED, (0..4).map(NodeId).collect::<Vec<_>>());
    let faults = [
        Fault::Partition { hosts: true, nodes: Vec::new(), duration },
        Fault::DropAcks(duration),
        Fault::Partition { hosts: false, nodes, duration },
        Fault::Stall(duration),
        Fault::StallDisk(duration),
        Fault::SetLatency("3s".parse().unwrap()),
    ];
    faults.into_iter().map(MemberFault::Injected).chain([MemberFault::Pause, MemberFault::Kill])
}

async fn expect_progress_during(fault: MemberFault, cluster: &mut TestCluster, load: &Load) {
    let id = wait_for_staying_leader(cluster).await.0;
    match fault {
        MemberFault::Injected(fault) => {
            cluster.inject_fault(Some(id), fault).await;
            load.expect_progress().await;
            cluster.inject_fault(None, Fault::Clear).await;
            cluster.inject_fault(None, Fault::SetLatency(LATENCY.parse().unwrap())).await;
        }
        MemberFault::Pause => {
            cluster.pause_node(id as usize).unwrap();
            load.expect_progress().await;
            cluster.resume_node(id as usize).unwrap();
        }
        MemberFault::Kill => {
            cluster.kill_node(id as usize).unwrap();
            load.expect_progress().await;
            cluster.start_node(id as usize).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_go_on_during_each_fault_of_a_staying_member_that_leads() {
    let (mut cluster, load) = start_moves("4s").await;
    for fault in list_faults() {
        expect_progress_during(fault, &mut cluster, &load).await;
    }
    load.verify(&cluster).await;
}

/// `failure_timeout` exceeds every wait, so the controller cannot end a stall by replacing the
/// member. Each fault has its own cluster, because moves pause for half of that timeout afterwards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_continue_without_the_replacement_of_a_faulty_staying_member() {
    join_all(list_faults().map(async |fault| {
        let (mut cluster, load) = start_moves("10m").await;
        expect_progress_during(fault, &mut cluster, &load).await;
        load.verify(&cluster).await;
    }))
    .await;
}
