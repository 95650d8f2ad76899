//! Takes points of a simulation under its random workload and faults, with the production rules of
//! the leader, the archiver and the members. Their messages arrive in any order, or never.
//!
//! A consistent shard must have every ticket that resolved before the decision, and no later commit.
//! Any archived database must have the pages that its host wrote.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    ClusterMap, DatabaseId, Head, ListPage, LogState, NodeId, Page, Position, SessionId, ShardId,
    count_pages,
};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::points::{
    ArchivedLog, HeadRequest, ListCursors, PauseId, PauseReply, PauseRound, PausedMember, SavedLog,
    Selection, select_heads,
};
use pagegate_store::{Directory, PinnedLog, SliceCursor};

use crate::random::Distributions;
use crate::{Action, Profile, Simulation};

const MAX_FINAL_POINT_COUNT: usize = 20;

/// A database as the archive's changes give it.
#[derive(Clone, Default)]
struct ArchivedVersion {
    state: LogState,
    pages: Vec<Page>,
}

#[derive(Clone, Default)]
struct ArchivedDatabase {
    head: Head,
    durable: ArchivedVersion,
    undeclared: Option<ArchivedVersion>,
}

/// What the hosts had done at the decision.
#[derive(Default)]
struct Decision {
    durable_heads: Vec<Position>,
    /// The last commit of each session that had opened.
    last_commits: BTreeMap<SessionId, u64>,
}

/// The work of one shard's archiver.
struct ShardTask {
    shard: ShardId,
    archiver: NodeId,
    unlisted_members: Vec<PausedMember>,
    listings: Vec<(PausedMember, Vec<SavedLog>)>,
    selection: Option<Selection>,
    next_request: usize,
    /// The pin of that request, with its node and that node's start count.
    pin: Option<(PinnedLog, usize, u64)>,
    has_missing_database: bool,
}

enum Step {
    Pause(NodeId),
    Reply(NodeId, PauseReply),
    Decide,
    Resume(NodeId, PauseId),
    Confirm(NodeId),
    Assign,
    Archive(Box<ShardTask>),
}

struct PointDriver {
    map: Arc<ClusterMap>,
    round: PauseRound,
    /// The nodes that wait for the decision.
    paused_nodes: Vec<(NodeId, PauseId)>,
    decision: Option<Decision>,
    steps: Vec<Step>,
    archive: BTreeMap<DatabaseId, ArchivedDatabase>,
    cursors: BTreeMap<ShardId, ListCursors>,
    consistent_shard_count: usize,
    /// The chance that a message is lost, or that the leader does not wait for one.
    loss_probability: f64,
}

impl Profile {
    /// Returns the profile of `seed` within the failure model, with more commits. Every other seed
    /// also has frequent erasure passes.
    pub(crate) fn from_point_seed(seed: u64) -> Self {
        let mut profiles = (0..).map(|attempt| Self::from_seed(seed ^ (attempt << 48)));
        let mut profile =
            profiles.find(|it| !it.exceeds_failure_model).expect("the range is endless");
        if seed.is_multiple_of(2) {
            profile.storage.erasure_interval = Duration::from_secs(2);
        }
        profile.action_weights.push((Action::Commit, 20));
        profile
    }
}

impl Simulation {
    /// Takes a first point of which only `nodes` hear. Returns whether it is consistent.
    pub fn take_point(&mut self, nodes: &[usize]) -> bool {
        let mut driver = PointDriver::new(self);
        driver.steps.extend(nodes.iter().map(|node| Step::Pause(NodeId(*node as u32))));
        driver.steps.push(Step::Decide);
        while !driver.steps.is_empty() {
            driver.run_step(self);
        }
        driver.consistent_shard_count == self.map.shards.len()
    }

