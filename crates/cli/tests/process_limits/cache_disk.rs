//! A cache disk whose reads and writes hang or fail.

use std::ffi::{c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use pagegate::{Database, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use tempfile::TempDir;

use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};
use crate::{begin_test, commit_durably, wait_for_log};

const ROW_COUNT: i64 = 12_000;

#[derive(Clone, Copy, PartialEq)]
enum DiskFault {
    Hang,
    /// Delays each call, as a throttled volume does.
    Delay(Duration),
    Error(c_int),
    /// Reads fail with `EIO`, while writes succeed, as they do into the kernel's cache.
    ReadError,
}

/// The fault, and the directory whose files have it.
static FAULT: Mutex<Option<(DiskFault, PathBuf)>> = Mutex::new(None);

fn find_fault(descriptor: c_int) -> Option<DiskFault> {
    let (fault, directory) = FAULT.lock().unwrap().clone()?;
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    path.starts_with(directory).then_some(fault)
}

/// Runs `call` on `descriptor` as the disk would. A call that must not wait fails instead.
fn apply_fault(descriptor: c_int, may_wait: bool, call: impl FnOnce() -> libc::c_long) -> isize {
    while let Some(fault) = find_fault(descriptor) {
        let number = match fault {
            DiskFault::Hang if may_wait => {
                std::thread::sleep(Duration::from_millis(20));
                continue;
            }
            DiskFault::Delay(duration) if may_wait => {
                std::thread::sleep(duration);
                break;
            }
            DiskFault::Hang | DiskFault::Delay(_) => libc::EAGAIN,
            DiskFault::Error(number) => number,
            DiskFault::ReadError => libc::EIO,
        };
        // SAFETY: it points to this thread's `errno`.
        unsafe { *libc::__errno_location() = number };
        return -1;
    }
    call() as isize
}

// The following three replace the C library's functions, and have their contracts.

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    file: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { libc::syscall(libc::SYS_pwrite64, file, buffer, length, offset) };
    match find_fault(file) {
        Some(DiskFault::ReadError) => call() as isize,
        _ => apply_fault(file, true, call),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(
    file: c_int,
    buffer: *mut c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: the arguments are the caller's.
    apply_fault(file, true, || unsafe {
        libc::syscall(libc::SYS_pread64, file, buffer, length, offset)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv2(
    file: c_int,
    buffers: *const libc::iovec,
    count: c_int,
    offset: i64,
    flags: c_int,
) -> isize {
    // SAFETY: the arguments are the caller's. The kernel takes the offset in two halves.
    let call =
        || unsafe { libc::syscall(libc::SYS_preadv2, file, buffers, count, offset, 0_i64, flags) };
    apply_fault(file, flags & libc::RWF_NOWAIT == 0, call)
}

/// A cache directory on a disk. Dropping it ends its fault.
struct CacheDisk(TempDir);

impl CacheDisk {
    fn create() -> Self {
        // The checkout may be in tmpfs, whose reads the host takes never to wait.
        Self(TempDir::new_in(Path::new("/var/tmp").canonicalize().unwrap()).unwrap())
    }

    fn set_fault(&self, fault: Option<DiskFault>) {
        *FAULT.lock().unwrap() = fault.map(|fault| (fault, self.0.path().to_owned()));
    }

    async fn connect_host(&self, cluster: &TestCluster) -> Host {
        let configure = |config: &mut HostConfig| {
            config.cache_directory = Some(self.0.path().to_owned());
            (config.page_cache_mib, config.sqlite_cache_kib) = (2, 40);
        };
        cluster.connect_host_with(configure).await
    }
}

impl Drop for CacheDisk {
    fn drop(&mut self) {
        self.set_fault(None);
    }
}

async fn create_room(host: &Host) -> Database {
    let mut db = host.open_or_create("room").await.unwrap();
    let sql = format!(
        "CREATE TABLE item AS
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {ROW_COUNT})
         SELECT 0 AS version, randomblob(1000) AS payload FROM series"
    );
    commit_durably(&mut db, &sql).await;
    db
}

async fn sum_versions(db: &Database) -> i64 {
    let call =
        db.transaction(|tx| tx.query_row("SELECT sum(version) FROM item", [], |row| row.get(0)));
    await_with_timeout("a scan", call).await.unwrap().into_value_without_durability().unwrap()
}

async fn increment_versions(db: &Database) {
    let call = db.transaction(|tx| tx.execute_batch("UPDATE item SET version = version + 1"));
    await_with_timeout("an update", call.durable()).await.unwrap();
}

async fn check_calls_and_drain(fault: DiskFault) {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    for (version, fault) in (1..).zip([Some(fault), None, Some(fault)]) {
        disk.set_fault(fault);
        increment_versions(&db).await;
        assert_eq!(sum_versions(&db).await, version * ROW_COUNT);
    }
    wait_for_log("cannot write to cache_directory").await;
    assert!(await_with_timeout("the drain", host.drain(UNTIL_CLEARED)).await.is_empty());
    disk.set_fault(None);
    for host in [host, cluster.connect_host().await] {
        assert_eq!(sum_versions(&host.open("room").await.unwrap()).await, 3 * ROW_COUNT);
    }
}

#[tokio::test]
async fn hung_cache_disk_blocks_no_call_and_no_drain() {
    check_calls_and_drain(DiskFault::Hang).await;
}

#[tokio::test]
async fn one_slow_read_discards_no_other_local_page() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    sum_versions(&db).await;
    disk.set_fault(Some(DiskFault::Hang));
    let sql = "SELECT payload FROM item WHERE rowid IN (1000, 3000, 5000)";
    let call = db.transaction(|tx| tx.prepare(sql)?.query_map([], |_| Ok(())).map(Iterator::count));
    await_with_timeout("a read", call.durable()).await.unwrap();
    disk.set_fault(None);
    sum_versions(&db).await;
    let fetched_count = host.get_statistics().fetched_page_count;
    assert!(fetched_count < 1000, "intact local pages were fetched again");
}

#[tokio::test]
async fn slow_disk_gives_way_to_the_store() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    // The disk would take most of an hour for these pages.
    disk.set_fault(Some(DiskFault::Delay(Duration::from_millis(900))));
    assert_eq!(sum_versions(&db).await, 0);
}

/// A synchronous body of Node.js needs a local room, and would fetch each discarded page again.
#[tokio::test]
async fn room_stays_local_on_a_slow_disk() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    let is_local = async || pagegate::binding::request_lease(&db).await.unwrap().pin_if_local();
    wait_until("the room is local", is_local).await;
    disk.set_fault(Some(DiskFault::Delay(Duration::from_millis(900))));
    assert_eq!(sum_versions(&db).await, 0);
    let fetched_count = host.get_statistics().fetched_page_count;
    let mut lease = pagegate::binding::request_lease(&db).await.unwrap();
    lease.make_local().await.unwrap();
    assert!(lease.pin_if_local());
    let refetched_count = host.get_statistics().fetched_page_count - fetched_count;
    assert_eq!(refetched_count, 0, "a slow disk has discarded intact pages");
}

/// Returns how many pages a scan fetches after `make_local`, once a scan has met `fault`. A
/// synchronous body of Node.js would wait for those on the event loop.
async fn count_fetches_of_local_scan(fault: DiskFault) -> u64 {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    // Pages that are in memory at the fault reach the disk's queue, and not the disk.
    sum_versions(&db).await;
    disk.set_fault(Some(fault));
    sum_versions(&db).await;
    let mut lease = pagegate::binding::request_lease(&db).await.unwrap();
    lease.make_local().await.unwrap();
    let fetched_count = host.get_statistics().fetched_page_count;
    lease.begin(pagegate::binding::CallMode::Transaction).unwrap();
    let sql = "SELECT sum(version) FROM item";
    assert_eq!(lease.run(|tx| tx.query_row(sql, [], |row| row.get::<_, i64>(0))), Ok(0));
    host.get_statistics().fetched_page_count - fetched_count
}

/// An expected failure: the pages of a slow disk count as local, but are read from the store.
#[tokio::test]
#[should_panic(expected = "a local room has waited for the store")]
async fn local_room_fetches_no_page_on_a_slow_disk() {
    let count = count_fetches_of_local_scan(DiskFault::Delay(Duration::from_millis(900))).await;
    assert_eq!(count, 0, "a local room has waited for the store");
}

#[tokio::test]
async fn local_room_fetches_no_page_on_a_hung_disk() {
    assert_eq!(count_fetches_of_local_scan(DiskFault::Hang).await, 0);
}

#[tokio::test]
async fn slow_disk_serves_reads_during_an_outage_of_the_store() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    sum_versions(&db).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    disk.set_fault(Some(DiskFault::Delay(Duration::from_millis(500))));
    // These rows have 15 pages, and 10 slow reads suspend the disk.
    let sql = "SELECT count(payload) FROM item WHERE rowid BETWEEN 1000 AND 1059";
    let call = db.transaction(|tx| tx.query_row(sql, [], |row| row.get::<_, i64>(0)));
    let gated = await_with_timeout("a read", call).await.unwrap();
    assert_eq!(gated.into_value_without_durability().unwrap(), 60);
}

