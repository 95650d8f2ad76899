//! The process's `SQLITE_CONFIG_PCACHE2`. It passes everything to the previous implementation, except
//! for the [`InPlacePages`] of the library's connections.
//!
//! SQLite calls each method with a cache from [`create_cache`], on the thread that holds its connection.

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::{NonNull, null, null_mut};
use std::sync::OnceLock;

use pagegate_protocol::PAGE_SIZE;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_pcache, sqlite3_pcache_page};

use super::{InPlacePages, Lending, MAX_PAGE_COUNT, NO_KEY};
use crate::connection::state::ConnectionState;
use crate::file::DatabaseFile;

/// The bytes that SQLite may request for its bookkeeping of a page. It documents fewer than 250.
const MAX_EXTRA_BYTES: usize = 304;

/// `SQLITE_MUTEX_STATIC_MAIN`, which older bindings name differently.
const MAIN_MUTEX: c_int = 2;

#[repr(C, align(64))]
struct PageHeader {
    page: sqlite3_pcache_page,
    extra: [usize; MAX_EXTRA_BYTES / size_of::<usize>()],
}

/// One header for each entry, allocated at the first use. SQLite writes to them, so they are reached
/// only through raw pointers.
#[derive(Default)]
pub(super) struct PageHeaders(Option<NonNull<[PageHeader; MAX_PAGE_COUNT]>>);

impl PageHeaders {
    #[inline]
    fn get_header(&mut self, index: usize) -> *mut PageHeader {
        assert!(index < MAX_PAGE_COUNT);
        // SAFETY: zeros are valid for every field, and the index is within the array.
        unsafe {
            let allocate = || NonNull::from(Box::leak(Box::new_zeroed().assume_init()));
            self.0.get_or_insert_with(allocate).cast::<PageHeader>().as_ptr().add(index)
        }
    }

    #[inline]
    fn find_index(&self, page: *mut sqlite3_pcache_page) -> Option<usize> {
        let index = page.addr().wrapping_sub(self.0?.addr().get()) / size_of::<PageHeader>();
        (index < MAX_PAGE_COUNT).then_some(index)
    }
}

impl Drop for PageHeaders {
    fn drop(&mut self) {
        // SAFETY: it came from a `Box`, and SQLite has destroyed the cache.
        drop(self.0.map(|headers| unsafe { Box::from_raw(headers.as_ptr()) }));
    }
}

struct Cache {
    inner: *mut sqlite3_pcache,
    /// Null unless this is the cache of a library connection's main database.
    state: *const ConnectionState,
}

struct InnerMethods(ffi::sqlite3_pcache_methods2);

// SAFETY: its one pointer is an argument for SQLite's own methods, which any thread may call.
unsafe impl Send for InnerMethods {}
// SAFETY: as above.
unsafe impl Sync for InnerMethods {}

static INNER_METHODS: OnceLock<InnerMethods> = OnceLock::new();

thread_local! {
    static NEXT_STATE: Cell<*const ConnectionState> = const { Cell::new(null()) };
}

/// Calls a method of the previous implementation.
macro_rules! delegate {
    ($method:ident($($argument:expr),*)) => {
        INNER_METHODS.get().and_then(|it| it.0.$method).expect("it is installed")($($argument),*)
    };
}

/// Has no effect once SQLite is initialized. The connections then copy each page.
pub(in crate::connection) fn install_page_cache() {
    // SAFETY: both options take a pointer to the methods, which SQLite copies.
    unsafe {
        let mut inner: ffi::sqlite3_pcache_methods2 = std::mem::zeroed();
        if ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETPCACHE2, &raw mut inner) != SQLITE_OK {
            return;
        }
        INNER_METHODS.get_or_init(|| InnerMethods(inner));
        let methods = ffi::sqlite3_pcache_methods2 {
            xCreate: Some(create_cache),
            xCachesize: Some(set_cache_size),
            xPagecount: Some(count_pages),
            xFetch: Some(fetch_page),
            xUnpin: Some(unpin_page),
            xRekey: Some(rekey_page),
            xTruncate: Some(truncate_cache),
            xDestroy: Some(destroy_cache),
            xShrink: inner.xShrink.and(Some(shrink_cache)),
            ..inner
        };
        // `sqlite3_initialize` takes this mutex first and last, so a thread that is inside it cannot
        // create a cache between the check for an initialized SQLite and the change of the methods.
        let mutex = ffi::sqlite3_mutex_alloc(MAIN_MUTEX);
        ffi::sqlite3_mutex_enter(mutex);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PCACHE2, &raw const methods);
        ffi::sqlite3_mutex_leave(mutex);
    }
}

