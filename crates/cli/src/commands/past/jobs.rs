//! Limits the databases that a restore or a recovery transfers at once.
//!
//! A small database takes about six round trips and little memory, so by default it takes a part of a job.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::commands::file_transfer::JobArguments;

const PARTS_PER_JOB: usize = 16;
const PART_BYTES: u64 = 256 << 10;

pub(super) struct Jobs {
    parts: Semaphore,
    parts_per_job: usize,
    /// The most transfers that can run at once.
    pub max_count: usize,
}

impl Jobs {
    pub fn new(arguments: &JobArguments) -> Self {
        let parts_per_job = if arguments.jobs.is_some() { 1 } else { PARTS_PER_JOB };
        let max_count = arguments.get_count() * parts_per_job;
        Self { parts: Semaphore::new(max_count), parts_per_job, max_count }
    }

    /// Waits until a database of `file_size` bytes may be transferred. Callers proceed in order.
    pub async fn admit_transfer(&self, file_size: u64) -> SemaphorePermit<'_> {
        let part_count = file_size.div_ceil(PART_BYTES).clamp(1, self.parts_per_job as u64);
        self.parts.acquire_many(part_count as u32).await.expect("the semaphore is never closed")
    }
}
