use std::time::{Duration, Instant};

use pagegate_transport::{LatencyControl, MAX_FRAME_BYTES, SendQueue, get_wire_bytes};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::create_pipe;

#[tokio::test]
async fn frames_up_to_the_limit_arrive_intact() {
    let (mut writer, mut reader) = create_pipe().await;
    let initial_wire_bytes = get_wire_bytes();
    for length in [0, 1, 16_380, 16_384, 600_000, MAX_FRAME_BYTES, 3] {
        let frame: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        let (written, read) = tokio::join!(writer.write_frame(&frame), reader.read_frame());
        written.unwrap();
        assert!(read.unwrap().unwrap() == frame, "length {length}");
    }
    assert!(get_wire_bytes() - initial_wire_bytes > 2 * MAX_FRAME_BYTES as u64);
    assert!(writer.write_frame(&vec![0; MAX_FRAME_BYTES + 1]).await.is_err());
    drop(writer);
    assert_eq!(reader.read_frame().await.unwrap(), None);
}

#[tokio::test]
async fn latency_keeps_order_and_survives_cancelled_reads() {
    const FRAME_COUNT: u32 = 2000;
    let (mut writer, reader) = create_pipe().await;
    let mut reader = reader.with_latency(LatencyControl::new("100ms..300ms".parse().unwrap()));
    let sender = tokio::spawn(async move {
        let mut send_times = Vec::new();
        for index in 0..FRAME_COUNT {
            send_times.push(Instant::now());
            writer.write_frame(&index.to_le_bytes()).await.unwrap();
        }
        send_times
    });
    let mut receive_times = Vec::new();
    // Delays that were not pipelined would sum to 400 s.
    let deadline = Instant::now() + Duration::from_secs(60);
    while Instant::now() < deadline {
        let read = tokio::time::timeout(Duration::from_millis(3), reader.read_frame());
        let Ok(result) = read.await else { continue };
        let Some(frame) = result.unwrap() else { break };
        assert_eq!(frame[..], (receive_times.len() as u32).to_le_bytes());
        receive_times.push(Instant::now());
    }
    assert_eq!(receive_times.len(), FRAME_COUNT as usize);
    for (sent, received) in sender.await.unwrap().into_iter().zip(receive_times) {
        assert!(received - sent >= Duration::from_millis(100));
    }
}

#[tokio::test]
async fn latency_change_applies_to_an_open_connection_without_reordering() {
    let (mut writer, reader) = create_pipe().await;
    let control = LatencyControl::default();
    let mut reader = reader.with_latency(control.clone());
    control.set("300ms".parse().unwrap());
    let start = Instant::now();
    writer.write_frame(b"first").await.unwrap();
    let first = tokio::time::timeout(Duration::from_millis(100), reader.read_frame()).await;
    control.set(Default::default());
    writer.write_frame(b"second").await.unwrap();
    let first = match first {
        Ok(result) => result,
        Err(_) => reader.read_frame().await,
    };
    assert_eq!(first.unwrap().unwrap(), &b"first"[..]);
    assert!(start.elapsed() >= Duration::from_millis(300));
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"second"[..]);
}

#[tokio::test]
async fn delayed_frames_of_all_connections_share_one_limit() {
    const CONNECTION_COUNT: usize = 4;
    let control = LatencyControl::new("1h".parse().unwrap());
    let fill_connection = async || {
        let (mut writer, reader) = create_pipe().await;
        let mut reader = reader.with_latency(control.clone());
        let read_task = tokio::spawn(async move { reader.read_frame().await });
        let (frame, mut written_mib) = (vec![0; 1 << 20], 0);
        let timeout = Duration::from_millis(500);
        while tokio::time::timeout(timeout, writer.write_frame(&frame)).await.is_ok() {
            written_mib += 1;
        }
        (written_mib, read_task)
    };
    let mut connections = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        connections.push(fill_connection().await);
    }
    // The limit is 64 MiB, and the rest is in socket buffers.
    let total_mib: usize = connections.iter().map(|(written_mib, _)| written_mib).sum();
    assert!(total_mib < 64 * CONNECTION_COUNT * 3 / 4, "{total_mib} MiB");
}

