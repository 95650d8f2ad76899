//! Nodes whose system calls block or fail, through the preloaded library `system_calls.c`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use pagegate_protocol::admin::Fault;
use pagegate_protocol::{
    ChangeRequest, DatabaseName, Generation, PAGE_SIZE, PageSelection, Position, Record,
    RecordKind, Reply, Request, Role, codec, patch,
};
use pagegate_transport::ClusterConfig;
use tempfile::TempDir;

use crate::support::command::EXECUTABLE;
use crate::support::ledger::{Ledger, expect_durable};
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{close_ledgers, create_ledgers, get_node_status, verify_counts, wait_for_status};

/// The faults of every node of a cluster.
struct Faults(TempDir);

impl Faults {
    async fn start_cluster() -> (TestCluster, Self) {
        Self::start_cluster_with("", None).await
    }

    /// Each node starts after the shell command `setup`.
    async fn start_cluster_with(setup: &str, storage: Option<toml::Table>) -> (TestCluster, Self) {
        let faults = Self(TempDir::new().unwrap());
        let directory = faults.0.path();
        fs::write(directory.join("faults.c"), include_str!("system_calls.c")).unwrap();
        let script = format!(
            "#!/bin/sh\n{setup}\nLD_PRELOAD={:?} exec {EXECUTABLE:?} \"$@\"",
            directory.join("faults.so")
        );
        fs::write(directory.join("node.sh"), script).unwrap();
        // Another thread's fork could inherit a descriptor of this process, and keep the script busy.
        let build = "cc -shared -fPIC -DFAULT_DIRECTORY=\\\"$PWD\\\" -o faults.so faults.c && install node.sh node";
        assert!(
            Command::new("sh")
                .args(["-c", build])
                .current_dir(directory)
                .status()
                .unwrap()
                .success()
        );
        let cluster = TestCluster::start_with(|options| {
            (options.executable, options.storage) = (directory.join("node"), storage);
        });
        (cluster.await, faults)
    }

    fn begin(&self, fault: &str) {
        fs::write(self.0.path().join(fault), "").unwrap();
    }

    fn end(&self, fault: &str) {
        fs::remove_file(self.0.path().join(fault)).unwrap();
    }
}

