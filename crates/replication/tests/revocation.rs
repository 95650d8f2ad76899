//! A node that starts on an old disk serves no client before it has its peers' revocations.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::access::HostIdentity;
use pagegate_protocol::{
    ClusterMap, Incarnations, MapError, MemberState, NodeId, NodeInfo, Reply, Request, ShardId,
};
use pagegate_replication::replica::{
    Change, ConnectionId, CopyTask, ReadTask, Replica, ReplicaOutput,
};

const NONCE: u64 = 77;
const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];

#[derive(Default)]
struct Output(Vec<(NodeId, Request)>);

impl ReplicaOutput for Output {
    fn persist(&mut self, _: &Change) -> u64 {
        0
    }

    fn send_reply(&mut self, _: ConnectionId, _: &Reply) {}

    fn send_request(&mut self, node: NodeId, request: &Request) {
        self.0.push((node, request.clone()));
    }

    fn start_read(&mut self, _: ReadTask) {}

    fn start_copy(&mut self, _: CopyTask) {}

    fn is_overloaded(&self) -> bool {
        false
    }
}

/// Returns a map, and its successor in which the initial credential is revoked.
fn build_maps() -> [Arc<ClusterMap>; 2] {
    let build_node = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let old = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    let mut new = ClusterMap { version: old.version + 1, ..old.clone() };
    Arc::make_mut(&mut new.access).revoke_credential(&HostIdentity::initial().id, 1).unwrap();
    [old, new].map(Arc::new)
}

fn answer_probes(replica: &mut Replica, access_versions: [u32; 2]) -> Vec<(NodeId, Request)> {
    let mut output = Output::default();
    for (peer, access_version) in PEERS.into_iter().zip(access_versions) {
        let answer = Reply::Probed {
            shard: ShardId(0),
            token: NONCE,
            is_complete: true,
            access_version,
            state: MemberState::Intact,
            incarnations: Incarnations { config_epoch: 1, slots: [0; 4] },
            nonces: [0; 4],
        };
        replica.handle_reply(peer, answer, Duration::ZERO, &mut output);
    }
    output.0
}

#[test]
fn a_start_keeps_probing_until_it_has_the_credentials_of_both_peers() {
    let [old, new] = build_maps();
    let mut replica = Replica::new(old, NodeId(0), NONCE);
    for peer in PEERS {
        replica.handle_link(peer, true, Duration::ZERO, &mut Output::default());
    }
    let requests = answer_probes(&mut replica, [0, 1]);
    assert_eq!(requests, [(PEERS[1], Request::GetMap { known_version: 1 })]);

    assert_eq!(replica.install_map(new, &mut Output::default()), Ok(true));
    let requests = answer_probes(&mut replica, [0, 1]);
    assert!(requests.iter().any(|(_, request)| matches!(request, Request::Announce { .. })));
}

#[test]
fn a_node_refuses_a_later_map_without_its_revocations() {
    let [old, new] = build_maps();
    let later = Arc::new(ClusterMap { version: new.version + 1, ..ClusterMap::clone(&old) });
    let result = Replica::new(new, NodeId(0), NONCE).install_map(later, &mut Output::default());
    assert_eq!(result, Err(MapError::EarlierAccess { found: 0, known: 1 }));
}
