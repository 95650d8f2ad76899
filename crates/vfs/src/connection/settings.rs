//! The state of a connection that SQL can change, and the check that a call leaves it as declared.

use std::ffi::{CStr, CString};

use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, ffi};

use crate::header::{MAGIC, SqliteHeader};

/// The pragmas that change how a connection runs statements, and that report their value.
pub(super) const SETTINGS: [&str; 23] = [
    "analysis_limit",
    "automatic_index",
    "cache_size",
    "cache_spill",
    "cell_size_check",
    "count_changes",
    "defer_foreign_keys",
    "empty_result_callbacks",
    "foreign_keys",
    "full_column_names",
    "ignore_check_constraints",
    "legacy_alter_table",
    "max_page_count",
    "query_only",
    "read_uncommitted",
    "recursive_triggers",
    "reverse_unordered_selects",
    "secure_delete",
    "short_column_names",
    "temp_store",
    "threads",
    "trusted_schema",
    "writable_schema",
];

/// The pragmas whose value a connection keeps until the first table or a `VACUUM` stores it.
pub(super) const LAYOUT_PRAGMAS: [&str; 3] = ["auto_vacuum", "encoding", "page_size"];

/// The spellings of each value of `auto_vacuum`.
const VACUUM_MODES: [[&str; 2]; 3] = [["0", "none"], ["1", "full"], ["2", "incremental"]];

/// The index of the first attached schema, after `main` and `temp`.
const FIRST_ATTACHED_INDEX: i32 = 2;

const DECLARATION_HINT: &str = "declare it when the database is opened, in a ConnectionSetup or \
                                in the pragmas option of Node.js";

/// The last argument of each of [`SETTINGS`] and [`LAYOUT_PRAGMAS`] that has been assigned.
#[derive(Default)]
pub(super) struct AssignedPragmas(Vec<(&'static str, String)>);

impl AssignedPragmas {
    pub fn record_assignment(&mut self, name: &'static str, argument: &[u8]) {
        self.0.retain(|(assigned_name, _)| *assigned_name != name);
        self.0.push((name, String::from_utf8_lossy(argument).to_ascii_lowercase()));
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.iter().any(|(assigned_name, _)| *assigned_name == name)
    }
}

#[derive(PartialEq)]
pub(super) struct Attachment {
    pub name: String,
    path: CString,
    pub is_read_only: bool,
}

/// The state of a connection after its setup.
pub(super) struct DeclaredState {
    pragmas: Vec<(&'static str, Value)>,
    pub attachments: Vec<Attachment>,
}

impl DeclaredState {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let read_entry = |name| Ok((name, read_pragma(connection, name)?));
        let pragmas = SETTINGS.into_iter().chain(LAYOUT_PRAGMAS).map(read_entry);
        let pragmas = pragmas.collect::<rusqlite::Result<_>>()?;
        Ok(Self { pragmas, attachments: list_attachments(connection) })
    }

    /// Fails if the next call would have to run with state of this one, which has `assigned` pragmas
    /// and leaves the file with `header`.
    pub fn check_unchanged(
        &self,
        connection: &Connection,
        assigned: &AssignedPragmas,
        header: SqliteHeader<'_>,
    ) -> rusqlite::Result<()> {
        // Any read of a table clears `defer_foreign_keys`.
        let is_first = |(name, _): &&(&str, String)| *name == "defer_foreign_keys";
        let (first, others): (Vec<_>, Vec<_>) = assigned.0.iter().partition(is_first);
        for (name, argument) in first.into_iter().chain(others) {
            self.check_pragma(connection, name, argument, header)?;
        }
        if list_attachments(connection) != self.attachments {
            return Err(build_state_error(
                "an ATTACH or DETACH in effect; undo it in the same call, or attach the file in a \
                 ConnectionSetup",
            ));
        }
        let sql =
            "SELECT type || ' ' || name FROM temp.sqlite_schema WHERE name NOT GLOB 'sqlite_*'";
        match connection.query_row(sql, [], |row| row.get::<_, String>(0)).optional()? {
            Some(object) => Err(build_state_error(&format!(
                "the temporary {object}; drop it in the same call, or create it in the database"
            ))),
            None => Ok(()),
        }
    }

    fn check_pragma(
        &self,
        connection: &Connection,
        name: &str,
        argument: &str,
        header: SqliteHeader<'_>,
    ) -> rusqlite::Result<()> {
        let entry = self.pragmas.iter().find(|(declared_name, _)| *declared_name == name);
        let (declared, current) =
            (&entry.expect("it has every name").1, read_pragma(connection, name)?);
        let is_unchanged = match (name, &current) {
            ("encoding", _) => header.has_encoding() || current == *declared,
            ("page_size", _) if header.0.starts_with(MAGIC) => {
                argument == header.get_page_size().to_string()
            }
            ("auto_vacuum", Value::Integer(mode)) => {
                VACUUM_MODES.get(*mode as usize).is_some_and(|names| names.contains(&argument))
            }
            _ => current == *declared,
        };
        let remedy = match LAYOUT_PRAGMAS.contains(&name) {
            _ if is_unchanged => return Ok(()),
            true => "create the first table or run VACUUM in the same call, which stores it".into(),
            false => format!("restore it in the same call, or {DECLARATION_HINT}"),
        };
        Err(build_state_error(&format!("PRAGMA {name} = {argument} in effect; {remedy}")))
    }
}

fn build_state_error(state: &str) -> rusqlite::Error {
    let message = format!("nothing was applied, because the call ended with {state}");
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_MISUSE), Some(message))
}

/// A pragma that this SQLite lacks is NULL.
fn read_pragma(connection: &Connection, name: &str) -> rusqlite::Result<Value> {
    let value = connection.pragma_query_value(None, name, |row| row.get(0)).optional()?;
    Ok(match value {
        // The number of pages depends on the page size.
        Some(Value::Integer(page_count)) if name == "cache_spill" => (page_count != 0).into(),
        value => value.unwrap_or(Value::Null),
    })
}

fn list_attachments(connection: &Connection) -> Vec<Attachment> {
    // SAFETY: the connection is open. A schema's name is a C string, and its path is one or null.
    let find_attachment = |index| unsafe {
        let handle = connection.handle();
        let name = ffi::sqlite3_db_name(handle, index).as_ref()?;
        let path = ffi::sqlite3_db_filename(handle, name).as_ref();
        Some(Attachment {
            name: CStr::from_ptr(name).to_string_lossy().into_owned(),
            path: path.map(|path| CStr::from_ptr(path).to_owned()).unwrap_or_default(),
            is_read_only: ffi::sqlite3_db_readonly(handle, name) == 1,
        })
    };
    (FIRST_ATTACHED_INDEX..).map_while(find_attachment).collect()
}
