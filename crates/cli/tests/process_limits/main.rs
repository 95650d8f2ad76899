//! Hosts and nodes that can start no thread, or whose log or cache disk is blocked. The faults apply
//! to the whole process, so the tests run one at a time.

mod cache_disk;
#[path = "../support/mod.rs"]
mod support;

use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Once, RwLock};
use std::time::Duration;

use pagegate::{Database, Host, HostConfig};
use pagegate_protocol::admin::Fault;
use pagegate_transport::ClusterConfig;
use rustix::process::Signal;
use tokio::sync::{Mutex, MutexGuard};

use crate::support::command::{EXECUTABLE, send_signal};
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};

static REFUSES_THREADS: AtomicBool = AtomicBool::new(false);
/// A write lock blocks the subscriber.
static LOG_GATE: RwLock<()> = RwLock::new(());
static LOG: std::sync::Mutex<String> = std::sync::Mutex::new(String::new());

/// Replaces the C library's function, and fails as at a limit on threads, which root is exempt from.
#[unsafe(no_mangle)]
extern "C" fn pthread_create(
    thread: *mut c_void,
    attributes: *mut c_void,
    function: *mut c_void,
    argument: *mut c_void,
) -> c_int {
    type Create = extern "C" fn(*mut c_void, *mut c_void, *mut c_void, *mut c_void) -> c_int;
    if REFUSES_THREADS.load(SeqCst) {
        return libc::EAGAIN;
    }
    // SAFETY: the next definition is the C library's, whose four parameters are pointers.
    let create: Create =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) };
    create(thread, attributes, function, argument)
}

struct GatedLog;

