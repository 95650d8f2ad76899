//! The bytes that one connection may have unanswered, and the numbered requests that return them.
//!
//! A node answers `Request::GetCredit` after every earlier request of the connection. That reply
//! returns the credit of those requests, and proves that each of them was answered or lost.
//!
//! A class of traffic starts with the share that the node grants. Its limit then follows the rate at
//! which the node returns credit, so that a request waits there for a bounded time. A node reads its
//! connections in turn, so those rates are fair shares.

use std::collections::VecDeque;
use std::time::Duration;

use pagegate_protocol::RoundTrip;

use crate::instrumentation::{Bug, count_branch, has_bug};

/// The share, in units, until the node has stated one.
const INITIAL_SHARE: u32 = 4;
/// The requests for credit in each limit's worth of bytes.
const REQUESTS_PER_LIMIT: usize = 8;
/// The least interval between requests on a connection that uses little of its credit.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between requests to a node that answers none grows up to this.
const MAX_BACKOFF: Duration = Duration::from_secs(4);
/// Further requests to a node that answers none replace the last one.
const MAX_REQUEST_COUNT: usize = 64;
/// A limit that has not been confirmed for this long returns to the node's share.
const LIMIT_LIFETIME: Duration = Duration::from_secs(2);
/// A round trip with at most this many units unanswered includes no queue of this connection's making.
const UNLOADED_UNIT_COUNT: usize = 6;
/// A longer round trip counts as a queue, unless the node has never answered faster.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum TrafficClass {
    /// The records of databases with few bytes in flight, and all small requests.
    Commit,
    /// Large batches, imports, and the records of the busiest databases.
    Bulk,
}

impl TrafficClass {
    pub const ALL: [Self; 2] = [Self::Commit, Self::Bulk];

    /// Returns the least limit, in units.
    fn get_min_unit_count(self) -> usize {
        match self {
            Self::Commit => 2,
            Self::Bulk => 1,
        }
    }

    /// Returns the multiple of the node's share with which this class starts.
    fn get_share_count(self) -> usize {
        match self {
            Self::Commit => 4,
            Self::Bulk => 1,
        }
    }

