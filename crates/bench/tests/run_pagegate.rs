//! Whole runs of the binary against storage processes.

mod common;

use common::{EXECUTABLE, Fixture, SMALL_WORKLOAD, edit_workload, format_event};
use pagegate::{Host, HostConfig};
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use serde_json::Value;

fn get_number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}"))
}

fn create_workload_with_events() -> String {
    SMALL_WORKLOAD.to_owned()
        + &format_event("move", 0.5, [0.5, 0.5, 0.0])
        + &format_event("reopen", 0.5, [0.75, 0.5, 0.1])
        + &format_event("burst", 0.2, [0.0, 1.0, 0.5])
        + "rate = 200"
}

#[test]
fn moves_and_reopens_databases_on_one_host() {
    let report = Fixture::new(&create_workload_with_events()).run_verified("--latency 10ms");
    assert_eq!(get_number(&report, "/open_ms/count"), 24.0);
    assert_eq!(get_number(&report, "/cross_host_move_count"), 0.0);
    assert_eq!(get_number(&report, "/failed_count"), 0.0);
    assert!(get_number(&report, "/ticket_ms/p50") >= 10.0);
    let keys = "/store_cpu_us_per_commit /wire_bytes_per_commit /disk_bytes_per_commit \
        /store_peak_rss_mib /store_peak_disk_mib /timeline/1/store_rss_mib \
        /timeline/1/store_disk_mib /store_restart_s /archive/max_point_age_s /store_disk_calls_per_s/flushes \
        /timeline/1/store_disk_calls";
    for key in keys.split_whitespace() {
        assert!(get_number(&report, key) > 0.0, "{key}");
    }
}

#[test]
fn runs_each_form_of_call() {
    let fixture = Fixture::new(&create_workload_with_events());
    for call in ["awaited", "repeatable", "handler"] {
        let report = fixture.run_verified(&format!("--call {call} --host-threads 1"));
        assert_eq!((&report["call"], &report["failed_count"]), (&call.into(), &0.into()));
    }
}

#[test]
fn samples_local_commits_at_a_high_rate() {
    let report = Fixture::new(SMALL_WORKLOAD).run_verified("--rate-scale 4");
    assert_eq!(get_number(&report, "/commit_sample_interval"), 6.0);
    let expected_count = get_number(&report, "/ticket_ms/count") / 6.0;
    let actor_count = get_number(&report, "/actor_count");
    assert!((get_number(&report, "/commit_us/count") - expected_count).abs() <= actor_count);
}

#[test]
fn moves_databases_between_two_hosts() {
    let report = Fixture::new(&create_workload_with_events()).run_verified("--hosts 2 --nodes 4");
    assert_eq!(get_number(&report, "/open_ms/count"), 48.0);
    assert_eq!(get_number(&report, "/cross_host_move_count"), 24.0);
    assert_eq!(get_number(&report, "/failed_count"), 0.0);
}

#[test]
fn loses_no_ticket_when_a_node_is_paused_and_another_is_killed() {
    let report = Fixture::new(SMALL_WORKLOAD).run_verified(
        "--duration 3s --fault pause-node@0s+1s --fault kill-node@1500ms+500ms \
         --storage-option checkpoint_wal_mib=1",
    );
    assert_eq!(get_number(&report, "/failed_count"), 0.0);
    assert_eq!(report["faults"][1], "kill-node@1500ms+500ms");
    assert_eq!(report["node_restarts"].as_array().unwrap().len(), 1);
    assert_eq!(get_number(&report, "/node_restarts/0/node"), 1.0);
    let keys = ["answering_s", "voting_s", "complete_s"];
    assert!(keys.map(|key| get_number(&report, &format!("/node_restarts/0/{key}"))).is_sorted());
}

