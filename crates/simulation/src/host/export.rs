//! Exports a database as the host library does: `Query` until there is a durable head, then `Pull`.
//! The copy must be exactly one commit, include every earlier durable one, and never be lost.

use std::time::Duration;

use pagegate_protocol::{
    LogState, NodeId, Position, Reply, Request, ShardConfig, TransferAssembler, codec, patch,
};
use pagegate_replication::Votes;
use pagegate_replication::client::OpenMode;
use pagegate_replication::database_copy::{DatabaseCopy, TransferError};
use pagegate_replication::export::{HeadSearch, ReplicaState, SearchStep};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::page_copy::PageStorage;
use pagegate_replication::unfinished_batches::UnfinishedBatch;

use super::prefetch::SimulatedPages;
use super::session::Session;
use crate::{Endpoint, SessionState, Simulation};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

enum Phase {
    Querying(ShardConfig, Box<Votes<ReplicaState>>),
    Pulling(Box<TransferAssembler>),
}

pub(super) struct Export {
    database: usize,
    /// The only replica to read, without a quorum, and its state.
    source: Option<(usize, LogState)>,
    /// With this, it only ends the batch if that is abandoned, as a node does.
    batch: Option<UnfinishedBatch>,
    copy: DatabaseCopy,
    pages: SimulatedPages,
    durable_at_start: Position,
    search: HeadSearch,
    phase: Phase,
    deadline: Duration,
}

impl Simulation {
    /// Begins an export. With `source`, it checks that one replica, which must be up to date.
    pub fn start_export(&mut self, host: usize, database: usize, source: Option<usize>) {
        let export = self.build_export(host, database, source);
        self.start_attempt(host, export);
    }

    pub(crate) fn start_batch_check(
        &mut self,
        host: usize,
        database: usize,
        batch: UnfinishedBatch,
    ) {
        let export = Export { batch: Some(batch), ..self.build_export(host, database, None) };
        self.start_attempt(host, export);
    }

    fn finish_batch_check(&mut self, host: usize, export: &Export, batch: UnfinishedBatch) {
        count_branch("node: abandoned batch ended");
        let durable = export.durable_at_start;
        let is_running = |session: &Session| {
            session.state == SessionState::Open && session.generation == batch.rank.0
        };
        assert!(
            durable.index <= batch.rank.1 || !self.sessions.values().any(is_running),
            "a node fences a running host: {batch:?} precedes {durable:?}"
        );
        let mode = OpenMode::Recover { abandoned: batch.promised };
        let id = self.start_open(host, export.database, mode);
        self.sessions.get_mut(&id).expect("it has just begun").may_fence_owner = true;
    }

    fn build_export(&self, host: usize, database: usize, source: Option<usize>) -> Export {
        let durable_at_start = self.oracles[database].get_durable_head();
        let (phase, deadline) = (self.build_query_phase(host, database).1, self.now);
        let source = source.map(|node| {
            (node, self.get_log(node, database).expect("the replica is up to date").compute_state())
        });
        let ((search, copy), pages) = (Default::default(), SimulatedPages::new_unlimited());
        let batch = None;
        Export { database, source, batch, copy, pages, durable_at_start, search, phase, deadline }
    }

    fn build_query_phase(&self, host: usize, database: usize) -> (ShardConfig, Phase) {
        let map = self.get_host_map(host);
        let config = *map.get_config(map.get_shard(self.names[database].to_id()));
        (config, Phase::Querying(config, Box::new(Votes::new(&config))))
    }

    fn start_attempt(&mut self, host: usize, mut export: Export) {
        export.deadline = self.now + RETRY_INTERVAL;
        if let Some((node, state)) = export.source.clone() {
            return self.start_pull(host, export, node, &state);
        }
        let token = self.hosts[host].allocate_token();
        let (config, phase) = self.build_query_phase(host, export.database);
        let database = self.names[export.database].to_id();
        let request = Request::Query { database, config_epoch: config.epoch, token };
        for node in config.iter_nodes() {
            self.send_requests(Endpoint::Host(host), node, codec::encode(&request));
        }
        export.phase = phase;
        self.hosts[host].exports.insert(token, export);
    }

