//! One storage node as a child process.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, Result};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process,
    set_parent_process_death_signal, waitid,
};

use crate::process::{LOG_VARIABLE, build_log_filter};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the spawning *thread* exits, so every child is
/// spawned by one thread that lives as long as the process.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply_sender) in receiver {
            let _ = reply_sender.send(command.spawn());
        }
    });
    sender
});

/// A running `store` process. It is killed when this value is dropped or its parent dies.
pub(crate) struct NodeProcess {
    child: Child,
    pub(crate) is_paused: bool,
}

impl NodeProcess {
    /// Runs `executable store --config config_path`, which logs warnings to this process's stderr.
    pub(crate) fn spawn(executable: &Path, config_path: &Path) -> Result<Self> {
        let mut command = Command::new(executable);
        command.args(["store", "--config"]).arg(config_path);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        if std::env::var_os(LOG_VARIABLE).is_none() {
            command.env(LOG_VARIABLE, build_log_filter("warn"));
        }
        let parent = getpid();
        let bind_to_parent = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the signal was requested.
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
        };
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(bind_to_parent) };
        let (reply_sender, reply_receiver) = mpsc::channel();
        SPAWNER.send((command, reply_sender)).expect("the spawner thread never exits");
        let child = reply_receiver.recv()?.with_context(|| format!("cannot run {executable:?}"))?;
        Ok(Self { child, is_paused: false })
    }

    pub(crate) fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends `signal`, unless the process has exited: its pid may then belong to another process.
    pub(crate) fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        match self.poll_exit() {
            None => Ok(kill_process(Pid::from_child(&self.child), signal)?),
            Some(_) => Ok(()),
        }
    }

    /// Blocks until the process has stopped or exited. Its threads can run on after SIGSTOP is sent.
    pub(crate) fn wait_until_stopped(&mut self) -> io::Result<()> {
        if self.poll_exit().is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options))?;
        }
        Ok(())
    }

    /// Reaps the process if it has exited.
    pub(crate) fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
