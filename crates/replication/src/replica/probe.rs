//! The first step of a start: whether this disk and those of the peers are of one history.
//!
//! The loss marker names a history, and its range tells how that began:
//!
//! | Marker | History |
//! |---|---|
//! | 0 | Founded by an earlier release, or not founded yet |
//! | Below [`FOUNDING_MARKERS`] | Begun by a loss that an earlier release accepted |
//! | In [`FOUNDING_MARKERS`] | Founded with this random marker |
//! | Above [`FOUNDING_MARKERS`] | Begun by an accepted loss |
//!
//! Only an accepted loss replaces a history, with a higher marker; see [`loss`](super::loss). Markers
//! of two [foundings](super::foundings) are a *conflict*, and the nodes that do not have the prevailing
//! one are *foreign*. A foreign node without records takes that marker, as an empty disk does.
//!
//! Invariants:
//! 1. A process that finds a conflict stays in `Phase::Probing`. It announces nothing and sends no
//!    ordinary summary, so the members that vote learn neither its marker nor its incarnations.
//! 2. A process appends and copies nothing during its probe, and a foreign member erases its records
//!    only after the operator has accepted that, and only if it is the one foreign node.
//! 3. The incarnations of a replaced history are no evidence of a rollback.

use std::collections::BTreeMap;
use std::ops::Range;

use pagegate_protocol::{
    DatabaseId, ListPage, NodeId, ProcessNonces, Request, SLOT_COUNT, ShardConfig, ShardId,
    ShardSummary,
};

use super::loss::Summaries;
use super::nonces::is_later_process;
use super::shard::{Phase, Shard};
use super::{Replica, ReplicaOutput, ShardRecord};
use crate::instrumentation::{Bug, count_branch, has_bug};

const FOUNDING_MARKERS: Range<u32> = 1 << 24..1 << 30;
/// The markers of one founding. The previous release raises a marker by 1 at an accepted loss.
const FOUNDING_STEP: u32 = 1 << 8;

/// The page of the `Announce` with which a start probes. It follows every log, and a node answers
/// it in every phase. Unlike `Reply::Probed`, the answer has the marker, in every release.
pub const PROBE_PAGE: ListPage = ListPage::After(DatabaseId::MAX);

/// Returns the argument of [`Replica::set_founding_marker`] for a random `nonce`.
pub fn build_founding_marker(nonce: u64) -> u32 {
    let offset = (nonce % FOUNDING_MARKERS.len() as u64) as u32;
    FOUNDING_MARKERS.start + offset / FOUNDING_STEP * FOUNDING_STEP
}

/// Returns whether this release raised `loss_marker` at an accepted loss.
pub(super) fn is_accepted_marker(loss_marker: u32) -> bool {
    loss_marker >= FOUNDING_MARKERS.end
}

/// Returns whether the markers `left` and `right` prove that the shard was founded twice.
pub fn are_foundings_different(left: u32, right: u32) -> bool {
    FOUNDING_MARKERS.contains(&left.max(right))
        && left / FOUNDING_STEP != right / FOUNDING_STEP
        && !has_bug(Bug::IgnoreForeignDisks)
}

/// Returns the argument of [`Replica::accept_loss`]. A random `nonce` stands in for a clock that
/// is before 2012.
pub fn build_acceptance_marker(unix_time_s: u64, nonce: u64) -> u32 {
    let floor = FOUNDING_MARKERS.end + (nonce % (1 << 28)) as u32;
    i32::try_from(unix_time_s).map_or(floor, |time| floor.max(time as u32))
}

/// Returns the lowest incarnation under `loss_marker`.
pub(super) fn get_min_incarnation(loss_marker: u32) -> u32 {
    if FOUNDING_MARKERS.contains(&loss_marker) { 0 } else { loss_marker }
}

/// Returns whether `summary` may be of an empty disk under the previous release, which takes its
/// incarnation before it learns the marker. Under this release such a node decides for itself.
fn awaits_marker(summary: &ShardSummary) -> bool {
    summary.has_lost_state && summary.loss_marker == 0
}

