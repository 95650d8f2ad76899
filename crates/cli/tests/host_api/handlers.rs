//! The handler form: ordered replies, refusals, failures and stops.

use std::time::{Duration, Instant};

use pagegate::{
    BacklogPolicy, CallError, Database, Error, HandlerError, HandlerResult, Mailbox, Outcome,
    StopReason, Transaction,
};
use pagegate_protocol::admin::Fault;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{block_queue, query_value, run_durably, submit_sql};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Message {
    Add(i64),
    /// Adds 1, and writes 2 MB.
    AddWithPayload,
    Read,
    /// Each of these writes before it fails.
    Refuse,
    FailStatement,
    Panic,
}

type Reply = (Message, HandlerResult<i64, ()>);

const SCHEMA: &str = "CREATE TABLE total (value, payload); INSERT INTO total VALUES (0, 0)";

/// The state is a copy of the stored total, and each reply checks it against the database.
fn handle_message(
    total: &mut i64,
    tx: &Transaction<'_>,
    message: &mut Message,
) -> Result<i64, HandlerError<()>> {
    let amount = match *message {
        Message::Add(amount) => amount,
        Message::Read => 0,
        _ => 1,
    };
    tx.execute("UPDATE total SET value = value + ?1", [amount])?;
    if *message == Message::Refuse {
        return Err(HandlerError::Refused(()));
    }
    *total += amount;
    match message {
        Message::AddWithPayload => {
            tx.execute_batch("UPDATE total SET payload = randomblob(2e6)")?
        }
        Message::FailStatement => tx.execute_batch("DELETE FROM absent")?,
        Message::Panic => std::panic::resume_unwind(Box::new(())),
        _ => {}
    }
    assert_eq!(*total, tx.query_row("SELECT value FROM total", [], |row| row.get::<_, i64>(0))?);
    Ok(*total)
}

async fn create_room(host: &pagegate::Host, name: &str) -> Database {
    let mut db = host.open_or_create(name).await.unwrap();
    run_durably(&mut db, SCHEMA).await;
    db
}

fn spawn_counter(db: &Database) -> (Mailbox<Message>, mpsc::UnboundedReceiver<Reply>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let send_reply = move |message, result| sender.send((message, result)).unwrap();
    (db.spawn_handler(0, handle_message, send_reply), receiver)
}

async fn receive_reply(replies: &mut mpsc::UnboundedReceiver<Reply>) -> HandlerResult<i64, ()> {
    await_with_timeout("a reply", replies.recv()).await.unwrap().1
}

