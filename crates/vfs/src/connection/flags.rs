//! Restores the boolean pragmas and options that a failed script or an abandoned run has changed. A migration turns a check off at
//! its start, and never reaches the statement that turns it on again.

use std::ffi::c_int;
use std::ops::Range;

use rusqlite::{Connection, ffi};

/// The pragmas that only set a flag of the connection, and report it without reading the schema.
pub(super) const FLAGS: [&str; 11] = [
    "automatic_index",
    "cell_size_check",
    "defer_foreign_keys",
    "foreign_keys",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "trusted_schema",
    "writable_schema",
];

/// The boolean options of `sqlite3_db_config`, from `ENABLE_FKEY` to `ENABLE_COMMENTS`.
const OPTIONS: Range<c_int> = 1002..1023;

/// The value of each of [`FLAGS`], and a bit for each of [`OPTIONS`].
#[derive(Clone, Copy)]
pub(super) struct FlagValues([bool; FLAGS.len()], u32);

/// Sets `option` unless `value` is negative, and returns it. One that this SQLite lacks is false.
fn configure_option(connection: &Connection, option: c_int, value: c_int) -> bool {
    let mut is_enabled: c_int = 0;
    // SAFETY: the connection is open, and each of `OPTIONS` takes an int and a pointer to one.
    unsafe { ffi::sqlite3_db_config(connection.handle(), option, value, &raw mut is_enabled) };
    is_enabled != 0
}

impl FlagValues {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let mut values = [false; FLAGS.len()];
        for (name, value) in FLAGS.iter().zip(&mut values) {
            *value = connection.pragma_query_value(None, name, |row| row.get(0))?;
        }
        let read_bit = |option| u32::from(configure_option(connection, option, -1));
        Ok(Self(values, OPTIONS.map(|it| read_bit(it) << (it - OPTIONS.start)).sum()))
    }

    /// Assigns the flags that differ, because an assignment expires every prepared statement.
    pub fn restore(self, connection: &Connection) -> rusqlite::Result<()> {
        let Self(current_values, current_options) = Self::read(connection)?;
        for (index, option) in OPTIONS.enumerate() {
            if (self.1 ^ current_options) >> index & 1 != 0 {
                configure_option(connection, option, (self.1 >> index & 1).cast_signed());
            }
        }
        (0..FLAGS.len())
            .filter(|index| self.0[*index] != current_values[*index])
            .try_for_each(|index| connection.pragma_update(None, FLAGS[index], self.0[index]))
    }
}
