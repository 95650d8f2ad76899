//! The operations of a host, and the two ways to run them: on the Rust library in this process, or
//! on another binding in a driver process.

mod driver;
mod library;

use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::future::BoxFuture;
use pagegate::{Generation, TicketId};
use serde::{Deserialize, Deserializer, Serialize};

use super::history::{CallResult, Failure, Outcome};
use super::script::{Script, ScriptResult};
use driver::Driver;
use library::Library;

pub(super) const LIBRARY_NAME: &str = "rust";

/// `handle` identifies an open database. The commands of one handle are sequential.
#[derive(Serialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
pub(super) enum Command {
    Open {
        handle: usize,
        name: String,
        create: bool,
        epoch: Option<u64>,
    },
    Write {
        handle: usize,
        script: Script,
        rolls_back: bool,
        /// Whether the script is one statement, which runs without a transaction around it.
        autocommit: bool,
    },
    /// Makes every call without awaiting any, takes a ticket from the database, and waits for all.
    Burst {
        handle: usize,
        is_required: bool,
        calls: Vec<BurstCall>,
    },
    /// Takes a ticket outside of any call, and replies once every commit of the handle is durable.
    Barrier {
        handle: usize,
    },
    Read {
        handle: usize,
        script: Script,
    },
    /// Reads the head, and runs `VACUUM`.
    Vacuum {
        handle: usize,
    },
    GetOutcome {
        handle: usize,
        ticket: String,
    },
    ConfirmOwnership {
        handle: usize,
    },
    Close {
        handle: usize,
    },
    /// Frees the handle. A generation that was not closed keeps flushing.
    Release {
        handle: usize,
    },
    Delete {
        name: String,
    },
    GetStatus {
        name: String,
    },
    List,
    Export {
        name: String,
        path: PathBuf,
    },
    Import {
        name: String,
        path: PathBuf,
    },
    /// Keeps the guard until the next `Open` of `name` has ended.
    Prefetch {
        name: String,
    },
    DiscardLocalState {
        name: String,
    },
    GetPeakBacklog,
}

#[derive(Serialize)]
pub(super) struct BurstCall {
    pub script: Script,
    /// Whether the caller discards the result.
    pub is_dropped: bool,
    pub is_synchronous: bool,
}

/// The commands that some bindings lack.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Capability {
    ConfirmOwnership,
    /// `Delete`, `List`, `Export` and `Import`.
    Catalog,
    GetStatus,
    Prefetch,
    DiscardLocalState,
    GetPeakBacklog,
    /// Each statement's `mode`, `autocommit`, writes that violate a constraint, and `Barrier`.
    StatementModes,
    /// `Burst`, and connection settings that hold for one handle.
    Calls,
    /// `BurstCall::is_synchronous`.
    SynchronousCalls,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Reply {
    Done,
    /// A ticket for the state that the open recovered.
    Opened(#[serde(deserialize_with = "parse_ticket")] TicketId),
    Gated {
        #[serde(deserialize_with = "parse_ticket")]
        ticket: TicketId,
        /// For a rollback, the identifier that the binding gives to the call itself.
        #[serde(default, deserialize_with = "parse_optional_ticket")]
        own_ticket: Option<TicketId>,
        #[serde(flatten)]
        result: ScriptResult,
    },
    /// A constraint rolled the call back. `ticket` is as `own_ticket`.
    Rejected {
        #[serde(default, deserialize_with = "parse_optional_ticket")]
        ticket: Option<TicketId>,
    },
    Burst {
        results: Vec<CallResult>,
        /// Why the ticket failed, if it did.
        #[serde(default, deserialize_with = "driver::parse_optional_failure")]
        barrier: Option<Failure>,
    },
    /// See [`Response::Unticketed`](super::history::Response::Unticketed).
    Unticketed(#[serde(deserialize_with = "driver::parse_failure")] Failure),
    Outcome(Outcome),
    #[serde(skip)]
    Status {
        generation: Generation,
        sequence: u64,
    },
    Names(Vec<String>),
    PeakBacklogBytes(usize),
}

fn parse_ticket<'de, D: Deserializer<'de>>(deserializer: D) -> Result<TicketId, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

fn parse_optional_ticket<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<TicketId>, D::Error> {
    let text = Option::<String>::deserialize(input)?;
    text.map(|text| text.parse().map_err(serde::de::Error::custom)).transpose()
}

/// The result of the ticket of a [`Reply::Gated`].
pub(super) type Resolution = BoxFuture<'static, Result<(), Failure>>;

pub(super) enum Binding {
    Library(Library),
    Driver(Box<Driver>),
}

impl Binding {
    /// `driver` is a shell command. Without one, the binding is the Rust library.
    pub async fn connect(config_path: &Path, driver: Option<&str>) -> Result<Self> {
        Ok(match driver {
            None => Self::Library(Library::connect(config_path).await?),
            Some(command) => Self::Driver(Driver::start(command, config_path).await?.into()),
        })
    }

    pub fn get_name(&self) -> &str {
        match self {
            Self::Library(_) => LIBRARY_NAME,
            Self::Driver(driver) => &driver.greeting.name,
        }
    }

    pub fn has_capability(&self, capability: Capability) -> bool {
        match self {
            Self::Library(_) => capability != Capability::SynchronousCalls,
            Self::Driver(driver) => driver.greeting.capabilities.contains(&capability),
        }
    }

    pub async fn run_command(
        &self,
        command: Command,
    ) -> Result<(Reply, Option<Resolution>), Failure> {
        match self {
            Self::Library(library) => library.run_command(command).await,
            Self::Driver(driver) => driver.run_command(command).await,
        }
    }
}
