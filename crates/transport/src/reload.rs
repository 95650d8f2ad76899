//! Follows a credential file, so that a renewal needs no restart.
//!
//! Each handshake compares the file with its previous contents. A replacement is adopted only if it
//! is usable; otherwise the previous credential stays. Open connections are never affected.
//!
//! The file is read on a thread of its own, one read at a time, because its mount can stall and the
//! callers' threads carry commits. A caller that has waited 50 ms for a read uses the previous one.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use pagegate_protocol::Role;
use parking_lot::{Condvar, Mutex};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio::sync::Notify;

use crate::credentials::{Credential, CredentialError, build_load_error, parse_role};
use crate::expiry::{format_expiry_warning, parse_expiry};
use crate::tls::build_client_verifier;

const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const READ_TIMEOUT: Duration = Duration::from_millis(50);

type BuildConfig<T> = fn(&Credential) -> Result<T, rustls::Error>;

/// The TLS configuration of the latest usable contents of a credential file.
pub(crate) struct ReloadingConfig<T> {
    path: PathBuf,
    ca: CertificateDer<'static>,
    role: Option<Role>,
    build_config: BuildConfig<T>,
    state: Mutex<State<T>>,
    /// The start of the read in progress.
    read_start: Mutex<Option<Instant>>,
    /// Both are signalled when a read ends, one for threads and one for tasks.
    read_ended: Condvar,
    read_ended_async: Notify,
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
        let Credential { path, ca, certificate, .. } = credential;
        let state = State::new(credential, build_config).map_err(|e| build_load_error(path, e))?;
        let (path, ca, role) = (path.clone(), ca.clone(), parse_role(certificate));
        let (read_start, read_ended, read_ended_async) = Default::default();
        let state = Mutex::new(state);
        Ok(Self { path, ca, role, build_config, state, read_start, read_ended, read_ended_async })
    }

    pub async fn load_config(self: &Arc<Self>) -> Arc<T> {
        self.refresh_state().await;
        self.state.lock().config.clone()
    }

    pub fn get_expiry(self: &Arc<Self>) -> SystemTime {
        let deadline = self.start_read();
        self.read_ended.wait_while_until(&mut self.read_start.lock(), |it| it.is_some(), deadline);
        self.state.lock().expiry
    }

    /// Logs a warning every hour while the certificate is near its expiry. It never returns.
    pub async fn monitor_expiry(self: &Arc<Self>) {
        loop {
            self.refresh_state().await;
            let expiry = self.state.lock().expiry;
            if let Some(warning) = format_expiry_warning(expiry) {
                tracing::warn!(path = ?self.path, "{warning}");
            }
            tokio::time::sleep(WARNING_INTERVAL).await;
        }
    }

    async fn refresh_state(self: &Arc<Self>) {
        let read_ended = self.read_ended_async.notified();
        let _ = tokio::time::timeout_at(self.start_read().into(), read_ended).await;
    }

    /// Starts a read of the file, unless one is in progress. Returns how long to wait for it.
    fn start_read(self: &Arc<Self>) -> Instant {
        let mut read_start = self.read_start.lock();
        let start = read_start.unwrap_or_else(Instant::now);
        if read_start.is_none() {
            let config = self.clone();
            // A task of the blocking pool would keep its runtime from shutting down in a stall.
            let thread =
                std::thread::Builder::new().name("pagegate-reload".into()).spawn(move || {
                    config.adopt_contents(std::fs::read(&config.path));
                    *config.read_start.lock() = None;
                    config.read_ended.notify_all();
                    config.read_ended_async.notify_waiters();
                });
            *read_start = thread.is_ok().then_some(start);
        }
        start + READ_TIMEOUT
    }

    fn adopt_contents(&self, contents: std::io::Result<Vec<u8>>) {
        let mut state = self.state.lock();
        let contents = contents.map_err(|error| error.to_string());
        let error = contents.and_then(|contents| self.replace_state(&mut state, contents)).err();
        if let Some(error) = error.as_ref().filter(|_| error != state.reload_error) {
            let path = &self.path;
            tracing::warn!(
                ?path,
                error,
                "the credential file is unusable; keeping the previous one"
            );
        }
        state.reload_error = error;
    }

    fn replace_state(&self, state: &mut State<T>, contents: Vec<u8>) -> Result<(), String> {
        if contents == state.adopted_contents && !contents.is_empty() {
            return Ok(());
        }
        let certificate = CertificateDer::from_pem_slice(&contents)
            .map_err(|error| format!("no PEM certificate: {error}"))?;
        if certificate != state.certificate {
            let key = PrivateKeyDer::from_pem_slice(&contents)
                .map_err(|error| format!("no PEM private key: {error}"))?;
            let (path, ca) = (self.path.clone(), self.ca.clone());
            let credential = Credential { path, ca, certificate, key };
            if parse_role(&credential.certificate) != self.role {
                return Err("the certificate has another role".to_owned());
            }
            let replacement = State::new(&credential, self.build_config)?;
            // The certificate of every role is valid for a TLS client.
            build_client_verifier(&credential)
                .and_then(|it| it.verify_client_cert(&credential.certificate, &[], UnixTime::now()))
                .map_err(|error| format!("the cluster would reject the certificate: {error}"))?;
            *state = replacement;
            let expiry = humantime::format_rfc3339_seconds(state.expiry);
            tracing::info!(path = ?self.path, %expiry, "loaded a renewed credential");
        }
        state.adopted_contents = contents;
        Ok(())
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
