//! The scenarios. Each function's comment states what its scenario explores; the values are the
//! exact bounds. A large variant changes the bounds of the small one.

mod compaction;
mod membership;
mod opens;
mod restarts;

use std::time::Duration;

use pagegate_replication::client::{ClientOptions, OpenMode};

use crate::process::Address;
use crate::scenario::{Budget, HostPlan, Scenario};
use crate::setup::SetupStep::{Commit, Open};

const ALL_NODES: &[Address] = &[0, 1, 2];

/// Builds the goals that the named `count_branch` calls execute.
macro_rules! branch_goals {
    ($($name:literal),* $(,)?) => {
        vec![$(crate::scenario::Goal {
            name: $name,
            condition: |cluster, state| cluster.has_executed(state, $name),
        }),*]
    };
}
use branch_goals;

/// Returns the plan of a host that opens without a retry and commits `commit_count` times.
fn plan_writer(counter_hint: u64, commit_count: u8, nodes: &'static [Address]) -> HostPlan {
    HostPlan {
        mode: OpenMode::ExistingOrCreate,
        counter_hint,
        nodes,
        retry_count: 0,
        commit_count,
        can_read: false,
        preferred_node: None,
        can_close: false,
        can_adopt_maps: true,
    }
}

/// Returns a scenario without faults. Host 0 has opened, and its first commit is on all nodes.
fn build_base(name: &'static str, hosts: &[HostPlan]) -> Scenario {
    Scenario {
        name,
        budget: Budget::default(),
        has_unlimited_duplicates: false,
        faulty_nodes: ALL_NODES,
        replacements: &[],
        may_delete_retired_logs: false,
        copied_node: None,
        max_incarnation: u32::MAX,
        copy_request_bytes: u64::MAX,
        page_length: usize::MAX,
        hosts: hosts.to_vec(),
        setup: vec![Open { host: 0, nodes: ALL_NODES }, Commit { host: 0, nodes: ALL_NODES }],
        goals: branch_goals!["model: ticket resolved"],
        client_options: ClientOptions::default(),
        host_clock_step: Duration::from_secs(1),
    }
}

/// Lists the scenarios that the tests check.
pub fn list_small_scenarios() -> Vec<Scenario> {
    [
        opens::list_small(),
        restarts::list_small(),
        compaction::list_small(),
        membership::list_small(),
    ]
    .concat()
}

/// Lists the scenarios that take too long for the tests.
pub fn list_large_scenarios() -> Vec<Scenario> {
    [
        opens::list_large(),
        restarts::list_large(),
        compaction::list_large(),
        membership::list_large(),
    ]
    .concat()
}

/// Returns the small or large scenario `name`.
pub fn find_scenario(name: &str) -> Result<Scenario, String> {
    let scenarios = [list_small_scenarios(), list_large_scenarios()].concat();
    let names: Vec<_> = scenarios.iter().map(|scenario| scenario.name).collect();
    let scenario = scenarios.into_iter().find(|scenario| scenario.name == name);
    scenario.ok_or_else(|| format!("scenario {name:?} is not one of {}", names.join(", ")))
}
