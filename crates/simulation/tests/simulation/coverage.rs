//! The fixed seeds, which must pass and reach every counted branch.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pagegate_simulation::{RunOptions, run_seeds, take_branch_counts};

use crate::{
    disk_failures, exports, fencing, flow_control, flushing, losses, membership, page_store,
    prefetches, regressions,
};

/// Adds the string literals in the arguments of each `count_branch` call under `path`.
fn collect_branch_names(path: &Path, names: &mut BTreeSet<String>) {
    let Ok(entries) = fs::read_dir(path) else {
        for call in fs::read_to_string(path).unwrap().split("count_branch(").skip(1) {
            let mut depth = 1;
            let is_end = |character| {
                depth += i32::from(character == '(') - i32::from(character == ')');
                depth == 0
            };
            let arguments = call.split(is_end).next().unwrap();
            names.extend(arguments.split('"').skip(1).step_by(2).map(str::to_owned));
        }
        return;
    };
    entries.for_each(|entry| collect_branch_names(&entry.unwrap().path(), names));
}

#[test]
fn the_fixed_seeds_pass_and_reach_every_fault_and_branch() {
    let mut report = run_seeds(0..1000, RunOptions::default(), |_| ());
    assert!(report.failures.is_empty(), "{report}");
    let options = RunOptions { has_points: true, ..RunOptions::default() };
    report.branch_counts.extend(run_seeds(0..1, options, |_| ()).branch_counts);
    let options = RunOptions { has_wake_times: true, ..RunOptions::default() };
    let wake_report = run_seeds(0..100, options, |_| ());
    assert!(wake_report.failures.is_empty(), "{wake_report}");
    report.branch_counts.extend(wake_report.branch_counts);
    let idle_report =
        run_seeds(0..150, RunOptions { evicts_logs: true, ..RunOptions::default() }, |_| ());
    assert!(idle_report.failures.is_empty(), "{idle_report}");
    report.branch_counts.extend(idle_report.branch_counts);

    // Fewer than one seed in 300 reaches the branches of these scenarios.
    flushing::a_large_batch_is_atomic_across_checkpoints_and_power_loss();
    flow_control::a_commit_does_not_wait_for_the_queue_of_a_slow_node_that_its_quorum_needs();
    losses::two_old_disks_wait_for_the_operator_and_then_yield_to_the_third();
    membership::a_node_with_a_full_wal_adopts_eight_maps_at_once_and_the_rest_later();
    regressions::a_retried_delete_keeps_a_database_that_a_rival_has_created_since();
    fencing::an_open_adopts_another_log_when_the_only_copy_of_its_first_choice_is_gone();
    fencing::a_copy_is_discarded_if_a_late_start_record_replaced_its_base();
    exports::an_attempt_that_is_acknowledged_after_its_timeout_does_not_become_an_owner();
    disk_failures::two_corrupted_images_beside_a_lagging_replica_serve_no_page();
    prefetches::changes_beyond_one_reply_are_removed_from_the_copy();
    prefetches::an_open_reads_the_changes_from_another_replica_if_the_first_fails();
    crate::staged_copies::a_copy_whose_files_cannot_be_written_starts_again();
    crate::idle_logs::a_lost_entry_is_lost_state_and_returns_from_the_peers();
    crate::idle_logs::a_lost_footer_is_lost_state_in_every_shard();
    crate::log_memory::an_emptied_node_copies_its_shards_in_turns();
    crate::log_memory::an_open_waits_while_open_databases_fill_the_memory_and_those_still_commit();
    crate::idle_logs::a_deleted_database_stays_deleted_and_frees_its_pages();
    page_store::the_scrub_rewrites_a_damaged_tail_from_memory();
    page_store::a_tail_that_is_damaged_at_a_start_is_lost_state();
    page_store::a_delete_ends_the_damage_of_a_database_that_no_node_has_intact();
    page_store::a_node_starts_from_either_copy_of_its_root_and_its_catalog();

    let mut names = BTreeSet::new();
    for directory in ["src", "../replication/src", "../engine/src", "../store/src"] {
        collect_branch_names(&Path::new(env!("CARGO_MANIFEST_DIR")).join(directory), &mut names);
    }
    for name in report
        .branch_counts
        .into_keys()
        .chain(take_branch_counts().into_keys())
        .collect::<BTreeSet<_>>()
    {
        assert!(names.remove(name), "the scan of the sources missed the branch {name:?}");
    }
    assert!(names.is_empty(), "no seed or scenario reached {names:?}");
}