    pub(crate) fn run_point_seed(&mut self) {
        let mut driver = PointDriver::new(self);
        driver.loss_probability = self.random.draw_item(&[0.0, 0.05, 0.2]);
        let max_burst_length = self.random.draw_item(&[1, 3, 10]);
        for _ in 0..2 * std::mem::replace(&mut self.profile.step_count, 1) {
            self.run_random_steps();
            for _ in 0..self.random.u32(..=max_burst_length) {
                driver.run_step(self);
            }
        }
        self.end_faults();
        self.finish_replacements();
        self.wait_until_complete();
        self.wait_until_drained();
        driver.loss_probability = 0.0;
        let is_consistent = |_| {
            driver.run_step(self);
            while !driver.steps.is_empty() {
                driver.run_step(self);
            }
            self.run_for(Duration::from_millis(100));
            driver.consistent_shard_count == self.map.shards.len()
        };
        assert!(
            (0..MAX_FINAL_POINT_COUNT).any(is_consistent),
            "no progress: no point is consistent"
        );
        // The pins have ended, so the disks return to their bounds.
        for node in 0..self.nodes.len() {
            self.update_node(node, |core, _| core.expire_pins(Duration::MAX));
        }
        self.check_recovery();
    }
}

impl PointDriver {
    fn new(simulation: &Simulation) -> Self {
        Self {
            map: simulation.map.clone(),
            round: PauseRound::new(simulation.map.clone()),
            paused_nodes: Vec::new(),
            decision: None,
            steps: Vec::new(),
            archive: BTreeMap::new(),
            cursors: BTreeMap::new(),
            consistent_shard_count: 0,
            loss_probability: 0.0,
        }
    }

    fn start_point(&mut self, simulation: &Simulation) {
        (self.map, self.round) = (simulation.map.clone(), PauseRound::new(simulation.map.clone()));
        (self.decision, self.consistent_shard_count) = (None, 0);
        self.steps.extend((0..simulation.nodes.len() as u32).map(|node| Step::Pause(NodeId(node))));
        self.steps.push(Step::Decide);
    }

    fn run_step(&mut self, simulation: &mut Simulation) {
        if self.steps.is_empty() {
            self.start_point(simulation);
        }
        let step = self.steps.swap_remove(simulation.random.usize(..self.steps.len()));
        let is_lost = simulation.random.draw_chance(self.loss_probability);
        let is_waiting = !self.steps.is_empty() && !is_lost;
        match step {
            Step::Decide if is_waiting && !self.round.has_all_quorums() => self.steps.push(step),
            Step::Decide => self.decide(simulation),
            Step::Assign if is_waiting => self.steps.push(step),
            Step::Assign => self.assign_shards(simulation),
            Step::Archive(mut task) => {
                if self.advance_task(simulation, &mut task, is_lost) {
                    self.steps.push(Step::Archive(task));
                }
            }
            _ if is_lost => {}
            Step::Pause(node) => {
                let timeout = Duration::from_millis(simulation.random.draw_item(&[20, 400, 2000]));
                let reply =
                    simulation.update_node(node.0 as usize, |core, now| core.pause(timeout, now).0);
                self.steps.extend(reply.map(|reply| Step::Reply(node, reply)));
            }
            Step::Reply(node, reply) => {
                match self.decision {
                    Some(_) => self.steps.push(Step::Resume(node, reply.id)),
                    None => self.paused_nodes.push((node, reply.id)),
                }
                self.round.add_reply(node, reply);
            }
            Step::Resume(node, pause) => {
                if simulation.update_node(node.0 as usize, |core, now| core.resume(pause, now))
                    == Some(true)
                {
                    self.steps.push(Step::Confirm(node));
                }
            }
            Step::Confirm(node) => self.round.confirm_pause(node),
        }
    }

    fn decide(&mut self, simulation: &Simulation) {
        self.round.decide();
        let opened = simulation.sessions.iter().filter(|(_, session)| !session.commits.is_empty());
        self.decision = Some(Decision {
            durable_heads: simulation.oracles.iter().map(|it| it.get_durable_head()).collect(),
            last_commits: opened.map(|(id, session)| (*id, session.get_committed())).collect(),
        });
        self.steps.extend(self.paused_nodes.drain(..).map(|(node, id)| Step::Resume(node, id)));
        self.steps.push(Step::Assign);
    }

