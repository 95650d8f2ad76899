use std::time::Duration;

use pagegate::{Error, Host, HostConfig, OpenOptions, Outcome, OutputGate, StopReason};
use pagegate_protocol::admin::Fault;

use crate::support::{TIMEOUT, TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{build_seed_sql, query_value, run_durably, submit_sql, try_sql};

const INSERT_ROW: &str = "INSERT INTO item (payload) VALUES (x'00')";
const COUNT_ROWS: &str = "SELECT count(*) FROM item";

#[tokio::test(flavor = "multi_thread")]
async fn writes_reads_and_errors_stay_gated_until_the_store_answers() {
    let cluster = TestCluster::start().await;
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(1)).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;

    let (gate, mut receiver) = OutputGate::new(8);
    for (sql, expected) in [
        (INSERT_ROW, Outcome::Pending),
        ("SELECT 1 FROM item WHERE 0", Outcome::Pending),
        ("INSERT INTO item VALUES (1, NULL)", Outcome::Lost),
    ] {
        let gated = try_sql(&mut db, sql).await.unwrap();
        assert_eq!(db.get_outcome(gated.ticket().id()).unwrap(), expected);
        gate.push(gated.map(|result| result.is_ok())).await.unwrap();
    }
    assert!(tokio::time::timeout(Duration::from_millis(200), receiver.receive()).await.is_err());
    assert_eq!(db.committed(), db.flushed() + 1);

    cluster.inject_fault(None, Fault::Clear).await;
    for expected in [true, true, false] {
        assert_eq!(receiver.receive().await.unwrap().unwrap(), expected);
    }
    assert_eq!(db.get_outcome(db.ticket().id()).unwrap(), Outcome::Survived);
}

