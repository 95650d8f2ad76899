//! The loop that makes each group durable and only then sends its messages. The server runs it on
//! a thread, and the simulator as events:
//!
//! ```text
//! loop {
//!     wait until exchange_group(node)     with the node's lock
//!     interval = commit_group(send)?      without it
//!     sleep for the rest of the interval, or for compute_disk_delay() if that is shorter
//! }
//! ```
//!
//! It is the only code that can take a group's messages.

mod operation_budget;

use std::sync::Arc;
use std::time::Duration;

use pagegate_replication::instrumentation::{Bug, has_bug};
use parking_lot::Mutex;

use self::operation_budget::OperationBudget;
use crate::wal::WalWriter;
use crate::{DataFile, Destination, Node, StorageError, StorageOptions};
use pagegate_engine::Group;

/// While the disk has no operations to spare, the time between the starts of two group commits is this
/// for each entry of the first, up to [`MAX_GROUP_INTERVAL`]. A busy node's WAL then takes 1,000
/// operations a second, while a single writer is hardly delayed. See `journal/wal.md`.
const GROUP_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(500);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After this time without a frame, the WAL's root records that the last one was synced. Damage to
/// that frame then no longer looks like a torn write.
const IDLE_TIMEOUT: Duration = Duration::from_millis(250);

/// Checks that the files on which acknowledgements depend are still in the data directory.
#[derive(Clone, Default)]
pub struct PathCheck(Arc<Mutex<Arc<[Arc<DataFile>]>>>);

impl PathCheck {
    /// An error is [`StorageError::Fatal`].
    pub fn verify_paths(&self) -> Result<(), StorageError> {
        let files = self.0.lock().clone();
        let Err(error) = files.iter().try_for_each(|file| file.check_path()) else { return Ok(()) };
        // The commit loop may have left a segment and removed it since the list was read.
        if Arc::ptr_eq(&files, &self.0.lock()) { Err(error) } else { self.verify_paths() }
    }
}

enum State {
    Idle,
    Taken(Group),
    Failed(Group, String),
    Committed(Group),
}

pub struct CommitLoop {
    wal: WalWriter,
    root_files: Vec<Arc<DataFile>>,
    path_check: PathCheck,
    state: State,
    last_frame_time: Duration,
    /// The scrub does not read the WAL's root. Rewriting it ends any damage to its copies.
    root_interval: Duration,
    last_root_time: Duration,
    is_root_due: bool,
    budget: OperationBudget,
    last_erasure_time: Option<Duration>,
}

impl CommitLoop {
    /// `root_files` are the checkpoint's root, which is overwritten in place.
    pub fn new(wal: WalWriter, root_files: Vec<DataFile>, options: &StorageOptions) -> Self {
        let commit_loop = Self {
            wal,
            root_files: root_files.into_iter().map(Arc::new).collect(),
            path_check: PathCheck::default(),
            state: State::Idle,
            last_frame_time: Duration::ZERO,
            root_interval: options.scrub_interval.max(IDLE_TIMEOUT),
            last_root_time: Duration::ZERO,
            is_root_due: false,
            budget: OperationBudget::new(options.disk_operations_per_s),
            last_erasure_time: None,
        };
        commit_loop.update_path_check();
        commit_loop
    }

    /// Returns a handle that any thread can use.
    pub fn get_path_check(&self) -> PathCheck {
        self.path_check.clone()
    }

    fn update_path_check(&self) {
        *self.path_check.0.lock() =
            self.wal.iter_files().chain(&self.root_files).cloned().collect();
    }

    /// Reports the result of the last [`Self::commit_group`] to `node`, and takes the next group.
    /// Returns whether there is one. If not, the driver calls again after each change of the node,
    /// and at least at each tick.
    pub fn exchange_group(&mut self, node: &mut Node, now: Duration) -> bool {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Idle => {}
            State::Committed(group) => node.complete_group(group),
            State::Failed(mut group, error) => {
                node.fail_group(&mut group, &error);
                self.state = State::Taken(group);
                return true;
            }
            State::Taken(_) => unreachable!("the driver commits each group that it takes"),
        }
        if node.is_paused(now) {
            return false;
        }
        if node.is_erasure_due(self.last_erasure_time, now) {
            self.last_erasure_time = Some(now);
            self.wal.retire_segments();
        }
        let is_idle = now >= self.last_frame_time + IDLE_TIMEOUT;
        self.is_root_due = is_idle && self.wal.has_unrecorded_frames()
            || now >= self.last_root_time.saturating_add(self.root_interval);
        if !node.has_group()
            && !self.is_root_due
            && !self.wal.needs_trim(node.get_checkpoint_lsn(), node.needs_disk_space())
        {
            return false;
        }
        let mut group = node.take_group();
        group.is_disk_low |= node.needs_disk_space();
        if group.entry_count > 0 {
            self.last_frame_time = now;
        }
        if self.is_root_due {
            self.last_root_time = now;
        }
        self.state = State::Taken(group);
        true
    }

    /// Makes the group durable, and passes its messages to `send`. Returns the least time from the
    /// start of this call to the next [`Self::exchange_group`]. After an error the node must exit.
    pub fn commit_group(
        &mut self,
        mut send: impl FnMut(Destination, Vec<u8>),
    ) -> Result<Duration, StorageError> {
        let State::Taken(mut group) = std::mem::replace(&mut self.state, State::Idle) else {
            unreachable!("the driver takes a group before it commits one");
        };
        if has_bug(Bug::SendBeforeWrite) {
            group.take_messages(&mut send);
        }
        match self.write_group(&mut group) {
            Ok(()) => {}
            Err(StorageError::Retryable(error)) => {
                self.state = State::Failed(group, error);
                return Ok(RETRY_INTERVAL);
            }
            Err(error) => return Err(error),
        }
        group.take_messages(send);
        let interval = (GROUP_INTERVAL_PER_ENTRY * group.entry_count).min(MAX_GROUP_INTERVAL);
        self.state = State::Committed(group);
        Ok(interval)
    }

    /// Returns how long the next group must wait for the sake of the disk, given all reads, writes and
    /// fsyncs of the node so far. The driver need not wait longer, whatever the group's interval.
    pub fn compute_disk_delay(&mut self, operation_count: u64, now: Duration) -> Duration {
        let delay = self.budget.compute_delay(operation_count, now);
        if self.has_failed_group() { RETRY_INTERVAL } else { delay }
    }

    /// Returns whether the last [`Self::commit_group`] failed, so that its group is retried.
    pub fn has_failed_group(&self) -> bool {
        matches!(self.state, State::Failed(..))
    }

    fn write_group(&mut self, group: &mut Group) -> Result<(), StorageError> {
        let result = self.wal.trim(group.checkpoint_lsn, group.is_disk_low);
        // The segment that was open may be among those that are removed.
        if self.wal.iter_files().count() + self.root_files.len() != self.path_check.0.lock().len() {
            self.update_path_check();
        }
        result?;
        self.wal.remove_surplus_segments(group.is_disk_low)?;
        if std::mem::take(&mut self.is_root_due) {
            self.wal.write_root()?;
        }
        if group.entry_count == 0 {
            return Ok(());
        }
        let result = self.wal.append_frame(group.first_lsn, group.entry_count, &mut group.frame);
        self.update_path_check();
        result?;
        self.path_check.verify_paths()
    }
}
