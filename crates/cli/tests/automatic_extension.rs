//! An automatic extension applies to every connection, so this test has a process of its own.

mod support;

use pagegate::rusqlite::auto_extension::{init_auto_extension, register_auto_extension};
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, Connection, ffi};
use support::TestCluster;

/// As the built-in one, it ignores the case of ASCII letters only. It has no wildcards.
fn define_like(connection: Connection) -> rusqlite::Result<()> {
    connection.create_scalar_function("like", 2, FunctionFlags::SQLITE_UTF8, |call| {
        Ok(call.get_raw(0).as_bytes()?.eq_ignore_ascii_case(call.get_raw(1).as_bytes()?))
    })
}

unsafe extern "C" fn load_extension(
    handle: *mut ffi::sqlite3,
    message: *mut *mut std::ffi::c_char,
    _routines: *const ffi::sqlite3_api_routines,
) -> std::ffi::c_int {
    // SAFETY: SQLite passes the connection that it is opening.
    unsafe { init_auto_extension(handle, message, define_like) }
}

#[tokio::test(flavor = "multi_thread")]
async fn like_of_an_automatic_extension_is_used_without_a_setup() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    // SAFETY: the extension opens no connection, and changes no list of extensions.
    unsafe { register_auto_extension(load_extension) }.unwrap();
    let db = host.open_or_create("room").await.unwrap();
    let call = db.transaction(|tx| tx.query_one("SELECT 'axe' LIKE 'a%'", [], |row| row.get(0)));
    let has_wildcards: bool = call.durable().await.unwrap();
    assert!(!has_wildcards, "the library has replaced the extension's like");
}
