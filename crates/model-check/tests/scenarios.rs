//! Every small scenario is searched completely, violates nothing and reaches its goals.
#![cfg(debug_assertions)]

use std::time::Duration;

use pagegate_model_check::{CheckOptions, check_scenario, find_scenario, list_small_scenarios};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OPTIONS: CheckOptions =
    CheckOptions { bug: None, thread_count: 2, is_breadth_first: false, timeout: None };

/// Defines one test for each scenario. An underscore in `name` stands for a hyphen.
macro_rules! define_scenario_tests {
    ($($name:ident,)*) => {
        mod small_scenarios_pass_exhaustively {
            $(#[test]
            fn $name() {
                super::assert_scenario_passes(&stringify!($name).replace('_', "-"));
            })*
        }

        #[test]
        fn every_small_scenario_has_a_test() {
            let names = list_small_scenarios().into_iter().map(|it| it.name.replace('-', "_"));
            assert_eq!(names.collect::<Vec<_>>(), [$(stringify!($name)),*]);
        }
    };
}

define_scenario_tests! {
    takeover, rival_creates, rival_opens, abandoned_tail, delete, contested_delete, recreate,
    chunks, reads, takeover_reads, retries, rollback, rollback_takeover, digests, two_rollbacks,
    missing_mount, overlapping_restarts, two_restarts, running_copy,
    return_of_the_original, simultaneous_copies, fold_takeover, fold_reads, partial_snapshot, resumed_snapshot, full_snapshot,
    page_damage, learner, replacement, joint_quorums, copied_promise, earlier_epoch, abort,
    rollback_during_copy, rollback_after_copy, stale_host,
}

fn assert_scenario_passes(name: &str) {
    let report = check_scenario(find_scenario(name).unwrap(), OPTIONS);
    println!("{report}");
    assert!(report.has_passed(), "{report}");
}

#[test]
fn truncated_search_does_not_pass() {
    let options = CheckOptions { timeout: Some(Duration::ZERO), ..OPTIONS };
    let report = check_scenario(find_scenario("chunks-large").unwrap(), options);
    assert!(!report.is_exhaustive && !report.has_passed(), "{report}");
}

#[test]
fn scenario_that_misses_a_goal_does_not_pass() {
    let mut scenario = find_scenario("rollback").unwrap();
    scenario.budget.rollback_count = 0;
    let report = check_scenario(scenario, OPTIONS);
    assert!(report.is_exhaustive && !report.has_passed(), "{report}");
    assert!(report.unreached_goals.contains(&"model: damaged node votes again"), "{report}");
}
