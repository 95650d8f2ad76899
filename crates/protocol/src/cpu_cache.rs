//! Hints that load memory into the CPU's cache.
//!
//! With thousands of databases, each one's state has left the cache by its next commit. Requested
//! together, its cache lines arrive in about the time of one miss; see `journal/host-cpu.md`.
//! A hint has no effect on any result, and its address need not be valid.

const LINE_BYTES: usize = 64;
/// The `branches` crate's number for the first-level cache.
const LOCALITY: i32 = 0;

/// A range of addresses that is never dereferenced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddressRange {
    pub start: usize,
    pub length: usize,
}

impl AddressRange {
    pub fn from_value<T: ?Sized>(value: &T) -> Self {
        Self { start: std::ptr::from_ref(value).addr(), length: size_of_val(value) }
    }

    /// Includes the reference counts, which precede the value.
    pub fn from_arc<T: ?Sized>(value: &std::sync::Arc<T>) -> Self {
        Self::from_value::<T>(value).extend(2 * size_of::<usize>(), 0)
    }

    pub fn extend(self, preceding_bytes: usize, following_bytes: usize) -> Self {
        let length = preceding_bytes + self.length + following_bytes;
        Self { start: self.start.saturating_sub(preceding_bytes), length }
    }

    #[inline]
    fn visit_lines(self, visit: impl Fn(*const u8)) {
        let mut address = self.start & !(LINE_BYTES - 1);
        while address < self.start + self.length {
            visit(std::ptr::without_provenance(address));
            address += LINE_BYTES;
        }
    }

    #[inline]
    pub fn prefetch(self) {
        self.visit_lines(branches::prefetch_read_data::<u8, LOCALITY>);
    }

    /// Also takes the lines from the other cores that hold them.
    #[inline]
    pub fn prefetch_for_write(self) {
        self.visit_lines(branches::prefetch_write_data::<u8, LOCALITY>);
    }
}

/// Requests the cache lines of `value`.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    AddressRange::from_value(value).prefetch();
}