#[tokio::test]
async fn slow_cache_disk_changes_no_result() {
    check_calls_and_drain(DiskFault::Delay(Duration::from_millis(300))).await;
}

#[tokio::test]
async fn io_errors_of_the_cache_disk_change_no_result() {
    check_calls_and_drain(DiskFault::Error(libc::EIO)).await;
}

#[tokio::test]
async fn unreadable_cache_disk_is_not_filled_again_at_each_miss() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    let host = disk.connect_host(&cluster).await;
    let db = create_room(&host).await;
    disk.set_fault(Some(DiskFault::ReadError));
    increment_versions(&db).await;
    assert_eq!(sum_versions(&db).await, ROW_COUNT);
    let (fetched_count, page_count) = (host.get_statistics().fetched_page_count, ROW_COUNT / 4);
    assert!(
        fetched_count < 8 * page_count as u64,
        "two scans of {page_count} pages fetched {fetched_count}"
    );
    wait_for_log("cannot read from cache_directory").await;

    disk.set_fault(None);
    let is_local = async || pagegate::binding::request_lease(&db).await.unwrap().pin_if_local();
    wait_until("the background copy is complete", is_local).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    assert_eq!(sum_versions(&db).await, ROW_COUNT);
}

#[tokio::test]
async fn background_copy_resumes_once_the_cache_disk_has_space() {
    let _guard = begin_test().await;
    let (cluster, disk) = (TestCluster::start().await, CacheDisk::create());
    create_room(&cluster.connect_host().await).await.close().await.unwrap();
    let host = disk.connect_host(&cluster).await;
    disk.set_fault(Some(DiskFault::Error(libc::ENOSPC)));
    let db = host.open("room").await.unwrap();
    wait_for_log("cannot write to cache_directory").await;
    disk.set_fault(None);
    let is_local = async || pagegate::binding::request_lease(&db).await.unwrap().pin_if_local();
    wait_until("the background copy is complete", is_local).await;
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    assert_eq!(sum_versions(&db).await, 0);
}

