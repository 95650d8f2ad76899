//! Branch counters and deliberate bugs, with which the checkers prove what they reach and catch.
//!
//! Both exist only with the `instrumentation` feature *and* debug assertions. In any other build,
//! a release build included, [`has_bug`] is the constant `false` and [`count_branch`] is empty.

/// A defect that a checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Bug {
    VoteDuringPause,
    CountTimedOutMember,
    CountLateMember,
    CountUnrecoveredMember,
    ReadOneMember,
    TakeLowestHead,
    TakeDeclaredHead,
    AcceptFoldedHead,
    ChainOnUndeclaredRecords,
    ShareListCursor,
    ReplaceWithLowerRank,
    AcknowledgeBeforeFsync,
    SendBeforeWrite,
    SkipFence,
    ResendDifferentBytes,
    SendWithoutCredit,
    ExchangeBeforeSettlement,
    IgnoreLostReply,
    WithholdFromQuorum,
    DiscardOverdueCopy,
    SkipLaterCopyPass,
    InstallUnsyncedCopy,
    StageWithoutOwnChanges,
    ResolveAfterStop,
    ResolveAtOneAck,
    VoteBeforeCatchUp,
    CatchUpFromOnePeer,
    IgnoreIncarnations,
    ReuseIncarnation,
    PromiseOnlyOnOpen,
    AdoptLongestLog,
    SkipStartRecordQuorum,
    FoldUndeclaredRecords,
    ServeReadsAtAnyHead,
    SkipFsyncOnRecovery,
    SkipImageFsync,
    IdleLogIsAbsent,
    OldestRunWins,
    DropEmptyEntryEarly,
    CountReplacedEntry,
    ExposeEntryOfOlderRun,
    IgnoreLostIndexBlock,
    ForgetDeferredLeaf,
    EvictChangedLog,
    DropTailAtCheckpoint,
    CommitAheadOfWal,
    ReplayFromLastCapture,
    FailedFoldReleasesWal,
    SkipDirectoryFsyncAtCommit,
    RemoveFilesDuringReads,
    ReopenFilesForEachSlice,
    CopiesInSnapshot,
    CompleteBeforeCopy,
    ReportCopyBeforeFsync,
    QuorumOfOldSetOnly,
    QuorumOfNewSetOnly,
    CombineConfigEpochs,
    CopyBeforeJointEpoch,
    CopyFromUnrecoveredMember,
    CopyFromOldIncarnation,
    CopyWithoutPromises,
    RestartCoversOneSet,
    CompleteOnLearnerCopy,
    FinalMergeWithoutPromises,
    JointQuorumWithLearner,
    RestartWaitsForLearner,
    JointBeforeLearnerCopy,
    NoVoteBeforeFinalMerge,
    QuorumOfNewestEpochOnly,
    AdoptOtherIncarnation,
    AcceptSecondNonce,
    SkipIncarnationAfterLoss,
    CompareOnlyNumbers,
    ExportUnconfirmedTail,
    RecoverBeforeAttemptTimeout,
    PrefetchUndeclaredTail,
    PrefetchWithinBatch,
    KeepPagesOfOtherTimeline,
    KeepPagesBeyondFile,
    KeepPagesWithOtherChecksum,
    KeepChangedPages,
    KeepCopyWithoutValidation,
    KeepClosedPagesAtAnyHead,
    AssumeCleanClose,
    DecideTailUnderPromise,
    MergeFirstPageOnly,
    DigestWithoutPromise,
    DigestWithoutHead,
    TrustEmptyDirectory,
    AnnounceDuringDoubleLoss,
    KeepAbandonedLogs,
    OverwritePendingToken,
    AcceptLossWithoutLearner,
    RetryOpenWithSameSource,
}

