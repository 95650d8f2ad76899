//! Returns the allocators' free memory to the kernel.
//!
//! A trim locks each arena of glibc, so it follows no timer. See `journal/host-resources.md`.

use std::sync::OnceLock;
use std::time::Duration;

use pagegate_metrics::read_anonymous_memory_bytes;

static TRIM_HOOK: OnceLock<fn()> = OnceLock::new();

/// Makes each trim call `trim_allocator` too, for a front end with an allocator of its own.
pub fn set_heap_trim_hook(trim_allocator: fn()) {
    TRIM_HOOK.get_or_init(|| trim_allocator);
}

/// glibc otherwise keeps the free pages that lie between live allocations.
pub(crate) fn trim_heap() {
    TRIM_HOOK.get().inspect(|trim_allocator| trim_allocator());
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        // SAFETY: this is the signature of glibc's function, which has no preconditions.
        unsafe extern "C" {
            safe fn malloc_trim(pad_bytes: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// Trims while the process exceeds the host's budget. The excess may be the application's, so each
/// trim needs further growth by an eighth of the budget.
pub(crate) struct HeapMonitor {
    budget_bytes: u64,
    /// The least memory of the process since the last trim.
    lowest_bytes: u64,
}

impl HeapMonitor {
    pub fn new(budget_mib: usize) -> Self {
        Self { budget_bytes: (budget_mib as u64) << 20, lowest_bytes: 0 }
    }

    fn needs_trim(&mut self, used_bytes: u64) -> bool {
        self.lowest_bytes = self.lowest_bytes.min(used_bytes);
        used_bytes > self.budget_bytes.max(self.lowest_bytes + self.budget_bytes / 8)
    }

    /// Sleeps for `duration`, and checks as often as 1 GiB/s would add an eighth of the budget.
    pub async fn monitor_for(&mut self, duration: Duration) {
        let end = tokio::time::Instant::now() + duration;
        let interval = Duration::from_millis(self.budget_bytes >> 23);
        while let now = tokio::time::Instant::now()
            && now < end
        {
            tokio::time::sleep_until(end.min(now + interval)).await;
            if self.needs_trim(read_anonymous_memory_bytes()) {
                drop(tokio::task::spawn_blocking(trim_heap).await);
                self.lowest_bytes = read_anonymous_memory_bytes();
            }
        }
    }
}

#[test]
fn a_trim_needs_both_an_excess_and_growth_since_the_last_one() {
    let mut monitor = HeapMonitor::new(800);
    for (used_mib, is_expected) in
        [(800, false), (801, true), (5000, true), (5100, false), (900, false), (1001, true)]
    {
        assert_eq!(monitor.needs_trim(used_mib << 20), is_expected, "at {used_mib} MiB");
        if is_expected {
            monitor.lowest_bytes = used_mib << 20;
        }
    }
}
