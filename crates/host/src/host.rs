//! One process's connection to a cluster: it opens, deletes and drains generations.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagegate_protocol::{DatabaseName, LogState, PAGE_SIZE};
use pagegate_replication::client::{OpenMode, OpenRequest, StopReason};
use pagegate_replication::page_copy::PageCopy;

use crate::activity::BusiestCandidates;
use crate::backpressure::Backpressure;
use crate::cache::{LocalFiles, LocalPages, MemoryBudget, PageCache};
use crate::catalog::{self, DatabaseInfo, DatabaseStatus};
use crate::config::HostConfig;
use crate::download::{self, DownloadTarget};
use crate::epoch_open::{apply_deadline, open_in_epoch};
use crate::error::Error;
use crate::flusher_thread::build_open_request;
use crate::generation::{Access, GenerationContext, GenerationState, LocalGeneration};
use crate::handover::{Prefetch, Prefetches};
use crate::memory_limits::MemoryCounter;
use crate::memory_store::MemoryStore;
use crate::page_pacer::PagePacer;
use crate::query::query_latest_state;
use crate::read_ahead_budget::ReadAheadBudget;
use crate::registry::Registry;
use crate::runtime::BackgroundRuntime;
use crate::store_client::StoreClient;
use crate::upload::{Image, Upload, UploadMode};
use crate::{idle, page_prefetch};

/// Its threads end once it is dropped and its last generation has been flushed.
pub struct Host {
    pub(crate) context: Arc<GenerationContext>,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) local_files: Arc<LocalFiles>,
    pub(crate) prefetches: Arc<Prefetches>,
    pub(crate) busiest_candidates: Arc<BusiestCandidates>,
}

impl Host {
    /// Starts the host's threads, and fetches the cluster map from the first node that answers.
    pub async fn connect(config: HostConfig) -> Result<Self, Error> {
        config.validate().map_err(Error::Config)?;
        let host = Self::start(StoreClient::start(config)?)?;
        host.context.store.fetch_map().await?;
        Ok(host)
    }

    /// Starts a host whose store is in this process.
    pub fn create_in_memory(config: HostConfig) -> Result<(Self, Arc<MemoryStore>), Error> {
        config.validate().map_err(Error::Config)?;
        let store = MemoryStore::new();
        Ok((Self::start(StoreClient::start_in_memory(config, &store)?)?, store))
    }

    /// Stops every generation, and drops what `store`, which is this host's, has not stored of them.
    pub fn lose_unflushed(&self, store: &MemoryStore) {
        let generations = self.context.registry.list_generations(None);
        store.drop_requests(generations.iter().map(|generation| generation.get_generation()));
        generations.iter().for_each(|generation| generation.stop(StopReason::DurabilityTimeout));
        store.resume_flush();
    }

    fn start(store: StoreClient) -> Result<Self, Error> {
        let store = Arc::new(store);
        let StoreClient { config, runtime, .. } = &*store;
        let local_files = LocalFiles::create(
            config.cache_directory.as_deref(),
            config.local_file_limit_mib << 20,
        )?;
        let limits = config.compute_memory_limits();
        local_files.add_patch_memory(limits.local_patch_bytes);
        local_files.count_blocked_threads(store.backpressure.blocked_threads.clone());
        let memory = Arc::new(MemoryBudget::new((config.page_cache_mib << 20) / PAGE_SIZE));
        let prefetch_pacer = PagePacer::new(config.prefetch_mib_per_s).map(Arc::new);
        let busiest_candidates = Arc::<BusiestCandidates>::default();
        let context = GenerationContext {
            registry: Registry::new(),
            activations: idle::start_idle_tracker(
                &runtime.handle,
                busiest_candidates.clone(),
                config.get_memory_mib(),
            ),
            prefetch_jobs: page_prefetch::start_prefetcher(&runtime.handle, prefetch_pacer.clone()),
            prefetch_pacer,
            miss_latency: Default::default(),
            read_ahead_budget: ReadAheadBudget::new(limits.read_ahead_bytes / PAGE_SIZE),
            store,
        };
        Ok(Self {
            context: Arc::new(context),
            memory,
            local_files,
            prefetches: Arc::default(),
            busiest_candidates,
        })
    }

    pub fn get_config(&self) -> &HostConfig {
        &self.context.store.config
    }

    pub fn get_backpressure(&self) -> &Arc<Backpressure> {
        &self.context.store.backpressure
    }

    pub fn get_queued_call_memory(&self) -> &Arc<MemoryCounter> {
        &self.context.store.queued_calls
    }

    pub fn get_runtime(&self) -> &BackgroundRuntime {
        &self.context.store.runtime
    }

    /// Returns the directory of the local page files.
    pub fn get_cache_directory(&self) -> &Path {
        &self.local_files.directory
    }

