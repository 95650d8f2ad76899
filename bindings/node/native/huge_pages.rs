//! Restores the process's setting of transparent huge pages after the addon has been loaded.
//!
//! mimalloc is built not to request them, and its constructor then disables them for the whole
//! process and its children. That would include the application's memory and the page cache.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

static WERE_ENABLED: AtomicBool = AtomicBool::new(false);

// SAFETY: the section holds constructors. Priority 99 precedes every constructor of a C library.
#[unsafe(link_section = ".init_array.00099")]
#[used]
static RECORD_SETTING: extern "C" fn() = record_setting;

extern "C" fn record_setting() {
    WERE_ENABLED.store(transparent_huge_pages_are_disabled() == Ok(false), Relaxed);
}

/// Call it once every constructor has run.
pub fn restore_setting() {
    if WERE_ENABLED.swap(false, Relaxed) {
        let _ = disable_transparent_huge_pages(false);
    }
}
