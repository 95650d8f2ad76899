//! The fixed seeds that take points. `simulation/bugs.rs` proves that their checks can fail.
#![cfg(debug_assertions)]

use pagegate_simulation::{RunOptions, run_seeds};

#[test]
fn each_consistent_point_has_every_earlier_ticket_and_no_later_commit() {
    let report =
        run_seeds(0..400, RunOptions { has_points: true, ..RunOptions::default() }, |_| ());
    assert!(report.failures.is_empty(), "{report}");
    let (count, seed_count) = report.branch_counts["point: consistent shard verified"];
    assert!(seed_count == 400 && count > 10 * seed_count, "{count} shards in {seed_count} seeds");
}
