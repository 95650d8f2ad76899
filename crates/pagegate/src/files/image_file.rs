//! An open SQLite file that reads as one in rollback-journal mode, also through SQLite.
//!
//! SQLite's own VFS shares descriptors among the connections of a process, so it cannot run on a
//! thread with a private descriptor table. This one reads a single given file, and writes nothing.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Once};

use pagegate_vfs::{FORMAT_VERSION_RANGE, MainFile, Router, build_vfs, finish_read};
use rusqlite::{Connection, OpenFlags, ffi};

const VFS_NAME: &CStr = c"pagegate-import";

thread_local! {
    /// The file of the connection that this thread is opening.
    static OPENING_FILE: Cell<Option<Arc<ImageFile>>> = const { Cell::new(None) };
}

/// The first `size` bytes of `file`.
pub(super) struct ImageFile {
    pub file: File,
    pub size: u64,
}

impl ImageFile {
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)?;
        for index in FORMAT_VERSION_RANGE.filter_map(|it| it.checked_sub(offset as usize)) {
            buffer.get_mut(index).into_iter().for_each(|version| *version = 1);
        }
        Ok(())
    }

    /// Opens a connection whose transactions can change its cache, but cannot spill or commit.
    pub fn open_connection(self: Arc<Self>) -> rusqlite::Result<Connection> {
        static REGISTRATION: Once = Once::new();
        // SAFETY: the default VFS stays valid, and the new one is never freed.
        REGISTRATION.call_once(|| unsafe {
            let default_vfs = ffi::sqlite3_vfs_find(std::ptr::null());
            ffi::sqlite3_vfs_register(build_vfs(VFS_NAME, default_vfs, &ImageRouter), 0);
        });
        OPENING_FILE.set(Some(self));
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE;
        let result = Connection::open_with_flags_and_vfs("image", flags, VFS_NAME);
        OPENING_FILE.take();
        result
    }
}

struct ImageRouter;

impl Router for ImageRouter {
    unsafe fn resolve_key(&self, _path: *const c_char) -> Option<Vec<u8>> {
        Some(b"image".into())
    }

    unsafe fn open_main(&self, _: &[u8], _: *const c_char, _: c_int) -> Option<Box<dyn MainFile>> {
        Some(Box::new(ImageReader(OPENING_FILE.take()?)))
    }
}

struct ImageReader(Arc<ImageFile>);

impl MainFile for ImageReader {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int {
        let length = buffer.len().min(self.0.size.saturating_sub(offset) as usize);
        let result = self.0.read_exact_at(&mut buffer[..length], offset);
        result.map_or(ffi::SQLITE_IOERR_READ, |()| finish_read(buffer, length))
    }

    fn write(&mut self, _offset: u64, _bytes: &[u8]) -> c_int {
        ffi::SQLITE_READONLY
    }

    fn truncate(&mut self, _file_size: u64) -> c_int {
        ffi::SQLITE_READONLY
    }

    fn get_size(&mut self) -> u64 {
        self.0.size
    }

    fn lock(&mut self, _level: c_int) -> c_int {
        ffi::SQLITE_OK
    }

    fn unlock(&mut self, _level: c_int) {}

    fn sync(&mut self, _has_super_journal: bool) -> c_int {
        ffi::SQLITE_OK
    }

    fn commit(&mut self) -> c_int {
        ffi::SQLITE_READONLY
    }

    unsafe fn control(&mut self, _operation: c_int, _argument: *mut c_void) -> c_int {
        ffi::SQLITE_NOTFOUND
    }

    fn handle_panic(&mut self) {}
}
