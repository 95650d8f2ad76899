//! A restore of several databases excludes their owners and other restores, also after its command dies.

use std::process::Stdio;
use std::time::Duration;

use pagegate::Host;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::support::command::EXECUTABLE;
use crate::support::{TestCluster, await_with_timeout, wait_until};
use crate::{create_point, run_command, start_cluster};

const ROOM_COUNT: usize = 24;

fn list_names() -> impl Iterator<Item = String> {
    (0..ROOM_COUNT).map(|index| format!("eu/{index}"))
}

/// Each room takes several round trips to upload.
async fn set_versions(host: &Host, version: u32) {
    let write = async |name: String| {
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(300000); PRAGMA user_version = {version}"
        );
        let room = host.open_or_create(&name).await.unwrap();
        room.transaction(move |it| it.execute_batch(&sql)).durable().await.unwrap();
        room.close().await.unwrap();
    };
    futures_util::future::join_all(list_names().map(write)).await;
}

/// Returns the version of each room that opens for writing, and `None` for each that is locked.
async fn open_rooms(host: &Host) -> Vec<Option<u32>> {
    let open = async |name: String| {
        let room = match host.open(&name).await {
            Err(error) if error.to_string().contains("is being restored") => return None,
            result => result.unwrap(),
        };
        let read = room.transaction(|it| it.query_row("PRAGMA user_version", [], |row| row.get(0)));
        Some(read.durable().await.unwrap())
    };
    futures_util::future::join_all(list_names().map(open)).await
}

fn spawn_restore(cluster: &TestCluster, point: &str) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(["restore", "eu", "-r", "--jobs", "1", "--at", point, "--cluster"]);
    command.arg(cluster.get_config_path()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.kill_on_drop(true).spawn().unwrap()
}

/// Starts a restore to `point`, and returns it with its undo point once it has replaced a room.
async fn start_restore(cluster: &TestCluster, host: &Host, point: &str) -> (Child, String) {
    let sum_sequences = async || {
        let query =
            async |name: String| host.get_database_status(&name).await.unwrap().commit_sequence;
        futures_util::future::join_all(list_names().map(query)).await.into_iter().sum::<u64>()
    };
    let initial_sum = sum_sequences().await;
    let mut child = spawn_restore(cluster, point);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let undo_point =
        await_with_timeout("the undo point", lines.next_line()).await.unwrap().unwrap();
    while sum_sequences().await == initial_sum {}
    (child, undo_point)
}

/// Returns a point with version 1 of each room, whose present version is 2.
async fn prepare_rooms() -> (TestCluster, Host, String) {
    let cluster = start_cluster().await;
    let host = cluster.connect_host().await;
    set_versions(&host, 1).await;
    let point = create_point(&cluster).await;
    set_versions(&host, 2).await;
    cluster
        .inject_fault(None, pagegate_protocol::admin::Fault::SetLatency("50ms".parse().unwrap()))
        .await;
    (cluster, host, point)
}

#[tokio::test(flavor = "multi_thread")]
async fn rooms_stay_closed_after_the_command_and_all_nodes_are_killed_until_it_is_repeated() {
    let (mut cluster, host, point) = prepare_rooms().await;
    let (mut child, undo_point) = start_restore(&cluster, &host, &point).await;
    child.kill().await.unwrap();
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();

    // It outlasts the lease of a replacement.
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(7)).await;
    let versions = open_rooms(&host).await;
    assert!(versions.contains(&Some(1)) && versions.contains(&None), "{versions:?}");
    assert!(!versions.contains(&Some(2)), "{versions:?}");
    cluster.build_command(&["history", "create-point"]).expect_failure("has not ended").await;

    let output = run_command(&cluster, &["restore", "eu/", "-r", "--at", &point]).await;
    assert_eq!(output, undo_point);
    assert_eq!(open_rooms(&host).await, [Some(1); ROOM_COUNT]);
    create_point(&cluster).await;
    run_command(&cluster, &["restore", "eu", "-r", "--at", &undo_point]).await;
    assert_eq!(open_rooms(&host).await, [Some(2); ROOM_COUNT]);
}

#[tokio::test(flavor = "multi_thread")]
async fn later_restore_of_the_same_rooms_takes_over_all_of_them() {
    let (cluster, host, point) = prepare_rooms().await;
    let (first, undo_point) = start_restore(&cluster, &host, &point).await;
    run_command(&cluster, &["restore", "eu", "-r", "--at", &undo_point]).await;
    let output = first.wait_with_output().await.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || message.contains("has taken over"), "{message}");
    assert_eq!(open_rooms(&host).await, [Some(2); ROOM_COUNT]);
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_restores_leave_all_rooms_at_the_point_of_one_that_succeeded() {
    let (cluster, host, first_point) = prepare_rooms().await;
    let second_point = create_point(&cluster).await;
    set_versions(&host, 3).await;
    let [first, second] = [first_point, second_point].map(|it| spawn_restore(&cluster, &it));
    let outputs = tokio::join!(first.wait_with_output(), second.wait_with_output());
    let outputs = [outputs.0.unwrap(), outputs.1.unwrap()];
    let versions = open_rooms(&host).await;
    assert_eq!(versions, [versions[0]; ROOM_COUNT]);
    assert!(outputs[versions[0].unwrap() as usize - 1].status.success(), "{outputs:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_other_names_waits_until_an_interrupted_one_is_cancelled() {
    let (cluster, host, point) = prepare_rooms().await;
    let (mut child, undo_point) = start_restore(&cluster, &host, &point).await;
    child.kill().await.unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.arg("restore").args(list_names()).args(["--at", &point, "--cluster"]);
    command.arg(cluster.get_config_path()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut waiting = command.kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(waiting.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().starts_with("waiting: the restore of all") {}
    let read_versions = async || {
        let mut versions = Vec::new();
        for name in list_names() {
            let shell = cluster
                .build_command(&["sql", &name])
                .with_input("SELECT * FROM pragma_user_version;");
            versions.push(shell.expect_success().await);
        }
        versions
    };
    assert!(read_versions().await.contains(&"2\n".to_owned()));

    run_command(&cluster, &["restore", "--cancel"]).await;
    assert!(await_with_timeout("the second restore", waiting.wait()).await.unwrap().success());
    assert_eq!(open_rooms(&host).await, [Some(1); ROOM_COUNT]);

    // A cancellation alone lets every room open as it is.
    let (mut child, _) = start_restore(&cluster, &host, &undo_point).await;
    child.kill().await.unwrap();
    run_command(&cluster, &["restore", "--cancel"]).await;
    wait_until("all rooms open", async || !open_rooms(&host).await.contains(&None)).await;
    assert!(open_rooms(&host).await.contains(&Some(1)));
    run_command(&cluster, &["restore", "--cancel"]).await;
}
