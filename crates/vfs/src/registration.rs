//! The SQLite VFS. It works on a stock SQLite build, with any rollback journal mode, and with several connections to one generation.
//!
//! This file and `io_methods` call no SQLite function, so they serve the linked library
//! (`linked_vfs`) and the library of a process that loads the extension alike.
//!
//! A [`Router`] selects the remote databases. Every other file, such as a temporary file, an
//! attached database or the target of `VACUUM INTO`, goes to the default VFS. That VFS makes every
//! path absolute, so none of its paths starts with [`REMOTE_PREFIX`].

use std::ffi::{CStr, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_vfs};

use crate::io_methods::{Contents, MainFile, MemoryFile, OpenFile, open_file};

/// The start of the path of every remote database and of its journal.
const REMOTE_PREFIX: &str = "pagegate:";

/// More than SQLite's own journal in memory needs, so that it gives all files of a pager one size.
const MIN_FILE_BYTES: usize = 128;

/// The result code of an operation that cannot be made durable.
pub const UNSUPPORTED_CODE: c_int = ffi::SQLITE_PERM;

/// Decides which main databases are remote, and opens them.
pub trait Router: Sync {
    /// Returns a key for `path` if it is remote, and `None` if it is local.
    ///
    /// # Safety
    /// `path` is a file name from SQLite, which its URI parameters follow.
    unsafe fn resolve_key(&self, path: *const c_char) -> Option<Vec<u8>>;

    /// Opens the database for which [`Self::resolve_key`] returned `key`.
    ///
    /// # Safety
    /// As for [`Self::resolve_key`].
    unsafe fn open_main(
        &self,
        key: &[u8],
        path: *const c_char,
        flags: c_int,
    ) -> Option<Box<dyn MainFile>>;
}

#[repr(C)]
struct WrapperVfs {
    vfs: sqlite3_vfs,
    default_vfs: *mut sqlite3_vfs,
    router: &'static dyn Router,
}

/// Returns a VFS for `sqlite3_vfs_register`, which is never freed.
///
/// # Safety
/// `default_vfs` is a VFS that stays valid.
pub unsafe fn build_vfs(
    name: &'static CStr,
    default_vfs: *mut sqlite3_vfs,
    router: &'static dyn Router,
) -> *mut sqlite3_vfs {
    // SAFETY: the caller's contract.
    let base = unsafe { *default_vfs };
    // The inherited methods (time, sleep, randomness, dynamic loading) receive the default VFS's
    // own `pAppData`.
    let vfs = sqlite3_vfs {
        iVersion: base.iVersion.min(2),
        szOsFile: base.szOsFile.max(size_of::<OpenFile>().max(MIN_FILE_BYTES) as c_int),
        zName: name.as_ptr(),
        xOpen: Some(open_path),
        xDelete: Some(delete_path),
        xAccess: Some(access_path),
        xFullPathname: Some(resolve_path),
        ..base
    };
    Box::into_raw(Box::new(WrapperVfs { vfs, default_vfs, router })).cast()
}

/// Calls a method of the default VFS. `$vfs` must be a [`WrapperVfs`].
macro_rules! delegate {
    ($vfs:ident.$method:ident($($argument:expr),*)) => {{
        let default_vfs = (*$vfs.cast::<WrapperVfs>()).default_vfs;
        (*default_vfs).$method.map_or(ffi::SQLITE_MISUSE, |method| method(default_vfs, $($argument),*))
    }};
}

/// Returns the part of a remote `path` after [`REMOTE_PREFIX`].
///
/// # Safety
/// `path` is a C string that lives for `'a`, or null.
unsafe fn get_remote_key<'a>(path: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller's contract.
    let path = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) })?;
    path.to_bytes().strip_prefix(REMOTE_PREFIX.as_bytes())
}

unsafe extern "C" fn resolve_path(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `vfs` came from `build_vfs`. SQLite resolves only the names of main databases, and
    // `output` holds `capacity` bytes.
    unsafe {
        let router = (*vfs.cast::<WrapperVfs>()).router;
        let resolved = match catch_unwind(AssertUnwindSafe(|| router.resolve_key(path))) {
            Ok(Some(key)) => [REMOTE_PREFIX.as_bytes(), &key, b"\0"].concat(),
            Ok(None) => return delegate!(vfs.xFullPathname(path, capacity, output)),
            Err(_) => return ffi::SQLITE_CANTOPEN,
        };
        if resolved.len() > capacity as usize {
            return ffi::SQLITE_CANTOPEN;
        }
        output.copy_from(resolved.as_ptr().cast(), resolved.len());
    }
    SQLITE_OK
}

unsafe extern "C" fn open_path(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` came from `build_vfs`. SQLite passes a C string or null, `szOsFile` bytes at
    // `file`, and an `output_flags` that is valid or null.
    unsafe {
        (*file).pMethods = std::ptr::null();
        let key = get_remote_key(path);
        if key.is_none() {
            let code = delegate!(vfs.xOpen(path, file, flags, output_flags));
            // A temporary file has no path. It stays in memory if no directory is writable.
            if code == SQLITE_OK || !path.is_null() || !(*file).pMethods.is_null() {
                return code;
            }
        }
        let contents = if key.is_none() || flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 {
            Contents::Memory(MemoryFile::new())
        } else if let Some(key) = key.filter(|_| flags & ffi::SQLITE_OPEN_MAIN_DB != 0) {
            let router = (*vfs.cast::<WrapperVfs>()).router;
            match catch_unwind(AssertUnwindSafe(|| router.open_main(key, path, flags))) {
                Ok(Some(main_file)) => Contents::Database(main_file),
                _ => return ffi::SQLITE_CANTOPEN,
            }
        } else {
            // A WAL or a super-journal.
            return UNSUPPORTED_CODE;
        };
        open_file(file, contents);
        if let Some(output_flags) = output_flags.as_mut() {
            *output_flags = flags;
        }
    }
    SQLITE_OK
}

unsafe extern "C" fn delete_path(vfs: *mut sqlite3_vfs, path: *const c_char, sync: c_int) -> c_int {
    // SAFETY: SQLite passes a C string, and its arguments are passed on unchanged.
    unsafe {
        get_remote_key(path).map_or_else(|| delegate!(vfs.xDelete(path, sync)), |_| SQLITE_OK)
    }
}

unsafe extern "C" fn access_path(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    flags: c_int,
    result: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a C string and a valid `result`.
    unsafe {
        if get_remote_key(path).is_none() {
            return delegate!(vfs.xAccess(path, flags, result));
        }
        *result = 0;
    }
    SQLITE_OK
}