    /// Returns [`StopReason::Forked`] in a child process, where the runtime has no threads.
    pub fn check_not_forked(&self) -> Result<(), StopReason> {
        self.context.store.process.check_not_forked()
    }

    fn get_store(&self) -> Result<&Arc<StoreClient>, StopReason> {
        self.check_not_forked().map(|()| &self.context.store)
    }

    fn get_writable_store(&self) -> Result<&Arc<StoreClient>, Error> {
        self.context.store.connector.check_write_permission()?;
        Ok(self.get_store()?)
    }

    /// Starts a generation, which fences every earlier one. A drain fails the open.
    pub async fn open(
        &self,
        name: DatabaseName,
        creates: bool,
        epoch: Option<u64>,
    ) -> Result<Arc<LocalGeneration>, Error> {
        self.get_writable_store()?;
        let mode = if creates { OpenMode::ExistingOrCreate } else { OpenMode::Existing };
        let request = OpenRequest { epoch, ..build_open_request(name.clone(), mode) };
        let open = async {
            let start_time = Instant::now();
            let result = self.start_generation(request, start_time).await;
            self.context.store.metrics.open_latency.observe(start_time.elapsed().as_secs_f64());
            result
        };
        let generation = self.register_open(&name, open).await?;
        generation.start_prefetch();
        Ok(generation)
    }

    /// Runs `open` unless a drain fails it, and makes its result known to later drains.
    pub(crate) async fn register_open(
        &self,
        name: &DatabaseName,
        open: impl Future<Output = Result<Arc<LocalGeneration>, Error>>,
    ) -> Result<Arc<LocalGeneration>, Error> {
        self.get_store()?;
        let (permit, revocation) = self.context.registry.begin_open()?;
        let generation = tokio::select! {
            biased;
            () = revocation => return Err(StopReason::Closed.into()),
            result = open => result?,
        };
        self.context.registry.register(permit, name, generation.get_generation(), &generation)?;
        generation.mark_used();
        Ok(generation)
    }

    async fn start_generation(
        &self,
        mut request: OpenRequest,
        start_time: Instant,
    ) -> Result<Arc<LocalGeneration>, Error> {
        let (store, name) = (&self.context.store, request.name.clone());
        let deadline = self.wait_for_pending_closes(&name).await?;
        let (copy, flusher) = self.prefetches.take_copy(&name).await.unzip();
        // Retained pages may be few, and would keep the open from validating a complete copy.
        let has_complete_copy =
            copy.as_ref().is_some_and(|copy| copy.iter_absent_pages(0).next().is_none());
        let retained = self.local_files.take_retained(&name).filter(|_| !has_complete_copy);
        request.cached_head_hash = retained.as_ref().map(|(head_hash, _)| *head_hash);
        request.copy = copy.as_ref().map(PageCopy::get_version);
        let flusher = flusher.unwrap_or_else(|| store.select_flusher().clone());
        let (writer, mut opened) = open_in_epoch(store, &flusher, request, deadline).await?;

        let local = match (retained, copy.zip(opened.changes.take())) {
            (Some((_, local)), _) if opened.is_cache_valid => local,
            (_, Some((copy, changes))) => {
                store.runtime.run_blocking(move || copy.into_opened_pages(&changes)).await
            }
            _ => LocalPages::new(self.local_files.clone()),
        };
        let LogState { file_size, commit_sequence, .. } = opened.state;
        let cache = PageCache::new(file_size, commit_sequence, local, self.memory.clone());
        let generation = LocalGeneration::new(
            name,
            writer,
            opened.state,
            cache,
            (Access::Owner, start_time),
            self.context.clone(),
        );
        generation.install_pages(&opened.hot_pages, commit_sequence);
        Ok(Arc::new(generation))
    }

    /// Waits for the generations of `name` that are being closed in the background, because an open
    /// or a delete would fence them. If there was one, it returns the end of the call's
    /// `open_timeout`, of which that wait has used a part.
    async fn wait_for_pending_closes(&self, name: &DatabaseName) -> Result<Option<Instant>, Error> {
        let (end_time, mut deadline) = (Instant::now() + self.get_config().open_timeout, None);
        for generation in self.context.registry.list_generations(Some(name)) {
            if generation.get_state() != GenerationState::Running {
                deadline = Some(end_time);
                let close = async {
                    drop(generation.start_close().await);
                    Ok(())
                };
                let store = &self.context.store;
                apply_deadline(store, store.select_flusher(), deadline, close).await?;
            }
        }
        Ok(deadline)
    }

    /// Copies the pages of `name` to the local files, and keeps them current until an open on this
    /// host takes them or every result for that name is dropped.
    pub async fn prefetch(&self, name: DatabaseName) -> Result<Arc<Prefetch>, Error> {
        let prefetch = self.prefetches.start(name, self.get_store()?, &self.local_files);
        prefetch.wait_for_download().await?;
        Ok(prefetch)
    }

