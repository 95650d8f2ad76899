//! Lost acknowledgements, moves and SIGKILL, against real storage processes.

mod support;

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use pagegate::rusqlite::Connection;
use pagegate::{Error, Outcome, StopReason, Ticket};
use pagegate_protocol::admin::Fault;
use rustix::process::Signal;
use support::ledger::{
    Ledger, SCHEMA, assert_prefix, build_commit_sql, expect_durable, read_contents,
};
use support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use tokio::io::AsyncWriteExt;

const NAME: &str = "room/1";

/// Longer than the flusher's resend interval, so that duplicates reach the nodes.
const RETRY_DURATION: Duration = Duration::from_secs(3);

/// Waits until the store holds `count` commits of [`NAME`]. An export does not fence the owner.
async fn wait_until_stored(cluster: &TestCluster, count: u64) {
    let (host, path) = (cluster.connect_host().await, cluster.get_scratch_path("export.db"));
    wait_until("the store has applied the commits", async || {
        host.export(NAME, &path).await.unwrap();
        let contents = read_contents(&Connection::open(&path).unwrap()).unwrap();
        assert_prefix(NAME, &contents, 0..=count) == count
    })
    .await;
}

async fn expect_fenced(tickets: &[Ticket]) {
    for ticket in tickets {
        let result = await_with_timeout("a fenced ticket", ticket.clone()).await;
        assert!(matches!(result, Err(Error::Stopped(StopReason::Fenced(_)))), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_with_a_lost_acknowledgement_is_applied_once() {
    let mut cluster = TestCluster::start().await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, NAME).await;
    ledger.commit_durably(10).await;
    let generation = ledger.database.generation();

    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    let mut tickets = ledger.commit_many(10).await;
    wait_until_stored(&cluster, 20).await;
    // More commits, resends on new connections and a restart all follow the lost acknowledgements.
    tickets.extend(ledger.commit_many(10).await);
    cluster.inject_fault(None, Fault::Disconnect).await;
    tokio::time::sleep(RETRY_DURATION).await;
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    assert!(!tickets.iter().any(Ticket::is_durable));

    cluster.inject_fault(None, Fault::Clear).await;
    expect_durable(tickets).await;
    ledger.commit_durably(10).await;
    assert_eq!(ledger.database.generation(), generation);
    cluster.verify_prefix(NAME, 40..=40).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn move_fails_the_waiters_of_applied_but_unacknowledged_batches() {
    let cluster = TestCluster::start().await;
    let mut old_owner = Ledger::create(&cluster.connect_host().await, NAME).await;
    old_owner.commit_durably(10).await;
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    let tickets = old_owner.commit_many(10).await;
    wait_until_stored(&cluster, 20).await;

    let new_host = cluster.connect_host().await;
    let clear_after_fence = async {
        expect_fenced(&tickets).await;
        cluster.inject_fault(None, Fault::Clear).await;
    };
    let (mut new_owner, ()) =
        tokio::join!(Ledger::recover(&new_host, NAME, 10..=20), clear_after_fence);

    for (ticket, number) in tickets.iter().zip(11..) {
        let has_survived = number <= new_owner.commit_count;
        let expected = if has_survived { Outcome::Survived } else { Outcome::Lost };
        assert_eq!(new_owner.database.get_outcome(ticket.id()).unwrap(), expected);
    }
    assert!(matches!(old_owner.commit_next().await, Err(Error::Stopped(_))));
    new_owner.commit_durably(10).await;
    expect_fenced(&tickets).await;
    cluster.verify_prefix(NAME, new_owner.get_exact_count()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retries_of_the_old_owner_are_rejected_after_a_move_and_a_restart() {
    let mut cluster = TestCluster::start().await;
    let mut old_owner = cluster.build_command(&["sql", NAME, "--create"]).spawn();
    let commits: String = (1..=10).map(|number| build_transaction(NAME, number)).collect();
    old_owner.write_input(&format!("{SCHEMA}{commits}")).await;
    while old_owner.read_line().await != "10" {}

    // The old owner commits something else than the new one will, and retries it without success.
    let partition = Fault::Partition { hosts: true, nodes: vec![], duration: UNTIL_CLEARED };
    cluster.inject_fault(None, partition).await;
    old_owner.write_input("DELETE FROM entries; SELECT 'stale';\n").await;
    tokio::time::sleep(RETRY_DURATION).await;
    old_owner.send_signal(Signal::STOP);
    cluster.inject_fault(None, Fault::Clear).await;

    let mut new_owner = Ledger::recover(&cluster.connect_host().await, NAME, 10..=10).await;
    new_owner.commit_durably(10).await;
    restart_all_nodes(&mut cluster).await;

    old_owner.send_signal(Signal::CONT);
    let completion = old_owner.wait_for_exit().await;
    completion.assert_failure("fenced");
    assert_eq!(completion.stdout, "");
    new_owner.commit_durably(10).await;
    cluster.verify_prefix(NAME, 30..=30).await;
}

/// Returns commit `number`, followed by a query that prints `number` once the commit is durable.
fn build_transaction(name: &str, number: u64) -> String {
    format!("BEGIN; {} COMMIT; SELECT {number};\n", build_commit_sql(name, number))
}

async fn restart_all_nodes(cluster: &mut TestCluster) {
    let indexes = 0..cluster.get_node_count();
    indexes.clone().for_each(|index| cluster.kill_node(index).unwrap());
    indexes.for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
}

async fn start_cluster_with_latency() -> TestCluster {
    TestCluster::start_with(|options| options.latency = "5ms..20ms".parse().unwrap()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sigkill_of_the_host_keeps_every_reported_commit() {
    let cluster = start_cluster_with_latency().await;
    cluster.run_sql(NAME, SCHEMA).await;
    let mut commit_count = 0;
    for reported_count_before_kill in [1, 30, 300, 1000] {
        let mut host = cluster.build_command(&["sql", NAME]).spawn();
        let mut stdin = host.stdin.take().unwrap();
        let writer = tokio::spawn(async move {
            let mut number = commit_count + 1;
            while stdin.write_all(build_transaction(NAME, number).as_bytes()).await.is_ok() {
                number += 1;
            }
            number
        });
        let mut durable_count = commit_count;
        for _ in 0..reported_count_before_kill {
            durable_count += 1;
            assert_eq!(host.read_line().await, durable_count.to_string());
        }
        host.send_signal(Signal::KILL);
        durable_count += host.wait_for_exit().await.stdout.matches('\n').count() as u64;
        let submitted_count = writer.await.unwrap();
        commit_count = cluster.verify_prefix(NAME, durable_count..=submitted_count).await;
    }
}

/// Runs `faults` while eight databases commit. No commit or ticket may fail, and every commit must
/// be recovered. `faults` can wait for progress on the number of durable commits.
async fn run_faults_under_load(faults: impl AsyncFnOnce(&mut TestCluster, &Cell<u64>)) {
    let mut cluster = start_cluster_with_latency().await;
    let host = cluster.connect_host().await;
    let (durable_count, is_done) = (Cell::new(0), Cell::new(false));
    let writers = (0..8).map(async |index| {
        let mut ledger = Ledger::create(&host, &format!("room/{index}")).await;
        let mut previous_tickets = Vec::new();
        while !is_done.get() {
            // The next commits are in flight during each wait.
            let tickets = ledger.commit_many(1 + 2 * index).await;
            let pending = std::mem::replace(&mut previous_tickets, tickets);
            let pending_count = pending.len() as u64;
            expect_durable(pending).await;
            durable_count.update(|count| count + pending_count);
        }
        expect_durable(previous_tickets).await;
        ledger
    });
    let (ledgers, ()) = tokio::join!(join_all(writers), async {
        wait_for_commits(&durable_count).await;
        faults(&mut cluster, &durable_count).await;
        wait_for_commits(&durable_count).await;
        is_done.set(true);
    });
    let empty_host = cluster.connect_host().await;
    for ledger in &ledgers {
        Ledger::recover(&empty_host, &ledger.name, ledger.get_exact_count()).await;
    }
}

async fn wait_for_commits(durable_count: &Cell<u64>) {
    let target_count = durable_count.get() + 500;
    wait_until("more commits are durable", async || durable_count.get() >= target_count).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sigkill_of_each_node_in_turn_fails_no_ticket() {
    run_faults_under_load(async |cluster, durable_count| {
        for index in 0..cluster.get_node_count() {
            cluster.kill_node(index).unwrap();
            wait_for_commits(durable_count).await;
            cluster.start_node(index).unwrap();
            cluster.wait_until_ready().await.unwrap();
        }
        // The final reads need the nodes that restarted last.
        cluster.kill_node(0).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sigkill_of_all_nodes_at_once_fails_no_ticket() {
    run_faults_under_load(async |cluster, durable_count| {
        for _ in 0..2 {
            restart_all_nodes(cluster).await;
            wait_for_commits(durable_count).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pause_of_each_node_in_turn_fails_no_ticket() {
    run_faults_under_load(async |cluster, durable_count| {
        for index in 0..cluster.get_node_count() {
            cluster.pause_node(index).unwrap();
            wait_for_commits(durable_count).await;
            cluster.resume_node(index).unwrap();
        }
    })
    .await;
}
