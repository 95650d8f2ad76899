//! Stock SQLite on one connection, which predicts what a call returns and changes.

use std::cell::Cell;
use std::ffi::CStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pagegate::rusqlite::backup::{Backup, StepResult};
use pagegate::rusqlite::functions::FunctionFlags;
use pagegate::rusqlite::{self, Connection, MAIN_DB, TEMP_DB};

use crate::call::{Form, Plan};
use crate::script::{Outcome, run_on_model};

pub type Setup = fn(&Connection) -> rusqlite::Result<()>;

/// Connection setups, each of which changes the results of some statements. The first does nothing.
pub const SETUPS: [Setup; 4] = [
    |_| Ok(()),
    |connection| {
        connection.execute_batch(
            "PRAGMA recursive_triggers = ON; PRAGMA case_sensitive_like = ON; PRAGMA cache_size = 5;
             PRAGMA secure_delete = ON; PRAGMA journal_mode = PERSIST; PRAGMA synchronous = FULL",
        )
    },
    |connection| connection.execute_batch("PRAGMA foreign_keys = OFF; PRAGMA cache_size = 10"),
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

/// The settings that a script may change.
const SETTINGS: [&str; 8] = [
    "defer_foreign_keys",
    "cache_spill",
    "foreign_keys",
    "max_page_count",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "secure_delete",
];

pub struct Prediction {
    pub outcomes: Vec<Outcome>,
    /// Whether the call succeeds. `None` if the closure ignored an error that undid a transaction, so
    /// the library may report either result.
    pub succeeds: Option<bool>,
}

pub struct Model {
    pub connection: Connection,
    /// The SQL that gives [`SETTINGS`] their values after the setup.
    declared_settings: String,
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
        let declared_settings = format_settings(&connection);
        Self { connection, declared_settings, has_rolled_back, has_set_option: false }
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
        let prediction = match plan.form {
            Form::Execute if is_undone => self.run_and_undo(|it| it.run_without_transaction(plan)),
            Form::Execute => self.run_without_transaction(plan),
            _ => self.run_transaction(plan, is_undone),
        };
        self.restore_settings();
        prediction
    }

    fn restore_settings(&self) {
        if format_settings(&self.connection) != self.declared_settings {
            self.connection.execute_batch(&self.declared_settings).unwrap();
        }
    }

    /// Returns whether `plan` has left state that a new connection would lack, and so has to fail.
    fn has_connection_state(&self, plan: &Plan) -> bool {
        // The end of the library's transaction clears `defer_foreign_keys`, which comes first.
        let skipped_count = usize::from(plan.form != Form::Execute);
        let [current, declared] = [&format_settings(&self.connection), &self.declared_settings]
            .map(|sql| sql.split(';').skip(skipped_count).collect::<String>());
        let has_rows = |sql: &str| self.connection.prepare(sql).unwrap().exists([]).unwrap();
        let is_pending_layout = |sql: &str| {
            let assignment = sql.strip_prefix("PRAGMA ").and_then(|it| it.split_once(" = "));
            assignment.filter(|(name, _)| ["page_size", "auto_vacuum"].contains(name)).is_some_and(
                |(name, value)| {
                    has_rows(&format!("SELECT 1 FROM pragma_{name} WHERE {name} != {value}"))
                },
            )
        };
        current != declared
            || has_rows("SELECT 1 FROM temp.sqlite_schema WHERE name != 'no_rows'")
            || plan.script.iter().any(|statement| is_pending_layout(&statement.sql))
    }

    fn run_and_undo<T>(&mut self, run: impl FnOnce(&Self) -> T) -> T {
        let snapshots = [MAIN_DB, TEMP_DB].map(|schema| {
            let mut snapshot = Connection::open("").unwrap();
            copy_database((&self.connection, schema), (&mut snapshot, MAIN_DB));
            (snapshot, schema)
        });
        let result = run(self);
        self.restore_settings();
        // SQLite keeps its read lock after a rollback during which an R*Tree had a blob open.
        self.connection.execute_batch("BEGIN; COMMIT").unwrap();
        for (snapshot, schema) in snapshots {
            copy_database((&snapshot, MAIN_DB), (&mut self.connection, schema));
        }
        result
    }

    fn run_transaction(&self, plan: &Plan, is_undone: bool) -> Prediction {
        let connection = &self.connection;
        connection.execute_batch("BEGIN").unwrap();
        let outcomes = plan.run_body(|statements, observe| {
            run_on_model(connection, statements, &mut |statement, outcome, may_roll_back| {
                observe(statement, outcome, may_roll_back) && !connection.is_autocommit()
            });
        });
        let may_commit =
            !plan.returns_error && !connection.is_autocommit() && !self.has_connection_state(plan);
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
        if plan.returns_error || !self.connection.is_autocommit() || self.has_connection_state(plan)
        {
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
            self.connection.execute_batch(sql).unwrap();
        }
    }
}

/// Returns the SQL that assigns the current value to each of [`SETTINGS`].
fn format_settings(connection: &Connection) -> String {
    let format_pragma = |name| {
        let value: i64 = connection.pragma_query_value(None, name, |row| row.get(0)).unwrap();
        match (name, value) {
            ("cache_spill", 1..) => "PRAGMA cache_spill = ON;".to_owned(),
            _ => format!("PRAGMA {name} = {value};"),
        }
    };
    SETTINGS.map(format_pragma).concat()
}

/// Each side is a connection and the name of one of its schemas.
fn copy_database(source: (&Connection, &CStr), target: (&mut Connection, &CStr)) {
    let backup = Backup::new_with_names(source.0, source.1, target.0, target.1).unwrap();
    assert_eq!(backup.step(-1).unwrap(), StepResult::Done);
}
