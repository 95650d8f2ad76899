//! The host processes of a run on one machine. Each has a process group, with its driver.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};

use super::options::LoadOptions;

pub(super) struct HostProcesses {
    cluster_path: PathBuf,
    directory: PathBuf,
    clock_id: u64,
    load: LoadOptions,
    /// The driver of each host, or `None` for the Rust library.
    drivers: Vec<Option<String>>,
    children: Vec<Option<Child>>,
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
        let mut hosts =
            Self { cluster_path, directory: directory.into(), clock_id, load, drivers, children };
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
        let LoadOptions { seed, databases, rate, name_prefix } = &self.load;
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
        command.args(self.drivers[index].iter().map(|driver| format!("--driver={driver}")));
        // The temporary files of a killed host are removed with the run's directory.
        command.env("TMPDIR", &self.directory);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        self.children[index] = Some(command.spawn().context("cannot start a host process")?);
        Ok(())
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
