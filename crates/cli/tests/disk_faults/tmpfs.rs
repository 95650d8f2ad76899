//! A small file system that needs no privileges: a tmpfs in a private user and mount namespace.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use crate::support::TestCluster;
use crate::support::command::EXECUTABLE;

/// The namespace lives as long as its shell, which ends with its standard input.
pub struct Tmpfs {
    shell: Child,
    mount_point: TempDir,
}

impl Tmpfs {
    pub fn mount(size_mib: u64) -> Self {
        Self::mount_with_options(&format!("size={size_mib}m"))
    }

    pub fn mount_with_options(options: &str) -> Self {
        let mount_point = TempDir::new().unwrap();
        let shell = Command::new("unshare")
            .args(["--user", "--map-root-user", "--mount", "sh"])
            .env("MOUNT_POINT", mount_point.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("this test needs `unshare` from util-linux");
        let mut tmpfs = Self { shell, mount_point };
        tmpfs.run_mount(&format!("-t tmpfs -o {options} tmpfs"));
        tmpfs
    }

    /// Returns the root of the file system, as seen from outside of the namespace.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/{}/root{}", self.shell.id(), self.mount_point.path().display()).into()
    }

    pub fn make_read_only(&mut self) {
        self.run_mount("-o remount,bind,ro");
    }

    /// Runs `pagegate` with `arguments` in the root of the file system, and returns its exit status.
    pub fn run_pagegate(&mut self, cluster: &TestCluster, arguments: &str) -> String {
        let config_path = cluster.get_config_path();
        self.run_command(&format!(
            "cd \"$MOUNT_POINT\" && {EXECUTABLE:?} {arguments} --cluster {config_path:?}"
        ))
    }

    /// Returns the exit status of `command`, or "" if the shell has ended.
    fn run_command(&mut self, command: &str) -> String {
        let mut status = String::new();
        let _ = writeln!(self.shell.stdin.as_mut().unwrap(), "{command} >&2; echo $?");
        BufReader::new(self.shell.stdout.as_mut().unwrap()).read_line(&mut status).unwrap();
        status.trim().to_owned()
    }

    fn run_mount(&mut self, arguments: &str) {
        assert!(
            self.run_command(&format!("mount {arguments} \"$MOUNT_POINT\"")) == "0",
            "`mount {arguments}` failed; this test needs unprivileged user namespaces \
             (on Ubuntu: sysctl kernel.apparmor_restrict_unprivileged_userns=0)"
        );
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        // `wait` closes standard input first.
        let _ = self.shell.wait();
    }
}