#[test]
fn retries_refused_transactions_and_includes_their_wait() {
    let text = edit_workload(
        "amount + :amount\"]",
        "amount + :amount\", \"UPDATE padding SET data = :data WHERE rowid = 1\"]\n\
         params.data = { kind = \"blob\", min = 100000, max = 100000 }",
    );
    let report = Fixture::new(&text).run_verified(
        "--actors 2 --duration 3s --fault stall@0s+2s --host-option backlog_policy=refuse \
         --host-option database_backlog_mib=2",
    );
    assert!(get_number(&report, "/refused_count") > 0.0);
    assert_eq!(get_number(&report, "/failed_count"), 0.0);
    assert!(get_number(&report, "/worst_window_ticket_p99_ms") > 1000.0);
    assert!(get_number(&report, "/host_peak_backlog_mib") > 1.0);
}

#[test]
fn refuses_only_busy_actors_when_the_host_backlog_is_full() {
    let text = edit_workload(
        "amount + :amount\"]",
        "amount + :amount\", \"UPDATE total SET data = :data\"]\n\
         params.data = { kind = \"blob\", min = 2000, max = 2000 }",
    )
    .replace("total (amount INTEGER)", "total (amount INTEGER, data BLOB)")
    .replace("total VALUES (0)", "total VALUES (0, NULL)")
    .replace("(:sequence, :amount)", "(:sequence, :amount, :data)")
    .replace("KEY, amount INTEGER)", "KEY, amount INTEGER, data BLOB)");
    let report = Fixture::new(&text).run_verified(
        "--actors 4 --quiet-actors 2 --max-size-mib 1 --rate-scale 30 --duration 3s \
         --fault stall@0s+3s --host-option backlog_policy=refuse --host-option host_backlog_mib=8",
    );
    assert!(get_number(&report, "/refused_count") > 0.0);
    assert!(get_number(&report, "/quiet_commit_us/count") > 0.0);
    assert_eq!(get_number(&report, "/quiet_refused_count"), 0.0);
    assert_eq!(get_number(&report, "/failed_count"), 0.0);
}

#[test]
fn reopens_after_failed_tickets_and_verifies_the_survivors() {
    let report = Fixture::new(SMALL_WORKLOAD)
        .run_verified("--duration 6s --fault stall@0s+5s --host-option durability_timeout=3s");
    assert!(get_number(&report, "/failed_count") > 0.0);
    assert!(get_number(&report, "/open_ms/count") > 0.0);
    assert!(get_number(&report, "/timeline/5/offered") > get_number(&report, "/timeline/5/failed"));
}

#[test]
fn a_handler_is_traced_and_its_survivors_are_verified_after_failed_tickets() {
    let flags = "--call handler --time-table --duration 6s --fault stall@0s+5s";
    let report = Fixture::new(SMALL_WORKLOAD)
        .run_verified(&format!("{flags} --host-option durability_timeout=3s"));
    for key in ["/failed_count", "/open_ms/count", "/ticket_phases_ms/delivery/count"] {
        assert!(get_number(&report, key) > 0.0, "{key}");
    }
    assert_eq!(report["commit_us"]["count"], report["ticket_ms"]["count"]);
}

#[test]
fn rejects_unknown_options_and_late_faults() {
    let fixture = Fixture::new(SMALL_WORKLOAD);
    for (flags, expected) in [
        ("--host-option colour=red", "colour"),
        ("--storage-option colour=red", "colour"),
        ("--fault stall@2s+1s", "starts after the duration"),
    ] {
        let message = fixture.run_rejected(flags);
        assert!(message.contains(expected), "{flags}: {message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_only_its_own_databases_from_an_existing_cluster() {
    let fixture = Fixture::new(SMALL_WORKLOAD);
    let options = LocalClusterOptions::new(EXECUTABLE, fixture.get_path("cluster"));
    let cluster = LocalCluster::start(options).await.unwrap();
    let host =
        Host::connect(HostConfig::from_file(cluster.get_config_path()).unwrap()).await.unwrap();
    host.open_or_create("room/0").await.unwrap().close().await.unwrap();
    fixture.run_verified("--cluster cluster/cluster.toml");
    let databases = host.list("").await.unwrap();
    let names: Vec<_> = databases.iter().map(|database| database.name.to_string()).collect();
    assert_eq!(names, ["room/0"]);
}

/// Returns the cells of the first row of the Markdown `table` that starts with `labels`.
fn find_row<'a>(table: &'a str, labels: &[&str]) -> Vec<&'a str> {
    let mut rows =
        table.lines().map(|line| line.split('|').skip(1).map(str::trim).collect::<Vec<_>>());
    rows.find(|row| row.starts_with(labels))
        .unwrap_or_else(|| panic!("no row {labels:?} in {table}"))
}

