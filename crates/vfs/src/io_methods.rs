//! The `sqlite3_io_methods` of database files and of their rollback journals.
//!
//! SQLite calls each method with a file that [`open_file`] initialized, from one thread at a time,
//! and with buffers that are valid for the stated lengths.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::NonNull;

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file};

use crate::staging::SECTOR_SIZE;

/// A thread keeps the buffer of a journal of up to this size for its next one.
const MAX_REUSED_JOURNAL_BYTES: usize = 1 << 20;

thread_local! {
    static SPARE_JOURNAL: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A remote database's file on one connection. Each `c_int` result is an SQLite result code.
pub trait MainFile: Send {
    /// `xRead`. It ends with [`finish_read`].
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> c_int;
    /// `xFetch`, which maps nothing. With a positive `mmap_size`, SQLite calls it before a read
    /// cursor uses any page but the first, even one in its cache.
    fn check_page_access(&mut self) -> c_int {
        SQLITE_OK
    }
    /// `xWrite`.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> c_int;
    /// `xTruncate`.
    fn truncate(&mut self, file_size: u64) -> c_int;
    /// `xFileSize`.
    fn get_size(&mut self) -> u64;
    /// `xLock`.
    fn lock(&mut self, level: c_int) -> c_int;
    /// `xUnlock`.
    fn unlock(&mut self, level: c_int);
    /// `SQLITE_FCNTL_SYNC`.
    fn sync(&mut self, has_super_journal: bool) -> c_int;
    /// `SQLITE_FCNTL_COMMIT_PHASETWO`.
    fn commit(&mut self) -> c_int;
    /// Runs before SQLite compiles the pragma `name`, which is in lower case. It may change `value`,
    /// which a query lacks. An error fails the statement.
    fn check_pragma(&mut self, _name: &[u8], _value: Option<&mut [u8]>) -> c_int {
        SQLITE_OK
    }
    /// Returns whether `locking_mode = EXCLUSIVE` is accepted now.
    fn may_lock_exclusively(&self) -> bool {
        false
    }
    /// Returns what is to run before SQLite compiles the pragma `name`. That may run statements, and
    /// thereby call this file's methods.
    fn get_pragma_hook(&self, _name: &[u8]) -> Option<Box<dyn FnOnce()>> {
        None
    }
    /// Any other `xFileControl`.
    ///
    /// # Safety
    /// `argument` has the type that `operation` requires.
    unsafe fn control(&mut self, operation: c_int, argument: *mut c_void) -> c_int;
    /// Stops the generation after another method panicked: the cache may differ from the log.
    fn handle_panic(&mut self);
}

/// Zeroes `buffer` beyond the `length` bytes that were read, and returns the result code.
pub fn finish_read(buffer: &mut [u8], length: usize) -> c_int {
    buffer[length..].fill(0);
    if length == buffer.len() { SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ }
}

/// A journal, or a temporary file for which no directory is writable.
///
/// A journal is private to its connection and never hot: the writes that it would undo
/// are only staged, and are dropped with the lock.
pub(super) struct MemoryFile(Vec<u8>);

impl MemoryFile {
    pub fn new() -> Self {
        Self(SPARE_JOURNAL.try_with(Cell::take).unwrap_or_default())
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.0.resize(self.0.len().max(offset), 0);
        let (overwritten, appended) = bytes.split_at(bytes.len().min(self.0.len() - offset));
        self.0[offset..][..overwritten.len()].copy_from_slice(overwritten);
        self.0.extend_from_slice(appended);
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if self.0.capacity() <= MAX_REUSED_JOURNAL_BYTES {
            self.0.clear();
            let _ = SPARE_JOURNAL.try_with(|spare| spare.set(std::mem::take(&mut self.0)));
        }
    }
}

pub(super) enum Contents {
    Database(Box<dyn MainFile>),
    Memory(MemoryFile),
}

#[repr(C)]
pub(super) struct OpenFile {
    base: sqlite3_file,
    contents: Contents,
}

static IO_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close_file),
    xRead: Some(read_bytes),
    xWrite: Some(write_bytes),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(fetch_page),
    xUnfetch: Some(release_page),
};

