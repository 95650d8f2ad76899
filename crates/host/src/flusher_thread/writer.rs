//! A generation's handle on its flusher thread: opens, commits, page reads and the close.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagegate_protocol::{DatabaseName, FetchedPage, Generation, LogState, Position, SessionId};
use pagegate_replication::client::{
    OpenMode, OpenRequest, Opened, ReadPriority, ReadRequest, StopReason,
};
use tokio::sync::oneshot;

use super::commit_inbox::InboxPosition;
use super::{Command, FlusherThread};
use crate::backlog::Account;
use crate::error::Error;
use crate::executor::get_lane_index;
use crate::metrics::CallTiming;
use crate::progress::Progress;

/// A longer patch list is moved to the flusher thread, not copied under the inbox's lock.
const MAX_COPIED_PATCH_BYTES: usize = 64 << 10;

impl FlusherThread {
    /// Starts a generation. Dropping the future abandons the open.
    pub async fn open(
        self: &Arc<Self>,
        request: OpenRequest,
        timeout: Duration,
        account: Arc<Account>,
    ) -> Result<(Writer, Box<Opened>), Error> {
        let session = generate_session_id();
        let guard = SessionGuard { flusher: self.clone(), session };
        let (responder, response) = oneshot::channel();
        let request = Box::new(request);
        self.submit(Command::Open {
            session,
            request,
            timeout,
            account: account.clone(),
            responder,
        });
        let (opened, progress) = response.await.map_err(|_| StopReason::FlusherFailed)??;
        Ok((Writer { guard, progress, account, position: InboxPosition::default() }, opened))
    }
}

/// Two opens with one identifier could share a generation. A generator in the process's memory would
/// repeat its values in each forked child, so every identifier comes from the operating system.
fn generate_session_id() -> SessionId {
    SessionId::from_nonce(getrandom::u64().expect("getrandom failed"))
}

/// Returns a request without a scheduler epoch or cached pages.
pub(crate) fn build_open_request(name: DatabaseName, mode: OpenMode) -> OpenRequest {
    let wall_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let counter_hint = wall_time.as_millis() as u64;
    OpenRequest {
        name,
        mode,
        epoch: None,
        counter_hint,
        cached_head_hash: None,
        copy: None,
        is_unconditional: false,
        restore_number: 0,
    }
}

/// Ends a session when it is dropped.
struct SessionGuard {
    flusher: Arc<FlusherThread>,
    session: SessionId,
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.flusher.submit(Command::Close { session: self.session, responder: None });
    }
}

/// The log of one generation. Dropping it stops the generation without a flush.
pub(crate) struct Writer {
    guard: SessionGuard,
    pub progress: Arc<Progress>,
    pub account: Arc<Account>,
    position: InboxPosition,
}

impl Writer {
    /// Returns the writer of a read-only handle at `state`, which no flusher thread knows. Its
    /// generation is unique, and below every one that has opened a database.
    pub fn without_session(
        flusher: Arc<FlusherThread>,
        account: Arc<Account>,
        state: &LogState,
    ) -> Self {
        let session = generate_session_id();
        let generation = Generation { nonce: session.to_nonce(0), ..Generation::default() };
        let progress = Progress::new(generation, state.get_timeline(), state.commit_sequence);
        let guard = SessionGuard { flusher, session };
        Self { guard, progress: Arc::new(progress), account, position: InboxPosition::default() }
    }

    /// Appends a commit whose charge the caller has reserved. May take the contents of `patches`.
    pub fn commit(&self, patches: &mut Vec<u8>, file_size: u64, timing: CallTiming) {
        let session = self.guard.session;
        self.push_commit(|patch_bytes| {
            if patches.len() > MAX_COPIED_PATCH_BYTES {
                let patches = std::mem::take(patches);
                return Command::LargeCommit { session, file_size, patches, timing };
            }
            let start = patch_bytes.len();
            patch_bytes.extend_from_slice(patches);
            Command::Commit { session, file_size, patches: start..patch_bytes.len(), timing }
        });
    }

    #[inline]
    fn push_commit(&self, build_command: impl FnOnce(&mut Vec<u8>) -> Command) {
        let FlusherThread { commits, wakeup, .. } = &*self.guard.flusher;
        if commits.push_command(get_lane_index(), &self.position, build_command) {
            wakeup.notify_one();
        }
    }

    /// Appends the leading patches of the next commit. The caller has reserved a commit's charge.
    pub fn add_chunk(&self, patches: Vec<u8>) {
        self.push_commit(|_| Command::Chunk { session: self.guard.session, patches });
    }

    pub fn report_slow_call(&self, timing: CallTiming) {
        self.guard.flusher.submit(Command::SlowCall { session: self.guard.session, timing });
    }

    /// Requests `page_indexes` at once, as of commit `min_flushed` or a later one.
    pub fn fetch_pages(
        &self,
        page_indexes: Vec<u32>,
        min_flushed: u64,
        priority: ReadPriority,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<Vec<FetchedPage>, Error>> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        let request = ReadRequest { page_indexes, min_flushed, priority, timeout };
        self.guard.flusher.submit(Command::Fetch { session, request, responder });
        self.receive_response(response)
    }

    /// Ends the session without a flush.
    pub fn abort(&self) {
        self.guard.flusher.submit(Command::Close { session: self.guard.session, responder: None });
    }

    pub async fn confirm_ownership(&self) -> Result<(), Error> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        self.guard.flusher.submit(Command::Confirm { session, responder });
        self.receive_response(response).await.map(drop)
    }

    /// The thread drops a responder only after it has stopped the generation, or as it terminates.
    async fn receive_response<T>(
        &self,
        response: oneshot::Receiver<Result<T, Error>>,
    ) -> Result<T, Error> {
        response.await.unwrap_or_else(|_| {
            Err(self.progress.check_running().err().unwrap_or(StopReason::FlusherFailed).into())
        })
    }

    /// Flushes the generation and records its clean end. No commit may follow the first poll.
    /// Returns the position of its last record, or `None` if it stopped before that.
    pub async fn close(&self) -> Option<Position> {
        let (session, (responder, response)) = (self.guard.session, oneshot::channel());
        self.guard.flusher.submit(Command::Close { session, responder: Some(responder) });
        response.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    /// Otherwise the delayed create of a host that has died would fence the later open.
    #[test]
    fn open_starts_at_no_lower_counter_than_an_earlier_create() {
        let get_hint = |mode| build_open_request("room".parse().unwrap(), mode).counter_hint;
        let create_hint = get_hint(OpenMode::ExistingOrCreate);
        assert!(get_hint(OpenMode::Existing) >= create_hint);
    }

    #[test]
    fn forked_child_draws_other_session_ids_than_its_parent() {
        generate_session_id();
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        // SAFETY: the child takes no lock, and exits.
        let pid = unsafe { libc::fork() };
        let nonce = generate_session_id().to_nonce(0).to_le_bytes();
        if pid == 0 {
            // SAFETY: it has no preconditions.
            unsafe { libc::_exit(i32::from(writer.write_all(&nonce).is_err())) };
        }
        let (mut child_nonce, mut status) = (nonce, -1);
        // SAFETY: `pid` is a child of this process, and `status` is writable.
        assert_eq!((unsafe { libc::waitpid(pid, &raw mut status, 0) }, status), (pid, 0));
        reader.read_exact(&mut child_nonce).unwrap();
        assert_ne!(child_nonce, nonce);
    }
}
