//! The waits between two runs of a closure, and what they have obtained for the next run.

use crate::Error;
use crate::vfs::{DatabaseFile, Failure};
use pagegate_host::LocalGeneration as Session;

/// After this many fetches the call blocks instead. Read-ahead has covered the largest database by
/// then, so the pages that the closure needs do not fit the memory and the local files together.
const MAX_MISS_COUNT: u32 = 80;

/// If pages became absent during this many runs, another run is unlikely to find all of its pages.
const MAX_LOSSY_RUN_COUNT: u32 = 3;

pub(super) struct Retry<'a> {
    session: &'a Session,
    is_blocking: bool,
    miss_count: u32,
    lossy_run_count: u32,
    /// The cache's `loss_count` at the previous miss. While it is `Some`, the cache is pinned.
    loss_count: Option<u64>,
    has_waited_for_backlog: bool,
    reservation: Option<pagegate_host::Reservation>,
}

impl<'a> Retry<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            is_blocking: false,
            miss_count: 0,
            lossy_run_count: 0,
            loss_count: None,
            has_waited_for_backlog: false,
            reservation: None,
        }
    }

    pub fn new_blocking(session: &'a Session) -> Self {
        let mut retry = Self::new(session);
        retry.is_blocking = true;
        retry
    }

    /// Prepares `file` for the next run, and hands it the reservation.
    pub fn configure_file(&mut self, file: &mut DatabaseFile) {
        file.prefetch_pages();
        file.is_blocking = self.is_blocking;
        file.miss_count = self.miss_count;
        file.reservation = self.reservation.take();
    }

    /// Calls `run_once` until it succeeds or fails with an error. Cancel-safe.
    pub async fn run<T>(
        mut self,
        run_once: impl Fn(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        loop {
            let failure = match run_once(&mut self) {
                Ok(value) => return Ok(value),
                Err(failure) => failure,
            };
            // The allocation keeps the future of the common case small.
            Box::pin(self.resolve_failure(failure)).await?;
        }
    }

    /// Waits until the cause of `failure` is gone, or returns its error.
    async fn resolve_failure(&mut self, failure: Failure) -> Result<(), Error> {
        match failure {
            Failure::Error(error) => return Err(error),
            Failure::BacklogFull(bytes) => {
                // A closure whose output varies has outgrown one reservation, so ask for more.
                let padded_bytes = bytes + bytes / 2;
                let is_padded = std::mem::replace(&mut self.has_waited_for_backlog, true)
                    && self.session.try_reserve_backlog(padded_bytes).is_ok();
                let bytes = if is_padded { padded_bytes } else { bytes };
                let reservation = self.session.reserve_backlog(bytes).await?;
                self.reservation = Some(reservation.ok_or_else(|| self.session.record_refusal())?);
            }
            Failure::AbsentPage(page_index) => {
                self.pin_cache();
                self.session
                    .fetch_missing_page(page_index, |cache| {
                        crate::vfs::plan_read_ahead(cache, page_index, self.miss_count)
                    })
                    .await?;
                self.miss_count += 1;
                self.is_blocking = self.miss_count >= MAX_MISS_COUNT
                    || self.lossy_run_count >= MAX_LOSSY_RUN_COUNT;
            }
        }
        Ok(())
    }

    fn pin_cache(&mut self) {
        let mut cache = self.session.cache.lock();
        match self.loss_count.replace(cache.loss_count) {
            None => cache.pin_count += 1,
            Some(loss_count) => self.lossy_run_count += u32::from(loss_count != cache.loss_count),
        }
    }
}

impl Drop for Retry<'_> {
    fn drop(&mut self) {
        if self.loss_count.is_some() {
            self.session.cache.lock().pin_count -= 1;
            while self.session.cache.lock().shrink_to_budget() {}
        }
    }
}