/// Gives `state`, or with null nothing, the next cache that this thread creates. A pager creates its
/// cache directly after it has opened its file.
///
/// # Safety
/// `state` outlives that cache.
pub(in crate::connection) unsafe fn attach_next_cache(state: *const ConnectionState) {
    NEXT_STATE.set(state);
}

/// Runs `operation` in a callback of SQLite. A panic stops the generation, and gives `None`.
#[inline]
pub(in crate::connection) fn access_pages<T>(
    state: &ConnectionState,
    operation: impl FnOnce(&mut InPlacePages, &mut DatabaseFile) -> T,
) -> Option<T> {
    let run = || operation(&mut state.in_place.borrow_mut(), &mut state.file.borrow_mut());
    catch_unwind(AssertUnwindSafe(run)).inspect_err(|_| state.handle_panic()).ok()
}

impl InPlacePages {
    /// Returns page `key`, unless SQLite's own cache has to.
    #[inline]
    fn fetch_page(
        &mut self,
        key: u32,
        creates: bool,
        file: &mut DatabaseFile,
    ) -> Option<*mut PageHeader> {
        if self.lending == Lending::Ending {
            self.recall_pages(file);
        }
        if let Some(index) = self.find_index(key) {
            self.entries[index].is_pinned = true;
            return Some(self.headers.as_mut()?.get_header(index));
        } else if self.lending == Lending::Off || !creates {
            return None;
        }
        let index = self.add_entry(key, file)?;
        let header = self.headers.as_mut()?.get_header(index);
        // SAFETY: SQLite does not refer to this header. It takes a null first word for a new page.
        unsafe {
            (*header).page.pBuf = self.entries[index].buffer.as_raw().cast();
            (*header).page.pExtra = (&raw mut (*header).extra).cast();
            (*header).extra[0] = 0;
        }
        Some(header)
    }

    /// Forgets the entries whose key satisfies `is_discarded`.
    #[inline]
    fn discard_entries(&mut self, file: &mut DatabaseFile, is_discarded: impl Fn(u32) -> bool) {
        for index in 0..self.keys.len() {
            if is_discarded(self.keys[index]) {
                self.recall_pages(file);
                (self.keys[index], self.entries[index].is_pinned) = (NO_KEY, false);
            }
        }
    }

    #[inline]
    fn find_header_index(&self, page: *mut sqlite3_pcache_page) -> Option<usize> {
        self.headers.as_ref()?.find_index(page)
    }
}

/// # Safety
/// See the module's comment.
#[inline]
unsafe fn get_parts<'a>(
    cache: *mut sqlite3_pcache,
) -> (*mut sqlite3_pcache, Option<&'a ConnectionState>) {
    // SAFETY: the contracts of this function and of `attach_next_cache`.
    unsafe {
        let Cache { inner, state } = *cache.cast();
        (inner, state.as_ref())
    }
}

unsafe extern "C" fn create_cache(
    page_size: c_int,
    extra_bytes: c_int,
    is_purgeable: c_int,
) -> *mut sqlite3_pcache {
    let is_supported = page_size as usize == PAGE_SIZE && extra_bytes as usize <= MAX_EXTRA_BYTES;
    let state = NEXT_STATE.try_with(|it| it.replace(null())).ok().filter(|_| is_supported);
    let state = state.unwrap_or_default();
    // SAFETY: the arguments are SQLite's, and `attach_next_cache` has passed the state.
    unsafe {
        let inner = delegate!(xCreate(page_size, extra_bytes, is_purgeable));
        if inner.is_null() {
            return inner;
        } else if let Some(state) = state.as_ref() {
            state.in_place.borrow_mut().headers = Some(PageHeaders::default());
        }
        Box::into_raw(Box::new(Cache { inner, state })).cast()
    }
}

