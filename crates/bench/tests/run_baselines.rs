//! Whole runs of the binary without storage nodes: the report, bad input and the other engines.

mod common;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use common::{EXECUTABLE, Fixture, SMALL_WORKLOAD, edit_workload, format_event};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

#[test]
fn reports_every_documented_key_and_the_overrides() {
    let report = Fixture::new(SMALL_WORKLOAD).run_verified(
        "--engine sqlite-memory --actors 3 --max-size-mib 1 --rate-scale 2 --warmup 0s \
         --duration 1500ms --seed 7",
    );
    let keys = "offered_per_s durable_per_s worst_window_ticket_p99_ms refused_count failed_count \
        host_cpu_us_per_commit store_cpu_us_per_commit wire_bytes_per_commit disk_bytes_per_commit \
        host_peak_rss_mib host_peak_backlog_mib steal_s";
    keys.split_whitespace().for_each(|key| assert!(report[key].is_number(), "{key}"));
    for key in ["commit_us", "ticket_ms", "open_ms"] {
        let values = ["p50", "p99", "p999", "max"].map(|rank| report[key][rank].as_f64().unwrap());
        assert!(values.is_sorted(), "{key}: {values:?}");
    }
    let overrides = serde_json::json!(
        {"actors": 3, "max_size_mib": 1, "rate_scale": 2.0, "warmup_s": 0.0, "duration_s": 1.5,
         "heavy_actors": null, "heavy_transactions": null, "quiet_actors": null, "bursts": null}
    );
    assert_eq!(report["overrides"], overrides);
    let timeline = report["timeline"].as_array().unwrap();
    let offered: Vec<_> = timeline.iter().map(|entry| entry["offered"].as_u64().unwrap()).collect();
    assert_eq!(offered.len(), 2);
    assert_eq!(report["ticket_ms"]["count"], offered[0] + offered[1]);
    assert!((230.0..370.0).contains(&report["offered_per_s"].as_f64().unwrap()));
}

#[test]
fn gives_every_engine_the_same_arrivals() {
    let text = SMALL_WORKLOAD.to_owned() + &format_event("move", 0.25, [0.5, 0.5, 0.1]);
    let fixture = Fixture::new(&text);
    let mut engines = vec!["sqlite-memory", "sqlite-wal"];
    engines.extend(cfg!(feature = "slatedb").then_some("slatedb --latency 20ms"));
    let mut arrival_counts = Vec::new();
    for engine in engines {
        let report = fixture.run_verified(&format!("--hosts 2 --engine {engine}"));
        assert_eq!((&report["open_ms"]["count"], &report["failed_count"]), (&12.into(), &0.into()));
        if engine.starts_with("slatedb") {
            assert!(report["ticket_ms"]["p50"].as_f64().unwrap() >= 20.0);
            assert!(report["host_configurations"][0]["notes"].to_string().contains("runs no SQL"));
        }
        arrival_counts.push(report["ticket_ms"]["count"].as_u64().unwrap());
    }
    assert!(arrival_counts.iter().all(|count| *count == arrival_counts[0]), "{arrival_counts:?}");
}

#[cfg(feature = "slatedb")]
#[test]
fn verifies_slatedb_writes_whose_tickets_missed_the_drain_timeout() {
    let report = Fixture::new(SMALL_WORKLOAD)
        .run_verified("--engine slatedb --latency 200ms --duration 1s --drain-timeout 0s");
    assert!(report["failed_count"].as_u64().unwrap() > 0);
}

#[test]
fn exits_with_an_error_after_the_report_if_verification_fails() {
    let text = edit_workload("amount = (SELECT total(amount) FROM entry)", "amount = 0");
    let output = Fixture::new(&text).run_benchmark("--engine sqlite-memory --json");
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["mismatch_count"]), (&false.into(), &6.into()));
}

#[test]
fn fails_the_run_on_an_sql_error() {
    let text = edit_workload("VALUES (:sequence,", "VALUES (min(:sequence, 5),");
    let message = Fixture::new(&text).run_rejected("--engine sqlite-memory");
    assert!(message.contains("transaction \"append\": UNIQUE constraint failed"), "{message}");
}

