//! An open-loop load on every database, and the latency of its tickets.

use std::collections::VecDeque;
use std::ops::{Range, RangeBounds};
use std::time::Duration;

use pagegate_protocol::SessionId;
use pagegate_replication::client::OpenMode;

use crate::simulation::Event;
use crate::{Endpoint, SessionState, Simulation, Write};

/// The opens that [`Simulation::open_rooms`] runs at once.
const OPEN_CONCURRENCY: usize = 256;
/// The amount by which a p99 may exceed that before a fault.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Pending,
    Durable {
        latency: Duration,
    },
    /// The commit was refused, or its generation stopped.
    Failed,
}

struct Ticket {
    arrival: Duration,
    outcome: Outcome,
}

/// The owner of one database.
struct Room {
    session: SessionId,
    /// The commit sequence and the index of each pending ticket.
    pending: VecDeque<(u64, usize)>,
}

#[derive(Default)]
pub(crate) struct Load {
    /// By database.
    rooms: Vec<Room>,
    /// In the order of their arrival.
    tickets: Vec<Ticket>,
    /// By host: the database and the ticket of each call that waits for the flusher thread.
    inboxes: Vec<Vec<(usize, usize)>>,
    commits_per_s: u32,
    write: Option<Write>,
    is_arrival_scheduled: bool,
}

/// The tickets that arrived within some interval. One that is pending counts with its age.
#[derive(Clone, Copy, Debug, Default)]
pub struct TicketSummary {
    pub ticket_count: usize,
    pub failed_count: usize,
    pub pending_count: usize,
    pub median_latency: Duration,
    pub p99_latency: Duration,
    pub max_latency: Duration,
}

impl Simulation {
    /// Creates every database with `page_count` pages, on the hosts in turn.
    pub fn open_rooms(&mut self, page_count: u32) {
        self.load.inboxes = vec![Vec::new(); self.hosts.len()];
        for databases in Vec::from_iter(0..self.names.len()).chunks(OPEN_CONCURRENCY) {
            let sessions: Vec<_> = databases.iter().map(|index| self.open_room(*index)).collect();
            sessions.iter().for_each(|id| self.wait_for_session(*id));
            sessions.iter().for_each(|id| _ = self.send_write(*id, Write::Fill(page_count)));
            sessions.iter().for_each(|id| self.wait_for_session(*id));
            let build_room = |session| Room { session, pending: VecDeque::new() };
            self.load.rooms.extend(sessions.into_iter().map(build_room));
        }
    }

    fn open_room(&mut self, database: usize) -> SessionId {
        self.start_open(database % self.hosts.len(), database, OpenMode::ExistingOrCreate)
    }

    /// Commits `write` in random rooms at this mean rate, whatever the tickets do. 0 ends the load.
    pub fn set_load(&mut self, commits_per_s: u32, write: Write) {
        (self.load.commits_per_s, self.load.write) = (commits_per_s, Some(write));
        if !self.load.is_arrival_scheduled {
            self.schedule_arrival();
        }
    }

    fn schedule_arrival(&mut self) {
        self.load.is_arrival_scheduled = self.load.commits_per_s > 0;
        if self.load.is_arrival_scheduled {
            let interval_ns = self.random.u64(..2_000_000_000 / u64::from(self.load.commits_per_s));
            self.schedule_event(Duration::from_nanos(interval_ns), Event::Arrive);
        }
    }

    pub(crate) fn add_arrival(&mut self) {
        if self.load.commits_per_s > 0 {
            let database = self.random.usize(..self.load.rooms.len());
            let host = database % self.hosts.len();
            self.load.inboxes[host].push((database, self.load.tickets.len()));
            self.load.tickets.push(Ticket { arrival: self.now, outcome: Outcome::Pending });
            if self.load.inboxes[host].len() == 1 {
                self.queue_task(Endpoint::Host(host), Event::Commit(host));
            }
        }
        self.schedule_arrival();
    }

