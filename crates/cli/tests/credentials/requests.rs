//! Every kind of request with every class of credential.

use pagegate_controller::message::{OperatorRequest, Refusal};
use pagegate_controller::{CallError, call_controller};
use pagegate_protocol::access::HostIdentity;
use pagegate_protocol::admin::{AdminReply, AdminRequest, FoundingRequest};
use pagegate_protocol::{NodeInfo, Reply, Request, Role, WireVersion};
use pagegate_transport::{ClusterConfig, Connector, NodeConfig, RpcClient};

use super::*;
use crate::support::TIMEOUT;

/// One line for each example of a message, with the requests first.
const WIRE_EXAMPLES: &str = include_str!("../../../protocol/tests/wire-version-3.txt");
const FINAL_TOKEN: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Reader,
    Writer,
    Node,
    Admin,
}

use Class::*;

fn list_permitted_classes(request: &Request) -> &'static [Class] {
    match request {
        Request::GetMap { .. }
        | Request::Query { .. }
        | Request::GetCredit { .. }
        | Request::Controller { .. }
        | Request::Admin { request: AdminRequest::GetStatus, .. } => &[Reader, Writer, Node, Admin],
        Request::DecideTail { .. }
        | Request::List { .. }
        | Request::ListDue { .. }
        | Request::Pull { .. }
        | Request::ReadChanges { .. }
        | Request::Admin { request: AdminRequest::GetUsage { .. }, .. } => &[Reader, Writer, Admin],
        Request::Append { .. } | Request::Sync { .. } | Request::Prepare { .. } => {
            &[Writer, Node, Admin]
        }
        Request::Confirm { .. } | Request::Read { .. } | Request::ReportSilentNodes { .. } => {
            &[Writer, Admin]
        }
        Request::Admin { request: AdminRequest::Archive(_), .. } => &[Node, Admin],
        Request::Admin { .. } | Request::PrepareHistory { .. } => &[Admin],
        Request::Probe { .. }
        | Request::Announce { .. }
        | Request::Copy { .. }
        | Request::Compare { .. }
        | Request::GetPageDigest { .. }
        | Request::InstallMap(_)
        | Request::UpdateMap(_) => &[Node],
    }
}

fn list_example_requests() -> Vec<Request> {
    let decode_line = |line: &str| {
        let (variant, digits) = line.split_once(' ')?;
        let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
        let bytes: Vec<_> = (0..digits.len()).step_by(2).map(parse_byte).collect();
        let request = WireVersion::CURRENT.decode_request(&mut &bytes[..]).ok()?;
        format!("{request:?}").starts_with(variant).then_some((bytes[0], request))
    };
    let (tags, mut requests): (Vec<u8>, Vec<_>) =
        WIRE_EXAMPLES.lines().skip(1).map_while(decode_line).unzip();
    // A request of zeros decodes unless it has a name or a map, whose kinds have examples.
    for tag in (0..0x7d).filter(|tag| !tags.contains(tag)) {
        let bytes = [&[tag][..], &[0; 256]].concat();
        let request = WireVersion::CURRENT.decode_request(&mut &bytes[..]);
        assert!(request.is_err(), "the wire example lacks the kind of {request:?}");
    }
    // An admin's suspension ends the node's service.
    let suspension = AdminRequest::Founding(FoundingRequest::Suspend);
    requests
        .sort_by_key(|it| matches!(it, Request::Admin { request, .. } if *request == suspension));
    requests
}

/// Returns false if the node closes the connection, or refuses an admin request for its credential.
async fn is_permitted(connector: &Connector, node: &NodeInfo, request: &Request) -> bool {
    let mut client = RpcClient::connect(connector, node).await.unwrap();
    if let Request::Admin { request, .. } = request {
        let reply = await_with_timeout("a reply", client.call_admin(request.clone())).await;
        return !matches!(reply, Ok(AdminReply::Refused(reason)) if reason.contains("credential"));
    }
    client.send(request).await.unwrap();
    let status_request = Request::Admin { token: FINAL_TOKEN, request: AdminRequest::GetStatus };
    let mut reply = call_node(&mut client, &status_request).await;
    while reply.as_ref().is_ok_and(|it| !matches!(it, Reply::Admin { token: FINAL_TOKEN, .. })) {
        reply = await_with_timeout("a reply", client.receive()).await;
    }
    reply.is_ok()
}

/// The admin is last.
async fn load_connectors(cluster: &TestCluster) -> Vec<(Class, Connector)> {
    let load =
        |path: &Path, role| ClusterConfig::from_file(path).unwrap().load_connector(role).unwrap();
    let mut connectors = vec![(Writer, load(&cluster.get_config_path(), Role::Host))];
    for (class, id, options) in [
        (Reader, "reader", &["--read-only"][..]),
        (Reader, "other-reader", &["--read-only", "--namespace", "other"]),
        (Writer, "other-writer", &["--namespace", "other"]),
    ] {
        connectors.push((class, load(&create_credential(cluster, id, options).await, Role::Host)));
    }
    let node_config = NodeConfig::from_file(cluster.get_node_config_path(1)).unwrap();
    connectors.push((Node, node_config.load_connector().unwrap()));
    connectors.push((Admin, load(&cluster.get_config_path(), Role::Admin)));
    connectors
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_request_is_permitted_only_to_its_classes_of_credential() {
    let cluster = TestCluster::start_with(|options| options.fault_injection = false).await;
    let node = &ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes[0];
    let connectors = load_connectors(&cluster).await;
    for request in list_example_requests() {
        for (class, connector) in &connectors {
            let expected = list_permitted_classes(&request).contains(class);
            let found = is_permitted(connector, node, &request).await;
            assert_eq!(found, expected, "{class:?} sent {request:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_admin_changes_or_reads_the_credentials() {
    let cluster = TestCluster::start().await;
    let connectors = load_connectors(&cluster).await;
    let leader = cluster.get_admin().get_cluster_status().await.controller.unwrap().id;
    let node = cluster.get_admin().get_map().get_node(leader).unwrap().clone();
    for (class, connector) in connectors {
        let identity = HostIdentity { id: "new".parse().unwrap(), ..HostIdentity::initial() };
        let revocation = OperatorRequest::RevokeCredential { id: identity.id.clone(), time_ms: 1 };
        for request in [OperatorRequest::CreateCredential(identity), revocation] {
            let result = call_controller::<u64>(&connector, &node, request, TIMEOUT).await;
            match class {
                Admin => drop(result.unwrap()),
                _ => assert!(matches!(result, Err(CallError::Refused(Refusal::Invalid(_))))),
            }
        }
        let mut client = RpcClient::connect(&connector, &node).await.unwrap();
        let reply = call_node(&mut client, &Request::GetMap { known_version: 0 }).await.unwrap();
        let Reply::Map(map) = reply else { panic!("{reply:?}") };
        let status: pagegate_controller::message::ControllerStatus =
            call_controller(&connector, &node, OperatorRequest::GetStatus, TIMEOUT).await.unwrap();
        for map in [map, status.map] {
            assert_eq!(map.access.version > 0, matches!(class, Admin | Node), "{class:?}");
        }
    }
}
