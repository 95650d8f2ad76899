//! A state file whose write hangs, and snapshots that arrive out of order.

use openraft::network::RPCOption;
use openraft::storage::RaftStateMachine;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::time::timeout;

use super::operator_commands::run_seeds;
use super::*;
use crate::raft::Vote;

/// The clock is real, because a paused one does not advance during a blocking write.
#[tokio::test]
async fn leader_whose_write_of_an_applied_map_hangs_is_replaced() {
    let (cluster, token) = (Cluster::with_zones(0, "abc"), Arc::new(()));
    cluster.wait_for_recovery(0).await;
    let id = cluster.wait_for_leader("a leader", |_, _| true).await.id;
    *cluster.hung_disk.lock() = Some((id, Arc::downgrade(&token)));
    let request = OperatorRequest::SetAddress { id, address: "moved:1".to_owned() };
    let replace_leader = async {
        // The second request finds the first one's entry committed and not applied.
        let send_request = || cluster.send_request::<u64>(id, request.clone());
        let results = tokio::join!(send_request(), send_request());
        assert!(results.0.is_err() && results.1.is_err(), "{results:?}");
        cluster.wait_for_leader("another leader", |leader, _| leader.id != id).await;
        cluster.call_leader::<u64>(request).await;
    };
    timeout(Duration::from_secs(90), replace_leader).await.expect("the controller continues");
}

#[test]
fn older_snapshot_does_not_replace_the_state_machine() {
    run_seeds(&["abc"], 1, async |cluster, leader| {
        let mut storage = cluster.processes.lock()[&leader.id].controller.storage.clone();
        let snapshot = storage.get_current_snapshot().await.unwrap().unwrap();
        let request = OperatorRequest::SetAddress { id: leader.id, address: "moved:1".to_owned() };
        let version: u64 = cluster.call_leader(request).await;
        storage.install_snapshot(&snapshot.meta, snapshot.snapshot).await.unwrap();
        assert_eq!(storage.expect_state().machine.map.version, version);
    });
}

#[test]
fn deposed_leader_sends_no_snapshot_of_a_later_term() {
    run_seeds(&["abc"], 1, async |cluster, leader| {
        let (_, mut network) = cluster.processes.lock()[&leader.id].controller.get_raft().unwrap();
        let snapshot = network.storage.get_current_snapshot().await.unwrap().unwrap();
        let follower = *leader.voters.iter().find(|id| **id != leader.id).unwrap();
        let mut client = network.new_client(follower, &Default::default()).await;
        let vote = Vote::new_committed(leader.term - 1, leader.id);
        let option = RPCOption::new(RECOVERY_TIMEOUT);
        let result = client.full_snapshot(vote, snapshot, std::future::pending(), option).await;
        assert!(result.unwrap_err().to_string().contains("of a later leader"));
    });
}
