//! Gives each kind of process the allocator that it has outside the benchmark: mimalloc in a
//! storage node, as in the `pagegate` binary, and the system's in a host, as in a user's program.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;

use mimalloc::MiMalloc;
use rustix::fs::{Mode, OFlags};

/// Room for the program's path, of at most `PATH_MAX` bytes, and the subcommand.
const COMMAND_LINE_BYTES: usize = 4096 + 16;

pub struct SubcommandAllocator;

/// Allocates nothing, because it runs inside the first allocation.
fn read_is_store_subcommand() -> rustix::io::Result<bool> {
    let file = rustix::fs::open(c"/proc/self/cmdline", OFlags::RDONLY, Mode::empty())?;
    let mut bytes = [0; COMMAND_LINE_BYTES];
    let length = rustix::io::read(file, &mut bytes)?;
    Ok(bytes[..length].split(|byte| *byte == 0).nth(1) == Some(b"store"))
}

fn is_storage_node() -> bool {
    static IS_STORAGE_NODE: OnceLock<bool> = OnceLock::new();
    *IS_STORAGE_NODE.get_or_init(|| read_is_store_subcommand().unwrap_or(false))
}

macro_rules! delegate {
    ($method:ident($($argument:ident),*)) => {
        // SAFETY: the caller meets the contract of the method, and `is_storage_node` never changes,
        // so each block returns to the allocator that it came from.
        unsafe {
            if is_storage_node() { MiMalloc.$method($($argument),*) } else { System.$method($($argument),*) }
        }
    };
}

// SAFETY: every method delegates to one allocator that implements the trait.
unsafe impl GlobalAlloc for SubcommandAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        delegate!(alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        delegate!(alloc_zeroed(layout))
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        delegate!(realloc(block, layout, new_size))
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        delegate!(dealloc(block, layout))
    }
}

/// mimalloc's constructor disables transparent huge pages for the whole process. A user's program
/// does not link it, so its page cache gets them.
pub fn restore_huge_pages() {
    if !is_storage_node() {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
}
