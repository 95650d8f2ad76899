//! Damage in the bucket is found, reported and repaired from the nodes.

use std::fs;
use std::path::Path;

use pagegate_archive::{PointId, Tier};
use pagegate_cli::local_cluster::ArchiveSetting;
use serde_json::Value;

use crate::http::{enable_node_metrics, fetch_metrics};
use crate::points::assert_ledger;
use crate::retention::{advance_clock, wait_until_declared};
use crate::support::command::format_path;
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{create_point, get_directory, list_files, start_cluster};

/// Inverts the tenth byte, which is in the first block. A second call undoes that.
fn toggle_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[10] ^= 0xff;
    fs::write(path, bytes).unwrap();
}

async fn run_json_command(cluster: &TestCluster, command: &str) -> Value {
    serde_json::from_str(&cluster.build_command(&[command, "--json"]).expect_success().await)
        .unwrap()
}

async fn is_listed_as_damaged(cluster: &TestCluster, id: PointId) -> bool {
    let report = run_json_command(cluster, "history").await;
    let mut points = report["points"].as_array().unwrap().iter();
    let point = points.find(|point| point["id"] == id.to_string()).unwrap();
    assert_ne!(point["consistent"], point["damaged"]);
    point["damaged"] == true
}

#[tokio::test(flavor = "multi_thread")]
async fn requested_point_does_not_build_on_a_damaged_or_deleted_layer() {
    let (cluster, archive) = start_cluster(|_| {}).await;
    let mut ledger = Ledger::create(&cluster.connect_host().await, "room").await;
    let empty_id = archive.list_points().await.unwrap()[0].summary.id;
    let faults: [fn(&Path); 2] = [toggle_byte, |path| fs::remove_file(path).unwrap()];
    for (inject_fault, damage_count) in faults.into_iter().zip(1..) {
        ledger.commit_durably(10).await;
        let earlier_paths = list_files(&get_directory(&archive).join("layers"));
        let first_id = create_point(&cluster, &archive).await.get_summary().id;
        let mut paths = list_files(&get_directory(&archive).join("layers"));
        paths.retain(|path| !earlier_paths.contains(path));
        ledger.commit_durably(1).await;
        let second_id = create_point(&cluster, &archive).await.get_summary().id;
        inject_fault(&paths[0]);

        let point = create_point(&cluster, &archive).await;
        assert_ledger(&point, "room", ledger.commit_count).await;
        let ids = [empty_id, first_id, second_id, point.get_summary().id];
        for (id, expected) in ids.into_iter().zip([false, true, true, false]) {
            assert_eq!(is_listed_as_damaged(&cluster, id).await, expected, "{id}");
        }
        let status = &run_json_command(&cluster, "status").await["archive"];
        assert_eq!(status["recent_damage_count"], damage_count);
        assert_eq!(status["newest_consistent_point"]["id"], ids[3].to_string());
    }
    let text = cluster.build_command(&["status"]).expect_success().await;
    assert!(
        text.contains("the newest consistent point") && text.contains("found damaged"),
        "{text}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_finds_damage_in_an_unchanged_snapshot_and_the_nodes_upload_it_again() {
    let (mut cluster, archive) = start_cluster(|options| {
        options.shard_count = 2;
        options.archive = ArchiveSetting::Table(toml::toml! {
            url = "archive"
            interval = "1h"
            scrub_interval = "1s"
        });
    })
    .await;
    let mut addresses = Vec::new();
    for index in 0..3 {
        addresses.push(enable_node_metrics(&mut cluster, index).await);
    }
    Ledger::create(&cluster.connect_host().await, "idle").await.commit_durably(20).await;
    wait_until_declared(&cluster, &archive).await;
    advance_clock(&cluster, &archive, 24, Tier::Daily).await;
    let id = create_point(&cluster, &archive).await.get_summary().id;
    let [path] = &list_files(&get_directory(&archive).join("snapshots"))[..] else { panic!() };
    let wait_for_listing = async |is_damaged| {
        let has_state = async || is_listed_as_damaged(&cluster, id).await == is_damaged;
        wait_until("the scrub has read the snapshot", has_state).await;
    };

    toggle_byte(path);
    wait_for_listing(true).await;
    toggle_byte(path);
    wait_for_listing(false).await;
    toggle_byte(path);
    wait_for_listing(true).await;
    let (target, url) = (TestCluster::start().await, get_directory(&archive));
    let recover = target.build_command(&["cluster", "recover", "--from", format_path(&url)]);
    recover.expect_failure("is damaged; --at").await;

    // As a periodic point, this one reads nothing first.
    let result = cluster.get_admin().take_point(false).await.unwrap().unwrap();
    assert_ledger(&archive.open_point(&result.summary).await.unwrap(), "idle", 20).await;
    assert!(!is_listed_as_damaged(&cluster, result.summary.id).await);
    let mut gauges = Vec::new();
    for address in addresses {
        gauges.extend(fetch_metrics(address).await.remove("archive_recent_damages"));
    }
    assert_eq!(gauges, [1.0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_that_has_lost_its_points_is_reported() {
    let (cluster, archive) = start_cluster(|_| {}).await;
    fs::remove_dir_all(get_directory(&archive)).unwrap();
    create_point(&cluster, &archive).await;
    assert_eq!(run_json_command(&cluster, "status").await["archive"]["recent_damage_count"], 1);
}