/// It fails if a node acknowledges before its write or its fsync, or never calls fsync.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ticket_waits_for_the_fsync_of_the_wal() {
    let (cluster, faults) = Faults::start_cluster().await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    // The host declares its last commit durable in another frame, which would block in its place.
    tokio::time::sleep(Duration::from_secs(2)).await;
    faults.begin("block-wal-fsync");
    let ticket = room.commit_next().await.unwrap();
    let is_blocked = async {
        for index in 0..3 {
            wait_for_status(&cluster, index, "the fsync has blocked", |status| {
                status.wal_wait >= Duration::from_millis(500)
            })
            .await;
        }
    };
    tokio::select! {
        biased;
        result = ticket.clone() => panic!("the ticket settled without an fsync: {result:?}"),
        () = is_blocked => faults.end("block-wal-fsync"),
    }
    expect_durable(vec![ticket]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wal_that_was_unreadable_once_never_replaces_later_commits() {
    let (mut cluster, faults) = Faults::start_cluster().await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    room.commit_durably(100).await;
    cluster.kill_node(0).unwrap();
    faults.begin("fail-wal-reads");
    cluster.start_node(0).unwrap();
    wait_for_status(&cluster, 0, "the node reports damage", |status| status.damage_count > 0).await;
    faults.end("fail-wal-reads");
    cluster.wait_until_ready().await.unwrap();

    cluster.kill_node(2).unwrap();
    room.commit_durably(3).await;
    let counts = close_ledgers(vec![room]).await;
    (0..2).for_each(|index| cluster.kill_node(index).unwrap());
    fs::remove_dir_all(cluster.get_node_directory(1)).unwrap();
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
    verify_counts(&cluster, &counts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_or_missing_wals_on_all_nodes_are_reported_as_lost_state() {
    for is_missing in [false, true] {
        let (mut cluster, faults) = Faults::start_cluster().await;
        Ledger::create(&cluster.connect_host().await, "room").await.commit_durably(10).await;
        for index in 0..3 {
            cluster.kill_node(index).unwrap();
            match is_missing {
                true => fs::remove_file(cluster.get_node_directory(index).join("wal-0")).unwrap(),
                false => faults.begin("fail-wal-reads"),
            }
        }
        // The report outlives the start that found the damage.
        for _ in 0..2 {
            (0..3).for_each(|index| cluster.start_node(index).unwrap());
            wait_for_status(&cluster, 0, "each shard waits for the operator", |status| {
                let shards = status.incomplete_shards.iter();
                shards.filter(|(_, why)| why.to_string().contains("lost state")).count() == 16
            })
            .await;
            (0..3).for_each(|index| cluster.kill_node(index).unwrap());
            let _ = fs::remove_file(faults.0.path().join("fail-wal-reads"));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_fsync_of_the_directory_after_the_controllers_write_ends_the_node() {
    let (mut cluster, faults) = Faults::start_cluster().await;
    for index in 0..3 {
        wait_for_status(&cluster, index, "a checkpoint", |status| status.checkpoint_count > 0)
            .await;
    }
    let mut controller = None;
    wait_until("the controller has a leader", async || {
        controller = cluster.get_admin().get_cluster_status().await.controller;
        controller.is_some()
    })
    .await;
    let leader = controller.unwrap().id.0 as usize;
    faults.begin("fail-directory-fsync");
    // An election makes a survivor write its vote. No checkpoint is due for a minute.
    cluster.kill_node(leader).unwrap();
    wait_until("a survivor has exited", async || !cluster.reap_exited_nodes().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_connections_than_descriptors_leave_checkpoints_running() {
    let storage = toml::toml! { checkpoint_interval = "100ms" };
    let (cluster, _faults) = Faults::start_cluster_with("ulimit -n 128", Some(storage)).await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    let address = &ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes[0].address;
    let connect = |_| std::net::TcpStream::connect(address).unwrap();
    let _connections: Vec<_> = (0..150).map(connect).collect();
    let manifest_path = cluster.get_node_directory(0).join("manifest-b");
    for _ in 0..3 {
        let manifest = fs::read(&manifest_path).unwrap();
        room.commit_durably(5).await;
        wait_until("a checkpoint", async || {
            let descriptors = format!("/proc/{}/fd", cluster.get_node_pid(0).unwrap());
            let descriptor_count = fs::read_dir(descriptors).unwrap().count();
            assert!(descriptor_count < 128, "connections took every descriptor");
            fs::read(&manifest_path).unwrap() != manifest
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_error_of_a_read_ends_although_no_host_reads_again() {
    let storage = toml::toml! { checkpoint_interval = "100ms" };
    let (mut cluster, faults) = Faults::start_cluster_with("", Some(storage)).await;
    close_ledgers(create_ledgers(&cluster.connect_host().await, "room", 1).await).await;
    wait_for_status(&cluster, 0, "a checkpoint", |status| status.wal_bytes == 0).await;
    // The scrub that starts with the node is the read that fails.
    cluster.kill_node(0).unwrap();
    faults.begin("fail-segment-opens");
    cluster.start_node(0).unwrap();
    wait_for_status(&cluster, 0, "a disk error", |status| status.disk_error.is_some()).await;
    faults.end("fail-segment-opens");
    wait_for_status(&cluster, 0, "the error has ended", |status| status.disk_error.is_none()).await;
}

#[tokio::test]
async fn a_node_refuses_a_descriptor_limit_that_leaves_none_for_checkpoints() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(0).unwrap();
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", "ulimit -n 48; exec \"$0\" store --config \"$1\"", EXECUTABLE]);
    let output = command.arg(cluster.get_node_config_path(0)).kill_on_drop(true).output();
    let output = await_with_timeout("the node to exit", output).await.unwrap();
    let message = "RLIMIT_NOFILE is 48, and a storage node needs at least 128";
    assert!(String::from_utf8_lossy(&output.stderr).contains(message), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_recovers_from_damaged_inodes_and_from_their_return() {
    for prefix in ["controller", "manifest-", "catalog-"] {
        let (mut cluster, faults) = Faults::start_cluster().await;
        let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
        room.commit_durably(5).await;
        let directory = cluster.get_node_directory(0);
        wait_until("the controller has a file", async || directory.join("controller").exists())
            .await;
        cluster.kill_node(0).unwrap();
        let names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name());
        let names = names.map(|name| name.into_string().unwrap());
        let damaged = names.filter(|name| name.starts_with(prefix) && !name.ends_with(".new"));
        let damaged: Vec<_> = damaged.map(|name| format!("inode-{name}")).collect();
        damaged.iter().for_each(|fault| faults.begin(fault));
        cluster.start_node(0).unwrap();
        cluster.wait_until_ready().await.unwrap();
        if prefix == "controller" {
            let spare = directory.join("controller.spare");
            wait_until("the controller has another file", async || spare.exists()).await;
        }
        cluster.kill_node(1).unwrap();
        room.commit_durably(5).await;
        let counts = close_ledgers(vec![room]).await;

        // After an `fsck` the old files are readable again. Only node 0 has the last commits.
        [0, 2].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
        damaged.iter().for_each(|fault| faults.end(fault));
        fs::remove_dir_all(cluster.get_node_directory(2)).unwrap();
        (0..3).for_each(|index| cluster.start_node(index).unwrap());
        cluster.wait_until_ready().await.unwrap();
        verify_counts(&cluster, &counts).await;
    }
}

/// A host stops sending to a stalled node when its credit ends, so this connection ignores credit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_reports_the_time_in_which_it_did_not_read() {
    const PAGE_COUNT: u32 = 60;
    let cluster = TestCluster::start_with(|options| options.storage = None).await;
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let connector = config.load_connector(Role::Host).unwrap();
    let (_reader, mut writer) = connector.connect(&config.nodes[0]).await.unwrap().into_split();
    assert_eq!(get_node_status(&cluster, 0).await.read_pause_us, 0);
    cluster.inject_fault(Some(0), Fault::StallDisk(UNTIL_CLEARED)).await;

    let name: DatabaseName = "large".parse().unwrap();
    let (database, generation) = (name.to_id(), Generation { epoch: 0, counter: 1, nonce: 1 });
    let (page, mut patches) = (std::array::from_fn(|_| rand::random()), Vec::new());
    (0..PAGE_COUNT).for_each(|index| patch::encode_difference(index, None, &page, &mut patches));
    let (start, file_size) = (RecordKind::new_start(name, true), PAGE_COUNT * PAGE_SIZE as u32);
    let mut record = Record::seal(generation, Position::default(), start, 0, 0, Default::default());
    // This is more than the open group of a node holds.
    let _sender = tokio::spawn(async move {
        for sequence in 1..=101 {
            let (previous, patches) = (record.get_position(), patches.clone().into());
            let request = Request::Append { database, config_epoch: 1, record, durable_index: 0 };
            writer.write_frame(&codec::encode(&request)).await.unwrap();
            let kind = RecordKind::Batch;
            record = Record::seal(generation, previous, kind, sequence, file_size.into(), patches);
        }
        writer
    });
    wait_for_status(&cluster, 0, "a read pause", |status| status.longest_read_pause_us > 200_000)
        .await;
    cluster.inject_fault(Some(0), Fault::Clear).await;
    wait_for_status(&cluster, 0, "the node has caught up", |status| status.wal_bytes > 24_000_000)
        .await;
    let status = get_node_status(&cluster, 0).await;
    assert!(status.read_pause_us >= status.longest_read_pause_us, "{status:?}");
}

/// Each read follows a request of the commit path in its frame, so that it is not first in its batch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_takes_no_further_reads_while_thousands_wait_for_its_disk() {
    const READ_COUNT: u64 = 8000;
    let storage = toml::toml! { checkpoint_wal_mib = 4 };
    let (mut cluster, faults) = Faults::start_cluster_with("", Some(storage)).await;
    cluster.run_sql("room", "CREATE TABLE item AS SELECT randomblob(20000000);").await;
    // The restart empties the node's memory, once its first checkpoint has stored what it replays.
    cluster.kill_node(0).unwrap();
    cluster.start_node(0).unwrap();
    cluster.wait_until_ready().await.unwrap();
    wait_for_status(&cluster, 0, "a checkpoint", |status| status.checkpoint_count > 0).await;
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let (connector, map) =
        (config.load_connector(Role::Host).unwrap(), config.build_map().unwrap());
    let (mut reader, mut writer) = connector.connect(&map.nodes[0]).await.unwrap().into_split();
    let (database, config_epoch) = ("room".parse::<DatabaseName>().unwrap().to_id(), 1);
    let mut frame = Vec::new();
    for token in 1..=READ_COUNT {
        let selection = PageSelection::Listed(vec![token as u32 % 4000]);
        let request = ChangeRequest { since: Position::default(), adopted_head: None, selection };
        codec::encode_into(&Request::Query { database, config_epoch, token }, &mut frame);
        let read = Request::ReadChanges { database, config_epoch, nonce: 0, token, request };
        codec::encode_into(&read, &mut frame);
    }
    faults.begin("block-reads");
    writer.write_frame(&frame).await.unwrap();
    let mut wait_for_query = async |expected_token| loop {
        let frame = reader.expect_frame().await.unwrap();
        let is_expected =
            |reply| matches!(reply, Ok(Reply::State { token, .. }) if token >= expected_token);
        if codec::decode_all(&frame).any(is_expected) {
            return;
        }
    };
    await_with_timeout("the queries within the limit", wait_for_query(4000)).await;
    let last_query = tokio::time::timeout(Duration::from_secs(2), wait_for_query(READ_COUNT));
    assert!(last_query.await.is_err(), "the node queued every read");
    faults.end("block-reads");
    await_with_timeout("the last query", wait_for_query(READ_COUNT)).await;
}