#[test]
fn time_table_attributes_the_injected_latency_and_a_stall_to_the_acknowledgement() {
    let flags =
        "--time-table --hosts 2 --latency 40ms --duration 4s --period-s 2 --fault stall@2s+1s";
    let report = Fixture::new(SMALL_WORKLOAD).run_verified(flags);
    assert!(get_number(&report, "/ticket_phases_ms/acknowledgement/p50") >= 39.0, "{report}");
    assert!(get_number(&report, "/ticket_phases_ms/acknowledgement/max") >= 800.0, "{report}");
    assert!(get_number(&report, "/ticket_phases_ms/sql_and_commit/p50") > 0.0);
    let trace_count = get_number(&report, "/ticket_phases_ms/delivery/count");
    assert!((1.0..=get_number(&report, "/ticket_ms/count")).contains(&trace_count));
    assert!(get_number(&report, "/probe_ms/p50") >= 40.0);
    let table = report["time_table"].as_str().unwrap();
    assert!(table.contains("3 of 3 nodes had a monitor"), "{table}");
    assert_eq!(find_row(table, &["load"])[1], "4");
    let finish_times: Vec<f64> =
        find_row(table, &["seeding"])[2..5].iter().map(|cell| cell.parse().unwrap()).collect();
    assert!(finish_times[0] > 0.0 && finish_times.is_sorted(), "{table}");
    for role in ["host", "node"] {
        let percents = &find_row(table, &["load", role])[2..6];
        let sum: f64 = percents.iter().map(|cell| cell.parse::<f64>().unwrap()).sum();
        assert!((99.0..101.0).contains(&sum), "{table}");
        assert!(find_row(table, &[role, "**Whole process**"])[3].parse::<f64>().unwrap() > 0.0);
    }
}

#[test]
fn a_partial_check_is_not_reported_as_verified() {
    let output =
        Fixture::new(SMALL_WORKLOAD).run_benchmark("--json --actors 8 --verify-percent 25");
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["checked_count"]), (&false.into(), &2.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn monitors_an_existing_cluster_and_reuses_the_databases_of_an_earlier_run() {
    let fixture = Fixture::new(&SMALL_WORKLOAD.replace("INTEGER PRIMARY KEY", "INTEGER"));
    let options = LocalClusterOptions::new(EXECUTABLE, fixture.get_path("cluster"));
    let cluster = LocalCluster::start(options).await.unwrap();
    let _monitors = [0, 1].map(|index| {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(["monitor", "--config"]).arg(cluster.get_node_config_path(index));
        command.kill_on_drop(true).spawn().unwrap()
    });
    let report =
        fixture.run_verified("--cluster cluster/cluster.toml --keep-databases --time-table");
    let table = report["time_table"].as_str().unwrap();
    assert!(table.contains("2 of 3 nodes had a monitor"), "{table}");
    assert!(get_number(&report, "/probe_ms/count") > 0.0, "{table}");
    assert_eq!(get_number(&report, "/cluster_statuses/0/unavailable_shards"), 0.0);

    let flags = "--json --cluster cluster/cluster.toml --reuse-databases";
    let output =
        fixture.run_benchmark(&format!("{flags} {}", report["name_prefix"].as_str().unwrap()));
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["checked_count"]), (&false.into(), &6.into()));
    assert!(fixture.run_rejected(&format!("{flags} room/")).contains("name_prefix"));
}