/// Returns whether two nodes know a process in common.
fn are_related(left: &ProcessNonces, right: &ProcessNonces) -> bool {
    left.iter().zip(right).any(|(left, right)| left == right && *right != 0)
}

/// What each node of a shard has answered to a probe, the prober included.
struct Answers<'a> {
    config: &'a ShardConfig,
    own_id: NodeId,
    summaries: Summaries,
}

impl Answers<'_> {
    fn get_slot(&self, node: NodeId) -> usize {
        self.config.find_slot(node).expect("only the shard's nodes answer")
    }

    fn get_own_incarnation(&self, node: NodeId) -> u32 {
        self.summaries[&node].incarnations.slots[self.get_slot(node)]
    }

    /// Returns whether `node` has a disk that belongs to no history yet.
    fn is_blank(&self, node: NodeId) -> bool {
        self.summaries[&node].loss_marker == 0 && self.get_own_incarnation(node) == 0
    }

    fn count(&self, is_counted: impl Fn(&ShardSummary) -> bool) -> usize {
        self.summaries.values().filter(|summary| is_counted(summary)).count()
    }

    fn count_intact(&self, marker: u32) -> usize {
        self.count(|it| it.loss_marker == marker && !it.has_lost_state)
    }

    fn count_voting(&self, marker: u32) -> usize {
        self.count(|it| it.loss_marker == marker && !it.has_lost_state && it.is_recovered)
    }

    /// Returns whether a node knows a higher incarnation of `node` than its own disk does.
    fn is_exceeded(&self, node: NodeId) -> bool {
        let (slot, own) = (self.get_slot(node), self.get_own_incarnation(node));
        self.count(|it| it.incarnations.slots[slot] > own) > 0
    }

    fn iter_markers(&self) -> impl Iterator<Item = (NodeId, u32)> + Clone {
        let named = self.summaries.iter().filter(|(node, summary)| {
            !self.is_blank(**node) && (**node == self.own_id || !awaits_marker(summary))
        });
        named.map(|(node, summary)| (*node, summary.loss_marker))
    }

    fn has_records(&self, marker: u32) -> bool {
        self.count(|summary| summary.loss_marker == marker && !summary.logs.is_empty()) > 0
    }

    /// Returns the marker of two intact disks with records, or else that of the nodes that vote, or
    /// else that of two intact disks, or else one that has been used.
    fn find_prevailing_marker(&self) -> Option<u32> {
        self.iter_markers().map(|(_, marker)| marker).max_by_key(|marker| {
            let disk_count = self.count(|summary| summary.loss_marker == *marker);
            let (intact_count, has_records) =
                (self.count_intact(*marker), self.has_records(*marker));
            let has_majority = intact_count >= 2;
            let evidence = (
                has_majority && has_records,
                self.count_voting(*marker),
                has_majority,
                has_records,
            );
            (evidence, intact_count, disk_count, *marker)
        })
    }

    /// Returns whether every node knows the last process of the disk of `node`, and no later one.
    fn is_last_process_known(&self, node: NodeId) -> bool {
        let slot = self.get_slot(node);
        let nonce = self.summaries[&node].nonces[slot];
        nonce != 0 && self.summaries.values().all(|summary| summary.nonces[slot] == nonce)
    }

    /// Returns the highest marker if an acceptance of the previous release has raised it, and no other
    /// disk of the prober has run since. The members of that release adopt it within 5 s.
    fn find_spreading_marker(&self) -> Option<u32> {
        let highest = self.summaries.values().map(|summary| summary.loss_marker).max()?;
        let is_of_acceptance = |(node, summary): (&NodeId, &ShardSummary)| {
            (*node == self.own_id || !summary.has_lost_state)
                && !are_foundings_different(highest, summary.loss_marker)
        };
        let is_spreading = self.is_last_process_known(self.own_id)
            && !is_accepted_marker(highest)
            && self.summaries.iter().all(is_of_acceptance);
        is_spreading.then_some(highest)
    }

    fn is_own_marker_spreading(&self) -> bool {
        self.find_spreading_marker() == Some(self.summaries[&self.own_id].loss_marker)
    }

    /// Returns the spreading marker if two intact members lack it, which would otherwise both report
    /// lost state. That release's acceptance needs every member, but no learner.
    fn find_missed_marker(&self) -> Option<u32> {
        let marker = self.find_spreading_marker().filter(|_| self.config.replacement.is_none())?;
        let has_missed_marker = |(node, summary): &(&NodeId, &ShardSummary)| {
            summary.loss_marker < marker
                && !summary.has_lost_state
                && self.is_last_process_known(**node)
        };
        (self.summaries.iter().filter(has_missed_marker).count() == 2).then_some(marker)
    }

    /// Lists the foreign nodes, if there is a conflict.
    fn list_foreign_nodes(&self) -> Vec<NodeId> {
        let markers = self.iter_markers().map(|(_, marker)| marker);
        // An acceptance needs two lost members, and ends only once every node has its marker. So if
        // the others vote under a lower one, a clock was wrong or the shard was founded again.
        let lost_count = self.count(|summary| summary.has_lost_state);
        let has_conflict = markers.clone().any(|lower| {
            markers.clone().filter(|higher| *higher > lower).any(|higher| {
                are_foundings_different(lower, higher) || self.count_voting(lower) > lost_count
            })
        }) && !self.is_own_marker_spreading();
        let prevailing = self.find_prevailing_marker();
        let foreign = self.iter_markers().filter(|it| has_conflict && Some(it.1) != prevailing);
        foreign.map(|(node, _)| node).collect()
    }

    /// Returns whether all nodes have one marker of an earlier release, and `node` alone knows no
    /// process that another knows. Such markers repeat, so its disk is an old copy or of another history.
    fn is_unrelated(&self, node: NodeId) -> bool {
        let own = &self.summaries[&node];
        let peers = self.summaries.iter().filter(|it| *it.0 != node).map(|(_, summary)| summary);
        own.loss_marker < FOUNDING_MARKERS.start
            && self.summaries.len() > 2
            && self.summaries.keys().all(|node| self.get_own_incarnation(*node) > 0)
            && peers.clone().all(|peer| {
                peer.loss_marker == own.loss_marker
                    && !peer.has_lost_state
                    && !are_related(&own.nonces, &peer.nonces)
                    && peers.clone().all(|other| are_related(&peer.nonces, &other.nonces))
            })
    }
}