    fn assign_shards(&mut self, simulation: &mut Simulation) {
        // The leader has stopped listening, but its messages may still arrive.
        self.steps.retain(|step| matches!(step, Step::Resume(..)));
        for shard in self.map.iter_shards() {
            let unlisted_members = self.round.get_members(shard).to_vec();
            let Some(archiver) = simulation.random.choice(&unlisted_members) else { continue };
            self.steps.push(Step::Archive(Box::new(ShardTask {
                shard,
                archiver: archiver.node,
                unlisted_members,
                listings: Vec::new(),
                selection: None,
                next_request: 0,
                pin: None,
                has_missing_database: false,
            })));
        }
    }

    fn get_archived_log(&self, id: DatabaseId) -> ArchivedLog {
        self.archive.get(&id).map_or_else(ArchivedLog::default, |database| ArchivedLog {
            head: database.head,
            durable: database.durable.state.head.position,
            has_undeclared_records: database.undeclared.is_some(),
        })
    }

    fn list_member(
        &self,
        simulation: &Simulation,
        shard: ShardId,
        member: &PausedMember,
    ) -> Option<Vec<SavedLog>> {
        let replica = simulation.get_replica(member.node.0 as usize)?;
        let since_number = self.cursors.get(&shard).map_or(0, |it| it.get_since_number(member));
        let (shard, pause) = ((shard, self.map.get_config(shard)), (member.pause, since_number));
        let (mut logs, mut page) = (Vec::new(), Some(ListPage::First));
        while let Some(current) = page {
            let (listed, next) = replica.list_saved_heads(shard, pause, current).ok()?;
            logs.extend(listed);
            page = next.map(ListPage::After);
        }
        Some(logs)
    }

    fn release_pins(&self, simulation: &mut Simulation, shard: ShardId, ends_reservations: bool) {
        for node in self.map.get_config(shard).iter_nodes() {
            simulation.update_node(node.0 as usize, |core, _| {
                core.release_pins(shard, ends_reservations)
            });
        }
    }

    /// Returns whether the task has further steps.
    fn advance_task(
        &mut self,
        simulation: &mut Simulation,
        task: &mut ShardTask,
        is_lost: bool,
    ) -> bool {
        let config = *self.map.get_config(task.shard);
        if let Some(member) = task.unlisted_members.pop() {
            let logs = self.list_member(simulation, task.shard, &member).filter(|_| !is_lost);
            task.listings.extend(logs.map(|logs| (member, logs)));
            return true;
        }
        let Some(selection) = &task.selection else {
            let listings = std::mem::take(&mut task.listings);
            let mut selection = select_heads(&config, listings, |id| self.get_archived_log(id));
            for (request, source) in &mut selection.requests {
                let mut reserve = |node: &NodeId| {
                    simulation.update_node(node.0 as usize, |core, _| core.reserve_head(*request))
                        == Some(true)
                };
                *source =
                    [task.archiver, *source].into_iter().find(&mut reserve).unwrap_or(*source);
            }
            self.release_pins(simulation, task.shard, false);
            task.selection = Some(selection);
            return true;
        };
        let Some(&(request, source)) = selection.requests.get(task.next_request) else {
            self.release_pins(simulation, task.shard, true);
            if !task.has_missing_database {
                selection.advance_cursors(self.cursors.entry(task.shard).or_default());
            }
            if selection.is_consistent && !task.has_missing_database {
                self.check_consistency(simulation, task.shard);
            }
            return false;
        };
        match task.pin.take() {
            Some((pin, node, start_count)) => {
                let state = &simulation.nodes[node];
                let is_readable = state.is_running() && state.start_count == start_count;
                task.has_missing_database |=
                    !(is_readable && self.copy_changes(simulation, request, &pin, node));
            }
            None => {
                task.pin = std::iter::once(source).chain(config.iter_nodes()).find_map(|node| {
                    let node = node.0 as usize;
                    let pin =
                        simulation.update_node(node, |core, _| core.take_pin(request))?.ok()?;
                    Some((pin, node, simulation.nodes[node].start_count))
                });
                task.has_missing_database |= task.pin.is_none();
            }
        }
        task.next_request += usize::from(task.pin.is_none());
        true
    }

