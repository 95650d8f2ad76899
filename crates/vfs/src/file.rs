//! One connection's view of a database file, and the capture of its commits.
//!
//! SQLite's calls for a transaction, in every journal mode. Only the library's own connections
//! may keep their lock.
//!
//! ```text
//! commit:    lock  write*  SYNC  [truncate]  COMMIT_PHASETWO  unlock
//! rollback:  lock  write*  [SYNC, if it was refused]  get_size  [truncate]  write*  SYNC  unlock
//! ```
//!
//! Writes are only staged. The front end calls [`DatabaseFile::admit`] at the SYNC of a commit, the
//! last point at which SQLite can still roll back, and [`DatabaseFile::confirm`] at
//! COMMIT_PHASETWO. An unlock drops whatever was not confirmed. [`DatabaseFile::take_commit`] then
//! merges the confirmed transactions into one [`PendingCommit`].

use std::sync::Arc;

use pagegate_host::cache::PageCache;
use pagegate_host::{Error, LocalGeneration, StopReason, block_on, compute_commit_charge};
use pagegate_protocol::{MAX_FILE_SIZE, PAGE_SIZE, Page, count_pages, patch};

use crate::change_counter::{ChangeCounter, CommitKey, VERSION_RANGE};
use crate::commit::{EncodedPatches, PendingCommit};
use crate::header::{FORMAT_VERSION_RANGE, SqliteHeader};
use crate::page_predictor::PagePredictor;
use crate::read_ahead::fetch_with_read_ahead;
use crate::staging::{AbsentPage, SECTOR_SIZE, Staging, split_range};

/// Why an operation failed. SQLite sees only a result code; the front end sees this.
#[derive(Debug)]
pub enum Failure {
    /// Under [`MissPolicy::Fail`]: the transaction can run again once this page has been fetched.
    AbsentPage(u32),
    Error(Error),
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

impl Failure {
    /// Returns the error of a file whose policy is [`MissPolicy::Block`].
    pub fn into_error(self) -> Error {
        match self {
            Self::Error(error) => error,
            Self::AbsentPage(index) => Error::Unavailable(format!("page {index} is absent")),
        }
    }
}

/// What an operation does when it needs a page from the store. Nothing else in a file ever waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissPolicy {
    /// Blocks the thread. A library thread first passes its queue to another.
    Block,
    /// Returns [`Failure::AbsentPage`].
    Fail,
}

struct Binding {
    generation: Arc<LocalGeneration>,
    miss_policy: MissPolicy,
}

#[derive(Default)]
pub struct DatabaseFile {
    binding: Option<Binding>,
    staging: Option<Box<Staging>>,
    /// The patches of `staging`, from `admit` until the next write.
    admitted: Option<EncodedPatches>,
    /// Whether SQLite has asked for the size since its first write, as it does for a rollback.
    is_size_queried: bool,
    /// The number of fetches of the current transaction, which sets the read-ahead.
    miss_count: u32,
    change_counter: ChangeCounter,
    /// Whether many databases use the connection. Its buffers then stay in the CPU's cache, and
    /// `predictor` is not used.
    pub(crate) is_shared: bool,
    predictor: PagePredictor,
}

fn get_binding(binding: &Option<Binding>) -> &Binding {
    binding.as_ref().expect("SQLite uses only a file that is bound to a generation")
}

impl DatabaseFile {
    /// Makes the next transactions use `generation`. SQLite holds no lock on the file.
    pub fn bind(&mut self, generation: Arc<LocalGeneration>, miss_policy: MissPolicy) {
        assert!(self.staging.is_none(), "a file changes its generation while it has staged writes");
        self.binding = Some(Binding { generation, miss_policy });
    }

    pub(crate) fn is_bound(&self) -> bool {
        self.binding.is_some()
    }

    pub(crate) fn has_staged_writes(&self) -> bool {
        self.staging.is_some()
    }

    /// Makes SQLite drop its cached pages when it next takes a lock.
    pub(crate) fn invalidate_cache(&mut self) {
        self.change_counter.cached_commit = None;
    }

    /// Discards the staged writes, and releases the generation.
    pub fn unbind(&mut self) {
        self.discard_staging();
        (self.binding, self.miss_count) = (None, 0);
    }

    pub fn get_generation(&self) -> &Arc<LocalGeneration> {
        &get_binding(&self.binding).generation
    }

    fn get_commit_key(&self) -> CommitKey {
        (self.get_generation().get_generation(), self.get_generation().get_committed())
    }

