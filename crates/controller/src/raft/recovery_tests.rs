use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::alias::LeaderIdOf;
use pagegate_protocol::{ClusterMap, NodeId, NodeInfo, compute_checksum};

use super::file::{FormatError, StateFile};
use super::recovery::{Report, Reports};
use super::state::State;
use super::{Entry, LogId, Membership, Proposal, Types, Vote};
use crate::message::WaitReason;

fn build_ids(ids: &[u32]) -> BTreeSet<NodeId> {
    ids.iter().copied().map(NodeId).collect()
}

fn build_map(node_count: u32, version: u64) -> Arc<ClusterMap> {
    let build_node =
        |id| NodeInfo { id: NodeId(id), address: format!("node:{id}"), zone: id.to_string() };
    let map = ClusterMap::build((0..node_count).map(build_node).collect(), 4).unwrap();
    Arc::new(ClusterMap { version, ..map })
}

/// Returns the initial state of four nodes, of which 0, 1 and 2 vote.
fn build_initial_state() -> State {
    State::build(build_map(4, 1), build_ids(&[0, 1, 2]), 0, 0)
}

fn append_entry(state: &State, term: u64, payload: EntryPayload<Proposal, Membership>) -> State {
    let index = state.get_last_log_id().unwrap().index + 1;
    let log_id = LogId::new(LeaderIdOf::<Types> { term, node_id: NodeId(0) }, index);
    let mut state = State { vote: Vote::new_committed(term, NodeId(0)), ..state.clone() };
    state.entries.push(Entry { log_id, payload });
    state
}

fn append_map(state: &State, term: u64, base_version: u64, version: u64) -> State {
    let proposal = Proposal::from_maps(&build_map(4, base_version), &build_map(4, version));
    append_entry(state, term, EntryPayload::Normal(proposal))
}

fn append_membership(state: &State, voter_sets: &[&[u32]], learners: &[u32]) -> State {
    let voter_sets = voter_sets.iter().map(|ids| build_ids(ids)).collect();
    let membership = Membership::new_with_defaults(voter_sets, build_ids(learners));
    append_entry(state, 1, EntryPayload::Membership(membership))
}

fn apply_entries(state: &State) -> State {
    State { machine: state.build_last_machine(), ..state.clone() }
}

fn build_file(state: &State) -> StateFile {
    StateFile { state: Some(Arc::new(state.clone())), ..StateFile::default() }
}

fn build_stateless_report(map: Arc<ClusterMap>) -> Report {
    Report { file: StateFile::default(), map }
}

fn build_reports(states: &[(u32, &State)]) -> Reports {
    let build_report = |&(id, state): &(u32, &State)| {
        (
            NodeId(id),
            Report { file: build_file(state), ..build_stateless_report(state.machine.map.clone()) },
        )
    };
    Reports(states.iter().map(build_report).collect())
}

fn assert_waits(reports: &Reports, own_id: u32, expected_ids: &[u32]) {
    let expected = WaitReason::Peers(build_ids(expected_ids).into_iter().collect());
    assert_eq!(reports.merge_states(NodeId(own_id), false).err(), Some(expected));
}

#[test]
fn wiped_voter_recovers_the_entry_and_the_vote_that_one_peer_holds() {
    let initial = build_initial_state();
    let leader = append_map(&initial, 1, 1, 2);
    let candidate = State { vote: Vote::new(7, NodeId(2)), ..initial.clone() };
    assert_waits(&build_reports(&[(1, &initial), (2, &candidate)]), 1, &[0]);
    assert_waits(&build_reports(&[(1, &initial), (0, &leader)]), 1, &[2]);

    let reports = build_reports(&[(0, &leader), (1, &initial), (2, &candidate)]);
    let merged = reports.merge_states(NodeId(1), false).unwrap();
    assert_eq!((merged.vote, merged.get_last_log_id()), (candidate.vote, leader.get_last_log_id()));
}

