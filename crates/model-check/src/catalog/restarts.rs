//! Scenarios of restarts on intact, old and empty disks.

use super::{ALL_NODES, branch_goals, build_base, plan_writer};
use crate::scenario::{Budget, Goal, Scenario};
use crate::setup::SetupStep::{Commit, Restart, StartCopy};

pub fn list_small() -> Vec<Scenario> {
    vec![
        build_rollback(),
        build_rollback_takeover(),
        build_digests(),
        build_two_rollbacks(),
        build_missing_mount(),
        build_overlapping_restarts(),
        build_two_restarts(),
        build_running_copy(),
        build_return_of_the_original(),
        build_simultaneous_copies(),
    ]
}

pub fn list_large() -> Vec<Scenario> {
    let mut takeover = Scenario { name: "rollback-takeover-large", ..build_rollback_takeover() };
    takeover.faulty_nodes = ALL_NODES;
    takeover.hosts[0].nodes = ALL_NODES;
    let mut rollbacks = Scenario { name: "two-rollbacks-large", ..build_two_rollbacks() };
    (rollbacks.faulty_nodes, rollbacks.hosts[0].nodes) = (ALL_NODES, ALL_NODES);
    rollbacks.budget.backup_count = 1;
    let mut overlap =
        Scenario { name: "overlapping-restarts-large", ..build_overlapping_restarts() };
    (overlap.faulty_nodes, overlap.hosts[0].nodes) = (ALL_NODES, ALL_NODES);
    let mut power_loss = Scenario { name: "power-loss", ..build_two_restarts() };
    power_loss.hosts[0].commit_count = 2;
    power_loss.setup.push(Restart { node: 0 });
    let mut copy = Scenario { name: "running-copy-large", ..build_running_copy() };
    copy.hosts[0].nodes = &[0, 1, 3];
    let mut mount = Scenario { name: "missing-mount-large", ..build_missing_mount() };
    mount.budget.restart_count = 1;
    // The third process finds that the first two have taken one incarnation number.
    let budget = Budget { restart_count: 3, ..Budget::default() };
    let crash_loop = Scenario { name: "crash-loop", budget, ..build_missing_mount() };
    vec![takeover, rollbacks, mount, crash_loop, overlap, power_loss, copy]
}

const ALL_RECOVERED: Goal = Goal {
    name: "all nodes vote after the last restart",
    condition: |cluster, state| {
        state.budget.restart_count + state.budget.rollback_count == 0
            && cluster.iter_nodes(state).all(|node| node.vote.is_some())
    },
};

/// While the owner commits, any node returns with an empty disk or any earlier one.
fn build_rollback() -> Scenario {
    Scenario {
        budget: Budget {
            rollback_count: 1,
            backup_count: 1,
            duplicate_count: 1,
            ..Budget::default()
        },
        goals: branch_goals![
            "model: ticket resolved",
            "model: damaged node votes again",
            "restart: rollback detected",
            "restart: withheld incarnation announced",
            "quorum: vote of an old incarnation excluded",
        ],
        ..build_base("rollback", &[plan_writer(1, 2, ALL_NODES)])
    }
}

/// The node that rolls back learns what it has lost from digests.
fn build_digests() -> Scenario {
    let mut scenario = Scenario { name: "digests", page_length: 1, ..build_rollback_takeover() };
    scenario.goals.extend(branch_goals![
        "restart: equal leaf skipped",
        "restart: summary continued in another page"
    ]);
    scenario
}

/// The only node that both generations reach rolls back, and can lose its promise or a commit.
fn build_rollback_takeover() -> Scenario {
    Scenario {
        budget: Budget { rollback_count: 1, ..Budget::default() },
        faulty_nodes: &[1],
        goals: branch_goals![
            "model: ticket resolved",
            "model: damaged node votes again",
            "quorum: vote of an old incarnation excluded",
        ],
        ..build_base("rollback-takeover", &[plan_writer(1, 2, &[0, 1]), plan_writer(2, 0, &[1, 2])])
    }
}

