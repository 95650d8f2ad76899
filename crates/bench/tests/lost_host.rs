//! Runs in which a host is lost during the load.

mod common;

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use common::{EXECUTABLE, Fixture, SMALL_WORKLOAD, format_event, parse_verified_report};
use rustix::process::{Pid, Signal, kill_process};

/// Runs three hosts that exchange and delete actors, and sends `signal` to one of them during the
/// load. After SIGHUP it starts a fourth, and sends that signal to a second. Returns the
/// coordinator's output.
fn run_with_lost_host(flags: &str, signal: Signal) -> Output {
    let workload = SMALL_WORKLOAD.to_owned()
        + &format_event("move", 0.2, [0.5, 1.0, 0.0])
        + &format_event("delete", 0.2, [0.2, 1.0, 0.3]);
    let fixture = Fixture::new(&workload);
    let flags = format!("--json --hosts 3 --listen 127.0.0.1:0 --duration 10s {flags}");
    let mut command = fixture.build_command(&flags);
    let mut coordinator = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(coordinator.stderr.take().unwrap()).lines().map(Result::unwrap);
    let address = lines.find_map(|line| Some(line.strip_prefix("listening on ")?.to_owned()));
    let mut command = Command::new(EXECUTABLE);
    command.args(["host", "--coordinator", &address.unwrap(), "--data-dir"]);
    command.arg(fixture.get_path("data"));
    let mut hosts = Vec::from([(); 3].map(|()| command.spawn().unwrap()));
    assert!(lines.any(|line| line == "running"));
    std::thread::sleep(Duration::from_millis(2300));
    kill_process(Pid::from_child(&hosts[0]), signal).unwrap();
    if signal == Signal::HUP {
        assert!(hosts[0].wait().unwrap().success());
        hosts.push(command.spawn().unwrap());
        assert!(lines.any(|line| line.ends_with("has joined")));
        kill_process(Pid::from_child(&hosts[1]), signal).unwrap();
    }
    let mut output = coordinator.wait_with_output().unwrap();
    output.stderr = lines.collect::<Vec<_>>().join("\n").into_bytes();
    for mut host in hosts {
        host.kill().unwrap();
        host.wait().unwrap();
    }
    output
}

#[test]
fn moves_and_verifies_the_actors_of_a_killed_or_silent_host() {
    for (signal, timeout) in
        [(Signal::KILL, "60s"), (Signal::STOP, "6s"), (Signal::KILL, "60s --placement affine")]
    {
        let output = run_with_lost_host(&format!("--host-timeout {timeout} --period-s 4"), signal);
        let report = parse_verified_report(&output);
        assert_eq!(report["lost_hosts"].as_array().unwrap().len(), 1);
        assert!(report["lost_hosts"][0]["actor_count"].as_u64().unwrap() > 0);
        assert!(report["interrupted_count"].as_u64().unwrap() > 0);
        assert_eq!(report["failed_count"], 0);
        let periods = report["periods"].as_array().unwrap().iter();
        let counts: Vec<u64> =
            periods.map(|it| it["ticket_ms"]["count"].as_u64().unwrap()).collect();
        assert_eq!(counts.len(), 3);
        assert_eq!(report["ticket_ms"]["count"], counts.iter().sum::<u64>());
    }
}

#[test]
fn restarted_hosts_hand_over_their_actors_without_a_missing_arrival() {
    let report = parse_verified_report(&run_with_lost_host("--watch-node 1", Signal::HUP));
    let [first, second] = &report["left_hosts"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(first["successor"].is_null());
    assert_eq!(second["successor"], first["host"]);
    assert_eq!((&report["interrupted_count"], &report["failed_count"]), (&0.into(), &0.into()));
    assert!(report["displaced_ms"]["count"].as_u64().unwrap() > 0);
    // Each of the three nodes has every database.
    assert_eq!(report["watched_ms"], report["ticket_ms"]);
}

#[test]
fn fails_on_a_lost_host_without_a_host_timeout() {
    let output = run_with_lost_host("", Signal::KILL);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("is lost"), "{output:?}");
    let mut lines = output.stderr.lines().map(Result::unwrap);
    let report: serde_json::Value =
        lines.find_map(|line| serde_json::from_str(&line).ok()).unwrap();
    assert!(report["error"].as_str().unwrap().contains("is lost"), "{report}");
    assert_eq!(report["verified"], false);
}

#[test]
fn a_deploy_hands_every_actor_to_the_successor() {
    for procedure in ["prefetch", "drain"] {
        // A late actor would open with an arrival of the warm-up, which the report omits.
        let flags =
            format!("--json --warmup 0s --duration 3s --deploy 0s --deploy-procedure {procedure}");
        let output = Fixture::new(SMALL_WORKLOAD).build_command(&flags).output().unwrap();
        let report = parse_verified_report(&output);
        assert_eq!(report["left_hosts"][0]["successor"], 1);
        assert_eq!(report["failed_count"], 0);
        assert_eq!(report["open_ms"]["count"], report["left_hosts"][0]["actor_count"]);
        assert_eq!(report["pause_ms"]["count"], report["open_ms"]["count"]);
        assert!(report["pause_ms"]["max"].as_f64() <= report["open_ms"]["max"].as_f64());
    }
}

#[test]
fn a_deploy_starts_after_the_warmup() {
    let report = Fixture::new(SMALL_WORKLOAD).run_verified("--warmup 2s --deploy 0s");
    assert!(report["left_hosts"][0]["start_s"].as_f64().unwrap() >= 0.0, "{report}");
    assert_eq!(report["left_hosts"][0]["successor"], 1);
    assert_eq!((&report["failed_count"], &report["warmup_failed_count"]), (&0.into(), &0.into()));
}
