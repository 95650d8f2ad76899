//! The identity of a point, and how a user selects one.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Identifies a point. Its text is like `42-9f3a1c07e2b4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PointId {
    /// Above that of every point that was complete when this one began.
    pub sequence: u64,
    /// 48 random bits, which distinguish the attempts and the leaders of one sequence number.
    nonce: u64,
}

impl PointId {
    pub fn new(sequence: u64, random: u64) -> Self {
        Self { sequence, nonce: random >> 16 }
    }

    pub fn get_nonce(self) -> u64 {
        self.nonce
    }
}

impl fmt::Display for PointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:012x}", self.sequence, self.nonce)
    }
}

impl FromStr for PointId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (sequence, nonce) = text.split_once('-')?;
            let nonce = u64::from_str_radix(nonce, 16).ok()?;
            let id = Self { sequence: sequence.parse::<u32>().ok()?.into(), nonce };
            (id.to_string() == text).then_some(id)
        };
        parse().ok_or_else(|| format!("point {text:?} is not like 42-9f3a1c07e2b4"))
    }
}

/// How long a point is retained, and how far its layers are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Tier {
    Minute,
    Hourly,
    Daily,
}

impl Tier {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Minute => "minute",
            Self::Hourly => "hourly",
            Self::Daily => "daily",
        }
    }

    /// Returns the time between two points of this tier, given that between any two.
    pub(crate) fn get_period(self, interval: Duration) -> Duration {
        interval.max(match self {
            Self::Minute => Duration::ZERO,
            Self::Hourly => Duration::from_hours(1),
            Self::Daily => Duration::from_hours(24),
        })
    }
}

/// What the key of a manifest states, so that one listing describes all points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointSummary {
    pub id: PointId,
    /// The end of the pause by the leader's clock, in whole milliseconds.
    pub time: SystemTime,
    /// The configured time to the next point, in whole seconds.
    pub interval: Duration,
    pub tier: Tier,
    /// Whether all databases are of one instant.
    pub is_consistent: bool,
}

impl PointSummary {
    /// Describes a point of [`Tier::Minute`]. It rounds `time` and `interval` up.
    pub fn new(id: PointId, time: SystemTime, interval: Duration, is_consistent: bool) -> Self {
        let unix_ns = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let time = UNIX_EPOCH + Duration::from_millis(unix_ns.div_ceil(1_000_000) as u64);
        let interval = Duration::from_secs(interval.as_secs_f64().ceil() as u64);
        Self { id, time, interval, tier: Tier::Minute, is_consistent }
    }

    pub(crate) fn format_name(&self) -> String {
        let unix_ms = self.time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let consistency = if self.is_consistent { "consistent" } else { "inconsistent" };
        let (interval_s, tier) = (self.interval.as_secs(), self.tier.get_name());
        format!("{}.{unix_ms}.{interval_s}.{tier}.{consistency}", self.id)
    }

    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        const MAX_UNIX_MS: u64 = 1 << 47;
        let fields: Vec<_> = name.split('.').collect();
        let [id, unix_ms, interval_s, tier, consistency] = fields[..] else { return None };
        let tiers = [Tier::Minute, Tier::Hourly, Tier::Daily];
        let summary = Self {
            id: id.parse().ok()?,
            time: UNIX_EPOCH + Duration::from_millis(MAX_UNIX_MS.min(unix_ms.parse().ok()?)),
            interval: Duration::from_secs(interval_s.parse::<u32>().ok()?.into()),
            tier: tiers.into_iter().find(|it| it.get_name() == tier)?,
            is_consistent: consistency == "consistent",
        };
        (summary.format_name() == name).then_some(summary)
    }
}

/// The value of `--at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PointSelector {
    Id(PointId),
    /// The last point at or before this time.
    Time(SystemTime),
    Latest,
}

/// Parses RFC 3339 with any offset from UTC.
fn parse_time(text: &str) -> Option<SystemTime> {
    if let Ok(time) = humantime::parse_rfc3339(text) {
        return Some(time);
    }
    let (local, offset) = text.split_at_checked(text.len().checked_sub("+00:00".len())?)?;
    let time = humantime::parse_rfc3339(&format!("{local}Z")).ok()?;
    let (hours, minutes) = offset.get(1..)?.split_once(':')?;
    let [hours, minutes] = [hours, minutes].map(|field| field.parse::<u8>().ok().map(u64::from));
    let distance = Duration::from_mins(60 * hours? + minutes?);
    match offset.as_bytes()[0] {
        b'+' => time.checked_sub(distance),
        b'-' => time.checked_add(distance),
        _ => None,
    }
}

impl FromStr for PointSelector {
    type Err = String;

    /// A duration counts back from the time of this call.
    fn from_str(text: &str) -> Result<Self, String> {
        let parse_age = || SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?);
        let time = parse_time(text).or_else(parse_age).map(|time| time.max(UNIX_EPOCH));
        (text.parse().ok().map(Self::Id))
            .or(time.map(Self::Time))
            .or((text == "latest").then_some(Self::Latest))
            .ok_or_else(|| {
                format!(
                    "point {text:?} is not an identifier from `pagegate history`, a time like \
                     2027-01-10T11:50:00Z, a duration ago like 20m, or `latest`"
                )
            })
    }
}
