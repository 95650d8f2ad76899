//! The statements that a connection keeps for its calls.
//!
//! rusqlite's cache removes a statement for each use, allocates its key again, and hashes it twice.
//! Here an entry stays, and only lends its statement; see `journal/pages-in-place.md`.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::mem::{ManuallyDrop, transmute};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use hashlink::LruCache;
use rusqlite::{Connection, PrepFlags, Result};

use super::keyword::may_control_transaction;

pub(super) struct CacheEntry {
    /// `None` until it is compiled, and while it is in use.
    statement: Cell<Option<rusqlite::Statement<'static>>>,
    pub may_control_transaction: bool,
}

/// It serves one connection, and is dropped before that.
pub(super) struct StatementCache(RefCell<LruCache<Box<str>, Rc<CacheEntry>>>);

impl StatementCache {
    pub fn new(capacity: usize) -> Self {
        Self(RefCell::new(LruCache::new(capacity)))
    }

    pub fn set_capacity(&self, capacity: usize) {
        self.0.borrow_mut().set_capacity(capacity);
    }

    pub fn clear(&self) {
        self.0.borrow_mut().clear();
    }

    #[inline]
    pub fn find_entry(&self, sql: &str) -> Option<Rc<CacheEntry>> {
        self.0.borrow_mut().get(sql).cloned()
    }

    /// Compiles `sql`, and adds an entry for it.
    #[cold]
    pub fn add_entry(&self, connection: &Connection, sql: &str) -> Result<Rc<CacheEntry>> {
        let statement =
            connection.prepare_with_flags(sql.trim(), PrepFlags::SQLITE_PREPARE_PERSISTENT)?;
        let entry = Rc::new(CacheEntry {
            // SAFETY: the cache is dropped before the connection, and each user borrows both.
            statement: Cell::new(Some(unsafe { extend_lifetime(statement) })),
            may_control_transaction: may_control_transaction(sql),
        });
        self.0.borrow_mut().insert(sql.into(), entry.clone());
        Ok(entry)
    }
}

/// # Safety
/// The result is dropped before its connection.
unsafe fn extend_lifetime(statement: rusqlite::Statement<'_>) -> rusqlite::Statement<'static> {
    // SAFETY: the caller's contract.
    unsafe { transmute(statement) }
}

/// Dereferences to a [`rusqlite::Statement`].
pub struct Statement<'a> {
    statement: ManuallyDrop<rusqlite::Statement<'a>>,
    /// Where the statement returns to.
    entry: Option<Rc<CacheEntry>>,
    /// The number of values of this type that the connection has.
    count: &'a Cell<usize>,
}

impl<'a> Statement<'a> {
    #[inline]
    pub(super) fn new(
        statement: rusqlite::Statement<'a>,
        entry: Option<Rc<CacheEntry>>,
        count: &'a Cell<usize>,
    ) -> Self {
        count.update(|count| count + 1);
        Self { statement: ManuallyDrop::new(statement), entry, count }
    }

    /// Returns `None` if the statement of `entry` is in use.
    #[inline]
    pub(super) fn from_entry(entry: Rc<CacheEntry>, count: &'a Cell<usize>) -> Option<Self> {
        Some(Self::new(entry.statement.take()?, Some(entry), count))
    }
}

impl<'a> Deref for Statement<'a> {
    type Target = rusqlite::Statement<'a>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.statement
    }
}

impl DerefMut for Statement<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.statement
    }
}

impl Drop for Statement<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let mut statement = unsafe { ManuallyDrop::take(&mut self.statement) };
        self.count.update(|count| count - 1);
        if let Some(entry) = &self.entry {
            // This resets the statement even if its rows were leaked. Its next user would receive them.
            drop(statement.raw_query());
            statement.clear_bindings();
            // SAFETY: only the cache and this value own the entry.
            entry.statement.set(Some(unsafe { extend_lifetime(statement) }));
        }
    }
}

impl fmt::Debug for Statement<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}
