//! Keeps the background copies of a host at `prefetch_mib_per_s`.

use std::time::Duration;

use pagegate_protocol::PAGE_SIZE;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) struct PagePacer {
    page_duration: Duration,
    /// When the pages that have been requested are paid for.
    next_time: Mutex<Instant>,
}

impl PagePacer {
    /// Returns `None` if `prefetch_mib_per_s` is 0.
    pub fn new(prefetch_mib_per_s: usize) -> Option<Self> {
        let pages_per_s = (prefetch_mib_per_s << 20) / PAGE_SIZE;
        (pages_per_s > 0).then(|| Self {
            page_duration: Duration::from_secs(1).div_f64(pages_per_s as f64),
            next_time: Mutex::new(Instant::now()),
        })
    }

    /// Waits until the pages that have been counted so far are paid for.
    pub async fn wait_until_paid(&self) {
        let next_time = *self.next_time.lock();
        tokio::time::sleep_until(next_time).await;
    }

    /// Counts `page_count` pages and returns true, unless that puts the host more than
    /// `max_lead_count` pages ahead of its rate.
    pub fn try_charge(&self, page_count: usize, max_lead_count: usize) -> bool {
        let (mut next_time, now) = (self.next_time.lock(), Instant::now());
        let charged_time = (*next_time).max(now) + self.page_duration * page_count as u32;
        let is_allowed = charged_time - now <= self.page_duration * max_lead_count as u32;
        if is_allowed {
            *next_time = charged_time;
        }
        is_allowed
    }
}
