//! A small workload, and ways to vary and run it.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use pagegate_bench::schedule::Schedule;
use pagegate_bench::workload::{Overrides, Workload};
use serde_json::Value;

/// Every write changes the contents, so the loss of any one is detectable.
pub const SMALL_WORKLOAD: &str = r#"
format = 1
name = "small"
description = "A test workload."
warmup_s = 0.5
duration_s = 2
actors_per_host = 6
size_mib = { min = 1, max = 2, skew = 1.0 }
rate = { max = 50.0, head = 1.0, exponent = 0.0 }
schema = [
  "CREATE TABLE padding (data BLOB)",
  "CREATE TABLE total (amount INTEGER)",
  "CREATE TABLE entry (sequence INTEGER PRIMARY KEY, amount INTEGER)",
]

[[seed]]
sql = ["INSERT INTO total VALUES (0)"]

[[seed]]
per_mib = true
params.data = { kind = "blob", min = 1000000, max = 1000000 }
sql = ["INSERT INTO padding VALUES (:data)"]

[[transaction]]
name = "append"
weight = 3
params.amount = { kind = "int", min = 1, max = 9 }
params.sequence = { kind = "sequence" }
sql = ["INSERT INTO entry VALUES (:sequence, :amount)", "UPDATE total SET amount = amount + :amount"]

[[transaction]]
name = "read"
weight = 1
read_only = true
sql = ["SELECT amount FROM total"]

[[invariant]]
name = "total_matches"
sql = "SELECT amount = (SELECT total(amount) FROM entry) FROM total"
"#;

/// Returns [`SMALL_WORKLOAD`] with the first `old` replaced.
pub fn edit_workload(old: &str, new: &str) -> String {
    assert!(SMALL_WORKLOAD.contains(old), "the workload does not contain {old:?}");
    SMALL_WORKLOAD.replacen(old, new, 1)
}

/// `times` are `start_s`, `interval_s` and `duration_s`.
pub fn format_event(action: &str, fraction: f64, times: [f64; 3]) -> String {
    let [start_s, interval_s, duration_s] = times;
    format!(
        "\n[[event]]\naction = \"{action}\"\nfraction = {fraction}\nstart_s = {start_s}\n\
         interval_s = {interval_s}\nduration_s = {duration_s}\n"
    )
}

pub fn build_schedule(text: &str, seed: u64, host_count: u32) -> Schedule {
    Schedule::build(Workload::parse(text, &Overrides::default()).unwrap(), seed, host_count, None)
        .unwrap()
}

pub fn get_workloads_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagegate-bench");

/// A directory with a workload file and the `--data-dir` of its runs.
pub struct Fixture(tempfile::TempDir);

impl Fixture {
    pub fn new(workload_text: &str) -> Self {
        let fixture = Self(tempfile::tempdir().unwrap());
        std::fs::write(fixture.get_path("small.toml"), workload_text).unwrap();
        fixture
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `flags` are separated by spaces.
    pub fn build_command(&self, flags: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(self.0.path());
        command.args(["run", "small.toml", "--data-dir", "data"]);
        if !flags.contains("--host-threads") {
            command.args(["--host-threads", "2"]);
        }
        command.args(flags.split_whitespace());
        command
    }

    pub fn run_benchmark(&self, flags: &str) -> Output {
        let output = self.build_command(flags).output().unwrap();
        self.assert_data_is_removed();
        output
    }

    /// Returns the report of a run that must succeed.
    pub fn run_verified(&self, flags: &str) -> Value {
        parse_verified_report(&self.run_benchmark(&format!("--json {flags}")))
    }

    /// Returns the standard error of a run that must fail without a report.
    pub fn run_rejected(&self, flags: &str) -> String {
        let output = self.run_benchmark(flags);
        assert!(!output.status.success() && output.stdout.is_empty(), "{flags}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn assert_data_is_removed(&self) {
        let entries: Vec<_> =
            std::fs::read_dir(self.get_path("data")).into_iter().flatten().collect();
        assert!(entries.is_empty(), "the run left {entries:?}");
    }
}

pub fn parse_verified_report(output: &Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["verified"], true);
    report
}
