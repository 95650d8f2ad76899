//! The calls of [`pagegate::Host`], as promises.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use napi::bindgen_prelude::{BigInt, Function, PromiseRaw};
use napi::{Env, Result};
use napi_derive::napi;
use pagegate::rusqlite::{self, Connection, ffi};
use pagegate::{
    ActivityMetric, ConnectionSetup, DatabaseInfo, Error, Host, HostConfig, InMemoryHost,
    Migrations, OpenOptions, OpenSettings, Prefetch, StopReason,
};
use tokio::sync::watch;

use crate::database::{NativeDatabase, NativeRoom};
use crate::error::{CodedError, convert_error, spawn_promise};
use crate::notifier::{Events, Notifier};
use crate::slow_calls::{SlowCallEvent, create_observer};

/// One event loop makes few commits for each frame, so more flushers or shorter frames would cost
/// more in wake-ups than its SQL does. See journal/node-binding.md.
const CONFIG_DEFAULTS: [(&str, &str); 2] =
    [("flusher_thread_count", "1"), ("frame_delay", "'1ms'")];

const MAX_SETUP_COUNT: usize = 1024;

/// Names and values.
type Pragmas = Vec<(String, String)>;

#[napi]
pub struct NativeHost {
    host: Host,
    in_memory_host: Option<InMemoryHost>,
    notifier: Arc<Notifier>,
    config: HostConfig,
    /// Each value ends the opens and prefetches that began before it.
    revocations: watch::Sender<()>,
    /// Only databases with the same setup object share connections, so each list has one.
    setups: RefCell<HashMap<Pragmas, ConnectionSetup>>,
}

#[napi]
pub struct NativePrefetch {
    prefetch: RefCell<Option<Prefetch>>,
}

#[napi]
impl NativePrefetch {
    #[napi(catch_unwind)]
    pub fn release(&self) {
        self.prefetch.take();
    }
}

#[napi(object)]
pub struct ListedDatabase {
    pub name: String,
    pub file_size: f64,
}

#[napi(object, object_to_js = false)]
pub struct NativeOpenOptions {
    pub create: bool,
    pub epoch: Option<BigInt>,
    pub pragmas: Vec<(String, String)>,
    pub migrations: Vec<String>,
}

#[napi(object)]
pub struct DatabaseActivity {
    pub name: String,
    pub commit_count: f64,
    pub byte_count: f64,
    pub sql_ms: f64,
}

#[napi(object)]
pub struct HostStatistics {
    pub backlog_bytes: f64,
    pub peak_backlog_bytes: f64,
    pub refusal_count: f64,
    pub cached_bytes: f64,
    pub waiting_commit_bytes: f64,
    pub sqlite_bytes: f64,
    pub local_file_bytes: f64,
    pub fetched_page_count: f64,
    pub open_database_count: f64,
}

/// `handle_events` receives the events of the host's databases; see [`Notifier`].
#[napi]
pub fn connect<'env>(
    env: &'env Env,
    config_path: String,
    handle_events: Function<'_, Events, ()>,
) -> Result<PromiseRaw<'env, NativeHost>> {
    let notifier = Notifier::new(handle_events)?;
    let future = async move {
        let config = HostConfig::from_file_with_defaults(config_path.as_ref(), &CONFIG_DEFAULTS)?;
        Ok((Host::connect(config.clone()).await?, config))
    };
    spawn_promise(env, future, |(host, config)| NativeHost::new(host, config, notifier))
}

/// `limits` is the text of a `[host]` table.
#[napi]
pub fn create_in_memory(
    limits: String,
    handle_events: Function<'_, Events, ()>,
) -> Result<NativeHost, &'static str> {
    let notifier =
        Notifier::new(handle_events).map_err(|error| CodedError::new("INTERNAL", error))?;
    let config = HostConfig::from_table(&limits).map_err(convert_error)?;
    let host = Host::create_in_memory_with(config.clone()).map_err(convert_error)?;
    let native = NativeHost::new(Host::clone(&host), config, notifier);
    Ok(NativeHost { in_memory_host: Some(host), ..native })
}

/// Refuses an unknown name, which SQLite would ignore.
fn apply_pragmas(connection: &Connection, pragmas: &Pragmas) -> rusqlite::Result<()> {
    let mut known_names = Vec::new();
    connection.pragma_query(None, "pragma_list", |row| {
        row.get(0).map(|name: String| known_names.push(name))
    })?;
    for (name, value) in pragmas {
        if !known_names.iter().any(|known| known.eq_ignore_ascii_case(name)) {
            let (code, message) =
                (ffi::Error::new(ffi::SQLITE_ERROR), format!("no such pragma: {name}"));
            return Err(rusqlite::Error::SqliteFailure(code, Some(message)));
        }
        connection.pragma_update(None, name, value)?;
    }
    Ok(())
}

/// Returns a delay that `setTimeout` accepts.
fn convert_timeout(timeout: Duration) -> f64 {
    timeout.as_millis().clamp(1, i32::MAX as u128) as f64
}

