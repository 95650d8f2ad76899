//! The event and the metrics of a slow call. A loaded machine only lengthens a stage, so each test
//! holds its stage for longer than everything before it took, and asserts lower bounds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate::{Call, Database, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use serde_json::Value;
use tempfile::NamedTempFile;
use tokio::time::sleep;
use tracing::subscriber::DefaultGuard;

use super::http::parse_metrics;
use crate::support::{TestCluster, UNTIL_CLEARED, wait_until};

const THRESHOLD: Duration = Duration::from_millis(200);
const DELAY: Duration = Duration::from_millis(500);
const CREATE_SQL: &str = "CREATE TABLE t AS SELECT 1 AS x";

/// A host, and the JSON log of the spans that this thread enters.
struct ObservedHost {
    host: Host,
    log: NamedTempFile,
    _guard: DefaultGuard,
}

impl ObservedHost {
    async fn connect(cluster: &TestCluster, configure: impl FnOnce(&mut HostConfig)) -> Self {
        let log = NamedTempFile::new().unwrap();
        // With one subscriber, `tracing` caches the interest of the thread that first reaches a span.
        drop(tracing::subscriber::set_global_default(tracing_subscriber::registry()));
        let builder = tracing_subscriber::fmt().json().with_writer(Arc::new(log.reopen().unwrap()));
        let _guard = tracing::subscriber::set_default(builder.finish());
        let configure = |config: &mut HostConfig| {
            (config.slow_call_threshold, config.durability_timeout) = (THRESHOLD, UNTIL_CLEARED);
            configure(config);
        };
        Self { host: cluster.connect_host_with(configure).await, log, _guard }
    }

    fn get_metrics(&self) -> BTreeMap<String, f64> {
        parse_metrics(&self.host.render_metrics())
    }

    fn get_node_metric(&self, name: &str, node: u32) -> f64 {
        self.get_metrics()[&format!("{name}{{node=\"{node}\"}}")]
    }

    /// Returns the fields of the events in the span of `request`.
    fn list_events(&self, request: &str) -> Vec<Value> {
        let text = std::fs::read_to_string(self.log.path()).unwrap();
        let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines
            .filter(|it| it["target"] == "pagegate::slow_call" && it["span"]["request"] == request)
            .map(|line| line["fields"].clone())
            .collect()
    }

    /// Asserts that `request` has one event, in which `stage` exceeds the threshold.
    async fn expect_event(&self, request: &str, stage: &str) -> Value {
        wait_until("the event is logged", async || !self.list_events(request).is_empty()).await;
        let [event] = self.list_events(request).try_into().unwrap();
        let get_ms = |stage: &str| event[format!("{stage}_ms")].as_u64().unwrap();
        let stages_ms = ["queue", "pages", "backlog", "sql", "replication"].map(get_ms);
        let cause = event["cause"].as_str().unwrap();
        assert!(get_ms(stage) >= THRESHOLD.as_millis() as u64, "{event}");
        assert!(get_ms("total") - stages_ms.iter().sum::<u64>() < 5, "{event}");
        assert_eq!(stages_ms.into_iter().max(), Some(get_ms(cause)), "{event}");
        assert_eq!((&event["database"], &event["nodes"]), (&"room".into(), &"[0, 1, 2]".into()));
        assert!(self.get_metrics()[&format!("slow_calls_total{{cause=\"{cause}\"}}")] >= 1.0);
        event
    }
}

fn start_call(database: &Database, request: &str, sql: &'static str) -> Call<()> {
    let _span = tracing::info_span!("request", request).entered();
    database.transaction(move |tx| tx.execute_batch(sql))
}

async fn check_fault_on_two_nodes(fault: Fault) {
    let cluster = TestCluster::start().await;
    let observed = ObservedHost::connect(&cluster, |_| {}).await;
    let database = observed.host.open_or_create("room").await.unwrap();
    for node in [1, 2] {
        cluster.inject_fault(Some(node), fault.clone()).await;
    }
    let start_time = Instant::now();
    let gated = start_call(&database, "write", CREATE_SQL).await.unwrap();
    let count_acks = |node| observed.get_node_metric("ack_latency_seconds_count", node);
    wait_until("node 0 has acknowledged", async || count_acks(0) == 1.0).await;
    sleep(start_time.elapsed() + DELAY).await;
    assert_eq!([1, 2].map(count_acks), [0.0; 2]);
    cluster.inject_fault(None, Fault::Clear).await;
    gated.durable().await.unwrap().unwrap();

    let event = observed.expect_event("write", "replication").await;
    assert_eq!((&event["outcome"], &event["late_nodes"]), (&"durable".into(), &"[1, 2]".into()));
    let latencies_s = [0, 1, 2].map(|it| observed.get_node_metric("ack_latency_seconds_sum", it));
    assert!(latencies_s[1].max(latencies_s[2]) >= latencies_s[0] + DELAY.as_secs_f64());
}

#[tokio::test]
async fn stall_is_explained() {
    check_fault_on_two_nodes(Fault::Stall(UNTIL_CLEARED)).await;
}

