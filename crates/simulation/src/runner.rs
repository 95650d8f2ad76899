//! Runs seeds, and sums what they reached.

mod load_seed;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use pagegate_replication::instrumentation::Bug;
use rayon::prelude::*;

use crate::{Profile, Simulation, set_bug, take_branch_counts};

#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    pub bug: Option<Bug>,
    pub is_fault_free: bool,
    pub is_traced: bool,
    /// Selects the seeds that check progress under load, and not those that check safety alone.
    pub has_load: bool,
    /// Selects the seeds that take points of the archive.
    pub has_points: bool,
    /// Adds wake times and their listings to the workload.
    pub has_wake_times: bool,
    /// Makes the nodes move every idle log to their index.
    pub evicts_logs: bool,
}

/// A failed check or a panic of the production code.
#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
    options: RunOptions,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, message, options } = self;
        writeln!(formatter, "seed {seed} failed: {message}")?;
        write!(
            formatter,
            "  replay: cargo run --profile simulation -p pagegate-simulation -- --seed {seed} --trace"
        )?;
        if let Some(bug) = options.bug {
            write!(formatter, " --bug {bug:?}")?;
        }
        write!(formatter, "{}", if options.has_load { " --load" } else { "" })?;
        write!(formatter, "{}", if options.has_points { " --points" } else { "" })?;
        write!(formatter, "{}", if options.has_wake_times { " --wake-times" } else { "" })?;
        write!(formatter, "{}", if options.evicts_logs { " --idle-logs" } else { "" })?;
        write!(formatter, "{}", if options.is_fault_free { " --no-faults" } else { "" })
    }
}

/// The result of any number of seeds.
#[derive(Clone, Debug, Default)]
pub struct Report {
    pub seed_count: u64,
    pub simulated_time: Duration,
    /// The sum of the seeds' digests. Equal runs have equal digests.
    pub digest: u64,
    /// For each fault and branch: how often it was reached, and by how many seeds.
    pub branch_counts: BTreeMap<&'static str, (u64, u64)>,
    pub failures: Vec<Failure>,
}

impl Report {
    fn merge(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        self.simulated_time += other.simulated_time;
        self.digest = self.digest.wrapping_add(other.digest);
        for (name, (count, seed_count)) in other.branch_counts {
            let total = self.branch_counts.entry(name).or_default();
            *total = (total.0 + count, total.1 + seed_count);
        }
        self.failures.extend(other.failures);
        self
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<52} {:>12} {:>9}", "fault or branch", "count", "seeds")?;
        for (name, (count, seed_count)) in &self.branch_counts {
            writeln!(formatter, "{name:<52} {count:>12} {seed_count:>9}")?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(formatter, "{failure}"))?;
        write!(
            formatter,
            "{} seeds, {} failed, {:.1} simulated hours, digest {:016x}",
            self.seed_count,
            self.failures.len(),
            self.simulated_time.as_secs_f64() / 3600.0,
            self.digest
        )
    }
}

/// Runs one seed on the current thread.
pub fn run_seed(seed: u64, options: RunOptions) -> Report {
    let mut profile = if options.has_load {
        load_seed::draw_profile(seed)
    } else if options.has_points {
        Profile::from_point_seed(seed)
    } else {
        Profile::from_seed(seed)
    };
    if options.has_wake_times {
        profile.action_weights.push((crate::Action::ListDue, 15));
    }
    if options.evicts_logs {
        profile.storage.max_resident_log_count = 0;
        profile.storage.scarce_log_count = [0, 3, usize::MAX][(seed % 3) as usize];
        // A log is idle only after a pass of the comparison with its peers, which takes seconds.
        profile.max_step_interval = profile.max_step_interval.max(Duration::from_millis(800));
        if profile.max_page_count <= 64 && !options.has_points {
            profile.database_count = profile.database_count.max(8);
        }
    }
    if options.is_fault_free {
        profile.remove_faults();
    }
    if options.is_traced {
        eprintln!("{profile:?}");
    }
    set_bug(options.bug);
    take_branch_counts();
    let result = catch_unwind(AssertUnwindSafe(|| {
        let mut simulation = Simulation::new(profile, seed, options.is_traced);
        if options.has_load {
            simulation.run_load_seed(options.is_fault_free);
        } else if options.has_points {
            simulation.run_point_seed();
        } else {
            simulation.run_random_steps();
            simulation.check_recovery();
        }
        (simulation.get_time(), simulation.get_digest())
    }));
    set_bug(None);
    let counts = take_branch_counts().into_iter().map(|(name, count)| (name, (count, 1)));
    let mut report = Report { seed_count: 1, branch_counts: counts.collect(), ..Report::default() };
    match result {
        Ok(summary) => (report.simulated_time, report.digest) = summary,
        Err(payload) => {
            let literal = payload.downcast_ref::<&str>().map(|text| (*text).to_owned());
            let message = payload.downcast_ref::<String>().cloned().or(literal).unwrap_or_default();
            report.failures.push(Failure { seed, message, options });
        }
    }
    report
}

/// Runs `seeds` on all cores, and calls `on_result` after each.
pub fn run_seeds(
    seeds: Range<u64>,
    options: RunOptions,
    on_result: impl Fn(&Report) + Sync,
) -> Report {
    let reports = seeds.into_par_iter().map(|seed| run_seed(seed, options));
    reports.inspect(|report| on_result(report)).reduce(Report::default, Report::merge)
}
