//! The checks of a workload that need a database.

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;
use rusqlite::types::Value;

use super::{Program, Workload};
use crate::seeding::seed_database;
use crate::verification::check_invariants;

/// Seeds one database in memory, checks its invariants, and runs each transaction once, so that an
/// SQL error is reported before any process starts.
pub fn check_on_sqlite(workload: &Workload, seed: u64) -> Result<()> {
    let actor = workload.find_smallest_actor();
    let connection = Connection::open_in_memory()?;
    seed_database(&connection, workload, seed, actor)?;
    for invariant in &workload.invariants {
        connection
            .prepare(&invariant.program.statements[0].sql)
            .map_err(anyhow::Error::from)
            .and_then(|prepared| {
                ensure!(prepared.readonly(), "it must be a query, but it writes");
                Ok(())
            })
            .with_context(|| format!("invariant {:?}", invariant.name))?;
    }
    check_invariants(&connection, workload, actor).context("after seeding")?;

    for (sequence, transaction) in (1..).zip(&workload.transactions) {
        let values = workload.draw_sample_values(transaction, seed, actor, sequence);
        check_transaction(&connection, &transaction.program, &values, transaction.read_only)
            .with_context(|| format!("transaction {:?}", transaction.name))?;
    }
    Ok(())
}

fn check_transaction(
    connection: &Connection,
    program: &Program,
    values: &[Value],
    read_only: bool,
) -> Result<()> {
    let transaction = (program.get_statement_count() > 1)
        .then(|| connection.unchecked_transaction())
        .transpose()?;
    for statement in &program.statements {
        let check = || {
            let is_query = connection.prepare(&statement.sql)?.readonly();
            ensure!(is_query || !read_only, "it writes, but read_only = true");
            Ok(statement.run(&mut *connection.prepare_cached(&statement.sql)?, values)?)
        };
        check().with_context(|| format!("statement {:?}", statement.sql))?;
    }
    Ok(transaction.map_or(Ok(()), |transaction| transaction.commit())?)
}
