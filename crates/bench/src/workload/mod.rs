//! Workload files, as `workloads/FORMAT.md` specifies them.

mod dry_run;
mod file;
mod generator;
mod program;
mod sql_text;

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};

use crate::random::{Stream, create_generator};
pub use dry_run::check_on_sqlite;
use file::WorkloadFile;
pub use file::{Action, Event, Rate, SizeRange};
pub use generator::Generator;
pub use program::Program;

/// The rate of an actor that runs only heavy transactions.
const HEAVY_TRANSACTIONS_PER_S: f64 = 0.25;
/// The rate of a quiet actor. That of the median room of `fleet.toml` is 0.85.
const QUIET_ARRIVALS_PER_S: f64 = 1.0;

/// Replacements for values of the file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overrides {
    pub actors: Option<u32>,
    pub max_size_mib: Option<u32>,
    pub rate_scale: Option<f64>,
    pub warmup_s: Option<f64>,
    pub duration_s: Option<f64>,
    pub heavy_actors: Option<u32>,
    pub heavy_transactions: Option<Vec<String>>,
    pub quiet_actors: Option<u32>,
    pub bursts: Option<Vec<Burst>>,
}

/// An interval in which every actor has at least `rate` arrivals per second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Burst {
    pub rate: f64,
    /// From the end of the warm-up.
    pub start_s: f64,
    pub duration_s: f64,
}

pub struct SeedStep {
    pub program: Program,
    pub per_mib: bool,
}

pub struct Transaction {
    pub name: String,
    pub program: Program,
    pub read_only: bool,
}

pub struct Invariant {
    pub name: String,
    pub program: Program,
}

/// A validated workload with its overrides applied.
pub struct Workload {
    pub name: String,
    pub warmup: Duration,
    pub duration: Duration,
    pub actors_per_host: u32,
    pub size_mib: SizeRange,
    size_factor: f64,
    pub rate: Rate,
    pub schema: Program,
    pub seed_steps: Vec<SeedStep>,
    pub transactions: Vec<Transaction>,
    pub weights: WeightedIndex<u64>,
    /// The number of heavy actors, which are the last ones.
    pub heavy_actor_count: u32,
    /// The weights of the heavy actors, if they run other transactions than the rest.
    pub heavy_weights: Option<WeightedIndex<u64>>,
    /// The number of quiet actors, which are the last ones.
    pub quiet_actor_count: u32,
    pub invariants: Vec<Invariant>,
    pub events: Vec<Event>,
}

impl Workload {
    /// Reads and parses the file at `path`. Also returns its text.
    pub fn from_file(path: &Path, overrides: &Overrides) -> Result<(Self, String)> {
        let load = || {
            let text = std::fs::read_to_string(path)?;
            let workload = Self::parse(&text, overrides)?;
            let file_name = path.file_name().unwrap_or_default().to_string_lossy();
            ensure!(
                file_name.strip_suffix(".toml") == Some(&workload.name),
                "name = {:?} must be the file name without .toml",
                workload.name
            );
            Ok((workload, text))
        };
        load().with_context(|| format!("workload {}", path.display()))
    }

