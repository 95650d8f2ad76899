//! Cluster ids and shard histories: each scenario passes, and each mutation fails.
#![cfg(debug_assertions)]

use pagegate_model_check::{
    IdentityMutation as Mutation, IdentityScenario as Scenario, check_identity,
};
use pagegate_replication::instrumentation::Bug;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREAD_COUNT: usize = 2;
const LOST_COMMIT: &str = "a quorum lacks a confirmed commit";
const NO_SERVICE: &str = "a node does not vote after an undisturbed command";

fn assert_passes(scenario: Scenario) {
    let report = check_identity(scenario, scenario.get_budget(false), None, THREAD_COUNT);
    println!("{report:?}");
    assert!(report.has_passed(), "{report:#?}");
}

fn assert_fails(mutation: Mutation, scenario: Scenario, expected: &str) {
    let report = check_identity(scenario, scenario.get_budget(false), Some(mutation), THREAD_COUNT);
    println!("{mutation:?}: {report:?}");
    assert_eq!(report.counterexample.map(|it| it.0), Some(expected), "{mutation:?}");
}

#[test]
fn create_passes_exhaustively() {
    assert_passes(Scenario::Create);
}

#[test]
fn upgrade_passes_exhaustively() {
    assert_passes(Scenario::Upgrade);
}

#[test]
fn upgrade_of_format_1_passes_exhaustively() {
    assert_passes(Scenario::UpgradeOfFormat1);
}

#[test]
fn restore_passes_exhaustively() {
    assert_passes(Scenario::Restore);
}

#[test]
fn accept_loss_passes_exhaustively() {
    assert_passes(Scenario::AcceptLoss);
}

#[test]
fn missing_mounts_passes_exhaustively() {
    assert_passes(Scenario::MissingMounts);
}

#[test]
fn an_empty_directory_that_counts_as_intact_loses_a_commit() {
    assert_fails(Mutation::FoundWithoutToken, Scenario::MissingMounts, LOST_COMMIT);
    assert_fails(Mutation::Replica(Bug::TrustEmptyDirectory), Scenario::MissingMounts, LOST_COMMIT);
}

#[test]
fn a_disk_of_another_cluster_loses_a_commit() {
    assert_fails(Mutation::AdmitDiskWithoutToken, Scenario::Restore, LOST_COMMIT);
    assert_fails(Mutation::UpgradeEveryDisk, Scenario::Upgrade, LOST_COMMIT);
    assert_fails(Mutation::UpgradeWithoutNonces, Scenario::Upgrade, LOST_COMMIT);
    assert_fails(Mutation::RestoreWithSameId, Scenario::Restore, LOST_COMMIT);
}

#[test]
fn a_disk_of_another_history_loses_a_commit() {
    assert_fails(Mutation::Replica(Bug::KeepAbandonedLogs), Scenario::AcceptLoss, LOST_COMMIT);
}

#[test]
fn a_reused_token_stops_the_shard() {
    assert_fails(Mutation::ReuseHistoryToken, Scenario::AcceptLoss, NO_SERVICE);
}

#[test]
fn a_missing_token_excludes_an_intact_disk() {
    assert_fails(Mutation::PublishBeforeAllTokens, Scenario::Upgrade, NO_SERVICE);
    assert_fails(Mutation::PublishBeforeAllTokens, Scenario::AcceptLoss, NO_SERVICE);
    assert_fails(Mutation::Replica(Bug::OverwritePendingToken), Scenario::AcceptLoss, NO_SERVICE);
}

#[test]
fn an_old_disk_with_the_number_of_a_later_process_loses_a_commit() {
    assert_fails(Mutation::Replica(Bug::CompareOnlyNumbers), Scenario::MissingMounts, LOST_COMMIT);
}
