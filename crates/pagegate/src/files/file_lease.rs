//! Asks the kernel whether any other descriptor, of any process, refers to a file or locks it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

/// The types of NFS, CIFS and SMB2. They also refuse a lease whenever their server grants none.
const NETWORK_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// The bytes on which SQLite takes its shared and exclusive locks.
const SQLITE_SHARED_BYTES: Range<libc::off_t> = (1 << 30) + 2..(1 << 30) + 512;

/// Tries to take a write lease on `file`, which Linux grants only to its sole descriptor. Each later
/// open then waits until `file` is closed. Returns `false` if another descriptor refers to the file,
/// and an error if that is unknown.
pub(super) fn request_lease(file: &File) -> io::Result<bool> {
    const F_SETSIG: libc::c_int = 10;
    // An open during the lease sends a signal, so SIGURG, which is ignored by default, replaces SIGIO.
    control_file(file, F_SETSIG, libc::SIGURG)?;
    let Err(error) = control_file(file, libc::F_SETLEASE, libc::F_WRLCK) else { return Ok(true) };
    let is_remote = NETWORK_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(file)?.f_type as u32));
    let cause = match error.raw_os_error() {
        Some(libc::EAGAIN) if !is_remote => return Ok(false),
        Some(libc::EACCES) => format!("it belongs to user {}", file.metadata()?.uid()),
        _ => format!("its file system grants no lease ({error})"),
    };
    Err(io::Error::other(format!(
        "{cause}, so whether a program has it open is unknown; export to a new path, or remove it"
    )))
}

/// Ends the lease on `file`. Returns whether a program began to open the file during it.
pub(super) fn release_lease(file: &File) -> io::Result<bool> {
    let is_broken = control_file(file, libc::F_GETLEASE, 0)? != libc::F_WRLCK;
    // It fails if the kernel has already ended a broken lease.
    let _ = control_file(file, libc::F_SETLEASE, libc::F_UNLCK);
    Ok(is_broken)
}

/// Returns whether a SQLite connection holds the lock under which it writes to `file`.
pub(super) fn has_exclusive_lock(file: &File) -> io::Result<bool> {
    let bytes = SQLITE_SHARED_BYTES;
    // SAFETY: `flock` consists of integers.
    let mut lock: libc::flock = unsafe { std::mem::zeroed() };
    (lock.l_type, lock.l_start, lock.l_len) =
        (libc::F_RDLCK as _, bytes.start, bytes.end - bytes.start);
    // SAFETY: the descriptor is open, and the command takes a pointer to a `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(libc::c_int::from(lock.l_type) != libc::F_UNLCK),
    }
}

fn control_file(file: &File, command: libc::c_int, value: libc::c_int) -> io::Result<libc::c_int> {
    // SAFETY: the descriptor is open, and this module passes only commands that take an integer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}
