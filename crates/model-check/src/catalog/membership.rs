//! Scenarios of membership changes. Unless stated otherwise, node 3 replaces node 2.

use super::{ALL_NODES, branch_goals, build_base, plan_writer};
use crate::controller::MapChange::{Advance, Begin};
use crate::process::Address;
use crate::scenario::{Goal, HostPlan, Scenario};
use crate::setup::SetupStep::{ChangeMap, Commit, Prepare};

const FOUR_NODES: &[Address] = &[0, 1, 2, 3];

pub fn list_small() -> Vec<Scenario> {
    vec![
        build_learner(),
        build_replacement(),
        build_joint_quorums(),
        build_copied_promise(),
        build_earlier_epoch(),
        build_abort(),
        build_rollback_during_copy(),
        build_rollback_after_copy(),
        build_stale_host(),
    ]
}

pub fn list_large() -> Vec<Scenario> {
    let mut replacement = Scenario { name: "replacement-large", ..build_replacement() };
    replacement.hosts[0].nodes = FOUR_NODES;
    let mut rollback =
        Scenario { name: "rollback-during-copy-large", ..build_rollback_during_copy() };
    (rollback.faulty_nodes, rollback.budget.backup_count) = (FOUR_NODES, 1);
    let mut learner = Scenario { name: "learner-rollback", ..build_replacement() };
    (learner.budget.rollback_count, learner.faulty_nodes) = (1, &[3]);
    vec![replacement, rollback, learner, build_joining_rollback(), build_rollback_to_old_epoch()]
}

const NEW_MEMBERS_VOTE: Goal = Goal {
    name: "the new members vote in the last epoch",
    condition: |cluster, state| {
        let config = cluster.get_config(state);
        let mut members =
            config.members.iter().map(|node| cluster.get_node(state, node.0 as usize));
        cluster.count_replacements(state) == cluster.context.scenario.replacements.len()
            && config.members.iter().any(|node| node.0 == 3)
            && members.all(|node| node.vote.is_some() && node.config_epoch == config.epoch)
    },
};

/// The index in the setup of [`build_joint`] between the learner's copy and the joint map.
const AFTER_LEARNER_COPY: usize = 3;

/// Returns a scenario in which the learner has made its copy. The joint map exists, and is known to
/// `informed_nodes` only.
fn build_joint(
    name: &'static str,
    hosts: &[HostPlan],
    informed_nodes: &'static [Address],
) -> Scenario {
    let mut scenario = Scenario { replacements: &[[2, 3]], ..build_base(name, hosts) };
    scenario.setup.push(ChangeMap { change: Begin, nodes: FOUR_NODES });
    scenario.setup.push(ChangeMap { change: Advance, nodes: informed_nodes });
    scenario.goals.push(NEW_MEMBERS_VOTE);
    scenario
}

/// Returns the plan of an owner that learns of no change after the setup, and commits once more.
fn plan_stale_writer(nodes: &'static [Address]) -> HostPlan {
    HostPlan { can_adopt_maps: false, ..plan_writer(1, 2, nodes) }
}

/// A whole replacement, while a stale owner commits to one staying member and the leaving one.
fn build_learner() -> Scenario {
    let mut scenario = build_base("learner", &[plan_stale_writer(&[0, 2])]);
    scenario.replacements = &[[2, 3]];
    scenario.setup.push(ChangeMap { change: Begin, nodes: &[] });
    scenario.goals.push(NEW_MEMBERS_VOTE);
    scenario
}

/// The joint epoch and its end, while an owner in the learner epoch commits to one staying member
/// and the leaving one.
fn build_replacement() -> Scenario {
    let mut scenario = build_joint("replacement", &[plan_stale_writer(&[0, 2])], &[]);
    scenario
        .goals
        .extend(branch_goals!["membership: copy complete", "membership: log below its final rank"]);
    scenario
}

/// The owner has the joint map and reaches nodes 0 and 2. It may return to their learner epoch,
/// which they leave at any point.
fn build_earlier_epoch() -> Scenario {
    let mut scenario = build_joint("earlier-epoch", &[plan_writer(1, 2, &[0, 2])], &[1, 3]);
    scenario.budget.host_timeout_count = 1;
    scenario.goals =
        branch_goals!["model: ticket resolved", "client: stalled session moved to another epoch"];
    scenario
}

