//! The memory of cached pages, in chunks of one huge page each.
//!
//! A commit reads four or five pages that have left the CPU's caches. From the C heap, each would
//! straddle two entries of the TLB, and the heap would grow by one `mprotect` for each. The first use
//! of a huge page can take 10 ms in a virtual machine, so a background thread prepares the next chunk.

use std::alloc::{Layout, handle_alloc_error};
use std::ffi::c_void;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use pagegate_protocol::{PAGE_SIZE, Page};
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

const CHUNK_BYTES: usize = 2 << 20;
const CHUNK_PAGE_COUNT: usize = CHUNK_BYTES / PAGE_SIZE;

/// A process with fewer chunks than this uses small pages, and touches only those that it needs.
const SMALL_CHUNK_COUNT: usize = 8;

/// Free pages beyond this many return to the kernel.
const MAX_RESIDENT_FREE_COUNT: usize = 4 * CHUNK_PAGE_COUNT;

/// The addresses of free pages. Chunks are never unmapped, so the hosts of a process share them.
struct FreePages {
    resident: Vec<usize>,
    /// Pages whose next use takes a page fault.
    released: Vec<usize>,
    chunk_count: usize,
    is_preparing_chunk: bool,
}

static FREE_PAGES: Mutex<FreePages> = Mutex::new(FreePages {
    resident: Vec::new(),
    released: Vec::new(),
    chunk_count: 0,
    is_preparing_chunk: false,
});

/// One page, with arbitrary contents at first.
pub struct PageBuffer(NonNull<Page>);

// SAFETY: it owns its page, as a `Box` would.
unsafe impl Send for PageBuffer {}

impl PageBuffer {
    /// Returns a pointer that stays valid for reads and writes while the buffer moves.
    #[inline]
    pub fn as_raw(&self) -> *mut u8 {
        self.0.as_ptr().cast()
    }

    pub fn allocate() -> Self {
        let mut free = FREE_PAGES.lock();
        if free.resident.is_empty() && free.released.is_empty() {
            free.chunk_count += 1;
            free.released.extend(list_pages(map_chunk(Advice::LinuxNoHugepage).1));
        }
        let address = free.resident.pop().or_else(|| free.released.pop()).expect("it was refilled");
        let needs_chunk = free.resident.len() + free.released.len() < CHUNK_PAGE_COUNT
            && free.chunk_count >= SMALL_CHUNK_COUNT
            && !std::mem::replace(&mut free.is_preparing_chunk, true);
        drop(free);
        fault_in_page(address);
        if needs_chunk {
            // If no thread starts, every later chunk has small pages.
            drop(std::thread::Builder::new().name("pagegate-pages".into()).spawn(prepare_chunk));
        }
        Self(NonNull::new(std::ptr::with_exposed_provenance_mut(address)).expect("it is mapped"))
    }
}

/// Returns a new mapping, and the address of its chunk, which is aligned to its size.
fn map_chunk(advice: Advice) -> (*mut c_void, usize) {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses the address. The unused half is never touched.
    let mapping = unsafe {
        mmap_anonymous(std::ptr::null_mut(), 2 * CHUNK_BYTES, protection, MapFlags::PRIVATE)
    };
    let start = mapping.unwrap_or_else(|_| handle_alloc_error(Layout::new::<[u8; CHUNK_BYTES]>()));
    advise_mapping(start, advice);
    (start, start.expose_provenance().next_multiple_of(CHUNK_BYTES))
}

/// Advice for the whole mapping lets the kernel merge it with its neighbours, whose number is limited.
fn advise_mapping(start: *mut c_void, advice: Advice) {
    // SAFETY: advice on huge pages changes no contents. Without huge pages the chunk still works.
    let _ = unsafe { madvise(start, 2 * CHUNK_BYTES, advice) };
}

fn list_pages(chunk_address: usize) -> impl Iterator<Item = usize> {
    (0..CHUNK_PAGE_COUNT).rev().map(move |index| chunk_address + index * PAGE_SIZE)
}

/// Makes the unused page at `address` resident. A fault in user mode locks only its own mapping.
/// One inside `pread` or `madvise` takes the process's `mmap_lock`; see `journal/cache-growth.md`.
fn fault_in_page(address: usize) {
    // SAFETY: both callers own the page, which is mapped.
    unsafe { std::ptr::with_exposed_provenance_mut::<u8>(address).write_volatile(0) };
}

