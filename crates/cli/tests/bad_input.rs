//! Malformed, oversized and unauthorized input to a storage process that the test starts.

mod support;

use pagegate_protocol::admin::{AdminReply, AdminRequest, Fault, FoundingRequest};
use pagegate_protocol::{
    DatabaseName, Generation, NodeInfo, PAGE_SIZE, Position, Record, RecordKind, Reply, Request,
    Role, ShardId, WireVersion, codec, patch,
};
use pagegate_transport::{ClusterConfig, Connector, MAX_FRAME_BYTES, RpcClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::ledger::Ledger;
use crate::support::tls::connect_tls;
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout};

/// What bad input may add to the peak resident memory of a node.
const MAX_MEMORY_GROWTH_BYTES: usize = 128 << 20;

fn load_host_connector(cluster: &TestCluster) -> (Connector, NodeInfo) {
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    (config.load_connector(Role::Host).unwrap(), config.build_map().unwrap().nodes[0].clone())
}

async fn connect_client(cluster: &TestCluster) -> RpcClient {
    let (connector, node) = load_host_connector(cluster);
    RpcClient::connect(&connector, &node).await.unwrap()
}

fn build_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn read_peak_resident_bytes(cluster: &TestCluster) -> usize {
    let path = format!("/proc/{}/status", cluster.get_node_pid(0).unwrap());
    let status = std::fs::read_to_string(path).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

/// Returns a cluster in which no commit becomes durable without node 0.
async fn start_cluster() -> (TestCluster, Ledger) {
    let mut cluster = TestCluster::start().await;
    let room = Ledger::create(&cluster.connect_host().await, "room").await;
    cluster.kill_node(2).unwrap();
    (cluster, room)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_frame_closes_only_its_connection() {
    let (cluster, mut room) = start_cluster().await;
    let (mut other_client, initial_bytes) =
        (connect_client(&cluster).await, read_peak_resident_bytes(&cluster));
    // Each announces the largest frame and never sends it: 1 GiB in all.
    let mut idle_streams = Vec::new();
    for _ in 0..64 {
        let mut stream =
            connect_tls(&cluster, &[&WireVersion::CURRENT.to_alpn_identifier()]).await.unwrap();
        stream.write_all(&build_frame(&vec![0; MAX_FRAME_BYTES])[..100]).await.unwrap();
        stream.flush().await.unwrap();
        idle_streams.push(stream);
    }
    let append = codec::encode(&build_append(Vec::new()));
    // The length of the patches is followed by the record's hash and by `durable_index`.
    let huge_length = [&append[..append.len() - 10], &[0xff; 8], &[0x3f]].concat();
    for bytes in [
        u32::MAX.to_le_bytes().to_vec(),
        (MAX_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec(),
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        build_frame(&[0x7f]),
        build_frame(&append[..append.len() - 1]),
        build_frame(&huge_length),
        build_frame(&vec![0xff; MAX_FRAME_BYTES]),
    ] {
        let mut stream =
            connect_tls(&cluster, &[&WireVersion::CURRENT.to_alpn_identifier()]).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        stream.flush().await.unwrap();
        // A frame that arrives slowly gets heartbeats, which are empty frames.
        let mut received = Vec::new();
        let close = stream.read_to_end(&mut received);
        drop(await_with_timeout("the node to close the connection", close).await);
        assert!(received.iter().all(|byte| *byte == 0), "{:?} was answered", &bytes[..4]);
        room.commit_durably(1).await;
    }
    let mut socket = TcpStream::connect(load_host_connector(&cluster).1.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    drop(await_with_timeout("the handshake to fail", socket.read_to_end(&mut Vec::new())).await);

    let reply = other_client.call_admin(AdminRequest::GetStatus).await.unwrap();
    assert!(matches!(reply, AdminReply::Status(_)));
    let growth_bytes = read_peak_resident_bytes(&cluster) - initial_bytes;
    assert!(growth_bytes < MAX_MEMORY_GROWTH_BYTES, "{growth_bytes}");
    cluster.verify_prefix("room", room.get_exact_count()).await;
}

fn build_append(patches: Vec<u8>) -> Request {
    let database = "other".parse::<DatabaseName>().unwrap().to_id();
    let (generation, previous) =
        (Generation { epoch: 0, counter: 1, nonce: 1 }, Position::default());
    let record = Record::seal(generation, previous, RecordKind::Batch, 1, 4096, patches.into());
    Request::Append { database, config_epoch: 1, record, durable_index: 0 }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn record_that_a_peer_could_not_copy_is_refused() {
    let (cluster, mut room) = start_cluster().await;
    let mut patches = Vec::new();
    while patches.len() < MAX_FRAME_BYTES - 2 * PAGE_SIZE {
        patch::encode_difference(0, None, &[1; PAGE_SIZE], &mut patches);
    }
    let mut client = connect_client(&cluster).await;
    client.send(&build_append(patches)).await.unwrap();
    let reply = await_with_timeout("a reply", client.receive()).await.unwrap();
    assert!(matches!(reply, Reply::Conflict { .. }), "{reply:?}");
    room.commit_durably(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credential_of_a_host_is_refused_for_node_and_admin_requests() {
    let (cluster, mut room) = start_cluster().await;
    let mut client = connect_client(&cluster).await;
    let stall = AdminRequest::InjectFault(Fault::Stall(UNTIL_CLEARED));
    for request in
        [stall, AdminRequest::DeclareIntact, AdminRequest::Founding(FoundingRequest::Suspend)]
    {
        let reply = client.call_admin(request).await.unwrap();
        assert!(matches!(&reply, AdminReply::Refused(why) if why.contains("admin")), "{reply:?}");
    }
    let (shard, token) = (ShardId(0), 1);
    let map = cluster.get_admin().get_map().clone();
    for request in [
        Request::PrepareHistory { shard, config_epoch: 1, token },
        Request::Probe { shard, config: *map.get_config(shard), token },
        Request::Announce { shard, config_epoch: 1, token, incarnation: 9, page: None },
        Request::InstallMap(map.clone()),
    ] {
        let mut client = connect_client(&cluster).await;
        client.send(&request).await.unwrap();
        await_with_timeout("the node to close the connection", client.receive()).await.unwrap_err();
    }
    room.commit_durably(1).await;
    cluster.verify_prefix("room", room.get_exact_count()).await;
}
