//! The native addon of the Node.js package. `lib/native.ts` declares its exports, and only the
//! package's own TypeScript calls them.

mod admission;
mod batch;
mod database;
mod error;
mod exit_warning;
mod exports;
mod host;
#[cfg(target_os = "linux")]
mod huge_pages;
mod node_api;
mod notifier;
mod placement;
mod response;
mod room_functions;
mod runner;
mod slow_calls;
mod statement;
mod statement_cache;
mod words;

pub use exports::export_functions;
pub use host::{connect, create_in_memory};
use napi::bindgen_prelude::create_custom_tokio_runtime;
use napi_derive::module_init;
pub use placement::{get_placement_key, select_host};

/// The runtime only awaits opens, closes and catalog calls, so it needs no thread for each core.
#[module_init]
fn create_runtime() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Ok(runtime) = builder.worker_threads(2).thread_name("pagegate-node").enable_all().build()
    {
        create_custom_tokio_runtime(runtime);
    }
}

#[module_init]
fn register_heap_trim() {
    // SAFETY: any thread may call it at any time.
    pagegate::binding::set_heap_trim_hook(|| unsafe { libmimalloc_sys::mi_collect(true) });
}

/// A batch is allocated on one thread and freed on another, which is slow in glibc's allocator; see
/// journal/node-transactions.md. SQLite and Node.js keep their own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
