//! A [`Disk`] in memory, without faults of its own, for tests and fuzzers.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{CacheMode, Disk, DiskFile, FreeSpace};

/// The contents of each file by name.
pub type Files = BTreeMap<String, Vec<u8>>;

type Contents = Arc<Mutex<Vec<u8>>>;

/// Clones share the files.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<BTreeMap<String, Contents>>>);

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
    contents: Contents,
}

impl MemoryDisk {
    pub fn new(files: Files) -> Self {
        let files = files.into_iter().map(|(name, bytes)| (name, Arc::new(bytes.into())));
        Self(Arc::new(Mutex::new(files.collect())))
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.lock().values().map(|bytes| bytes.lock().len() as u64).sum()
    }

    pub fn copy_files(&self) -> Files {
        self.0.lock().iter().map(|(name, bytes)| (name.clone(), bytes.lock().clone())).collect()
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str, _mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let contents = self.0.lock().get(name).ok_or(ErrorKind::NotFound)?.clone();
        Ok(Box::new(MemoryFile { disk: self.clone(), name: name.to_owned(), contents }))
    }

    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        self.0.lock().insert(name.to_owned(), Contents::default());
        self.open(name, mode)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.0.lock();
        let contents = files.remove(from).ok_or(ErrorKind::NotFound)?;
        files.insert(to.to_owned(), contents);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        Ok(FreeSpace { bytes: u64::MAX, inode_count: u64::MAX })
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let bytes = self.contents.lock();
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_all_at(&self, source: &[u8], offset: u64) -> io::Result<()> {
        let mut bytes = self.contents.lock();
        let mut cursor = io::Cursor::new(&mut *bytes);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, source)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.write_all_at(&[], length)
    }

    fn is_at_path(&self) -> io::Result<bool> {
        Ok(self.disk.0.lock().get(&self.name).is_some_and(|file| Arc::ptr_eq(file, &self.contents)))
    }
}
