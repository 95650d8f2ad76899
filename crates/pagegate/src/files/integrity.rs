//! Checks the structure of a database image before an import publishes it.
//!
//! SQLite's pages have no checksums. The check finds damage to the b-trees, the overflow chains and
//! the freelist, and cannot find a change to the bytes of a stored value. It does not judge values:
//! whether a row fits a constraint or a full-text index depends on the application's functions and
//! on its version of SQLite, and an intact backup must never be refused.

use std::sync::Arc;

use pagegate_vfs::SqliteHeader;
use rusqlite::{Connection, ErrorCode, ffi};

use super::image_file::ImageFile;

/// How the reports of `quick_check` about the structure begin. Most others are about values.
const STRUCTURE_REPORT_PREFIXES: [&str; 2] = ["*** in database", "wrong # of entries in index"];

const KEY_ORDER_REPORT_PREFIX: &str = "row not in PRIMARY KEY order for ";

/// The first bytes of the interior and the leaf pages of an index or a `WITHOUT ROWID` table.
const INDEX_PAGE_TYPES: [u8; 2] = [2, 10];

/// Returns a description of the first damage in `image`. It opens no other file.
pub(super) fn find_damage(image: ImageFile) -> rusqlite::Result<Option<String>> {
    let (image, mut header) = (Arc::new(image), [0; SqliteHeader::SIZE]);
    if image.size == 0 {
        return Ok(None);
    }
    let connection = image.clone().open_connection()?;
    // SAFETY: the connection is open, and a null list keeps no module.
    unsafe { ffi::sqlite3_drop_modules(connection.handle(), std::ptr::null_mut()) };
    let read_page_type = |page_number: u32| {
        let mut page_type = [0];
        image.read_exact_at(&mut header, 0).ok()?;
        let offset = u64::from(page_number - 1) * SqliteHeader(&header).get_page_size() as u64;
        image.read_exact_at(&mut page_type, offset).ok().map(|()| page_type[0])
    };
    let result = match check_with_schema(&connection) {
        // The schema uses a collation or a function that only its application defines, or that it
        // defines otherwise than SQLite. Then it may not even parse.
        Err(error) if !is_corruption(&error) || is_about_function(&error) => {
            check_without_schema(&connection, read_page_type)
        }
        result => result,
    };
    match result {
        Err(error) if is_corruption(&error) => Ok(Some(error.to_string())),
        result => result,
    }
}

pub(super) fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

fn is_about_function(error: &rusqlite::Error) -> bool {
    let message = error.to_string();
    message.contains(" function") || message.contains("()")
}

fn check_with_schema(connection: &Connection) -> rusqlite::Result<Option<String>> {
    connection.execute_batch("PRAGMA ignore_check_constraints = ON; PRAGMA temp_store = MEMORY")?;
    // The order of a table's keys is a part of its structure, unless it depends on a collation,
    // which the application may have redefined.
    let sql =
        "SELECT count(*) = 0 FROM pragma_index_xinfo(?) WHERE key AND upper(coll) != 'BINARY'";
    run_quick_check(connection, |table| connection.query_row(sql, [table], |row| row.get(0)))
}

/// Declares each b-tree as a table of one column, and checks those. The transaction never commits or
/// spills, so it changes only SQLite's cache.
fn check_without_schema(
    connection: &Connection,
    mut read_page_type: impl FnMut(u32) -> Option<u8>,
) -> rusqlite::Result<Option<String>> {
    connection.execute_batch(
        "PRAGMA writable_schema = ON; PRAGMA cache_spill = OFF; BEGIN;
         DELETE FROM sqlite_schema WHERE NOT ifnull(rootpage, 0)",
    )?;
    let mut statement = connection.prepare("SELECT rowid, rootpage FROM sqlite_schema")?;
    let rows = statement.query_map([], |row| row.try_into())?;
    for (row_id, root_page) in rows.collect::<Result<Vec<(i64, u32)>, _>>()? {
        let is_index = read_page_type(root_page).is_some_and(|it| INDEX_PAGE_TYPES.contains(&it));
        let columns = if is_index { "(value PRIMARY KEY) WITHOUT ROWID" } else { "(value)" };
        connection.execute(
            "UPDATE sqlite_schema SET type = 'table', name = ?2, tbl_name = ?2, sql = ?3
             WHERE rowid = ?1",
            (row_id, format!("t{row_id}"), format!("CREATE TABLE \"t{row_id}\" {columns}")),
        )?;
    }
    connection.execute_batch("PRAGMA writable_schema = RESET")?;
    run_quick_check(connection, |_| Ok(false))
}

