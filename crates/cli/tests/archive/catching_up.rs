//! More data than one point can copy.

use std::fs;

use futures_util::{StreamExt, stream};
use pagegate_archive::{PointSelector, Requirement};
use pagegate_protocol::{DatabaseName, ShardId};

use crate::points::assert_ledger;
use crate::support::ledger::Ledger;
use crate::support::{TestCluster, wait_until};
use crate::{create_point, start_cluster};

const ARCHIVE_TABLE: &str =
    "[archive]\nurl = \"archive\"\ninterval = \"1s\"\nwrite_mib_per_s = 1\n";

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_is_far_behind_catches_up_in_steps_while_the_other_has_points() {
    let mut cluster = TestCluster::start_with(|options| options.shard_count = 2).await;
    cluster.get_admin().get_cluster_status().await;
    let map = &cluster.get_admin().get_map();
    let get_id = |name: &str| name.parse::<DatabaseName>().unwrap().to_id();
    let list_names = |shard| {
        let names = (0..).map(|index| format!("room/{index}"));
        names.filter(move |name| map.get_shard(get_id(name)).0 == shard)
    };
    // At 1 MiB/s they take longer than the 5 s of one point.
    let large_names: Vec<_> = list_names(0).take(9).collect();
    for name in &large_names {
        cluster.run_sql(name, "CREATE TABLE t AS SELECT randomblob(1000000);").await;
    }
    let small_name = list_names(1).next().unwrap();
    Ledger::create(&cluster.connect_host().await, &small_name).await.commit_durably(3).await;

    cluster.stop().await;
    for index in 0..3 {
        let path = cluster.get_node_config_path(index);
        fs::write(&path, fs::read_to_string(&path).unwrap() + ARCHIVE_TABLE).unwrap();
        cluster.start_node(index).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    let find_consistent = async || {
        let archive = cluster.get_admin().open_archive().await.ok()?;
        let point = archive.find_point(&PointSelector::Latest, Requirement::Consistent).await;
        Some((archive, point.ok()?))
    };
    wait_until("a point is consistent", async || find_consistent().await.is_some()).await;
    let (archive, point) = find_consistent().await.unwrap();
    for name in &large_names {
        let database = point.find_database(get_id(name)).await.unwrap().unwrap();
        database.write_file(&cluster.get_scratch_path("large.db")).await.unwrap();
    }

    let first = archive.list_points().await.unwrap()[0].summary;
    assert!(!first.is_consistent);
    assert_ledger(&archive.open_point(&first).await.unwrap(), &small_name, 3).await;
    let (selector, ids) = (PointSelector::Id(first.id), [get_id(&large_names[0])]);
    let error = archive.find_point(&selector, Requirement::Databases(&ids)).await.err().unwrap();
    assert!(error.to_string().contains("has a gap"), "{error}");
}

/// A member lists at most 2,048 logs under one lock, and 16,384 in one reply.
#[tokio::test(flavor = "multi_thread")]
async fn a_point_has_every_database_of_a_shard_whose_listing_takes_several_replies() {
    const DATABASE_COUNT: usize = 19_000;
    let (cluster, archive) = start_cluster(|options| options.shard_count = 1).await;
    let host = &cluster.connect_host().await;
    let create = async |index| {
        host.open_or_create(&format!("room/{index}")).await.unwrap().close().await.unwrap();
    };
    stream::iter(0..DATABASE_COUNT).for_each_concurrent(256, create).await;
    let databases = create_point(&cluster, &archive).await.list_databases(ShardId(0)).await;
    assert_eq!(databases.unwrap().len(), DATABASE_COUNT);

    cluster.build_command(&["delete", "room/7"]).expect_success().await;
    let databases = create_point(&cluster, &archive).await.list_databases(ShardId(0)).await;
    assert_eq!(databases.unwrap().len(), DATABASE_COUNT - 1);
}
