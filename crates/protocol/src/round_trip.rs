//! Derives a timeout from observed round trips. A connection counts as silent, and a request for
//! credit or the ping of a copy's source as overdue, only after this timeout.

use std::time::Duration;

const MAX_TIMEOUT: Duration = Duration::from_secs(8);

/// The smoothed round trip to one node and its mean deviation, as TCP computes them (RFC 6298).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RoundTrip {
    /// `None` before the first sample.
    smoothed: Option<Duration>,
    deviation: Duration,
}

impl RoundTrip {
    /// The least result of [`Self::get_timeout`].
    pub const MIN_TIMEOUT: Duration = Duration::from_millis(250);

    /// A sample counts as at most twice the timeout, so one pause of either side has little effect.
    pub fn add_sample(&mut self, sample: Duration) {
        let sample = sample.min(2 * self.get_timeout());
        let smoothed = self.smoothed.unwrap_or(sample);
        self.deviation = (3 * self.deviation + smoothed.abs_diff(sample)) / 4;
        self.smoothed = Some((3 * smoothed + sample) / 4);
    }

    pub fn get_smoothed(&self) -> Duration {
        self.smoothed.unwrap_or_default()
    }

    /// Returns the time after which a reply is overdue.
    pub fn get_timeout(&self) -> Duration {
        (2 * self.get_smoothed() + 4 * self.deviation).clamp(Self::MIN_TIMEOUT, MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_follows_a_slow_node_and_forgets_one_pause() {
        let mut round_trip = RoundTrip::default();
        let mut add_samples = |sample_ms, count| {
            (0..count).for_each(|_| round_trip.add_sample(Duration::from_millis(sample_ms)));
            round_trip.get_timeout().as_millis()
        };
        assert_eq!(add_samples(25, 10), 250);
        assert!(add_samples(30_000, 1) < 1000);
        assert_eq!(add_samples(25, 10), 250);
        assert!((4000..5000).contains(&add_samples(2000, 20)));
    }
}
