//! Compares a recovered database with a replay of the acknowledged arrivals on stock SQLite.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;
use rusqlite::types::{Value, ValueRef};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::random::{Stream, create_generator};
use crate::schedule::Schedule;
use crate::seeding::seed_database;
use crate::workload::Workload;

/// The outcomes of one actor's arrivals. An arrival that is in no list is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes {
    /// The sequence number of the last arrival.
    pub arrival_count: u64,
    /// The arrivals up to this one went to a database that was deleted.
    deleted_arrival_count: u64,
    /// The time of the latest `delete` that is complete.
    pub deletion_ns: Option<u64>,
    /// Arrivals that are not part of the database.
    lost: Vec<RangeInclusive<u64>>,
    /// Arrivals whose tickets failed, each with the ticket's identifier.
    unknown: Vec<(u64, String)>,
    /// The latest arrival that is decided, and the database's number of commits after it. That number
    /// is an estimate unless the arrival's local commit was awaited.
    acknowledged: (u64, u64),
    interruptions: Vec<Interruption>,
}

/// Arrivals that a lost host may have executed, but had not reported. A prefix of them survived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Interruption {
    arrivals: RangeInclusive<u64>,
    /// The commits that the database gained. A write that changes no byte is not a commit, so this
    /// is only the first prefix length to try.
    commit_count: u64,
}

impl Outcomes {
    /// Returns the outcomes after the `delete` of `time_ns`, which followed `arrival_count` arrivals.
    pub fn from_deletion(time_ns: u64, arrival_count: u64) -> Self {
        Self {
            deleted_arrival_count: arrival_count,
            deletion_ns: Some(time_ns),
            // The import of the new database is its first commit.
            acknowledged: (arrival_count, 1),
            ..Self::default()
        }
    }

    pub fn add_lost(&mut self, sequence: u64) {
        match self.lost.last_mut() {
            Some(range) if range.end() + 1 == sequence => *range = *range.start()..=sequence,
            _ => self.lost.push(sequence..=sequence),
        }
    }

    pub fn add_unknown(&mut self, sequence: u64, ticket_id: String) {
        self.unknown.push((sequence, ticket_id));
    }

    /// Records that arrival `sequence` is durable, with `commit_count` commits up to it.
    pub fn acknowledge_arrival(&mut self, sequence: u64, commit_count: u64) {
        self.acknowledged = (sequence, commit_count);
    }

    /// Records that the arrivals after the acknowledged one, up to `last_sequence`, were scheduled on
    /// a lost host. The next open found `commit_count` commits.
    pub fn add_interruption(&mut self, last_sequence: u64, commit_count: u64) {
        let (sequence, acknowledged_count) = self.acknowledged;
        if last_sequence > sequence {
            self.interruptions.push(Interruption {
                arrivals: sequence + 1..=last_sequence,
                commit_count: commit_count.saturating_sub(acknowledged_count),
            });
        }
        self.acknowledge_arrival(last_sequence.max(sequence), commit_count);
    }

    /// Returns the latest arrival that is decided.
    pub fn get_acknowledged_arrival(&self) -> u64 {
        self.acknowledged.0
    }

    /// Returns the number of commits after [`Self::get_acknowledged_arrival`].
    pub fn get_acknowledged_commit_count(&self) -> u64 {
        self.acknowledged.1
    }

    /// Decides every unknown outcome. `has_survived` receives the ticket's identifier.
    pub fn resolve_unknown(&mut self, has_survived: impl Fn(&str) -> Result<bool>) -> Result<()> {
        for (sequence, ticket_id) in std::mem::take(&mut self.unknown) {
            if !has_survived(&ticket_id)? {
                self.add_lost(sequence);
            }
        }
        Ok(())
    }

