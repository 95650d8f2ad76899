//! Many databases with few file descriptors. The limit applies to the whole process, and the
//! storage nodes inherit it.

mod support;

use futures_util::{StreamExt, stream};
use rustix::process::{Resource, Rlimit, setrlimit};
use support::TestCluster;
use support::ledger::Ledger;

const DATABASE_COUNT: usize = 2000;
const OPEN_FILE_LIMIT: u64 = 1024;
const CONCURRENCY: usize = 200;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_thousand_databases_stay_open_with_1024_descriptors() {
    let limit = Some(OPEN_FILE_LIMIT);
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let cluster = TestCluster::start().await;
    // A cache smaller than the databases makes each of them use its local file.
    let host = cluster.connect_host_with(|config| config.page_cache_mib = 8).await;

    let mut ledgers: Vec<Ledger> = stream::iter(0..DATABASE_COUNT)
        .map(async |index| Ledger::create(&host, &format!("room/{index}")).await)
        .buffered(CONCURRENCY)
        .collect()
        .await;
    for _ in 0..2 {
        stream::iter(&mut ledgers)
            .for_each_concurrent(CONCURRENCY, |ledger| ledger.commit_durably(3))
            .await;
    }
    assert_eq!(host.get_statistics().open_database_count, DATABASE_COUNT);

    let empty_host = cluster.connect_host().await;
    let recovered: Vec<Ledger> = stream::iter(&ledgers)
        .map(|ledger| Ledger::recover(&empty_host, &ledger.name, ledger.get_exact_count()))
        .buffered(CONCURRENCY)
        .collect()
        .await;
    assert_eq!(empty_host.get_statistics().open_database_count, recovered.len());
    assert_eq!(empty_host.list("").await.unwrap().len(), DATABASE_COUNT);
}
