//! Scenarios of folded logs and snapshots.

use super::{ALL_NODES, branch_goals, build_base, plan_writer};
use crate::scenario::{Budget, HostPlan, Scenario};
use crate::setup::SetupStep::{Checkpoint, Commit};

pub fn list_small() -> Vec<Scenario> {
    vec![
        build_fold_takeover(),
        build_fold_reads(),
        build_partial_snapshot(),
        build_resumed_snapshot(),
        build_full_snapshot(),
        build_page_damage(),
    ]
}

pub fn list_large() -> Vec<Scenario> {
    let mut takeover = Scenario { name: "fold-takeover-large", ..build_fold_takeover() };
    (takeover.budget.capture_count, takeover.hosts[1].commit_count) = (2, 1);
    let mut partial = Scenario { name: "partial-snapshot-large", ..build_partial_snapshot() };
    (partial.faulty_nodes, partial.budget.node_timeout_count) = (ALL_NODES, 1);
    let mut resumed = Scenario { name: "resumed-snapshot-large", ..build_resumed_snapshot() };
    (resumed.budget.reconnect_count, resumed.budget.duplicate_count) = (1, 0);
    vec![takeover, partial, resumed]
}

/// Any node folds at any time during a takeover.
fn build_fold_takeover() -> Scenario {
    let hosts = [plan_writer(1, 2, ALL_NODES), plan_writer(2, 0, ALL_NODES)];
    Scenario {
        budget: Budget { capture_count: 1, ..Budget::default() },
        has_unlimited_duplicates: true,
        goals: branch_goals!["model: records folded", "replica: conflicting tail replaced"],
        ..build_base("fold-takeover", &hosts)
    }
}

/// Nodes fold past the head of a read that is in flight.
fn build_fold_reads() -> Scenario {
    let reader = HostPlan { can_read: true, can_close: true, ..plan_writer(1, 3, &[1, 2]) };
    Scenario {
        budget: Budget { capture_count: 2, ..Budget::default() },
        has_unlimited_duplicates: true,
        goals: branch_goals!["replica: read served at a later base", "model: pages read"],
        ..build_base("fold-reads", &[reader])
    }
}

/// Node 2 lags behind its peers' folded base. It catches up from a partial snapshot while the owner
/// commits, and it folds and restarts at any time.
fn build_partial_snapshot() -> Scenario {
    let mut scenario = build_base("partial-snapshot", &[plan_writer(1, 5, ALL_NODES)]);
    scenario.setup.extend([Checkpoint { node: 2 }, Commit { host: 0, nodes: ALL_NODES }]);
    scenario.setup.extend([Commit { host: 0, nodes: &[0, 1] }; 2]);
    scenario.setup.extend([Checkpoint { node: 0 }, Checkpoint { node: 1 }]);
    (scenario.budget.capture_count, scenario.budget.restart_count) = (1, 1);
    scenario.faulty_nodes = &[2];
    scenario.goals = branch_goals![
        "catch-up: partial snapshot installed",
        "catch-up: buffered record appended",
        "model: records folded",
    ];
    scenario
}

/// Node 2 copies one page or record with each request, while its sources fold and the owner commits. Any
/// message can arrive twice.
fn build_resumed_snapshot() -> Scenario {
    let mut scenario = build_base("resumed-snapshot", &[plan_writer(1, 4, ALL_NODES)]);
    scenario.setup.extend([Commit { host: 0, nodes: &[0, 1] }; 2]);
    scenario.setup.extend([Checkpoint { node: 0 }, Checkpoint { node: 1 }]);
    scenario.budget = Budget { capture_count: 1, duplicate_count: 1, ..Budget::default() };
    scenario.copy_request_bytes = 1;
    scenario.goals = branch_goals![
        "copy: pass continued at a later state",
        "copy: changed pages fetched again",
        "catch-up: partial snapshot installed",
    ];
    scenario
}

/// A node rolls back while another folds and the owner commits.
fn build_full_snapshot() -> Scenario {
    let mut scenario = build_base("full-snapshot", &[plan_writer(1, 2, &[0, 1])]);
    (scenario.budget.capture_count, scenario.budget.rollback_count) = (1, 1);
    scenario.goals =
        branch_goals!["catch-up: full snapshot installed", "model: damaged node votes again"];
    scenario
}

/// A node replaces damaged pages with a peer's copy while the owner commits and nodes fold.
fn build_page_damage() -> Scenario {
    let budget = Budget {
        page_damage_count: 1,
        capture_count: 1,
        node_timeout_count: 1,
        ..Budget::default()
    };
    Scenario {
        budget,
        goals: branch_goals![
            "catch-up: damaged pages replaced",
            "comparison: lagging log found",
            "model: ticket resolved",
        ],
        ..build_base("page-damage", &[plan_writer(1, 2, ALL_NODES)])
    }
}
