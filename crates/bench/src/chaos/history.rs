//! What clients sent and got back, in memory and as a file of JSON lines.
//!
//! A call is written to the file before it is made, so the file of a killed process names every
//! call that can have taken effect. Processes that run one after another may share a file.

use std::fs::{self, File};
use std::io::Write as _;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::contents::{Snapshot, Write, WriteId};

/// A generation's epoch, counter and nonce, in comparison order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64, pub u64, pub u64);

impl From<pagegate::Generation> for Generation {
    fn from(generation: pagegate::Generation) -> Self {
        Self(generation.epoch, generation.counter, generation.nonce)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Open {
        create: bool,
        epoch: Option<u64>,
    },
    Write(Write),
    /// Applies the write, then returns an application error from the transaction.
    RollBack(Write),
    /// Applies the write, with a constraint violation in its last statement or at its commit.
    Violate(Write),
    /// Makes a call for each write without awaiting any, and then takes a ticket from the database.
    Burst {
        writes: Vec<Write>,
        is_required: bool,
        /// The write that violates a constraint. Only a required burst has one.
        violating_index: Option<usize>,
        /// The calls that may be refused without a stop, while later ones commit.
        refusable_indexes: Vec<usize>,
    },
    /// Takes a ticket outside of any call, and waits for it.
    Barrier,
    /// Sets `recursive_triggers`.
    Configure {
        is_setting_on: bool,
    },
    Vacuum,
    Read,
    /// Asks for the outcome of the ticket of `write_id`, which `generation` issued.
    GetOutcome {
        generation: Generation,
        write_id: WriteId,
    },
    ConfirmOwnership,
    Close,
    Export,
    GetStatus,
    List,
    Delete,
    /// Imports a file that holds this one write.
    Import(Write),
    /// Copies the pages to the host, whose next open of the database takes them.
    Prefetch,
    /// Opens the database read-only, and reads it.
    OpenReadOnly,
    /// Reads it again through that handle, whose last read found `previous`.
    ReadCopy {
        previous: WriteId,
    },
    /// Takes a consistent point of all databases.
    CreatePoint,
    /// Reads the database at the point of this process's call `origin_index`, which is a
    /// `CreatePoint`, or a `Restore` with its undo point.
    ReadPoint {
        origin_index: usize,
    },
    /// Rolls the database back to a point at which it had `state`, or did not exist.
    Restore {
        state: WriteId,
    },
    /// Not a call: the database is closed or deleted, and the indexes of two nodes have it.
    Sleep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Opened {
        generation: Generation,
        sequence: u64,
    },
    /// A result with a ticket for `sequence`. `snapshot` precedes the call's own changes.
    Gated {
        sequence: u64,
        snapshot: Snapshot,
    },
    /// The call completed, but the generation stopped before the client could take its ticket. The
    /// outcome of a write is unknown.
    Unticketed(Failure),
    /// The call was rolled back because of a constraint.
    Rejected,
    Burst {
        results: Vec<CallResult>,
        barrier: Result<(), Failure>,
    },
    Outcome(Outcome),
    Exported(Snapshot),
    Status {
        generation: Generation,
        sequence: u64,
    },
    /// A barrier, confirmation, close, delete, import or prefetch succeeded, or a list has the database.
    Done,
    Failed(Failure),
}

/// What the caller was told about one call of a burst.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallResult {
    /// The caller discarded the result.
    Dropped,
    Durable,
    NotApplied,
    /// With the identifier that a later generation resolves.
    Unknown(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Survived,
    Lost,
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    Refused,
    TooLarge,
    Fenced(Generation),
    DurabilityTimeout,
    RequiredCallFailed,
    /// The client closed the generation to open the database again, as the extension requires.
    Superseded,
    /// The database of a read-only handle was deleted or restored.
    Replaced,
    Unavailable(String),
    NotFound,
    StaleEpoch {
        current: u64,
    },
    /// An error that no fault of the failure model may cause.
    Unexpected(String),
}

impl Failure {
    pub fn is_stop(&self) -> bool {
        matches!(
            self,
            Self::Fenced(_) | Self::DurabilityTimeout | Self::RequiredCallFailed | Self::Superseded
        )
    }
}

/// A reading of one machine's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    pub clock_id: u64,
    pub time_ns: u64,
}