impl Shard {
    /// Only a node that votes gives its incarnation, which tells the peer that it is not starting.
    pub fn build_probe(&self, token: u64) -> Request {
        let incarnation = self.get_vote().map_or(0, |_| self.get_own_incarnation());
        let (shard, config_epoch) = (self.id, self.record.config.epoch);
        Request::Announce { shard, config_epoch, token, incarnation, page: Some(PROBE_PAGE) }
    }

    /// Returns whether this node and the sender of `summary` are of different foundings.
    pub fn has_other_founding(&self, summary: &ShardSummary) -> bool {
        let is_blank = summary.loss_marker == 0 && summary.incarnations.slots == [0; SLOT_COUNT];
        are_foundings_different(self.record.loss_marker, summary.loss_marker)
            && !is_blank
            && !awaits_marker(summary)
    }

    /// As [`Self::return_to_probe`], but the operator's declaration still holds.
    pub fn repeat_probe(
        &mut self,
        record: ShardRecord,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let is_declared_intact = self.is_declared_intact;
        self.return_to_probe(record, token, output);
        self.is_declared_intact = is_declared_intact;
    }

    /// Returns the record with no incarnation but this node's own.
    fn build_record_without_peers(&self) -> ShardRecord {
        let (mut record, slot) = (self.record, self.get_own_slot());
        (record.incarnations.slots, record.nonces) = Default::default();
        record.set_incarnation(slot, self.get_own_incarnation(), self.record.nonces[slot]);
        record
    }

