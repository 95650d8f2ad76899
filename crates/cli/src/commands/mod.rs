//! The subcommands of `pagegate`.

mod archive_status;
mod arguments;
mod cluster;
mod credential;
mod databases;
mod demo;
mod file_names;
mod file_transfer;
mod founding;
mod history;
mod maintenance;
mod membership;
mod output;
mod past;
mod placement;
mod progress;
mod sql;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use pagegate::{Host, HostConfig};
use pagegate_protocol::NodeId;
use pagegate_protocol::access::Label;
use pagegate_protocol::admin::Fault;
use pagegate_protocol::founding::FoundingKind;
use pagegate_transport::build_runtime;
use tokio::runtime::Builder;

use self::arguments::{Arguments, ClusterCommand, Command, FaultCommand};
use self::output::{print_diagnostic, print_line};
use crate::admin::AdminClient;
use crate::process::{LogFormat, QueuedStderr, initialize_logging};

/// The threads of every command except `store`.
const WORKER_THREAD_COUNT: usize = 2;

/// The value of `--namespace`, which applies to every host of the process.
static NAMESPACE: OnceLock<Label> = OnceLock::new();

/// Runs the command in the process's arguments. A usage error exits with 2, and any other with 1.
pub fn run_command_line() -> ExitCode {
    run_arguments(std::env::args_os())
}

/// As [`run_command_line`]. The first of `arguments` is the program's name.
pub fn run_arguments(arguments: impl Iterator<Item = std::ffi::OsString>) -> ExitCode {
    let arguments = Arguments::parse_from(arguments);
    let is_node = matches!(arguments.command, Command::Store { .. });
    let (result, log_format) = match &arguments.command {
        Command::Store { config, log_format } => {
            initialize_logging("info", *log_format);
            (crate::run_store(config), *log_format)
        }
        _ => (run_in_runtime(arguments), LogFormat::Text),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if log_format == LogFormat::Json => {
            tracing::error!("{}", output::format_error(&error));
            ExitCode::FAILURE
        }
        // A node must exit even if nothing reads its log.
        Err(error) if is_node => {
            let line = format!("error: {}\n", output::format_error(&error));
            drop(QueuedStderr.write_all(line.as_bytes()));
            ExitCode::FAILURE
        }
        Err(error) => {
            print_diagnostic(format_args!("error: {}", output::format_error(&error)));
            ExitCode::FAILURE
        }
    }
}

fn run_in_runtime(arguments: Arguments) -> Result<()> {
    initialize_logging("warn", LogFormat::Text);
    arguments.namespace.map(|namespace| NAMESPACE.set(namespace));
    let runtime = build_runtime(
        Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all(),
    )?;
    let result = runtime.block_on(run_command(arguments.command, arguments.cluster));
    // A thread may still be blocked on standard input.
    runtime.shutdown_background();
    result
}

