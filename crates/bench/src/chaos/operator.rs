//! The operator of a local run: it reads rooms without fencing them, takes points, and rolls rooms
//! back with the real commands, while the hosts use those rooms.

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::Result;
use pagegate::{Database, Error, Host, HostConfig, StopReason};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;

use super::actor::DELETABLE_INTERVAL;
use super::binding::LIBRARY_NAME;
use super::client::read_file;
use super::contents::{EMPTY_STATE, TABLE_COUNT, WriteId};
use super::history::{Event, Failure, Recorder, Request, Response};
use super::messages::{
    MESSAGE_HISTORY_NAME, MessageEvent, MessageRecorder, RESTORED_GROUP_NAME, format_room_prefix,
    is_restored, read_exported_rooms,
};
use super::options::LoadOptions;
use super::script::Script;

/// The reads of one read-only handle after its first.
const READ_COUNT: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(8);

/// The words of an error that only a damaged archive or a defect causes.
const UNEXPECTED_WORDS: [&str; 3] = ["panicked", "the archive is damaged", "Usage:"];

pub(super) struct Operator {
    cluster_path: PathBuf,
    load: LoadOptions,
    recorder: Recorder,
    message_recorder: MessageRecorder,
    /// It changes when the faults end.
    stop: watch::Receiver<bool>,
}

impl Operator {
    pub fn new(
        cluster_path: PathBuf,
        (history_path, clock_id): (&Path, u64),
        load: LoadOptions,
        stop: watch::Receiver<bool>,
    ) -> Result<Self> {
        let recorder = Recorder::create(history_path, clock_id, LIBRARY_NAME, false)?;
        let message_recorder =
            MessageRecorder::open(&history_path.with_file_name(MESSAGE_HISTORY_NAME))?;
        Ok(Self { cluster_path, load, recorder, message_recorder, stop })
    }

    /// Returns once `stop` is set and the current calls have ended.
    pub async fn run(self) -> Result<()> {
        let mut config = HostConfig::from_file(&self.cluster_path)?;
        (config.open_timeout, config.durability_timeout) = (TIMEOUT, TIMEOUT);
        let host = Host::connect(config).await?;
        let create_random =
            |stream: u64| Xoshiro256PlusPlus::seed_from_u64(!self.load.seed ^ stream);
        tokio::join!(self.read_rooms(&host, create_random(0)), self.restore_rooms(create_random(1)))
            .1
    }

    fn format_name(&self, room_index: u32) -> String {
        format!("{}room/{room_index}", self.load.name_prefix)
    }

    fn finish_call(&self, index: usize, result: Result<Response, Failure>) -> Option<WriteId> {
        let response = result.unwrap_or_else(Response::Failed);
        let state = match &response {
            Response::Exported(snapshot) => Some(snapshot.state),
            Response::Failed(Failure::NotFound) => Some(EMPTY_STATE),
            _ => None,
        };
        self.recorder.record_event(&Event::Return { index, response });
        state
    }

    async fn read_rooms(&self, host: &Host, mut random: Xoshiro256PlusPlus) {
        while !*self.stop.borrow() {
            sleep(Duration::from_millis(100)).await;
            let name = self.format_name(random.random_range(0..self.load.databases));
            let mut index = self.recorder.record_call(&name, None, Request::OpenReadOnly);
            let database = match host.open_read_only(&name).await {
                Ok(database) => database,
                Err(error) => {
                    self.finish_call(index, Err(convert_error(error)));
                    continue;
                }
            };
            for remaining_count in (0..=READ_COUNT).rev() {
                let result = read_database(&database).await;
                let has_failed = result.is_err();
                let Some(previous) =
                    self.finish_call(index, result).filter(|_| !has_failed && remaining_count > 0)
                else {
                    break;
                };
                sleep(Duration::from_millis(random.random_range(0..300))).await;
                index = self.recorder.record_call(&name, None, Request::ReadCopy { previous });
            }
        }
    }

    async fn restore_rooms(&self, mut random: Xoshiro256PlusPlus) -> Result<()> {
        while !*self.stop.borrow() {
            sleep(Duration::from_millis(random.random_range(200..1000))).await;
            let origin_index =
                self.recorder.record_call(&self.format_name(0), None, Request::CreatePoint);
            let (point, result) =
                self.run_command(&["history", "create-point", "--timeout", "20s"]).await?;
            let is_complete = result.is_ok();
            self.finish_call(origin_index, result);
            if !is_complete {
                continue;
            }
            let states = self.read_point(&point, origin_index).await?;
            let room_index = random
                .random_range(0..=(self.load.databases - 2) / DELETABLE_INTERVAL)
                * DELETABLE_INTERVAL
                + 1;
            if let Some(state) = states[room_index as usize] {
                self.restore_room(room_index, &point, state).await?;
            }
            if self.load.has_messages {
                self.restore_message_rooms(&point).await?;
            }
        }
        Ok(())
    }

