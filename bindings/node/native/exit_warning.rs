//! Warns at the process's exit of the commits of worker threads that are not durable. Node.js runs no
//! `exit` listener in a worker that it stops, but it does drop that worker's databases.

use std::ffi::c_int;
use std::io::Write;
use std::sync::Once;

use pagegate::{Database, DatabaseName, Ticket};
use parking_lot::Mutex;

const MAX_EXAMPLE_COUNT: usize = 10;

static UNFLUSHED_DATABASES: Mutex<Vec<(DatabaseName, Ticket)>> = Mutex::new(Vec::new());

// SAFETY: this is the signature of the C library's function.
unsafe extern "C" {
    safe fn atexit(handler: extern "C" fn()) -> c_int;
}

/// Called for a database that JavaScript has not released. Its flush continues in the background.
pub fn record_abandoned_database(database: &Database) {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| _ = atexit(warn_of_unflushed_commits));
    let mut databases = UNFLUSHED_DATABASES.lock();
    databases.push((database.name().clone(), database.ticket()));
    databases.retain(|(_, ticket)| !ticket.is_durable());
}

extern "C" fn warn_of_unflushed_commits() {
    let databases = UNFLUSHED_DATABASES.lock();
    let unflushed = databases.iter().filter(|(_, ticket)| !ticket.is_durable());
    let names: Vec<_> = unflushed.map(|(name, _)| name.as_str()).collect();
    if !names.is_empty() {
        let (count, examples) = (names.len(), &names[..names.len().min(MAX_EXAMPLE_COUNT)]);
        let _ = writeln!(
            std::io::stderr(),
            "pagegate: exiting with commits that may be lost in {count} database(s) of worker \
             threads: {examples:?}. Await db.close() or host.drain() in each worker first."
        );
    }
}
