//! Restores the boolean pragmas that a failed script has changed. A migration turns a check off at
//! its start, and never reaches the statement that turns it on again.

use rusqlite::Connection;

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

/// The value of each of [`FLAGS`], whether a pragma or `sqlite3_db_config` has set it.
#[derive(Clone, Copy)]
pub(super) struct FlagValues([bool; FLAGS.len()]);

impl FlagValues {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let mut values = [false; FLAGS.len()];
        for (name, value) in FLAGS.iter().zip(&mut values) {
            *value = connection.pragma_query_value(None, name, |row| row.get(0))?;
        }
        Ok(Self(values))
    }

    /// Assigns the flags that differ, because an assignment expires every prepared statement.
    pub fn restore(self, connection: &Connection) -> rusqlite::Result<()> {
        let Self(current_values) = Self::read(connection)?;
        (0..FLAGS.len())
            .filter(|index| self.0[*index] != current_values[*index])
            .try_for_each(|index| connection.pragma_update(None, FLAGS[index], self.0[index]))
    }
}
