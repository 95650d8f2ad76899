//! Faults during a cluster's first start, where few of the ordinary seeds have any.

use std::panic::catch_unwind;
use std::time::Duration;

use pagegate_simulation::{Fault, Profile, Simulation, Termination};
use rayon::prelude::*;

/// Runs the profile of `seed` with frequent faults, of the kinds that let two members draw a marker.
fn run_faults_at_first_start(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut profile = Profile::from_seed(seed);
    profile.exceeds_failure_model = false;
    (profile.database_count, profile.max_page_count) = (profile.database_count.min(2), 2);
    (profile.step_count, profile.fault_probability) = (random.u32(10..60), 0.6);
    profile.max_step_interval = Duration::from_millis(10 << random.u32(..4));
    profile.max_restart_delay = Some(Duration::from_millis(10 << random.u32(..6)));
    let faults = [
        Fault::DeclareIntact,
        Fault::Terminate(Termination::PowerLoss),
        Fault::PartitionLink,
        Fault::PauseNode,
        Fault::RollBack,
        Fault::Wipe,
    ];
    profile.fault_weights = faults.map(|fault| (fault, random.u32(..4).pow(2))).to_vec();
    profile.fault_weights[0].1 += 1;
    let mut simulation = Simulation::new(profile, seed, std::env::var_os("TRACE").is_some());
    simulation.run_random_steps();
    simulation.check_recovery();
}

#[test]
fn faults_at_the_first_start_stop_no_shard_and_make_no_intact_disk_lose_state() {
    let get_number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first_seed = get_number("FIRST_SEED").unwrap_or(0);
    let seeds = first_seed..first_seed + get_number("LOSS_SEED_COUNT").unwrap_or(1200);
    let has_failed = |seed: &u64| catch_unwind(|| run_faults_at_first_start(*seed)).is_err();
    let failed_seeds: Vec<_> = seeds.into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

/// After two declarations and a rollback, a disk without records has used one incarnation under each
/// of two markers.
#[test]
fn a_disk_that_has_reused_an_incarnation_reports_no_lost_state() {
    run_faults_at_first_start(246_772);
}