    /// Returns the record with which this disk, which has no records, takes the prevailing `marker`.
    /// A fault has led to two markers in one founding, or the disk has taken the place of another.
    fn build_record_with_marker(&self, answers: &Answers<'_>, marker: u32) -> ShardRecord {
        count_branch("restart: unused marker replaced");
        let (mut record, slot) = (self.build_record_without_peers(), self.get_own_slot());
        let knows_other_disk = |peer: &ShardSummary| {
            peer.loss_marker == marker
                && !peer.logs.is_empty()
                && ![0, record.nonces[slot]].contains(&peer.nonces[slot])
                && !is_later_process(record.nonces[slot], peer.nonces[slot])
        };
        // One peer alone may lack commits that the other disk holds.
        record.has_lost_state |=
            answers.count_intact(marker) < 2 && answers.count(knows_other_disk) > 0;
        ShardRecord { loss_marker: marker, ..record }
    }

    /// Picks the new incarnation from `answers` without a conflict, and stores `loss_marker`.
    fn take_incarnation(
        &mut self,
        answers: &Answers<'_>,
        loss_marker: u32,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) {
        let (mut record, own_slot) =
            (ShardRecord { loss_marker, ..self.record }, self.get_own_slot());
        let own = self.get_own_incarnation();
        let intact = answers.summaries.iter().filter(|(_, summary)| !summary.has_lost_state);
        let is_replaced = intact.clone().any(|(node, summary)| {
            summary.loss_marker > self.record.loss_marker
                && record.incarnations.slots[answers.get_slot(*node)]
                    > answers.get_own_incarnation(*node)
        });
        if is_replaced {
            // These numbers would make the current disks look old.
            count_branch("restart: incarnations of a replaced history dropped");
            record = ShardRecord { loss_marker, ..self.build_record_without_peers() };
            record.has_lost_state = true;
        }
        let min_marker = intact.map(|(_, summary)| summary.loss_marker).max().unwrap_or(0);
        let mut known = 0;
        for (node, peer) in answers.summaries.iter().filter(|(node, _)| **node != self.get_node()) {
            // Its equal numbers would erase the nonces by which that peer finds itself unrelated.
            let mut numbers = peer.incarnations.slots.iter().zip(self.record.incarnations.slots);
            let is_ignored = answers.is_unrelated(*node) && numbers.all(|(peer, own)| *peer <= own);
            known = known.max(peer.incarnations.slots[own_slot]);
            if peer.loss_marker >= min_marker && !is_ignored {
                record.merge_incarnations(own_slot, peer.incarnations, peer.nonces);
                // An incarnation is fsynced here before a peer learns it.
                record.has_lost_state |= peer.incarnations.slots[own_slot] > own;
            }
        }
        // A number that no peer has learned is used again rather than exceeded. No announcement in
        // flight can then be above the number that this member picks after losing its disk.
        let number =
            if has_bug(Bug::ReuseIncarnation) { known.max(1) } else { known.saturating_add(1) };
        self.lost_members.clear();
        self.is_first_start = own == 0
            && !record.has_lost_state
            && record.config.get_join_epoch(self.get_node()) == Some(1);
        self.write_record(record, output);
        if record.has_lost_state && !self.is_joining() && !has_bug(Bug::AnnounceDuringDoubleLoss) {
            self.phase = Phase::CheckingLoss(own.max(number));
            return self.poll_peers(token, |_| true, output);
        }
        self.announce_incarnation(own.max(number), token, output);
    }
}

impl Replica {
    /// Sets the marker of the shards that this process founds. Without one they have marker 0, as
    /// those of an earlier release do.
    pub fn set_founding_marker(&mut self, marker: u32) {
        self.founding_marker = Some(marker);
    }

