//! Runs the model check's scenarios.

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[cfg(not(debug_assertions))]
fn main() -> ExitCode {
    eprintln!("the model check needs debug assertions; build it with `--profile simulation`");
    ExitCode::FAILURE
}

#[cfg(debug_assertions)]
fn main() -> ExitCode {
    use std::num::NonZeroUsize;
    use std::time::Duration;

    use clap::Parser;
    use pagegate_model_check::{
        CheckOptions, IdentityScenario, Scenario, check_identity, check_scenario, find_scenario,
        list_large_scenarios, list_small_scenarios,
    };

    /// Exhaustively checks the replication protocol within each scenario's bounds. Exits with 0
    /// only if every search is complete, finds no violation and reaches its goals.
    #[derive(Parser)]
    struct Arguments {
        /// The scenarios to check. The default is the set that the tests run.
        #[arg(value_parser = find_scenario)]
        scenarios: Vec<Scenario>,
        /// Checks the scenarios with larger bounds.
        #[arg(long, conflicts_with = "scenarios")]
        large: bool,
        /// Checks the operator's commands instead, with larger bounds than the tests do.
        #[arg(long, conflicts_with_all = ["scenarios", "large", "list"])]
        identity: bool,
        /// Prints the bounds instead of checking.
        #[arg(long)]
        list: bool,
        #[arg(long, default_value = "4")]
        threads: NonZeroUsize,
        /// Finds shorter counterexamples, with more memory.
        #[arg(long)]
        breadth_first: bool,
        /// Truncates each search after this many seconds.
        #[arg(long)]
        timeout_s: Option<u32>,
    }

    let arguments = Arguments::parse();
    let mut has_passed = true;
    for scenario in IdentityScenario::ALL.into_iter().filter(|_| arguments.identity) {
        let budget = scenario.get_budget(true);
        let report = check_identity(scenario, budget, None, arguments.threads.get());
        println!("{scenario:?}: {budget:?}\n  {report:?}");
        has_passed &= report.has_passed();
    }
    let scenarios = match arguments.scenarios {
        _ if arguments.identity => Vec::new(),
        _ if arguments.large => list_large_scenarios(),
        scenarios if scenarios.is_empty() => list_small_scenarios(),
        scenarios => scenarios,
    };
    let options = CheckOptions {
        bug: None,
        thread_count: arguments.threads.get(),
        is_breadth_first: arguments.breadth_first,
        timeout: arguments.timeout_s.map(|seconds| Duration::from_secs(seconds.into())),
    };
    for scenario in scenarios {
        if arguments.list {
            let Scenario {
                name,
                has_unlimited_duplicates,
                faulty_nodes,
                budget,
                replacements,
                hosts,
                ..
            } = scenario;
            println!("{name}\n  has_unlimited_duplicates: {has_unlimited_duplicates}");
            println!("  faulty_nodes: {faulty_nodes:?}\n  {budget:?}");
            println!("  replacements: {replacements:?}");
            hosts.iter().for_each(|plan| println!("  {plan:?}"));
        } else {
            let report = check_scenario(scenario, options);
            println!("{report}");
            has_passed &= report.has_passed();
        }
    }
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