#[tokio::test]
async fn dropped_acknowledgements_are_explained() {
    check_fault_on_two_nodes(Fault::DropAcks(UNTIL_CLEARED)).await;
}

#[tokio::test]
async fn partition_is_explained() {
    let fault = Fault::Partition { hosts: true, nodes: Vec::new(), duration: UNTIL_CLEARED };
    check_fault_on_two_nodes(fault).await;
}

#[tokio::test]
async fn latency_is_explained_for_an_open_a_page_miss_and_a_commit() {
    let cluster = TestCluster::start().await;
    cluster.run_sql("room", "CREATE TABLE large AS SELECT randomblob(3 << 20) AS x;").await;
    let observed = ObservedHost::connect(&cluster, |it| it.prefetch_mib_per_s = 0).await;
    cluster.inject_fault(None, Fault::SetLatency("250ms".parse().unwrap())).await;
    let database = observed.host.open("room").await.unwrap();
    assert!(observed.get_metrics()["open_latency_seconds_sum"] >= 0.25);
    start_call(&database, "read", "SELECT 1 FROM large WHERE hex(x) = ''").durable().await.unwrap();
    observed.expect_event("read", "pages").await;
    start_call(&database, "write", CREATE_SQL).durable().await.unwrap();
    assert_eq!(observed.expect_event("write", "replication").await["pages_ms"], 0);
    let is_slow = |node: &u32| observed.get_node_metric("ack_latency_seconds_sum", *node) >= 0.25;
    assert!((0..3).filter(is_slow).count() >= 2);
}

#[tokio::test]
async fn slow_closure_full_backlog_and_queue_are_explained() {
    let cluster = TestCluster::start().await;
    let observed = ObservedHost::connect(&cluster, |it| it.database_backlog_mib = 1).await;
    let database = observed.host.open_or_create("room").await.unwrap();
    let slow_call: Call<()> = tracing::info_span!("request", request = "closure").in_scope(|| {
        database.transaction(|tx| {
            std::thread::sleep(DELAY);
            tx.execute_batch(CREATE_SQL)
        })
    });
    slow_call.durable().await.unwrap();
    observed.expect_event("closure", "sql").await;

    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let sql = "INSERT INTO t VALUES (randomblob(1 << 20))";
    drop(start_call(&database, "first", sql).await.unwrap());
    let (sender, has_run) = tokio::sync::oneshot::channel();
    let waiting: Call<()> = tracing::info_span!("request", request = "waiting").in_scope(|| {
        database.transaction(move |tx| {
            tx.execute_batch("INSERT INTO t VALUES (2)").map(|()| sender.send(()).unwrap())
        })
    });
    // No gap between two samples of the histogram exceeds 127 commits.
    let update_sql = "UPDATE t SET x = x + 1 WHERE rowid = 1";
    drop(start_call(&database, "queued", update_sql));
    (0..127).for_each(|_| drop(start_call(&database, "burst", update_sql)));
    has_run.await.unwrap();
    sleep(3 * DELAY).await;
    cluster.inject_fault(None, Fault::Clear).await;
    waiting.durable().await.unwrap();
    database.ticket().await.unwrap();
    observed.expect_event("waiting", "backlog").await;
    assert_eq!(observed.expect_event("queued", "queue").await["backlog_ms"], 0);
    let metrics = observed.get_metrics();
    assert!(metrics["ticket_latency_seconds_sum"] >= 3.0 * DELAY.as_secs_f64());
    let counts = metrics.iter().filter(|(series, _)| series.starts_with("slow_calls_total"));
    assert_eq!(counts.map(|(_, count)| count).sum::<f64>(), 131.0);
    assert!(observed.list_events("burst").len() < 127, "no event was suppressed");
}

#[tokio::test]
async fn silent_node_is_counted() {
    let cluster = TestCluster::start().await;
    let observed = ObservedHost::connect(&cluster, |_| {}).await;
    let database = observed.host.open_or_create("room").await.unwrap();
    cluster.inject_fault(Some(2), Fault::DropAcks(UNTIL_CLEARED)).await;
    start_call(&database, "setup", CREATE_SQL).durable().await.unwrap();
    wait_until("node 2 has a timeout", async || {
        start_call(&database, "load", "INSERT INTO t VALUES (2)").durable().await.unwrap();
        observed.get_node_metric("ack_timeouts_total", 2) >= 1.0
    })
    .await;
    assert_eq!(observed.get_node_metric("ack_latency_seconds_count", 2), 0.0);
}

#[tokio::test]
async fn call_of_a_stopped_generation_is_explained() {
    let cluster = TestCluster::start().await;
    let observed = ObservedHost::connect(&cluster, |it| it.durability_timeout = 4 * DELAY).await;
    let database = observed.host.open_or_create("room").await.unwrap();
    cluster.inject_fault(None, Fault::DropAcks(UNTIL_CLEARED)).await;
    start_call(&database, "lost", CREATE_SQL).durable().await.unwrap_err();
    assert_eq!(observed.expect_event("lost", "replication").await["outcome"], "stopped");
}
