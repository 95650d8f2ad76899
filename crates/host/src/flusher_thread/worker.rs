//! The event loop of a flusher thread.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::cpu_cache::AddressRange;
use pagegate_protocol::{ClusterMap, NodeId, REPLICA_COUNT, Reply, Request, SessionId, codec};
use pagegate_replication::client::{Client, PREFETCH_COUNT, StopReason, TICK_INTERVAL};
use pagegate_transport::{LinkEvent, PreciseTimer, defer_log};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};

use super::command::RoutedReply;
use super::links::{Links, NodeEvent};
use super::output::{Output, PendingOpen};
use super::revocation::find_revocation;
use super::{Batch, ClusterView, Command, FlusherConfig, FlusherThread};
use crate::backpressure::{MAX_COUNTED_DATABASE_BYTES, STALL_DURATION, StoreSample};
use crate::error::Error;
use crate::metrics::CommitSampler;

/// The capacity that each batch of the inbox keeps after a burst.
const RETAINED_PATCH_BYTES: usize = 256 << 10;
const RETAINED_COMMAND_COUNT: usize = 1024;

/// How much of each list of a batch, which another core has written, is requested at once.
const PREFETCHED_BATCH_BYTES: usize = 4 << 10;

/// The share of the frame delay for which a library thread without work may sleep.
const IDLE_WAIT_SHARE: f32 = 0.4;

/// The wait for further commits adds at most half of a round trip divided by this to the mean ticket.
const FRAMES_PER_ROUND_TRIP: u32 = 8;

/// A round exchanges frames between two batches after this many commits for each node. Otherwise a long
/// round would hold back its records and the replies, and the client would take that for a queue at the nodes.
/// With a lower limit, the frames' own cost keeps a busy thread from catching up.
const MAX_UNSENT_COMMITS_PER_NODE: usize = 640;

/// After a round with more frames, no reply wakes the thread before the next round. Each would also wake
/// a thread of the application, for one or two tickets. See `journal/host-wake-ups.md`.
const MAX_WAKING_FRAME_COUNT: usize = 2 * REPLICA_COUNT;

/// A tick visits every stalled session. Ticks start at least this many of their durations apart, because
/// ticks without a gap leave no time for the replies that would end a stall of many sessions.
const MIN_TICK_SPACING: u32 = 5;
/// It bounds the effect of a pause of the process within a tick.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Starts a flusher thread, which runs until [`FlusherThread::shut_down`].
pub(crate) fn spawn_flusher_thread(config: FlusherConfig) -> std::io::Result<Arc<FlusherThread>> {
    let flusher = Arc::new(FlusherThread::default());
    let worker = Worker::new(flusher.clone(), config);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("pagegate-flush".into()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let add_timer =
            |runtime: Runtime| Ok((runtime.block_on(async { PreciseTimer::new() })?, runtime));
        match runtime.and_then(add_timer) {
            Ok((timer, runtime)) => {
                drop(sender);
                // Waking the future of `block_on` takes a system call, and waking a task does not.
                // A panic has been printed, and has failed every waiter.
                drop(runtime.block_on(runtime.spawn(worker.run(timer))));
                runtime.shutdown_background();
            }
            Err(error) => drop(sender.send(error)),
        }
    })?;
    receiver.recv().map_or(Ok(flusher), Err)
}

fn select_probed_session(commits: &[Batch]) -> Option<SessionId> {
    let random = &mut rand::rng();
    let batch = commits.choose_weighted(random, |batch| batch.commands.len()).ok()?;
    batch.commands.choose(random)?.find_commit_session()
}

struct Worker {
    flusher: Arc<FlusherThread>,
    client: Client,
    cluster: Arc<ClusterView>,
    /// The maps that any flusher thread has received.
    maps: watch::Receiver<Arc<ClusterMap>>,
    output: Output,
    events: mpsc::UnboundedReceiver<NodeEvent>,
    routes: FxHashMap<u64, mpsc::UnboundedSender<RoutedReply>>,
    max_frame_delay: Duration,
    start_time: Instant,
    is_shut_down: bool,
}

