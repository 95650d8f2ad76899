//! Random SQL. A statement may be invalid for the current schema; its error is then compared.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::call::{Form, Plan};
use crate::script::{Mode, Statement};

/// `{a|b}` is a random choice. `$table`, `$key` and `$size` are random values.
const SCHEMA_STATEMENTS: &[&str] = &[
    "CREATE TABLE t0 (id INTEGER PRIMARY KEY {|AUTOINCREMENT}, number, payload)",
    "CREATE TABLE t1 (id INTEGER PRIMARY KEY, number, payload) {|WITHOUT ROWID}",
    "CREATE TABLE t2 (id INTEGER PRIMARY KEY, number {|UNIQUE|CHECK (number % 7)}, payload)",
    "CREATE TABLE t3 (id INTEGER PRIMARY KEY, number, payload)",
    "CREATE VIRTUAL TABLE search USING fts5(body {|, prefix = 2|, tokenize = trigram})",
    "CREATE TABLE link (id REFERENCES t0 {ON DELETE CASCADE|DEFERRABLE INITIALLY DEFERRED})",
    "CREATE TABLE audit (id INTEGER PRIMARY KEY AUTOINCREMENT, length)",
    // A REPLACE fires it only with `recursive_triggers`.
    "CREATE TRIGGER record AFTER {UPDATE|DELETE|DELETE} ON t0 BEGIN
     INSERT INTO audit (length) VALUES (length(old.payload)); END",
    "CREATE VIEW total AS SELECT count(*), sum(length) FROM audit",
    "CREATE TABLE player (name TEXT UNIQUE {|COLLATE NOCASE})",
    "CREATE VIRTUAL TABLE region USING rtree(id, low, high)",
];

