//! Prefetches: copies of databases that another host owns, which the next open on this host takes.
//!
//! Invariant: a name has at most one prefetch whose copy has not been taken.

mod follower;
mod replicas;
mod task;
mod window;

use std::sync::{Arc, Weak};
use std::time::Duration;

use pagegate_protocol::{DatabaseName, Page};
use pagegate_replication::page_copy::{PageCopy, PageStorage};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::follower::{Follower, copy_pages};
use self::replicas::ReplicaTraffic;
use self::task::{PrefetchFailure, PrefetchTask};
use self::window::DownloadWindow;
use crate::cache::{LocalFiles, LocalPages};
use crate::error::Error;
use crate::flusher_thread::FlusherThread;
use crate::store_client::StoreClient;

/// How long a prefetch waits for a disk that makes no progress. It holds no database's lock.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` once an open has taken it.
type OptionalCopy = Option<PageCopy<LocalPages>>;
/// It is locked while a reply is applied.
type SharedCopy = Arc<tokio::sync::Mutex<OptionalCopy>>;

/// The prefetches of one host.
#[derive(Default)]
pub(crate) struct Prefetches {
    running: Mutex<FxHashMap<DatabaseName, Weak<Prefetch>>>,
    window: Arc<DownloadWindow>,
    traffic: Arc<ReplicaTraffic>,
}

/// Keeps the local copy of a database current. Dropping it frees the copy.
pub struct Prefetch {
    name: DatabaseName,
    copy: SharedCopy,
    /// Its connections to the database's replicas are established.
    flusher: Arc<FlusherThread>,
    /// The result of the first download. The channel closes when the task ends.
    result: watch::Receiver<Option<Result<(), PrefetchFailure>>>,
    task: AbortOnDropHandle<()>,
    registry: Arc<Prefetches>,
}

impl Prefetches {
    /// Returns the prefetch of `name`, and starts one if there is none.
    pub fn start(
        self: &Arc<Self>,
        name: DatabaseName,
        store: &Arc<StoreClient>,
        local_files: &Arc<LocalFiles>,
    ) -> Arc<Prefetch> {
        let mut running = self.running.lock();
        if let Some(prefetch) = running.get(&name).and_then(Weak::upgrade) {
            return prefetch;
        }
        let copy = PageCopy::new(LocalPages::new(local_files.clone()));
        let copy = Arc::new(tokio::sync::Mutex::new(Some(copy)));
        let (flusher, (sender, result)) = (store.select_flusher().clone(), watch::channel(None));
        let task = PrefetchTask::new(
            name.clone(),
            copy.clone(),
            store.clone(),
            flusher.clone(),
            self.window.clone(),
            self.traffic.clone(),
        );
        let task = AbortOnDropHandle::new(store.runtime.handle.spawn(task.run(sender)));
        let prefetch =
            Arc::new(Prefetch { name, copy, flusher, result, task, registry: self.clone() });
        running.insert(prefetch.name.clone(), Arc::downgrade(&prefetch));
        prefetch
    }

    /// Ends the prefetch of `name`, and discards its replies in flight. Returns its copy, and the
    /// flusher thread that has read it.
    pub async fn take_copy(
        &self,
        name: &DatabaseName,
    ) -> Option<(PageCopy<LocalPages>, Arc<FlusherThread>)> {
        let prefetch = self.running.lock().remove(name)?;
        let prefetch = prefetch.upgrade()?;
        prefetch.task.abort();
        let copy = prefetch.copy.lock().await.take()?;
        Some((copy, prefetch.flusher.clone()))
    }
}

impl Prefetch {
    pub fn get_name(&self) -> &DatabaseName {
        &self.name
    }

    /// Waits until each page has been copied once, or an open has taken the copy.
    pub(crate) async fn wait_for_download(&self) -> Result<(), Error> {
        let result = self.result.clone().wait_for(Option::is_some).await.map(|it| it.clone());
        result.ok().flatten().unwrap_or(Ok(())).map_err(|failure| {
            self.unregister();
            failure.into_error(&self.name)
        })
    }

    fn unregister(&self) {
        let mut running = self.registry.running.lock();
        if running.get(&self.name).is_some_and(|known| std::ptr::eq(known.as_ptr(), self)) {
            running.remove(&self.name);
        }
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.unregister();
    }
}

impl PageStorage for LocalPages {
    fn contains_page(&self, page_index: u32) -> bool {
        self.contains(page_index)
    }

    fn has_checksum(&self, page_index: u32, checksum: u32) -> bool {
        self.has_checksum(page_index, checksum)
    }

    fn read_page(&self, page_index: u32, page: &mut Page) -> bool {
        self.read(page_index, page)
    }

    fn write_pages(&mut self, first_index: u32, pages: &[Page]) -> bool {
        self.write_with_timeout(first_index, pages, WRITE_TIMEOUT)
    }

    fn remove_page(&mut self, page_index: u32) {
        self.remove(page_index);
    }

    fn truncate_pages(&mut self, page_count: u32) {
        self.truncate(page_count);
    }
}
