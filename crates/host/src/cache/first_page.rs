//! The first page of a file, which every transaction reads.
//!
//! Databases with one schema differ only in the header of that page. They share one copy of the
//! remainder, which therefore stays in the CPU's cache; see `journal/pager-cost.md`.

use std::sync::{Arc, LazyLock, Weak};

use pagegate_protocol::{PAGE_SIZE, Page, compute_checksum};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const HEADER_BYTES: usize = 100;

type Body = [u8; PAGE_SIZE - HEADER_BYTES];

/// The bodies that are in use, by their checksum.
static BODIES: LazyLock<Mutex<FxHashMap<u32, Weak<SharedBody>>>> = LazyLock::new(Mutex::default);

struct SharedBody {
    checksum: u32,
    bytes: Body,
}

pub struct FirstPage {
    pub header: [u8; HEADER_BYTES],
    body: Arc<SharedBody>,
}

impl FirstPage {
    pub(super) fn new(page: &Page) -> Self {
        let (header, bytes) = page.split_first_chunk().expect("a page has a header");
        let checksum = compute_checksum(bytes);
        let listed = BODIES.lock().get(&checksum).and_then(Weak::upgrade);
        let body = listed.filter(|body| body.bytes == bytes).unwrap_or_else(|| {
            let bytes = bytes.try_into().expect("it is the remainder of a page");
            let body = Arc::new(SharedBody { checksum, bytes });
            BODIES.lock().insert(checksum, Arc::downgrade(&body));
            body
        });
        Self { header: *header, body }
    }

    pub fn get_body(&self) -> &Body {
        &self.body.bytes
    }

    /// Returns the copy of `page`, which replaces this one.
    pub(super) fn update(self, page: &Page) -> Option<Self> {
        let (header, bytes) = page.split_first_chunk()?;
        (self.body.bytes == bytes).then_some(Self { header: *header, ..self })
    }
}

impl Drop for SharedBody {
    fn drop(&mut self) {
        let mut bodies = BODIES.lock();
        if bodies.get(&self.checksum).is_some_and(|body| body.strong_count() == 0) {
            bodies.remove(&self.checksum);
        }
    }
}
