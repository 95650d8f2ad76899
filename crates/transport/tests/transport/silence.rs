//! Connections and files that stop responding without an error.

use std::time::Duration;

use pagegate_protocol::Role;
use pagegate_transport::{FrameWriter, Link, LinkEvent, SendQueue};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::timeout;

use crate::support::{NODE_0, TestAuthority, TestServer};

async fn start_link() -> (Link, UnboundedReceiver<LinkEvent>, TestServer, TestAuthority) {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let (sender, events) = unbounded_channel();
    let on_event = move |event| drop(sender.send(event));
    let link =
        Link::spawn(authority.load_connector(Role::Host), server.node.clone(), 64 << 20, on_event);
    (link, events, server, authority)
}

async fn receive_event(events: &mut UnboundedReceiver<LinkEvent>) -> LinkEvent {
    timeout(Duration::from_secs(10), events.recv()).await.expect("an event is due").unwrap()
}

#[tokio::test]
async fn a_silent_connection_is_replaced_while_it_is_still_open() {
    let (link, mut events, server, _authority) = start_link().await;
    let _silent = server.accept_connection().await.unwrap();
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Up));
    assert!(link.send(b"lost"));
    assert!(
        matches!(receive_event(&mut events).await, LinkEvent::Silent(error) if !error.is_permanent())
    );
    let (_, mut reader, _writer) = server.accept_connection().await.unwrap();
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Down(_)));
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Up));
    assert!(link.send(b"resent"));
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"resent"[..]);
}

#[tokio::test]
async fn a_paused_node_keeps_its_connection_and_its_queue() {
    let (link, mut events, server, _authority) = start_link().await;
    let (_, mut reader, mut writer) = server.accept_connection().await.unwrap();
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Up));
    let (message, sent_count) = (vec![0; 256 << 10], 200);
    (0..sent_count).for_each(|_| assert!(link.send(&message)));
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Silent(_)));
    assert!(link.send(b"last"));

    writer.write_frame(&[]).await.unwrap();
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Resumed));
    for _ in 0..sent_count {
        assert_eq!(reader.read_frame().await.unwrap().unwrap(), message);
    }
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"last"[..]);
}

#[tokio::test]
async fn repeated_silences_spare_a_slow_node_and_do_not_delay_the_end_of_a_partition() {
    let (link, mut events, server, _authority) = start_link().await;
    let (_, mut reader, mut writer) = server.accept_connection().await.unwrap();
    let mut start_silence = async |writer: &mut FrameWriter| {
        assert!(matches!(receive_event(&mut events).await, LinkEvent::Up | LinkEvent::Resumed));
        // Prompt answers keep the silence timeout short.
        for _ in 0..20 {
            assert!(link.send(b"ping"));
            while reader.read_frame().await.unwrap().unwrap() != b"ping"[..] {}
            writer.write_frame(b"reply").await.unwrap();
            assert!(matches!(receive_event(&mut events).await, LinkEvent::Frame(_)));
        }
        assert!(link.send(b"request"));
        assert!(matches!(receive_event(&mut events).await, LinkEvent::Silent(_)));
    };
    // The seventh silence delays its replacement by 8 s.
    for _ in 0..6 {
        start_silence(&mut writer).await;
        writer.write_frame(&[]).await.unwrap();
    }
    start_silence(&mut writer).await;
    let accept_replacement = async || while server.accept_connection().await.is_err() {};
    let result = timeout(Duration::from_secs(1), accept_replacement()).await;
    assert!(result.is_err(), "a node that answers each SYN received a handshake");

    // While the listener's backlog is full, the kernel drops each SYN.
    rustix::net::listen(&server.listener, 0).unwrap();
    let queued = timeout(Duration::from_secs(1), TcpStream::connect(&server.node.address)).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(queued);
    rustix::net::listen(&server.listener, 128).unwrap();
    let result = timeout(Duration::from_secs(3), accept_replacement()).await;
    assert!(result.is_ok(), "the replacement waited for its delay after the partition");
}

#[tokio::test]
async fn a_node_that_always_answers_slowly_stops_counting_as_silent() {
    let (link, mut events, server, _authority) = start_link().await;
    let (_, mut reader, mut writer) = server.accept_connection().await.unwrap();
    let mut silence_counts = Vec::new();
    for _ in 0..4 {
        assert!(link.send(b"request"));
        reader.read_frame().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        writer.write_frame(b"reply").await.unwrap();
        let mut silence_count = 0;
        loop {
            match receive_event(&mut events).await {
                LinkEvent::Frame(_) => break silence_counts.push(silence_count),
                event => silence_count += usize::from(matches!(event, LinkEvent::Silent(_))),
            }
        }
    }
    assert_eq!(silence_counts[2..], [0, 0]);
}

#[tokio::test]
async fn a_reply_is_pending_until_the_link_has_delivered_it() {
    let (link, mut events, server, _authority) = start_link().await;
    let (_, _reader, mut writer) = server.accept_connection().await.unwrap();
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Up));
    assert!(!link.has_pending_input());
    writer.write_frame(b"reply").await.unwrap();
    // The link's task shares this thread, and cannot read meanwhile.
    std::thread::sleep(Duration::from_millis(200));
    assert!(link.has_pending_input());
    assert!(matches!(receive_event(&mut events).await, LinkEvent::Frame(_)));
    assert!(!link.has_pending_input());
}

#[tokio::test]
async fn a_node_without_a_reply_is_not_silent_whether_or_not_it_reads() {
    for is_reading in [false, true] {
        let (link, mut events, server, _authority) = start_link().await;
        let (_, mut reader, writer) = server.accept_connection().await.unwrap();
        tokio::spawn(async move { SendQueue::new(0).write_to(writer).await });
        tokio::spawn(async move {
            while reader.read_frame().await.is_ok_and(|frame| frame.is_some()) && is_reading {}
            std::future::pending::<()>().await;
        });
        assert!(matches!(receive_event(&mut events).await, LinkEvent::Up));
        for _ in 0..4 {
            assert!(link.send(b"request"));
            let event = timeout(Duration::from_millis(300), events.recv()).await;
            assert!(event.is_err(), "{event:?}");
        }
    }
}

#[tokio::test]
async fn a_credential_file_whose_read_never_ends_does_not_block_a_handshake() {
    let authority = TestAuthority::generate();
    let server = authority.start_server(NODE_0).await;
    let connector = authority.load_connector(Role::Host);
    for path in [Role::Host, NODE_0].map(|role| authority.get_path(role)) {
        std::fs::remove_file(&path).unwrap();
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    }
    let (client, accepted) =
        tokio::join!(connector.connect(&server.node), server.accept_connection());
    assert!(client.is_ok() && accepted.is_ok());
    assert!(connector.get_expiry() > std::time::SystemTime::now());
}
