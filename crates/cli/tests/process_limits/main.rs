//! Hosts and nodes that can start no thread, or whose log, resolver or cache disk is blocked. The faults apply
//! to the whole process, so the tests run one at a time.

mod cache_disk;
#[path = "../support/mod.rs"]
mod support;

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::{self, Write};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once, RwLock, mpsc};
use std::time::Duration;

use pagegate::{Database, Host, HostConfig};
use pagegate_protocol::Role;
use pagegate_protocol::admin::Fault;
use pagegate_transport::{ClusterConfig, LogQueue, fetch_status};
use rustix::process::Signal;
use tokio::sync::{Mutex, MutexGuard};

use crate::support::command::{EXECUTABLE, send_signal};
use crate::support::{TIMEOUT, TestCluster, UNTIL_CLEARED, await_with_timeout, wait_until};

/// As with one name server down, it exceeds the timeouts of a handshake and of a status.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(6);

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

/// Replaces the C library's function. The name `ADDRESS.slow.test` resolves to that address, slowly.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    name: *const c_char,
    service: *const c_void,
    hints: *const c_void,
    result: *mut c_void,
) -> c_int {
    type LookUp = extern "C" fn(*const c_char, *const c_void, *const c_void, *mut c_void) -> c_int;
    // SAFETY: the next definition is the C library's, and the standard library passes a name.
    let (look_up, name) = unsafe {
        (
            std::mem::transmute::<*mut c_void, LookUp>(libc::dlsym(
                libc::RTLD_NEXT,
                c"getaddrinfo".as_ptr(),
            )),
            CStr::from_ptr(name),
        )
    };
    let Some(address) = name.to_bytes().strip_suffix(b".slow.test") else {
        return look_up(name.as_ptr(), service, hints, result);
    };
    std::thread::sleep(SLOW_LOOKUP_DURATION);
    look_up(CString::new(address).unwrap().as_ptr(), service, hints, result)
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
    let Some(stdout) = run_child_process(name).await else { return true };
    assert!(stdout.contains(" 1 passed"), "{stdout}");
    false
}

/// Returns the standard output of the test `name` in a child process, or `None` in that child.
async fn run_child_process(name: &str) -> Option<String> {
    const VARIABLE: &str = "PAGEGATE_IS_TEST_CHILD";
    if std::env::var_os(VARIABLE).is_some() {
        return None;
    }
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--exact", name]).env(VARIABLE, "1").output().await.unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{stdout}");
    Some(stdout.into_owned())
}

#[tokio::test]
async fn exit_waits_for_a_queued_event_but_not_for_a_blocked_one() {
    let _guard = begin_test().await;
    let name = "exit_waits_for_a_queued_event_but_not_for_a_blocked_one";
    let Some(stdout) = await_with_timeout("the child's exit", run_child_process(name)).await else {
        pagegate_transport::defer_log(|| {
            std::thread::sleep(Duration::from_millis(20));
            io::stdout().write_all(b"the last event\n").unwrap();
        });
        pagegate_transport::defer_log(|| std::thread::sleep(Duration::MAX));
        std::process::exit(0);
    };
    assert!(stdout.contains("the last event"), "{stdout}");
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
    let thread_ids = Arc::new(std::sync::Mutex::new(Vec::new()));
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

#[tokio::test]
async fn log_entries_run_while_no_thread_can_start() {
    if !enter_child_process("log_entries_run_while_no_thread_can_start").await {
        return;
    }
    let _guard = begin_test().await;
    let [permanent, temporary]: [Arc<LogQueue>; 2] = Default::default();
    permanent.start_permanent_thread();
    REFUSES_THREADS.store(true, SeqCst);
    for queue in [&permanent, &permanent, &temporary] {
        let (sender, receiver) = mpsc::channel();
        queue.push_entry(move || sender.send(std::thread::current().id()).unwrap());
        queue.wait_until_empty(TIMEOUT);
        let is_inline = receiver.try_recv().unwrap() == std::thread::current().id();
        assert_eq!(is_inline, Arc::ptr_eq(queue, &temporary));
    }
}

#[tokio::test]
async fn slow_name_lookup_fails_no_connection_and_no_status() {
    let _guard = begin_test().await;
    let cluster = TestCluster::start().await;
    let config = ClusterConfig::from_file(cluster.get_config_path()).unwrap();
    let mut node = config.nodes[0].clone();
    node.address = node.address.replace(':', ".slow.test:");
    let [first, second] = [(); 2].map(|()| config.load_connector(Role::Admin).unwrap());
    let timeout = SLOW_LOOKUP_DURATION - Duration::from_millis(100);
    let (connection, status) =
        tokio::join!(first.connect(&node), fetch_status(&second, &node, timeout));
    connection.unwrap();
    status.unwrap();
}
