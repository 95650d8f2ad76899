//! The distributions and the determinism of arrivals, events and parameter values.

mod common;

use std::collections::BTreeSet;

use common::{
    SMALL_WORKLOAD, build_schedule, edit_workload, format_event, get_workloads_directory,
};
use pagegate_bench::schedule::{Cursor, NANOS_PER_SECOND, Schedule, Step};
use pagegate_bench::workload::{Overrides, Workload};
use rusqlite::types::Value;

const DRAW_COUNT: u64 = 40_000;

fn list_steps(schedule: &Schedule, actor: u32) -> Vec<Step> {
    let mut cursor = Cursor::default();
    let steps = std::iter::repeat_with(|| schedule.advance_cursor(actor, &mut cursor));
    steps.take_while(|step| *step != Step::End).collect()
}

fn list_arrival_times_s(schedule: &Schedule, actor: u32) -> Vec<f64> {
    let get_time = |step| match step {
        Step::Arrival { time_ns, .. } => Some(time_ns as f64 / 1e9),
        _ => None,
    };
    list_steps(schedule, actor).into_iter().filter_map(get_time).collect()
}

/// Allows five standard deviations of a Poisson count.
#[track_caller]
fn assert_count_is_near(count: usize, expected: f64) {
    assert!((count as f64 - expected).abs() <= 5.0 * expected.sqrt(), "{count} is not {expected}");
}

