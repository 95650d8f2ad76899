//! Starts and joins the threads that block: the WAL's, the tick's and those of the jobs.

use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pagegate_replication::replica::TICK_INTERVAL;
use tokio::runtime::{Handle, RuntimeFlavor};

use super::group_commit::write_groups;
use super::workers::{MONITOR_INTERVAL, Pool, PriorityMonitor, run_jobs, shorten_time_slice};
use super::{PanicGuard, Server};
use crate::{CommitLoop, Directory, JobContext, StorageError, StorageOptions};

/// A tick visits every shard under the node's lock. With tens of thousands of them, a shorter interval
/// would leave a busy node little time for messages.
const TICK_INTERVAL_PER_SHARD: Duration = Duration::from_micros(3);

/// Calls `block`. A worker of the general runtime first passes its tasks to another thread.
pub(super) fn run_blocking<T>(block: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(block),
        _ => block(),
    }
}

fn spawn_thread(
    server: &Arc<Server>,
    name: &str,
    run: impl FnOnce(&Arc<Server>) -> Result<(), StorageError> + Send + 'static,
) -> JoinHandle<()> {
    let server = server.clone();
    let body = move || {
        let _guard = PanicGuard(&server);
        run(&server).unwrap_or_else(|error| server.fail(error.into()));
    };
    thread::Builder::new().name(name.to_owned()).spawn(body).expect("cannot start a thread")
}

pub(super) fn create_job_context(
    server: Weak<Server>,
    directory: Directory,
    options: &StorageOptions,
) -> JobContext {
    let sleep = move |duration| {
        if server.upgrade().is_some_and(|server| !server.is_stopped()) {
            thread::sleep(duration);
        }
    };
    JobContext::new(directory).with_sleep(sleep).with_cache_bytes(options.layer_cache_bytes)
}

/// The current runtime is the general one.
pub(super) fn spawn_threads(
    server: &Arc<Server>,
    commit_loop: CommitLoop,
    reserve_bytes: u64,
) -> Vec<JoinHandle<()>> {
    let mut threads = vec![
        spawn_thread(server, "store-wal", |server| {
            shorten_time_slice();
            write_groups(server, commit_loop)
        }),
        spawn_thread(server, "store-priority", |server| {
            monitor_priorities(server);
            Ok(())
        }),
        spawn_thread(server, "store-tick", move |server| run_ticks(server, reserve_bytes)),
    ];
    for pool in Pool::ALL {
        let (name, thread_count) = pool.describe_threads();
        for _ in 0..thread_count {
            let runtime = Handle::current();
            threads.push(spawn_thread(server, name, move |server| {
                run_jobs(server, pool, &server.context, &runtime)
            }));
        }
    }
    threads
}

/// Waits for the threads of a stopped server.
pub(super) fn join_threads(server: &Server, threads: Vec<JoinHandle<()>>) {
    threads.iter().for_each(|thread| thread.thread().unpark());
    server.jobs.stop_threads();
    // A panic has already been reported through `Server::fail`.
    threads.into_iter().for_each(|thread| drop(thread.join()));
}

/// It takes no lock that a starving thread could hold.
fn monitor_priorities(server: &Server) {
    let Some(mut monitor) = PriorityMonitor::new() else { return };
    while !server.is_stopped() {
        monitor.update_policy();
        thread::park_timeout(MONITOR_INTERVAL);
    }
}

fn run_ticks(server: &Server, reserve_bytes: u64) -> Result<(), StorageError> {
    while !server.is_stopped() {
        server.path_check.verify_paths()?;
        let free_disk_bytes = server.directory.refill_reserve(reserve_bytes)?;
        server.replies.update_total();
        let connections = server.replies.list_connections();
        let shard_count = server.update_node(|node, now| {
            node.set_drops_acks(server.faults.drops_acks());
            let has_input =
                |peer| server.peers.read().get(&peer).is_some_and(|it| it.has_pending_input());
            node.record_pending_input(has_input, now);
            node.set_connection_count(connections.len());
            node.set_open_connections(connections);
            node.tick(free_disk_bytes, now);
            *server.urgency.lock() = node.get_urgency();
            if node.take_successor_report() {
                server.faults.close_connections();
            }
            node.get_replica().count_shards()
        });
        super::heap::trim_thread_heap();
        thread::sleep(TICK_INTERVAL.max(TICK_INTERVAL_PER_SHARD * shard_count));
    }
    Ok(())
}