unsafe extern "C" fn destroy_cache(cache: *mut sqlite3_pcache) {
    // SAFETY: see the module's comment. SQLite does not use the cache again.
    unsafe {
        let (inner, state) = get_parts(cache);
        if let Some(state) = state {
            access_pages(state, |pages, file| {
                pages.discard_entries(file, |_| true);
                pages.headers = None;
            });
        }
        delegate!(xDestroy(inner));
        drop(Box::from_raw(cache.cast::<Cache>()));
    }
}

unsafe extern "C" fn fetch_page(
    cache: *mut sqlite3_pcache,
    key: c_uint,
    create_flag: c_int,
) -> *mut sqlite3_pcache_page {
    // SAFETY: see the module's comment.
    let (inner, state) = unsafe { get_parts(cache) };
    let fetch =
        |state| access_pages(state, |pages, file| pages.fetch_page(key, create_flag != 0, file));
    match state.map(fetch) {
        Some(Some(Some(header))) => header.cast(),
        Some(None) => null_mut(),
        // SAFETY: the arguments are SQLite's.
        Some(Some(None)) | None => unsafe { delegate!(xFetch(inner, key, create_flag)) },
    }
}

unsafe extern "C" fn unpin_page(
    cache: *mut sqlite3_pcache,
    page: *mut sqlite3_pcache_page,
    discards: c_int,
) {
    // SAFETY: see the module's comment.
    let (inner, state) = unsafe { get_parts(cache) };
    let Some((state, index)) =
        state.and_then(|it| Some((it, it.in_place.borrow().find_header_index(page)?)))
    else {
        // SAFETY: the page is of that cache.
        return unsafe { delegate!(xUnpin(inner, page, discards)) };
    };
    access_pages(state, |pages, file| {
        pages.entries[index].is_pinned = false;
        if discards != 0 {
            pages.recall_pages(file);
            pages.keys[index] = NO_KEY;
        }
    });
}

/// SQLite has discarded any page that had `new_key`.
unsafe extern "C" fn rekey_page(
    cache: *mut sqlite3_pcache,
    page: *mut sqlite3_pcache_page,
    old_key: c_uint,
    new_key: c_uint,
) {
    // SAFETY: see the module's comment.
    let (inner, state) = unsafe { get_parts(cache) };
    let rekey_entry = |pages: &mut InPlacePages, file: &mut DatabaseFile| {
        pages.recall_pages(file);
        pages.discard_entries(file, |key| key == new_key);
        pages.find_header_index(page).map(|index| pages.keys[index] = new_key).is_some()
    };
    // SAFETY: the arguments are SQLite's, and a page without an entry is of the inner cache.
    unsafe {
        match state.map_or(Some(false), |state| access_pages(state, rekey_entry)) {
            Some(false) => delegate!(xRekey(inner, page, old_key, new_key)),
            Some(true) => {
                let replaced = delegate!(xFetch(inner, new_key, 0));
                if !replaced.is_null() {
                    delegate!(xUnpin(inner, replaced, 1));
                }
            }
            None => {}
        }
    }
}

unsafe extern "C" fn truncate_cache(cache: *mut sqlite3_pcache, limit: c_uint) {
    // SAFETY: see the module's comment.
    unsafe {
        let (inner, state) = get_parts(cache);
        if let Some(state) = state {
            access_pages(state, |pages, file| pages.discard_entries(file, |key| key >= limit));
        }
        delegate!(xTruncate(inner, limit));
    }
}

unsafe extern "C" fn set_cache_size(cache: *mut sqlite3_pcache, page_count: c_int) {
    // SAFETY: see the module's comment.
    unsafe { delegate!(xCachesize(get_parts(cache).0, page_count)) }
}

/// It omits the entries, so that they never make SQLite spill a page.
unsafe extern "C" fn count_pages(cache: *mut sqlite3_pcache) -> c_int {
    // SAFETY: see the module's comment.
    unsafe { delegate!(xPagecount(get_parts(cache).0)) }
}

unsafe extern "C" fn shrink_cache(cache: *mut sqlite3_pcache) {
    // SAFETY: see the module's comment.
    unsafe { delegate!(xShrink(get_parts(cache).0)) }
}