    /// Returns whether the disk of `node` could be read.
    fn copy_changes(
        &mut self,
        simulation: &Simulation,
        request: HeadRequest,
        pin: &PinnedLog,
        node: usize,
    ) -> bool {
        let directory = Directory::new(Arc::new(simulation.get_disk(node).clone()));
        let slice_page_count = simulation.profile.storage.transfer_slice_page_count;
        let oracle = simulation.oracles.iter().find(|oracle| oracle.id == request.database);
        let oracle = oracle.expect("only hosts create logs");
        let previous = self.archive.get(&request.database).map(|it| it.durable.pages.clone());
        let (mut pages, mut versions) = (previous.unwrap_or_default(), Vec::new());
        let mut next = Some(SliceCursor::default());
        while let Some(cursor) = next {
            let Ok(slice) = pin.read_slice(&directory, request.since, cursor, slice_page_count)
            else {
                return false;
            };
            for patch in slice.patch_lists.iter().flat_map(|list| patch::iter_patches(list)) {
                pages.resize(pages.len().max(patch.page_index as usize + 1), ZERO_PAGE);
                patch.apply(&mut pages[patch.page_index as usize]);
            }
            if let Some((state, _)) = slice.result {
                pages.truncate(count_pages(state.file_size) as usize);
                oracle.check_state(&state, Position::default());
                let expected = &oracle.get_contents(state.head.position).pages;
                assert!(
                    pages.iter().eq(expected.iter().map(|page| &**page)),
                    "wrong point: the archived pages differ at {:?}",
                    state.head
                );
                versions.push(ArchivedVersion { state, pages: pages.clone() });
            }
            next = slice.next;
        }
        let (durable, undeclared) = (versions.remove(0), versions.pop());
        self.archive
            .insert(request.database, ArchivedDatabase { head: request.head, durable, undeclared });
        true
    }

    fn check_consistency(&mut self, simulation: &Simulation, shard: ShardId) {
        count_branch("point: consistent shard verified");
        self.consistent_shard_count += 1;
        let decision = self.decision.as_ref().expect("shards are assigned after the decision");
        for (index, oracle) in simulation.oracles.iter().enumerate() {
            if self.map.get_shard(oracle.id) != shard {
                continue;
            }
            let database = self.archive.get(&oracle.id).cloned().unwrap_or_default();
            let state = database.undeclared.unwrap_or(database.durable).state;
            // The head may be a chunk, which has the contents of the record before it.
            let head = std::cmp::max_by_key(state.head, database.head, Head::get_rank);
            let mut state_at_head = state.clone();
            state_at_head.head = head;
            let check = || oracle.check_state(&state_at_head, decision.durable_heads[index]);
            assert!(
                catch_unwind(AssertUnwindSafe(check)).is_ok(),
                "wrong point: database {index} at {head:?} lacks a ticket from before the decision"
            );
            let session = SessionId::from_nonce(state.head.generation.nonce);
            let own = decision.last_commits.iter();
            let own = own.filter(|(id, _)| simulation.sessions[id].database == index);
            let last_commit =
                decision.last_commits.get(&session).or(own.map(|(_, last)| last).max());
            assert!(
                state.commit_sequence <= last_commit.copied().unwrap_or(0),
                "wrong point: database {index} has {state:?}, which is from after the decision"
            );
        }
    }
}
