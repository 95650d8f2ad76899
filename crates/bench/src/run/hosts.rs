//! The coordinator's connections to its hosts, and the host processes that it started.

use std::path::Path;
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::select_all;
use tokio::net::TcpListener;
use tokio::process::Child;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{Instant, timeout};

use super::core_partition::CorePartition;
use super::options::RunOptions;
use super::progress::start_phase;
use crate::control::{Command, Notice, spawn_connection};

const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The host processes that the coordinator started.
pub struct HostProcesses {
    children: Vec<Child>,
    partition: Option<CorePartition>,
}

impl HostProcesses {
    /// With `host_core_count`, the nodes must be started after this call.
    pub fn new(host_core_count: Option<u32>) -> Result<Self> {
        let partition = host_core_count.map(CorePartition::reserve_host_cores).transpose()?;
        Ok(Self { children: Vec::new(), partition })
    }

    fn spawn_host(&mut self, coordinator: &str, directory: &Path) -> Result<()> {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.args(["host", "--coordinator", coordinator, "--data-dir"]).arg(directory);
        // In its own process group, a host does not receive the terminal's SIGINT.
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0).kill_on_drop(true);
        let mut spawn = || command.spawn().context("cannot start a host process");
        self.children.push(match &self.partition {
            Some(partition) => partition.spawn_on_host_cores(spawn)?,
            None => spawn()?,
        });
        Ok(())
    }

    async fn wait_for_exit(&mut self) -> std::io::Result<std::process::ExitStatus> {
        if self.children.is_empty() {
            return std::future::pending().await;
        }
        select_all(self.children.iter_mut().map(|child| Box::pin(child.wait()))).await.0
    }

    /// Returns once no process can write to the run's directory.
    pub async fn kill_hosts(&mut self) {
        futures::future::join_all(self.children.iter_mut().map(Child::kill)).await;
    }
}

pub enum HostEvent {
    Notice(Notice),
    Lost { last_notice_time: Instant },
}

pub struct Hosts {
    /// `None` for a lost host.
    commands: Vec<Option<mpsc::Sender<Command>>>,
    last_notice_times: Vec<Instant>,
    loss_timeout: Option<Duration>,
    notices: UnboundedReceiver<(usize, Result<Notice>)>,
}

impl Hosts {
    /// Starts the hosts, unless `--listen` is given, and waits until all have connected.
    pub async fn connect(
        options: &RunOptions,
        directory: &Path,
        processes: &mut HostProcesses,
    ) -> Result<Self> {
        let address = options.listen.as_deref().unwrap_or("127.0.0.1:0");
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?.to_string();
        if options.listen.is_some() {
            eprintln!("listening on {address}");
        } else {
            (0..options.hosts).try_for_each(|_| processes.spawn_host(&address, directory))?;
        }
        let progress = start_phase("connecting hosts", options.hosts.into());
        let (sender, notices) = unbounded_channel();
        let mut commands = Vec::new();
        for host_index in 0..options.hosts as usize {
            let stream = tokio::select! {
                accepted = listener.accept() => accepted?.0.into_std()?,
                status = processes.wait_for_exit() => bail!("a host process ended: {}", status?),
            };
            stream.set_nonblocking(false)?;
            let sender = sender.clone();
            let on_message = move |message| drop(sender.send((host_index, message)));
            commands.push(Some(spawn_connection(stream, on_message)?));
            progress.inc(1);
        }
        let last_notice_times = vec![Instant::now(); commands.len()];
        Ok(Self { commands, last_notice_times, loss_timeout: None, notices })
    }

    pub fn get_host_count(&self) -> usize {
        self.commands.len()
    }

    /// Returns the hosts that are not lost.
    pub fn list_connected_hosts(&self) -> Vec<usize> {
        (0..self.commands.len()).filter(|&host_index| self.commands[host_index].is_some()).collect()
    }

    /// With a `timeout`, a host that disconnects or is silent for that long from now on is lost.
    /// Without one, a host that disconnects is an error.
    pub fn set_loss_timeout(&mut self, timeout: Option<Duration>) {
        self.loss_timeout = timeout;
        self.last_notice_times.fill(Instant::now());
    }

    pub fn send_command(&self, host_index: usize, command: Command) {
        if let Some(sender) = &self.commands[host_index] {
            // `receive_event` reports a connection that has ended.
            let _ = sender.send(command);
        }
    }

    /// Returns the next event with its host's index. A failed host is an error.
    pub async fn receive_event(&mut self) -> Result<(usize, HostEvent)> {
        loop {
            // Queued notices come first, so that a slow coordinator does not make hosts look silent.
            if self.notices.is_empty()
                && let Some(host_index) = self.find_silent_host()
            {
                return Ok(self.disconnect_host(host_index));
            }
            let Ok(message) = timeout(SILENCE_CHECK_INTERVAL, self.notices.recv()).await else {
                continue;
            };
            let (host_index, notice) = message.context("no host is connected")?;
            if self.commands[host_index].is_none() {
                continue;
            }
            if notice.is_err() && self.loss_timeout.is_some() {
                return Ok(self.disconnect_host(host_index));
            }
            self.last_notice_times[host_index] = Instant::now();
            return match notice.with_context(|| format!("host {host_index} is lost"))? {
                Notice::Failed(reason) => bail!("host {host_index}: {reason}"),
                notice => Ok((host_index, HostEvent::Notice(notice))),
            };
        }
    }

    fn find_silent_host(&self) -> Option<usize> {
        let timeout = self.loss_timeout?;
        let is_silent = |&index: &usize| self.last_notice_times[index].elapsed() > timeout;
        self.list_connected_hosts().into_iter().find(is_silent)
    }

    /// Closes the connection, which ends the host if it is still running.
    fn disconnect_host(&mut self, host_index: usize) -> (usize, HostEvent) {
        self.commands[host_index] = None;
        (host_index, HostEvent::Lost { last_notice_time: self.last_notice_times[host_index] })
    }
}
