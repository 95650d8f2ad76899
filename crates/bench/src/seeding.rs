//! Builds an actor's initial database on stock SQLite.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;

use crate::MIB;
use crate::random::{Stream, create_generator};
use crate::workload::Workload;

const SIZE_TOLERANCE: f64 = 0.2;

/// Runs the schema and the seed steps on the empty database of `connection`.
pub fn seed_database(
    connection: &Connection,
    workload: &Workload,
    seed: u64,
    actor: u32,
) -> Result<()> {
    let scale = workload.compute_scale(actor);
    workload.schema.run_statements(connection, &[]).context("schema")?;
    for (step_number, step) in (1u64..).zip(&workload.seed_steps) {
        for execution in 1..=u64::from(if step.per_mib { scale } else { 1 }) {
            let counter = step_number << 32 | execution;
            let mut random = create_generator(seed, Stream::SeedStep, actor, counter);
            let values = step.program.draw_values(&mut random, actor, scale, execution);
            step.program
                .run_transaction(connection, &values)
                .with_context(|| format!("seed step {step_number} of actor {actor}"))?;
        }
    }
    let size_query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
    let size_mib = connection.query_one(size_query, [], |row| row.get::<_, f64>(0))? / MIB;
    let expected_mib = workload.compute_size_mib(actor);
    ensure!(
        (size_mib / expected_mib - 1.0).abs() <= SIZE_TOLERANCE,
        "the seeded database of actor {actor} has {size_mib:.2} MiB, which is not within 20% of \
         scale = {expected_mib} MiB"
    );
    Ok(())
}

/// Creates the seeded database as a file at `path`, without a journal or an fsync.
pub fn seed_file(path: &Path, workload: &Workload, seed: u64, actor: u32) -> Result<()> {
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE",
    )?;
    seed_database(&connection, workload, seed, actor)
}