const DATA_STATEMENTS: &[(u32, &str)] = &[
    (8, "INSERT {|OR REPLACE|OR ROLLBACK|OR FAIL} INTO $table (id, number, payload) VALUES ($key, $key, ?1)"),
    (8, "WITH RECURSIVE series(i) AS (SELECT $key UNION ALL SELECT i + 1 FROM series LIMIT {3|40|150})
         INSERT {|OR REPLACE|OR REPLACE|OR IGNORE|OR FAIL|OR ROLLBACK} INTO $table (id, number, payload)
         SELECT i, i * 31 % 1009, substr(?1, i % 50, i * 37 % {50|900|6000}) FROM series"),
    (2, "REPLACE INTO $table (id, number, payload) VALUES ($key, $key, zeroblob($size))"),
    (4, "UPDATE $table SET payload = substr(?1, 1, {9|700|5000}) WHERE id % {2|7|31} = 1"),
    (4, "UPDATE {|OR ROLLBACK} $table SET number = number + 1 WHERE id > $key {|RETURNING id}"),
    (5, "DELETE FROM $table {|WHERE id > $key|WHERE id < $key|WHERE id % 3 = 0|WHERE id = $key}"),
    (2, "REPLACE INTO $table (id, number, payload) SELECT id, number, payload FROM $table"),
    (4, "SELECT * FROM $table {|WHERE id > $key|WHERE number = $key} ORDER BY {|payload,} id"),
    (2, "CREATE {|UNIQUE} INDEX index_{0|1|2} ON $table ({number|payload|number DESC, id})"),
    (1, "DROP {INDEX index_0|INDEX index_1|TABLE $table|TABLE search|TRIGGER copy}"),
    (1, "ALTER TABLE $table {ADD COLUMN extra DEFAULT $key|DROP COLUMN extra|RENAME TO $table}"),
    (1, "CREATE TRIGGER copy AFTER DELETE ON t1 BEGIN INSERT INTO search VALUES (old.id); END"),
    (4, "INSERT INTO search SELECT 'word' || (id % 9) || ' ' || hex(substr(payload, 1, 40)) FROM $table"),
    (1, "DELETE FROM search WHERE rowid % {2|5} = 0"),
    (1, "INSERT INTO search (search) VALUES ('{optimize|rebuild|integrity-check}')"),
    (2, "SELECT rowid, body FROM search WHERE search MATCH 'word{1|2|*}' ORDER BY rowid"),
    (1, "SELECT {rowid, rank FROM search('word1') ORDER BY rowid|* FROM pragma_quick_check('search')}"),
    (1, "INSERT INTO search (search, rank) VALUES ({'rank', 'bm25($key)'|'automerge', 2|'merge', 9})"),
    (3, "INSERT INTO link VALUES ($key) {|RETURNING id|RETURNING id}"),
    (2, "DELETE FROM $table WHERE id % {3|17} = 2 RETURNING id"),
    (2, "INSERT INTO player VALUES ('{émile|Émile|axe|Armor}{|1|2|3}') RETURNING lower(name)"),
    (1, "{SELECT count(*)|DELETE} FROM player WHERE name LIKE '{a%1|A%2|É%3}'"),
    (1, "SELECT {* FROM total|'a' LIKE 'A', lower('É'), 'é' = 'É' COLLATE NOCASE}"),
    (3, "SELECT {changes()|total_changes()|last_insert_rowid()}"),
    (1, "{DROP TABLE IF EXISTS absent|CREATE TABLE IF NOT EXISTS audit (id)}"),
    (1, "{REPLACE INTO region SELECT id, id, id + $key FROM $table ORDER BY id|DELETE FROM region WHERE low > $key}"),
    (1, "SELECT id FROM region WHERE high < $key ORDER BY id"),
    (1, "{ANALYZE|REINDEX|PRAGMA user_version = $key|PRAGMA user_version}"),
    (2, "PRAGMA incremental_vacuum{|(3)}"),
];

const SAVEPOINT_STATEMENT: &str = "{SAVEPOINT|SAVEPOINT|ROLLBACK TO|ROLLBACK TO|RELEASE} {a|a|b}";

/// Each is a call of its own, which fails if it changes a setting.
const PRAGMA_STATEMENTS: &[&str] = &[
    "PRAGMA cache_spill = {ON|ON|OFF}",
    "PRAGMA journal_mode = {DELETE|TRUNCATE|PERSIST|MEMORY}",
    "PRAGMA journal_size_limit = {0|4096|-1}",
    "PRAGMA locking_mode = {NORMAL|EXCLUSIVE}",
    "PRAGMA synchronous = {OFF|NORMAL|FULL|EXTRA}",
    "PRAGMA secure_delete = {ON|OFF|FAST}",
    "PRAGMA foreign_keys = {ON|OFF}",
    "PRAGMA shrink_memory",
    "PRAGMA {recursive_triggers|foreign_keys|query_only|defer_foreign_keys}",
];

/// Changes of the connection that also work inside a transaction.
const SETTING_STATEMENTS: &[&str] = &[
    "PRAGMA {recursive_triggers|case_sensitive_like|reverse_unordered_selects} = {ON|OFF}",
    "PRAGMA {defer_foreign_keys|query_only|query_only} = {ON|OFF|OFF|OFF}",
    "CREATE TEMP TRIGGER note AFTER INSERT ON t1 BEGIN INSERT INTO audit (length) VALUES (0); END",
];

/// A change of the connection before a script, and the statement that undoes it afterwards unless the
/// setup has declared another value. The first three need `execute`.
const TEMPORARY_CHANGES: &[[&str; 2]] = &[
    ["PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"],
    ["PRAGMA journal_mode = {DELETE|TRUNCATE|PERSIST}", "PRAGMA journal_mode = MEMORY"],
    ["PRAGMA cache_spill = OFF", "PRAGMA cache_spill = ON"],
    // SQLite raises it to the current size.
    ["PRAGMA max_page_count = 1", "PRAGMA max_page_count = 4294967294"],
    ["PRAGMA secure_delete = {ON|FAST}", "PRAGMA secure_delete = OFF"],
    ["PRAGMA recursive_triggers = ON", "PRAGMA recursive_triggers = OFF"],
    ["CREATE TEMP TABLE t3 (id INTEGER PRIMARY KEY, number, payload)", "DROP TABLE temp.t3"],
];

const UNDONE_STATEMENTS: &[&str] = &[
    "{CREATE TABLE undone (id)|CREATE INDEX index_0 ON $table (number)|DROP TABLE $table}",
    "ALTER TABLE $table ADD COLUMN extra DEFAULT $key",
];

/// The words of the statements that change the schema or the connection.
const STRUCTURAL_WORDS: &[&str] = &["CREATE", "DROP", "ALTER", "PRAGMA", "ANALYZE", "REINDEX"];

const LAYOUT_STATEMENTS: &[&str] = &[
    "PRAGMA page_size = {512|1024|2048|4096|8192|16384|32768|65536}",
    "PRAGMA auto_vacuum = {0|1|2}",
];

pub struct Generator {
    pub random: StdRng,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed) }
    }

    pub fn expand_template(&mut self, template: &str) -> Statement {
        let mut sql = template.to_owned();
        while let (Some(start), Some(end)) = (sql.find('{'), sql.find('}')) {
            let choices: Vec<_> = sql[start + 1..end].split('|').map(str::to_owned).collect();
            sql.replace_range(start..=end, choices.choose(&mut self.random).unwrap());
        }
        for (variable, prefix, limit) in
            [("$table", "t", 4), ("$key", "", 300), ("$size", "", 200_000)]
        {
            while sql.contains(variable) {
                let value = format!("{prefix}{}", self.random.random_range(0..limit));
                sql = sql.replacen(variable, &value, 1);
            }
        }
        let max_length = *[100, 6000, 6000, 100_000].choose(&mut self.random).unwrap();
        let length = if sql.contains("?1") { self.random.random_range(0..max_length) } else { 0 };
        let is_query = sql.starts_with("SELECT") || sql.contains("RETURNING");
        let modes: &[Mode] = match is_query {
            true => &[Mode::All, Mode::All, Mode::First, Mode::Cursor],
            false => &[Mode::All, Mode::Count],
        };
        let mode = *modes.choose(&mut self.random).unwrap();
        Statement { sql, blob: self.generate_blob(length), mode }
    }

    pub fn generate_blob(&mut self, length: usize) -> Vec<u8> {
        let mut blob = vec![0; length];
        self.random.fill(&mut blob[..]);
        blob
    }

    pub fn choose_statement(&mut self, templates: &[&str]) -> Statement {
        let template = templates.choose(&mut self.random).unwrap();
        self.expand_template(template)
    }

    /// Returns scripts. The first one chooses the layout, and creates the table that stores it.
    pub fn generate_schema(&mut self) -> Vec<Vec<Statement>> {
        let encoding = &["PRAGMA encoding = '{UTF-8|UTF-8|UTF-16le|UTF-16be}'"];
        let first = [encoding, LAYOUT_STATEMENTS, &SCHEMA_STATEMENTS[..1]].concat();
        let scripts = [&first[..]].into_iter().chain(SCHEMA_STATEMENTS[1..].chunks(1));
        scripts
            .map(|it| it.iter().map(|template| self.expand_template(template)).collect())
            .collect()
    }

    pub fn generate_pragma(&mut self) -> Statement {
        self.choose_statement(PRAGMA_STATEMENTS)
    }

    pub fn generate_setting(&mut self) -> Statement {
        self.choose_statement(SETTING_STATEMENTS)
    }

    pub fn generate_layout_change(&mut self) -> Statement {
        self.choose_statement(LAYOUT_STATEMENTS)
    }

    pub fn generate_statement(&mut self) -> Statement {
        if self.random.random_bool(0.08) {
            return self.choose_statement(SCHEMA_STATEMENTS);
        }
        let choice = DATA_STATEMENTS.choose_weighted(&mut self.random, |(weight, _)| *weight);
        self.expand_template(choice.unwrap().1)
    }

    /// Returns a statement that changes the schema or the connection if `is_structural`, and otherwise
    /// one that does not.
    pub fn generate_statement_of_kind(&mut self, is_structural: bool) -> Statement {
        let is_no_op = |statement: &Statement| statement.sql.contains(" IF ");
        let mut statements = std::iter::repeat_with(|| self.generate_statement());
        let is_of_kind =
            |it: &Statement| (it.contains_any(STRUCTURAL_WORDS) && !is_no_op(it)) == is_structural;
        statements.find(is_of_kind).unwrap()
    }

    /// Returns a call of any form. With `keeps_structure`, it changes neither the schema nor the
    /// connection, so its database can go on sharing connections.
    pub fn generate_plan(&mut self, keeps_structure: bool) -> Plan {
        let forms = [(10, Form::Transaction), (3, Form::Repeatable), (6, Form::Execute)];
        let form = forms.choose_weighted(&mut self.random, |entry| entry.0).unwrap().1;
        let has_transaction = form != Form::Execute || self.random.random();
        let length = *[1, 1, 2, 4, 7, 11].choose(&mut self.random).unwrap();
        let returns_error = self.random.random_bool(0.15);
        let generate_statement = |_| match self.random.random_range(0..100) {
            0..25 if has_transaction && length > 1 => self.expand_template(SAVEPOINT_STATEMENT),
            // One call then has several commits, of which a later one rewrites the whole file.
            0..6 if !has_transaction => Statement::new("VACUUM"),
            // A schema change that is undone must leave no trace in the connection.
            25..50 if keeps_structure && returns_error => self.choose_statement(UNDONE_STATEMENTS),
            _ if keeps_structure => self.generate_statement_of_kind(false),
            25..28 => self.generate_setting(),
            _ => self.generate_statement(),
        };
        let mut plan = Plan::new(form, (0..length).map(generate_statement).collect());
        if form == Form::Execute && has_transaction {
            plan.script.insert(0, self.expand_template("BEGIN {|IMMEDIATE|EXCLUSIVE}"));
            plan.script.push(self.expand_template("{COMMIT|COMMIT|COMMIT|END|ROLLBACK|SELECT 1}"));
            plan.may_leave_transaction_open = self.random.random();
        }
        if !keeps_structure && self.random.random_bool(0.2) {
            let changes = &TEMPORARY_CHANGES[if form == Form::Execute { 0 } else { 3 }..];
            let [change, undo] = changes.choose(&mut self.random).unwrap();
            plan.script.insert(0, self.expand_template(change));
            plan.script.push(self.expand_template(undo));
        }
        plan.returns_error = returns_error;
        // The model stops at the rollback, so it would miss a later pragma.
        let has_pragma = plan.script.iter().any(|statement| statement.sql.starts_with("PRAGMA"));
        plan.ignores_rollback = form != Form::Execute && !has_pragma && self.random.random();
        plan
    }
}
