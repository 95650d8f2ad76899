//! Lets each thread return the allocator's pages whose blocks other threads have freed. A thread does
//! that by itself only while it allocates, so idle ones would keep the memory of a burst for ever.

use std::cell::Cell;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// A thread without work wakes this often.
pub(super) const TRIM_INTERVAL: Duration = Duration::from_secs(2);

static TRIM: OnceLock<fn()> = OnceLock::new();

/// Sets the allocator's function that frees the calling thread's empty pages. Only the first call counts.
pub fn set_heap_trim(trim: fn()) {
    TRIM.get_or_init(|| trim);
}

/// Calls that function, unless this thread has recently. The caller holds no lock.
pub fn trim_thread_heap() {
    thread_local! { static NEXT_TRIM: Cell<Option<Instant>> = const { Cell::new(None) } }
    let now = Instant::now();
    if NEXT_TRIM.get().is_none_or(|time| now >= time) {
        NEXT_TRIM.set(Some(now + TRIM_INTERVAL));
        TRIM.get().inspect(|trim| trim());
    }
}

/// Never returns.
pub(super) async fn trim_periodically() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        trim_thread_heap();
    }
}
