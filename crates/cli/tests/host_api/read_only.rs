//! Read-only handles, beside an owner that keeps running.

use std::time::Duration;

use pagegate::{Database, Error, Outcome, StopReason};
use pagegate_protocol::admin::Fault;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{build_seed_sql, load_items, query_value, run_durably, try_sql};

async fn wait_for_commits(reader: &mut Database, owner: &Database) {
    wait_until("the reader has the owner's commits", async || {
        query_value::<i64>(reader, "SELECT 1").await;
        reader.committed() == owner.committed()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_begins_with_every_resolved_ticket_and_fences_nobody() {
    let cluster = TestCluster::start_with(|it| it.latency = "1ms..10ms".parse().unwrap()).await;
    let (host, reader_host) = (cluster.connect_host().await, cluster.connect_host().await);
    let mut owner = host.open_or_create("room").await.unwrap();
    run_durably(&mut owner, "CREATE TABLE item (id)").await;
    for count in 1..=20 {
        run_durably(&mut owner, "INSERT INTO item VALUES (1)").await;
        let mut reader = [&host, &reader_host][count % 2].open_read_only("room").await.unwrap();
        assert_eq!(
            query_value::<i64>(&mut reader, "SELECT count(*) FROM item").await,
            count as i64
        );
        reader.close().await.unwrap();
    }
    owner.confirm_ownership().await.unwrap();
    assert!(matches!(host.open_read_only("absent").await, Err(Error::NotFound(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_refuses_writes_and_stays_usable() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", &build_seed_sql(10)).await;
    let host = cluster.connect_host().await;
    // Two readers of one schema share connections, which write their pages in place.
    let (mut reader, _other) =
        (host.open_read_only("room").await.unwrap(), host.open_read_only("room").await.unwrap());
    let expected = load_items(&mut reader).await;
    for sql in [
        "DELETE FROM item WHERE id = 1",
        "UPDATE item SET payload = 1",
        "DROP TABLE item",
        "PRAGMA user_version = 3",
    ] {
        let result = reader.transaction(move |tx| tx.execute_batch(sql)).await;
        assert!(matches!(result, Err(Error::ReadOnly)), "{sql}: {result:?}");
        assert!(matches!(try_sql(&mut reader, sql).await, Err(Error::ReadOnly)), "{sql}");
        assert!(load_items(&mut reader).await == expected, "{sql}");
    }
    assert!(matches!(reader.confirm_ownership().await, Err(Error::ReadOnly)));
    let (ticket, mut owner) = (reader.ticket(), host.open("room").await.unwrap());
    assert_eq!(owner.get_outcome(ticket.id()).unwrap(), Outcome::Survived);
    assert!(matches!(reader.get_outcome(owner.ticket().id()), Err(Error::ReadOnly)));
    assert!(load_items(&mut owner).await == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_follows_changes_of_any_size_and_of_the_schema_across_owners() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut owner = host.open_or_create("room").await.unwrap();
    let reader_host = cluster.connect_host_with(|it| it.page_cache_mib = 1).await;
    let mut readers = [
        reader_host.open_read_only("room").await.unwrap(),
        reader_host.open_read_only("room").await.unwrap(),
    ];
    for sql in [
        &build_seed_sql(6000),
        "UPDATE item SET payload = randomblob(1000) WHERE id % 500 = 0",
        "UPDATE item SET payload = randomblob(900)",
        "CREATE INDEX by_payload ON item (substr(payload, 1, 8))",
        "DELETE FROM item WHERE id > 100; VACUUM",
        "ALTER TABLE item RENAME TO old; CREATE TABLE item (payload, id); INSERT INTO item SELECT payload, id FROM old",
    ] {
        run_durably(&mut owner, sql).await;
        let expected = load_items(&mut owner).await;
        for reader in &mut readers {
            wait_for_commits(reader, &owner).await;
            assert!(load_items(reader).await == expected, "{sql}");
        }
        owner = host.open("room").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_of_a_reader_sees_one_commit_of_a_busy_owner() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut owner = host.open_or_create("room").await.unwrap();
    run_durably(&mut owner, &(build_seed_sql(300) + "ALTER TABLE item ADD version DEFAULT 0"))
        .await;
    let reader = host.open_read_only("room").await.unwrap();
    let write = async {
        loop {
            run_durably(&mut owner, "UPDATE item SET version = version + 1").await;
        }
    };
    let read = async {
        let (mut last_version, mut change_count) = (0, 0);
        while change_count < 5 {
            let call = reader.transaction(|tx| {
                let read = |sql| tx.query_row(sql, [], |row| row.get::<_, i64>(0));
                let first = read("SELECT min(version) FROM item")?;
                std::thread::sleep(Duration::from_millis(150));
                Ok::<_, Error>((first, read("SELECT max(version) FROM item")?))
            });
            let (first, second) = call.durable().await.unwrap();
            assert!(first == second && first >= last_version, "{last_version}, {first}, {second}");
            (change_count, last_version) = (change_count + i32::from(first > last_version), first);
        }
    };
    tokio::select! { () = write => {} () = await_with_timeout("five changes", read) => {} }
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_stops_at_a_delete_a_replacement_and_an_outage() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.durability_timeout = Duration::from_secs(5)).await;
    let (path, mut readers) = (cluster.get_scratch_path("room.db"), Vec::new());
    for name in ["deleted", "replaced", "unchanged"] {
        cluster.run_sql(name, &build_seed_sql(3)).await;
        readers.push(host.open_read_only(name).await.unwrap());
    }
    host.export("replaced", &path).await.unwrap();
    host.delete("deleted").await.unwrap();
    host.replace(&path, "replaced").await.unwrap();
    for reader in &mut readers[..2] {
        assert_eq!(await_with_timeout("the stop", reader.stopped()).await, StopReason::Replaced);
        assert!(matches!(
            try_sql(reader, "SELECT 1").await,
            Err(Error::Stopped(StopReason::Replaced))
        ));
    }
    assert_eq!(load_items(&mut readers[2]).await.len(), 3);
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    assert_eq!(
        await_with_timeout("the stop", readers[2].stopped()).await,
        StopReason::DurabilityTimeout
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_needs_space_for_its_copy_and_returns_it() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("small", &build_seed_sql(1000)).await;
    cluster.run_sql("large", &build_seed_sql(20_000)).await;
    let host = cluster.connect_host_with(|it| it.local_file_limit_mib = 8).await;
    let error = host.open_read_only("large").await.unwrap_err();
    assert!(error.to_string().contains("local_file_limit_mib"), "{error}");
    for _ in 0..10 {
        let mut reader = host.open_read_only("small").await.unwrap();
        assert_eq!(load_items(&mut reader).await.len(), 1000);
        reader.close().await.unwrap();
    }
}
