//! Decides which databases may share a connection.

use pagegate_host::LocalGeneration;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use sha2::{Digest, Sha256};

use super::setup::ConnectionSetup;
use crate::header::{Layout, MAGIC, SqliteHeader};

/// The start of the names of the tables that `ANALYZE` writes.
pub(super) const STATISTICS_PREFIX: &str = "sqlite_stat";

const SCHEMA_QUERY: &str = "SELECT * FROM main.sqlite_schema ORDER BY rowid";

type Digest256 = [u8; 32];

/// The part of a [`SchemaKey`] that is known without running SQL.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct SchemaFamily {
    layout: Layout,
    setup: Option<ConnectionSetup>,
}

impl SchemaFamily {
    /// Returns the family of `generation`'s database, if its first page is on this host.
    pub fn find(generation: &LocalGeneration, setup: Option<&ConnectionSetup>) -> Option<Self> {
        let layout = SqliteHeader(&generation.cache.lock().get_first_page()?.header).get_layout();
        Some(Self { layout, setup: setup.cloned() })
    }
}

/// Everything that a connection keeps between two transactions, apart from its pages.
#[derive(PartialEq, Eq, Hash)]
pub struct SchemaKey {
    pub family: SchemaFamily,
    /// Covers `sqlite_schema`.
    schema_digest: Digest256,
    /// The queries for the statistics, and for what each virtual table reads when it connects.
    state_queries: Vec<String>,
    state_digest: Digest256,
    /// For each FTS5 table, a query that opens a cursor without reading a row. FTS5 then drops the
    /// index structure that it has cached from another commit or database, which `integrity_check`
    /// would use unchecked.
    pub(super) refresh_queries: Vec<String>,
}

impl SchemaKey {
    /// Returns whether the database of `connection`, which is of the same family, has this key. It
    /// reads no other table unless `sqlite_schema` matches, so the parsed schema may be another's.
    pub(super) fn matches_database(&self, connection: &Connection) -> bool {
        hash_queries(connection, &[SCHEMA_QUERY]).is_ok_and(|it| it == self.schema_digest)
            && hash_queries(connection, &self.state_queries).is_ok_and(|it| it == self.state_digest)
    }

    /// Reads the key of the database that starts with `header`. There is none if it has a virtual
    /// table other than a working FTS5 table or R*Tree, because any of its state may be cached.
    pub(super) fn read(
        connection: &Connection,
        header: SqliteHeader<'_>,
        setup: Option<ConnectionSetup>,
    ) -> rusqlite::Result<Option<Self>> {
        // A rolled-back first table fixes the connection's layout, which a file without one can still choose.
        if !header.0.starts_with(MAGIC)
            || !connection.prepare("SELECT 1 FROM main.sqlite_schema")?.exists([])?
        {
            return Ok(None);
        }
        let schema_digest = hash_queries(connection, &[SCHEMA_QUERY])?;
        let (mut state_queries, mut refresh_queries) = (Vec::new(), Vec::new());
        let mut statement = connection.prepare(
            "SELECT name, sql, ifnull(rootpage, 0) <= 0 FROM main.sqlite_schema
             WHERE type = 'table' ORDER BY rowid",
        )?;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            let Ok((name, sql, is_virtual)) = <(String, String, bool)>::try_from(row) else {
                return Ok(None);
            };
            let quote = |suffix| format!("main.{}", quote_name(&format!("{name}{suffix}")));
            let module = is_virtual.then(|| find_module(&name, &sql).unwrap_or_default());
            let state_sql = match module.as_deref() {
                None if name.starts_with(STATISTICS_PREFIX) => {
                    format!("SELECT * FROM {} ORDER BY rowid", quote(""))
                }
                None => continue,
                Some("rtree" | "rtree_i32") => {
                    format!("SELECT length(data) FROM {} WHERE nodeno = 1", quote("_node"))
                }
                Some("fts5") => {
                    let refresh_sql =
                        format!("SELECT 1 FROM (SELECT 1 LIMIT 0) CROSS JOIN {}", quote(""));
                    if connection.execute_batch(&refresh_sql).is_err()
                        || has_pending_upgrade(connection, &quote("_config"))
                    {
                        return Ok(None);
                    }
                    refresh_queries.push(refresh_sql);
                    format!("SELECT * FROM {} ORDER BY k", quote("_config"))
                }
                Some(_) => return Ok(None),
            };
            state_queries.push(state_sql);
        }
        let Ok(state_digest) = hash_queries(connection, &state_queries) else { return Ok(None) };
        let family = SchemaFamily { layout: header.get_layout(), setup };
        Ok(Some(Self { family, schema_digest, state_queries, state_digest, refresh_queries }))
    }
}

/// Returns whether the first secure delete has yet to raise the version in FTS5's `config_table`.
/// It does so during a commit, unseen by the authorizer, and the connection caches the result.
fn has_pending_upgrade(connection: &Connection, config_table: &str) -> bool {
    let sql = format!(
        "SELECT count(*) = 2 FROM {config_table} WHERE k = 'secure-delete' COLLATE NOCASE AND v OR k = 'version' AND v < 5"
    );
    connection.query_row(&sql, [], |row| row.get(0)).unwrap_or(true)
}

fn hash_queries(
    connection: &Connection,
    queries: &[impl AsRef<str>],
) -> rusqlite::Result<Digest256> {
    let mut hasher = Sha256::new();
    queries.iter().try_for_each(|sql| hash_rows(connection, sql.as_ref(), &mut hasher))?;
    Ok(hasher.finalize().into())
}

/// Adds the values of the query `sql` to `hasher`, in an encoding that is free of prefixes.
fn hash_rows(connection: &Connection, sql: &str, hasher: &mut Sha256) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.raw_query();
    while let Some(row) = rows.next()? {
        for column_index in 0..row.as_ref().column_count() {
            let value = row.get_ref(column_index)?;
            let (number, bytes) = match value {
                ValueRef::Null => (0, &[][..]),
                ValueRef::Integer(number) => (number.cast_unsigned(), &[][..]),
                ValueRef::Real(number) => (number.to_bits(), &[][..]),
                ValueRef::Text(bytes) | ValueRef::Blob(bytes) => (bytes.len() as u64, bytes),
            };
            hasher.update([value.data_type() as u8]);
            hasher.update(number.to_le_bytes());
            hasher.update(bytes);
        }
    }
    hasher.update([u8::MAX]);
    Ok(())
}

pub(super) fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the module of the virtual table `name` in lower case, unless `sql` has an unusual form.
pub(super) fn find_module(name: &str, sql: &str) -> Option<String> {
    const QUOTES: [char; 5] = ['"', '\'', '`', '[', ']'];
    let sql = sql.strip_prefix("CREATE VIRTUAL TABLE ")?.trim_start_matches(QUOTES);
    let sql = sql.strip_prefix(name)?.trim_start_matches(QUOTES).to_ascii_lowercase();
    let (module, _) = sql.trim_start().strip_prefix("using")?.split_once('(')?;
    Some(module.trim().to_owned())
}
