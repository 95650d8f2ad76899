//! The flush at the exit of the process.

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use pagegate::binding::drain_host;

use crate::process::{is_forked, run_on_new_thread};
use crate::registry;

/// How long the exit of the process waits for commits that are not durable yet.
const EXIT_FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// A library's destructor runs after all of the program's `atexit` handlers, which may commit.
#[used]
#[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__mod_term_func"))]
#[cfg_attr(not(target_vendor = "apple"), unsafe(link_section = ".fini_array"))]
static DESTRUCTOR: extern "C" fn() = flush_at_exit;

extern "C" fn flush_at_exit() {
    if is_forked() {
        return;
    }
    let hosts = registry::list_hosts();
    if hosts.is_empty() {
        return;
    }
    let drain_hosts = || {
        let deadline = Instant::now() + EXIT_FLUSH_TIMEOUT;
        for host in &hosts {
            for name in drain_host(host, deadline.saturating_duration_since(Instant::now())) {
                let _ = writeln!(
                    std::io::stderr(),
                    "pagegate: the last commits to {:?} were not durable at exit",
                    name.as_str()
                );
            }
        }
    };
    let _ = catch_unwind(AssertUnwindSafe(|| run_on_new_thread(drain_hosts)));
}
