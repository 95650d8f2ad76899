//! The threads that run jobs.
//!
//! Checkpoints, the scrub and copies for peers run at a lower [`priority`]. An unprivileged process cannot
//! raise it again, so work that has become urgent goes to other threads.
//! A thread of low priority never takes the node's lock.

mod priority;

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagegate_protocol::{Reply, codec};
use pagegate_replication::replica::{ConnectionId, Pace};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub(super) use self::priority::{
    MONITOR_INTERVAL, PriorityMonitor, lower_thread_priority, shorten_time_slice,
};
use super::Server;
use super::heap::{TRIM_INTERVAL, trim_thread_heap};
use super::replies::ReplyQueue;
use super::transfers::{Slice, spawn_slice};
use crate::{Job, JobClass, JobContext, StorageError, Urgency};

/// The queued jobs at which the node stops reading requests for pages.
const MAX_QUEUED_JOBS: usize = 4096;
/// The longest time for which a thread idles after a copy, so that it notices a change of urgency.
const MAX_COPY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pool {
    /// The reads that transactions wait for.
    Read,
    /// Hosts' large reads, and the copies that a quorum may wait for.
    Bulk,
    /// Other copies for peers.
    Copy,
    /// Checkpoints, compaction and the scrub.
    Maintenance,
    /// The same while the checkpoint is behind.
    UrgentMaintenance,
}

impl Pool {
    pub const ALL: [Self; 5] =
        [Self::Read, Self::Bulk, Self::Copy, Self::Maintenance, Self::UrgentMaintenance];

    /// Returns the name and the number of the pool's threads. They also wait for the disk, so a
    /// small machine needs more of them than it has cores.
    pub fn describe_threads(self) -> (&'static str, usize) {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        match self {
            Self::Read => ("store-read", core_count.clamp(8, 32)),
            Self::Bulk => ("store-bulk", (core_count / 4).clamp(3, 8)),
            Self::Copy => ("store-copy", 3),
            Self::Maintenance => ("store-maintain", 8),
            Self::UrgentMaintenance => ("store-urgent", 8),
        }
    }

    fn select(class: JobClass, urgency: Urgency) -> Self {
        match class {
            JobClass::Interactive => Self::Read,
            JobClass::Bulk => Self::Bulk,
            JobClass::Maintenance if urgency.is_checkpoint_behind => Self::UrgentMaintenance,
            JobClass::Maintenance => Self::Maintenance,
        }
    }
}

/// A job, and for the slice of a transfer the task that sends and completes it.
type QueuedJob = (Job, Option<oneshot::Sender<Slice>>);
/// `None` ends a thread.
type JobQueue = (Sender<Option<QueuedJob>>, Receiver<Option<QueuedJob>>);

/// One queue for each [`Pool`].
pub(super) struct JobQueues([JobQueue; Pool::ALL.len()]);

impl JobQueues {
    pub fn new() -> Self {
        Self(Pool::ALL.map(|_| crossbeam_channel::unbounded()))
    }

    fn send(&self, pool: Pool, job: Option<QueuedJob>) {
        self.0[pool as usize].0.send(job).expect("the queue holds its own receiver");
    }

    fn receive(&self, pool: Pool) -> Option<QueuedJob> {
        loop {
            trim_thread_heap();
            if let Ok(job) = self.0[pool as usize].1.recv_timeout(TRIM_INTERVAL) {
                return job;
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().any(|(sender, _)| sender.len() >= MAX_QUEUED_JOBS)
    }

    /// Ends each thread after its current job.
    pub fn stop_threads(&self) {
        for pool in Pool::ALL {
            (0..pool.describe_threads().1).for_each(|_| self.send(pool, None));
        }
    }
}

impl Server {
    /// Returns the queue of the connection that `job` answers, and the job's refusal.
    fn find_requester(&self, job: &Job) -> Option<(Option<Arc<ReplyQueue>>, Reply)> {
        let (id, refusal) = job.build_refusal("its reply queue for this connection is full")?;
        Some((self.replies.find(id), refusal))
    }

    pub(super) fn queue_slice(&self, job: Job, pace: Pace, sender: oneshot::Sender<Slice>) {
        let pool = if pace == Pace::Urgent { Pool::Bulk } else { Pool::Copy };
        self.jobs.send(pool, Some((job, Some(sender))));
    }

    pub(super) fn queue_job(&self, job: Job) {
        if let Some(info) = job.describe_transfer() {
            return spawn_slice(self, job, info);
        }
        self.jobs.send(Pool::select(job.get_class(), *self.urgency.lock()), Some((job, None)));
    }
}

/// Runs the jobs of `pool` until the server stops. `runtime` is the general one.
pub(super) fn run_jobs(
    server: &Arc<Server>,
    pool: Pool,
    context: &JobContext,
    runtime: &Handle,
) -> Result<(), StorageError> {
    let is_background = matches!(pool, Pool::Copy | Pool::Maintenance);
    if is_background {
        lower_thread_priority();
    }
    let send = |id: ConnectionId, reply: Reply| server.replies.push(id, &codec::encode(&reply));
    while let Some((job, slice_sender)) = server.jobs.receive(pool)
        && !server.is_stopped()
    {
        match server.find_requester(&job) {
            Some((None, _)) => continue,
            Some((Some(queue), refusal)) if server.replies.is_full(&queue) => {
                queue.frames.push(&codec::encode(&refusal));
                continue;
            }
            _ => {}
        }
        let (start, _patches) = (Instant::now(), job.share_patches());
        if let Some(sender) = slice_sender {
            let mut frames = Vec::new();
            let completion = job.run(context, |_, reply| frames.push(codec::encode(&reply)))?;
            // The receiver is gone only if the node is stopping.
            drop(sender.send((frames, completion)));
        } else {
            let (completion, owner) = (job.run(context, send)?, server.clone());
            let complete =
                move || owner.update_node(|node, now| node.complete_job(completion, now));
            if is_background {
                // A panic has been reported through `Server::fail`.
                drop(runtime.block_on(runtime.spawn(async { complete() })));
            } else {
                complete();
            }
        }
        if pool == Pool::Copy {
            let share = server.urgency.lock().copy_share;
            thread::sleep(start.elapsed().mul_f64(1.0 / share - 1.0).min(MAX_COPY_PAUSE));
        }
    }
    Ok(())
}