    /// Returns the arrivals that the database must contain, in order.
    pub fn list_surviving(&self) -> Result<impl Iterator<Item = u64>> {
        ensure!(self.unknown.is_empty(), "{} outcomes are unknown", self.unknown.len());
        let lost: HashSet<u64> = self.lost.iter().cloned().flatten().collect();
        let arrivals = self.deleted_arrival_count + 1..=self.arrival_count;
        Ok(arrivals.filter(move |sequence| !lost.contains(sequence)))
    }
}

/// Checks the integrity, the invariants and the contents of `actor`'s database.
pub fn verify_database(
    connection: &Connection,
    schedule: &Schedule,
    actor: u32,
    outcomes: &Outcomes,
) -> Result<()> {
    compare_contents(&inspect_database(connection, schedule, actor)?, schedule, actor, outcomes)
}

/// The digest of each table.
pub struct Contents(Vec<TableDigest>);

/// The part of [`verify_database`] that reads the database.
pub fn inspect_database(
    connection: &Connection,
    schedule: &Schedule,
    actor: u32,
) -> Result<Contents> {
    let integrity: String = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    ensure!(integrity == "ok", "integrity_check returned {integrity:?}");
    check_invariants(connection, &schedule.workload, actor)?;
    compute_digests(connection).map(Contents)
}

/// The part of [`verify_database`] that replays the arrivals.
pub fn compare_contents(
    actual: &Contents,
    schedule: &Schedule,
    actor: u32,
    outcomes: &Outcomes,
) -> Result<()> {
    match_any_prefix(&actual.0, schedule, actor, outcomes.clone())
}

/// Succeeds if `actual` equals the replay for some surviving prefix of each interruption.
fn match_any_prefix(
    actual: &[TableDigest],
    schedule: &Schedule,
    actor: u32,
    mut outcomes: Outcomes,
) -> Result<()> {
    let Some(Interruption { arrivals, commit_count }) = outcomes.interruptions.pop() else {
        return compare_with_replay(actual, schedule, actor, &outcomes);
    };
    let (first, last) = (*arrivals.start(), *arrivals.end());
    let is_write = |sequence: &u64| {
        let request = schedule.draw_request(actor, *sequence);
        !schedule.workload.transactions[request.transaction_index].read_only
    };
    // Element i is the first lost arrival if i writes survived.
    let mut first_lost_arrivals: Vec<u64> = arrivals.filter(is_write).chain([last + 1]).collect();
    let likeliest_index = (commit_count as usize).min(first_lost_arrivals.len() - 1);
    first_lost_arrivals.rotate_left(likeliest_index);
    let mut results = first_lost_arrivals.into_iter().map(|first_lost| {
        let mut candidate = outcomes.clone();
        candidate.lost.push(first_lost..=last);
        match_any_prefix(actual, schedule, actor, candidate)
    });
    let likeliest_result = results.next().expect("there is at least one prefix");
    likeliest_result.or_else(|error| {
        results.find(Result::is_ok).unwrap_or_else(|| {
            Err(error.context(format!("no prefix of arrivals {first} to {last} matches")))
        })
    })
}

fn compare_with_replay(
    actual: &[TableDigest],
    schedule: &Schedule,
    actor: u32,
    outcomes: &Outcomes,
) -> Result<()> {
    let expected = compute_digests(&replay_arrivals(schedule, actor, outcomes)?)?;
    // The first digest is the schema's, so a different list of tables differs there.
    for (actual, expected) in actual.iter().zip(&expected) {
        ensure!(
            actual == expected,
            "table {:?} differs from the replay of {} arrivals: it has {} rows with hash {:032x}, \
             expected {} rows with hash {:032x}",
            actual.table,
            outcomes.arrival_count,
            actual.row_count,
            actual.hash,
            expected.row_count,
            expected.hash
        );
    }
    Ok(())
}

