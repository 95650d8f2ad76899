//! Each deliberate bug yields a counterexample, in a scenario that passes without it.
#![cfg(debug_assertions)]

use pagegate_model_check::SafetyProperty::{self, *};
use pagegate_model_check::{CheckOptions, check_scenario, find_scenario};
use pagegate_replication::instrumentation::Bug;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The properties of which a lost write violates at least one.
const LOST_WRITE: &[SafetyProperty] =
    &[OpenRecoversResolvedPrefix, NewerGenerationHasOlderTickets, EveryQuorumHasResolvedTickets];

#[track_caller]
fn assert_detected(bug: Bug, scenario_name: &str, expected: &[SafetyProperty]) {
    let options =
        CheckOptions { bug: Some(bug), thread_count: 1, is_breadth_first: true, timeout: None };
    let report = check_scenario(find_scenario(scenario_name).unwrap(), options);
    println!("{bug:?}: {report}");
    let property = report.counterexample.as_ref().map(|counterexample| counterexample.property);
    assert!(property.is_some_and(|property| expected.contains(&property)), "{report}");
}

#[test]
fn detects_vote_before_catch_up() {
    assert_detected(Bug::VoteBeforeCatchUp, "rollback", LOST_WRITE);
}

#[test]
fn detects_catch_up_from_one_peer() {
    assert_detected(Bug::CatchUpFromOnePeer, "rollback", LOST_WRITE);
}

#[test]
fn detects_ignored_incarnations() {
    assert_detected(Bug::IgnoreIncarnations, "rollback", LOST_WRITE);
}

#[test]
fn detects_reused_incarnation() {
    assert_detected(Bug::ReuseIncarnation, "rollback", LOST_WRITE);
}

#[test]
fn detects_skipped_incarnation() {
    assert_detected(Bug::SkipIncarnationAfterLoss, "missing-mount", &[IntactDiskStaysIntact]);
}

#[test]
fn detects_promise_only_on_open() {
    assert_detected(Bug::PromiseOnlyOnOpen, "delete", LOST_WRITE);
}

#[test]
fn detects_adoption_of_the_longest_log() {
    assert_detected(Bug::AdoptLongestLog, "abandoned-tail", LOST_WRITE);
}

#[test]
fn detects_counting_without_a_start_record() {
    assert_detected(Bug::SkipStartRecordQuorum, "rival-opens", LOST_WRITE);
}

#[test]
fn detects_a_resumed_copy_without_its_later_pass() {
    assert_detected(Bug::SkipLaterCopyPass, "resumed-snapshot", &[ReplicaMatchesHistory]);
}

#[test]
fn detects_a_digest_without_the_promise() {
    assert_detected(Bug::DigestWithoutPromise, "digests", LOST_WRITE);
}

#[test]
fn detects_a_digest_without_the_head() {
    assert_detected(Bug::DigestWithoutHead, "digests", LOST_WRITE);
}

#[test]
fn detects_skipped_fence() {
    assert_detected(Bug::SkipFence, "takeover", LOST_WRITE);
}

#[test]
fn detects_resolution_at_one_ack() {
    assert_detected(Bug::ResolveAtOneAck, "takeover", LOST_WRITE);
}

#[test]
fn detects_folding_of_undeclared_records() {
    assert_detected(Bug::FoldUndeclaredRecords, "fold-takeover", &[NoContradiction]);
}

#[test]
fn detects_reads_served_at_any_head() {
    assert_detected(Bug::ServeReadsAtAnyHead, "reads", &[ReadReturnsOwnVersion]);
}

#[test]
fn detects_resend_of_different_bytes() {
    assert_detected(
        Bug::ResendDifferentBytes,
        "retries",
        &[NoContradiction, ReplicaMatchesHistory],
    );
}

#[test]
fn detects_tail_dropped_at_checkpoint() {
    assert_detected(Bug::DropTailAtCheckpoint, "fold-takeover", &[ReplicaMatchesHistory]);
}

#[test]
fn detects_completion_before_the_copy() {
    assert_detected(Bug::CompleteBeforeCopy, "rollback-during-copy", LOST_WRITE);
}

#[test]
fn detects_quorum_of_the_old_set_only() {
    assert_detected(Bug::QuorumOfOldSetOnly, "joint-quorums", LOST_WRITE);
}

#[test]
fn detects_quorum_of_the_new_set_only() {
    assert_detected(Bug::QuorumOfNewSetOnly, "abort", LOST_WRITE);
}

#[test]
fn detects_copy_before_the_joint_epoch() {
    assert_detected(Bug::CopyBeforeJointEpoch, "replacement", LOST_WRITE);
}

#[test]
fn detects_copy_from_an_unrecovered_member() {
    assert_detected(Bug::CopyFromUnrecoveredMember, "rollback-during-copy", LOST_WRITE);
}

#[test]
fn detects_copy_without_promises() {
    assert_detected(Bug::CopyWithoutPromises, "copied-promise", LOST_WRITE);
}

#[test]
fn detects_restart_that_covers_one_set() {
    assert_detected(Bug::RestartCoversOneSet, "rollback-after-copy", LOST_WRITE);
}

#[test]
fn detects_votes_of_different_epochs() {
    assert_detected(Bug::CombineConfigEpochs, "stale-host", LOST_WRITE);
}

#[test]
fn detects_completion_on_the_learners_copy() {
    assert_detected(Bug::CompleteOnLearnerCopy, "replacement", LOST_WRITE);
}

#[test]
fn detects_final_merge_without_promises() {
    assert_detected(Bug::FinalMergeWithoutPromises, "copied-promise", LOST_WRITE);
}

#[test]
fn detects_adoption_of_the_incarnation_of_another_process() {
    assert_detected(Bug::AdoptOtherIncarnation, "running-copy", LOST_WRITE);
}

#[test]
fn detects_two_nonces_for_one_incarnation() {
    assert_detected(Bug::AcceptSecondNonce, "simultaneous-copies", LOST_WRITE);
}
