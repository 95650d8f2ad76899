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
