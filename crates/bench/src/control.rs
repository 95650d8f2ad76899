//! The protocol between the coordinator and its hosts: length-prefixed postcard messages over TCP.
//!
//! It is neither encrypted nor authenticated. A host accepts only the typed commands below and
//! validates the workload itself. Each command except `Start`, `Adopt` and `Recover` is answered with
//! `Done`.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagegate_protocol::admin::Latency;
use pagegate_protocol::{NodeInfo, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::engine::{CallForm, EngineKind};
use crate::metrics::{TicketTrace, Windows};
use crate::monitor::probe::Probe;
use crate::monitor::usage::Usage;
use crate::schedule::Cursor;
use crate::system::{Hardware, MachineTime};
use crate::verification::Outcomes;
use crate::workload::Overrides;

/// Starts every connection, in both directions.
const GREETING: &[u8; 16] = b"pagegate-bench/6";

/// Everything from which a host derives the schedule and its engine.
#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    pub host_index: u32,
    pub host_count: u32,
    /// The number of hosts that share the machine's cores while they seed and verify.
    pub colocated_host_count: u32,
    pub workload_text: String,
    pub overrides: Overrides,
    pub seed: u64,
    pub engine: EngineKind,
    pub thread_count: Option<u32>,
    pub batch_interval: Duration,
    pub drain_timeout: Duration,
    pub latency: Latency,
    pub cluster_file: Option<PathBuf>,
    /// Entries of the `[host]` table, as TOML.
    pub host_options: String,
    pub call_form: CallForm,
    pub name_prefix: String,
    /// Whether the run has `--placement affine`.
    pub is_affine: bool,
    /// Whether the host sends [`Notice::Outcomes`].
    pub reports_outcomes: bool,
    /// The actors with a replica on a node of `--watch-node`, in ascending order.
    pub watched_actors: Vec<u32>,
    /// Whether the host sends [`Notice::Usage`], [`Notice::Traces`] and [`Notice::Probe`].
    pub has_time_table: bool,
    pub nodes: Vec<NodeInfo>,
    /// Whether the databases are those of an earlier run, so that no replay gives their contents.
    pub reuses_databases: bool,
}

/// All that another host needs in order to continue or verify an actor.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ActorState {
    pub actor: u32,
    pub cursor: Cursor,
    pub outcomes: Outcomes,
    /// When its latest result was released, or 0.
    pub last_reply_ns: u64,
}

/// From the coordinator to a host, in the order of a run.
#[derive(Serialize, Deserialize)]
pub enum Command {
    Setup(Box<Setup>),
    Seed,
    Open,
    /// Writes the dirty pages of the host's file system.
    Sync,
    /// Time 0 is `delay - elapsed` after receipt, so the machines' clocks need not agree.
    Start {
        delay: Duration,
        elapsed: Duration,
    },
    Adopt {
        state: ActorState,
        /// Whether the actor's previous host is leaving.
        is_displaced: bool,
    },
    /// Continues an actor of a lost host from the outcomes that it last reported.
    Recover(ActorState),
    /// Prefetches the database of an actor that another host runs.
    Prefetch {
        actor: u32,
    },
    /// Hands one actor off as `Leave` does, but leaves its database open until it is fenced.
    Release {
        actor: u32,
    },
    /// Hands each actor off, with the host itself as its destination, and ends the host's run.
    Leave,
    /// Every actor has finished.
    Stop,
    Verify(Vec<ActorState>),
}

/// From a host to the coordinator.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Description(HostDescription),
    /// One more database is seeded, open or verified.
    Progress,
    Done,
    Windows(Windows),
    Usage(Box<Usage>),
    Traces(Vec<TicketTrace>),
    Probe(Probe),
    /// The outcomes so far of the host's actors. It is sent each second.
    Outcomes(Vec<(u32, Outcomes)>),
    /// The database of an actor of `Recover` is open.
    Recovered {
        actor: u32,
    },
    Sample(HostSample),
    Handoff {
        destination: u32,
        state: ActorState,
    },
    Finished(ActorState),
    Prefetched {
        actor: u32,
    },
    /// The host asks for `Leave`.
    Leaving,
    Peaks {
        rss_bytes: u64,
        backlog_bytes: u64,
    },
    Mismatch {
        actor: u32,
        reason: String,
    },
    /// The first failed arrival of the host.
    Warning(String),
    /// The run cannot continue.
    Failed(String),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct HostDescription {
    #[serde(rename = "host_threads")]
    pub thread_count: u32,
    pub hardware: Hardware,
    /// How the engine is configured, and how it differs from the workload's definition.
    pub notes: Vec<String>,
}

/// A host's resource usage at one of `metrics::list_window_boundaries`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HostSample {
    pub cpu_time_us: u64,
    pub machine_time: MachineTime,
    pub rss_bytes: u64,
    pub backlog_bytes: u64,
}

/// Starts a reader and a writer thread. `on_message` receives every message and then one error,
/// when the connection ends. Messages that are sent after that are discarded.
pub fn spawn_connection<Incoming: DeserializeOwned, Outgoing: Serialize + Send + 'static>(
    mut stream: TcpStream,
    mut on_message: impl FnMut(Result<Incoming>) + Send + 'static,
) -> Result<mpsc::Sender<Outgoing>> {
    stream.set_nodelay(true)?;
    stream.write_all(GREETING)?;
    let mut reader = BufReader::new(stream.try_clone()?);
    std::thread::Builder::new().name("control-reader".to_owned()).spawn(move || {
        let Err(error) = read_messages(&mut reader, &mut on_message);
        on_message(Err(error));
    })?;
    let (sender, receiver) = mpsc::channel::<Outgoing>();
    std::thread::Builder::new().name("control-writer".to_owned()).spawn(move || {
        let _ = receiver.iter().try_for_each(|message| write_message(&mut stream, &message));
        let _ = stream.shutdown(std::net::Shutdown::Both);
    })?;
    Ok(sender)
}

pub fn write_message(stream: &mut TcpStream, message: &impl Serialize) -> std::io::Result<()> {
    let body = codec::encode(message);
    stream.write_all(&[&(body.len() as u64).to_le_bytes()[..], &body].concat())
}

fn read_messages<Incoming: DeserializeOwned>(
    reader: &mut impl Read,
    on_message: &mut impl FnMut(Result<Incoming>),
) -> Result<std::convert::Infallible> {
    let mut greeting = [0; GREETING.len()];
    reader.read_exact(&mut greeting).context("the connection closed")?;
    ensure!(&greeting == GREETING, "the peer is not this version of pagegate-bench");
    loop {
        let mut length = [0; 8];
        reader.read_exact(&mut length).context("the connection closed")?;
        let mut body = Vec::new();
        reader.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut body)?;
        on_message(Ok(codec::decode_next(&mut &body[..])?));
    }
}