#[test]
fn log_of_a_later_term_outranks_a_longer_one() {
    let initial = build_initial_state();
    let longer = append_map(&append_map(&initial, 1, 1, 2), 1, 2, 3);
    let later = append_map(&initial, 2, 1, 9);
    let reports = build_reports(&[(0, &longer), (1, &initial), (2, &later)]);
    assert_eq!(reports.merge_states(NodeId(1), false).unwrap().build_last_machine().map.version, 9);
}

#[test]
fn old_disk_follows_the_membership_to_the_current_voters() {
    let initial = build_initial_state();
    let joint = append_membership(&initial, &[&[0, 1, 2], &[0, 1, 3]], &[]);
    assert_waits(&build_reports(&[(0, &joint), (1, &initial), (2, &initial)]), 1, &[3]);

    let uncommitted = append_membership(&joint, &[&[0, 1, 3]], &[]);
    assert_waits(&build_reports(&[(0, &uncommitted), (1, &initial), (3, &joint)]), 1, &[2]);
    let reports = build_reports(&[(0, &apply_entries(&uncommitted)), (1, &initial), (3, &joint)]);
    assert!(reports.merge_states(NodeId(1), false).is_ok());
}

#[test]
fn only_a_node_outside_of_the_membership_joins_with_a_majority() {
    let initial = build_initial_state();
    let current = append_map(&initial, 1, 1, 2);
    assert_waits(&build_reports(&[(3, &initial), (0, &current)]), 3, &[1, 2]);
    let reports = build_reports(&[(3, &initial), (0, &current), (1, &initial)]);
    assert!(reports.merge_states(NodeId(3), false).is_ok());

    let with_learner = append_membership(&current, &[&[0, 1, 2]], &[3]);
    assert_waits(&build_reports(&[(3, &initial), (0, &with_learner), (1, &initial)]), 3, &[2]);
}

#[test]
fn intact_disk_needs_only_a_majority() {
    let state = append_map(&build_initial_state(), 1, 1, 2);
    assert!(build_reports(&[(1, &state)]).merge_states(NodeId(1), true).is_err());
    assert!(build_reports(&[(0, &state), (1, &state)]).merge_states(NodeId(1), true).is_ok());
}

#[test]
fn initial_state_needs_a_majority_of_all_nodes_and_no_newer_map() {
    let initial = State::build(build_map(7, 1), build_ids(&[0, 1, 2]), 0, 0);
    let mut reports = build_reports(&[(0, &initial), (1, &initial), (2, &initial)]);
    assert_waits(&reports, 0, &[3, 4, 5, 6]);
    reports.0.insert(NodeId(3), build_stateless_report(build_map(7, 1)));
    assert!(reports.merge_states(NodeId(0), false).is_ok());
    assert!(reports.build_reset_state(NodeId(0), &[4, 5, 6].map(NodeId)).is_err());

    reports.0.insert(NodeId(4), build_stateless_report(build_map(7, 5)));
    let expected = WaitReason::LostLog { log_version: 1, served_version: 5 };
    assert_eq!(reports.merge_states(NodeId(0), false).err(), Some(expected));
    let state = reports.build_reset_state(NodeId(0), &[5, 6].map(NodeId)).unwrap();
    assert_eq!(state.machine.map.version, 5 + (1 << 20));
}

#[test]
fn no_node_builds_a_first_state_although_every_node_has_reported() {
    for served_version in [0, 1] {
        let build_report = |id| (NodeId(id), build_stateless_report(build_map(4, served_version)));
        assert_waits(&Reports((0..3).map(build_report).collect()), 0, &[3]);
        let result = Reports((0..4).map(build_report).collect()).merge_states(NodeId(0), false);
        assert_eq!(result.err(), Some(WaitReason::LostLog { log_version: 0, served_version }));
    }
}

