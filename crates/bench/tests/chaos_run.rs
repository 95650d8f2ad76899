//! Runs `pagegate-bench chaos` on real processes.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use pagegate::{Host, HostConfig};
use pagegate_bench::chaos::checker::{Promise, check_history};
use pagegate_bench::chaos::history::read_history;
use pagegate_cli::local_cluster::{LocalCluster, LocalClusterOptions};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagegate-bench");

/// `arguments` are separated by spaces.
fn build_chaos_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).env_remove("PAGEGATE_CLUSTER").arg("chaos");
    command.args(arguments.split_whitespace());
    command
}

fn run_chaos(directory: &Path, arguments: &str) -> Output {
    build_chaos_command(directory, arguments).output().unwrap()
}

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr[..]].concat()).into_owned()
}

#[test]
fn every_promise_holds_under_every_fault() {
    check_local_run("--fixed-membership");
}

#[test]
fn messages_and_wake_times_keep_their_promises_under_every_fault() {
    check_local_run("--fixed-membership --messages");
}

#[test]
fn every_promise_holds_while_nodes_are_added_removed_and_destroyed() {
    check_local_run("");
}

fn check_local_run(flags: &str) {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("--duration 5s --databases 12 --data-dir . {flags}");
    let output = run_chaos(directory.path(), &arguments);
    if !output.status.success() {
        panic!("in {:?}: {}", directory.keep(), format_output(&output));
    }
    assert!(format_output(&output).contains("Durability: "));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0, "the run left files");
}

#[tokio::test]
async fn check_finds_a_change_that_no_history_records() {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions::new(EXECUTABLE, directory.path().join("cluster"));
    let cluster = LocalCluster::start(options).await.unwrap();
    let flags = "--cluster cluster/cluster.toml";
    for index in 0..2 {
        let host = format!("host {flags} --history h --index {index} --duration 1s --sync-history");
        let output = run_chaos(directory.path(), &host);
        assert!(output.status.success(), "{}", format_output(&output));
    }
    // A repeated check knows the writes of the previous one.
    for _ in 0..2 {
        let output = run_chaos(directory.path(), &format!("check {flags} h"));
        let text = format_output(&output);
        assert!(text.contains("Durability: ") && !text.contains("violated"), "{text}");
        assert_eq!(output.status.success(), !text.contains("no case exercised"), "{text}");
    }

    let host = Host::connect(HostConfig::from_file(cluster.get_config_path()).unwrap());
    let host = host.await.unwrap();
    let entries = host.list("").await.unwrap();
    let entry = entries.iter().find(|entry| entry.name.as_str().contains("probe")).unwrap();
    let database = host.open(entry.name.as_str()).await.unwrap();
    let call = database.transaction(|transaction| transaction.execute("DELETE FROM small", []));
    assert!(call.durable().await.unwrap() > 0);
    let output = run_chaos(directory.path(), &format!("check {flags} h"));
    let text = format_output(&output);
    assert!(!output.status.success() && text.contains("ExactContents is violated"), "{text}");
}

/// Runs two hosts that have the deliberate `bug` on a cluster without faults, until their histories
/// show that a generation started from stale pages.
async fn check_detection_of_stale_pages(bug: &str) {
    const MAX_ROUND_COUNT: usize = 20;
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions::new(EXECUTABLE, directory.path().join("cluster"));
    let _cluster = LocalCluster::start(options).await.unwrap();
    for round in 0..MAX_ROUND_COUNT {
        let hosts = [0, 1].map(|index| {
            let history = format!("history-{round}-{index}");
            let arguments = format!(
                "host --cluster cluster/cluster.toml --history {history} --index {index} \
                 --duration 3s --databases 12 --seed {round} --name-prefix {round}/"
            );
            let mut command = build_chaos_command(directory.path(), &arguments);
            (command.env("PAGEGATE_DELIBERATE_BUG", bug).spawn().unwrap(), history)
        });
        let histories = hosts.into_iter().flat_map(|(mut host, history)| {
            host.wait().unwrap();
            read_history(&directory.path().join(history)).unwrap()
        });
        let violated = check_history(&histories.collect::<Vec<_>>()).list_violated();
        if [Promise::Durability, Promise::ExactContents].iter().any(|it| violated.contains(it)) {
            return;
        }
    }
    panic!("the checker did not detect {bug} in {MAX_ROUND_COUNT} rounds");
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no deliberate bugs")]
async fn check_finds_stale_pages_of_a_prefetch() {
    check_detection_of_stale_pages("KeepCopyWithoutValidation").await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no deliberate bugs")]
async fn check_finds_stale_pages_of_a_closed_database() {
    check_detection_of_stale_pages("KeepClosedPagesAtAnyHead").await;
}

#[test]
fn history_may_be_torn_only_where_a_process_was_killed() {
    let start = r#"[1,{"Start":{"clock_id":1,"binding":"rust"}}]"#;
    let call = r#"[2,{"Call":{"index":0,"database":"a","open_index":null,"request":"Delete"}}]"#;
    let (torn, finish) = (&call[..20], r#"[3,"Finish"]"#);
    let file = tempfile::NamedTempFile::new().unwrap();
    let count_calls = |lines: &[&str]| {
        fs::write(file.path(), lines.join("\n")).unwrap();
        let processes = read_history(file.path()).map_err(|error| error.to_string())?;
        Ok::<Vec<_>, String>(processes.iter().map(|process| process.calls.len()).collect())
    };
    assert_eq!(count_calls(&[start, call, torn, start, call, finish]), Ok(vec![1, 1]));
    assert_eq!(count_calls(&[start, torn]), Ok(vec![0]));
    assert!(count_calls(&[start, torn, finish]).unwrap_err().contains(":2: malformed event"));
    assert!(count_calls(&[start, call, call]).unwrap_err().contains("missing line"));
    assert!(count_calls(&["text"]).unwrap_err().contains("is not a history"));
}