/// Returns the values of `:amount` for about three quarters of `DRAW_COUNT` arrivals.
fn draw_values(generator: &str) -> Vec<Value> {
    let text = edit_workload(r#"kind = "int", min = 1, max = 9"#, generator);
    let schedule = build_schedule(&text, 1, 1);
    let requests = (1..=DRAW_COUNT).map(|sequence| schedule.draw_request(0, sequence));
    let appends = requests.filter(|request| request.transaction_index == 0);
    appends.map(|request| request.values[2].clone()).collect()
}

/// Checks that `classes` has each of `0..weights.len()` in proportion to its weight.
#[track_caller]
fn assert_frequencies(classes: impl Iterator<Item = usize>, weights: &[f64]) {
    let mut counts = vec![0; weights.len()];
    classes.for_each(|class| counts[class] += 1);
    let scale = counts.iter().sum::<usize>() as f64 / weights.iter().sum::<f64>();
    assert!(scale > 10.0);
    counts
        .iter()
        .zip(weights)
        .for_each(|(count, weight)| assert_count_is_near(*count, weight * scale));
}

#[test]
fn draws_numbers_with_their_distributions() {
    let get_offset = |value| match value {
        Value::Integer(value) => (value + 2) as usize,
        Value::Real(value) => (value + 2.0).floor() as usize,
        other => panic!("{other:?} is not a number"),
    };
    for (generator, weights) in [
        (r#"kind = "int", min = -2, max = 1"#, [1.0; 4]),
        (r#"kind = "float", min = -2, max = 2"#, [1.0; 4]),
        (r#"kind = "zipf", min = -2, max = 1, exponent = 0"#, [1.0; 4]),
        (r#"kind = "zipf", min = -2, max = 1, exponent = 1"#, [12.0, 6.0, 4.0, 3.0]),
        (r#"kind = "zipf", min = -2, max = 1, exponent = 2"#, [144.0, 36.0, 16.0, 9.0]),
    ] {
        assert_frequencies(draw_values(generator).into_iter().map(get_offset), &weights);
    }
}

#[test]
fn draws_uniform_text_and_blobs() {
    for (kind, first_byte, byte_count) in [("text", b'a', 26), ("blob", 0, 256)] {
        let values = draw_values(&format!("kind = \"{kind}\", min = 2, max = 5"));
        let get_bytes = |value| match (kind, value) {
            ("text", Value::Text(text)) => text.into_bytes(),
            ("blob", Value::Blob(bytes)) => bytes,
            other => panic!("unexpected {other:?}"),
        };
        let values: Vec<_> = values.into_iter().map(get_bytes).collect();
        assert_frequencies(values.iter().map(|bytes| bytes.len() - 2), &[1.0; 4]);
        let bytes = values.iter().flatten().map(|byte| usize::from(byte - first_byte));
        assert_frequencies(bytes, &vec![1.0; byte_count]);
    }
}

#[test]
fn selects_transactions_by_weight_and_numbers_all_arrivals() {
    let schedule = build_schedule(SMALL_WORKLOAD, 1, 1);
    let requests: Vec<_> =
        (1..=DRAW_COUNT).map(|number| schedule.draw_request(4, number)).collect();
    assert_frequencies(requests.iter().map(|request| request.transaction_index), &[3.0, 1.0]);
    for (number, request) in (1..).zip(&requests) {
        assert_eq!(request.values[0], Value::Integer(4));
        assert!(request.transaction_index == 1 || request.values[3] == Value::Integer(number));
    }
}

#[test]
fn matches_the_documented_sizes_and_rates_of_the_fleet() {
    let path = common::get_workloads_directory().join("fleet.toml");
    let workload = build_schedule(&std::fs::read_to_string(path).unwrap(), 1, 1).workload;
    let mut sizes: Vec<u32> = (0..2000).map(|actor| workload.compute_scale(actor)).collect();
    sizes.sort();
    assert_eq!((sizes[0], sizes[1000], sizes[1999]), (5, 12, 60));
    assert_eq!((f64::from(sizes.iter().sum::<u32>()) / 102.4).round(), 366.0);
    let total_rate: f64 = (0..2000).map(|actor| workload.compute_base_rate(actor, 2000)).sum();
    assert_eq!((total_rate / 100.0).round(), 168.0);
}

#[test]
fn reproduces_a_seed_and_separates_seeds_and_actors() {
    let text = SMALL_WORKLOAD.to_owned() + &format_event("move", 0.5, [0.0, 0.3, 0.1]);
    let describe = |seed, actor| {
        let schedule = build_schedule(&text, seed, 3);
        let draw_values = |sequence| schedule.draw_request(actor, sequence).values.split_off(2);
        (list_steps(&schedule, actor), (1..50).map(draw_values).collect::<Vec<_>>())
    };
    assert_eq!(describe(1, 0), describe(1, 0));
    for other in [describe(2, 0), describe(1, 1)] {
        assert!(other.0 != describe(1, 0).0 && other.1 != describe(1, 0).1);
    }
}

#[test]
fn spaces_arrivals_exponentially() {
    let schedule = build_schedule(&edit_workload("duration_s = 2", "duration_s = 999.5"), 1, 1);
    let times = list_arrival_times_s(&schedule, 0);
    assert_count_is_near(times.len(), 50_000.0);
    assert!(*times.last().unwrap() < 1000.0);
    let quartiles =
        times.windows(2).map(|pair| (4.0 * (50.0 * (pair[0] - pair[1])).exp()) as usize);
    assert_frequencies(quartiles, &[1.0; 4]);
}

#[test]
fn runs_at_the_highest_active_burst_rate() {
    let text = edit_workload("duration_s = 2", "duration_s = 49.5")
        + &format_event("burst", 1.0, [10.0, 100.0, 20.0])
        + "rate = 400"
        + &format_event("burst", 1.0, [20.0, 100.0, 20.0])
        + "rate = 200"
        + &format_event("burst", 1.0, [0.0, 100.0, 50.0])
        + "rate = 1";
    let times = list_arrival_times_s(&build_schedule(&text, 1, 1), 0);
    for (decade, rate) in [50.0, 400.0, 400.0, 200.0, 50.0].into_iter().enumerate() {
        let count = times.iter().filter(|&&time| (time / 10.0) as usize == decade).count();
        assert_count_is_near(count, rate * 10.0);
    }
}

#[test]
fn pauses_for_a_reopen_and_ignores_firings_inside_it() {
    let text = SMALL_WORKLOAD.to_owned()
        + &format_event("reopen", 1.0, [1.0, 100.0, 1.0])
        + &format_event("move", 1.0, [1.0, 0.75, 0.0]);
    let schedule = build_schedule(&text, 1, 2);
    let steps = list_steps(&schedule, 0);
    let is_close = |step: &&Step| matches!(step, Step::Close { .. });
    assert_eq!(steps.iter().filter(is_close).count(), 1);
    let index = steps.iter().position(|step| is_close(&step)).unwrap();
    assert_eq!(steps[index], Step::Close { time_ns: NANOS_PER_SECOND, destination: None });
    let opening = Step::Arrival { time_ns: 2 * NANOS_PER_SECOND, sequence: index as u64 + 1 };
    assert_eq!(steps[index + 1], opening);
    assert!(steps.len() > index + 2 && list_arrival_times_s(&schedule, 0).is_sorted());
}

#[test]
fn moves_the_selected_fraction_to_other_hosts() {
    let text = SMALL_WORKLOAD.to_owned() + &format_event("move", 0.25, [0.0, 0.25, 0.0]);
    let schedule = build_schedule(&text, 1, 3);
    assert!((0..3).all(|host| schedule.list_initial_actors(host).len() == 6));
    let mut moves = Vec::new();
    for actor in 0..schedule.get_actor_count() {
        let mut host = schedule.get_initial_host(actor);
        for step in list_steps(&schedule, actor) {
            if let Step::Close { destination, .. } = step {
                moves.push((host, destination.unwrap()));
                host = destination.unwrap();
            }
        }
    }
    // Ten firings select round(0.25 * 18) = 5 actors each.
    assert_eq!(moves.len(), 50);
    assert_eq!(BTreeSet::from_iter(moves), [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].into());
}

#[test]
fn heavy_actors_alone_run_heavy_transactions_and_move() {
    let overrides = Overrides {
        actors: Some(10),
        heavy_actors: Some(2),
        heavy_transactions: Some(vec!["read_account".to_owned()]),
        ..Default::default()
    };
    let path = get_workloads_directory().join("mass-moves.toml");
    let schedule =
        Schedule::build(Workload::from_file(&path, &overrides).unwrap().0, 1, 1, None).unwrap();
    let mut move_count = 0;
    for actor in 0..10 {
        let is_heavy = actor >= 8;
        for sequence in 1..100 {
            let request = schedule.draw_request(actor, sequence);
            assert_eq!(request.transaction_index, usize::from(is_heavy));
        }
        let steps = list_steps(&schedule, actor);
        let count = steps.iter().filter(|step| matches!(step, Step::Close { .. })).count();
        assert!(is_heavy || count == 0);
        move_count += count;
    }
    assert_eq!(move_count, 3);
}

#[test]
fn affine_actors_start_on_the_host_of_their_key_and_move_nearby() {
    let text = SMALL_WORKLOAD.to_owned() + &format_event("move", 0.5, [0.0, 0.1, 0.0]);
    let workload = Workload::parse(&text, &Overrides::default()).unwrap();
    let schedule = Schedule::build(workload, 1, 20, Some("room/")).unwrap();
    let mut move_count = 0;
    for actor in 0..schedule.get_actor_count() {
        let name: pagegate::DatabaseName = format!("room/{actor}").parse().unwrap();
        let home_host = name.select_host(20.try_into().unwrap());
        assert_eq!(schedule.get_initial_host(actor), home_host);
        let mut current_host = home_host;
        for step in list_steps(&schedule, actor) {
            if let Step::Close { destination: Some(host), .. } = step {
                assert!(host != current_host && host.abs_diff(home_host) <= 4, "actor {actor}");
                (current_host, move_count) = (host, move_count + 1);
            }
        }
    }
    assert!(move_count > schedule.get_actor_count());
}
