//! The `--fault` flag.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// Every node stops processing requests.
    Stall,
    /// One node gets SIGKILL and is restarted.
    KillNode,
    /// One node gets SIGSTOP and then SIGCONT.
    PauseNode,
}

/// A fault such as `stall@10s+5s`. It is serialized as it was written.
#[derive(Clone, Debug, Serialize)]
#[serde(into = "String")]
pub struct FaultOption {
    text: String,
    pub kind: FaultKind,
    /// From the end of the warm-up.
    pub start: Duration,
    pub length: Duration,
}

/// Splits `VALUE@START+LENGTH`.
pub fn split_timed_value(text: &str) -> Option<(&str, Duration, Duration)> {
    let (value, times) = text.split_once('@')?;
    let (start, length) = times.split_once('+')?;
    let [start, length] = [start, length].map(|time| humantime::parse_duration(time).ok());
    Some((value, start?, length?))
}

impl FromStr for FaultOption {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (kind, start, length) = split_timed_value(text)?;
            let kind = match kind {
                "stall" => FaultKind::Stall,
                "kill-node" => FaultKind::KillNode,
                "pause-node" => FaultKind::PauseNode,
                _ => return None,
            };
            Some(Self { text: text.to_owned(), kind, start, length })
        };
        let usage = "expected stall, kill-node or pause-node with @START+LENGTH, like stall@10s+5s";
        parse().ok_or_else(|| usage.to_owned())
    }
}

impl From<FaultOption> for String {
    fn from(fault: FaultOption) -> Self {
        fault.text
    }
}

/// The start or the end of a fault.
pub struct FaultStep {
    /// From the end of the warm-up.
    pub time: Duration,
    pub is_start: bool,
    pub kind: FaultKind,
    pub length: Duration,
    pub node_index: usize,
}

/// Orders the starts and ends of `faults`. Kills and pauses go to nodes 0, 1, 2 and so on in turn.
pub fn plan_faults(
    faults: &[FaultOption],
    node_count: usize,
    duration: Duration,
) -> Result<Vec<FaultStep>> {
    let mut faults = faults.to_vec();
    faults.sort_by_key(|fault| fault.start);
    let mut recovery_times = vec![Duration::ZERO; node_count];
    let mut node_index = 0;
    let mut steps = Vec::new();
    for FaultOption { text, kind, start, length } in faults {
        ensure!(start < duration, "--fault {text} starts after the duration of {duration:?}");
        ensure!(length.as_secs() < 86_400, "--fault {text} must be shorter than one day");
        for (time, is_start) in [(start, true), (start + length, false)] {
            steps.push(FaultStep { time, is_start, kind, length, node_index });
        }
        if kind != FaultKind::Stall {
            let recovery_time = std::mem::replace(&mut recovery_times[node_index], start + length);
            ensure!(recovery_time <= start, "--fault {text} overlaps another on node {node_index}");
            node_index = (node_index + 1) % node_count;
        }
    }
    steps.sort_by_key(|step| step.time);
    Ok(steps)
}
