//! The TOML structure of a workload, and the ranges of its values.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use super::generator::GeneratorEntry;
use super::{Burst, Overrides};

/// The largest time in a workload, 30 days. It keeps nanosecond arithmetic within `u64`.
const MAX_TIME_S: f64 = 30.0 * 86_400.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkloadFile {
    format: i64,
    pub name: String,
    #[serde(rename = "description")]
    _description: String,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub actors_per_host: u32,
    pub size_mib: SizeRange,
    pub size_factor: Option<f64>,
    pub rate: Rate,
    pub schema: Vec<String>,
    pub seed: Vec<SeedEntry>,
    pub transaction: Vec<TransactionEntry>,
    pub invariant: Vec<InvariantEntry>,
    #[serde(default)]
    pub event: Vec<Event>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeRange {
    pub min: u32,
    pub max: u32,
    pub skew: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    pub max: f64,
    pub head: f64,
    pub exponent: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeedEntry {
    pub sql: Vec<String>,
    #[serde(default)]
    pub params: BTreeMap<String, GeneratorEntry>,
    #[serde(default)]
    pub per_mib: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionEntry {
    pub name: String,
    pub weight: u64,
    pub sql: Vec<String>,
    #[serde(default)]
    pub params: BTreeMap<String, GeneratorEntry>,
    #[serde(default)]
    pub read_only: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvariantEntry {
    pub name: String,
    pub sql: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Burst,
    Reopen,
    Move,
    Delete,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub action: Action,
    pub start_s: f64,
    pub interval_s: f64,
    pub fraction: f64,
    pub duration_s: f64,
    /// Present exactly for [`Action::Burst`].
    pub rate: Option<f64>,
}

impl WorkloadFile {
    pub fn validate(&self) -> Result<()> {
        ensure!(self.format == 1, "format = {} is not supported; expected 1", self.format);
        check_time("warmup_s", self.warmup_s)?;
        check_time("duration_s", self.duration_s)?;
        check_positive("duration_s", self.duration_s)?;
        check_positive("actors_per_host", self.actors_per_host.into())?;
        let SizeRange { min, max, skew } = self.size_mib;
        ensure!(
            1 <= min && min <= max,
            "size_mib must have 1 <= min <= max, but min = {min} and max = {max}"
        );
        check_positive("size_mib.skew", skew)?;
        check_fraction("size_factor", self.size_factor.unwrap_or(1.0))?;
        check_positive("rate.max", self.rate.max)?;
        check_fraction("rate.head", self.rate.head)?;
        check_non_negative("rate.exponent", self.rate.exponent)?;
        for (index, step) in self.seed.iter().enumerate() {
            ensure!(!step.sql.is_empty(), "seed step {}: sql is empty", index + 1);
        }
        ensure!(!self.transaction.is_empty(), "at least one [[transaction]] is required");
        for TransactionEntry { name, weight, sql, .. } in &self.transaction {
            ensure!(*weight > 0, "transaction {name:?}: weight = 0 must be positive");
            ensure!(!sql.is_empty(), "transaction {name:?}: sql is empty");
        }
        for (index, event) in self.event.iter().enumerate() {
            event.validate().with_context(|| format!("event {}", index + 1))?;
        }
        Ok(())
    }

    pub fn apply_overrides(&mut self, overrides: &Overrides) {
        self.actors_per_host = overrides.actors.unwrap_or(self.actors_per_host);
        self.warmup_s = overrides.warmup_s.unwrap_or(self.warmup_s);
        self.duration_s = overrides.duration_s.unwrap_or(self.duration_s);
        self.size_mib.max = overrides.max_size_mib.unwrap_or(self.size_mib.max);
        self.size_mib.min = self.size_mib.min.min(self.size_mib.max);
        let rate_scale = overrides.rate_scale.unwrap_or(1.0);
        self.rate.max *= rate_scale;
        for event in &mut self.event {
            event.rate = event.rate.map(|rate| rate * rate_scale);
        }
        for &Burst { rate, start_s, duration_s } in overrides.bursts.iter().flatten() {
            self.event.push(Event {
                action: Action::Burst,
                start_s: self.warmup_s + start_s,
                interval_s: 2.0 * MAX_TIME_S,
                fraction: 1.0,
                duration_s,
                rate: Some(rate),
            });
        }
    }
}

impl Event {
    fn validate(&self) -> Result<()> {
        check_time("start_s", self.start_s)?;
        check_positive("interval_s", self.interval_s)?;
        check_fraction("fraction", self.fraction)?;
        check_time("duration_s", self.duration_s)?;
        match (self.action, self.rate) {
            (Action::Burst, Some(rate)) => check_positive("rate", rate),
            (Action::Burst, None) => bail!("action \"burst\" requires rate"),
            (_, Some(_)) => bail!("rate is allowed only for action \"burst\""),
            (_, None) => Ok(()),
        }
    }
}

fn check_time(key: &str, value: f64) -> Result<()> {
    ensure!((0.0..=MAX_TIME_S).contains(&value), "{key} = {value} must be in [0, {MAX_TIME_S}]");
    Ok(())
}

fn check_positive(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value > 0.0, "{key} = {value} must be finite and positive");
    Ok(())
}

pub fn check_non_negative(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value >= 0.0, "{key} = {value} must be finite and at least 0");
    Ok(())
}

fn check_fraction(key: &str, value: f64) -> Result<()> {
    ensure!(value > 0.0 && value <= 1.0, "{key} = {value} must be in (0, 1]");
    Ok(())
}