    /// Returns the answer to a probe. Its `is_recovered` tells whether this node votes. Under the
    /// marker of a founding it lists one log with records, if there is any.
    pub(super) fn build_probe_answer(&self, id: ShardId) -> ShardSummary {
        let shard = &self.shards[&id];
        let ShardRecord { incarnations, nonces, loss_marker, has_lost_state, .. } = shard.record;
        let logs = self.databases.range(self.map.get_id_range(id)).map(|(_, it)| it.summarize());
        let logs = logs.filter(|log| log.head.position.index > 0);
        let is_listed = self.founding_marker.is_some() && !is_accepted_marker(loss_marker);
        let logs = logs.take(is_listed.into()).collect();
        let is_recovered = shard.get_vote().is_some();
        ShardSummary { incarnations, nonces, loss_marker, has_lost_state, is_recovered, logs }
    }

    pub(super) fn handle_probe_answer(
        &mut self,
        node: NodeId,
        id: ShardId,
        summary: ShardSummary,
        output: &mut impl ReplicaOutput,
    ) {
        let Some(shard) = self.shards.get_mut(&id) else { return };
        let (record, own) = (shard.record, shard.get_own_incarnation());
        let known = summary.incarnations.slots[shard.get_own_slot()];
        let Phase::Probing(answers) = &mut shard.phase else {
            // The peer has started on another disk since this node's probe.
            if shard.get_vote().is_none() && shard.has_other_founding(&summary) {
                shard.repeat_probe(record, self.start_token, output);
            }
            return;
        };
        // If the answer is outdated, the announcement is refused and the restart repeats.
        let is_same_history = summary.loss_marker == record.loss_marker || own == 0;
        if self.founding_marker.is_some() || !answers.contains_key(&node) {
            answers.insert(node, summary);
        }
        if known > own && is_same_history && !record.has_lost_state {
            count_branch("restart: rollback detected");
            shard.write_record(ShardRecord { has_lost_state: true, ..record }, output);
        }
        self.finish_probe(id, output);
    }