#[test]
fn queue_drops_pushes_above_its_limit_unless_it_is_empty() {
    let queue = SendQueue::new(100);
    assert!(queue.push(&[0; 60]) && queue.push(&[0; 40]));
    assert!(!queue.push(&[0; 1]));
    assert_eq!(queue.get_queued_bytes(), 100);

    let queue = SendQueue::new(100);
    assert!(!queue.push(&vec![0; MAX_FRAME_BYTES + 1]));
    assert!(queue.push(&[0; 500]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queue_joins_pushes_in_order_and_never_splits_one() {
    let (writer, mut reader) = create_pipe().await;
    let queue = SendQueue::new(1 << 20);
    let mut random = StdRng::seed_from_u64(1);
    let lengths: Vec<usize> = (0..2000)
        .map(|_| {
            let max_length = 2 << random.random_range(0..19);
            random.random_range(1..max_length)
        })
        .collect();
    let producer = std::thread::spawn({
        let (queue, lengths) = (queue.clone(), lengths.clone());
        move || {
            for (index, length) in lengths.into_iter().enumerate() {
                let message = vec![index as u8; length];
                while !queue.push(&message) {
                    std::thread::yield_now();
                }
            }
            queue.close();
        }
    });
    let verify_frames = async {
        let mut index = 0;
        while let Some(mut frame) = reader.read_frame().await.unwrap() {
            assert!(frame.len() <= lengths[index].max(256 << 10));
            while !frame.is_empty() {
                assert!(frame.split_to(lengths[index]).iter().all(|byte| *byte == index as u8));
                index += 1;
            }
        }
        assert_eq!(index, lengths.len());
    };
    tokio::join!(queue.write_to(writer), verify_frames).0.unwrap();
    producer.join().unwrap();
    assert!(!queue.push(b"after close"));
    assert_eq!(queue.get_queued_bytes(), 0);
}

/// The reader pauses, so that some writes find the socket full and the task has to finish them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_on_the_calling_thread_keep_their_order_among_pushes() {
    const MESSAGE_COUNT: u32 = 3000;
    let (writer, mut reader) = create_pipe().await;
    let queue = SendQueue::new(usize::MAX);
    let build_message = |index: u32| vec![index as u8; 1 << (index % 18)];
    let producer = std::thread::spawn({
        let queue = queue.clone();
        move || {
            for index in 0..MESSAGE_COUNT {
                let message = build_message(index);
                assert!(if index % 7 == 0 {
                    queue.push(&message)
                } else {
                    queue.write_or_push(message)
                });
                while index % 3 == 0 && queue.get_queued_bytes() > 0 {
                    std::thread::yield_now();
                }
            }
            queue.close();
        }
    });
    let read_bytes = async {
        let mut bytes = Vec::new();
        tokio::time::sleep(Duration::from_millis(300)).await;
        while let Some(frame) = reader.read_frame().await.unwrap() {
            bytes.extend_from_slice(&frame);
        }
        bytes
    };
    let (result, bytes) = tokio::join!(queue.write_to(writer), read_bytes);
    result.unwrap();
    producer.join().unwrap();
    assert!(bytes.into_iter().eq((0..MESSAGE_COUNT).flat_map(build_message)));
    assert!(!queue.write_or_push(b"after close".to_vec()));
}

#[tokio::test]
async fn an_idle_queue_is_written_without_its_task() {
    let (writer, mut reader) = create_pipe().await;
    let queue = SendQueue::new(usize::MAX);
    let mut task = Box::pin(queue.write_to(writer));
    assert!(tokio::time::timeout(Duration::from_millis(1), &mut task).await.is_err());
    assert!(queue.write_or_push(b"reply".to_vec()));
    assert_eq!(reader.read_frame().await.unwrap().unwrap(), &b"reply"[..]);
    drop(task);
    assert_eq!(reader.read_frame().await.unwrap(), None);
}
