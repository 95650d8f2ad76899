//! Runs the `pagegate` binary.

use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::process::{ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{self, OpenptFlags};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::task::JoinHandle;

use super::await_with_timeout;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagegate");

/// A command that has not started.
pub struct Invocation {
    command: Command,
    input: Vec<u8>,
}

/// A command that has exited.
#[derive(Debug)]
pub struct Completion {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

/// A command that is killed on drop. Setting `stdin` or `stdout` to `None` closes that pipe.
pub struct RunningCommand {
    child: Child,
    pub stdin: Option<ChildStdin>,
    pub stdout: Option<BufReader<ChildStdout>>,
    stderr: JoinHandle<String>,
}

impl Invocation {
    pub fn new(arguments: &[&str]) -> Self {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments).env_remove("PAGEGATE_CLUSTER").kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self { command, input: Vec::new() }
    }

    pub fn with_cluster(mut self, config_path: &Path) -> Self {
        self.command.env("PAGEGATE_CLUSTER", config_path);
        self
    }

    pub fn with_variable(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    /// Sets the standard input of [`Self::run`].
    pub fn with_input(self, input: impl AsRef<[u8]>) -> Self {
        Self { input: input.as_ref().to_vec(), ..self }
    }

    /// Makes standard input a pseudoterminal, and returns the file that types into it.
    pub fn attach_terminal(&mut self) -> File {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = pty::openpt(flags).unwrap();
        pty::unlockpt(&master).unwrap();
        self.command.stdin(pty::ioctl_tiocgptpeer(&master, flags).unwrap());
        master.into()
    }

    pub fn spawn(&mut self) -> RunningCommand {
        let mut child = self.command.spawn().unwrap();
        let mut stderr = child.stderr.take().unwrap();
        RunningCommand {
            stdin: child.stdin.take(),
            stdout: child.stdout.take().map(BufReader::new),
            stderr: tokio::spawn(async move {
                let mut text = String::new();
                stderr.read_to_string(&mut text).await.unwrap();
                text
            }),
            child,
        }
    }

    pub async fn run(mut self) -> Completion {
        let mut running = self.spawn();
        let mut stdin = running.stdin.take().unwrap();
        // A command that fails need not read its input.
        tokio::spawn(async move { stdin.write_all(&self.input).await });
        running.wait_for_exit().await
    }

    /// Asserts an exit status of 0, and returns standard output.
    pub async fn expect_success(self) -> String {
        let completion = self.run().await;
        assert!(completion.status.success(), "{completion:?}");
        completion.stdout
    }

    /// Calls [`Completion::assert_failure`], and returns standard output.
    pub async fn expect_failure(self, expected_message: &str) -> String {
        let completion = self.run().await;
        completion.assert_failure(expected_message);
        completion.stdout
    }
}

impl Completion {
    /// Asserts an error exit that is no panic or signal, with `expected_message` on standard error.
    pub fn assert_failure(&self, expected_message: &str) {
        assert!(matches!(self.status.code(), Some(1 | 2)), "{self:?}");
        assert!(self.stderr.contains(expected_message), "expected {expected_message:?}: {self:?}");
    }
}

impl RunningCommand {
    pub fn get_pid(&self) -> u32 {
        self.child.id().expect("the command has not been reaped")
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.get_pid(), signal);
    }

    pub async fn write_input(&mut self, text: &str) {
        self.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
    }

    /// Returns the next line of standard output without its newline, or "" at its end.
    pub async fn read_line(&mut self) -> String {
        let mut line = String::new();
        let read = self.stdout.as_mut().unwrap().read_line(&mut line);
        await_with_timeout("a line of output", read).await.unwrap();
        line.trim_end_matches('\n').to_owned()
    }

    /// Waits without closing standard input, and returns the output that was not yet read.
    pub async fn wait_for_exit(mut self) -> Completion {
        await_with_timeout("the command to exit", async {
            let mut stdout = String::new();
            if let Some(reader) = &mut self.stdout {
                reader.read_to_string(&mut stdout).await.unwrap();
            }
            let status = self.child.wait().await.unwrap();
            Completion { status, stdout, stderr: self.stderr.await.unwrap() }
        })
        .await
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Returns `path` as a command-line argument.
pub fn format_path(path: &Path) -> &str {
    path.to_str().unwrap()
}
