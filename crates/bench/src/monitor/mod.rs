//! The measurements of `--time-table` that do not depend on pagegate: the [`usage`] of each machine,
//! and a [`probe`] of what a durable write costs on them.
//!
//! A monitor runs beside each storage node, and serves both on the node's port plus [`PORT_OFFSET`].
//! The first byte of a connection selects the service. Nothing is encrypted or authenticated.

pub mod probe;
pub mod usage;

use std::fs::File;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pagegate_protocol::admin::Latency;
use pagegate_transport::{NodeConfig, bind_listener};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

use crate::control::write_message;
use usage::{Usage, report_usage};

pub const PORT_OFFSET: u16 = 1000;
const PROBE_SERVICE: u8 = b'p';
const USAGE_SERVICE: u8 = b'u';
/// A connection to a monitor that is silent for this long is replaced.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// Returns the address of the monitor of the node at `node_address`.
fn get_monitor_address(node_address: &str) -> Result<String> {
    let address = node_address.rsplit_once(':').and_then(|(host, port)| {
        Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(PORT_OFFSET)?))
    });
    address.with_context(|| format!("cannot add {PORT_OFFSET} to the port of {node_address}"))
}

/// `pagegate-bench monitor`.
pub fn run_monitor(config_path: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(Monitor::bind(config_path))?.serve_connections()
}

pub struct Monitor {
    listener: TcpListener,
    data_directory: PathBuf,
    pid_path: PathBuf,
    latency: Latency,
}

impl Monitor {
    /// Listens beside the node of `config_path`. Creates the pid file beside that configuration, to
    /// which the node writes at each later start.
    pub async fn bind(config_path: &Path) -> Result<Self> {
        let NodeConfig { listen, data_directory, latency, .. } =
            NodeConfig::from_file(config_path)?;
        let pid_path = config_path.with_extension("pid");
        let pid_file = File::options().create(true).append(true).open(&pid_path);
        pid_file.with_context(|| format!("cannot create {pid_path:?}"))?;
        let address = get_monitor_address(&listen)?;
        let listener =
            bind_listener(&address).await.with_context(|| format!("cannot listen on {address}"))?;
        let listener = listener.into_std()?;
        listener.set_nonblocking(false)?;
        Ok(Self { listener, data_directory, pid_path, latency })
    }

    /// Returns only if the listener fails.
    pub fn serve_connections(self) -> Result<()> {
        let monitor = Arc::new(self);
        loop {
            let (stream, monitor) = (monitor.listener.accept()?.0, Arc::clone(&monitor));
            // The client reports a connection that has failed, and replaces it.
            thread::Builder::new().spawn(move || drop(monitor.serve_connection(stream)))?;
        }
    }

    fn serve_connection(&self, mut stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let mut service = [0];
        stream.read_exact(&mut service)?;
        match service {
            [PROBE_SERVICE] => probe::answer_probes(stream, &self.data_directory, self.latency),
            [USAGE_SERVICE] => {
                let read_pid = || std::fs::read_to_string(&self.pid_path).ok()?.trim().parse().ok();
                report_usage(&self.data_directory, read_pid, |usage| {
                    Ok(write_message(&mut stream, &usage)?)
                })
            }
            [other] => bail!("unknown service {other}"),
        }
    }
}

async fn connect_to_monitor(node_address: &str, service: u8) -> Result<tokio::net::TcpStream> {
    let connect = tokio::net::TcpStream::connect(get_monitor_address(node_address)?);
    let mut stream = tokio::time::timeout(REPLY_TIMEOUT, connect).await??;
    stream.set_nodelay(true)?;
    stream.write_u8(service).await?;
    Ok(stream)
}

/// Passes each report of the monitor beside `node_address` to `on_usage`, across its restarts.
pub async fn receive_usage(node_address: String, mut on_usage: impl FnMut(Usage)) {
    loop {
        // The time table counts the nodes whose monitors never answered.
        let Err(_) = read_usage_reports(&node_address, &mut on_usage).await;
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn read_usage_reports(
    node_address: &str,
    on_usage: &mut impl FnMut(Usage),
) -> Result<std::convert::Infallible> {
    let mut reader = BufReader::new(connect_to_monitor(node_address, USAGE_SERVICE).await?);
    loop {
        let read_body = async {
            let (length, mut body) = (reader.read_u64_le().await?, Vec::new());
            (&mut reader).take(length).read_to_end(&mut body).await.map(|_| body)
        };
        let body = tokio::time::timeout(REPLY_TIMEOUT, read_body).await??;
        on_usage(pagegate_protocol::codec::decode_next(&mut &body[..])?);
    }
}
