//! Determinism, and the command line.

use std::process::{Command, Output};

use pagegate_simulation::{RunOptions, run_seed, run_seeds};

fn run_binary(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_pagegate-simulation")).args(arguments).output().unwrap()
}

#[test]
fn seeds_pass_without_faults() {
    let report =
        run_seeds(0..40, RunOptions { is_fault_free: true, ..RunOptions::default() }, |_| ());
    assert!(report.failures.is_empty(), "{report}");
}

/// In each, a node reports injected damage after its logs have been repaired.
#[test]
fn late_reports_of_injected_damage_are_explained() {
    for seed in [436_197, 639_204] {
        let report = run_seeds(seed..seed + 1, RunOptions::default(), |_| ());
        assert!(report.failures.is_empty(), "{report}");
    }
}

/// A segment is lost that only the failed commit of a catalog refers to.
#[test]
fn a_node_with_a_failed_commit_does_not_count_as_repaired() {
    let report = run_seeds(208_130..208_131, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
}

/// In each, a lost member raises the loss marker again after the other one has recovered.
#[test]
fn a_late_acceptance_does_not_make_the_survivor_report_lost_state() {
    for seed in [2172, 5858] {
        let report = run_seeds(seed..seed + 1, RunOptions::default(), |_| ());
        assert!(report.failures.is_empty(), "{report}");
    }
}

/// A catalog drops a log before the WAL has the map that removes it.
#[test]
fn an_intact_node_discards_no_synced_log() {
    let report = run_seeds(471_956..471_957, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn a_seed_determines_every_frame_and_branch() {
    let options = RunOptions::default();
    let [first, second] = [(); 2].map(|()| run_seeds(0..40, options, |_| ()));
    assert_eq!(first.to_string(), second.to_string());
    assert_ne!(run_seed(0, options).digest, run_seed(1, options).digest);
}

#[cfg(debug_assertions)]
#[test]
fn the_command_that_a_failure_prints_replays_it() {
    let output = run_binary(&["--count", "4", "--bug", "ResolveAfterStop"]);
    assert_eq!(output.status.code(), Some(1));
    let report = String::from_utf8(output.stdout).unwrap();
    let mut lines = report.lines().skip_while(|line| !line.starts_with("seed "));
    let (failure, command) = (lines.next().unwrap(), lines.next().unwrap());
    let arguments: Vec<_> = command.split(' ').skip_while(|word| *word != "--").skip(1).collect();
    let replay = run_binary(&arguments);
    assert!(String::from_utf8(replay.stdout).unwrap().lines().any(|line| line == failure));
}

#[cfg(not(debug_assertions))]
#[test]
fn a_release_build_has_no_deliberate_bug() {
    use pagegate_replication::instrumentation::Bug;
    assert!(
        std::panic::catch_unwind(|| pagegate_simulation::set_bug(Some(Bug::SkipFence))).is_err()
    );
    let output = run_binary(&["--bug", "SkipFence"]);
    assert!(String::from_utf8(output.stderr).unwrap().contains("--profile simulation"));
}

/// Two disks are replaced when only five polls of the wait remain.
#[test]
fn two_nodes_pass_their_audits_after_a_late_replacement() {
    let report = run_seeds(309_643..309_644, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
}

/// All nodes crash again and again during their starts.
#[test]
fn repeated_crashes_during_starts_need_no_operator() {
    let report = run_seeds(891_617..891_618, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn damaged_disk_beside_intact_members_needs_no_operator() {
    let report = run_seeds(954_153..954_154, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
}