async fn run_command(command: Command, config_path: Option<PathBuf>) -> Result<()> {
    let get_config_path = || {
        let message = "no cluster is configured; pass --cluster FILE or set PAGEGATE_CLUSTER";
        config_path.as_deref().context(message)
    };
    let load_admin = || AdminClient::from_file(get_config_path()?);
    match command {
        Command::Store { .. } => unreachable!("`store` starts its own runtime"),
        Command::Credential(command) => {
            credential::run_credential_command(get_config_path()?, NAMESPACE.get(), command).await
        }
        Command::Demo => demo::run_demo().await,
        Command::Cluster(ClusterCommand::Up(arguments)) => {
            cluster::run_local_cluster(arguments).await
        }
        Command::Cluster(ClusterCommand::Init(arguments)) => cluster::initialize_cluster(arguments),
        Command::Cluster(ClusterCommand::Create { timeout }) => {
            founding::found_cluster(FoundingKind::Create, get_config_path()?, vec![], timeout).await
        }
        Command::Cluster(ClusterCommand::Recover(arguments)) => {
            past::recover_cluster(get_config_path()?, arguments).await
        }
        Command::Cluster(ClusterCommand::Upgrade { timeout, lost }) => {
            let lost_ids = lost.into_iter().map(NodeId).collect();
            founding::found_cluster(FoundingKind::Upgrade, get_config_path()?, lost_ids, timeout)
                .await
        }
        Command::Cluster(ClusterCommand::Restore { timeout }) => {
            founding::found_cluster(FoundingKind::Restore, get_config_path()?, vec![], timeout)
                .await
        }
        Command::Cluster(ClusterCommand::AddNode { node, data_dir, wait }) => {
            membership::add_node(get_config_path()?, node, data_dir, wait).await
        }
        Command::Cluster(ClusterCommand::RemoveNode { node, cancel: false }) => {
            membership::remove_node(get_config_path()?, NodeId(node)).await
        }
        Command::Cluster(ClusterCommand::RemoveNode { node, cancel: true }) => {
            crate::membership::cancel_removal(&load_admin()?, NodeId(node)).await?;
            print_line(format_args!("node {node} stays in the cluster"))
        }
        Command::Cluster(ClusterCommand::SetAddress { node, address }) => {
            membership::set_address(get_config_path()?, NodeId(node), &address).await
        }
        Command::Cluster(ClusterCommand::WaitReady { node, timeout }) => {
            maintenance::wait_until_ready(&load_admin()?, node.map(NodeId), timeout).await
        }
        Command::Cluster(ClusterCommand::RenewCertificates { days }) => {
            maintenance::renew_certificates(get_config_path()?, days).await
        }
        Command::Cluster(ClusterCommand::ResetController { lost }) => {
            let lost_ids = lost.into_iter().map(NodeId).collect();
            let id = crate::membership::reset_controller(&load_admin()?, lost_ids).await?;
            print_line(format_args!("the controller restarted on node {id}, and will add voters"))
        }
        Command::Cluster(ClusterCommand::DeclareIntact { node: None }) => {
            maintenance::declare_reachable_intact(&load_admin()?).await
        }
        Command::Cluster(ClusterCommand::DeclareIntact { node: Some(node) }) => {
            let shard_count = load_admin()?.declare_intact(NodeId(node)).await?;
            print_line(format_args!("node {node} is declared intact for {shard_count} shards"))
        }
        Command::Cluster(ClusterCommand::AcceptLoss { node }) => {
            let replica_count = load_admin()?.accept_loss(node.map(NodeId)).await?;
            print_line(format_args!("accepted the loss on {replica_count} shard replicas"))
        }
        Command::Fault { node, fault } => {
            load_admin()?.inject_fault(node.map(NodeId), build_fault(fault)).await
        }
        Command::Sql { name, at: Some(selector), .. } => {
            past::run_shell(get_config_path()?, &name, &selector).await
        }
        Command::Sql { name, create, at: None } => {
            let source = if create { sql::Source::ExistingOrCreate } else { sql::Source::Existing };
            sql::run_shell(get_config_path()?, &name, source).await
        }
        Command::Import { file, name, replace, jobs } if file.is_dir() => {
            file_transfer::import_directory(
                get_config_path()?,
                (&file, &name),
                replace,
                jobs.get_count(),
            )
            .await
        }
        Command::Import { file, name, replace, .. } => {
            file_transfer::import_file(get_config_path()?, &file, &name.parse()?, replace).await
        }
        Command::Export { name, file, recursive, at, jobs } => {
            let (path, job_count) = (get_config_path()?, jobs.get_count());
            match (at, recursive) {
                (None, true) => {
                    file_transfer::export_directory(path, &name, &file, job_count).await
                }
                (None, false) => file_transfer::export_file(path, &name.parse()?, &file).await,
                (Some(at), true) => {
                    past::export_directory(path, (&name, &at), &file, job_count).await
                }
                (Some(at), false) => past::export_file(path, (&name.parse()?, &at), &file).await,
            }
        }
        Command::Restore(arguments) => past::restore_databases(get_config_path()?, arguments).await,
        Command::List { prefix, json } => {
            databases::list_databases(get_config_path()?, &prefix.unwrap_or_default(), json).await
        }
        Command::Delete { name, epoch } => {
            databases::delete_database(get_config_path()?, &name, epoch).await
        }
        Command::History(arguments) => history::run_history(get_config_path(), arguments).await,
        Command::Placement { names, hosts } => placement::print_placement(&names, hosts),
        Command::Status { name, json } => {
            databases::print_status(get_config_path()?, name.as_ref(), json).await
        }
    }
}

fn build_fault(command: FaultCommand) -> Fault {
    match command {
        FaultCommand::Stall { duration } => Fault::Stall(duration),
        FaultCommand::Latency { latency } => Fault::SetLatency(latency),
        FaultCommand::StallDisk { duration } => Fault::StallDisk(duration),
        FaultCommand::DropAcks { duration } => Fault::DropAcks(duration),
        FaultCommand::Disconnect => Fault::Disconnect,
        FaultCommand::Partition { duration, hosts, peers } => {
            Fault::Partition { hosts, nodes: peers.into_iter().map(NodeId).collect(), duration }
        }
        FaultCommand::Clear => Fault::Clear,
    }
}

/// Connects a host without local page files, which needs no writable directory.
async fn connect_host(config_path: &Path) -> Result<Host> {
    connect_host_with(config_path, |_| {}).await
}

async fn connect_host_with(
    config_path: &Path,
    configure: impl FnOnce(&mut HostConfig),
) -> Result<Host> {
    let mut config = load_host_config(config_path)?;
    config.local_file_limit_mib = 0;
    configure(&mut config);
    Ok(Host::connect(config).await?)
}

fn load_host_config(config_path: &Path) -> Result<HostConfig> {
    let mut config = HostConfig::from_file(config_path)?;
    // The port belongs to the application, which may run on this machine with the same file.
    config.metrics_listen = None;
    // An import is one long call, and has its own progress line.
    config.slow_call_threshold = Duration::from_secs(24 * 3600);
    config.select_namespace(NAMESPACE.get().cloned());
    Ok(config)
}