#[tokio::test(flavor = "multi_thread")]
async fn next_generation_fences_the_owner_and_knows_the_outcome_of_its_tickets() {
    let cluster = TestCluster::start().await;
    let mut old = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut old, &build_seed_sql(1)).await;
    old.confirm_ownership().await.unwrap();
    let durable = old.ticket();

    let mut new = cluster.connect_host().await.open("room").await.unwrap();
    let error = old.confirm_ownership().await.unwrap_err();
    assert!(matches!(error, Error::Stopped(StopReason::Fenced(_))), "{error}");
    assert_eq!(old.stopped().await, StopReason::Fenced(new.generation()));
    assert!(matches!(try_sql(&mut old, INSERT_ROW).await, Err(Error::Stopped(_))));
    assert!(old.ticket().await.is_err() && durable.clone().await.is_ok());

    run_durably(&mut new, INSERT_ROW).await;
    let mut id = durable.to_string().parse().unwrap();
    assert_eq!(new.get_outcome(id).unwrap(), Outcome::Survived);
    id.sequence += 1;
    assert_eq!(new.get_outcome(id).unwrap(), Outcome::Lost);
    assert!(matches!(old.get_outcome(new.ticket().id()), Err(Error::InvalidTicket(_))));
    assert!(matches!(old.close().await, Err(Error::Stopped(StopReason::Fenced(_)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn stale_epoch_fails_without_fencing() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let build_options = |epoch| OpenOptions { create: true, epoch: Some(epoch) };
    let mut db = host.open_with("room", build_options(5)).await.unwrap();
    let error = host.open_with("room", build_options(4)).await.unwrap_err();
    assert!(matches!(error, Error::StaleEpoch { requested: 4, current: 5 }), "{error}");
    run_durably(&mut db, &build_seed_sql(1)).await;
    assert_eq!(host.open("room").await.unwrap().generation().epoch, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_database_is_flushed_before_the_next_open() {
    let cluster =
        TestCluster::start_with(|options| options.latency = "25ms".parse().unwrap()).await;
    let host = cluster.connect_host_with(|config| config.max_records_in_flight = 1).await;
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(1)).await;
    for _ in 0..20 {
        drop(try_sql(&mut db, INSERT_ROW).await.unwrap());
    }
    drop(db);
    let mut db = host.open("room").await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, COUNT_ROWS).await, 21);

    let gated = try_sql(&mut db, INSERT_ROW).await.unwrap();
    drop((db, host));
    await_with_timeout("the background flush", gated.durable()).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_lists_the_databases_that_missed_the_deadline() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut flushed = host.open_or_create("flushed").await.unwrap();
    let mut pending = host.open_or_create("pending").await.unwrap();
    run_durably(&mut flushed, &build_seed_sql(1)).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let gated = try_sql(&mut pending, &build_seed_sql(1)).await.unwrap();

    assert_eq!(host.drain(Duration::from_millis(100)).await, [pending.name().clone()]);
    for db in [&mut flushed, &mut pending] {
        assert!(matches!(try_sql(db, INSERT_ROW).await, Err(Error::Stopped(StopReason::Closed))));
    }
    cluster.inject_fault(None, Fault::Clear).await;
    assert_eq!(host.drain(TIMEOUT).await, []);
    gated.durable().await.unwrap().unwrap();
    assert_eq!(host.get_statistics().open_database_count, 0);
    pending.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_calls_work_with_one_node_down() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(0).unwrap();
    let host = cluster.connect_host().await;
    assert!(matches!(host.open("missing").await, Err(Error::NotFound(_))));
    assert!(matches!(host.open_or_create("a\n").await, Err(Error::InvalidName(_))));
    let mut kept = host.open_or_create("../kept?mode=memory").await.unwrap();
    let mut deleted = host.open_or_create("deleted").await.unwrap();
    run_durably(&mut kept, &build_seed_sql(10)).await;
    run_durably(&mut deleted, &build_seed_sql(10)).await;

    host.delete("deleted").await.unwrap();
    assert!(deleted.confirm_ownership().await.is_err());
    assert!(matches!(host.delete("deleted").await, Err(Error::NotFound(_))));
    assert!(matches!(host.get_database_status("deleted").await, Err(Error::NotFound(_))));
    let status = host.get_database_status(kept.name().as_str()).await.unwrap();
    assert_eq!((status.generation, status.commit_sequence), (kept.generation(), kept.flushed()));
    let listed: Vec<_> =
        host.list("").await.unwrap().into_iter().map(|info| (info.name, info.file_size)).collect();
    assert_eq!(listed, [(status.name, status.file_size)]);
    kept.confirm_ownership().await.unwrap();

    let mut recreated = host.open_or_create("deleted").await.unwrap();
    assert_eq!(query_value::<i64>(&mut recreated, "SELECT count(*) FROM sqlite_schema").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn unreachable_store_stops_generations_and_times_out_calls() {
    let mut cluster = TestCluster::start().await;
    let timeout = Duration::from_secs(3);
    let host = cluster.connect_host_with(|config| config.durability_timeout = timeout).await;
    let mut db = host.open_or_create("room").await.unwrap();
    cluster.kill_node(0).unwrap();
    cluster.kill_node(1).unwrap();
    let result = try_sql(&mut db, &build_seed_sql(100)).await.unwrap().durable().await;
    assert!(matches!(result, Err(Error::Stopped(StopReason::DurabilityTimeout))));
    wait_until("the backlog is free", async || host.get_statistics().backlog_bytes == 0).await;

    let host = cluster.connect_host_with(|config| config.open_timeout = timeout / 10).await;
    for error in [host.open("room").await.unwrap_err(), host.list("").await.unwrap_err()] {
        assert!(matches!(error, Error::Unavailable(_)) && error.is_retryable(), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_configuration_and_foreign_credential_are_reported() {
    let (cluster, other) = (TestCluster::start().await, TestCluster::start().await);
    let path = cluster.get_config_path();
    let text = std::fs::read_to_string(&path).unwrap();
    let load_config = |text: String| {
        std::fs::write(&path, text).unwrap();
        HostConfig::from_file(&path)
    };
    let config =
        load_config(format!("{text}\n[host]\nopen_timeout = '5s'\nbacklog_policy = 'refuse'"));
    assert_eq!(config.unwrap().open_timeout, Duration::from_secs(5));
    for key in ["unknown_key", "host_backlog_mib", "flusher_thread_count"] {
        let error = load_config(format!("{text}\n[host]\n{key} = 0")).unwrap_err();
        assert!(error.to_string().contains(key), "{error}");
    }

    let mut table: toml::Table = text.parse().unwrap();
    let other_table: toml::Table =
        std::fs::read_to_string(other.get_config_path()).unwrap().parse().unwrap();
    table["nodes"] = other_table["nodes"].clone();
    let error = Host::connect(load_config(table.to_string()).unwrap()).await.unwrap_err();
    assert!(matches!(error, Error::Connect(_)), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn open_waits_for_its_schema_beyond_the_durability_timeout() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", &build_seed_sql(1)).await;
    let host =
        cluster.connect_host_with(|it| it.durability_timeout = Duration::from_millis(200)).await;
    cluster.inject_fault(None, Fault::SetLatency("400ms".parse().unwrap())).await;
    let mut db = host.open("room").await.unwrap();
    assert_eq!(query_value::<i64>(&mut db, "SELECT count(*) FROM sqlite_schema").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn list_returns_only_the_names_with_its_prefix() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for name in ["eu", "eu/1", "eu/2", "eu/3", "europe/1", "us/1"] {
        host.open_or_create(name).await.unwrap().close().await.unwrap();
    }
    host.delete("eu/2").await.unwrap();
    for (prefix, expected) in [("eu/", &["eu/1", "eu/3"][..]), ("u", &["us/1"]), ("asia", &[])] {
        let databases = host.list(prefix).await.unwrap();
        assert_eq!(databases.iter().map(|it| it.name.as_str()).collect::<Vec<_>>(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_behind_a_close_has_one_timeout() {
    let cluster = TestCluster::start().await;
    let host = cluster
        .connect_host_with(|config| {
            (config.open_timeout, config.durability_timeout) = (Duration::from_secs(5), TIMEOUT);
        })
        .await;
    let mut db = host.open_or_create("room").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let gated = try_sql(&mut db, &build_seed_sql(1)).await.unwrap();
    drop(db);
    let error = host.open("room").await.unwrap_err();
    assert!(error.is_retryable() && error.to_string().contains("close"), "{error}");
    cluster.inject_fault(None, Fault::Clear).await;
    gated.durable().await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_open_neither_creates_the_database_nor_raises_its_epoch() {
    let cluster = TestCluster::start_with(|it| it.latency = "2ms..10ms".parse().unwrap()).await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let race_opens = async |index: u64| {
        let name = format!("room-{index}");
        let create = hosts[0].open_with(&name, OpenOptions { create: true, epoch: Some(1) });
        let open = async {
            tokio::time::sleep(Duration::from_millis(index % 16)).await;
            hosts[1].open_with(&name, OpenOptions { create: false, epoch: Some(2) }).await
        };
        let (created, opened) = tokio::join!(create, open);
        assert!(!matches!(created, Err(Error::StaleEpoch { .. })) || opened.is_err(), "{name}");
        if matches!(opened, Err(Error::NotFound(_))) {
            hosts[0].open_with(&name, OpenOptions { create: true, epoch: Some(1) }).await.unwrap();
        }
    };
    for first_index in (0..400).step_by(16) {
        futures_util::future::join_all((first_index..first_index + 16).map(&race_opens)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_finds_no_database_fences_no_creator() {
    let cluster = TestCluster::start_with(|it| it.latency = "2ms..30ms".parse().unwrap()).await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let race_calls = async |index: u64| {
        let name = format!("room-{index}");
        let options = OpenOptions { create: true, epoch: index.is_multiple_of(3).then_some(1) };
        let rival_call = async {
            tokio::time::sleep(Duration::from_millis(index % 50)).await;
            match index % 7 {
                0 => hosts[1].delete(&name).await,
                _ => hosts[1].open(&name).await.map(drop),
            }
        };
        let (created, result) = tokio::join!(hosts[0].open_with(&name, options), rival_call);
        let is_not_found = matches!(result, Err(Error::NotFound(_)));
        if is_not_found {
            let result = submit_sql(&created.unwrap(), "CREATE TABLE item (id)").durable().await;
            assert!(result.is_ok(), "{name}: {result:?}");
        }
        usize::from(is_not_found)
    };
    let mut checked_count = 0;
    for first_index in (0..1500).step_by(50) {
        let trials = (first_index..first_index + 50).map(&race_calls);
        checked_count += futures_util::future::join_all(trials).await.iter().sum::<usize>();
    }
    assert!(checked_count > 0, "no rival got NotFound, so no creator was checked");
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_wait_beyond_the_timeout_in_a_backlog_that_drains() {
    let cluster = TestCluster::start_with(|it| it.latency = "25ms".parse().unwrap()).await;
    let host = cluster
        .connect_host_with(|config| {
            (config.host_backlog_mib, config.durability_timeout) = (1, Duration::from_secs(5));
            config.flusher_thread_count = 1;
        })
        .await;
    let mut databases = Vec::new();
    for index in 0..24 {
        databases.push(host.open_or_create(&format!("room-{index}")).await.unwrap());
    }
    let calls: Vec<_> = databases.iter().map(|db| submit_sql(db, &build_seed_sql(600))).collect();
    for call in calls {
        call.durable().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_a_cancelled_call_are_installed() {
    let cluster = TestCluster::start().await;
    let mut owner = cluster.connect_host().await.open_or_create("room").await.unwrap();
    run_durably(&mut owner, &build_seed_sql(4000)).await;
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut db = host.open("room").await.unwrap();
    let fetched_count = host.get_statistics().fetched_page_count;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let sql = "SELECT sum(length(hex(payload))) FROM item";
    let call = db.repeatable_transaction(|tx| tx.query_row(sql, [], |row| row.get::<_, i64>(0)));
    assert!(tokio::time::timeout(Duration::from_secs(2), call).await.is_err());
    cluster.inject_fault(None, Fault::Clear).await;
    let has_pages = async || host.get_statistics().fetched_page_count > fetched_count;
    wait_until("the pages are installed", has_pages).await;
    assert_eq!(query_value::<i64>(&mut db, sql).await, 8_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_beside_a_create_stores_its_epoch() {
    let cluster = TestCluster::start_with(|it| it.latency = "2ms..10ms".parse().unwrap()).await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let race_calls = async |index: u64| {
        let name = format!("room-{index}");
        let create = || hosts[0].open_with(&name, OpenOptions { create: true, epoch: Some(1) });
        let delete = async {
            tokio::time::sleep(Duration::from_millis(index % 16)).await;
            hosts[1].delete_with_epoch(&name, 5).await
        };
        let is_deleted = tokio::join!(create(), delete).1.is_ok();
        assert!(!is_deleted || matches!(create().await, Err(Error::StaleEpoch { .. })), "{name}");
        is_deleted
    };
    let mut results = Vec::new();
    for first_index in (0..160).step_by(16) {
        let races = (first_index..first_index + 16).map(&race_calls);
        results.extend(futures_util::future::join_all(races).await);
    }
    assert!(results.contains(&true));
}

#[tokio::test(flavor = "multi_thread")]
async fn open_that_finds_no_database_lets_an_import_finish() {
    let cluster = TestCluster::start_with(|it| it.latency = "15ms..40ms".parse().unwrap()).await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let path = cluster.get_scratch_path("source.db");
    rusqlite::Connection::open(&path).unwrap().execute_batch("CREATE TABLE item (id)").unwrap();
    let is_import_stopped = async |index: u64| {
        let name = format!("room-{index}");
        hosts[1].open_or_create(&name).await.unwrap().close().await.unwrap();
        hosts[1].delete(&name).await.unwrap();
        let open = async {
            tokio::time::sleep(Duration::from_millis(50 + index % 70)).await;
            hosts[1].open(&name).await
        };
        let (imported, opened) = tokio::join!(hosts[0].import(&path, &name), open);
        imported.is_err() && matches!(opened, Err(Error::NotFound(_)))
    };
    let mut stop_count = 0;
    for first_index in (0..400).step_by(20) {
        let trials = (first_index..first_index + 20).map(&is_import_stopped);
        stop_count += futures_util::future::join_all(trials).await.iter().filter(|it| **it).count();
    }
    // An import that stalls cannot be told from an abandoned one.
    assert!(stop_count <= 20, "{stop_count} of 400 imports were stopped");
}
