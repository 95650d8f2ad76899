//! The operations that the production code calls.

use std::io;
use std::sync::Arc;

use pagegate_replication::instrumentation::count_branch;
use pagegate_store::{BLOCK_BYTES, CacheMode, Disk, DiskFile, FreeSpace};

use super::file::{EIO, File};
use super::{SimulatedDisk, State};
use crate::random::Distributions;

struct OpenFile {
    disk: SimulatedDisk,
    name: String,
    inode: u64,
    mode: CacheMode,
    _handle: Arc<()>,
}

impl SimulatedDisk {
    fn open_inode(
        &self,
        state: &State,
        name: &str,
        inode: u64,
        mode: CacheMode,
    ) -> Box<dyn DiskFile> {
        let _handle = state.files[&inode].handle.clone();
        Box::new(OpenFile { disk: self.clone(), name: name.to_owned(), inode, mode, _handle })
    }
}

impl Disk for SimulatedDisk {
    fn open(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let state = self.0.lock();
        let inode = state.find_inode(name)?;
        if state.unopenable_inodes.contains(&inode) {
            count_branch("disk: open failed");
            return Err(io::Error::from_raw_os_error(EIO));
        }
        Ok(self.open_inode(&state, name, inode, mode))
    }

    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        if !state.names.contains_key(name)
            && state.get_free_bytes().min(state.count_free_inodes()) == 0
        {
            count_branch("disk: creation failed for space");
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.last_inode += 1;
        let inode = state.last_inode;
        state.files.insert(inode, File::default());
        state.change_directory(None, Some((name, inode)));
        Ok(self.open_inode(&state, name, inode, mode))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = state.find_inode(from)?;
        state.change_directory(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.find_inode(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        if state.take_sync_failure() {
            count_branch("disk: directory fsync failed");
            return Err(io::Error::other("injected fsync failure"));
        }
        state.store_directory();
        Ok(())
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        let state = self.0.lock();
        Ok(FreeSpace { bytes: state.get_free_bytes(), inode_count: state.count_free_inodes() })
    }
}

impl DiskFile for OpenFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[&self.inode].cached.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.usage.byte_count += buffer.len() as u64;
        state.files[&self.inode].read_range(buffer, offset as usize, self.mode)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (start, mut end) = (offset as usize, offset as usize + bytes.len());
        assert!(
            self.mode == CacheMode::Cached || (start | end).is_multiple_of(BLOCK_BYTES),
            "unaligned direct write: {start}..{end} of {}",
            self.name
        );
        let state = &mut *self.disk.0.lock();
        let was_running = state.termination.is_none();
        let mut result = state.begin_operation();
        if result.is_err() {
            end = if was_running { state.random.usize(start..=end) } else { start };
        }
        let limit = state.files[&self.inode].cached.len() + state.get_free_bytes() as usize;
        if end > limit {
            count_branch("disk: write failed for space");
            (end, result) = (limit, Err(io::ErrorKind::StorageFull.into()));
        }
        if start < end {
            state.usage.byte_count += (end - start) as u64;
            state.largest_write_bytes = state.largest_write_bytes.max(bytes.len() as u64);
            let file = state.files.get_mut(&self.inode).expect("an open file exists");
            file.write_range(&bytes[..end - start], start);
        }
        result
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.begin_operation()?;
        let has_failed = state.take_sync_failure();
        let file = state.files.get_mut(&self.inode).expect("an open file exists");
        if has_failed {
            count_branch("disk: file fsync failed");
            let probability = state.random.draw_item(&[0.0, 0.0, 0.5]);
            file.write_back(|| state.random.draw_chance(probability));
            return Err(io::Error::other("injected fsync failure"));
        }
        file.write_back(|| true);
        // The process can also end after the fsync, before it acts on the result.
        state.begin_operation()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        let start = self.get_length()?.min(length);
        self.write_all_at(&vec![0; (length - start) as usize], start)
    }

    fn discard_from(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        if state.termination.is_none() {
            let file = state.files.get_mut(&self.inode).expect("an open file exists");
            file.discarded_offset = Some(length as usize);
        }
        Ok(())
    }

    fn is_at_path(&self) -> io::Result<bool> {
        Ok(self.disk.0.lock().names.get(&self.name) == Some(&self.inode))
    }
}