/// # Safety
/// `file` points to uninitialized memory that fits an [`OpenFile`].
pub(super) unsafe fn open_file(file: *mut sqlite3_file, contents: Contents) {
    let base = sqlite3_file { pMethods: &raw const IO_METHODS };
    // SAFETY: the caller's contract; SQLite aligns the memory to 8 bytes.
    unsafe { file.cast::<OpenFile>().write(OpenFile { base, contents }) };
}

/// Opens `journal` as a [`MemoryFile`], unless it is open. With `journal_mode = MEMORY` SQLite would
/// otherwise allocate and free four chunks for each page. It uses a journal that it finds open in
/// every mode, and closes it as usual.
///
/// # Safety
/// `journal` is the rollback journal of a database of this VFS, whose pager is taking
/// its RESERVED lock.
pub(super) unsafe fn open_journal(journal: *mut sqlite3_file) {
    // SAFETY: the caller's contract. A journal has the size of any file of the VFS.
    unsafe {
        if (*journal).pMethods.is_null() {
            open_file(journal, Contents::Memory(MemoryFile::new()));
        }
    }
}

/// # Safety
/// `file` is open, and no other reference to its contents exists.
unsafe fn get_contents<'a>(file: *mut sqlite3_file) -> &'a mut Contents {
    // SAFETY: the caller's contract.
    unsafe { &mut (*file.cast::<OpenFile>()).contents }
}

/// Runs `operation`, and converts a panic to an I/O error.
fn run_operation(
    file: &mut Box<dyn MainFile>,
    operation: impl FnOnce(&mut dyn MainFile) -> c_int,
) -> c_int {
    catch_unwind(AssertUnwindSafe(|| operation(file.as_mut()))).unwrap_or_else(|_| {
        let _ = catch_unwind(AssertUnwindSafe(|| file.handle_panic()));
        ffi::SQLITE_IOERR
    })
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the module's comment. SQLite does not use the file again.
    let contents = unsafe {
        unlock_file(file, ffi::SQLITE_LOCK_NONE);
        std::ptr::read(get_contents(file))
    };
    catch_unwind(AssertUnwindSafe(|| drop(contents)))
        .map_or(ffi::SQLITE_IOERR_CLOSE, |()| SQLITE_OK)
}

unsafe extern "C" fn read_bytes(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's comment. The buffer is only written.
    let buffer = unsafe { std::slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize) };
    // SAFETY: see the module's comment.
    match unsafe { get_contents(file) } {
        Contents::Database(file) => run_operation(file, |file| file.read(offset as u64, buffer)),
        Contents::Memory(memory) => {
            let source = memory.0.get(offset as usize..).unwrap_or_default();
            let length = source.len().min(buffer.len());
            buffer[..length].copy_from_slice(&source[..length]);
            finish_read(buffer, length)
        }
    }
}

unsafe extern "C" fn fetch_page(
    file: *mut sqlite3_file,
    _offset: i64,
    _length: c_int,
    mapping: *mut *mut c_void,
) -> c_int {
    // SAFETY: see the module's comment. Without a mapping SQLite uses its cache or `xRead`.
    unsafe {
        *mapping = std::ptr::null_mut();
        let Contents::Database(file) = get_contents(file) else { return SQLITE_OK };
        run_operation(file, |file| file.check_page_access())
    }
}

unsafe extern "C" fn release_page(_: *mut sqlite3_file, _offset: i64, _: *mut c_void) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn write_bytes(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module's comment.
    let bytes = unsafe { std::slice::from_raw_parts(bytes.cast::<u8>(), length as usize) };
    // SAFETY: see the module's comment.
    match unsafe { get_contents(file) } {
        Contents::Database(file) => run_operation(file, |file| file.write(offset as u64, bytes)),
        Contents::Memory(memory) => {
            memory.write(offset as usize, bytes);
            SQLITE_OK
        }
    }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: see the module's comment.
    match unsafe { get_contents(file) } {
        Contents::Database(file) => run_operation(file, |file| file.truncate(size as u64)),
        Contents::Memory(memory) => {
            memory.0.truncate(size as usize);
            memory.0.shrink_to(MAX_REUSED_JOURNAL_BYTES);
            SQLITE_OK
        }
    }
}

