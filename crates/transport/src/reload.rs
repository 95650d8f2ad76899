//! Follows a credential file, so that a renewal needs no restart.
//!
//! Each handshake compares the file with its previous contents. A replacement is adopted only if it
//! is usable; otherwise the previous credential stays. Open connections are never affected.
//!
//! The file is read on a thread of its own, one read at a time, because its mount can stall and the
//! callers' threads carry commits. A caller waits for a read that began after its call. Once a read
//! has taken a second, callers use the previous credential without waiting, until that read ends.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::sync::Notify;

use crate::credentials::{Credential, CredentialError, build_load_error, parse_pem};
use crate::expiry::{format_expiry_warning, parse_expiry};
use crate::identity::Identity;
use crate::tls::build_client_verifier;

const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// It is far above the time for which a busy machine delays a thread.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// After this many slow reads in a row, the mount is slow and not the machine busy. No thread then
/// blocks for a read.
const MAX_SLOW_READ_COUNT: u32 = 2;
const SLOW_READ_DURATION: Duration = Duration::from_millis(20);

type BuildConfig<T> = fn(&Credential) -> Result<T, rustls::Error>;

/// The TLS configuration of the latest usable contents of a credential file.
pub(crate) struct ReloadingConfig<T> {
    path: PathBuf,
    ca: CertificateDer<'static>,
    /// That of the first contents. Any later one has its role, namespace and rights.
    pub identity: Identity,
    build_config: BuildConfig<T>,
    state: Mutex<State<T>>,
    read_timeout: Duration,
    reads: Mutex<Reads>,
    /// Both are signalled when a read ends, one for threads and one for tasks.
    read_ended: Condvar,
    read_ended_async: Notify,
}

#[derive(Default)]
struct Reads {
    /// The start of the read in progress.
    start: Option<Instant>,
    ended_count: u64,
    consecutive_slow_count: u32,
    /// The `ended_count` that the latest caller waits for.
    requested_count: u64,
}

/// A change that a read has made to the state. It is logged without a lock, because logging can block.
enum ReloadEvent {
    Renewed(SystemTime),
    Unusable(String),
}

struct State<T> {
    config: Arc<T>,
    certificate: CertificateDer<'static>,
    expiry: SystemTime,
    /// The contents that are known to need no reload.
    adopted_contents: Vec<u8>,
    /// Why the file is not in use. It is logged once.
    reload_error: Option<String>,
}

impl<T: Send + Sync + 'static> ReloadingConfig<T> {
    /// Fails if the certificate has expired.
    pub fn new(
        credential: &Credential,
        build_config: BuildConfig<T>,
    ) -> Result<Self, CredentialError> {
        let Credential { path, ca, identity, .. } = credential;
        let state = State::new(credential, build_config).map_err(|e| build_load_error(path, e))?;
        let (path, ca, identity) = (path.clone(), ca.clone(), identity.clone());
        Ok(Self {
            path,
            ca,
            identity,
            build_config,
            state: Mutex::new(state),
            read_timeout: READ_TIMEOUT,
            reads: Mutex::default(),
            read_ended: Condvar::new(),
            read_ended_async: Notify::new(),
        })
    }

    pub async fn load_config(self: &Arc<Self>) -> Arc<T> {
        self.refresh_state().await;
        self.state.lock().config.clone()
    }

    pub fn get_expiry(self: &Arc<Self>) -> SystemTime {
        let (count, deadline) = self.request_read();
        let is_pending = |reads: &mut Reads| {
            reads.ended_count < count && reads.consecutive_slow_count < MAX_SLOW_READ_COUNT
        };
        self.read_ended.wait_while_until(&mut self.reads.lock(), is_pending, deadline);
        self.state.lock().expiry
    }

    /// Logs a warning every hour while the certificate is near its expiry. It never returns.
    pub async fn monitor_expiry(self: &Arc<Self>) {
        loop {
            self.refresh_state().await;
            let expiry = self.state.lock().expiry;
            if let Some(warning) = format_expiry_warning(expiry) {
                let path = self.path.clone();
                crate::defer_log(move || tracing::warn!(?path, "{warning}"));
            }
            tokio::time::sleep(WARNING_INTERVAL).await;
        }
    }

    async fn refresh_state(self: &Arc<Self>) {
        let (count, deadline) = self.request_read();
        loop {
            let read_ended = self.read_ended_async.notified();
            if self.reads.lock().ended_count >= count
                || tokio::time::timeout_at(deadline.into(), read_ended).await.is_err()
            {
                return;
            }
        }
    }

    /// Requests a read that begins after this call. Returns the `ended_count` at its end, and the
    /// deadline of the wait for it.
    fn request_read(self: &Arc<Self>) -> (u64, Instant) {
        let mut reads = self.reads.lock();
        reads.requested_count = reads.ended_count + 1 + u64::from(reads.start.is_some());
        if reads.start.is_none() {
            self.start_read(&mut reads);
        }
        let deadline = reads.start.map_or_else(Instant::now, |start| start + self.read_timeout);
        (reads.requested_count, deadline)
    }

    fn start_read(self: &Arc<Self>, reads: &mut Reads) {
        let config = self.clone();
        // A task of the blocking pool would keep its runtime from shutting down in a stall.
        let builder = std::thread::Builder::new().name("pagegate-reload".into());
        reads.start = builder.spawn(move || config.run_read()).is_ok().then(Instant::now);
    }

    fn run_read(self: &Arc<Self>) {
        let start_time = Instant::now();
        let contents = std::fs::read(&self.path);
        let is_slow = start_time.elapsed() >= SLOW_READ_DURATION;
        let event = self.adopt_contents(contents);
        let mut reads = self.reads.lock();
        reads.consecutive_slow_count = if is_slow { reads.consecutive_slow_count + 1 } else { 0 };
        (reads.start, reads.ended_count) = (None, reads.ended_count + 1);
        if reads.ended_count < reads.requested_count {
            self.start_read(&mut reads);
        }
        drop(reads);
        self.read_ended.notify_all();
        self.read_ended_async.notify_waiters();
        let path = &self.path;
        match event {
            Some(ReloadEvent::Renewed(expiry)) => {
                let expiry = humantime::format_rfc3339_seconds(expiry);
                tracing::info!(?path, %expiry, "loaded a renewed credential");
            }
            Some(ReloadEvent::Unusable(error)) => tracing::warn!(
                ?path,
                error,
                "the credential file is unusable; keeping the previous one"
            ),
            None => {}
        }
    }

    fn adopt_contents(&self, contents: std::io::Result<Vec<u8>>) -> Option<ReloadEvent> {
        let mut state = self.state.lock();
        let contents = contents.map_err(|error| error.to_string());
        let result = contents.and_then(|contents| self.replace_state(&mut state, contents));
        let previous_error = std::mem::replace(&mut state.reload_error, result.clone().err());
        match result {
            Ok(is_renewed) => is_renewed.then_some(ReloadEvent::Renewed(state.expiry)),
            Err(error) if Some(&error) == previous_error.as_ref() => None,
            Err(error) => Some(ReloadEvent::Unusable(error)),
        }
    }

    /// Returns whether the certificate has changed.
    fn replace_state(&self, state: &mut State<T>, contents: Vec<u8>) -> Result<bool, String> {
        if contents == state.adopted_contents && !contents.is_empty() {
            return Ok(false);
        }
        let certificate = parse_pem(&contents, "certificate")?;
        let is_renewed = certificate != state.certificate;
        if is_renewed {
            let key = parse_pem(&contents, "private key")?;
            let identity = Identity::from_certificate(&certificate)?;
            self.identity.check_replacement(&identity)?;
            let (path, ca) = (self.path.clone(), self.ca.clone());
            let credential = Credential { path, ca, certificate, key, identity };
            let replacement = State::new(&credential, self.build_config)?;
            // The certificate of every role is valid for a TLS client.
            build_client_verifier(&credential)
                .and_then(|it| it.verify_client_cert(&credential.certificate, &[], UnixTime::now()))
                .map_err(|error| format!("the cluster would reject the certificate: {error}"))?;
            *state = replacement;
        }
        state.adopted_contents = contents;
        Ok(is_renewed)
    }
}

