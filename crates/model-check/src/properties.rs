//! The safety properties.

use pagegate_protocol::NodeId;
use stateright::Property;

use crate::history::Operation;
use crate::model::{Cluster, State};
use crate::node::Node;
use crate::process::{FIRST_HOST, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SafetyProperty {
    /// An open returns a sequence of whole commits that contains every ticket resolved before the
    /// open began.
    OpenRecoversResolvedPrefix,
    /// After an open reported `NotFound` for a database with such a ticket, every quorum's log of
    /// higher rank contains a delete.
    NotFoundIsFinal,
    /// Every ticket that a generation resolves, at any time, is in the history that each newer
    /// generation recovered.
    NewerGenerationHasOlderTickets,
    /// In any quorum that votes in one epoch, the best log contains every resolved ticket. This
    /// is the result of a further open in that state, so it needs no generation from the budget.
    EveryQuorumHasResolvedTickets,
    /// A page read returns a version of its own generation, at or after `min_flushed`.
    ReadReturnsOwnVersion,
    /// A replica's pages at each index, in memory and on disk, are those of the commits up to it.
    ReplicaMatchesHistory,
    /// No generation stops with `StopReason::Contradiction`, and no replica sends `Reply::Conflict`.
    NoContradiction,
    /// Once a node has voted on its disk, no peer stores a higher incarnation for it, and no later
    /// start finds that this disk has lost state. Only a running copy of the node is exempt.
    IntactDiskStaysIntact,
    NoPanic,
}

/// The name of the one `always` property, which holds if [`find_violation`] finds nothing.
pub const SAFETY: &str = "safety";

pub fn build_safety_property() -> Property<Cluster> {
    Property::always(SAFETY, |cluster, state| find_violation(cluster, state).is_none())
}

/// Returns what the last step violated, or else a global invariant that `state` violates.
pub fn find_violation(cluster: &Cluster, state: &State) -> Option<Violation> {
    let from_step = state.violation.map(|id| cluster.context.violations[id].clone());
    from_step
        .or_else(|| check_generations(cluster, state))
        .or_else(|| check_quorums(cluster, state))
        .or_else(|| check_incarnations(cluster, state))
}

fn check_incarnations(cluster: &Cluster, state: &State) -> Option<Violation> {
    cluster.context.scenario.copied_node.is_none().then_some(())?;
    let voters = (0..).zip(cluster.iter_nodes(state)).filter(|(_, node)| node.vote.is_some());
    let mut records = voters.filter_map(|(id, node)| Some((id, node.disk.record.as_ref()?)));
    records.find_map(|(id, own)| {
        let slot = own.config.find_slot(NodeId(id))?;
        let peer = cluster.iter_nodes(state).flat_map(|peer| &peer.disk.record).find(|peer| {
            peer.config == own.config
                && peer.incarnations.slots[slot] > own.incarnations.slots[slot]
        })?;
        let description = format!("node {id} votes with {own:?}; a peer has {peer:?}");
        Some(Violation { property: SafetyProperty::IntactDiskStaysIntact, description })
    })
}

fn check_generations(cluster: &Cluster, state: &State) -> Option<Violation> {
    let iter_resolved = || cluster.iter_hosts(state).filter_map(|host| host.resolved.as_ref());
    iter_resolved().find_map(|older| {
        let newer = iter_resolved().find(|newer| {
            older.generation < newer.generation && !older.durable.is_prefix_of(&newer.recovered)
        })?;
        Some(Violation {
            property: SafetyProperty::NewerGenerationHasOlderTickets,
            description: format!("older: {older:?}; newer: {newer:?}"),
        })
    })
}

fn check_quorums(cluster: &Cluster, state: &State) -> Option<Violation> {
    let resolved = cluster.find_resolved(state)?;
    let must_have_delete = cluster.iter_hosts(state).any(|host| host.has_observed_delete);
    let configs = cluster.iter_configs(state);
    let mut subsets = configs.flat_map(|config| (0..1u8 << FIRST_HOST).map(move |m| (config, m)));
    subsets.find_map(|(config, mask)| {
        let scenario = &cluster.context.scenario;
        let addresses = (0..scenario.count_node_processes()).filter(|index| mask & 1 << index != 0);
        let is_selected =
            |node: &NodeId| addresses.clone().any(|it| scenario.get_node_id(it) == *node);
        let mut sets = config.iter_member_sets();
        sets.all(|set| set.into_iter().filter(is_selected).count() == 2).then_some(())?;
        let mut best = None;
        for address in addresses.clone() {
            let node = cluster.get_node(state, address);
            let slot = config.find_slot(scenario.get_node_id(address))?;
            let get_known = |node: &Node| node.incarnations.map(|known| known.slots[slot]);
            let mut voters = addresses.clone().map(|other| cluster.get_node(state, other));
            voters.all(|other| get_known(other) <= get_known(node)).then_some(())?;
            let vote = node.vote.as_ref().filter(|_| node.config_epoch == config.epoch)?;
            best = best.into_iter().chain([vote]).max_by_key(|(head, _)| head.get_rank());
        }
        let (_, adopted) = best?;
        let property = if !resolved.is_prefix_of(adopted) {
            SafetyProperty::EveryQuorumHasResolvedTickets
        } else if must_have_delete && !adopted.0.contains(&Operation::Delete) {
            SafetyProperty::NotFoundIsFinal
        } else {
            return None;
        };
        let nodes: Vec<_> = addresses.collect();
        let description =
            format!("resolved {resolved:?}; {nodes:?} of {config:?} have {adopted:?}");
        Some(Violation { property, description })
    })
}