impl Bug {
    /// Every defect.
    pub const ALL: &[Self] = &[
        Self::VoteDuringPause,
        Self::CountTimedOutMember,
        Self::CountLateMember,
        Self::CountUnrecoveredMember,
        Self::ReadOneMember,
        Self::TakeLowestHead,
        Self::TakeDeclaredHead,
        Self::AcceptFoldedHead,
        Self::ChainOnUndeclaredRecords,
        Self::ShareListCursor,
        Self::ReplaceWithLowerRank,
        Self::AcknowledgeBeforeFsync,
        Self::SendBeforeWrite,
        Self::SkipFence,
        Self::ResendDifferentBytes,
        Self::SendWithoutCredit,
        Self::ExchangeBeforeSettlement,
        Self::IgnoreLostReply,
        Self::WithholdFromQuorum,
        Self::DiscardOverdueCopy,
        Self::SkipLaterCopyPass,
        Self::InstallUnsyncedCopy,
        Self::StageWithoutOwnChanges,
        Self::ResolveAfterStop,
        Self::ResolveAtOneAck,
        Self::VoteBeforeCatchUp,
        Self::CatchUpFromOnePeer,
        Self::IgnoreIncarnations,
        Self::ReuseIncarnation,
        Self::PromiseOnlyOnOpen,
        Self::AdoptLongestLog,
        Self::SkipStartRecordQuorum,
        Self::FoldUndeclaredRecords,
        Self::ServeReadsAtAnyHead,
        Self::SkipFsyncOnRecovery,
        Self::SkipImageFsync,
        Self::IdleLogIsAbsent,
        Self::OldestRunWins,
        Self::DropEmptyEntryEarly,
        Self::CountReplacedEntry,
        Self::ExposeEntryOfOlderRun,
        Self::IgnoreLostIndexBlock,
        Self::ForgetDeferredLeaf,
        Self::EvictChangedLog,
        Self::DropTailAtCheckpoint,
        Self::CommitAheadOfWal,
        Self::ReplayFromLastCapture,
        Self::FailedFoldReleasesWal,
        Self::SkipDirectoryFsyncAtCommit,
        Self::RemoveFilesDuringReads,
        Self::ReopenFilesForEachSlice,
        Self::CopiesInSnapshot,
        Self::CompleteBeforeCopy,
        Self::ReportCopyBeforeFsync,
        Self::QuorumOfOldSetOnly,
        Self::QuorumOfNewSetOnly,
        Self::CombineConfigEpochs,
        Self::CopyBeforeJointEpoch,
        Self::CopyFromUnrecoveredMember,
        Self::CopyFromOldIncarnation,
        Self::CopyWithoutPromises,
        Self::RestartCoversOneSet,
        Self::CompleteOnLearnerCopy,
        Self::FinalMergeWithoutPromises,
        Self::JointQuorumWithLearner,
        Self::RestartWaitsForLearner,
        Self::JointBeforeLearnerCopy,
        Self::NoVoteBeforeFinalMerge,
        Self::QuorumOfNewestEpochOnly,
        Self::AdoptOtherIncarnation,
        Self::AcceptSecondNonce,
        Self::SkipIncarnationAfterLoss,
        Self::CompareOnlyNumbers,
        Self::ExportUnconfirmedTail,
        Self::RecoverBeforeAttemptTimeout,
        Self::PrefetchUndeclaredTail,
        Self::PrefetchWithinBatch,
        Self::KeepPagesOfOtherTimeline,
        Self::KeepPagesBeyondFile,
        Self::KeepPagesWithOtherChecksum,
        Self::KeepChangedPages,
        Self::KeepCopyWithoutValidation,
        Self::KeepClosedPagesAtAnyHead,
        Self::AssumeCleanClose,
        Self::DecideTailUnderPromise,
        Self::MergeFirstPageOnly,
        Self::DigestWithoutPromise,
        Self::DigestWithoutHead,
        Self::TrustEmptyDirectory,
        Self::AnnounceDuringDoubleLoss,
        Self::KeepAbandonedLogs,
        Self::OverwritePendingToken,
        Self::AcceptLossWithoutLearner,
        Self::RetryOpenWithSameSource,
    ];

    /// Returns the defect with the variant name `name`.
    pub fn find_by_name(name: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|bug| format!("{bug:?}") == name)
    }
}

#[cfg(all(feature = "instrumentation", debug_assertions))]
mod implementation {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use super::Bug;

    /// Returns the initial bug of every thread, with which a test starts a real process.
    fn read_environment_bug() -> Option<Bug> {
        let name = std::env::var("PAGEGATE_DELIBERATE_BUG").ok()?;
        Some(Bug::find_by_name(&name).expect("PAGEGATE_DELIBERATE_BUG names no variant of Bug"))
    }

    thread_local! {
        static BUG: Cell<Option<Bug>> = Cell::new(read_environment_bug());
        static BRANCH_COUNTS: RefCell<BTreeMap<&'static str, u64>> = RefCell::default();
    }

    /// Selects the bug of the current thread.
    pub fn set_bug(bug: Option<Bug>) {
        BUG.set(bug);
    }

    /// Returns whether `bug` is selected.
    pub fn has_bug(bug: Bug) -> bool {
        BUG.get() == Some(bug)
    }

    /// Counts one execution of the branch `name`.
    pub fn count_branch(name: &'static str) {
        BRANCH_COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
    }

    /// Returns and resets the current thread's branch counts.
    pub fn take_branch_counts() -> BTreeMap<&'static str, u64> {
        BRANCH_COUNTS.take()
    }

    /// Replaces the current thread's branch counts.
    pub fn set_branch_counts(counts: BTreeMap<&'static str, u64>) {
        BRANCH_COUNTS.set(counts);
    }
}

#[cfg(not(all(feature = "instrumentation", debug_assertions)))]
mod implementation {
    /// Returns `false`.
    #[inline(always)]
    pub const fn has_bug(_bug: super::Bug) -> bool {
        false
    }

    /// Does nothing.
    #[inline(always)]
    pub const fn count_branch(_name: &'static str) {}
}

pub use implementation::*;
