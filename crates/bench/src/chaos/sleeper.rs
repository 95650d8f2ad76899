//! The client of a local run whose rooms are idle for most of it, and so in the nodes' indexes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use pagegate::OpenOptions;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::binding::Binding;
use super::client::Client;
use super::contents::{TABLE_COUNT, WriteSize};
use super::handle::Ending;
use super::history::{Recorder, Request, Response};
use super::options::LoadOptions;

const ROOM_COUNT: u64 = 12;
/// One room of this many is deleted before it sleeps.
const DELETED_INTERVAL: u64 = 3;
/// Longer than a comparison, a checkpoint and an eviction take together, in the absence of faults.
const EVICTION_TIME: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The share of the calls after which a room wakes.
const WAKE_PROBABILITY: f64 = 0.05;

pub(super) struct Sleeper {
    client: Arc<Client>,
    /// It contains the nodes' data directories.
    cluster_directory: PathBuf,
    load: LoadOptions,
    /// It changes when the faults end.
    stop: watch::Receiver<bool>,
}

fn list_paths(directory: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let selected = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    selected.map(|entry| entry.path()).collect()
}

impl Sleeper {
    pub async fn connect(
        cluster_path: &Path,
        (history_path, clock_id): (&Path, u64),
        load: LoadOptions,
        stop: watch::Receiver<bool>,
    ) -> Result<Self> {
        let binding = Binding::connect(cluster_path, None).await?;
        let recorder = Recorder::create(history_path, clock_id, binding.get_name(), false)?;
        let cluster_directory = cluster_path.with_file_name("");
        Ok(Self { client: Client::new(binding, recorder), cluster_directory, load, stop })
    }

    /// Returns once `stop` is set and the current calls have ended.
    pub async fn run(self) -> Result<()> {
        join_all((0..ROOM_COUNT).map(|room_index| self.run_room(room_index))).await;
        self.client.wait_for_tickets().await;
        Ok(())
    }

    /// Returns whether every quorum has a node whose index has `name`.
    fn is_indexed(&self, name: &str) -> bool {
        let has_name = |path: &PathBuf| {
            let bytes = fs::read(path).unwrap_or_default();
            bytes.windows(name.len()).any(|window| window == name.as_bytes())
        };
        let nodes = list_paths(&self.cluster_directory, "node-");
        nodes.iter().filter(|node| list_paths(node, "index-a-").iter().any(has_name)).count() >= 2
    }

    /// Returns whether the room has a new durable commit and is closed, or with `deletes` is deleted.
    async fn wake_room(&self, name: &str, epoch: u64, deletes: bool) -> bool {
        let options = OpenOptions { create: true, epoch: Some(epoch) };
        let Some(mut handle) = self.client.open_database(name, options).await else { return false };
        handle.run_read([true; TABLE_COUNT]).await
            && handle.run_write(WriteSize::Small, Ending::Commit).await
            && handle.close_database().await
            && (!deletes || self.client.delete_database(name).await)
    }

    async fn run_room(&self, room_index: u64) {
        // No name is a part of another.
        let name = &format!("{}idle/{room_index:02}", self.load.name_prefix);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.load.seed ^ (room_index + 1) << 32);
        let is_running = || !*self.stop.borrow();
        for epoch in (2..).take_while(|_| is_running()) {
            sleep(POLL_INTERVAL).await;
            if !self.wake_room(name, epoch, room_index.is_multiple_of(DELETED_INTERVAL)).await {
                continue;
            }
            let eviction_time = Instant::now() + EVICTION_TIME;
            while Instant::now() < eviction_time || !self.is_indexed(name) {
                if !is_running() {
                    return;
                }
                sleep(POLL_INTERVAL).await;
            }
            let index = self.client.recorder.record_call(name, None, Request::Sleep);
            self.client.finish_call(index, Ok(Response::Done));
            while is_running() && !random.random_bool(WAKE_PROBABILITY) {
                let stale = OpenOptions { create: true, epoch: Some(epoch - 1) };
                match random.random_range(0..3) {
                    0 => drop(self.client.export_database(name).await),
                    1 => self.client.find_in_list(name).await,
                    _ => drop(self.client.open_database(name, stale).await),
                }
                sleep(Duration::from_millis(random.random_range(0..3000))).await;
            }
        }
    }
}