    /// Leaves `Phase::Probing` once enough peers have answered, unless there is a conflict.
    pub(super) fn finish_probe(&mut self, id: ShardId, output: &mut impl ReplicaOutput) {
        let (shard, own_id, has_records) = (&self.shards[&id], self.node, self.has_records(id));
        let Phase::Probing(peers) = &shard.phase else { return };
        if !shard.has_enough_peers() {
            return;
        }
        let (config, mut summaries) = (shard.record.config, peers.clone());
        summaries.insert(own_id, self.build_probe_answer(id));
        let answers = Answers { config: &config, own_id, summaries };
        let mut foreign_nodes = answers.list_foreign_nodes();
        let mut may_erase = !has_records || shard.is_learner();
        let mut forgets_peers = false;
        if answers.is_unrelated(own_id) {
            let (slot, own) = (shard.get_own_slot(), shard.get_own_incarnation());
            let known = peers.values().map(|it| it.incarnations.slots[slot]).max();
            let has_intact_peers = !peers.keys().any(|it| answers.is_exceeded(*it));
            let has_voting_peers = peers.values().all(|it| it.is_recovered);
            let own_nonce = shard.record.nonces[slot];
            let mut known_nonces = peers.values().map(|it| it.nonces[slot]);
            let is_old =
                known > Some(own) || known_nonces.clone().any(|it| is_later_process(it, own_nonce));
            // An intact disk is unrelated too if it has format 1, or if both peers have restarted
            // without learning of its last start. They know an earlier process then, or none.
            // Another nonce under the same number may be of a start on a restored copy.
            let is_predecessor =
                |nonce| known == Some(own - 1) && is_later_process(own_nonce, nonce);
            let may_be_intact = own_nonce == 0
                || known.is_some_and(|known| (own - 1..=own).contains(&known))
                    && known_nonces.any(|it| it == 0 || is_predecessor(it))
                    && peers.keys().all(|peer| {
                        shard.record.incarnations.slots[answers.get_slot(*peer)]
                            < answers.get_own_incarnation(*peer)
                    });
            if has_intact_peers && is_old && own_nonce != 0 {
                // Beside two intact members, an old copy is no better than an empty disk.
                // A disk of format 1 has no nonces that could show its age, and is compared instead.
                (foreign_nodes, may_erase) = (vec![own_id], true);
            } else if (has_intact_peers || has_voting_peers) && !may_be_intact {
                // Without records, only its incarnations of the peers can do harm.
                foreign_nodes.extend(has_records.then_some(own_id));
                forgets_peers = true;
            }
        }
        if !foreign_nodes.is_empty() && !has_bug(Bug::IgnoreForeignDisks) {
            let marker = answers.find_prevailing_marker().expect("a foreign node has a marker");
            if marker != shard.record.loss_marker
                && foreign_nodes.contains(&own_id)
                && !has_records
                && !is_accepted_marker(marker)
            {
                let record = shard.build_record_with_marker(&answers, marker);
                let shard = self.shards.get_mut(&id).expect("found above");
                // A declaration must not leave this disk with one peer where it has two.
                shard.is_declared_intact &= answers.count_intact(marker) < 2;
                return shard.repeat_probe(record, self.start_token, output);
            }
            return self.handle_conflict(id, foreign_nodes, may_erase, output);
        }

        let mut loss_marker = answers.find_missed_marker().unwrap_or(shard.record.loss_marker);
        if answers.is_blank(own_id) {
            let mut markers = answers.summaries.values().map(|summary| summary.loss_marker);
            let is_founding = answers.count(|summary| summary.has_lost_state) < 2
                && answers.summaries.keys().all(|node| answers.is_blank(*node));
            if let Some(marker) = markers.find(|marker| FOUNDING_MARKERS.contains(marker)) {
                loss_marker = marker;
            } else if let Some(marker) = self.founding_marker.filter(|_| is_founding) {
                // One member names the history, and the others probe again. One that has lost state
                // may have left its probe.
                let founder = config.iter_nodes().find(|it| match answers.summaries.get(it) {
                    Some(summary) => !summary.has_lost_state,
                    None => self.last_heard.contains_key(it),
                });
                if founder != Some(own_id) {
                    let shard = self.shards.get_mut(&id).expect("found above");
                    return shard.phase = Phase::Probing(BTreeMap::new());
                }
                loss_marker = marker;
            }
        }
        let shard = self.shards.get_mut(&id).expect("found above");
        if forgets_peers {
            shard.write_record(shard.build_record_without_peers(), output);
        }
        shard.take_incarnation(&answers, loss_marker, self.start_token, output);
    }

    /// Probes again, or continues as with an empty disk if this node is foreign and `may_erase` its
    /// logs or has the operator's permission.
    fn handle_conflict(
        &mut self,
        id: ShardId,
        foreign_nodes: Vec<NodeId>,
        may_erase: bool,
        output: &mut impl ReplicaOutput,
    ) {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        // Two foreign members may be the history that the operator wants to keep.
        let is_accepted = foreign_nodes.len() == 1 && shard.loss.covers_nodes(&foreign_nodes);
        if foreign_nodes.contains(&self.node) && (may_erase || is_accepted) {
            count_branch("restart: foreign disk erased");
            let record =
                ShardRecord { has_lost_state: true, ..ShardRecord::new(shard.record.config) };
            let loss = shard.loss.keep_acceptance();
            shard.return_to_probe(record, self.start_token, output);
            shard.loss = loss;
            return self.discard_logs(id, output);
        }
        count_branch("restart: foreign disk found");
        shard.lost_members = if is_accepted { Vec::new() } else { foreign_nodes };
        // A declaration needs one answer, but the slower peer's may decide which marker prevails.
        if shard.list_missing_peers().is_empty() {
            shard.phase = Phase::Probing(BTreeMap::new());
        }
    }
}