    /// Returns how long this class may queue in front of the connection's later requests.
    fn get_tolerated_delay(self, base_round_trip: Duration) -> Duration {
        match self {
            Self::Commit => Duration::from_millis(250),
            Self::Bulk => {
                base_round_trip.clamp(Duration::from_millis(10), Duration::from_millis(100))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct ClassCredit {
    unanswered_bytes: usize,
    /// The part of `unanswered_bytes` that no request for credit follows yet.
    unrequested_bytes: usize,
    limit_bytes: usize,
    /// When a round trip last set `limit_bytes`. `None` while that is the node's share.
    adaptation_time: Option<Duration>,
    decrease_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct CreditRequest {
    sequence: u64,
    send_time: Duration,
    /// By class: the bytes since the previous request, and all that were unanswered.
    covered_bytes: [usize; 2],
    unanswered_bytes: [usize; 2],
}

impl CreditRequest {
    /// Returns the part of `sample` that the limit of `class` answers for. Commits tolerate a longer
    /// queue than bulk data. If their share of it counted, they would hold the limit of bulk data at its
    /// minimum, and a busy database that had once fallen behind would stay behind.
    fn compute_class_round_trip(
        &self,
        class: TrafficClass,
        sample: Duration,
        base_round_trip: Duration,
    ) -> Duration {
        let [commit_bytes, bulk_bytes] = self.unanswered_bytes;
        let commit_share = commit_bytes as f64 / (commit_bytes + bulk_bytes).max(1) as f64;
        let queue_delay = sample.saturating_sub(base_round_trip);
        match class {
            TrafficClass::Commit => sample,
            TrafficClass::Bulk => sample.saturating_sub(queue_delay.mul_f64(commit_share)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Credits {
    classes: [ClassCredit; 2],
    unit_bytes: usize,
    max_limit_bytes: usize,
    last_sequence: u64,
    /// The unanswered requests, oldest first.
    requests: VecDeque<CreditRequest>,
    last_request_time: Option<Duration>,
    /// Every request that was sent before this time has been answered or lost.
    settled_time: Duration,
    last_reply_time: Option<Duration>,
    round_trip: RoundTrip,
    /// The round trip without this connection's queue, and the shortest one so far.
    base_round_trip: Duration,
    min_round_trip: Duration,
}

impl Credits {
    pub fn new(unit_bytes: usize, max_limit_bytes: usize) -> Self {
        let mut credits = Self {
            classes: Default::default(),
            unit_bytes,
            max_limit_bytes,
            last_sequence: 0,
            requests: VecDeque::new(),
            last_request_time: None,
            settled_time: Duration::ZERO,
            last_reply_time: None,
            round_trip: RoundTrip::default(),
            base_round_trip: MAX_BASE_ROUND_TRIP,
            min_round_trip: Duration::MAX,
        };
        credits.apply_share(INITIAL_SHARE, Duration::ZERO);
        credits
    }

    /// Starts again on another connection. No request of the previous one will be answered.
    pub fn reset(&mut self, now: Duration) {
        let last_sequence = self.last_sequence;
        *self = Self {
            last_sequence,
            settled_time: now,
            ..Self::new(self.unit_bytes, self.max_limit_bytes)
        };
    }

    /// Returns whether a request of `class` may be sent. The last one may exceed the limit.
    #[inline]
    pub fn has_credit(&self, class: TrafficClass) -> bool {
        let ClassCredit { unanswered_bytes, limit_bytes, .. } = self.classes[class as usize];
        unanswered_bytes < limit_bytes || has_bug(Bug::SendWithoutCredit)
    }

    /// Takes `bytes` of credit. Returns whether a request for credit must follow.
    #[inline]
    pub fn charge(&mut self, class: TrafficClass, bytes: usize, now: Duration) -> bool {
        let credit = &mut self.classes[class as usize];
        credit.unanswered_bytes += bytes;
        credit.unrequested_bytes += bytes;
        credit.unrequested_bytes * REQUESTS_PER_LIMIT >= credit.limit_bytes
            || self.requests.is_empty()
                && self.last_request_time.is_none_or(|time| now >= time + REQUEST_INTERVAL)
    }

    /// Returns the sequence number of a new request for credit.
    pub fn start_request(&mut self, now: Duration) -> u64 {
        let mut covered_bytes =
            self.classes.each_mut().map(|class| std::mem::take(&mut class.unrequested_bytes));
        if self.requests.len() >= MAX_REQUEST_COUNT {
            let replaced = self.requests.pop_back().expect("the list is not empty");
            covered_bytes =
                [0, 1].map(|class| covered_bytes[class] + replaced.covered_bytes[class]);
        }
        let unanswered_bytes = self.classes.map(|class| class.unanswered_bytes);
        (self.last_sequence, self.last_request_time) = (self.last_sequence + 1, Some(now));
        let sequence = self.last_sequence;
        self.requests.push_back(CreditRequest {
            sequence,
            send_time: now,
            covered_bytes,
            unanswered_bytes,
        });
        sequence
    }

    /// Handles the reply to the request `sequence`, which also answers every earlier one.
    pub fn handle_reply(&mut self, sequence: u64, share: u32, now: Duration) {
        while let Some(request) = self.requests.pop_front_if(|it| it.sequence <= sequence) {
            for (class, bytes) in self.classes.iter_mut().zip(request.covered_bytes) {
                class.unanswered_bytes -= bytes;
            }
            (self.settled_time, self.last_reply_time) = (request.send_time, Some(now));
            if request.sequence == sequence {
                self.apply_share(share, now);
                self.adapt_limits(&request, now);
            } else {
                count_branch("credit: request or reply lost");
            }
        }
    }

    fn apply_share(&mut self, share: u32, now: Duration) {
        for (class, credit) in TrafficClass::ALL.into_iter().zip(&mut self.classes) {
            credit.adaptation_time.take_if(|time| now >= *time + LIMIT_LIFETIME);
            if credit.adaptation_time.is_none() {
                let unit_count = share.max(1) as usize * class.get_share_count();
                credit.limit_bytes = (unit_count * self.unit_bytes).min(self.max_limit_bytes);
            }
        }
    }

    /// Moves each limit towards the bytes that the node answers within the tolerated delay, by at
    /// most a factor of two in a round trip.
    fn adapt_limits(&mut self, request: &CreditRequest, now: Duration) {
        let sample = now.saturating_sub(request.send_time).max(Duration::from_micros(1));
        self.round_trip.add_sample(sample);
        self.min_round_trip = self.min_round_trip.min(sample);
        let is_unloaded =
            request.unanswered_bytes.iter().sum::<usize>() <= UNLOADED_UNIT_COUNT * self.unit_bytes;
        let max_base = match is_unloaded {
            true => MAX_BASE_ROUND_TRIP.max(self.min_round_trip),
            false => self.base_round_trip,
        };
        self.base_round_trip = self.round_trip.get_smoothed().min(max_base);
        for (class, credit) in TrafficClass::ALL.into_iter().zip(&mut self.classes) {
            let (used_bytes, limit_bytes) =
                (request.unanswered_bytes[class as usize], credit.limit_bytes);
            let target = self.base_round_trip + class.get_tolerated_delay(self.base_round_trip);
            let sample = request.compute_class_round_trip(class, sample, self.base_round_trip);
            let ideal_bytes = (used_bytes as f64 * target.div_duration_f64(sample)) as usize;
            let min_bytes = class.get_min_unit_count() * self.unit_bytes;
            let next_bytes = if sample <= target && used_bytes >= limit_bytes / 4 {
                ideal_bytes.min(2 * used_bytes).max(limit_bytes)
            } else if sample > target && used_bytes >= min_bytes.min(limit_bytes / 2) {
                if request.send_time < credit.decrease_time {
                    continue;
                }
                credit.decrease_time = now;
                ideal_bytes.clamp(limit_bytes / 2, limit_bytes)
            } else {
                continue;
            };
            credit.limit_bytes = next_bytes.max(min_bytes).min(self.max_limit_bytes);
            credit.adaptation_time = Some(now);
        }
    }

    /// Returns whether the requests that were sent at `send_time` have been answered or lost.
    pub fn is_settled(&self, send_time: Duration) -> bool {
        send_time < self.settled_time
    }

    /// Returns whether a caller that awaits the requests up to `send_time` needs another request
    /// for credit: none follows them, or the last one is overdue and may be lost.
    pub fn needs_request(&self, send_time: Duration, now: Duration) -> bool {
        self.requests.back().is_none_or(|last| {
            let is_after = last.send_time >= send_time;
            let silence = last.send_time - self.requests[0].send_time;
            let interval = self.get_timeout().max((silence / 2).min(MAX_BACKOFF));
            !is_after && !self.is_overdue(now) || now >= last.send_time + interval
        })
    }

    /// Returns whether the oldest unanswered request for credit is older than the timeout.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.requests.front().is_some_and(|first| now >= first.send_time + self.get_timeout())
    }

    /// Returns when the oldest unanswered request for credit was sent.
    pub fn get_oldest_request_time(&self) -> Option<Duration> {
        self.requests.front().map(|request| request.send_time)
    }

    /// Returns the smoothed round trip, once the node has answered on this connection.
    pub fn get_round_trip(&self) -> Option<Duration> {
        self.last_reply_time.map(|_| self.round_trip.get_smoothed())
    }

    pub fn get_timeout(&self) -> Duration {
        self.round_trip.get_timeout()
    }

    /// Returns when the node last returned credit on this connection.
    pub fn get_last_reply_time(&self) -> Option<Duration> {
        self.last_reply_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(25);
    const CHUNK_BYTES: usize = 16 << 10;

    /// Sends as much as `credits` allow to a node that takes `bytes_per_s`, from `start_s` for 5 s.
    /// Returns the share of that rate which the last second used, and that second's longest round trip.
    fn run_sender(credits: &mut Credits, bytes_per_s: f64, start_s: u64) -> (f64, Duration) {
        let start = Duration::from_secs(start_s);
        credits.reset(start);
        let (mut replies, mut busy_until) = (VecDeque::<(Duration, _, _)>::new(), start);
        let (mut sent_bytes, mut longest) = (0, Duration::ZERO);
        for step in 0..50_000 {
            let now = start + Duration::from_micros(100 * step);
            if step == 40_000 {
                (sent_bytes, longest) = (0, Duration::ZERO);
            }
            while let Some((_, sequence, time)) = replies.pop_front_if(|(due, ..)| now >= *due) {
                credits.handle_reply(sequence, 32, now);
                longest = longest.max(now - time);
            }
            while credits.has_credit(TrafficClass::Bulk) {
                sent_bytes += CHUNK_BYTES;
                busy_until =
                    busy_until.max(now) + Duration::from_secs_f64(CHUNK_BYTES as f64 / bytes_per_s);
                if credits.charge(TrafficClass::Bulk, CHUNK_BYTES, now) {
                    replies.push_back((busy_until + LATENCY, credits.start_request(now), now));
                }
            }
        }
        (sent_bytes as f64 / bytes_per_s, longest)
    }

    /// The node is fast, and each reply is 50 ms late for a reason that less bulk data would not end.
    #[test]
    fn bulk_data_keeps_a_share_beside_commits_with_a_long_round_trip() {
        const COMMIT_BYTES_PER_MS: usize = 64 << 10;
        let (mut credits, mut replies) = (Credits::new(64 << 10, 256 << 20), VecDeque::new());
        let sequence = credits.start_request(Duration::ZERO);
        credits.handle_reply(sequence, 32, LATENCY);
        let mut bulk_bytes = 0;
        for time_ms in 25..5000 {
            let now = Duration::from_millis(time_ms);
            while let Some((_, sequence)) = replies.pop_front_if(|(due, _)| now >= *due) {
                credits.handle_reply(sequence, 32, now);
            }
            let mut needs_request = credits.charge(TrafficClass::Commit, COMMIT_BYTES_PER_MS, now);
            while credits.has_credit(TrafficClass::Bulk) {
                bulk_bytes += if time_ms >= 4000 { CHUNK_BYTES } else { 0 };
                needs_request |= credits.charge(TrafficClass::Bulk, CHUNK_BYTES, now);
            }
            if needs_request {
                replies.push_back((now + 3 * LATENCY, credits.start_request(now)));
            }
        }
        let commit_bytes = 1000 * COMMIT_BYTES_PER_MS;
        assert!((commit_bytes / 2..2 * commit_bytes).contains(&bulk_bytes), "{bulk_bytes} bytes");
    }

    #[test]
    fn the_limit_fills_a_node_of_any_speed_and_keeps_its_queue_short() {
        let mut credits = Credits::new(64 << 10, 256 << 20);
        for (index, mib_per_s) in [2.0, 20.0, 200.0, 2000.0].into_iter().enumerate() {
            let (share, longest) = run_sender(&mut credits, mib_per_s * 1e6, 10 * index as u64);
            assert!(share > 0.9, "{share} of {mib_per_s} MB/s");
            assert!(longest < Duration::from_millis(350), "{longest:?} at {mib_per_s} MB/s");
            assert!(mib_per_s < 100.0 || longest < 3 * LATENCY, "{longest:?} at {mib_per_s} MB/s");
        }
    }
}
