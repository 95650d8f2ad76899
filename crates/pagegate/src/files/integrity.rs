//! Checks the structure of a database image before an import publishes it.
//!
//! SQLite's pages have no checksums. The check finds damage to the b-trees, the overflow chains and
//! the freelist, and cannot find a change to the bytes of a stored value.

use rusqlite::{Connection, ErrorCode, OptionalExtension, ffi};

/// Returns a description of the first damage in `image`, a database in rollback-journal mode.
pub(super) fn find_damage(image: &[u8]) -> rusqlite::Result<Option<String>> {
    if image.is_empty() {
        return Ok(None);
    }
    let connection = Connection::open_in_memory()?;
    // SAFETY: `image` outlives the connection, and SQLite neither writes nor frees a read-only buffer.
    let code = unsafe {
        let (bytes, length) = (image.as_ptr().cast_mut(), image.len() as i64);
        let flags = ffi::SQLITE_DESERIALIZE_READONLY;
        ffi::sqlite3_deserialize(
            connection.handle(),
            c"main".as_ptr(),
            bytes,
            length,
            length,
            flags,
        )
    };
    if code != ffi::SQLITE_OK {
        return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None));
    }
    match run_checks(&connection) {
        Err(error) if is_corruption(&error) => Ok(Some(error.to_string())),
        result => result,
    }
}

pub(super) fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

fn run_checks(connection: &Connection) -> rusqlite::Result<Option<String>> {
    // With a memory map, SQLite reads the pages in place.
    connection.execute_batch(
        "PRAGMA ignore_check_constraints = ON; PRAGMA mmap_size = 2147418112;
         SELECT count(*) FROM sqlite_schema",
    )?;
    match connection.query_row("PRAGMA quick_check(1)", [], |row| row.get::<_, String>(0)) {
        Ok(report) => Ok((report != "ok").then(|| report.replace('\n', " "))),
        // The schema uses a collation, a function or a tokenizer that only its application defines.
        // `dbstat` visits the same pages without them.
        Err(error) if !is_corruption(&error) => {
            let sql = "SELECT format('page %d of %s is malformed', pageno, name) FROM dbstat
                       WHERE pagetype = 'corrupted'";
            connection.query_row(sql, [], |row| row.get(0)).optional()
        }
        Err(error) => Err(error),
    }
}
