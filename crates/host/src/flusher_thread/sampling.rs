//! Feeds the flusher thread's sampler from the protocol client.

use std::time::{Duration, Instant};

use pagegate_protocol::{NodeId, SessionId, cpu_cache};
use pagegate_replication::client::Client;

use super::output::Output;
use crate::metrics::{CallTiming, Timestamp};

impl Output {
    /// Loads the entries of `sessions` into the CPU's cache.
    pub fn prefetch_sessions(&self, sessions: impl Iterator<Item = SessionId>) {
        let entries = sessions.filter_map(|session| self.sessions.get(&session));
        entries.for_each(|running| cpu_cache::prefetch(&running.samples));
    }

    /// Loads what [`Self::sample_commit`] reaches through those entries.
    pub fn prefetch_samples(&self, sessions: impl Iterator<Item = SessionId>) {
        let entries = sessions.filter_map(|session| self.sessions.get(&session));
        entries.for_each(|running| running.samples.prefetch_newest_call());
    }

    /// Counts a commit of `session`, and keeps its `timing` until it is durable.
    #[inline]
    pub fn sample_commit(&mut self, session: SessionId, timing: CallTiming) {
        let is_sampled = self.sampler.count_commit(&timing);
        if let Some(running) = self.sessions.get_mut(&session) {
            running.samples.add_commit(timing, is_sampled);
        }
    }

    pub fn add_slow_call(&mut self, session: SessionId, timing: CallTiming) {
        let Some(running) = self.sessions.get_mut(&session) else { return };
        let (flushed, now) = (running.progress.get_flushed(), Timestamp::read_clock());
        running.samples.add_call(timing, false);
        running.samples.end_calls(session, Some(flushed), now, &mut self.sampler);
    }

    /// Times the acknowledgements of the record that `client` has just sent for `session`.
    pub fn start_probes(&mut self, client: &Client, session: SessionId, now: Duration) {
        let Some(index) = client.get_sent_index(session) else { return };
        for node in client.iter_nodes_behind(session, index) {
            self.probes.offer_record(node, session, index, now);
        }
    }

    /// Emits the events of the slow calls that have ended. `sender` sent the replies that ended them.
    #[inline]
    pub fn report_slow_calls(&mut self, client: &Client, sender: Option<NodeId>) {
        for (session, event) in self.sampler.events.drain(..) {
            let map = client.get_map();
            let config = map.get_config(map.get_shard(event.get_database().to_id()));
            let flushed = client.get_flushed_position(session);
            let is_late = |node| match flushed {
                Some(_) if sender == Some(node) => true,
                Some(it) => client.iter_nodes_behind(session, it.index).any(|late| late == node),
                None => !self.links.is_responsive(node),
            };
            let replicas = config.iter_nodes().map(|node| (node, is_late(node)));
            self.sampler.metrics.slow_calls.queue_event(event, replicas);
        }
    }

    /// Called at each tick. It visits no idle session.
    pub fn sample_pending_commits(&mut self, client: &Client, now: Instant) {
        if self.sampler.tick(now) {
            let commits = client.iter_active_sessions().filter_map(|session| {
                let sequence = client.get_committed_sequence(session)?;
                self.sessions.get_mut(&session)?.samples.take_snapshot_entry(sequence)
            });
            self.sampler.add_snapshot(commits.collect(), now);
        }
    }
}