/// The clock of a process that started after every other history had been read.
pub const FINAL_CLOCK_ID: u64 = u64::MAX;

impl Timestamp {
    /// Returns whether `self` is known to be earlier. Readings of different clocks are concurrent.
    pub fn is_before(self, other: Self) -> bool {
        if self.clock_id == other.clock_id {
            self.time_ns < other.time_ns
        } else {
            other.clock_id == FINAL_CLOCK_ID
        }
    }
}

#[derive(Clone, Debug)]
pub struct Call {
    /// The file and line of the call, for reports.
    pub location: String,
    /// The name of the binding that made the call.
    pub binding: Arc<str>,
    pub database: String,
    /// The index, in its process, of the open that returned the call's `Database`.
    pub open_index: Option<usize>,
    pub request: Request,
    pub start: Timestamp,
    pub response: Option<(Timestamp, Response)>,
    /// The result of the ticket of a [`Response::Gated`].
    pub resolution: Option<(Timestamp, Result<(), Failure>)>,
}

impl Call {
    pub fn get_response(&self) -> Option<&Response> {
        self.response.as_ref().map(|(_, response)| response)
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        match self.get_response() {
            Some(Response::Failed(failure)) => Some(failure),
            _ => None,
        }
    }

    /// Returns when the call or its ticket failed, and why.
    pub fn find_any_failure(&self) -> Option<(Timestamp, &Failure)> {
        match (&self.response, &self.resolution) {
            (Some((time, Response::Failed(failure) | Response::Unticketed(failure))), _)
            | (Some((time, Response::Burst { barrier: Err(failure), .. })), _)
            | (_, Some((time, Err(failure)))) => Some((*time, failure)),
            _ => None,
        }
    }

    /// Returns what a transaction or an export found.
    pub fn get_snapshot(&self) -> Option<&Snapshot> {
        match self.get_response()? {
            Response::Gated { snapshot, .. } | Response::Exported(snapshot) => Some(snapshot),
            _ => None,
        }
    }

    /// Returns when the call or its ticket reported that the generation had stopped, and why.
    pub fn find_stop(&self) -> Option<(Timestamp, &Failure)> {
        self.find_any_failure().filter(|(_, failure)| failure.is_stop())
    }

    pub fn is_durable(&self) -> bool {
        matches!(self.resolution, Some((_, Ok(()))))
    }

    pub fn has_returned_before(&self, other: &Self) -> bool {
        self.response.as_ref().is_some_and(|(time, _)| time.is_before(other.start))
    }
}

/// The history of one client process.
#[derive(Clone, Debug, Default)]
pub struct Process {
    pub binding: Arc<str>,
    pub calls: Vec<Call>,
    /// Each sample is the peak backlog and the host's limit, in bytes.
    pub backlog_samples: Vec<(usize, usize)>,
    /// The index of the first call that must make progress, because the faults have ended.
    pub probe_index: Option<usize>,
    /// Whether the process ended by itself, after it had waited for its calls and tickets.
    pub is_finished: bool,
}

/// One line of a history. Each call's index is the number of earlier calls of its process.
#[derive(Serialize, Deserialize)]
pub(super) enum Event {
    Start { clock_id: u64, binding: Arc<str> },
    Call { index: usize, database: String, open_index: Option<usize>, request: Request },
    Return { index: usize, response: Response },
    Resolve { index: usize, result: Result<(), Failure> },
    Backlog { peak_bytes: usize, limit_bytes: usize },
    Probe,
    Finish,
}

/// Appends the events of this process to a history file.
pub(super) struct Recorder {
    file: File,
    call_count: Mutex<usize>,
    syncs_calls: bool,
}

impl Recorder {
    /// With `syncs_calls`, each call is fsynced before it is made.
    pub fn create(path: &Path, clock_id: u64, binding: &str, syncs_calls: bool) -> Result<Self> {
        let mut file = (File::options().create(true).append(true).open(path))
            .with_context(|| format!("cannot open history {path:?}"))?;
        // The previous process may have left an incomplete line.
        file.write_all(b"\n")?;
        let path = std::path::absolute(path)?;
        File::open(path.parent().context("the history has no parent directory")?)?.sync_all()?;
        let recorder = Self { file, call_count: Mutex::new(0), syncs_calls };
        recorder.record_event(&Event::Start { clock_id, binding: binding.into() });
        Ok(recorder)
    }

