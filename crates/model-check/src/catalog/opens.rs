//! Scenarios of rival generations, without restarts.

use std::time::Duration;

use pagegate_replication::client::OpenMode;

use super::{ALL_NODES, branch_goals, build_base, plan_writer};
use crate::scenario::{Goal, HostPlan, Scenario};
use crate::setup::SetupStep::{Close, Commit, Open, Prepare};

pub fn list_small() -> Vec<Scenario> {
    vec![
        build_takeover(),
        build_rival_creates(),
        build_rival_opens(),
        build_abandoned_tail(),
        build_delete(),
        build_contested_delete(),
        build_recreate(),
        build_chunks(),
        build_reads(),
        build_takeover_reads(),
        build_retries(),
    ]
}

pub fn list_large() -> Vec<Scenario> {
    let mut creates = Scenario { name: "rival-creates-large", ..build_rival_creates() };
    creates.hosts[0].nodes = ALL_NODES;
    let mut opens = Scenario { name: "rival-opens-large", ..build_rival_opens() };
    opens.hosts[1].nodes = ALL_NODES;
    let mut chunks = Scenario { name: "chunks-large", ..build_chunks() };
    chunks.hosts[0].nodes = ALL_NODES;
    let mut reads = Scenario { name: "takeover-reads-large", ..build_takeover_reads() };
    (reads.hosts[0].nodes, reads.hosts[1].can_read) = (ALL_NODES, true);
    vec![creates, opens, chunks, reads]
}

const UNRESOLVED_COMMIT_ADOPTED: Goal = Goal {
    name: "host 1 recovers a commit whose ticket has not resolved",
    condition: |cluster, state| {
        let [old, new] = [0, 1].map(|index| cluster.get_host(state, index).resolved.as_ref());
        old.zip(new).is_some_and(|(old, new)| old.durable != new.recovered)
    },
};

/// The owner commits while a new generation opens and commits.
fn build_takeover() -> Scenario {
    let hosts = [plan_writer(1, 2, ALL_NODES), plan_writer(2, 1, ALL_NODES)];
    let mut scenario =
        Scenario { has_unlimited_duplicates: true, ..build_base("takeover", &hosts) };
    scenario.goals = branch_goals![
        "model: ticket resolved",
        "replica: conflicting tail replaced",
        "replica: gap",
        "catch-up: record installed",
    ];
    scenario.goals.push(UNRESOLVED_COMMIT_ADOPTED);
    scenario
}

/// Two hosts create the database with the same counter. The loser tries a higher generation.
fn build_rival_creates() -> Scenario {
    let loser = HostPlan { retry_count: 1, ..plan_writer(1, 0, &[0, 1]) };
    Scenario {
        has_unlimited_duplicates: true,
        setup: Vec::new(),
        goals: branch_goals!["open: retried with a higher generation", "model: ticket resolved"],
        ..build_base("rival-creates", &[loser, plan_writer(1, 1, ALL_NODES)])
    }
}

/// The owner died with a commit on node 0 alone. Two hosts open at once.
fn build_rival_opens() -> Scenario {
    let hosts = [plan_writer(1, 2, &[]), plan_writer(2, 0, &[1, 2]), plan_writer(3, 0, ALL_NODES)];
    let mut scenario = build_base("rival-opens", &hosts);
    scenario.has_unlimited_duplicates = true;
    scenario.setup.extend([Commit { host: 0, nodes: &[0] }, Close { host: 0, nodes: &[] }]);
    scenario.goals =
        branch_goals!["replica: conflicting tail replaced", "catch-up: record installed"];
    scenario
}

/// Node 0 has the longest log, but the others have a newer generation, which is still writing.
/// A third generation opens.
fn build_abandoned_tail() -> Scenario {
    let hosts =
        [plan_writer(1, 4, &[]), plan_writer(2, 2, ALL_NODES), plan_writer(3, 0, ALL_NODES)];
    let mut scenario = build_base("abandoned-tail", &hosts);
    scenario.has_unlimited_duplicates = true;
    scenario.setup.extend([Commit { host: 0, nodes: &[0] }; 3]);
    scenario.setup.extend([
        Close { host: 0, nodes: &[] },
        Open { host: 1, nodes: &[1, 2] },
        Commit { host: 1, nodes: &[1, 2] },
    ]);
    scenario.goals = branch_goals!["model: ticket resolved", "catch-up: record installed"];
    scenario
}

