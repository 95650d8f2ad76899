//! Hosts whose wall clock is wrong. The test has a process of its own because it replaces the clock.

mod support;

use std::ffi::c_int;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{SystemTime, UNIX_EPOCH};

use pagegate::StopReason;
use support::ledger::Ledger;
use support::{TestCluster, await_with_timeout};

const DAY_SECONDS: i64 = 86_400;

static CLOCK_OFFSET_SECONDS: AtomicI64 = AtomicI64::new(0);

/// Replaces the C library's function, and adds `CLOCK_OFFSET_SECONDS` to the wall clock.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    // SAFETY: the caller passes a valid `time`.
    unsafe {
        let result = libc::syscall(libc::SYS_clock_gettime, clock, time);
        if result == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += CLOCK_OFFSET_SECONDS.load(SeqCst);
        }
        result as c_int
    }
}

fn get_unix_seconds() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs().cast_signed()
}

/// An open proposes the wall clock as its generation's counter.
#[tokio::test(flavor = "multi_thread")]
async fn open_with_an_earlier_clock_fences_the_owner_and_keeps_its_commits() {
    let cluster = TestCluster::start().await;
    let hosts = [cluster.connect_host().await, cluster.connect_host().await];
    let start_seconds = get_unix_seconds();
    let mut owner = Ledger::create(&hosts[0], "room").await;
    for (offset_days, host) in [3, 0, 2, 1, 0].into_iter().zip(hosts.iter().cycle().skip(1)) {
        CLOCK_OFFSET_SECONDS.store(offset_days * DAY_SECONDS, SeqCst);
        assert_eq!(
            (get_unix_seconds() - start_seconds + DAY_SECONDS / 2) / DAY_SECONDS,
            offset_days
        );
        owner.commit_durably(3).await;
        let next = Ledger::recover(host, "room", owner.get_exact_count()).await;
        assert!(next.database.generation() > owner.database.generation());
        let reason = await_with_timeout("the fence", owner.database.stopped()).await;
        assert!(matches!(reason, StopReason::Fenced(_)), "{reason}");
        owner = next;
    }
    owner.commit_durably(3).await;
    cluster.verify_prefix("room", owner.get_exact_count()).await;
}