    /// Returns the index of the call.
    pub fn record_call(
        &self,
        database: &str,
        open_index: Option<usize>,
        request: Request,
    ) -> usize {
        let mut call_count = self.call_count.lock();
        let index = *call_count;
        *call_count += 1;
        self.append_line(&Event::Call { index, database: database.into(), open_index, request });
        drop(call_count);
        if self.syncs_calls {
            self.file.sync_data().unwrap_or_else(exit_on_error);
        }
        index
    }

    pub fn record_event(&self, event: &Event) {
        let _guard = self.call_count.lock();
        self.append_line(event);
    }

    fn append_line(&self, event: &Event) {
        let now = clock_gettime(ClockId::Monotonic);
        let time_ns = now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64;
        let mut line = serde_json::to_vec(&(time_ns, event)).expect("an event has no map keys");
        line.push(b'\n');
        (&self.file).write_all(&line).unwrap_or_else(exit_on_error);
    }
}

/// Ends the process, since a call that is not recorded would invalidate the history.
pub(super) fn exit_on_error(error: std::io::Error) {
    eprintln!("error: cannot write the history: {error}");
    std::process::exit(1);
}

/// Reads the processes of one history file. A malformed line ends the history of its process,
/// which must then be one that did not finish.
pub fn read_history(path: &Path) -> Result<Vec<Process>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read history {path:?}"))?;
    let mut processes: Vec<Process> = Vec::new();
    let (mut clock_id, mut malformed_location) = (0, None);
    let lines = bytes.split(|byte| *byte == b'\n').zip(1..).filter(|(line, _)| !line.is_empty());
    for (line, line_number) in lines {
        let location = format!("{}:{line_number}", path.display());
        let Ok((time_ns, event)) = serde_json::from_slice::<(u64, Event)>(line) else {
            malformed_location.get_or_insert(location);
            continue;
        };
        if let Event::Start { clock_id: id, binding } = event {
            (clock_id, malformed_location) = (id, None);
            processes.push(Process { binding, ..Process::default() });
        } else if let Some(malformed) = &malformed_location {
            ensure!(!matches!(event, Event::Finish), "{malformed}: malformed event");
        } else {
            let time = Timestamp { clock_id, time_ns };
            (processes.last_mut().and_then(|process| process.add_event(event, time, &location)))
                .with_context(|| format!("{location}: the event refers to a missing line"))?;
        }
    }
    ensure!(!processes.is_empty(), "{path:?} is not a history");
    Ok(processes)
}

impl Process {
    fn add_event(&mut self, event: Event, time: Timestamp, location: &str) -> Option<()> {
        match event {
            Event::Start { .. } => return None,
            Event::Call { index, database, open_index, request } => {
                if index != self.calls.len() || open_index.is_some_and(|open| open >= index) {
                    return None;
                }
                self.calls.push(Call {
                    location: location.into(),
                    binding: self.binding.clone(),
                    database,
                    open_index,
                    request,
                    start: time,
                    response: None,
                    resolution: None,
                });
            }
            Event::Return { index, response } => {
                self.calls.get_mut(index)?.response = Some((time, response));
            }
            Event::Resolve { index, result } => {
                self.calls.get_mut(index)?.resolution = Some((time, result));
            }
            Event::Backlog { peak_bytes, limit_bytes } => {
                self.backlog_samples.push((peak_bytes, limit_bytes));
            }
            Event::Probe => self.probe_index = Some(self.calls.len()),
            Event::Finish => self.is_finished = true,
        }
        Some(())
    }

    /// Orders this process after all others. It must have started after their histories were read.
    pub fn mark_as_final(&mut self) {
        for call in &mut self.calls {
            let response_time = call.response.as_mut().map(|(time, _)| time);
            let resolution_time = call.resolution.as_mut().map(|(time, _)| time);
            for time in [Some(&mut call.start), response_time, resolution_time] {
                time.into_iter().for_each(|time| time.clock_id = FINAL_CLOCK_ID);
            }
        }
    }
}
