//! A host process: it seeds, loads and verifies its share of the actors as the coordinator commands.
//!
//! The load is an ordinary tokio program. Every engine gets the same runtime, `generator` and
//! `actor`, so their cost is in the figures of each.

mod actor;
mod generator;
mod load;
mod monitoring;
mod phases;
mod sampler;

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use tokio::runtime::Builder;
use tokio::signal::unix::{self, SignalKind};

use crate::capacity::Footprint;
use crate::control::{Command, Notice, Setup, spawn_connection};
use crate::engine::EngineKind;
use crate::engine::pagegate::PagegateEngine;
use crate::engine::sqlite::SqliteEngine;
use crate::schedule::Schedule;
use crate::system;
use crate::workload::Workload;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
const COORDINATOR_ENDED: &str = "the coordinator ended the run";

#[derive(clap::Args)]
pub struct HostOptions {
    /// The `--listen` address of the coordinator.
    #[arg(long, value_name = "ADDRESS")]
    coordinator: String,
    /// This machine's client configuration [default: the coordinator's path]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The parent of this host's directory, which is removed afterwards [default: /var/tmp]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

struct Host {
    setup: Setup,
    schedule: &'static Schedule,
    /// The actors that start on this host.
    actors: Vec<u32>,
    directory: PathBuf,
    /// The number of workers of `runtime`.
    thread_count: u32,
    runtime: tokio::runtime::Handle,
    commands: mpsc::Receiver<Command>,
    notices: mpsc::Sender<Notice>,
}

/// Serves one run. Returns when the coordinator closes the connection, or on SIGINT or SIGTERM.
/// On SIGHUP the host first hands its actors to other hosts.
pub fn run_host(options: HostOptions) -> Result<()> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let stream = connect_to_coordinator(&options.coordinator)?;
    let (signal, mut hangup) = {
        let _runtime_context = runtime.enter();
        (pagegate_cli::listen_for_shutdown()?, unix::signal(SignalKind::hangup())?)
    };
    let directory = system::create_run_directory(options.data_dir.as_deref())?;

    // The first result decides the exit status. The main thread only waits for it, so it can remove
    // the directory in any phase.
    let (results, first_result) = mpsc::channel::<Result<()>>();
    let (command_sender, commands) = mpsc::channel();
    let (closed_sender, closed) = mpsc::channel();
    let on_stop = closed_sender.clone();
    let notices = spawn_connection(stream, move |message| match message {
        Ok(command) => drop(command_sender.send(command)),
        Err(error) => drop(on_stop.send(error.context(COORDINATOR_ENDED))),
    })?;
    let on_stop = closed_sender.clone();
    runtime.spawn(async move {
        signal.await;
        on_stop.send(anyhow!("interrupted by a signal"))
    });
    let on_hangup = notices.clone();
    runtime.spawn(async move {
        while hangup.recv().await.is_some() && on_hangup.send(Notice::Leaving).is_ok() {}
    });
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        default_hook(information);
        let _ = closed_sender.send(anyhow!("a thread panicked"));
    }));

    let path = directory.path().to_owned();
    // The connection stays open until the coordinator ends it, after the slowest host has finished.
    let _open_connection = notices.clone();
    std::thread::spawn(move || {
        let result = serve_run(options.cluster, &path, commands, notices.clone());
        let notice = result.as_ref().err().map(|error| Notice::Failed(format!("{error:#}")));
        let _ = results.send(result);
        let _ = notices.send(notice.unwrap_or(Notice::Done));
    });
    let stop_reason = closed.recv().expect("the panic hook holds a sender");
    drop(directory);
    first_result.try_recv().unwrap_or(Err(stop_reason))
}

fn connect_to_coordinator(address: &str) -> Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match TcpStream::connect(address) {
            Err(error)
                if error.kind() == std::io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline =>
            {
                std::thread::sleep(Duration::from_millis(200));
            }
            result => return result.with_context(|| format!("cannot connect to {address}")),
        }
    }
}

fn serve_run(
    cluster_file: Option<PathBuf>,
    directory: &Path,
    commands: mpsc::Receiver<Command>,
    notices: mpsc::Sender<Notice>,
) -> Result<()> {
    let Command::Setup(mut setup) = commands.recv().context(COORDINATOR_ENDED)? else {
        bail!("the first command is not Setup");
    };
    setup.cluster_file = cluster_file.or(setup.cluster_file);
    let workload = Workload::parse(&setup.workload_text, &setup.overrides)?;
    let affine_name_prefix = setup.is_affine.then_some(&*setup.name_prefix);
    let schedule = Schedule::build(workload, setup.seed, setup.host_count, affine_name_prefix)?;
    // Each call's closure refers to it. With an `Arc`, all threads would write to one counter.
    let schedule: &Schedule = Box::leak(Box::new(schedule));
    let actors = schedule.list_initial_actors(setup.host_index);
    Footprint {
        engine: setup.engine,
        schedule,
        actors: &actors,
        host_count: 1,
        node_count: 0,
        has_archive: false,
        host_options: setup.host_options.parse()?,
    }
    .check_capacity(directory)?;
    let thread_count = setup.thread_count.unwrap_or(system::count_cores() as u32);
    let runtime =
        Builder::new_multi_thread().worker_threads(thread_count as usize).enable_all().build()?;
    // After an error, tasks that still run would panic if the runtime shut down under them.
    let runtime = std::mem::ManuallyDrop::new(runtime);
    let host = Host {
        thread_count,
        setup: *setup,
        schedule,
        actors,
        directory: directory.to_owned(),
        runtime: runtime.handle().clone(),
        commands,
        notices,
    };
    if host.setup.has_time_table {
        host.spawn_usage_reporter()?;
    }
    match host.setup.engine {
        EngineKind::Pagegate => host.run_phases::<PagegateEngine>(),
        EngineKind::SqliteMemory | EngineKind::SqliteWal => host.run_phases::<SqliteEngine>(),
        #[cfg(feature = "slatedb")]
        EngineKind::Slatedb => host.run_phases::<crate::engine::slatedb::SlatedbEngine>(),
        #[cfg(not(feature = "slatedb"))]
        EngineKind::Slatedb => bail!("this binary was built without the slatedb feature"),
    }
}
