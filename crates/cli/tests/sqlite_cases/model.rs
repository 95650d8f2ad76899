//! Stock SQLite on one connection, which predicts what a call returns and changes.

use std::cell::Cell;
use std::ffi::CStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagegate::rusqlite::backup::{Backup, StepResult};
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, Connection, MAIN_DB, TEMP_DB, ffi};

use crate::call::{Form, Plan};
use crate::script::{Outcome, run_on_model};

pub type Setup = fn(&Connection) -> rusqlite::Result<()>;

/// Connection setups, each of which changes the results of some statements. The first does nothing.
pub const SETUPS: [Setup; 4] = [
    |_| Ok(()),
    |connection| {
        connection.execute_batch("PRAGMA recursive_triggers = ON; PRAGMA case_sensitive_like = ON")
    },
    |connection| connection.pragma_update(None, "foreign_keys", false),
    |connection| {
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
        connection.create_scalar_function("lower", 1, flags, |call| {
            Ok(call.get::<String>(0)?.to_lowercase())
        })?;
        connection.create_collation("NOCASE", |left, right| {
            left.to_lowercase().cmp(&right.to_lowercase())
        })
    },
];

/// Each boolean pragma that a script may change, and a query for its value.
const FLAG_QUERIES: [(&str, &str); 6] = [
    ("case_sensitive_like", "SELECT 'a' NOT LIKE 'A'"),
    ("defer_foreign_keys", "PRAGMA defer_foreign_keys"),
    ("foreign_keys", "PRAGMA foreign_keys"),
    ("query_only", "PRAGMA query_only"),
    ("recursive_triggers", "PRAGMA recursive_triggers"),
    ("reverse_unordered_selects", "PRAGMA reverse_unordered_selects"),
];

pub struct Prediction {
    pub outcomes: Vec<Outcome>,
    /// Whether the call succeeds. `None` if the closure ignored an error that undid a transaction, so
    /// the library may report either result.
    pub succeeds: Option<bool>,
}

pub struct Model {
    pub connection: Connection,
    has_rolled_back: Arc<AtomicBool>,
    /// Whether the last call set an FTS5 option.
    has_set_option: bool,
}