    fn start_pull(&mut self, host: usize, mut export: Export, node: usize, state: &LogState) {
        let (token, database) =
            (self.hosts[host].allocate_token(), self.names[export.database].to_id());
        let request = Request::Pull { database, token };
        self.send_requests(Endpoint::Host(host), NodeId(node as u32), codec::encode(&request));
        export.copy.start_transfer(state);
        export.phase = Phase::Pulling(Box::default());
        self.hosts[host].exports.insert(token, export);
    }

    pub(super) fn retry_exports(&mut self, host: usize) {
        let expired =
            self.hosts[host].exports.extract_if(.., |_, export| export.deadline <= self.now);
        for (_, export) in expired.collect::<Vec<_>>() {
            self.update_client(host, |client, now, out| client.refresh_map(now, out));
            self.start_attempt(host, export);
        }
    }

    pub(super) fn handle_export_reply(&mut self, host: usize, node: usize, reply: Reply) {
        let (Reply::State { token, .. } | Reply::Transfer { token, .. }) = reply else { return };
        let Some(mut export) = self.hosts[host].exports.remove(&token) else { return };
        match (reply, &mut export.phase) {
            (reply @ Reply::State { .. }, Phase::Querying(config, votes)) => {
                let members: Vec<_> = config.iter_nodes().map(|node| node.0 as usize).collect();
                let slot = members.iter().position(|member| *member == node);
                let (state, incarnations) = ReplicaState::from_reply(reply).expect("matched above");
                votes.insert(slot.expect("only members were asked"), state, incarnations);
                let query_time = export.deadline - RETRY_INTERVAL;
                let step = match export.batch.map(|batch| (batch, batch.is_abandoned(votes))) {
                    None => export.search.advance(votes, query_time, self.now),
                    Some((_, None)) => None,
                    Some((_, Some(false))) => return,
                    Some((batch, Some(true))) => {
                        return self.finish_batch_check(host, &export, batch);
                    }
                };
                match step {
                    Some(SearchStep::Copy { state, .. }) if state.head.position.index == 0 => {
                        return self.check_copy(&export, &state);
                    }
                    Some(SearchStep::Copy { slot, state }) => {
                        return self.start_pull(host, export, members[slot], &state);
                    }
                    Some(SearchStep::Recover { abandoned }) => {
                        self.start_open(host, export.database, OpenMode::Recover { abandoned });
                        return self.start_attempt(host, export);
                    }
                    Some(SearchStep::Restart) => return self.start_attempt(host, export),
                    None => {}
                }
            }
            (Reply::Transfer { part, .. }, Phase::Pulling(assembler)) => {
                let received = assembler
                    .add_part(part)
                    .map_or_else(|| (assembler.take_received(), false), |rest| (rest, true));
                match export.copy.apply_transfer(received, &mut export.pages) {
                    Ok(Some(state)) => return self.check_copy(&export, &state),
                    Ok(None) => {}
                    // The next attempt starts at the deadline.
                    Err(TransferError::LacksHead | TransferError::CancelledChunks) => {
                        let token = self.hosts[host].allocate_token();
                        return drop(self.hosts[host].exports.insert(token, export));
                    }
                    Err(error) => panic!("wrong export: {error}"),
                }
            }
            _ => unreachable!("each phase has its own token"),
        }
        self.hosts[host].exports.insert(token, export);
    }

    fn check_copy(&mut self, export: &Export, state: &LogState) {
        count_branch("host: export verified");
        let (oracle, head) = (&mut self.oracles[export.database], state.head);
        oracle.check_state(state, export.durable_at_start);
        oracle.mark_durable(head.position);
        let mut page = patch::ZERO_PAGE;
        for (expected, page_index) in oracle.get_contents(head.position).pages.iter().zip(0..) {
            assert!(
                export.pages.read_page(page_index, &mut page) && page == **expected,
                "wrong export: a page of database {} differs at {head:?}",
                export.database
            );
        }
    }
}