#[test]
fn counts_arrivals_beyond_the_drain_timeout_as_failures() {
    let slow_query = "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series \
        WHERE i < 1000000) SELECT count(*) FROM series";
    let report = Fixture::new(&edit_workload("SELECT amount FROM total", slow_query)).run_verified(
        "--engine sqlite-memory --rate-scale 20 --warmup 0s --duration 1s --drain-timeout 0s",
    );
    assert!(report["failed_count"].as_u64().unwrap() > 1000);
    assert!(report["durable_per_s"].as_f64() < report["offered_per_s"].as_f64());
    assert!(report["ticket_ms"]["p99"].as_f64().unwrap() >= 3_600_000.0);
}

#[test]
fn rejects_bad_flags_before_it_starts() {
    let fixture = Fixture::new(SMALL_WORKLOAD);
    for (flags, expected) in [
        ("--actors 100000 --max-size-mib 1000000", "GiB of disk"),
        ("--actors 100000 --max-size-mib 1000000 --engine sqlite-memory", "GiB of memory"),
        ("--fault stall@1s", "like stall@10s+5s"),
        ("--fault stall@1s+1s --engine sqlite-wal", "--fault requires --engine pagegate"),
        ("--fault kill-node@1s+1s --cluster cluster.toml", "not --cluster"),
        ("--latency 5ms --cluster cluster.toml", "cannot be used with"),
        ("--quiet-actors 7", "--quiet-actors 7 exceeds the 6 actors"),
        ("--host-cores 100000", "--host-cores 100000 leaves none"),
        ("--rate-scale 0", "overrides: rate.max = 0"),
        ("--host-option page_cache_mib", "expected KEY=VALUE"),
    ] {
        let message = fixture.run_rejected(flags);
        assert!(message.contains(expected), "{flags}: {message}");
    }
    let message = Fixture::new(&edit_workload("\"small\"", "\"other\"")).run_rejected("");
    assert!(message.contains("must be the file name"), "{message}");
}

#[test]
fn accepts_hosts_that_are_started_separately() {
    let fixture = Fixture::new(SMALL_WORKLOAD);
    let mut command = fixture.build_command("--engine sqlite-wal --hosts 2 --listen 127.0.0.1:0");
    let mut coordinator = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(coordinator.stderr.take().unwrap()).lines();
    let first_line = lines.next().unwrap().unwrap();
    let address = first_line.strip_prefix("listening on ").unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["host", "--coordinator", address, "--data-dir"]).arg(fixture.get_path("data"));
    let hosts = [command.spawn(), command.spawn()];
    let report = String::from_utf8(coordinator.wait_with_output().unwrap().stdout).unwrap();
    assert!(report.ends_with("yes, 12 of 12\n"), "{report}");
    assert!(hosts.into_iter().all(|host| host.unwrap().wait().unwrap().success()));
    fixture.assert_data_is_removed();
}

#[test]
fn removes_its_data_on_sigint() {
    let fixture = Fixture::new(SMALL_WORKLOAD);
    let mut command = fixture.build_command("--engine sqlite-wal --duration 10min");
    let mut coordinator = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(coordinator.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "running"));
    kill_process(Pid::from_child(&coordinator), Signal::INT).unwrap();
    assert_eq!(lines.collect::<Vec<_>>(), ["error: interrupted by a signal"]);
    assert_eq!(coordinator.wait().unwrap().code(), Some(1));
    fixture.assert_data_is_removed();
}

#[test]
fn a_burst_raises_the_rate_of_all_but_the_quiet_actors() {
    let flags = "--engine sqlite-memory --actors 3 --quiet-actors 1 --burst 1000@1s+1s";
    let report = Fixture::new(SMALL_WORKLOAD).run_verified(flags);
    let [before, during] =
        [0, 1].map(|second| report["timeline"][second]["offered"].as_u64().unwrap());
    assert!((50..150).contains(&before) && (1800..2200).contains(&during), "{before}, {during}");
}
