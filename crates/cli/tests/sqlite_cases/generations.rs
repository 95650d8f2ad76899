//! Stops, takeovers and late messages, as an application of the host library sees them.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures_util::FutureExt;
use pagegate::{CallError, Error, HostConfig, StopReason, Transaction};
use pagegate_protocol::admin::Fault;

use crate::script::read_contents;
use crate::support::{TestCluster, await_with_timeout};
use crate::{ModeledDatabase, build_insert_sql, disable_caches};

/// Panics on the flusher thread, which wakes the tasks that wait for a generation.
struct PanickingWaker;

impl Wake for PanickingWaker {
    fn wake(self: Arc<Self>) {
        assert_eq!(std::thread::current().name(), Some("pagegate-flush"));
        panic!("expected by the test");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flusher_panic_fails_blocked_writers_and_new_tickets() {
    let cluster = TestCluster::start().await;
    let configure = |config: &mut HostConfig| {
        (config.database_backlog_mib, config.flusher_thread_count) = (1, 1);
        config.durability_timeout = Duration::from_secs(3600);
        config.open_timeout = Duration::from_secs(10);
    };
    let host = cluster.connect_host_with(configure).await;
    let idle = host.open_or_create("idle").await.unwrap();
    let mut awaiting = ModeledDatabase::create(&host, "awaiting").await;
    let mut blocking = ModeledDatabase::create(&host, "blocking").await;
    for room in [&mut awaiting, &mut blocking] {
        room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    }
    awaiting.fill_backlog(&cluster).await;
    blocking.fill_backlog(&cluster).await;
    let pending_ticket = awaiting.database.ticket();
    let mut awaiting_write = pin!(awaiting.try_sql("DELETE FROM item"));
    assert!(awaiting_write.as_mut().now_or_never().is_none());
    let (sender, has_started) = tokio::sync::oneshot::channel();
    let call = blocking.database.execute(move |it| {
        sender.send(()).unwrap();
        it.execute_batch("DELETE FROM item")
    });
    let blocking_write = tokio::task::spawn_blocking(move || call.durable_blocking());
    await_with_timeout("the blocking writer to start", has_started).await.unwrap();

    // The flusher wakes this open at its timeout.
    let (mut open, waker) =
        (pin!(host.open_or_create("trigger")), Waker::from(Arc::new(PanickingWaker)));
    assert!(open.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    for error in [
        await_with_timeout("the awaiting writer", awaiting_write).await.unwrap_err(),
        match await_with_timeout("the blocking writer", blocking_write).await.unwrap() {
            Err(CallError::NotApplied(error)) => error,
            result => panic!("{result:?}"),
        },
        await_with_timeout("the pending ticket", pending_ticket).await.unwrap_err(),
    ] {
        assert!(matches!(error, Error::Stopped(StopReason::FlusherFailed)), "{error}");
    }
    await_with_timeout("the idle generation to stop", idle.stopped()).await;
    assert_eq!(idle.committed(), idle.flushed());
    idle.ticket().await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_fails_blocked_writers_and_new_tickets() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.database_backlog_mib = 1).await;
    let mut room = ModeledDatabase::create(&host, "room").await;
    room.run_durably(&build_insert_sql(1, 1, 10, 'a')).await;
    let without_batch = read_contents(&room.model).unwrap();
    cluster.inject_fault(None, Fault::DropAcks(crate::UNTIL_CLEARED)).await;
    room.try_sql(&build_insert_sql(2, 2, 1_200_000, 'a')).await.unwrap();
    let rival = cluster.connect_host().await;
    // The rival's promises fence the owner. Its open completes once acknowledgements resume.
    let write = async {
        let result = await_with_timeout("the writer", room.try_sql("DELETE FROM item")).await;
        cluster.inject_fault(None, Fault::Clear).await;
        result
    };
    let (result, successor) = tokio::join!(biased; write, rival.open("room"));
    assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced { .. }))), "{result:?}");
    room.database.ticket().await.unwrap_err();
    let contents = crate::load_contents(&successor.unwrap()).await;
    assert!([without_batch, read_contents(&room.model).unwrap()].contains(&contents));
}

#[tokio::test(flavor = "multi_thread")]
async fn late_close_does_not_affect_the_next_generation_on_the_same_host() {
    let cluster = TestCluster::start().await;
    cluster.inject_fault(None, Fault::SetLatency("0ms..10ms".parse().unwrap())).await;
    let host = cluster.connect_host_with(|config| config.flusher_thread_count = 4).await;
    let mut room = ModeledDatabase::create(&host, "room").await;
    for (round, label) in ('a'..='l').enumerate() {
        room.run_durably(&build_insert_sql(1, 100, 3000, label)).await;
        let previous = std::mem::replace(&mut room.database, host.open("room").await.unwrap());
        room.try_sql("UPDATE item SET payload = upper(payload)").await.unwrap();
        if round % 2 == 0 {
            // The late close then also follows the close that retained the newer pages.
            room = room.move_to(&host).await;
        }
        drop(previous.close().await);
        room.database.confirm_ownership().await.unwrap();
        room = room.move_to(&host).await;
        room.assert_local_contents().await;
    }
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_page_fetch_does_not_replace_a_rewritten_page() {
    let mut cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 600, 3000, 'a')).await;
    for (index, label) in ['b', 'c', 'd'].into_iter().enumerate() {
        let host = cluster.connect_host_with(|config| config.page_cache_mib = 0).await;
        room = room.move_to(&host).await;
        // The paused node answers its share of the fetches after their pages have been rewritten.
        cluster.pause_node(index).unwrap();
        room.run_durably(&build_insert_sql(1, 600, 3000, label)).await;
        cluster.resume_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
        room.assert_local_contents().await;
        room.run_durably("UPDATE item SET payload = payload || 'z'").await;
        assert!(host.get_statistics().fetched_page_count > 0);
    }
    room.assert_stored_contents(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_generation_never_reads_a_page_of_the_new_owner() {
    let cluster = TestCluster::start().await;
    let mut room = ModeledDatabase::create(&cluster.connect_host().await, "room").await;
    room.run_durably(&build_insert_sql(1, 2000, 3000, 'a')).await;
    let room = room.move_to(&cluster.connect_host_with(disable_caches).await).await;
    let rival = cluster.connect_host().await;
    // The scan is already running, so only the VFS and the replicas can stop it.
    let (label_sender, mut label_receiver) = tokio::sync::mpsc::unbounded_channel();
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    let scan = room.database.execute(move |it: &Transaction<'_>| {
        let mut statement = it.prepare("SELECT substr(payload, -1) FROM item")?;
        for (label, row_count) in statement.query_map([], |row| row.get::<_, String>(0))?.zip(1..) {
            label_sender.send(label?).unwrap();
            if row_count == 1000 {
                resume_receiver.recv().unwrap()
            }
        }
        Ok::<_, pagegate::rusqlite::Error>(())
    });
    let mut labels = Vec::new();
    while labels.len() < 1000 {
        labels.push(label_receiver.recv().await.unwrap());
    }
    let database = rival.open("room").await.unwrap();
    let sql = build_insert_sql(1, 2000, 3000, 'b');
    database.transaction(move |it| it.execute_batch(&sql)).durable().await.unwrap();
    database.close().await.unwrap();
    resume_sender.send(()).unwrap();
    let result = scan.await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced { .. }))), "{result:?}");
    label_receiver.recv_many(&mut labels, usize::MAX).await;
    assert!((1000..2000).contains(&labels.len()) && labels.iter().all(|label| label == "a"));
}
