//! A statement journal's temporary file. A VFS opens it, so its directory and its errors are those
//! of SQLite's own.

use std::ffi::c_int;
use std::ptr::{NonNull, null, null_mut};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};

const OPEN_FLAGS: c_int = ffi::SQLITE_OPEN_SUBJOURNAL
    | ffi::SQLITE_OPEN_READWRITE
    | ffi::SQLITE_OPEN_CREATE
    | ffi::SQLITE_OPEN_EXCLUSIVE
    | ffi::SQLITE_OPEN_DELETEONCLOSE;

/// The `szOsFile` bytes of an `sqlite3_file`, from a `Box`.
pub(super) struct SpillFile(*mut [u64]);

impl SpillFile {
    /// # Safety
    /// `vfs` stays valid.
    pub unsafe fn open(vfs: NonNull<sqlite3_vfs>) -> Option<Self> {
        // SAFETY: the caller's contract. The memory has the size that the VFS requires.
        unsafe {
            let sqlite3_vfs { szOsFile: size, xOpen: open, .. } = vfs.read();
            let file = Self(Box::into_raw(vec![0; (size as usize).div_ceil(8)].into()));
            let code = open?(vfs.as_ptr(), null(), file.0.cast(), OPEN_FLAGS, null_mut());
            (code == ffi::SQLITE_OK).then_some(file)
        }
    }

    fn find_methods(&self) -> Option<&ffi::sqlite3_io_methods> {
        // SAFETY: the field is null, or has the methods of an open file.
        unsafe { (*self.0.cast::<sqlite3_file>()).pMethods.as_ref() }
    }

    /// `xRead`.
    pub fn read(&self, offset: i64, buffer: &mut [u8]) -> c_int {
        let Some(read) = self.find_methods().and_then(|it| it.xRead) else {
            return ffi::SQLITE_IOERR_READ;
        };
        // SAFETY: the file is open, and the buffer has that length.
        unsafe { read(self.0.cast(), buffer.as_mut_ptr().cast(), buffer.len() as c_int, offset) }
    }

    /// `xWrite`.
    pub fn write(&self, offset: i64, bytes: &[u8]) -> c_int {
        let Some(write) = self.find_methods().and_then(|it| it.xWrite) else {
            return ffi::SQLITE_IOERR_WRITE;
        };
        // SAFETY: as in `read`.
        unsafe { write(self.0.cast(), bytes.as_ptr().cast(), bytes.len() as c_int, offset) }
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        // SAFETY: a file with methods needs `xClose`, also after a failed open. Nothing uses it again.
        unsafe {
            if let Some(close) = self.find_methods().and_then(|it| it.xClose) {
                close(self.0.cast());
            }
            drop(Box::from_raw(self.0));
        }
    }
}