/// `timeout_ms` is what remains of `open_timeout`, if JavaScript has waited for a close.
async fn apply_timeout<T>(
    timeout_ms: Option<u32>,
    future: impl Future<Output = std::result::Result<T, Error>>,
) -> std::result::Result<T, Error> {
    let Some(timeout_ms) = timeout_ms else { return future.await };
    let result = tokio::time::timeout(Duration::from_millis(timeout_ms.into()), future).await;
    result
        .map_err(|_| Error::Unavailable("open_timeout ended after the wait for a close".into()))?
}

fn convert_epoch(epoch: Option<BigInt>) -> Option<u64> {
    epoch.map(|epoch| epoch.get_u64().1)
}

impl NativeHost {
    fn new(host: Host, config: HostConfig, notifier: Arc<Notifier>) -> Self {
        let (revocations, setups) = Default::default();
        Self { host, in_memory_host: None, notifier, config, revocations, setups }
    }

    fn build_settings(&self, options: NativeOpenOptions) -> OpenSettings {
        let NativeOpenOptions { create, epoch, pragmas, migrations } = options;
        let settings = OpenOptions { create, epoch: convert_epoch(epoch) }
            .migrations(Migrations::from_iter(migrations));
        match pragmas.is_empty() {
            true => settings,
            false => settings.connection_setup(&self.get_setup(pragmas)),
        }
    }

    /// Returns a future that drops `future`, and so ends its retries, at the next `revoke_calls`.
    fn make_revocable<T, F: Future<Output = std::result::Result<T, Error>>>(
        &self,
        future: F,
    ) -> impl Future<Output = F::Output> + use<T, F> {
        let mut revocations = self.revocations.subscribe();
        async move {
            tokio::select! {
                biased;
                Ok(()) = revocations.changed() => Err(StopReason::Closed.into()),
                result = future => result,
            }
        }
    }

    fn get_setup(&self, pragmas: Pragmas) -> ConnectionSetup {
        let mut setups = self.setups.borrow_mut();
        if setups.len() >= MAX_SETUP_COUNT {
            setups.clear();
        }
        let setup = setups.entry(pragmas).or_insert_with_key(|pragmas| {
            let pragmas = pragmas.clone();
            ConnectionSetup::new(move |connection| apply_pragmas(connection, &pragmas))
        });
        setup.clone()
    }
}