/// Durability comes from tickets, so `synchronous` has no effect.
unsafe extern "C" fn sync_file(_file: *mut sqlite3_file, _flags: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: see the module's comment.
    let (contents, size) = unsafe { (get_contents(file), &mut *size) };
    match contents {
        Contents::Database(file) => run_operation(file, |file| {
            *size = file.get_size() as i64;
            SQLITE_OK
        }),
        Contents::Memory(memory) => {
            *size = memory.0.len() as i64;
            SQLITE_OK
        }
    }
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the module's comment.
    let Contents::Database(file) = (unsafe { get_contents(file) }) else { return SQLITE_OK };
    run_operation(file, |file| file.lock(level))
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the module's comment.
    let Contents::Database(file) = (unsafe { get_contents(file) }) else { return SQLITE_OK };
    run_operation(file, |file| {
        file.unlock(level);
        SQLITE_OK
    })
}

/// SQLite asks only to decide whether a journal is hot, and it never finds a journal.
unsafe extern "C" fn check_reserved_lock(_file: *mut sqlite3_file, result: *mut c_int) -> c_int {
    // SAFETY: see the module's comment.
    unsafe { *result = 0 };
    SQLITE_OK
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: see the module's comment.
    let Contents::Database(file) = (unsafe { get_contents(file) }) else {
        return ffi::SQLITE_NOTFOUND;
    };
    let mut pragma_hook = None;
    let code = run_operation(file, |file| match operation {
        ffi::SQLITE_FCNTL_SYNC => file.sync(!argument.is_null()),
        ffi::SQLITE_FCNTL_COMMIT_PHASETWO => file.commit(),
        ffi::SQLITE_FCNTL_PRAGMA => {
            // SAFETY: for this operation the argument is an array of a result, a name and a value.
            // The name is a C string, and the value is null or SQLite's writable copy of one.
            let (name, mut value) = unsafe {
                let [_, name, value]: [*mut c_char; 3] = *argument.cast();
                let value = NonNull::new(value).map(|it| {
                    let length = CStr::from_ptr(it.as_ptr()).count_bytes();
                    std::slice::from_raw_parts_mut(it.as_ptr().cast(), length)
                });
                (CStr::from_ptr(name).to_bytes().to_ascii_lowercase(), value)
            };
            if let Some(mode) =
                value.as_deref_mut().filter(|it| is_unsupported_mode(file, &name, it))
            {
                decline_mode(mode);
            }
            match file.check_pragma(&name, value) {
                SQLITE_OK => {
                    pragma_hook = file.get_pragma_hook(&name);
                    ffi::SQLITE_NOTFOUND
                }
                code => code,
            }
        }
        // SAFETY: SQLite passes the argument that belongs to the operation.
        _ => unsafe { file.control(operation, argument) },
    });
    // No reference to the file is live here.
    let result = pragma_hook.map_or(Ok(()), |hook| catch_unwind(AssertUnwindSafe(hook)));
    result.map_or(ffi::SQLITE_IOERR, |()| code)
}

/// WAL's commits bypass the database file, `journal_mode=OFF` cannot roll back, and exclusive locking
/// never validates its cache. SQLite accepts any prefix of a journal mode's name.
fn is_unsupported_mode(file: &dyn MainFile, name: &[u8], value: &[u8]) -> bool {
    let mode = value.to_ascii_lowercase();
    match name {
        b"journal_mode" => b"wal".starts_with(&mode) || b"off".starts_with(&mode),
        b"locking_mode" => mode == b"exclusive" && !file.may_lock_exclusively(),
        _ => false,
    }
}

/// Turns a pragma that selects the mode `value` into a query. SQLite answers a mode that it does not
/// know with the current one, as it answers a mode that it cannot enter.
fn decline_mode(value: &mut [u8]) {
    value.fill(b'?');
}

unsafe extern "C" fn get_sector_size(_file: *mut sqlite3_file) -> c_int {
    SECTOR_SIZE as c_int
}

unsafe extern "C" fn get_device_characteristics(_file: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
        | ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
}
