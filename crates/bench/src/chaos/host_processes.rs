//! The host processes of a run on one machine. Each has a process group, with its driver.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use rustix::time::{ClockId, clock_gettime};
use tokio::process::{Child, Command};

use super::history::{Failure, Response, read_history};
use super::messages::MESSAGE_HISTORY_NAME;
use super::options::LoadOptions;

/// Returns the time on the clock of the histories.
pub(super) fn read_monotonic_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

pub(super) struct HostProcesses {
    cluster_path: PathBuf,
    directory: PathBuf,
    clock_id: u64,
    load: LoadOptions,
    /// The driver of each host, or `None` for the Rust library.
    drivers: Vec<Option<String>>,
    children: Vec<Option<Child>>,
    /// When each host last started, on the clock of the histories.
    start_times: Vec<Duration>,
}

impl HostProcesses {
    pub fn start(
        drivers: Vec<Option<String>>,
        cluster_path: PathBuf,
        directory: &Path,
        clock_id: u64,
        load: LoadOptions,
    ) -> Result<Self> {
        let children = drivers.iter().map(|_| None).collect();
        let (directory, start_times) = (directory.into(), vec![Duration::ZERO; drivers.len()]);
        let mut hosts =
            Self { cluster_path, directory, clock_id, load, drivers, children, start_times };
        (0..hosts.get_host_count()).try_for_each(|index| hosts.start_host(index))?;
        Ok(hosts)
    }

    pub fn get_host_count(&self) -> usize {
        self.children.len()
    }

    pub fn list_history_paths(&self) -> Vec<PathBuf> {
        let get_path = |index| self.directory.join(format!("host-{index}.jsonl"));
        (0..self.get_host_count()).map(get_path).collect()
    }

    pub fn start_host(&mut self, index: usize) -> Result<()> {
        // A restarted host must not repeat the operations of its predecessor.
        self.load.seed = self.load.seed.wrapping_add(1 << 20);
        let LoadOptions { seed, databases, rate, name_prefix, has_messages } = &self.load;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["chaos", "host", "--duration=1year", "--cluster"]).arg(&self.cluster_path);
        command.arg("--history").arg(&self.list_history_paths()[index]).args([
            format!("--index={index}"),
            format!("--parent-clock-id={}", self.clock_id),
            format!("--seed={seed}"),
            format!("--databases={databases}"),
            format!("--rate={rate}"),
            format!("--name-prefix={name_prefix}"),
        ]);
        if *has_messages && self.drivers[index].is_none() {
            command.arg("--message-history").arg(self.directory.join(MESSAGE_HISTORY_NAME));
        }
        command.args(self.drivers[index].iter().map(|driver| format!("--driver={driver}")));
        // The temporary files of a killed host are removed with the run's directory.
        command.env("TMPDIR", &self.directory);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        self.start_times[index] = read_monotonic_clock();
        self.children[index] = Some(command.spawn().context("cannot start a host process")?);
        Ok(())
    }

    /// Returns the hosts whose current process started before `time` and has had no reply from the store.
    pub fn list_hosts_without_reply(&self, time: Duration) -> Result<Vec<usize>> {
        let mut indexes = Vec::new();
        for (index, path) in self.list_history_paths().iter().enumerate() {
            let start_time = self.start_times[index];
            if start_time >= time {
                continue;
            }
            let process = read_history(path)?.pop().unwrap_or_default();
            let has_reply = process.calls.iter().any(|call| {
                let is_unanswered = matches!(
                    call.get_response(),
                    None | Some(Response::Failed(
                        Failure::Unavailable(_) | Failure::DurabilityTimeout
                    ))
                );
                Duration::from_nanos(call.start.time_ns) > start_time && !is_unanswered
            });
            indexes.extend((!has_reply).then_some(index));
        }
        Ok(indexes)
    }

    pub async fn kill_host(&mut self, index: usize) -> Result<()> {
        self.check_running()?;
        self.send_signal(index, Signal::KILL)?;
        self.children[index].take().context("the host is not running")?.wait().await?;
        Ok(())
    }

    pub fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let pid = self.children[index].as_ref().and_then(|child| Pid::from_raw(child.id()? as i32));
        Ok(kill_process_group(pid.context("the host is not running")?, signal)?)
    }

    /// Fails if a host has exited by itself.
    pub fn check_running(&mut self) -> Result<()> {
        for (index, child) in self.children.iter_mut().enumerate() {
            let status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
            ensure!(status.is_none(), "host {index} exited by itself: {status:?}");
        }
        Ok(())
    }

    /// Ends the load and waits until every host has finished its history.
    pub async fn finish_hosts(&mut self) -> Result<()> {
        self.children.iter_mut().flatten().for_each(|child| drop(child.stdin.take()));
        for (index, child) in self.children.iter_mut().enumerate() {
            let status = child.as_mut().context("the host is not running")?.wait().await?;
            *child = None;
            ensure!(status.success(), "host {index} failed: {status}");
        }
        Ok(())
    }
}

impl Drop for HostProcesses {
    fn drop(&mut self) {
        (0..self.get_host_count()).for_each(|index| drop(self.send_signal(index, Signal::KILL)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::history::{Event, Generation, Recorder, Request};
    use super::*;

    #[test]
    fn only_an_earlier_process_without_its_own_reply_is_listed() {
        let directory = tempfile::tempdir().unwrap();
        let load = LoadOptions {
            seed: 1,
            databases: 2,
            rate: 1,
            name_prefix: String::new(),
            has_messages: false,
        };
        let mut hosts =
            HostProcesses::start(Vec::new(), PathBuf::new(), directory.path(), 1, load).unwrap();
        hosts.children.resize_with(6, || None);
        let opened = Response::Opened { generation: Generation(0, 1, 1), sequence: 0 };
        let failed = Response::Failed(Failure::Unavailable(String::new()));
        let not_found = Response::Failed(Failure::NotFound);
        let responses = [opened.clone(), failed.clone(), opened, failed, not_found, Response::Done];
        for (path, response) in hosts.list_history_paths().iter().zip(responses) {
            let recorder = Recorder::create(path, 1, "rust", false).unwrap();
            let request = Request::Open { create: true, epoch: None };
            let index = recorder.record_call("room", None, request);
            recorder.record_event(&Event::Return { index, response });
        }
        // The open of host 2 is its predecessor's, and host 3 started with the new file.
        let now = read_monotonic_clock();
        let replacement_time = now + Duration::from_secs(1);
        hosts.start_times = vec![Duration::ZERO, Duration::ZERO, now, replacement_time];
        hosts.start_times.resize(6, Duration::ZERO);
        assert_eq!(hosts.list_hosts_without_reply(replacement_time).unwrap(), [1, 2]);
    }
}