impl Worker {
    fn new(flusher: Arc<FlusherThread>, config: FlusherConfig) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let links = Links::new(config.clone(), sender);
        Self {
            cluster: config.cluster.clone(),
            maps: config.cluster.subscribe(),
            client: Client::new(config.cluster.get_map(), config.client_options),
            output: Output::new(flusher.clone(), links, CommitSampler::new(config.metrics)),
            flusher,
            events,
            routes: FxHashMap::default(),
            max_frame_delay: config.frame_delay,
            start_time: Instant::now(),
            is_shut_down: false,
        }
    }

    /// While commits keep arriving, the thread polls the inbox once in each `frame_delay`, so that
    /// no commit has to wake it. Otherwise it parks. A reply wakes it, unless it expects many.
    async fn run(mut self, mut timer: PreciseTimer) {
        let (mut commits, mut commands) = (self.flusher.commits.create_batches(), Vec::new());
        let (mut next_tick_time, mut frame_delay) = (Instant::now(), self.max_frame_delay);
        while !self.is_shut_down {
            let iteration_time = Instant::now();
            {
                let mut inbox = self.flusher.inbox.lock();
                inbox.is_parked = false;
                std::mem::swap(&mut inbox.commands, &mut commands);
            }
            // These include every commit that precedes one of the commands.
            self.flusher
                .commits
                .collect_batches(&mut commits, frame_delay.mul_f32(IDLE_WAIT_SHARE));
            let has_commits = commits.iter().any(|batch| !batch.patch_bytes.is_empty());
            self.handle_round(&mut commits, &mut commands).await;
            if iteration_time >= next_tick_time {
                let tick_time = Instant::now();
                self.client.tick(tick_time - self.start_time, &mut self.output);
                self.output.sample_pending_commits(&self.client, iteration_time);
                self.output.links.flush(self.client.count_queued_bytes());
                let min_interval = (tick_time.elapsed() * MIN_TICK_SPACING).min(MAX_TICK_INTERVAL);
                next_tick_time = (iteration_time + TICK_INTERVAL).max(tick_time + min_interval);
                let round_trip = self.client.find_round_trip().unwrap_or(Duration::MAX);
                frame_delay = self.max_frame_delay.min(round_trip / FRAMES_PER_ROUND_TRIP);
            }
            self.output.wake_tasks();
            self.flush_links();
            self.output.report_slow_calls(&self.client, None);
            let frame_count = self.output.links.take_frame_count();
            if has_commits && frame_count > MAX_WAKING_FRAME_COUNT {
                // The links do not run meanwhile. The next round reads their replies together.
                std::thread::sleep(frame_delay.saturating_sub(iteration_time.elapsed()));
            } else if has_commits || self.client.needs_flush() {
                self.handle_events_until(iteration_time + frame_delay, &mut timer).await;
            } else if !self.is_shut_down {
                let needs_tick = self.output.links.has_charged_bytes() || !self.client.is_idle();
                self.park(needs_tick.then_some(next_tick_time)).await;
            }
        }
    }

    fn flush_links(&mut self) {
        match self.output.links.needs_budget_release() {
            true => self.output.links.flush(self.client.count_queued_bytes()),
            false => self.output.links.queue_frames(),
        }
    }

    fn handle_queued_events(&mut self) {
        while let Ok(event) = self.events.try_recv() {
            self.handle_event(event);
        }
    }

    async fn handle_events_until(&mut self, deadline: Instant, timer: &mut PreciseTimer) {
        while Instant::now() < deadline {
            let event = tokio::select! {
                biased;
                Some(event) = self.events.recv() => event,
                result = poll_fn(|context| timer.poll_deadline(context, deadline)) => {
                    result.expect("a timerfd accepts any deadline");
                    continue;
                }
            };
            self.handle_event(event);
            self.handle_queued_events();
            self.output.wake_tasks();
            self.flush_links();
        }
    }

    async fn park(&mut self, deadline: Option<Instant>) {
        {
            let mut inbox = self.flusher.inbox.lock();
            if !inbox.commands.is_empty() || !self.flusher.commits.try_park() {
                return;
            }
            inbox.is_parked = true;
        }
        let wait_for_deadline = async {
            match deadline {
                Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
                None => std::future::pending().await,
            }
        };
        let event = tokio::select! {
            () = self.flusher.wakeup.notified() => None,
            () = wait_for_deadline => None,
            event = self.events.recv() => event,
        };
        if let Some(event) = event {
            self.handle_event(event);
            self.handle_queued_events();
            self.output.wake_tasks();
        }
    }

    /// Sends the client's requests, and handles the replies that have arrived.
    async fn exchange_frames(&mut self) {
        self.flush_links();
        // The links write, the runtime polls the sockets, and the links read.
        tokio::task::yield_now().await;
        self.output.sampler.record_sent_commits();
        self.handle_queued_events();
    }

    async fn handle_round(&mut self, commits: &mut [Batch], commands: &mut Vec<Command>) {
        let mut now = self.start_time.elapsed();
        if self.maps.has_changed().unwrap_or(false) {
            let map = self.maps.borrow_and_update().clone();
            self.client.install_map(map, now, &mut self.output);
            self.client.set_earlier_configs(self.cluster.get_earlier_configs());
        }
        let (mut probed_session, mut unsent_count) = (select_probed_session(commits), 0);
        for batch in commits.iter_mut().filter(|batch| !batch.commands.is_empty()) {
            if unsent_count > MAX_UNSENT_COMMITS_PER_NODE * self.output.links.count_nodes() {
                // The record of that session may leave now, before its probe would start.
                (probed_session, unsent_count) =
                    (select_probed_session(std::slice::from_ref(batch)), 0);
                self.client.flush(now, &mut self.output);
                self.exchange_frames().await;
                self.output.wake_tasks();
                now = self.start_time.elapsed();
            }
            unsent_count += batch.commands.len();
            self.handle_commits(batch, now);
        }
        commands.drain(..).for_each(|command| self.handle_command(command, &[], now));
        commands.shrink_to(RETAINED_COMMAND_COUNT);
        self.client.flush(now, &mut self.output);
        if let Some(session) = probed_session {
            self.output.start_probes(&self.client, session, now);
        }
        self.exchange_frames().await;
    }

    fn handle_commits(&mut self, Batch { commands, patch_bytes }: &mut Batch, now: Duration) {
        for range in
            [AddressRange::from_value(&**commands), AddressRange::from_value(&**patch_bytes)]
        {
            AddressRange { length: range.length.min(PREFETCHED_BATCH_BYTES), ..range }.prefetch();
        }
        let mut remaining = commands.drain(..);
        while remaining.len() > 0 {
            let next_commands = remaining.as_slice().iter().take(PREFETCH_COUNT);
            let sessions = next_commands.filter_map(Command::find_commit_session);
            self.output.prefetch_sessions(sessions.clone());
            self.client.prefetch_sessions(sessions.clone());
            self.output.prefetch_samples(sessions);
            for command in remaining.by_ref().take(PREFETCH_COUNT) {
                self.handle_command(command, patch_bytes, now);
            }
        }
        drop(remaining);
        patch_bytes.clear();
        patch_bytes.shrink_to(RETAINED_PATCH_BYTES);
        commands.shrink_to(RETAINED_COMMAND_COUNT);
    }

    fn handle_command(&mut self, command: Command, patch_bytes: &[u8], now: Duration) {
        let Self { client, output, .. } = self;
        match command {
            Command::Commit { session, file_size, patches, timing } => {
                client.commit(session, &patch_bytes[patches], file_size, now);
                timing.get_wake_time_change().inspect(|time| client.set_wake_time(session, *time));
                output.sample_commit(session, timing);
            }
            Command::LargeCommit { session, file_size, patches, timing } => {
                client.commit(session, patches, file_size, now);
                timing.get_wake_time_change().inspect(|time| client.set_wake_time(session, *time));
                output.sample_commit(session, timing);
            }
            Command::Chunk { session, patches } => client.add_chunk(session, patches, now),
            Command::SlowCall { session, timing } => output.add_slow_call(session, timing),
            Command::Open { session, request, timeout, account, responder } => {
                let name = request.name.clone();
                output.opens.insert(session, PendingOpen { name, account, responder });
                client.open_with_timeout(session, *request, timeout, now, output);
            }
            Command::Fetch { session, request, responder } => {
                let Some(running) = output.sessions.get_mut(&session) else { return };
                let token = running.add_responder(responder);
                client.fetch_pages(session, token, request, now, output);
            }
            Command::Confirm { session, responder } => {
                let Some(running) = output.sessions.get_mut(&session) else { return };
                let token = running.add_responder(responder);
                client.confirm_ownership(session, token, now, output);
            }
            Command::Close { session, responder: Some(responder) } => {
                let Some(running) = output.sessions.get_mut(&session) else { return };
                running.close_responder = Some(responder);
                client.close_cleanly(session, now, output);
            }
            Command::Close { session, responder: None } => {
                client.close(session, now, output);
                output.stop_session(session, StopReason::Closed);
            }
            Command::Send { node, request } => output.links.send(&[node], &request),
            Command::Repeat { node, request } => client.repeat_request(node, &request, now, output),
            Command::SendAfterRecords { node, request } => {
                client.send_after_records(node, *request, now, output)
            }
            Command::Route { token, sender: Some(sender) } => {
                drop(self.routes.insert(token, sender))
            }
            Command::Route { token, sender: None } => drop(self.routes.remove(&token)),
            Command::SampleStore(sender) => {
                let round_trip = client.find_round_trip().unwrap_or_default();
                let mut sample = StoreSample { round_trip, ..StoreSample::default() };
                for session in client.iter_active_sessions() {
                    let Some(entry) = output.sessions.get(&session) else { continue };
                    let is_stalled =
                        client.has_timed_out(session, STALL_DURATION + 2 * round_trip, now);
                    let counted_bytes = if is_stalled { 0 } else { MAX_COUNTED_DATABASE_BYTES };
                    sample.uncounted_bytes +=
                        entry.account.get_used_bytes().saturating_sub(counted_bytes);
                    sample.has_stalled_database |= is_stalled;
                }
                _ = sender.send(sample);
            }
            Command::RefreshMap => client.refresh_map(now, output),
            Command::SweepLinks => {
                output.links.close_unused(&client.list_used_nodes());
                *self.flusher.link_errors.lock() = output.links.list_errors();
            }
            Command::PollMap => {
                if let Some(node) = output.links.select_map_source() {
                    let known_version = client.get_map().version;
                    output.links.send(&[node], &Request::GetMap { known_version });
                }
            }
            Command::Shutdown => self.is_shut_down = true,
        }
    }

    fn handle_event(&mut self, event: NodeEvent) {
        let now = self.start_time.elapsed();
        let (node, is_bulk, event) = match event {
            NodeEvent::Link { node, is_bulk, event } => (node, is_bulk, event),
            NodeEvent::BulkReplies { node, replies } => {
                return replies.into_iter().for_each(|reply| self.handle_reply(node, reply, now));
            }
        };
        self.output.links.record_event(node, is_bulk, &event);
        let is_up = match event {
            LinkEvent::Frame(frame) => return self.handle_frame(node, &frame, now),
            LinkEvent::Up | LinkEvent::Resumed => true,
            LinkEvent::Down(_) | LinkEvent::Silent(_) => {
                self.output.sampler.metrics.connection_error_count.inc();
                false
            }
        };
        if let Some(reason) = find_revocation(&event) {
            self.output.stop_for_revocation(&reason, &mut self.client, now);
            for route in self.routes.values() {
                drop(route.send(Err(Error::PermissionDenied(reason.clone()))));
            }
        }
        *self.flusher.link_errors.lock() = self.output.links.list_errors();
        if is_bulk || matches!(event, LinkEvent::Silent(_) | LinkEvent::Resumed) {
            self.client.handle_read_link(node, is_up, now, &mut self.output);
        } else {
            self.client.handle_link(node, is_up, now, &mut self.output);
        }
    }

    fn handle_frame(&mut self, node: NodeId, mut input: &[u8], now: Duration) {
        while !input.is_empty() {
            if !self.client.handle_encoded_acks(node, &mut input, now, &mut self.output) {
                let reply = codec::decode_next(&mut input).inspect_err(|_| input = &[]);
                self.handle_reply(node, reply, now);
            }
            self.output.deliver_progress();
            self.output.report_slow_calls(&self.client, Some(node));
        }
    }

    fn handle_reply(
        &mut self,
        node: NodeId,
        reply: Result<Reply, codec::DecodeError>,
        now: Duration,
    ) {
        let reply = match reply {
            Ok(reply) => reply,
            Err(error) => {
                return defer_log(move || tracing::warn!(%node, %error, "a malformed reply"));
            }
        };
        if let Reply::Unavailable { nonce: 1.., token: 0, reason } = &reply {
            *self.flusher.last_refusal.lock() = Some((Instant::now(), node, reason.clone()));
        } else if let Reply::EarlierConfig { shard, config } = reply {
            self.cluster.record_earlier_config(shard, config);
        }
        match reply {
            Reply::State { token, .. }
            | Reply::Listing { token, .. }
            | Reply::DueListing { token, .. }
            | Reply::Changes { nonce: 0, token, .. }
            | Reply::Unavailable { nonce: 0, token, .. } => {
                if let Some(sender) = self.routes.get(&token) {
                    drop(sender.send(Ok((node, reply))));
                }
            }
            reply => self.client.handle_reply(node, reply, now, &mut self.output),
        }
    }
}

/// Runs after a panic too. Dropping the commands and `output` fails everyone who waits for them.
impl Drop for Worker {
    fn drop(&mut self) {
        self.output.sessions.clear();
        self.output.wake_tasks();
        let mut inbox = self.flusher.inbox.lock();
        inbox.has_terminated = true;
        let commands = std::mem::take(&mut inbox.commands);
        drop(inbox);
        drop(commands);
        self.flusher.commits.close();
    }
}
