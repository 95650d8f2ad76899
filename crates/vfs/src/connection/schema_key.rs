//! Decides which databases may share a connection.

use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::setup::ConnectionSetup;
use crate::header::{Layout, SqliteHeader};

/// Everything that a connection keeps between two transactions, apart from its pages.
#[derive(PartialEq, Eq, Hash)]
pub struct SchemaKey {
    layout: Layout,
    /// The values of `sqlite_schema`, row by row.
    values: Vec<SchemaValue>,
    setup: Option<ConnectionSetup>,
}

#[derive(PartialEq, Eq, Hash)]
enum SchemaValue {
    Null,
    Number(u64),
    Bytes(Box<[u8]>),
}

impl SchemaKey {
    /// Reads the key of the database that starts with `header`. There is none if a connection also
    /// keeps some of its contents: a virtual table's state, or the statistics of `ANALYZE`.
    pub(super) fn read(
        connection: &Connection,
        header: SqliteHeader<'_>,
        setup: Option<ConnectionSetup>,
    ) -> rusqlite::Result<Option<Self>> {
        let mut statement = connection.prepare(
            "SELECT name, rootpage, type, tbl_name, sql FROM main.sqlite_schema ORDER BY rowid",
        )?;
        let (mut rows, mut values) = (statement.raw_query(), Vec::new());
        while let Some(row) = rows.next()? {
            let has_root_page = row.get_ref(1)?.as_i64().is_ok_and(|page_number| page_number > 0);
            if row.get_ref(0)?.as_bytes().is_ok_and(|name| name.starts_with(b"sqlite_stat"))
                || row.get_ref(2)? == ValueRef::Text(b"table") && !has_root_page
            {
                return Ok(None);
            }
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
        Ok(Some(Self { layout: header.get_layout(), values, setup }))
    }
}