    /// Records the rooms of the message load at `point`, and rolls one of their groups back to it.
    async fn restore_message_rooms(&self, point: &str) -> Result<()> {
        let (directory, prefix) =
            (tempfile::tempdir()?, format_room_prefix(&self.load.name_prefix));
        let path = directory.path().to_string_lossy();
        if !self.run_message_command(&["export", "-r", &prefix, &path, "--at", point]).await? {
            return Ok(());
        }
        let states = tokio::task::block_in_place(|| read_exported_rooms(directory.path()))?;
        let has_messages = states.iter().any(|it| is_restored(it.room) && !it.sent.is_empty());
        self.message_recorder.record_event(MessageEvent::Point { states });
        if has_messages {
            // After a failure, the rooms that are not restored stay closed until the command is repeated.
            let group = format!("{prefix}/{RESTORED_GROUP_NAME}");
            while !self.run_message_command(&["restore", "-r", &group, "--at", point]).await? {
                sleep(Duration::from_millis(200)).await;
            }
            self.message_recorder.record_event(MessageEvent::Restore);
        }
        Ok(())
    }

    /// Returns whether the command has succeeded.
    async fn run_message_command(&self, arguments: &[&str]) -> Result<bool> {
        let (_, result) = self.run_command(arguments).await?;
        if let Err(Failure::Unexpected(text)) = &result {
            self.message_recorder.record_event(MessageEvent::Unexpected(text.clone()));
        }
        Ok(result.is_ok())
    }

    /// Returns the state of each room that could be read.
    async fn read_point(&self, point: &str, origin_index: usize) -> Result<Vec<Option<WriteId>>> {
        let (directory, prefix) = (tempfile::tempdir()?, format!("{}room", self.load.name_prefix));
        let path = directory.path().to_string_lossy();
        let (_, result) =
            self.run_command(&["export", "-r", &prefix, &path, "--at", point]).await?;
        let read_room = |room_index| {
            let name = self.format_name(room_index);
            let index = self.recorder.record_call(&name, None, Request::ReadPoint { origin_index });
            let path = directory.path().join(format!("{room_index}.db"));
            let read = |_| if path.exists() { read_file(&path) } else { Err(Failure::NotFound) };
            self.finish_call(index, result.clone().and_then(read))
        };
        Ok(tokio::task::block_in_place(|| (0..self.load.databases).map(read_room).collect()))
    }

    async fn restore_room(&self, room_index: u32, point: &str, state: WriteId) -> Result<()> {
        let name = self.format_name(room_index);
        let origin_index = self.recorder.record_call(&name, None, Request::Restore { state });
        let (undo_point, result) = self.run_command(&["restore", &name, "--at", point]).await?;
        self.finish_call(origin_index, result);
        if !undo_point.is_empty() {
            let index = self.recorder.record_call(&name, None, Request::ReadPoint { origin_index });
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("undo.db");
            let (_, result) = self
                .run_command(&["export", &name, &path.to_string_lossy(), "--at", &undo_point])
                .await?;
            self.finish_call(index, result.and_then(|_| read_file(&path)));
        }
        Ok(())
    }

    /// Runs `pagegate` with `arguments`, and returns its output and its result.
    async fn run_command(&self, arguments: &[&str]) -> Result<(String, Result<Response, Failure>)> {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.arg("pagegate").args(arguments).arg("--cluster").arg(&self.cluster_path);
        let Output { status, stdout, stderr } =
            command.stdin(Stdio::null()).kill_on_drop(true).output().await?;
        let message = String::from_utf8_lossy(&stderr).into_owned();
        let result = match () {
            () if status.success() => Ok(Response::Done),
            () if UNEXPECTED_WORDS.iter().any(|words| message.contains(words)) => {
                Err(Failure::Unexpected(message))
            }
            () if message.contains("did not exist at point") => Err(Failure::NotFound),
            () => Err(Failure::Unavailable(message)),
        };
        Ok((String::from_utf8_lossy(&stdout).trim().to_owned(), result))
    }
}

fn convert_error(error: Error) -> Failure {
    match error {
        Error::Stopped(StopReason::Replaced) => Failure::Replaced,
        error => error.into(),
    }
}

async fn read_database(database: &Database) -> Result<Response, Failure> {
    let selection = [true; TABLE_COUNT];
    let call = database.transaction(move |transaction| {
        Script::from_selection(selection).run_with(|sql| transaction.prepare_cached(sql))
    });
    let result = call.await.map_err(convert_error)?.durable().await.map_err(convert_error)??;
    Ok(Response::Exported(result.into_snapshot(selection)))
}
