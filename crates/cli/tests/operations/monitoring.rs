use std::collections::BTreeMap;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::time::Instant;

use pagegate::{BacklogPolicy, Error, Host, HostConfig};
use pagegate_protocol::NodeId;
use pagegate_protocol::admin::Fault;
use rustix::process::Signal;
use serde_json::Value;

use super::http::{
    choose_address, configure_node, enable_node_metrics, fetch_metrics, fetch_page, parse_metrics,
    send_request,
};
use super::load::Load;
use crate::support::command::{Invocation, format_path};
use crate::support::ledger::{Ledger, expect_durable};
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

const AGE: &str = "oldest_unflushed_commit_age_seconds";

fn get_metric(host: &Host, series: &str) -> f64 {
    parse_metrics(&host.render_metrics())[series]
}

/// Asserts that the manual names each of `metrics`.
fn assert_documented(metrics: &BTreeMap<String, f64>) {
    let manual = include_str!("../../../../docs/monitoring.md");
    for series in metrics.keys() {
        let name = series.split('{').next().unwrap();
        let name = ["_bucket", "_sum", "_count"].iter().fold(name, |it, s| it.trim_end_matches(s));
        assert!(manual.contains(&format!("`{name}")), "{name} is not documented");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_reports_commits_latency_and_stops() {
    let cluster = TestCluster::start_with(|it| it.latency = "20ms".parse().unwrap()).await;
    let host = cluster.connect_host().await;
    let initial_metrics = parse_metrics(&host.render_metrics());
    let mut room = Ledger::create(&host, "room").await;
    room.commit_durably(1000).await;
    wait_until("every commit is counted", async || get_metric(&host, "commits_total") == 1001.0)
        .await;
    let metrics = parse_metrics(&host.render_metrics());
    assert!(metrics.keys().eq(initial_metrics.keys()), "a database added a series");
    // No gap between two samples exceeds 127 commits.
    assert!(metrics["ticket_latency_seconds_count"] >= 7.0, "{metrics:?}");
    assert_eq!(metrics["ticket_latency_seconds_bucket{le=\"0.015\"}"], 0.0);
    assert_eq!((metrics[AGE], metrics["open_databases"]), (0.0, 1.0));
    assert_documented(&metrics);

    let successor = host.open("room").await.unwrap();
    room.database.stopped().await;
    successor.close().await.unwrap();
    wait_until("both stops are counted", async || {
        let count_stops =
            |reason| get_metric(&host, &format!("stops_total{{reason=\"{reason}\"}}"));
        ["fenced", "closed", "flusher_failed"].map(count_stops) == [1.0, 1.0, 0.0]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_reports_the_age_backlog_and_refusals_of_a_stall() {
    let cluster = TestCluster::start().await;
    let configure = |config: &mut HostConfig| {
        (config.database_backlog_mib, config.backlog_policy) = (1, BacklogPolicy::Refuse);
        config.durability_timeout = UNTIL_CLEARED;
    };
    let host = cluster.connect_host_with(configure).await;
    let mut room = Ledger::create(&host, "room").await;
    let large = host.open_or_create("large").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let (start_time, mut tickets) = (Instant::now(), Vec::new());
    wait_until("the age grows despite newer commits", async || {
        tickets.extend(room.commit_next().await.ok());
        get_metric(&host, AGE) > 1.0
    })
    .await;
    assert!(get_metric(&host, AGE) <= start_time.elapsed().as_secs_f64());

    let initial_refusal_count = get_metric(&host, "refusals_total");
    let sql = "CREATE TABLE IF NOT EXISTS t (x); INSERT INTO t VALUES (randomblob(2 << 20))";
    tickets.push(large.transaction(|tx| tx.execute_batch(sql)).await.unwrap().ticket());
    assert!(matches!(large.transaction(|tx| tx.execute_batch(sql)).await, Err(Error::Refused)));
    assert_eq!(get_metric(&host, "refusals_total"), initial_refusal_count + 1.0);
    assert!(get_metric(&host, "backlog_bytes") >= f64::from(2 << 20));

    cluster.inject_fault(None, Fault::Clear).await;
    expect_durable(tickets).await;
    assert_eq!(get_metric(&host, AGE), 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn host_serves_metrics_until_it_is_dropped() {
    let (cluster, address) = (TestCluster::start().await, choose_address());
    let path = cluster.get_config_path();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{text}[host]\nmetrics_listen = \"{address}\"\n")).unwrap();
    let host = cluster.connect_host().await;
    assert_eq!(fetch_metrics(address).await["backlog_limit_bytes"], f64::from(1 << 30));
    assert_eq!(fetch_page(address, "/other").await.0, 404);

    let error = Host::connect(HostConfig::from_file(&path).unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("metrics_listen"), "{error}");
    assert_eq!(cluster.run_sql("room", "SELECT 1").await, "1\n", "a command binds no port");
    drop(host);
    wait_until("the port is free", async || TcpListener::bind(address).is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_reports_its_storage_and_the_shards_of_the_cluster() {
    let mut cluster = TestCluster::start().await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    let load = Load::start(&cluster.connect_host().await).await;
    wait_until("the node is ready and has made a checkpoint", async || {
        let metrics = fetch_metrics(address).await;
        metrics["checkpoints_total"] > 0.0 && metrics["ready"] == 1.0
    })
    .await;
    load.drain_and_verify(&cluster).await;
    let metrics = fetch_metrics(address).await;
    for series in ["wal_write_latency_seconds_count", "free_disk_bytes", "logs", "connections"] {
        assert!(metrics[series] > 0.0, "{series}: {metrics:?}");
    }
    assert_eq!((metrics["shards"], metrics["damage_total"]), (16.0, 0.0));
    assert_documented(&metrics);
    // The controller or a peer can connect at any time, but not before each scrape.
    wait_until("a scrape opens no connection", async || {
        fetch_metrics(address).await["handshakes_total"]
            == fetch_metrics(address).await["handshakes_total"]
    })
    .await;

    for (index, expected_unavailable_count) in [(1, 0.0), (2, 16.0)] {
        cluster.kill_node(index).unwrap();
        wait_until("the failure is reported", async || {
            let metrics = fetch_metrics(address).await;
            [metrics["under_replicated_shards"], metrics["unavailable_shards"], metrics["ready"]]
                == [16.0, expected_unavailable_count, 0.0]
        })
        .await;
        assert_eq!(fetch_page(address, "/healthz").await, (200, "ok\n".to_owned()));
    }
}

#[tokio::test]
async fn bad_http_request_affects_no_other() {
    let mut cluster = TestCluster::start().await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    let _idle_stream = TcpStream::connect(address).unwrap();
    assert_eq!(send_request(address, "POST /metrics HTTP/1.1\r\n\r\n").await.0, 405);
    assert_eq!(send_request(address, "\0\r\n\r\n").await.0, 400);
    assert_eq!(fetch_page(address, "/").await.0, 404);
    assert_eq!(fetch_page(address, "/healthz?verbose").await.0, 200);
}

#[tokio::test]
async fn json_log_has_one_object_on_each_line() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(0).unwrap();
    let path = cluster.get_node_config_path(0);
    let arguments = ["store", "--config", format_path(&path), "--log-format", "json"];
    let parse_lines = |text: &str| -> Vec<Value> {
        text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    let node = Invocation::new(&arguments).spawn();
    cluster.build_command(&["cluster", "wait-ready"]).expect_success().await;
    node.send_signal(Signal::TERM);
    let events = parse_lines(&node.wait_for_exit().await.stderr);
    let start = events.iter().find(|event| event["message"] == "recovered and listening").unwrap();
    assert!(start["level"] == "INFO" && start["node"] == "0" && start["timestamp"].is_string());

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    configure_node(&cluster, 0, listener.local_addr().unwrap());
    let completion = Invocation::new(&arguments).run().await;
    completion.assert_failure("metrics_listen");
    assert_eq!(parse_lines(&completion.stderr).last().unwrap()["level"], "ERROR");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_describes_a_database_under_load_without_fencing_it() {
    let cluster = TestCluster::start().await;
    let load = Load::start(&cluster.connect_host().await).await;
    let output = cluster.build_command(&["status", "room/3"]).expect_success().await;
    let node = format!("node 2 ({}", cluster.get_admin().get_map().nodes[2].address);
    for expected in ["16 shards: ", &node, "database \"room/3\": ", " on nodes "] {
        assert!(output.contains(expected), "{output}");
    }
    load.drain_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_no_peer_reaches_reports_itself_as_silent() {
    let mut cluster = TestCluster::start().await;
    let address = enable_node_metrics(&mut cluster, 2).await;
    let nodes = vec![NodeId(0), NodeId(1)];
    let partition = Fault::Partition { hosts: false, nodes, duration: UNTIL_CLEARED };
    for (fault, expected_count) in [(partition, 1.0), (Fault::Clear, 0.0)] {
        cluster.inject_fault(Some(2), fault).await;
        wait_until("the metric follows the partition", async || {
            fetch_metrics(address).await["silent_nodes"] == expected_count
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_stays_ready_while_it_joins_the_shards_of_a_failed_one() {
    let mut cluster = TestCluster::start_with(|options| {
        options.node_count = 4;
        options.controller = Some(toml::toml! { failure_timeout = "5s" });
    })
    .await;
    let address = enable_node_metrics(&mut cluster, 0).await;
    wait_until("the node is ready", async || fetch_page(address, "/readyz/node").await.0 == 200)
        .await;
    // The round trips make each copy last for several requests.
    cluster.inject_fault(None, Fault::SetLatency("100ms".parse().unwrap())).await;
    cluster.kill_node(3).unwrap();
    wait_until("the node has every shard", async || {
        // A slow fsync of the test's machine is a valid reason for 503.
        let (code, body) = fetch_page(address, "/readyz/node").await;
        assert!(code == 200 || body.contains("a WAL write has not finished"), "{body}");
        let metrics = fetch_metrics(address).await;
        metrics["shards"] == 16.0 && metrics["moving_shards"] == 0.0
    })
    .await;
}
