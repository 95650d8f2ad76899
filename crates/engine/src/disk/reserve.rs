//! Disk space and inodes that the node holds, so that it can still free space on a full file system.
//!
//! The reserve is a few preallocated files without contents. Removing one returns its bytes and its
//! inode. They need not be durable: each process checks them at its first refill.
//!
//! A released inode still belongs to the reserve once its file is removed: files of pages leave as
//! many free inodes as the reserve lacks. The catalog can thus always be rewritten, and only that
//! frees the inodes of deleted databases.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::{CacheMode, Disk, FreeSpace};

pub(super) const PART_COUNT: u64 = 8;
/// A refill leaves this many inodes, so that it does not take back those that were just released.
const MIN_FREE_INODE_COUNT: u64 = 2 * PART_COUNT;

fn format_name(index: u64) -> String {
    format!("reserve-{index}")
}

#[derive(Default)]
pub(super) struct Reserve {
    /// The size of each part that is known to be allocated. Part `i` is the file `reserve-i`.
    parts: Mutex<Vec<u64>>,
    /// Whether `parts` includes a file that was found without the space to allocate it again.
    may_be_sparse: AtomicBool,
    /// Keeps two jobs from counting on the same free inode.
    creation: Mutex<()>,
}

impl Reserve {
    /// Removes one part. Returns false if none is left.
    pub fn release_part(&self, disk: &dyn Disk) -> bool {
        let mut parts = self.parts.lock();
        // An earlier process may have left parts that this one has not checked.
        let released =
            (0..PART_COUNT).rev().find(|index| disk.remove(&format_name(*index)).is_ok());
        parts.truncate(released.unwrap_or(0) as usize);
        released.is_some()
    }

    /// Calls `create`, unless that would leave the reserve with fewer than `kept_count` inodes.
    pub fn create_file<T>(
        &self,
        disk: &dyn Disk,
        kept_count: u64,
        create: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        if kept_count == 0 {
            return create();
        }
        let _turn = self.creation.lock();
        let part_count = self.parts.lock().len() as u64;
        if disk.get_free_space()?.inode_count.saturating_add(part_count) <= kept_count {
            return Err(io::Error::other(
                "the file system has no free inode beyond the node's reserve",
            ));
        }
        create()
    }

    /// See `Directory::refill_reserve`.
    pub fn refill(&self, disk: &dyn Disk, reserve_bytes: u64) -> io::Result<u64> {
        let part_bytes = reserve_bytes / PART_COUNT;
        let mut parts = self.parts.lock();
        let mut free = disk.get_free_space()?;
        let has_space = |free: FreeSpace| {
            free.bytes >= 2 * reserve_bytes && free.inode_count >= MIN_FREE_INODE_COUNT
        };
        if has_space(free) && self.may_be_sparse.swap(false, Ordering::Relaxed) {
            parts.clear();
        }
        while (parts.len() as u64) < PART_COUNT {
            let name = format_name(parts.len() as u64);
            let result = match disk.open(&name, CacheMode::Cached) {
                // A copy of the directory may have made it sparse. On a full disk it counts as it is.
                Ok(file) if file.get_length().ok() == Some(part_bytes) => match has_space(free) {
                    true => file.allocate(part_bytes),
                    false => {
                        self.may_be_sparse.store(true, Ordering::Relaxed);
                        Ok(())
                    }
                },
                _ if !has_space(free) => break,
                _ => {
                    disk.create(&name, CacheMode::Cached).and_then(|file| file.allocate(part_bytes))
                }
            };
            if let Err(error) = result {
                tracing::debug!(%error, name, "cannot allocate a part of the reserve");
                break;
            }
            parts.push(part_bytes);
            free = disk.get_free_space()?;
        }
        let lacks_inodes = free.inode_count.saturating_add(parts.len() as u64) <= PART_COUNT;
        Ok(if lacks_inodes { 0 } else { free.bytes.saturating_add(parts.iter().sum()) })
    }
}
