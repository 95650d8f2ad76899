//! The command-line grammar. The doc comments are the help text.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgGroup, Args, Parser, Subcommand};
use humantime::parse_duration;
use pagegate_archive::{ArchiveUrl, PointSelector};
use pagegate_protocol::access::Label;
use pagegate_protocol::admin::Latency;
use pagegate_protocol::{DEFAULT_RANGES_PER_NODE, DatabaseName};
use pagegate_transport::config::DEFAULT_SHARD_COUNT;
use pagegate_transport::expiry::{DEFAULT_LIFETIME_DAYS, MAX_LIFETIME_DAYS};

use super::credential::CredentialCommand;
use super::file_transfer::JobArguments;
use super::history::HistoryArguments;
use super::past::{RecoverArguments, RestoreArguments};
use crate::process::LogFormat;

/// Private SQLite databases that commit locally and become durable on replicated storage nodes.
#[derive(Parser)]
#[command(name = "pagegate", version)]
pub struct Arguments {
    /// The client configuration, cluster.toml
    #[arg(long, global = true, env = "PAGEGATE_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Use the databases of this namespace, with the admin credential [default: the namespace of
    /// the host credential]
    #[arg(long, global = true, value_name = "NS")]
    pub namespace: Option<Label>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run game rooms on a temporary cluster through a stall, a node failure and a move
    Demo,
    /// Create, start, change or recover a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Create, revoke or list the credentials of hosts
    #[command(subcommand)]
    Credential(CredentialCommand),
    /// Run one storage node until SIGINT or SIGTERM
    Store {
        /// The node's configuration, node-i.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The format of the log on standard error
        #[arg(long, env = "PAGEGATE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
        log_format: LogFormat,
    },
    /// Run SQL from standard input, and print rows once they are durable
    ///
    /// Queries leave the database's owner running. The first write or BEGIN stops it, as --create does.
    Sql {
        name: DatabaseName,
        /// Create the database if it does not exist
        #[arg(long, conflicts_with = "at")]
        create: bool,
        /// Read the database as it was then: a point of `history`, an RFC 3339 time, or an age like 20m
        #[arg(long, value_name = "POINT")]
        at: Option<PointSelector>,
    },
    /// Create a database from a SQLite file, or one from each file in a directory
    ///
    /// For a directory, NAME is a prefix: FILE/eu/42.db becomes NAME/eu/42. A database that already
    /// equals its file then counts as imported, so an interrupted command can be repeated.
    Import {
        file: PathBuf,
        name: String,
        /// Replace an existing database atomically, and stop its owner
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        jobs: JobArguments,
    },
    /// Write a database to a SQLite file, without stopping its owner
    Export {
        name: String,
        file: PathBuf,
        /// Write every database under NAME/ (all, if NAME is empty) into the directory FILE,
        /// which must hold no other database
        #[arg(long, short)]
        recursive: bool,
        /// Write the database as it was then: a point of `history`, an RFC 3339 time, or an age like 20m
        #[arg(long, value_name = "POINT")]
        at: Option<PointSelector>,
        #[command(flatten)]
        jobs: JobArguments,
    },
    /// Roll databases back in place, and print the point that undoes that
    ///
    /// It stops their owners. A database that was deleted since returns, and one that did not exist
    /// then is deleted.
    Restore(RestoreArguments),
    /// Print the name of every database
    List {
        /// Print only the names that start with this text
        prefix: Option<String>,
        /// Print the names and file sizes as JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a database, and stop its owner
    Delete {
        name: DatabaseName,
        /// Fail if the database has a higher scheduler epoch, and so belongs to a later owner
        #[arg(long, value_name = "N")]
        epoch: Option<u64>,
    },
    /// Show the health of the cluster, and the state of one database
    Status {
        name: Option<DatabaseName>,
        #[arg(long)]
        json: bool,
    },
    /// List the points to which databases can be restored, oldest first, and any gaps
    History(HistoryArguments),
    /// Print the placement key of each name, without a cluster
    ///
    /// Databases with adjacent keys share nodes, so give each host a range of keys.
    Placement {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<DatabaseName>,
        /// Divide the keys into N equal ranges, and print the index of each name's range instead
        #[arg(long, value_name = "N")]
        hosts: Option<NonZeroU32>,
    },
    /// Inject a fault into nodes that run with `fault_injection = true`
    Fault {
        /// The id of the node [default: every node]
        #[arg(long, global = true, value_name = "ID")]
        node: Option<u32>,
        #[command(subcommand)]
        fault: FaultCommand,
    },
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run storage nodes on loopback until SIGINT or SIGTERM
    Up(UpArguments),
    /// Write the configuration files and credentials of a cluster on separate machines
    Init(InitArguments),
    /// Give the empty nodes of `cluster init` their cluster id, and write it to cluster.toml
    ///
    /// Waits for every initial node. If this command is interrupted, run it again.
    Create {
        /// Fail if the nodes do not serve within this time
        #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Fill an empty cluster with one consistent point of another cluster's archive
    ///
    /// The cluster refuses hosts until this has completed. If it is interrupted, run it again.
    Recover(RecoverArguments),
    /// Give the data of an earlier release a cluster id, once every node runs this release
    ///
    /// Until it publishes that id, the earlier release still opens every disk. It can be repeated.
    Upgrade {
        /// Fail if the nodes do not serve within this time
        #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
        timeout: Duration,
        /// The nodes that cannot run. Each must later start on an empty directory
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        lost: Vec<u32>,
    },
    /// Give the cluster a new id, once every node runs on a copy of its disk
    ///
    /// Every other disk, and every host with the previous id, is then refused. It can be repeated.
    Restore {
        /// Fail if the nodes do not serve within this time
        #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Add a storage node, and write its configuration and credential beside cluster.toml
    ///
    /// Needs credentials/ca.key. Shards move to the node once it runs; `cluster up` starts it.
    AddNode {
        /// Its address and failure zone [default for `cluster up`: a free port and a new zone]
        #[arg(long, value_name = "HOST:PORT@ZONE")]
        node: Option<String>,
        /// The directory on its machine in which it keeps node-i/ [default: as the other nodes]
        #[arg(long, value_name = "DIR")]
        data_dir: Option<PathBuf>,
        /// Wait until the node runs and has its share of the shards
        #[arg(long)]
        wait: bool,
    },
    /// Move every shard off a node, and finish once the node can be switched off
    ///
    /// If this command is interrupted, the removal goes on; run it again to wait for the end.
    RemoveNode {
        #[arg(long, value_name = "ID")]
        node: u32,
        /// Keep the node instead, if its removal has not finished
        #[arg(long)]
        cancel: bool,
    },
    /// Change a node's address in the cluster map, and in the files beside cluster.toml
    ///
    /// Stop the node first. Running hosts and nodes follow the map without a restart.
    SetAddress {
        #[arg(long, value_name = "ID")]
        node: u32,
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// Wait until every shard has three complete replicas, so that any one node can be restarted
    WaitReady {
        /// Wait only until this node has complete replicas, and hosts and peers reach it
        #[arg(long, value_name = "ID")]
        node: Option<u32>,
        /// Fail if the cluster is not ready within this time
        #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Replace the credentials of hosts, operators and nodes beside cluster.toml
    ///
    /// Needs credentials/ca.key. Running processes use a replaced file without a restart.
    RenewCertificates {
        /// The lifetime of the new certificates
        #[arg(long, value_name = "N", default_value_t = DEFAULT_LIFETIME_DAYS)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_LIFETIME_DAYS)))]
        days: u32,
    },
    /// Restart the controller from the newest map, after most of its voters are permanently lost
    ///
    /// Every node must answer, or be named in --lost.
    ResetController {
        /// The nodes that will never run again. If one does, durable commits can be lost
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        lost: Vec<u32>,
    },
    /// Assert that the disks of restarted nodes lost nothing, so that each needs only one peer to vote
    ///
    /// If the disk was restored from a copy or lost writes, durable commits can be lost.
    DeclareIntact {
        /// The id of the node [default: every node that answers]
        #[arg(long, value_name = "ID")]
        node: Option<u32>,
    },
    /// Let shards that lost state on two nodes continue from the best remaining logs
    ///
    /// Commits that were reported as durable can be lost.
    AcceptLoss {
        /// Accept only the loss of this node's shards [default: of every shard that waits]
        #[arg(long, value_name = "ID")]
        node: Option<u32>,
    },
}

#[derive(Args)]
pub struct UpArguments {
    /// The number of storage nodes [default: 3, or that of the cluster in DIR]
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Initialized if it is new; otherwise its cluster restarts
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The port of node 0 on 127.0.0.1; node i adds i [default: free ports on a random loopback
    /// address, or those of the cluster in DIR]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,
    /// The round trip added to every connection: 25ms or 15ms..40ms
    #[arg(long, value_name = "L")]
    pub latency: Option<Latency>,
    /// Make the nodes refuse `pagegate fault`
    #[arg(long)]
    pub no_fault_injection: bool,
    /// Where the history is kept: s3://BUCKET/PREFIX or a directory [default: DIR/archive, or that
    /// of the cluster in DIR]
    #[arg(long, value_name = "URL")]
    pub archive: Option<ArchiveUrl>,
    /// Keep no history
    #[arg(long, conflicts_with = "archive")]
    pub no_archive: bool,
}

#[derive(Args)]
pub struct InitArguments {
    /// A node's address and failure zone; give at least three zones. Ids count from 0
    #[arg(long = "node", value_name = "HOST:PORT@ZONE", required = true)]
    pub nodes: Vec<String>,
    /// The directory for the configuration files and credentials
    #[arg(long, value_name = "DIR")]
    pub output_dir: PathBuf,
    /// The directory on each machine in which its node keeps node-i/ [default: beside node-i.toml]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The number of shards, fixed for the life of the cluster
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SHARD_COUNT)]
    pub shards: u32,
    /// The ranges of consecutive shards on each node. Fewer let a host send to fewer nodes; more give
    /// the repair of a lost node more sources
    #[arg(long, value_name = "N", default_value_t = DEFAULT_RANGES_PER_NODE)]
    pub ranges_per_node: NonZeroU32,
    /// The round trip added to every connection: 25ms or 15ms..40ms
    #[arg(long, value_name = "L")]
    pub latency: Option<Latency>,
    /// Make the nodes accept `pagegate fault`
    #[arg(long)]
    pub fault_injection: bool,
    /// Where the history is kept: s3://BUCKET/PREFIX, or a directory that all machines share
    #[arg(long, value_name = "URL")]
    pub archive: Option<ArchiveUrl>,
}

#[derive(Subcommand)]
pub enum FaultCommand {
    /// Process no request for DURATION, such as 5s
    Stall {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// Delay the writes of the WAL for DURATION, as a hung disk does
    StallDisk {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// Set the injected round trip: 25ms, 15ms..40ms or 0ms
    Latency { latency: Latency },
    /// Apply batches but discard their acknowledgements for DURATION
    DropAcks {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// Close every connection once
    Disconnect,
    /// Close and refuse the connections of hosts, of other nodes or of both for DURATION
    #[command(group = ArgGroup::new("sides").required(true).multiple(true))]
    Partition {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
        /// Partition the node from every host
        #[arg(long, group = "sides")]
        hosts: bool,
        /// Partition the node from these nodes
        #[arg(long, group = "sides", value_name = "ID,...", value_delimiter = ',')]
        peers: Vec<u32>,
    },
    /// End every stall, partition and loss of acknowledgements
    Clear,
}
