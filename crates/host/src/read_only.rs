//! Read-only handles: a complete local copy of a database, without a generation in the store.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use pagegate_protocol::{
    DatabaseName, Generation, LogState, PAGE_SIZE, Position, Record, RecordKind, count_pages,
};
use pagegate_replication::page_copy::PageStorage;

use crate::cache::{LocalFiles, LocalPages, PageCache};
use crate::download::DownloadTarget;
use crate::error::Error;
use crate::flusher_thread::Writer;
use crate::generation::{Access, LocalGeneration};
use crate::handover::copy_pages;
use crate::host::Host;
use crate::upload::Image;

/// The bytes of an image that one read copies.
const READ_BYTES: usize = 1 << 20;

struct LocalCopy {
    name: DatabaseName,
    pages: LocalPages,
    files: Arc<LocalFiles>,
}

impl DownloadTarget for LocalCopy {
    type Storage = LocalPages;
    /// The pages for the follower, with their state, and those for the page cache.
    type Output = ((LocalPages, LogState), LocalPages);

    fn get_storage(&mut self) -> &mut LocalPages {
        &mut self.pages
    }

    fn take_error(&mut self) -> Error {
        describe_full_storage(&self.name)
    }

    fn finish(self, state: &LogState) -> Result<Self::Output, Error> {
        let mut cached = LocalPages::new(self.files);
        if !copy_pages(&self.pages, (0..count_pages(state.file_size)).collect(), &mut cached) {
            return Err(describe_full_storage(&self.name));
        }
        Ok(((self.pages, state.clone()), cached))
    }
}

fn describe_full_storage(name: &DatabaseName) -> Error {
    Error::Io {
        operation: format!(
            "copy {:?} within local_file_limit_mib and the free space of cache_directory",
            name.as_str()
        ),
        cause: std::io::ErrorKind::StorageFull.into(),
    }
}

impl Host {
    /// Downloads `name` as an export does. The result then follows its durable commits.
    pub async fn open_read_only(&self, name: DatabaseName) -> Result<Arc<LocalGeneration>, Error> {
        let files = self.local_files.clone();
        let target = LocalCopy { name: name.clone(), pages: LocalPages::new(files.clone()), files };
        let open = async {
            let (copy, cached) = self.export(name.clone(), || Ok(target)).await?;
            let (store, state) = (&self.context.store, copy.1.clone());
            let writer = self.create_idle_writer(&state);
            let progress = writer.progress.clone();
            let follower = self.prefetches.start_follower(copy, progress, store, &self.local_files);
            Ok(self.build_reader(writer, state, cached, Access::Following(follower.into())))
        };
        self.register_open(&name, open).await
    }

    /// Opens a copy of `image` under `name`. It never changes, and uses nothing of the store.
    pub async fn open_image(
        &self,
        name: DatabaseName,
        image: impl Image,
    ) -> Result<Arc<LocalGeneration>, Error> {
        let (file_size, mut pages) = (image.get_size(), LocalPages::new(self.local_files.clone()));
        let full_storage = describe_full_storage(&name);
        let copy_image = move || {
            for offset in (0..file_size).step_by(READ_BYTES) {
                let length = READ_BYTES.min((file_size - offset) as usize);
                let mut bytes = vec![0; length.next_multiple_of(PAGE_SIZE)];
                image.read_exact_at(&mut bytes[..length], offset)?;
                if !pages.write_pages(count_pages(offset), bytes.as_chunks().0) {
                    return Err(full_storage);
                }
            }
            Ok(pages)
        };
        let open = async {
            let pages = self.get_runtime().run_blocking(copy_image).await?;
            let (mut state, kind) =
                (LogState::default(), RecordKind::new_start(name.clone(), true));
            let (generation, previous) = <(Generation, Position)>::default();
            state.apply(&Record::seal(generation, previous, kind, 0, file_size, Bytes::new()));
            let writer = self.create_idle_writer(&state);
            Ok(self.build_reader(writer, state, pages, Access::Frozen))
        };
        self.register_open(&name, open).await
    }

    fn create_idle_writer(&self, state: &LogState) -> Writer {
        let store = &self.context.store;
        Writer::without_session(store.select_flusher().clone(), store.create_account(), state)
    }

    fn build_reader(
        &self,
        writer: Writer,
        state: LogState,
        pages: LocalPages,
        access: Access,
    ) -> Arc<LocalGeneration> {
        let name = state.name.clone().expect("the database exists");
        let cache =
            PageCache::new(state.file_size, state.commit_sequence, pages, self.memory.clone());
        let context = self.context.clone();
        Arc::new(LocalGeneration::new(
            name,
            writer,
            state,
            cache,
            (access, Instant::now()),
            context,
        ))
    }
}
