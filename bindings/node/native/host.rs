//! The calls of [`pagegate::Host`], as promises.

use std::sync::Arc;

use napi::bindgen_prelude::{BigInt, Function, PromiseRaw};
use napi::{Env, Result};
use napi_derive::napi;
use pagegate::extension::load_config;
use pagegate::{DatabaseInfo, Host, OpenOptions};

use crate::database::NativeDatabase;
use crate::error::spawn_promise;
use crate::notifier::Notifier;

#[napi]
pub struct NativeHost {
    host: Host,
    notifier: Arc<Notifier>,
}

#[napi(object)]
pub struct ListedDatabase {
    pub name: String,
    pub file_size: f64,
}

#[napi(object)]
pub struct HostStatistics {
    pub backlog_bytes: f64,
    pub peak_backlog_bytes: f64,
    pub refusal_count: f64,
    pub cached_bytes: f64,
    pub local_file_bytes: f64,
    pub fetched_page_count: f64,
    pub open_database_count: f64,
}

/// `handle_events` receives the events of the host's databases; see [`Notifier`].
#[napi]
pub fn connect<'env>(
    env: &'env Env,
    config_path: String,
    handle_events: Function<'_, Vec<f64>, ()>,
) -> Result<PromiseRaw<'env, NativeHost>> {
    let notifier = Notifier::new(handle_events)?;
    let future = async move { Host::connect(load_config(config_path.as_ref())?).await };
    spawn_promise(env, future, |host| NativeHost { host, notifier })
}

#[napi]
impl NativeHost {
    #[napi]
    pub fn open<'env>(
        &self,
        env: &'env Env,
        database_id: u32,
        name: String,
        create: bool,
        epoch: Option<BigInt>,
    ) -> Result<PromiseRaw<'env, NativeDatabase>> {
        let (host, notifier) = (self.host.clone(), self.notifier.clone());
        let options = OpenOptions { create, epoch: epoch.map(|epoch| epoch.get_u64().1) };
        let future = async move { host.open_with(&name, options).await };
        spawn_promise(env, future, move |database| {
            NativeDatabase::new(database, database_id, notifier)
        })
    }

    #[napi]
    pub fn list<'env>(&self, env: &'env Env) -> Result<PromiseRaw<'env, Vec<ListedDatabase>>> {
        let host = self.host.clone();
        let convert = |info: DatabaseInfo| ListedDatabase {
            name: info.name.as_str().to_owned(),
            file_size: info.file_size as f64,
        };
        let future = async move { host.list().await };
        spawn_promise(env, future, move |list| list.into_iter().map(convert).collect())
    }

    #[napi]
    pub fn delete<'env>(&self, env: &'env Env, name: String) -> Result<PromiseRaw<'env, ()>> {
        let host = self.host.clone();
        spawn_promise(env, async move { host.delete(&name).await }, drop)
    }

    #[napi]
    pub fn import<'env>(
        &self,
        env: &'env Env,
        path: String,
        name: String,
    ) -> Result<PromiseRaw<'env, ()>> {
        let host = self.host.clone();
        spawn_promise(env, async move { host.import(path, &name).await }, drop)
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
    pub fn get_statistics(&self) -> HostStatistics {
        let statistics = self.host.get_statistics();
        HostStatistics {
            backlog_bytes: statistics.backlog_bytes as f64,
            peak_backlog_bytes: statistics.peak_backlog_bytes as f64,
            refusal_count: statistics.refusal_count as f64,
            cached_bytes: statistics.cached_bytes as f64,
            local_file_bytes: statistics.local_file_bytes as f64,
            fetched_page_count: statistics.fetched_page_count as f64,
            open_database_count: statistics.open_database_count as f64,
        }
    }
}
