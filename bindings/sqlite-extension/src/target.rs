//! The URI of a remote database.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagegate::extension::{MainFile, Router};
use pagegate::rusqlite::ffi;
use pagegate::{DatabaseName, NameError, OpenOptions};

use crate::error::SqlError;
use crate::file::ConnectionFile;
use crate::{VFS_NAME, api};

/// The path of a URI whose parameter `hex_name` holds the name.
const PLACEHOLDER_PATH: &str = "-";

/// Returns a URI of `name` that has no percent sign. Some drivers decode a URI before SQLite does,
/// so a percent-encoded name could be decoded twice.
pub fn format_uri(name: &DatabaseName) -> String {
    let name = name.as_str();
    let is_literal = |byte: u8| byte.is_ascii_alphanumeric() || b"/_.-".contains(&byte);
    if name.bytes().all(is_literal) && !name.starts_with('/') {
        format!("file:{name}?vfs=pagegate")
    } else {
        format!("file:{PLACEHOLDER_PATH}?vfs=pagegate&hex_name={}", hex::encode(name))
    }
}

/// What a URI asks for.
pub struct Target {
    pub name: DatabaseName,
    pub cluster_path: PathBuf,
    pub options: OpenOptions,
}

/// Makes a file remote if its own URI has `vfs=pagegate`. An attached path only inherits the VFS.
pub struct UriRouter;

impl Router for UriRouter {
    unsafe fn resolve_key(&self, path: *const c_char) -> Option<Vec<u8>> {
        // No two paths are equal, so `cache=shared` never joins connections, which might belong to
        // different generations or clusters.
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        // SAFETY: the caller's contract.
        let (vfs, name) = unsafe { (get_parameter(path, c"vfs")?, CStr::from_ptr(path)) };
        (vfs == VFS_NAME).then(|| {
            [format!("{}:", NEXT_NUMBER.fetch_add(1, Relaxed)).as_bytes(), name.to_bytes()].concat()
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

/// # Safety
/// `path` is a file name from SQLite that lives for `'a`.
unsafe fn get_parameter<'a>(path: *const c_char, key: &CStr) -> Option<&'a CStr> {
    // SAFETY: the caller's contract. The value is a C string or null.
    unsafe {
        let value = api::uri_parameter(path, key.as_ptr());
        (!value.is_null()).then(|| CStr::from_ptr(value))
    }
}

/// # Safety
/// `path` is a file name from SQLite.
unsafe fn parse_target(name: &[u8], path: *const c_char, flags: c_int) -> Result<Target, String> {
    // SAFETY: the caller's contract.
    let name = match unsafe { get_parameter(path, c"hex_name") } {
        None => name.to_vec(),
        Some(digits) if name == PLACEHOLDER_PATH.as_bytes() => hex::decode(digits.to_bytes())
            .map_err(|error| format!("URI parameter hex_name is not hexadecimal: {error}"))?,
        Some(_) => return Err(format!("a URI with hex_name needs the path {PLACEHOLDER_PATH:?}")),
    };
    let name = str::from_utf8(&name).map_err(|_| "the database name is not UTF-8")?;
    let name = name.parse().map_err(|error: NameError| error.to_string())?;
    for key in [c"nolock", c"immutable"] {
        // SAFETY: the caller's contract.
        if unsafe { api::uri_boolean(path, key.as_ptr(), 0) } != 0 {
            return Err(format!("URI parameter {key:?} is not supported: it disables locking"));
        }
    }
    // SAFETY: the caller's contract.
    let [cluster, epoch] = [c"cluster", c"epoch"].map(|key| unsafe { get_parameter(path, key) });
    let cluster_path = cluster
        .map(|cluster| OsStr::from_bytes(cluster.to_bytes()).to_owned())
        .or_else(|| std::env::var_os("PAGEGATE_CLUSTER"))
        .ok_or("set the URI parameter cluster or PAGEGATE_CLUSTER to the path of cluster.toml")?;
    let parse_epoch = |text: &CStr| {
        let epoch = text.to_string_lossy().parse();
        epoch.map_err(|_| format!("URI parameter epoch is {text:?}, not an unsigned integer"))
    };
    let epoch = epoch.map(parse_epoch).transpose()?;
    let options = OpenOptions { create: flags & ffi::SQLITE_OPEN_CREATE != 0, epoch };
    Ok(Target { name, cluster_path: cluster_path.into(), options })
}