impl Write for GatedLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        drop(LOG_GATE.read());
        LOG.lock().unwrap().push_str(&String::from_utf8_lossy(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Excludes the other tests, and lifts the limit on threads at its end.
struct TestGuard(#[expect(dead_code, reason = "it is only held")] MutexGuard<'static, ()>);

impl Drop for TestGuard {
    fn drop(&mut self) {
        REFUSES_THREADS.store(false, SeqCst);
    }
}

async fn begin_test() -> TestGuard {
    static LOCK: Mutex<()> = Mutex::const_new(());
    static SUBSCRIBER: Once = Once::new();
    SUBSCRIBER.call_once(|| tracing_subscriber::fmt().with_writer(|| GatedLog).init());
    let guard = TestGuard(LOCK.lock().await);
    LOG.lock().unwrap().clear();
    guard
}

async fn wait_for_log(text: &str) {
    wait_until(text, async || LOG.lock().unwrap().contains(text)).await;
}

/// Commits on the caller's thread, and waits until that is durable.
async fn commit_durably(db: &mut Database, sql: &str) {
    let commit = async {
        let gated = db.repeatable_transaction(|tx| tx.execute_batch(sql)).await.unwrap();
        gated.durable().await.unwrap().unwrap();
    };
    await_with_timeout("a durable commit", commit).await;
}

/// Reruns the test `name` in a child process, because the harness needs threads for other tests.
/// Returns true in that child.
async fn enter_child_process(name: &str) -> bool {
    const VARIABLE: &str = "PAGEGATE_IS_TEST_CHILD";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--exact", name]).env(VARIABLE, "1").output().await.unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains(" 1 passed"), "{stdout}");
    false
}

#[tokio::test]
async fn host_that_can_start_no_thread_reconnects_trims_logs_and_closes() {
    if !enter_child_process("host_that_can_start_no_thread_reconnects_trims_logs_and_closes").await
    {
        return;
    }
    let _guard = begin_test().await;
    let mut cluster = TestCluster::start().await;
    let mut text = std::fs::read_to_string(cluster.get_config_path()).unwrap();
    // An IPv4 address as one number needs the resolver, but no name server.
    for node in ClusterConfig::from_file(cluster.get_config_path()).unwrap().nodes {
        let address: std::net::SocketAddrV4 = node.address.parse().unwrap();
        let name = format!("{}:{}", address.ip().to_bits(), address.port());
        text = text.replace(&node.address, &name);
    }
    let path = cluster.get_config_path().with_file_name("names.toml");
    std::fs::write(&path, text).unwrap();
    let mut config = HostConfig::from_file(path).unwrap();
    config.idle_timeout = Duration::from_secs(1);
    config.slow_call_threshold = Duration::from_millis(1);
    config.durability_timeout = UNTIL_CLEARED;
    let host = Host::connect(config).await.unwrap();
    let mut db = host.open_or_create("room").await.unwrap();

    REFUSES_THREADS.store(true, SeqCst);
    for index in 0..2 {
        cluster.kill_node(index).unwrap();
        cluster.start_node(index).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    cluster.inject_fault(None, Fault::Stall(Duration::from_millis(300))).await;
    commit_durably(&mut db, "CREATE TABLE first (x)").await;
    wait_until("the idle room is trimmed", async || host.get_statistics().cached_bytes == 0).await;
    commit_durably(&mut db, "CREATE TABLE second (x)").await;
    await_with_timeout("the close", db.close()).await.unwrap();

    REFUSES_THREADS.store(false, SeqCst);
    let mut db = host.open("room").await.unwrap();
    cluster.inject_fault(None, Fault::Stall(Duration::from_millis(300))).await;
    commit_durably(&mut db, "INSERT INTO second VALUES (1)").await;
    wait_for_log("a slow call").await;
}

#[tokio::test]
#[expect(clippy::await_holding_lock, clippy::readonly_write_lock, reason = "the lock is the fault")]
async fn blocked_subscriber_delays_no_ticket() {
    let _guard = begin_test().await;
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|config| config.flusher_thread_count = 1).await;
    let (moved, mut other) =
        (host.open_or_create("moved").await.unwrap(), host.open_or_create("other").await.unwrap());
    let gate = LOG_GATE.write().unwrap();
    let _successor = cluster.connect_host().await.open("moved").await.unwrap();
    await_with_timeout("the stop", moved.confirm_ownership()).await.unwrap_err();
    commit_durably(&mut other, "CREATE TABLE item (x)").await;
    drop(gate);
    wait_for_log("a generation stopped").await;
}

#[tokio::test]
async fn node_with_a_full_log_pipe_serves_and_exits_at_sigterm() {
    let _guard = begin_test().await;
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(0).unwrap();
    let (_reader, mut writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(["store", "--config"]).arg(cluster.get_node_config_path(0));
    command.env("RUST_LOG", "debug").stdout(Stdio::null()).stderr(writer).kill_on_drop(true);
    let mut node = command.spawn().unwrap();
    await_with_timeout(
        "the node's start",
        cluster.build_command(&["cluster", "wait-ready"]).expect_success(),
    )
    .await;

    cluster.kill_node(1).unwrap();
    let mut db = cluster.connect_host().await.open_or_create("room").await.unwrap();
    commit_durably(&mut db, "CREATE TABLE item (x)").await;
    send_signal(node.id().unwrap(), Signal::TERM);
    assert!(await_with_timeout("the node's exit", node.wait()).await.unwrap().success());
}

#[tokio::test]
#[should_panic(expected = "each call that waits for a page holds a thread")]
async fn calls_that_wait_for_pages_hold_no_thread() {
    const ROOM_COUNT: usize = 20;
    let _guard = begin_test().await;
    let cluster = TestCluster::start().await;
    let creator = cluster.connect_host().await;
    let host = cluster.connect_host_with(|config| config.prefetch_mib_per_s = 0).await;
    let mut rooms = Vec::new();
    for name in (0..ROOM_COUNT).map(|index| format!("room/{index}")) {
        let mut db = creator.open_or_create(&name).await.unwrap();
        commit_durably(&mut db, "CREATE TABLE item AS SELECT randomblob(2000000) AS x").await;
        let mut db = host.open(&name).await.unwrap();
        commit_durably(&mut db, "SELECT count(*) FROM sqlite_schema").await;
        rooms.push(db);
    }
    cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
    let thread_ids = std::sync::Arc::new(std::sync::Mutex::new(Vec::new()));
    for db in &rooms {
        let thread_ids = thread_ids.clone();
        drop(db.transaction(move |tx| {
            thread_ids.lock().unwrap().push(std::thread::current().id());
            tx.query_row("SELECT hex(x) FROM item", [], |_| Ok(()))
        }));
    }
    wait_until("every call has begun", async || thread_ids.lock().unwrap().len() == ROOM_COUNT)
        .await;
    let thread_count =
        thread_ids.lock().unwrap().iter().collect::<std::collections::HashSet<_>>().len();
    assert!(thread_count < ROOM_COUNT / 2, "each call that waits for a page holds a thread");
}
