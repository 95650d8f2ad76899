//! One committed revocation on the three members of a shard, and the command that waits for it.
//!
//! The map reaches any member at any time, or never. One disk at a time returns old or empty. The
//! command asks each member twice whether it has fsynced the revocation, and succeeds if the same
//! processes have confirmed both rounds. From then on no member may serve the credential.

use stateright::{Checker, Model, Property};

const MAX_RESTART_COUNT: u8 = 4;
const SAFETY: &str = "no member serves the revoked credential";
const GOAL: &str = "a member recovers from a lost disk after the command";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Knowledge {
    #[default]
    Absent,
    InMemory,
    Fsynced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    revocation: Knowledge,
    /// The peers whose answer to its probe it lacks. It serves clients once this is 0.
    missing_peer_mask: u8,
    has_lost_disk: bool,
    confirmed_round_count: u8,
    /// Whether another process has replaced the one that confirmed the first round.
    has_other_nonce: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    members: [Member; 3],
    restart_count: u8,
    has_succeeded: bool,
    has_later_loss: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    InstallMap,
    Fsync,
    Confirm,
    Restart { loses_disk: bool },
    ProbePeer(usize),
}

/// The rule, and simpler ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Complete,
    OneRound,
    IgnoresNonces,
    ConfirmsBeforeFsync,
    ProbeIgnoresRevocations,
    ServesWhileProbing,
}

impl Model for Rule {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        let restarts = [false, true].map(|loses_disk| Step::Restart { loses_disk });
        let steps = [Step::InstallMap, Step::Fsync, Step::Confirm].into_iter().chain(restarts);
        let steps = steps.chain((0..3).map(Step::ProbePeer));
        actions.extend(steps.flat_map(|step| (0..3).map(move |index| (index, step))));
    }

    fn next_state(&self, state: &State, (index, step): (usize, Step)) -> Option<State> {
        let (mut next, mut member) = (*state, state.members[index]);
        let round_count = if *self == Self::OneRound { 1 } else { 2 };
        let find_round =
            |state: &State| state.members.iter().map(|it| it.confirmed_round_count).min();
        match step {
            Step::InstallMap => member.revocation = member.revocation.max(Knowledge::InMemory),
            Step::Fsync if member.revocation == Knowledge::InMemory => {
                member.revocation = Knowledge::Fsynced;
            }
            Step::Confirm
                if !state.has_succeeded
                    && Some(member.confirmed_round_count) == find_round(state)
                    && (!member.has_other_nonce || *self == Self::IgnoresNonces)
                    && (member.revocation == Knowledge::Fsynced
                        || member.revocation == Knowledge::InMemory
                            && *self == Self::ConfirmsBeforeFsync) =>
            {
                member.confirmed_round_count += 1;
            }
            Step::Restart { loses_disk } if state.restart_count < MAX_RESTART_COUNT => {
                let is_other_loss =
                    |other: usize| other != index && state.members[other].has_lost_disk;
                if loses_disk && (0..3).any(is_other_loss) {
                    return None;
                } else if loses_disk || member.revocation == Knowledge::InMemory {
                    member.revocation = Knowledge::Absent;
                }
                member.has_lost_disk |= loses_disk;
                member.has_other_nonce = member.confirmed_round_count > 0;
                member.missing_peer_mask = 0b111 ^ 1 << index;
                next.restart_count += 1;
                next.has_later_loss |= loses_disk && state.has_succeeded;
            }
            Step::ProbePeer(peer)
                if member.missing_peer_mask & 1 << peer != 0
                    && (member.revocation != Knowledge::Absent
                        || state.members[peer].revocation == Knowledge::Absent
                        || *self == Self::ProbeIgnoresRevocations) =>
            {
                member.missing_peer_mask ^= 1 << peer;
                // The announcement that follows is fsynced after the map.
                if member.missing_peer_mask == 0 && member.has_lost_disk {
                    member.has_lost_disk = false;
                    if member.revocation == Knowledge::InMemory {
                        member.revocation = Knowledge::Fsynced;
                    }
                }
            }
            _ => return None,
        }
        next.members[index] = member;
        next.has_succeeded = find_round(&next) == Some(round_count);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |rule, state: &State| {
                let is_serving = |member: &Member| {
                    member.revocation == Knowledge::Absent
                        && (member.missing_peer_mask == 0 || *rule == Self::ServesWhileProbing)
                };
                !(state.has_succeeded && state.members.iter().any(is_serving))
            }),
            Property::sometimes(GOAL, |_, state: &State| {
                state.has_later_loss && state.members.iter().all(|it| it.missing_peer_mask == 0)
            }),
        ]
    }
}

#[test]
fn a_revocation_holds_through_restarts_and_lost_disks() {
    let checker = Rule::Complete.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_simpler_rule_lets_a_member_serve_the_credential() {
    for rule in [
        Rule::OneRound,
        Rule::IgnoresNonces,
        Rule::ConfirmsBeforeFsync,
        Rule::ProbeIgnoresRevocations,
        Rule::ServesWhileProbing,
    ] {
        let path = rule.checker().spawn_bfs().join().discovery(SAFETY);
        let path = path.unwrap_or_else(|| panic!("{rule:?} has no counterexample"));
        println!("{rule:?}: {:?}", path.into_actions());
    }
}