fn prepare_chunk() {
    let (start, chunk_address) = map_chunk(Advice::LinuxHugepage);
    list_pages(chunk_address).for_each(fault_in_page);
    // The huge page stays. Without this, `khugepaged` would make a chunk resident again once most of
    // its pages have been released.
    advise_mapping(start, Advice::LinuxNoHugepage);
    let mut free = FREE_PAGES.lock();
    free.resident.extend(list_pages(chunk_address));
    free.chunk_count += 1;
    free.is_preparing_chunk = false;
}

impl Deref for PageBuffer {
    type Target = Page;

    fn deref(&self) -> &Page {
        // SAFETY: the page is mapped and initialized, and has no other owner.
        unsafe { self.0.as_ref() }
    }
}

impl DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut Page {
        // SAFETY: as for `deref`.
        unsafe { self.0.as_mut() }
    }
}

impl Drop for PageBuffer {
    fn drop(&mut self) {
        let address = self.0.as_ptr().expose_provenance();
        let mut free = FREE_PAGES.lock();
        if free.resident.len() < MAX_RESIDENT_FREE_COUNT {
            return free.resident.push(address);
        }
        drop(free);
        // The kernel would round the length up to its own page size, and discard other pages too.
        if rustix::param::page_size() == PAGE_SIZE {
            // SAFETY: nothing uses the page. It reads as zeros afterwards.
            let _ = unsafe { madvise(self.0.as_ptr().cast(), PAGE_SIZE, Advice::LinuxDontNeed) };
        }
        FREE_PAGES.lock().released.push(address);
    }
}

/// An optional buffer, with flags in the low bits of its address. Buffers are aligned to their size.
#[derive(Default)]
pub(super) struct Slot(usize);

const FLAG_MASK: usize = PAGE_SIZE - 1;

impl Slot {
    /// Returns 0 if it has no buffer.
    #[inline]
    pub fn get_address(&self) -> usize {
        self.0 & !FLAG_MASK
    }

    #[inline]
    fn get_pointer(&self) -> Option<NonNull<Page>> {
        NonNull::new(std::ptr::with_exposed_provenance_mut(self.get_address()))
    }

    #[inline]
    pub fn get_page(&self) -> Option<&Page> {
        // SAFETY: the slot owns the buffer, as a `PageBuffer` does.
        self.get_pointer().map(|page| unsafe { page.as_ref() })
    }

    #[inline]
    pub fn get_page_mut(&mut self) -> Option<&mut Page> {
        // SAFETY: as for `get_page`.
        self.get_pointer().map(|mut page| unsafe { page.as_mut() })
    }

    #[inline]
    pub fn take_buffer(&mut self) -> Option<PageBuffer> {
        let pointer = self.get_pointer();
        self.0 &= FLAG_MASK;
        pointer.map(PageBuffer)
    }

    #[inline]
    pub fn put_buffer(&mut self, buffer: PageBuffer) {
        assert_eq!(self.get_address(), 0, "the slot has a buffer already");
        self.0 |= std::mem::ManuallyDrop::new(buffer).0.as_ptr().expose_provenance();
    }

    #[inline]
    pub fn has_flag(&self, flag: usize) -> bool {
        self.0 & flag != 0
    }

    /// Sets or clears `flag`, and returns whether it was set.
    #[inline]
    pub fn replace_flag(&mut self, flag: usize, is_set: bool) -> bool {
        assert!(flag <= FLAG_MASK, "flag {flag} overlaps the address");
        let was_set = self.has_flag(flag);
        self.0 = if is_set { self.0 | flag } else { self.0 & !flag };
        was_set
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        drop(self.take_buffer());
    }
}

#[test]
fn buffers_never_overlap_across_growth_release_and_reuse() {
    for round in 0..2u32 {
        let fill = |index: u32| {
            let mut buffer = PageBuffer::allocate();
            buffer.as_chunks_mut().0.fill((index + round).to_le_bytes());
            buffer
        };
        let mut buffers: Vec<_> = (0..8000).map(|index| (index, fill(index))).collect();
        buffers.retain(|(index, _)| index % 4 == 0);
        buffers.extend((8000..9000).map(|index| (index, fill(index))));
        for (index, buffer) in &buffers {
            assert!(buffer.as_chunks().0.iter().all(|it| *it == (index + round).to_le_bytes()));
        }
    }
}