    /// Loads the pages that an own connection's next transaction is likely to use into the CPU's cache.
    pub fn prefetch_pages(&self) {
        self.predictor.prefetch_pages();
    }

    /// Handles `xFileSize`.
    pub fn get_size(&mut self) -> u64 {
        let is_admitted = self.admitted.as_ref().is_some_and(|it| it.reservation.is_some());
        self.is_size_queried |= self.staging.is_some() && !is_admitted;
        self.peek_size()
    }

    /// Returns the size as the transaction sees it, for a caller other than SQLite.
    pub fn peek_size(&self) -> u64 {
        let get_committed_size = || self.get_generation().cache.lock().get_file_size();
        self.staging.as_ref().map_or_else(get_committed_size, |staging| staging.file_size)
    }

    /// Handles `xRead`: fills `buffer` from `offset`, and returns how many bytes are within the file.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        if (offset, buffer.len()) == (VERSION_RANGE.start as u64, VERSION_RANGE.len()) {
            buffer.copy_from_slice(&self.change_counter.validate_cache(self.get_commit_key()));
            return Ok(buffer.len());
        }
        let length = if offset == 0 && self.try_read_first_page(buffer) {
            buffer.len()
        } else {
            // SQLite may ignore the failure, and change its cached pages after its own rollback.
            let result = self.read_bytes(offset, buffer);
            result.inspect_err(|_| self.change_counter.cached_commit = None)?
        };
        if offset == 0 && length >= SECTOR_SIZE {
            self.change_counter.record_read(buffer.first_chunk().expect("it has a sector"));
        }
        if !self.is_shared {
            self.predictor.record_contents(offset, buffer);
        }
        Ok(length)
    }

    /// Returns the header as the transaction sees it, for a caller other than SQLite. That of an
    /// empty file is all zeros.
    pub fn read_header(&mut self) -> Result<[u8; SqliteHeader::SIZE], Failure> {
        let mut header = [0; SqliteHeader::SIZE];
        self.read_bytes(0, &mut header).map(|_| header)
    }

    /// Fills `buffer` from the committed first page. Returns false if that does not cover it.
    fn try_read_first_page(&self, buffer: &mut [u8]) -> bool {
        let mut cache = self.get_generation().cache.lock();
        self.get_first_page(&mut cache, buffer.len()).is_some_and(|(header, body)| {
            buffer[..header.len()].copy_from_slice(header);
            buffer[header.len()..].copy_from_slice(body);
            true
        })
    }

    /// Returns the file's first `length` bytes, split after the header, if they are those of the
    /// committed first page and that is on this host.
    fn get_first_page<'a>(
        &self,
        cache: &'a mut PageCache,
        length: usize,
    ) -> Option<(&'a [u8; SqliteHeader::SIZE], &'a [u8])> {
        let is_committed =
            self.staging.as_ref().is_none_or(|staging| staging.has_committed_start());
        let page = (is_committed && length as u64 <= cache.get_file_size())
            .then(|| cache.get_first_page())??;
        Some((&page.header, page.get_body().get(..length.checked_sub(SqliteHeader::SIZE)?)?))
    }

    fn read_bytes(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        // A retry continues at the missed page, because its fetch may evict the earlier ones.
        let mut position = 0;
        self.retry_with_fetch(|generation, staging| {
            let mut cache = generation.cache.lock();
            let file_size = staging.as_ref().map_or(cache.get_file_size(), |s| s.file_size);
            let length = buffer.len().min(file_size.saturating_sub(offset) as usize);
            for (page_index, range) in split_range(offset + position as u64, length - position) {
                let page = match staging {
                    Some(staging) => staging.read_page(page_index, range.clone(), &mut cache)?,
                    None => cache.get_page(page_index).ok_or(AbsentPage(page_index))?,
                };
                buffer[position..][..range.len()].copy_from_slice(&page[range.clone()]);
                position += range.len();
            }
            Ok(length)
        })
    }

    fn retry_with_fetch<T>(
        &mut self,
        mut operation: impl FnMut(&LocalGeneration, &mut Option<Box<Staging>>) -> Result<T, AbsentPage>,
    ) -> Result<T, Failure> {
        let Binding { generation, miss_policy, .. } = get_binding(&self.binding);
        loop {
            let page_index = match operation(generation, &mut self.staging) {
                Ok(value) => return Ok(value),
                Err(AbsentPage(page_index)) => page_index,
            };
            generation.check_running()?;
            if *miss_policy == MissPolicy::Fail {
                return Err(Failure::AbsentPage(page_index));
            }
            block_on(fetch_with_read_ahead(generation, page_index, self.miss_count))?;
            self.miss_count += 1;
        }
    }

    /// Handles `xWrite`. It needs no committed page, so a rollback cannot fail.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Failure> {
        check_boundary(offset)?;
        check_boundary(offset + bytes.len() as u64)?;
        let generation = &get_binding(&self.binding).generation;
        if !self.is_shared {
            let path = generation.cache.lock().prefetch_page((offset / PAGE_SIZE as u64) as u32);
            self.predictor.record_write(offset, bytes, path);
        }
        match bytes.split_first_chunk().filter(|_| offset == 0) {
            Some((header, remainder)) => self.write_first_page(*header, remainder),
            None => self.begin_write().write(offset, bytes),
        }
        Ok(())
    }

    /// Stages a whole page within the committed file, other than the first.
    pub(crate) fn stage_page(&mut self, offset: u64, page: &Page) {
        self.begin_write().write(offset, page);
    }

    fn write_first_page(&mut self, mut header: [u8; SqliteHeader::SIZE], remainder: &[u8]) {
        self.change_counter.restore_counters(&mut header);
        let mut cache = self.get_generation().cache.lock();
        let is_unchanged = self.get_first_page(&mut cache, header.len() + remainder.len())
            == Some((&header, remainder));
        drop(cache);
        if !is_unchanged {
            self.begin_write().write(0, &[&header, remainder].concat());
        }
    }

    /// Handles `xTruncate`.
    pub fn truncate(&mut self, file_size: u64) -> Result<(), Failure> {
        check_boundary(file_size)?;
        let admitted = self.admitted.take().filter(|_| file_size <= self.peek_size());
        self.begin_write().truncate(file_size);
        // A partly kept page stays as it was admitted, so that no further page is needed.
        self.admitted = admitted.map(|mut patches| {
            let length = measure_patches(&patches.bytes, file_size);
            patches.bytes.truncate(length);
            patches
        });
        Ok(())
    }

    fn begin_write(&mut self) -> &mut Staging {
        self.admitted = None;
        let generation = &get_binding(&self.binding).generation;
        self.staging.get_or_insert_with(|| Staging::begin(generation.cache.lock().get_file_size()))
    }

    /// Returns whether a SYNC appears to end a rollback, which must not be refused. A wrong guess
    /// loses nothing: the commit is then admitted by [`Self::take_commit`].
    pub fn is_rollback(&self) -> bool {
        let Some(staging) = self.staging.as_ref().filter(|_| self.is_size_queried) else {
            return false;
        };
        let is_header_unchanged = |header: &[u8]| {
            let mut cache = self.get_generation().cache.lock();
            cache.get_page(0).is_none_or(|page| page.starts_with(header))
        };
        staging.file_size == staging.committed_size
            && staging.get_header().is_none_or(is_header_unchanged)
    }

    /// Encodes the staged writes, and reserves their backlog. Returns false if the backlog is full;
    /// another call then only repeats the reservation.
    pub fn admit(&mut self) -> Result<bool, Failure> {
        self.get_generation().check_running()?;
        self.is_size_queried = false;
        let Some(staging) = &self.staging else { return Ok(true) };
        let is_resized = staging.file_size != staging.committed_size;
        // The checks below, the change counter and the read-ahead all interpret the header.
        let is_plaintext =
            |it: &[u8]| it.first_chunk().is_some_and(|it| SqliteHeader(it).is_plaintext());
        if staging.get_header().is_some_and(|header| !is_plaintext(header)) {
            return Err(Error::Unsupported("a database with an encrypted or invalid header").into());
        }
        if staging.get_header().is_some_and(|header| header[FORMAT_VERSION_RANGE].contains(&2)) {
            return Err(Error::Unsupported("journal_mode=WAL").into());
        }
        let patches = match self.admitted.take() {
            Some(patches) => patches,
            None => self.encode_patches()?,
        };
        let patches = self.admitted.insert(patches);
        let generation = &get_binding(&self.binding).generation;
        if !is_resized && patches.bytes.is_empty() {
            return Ok(true);
        }
        match patches.try_reserve(generation) {
            // SQLite truncates the pages that `ROLLBACK TO` undid only after its SYNC. The rest is
            // then reserved by `take_commit`.
            Err(Error::TooLarge { limit_bytes, .. }) if self.fits_if_truncated(limit_bytes)? => {
                Ok(true)
            }
            result => Ok(result?),
        }
    }

    /// Returns whether the admitted patches within the header's size need at most `limit_bytes`.
    fn fits_if_truncated(&mut self, limit_bytes: usize) -> Result<bool, Failure> {
        let database_size = SqliteHeader(&self.read_header()?).get_database_size();
        let patches = self.admitted.as_ref().expect("admit has encoded the writes");
        Ok(compute_commit_charge(measure_patches(&patches.bytes, database_size)) <= limit_bytes)
    }

    fn encode_patches(&mut self) -> Result<EncodedPatches, Failure> {
        let mut patches = EncodedPatches::new();
        self.retry_with_fetch(|generation, staging| {
            let staging = staging.as_mut().expect("admit has checked it");
            staging.encode_patches(&mut generation.cache.lock(), &mut patches.bytes)
        })?;
        Ok(patches)
    }

    /// Handles `SQLITE_FCNTL_COMMIT_PHASETWO`: no rollback undoes the writes so far.
    pub fn confirm(&mut self) {
        if let Some(staging) = &mut self.staging {
            staging.confirm();
        }
        if !self.is_shared {
            self.predictor.record_commit();
        }
    }

    /// Drops the writes since the last [`Self::confirm`], at an unlock or after a rollback.
    pub fn end_transaction(&mut self) {
        (self.is_size_queried, self.miss_count) = (false, 0);
        match &mut self.staging {
            Some(staging) if staging.is_confirmed() => {
                if staging.roll_back() {
                    (self.admitted, self.change_counter.cached_commit) = (None, None);
                }
            }
            _ => self.discard_staging(),
        }
    }

    /// Returns whether a transaction has been confirmed since the last [`Self::take_commit`].
    pub fn has_confirmed_writes(&self) -> bool {
        self.staging.as_ref().is_some_and(|staging| staging.is_confirmed())
    }

    /// Returns whether the staged writes change the schema, or a header field that SQLite caches.
    pub fn changes_schema(&self) -> bool {
        let Some(header) = self.staging.as_ref().and_then(|staging| staging.get_header()) else {
            return false;
        };
        let cache = self.get_generation().cache.lock();
        let get_layout = |bytes: &[u8]| bytes.first_chunk().map(|h| SqliteHeader(h).get_layout());
        cache.peek_page(0).is_none_or(|page| get_layout(page) != get_layout(header))
    }

    /// Returns the confirmed writes, or `None` if they change no byte. SQLite's cache counts as
    /// stale until [`Self::record_published`].
    pub fn take_commit(&mut self) -> Result<Option<PendingCommit>, Failure> {
        if self.staging.is_none() {
            return Ok(None);
        }
        self.admit().inspect_err(|_| self.discard_staging())?;
        let (staging, patches) =
            self.staging.take().zip(self.admitted.take()).expect("admit has encoded the writes");
        if patches.bytes.is_empty() && staging.file_size == staging.committed_size {
            staging.recycle();
            return Ok(None);
        }
        self.change_counter.cached_commit = None;
        Ok(Some(PendingCommit::new(staging, patches, self.get_generation())))
    }

    /// Records that the result of [`Self::take_commit`] is now the generation's last commit.
    pub fn record_published(&mut self) {
        self.change_counter.cached_commit = Some(self.get_commit_key());
    }

    /// Drops all staged writes, the confirmed ones too.
    pub fn discard_staging(&mut self) {
        self.admitted = None;
        if let Some(staging) = self.staging.take() {
            self.change_counter.cached_commit = None;
            staging.recycle();
        }
    }

    /// Stops the generation after a method panicked: its cache may differ from its log.
    pub fn handle_panic(&mut self) -> Error {
        self.get_generation().stop(StopReason::InternalError);
        StopReason::InternalError.into()
    }
}

/// Returns the length of the prefix of `patches` that applies to a file of `file_size` bytes.
fn measure_patches(patches: &[u8], file_size: u64) -> usize {
    let is_kept = |patch: &patch::Patch<'_>| patch.page_index < count_pages(file_size);
    patch::iter_patches(patches).take_while(is_kept).map(|patch| patch.encoded.len()).sum()
}

fn check_boundary(offset: u64) -> Result<(), Error> {
    if offset > MAX_FILE_SIZE {
        Err(Error::FileTooLarge)
    } else if !offset.is_multiple_of(SECTOR_SIZE as u64) {
        Err(Error::Unsupported("a write that is not aligned to 512 bytes"))
    } else {
        Ok(())
    }
}