/// An open of an existing database races a delete.
fn build_delete() -> Scenario {
    let opener = HostPlan { mode: OpenMode::Existing, ..plan_writer(2, 0, ALL_NODES) };
    let deleter = HostPlan { mode: OpenMode::Delete, ..plan_writer(3, 0, ALL_NODES) };
    Scenario {
        goals: branch_goals![
            "model: database deleted",
            "model: database not found",
            "open: replicas disagree on existence",
        ],
        ..build_base("delete", &[plan_writer(1, 1, &[]), opener, deleter])
    }
}

/// Node 1 can copy a delete from node 0 after it promised a generation that adopts the log before
/// the delete. A third host asks those two nodes whether the database exists.
fn build_contested_delete() -> Scenario {
    let deleter = HostPlan { mode: OpenMode::Delete, ..plan_writer(2, 0, &[0, 1]) };
    let observer = HostPlan { mode: OpenMode::Existing, ..plan_writer(4, 0, &[0, 1]) };
    let hosts = [plan_writer(1, 1, &[]), deleter, plan_writer(3, 0, &[1, 2]), observer];
    let mut scenario = build_base("contested-delete", &hosts);
    scenario.setup.push(Prepare { host: 1, nodes: &[0, 1] });
    scenario.setup.push(Prepare { host: 2, nodes: &[1, 2] });
    (scenario.faulty_nodes, scenario.budget.node_timeout_count) = (&[1], 2);
    scenario.goals = branch_goals![
        "comparison: lagging log found",
        "catch-up: record installed",
        "model: database not found",
    ];
    scenario
}

/// Node 2 missed a delete. The old owner still commits while another host creates the name again.
fn build_recreate() -> Scenario {
    let deleter = HostPlan { mode: OpenMode::Delete, ..plan_writer(2, 0, &[]) };
    let creator = HostPlan { can_read: true, ..plan_writer(3, 1, ALL_NODES) };
    let mut scenario = build_base("recreate", &[plan_writer(1, 2, ALL_NODES), deleter, creator]);
    scenario.has_unlimited_duplicates = true;
    scenario.setup.push(Open { host: 1, nodes: &[0, 1] });
    scenario.goals = branch_goals!["model: pages read", "catch-up: record installed"];
    scenario
}

/// Every commit is a chunk and a batch. A new generation opens in the middle of one.
fn build_chunks() -> Scenario {
    let hosts = [plan_writer(1, 2, &[0, 1]), plan_writer(2, 0, ALL_NODES)];
    let mut scenario = Scenario { has_unlimited_duplicates: true, ..build_base("chunks", &hosts) };
    scenario.client_options.chunk_bytes = 1;
    scenario.goals = branch_goals![
        "flusher: chunk sealed",
        "model: ticket resolved",
        "model: start record follows a chunk",
    ];
    scenario
}

/// The owner commits and reads. The read goes first to node 0, which lags.
fn build_reads() -> Scenario {
    let reader = HostPlan { can_read: true, preferred_node: Some(0), ..plan_writer(1, 3, &[0, 2]) };
    let mut scenario = build_base("reads", &[reader]);
    scenario.setup.push(Commit { host: 0, nodes: &[1, 2] });
    scenario.budget.host_timeout_count = 1;
    scenario.goals = branch_goals![
        "model: pages read",
        "replica: read refused for its head",
        "read: moved to another replica",
    ];
    scenario
}

/// The owner commits and reads while a new generation opens and overwrites the pages.
fn build_takeover_reads() -> Scenario {
    let reader = HostPlan { can_read: true, ..plan_writer(1, 2, &[1, 2]) };
    Scenario {
        has_unlimited_duplicates: true,
        goals: branch_goals!["model: pages read", "replica: previous owner notified"],
        ..build_base("takeover-reads", &[reader, plan_writer(2, 1, ALL_NODES)])
    }
}

/// One host opens and commits through timeouts of its start record, resends and a reconnect.
fn build_retries() -> Scenario {
    let writer = HostPlan { retry_count: 1, ..plan_writer(2, 1, &[0, 1]) };
    let mut scenario = build_base("retries", &[plan_writer(1, 1, &[]), writer]);
    scenario.faulty_nodes = &[];
    scenario.host_clock_step = Duration::from_secs(3);
    (scenario.budget.host_timeout_count, scenario.budget.reconnect_count) = (1, 1);
    scenario.goals = branch_goals![
        "open: start record timed out",
        "flusher: head requested after a loss",
        "flusher: record resent",
        "model: ticket resolved",
    ];
    scenario
}