/// Node 3 votes on a commit with nodes 0 and 2 before its final merge, and loses its disk.
fn build_joining_rollback() -> Scenario {
    let mut scenario =
        build_joint("joining-rollback", &[plan_writer(1, 2, &[0, 2, 3])], &[0, 2, 3]);
    (scenario.budget.rollback_count, scenario.faulty_nodes) = (1, &[3]);
    scenario.goals.extend(branch_goals!["model: damaged node votes again"]);
    scenario
}

/// The copy is complete. The owner commits to all but one staying member, in any of three epochs.
fn build_joint_quorums() -> Scenario {
    build_joint("joint-quorums", &[plan_writer(1, 2, &[0, 2, 3])], FOUR_NODES)
}

/// A new generation's promises are on nodes 0 and 2. The old one commits to nodes 1 and 3.
fn build_copied_promise() -> Scenario {
    let hosts = [plan_writer(1, 2, &[1, 3]), plan_stale_writer(&[0])];
    let mut scenario = build_joint("copied-promise", &hosts, ALL_NODES);
    scenario.setup.insert(AFTER_LEARNER_COPY, Prepare { host: 1, nodes: &[0, 2] });
    scenario.goals = vec![NEW_MEMBERS_VOTE];
    scenario
}

/// The replacement is aborted or completed, while the owner commits to nodes 0 and 3.
fn build_abort() -> Scenario {
    let mut scenario = build_joint("abort", &[plan_writer(1, 2, &[0, 3])], FOUR_NODES);
    scenario.budget.abort_count = 1;
    scenario.goals.push(Goal {
        name: "the joining node has left",
        condition: |cluster, state| {
            let node = cluster.get_node(state, 3);
            node.config_epoch == 4 && node.vote.is_none()
        },
    });
    scenario
}

/// A resolved commit is on nodes 0 and 2, and node 0 rolls back at any point of the replacement.
fn build_rollback_during_copy() -> Scenario {
    let mut scenario = build_joint("rollback-during-copy", &[plan_stale_writer(&[])], ALL_NODES);
    scenario.setup.insert(AFTER_LEARNER_COPY, Commit { host: 0, nodes: &[0, 2] });
    (scenario.budget.rollback_count, scenario.faulty_nodes) = (1, &[0]);
    scenario.goals = branch_goals!["model: damaged node votes again"];
    scenario.goals.push(NEW_MEMBERS_VOTE);
    scenario
}

/// Node 0 forgets the joint epoch at any point, while a stale owner commits to nodes 0 and 2.
fn build_rollback_to_old_epoch() -> Scenario {
    let mut scenario = build_joint("rollback-to-old-epoch", &[plan_stale_writer(&[0, 2])], &[]);
    (scenario.budget.rollback_count, scenario.faulty_nodes) = (1, &[0]);
    scenario.goals.extend(branch_goals!["model: damaged node votes again"]);
    scenario
}

/// The copy is complete, the owner commits to nodes 0 and 3, and node 0 returns to the joint epoch.
fn build_rollback_after_copy() -> Scenario {
    let mut scenario =
        build_joint("rollback-after-copy", &[plan_writer(1, 2, &[0, 3])], FOUR_NODES);
    scenario.setup.push(ChangeMap { change: Advance, nodes: &[3] });
    (scenario.budget.rollback_count, scenario.faulty_nodes) = (1, &[0]);
    scenario.goals.extend(branch_goals!["model: damaged node votes again"]);
    scenario
}

/// Node 2 has been replaced without its knowledge, and now replaces node 1. The owner still has
/// the first map, and commits to nodes 0 and 2.
fn build_stale_host() -> Scenario {
    let mut scenario = build_joint("stale-host", &[plan_stale_writer(&[0, 2])], &[0, 1, 3]);
    (scenario.replacements, scenario.may_delete_retired_logs) = (&[[2, 3], [1, 2]], true);
    scenario.setup.push(ChangeMap { change: Advance, nodes: &[0, 1, 3] });
    scenario.goals = branch_goals![
        "membership: rejoined with retired logs",
        "membership: retired shard deleted"
    ];
    scenario.goals.push(NEW_MEMBERS_VOTE);
    scenario
}
