//! Runs seeds of the simulation and prints what they reached.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use indicatif::ProgressBar;
use pagegate_replication::instrumentation::Bug;
use pagegate_simulation::{IS_INSTRUMENTED, RunOptions, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates hosts and storage nodes under faults, and checks every promise. Uses all cores, or
/// RAYON_NUM_THREADS of them.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Prints every event of one seed to standard error.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Runs the workload without faults.
    #[arg(long)]
    no_faults: bool,
    /// Runs a steady load on machines of limited speed, with the planner and one fault, and also
    /// checks the latency of tickets. Such a seed takes about five times as long.
    #[arg(long)]
    load: bool,
    /// Takes points of the archive under the workload and the faults, and checks each.
    #[arg(long, conflicts_with = "load")]
    points: bool,
    /// Sets wake times in some commits, and checks the listings of due databases.
    #[arg(long, conflicts_with = "load")]
    wake_times: bool,
    /// Moves every idle log to the index on disk.
    #[arg(long, conflicts_with = "load")]
    idle_logs: bool,
    /// Enables a deliberate bug, such as SkipFence.
    #[arg(long, value_parser = parse_bug)]
    bug: Option<Bug>,
}

fn parse_bug(name: &str) -> Result<Bug, String> {
    Bug::find_by_name(name).ok_or_else(|| format!("expected one of {:?}", Bug::ALL))
}

fn main() -> ExitCode {
    let Arguments { seed, count, trace, no_faults, load, points, wake_times, idle_logs, bug } =
        Arguments::parse();
    if !IS_INSTRUMENTED {
        eprintln!("the simulation needs debug assertions; build it with --profile simulation");
        return ExitCode::FAILURE;
    }
    let Some(end_seed) = seed.checked_add(count) else {
        eprintln!("--seed {seed} plus --count {count} exceeds {}", u64::MAX);
        return ExitCode::FAILURE;
    };
    if count > 1 {
        // The report has each message, and the replay of one seed shows its source location.
        std::panic::set_hook(Box::new(|_| ()));
    }
    let options = RunOptions {
        bug,
        is_fault_free: no_faults,
        is_traced: trace,
        has_load: load,
        has_points: points,
        has_wake_times: wake_times,
        evicts_logs: idle_logs,
    };
    let progress = if count > 1 { ProgressBar::new(count) } else { ProgressBar::hidden() };
    let start = Instant::now();
    let report = run_seeds(seed..end_seed, options, |report| {
        report.failures.iter().for_each(|failure| progress.println(failure.to_string()));
        progress.inc(1);
    });
    progress.finish_and_clear();
    println!("{report}, in {:.1?}", start.elapsed());
    if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
