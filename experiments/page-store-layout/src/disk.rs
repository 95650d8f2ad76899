//! A disk that counts the page store's operations, and serves none of its reads from a cache.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use pagegate_store::{CacheMode, DirectoryDisk, Disk, DiskFile, FreeSpace};

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub reads: u64,
    pub writes: u64,
    pub syncs: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Counts {
    pub fn add(&mut self, other: Self) {
        self.reads += other.reads;
        self.writes += other.writes;
        self.syncs += other.syncs;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
    }

    /// Formats the counts divided by `divisor`.
    pub fn format(&self, divisor: f64) -> String {
        let [reads, writes, syncs] =
            [self.reads, self.writes, self.syncs].map(|n| n as f64 / divisor);
        let [read, written] =
            [self.read_bytes, self.written_bytes].map(|n| n as f64 / divisor / 1048576.0);
        format!(
            "{reads:.2} reads, {writes:.2} writes, {syncs:.2} fsyncs, {read:.3} MiB read, {written:.3} MiB written"
        )
    }
}

#[derive(Default)]
pub struct Observations {
    pub counts: Counts,
    pub opened_names: BTreeSet<String>,
}

/// The WAL has a directory of its own, so that the other's device counts only the page store.
pub struct CountingDisk {
    pub pages: DirectoryDisk,
    pub wal: DirectoryDisk,
    pub observations: Arc<Mutex<Observations>>,
}

struct CountingFile(Box<dyn DiskFile>, Arc<Mutex<Observations>>);

fn is_wal(name: &str) -> bool {
    name.starts_with("wal-")
}

impl CountingDisk {
    fn select(&self, name: &str) -> &DirectoryDisk {
        if is_wal(name) { &self.wal } else { &self.pages }
    }
}

impl Disk for CountingDisk {
    fn open(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        if is_wal(name) {
            return self.wal.open(name, mode);
        }
        self.observations.lock().unwrap().opened_names.insert(name.to_owned());
        Ok(Box::new(CountingFile(
            self.pages.open(name, CacheMode::Direct)?,
            self.observations.clone(),
        )))
    }

    fn create(&self, name: &str, mode: CacheMode) -> io::Result<Box<dyn DiskFile>> {
        let file = self.select(name).create(name, mode)?;
        Ok(if is_wal(name) {
            file
        } else {
            Box::new(CountingFile(file, self.observations.clone()))
        })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok([self.pages.list()?, self.wal.list()?].concat())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.select(from).rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.select(name).remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.observations.lock().unwrap().counts.syncs += 1;
        self.pages.sync_directory()
    }

    fn get_free_space(&self) -> io::Result<FreeSpace> {
        self.pages.get_free_space()
    }
}

impl DiskFile for CountingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let read_bytes = buffer.len() as u64;
        self.1.lock().unwrap().counts.add(Counts { reads: 1, read_bytes, ..Counts::default() });
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let written_bytes = bytes.len() as u64;
        self.1.lock().unwrap().counts.add(Counts { writes: 1, written_bytes, ..Counts::default() });
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.lock().unwrap().counts.syncs += 1;
        self.0.sync()
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.0.allocate(length)
    }

    fn is_at_path(&self) -> io::Result<bool> {
        self.0.is_at_path()
    }
}
