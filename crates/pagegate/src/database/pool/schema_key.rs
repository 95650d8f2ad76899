//! Decides which databases may share a connection.

use pagegate_protocol::{DatabaseName, Generation};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::sqlite_header::SqliteHeader;
use pagegate_host::LocalGeneration as Session;

/// Everything that SQLite derives from a database and keeps between two transactions.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct SchemaKey {
    header_fields: Vec<u8>,
    /// The values of `sqlite_schema`, row by row.
    values: Vec<SchemaValue>,
    has_virtual_table: bool,
    /// The only user of the connection, if that also keeps contents: a virtual table's state, or
    /// the statistics of `ANALYZE`.
    owner: Option<(DatabaseName, Generation)>,
}

#[derive(PartialEq, Eq, Hash)]
enum SchemaValue {
    Null,
    Number(u64),
    Bytes(Box<[u8]>),
}

impl SchemaKey {
    /// Reads the key of `session`, whose file starts with `header`, through its `connection`.
    pub fn read(
        connection: &Connection,
        header: SqliteHeader<'_>,
        session: &Session,
    ) -> rusqlite::Result<Self> {
        let mut statement = connection.prepare_cached(
            "SELECT name, rootpage, type, tbl_name, sql FROM main.sqlite_schema ORDER BY rowid",
        )?;
        let (mut rows, mut values) = (statement.raw_query(), Vec::new());
        let (mut has_statistics, mut has_virtual_table) = (false, false);
        while let Some(row) = rows.next()? {
            let has_root_page = row.get_ref(1)?.as_i64().is_ok_and(|page_number| page_number > 0);
            has_statistics |=
                row.get_ref(0)?.as_bytes().is_ok_and(|name| name.starts_with(b"sqlite_stat"));
            has_virtual_table |= row.get_ref(2)? == ValueRef::Text(b"table") && !has_root_page;
            for column_index in 0..row.as_ref().column_count() {
                values.push(match row.get_ref(column_index)? {
                    ValueRef::Null => SchemaValue::Null,
                    ValueRef::Integer(number) => SchemaValue::Number(number.cast_unsigned()),
                    ValueRef::Real(number) => SchemaValue::Number(number.to_bits()),
                    ValueRef::Text(bytes) | ValueRef::Blob(bytes) => {
                        SchemaValue::Bytes(bytes.into())
                    }
                });
            }
        }
        let owner = (has_statistics || has_virtual_table)
            .then(|| (session.get_name().clone(), session.get_generation()));
        Ok(Self { header_fields: header.copy_layout_fields(), values, has_virtual_table, owner })
    }

    pub fn has_virtual_table(&self) -> bool {
        self.has_virtual_table
    }
}