impl<T> State<T> {
    fn new(credential: &Credential, build_config: BuildConfig<T>) -> Result<Self, String> {
        let expiry = parse_expiry(&credential.certificate)?;
        if let Some(warning) = format_expiry_warning(expiry).filter(|_| expiry < SystemTime::now())
        {
            return Err(warning);
        }
        Ok(Self {
            config: Arc::new(build_config(credential).map_err(|error| error.to_string())?),
            certificate: credential.certificate.clone(),
            expiry,
            adopted_contents: Vec::new(),
            reload_error: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustix::fs::{CWD, Mode, mkfifoat};

    use pagegate_protocol::Role;

    use super::*;
    use crate::credentials::Authority;

    /// Returns a configuration whose callers never time out.
    fn create_config(directory: &std::path::Path) -> (Authority, Arc<ReloadingConfig<()>>) {
        let [ca_path, path] = ["ca.pem", "host.pem"].map(|name| directory.join(name));
        let authority = Authority::generate().unwrap();
        authority.write_certificate(&ca_path).unwrap();
        authority.write_credential(Role::Host, &path).unwrap();
        let credential = Credential::load(&ca_path, &path, Role::Host).unwrap();
        let config = ReloadingConfig::new(&credential, |_| Ok(())).unwrap();
        (authority, Arc::new(ReloadingConfig { read_timeout: WARNING_INTERVAL, ..config }))
    }

    #[test]
    fn expiry_after_a_renewal_does_not_come_from_an_earlier_read() {
        let directory = tempfile::tempdir().unwrap();
        let (authority, config) = create_config(directory.path());
        let path = config.path.clone();
        let (old_expiry, old_contents) = (config.get_expiry(), std::fs::read(&path).unwrap());

        std::fs::remove_file(&path).unwrap();
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
        let (earlier_count, _) = config.request_read();
        let mut earlier_read = std::fs::File::options().write(true).open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        let renewal = authority.issue_credential(Role::Host, WARNING_INTERVAL).unwrap();
        std::fs::write(&path, renewal).unwrap();
        std::thread::scope(|scope| {
            let expiry = scope.spawn(|| config.get_expiry());
            while config.reads.lock().requested_count == earlier_count && !expiry.is_finished() {
                std::thread::yield_now();
            }
            earlier_read.write_all(&old_contents).unwrap();
            drop(earlier_read);
            assert!(expiry.join().unwrap() < old_expiry);
        });
    }

    #[test]
    fn no_thread_blocks_for_a_mount_that_is_always_slow() {
        let directory = tempfile::tempdir().unwrap();
        let (_, config) = create_config(directory.path());
        let (expiry, path) = (config.get_expiry(), &config.path);
        std::fs::remove_file(path).unwrap();
        mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
        for _ in 0..MAX_SLOW_READ_COUNT {
            let (count, _) = config.request_read();
            let writer = std::fs::File::options().write(true).open(path).unwrap();
            std::thread::sleep(SLOW_READ_DURATION);
            drop(writer);
            config.read_ended.wait_while(&mut config.reads.lock(), |it| it.ended_count < count);
        }
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(config.get_expiry()));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(120)), Ok(expiry));
    }
}