/// `has_known_order` tells whether a report about the key order of that table is damage.
fn run_quick_check(
    connection: &Connection,
    has_known_order: impl Fn(&str) -> rusqlite::Result<bool>,
) -> rusqlite::Result<Option<String>> {
    let mut statement = connection.prepare("PRAGMA quick_check(2147483647)")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let report = String::from_utf8_lossy(row.get_ref(0)?.as_bytes()?);
        if STRUCTURE_REPORT_PREFIXES.iter().any(|prefix| report.starts_with(prefix))
            || report.strip_prefix(KEY_ORDER_REPORT_PREFIX).map_or(Ok(false), &has_known_order)?
        {
            return Ok(Some(report.lines().take(2).collect::<Vec<_>>().join(" ")));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_SIZE: usize = 4096;
    const FILL_TABLE: &str = "
        WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200)
        INSERT INTO t (x) SELECT format('%.*c', 300, 'x') || i FROM n";

    fn build_image(sql: &str) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("source.db");
        let connection = Connection::open(&path).unwrap();
        connection.pragma_update(None, "synchronous", "OFF").unwrap();
        connection.execute_batch(sql).unwrap();
        std::fs::read(path).unwrap()
    }

    /// Also checks that the file is unchanged.
    fn find_damage_in(image: &[u8]) -> rusqlite::Result<Option<String>> {
        let source = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&source, image).unwrap();
        let damage =
            find_damage(ImageFile { file: source.reopen().unwrap(), size: image.len() as u64 });
        assert!(std::fs::read(&source).unwrap() == image);
        damage
    }

    fn redefine_object(name: &str, definition: &str) -> String {
        format!(
            "PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = '{definition}' WHERE name = '{name}'"
        )
    }

    #[test]
    fn intact_file_is_accepted_and_any_overwritten_leaf_is_found_with_each_schema() {
        let index = "CREATE INDEX i ON t (length(x) DESC, x DESC)";
        let with_index = |definition| format!("{index}; {}", redefine_object("i", definition));
        for sql in [
            "CREATE VIRTUAL TABLE s USING fts4(content='t', x);
             INSERT INTO s (docid, x) SELECT rowid, x FROM t LIMIT 1"
                .to_owned(),
            redefine_object("t", "CREATE TABLE t (x, y NOT NULL)"),
            redefine_object("t", "CREATE TABLE t (x, y, z INTEGER AS (floor(application(x))))"),
            redefine_object("t", "CREATE TABLE t (x, y, z NOT NULL AS (json(x)))"),
            with_index("CREATE INDEX i ON t (length(x), x COLLATE application)"),
            with_index("CREATE INDEX i ON t (length(x, 1), x)"),
            with_index("CREATE INDEX i ON t (random(), x)"),
            with_index("CREATE INDEX i ON t (sum(x), x)"),
            with_index("CREATE INDEX i ON t (load_extension(x), x)"),
        ] {
            let intact = build_image(&format!("CREATE TABLE t (x, y); {FILL_TABLE}; {sql}"));
            assert_eq!(find_damage_in(&intact), Ok(None), "{sql}");
            for page_index in 3..15 {
                let (mut image, start) = (intact.clone(), page_index * PAGE_SIZE);
                image.copy_within(start - PAGE_SIZE..start, start);
                assert!(find_damage_in(&image).unwrap().is_some(), "page {page_index}: {sql}");
            }
        }
    }

    #[test]
    fn overwritten_leaf_of_a_table_without_rowid_is_found_behind_a_report_about_a_value() {
        let definition = redefine_object(
            "t",
            "CREATE TABLE t (x PRIMARY KEY, y NOT NULL COLLATE NOCASE) WITHOUT ROWID",
        );
        let mut image = build_image(&format!(
            "CREATE TABLE t (x PRIMARY KEY, y) WITHOUT ROWID; {FILL_TABLE}; {definition}"
        ));
        assert_eq!(find_damage_in(&image), Ok(None));
        image.copy_within(4 * PAGE_SIZE..5 * PAGE_SIZE, 5 * PAGE_SIZE);
        assert!(find_damage_in(&image).unwrap().is_some());
    }

    #[test]
    fn damaged_schema_text_is_found() {
        let definition = redefine_object("t", "CREATE TABLE t (x");
        let image = build_image(&format!("CREATE TABLE t (x); {definition}"));
        assert!(find_damage_in(&image).unwrap().unwrap().contains("malformed database schema"));
    }
}
