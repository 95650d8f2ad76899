//! Databases whose pages fit `local_file_limit_mib` are fetched once, whatever their number.

mod support;

use futures_util::future::join_all;
use pagegate::Database;
use pagegate::rusqlite;
use pagegate_protocol::PAGE_SIZE;
use support::{TestCluster, await_with_timeout};

const ROOM_COUNT: usize = 40;
/// Each row has one overflow page, so a room is just over 1 MiB.
const ROW_COUNT: i64 = 240;

/// Reads every page, and commits a change. Returns the number of pages.
async fn scan_and_commit(database: &Database) -> usize {
    let call = database.transaction(|transaction| {
        let sql = "SELECT sum(length(hex(payload)) = 9000) FROM item";
        let row_count: i64 = transaction.query_row(sql, [], |row| row.get(0))?;
        transaction.execute("UPDATE counter SET value = value + 1", [])?;
        let page_count: u32 = transaction.query_row("PRAGMA page_count", [], |row| row.get(0))?;
        Ok::<_, rusqlite::Error>((row_count, page_count))
    });
    let (row_count, page_count) = await_with_timeout("a scan", call.durable()).await.unwrap();
    assert_eq!(row_count, ROW_COUNT);
    page_count as usize
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rooms_of_just_over_one_mebibyte_are_not_fetched_again() {
    let cluster = TestCluster::start().await;
    let names: Vec<_> = (0..ROOM_COUNT).map(|index| format!("room/{index}")).collect();
    let seeder = cluster.connect_host().await;
    for name in &names {
        let database = seeder.open_or_create(name).await.unwrap();
        let sql = format!(
            "CREATE TABLE counter AS SELECT 0 AS value;
             CREATE TABLE item AS
             WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {ROW_COUNT})
             SELECT randomblob(4500) AS payload FROM series"
        );
        database.transaction(move |tx| tx.execute_batch(&sql)).durable().await.unwrap();
        database.close().await.unwrap();
    }

    // As for 8,000 rooms with 12 GiB of local files, of which memory holds only a small part.
    let host = cluster
        .connect_host_with(|config| {
            (config.page_cache_mib, config.local_file_limit_mib) = (1, ROOM_COUNT * 3 / 2);
            config.sqlite_cache_kib = 40;
        })
        .await;
    let mut rooms = Vec::new();
    for name in &names {
        rooms.push(host.open(name).await.unwrap());
    }
    let page_counts = join_all(rooms.iter().map(scan_and_commit)).await;
    let size_range = (1 << 20) + 1..(1 << 20) * 9 / 8;
    assert!(size_range.contains(&(page_counts[0] * PAGE_SIZE)), "{page_counts:?}");

    // A background copy may still be in flight, and may repeat pages that a scan has fetched. The
    // limit therefore allows three copies in total, whatever the number of scans.
    for _ in 0..20 {
        join_all(rooms.iter().map(scan_and_commit)).await;
    }
    let (fetched_count, page_count) =
        (host.get_statistics().fetched_page_count as usize, page_counts.iter().sum::<usize>());
    assert!(fetched_count <= 3 * page_count, "fetched {fetched_count} pages of {page_count}");
}
