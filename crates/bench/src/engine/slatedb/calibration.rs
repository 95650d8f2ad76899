//! Measures how much each transaction of a workload changes in a SQLite database.

use anyhow::Result;
use rusqlite::MAIN_DB;

use crate::schedule::Schedule;
use crate::verification::{Outcomes, replay_arrivals};

const SAMPLE_COUNT: u64 = 100;
/// The first updates of a row enlarge it and shift its page, so sampling starts at the state that
/// the busiest actor has in the middle of the measured interval, or after this many arrivals.
const MAX_WARMUP_ARRIVAL_COUNT: f64 = 20_000.0;
/// The arrivals of the whole mix that run before each sample, so that a transaction which trims
/// what the others append has work to do.
const MAX_PRECEDING_ARRIVAL_COUNT: u64 = 1000;

/// The mean changes of one transaction.
#[derive(Clone, Copy)]
pub struct ChangeSize {
    pub row_count: usize,
    /// The bytes of the database file that differ after the transaction.
    pub byte_count: usize,
}

/// Returns one entry for each transaction. Uses one of the smallest databases.
pub fn measure_changes(schedule: &Schedule) -> Result<Vec<ChangeSize>> {
    let workload = &schedule.workload;
    let actor = workload.find_smallest_actor();
    let middle_s = (workload.warmup + workload.duration / 2).as_secs_f64();
    let warmup_count = (workload.rate.max * middle_s).min(MAX_WARMUP_ARRIVAL_COUNT) as u64;
    let mut warmup = Outcomes::default();
    warmup.arrival_count = warmup_count;
    let mut connection = replay_arrivals(schedule, actor, &warmup)?;
    let mut sequences = warmup_count + 1..;
    let mut sizes = Vec::new();
    for (index, transaction) in workload.transactions.iter().enumerate() {
        let (mut row_count, mut byte_count) = (0, 0);
        for _ in 0..if transaction.read_only { 0 } else { SAMPLE_COUNT } {
            let requests = sequences.by_ref().take(MAX_PRECEDING_ARRIVAL_COUNT as usize);
            for request in requests.map(|sequence| schedule.draw_request(actor, sequence)) {
                if request.transaction_index == index {
                    break;
                }
                schedule.get_program(&request).run_transaction(&connection, &request.values)?;
            }
            let sequence = sequences.next().expect("the range is unbounded");
            let values = workload.draw_sample_values(transaction, schedule.seed, actor, sequence);
            let mut before = connection.serialize(MAIN_DB)?.to_vec();
            let previous_row_count = connection.total_changes();
            transaction.program.run_transaction(&connection, &values)?;
            row_count += connection.total_changes() - previous_row_count;
            let after = connection.serialize(MAIN_DB)?;
            before.resize(after.len(), 0);
            byte_count += before.iter().zip(after.iter()).filter(|(old, new)| old != new).count();
        }
        sizes.push(ChangeSize {
            row_count: ((row_count + SAMPLE_COUNT / 2) / SAMPLE_COUNT).max(1) as usize,
            byte_count: byte_count.div_ceil(SAMPLE_COUNT as usize),
        });
    }
    Ok(sizes)
}