#[test]
fn reset_needs_every_node_and_outranks_the_map_of_a_lost_one() {
    let survivor = build_initial_state();
    let reports = build_reports(&[(1, &survivor)]);
    let error = reports.build_reset_state(NodeId(1), &[0, 2].map(NodeId)).unwrap_err();
    assert!(error.ends_with("`pagegate cluster reset-controller --lost 0,2,3`"), "{error}");

    let mut hidden = ClusterMap::clone(&survivor.machine.map);
    let (shard, config) = (pagegate_protocol::ShardId(0), hidden.shards[0]);
    let joining = (0..4).map(NodeId).find(|id| !config.contains(*id)).unwrap();
    hidden.begin_replacement(shard, config.members[0], joining).unwrap();
    let reset = reports.build_reset_state(NodeId(1), &[0, 2, 3].map(NodeId)).unwrap().machine.map;
    assert!(reset.version > hidden.version && hidden.check_successor(&reset).is_ok());
}

#[test]
fn reset_keeps_an_entry_that_may_have_been_committed() {
    let survivor = append_map(&build_initial_state(), 3, 1, 2);
    let state = build_reports(&[(1, &survivor)])
        .build_reset_state(NodeId(1), &[0, 2, 3].map(NodeId))
        .unwrap();
    assert_eq!(state.machine.map.version, 2 + (1 << 20));
    assert!(state.vote > survivor.vote && state.get_last_log_id() > survivor.get_last_log_id());
}

#[test]
fn proposal_on_a_replaced_map_is_not_applied() {
    let state = append_map(&append_map(&build_initial_state(), 1, 1, 2), 1, 1, 4);
    assert_eq!(state.build_last_machine().map.version, 2);
}

#[test]
fn state_file_detects_every_bit_flip_and_truncation_and_another_version() {
    let bytes = build_file(&append_map(&build_initial_state(), 1, 1, 2)).encode();
    assert_eq!(StateFile::decode(&bytes).unwrap().encode(), bytes);
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(StateFile::decode(&damaged).err(), Some(FormatError::Damaged));
        assert_eq!(StateFile::decode(&bytes[..bit / 8]).err(), Some(FormatError::Damaged));
    }
    let mut newer = bytes[..bytes.len() - 4].to_vec();
    newer[8] = 4;
    newer.extend(compute_checksum(&newer).to_le_bytes());
    assert_eq!(StateFile::decode(&newer).err(), Some(FormatError::UnsupportedVersion(4)));
}

#[test]
fn format_1_file_migrates_with_its_vote_log_and_map() {
    let bytes = include_bytes!("../../../cli/tests/formats/version-1/node-0/controller");
    let migrated = StateFile::decode(&StateFile::decode(bytes).unwrap().encode()).unwrap();
    let state = migrated.state.as_ref().unwrap();
    assert_eq!(
        state.get_effective_membership().voter_ids().collect::<BTreeSet<_>>(),
        build_ids(&[0, 1, 2])
    );
    let original = StateFile::decode(bytes).unwrap().state.unwrap();
    assert_eq!(format!("{state:?}"), format!("{original:?}"));
    assert_eq!((state.machine.map.nodes.len(), state.machine.next_node_id), (3, 4));
}

#[test]
fn entry_that_another_map_replaced_is_neither_recovered_nor_kept_by_a_reset() {
    let deposed = append_map(&build_initial_state(), 1, 1, 9);
    let mut reports = build_reports(&[(0, &deposed)]);
    reports.0.insert(NodeId(3), build_stateless_report(build_map(4, 8)));
    let state = reports.build_reset_state(NodeId(0), &[1, 2].map(NodeId)).unwrap();
    assert_eq!(state.machine.map.version, 8 + (1 << 20));

    reports.0.extend([1, 2].map(|id| (NodeId(id), build_stateless_report(build_map(4, 0)))));
    let expected = WaitReason::LostLog { log_version: 1, served_version: 8 };
    assert_eq!(reports.merge_states(NodeId(1), false).err(), Some(expected));
    reports.0.remove(&NodeId(3));
    assert_waits(&reports, 1, &[3]);
}

#[test]
fn sole_voter_needs_every_node_although_its_learner_has_reported() {
    let reset = State::build(build_map(4, 2), build_ids(&[0]), 1, 5);
    let with_learner = apply_entries(&append_membership(&reset, &[&[0]], &[1]));
    assert_waits(&build_reports(&[(0, &with_learner), (1, &with_learner)]), 0, &[2, 3]);
}