    /// Commits the calls that have arrived at `host`. A room whose session has ended opens again,
    /// and its calls fail until then.
    pub(crate) fn commit_arrivals(&mut self, host: usize) {
        let commit_time = self.profile.costs.expect("a load needs a cost model").commit_time;
        let write = self.load.write.expect("a load has been set");
        for (database, ticket) in std::mem::take(&mut self.load.inboxes[host]) {
            let id = self.load.rooms[database].session;
            match self.sessions[&id].state.clone() {
                SessionState::Open if self.commit_write(id, write) => {
                    let sequence = self.sessions[&id].get_committed();
                    self.load.rooms[database].pending.push_back((sequence, ticket));
                    self.charge_cpu(Endpoint::Host(host), commit_time);
                    continue;
                }
                SessionState::Open | SessionState::Opening => {}
                _ => self.load.rooms[database].session = self.open_room(database),
            }
            self.load.tickets[ticket].outcome = Outcome::Failed;
        }
        self.flush_commits(host);
    }

    /// Resolves or fails the tickets that the state of session `id` decides.
    pub(crate) fn update_tickets(&mut self, id: SessionId) {
        let session = &self.sessions[&id];
        let room = self.load.rooms.get_mut(session.database).filter(|room| room.session == id);
        let Some(Room { pending, .. }) = room else { return };
        let has_ended = session.state != SessionState::Open;
        while let Some((sequence, index)) =
            pending.pop_front_if(|(sequence, _)| has_ended || *sequence <= session.flushed)
        {
            let ticket = &mut self.load.tickets[index];
            ticket.outcome = match sequence <= session.flushed {
                true => Outcome::Durable { latency: self.now - ticket.arrival },
                false => Outcome::Failed,
            };
        }
    }

    pub fn summarize_tickets(&self, arrivals: impl RangeBounds<Duration>) -> TicketSummary {
        let (mut summary, mut latencies) = (TicketSummary::default(), Vec::new());
        for ticket in self.load.tickets.iter().filter(|ticket| arrivals.contains(&ticket.arrival)) {
            summary.ticket_count += 1;
            summary.pending_count += usize::from(ticket.outcome == Outcome::Pending);
            match ticket.outcome {
                Outcome::Pending => latencies.push(self.now - ticket.arrival),
                Outcome::Durable { latency } => latencies.push(latency),
                Outcome::Failed => summary.failed_count += 1,
            }
        }
        latencies.sort_unstable();
        let find_percentile = |percent: usize| {
            let index = latencies.len().saturating_sub(1) * percent / 100;
            latencies.get(index).copied().unwrap_or_default()
        };
        [summary.median_latency, summary.p99_latency, summary.max_latency] =
            [50, 99, 100].map(find_percentile);
        summary
    }

    /// Checks that no ticket has failed so far, and that none of `arrivals` has waited over `limit`.
    pub fn check_tickets(&self, arrivals: impl RangeBounds<Duration>, limit: Duration) {
        let (total, summary) = (self.summarize_tickets(..), self.summarize_tickets(arrivals));
        assert!(summary.ticket_count > 0, "the interval has no ticket");
        assert!(total.failed_count == 0, "collapse: tickets failed: {total:?}");
        assert!(
            summary.max_latency <= limit,
            "collapse: tickets waited over {limit:?}: {summary:?}"
        );
    }

    /// Returns whether the p99 of `interval` is within [`LATENCY_TOLERANCE`] of that of `baseline`.
    pub fn has_baseline_latency(
        &self,
        interval: Range<Duration>,
        baseline: Range<Duration>,
    ) -> bool {
        let [later, earlier] =
            [interval, baseline].map(|it| self.summarize_tickets(it).p99_latency);
        later <= earlier + LATENCY_TOLERANCE
    }

    /// Ends the load, the planner and the faults, and checks the replicas against what hosts wrote.
    pub fn check_contents(&mut self) {
        (self.load.commits_per_s, self.leader) = (0, None);
        self.end_faults();
        self.finish_replacements();
        self.wait_until_drained();
        self.wait_until_complete();
        self.check_replica_contents();
    }

    /// Runs for `duration`, and returns that interval for [`Self::summarize_tickets`].
    pub fn run_interval(&mut self, duration: Duration) -> Range<Duration> {
        let start = self.now;
        self.run_for(duration);
        start..self.now
    }
}