/// Returns a database in memory with the seed and the surviving arrivals of `actor`.
pub fn replay_arrivals(schedule: &Schedule, actor: u32, outcomes: &Outcomes) -> Result<Connection> {
    let workload = &schedule.workload;
    let connection = Connection::open_in_memory()?;
    connection.set_prepared_statement_cache_capacity(workload.compute_statement_cache_capacity());
    // Any error ends the replay, so it needs no journal, and one commit gives the same contents.
    connection.execute_batch("PRAGMA journal_mode = OFF")?;
    seed_database(&connection, workload, schedule.seed, actor)?;
    connection.execute_batch("BEGIN")?;
    for sequence in outcomes.list_surviving()? {
        let request = schedule.draw_request(actor, sequence);
        let transaction = &workload.transactions[request.transaction_index];
        let result = match &transaction.program {
            _ if transaction.read_only => continue,
            program if program.is_vacuum => connection.execute_batch("COMMIT; VACUUM; BEGIN"),
            program => program.run_statements(&connection, &request.values),
        };
        result.with_context(|| {
            format!("replay of arrival {sequence}, transaction {:?}", transaction.name)
        })?;
    }
    connection.execute_batch("COMMIT")?;
    Ok(connection)
}

pub fn check_invariants(connection: &Connection, workload: &Workload, actor: u32) -> Result<()> {
    let mut unused_random = create_generator(0, Stream::Transaction, actor, 0);
    let scale = workload.compute_scale(actor);
    for invariant in &workload.invariants {
        let name = &invariant.name;
        let values = invariant.program.draw_values(&mut unused_random, actor, scale, 0);
        let rows = invariant
            .program
            .query_rows(connection, &values, 2)
            .with_context(|| format!("invariant {name:?}"))?;
        ensure!(
            rows == [[Value::Integer(1)]],
            "invariant {name:?} returned {rows:?}, expected one row with the integer 1"
        );
    }
    Ok(())
}

#[derive(PartialEq)]
struct TableDigest {
    table: String,
    row_count: u64,
    /// The sum of the rows' hashes, which does not depend on the scan order.
    hash: u128,
}

/// Hashes the logical contents: the schema, then each table with its rowids.
fn compute_digests(connection: &Connection) -> Result<Vec<TableDigest>> {
    let schema_query = "SELECT type, name, tbl_name, sql FROM sqlite_schema";
    let mut digests = vec![hash_rows(connection, "sqlite_schema".to_owned(), schema_query)?];
    let mut tables = connection.prepare(
        "SELECT name, wr FROM pragma_table_list WHERE schema = 'main' \
         AND type IN ('table', 'virtual') AND name != 'sqlite_schema' ORDER BY name",
    )?;
    for table in tables.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))? {
        let (name, is_without_rowid): (String, bool) = table?;
        let columns = if is_without_rowid { "*" } else { "_rowid_, *" };
        let query = format!("SELECT {columns} FROM \"{}\"", name.replace('"', "\"\""));
        digests.push(hash_rows(connection, name, &query)?);
    }
    Ok(digests)
}

fn hash_rows(connection: &Connection, table: String, query: &str) -> Result<TableDigest> {
    let mut digest = TableDigest { table, row_count: 0, hash: 0 };
    let mut statement = connection.prepare(query)?;
    let column_count = statement.column_count();
    let mut rows = statement.raw_query();
    let mut encoding = Vec::new();
    while let Some(row) = rows.next()? {
        encoding.clear();
        for column in 0..column_count {
            let (tag, number, bytes): (u8, u64, &[u8]) = match row.get_ref(column)? {
                ValueRef::Null => (0, 0, &[]),
                ValueRef::Integer(value) => (1, value as u64, &[]),
                ValueRef::Real(value) => (2, value.to_bits(), &[]),
                ValueRef::Text(bytes) => (3, bytes.len() as u64, bytes),
                ValueRef::Blob(bytes) => (4, bytes.len() as u64, bytes),
            };
            encoding.push(tag);
            encoding.extend_from_slice(&number.to_le_bytes());
            encoding.extend_from_slice(bytes);
        }
        digest.row_count += 1;
        digest.hash = digest.hash.wrapping_add(xxh3_128(&encoding));
    }
    Ok(digest)
}