impl Model {
    /// Opens the file at `path` as a new generation would.
    pub fn open(path: &PathBuf, setup: Setup) -> Self {
        let mut connection = Connection::open(path).unwrap();
        let pragmas = "PRAGMA main.journal_mode = MEMORY; PRAGMA main.synchronous = OFF; PRAGMA foreign_keys = ON";
        connection.execute_batch(pragmas).unwrap();
        setup(&connection).unwrap();
        let has_rolled_back = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&has_rolled_back);
        // The oldest rusqlite returns nothing, and the others fail only for a borrowed connection.
        _ = connection.rollback_hook(Some(move || flag.store(true, Ordering::Relaxed)));
        Self { connection, has_rolled_back, has_set_option: false }
    }

    /// With `is_undone`, neither the main nor the temporary database keeps any of its changes, whatever
    /// SQLite commits.
    pub fn run_plan(&mut self, plan: &Plan, is_undone: bool) -> Prediction {
        self.reset_changes();
        // A call begins with a new connection's schema. An older SQLite keeps an undone FTS5 option.
        if std::mem::replace(
            &mut self.has_set_option,
            plan.script.iter().any(|it| it.sql.contains("(search, rank)")),
        ) {
            self.connection.execute_batch("PRAGMA writable_schema = RESET").unwrap();
        }
        if plan.form != Form::Execute {
            return self.run_transaction(plan, is_undone);
        }
        let run = |model: &Self| model.run_without_transaction(plan);
        if is_undone { self.run_and_undo(run) } else { run(self) }
    }

    fn run_and_undo<T>(&mut self, run: impl FnOnce(&Self) -> T) -> T {
        let snapshots = [MAIN_DB, TEMP_DB].map(|schema| {
            let mut snapshot = Connection::open("").unwrap();
            copy_database((&self.connection, schema), (&mut snapshot, MAIN_DB));
            (snapshot, schema)
        });
        let flag_pragmas = self.format_flag_pragmas();
        let result = run(self);
        // SQLite keeps its read lock after a rollback during which an R*Tree had a blob open.
        self.connection.execute_batch("BEGIN; COMMIT").unwrap();
        for (snapshot, schema) in snapshots {
            self.run_writable(|model| {
                copy_database((&snapshot, MAIN_DB), (&mut model.connection, schema))
            });
        }
        self.connection.execute_batch(&flag_pragmas).unwrap();
        result
    }

    /// Returns whether the script of `plan` sets `case_sensitive_like`, or commits a transaction in
    /// which it has written a row or a byte of `temp`.
    pub fn has_irreversible_change(&mut self, plan: &Plan) -> bool {
        let (is_written, mut is_irreversible) = (Arc::new(AtomicBool::new(false)), false);
        let flag = is_written.clone();
        _ = self.connection.update_hook(Some(move |_, schema: &str, _: &str, _| {
            flag.fetch_or(schema == "temp", Ordering::Relaxed);
        }));
        self.run_and_undo(|model| {
            let connection = &model.connection;
            let initial_bytes = serialize_temp(connection);
            model.has_rolled_back.store(false, Ordering::Relaxed);
            plan.run_body(|statements, observe| {
                run_on_model(connection, statements, &mut |statement, outcome, may_roll_back| {
                    let has_rolled_back = model.has_rolled_back.swap(false, Ordering::Relaxed);
                    let has_change = is_written.load(Ordering::Relaxed) && !has_rolled_back
                        || serialize_temp(connection) != initial_bytes
                        || outcome.is_ok() && is_temp_truncation(connection, &statement.sql);
                    is_written.store(has_change, Ordering::Relaxed);
                    let sets_like = statement.sql.starts_with("PRAGMA case_sensitive_like =");
                    is_irreversible |=
                        has_change && connection.is_autocommit() || sets_like && outcome.is_ok();
                    observe(statement, outcome, may_roll_back)
                });
            });
            model.roll_back();
            is_irreversible
        })
    }

    /// Returns the SQL that restores the flags which a failed `execute` must leave as they were.
    fn format_flag_pragmas(&self) -> String {
        let format_pragma = |(name, query): (&str, &str)| {
            let value: bool = self.connection.query_one(query, [], |row| row.get(0)).unwrap();
            format!("PRAGMA {name} = {value};")
        };
        FLAG_QUERIES.map(format_pragma).concat()
    }

    fn run_transaction(&self, plan: &Plan, is_undone: bool) -> Prediction {
        let connection = &self.connection;
        connection.execute_batch("BEGIN").unwrap();
        let outcomes = plan.run_body(|statements, observe| {
            run_on_model(connection, statements, &mut |statement, outcome, may_roll_back| {
                observe(statement, outcome, may_roll_back) && !connection.is_autocommit()
            });
        });
        let may_commit = !plan.returns_error && !connection.is_autocommit();
        let succeeds = match may_commit && is_undone {
            // Only a COMMIT checks the deferred constraints.
            true => None,
            false => Some(may_commit && connection.execute_batch("COMMIT").is_ok()),
        };
        self.roll_back();
        Prediction { outcomes, succeeds }
    }

    fn run_without_transaction(&self, plan: &Plan) -> Prediction {
        let succeeds = Cell::new(Some(true));
        self.has_rolled_back.store(false, Ordering::Relaxed);
        let outcomes = plan.run_body(|statements, observe| {
            run_on_model(&self.connection, statements, &mut |statement, outcome, may_roll_back| {
                if self.has_rolled_back.swap(false, Ordering::Relaxed)
                    && statement.sql != "ROLLBACK"
                {
                    // After a success, the caller believes in a write that SQLite undid at the reset.
                    let is_hidden = outcome.is_ok() || succeeds.get() == Some(false);
                    succeeds.set(is_hidden.then_some(false));
                }
                observe(statement, outcome, may_roll_back)
            });
        });
        if plan.returns_error || !self.connection.is_autocommit() {
            succeeds.set(Some(false));
        }
        self.roll_back();
        Prediction { outcomes, succeeds: succeeds.get() }
    }

    fn roll_back(&self) {
        if !self.connection.is_autocommit() {
            self.connection.execute_batch("ROLLBACK").unwrap();
        }
    }

    /// Makes `changes()` 0, as it is at the start of each call.
    fn reset_changes(&mut self) {
        if self.connection.changes() != 0 {
            let sql = "CREATE TEMP TABLE IF NOT EXISTS no_rows (id); DELETE FROM no_rows";
            self.run_writable(|model| model.connection.execute_batch(sql).unwrap());
        }
    }

    fn run_writable(&mut self, run: impl FnOnce(&mut Self)) {
        let is_query_only: bool =
            self.connection.pragma_query_value(None, "query_only", |row| row.get(0)).unwrap();
        self.connection.pragma_update(None, "query_only", false).unwrap();
        run(self);
        self.connection.pragma_update(None, "query_only", is_query_only).unwrap();
    }
}

/// SQLite rewrites the root page for a `DELETE` without `WHERE`, even that of an empty table.
fn is_temp_truncation(connection: &Connection, sql: &str) -> bool {
    let table = sql.trim_end().strip_prefix("DELETE FROM ");
    let query = "SELECT 1 FROM temp.sqlite_schema WHERE name = ?";
    table.is_some_and(|table| connection.prepare(query).unwrap().exists([table]).unwrap())
}

/// Returns the bytes of `temp`, with the changes of an open transaction.
fn serialize_temp(connection: &Connection) -> Vec<u8> {
    let mut size = 0;
    // SAFETY: the connection is open. SQLite returns null, or an allocation of `size` bytes.
    unsafe {
        let start = ffi::sqlite3_serialize(connection.handle(), TEMP_DB.as_ptr(), &raw mut size, 0);
        let copy_bytes = || std::slice::from_raw_parts(start, size as usize).to_vec();
        let bytes = if start.is_null() { Vec::new() } else { copy_bytes() };
        ffi::sqlite3_free(start.cast());
        bytes
    }
}

/// Each side is a connection and the name of one of its schemas.
fn copy_database(source: (&Connection, &CStr), target: (&mut Connection, &CStr)) {
    let backup = Backup::new_with_names(source.0, source.1, target.0, target.1).unwrap();
    assert_eq!(backup.step(-1).unwrap(), StepResult::Done);
}
