//! The I/O of the local files. A disk can hang, and the callers hold a database's lock, so every
//! system call that can wait for it runs on another thread, and callers wait only for a timeout.
//!
//! Invariant: a write that was accepted stays in memory, where reads find it, until it has succeeded.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use pagegate_protocol::{PAGE_SIZE, Page};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::task::JoinHandle;

use crate::runtime::BackgroundRuntime;

/// How long a caller with a database's lock waits for a disk that makes no progress.
pub(super) const IO_TIMEOUT: Duration = Duration::from_secs(1);

/// For this long after a failed write, it is not repeated, and no page is fetched in order to be stored.
pub(crate) const WRITE_FAILURE_PERIOD: Duration = Duration::from_secs(5);

/// Each file belongs to one queue, whose writes run in order.
const QUEUE_COUNT: usize = 4;
const MAX_QUEUE_BYTES: usize = 2 << 20;
/// The threads for reads that the kernel's cache cannot serve. The kernel has started those already.
const READ_THREAD_COUNT: usize = 4;

/// A file's index, and an offset in it.
pub(super) type Location = (usize, u64);

pub(super) struct Disk {
    shared: Arc<Shared>,
    runtime: BackgroundRuntime,
    /// Whether the files are in tmpfs, whose reads wait for no disk.
    is_in_memory: bool,
    /// The latest read that outlasted its timeout. No other starts until it ends.
    overdue_read: Mutex<Option<JoinHandle<()>>>,
}

struct Shared {
    files: Vec<File>,
    queues: [(Mutex<WriteQueue>, Condvar); QUEUE_COUNT],
}

#[derive(Default)]
struct WriteQueue {
    writes: VecDeque<(Location, Arc<[Page]>)>,
    byte_count: usize,
    /// When the first write started, while a task serves the queue.
    start_time: Option<Instant>,
    /// The latest failure of the first write.
    failure: Option<(Instant, Arc<io::Error>)>,
}

impl Disk {
    pub fn new(files: Vec<File>, is_in_memory: bool) -> io::Result<Self> {
        let runtime = BackgroundRuntime::start_blocking_pool(QUEUE_COUNT + READ_THREAD_COUNT)?;
        let (queues, overdue_read) = Default::default();
        Ok(Self { shared: Arc::new(Shared { files, queues }), runtime, is_in_memory, overdue_read })
    }

    /// Queues the write of `pages`. Fails if an earlier write has recently failed, or if the queue is
    /// full and has made no progress for `timeout`.
    pub fn write_pages(
        &self,
        location: Location,
        pages: &[Page],
        timeout: Duration,
    ) -> io::Result<()> {
        let (queue_index, pages) = (location.0 % QUEUE_COUNT, Arc::<[Page]>::from(pages));
        let (queue, write_ended) = &self.shared.queues[queue_index];
        let mut queue = queue.lock();
        loop {
            if let Some((time, error)) = &queue.failure
                && time.elapsed() < WRITE_FAILURE_PERIOD
            {
                return Err(io::Error::new(error.kind(), error.clone()));
            }
            let start_time = *queue.start_time.get_or_insert_with(|| {
                let shared = self.shared.clone();
                self.runtime.handle.spawn_blocking(move || shared.run_writes(queue_index));
                Instant::now()
            });
            if queue.byte_count < MAX_QUEUE_BYTES && queue.failure.is_none() {
                queue.byte_count += pages.len() * PAGE_SIZE;
                queue.writes.push_back((location, pages));
                return Ok(());
            }
            if start_time.elapsed() >= timeout {
                let message = format!("a write did not complete within {timeout:?}");
                return Err(io::Error::new(ErrorKind::TimedOut, message));
            }
            write_ended.wait_until(&mut queue, start_time + timeout);
        }
    }

    /// Fills `page`, unless the read fails or outlasts [`IO_TIMEOUT`]. Returns whether it did.
    pub fn read_page(&self, (file_index, offset): Location, page: &mut Page) -> bool {
        let queue = self.shared.queues[file_index % QUEUE_COUNT].0.lock();
        let queued = queue.writes.iter().rev().find_map(|((other_index, start), pages)| {
            let index = offset.checked_sub(*start).filter(|_| *other_index == file_index)?;
            pages.get(index as usize / PAGE_SIZE)
        });
        if let Some(queued) = queued {
            *page = *queued;
            return true;
        }
        drop(queue);
        let file = &self.shared.files[file_index];
        if self.is_in_memory {
            return file.read_exact_at(page, offset).is_ok();
        }
        read_cached_page(file, offset, page)
            || self.read_on_other_thread((file_index, offset)).map(|it| *page = *it).is_some()
    }

    fn read_on_other_thread(&self, (file_index, offset): Location) -> Option<Box<Page>> {
        if self.overdue_read.lock().as_ref().is_some_and(|read| !read.is_finished()) {
            return None;
        }
        let (shared, (sender, receiver)) = (self.shared.clone(), mpsc::channel());
        let read = self.runtime.handle.spawn_blocking(move || {
            let mut page = Box::new([0; PAGE_SIZE]);
            let result = shared.files[file_index].read_exact_at(&mut *page, offset);
            drop(sender.send(result.ok().map(|()| page)));
        });
        receiver.recv_timeout(IO_TIMEOUT).unwrap_or_else(|_| {
            *self.overdue_read.lock() = Some(read);
            None
        })
    }

    /// Returns the files, once no write to them is queued.
    #[cfg(test)]
    pub fn get_idle_files(&self) -> &[File] {
        for (queue, write_ended) in &self.shared.queues {
            write_ended.wait_while(&mut queue.lock(), |queue| queue.start_time.is_some());
        }
        &self.shared.files
    }
}

impl Shared {
    /// Runs the writes of a queue until it is empty, or one fails.
    fn run_writes(&self, queue_index: usize) {
        let (queue, write_ended) = &self.queues[queue_index];
        let mut queue = queue.lock();
        while let Some(((file_index, offset), pages)) = queue.writes.front().cloned() {
            queue.start_time = Some(Instant::now());
            let write = || self.files[file_index].write_all_at(pages.as_flattened(), offset);
            let result = MutexGuard::unlocked(&mut queue, write);
            queue.failure = result.err().map(|error| (Instant::now(), Arc::new(error)));
            if queue.failure.is_some() {
                break;
            }
            queue.writes.pop_front();
            queue.byte_count -= pages.len() * PAGE_SIZE;
            write_ended.notify_all();
        }
        queue.start_time = None;
        write_ended.notify_all();
    }
}

/// Fills `page` and returns true if the kernel has it in memory.
fn read_cached_page(file: &File, offset: u64, page: &mut Page) -> bool {
    let buffer = libc::iovec { iov_base: page.as_mut_ptr().cast(), iov_len: PAGE_SIZE };
    // SAFETY: the one buffer is `page`, which is borrowed mutably.
    let length =
        unsafe { libc::preadv2(file.as_raw_fd(), &buffer, 1, offset as i64, libc::RWF_NOWAIT) };
    length == PAGE_SIZE as isize
}
