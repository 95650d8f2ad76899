//! Runs commands in a driver: a process that uses another binding, and speaks JSON lines.
//!
//! The driver connects to `PAGEGATE_CLUSTER` and prints a [`Greeting`]. It then reads
//! `[id, Command]` from standard input, and prints `[id, Message]` in any order. It exits when its
//! input ends. This process is the driver's client: what arrives here is what a player would see.

use std::collections::HashMap;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};
use tokio::sync::oneshot;

use super::{Capability, Command, Reply, Resolution};
use crate::chaos::history::Failure;

#[derive(Deserialize)]
pub(super) struct Greeting {
    /// The binding's column in the report.
    pub name: String,
    pub capabilities: Vec<Capability>,
}

/// A command gets one `Reply` or `Error`. A gated reply also gets one `Durable` or `TicketError`,
/// before or after it.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Message {
    Reply(Reply),
    Error(#[serde(deserialize_with = "parse_failure")] Failure),
    Durable,
    TicketError(#[serde(deserialize_with = "parse_failure")] Failure),
}

/// An error, with a `code` of the Node.js package and the library's `message`.
#[derive(Deserialize)]
struct DriverError {
    code: String,
    message: String,
}

pub(super) fn parse_failure<'de, D: Deserializer<'de>>(input: D) -> Result<Failure, D::Error> {
    let DriverError { code, message } = DriverError::deserialize(input)?;
    // The bindings report these two values only as text.
    let find_word = |prefix| message.split_once(prefix)?.1.split([' ', ';']).next();
    let convert = || {
        Some(match code.as_str() {
            "REFUSED" => Failure::Refused,
            "TOO_LARGE" => Failure::TooLarge,
            "STOPPED_FENCED" => Failure::Fenced(
                find_word("by generation ")?.parse::<pagegate::Generation>().ok()?.into(),
            ),
            "STOPPED_DURABILITY_TIMEOUT" => Failure::DurabilityTimeout,
            "STOPPED_REQUIRED_CALL" => Failure::RequiredCallFailed,
            "SUPERSEDED" => Failure::Superseded,
            "UNAVAILABLE" => Failure::Unavailable(message.clone()),
            "NOT_FOUND" => Failure::NotFound,
            "STALE_EPOCH" => {
                Failure::StaleEpoch { current: find_word("database's epoch ")?.parse().ok()? }
            }
            _ => return None,
        })
    };
    Ok(convert().unwrap_or_else(|| Failure::Unexpected(format!("{code}: {message}"))))
}

pub(super) fn parse_optional_failure<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Failure>, D::Error> {
    #[derive(Deserialize)]
    struct Present(#[serde(deserialize_with = "parse_failure")] Failure);
    Ok(Option::<Present>::deserialize(input)?.map(|present| present.0))
}

#[derive(Default)]
struct Waiters {
    replies: HashMap<u64, oneshot::Sender<Result<Reply, Failure>>>,
    tickets: HashMap<u64, oneshot::Sender<Result<(), Failure>>>,
}

pub(in crate::chaos) struct Driver {
    pub(super) greeting: Greeting,
    input: tokio::sync::Mutex<ChildStdin>,
    next_id: AtomicU64,
    waiters: Arc<Mutex<Waiters>>,
    _child: Child,
}

impl Driver {
    pub async fn start(command: &str, config_path: &Path) -> Result<Self> {
        let mut shell = tokio::process::Command::new("sh");
        shell.arg("-c").arg(format!("exec {command}")).env("PAGEGATE_CLUSTER", config_path);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let input = child.stdin.take().expect("the input is piped").into();
        let mut lines = BufReader::new(child.stdout.take().expect("the output is piped")).lines();
        let line =
            lines.next_line().await?.with_context(|| format!("driver {command:?} exited"))?;
        let greeting = serde_json::from_str(&line)
            .with_context(|| format!("driver {command:?} printed {line:?} and not a greeting"))?;
        let waiters = Arc::<Mutex<Waiters>>::default();
        let (command, reader_waiters) = (command.to_owned(), waiters.clone());
        tokio::spawn(async move {
            let Err(error) = dispatch_messages(lines, &reader_waiters).await;
            eprintln!("error: driver {command:?} failed: {error:#}");
            std::process::exit(1);
        });
        Ok(Self { greeting, input, next_id: AtomicU64::new(0), waiters, _child: child })
    }

    pub async fn run_command(
        &self,
        command: Command,
    ) -> Result<(Reply, Option<Resolution>), Failure> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let ((reply_sender, reply), (ticket_sender, ticket)) =
            (oneshot::channel(), oneshot::channel());
        self.waiters.lock().replies.insert(id, reply_sender);
        self.waiters.lock().tickets.insert(id, ticket_sender);
        let mut line = serde_json::to_vec(&(id, command)).expect("a command has no map keys");
        line.push(b'\n');
        self.input.lock().await.write_all(&line).await?;
        let reply = reply.await.expect("the sender is removed only to send");
        if let Ok(reply @ Reply::Gated { .. }) = reply {
            let resolution =
                ticket.map(|result| result.expect("the sender is removed only to send"));
            return Ok((reply, Some(resolution.boxed())));
        }
        self.waiters.lock().tickets.remove(&id);
        if ticket.await == Ok(Ok(())) {
            return Err(Failure::Unexpected(format!("a message was released for {reply:?}")));
        }
        Ok((reply?, None))
    }
}

async fn dispatch_messages(
    mut lines: Lines<BufReader<ChildStdout>>,
    waiters: &Mutex<Waiters>,
) -> Result<std::convert::Infallible> {
    while let Some(line) = lines.next_line().await? {
        let (id, message) = serde_json::from_str(&line).with_context(|| line.clone())?;
        let Waiters { replies, tickets } = &mut *waiters.lock();
        let is_expected = match message {
            Message::Reply(reply) => replies.remove(&id).map(|it| drop(it.send(Ok(reply)))),
            Message::Error(failure) => replies.remove(&id).map(|it| drop(it.send(Err(failure)))),
            Message::Durable => tickets.remove(&id).map(|it| drop(it.send(Ok(())))),
            Message::TicketError(failure) => {
                tickets.remove(&id).map(|it| drop(it.send(Err(failure))))
            }
        };
        is_expected.with_context(|| format!("no command waits for {line}"))?;
    }
    bail!("it exited")
}
