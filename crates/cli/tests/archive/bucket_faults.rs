//! A bucket that is down, full, emptied or damaged stops no commit, and gives no wrong database.

use std::fs;
use std::process::Stdio;

use pagegate_archive::{Archive, ArchiveError, PointId, PointSelector, Requirement};
use pagegate_cli::local_cluster::to_node_id;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::http::{enable_node_metrics, fetch_metrics};
use crate::points::{assert_ledger, read_ledger};
use crate::support::command::{EXECUTABLE, Invocation};
use crate::support::ledger::Ledger;
use crate::support::{await_with_timeout, wait_until};
use crate::{create_point, get_directory, list_files, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_is_reported_and_the_next_point_has_its_commits() {
    let (mut cluster, archive) = start_cluster(|_| {}).await;
    let mut addresses = Vec::new();
    for index in 0..3 {
        addresses.push(enable_node_metrics(&mut cluster, index).await);
    }
    let sum_metric = async |name: &str| {
        let mut sum = 0.0;
        for address in &addresses {
            sum += fetch_metrics(*address).await.get(name).copied().unwrap_or(0.0);
        }
        sum
    };
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    ledger.commit_durably(5).await;
    let before = create_point(&cluster, &archive).await;
    let failure_count = sum_metric("archive_failures_total").await;

    let (directory, moved) = (get_directory(&archive), cluster.get_scratch_path("moved"));
    fs::rename(&directory, &moved).unwrap();
    fs::write(&directory, "a file, under which nothing can be written").unwrap();
    let start = std::time::Instant::now();
    ledger.commit_durably(5).await;
    cluster.build_command(&["history", "create-point"]).expect_failure("is unavailable").await;
    ledger.commit_durably(5).await;
    assert!(sum_metric("archive_failures_total").await > failure_count);
    assert!(start.elapsed().as_secs_f64() <= sum_metric("archive_point_age_seconds").await);
    assert!(cluster.get_admin().get_archive_status().await.unwrap().1.problem.is_some());

    fs::remove_file(&directory).unwrap();
    fs::rename(&moved, &directory).unwrap();
    assert_ledger(&create_point(&cluster, &archive).await, "room", 15).await;
    assert_ledger(&before, "room", 5).await;
    assert_eq!(cluster.get_admin().get_archive_status().await.unwrap().1.problem, None);

    fs::remove_dir_all(&directory).unwrap();
    assert_ledger(&create_point(&cluster, &archive).await, "room", 15).await;
}

/// The nodes run in a private mount namespace, whose archive is on a tmpfs that is 95% full.
#[tokio::test(flavor = "multi_thread")]
async fn a_directory_leaves_the_last_of_its_file_system_to_the_nodes() {
    let directory = TempDir::new().unwrap();
    let script = r#"cd "$1" && mkdir small && mount -t tmpfs -o size=20m tmpfs small &&
        head -c 19M /dev/zero >small/filler && exec "$0" cluster up --data-dir . --archive small"#;
    let mut command = tokio::process::Command::new("unshare");
    command.args(["--user", "--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE]);
    let up = command.arg(directory.path()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
    let mut up = up.expect("this test needs `unshare` from util-linux");
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    await_with_timeout("the cluster", lines.next_line()).await.unwrap().unwrap();
    let build =
        |arguments| Invocation::new(arguments).with_cluster(&directory.path().join("cluster.toml"));

    build(&["sql", "room", "--create"]).with_input("CREATE TABLE t (x);").expect_success().await;
    build(&["history", "create-point"]).expect_failure("leaves 2 MiB to other files").await;
    build(&["sql", "room"]).with_input("INSERT INTO t VALUES (1);").expect_success().await;
    let path =
        format!("/proc/{}/root{}/small/filler", up.id().unwrap(), directory.path().display());
    fs::remove_file(path).unwrap();
    build(&["history", "create-point"]).expect_success().await;
}

async fn read_room(
    archive: &Archive,
    id: PointId,
    count: u64,
) -> Result<Option<u64>, ArchiveError> {
    let point = archive.find_point(&PointSelector::Id(id), Requirement::Consistent).await?;
    read_ledger(&point, "room", count..=count).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_any_byte_that_a_point_needs_is_an_error() {
    let (cluster, archive) = start_cluster(|_| {}).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    let mut id = None;
    for _ in 0..3 {
        ledger.commit_durably(10).await;
        id = Some(create_point(&cluster, &archive).await.get_summary().id);
    }
    let (id, directory) = (id.unwrap(), get_directory(&archive));
    let mut paths = list_files(&directory.join("layers"));
    assert_eq!(paths.len(), 3);
    let manifests = list_files(&directory.join("points"));
    paths.extend(
        manifests.iter().find(|path| path.to_str().unwrap().contains(&id.to_string())).cloned(),
    );
    for path in &paths {
        let original = fs::read(path).unwrap();
        let flip = |offset: usize| {
            let mut bytes = original.clone();
            bytes[offset] ^= 4;
            bytes
        };
        let flipped = (0..=16).map(|step| flip((original.len() - 1) * step / 16));
        let truncated =
            [0, original.len() / 2, original.len() - 1].map(|length| original[..length].to_vec());
        let others = paths.iter().chain(&manifests).filter(|other| *other != path);
        let misplaced: Vec<_> = others.map(|other| fs::read(other).unwrap()).collect();
        let whole_count = truncated.len() + misplaced.len();
        for (index, bytes) in truncated.into_iter().chain(misplaced).chain(flipped).enumerate() {
            fs::write(path, bytes).unwrap();
            // A later layer supersedes the undeclared records of an earlier one, which are not read.
            let may_be_unused = paths[..2].contains(path) && index >= whole_count;
            match read_room(&archive, id, 30).await {
                Ok(count) => assert!(may_be_unused && count == Some(30), "{path:?}, case {index}"),
                Err(error) => assert!(error.is_damage(), "{path:?}: {error}"),
            }
        }
        fs::remove_file(path).unwrap();
        read_room(&archive, id, 30).await.unwrap_err();
        fs::write(path, original).unwrap();
        assert_eq!(read_room(&archive, id, 30).await, Ok(Some(30)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_with_a_missing_layer_is_archived_again() {
    let (mut cluster, archive) = start_cluster(|_| {}).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    ledger.commit_durably(10).await;
    create_point(&cluster, &archive).await;
    fs::remove_dir_all(get_directory(&archive).join("layers")).unwrap();
    // A restarted archiver reads the chain.
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
        cluster.start_node(index).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    ledger.commit_durably(1).await;
    assert_ledger(&create_point(&cluster, &archive).await, "room", 11).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn directories_that_the_nodes_do_not_share_give_no_consistent_point() {
    let (mut cluster, _) = start_cluster(|_| {}).await;
    let path = cluster.get_node_config_path(1);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"archive\"", "\"other\""))
        .unwrap();
    cluster.kill_node(1).unwrap();
    cluster.start_node(1).unwrap();
    cluster.wait_until_ready().await.unwrap();
    cluster.build_command(&["history", "create-point"]).expect_failure("shared directory").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn other_members_archive_the_shards_of_a_node_that_cannot_reach_the_bucket() {
    let (mut cluster, archive) = start_cluster(|options| options.node_count = 4).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    // A node that is no voter never leads.
    let leader = cluster.get_admin().get_archive_status().await.unwrap().0;
    let status = cluster.get_admin().get_controller_status(leader).await.unwrap();
    let voters = status.leader.unwrap().voters;
    let index = (0..4).find(|index| !voters.contains(&to_node_id(*index))).unwrap();
    let path = cluster.get_node_config_path(index);
    let text =
        fs::read_to_string(&path).unwrap().replace("\"archive\"", "\"cluster.toml/archive\"");
    fs::write(&path, text).unwrap();
    cluster.kill_node(index).unwrap();
    cluster.start_node(index).unwrap();
    cluster.wait_until_ready().await.unwrap();
    ledger.commit_durably(3).await;
    assert_ledger(&create_point(&cluster, &archive).await, "room", 3).await;
    assert!(archive.list_points().await.unwrap().iter().any(|it| !it.summary.is_consistent));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_takes_the_points_of_a_leader_that_cannot_reach_the_bucket() {
    let (mut cluster, archive) = start_cluster(|_| {}).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    for index in 0..2 {
        let path = cluster.get_node_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("\"archive\"", "\"cluster.toml/archive\"")).unwrap();
    }
    let mut restarted_indexes = 0..3;
    loop {
        for index in restarted_indexes {
            cluster.kill_node(index).unwrap();
            cluster.start_node(index).unwrap();
            cluster.wait_until_ready().await.unwrap();
        }
        let find_leader = async || cluster.get_admin().get_cluster_status().await.controller;
        wait_until("the controller has a leader", async || find_leader().await.is_some()).await;
        if find_leader().await.is_some_and(|leader| leader.id != to_node_id(2)) {
            break;
        }
        restarted_indexes = 2..3;
    }
    ledger.commit_durably(3).await;
    wait_until("node 2 has taken a consistent point", async || {
        let (id, status) = cluster.get_admin().get_archive_status().await.unwrap();
        id == to_node_id(2) && status.newest_point.is_some() && status.problem.is_none()
    })
    .await;
    // It outlasts a delegation that is not renewed.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    assert_eq!(cluster.get_admin().get_archive_status().await.unwrap().0, to_node_id(2));
    assert_ledger(&create_point(&cluster, &archive).await, "room", 3).await;
}