/// Both holders of a commit roll back in turn, or one of them does twice.
fn build_two_rollbacks() -> Scenario {
    let mut scenario = build_base("two-rollbacks", &[plan_writer(1, 2, &[0, 1])]);
    (scenario.budget.rollback_count, scenario.faulty_nodes) = (2, &[0, 1]);
    scenario.goals.push(ALL_RECOVERED);
    scenario
}

/// A node starts on an empty disk and on its own in any order. The announcements of the first
/// process can arrive after those of the second.
fn build_missing_mount() -> Scenario {
    Scenario {
        budget: Budget { rollback_count: 2, ..Budget::default() },
        faulty_nodes: &[0],
        goals: vec![ALL_RECOVERED],
        ..build_base("missing-mount", &[plan_writer(1, 1, ALL_NODES)])
    }
}

/// A rollback and an intact restart overlap, in any order, while the owner commits.
fn build_overlapping_restarts() -> Scenario {
    let mut scenario = build_base("overlapping-restarts", &[plan_writer(1, 2, &[0, 1])]);
    (scenario.budget.rollback_count, scenario.budget.restart_count) = (1, 1);
    scenario.faulty_nodes = &[0, 1];
    let two_restarting = Goal {
        name: "two nodes restart at once",
        condition: |cluster, state| {
            cluster.iter_nodes(state).filter(|node| node.vote.is_none()).count() == 2
        },
    };
    scenario.goals.extend([two_restarting, ALL_RECOVERED]);
    scenario
}

/// A resolved commit is on nodes 0 and 1, and nodes 1 and 2 have just restarted. The owner
/// commits to nodes 0 and 2.
fn build_two_restarts() -> Scenario {
    let mut scenario = build_base("two-restarts", &[plan_writer(1, 3, &[0, 2])]);
    scenario.setup.push(Commit { host: 0, nodes: &[0, 1] });
    scenario.setup.extend([1, 2].map(|node| Restart { node }));
    scenario.goals = branch_goals!["restart: log below its required rank"];
    scenario.goals.push(ALL_RECOVERED);
    scenario
}

/// A copy of node 0 starts beside it, and the owner commits to node 1 and to the copy.
fn build_running_copy() -> Scenario {
    let mut scenario = build_base("running-copy", &[plan_writer(1, 2, &[1, 3])]);
    (scenario.copied_node, scenario.max_incarnation) = (Some(0), 2);
    (scenario.budget.node_timeout_count, scenario.faulty_nodes) = (1, &[0]);
    scenario.setup.push(StartCopy { is_recovered: false });
    scenario.goals.extend(branch_goals!["restart: repeated after another process's announcement"]);
    scenario
}

/// A resolved commit is on node 1 and the copy of node 0. The original finds the copy's incarnation
/// and takes over again, while the owner commits once more to node 1 and the copy.
fn build_return_of_the_original() -> Scenario {
    let mut scenario = build_base("return-of-the-original", &[plan_writer(1, 3, &[1, 3])]);
    (scenario.copied_node, scenario.max_incarnation) = (Some(0), 3);
    (scenario.budget.node_timeout_count, scenario.faulty_nodes) = (1, &[0]);
    scenario.setup.extend([StartCopy { is_recovered: true }, Commit { host: 0, nodes: &[1, 3] }]);
    scenario.goals.push(Goal {
        name: "the original votes with a higher incarnation than the copy",
        condition: |cluster, state| {
            cluster.get_node(state, 0).incarnations.is_some_and(|known| known.slots[0] == 3)
        },
    });
    scenario
}

/// Node 0 restarts while its copy starts, so both processes pick the same number.
fn build_simultaneous_copies() -> Scenario {
    let mut scenario = build_base("simultaneous-copies", &[plan_writer(1, 2, &[1, 3])]);
    (scenario.copied_node, scenario.max_incarnation) = (Some(0), 2);
    scenario.setup.extend([StartCopy { is_recovered: false }, Restart { node: 0 }]);
    scenario.goals.extend(branch_goals!["restart: repeated after another process's announcement"]);
    scenario
}