/// Replies wait for the cache disk in the same way as for these futures, which are polled once.
#[tokio::test]
async fn requested_pages_that_are_not_installed_are_bounded() {
    let _guard = begin_test().await;
    let cluster = TestCluster::start().await;
    create_room(&cluster.connect_host().await).await.close().await.unwrap();
    let mut config = HostConfig::from_file(cluster.get_config_path()).unwrap();
    config.prefetch_mib_per_s = 0;
    let host = pagegate_host::Host::connect(config).await.unwrap();
    let generation = host.open("room".parse().unwrap(), false, None).await.unwrap();
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let (planned_count, mut requested_count, mut fetches) = (AtomicUsize::new(0), 0, Vec::new());
    for _ in 0..100 {
        let fetch = generation.fetch_missing_page(1000, u32::MAX, |_, max_count| {
            planned_count.store(max_count.min(2000), SeqCst);
            (1000..3000).take(max_count).collect()
        });
        let mut fetch = Box::pin(tokio::task::coop::unconstrained(fetch));
        assert!(futures_util::FutureExt::now_or_never(&mut fetch).is_none());
        requested_count += planned_count.swap(0, SeqCst);
        fetches.push(fetch);
    }
    assert!((2000..20_000).contains(&requested_count), "{requested_count} pages were requested");
}
