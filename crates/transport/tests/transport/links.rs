use std::time::Duration;

use pagegate_protocol::admin::{AdminReply, AdminRequest};
use pagegate_protocol::{Reply, Request, Role, codec};
use pagegate_transport::{Link, LinkEvent, RpcClient, SendQueue};
use tokio::sync::mpsc;

use crate::support::{NODE_0, TestAuthority};

#[tokio::test]
async fn link_queues_its_first_sends_reconnects_and_closes_on_drop() {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let (sender, mut events) = mpsc::unbounded_channel();
    let connector = authority.load_connector(Role::Host);
    let link = Link::spawn(connector, server.node.clone(), 1024, move |event| {
        sender.send(event).unwrap();
    });
    assert!(link.send(b"early"));
    let (_, mut reader, mut writer) = server.accept_connection().await.unwrap();
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"early"[..]);
    writer.write_frame(b"reply").await.unwrap();
    drop((reader, writer));
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    assert!(matches!(events.recv().await, Some(LinkEvent::Frame(frame)) if frame == b"reply"[..]));
    assert!(matches!(events.recv().await, Some(LinkEvent::Down(error)) if !error.is_permanent()));
    assert!(!link.send(b"while down"));

    drop(server.listener.accept().await.unwrap());
    assert!(matches!(events.recv().await, Some(LinkEvent::Down(_))));

    let (_, mut reader, _writer) = server.accept_connection().await.unwrap();
    assert!(matches!(events.recv().await, Some(LinkEvent::Up)));
    assert!(link.send(b"late"));
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"late"[..]);
    drop(link);
    assert_eq!(reader.read_frame().await.unwrap(), None);
}

#[tokio::test]
async fn rpc_client_matches_its_token_and_keeps_the_rest_of_a_frame() {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let build_reply =
        |token, shard_count| Reply::Admin { token, reply: AdminReply::Done { shard_count } };
    let serve = async {
        let (_, mut reader, mut writer) = server.accept_connection().await.unwrap();
        let frame = reader.read_frame().await.unwrap().unwrap();
        let Ok(Request::Admin { token, .. }) = codec::decode_next(&mut &frame[..]) else {
            panic!("expected an admin request");
        };
        let replies = [build_reply(token + 1, 1), build_reply(token, 2), build_reply(0, 3)];
        writer.write_frame(&replies.map(|reply| codec::encode(&reply)).concat()).await.unwrap();
    };
    let call = async {
        let connector = authority.load_connector(Role::Admin);
        let mut client = RpcClient::connect(&connector, &server.node).await.unwrap();
        let reply = client.call_admin(AdminRequest::DeclareIntact).await.unwrap();
        assert_eq!(reply, AdminReply::Done { shard_count: 2 });
        assert_eq!(client.receive().await.unwrap(), build_reply(0, 3));
        assert!(client.receive().await.is_err());
    };
    tokio::join!(serve, call);
}

#[tokio::test]
async fn a_host_joins_its_messages_when_the_node_receives_too_many_frames() {
    const JOINED_COUNT: usize = 5;
    let authority = TestAuthority::generate();
    let mut server = authority.start_server(NODE_0).await;
    server.acceptor = server.acceptor.with_target_frame_rate(1);
    // The queue can join replies too. The frame with the node's interval must not be delivered.
    let on_event = |event| {
        if let LinkEvent::Frame(frame) = event {
            assert_eq!(frame, b"reply".repeat((frame.len() / b"reply".len()).max(1)));
        }
    };
    let link =
        Link::spawn(authority.load_connector(Role::Host), server.node.clone(), 1024, on_event);
    let (_, mut reader, writer) = server.accept_connection().await.unwrap();
    let queue = SendQueue::new(1024);
    let send = async {
        loop {
            link.send(b"m");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let receive = async {
        while reader.read_frame().await.unwrap().unwrap().len() < JOINED_COUNT {
            queue.push(b"reply");
        }
    };
    tokio::select! {
        () = receive => {}
        () = send => unreachable!(),
        result = queue.write_to(writer) => panic!("the connection ended: {result:?}"),
        () = tokio::time::sleep(Duration::from_secs(30)) => panic!("each message was a frame"),
    }
}
