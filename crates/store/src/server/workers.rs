//! Starts and joins the node's threads, and queues jobs for them.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, Sender};
use pagegate_protocol::{Reply, codec};
use pagegate_replication::replica::ConnectionId;
use tokio::sync::mpsc;

use super::dispatch::{Batch, run_dispatch};
use super::group_commit::write_groups;
use super::{PanicGuard, Server};
use crate::{CommitLoop, Destination, Job, JobClass, JobContext, StorageError};

/// Each class of jobs, with its thread name and thread count.
const POOLS: [(JobClass, &str, usize); 3] = [
    (JobClass::Interactive, "store-read", 8),
    (JobClass::Bulk, "store-bulk", 3),
    (JobClass::Maintenance, "store-image", 4),
];
/// The queued jobs at which the node stops reading requests for pages.
const MAX_QUEUED_JOBS: usize = 4096;

/// `None` ends a thread.
type JobQueue = (Sender<Option<Job>>, Receiver<Option<Job>>);
type ThreadBody = Box<dyn FnOnce(&Server) -> Result<(), StorageError> + Send>;

/// One queue for each of `POOLS`.
pub(super) struct JobQueues([JobQueue; POOLS.len()]);

impl JobQueues {
    pub fn new() -> Self {
        Self(POOLS.map(|_| crossbeam_channel::unbounded()))
    }

    pub fn push(&self, job: Job) {
        let pool = POOLS.iter().position(|(class, ..)| *class == job.get_class());
        self.send(pool.expect("every class has a pool"), Some(job));
    }

    fn send(&self, pool: usize, job: Option<Job>) {
        self.0[pool].0.send(job).expect("the queue holds its own receiver");
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().any(|(sender, _)| sender.len() >= MAX_QUEUED_JOBS)
    }
}

pub(super) fn spawn_threads(
    server: &Arc<Server>,
    batches: mpsc::Receiver<Option<Batch>>,
    commit_loop: CommitLoop,
    context: JobContext,
) -> Vec<JoinHandle<()>> {
    let spawn = |name: &str, run: ThreadBody| {
        let server = server.clone();
        let body = move || {
            let _guard = PanicGuard(&server);
            run(&server).unwrap_or_else(|error| server.fail(error.into()));
        };
        thread::Builder::new().name(name.to_owned()).spawn(body).expect("cannot start a thread")
    };
    let mut threads =
        vec![spawn("store-wal", Box::new(|server| write_groups(server, commit_loop)))];
    let dispatch = |server: &Server| {
        run_dispatch(server, batches);
        Ok(())
    };
    threads.push(spawn("store-dispatch", Box::new(dispatch)));
    let context = Arc::new(context);
    for (pool, (_, name, thread_count)) in POOLS.into_iter().enumerate() {
        for context in std::iter::repeat_n(context.clone(), thread_count) {
            threads.push(spawn(name, Box::new(move |server| run_jobs(server, pool, &context))));
        }
    }
    threads
}

/// Waits for the threads of a stopped server.
pub(super) fn join_threads(server: &Server, threads: Vec<JoinHandle<()>>) {
    drop(server.node.lock());
    server.group_ready.notify_all();
    // With a full queue the thread ends at the next batch.
    drop(server.batches.try_send(None));
    for (pool, (_, _, thread_count)) in POOLS.into_iter().enumerate() {
        (0..thread_count).for_each(|_| server.jobs.send(pool, None));
    }
    // A panic has already been reported through `Server::fail`.
    threads.into_iter().for_each(|thread| drop(thread.join()));
}

fn run_jobs(server: &Server, pool: usize, context: &JobContext) -> Result<(), StorageError> {
    let send = |connection: ConnectionId, reply: Reply| {
        server.send_frame(Destination::Connection(connection), &codec::encode(&reply));
    };
    while let Ok(Some(job)) = server.jobs.0[pool].1.recv()
        && !server.is_stopped()
    {
        if let Some((connection, refusal)) =
            job.build_refusal("its reply queue for this connection is full")
            && !server.has_reply_space(connection)
        {
            send(connection, refusal);
            continue;
        }
        let _patches = job.share_patches();
        let completion = if job.is_paced() {
            let (mut destination, mut replies) = (None, Vec::new());
            let completion = job.run(context, |connection, reply| {
                destination = Some(connection);
                replies.push(reply);
            })?;
            if let Some(queue) =
                destination.and_then(|id| server.connections.read().get(&id).cloned())
            {
                server.pacer.send_replies(queue, replies);
            }
            completion
        } else {
            job.run(context, send)?
        };
        server.update_node(|node, now| node.complete_job(completion, now));
    }
    Ok(())
}