    pub async fn list(&self, prefix: &str) -> Result<Vec<DatabaseInfo>, Error> {
        catalog::list_databases(self.get_store()?, prefix, Err).await
    }

    /// Returns the databases of the shards that answer, and the error of each other shard.
    pub async fn list_available(
        &self,
        prefix: &str,
    ) -> Result<(Vec<DatabaseInfo>, Vec<Error>), Error> {
        let mut errors = Vec::new();
        let record_error = |error| match error {
            Error::Unavailable(_) => {
                errors.push(error);
                Ok(())
            }
            _ => Err(error),
        };
        Ok((catalog::list_databases(self.get_store()?, prefix, record_error).await?, errors))
    }

    pub async fn get_database_status(&self, name: DatabaseName) -> Result<DatabaseStatus, Error> {
        catalog::query_status(self.get_store()?, name).await
    }

    /// Fences the owner and deletes the database, unless its scheduler epoch is above `epoch`.
    pub async fn delete(&self, name: DatabaseName, epoch: Option<u64>) -> Result<(), Error> {
        self.run_delete(OpenRequest { epoch, ..build_open_request(name, OpenMode::Delete) }).await
    }

    /// As [`Self::delete`], for a database that the restore `restore_number` may have locked.
    pub async fn delete_in_restore(
        &self,
        name: DatabaseName,
        restore_number: u32,
    ) -> Result<(), Error> {
        let request = build_open_request(name, OpenMode::Delete);
        self.run_delete(OpenRequest { restore_number, ..request }).await
    }

    async fn run_delete(&self, request: OpenRequest) -> Result<(), Error> {
        let (store, name) = (self.get_writable_store()?, request.name.clone());
        let deadline = self.wait_for_pending_closes(&name).await?;
        self.discard_local_state(&name);
        let flusher = store.select_flusher();
        let (writer, _) = open_in_epoch(store, flusher, request, deadline).await?;
        drop(writer);
        // The nodes free the space once the close has reached one of them. A reply on the same
        // connection shows that it has, so the process may exit. The delete is durable regardless.
        let _ = query_latest_state(store, flusher, &name).await;
        Ok(())
    }

    /// Stores the image that `open_image` returns as database `name`, in one commit. That runs on a
    /// blocking thread, before anything is fenced.
    pub async fn import<I: Image>(
        &self,
        name: DatabaseName,
        mode: UploadMode,
        open_image: impl FnOnce() -> Result<I, Error> + Send + 'static,
    ) -> Result<(), Error> {
        let store = self.get_writable_store()?;
        let _permit = store.admit_transfer().await;
        let image = Arc::new(store.runtime.run_blocking(open_image).await?);
        self.open_upload(name, mode).await?.write_image(image).await
    }

    /// The first step of [`Self::import`]. With [`UploadMode::Replace`] it fences the owner, and other
    /// opens wait until the result is used or dropped.
    pub async fn open_upload(&self, name: DatabaseName, mode: UploadMode) -> Result<Upload, Error> {
        let store = self.get_writable_store()?;
        if mode != UploadMode::Create {
            self.wait_for_pending_closes(&name).await?;
        }
        Upload::open(store.clone(), self.local_files.clone(), name, mode).await
    }

    /// Writes the pages of a durable state of `name` to the target that `create_target` returns. That
    /// and the target's methods run on blocking threads.
    pub async fn export<T: DownloadTarget>(
        &self,
        name: DatabaseName,
        create_target: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T::Output, Error> {
        let store = self.get_store()?;
        store
            .runtime
            .run_task(download::download_database(store.clone(), name, create_target))
            .await
    }

    /// Returns the bytes of files that imports have sent and exports have received so far.
    pub fn count_transferred_bytes(&self) -> u64 {
        self.context.store.transferred_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn discard_local_state(&self, name: &DatabaseName) {
        self.local_files.take_retained(name);
    }

    /// Fails the opens in flight, and closes every generation. Returns the names of those with a
    /// call that was not durable after `deadline`, and of those that lost one unnoticed before.
    pub async fn drain(&self, deadline: Duration) -> Vec<DatabaseName> {
        // A child process has admitted no call.
        let Ok(store) = self.get_store() else { return Vec::new() };
        let drain = self.context.registry.begin_drain();
        let generations = self.context.registry.list_generations(None);
        let closes: Vec<_> = generations.iter().map(LocalGeneration::start_close).collect();
        let join_closes = async {
            for close in closes {
                drop(close.await);
            }
        };
        let _ = store.runtime.apply_timeout(deadline, join_closes).await;
        let mut names = drain.take_unreported_losses();
        let unflushed = generations.iter().filter(|generation| generation.has_unflushed_calls());
        names.extend(unflushed.map(|generation| generation.get_name().clone()));
        names.sort();
        names.dedup();
        names
    }
}