    /// Checks every rule that needs no database; [`check_on_sqlite`] checks the others.
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self> {
        let mut file: WorkloadFile = toml::from_str(text)?;
        file.validate()?;
        file.apply_overrides(overrides);
        file.validate().context("after the command-line overrides")?;
        check_unique_names("transaction", file.transaction.iter().map(|entry| &entry.name))?;
        check_unique_names("invariant", file.invariant.iter().map(|entry| &entry.name))?;

        let mut seed_steps = Vec::new();
        for (index, step) in file.seed.iter().enumerate() {
            let program = Program::compile(&step.sql, &step.params)
                .with_context(|| format!("seed step {}", index + 1))?;
            seed_steps.push(SeedStep { program, per_mib: step.per_mib });
        }
        let mut transactions = Vec::new();
        for entry in &file.transaction {
            let program = Program::compile(&entry.sql, &entry.params)
                .with_context(|| format!("transaction {:?}", entry.name))?;
            let (name, read_only) = (entry.name.clone(), entry.read_only);
            transactions.push(Transaction { name, program, read_only });
        }
        let mut invariants = Vec::new();
        for entry in &file.invariant {
            let program = Program::compile(std::slice::from_ref(&entry.sql), &Default::default())
                .with_context(|| format!("invariant {:?}", entry.name))?;
            invariants.push(Invariant { name: entry.name.clone(), program });
        }
        let heavy_names = overrides.heavy_transactions.as_deref().unwrap_or_default();
        for name in heavy_names {
            let is_defined = transactions.iter().any(|entry| entry.name == *name);
            ensure!(
                is_defined,
                "--heavy-transaction {name:?} is not a transaction of the workload"
            );
        }
        let build_weights = |is_heavy| {
            let weights = file.transaction.iter().map(|entry| {
                if heavy_names.contains(&entry.name) == is_heavy { entry.weight } else { 0 }
            });
            WeightedIndex::new(weights).context("transaction weights")
        };
        Ok(Self {
            warmup: Duration::from_secs_f64(file.warmup_s),
            duration: Duration::from_secs_f64(file.duration_s),
            actors_per_host: file.actors_per_host,
            size_mib: file.size_mib,
            size_factor: file.size_factor.unwrap_or(1.0),
            rate: file.rate,
            schema: Program::compile_without_parameters(&file.schema).context("schema")?,
            seed_steps,
            transactions,
            weights: build_weights(false)?,
            heavy_actor_count: overrides.heavy_actors.unwrap_or(0),
            heavy_weights: (!heavy_names.is_empty()).then(|| build_weights(true)).transpose()?,
            quiet_actor_count: overrides.quiet_actors.unwrap_or(0),
            invariants,
            events: file.event,
            name: file.name,
        })
    }

    pub fn compute_size_mib(&self, actor: u32) -> f64 {
        f64::from(self.compute_scale(actor)) * self.size_factor
    }

    /// Returns `actor`'s `:scale`.
    pub fn compute_scale(&self, actor: u32) -> u32 {
        let SizeRange { min, max, skew } = self.size_mib;
        let position = (f64::from(actor + 1) * 0.618_033_988_749_894_9).fract();
        (f64::from(min) + f64::from(max - min) * position.powf(skew) + 0.5).floor() as u32
    }

    /// Returns the actor with the smallest database among the first `actors_per_host`.
    pub fn find_smallest_actor(&self) -> u32 {
        (0..self.actors_per_host).min_by_key(|&actor| self.compute_scale(actor)).unwrap_or(0)
    }

    pub fn is_heavy(&self, actor: u32, actor_count: u32) -> bool {
        actor + self.heavy_actor_count >= actor_count
    }

    pub fn is_quiet(&self, actor: u32, actor_count: u32) -> bool {
        actor + self.quiet_actor_count >= actor_count
    }

    /// Draws values for `transaction`, whichever transaction the schedule has at `sequence`.
    pub fn draw_sample_values(
        &self,
        transaction: &Transaction,
        seed: u64,
        actor: u32,
        sequence: u64,
    ) -> Vec<Value> {
        let mut random = create_generator(seed, Stream::Transaction, actor, sequence);
        transaction.program.draw_values(&mut random, actor, self.compute_scale(actor), sequence)
    }

    /// Returns `actor`'s arrivals per second outside bursts.
    pub fn compute_base_rate(&self, actor: u32, actor_count: u32) -> f64 {
        if self.heavy_weights.is_some() && self.is_heavy(actor, actor_count) {
            return HEAVY_TRANSACTIONS_PER_S;
        }
        if self.is_quiet(actor, actor_count) {
            return QUIET_ARRIVALS_PER_S;
        }
        let Rate { max, head, exponent } = self.rate;
        max * (head * f64::from(actor_count) / (f64::from(actor) + 0.5)).min(1.0).powf(exponent)
    }

    /// Returns a statement cache capacity that holds every transaction, with `BEGIN` and `COMMIT`.
    pub fn compute_statement_cache_capacity(&self) -> usize {
        8 + self.transactions.iter().map(|entry| entry.program.get_statement_count()).sum::<usize>()
    }
}

fn check_unique_names<'a>(kind: &str, names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = HashSet::new();
    for name in names {
        ensure!(seen.insert(name), "{kind} name {name:?} is not unique");
    }
    Ok(())
}