async fn read_stored_total(cluster: &TestCluster, name: &str) -> i64 {
    let mut db = cluster.connect_host().await.open(name).await.unwrap();
    query_value(&mut db, "SELECT value FROM total").await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_messages_get_their_replies_once_in_order_and_only_when_durable() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.database_backlog_mib = 1).await;
    for seed in 0..4 {
        let (name, mut random) = (format!("room/{seed}"), SmallRng::seed_from_u64(seed));
        let db = create_room(&host, &name).await;
        let (mailbox, mut replies) = spawn_counter(&db);
        let (first_sequence, mut total, mut commit_count) = (db.committed(), 0, 0);
        let mut expected_replies = Vec::new();
        for _ in 0..1000 {
            let (message, amount) = match random.random_range(0..200) {
                0 => (Message::AddWithPayload, 1),
                1..20 => (Message::Refuse, 0),
                20..60 => (Message::Read, 0),
                amount => (Message::Add(amount), amount),
            };
            (total, commit_count) = (total + amount, commit_count + u64::from(amount > 0));
            expected_replies.push((message, total, first_sequence + commit_count));
        }
        let messages: Vec<_> = expected_replies.iter().map(|it| it.0).collect();
        let sender = tokio::spawn(async move {
            for message in messages {
                while let Err(error) = mailbox.send(message) {
                    assert!(error.error.is_retryable(), "{error}");
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                if random.random_ratio(1, 50) {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            }
            mailbox.close().await;
        });
        for (expected_message, expected_total, sequence) in expected_replies {
            let (message, result) = await_with_timeout("a reply", replies.recv()).await.unwrap();
            assert_eq!(message, expected_message);
            assert!(db.flushed() >= sequence, "a reply precedes commit {sequence}");
            match result {
                Err(CallError::RolledBack(HandlerError::Refused(()))) => {
                    assert_eq!(message, Message::Refuse);
                }
                result => assert_eq!(result.unwrap(), expected_total),
            }
        }
        await_with_timeout("the mailbox's close", sender).await.unwrap();
        assert!(replies.recv().await.is_none());
        db.close().await.unwrap();
        assert_eq!(read_stored_total(&cluster, &name).await, total);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failure_of_a_started_message_stops_the_generation_before_the_next() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for failure in [Message::FailStatement, Message::Panic] {
        let name = format!("{failure:?}");
        let db = create_room(&host, &name).await;
        let (mailbox, mut replies) = spawn_counter(&db);
        let blocker = block_queue(&db);
        for message in [Message::Add(5), failure, Message::Add(100)] {
            mailbox.send(message).unwrap();
        }
        drop(blocker);
        assert_eq!(receive_reply(&mut replies).await.unwrap(), 5);
        assert!(matches!(
            receive_reply(&mut replies).await,
            Err(CallError::RolledBack(HandlerError::Failed(_))
                | CallError::NotApplied(Error::Panicked))
        ));
        assert!(matches!(
            receive_reply(&mut replies).await,
            Err(CallError::NotApplied(Error::Stopped(StopReason::RequiredCallFailed)))
        ));
        let refusal = mailbox.send(Message::Read).unwrap_err();
        assert!(refusal.message == Message::Read && !refusal.error.is_retryable());
        assert!(db.ticket().await.is_err());
        assert_eq!(read_stored_total(&cluster, &name).await, 5);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_the_backlog_refuses_stops_the_generation() {
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
        })
        .await;
    let db = create_room(&host, "room").await;
    let (mailbox, mut replies) = spawn_counter(&db);
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    mailbox.send(Message::AddWithPayload).unwrap();
    mailbox.send(Message::Add(10)).unwrap();
    wait_until("the generation stops", async || db.get_stop_reason().is_some()).await;
    assert!(replies.try_recv().is_err(), "a reply precedes the first commit's durability");
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(receive_reply(&mut replies).await.unwrap(), 1);
    assert!(matches!(receive_reply(&mut replies).await, Err(CallError::NotApplied(_))));
    assert_eq!(read_stored_total(&cluster, "room").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_fail_at_a_stop_and_the_next_owner_resolves_their_outcome() {
    let cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(5);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let db = create_room(&host, "room").await;
    let (mailbox, mut replies) = spawn_counter(&db);
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    for message in [Message::Add(1), Message::Read, Message::Refuse] {
        mailbox.send(message).unwrap();
    }
    let Err(CallError::Unknown { ticket, .. }) = receive_reply(&mut replies).await else {
        panic!("the outcome of a commit during a stall is known");
    };
    // Both have seen the commit, so neither may release its result.
    for _ in 0..2 {
        let reply = receive_reply(&mut replies).await;
        assert!(matches!(reply, Err(CallError::NotApplied(Error::Stopped(_)))), "{reply:?}");
    }
    cluster.inject_fault(None, Fault::Clear).await;
    let mut next = cluster.connect_host().await.open("room").await.unwrap();
    let expected_total = i64::from(next.get_outcome(ticket).unwrap() == Outcome::Survived);
    assert_eq!(query_value::<i64>(&mut next, "SELECT value FROM total").await, expected_total);
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_share_the_queue_with_transactions_and_an_expired_one_stops_nothing() {
    let cluster = TestCluster::start().await;
    let mut db = create_room(&cluster.connect_host().await, "room").await;
    let (mailbox, mut replies) = spawn_counter(&db);
    let blocker = block_queue(&db);
    mailbox.send(Message::Add(3)).unwrap();
    let copy = submit_sql(&db, "UPDATE total SET payload = value");
    mailbox.send_with_deadline(Instant::now(), Message::Add(100)).unwrap();
    mailbox.send_with_deadline(Instant::now() + UNTIL_CLEARED, Message::Add(4)).unwrap();
    let barrier = db.ticket();
    drop(blocker);
    barrier.await.unwrap();
    assert_eq!(db.flushed(), db.committed());
    copy.durable().await.unwrap();
    assert_eq!(query_value::<String>(&mut db, "SELECT value || payload FROM total").await, "73");
    assert_eq!(receive_reply(&mut replies).await.unwrap(), 3);
    let expired = receive_reply(&mut replies).await;
    assert!(matches!(expired, Err(CallError::NotApplied(Error::DeadlineExceeded))));
    assert_eq!(receive_reply(&mut replies).await.unwrap(), 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_or_panicking_reply_callback_delays_no_commit_and_no_other_room() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let (blocked_db, other_db) = (create_room(&host, "a").await, create_room(&host, "b").await);
    let (unblock, blocker) = std::sync::mpsc::channel::<()>();
    let (sender, mut totals) = mpsc::unbounded_channel();
    let blocked = blocked_db.spawn_handler(0, handle_message, move |_, total| {
        sender.send(total.unwrap()).unwrap();
        blocker.recv().expect_err("nothing is sent");
        std::panic::resume_unwind(Box::new(()));
    });
    blocked.send(Message::Add(1)).unwrap();
    assert_eq!(await_with_timeout("the first reply", totals.recv()).await, Some(1));
    blocked.send(Message::Add(1)).unwrap();
    await_with_timeout("the blocked room's commit", blocked_db.ticket()).await.unwrap();
    let (other, mut replies) = spawn_counter(&other_db);
    other.send(Message::Add(9)).unwrap();
    assert_eq!(receive_reply(&mut replies).await.unwrap(), 9);
    drop(unblock);
    assert_eq!(await_with_timeout("the second reply", totals.recv()).await, Some(2));
}
