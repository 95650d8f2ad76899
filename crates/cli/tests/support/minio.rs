//! A real S3 server on loopback. It is the only host that a test with it contacts.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::{Command, Stdio};

use pagegate_archive::{Archive, ArchiveError, ArchiveUrl};
use tempfile::TempDir;
use tokio::process::Child;

use crate::support::wait_until;

const ACCESS_KEY: &str = "test-user";
const SECRET_KEY: &str = "test-password";

/// Gives this process and its children static credentials, so that none asks a metadata service.
///
/// # Safety
/// No other thread uses the environment.
pub unsafe fn set_static_credentials() {
    let inherited = std::env::vars().map(|(name, _)| name);
    let inherited = inherited
        .filter(|name| name.starts_with("AWS_") || name.to_lowercase().ends_with("_proxy"));
    // SAFETY: the caller's contract.
    unsafe {
        inherited.collect::<Vec<_>>().iter().for_each(|name| std::env::remove_var(name));
        std::env::set_var("AWS_ACCESS_KEY_ID", ACCESS_KEY);
        std::env::set_var("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    }
}

pub struct Minio {
    pub process: Child,
    pub url: ArchiveUrl,
    pub directory: TempDir,
    pub address: SocketAddr,
}

impl Minio {
    pub async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        std::fs::create_dir_all(directory.path().join("data/bucket")).unwrap();
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        let url = format!("s3://bucket/game/prod?endpoint=http://{address}").parse().unwrap();
        let minio =
            Self { process: start_minio(directory.path(), address), url, directory, address };
        minio.wait_until_ready().await;
        minio
    }

    /// Replaces the process, which has ended.
    pub async fn restart(&mut self) {
        self.process = start_minio(self.directory.path(), self.address);
        self.wait_until_ready().await;
    }

    async fn wait_until_ready(&self) {
        let is_up = async || {
            !matches!(Archive::discover(&self.url).await, Err(ArchiveError::Unavailable { .. }))
        };
        wait_until("MinIO answers", is_up).await;
    }
}

fn start_minio(directory: &Path, address: SocketAddr) -> Child {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/install-minio.sh");
    let output = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "cannot install MinIO");
    let mut command =
        tokio::process::Command::new(String::from_utf8(output.stdout).unwrap().trim_end());
    command
        .args(["server", "--quiet", "--address", &address.to_string()])
        .arg(directory.join("data"));
    command.env_clear().env("HOME", directory).env("PATH", "/usr/bin:/bin");
    command.env("MINIO_ROOT_USER", ACCESS_KEY).env("MINIO_ROOT_PASSWORD", SECRET_KEY);
    // It contacts no other host, and opens no other port.
    command.env("MINIO_UPDATE", "off").env("MINIO_BROWSER", "off");
    command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}
