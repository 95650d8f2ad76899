//! Proof that the checks can fail: each deliberate bug must violate the expected check.

use std::panic::catch_unwind;

use pagegate_replication::instrumentation::Bug;
use pagegate_simulation::{RunOptions, run_seed, set_bug};
use rayon::prelude::*;

use crate::membership_safety::*;
use crate::{
    digests, exports, fault_matrix, flow_control, histories, idle_tails, losses, membership,
    page_store, prefetches, regressions, restarts, staged_copies,
};

/// Only the seeds that take points fail with this.
const WRONG_POINT: &str = "wrong point";
const MAX_SEED_COUNT: u64 = 5000;
/// They need two running processes of one node, which only the model check has.
const MODEL_CHECKED_BUGS: [Bug; 2] = [Bug::AdoptOtherIncarnation, Bug::AcceptSecondNonce];

/// Returns the start of the expected message, and the scenario if random seeds rarely get there.
fn get_detection(bug: Bug) -> (&'static str, Option<fn()>) {
    const LOST_WRITE: &str = "durable write lost";
    match bug {
        Bug::VoteDuringPause
        | Bug::CountTimedOutMember
        | Bug::CountLateMember
        | Bug::ReadOneMember
        | Bug::TakeLowestHead
        | Bug::TakeDeclaredHead
        | Bug::AcceptFoldedHead
        | Bug::ChainOnUndeclaredRecords
        | Bug::ShareListCursor
        | Bug::ReplaceWithLowerRank => (WRONG_POINT, None),
        Bug::CountUnrecoveredMember => (
            WRONG_POINT,
            Some(restarts::a_node_does_not_count_for_a_point_between_its_summaries_and_its_copy),
        ),
        Bug::SkipFence
        | Bug::ResolveAtOneAck
        | Bug::AdoptLongestLog
        | Bug::FoldUndeclaredRecords
        | Bug::ExportUnconfirmedTail
        | Bug::PrefetchUndeclaredTail
        | Bug::SkipStartRecordQuorum => (LOST_WRITE, None),
        Bug::AcknowledgeBeforeFsync | Bug::SendBeforeWrite | Bug::DropTailAtCheckpoint => {
            ("synced state lost", None)
        }
        Bug::CommitAheadOfWal => (
            "synced state lost",
            Some(page_store::a_commit_waits_until_the_wal_has_synced_what_its_entries_include),
        ),
        Bug::ReplayFromLastCapture | Bug::FailedFoldReleasesWal => ("synced state lost", None),
        Bug::SkipDirectoryFsyncAtCommit | Bug::RemoveFilesDuringReads => {
            ("unexplained damage", None)
        }
        Bug::KeepPagesBeyondFile
        | Bug::KeepPagesWithOtherChecksum
        | Bug::KeepChangedPages
        | Bug::KeepCopyWithoutValidation => ("stale page", None),
        Bug::KeepClosedPagesAtAnyHead => ("wrong read: the local file", None),
        Bug::KeepPagesOfOtherTimeline => {
            ("stale page", Some(prefetches::a_copy_from_before_an_accepted_loss_is_discarded))
        }
        Bug::PrefetchWithinBatch => {
            ("stale page", Some(prefetches::a_copy_never_ends_within_a_batch))
        }
        Bug::IdleLogIsAbsent => (LOST_WRITE, None),
        Bug::EvictChangedLog => ("too few copies", None),
        Bug::OldestRunWins => ("stale entry", Some(crate::idle_logs::an_idle_log_survives_a_power_loss_without_returning_to_memory)),
        Bug::DropEmptyEntryEarly => ("stale entry", Some(crate::idle_logs::a_removed_log_does_not_return_from_an_older_run)),
        Bug::CountReplacedEntry => ("wrong totals", Some(crate::idle_logs::an_idle_log_survives_a_power_loss_without_returning_to_memory)),
        Bug::ExposeEntryOfOlderRun => ("stale entry", Some(crate::idle_logs::a_lost_block_costs_only_its_shard_and_exposes_no_older_entry)),
        Bug::IgnoreLostIndexBlock => ("wrong loss", Some(crate::idle_logs::a_lost_block_costs_only_its_shard_and_exposes_no_older_entry)),
        Bug::ForgetDeferredLeaf => ("no progress", Some(crate::log_memory::logs_that_a_partitioned_peer_lacks_leave_memory_and_reach_it_later)),
        Bug::ResendDifferentBytes => ("resend differs", None),
        Bug::IgnoreLostReply => {
            ("no progress", Some(flow_control::only_a_lost_record_is_sent_again))
        }
        Bug::SendWithoutCredit => {
            ("excess traffic", Some(flow_control::a_stalled_node_receives_no_more_than_its_credit))
        }
        Bug::ExchangeBeforeSettlement => {
            ("excess traffic", Some(flow_control::a_stalled_node_receives_no_request_twice))
        }
        Bug::DiscardOverdueCopy => {
            ("no progress", Some(flow_control::a_copy_that_arrives_after_its_timeout_is_installed))
        }
        Bug::WithholdFromQuorum => {
            ("no progress", Some(flow_control::a_withheld_node_gets_the_records_that_need_its_vote))
        }
        Bug::InstallUnsyncedCopy => ("unexplained damage", Some(staged_copies::a_staged_copy_survives_a_power_loss_once_it_is_installed)),
        Bug::StageWithoutOwnChanges => ("unexplained damage", Some(staged_copies::staged_changes_keep_the_records_that_the_node_has_not_folded)),
        Bug::DigestWithoutPromise => ("promise lost", Some(digests::an_old_disk_recovers_a_promise_that_only_a_digest_shows)),
        Bug::DigestWithoutHead => ("commit lost", Some(digests::an_old_disk_recovers_a_commit_that_only_a_digest_shows)),
        Bug::AssumeCleanClose => ("wrong outcome", None),
        Bug::MergeFirstPageOnly => {
            (LOST_WRITE, Some(restarts::an_empty_disk_recovers_every_page_of_a_summary))
        }
        Bug::TrustEmptyDirectory => (LOST_WRITE, Some(losses::three_missing_mounts_return_in_turn)),
        Bug::AnnounceDuringDoubleLoss => {
            ("no progress", Some(losses::two_missing_mounts_return_in_turn))
        }
        Bug::KeepAbandonedLogs => (
            LOST_WRITE,
            Some(losses::two_old_disks_wait_for_the_operator_and_then_yield_to_the_third),
        ),
        Bug::OverwritePendingToken => {
            ("the survivor", Some(histories::a_repeated_command_keeps_the_token_of_a_late_commit))
        }
        Bug::AcceptLossWithoutLearner => {
            (LOST_WRITE, Some(losses::an_accepted_loss_keeps_the_commits_of_a_learner))
        }
        Bug::RetryOpenWithSameSource => ("no progress", None),
        Bug::ResolveAfterStop => ("event in state Stopped", None),
        Bug::PromiseOnlyOnOpen => ("generation order", None),
        Bug::ServeReadsAtAnyHead => ("wrong read", None),
        Bug::SkipImageFsync
        | Bug::SkipLaterCopyPass
        | Bug::CopiesInSnapshot
        | Bug::ReopenFilesForEachSlice => ("unexplained damage", None),
        Bug::RecoverBeforeAttemptTimeout => {
            ("export fenced an owner", Some(exports::an_export_does_not_fence_an_open_in_progress))
        }
        Bug::DecideTailUnderPromise => {
            ("unproven tail", Some(idle_tails::a_tail_that_an_open_can_still_discard_is_not_folded))
        }
        Bug::VoteBeforeCatchUp => {
            (LOST_WRITE, Some(restarts::a_node_does_not_vote_between_its_summaries_and_its_copy))
        }
        Bug::CatchUpFromOnePeer => {
            (LOST_WRITE, Some(restarts::an_open_waits_while_the_only_copy_of_a_commit_is_cut_off))
        }
        Bug::IgnoreIncarnations | Bug::ReuseIncarnation => {
            (LOST_WRITE, Some(restarts::an_acknowledgement_from_before_a_disk_loss_is_not_counted))
        }
        Bug::CompleteBeforeCopy | Bug::QuorumOfOldSetOnly | Bug::QuorumOfNewSetOnly => {
            ("too few copies", None)
        }
        Bug::ReportCopyBeforeFsync => (LOST_WRITE, Some(a_copy_is_reported_only_after_its_fsync)),
        Bug::CopyFromUnrecoveredMember => {
            (LOST_WRITE, Some(a_copy_waits_for_a_member_that_is_recovering))
        }
        Bug::CopyBeforeJointEpoch => {
            (LOST_WRITE, Some(a_copy_waits_until_the_staying_members_have_adopted_the_joint_epoch))
        }
        Bug::CopyFromOldIncarnation => {
            (LOST_WRITE, Some(a_summary_from_before_a_rollback_is_not_combined_with_a_later_one))
        }
        Bug::CompleteOnLearnerCopy => {
            (LOST_WRITE, Some(a_commit_after_the_learners_copy_is_carried_over))
        }
        Bug::RestartWaitsForLearner => {
            ("no progress", Some(membership::a_restart_does_not_wait_for_a_learner))
        }
        Bug::JointQuorumWithLearner
        | Bug::JointBeforeLearnerCopy
        | Bug::NoVoteBeforeFinalMerge
        | Bug::QuorumOfNewestEpochOnly => {
            ("long wait", Some(fault_matrix::check_loss_of_a_staying_member))
        }
        Bug::AdoptOtherIncarnation | Bug::AcceptSecondNonce => {
            unreachable!("it is in MODEL_CHECKED_BUGS")
        }
        Bug::SkipIncarnationAfterLoss => (
            "assertion `left == right` failed: a late announcement exceeds",
            Some(regressions::a_late_announcement_of_a_missing_mount_does_not_exclude_the_intact_disk),
        ),
        Bug::CompareOnlyNumbers => {
            ("no progress", Some(regressions::an_old_disk_with_the_number_of_a_later_process_is_detected))
        }
        Bug::CopyWithoutPromises | Bug::FinalMergeWithoutPromises => {
            (LOST_WRITE, Some(a_promise_on_the_leaving_member_is_carried_over))
        }
        Bug::RestartCoversOneSet => {
            (LOST_WRITE, Some(a_restart_in_the_joint_epoch_waits_for_the_joining_node))
        }
        Bug::CombineConfigEpochs => (
            LOST_WRITE,
            Some(a_vote_of_a_replaced_member_is_not_combined_with_one_of_a_later_epoch),
        ),
        Bug::SkipFsyncOnRecovery => (
            "unexplained damage",
            Some(restarts::a_frame_that_a_start_replayed_survives_a_power_loss),
        ),
    }
}

fn is_detected(bug: Bug) -> bool {
    let (expected, scenario) = get_detection(bug);
    let Some(scenario) = scenario else {
        let options = RunOptions {
            bug: Some(bug),
            has_points: expected == WRONG_POINT,
            evicts_logs: matches!(bug, Bug::IdleLogIsAbsent | Bug::EvictChangedLog),
            ..RunOptions::default()
        };
        let mut failures = (0..MAX_SEED_COUNT).flat_map(|seed| run_seed(seed, options).failures);
        return failures.any(|failure| failure.message.starts_with(expected));
    };
    set_bug(Some(bug));
    let result = catch_unwind(scenario);
    set_bug(None);
    result.is_err_and(|panic| {
        panic.downcast_ref::<String>().is_some_and(|text| text.starts_with(expected))
    })
}

#[test]
fn every_deliberate_bug_is_detected() {
    let bugs = Bug::ALL.par_iter().filter(|bug| !MODEL_CHECKED_BUGS.contains(bug));
    let missed: Vec<_> = bugs.filter(|bug| !is_detected(**bug)).collect();
    assert!(missed.is_empty(), "no check detected {missed:?}");
}
