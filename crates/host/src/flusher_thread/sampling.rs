//! Feeds the flusher thread's sampler from the protocol client.

use std::time::Instant;

use pagegate_protocol::SessionId;
use pagegate_replication::client::Client;

use super::output::Output;

impl Output {
    /// Counts the commit that `client` has just received for `session`.
    #[inline]
    pub fn sample_commit(&mut self, client: &Client, session: SessionId) {
        if self.sampler.count_commit()
            && let Some(sequence) = client.get_committed_sequence(session)
            && let Some(running) = self.sessions.get_mut(&session)
        {
            running.samples.add_sample(sequence, Instant::now());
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
