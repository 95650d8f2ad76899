//! The `pagegate` VFS.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering};

use pagegate::binding::{MainFile, Router, build_vfs};
use pagegate::rusqlite::ffi::{self, sqlite3_vfs};

use crate::api;
use crate::error::SqlError;
use crate::file::ConnectionFile;
use crate::handle::ConnectionHandle;
use crate::target::{get_parameter, parse_target};

const VFS_NAME: &CStr = c"pagegate";

static VFS: AtomicPtr<sqlite3_vfs> = AtomicPtr::new(null_mut());

pub fn register_vfs() -> Result<(), SqlError> {
    // SAFETY: a registered VFS stays valid, and registering one again has no effect.
    unsafe {
        if VFS.load(Ordering::Acquire).is_null() {
            let default_vfs = api::vfs_find(null());
            if default_vfs.is_null() {
                return Err(SqlError::new(ffi::SQLITE_ERROR, "SQLite has no default VFS"));
            }
            let vfs = build_vfs(VFS_NAME, default_vfs, &UriRouter);
            let _ = VFS.compare_exchange(null_mut(), vfs, Ordering::AcqRel, Ordering::Acquire);
        }
        SqlError::check_code(api::vfs_register(VFS.load(Ordering::Acquire), 0), "register the VFS")
    }
}

/// Returns whether the main database of `connection` was opened through this VFS.
pub fn is_selected_by(connection: ConnectionHandle) -> bool {
    let (mut vfs, operation) = (null_mut::<sqlite3_vfs>(), ffi::SQLITE_FCNTL_VFS_POINTER);
    // SAFETY: the connection is open, and the operation stores a VFS.
    unsafe { api::file_control(connection.as_ptr(), null(), operation, (&raw mut vfs).cast()) };
    vfs == VFS.load(Ordering::Acquire)
}

/// Makes a file remote if its own URI has `vfs=pagegate`. An attached path only inherits the VFS.
struct UriRouter;

impl Router for UriRouter {
    unsafe fn resolve_key(&self, path: *const c_char) -> Option<Vec<u8>> {
        // No two paths are equal, so `cache=shared` never joins connections, which might belong to
        // different generations or clusters.
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        // SAFETY: the caller's contract.
        let (vfs, name) = unsafe { (get_parameter(path, c"vfs")?, CStr::from_ptr(path)) };
        (vfs == VFS_NAME).then(|| {
            let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
            [format!("{number}:").as_bytes(), name.to_bytes()].concat()
        })
    }

    unsafe fn open_main(
        &self,
        key: &[u8],
        path: *const c_char,
        flags: c_int,
    ) -> Option<Box<dyn MainFile>> {
        let name = key.splitn(2, |byte| *byte == b':').nth(1)?;
        // SAFETY: the caller's contract.
        let target = unsafe { parse_target(name, path, flags) };
        let target = target.map_err(|message| SqlError::new(ffi::SQLITE_CANTOPEN, message));
        Some(Box::new(ConnectionFile::new(target)))
    }
}
