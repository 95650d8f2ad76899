//! A list of SQL statements with their parameter generators.

use std::collections::BTreeMap;
use std::ops::DerefMut;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rusqlite::Connection;
use rusqlite::types::Value;

use super::generator::{Generator, GeneratorEntry};
use super::sql_text::{check_statement, is_vacuum};

/// The names of the first values of every execution.
const PREDEFINED_PARAMETERS: [&str; 2] = ["actor", "scale"];

pub(super) struct Statement {
    pub sql: String,
    /// For each SQLite parameter index, from 1, the index of its value.
    value_indexes: Vec<usize>,
}

/// The statements of the schema, a seed step, a transaction or an invariant.
pub struct Program {
    pub(super) statements: Vec<Statement>,
    generators: Vec<Generator>,
    /// Whether the program is a `VACUUM`, which cannot run inside a transaction.
    pub is_vacuum: bool,
}

impl Program {
    pub(super) fn compile(
        sql: &[String],
        params: &BTreeMap<String, GeneratorEntry>,
    ) -> Result<Self> {
        let mut names = PREDEFINED_PARAMETERS.to_vec();
        let mut generators = Vec::new();
        for (name, entry) in params {
            ensure!(!names.contains(&name.as_str()), "params.{name} redefines :{name}");
            names.push(name);
            generators.push(Generator::compile(*entry).with_context(|| format!("params.{name}"))?);
        }
        let mut statements = Vec::new();
        for sql in sql {
            let find_value_index = |name| {
                let index = names.iter().position(|candidate| *candidate == name);
                index.with_context(|| format!("parameter :{name} is not defined"))
            };
            let value_indexes = check_statement(sql)
                .and_then(|used| used.into_iter().map(find_value_index).collect())
                .with_context(|| format!("statement {sql:?}"))?;
            statements.push(Statement { sql: sql.trim().to_owned(), value_indexes });
        }
        for (index, name) in names.iter().enumerate().skip(PREDEFINED_PARAMETERS.len()) {
            let is_used = statements.iter().any(|entry| entry.value_indexes.contains(&index));
            ensure!(is_used, "params.{name} is not used");
        }
        let is_vacuum = matches!(sql, [sql] if is_vacuum(sql));
        Ok(Self { statements, generators, is_vacuum })
    }

    pub(super) fn compile_without_parameters(sql: &[String]) -> Result<Self> {
        let program = Self::compile(sql, &BTreeMap::new())?;
        for Statement { sql, value_indexes } in &program.statements {
            ensure!(value_indexes.is_empty(), "statement {sql:?} must not have parameters");
        }
        Ok(program)
    }

    pub fn get_statement_count(&self) -> usize {
        self.statements.len()
    }

    /// Returns `:actor`, `:scale`, and one value for each generator in the order of their names.
    pub fn draw_values(
        &self,
        random: &mut impl Rng,
        actor: u32,
        scale: u32,
        sequence: u64,
    ) -> Vec<Value> {
        let predefined = [Value::Integer(actor.into()), Value::Integer(scale.into())];
        let drawn = self.generators.iter().map(|generator| generator.draw_value(random, sequence));
        predefined.into_iter().chain(drawn).collect()
    }

    /// Runs the statements without transaction control, and reads every column of every row.
    pub fn run_statements(
        &self,
        connection: &Connection,
        values: &[Value],
    ) -> rusqlite::Result<()> {
        self.run_statements_with(|sql| connection.prepare_cached(sql), values)
    }

    /// As [`Self::run_statements`], on the statements that `prepare` returns.
    pub fn run_statements_with<'a, Prepared: DerefMut<Target = rusqlite::Statement<'a>>>(
        &self,
        prepare: impl Fn(&str) -> rusqlite::Result<Prepared>,
        values: &[Value],
    ) -> rusqlite::Result<()> {
        self.statements
            .iter()
            .try_for_each(|statement| statement.run(&mut *prepare(&statement.sql)?, values))
    }

    /// Runs one statement in autocommit mode, and several between `BEGIN` and `COMMIT`.
    pub fn run_transaction(
        &self,
        connection: &Connection,
        values: &[Value],
    ) -> rusqlite::Result<()> {
        if self.statements.len() == 1 {
            return self.run_statements(connection, values);
        }
        connection.prepare_cached("BEGIN")?.raw_execute()?;
        self.run_statements(connection, values)?;
        connection.prepare_cached("COMMIT")?.raw_execute().map(drop)
    }

    /// Returns the first `row_limit` rows of the first statement.
    pub fn query_rows(
        &self,
        connection: &Connection,
        values: &[Value],
        row_limit: usize,
    ) -> rusqlite::Result<Vec<Vec<Value>>> {
        let mut prepared = connection.prepare_cached(&self.statements[0].sql)?;
        self.statements[0].bind(&mut prepared, values)?;
        let column_count = prepared.column_count();
        let rows = prepared.raw_query();
        rows.mapped(|row| (0..column_count).map(|column| row.get(column)).collect())
            .take(row_limit)
            .collect()
    }
}

impl Statement {
    fn bind(
        &self,
        prepared: &mut rusqlite::Statement<'_>,
        values: &[Value],
    ) -> rusqlite::Result<()> {
        for (index, &value_index) in self.value_indexes.iter().enumerate() {
            prepared.raw_bind_parameter(index + 1, &values[value_index])?;
        }
        Ok(())
    }

    pub fn run(
        &self,
        prepared: &mut rusqlite::Statement<'_>,
        values: &[Value],
    ) -> rusqlite::Result<()> {
        self.bind(prepared, values)?;
        let mut rows = prepared.raw_query();
        while let Some(row) = rows.next()? {
            for column in 0..row.as_ref().column_count() {
                std::hint::black_box(row.get_ref(column)?);
            }
        }
        Ok(())
    }
}