#[napi]
impl NativeHost {
    #[napi]
    pub fn open<'env>(
        &self,
        env: &'env Env,
        name: String,
        options: NativeOpenOptions,
        timeout_ms: Option<u32>,
    ) -> Result<PromiseRaw<'env, NativeDatabase>> {
        let (host, notifier) = (self.host.clone(), self.notifier.clone());
        let settings = self.build_settings(options);
        let future = async move { host.open_with(&name, settings).await };
        spawn_promise(
            env,
            self.make_revocable(apply_timeout(timeout_ms, future)),
            move |database| NativeDatabase::new(database, notifier),
        )
    }

    #[napi]
    pub fn acquire<'env>(
        &self,
        env: &'env Env,
        name: String,
        options: NativeOpenOptions,
        timeout_ms: Option<u32>,
    ) -> Result<PromiseRaw<'env, NativeRoom>> {
        let (host, notifier) = (self.host.clone(), self.notifier.clone());
        let settings = self.build_settings(options);
        let future = apply_timeout(timeout_ms, async move { host.acquire(&name, settings).await });
        spawn_promise(env, self.make_revocable(future), |room| NativeRoom::new(room, notifier))
    }

    #[napi]
    pub fn open_read_only<'env>(
        &self,
        env: &'env Env,
        name: String,
        pragmas: Vec<(String, String)>,
    ) -> Result<PromiseRaw<'env, NativeDatabase>> {
        let (host, notifier) = (self.host.clone(), self.notifier.clone());
        let setup = (!pragmas.is_empty()).then(|| self.get_setup(pragmas));
        let future = async move {
            match setup {
                Some(setup) => host.open_read_only_with(&name, &setup).await,
                None => host.open_read_only(&name).await,
            }
        };
        spawn_promise(env, self.make_revocable(future), |it| NativeDatabase::new(it, notifier))
    }

    #[napi]
    pub fn prefetch<'env>(
        &self,
        env: &'env Env,
        name: String,
    ) -> Result<PromiseRaw<'env, NativePrefetch>> {
        let host = self.host.clone();
        let convert = |prefetch| NativePrefetch { prefetch: RefCell::new(Some(prefetch)) };
        spawn_promise(env, self.make_revocable(async move { host.prefetch(&name).await }), convert)
    }

    /// Fails the opens and prefetches in flight, for a drain.
    #[napi]
    pub fn revoke_calls(&self) {
        self.revocations.send_replace(());
    }

    #[napi]
    pub fn list<'env>(
        &self,
        env: &'env Env,
        prefix: String,
    ) -> Result<PromiseRaw<'env, Vec<ListedDatabase>>> {
        let host = self.host.clone();
        let convert = |info: DatabaseInfo| ListedDatabase {
            name: info.name.as_str().to_owned(),
            file_size: info.file_size as f64,
        };
        let future = async move { host.list(&prefix).await };
        spawn_promise(env, future, move |list| list.into_iter().map(convert).collect())
    }

    #[napi]
    pub fn list_due<'env>(
        &self,
        env: &'env Env,
        first_key: u32,
        last_key: u32,
        now_ms: i64,
    ) -> Result<PromiseRaw<'env, Vec<String>>> {
        let (host, now) = (self.host.clone(), UNIX_EPOCH + Duration::from_millis(now_ms as u64));
        let future = async move { host.list_due(first_key..=last_key, now).await };
        spawn_promise(env, future, |names| names.iter().map(ToString::to_string).collect())
    }

    #[napi]
    pub fn delete<'env>(
        &self,
        env: &'env Env,
        name: String,
        epoch: Option<BigInt>,
        timeout_ms: Option<u32>,
    ) -> Result<PromiseRaw<'env, ()>> {
        let (host, epoch) = (self.host.clone(), convert_epoch(epoch));
        let future = async move {
            match epoch {
                Some(epoch) => host.delete_with_epoch(&name, epoch).await,
                None => host.delete(&name).await,
            }
        };
        spawn_promise(env, apply_timeout(timeout_ms, future), drop)
    }

    #[napi]
    pub fn import<'env>(
        &self,
        env: &'env Env,
        path: String,
        name: String,
        replaces: bool,
    ) -> Result<PromiseRaw<'env, ()>> {
        let host = self.host.clone();
        let future = async move {
            if replaces { host.replace(path, &name).await } else { host.import(path, &name).await }
        };
        spawn_promise(env, future, drop)
    }

    #[napi]
    pub fn export<'env>(
        &self,
        env: &'env Env,
        name: String,
        path: String,
    ) -> Result<PromiseRaw<'env, ()>> {
        let host = self.host.clone();
        spawn_promise(env, async move { host.export(&name, path).await }, drop)
    }

    #[napi]
    pub fn pause_flush(&self) {
        self.in_memory_host.iter().for_each(InMemoryHost::pause_flush);
    }

    #[napi]
    pub fn resume_flush(&self) {
        self.in_memory_host.iter().for_each(InMemoryHost::resume_flush);
    }

    #[napi]
    pub fn lose_unflushed(&self) {
        self.in_memory_host.iter().for_each(InMemoryHost::lose_unflushed);
    }

    #[napi]
    pub fn get_durability_timeout_ms(&self) -> f64 {
        convert_timeout(self.config.durability_timeout)
    }

    #[napi]
    pub fn get_open_timeout_ms(&self) -> f64 {
        convert_timeout(self.config.open_timeout)
    }

    #[napi]
    pub fn get_idle_timeout_ms(&self) -> f64 {
        convert_timeout(self.config.idle_timeout)
    }

    #[napi]
    pub fn get_busiest_databases(
        &self,
        metric: String,
        count: u32,
    ) -> Result<Vec<DatabaseActivity>, &'static str> {
        let metric = match metric.as_str() {
            "commits" => ActivityMetric::Commits,
            "bytes" => ActivityMetric::Bytes,
            "sqlTime" => ActivityMetric::SqlTime,
            _ => {
                let message = format!("metric is {metric:?}; expected commits, bytes or sqlTime");
                return Err(CodedError::new("USAGE", message));
            }
        };
        let activities = self.host.get_busiest_databases(metric, count as usize).into_iter();
        let convert = |activity: pagegate::DatabaseActivity| DatabaseActivity {
            name: activity.name.to_string(),
            commit_count: activity.commit_count as f64,
            byte_count: activity.byte_count as f64,
            sql_ms: activity.sql_time.as_secs_f64() * 1000.0,
        };
        Ok(activities.map(convert).collect())
    }

    #[napi]
    pub fn observe_slow_calls(&self, listener: Function<'_, SlowCallEvent, ()>) -> Result<()> {
        pagegate::binding::observe_slow_calls(&self.host, create_observer(listener)?);
        Ok(())
    }

    #[napi]
    pub fn render_metrics(&self) -> String {
        self.host.render_metrics()
    }

    #[napi]
    pub fn get_statistics(&self) -> HostStatistics {
        let statistics = self.host.get_statistics();
        HostStatistics {
            backlog_bytes: statistics.backlog_bytes as f64,
            peak_backlog_bytes: statistics.peak_backlog_bytes as f64,
            refusal_count: statistics.refusal_count as f64,
            cached_bytes: statistics.cached_bytes as f64,
            waiting_commit_bytes: statistics.waiting_commit_bytes as f64,
            sqlite_bytes: statistics.sqlite_bytes as f64,
            local_file_bytes: statistics.local_file_bytes as f64,
            fetched_page_count: statistics.fetched_page_count as f64,
            open_database_count: statistics.open_database_count as f64,
        }
    }
}
