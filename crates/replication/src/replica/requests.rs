//! Answers the requests of hosts and peers.

use std::ops::Bound;
use std::time::Duration;

use pagegate_protocol::{
    ChangeRequest, DatabaseId, Generation, Incarnations, LeaseMode, ListPage, ListedDatabase,
    MAX_READ_PAGE_COUNT, NamespaceId, PageSelection, Position, Record, RecordKind, Reply, Request,
    Role, ShardId,
};

use super::database::lease::Lease;
use super::database::{Database, Placement};
use super::{ConnectionId, LogChange, ReadKind, ReadTask, Replica, ReplicaOutput};
use crate::instrumentation::{Bug, count_branch, has_bug};

const NOT_A_MEMBER: &str = "it is not a member of the shard";
const CATCHING_UP: &str = "it is catching up after a restart";
const UNCHECKED: &str = "it has left the shard, or has not heard from its peers since its start";
const UNCONFIRMED: &str = "its pages were migrated and no peer has confirmed them yet";
const DAMAGED: &str = "its pages are damaged and await repair from a peer";

/// The reason for `Reply::Unavailable`.
type Refusal = String;

impl Replica {
    /// Handles a request that `role` is permitted to send. `InstallMap`, `GetCredit`, admin and
    /// controller requests are the caller's.
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        role: Role,
        request: Request,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) {
        let is_stale = self.check_config_epoch(connection, &request, now, output);
        let (nonce, token, result) = match request {
            // A stale host's records are still valid, and they are acknowledged only in the current
            // epoch. Keeping them saves a resend. Pages are not a vote.
            Request::Append { database, record, durable_index, .. } => {
                let nonce = record.generation.nonce;
                (nonce, 0, self.append(connection, database, record, durable_index, now, output))
            }
            Request::Sync { database, generation, sent_index, durable_index, .. } => {
                let indexes = (sent_index, durable_index);
                let result = self.sync(connection, database, generation, indexes, now, output);
                (generation.nonce, 0, result)
            }
            Request::Read { database, generation, token, head, selection, .. } => {
                let read = (token, head, selection);
                (generation.nonce, token, self.read(connection, database, generation, read, output))
            }
            Request::ReadChanges { database, nonce, token, request, .. } => (
                nonce,
                token,
                self.read_changes(connection, database, (nonce, token), request, output),
            ),
            _ if is_stale => return,
            Request::Prepare { database, generation, only_if_exists, lease, .. } => {
                let options = (only_if_exists, lease);
                let result = self.prepare(connection, database, generation, options, now, output);
                (generation.nonce, 0, result)
            }
            Request::Confirm { database, generation, token, .. } => (
                generation.nonce,
                token,
                self.confirm(connection, database, generation, token, now, output),
            ),
            Request::Query { database, token, .. } => {
                (0, token, self.query(database, token).map(|r| output.send_reply(connection, &r)))
            }
            Request::List { namespace, shard, token, page, prefix, .. } => (
                0,
                token,
                self.list((namespace, shard), token, (page, &prefix))
                    .map(|r| output.send_reply(connection, &r)),
            ),
            Request::Pull { database, token } => {
                (0, token, self.serve_pull(connection, database, token, output))
            }
            Request::Copy { token, max_bytes, is_paced, logs } => {
                return self.serve_copy(
                    (connection, role),
                    token,
                    (max_bytes, is_paced),
                    &logs,
                    output,
                );
            }
            Request::GetPageDigest { database, token, position } => {
                return self.serve_page_digest(connection, database, (token, position), output);
            }
            Request::Probe { shard, config, token } => {
                if !self.handle_probe(connection, shard, config, token, output) {
                    output.send_reply(connection, &Reply::MapVersion(self.map.version));
                }
                return;
            }
            Request::Announce { shard, config_epoch, token, incarnation, page } => {
                let Role::Node(node) = role else { return };
                let (sender, shard) = ((connection, node), (shard, config_epoch));
                if !self.handle_announce(sender, shard, token, (incarnation, page), output) {
                    output.send_reply(connection, &Reply::MapVersion(self.map.version));
                }
                return;
            }
            Request::PrepareHistory { shard, config_epoch, token } => {
                return self.handle_prepare_history(
                    connection,
                    (shard, config_epoch),
                    token,
                    output,
                );
            }
            Request::Compare { shard, config_epoch, token, logs } => {
                let Role::Node(node) = role else { return };
                let (sender, shard) = ((connection, node), (shard, config_epoch));
                return self.handle_compare(sender, shard, token, &logs, now, output);
            }
            Request::ListDue { token, request } => {
                return output.send_reply(connection, &self.list_due(token, request));
            }
            Request::GetMap { known_version } if known_version < self.map.version => {
                let map =
                    if role == Role::Host { self.map.strip_access() } else { self.map.clone() };
                return output.send_reply(connection, &Reply::Map(map));
            }
            Request::GetMap { .. } => {
                return output.send_reply(connection, &Reply::MapVersion(self.map.version));
            }
            Request::ReportSilentNodes { nodes, stalled_shards } => {
                return self.handle_silent_nodes_report(nodes, stalled_shards);
            }
            Request::InstallMap(_)
            | Request::UpdateMap(_)
            | Request::GetCredit { .. }
            | Request::DecideTail { .. }
            | Request::Admin { .. }
            | Request::Controller { .. } => return,
        };
        if let Err(reason) = result {
            output.send_reply(connection, &Reply::Unavailable { nonce, token, reason });
        }
    }

    /// Returns whether a host's request has an older configuration epoch, and tells the host so.
    /// For a newer epoch, sends the own configuration and asks the shard's nodes for their map.
    fn check_config_epoch(
        &mut self,
        connection: ConnectionId,
        request: &Request,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> bool {
        let (shard, config_epoch) = match *request {
            Request::Append { database, config_epoch, .. }
            | Request::Sync { database, config_epoch, .. }
            | Request::Prepare { database, config_epoch, .. }
            | Request::Confirm { database, config_epoch, .. }
            | Request::Read { database, config_epoch, .. }
            | Request::ReadChanges { database, config_epoch, .. }
            | Request::Query { database, config_epoch, .. } => {
                (self.map.get_shard(database), config_epoch)
            }
            Request::List { shard, config_epoch, .. } => (shard, config_epoch),
            _ => return false,
        };
        let config = self.map.shards.get(shard.0 as usize);
        if let Some(config) = config.filter(|config| config_epoch >= config.epoch) {
            if config_epoch > config.epoch {
                count_branch("replica: request of a later epoch");
                output.send_reply(connection, &Reply::EarlierConfig { shard, config: *config });
                for peer in config.iter_nodes() {
                    if self.last_heard.contains_key(&peer) {
                        self.exchange_map(peer, u64::MAX, now, output);
                    }
                }
            }
            return false;
        }
        count_branch("replica: request of an earlier epoch");
        self.answer_earlier_epoch(connection, output);
        true
    }

    /// Returns the shard's incarnations if it may vote, and `None` if it may not yet.
    fn find_vote(&self, database: DatabaseId) -> Result<Option<Incarnations>, Refusal> {
        Ok(self.shards.get(&self.map.get_shard(database)).ok_or(NOT_A_MEMBER)?.get_vote())
    }

    fn require_shard_vote(&self, id: ShardId) -> Result<Incarnations, Refusal> {
        let shard = self.shards.get(&id).ok_or(NOT_A_MEMBER)?;
        shard.get_vote().ok_or_else(|| {
            count_branch("replica: request refused during a restart");
            format!("shard {id}: {}", shard.get_wait().expect("a shard without a vote waits"))
        })
    }

    /// Returns the incarnations for a vote on `id`, and the database if this replica knows it.
    fn require_vote(&self, id: DatabaseId) -> Result<(Incarnations, Option<&Database>), Refusal> {
        let incarnations = self.require_shard_vote(self.map.get_shard(id))?;
        let database = self.databases.get(&id).map(AsRef::as_ref);
        if database.is_some_and(|database| !database.is_recovered()) {
            count_branch("replica: request refused during catch-up");
            return Err(CATCHING_UP.into());
        }
        Ok((incarnations, database))
    }

    /// Returns whether the log `id` is known to be of its shard's current history.
    pub(super) fn is_history_checked(&self, id: DatabaseId) -> bool {
        let shard = self.shards.get(&self.map.get_shard(id));
        shard.is_some_and(|shard| !shard.is_probing())
    }

    /// Notes a request of `generation` that its shard cannot handle before it votes, because its logs
    /// may be of another history. The host is told once, and again when the shard votes.
    fn defer_owner(
        &mut self,
        connection: ConnectionId,
        id: DatabaseId,
        generation: Generation,
    ) -> Result<(), Refusal> {
        let shard_id = self.map.get_shard(id);
        let shard = self.shards.get_mut(&shard_id).expect("the caller found the shard");
        let highest = shard.deferred_owners.entry((id, connection)).or_default();
        if generation <= *highest {
            return Ok(());
        }
        *highest = generation;
        self.require_shard_vote(shard_id).map(drop)
    }

    fn append(
        &mut self,
        connection: ConnectionId,
        id: DatabaseId,
        record: Record,
        durable_index: u64,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let vote = self.find_vote(id)?;
        let generation = record.generation;
        let conflict =
            Reply::Conflict { nonce: generation.nonce, index: record.get_position().index };
        if !record.is_valid() {
            output.send_reply(connection, &conflict);
            return Ok(());
        }
        if vote.is_none() {
            return self.defer_owner(connection, id, generation);
        }
        let database = Self::get_or_insert(&mut self.databases, id);
        if !database.check_fence(connection, generation, output) {
            return Ok(());
        }
        if !has_bug(Bug::PromiseOnlyOnOpen) {
            database.promise(generation, output);
        }
        database.set_owner(connection, generation);
        self.changed_logs.add(database);
        match database.find_placement(&record) {
            Placement::Next => {
                database.write(LogChange::Append { record, durable_index }, output);
                if let Some(catch_up) = &mut database.catch_up {
                    self.copies.record_append(catch_up, database.log.get_head().get_rank(), now);
                    self.copies.resume(database, output);
                }
                database.acknowledge(vote, output);
            }
            Placement::Held => {
                count_branch("replica: duplicate acknowledged");
                database.acknowledge(vote, output);
            }
            Placement::Gap => {
                count_branch("replica: gap");
                let end_index = Some(record.get_position().index);
                if self.copies.buffer_record(database, record, durable_index, now) {
                    let (nonce, head) = (generation.nonce, database.log.get_head().position);
                    output.send_reply(connection, &Reply::Gap { nonce, head, end_index });
                }
                self.prioritize_copy(id, now, output);
            }
            Placement::Conflict => output.send_reply(connection, &conflict),
        }
        Ok(())
    }

    fn sync(
        &mut self,
        connection: ConnectionId,
        id: DatabaseId,
        generation: Generation,
        (sent_index, durable_index): (u64, u64),
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let vote = self.find_vote(id)?;
        if vote.is_none() {
            // A host reports a node that leaves this request unanswered as silent.
            self.defer_owner(connection, id, generation)?;
            return self.require_shard_vote(self.map.get_shard(id)).map(drop);
        }
        let database = Self::get_or_insert(&mut self.databases, id);
        if !database.check_fence(connection, generation, output) {
            return Ok(());
        }
        database.set_owner(connection, generation);
        self.changed_logs.add(database);
        database.declare_durable(generation, durable_index, output);
        database.acknowledge(vote, output);
        let head = database.log.get_head();
        if head.get_rank() < (generation, sent_index) {
            let buffered =
                database.catch_up.as_ref().and_then(|it| it.find_buffered_index(generation));
            let end_index = buffered.or(sent_index.checked_add(1));
            let gap = Reply::Gap { nonce: generation.nonce, head: head.position, end_index };
            output.send_reply(connection, &gap);
        }
        // The host sends the records that are not yet durable again.
        if durable_index > 0 && head.get_rank() < (generation, durable_index) {
            self.copies.add_target(database, (generation, durable_index), now);
            self.prioritize_copy(id, now, output);
        }
        Ok(())
    }

    /// Fences or registers each owner whose requests shard `id` dropped before it voted.
    pub(super) fn register_deferred_owners(
        &mut self,
        id: ShardId,
        output: &mut impl ReplicaOutput,
    ) {
        let shard = self.shards.get_mut(&id).expect("the caller found the shard");
        for ((id, connection), generation) in std::mem::take(&mut shard.deferred_owners) {
            let database = Self::get_or_insert(&mut self.databases, id);
            if database.check_fence(connection, generation, output) {
                database.set_owner(connection, generation);
                let (nonce, head) = (generation.nonce, database.log.get_head().position);
                output.send_reply(connection, &Reply::Gap { nonce, head, end_index: None });
            }
        }
    }

    fn prepare(
        &mut self,
        connection: ConnectionId,
        id: DatabaseId,
        generation: Generation,
        (only_if_exists, lease): (bool, LeaseMode),
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let (incarnations, database) = self.require_vote(id)?;
        let state = Box::new(database.map(|known| known.log.compute_state()).unwrap_or_default());
        let restore_number = if let LeaseMode::Restore(number) = lease { number } else { 0 };
        self.map.access.check_restore_lock(restore_number, state.get_restore_number())?;
        if let Some(Database { lease: Some(held), log, .. }) = database
            && lease == LeaseMode::Wait
            && held.delays_open(generation, (&state, log.get_promised()), now)
        {
            count_branch("replica: open delayed by a lease");
            return Err("the database is being replaced".into());
        }
        // A delete on two replicas is final only if neither has promised a later generation, which
        // may have adopted the log before the delete. Otherwise the opener must make it durable.
        let is_contested = state.head.position.index > 0
            && database.is_some_and(|known| known.log.get_promised() > state.head.generation);
        let last_kind = database.and_then(|known| known.log.get_last_kind());
        let ends_with_chunk = last_kind == Some(&RecordKind::Chunk);
        let is_promised = state.exists || !only_if_exists || is_contested;
        if is_promised {
            let database = Self::get_or_insert(&mut self.databases, id);
            if !database.check_fence(connection, generation, output) {
                return Ok(());
            }
            database.promise(generation, output);
            let takes_lease = matches!(lease, LeaseMode::Take | LeaseMode::Restore(_));
            database.lease = takes_lease.then(|| Lease::new(generation, now).into());
        }
        let loss_marker = self.shards[&self.map.get_shard(id)].record.config.history.number;
        let reply = Reply::Promise {
            loss_marker,
            nonce: generation.nonce,
            is_promised,
            ends_with_chunk,
            state,
            incarnations,
        };
        output.send_reply(connection, &reply);
        Ok(())
    }

    fn confirm(
        &mut self,
        connection: ConnectionId,
        id: DatabaseId,
        generation: Generation,
        token: u64,
        now: Duration,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let (incarnations, database) = self.require_vote(id)?;
        if database.is_none_or(|database| database.check_fence(connection, generation, output)) {
            let reply = Reply::Confirmed { nonce: generation.nonce, token, incarnations };
            output.send_reply(connection, &reply);
        }
        if database.is_some_and(|database| database.lease.is_some()) {
            let lease = &mut Self::get_or_insert(&mut self.databases, id).lease;
            lease.iter_mut().for_each(|lease| lease.renew(generation, now));
        }
        Ok(())
    }

    fn require_readable_database(
        &self,
        id: DatabaseId,
        selection: &PageSelection,
    ) -> Result<&Database, Refusal> {
        if matches!(selection, PageSelection::Listed(pages) if pages.len() > MAX_READ_PAGE_COUNT) {
            return Err(format!("a read has more than {MAX_READ_PAGE_COUNT} pages"));
        }
        Ok(self.require_vote(id)?.1.ok_or("it does not hold the database")?)
    }

    fn read_changes(
        &self,
        connection: ConnectionId,
        id: DatabaseId,
        (nonce, token): (u64, u64),
        request: ChangeRequest,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let log = &self.require_readable_database(id, &request.selection)?.log;
        if log.pages.is_unconfirmed {
            return Err(UNCONFIRMED.into());
        }
        let (plan, view) = log.plan_changes((id, nonce), request)?;
        let kind = ReadKind::Changes(Box::new(plan));
        output.start_read(ReadTask { connection, token, view, kind });
        Ok(())
    }

    fn read(
        &self,
        connection: ConnectionId,
        id: DatabaseId,
        generation: Generation,
        (token, head, selection): (u64, Position, PageSelection),
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let database = self.require_readable_database(id, &selection)?;
        if database.check_fence(connection, generation, output) {
            if database.log.pages.is_unconfirmed {
                return Err(UNCONFIRMED.into());
            }
            let view = database.find_view(generation, head)?;
            let kind = ReadKind::Pages { nonce: generation.nonce, selection };
            output.start_read(ReadTask { connection, token, view, kind });
        }
        Ok(())
    }

    fn query(&self, id: DatabaseId, token: u64) -> Result<Reply, Refusal> {
        let (incarnations, database) = self.require_vote(id)?;
        let state = Box::new(database.map(|known| known.log.compute_state()).unwrap_or_default());
        let promised = database.map(|known| known.log.get_promised()).unwrap_or_default();
        let durable_index = database.map_or(0, |known| known.log.get_durable_index());
        Ok(Reply::State { token, state, promised, durable_index, incarnations })
    }

    fn list(
        &self,
        (namespace, shard): (NamespaceId, ShardId),
        token: u64,
        (page, prefix): (ListPage, &str),
    ) -> Result<Reply, Refusal> {
        let incarnations = self.require_shard_vote(shard)?;
        let mut databases = Vec::new();
        let (first, last) = self.map.get_id_range(shard).into_inner();
        let start = match page {
            ListPage::First => Bound::Included(first),
            ListPage::After(id) => Bound::Excluded(id.clamp(first, last)),
        };
        // Other namespaces affect neither the length of the page nor its cursor.
        let named = self.databases.iter_named((shard, prefix), (start, Bound::Included(last)));
        let mut remaining = named.filter(|database| database.id.get_namespace() == namespace);
        let mut last_id = None;
        for database in remaining.by_ref().take(self.page_length) {
            last_id = Some(database.id.to_cursor());
            if !database.is_recovered() {
                return Err(CATCHING_UP.into());
            }
            let state = database.log.compute_state();
            let (head, exists, file_size) = (state.head, state.exists, state.file_size);
            let name = state.name.filter(|name| name.as_str().starts_with(prefix));
            databases.extend(name.map(|name| ListedDatabase { name, head, exists, file_size }));
        }
        let next = remaining.next().and(last_id);
        Ok(Reply::Listing { token, databases, next, incarnations })
    }

    fn serve_pull(
        &self,
        connection: ConnectionId,
        id: DatabaseId,
        token: u64,
        output: &mut impl ReplicaOutput,
    ) -> Result<(), Refusal> {
        let database = self.databases.get(&id).ok_or("it does not hold the database")?;
        if !self.is_history_checked(id) {
            return Err(UNCHECKED.into());
        }
        let (transfer, view) = database.plan_transfer();
        if transfer.snapshot.is_some() && database.log.pages.is_damaged() {
            return Err(DAMAGED.into());
        }
        if transfer.snapshot.is_some() && database.log.pages.is_unconfirmed {
            return Err(UNCONFIRMED.into());
        }
        let kind = ReadKind::Transfer(Box::new(transfer));
        output.start_read(ReadTask { connection, token, view, kind });
        Ok(())
    }
}
