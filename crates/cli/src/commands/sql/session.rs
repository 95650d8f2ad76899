//! The shell's database. Queries read a copy, and the first write or `BEGIN` takes ownership.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagegate::binding::{CallMode, Lease, open_verified_file, request_lease};
use pagegate::{ConnectionSetup, Database, DatabaseName, Host, OpenOptions, StopReason};
use tokio::sync::mpsc;

use super::rows::writes_main_database;
use super::series;

const TRANSACTION_KEYWORDS: [&str; 2] = ["BEGIN", "SAVEPOINT"];
/// Without temporary objects, these write to the database.
const WRITE_KEYWORDS: [&str; 6] = ["INSERT", "REPLACE", "UPDATE", "DELETE", "DROP", "ALTER"];
/// These leave nothing on their connection, unless they write.
const QUERY_KEYWORDS: [&str; 4] = ["SELECT", "WITH", "VALUES", "EXPLAIN"];

/// It ends even an interactive shell. SQLite's `BEGIN` never fails in this way, and the statements
/// behind it would each commit alone.
#[derive(Debug)]
pub struct BeginError;

impl fmt::Display for BeginError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("cannot begin the transaction")
    }
}

enum State {
    Unopened,
    Reading {
        database: Database,
        /// Whether its connection may have pragmas, temporary objects or attachments.
        may_have_state: bool,
    },
    /// The owner, or a copy from the archive.
    Final(Database),
}

pub struct Session {
    host: Host,
    name: DatabaseName,
    setup: ConnectionSetup,
    state: State,
    /// Receives the reason if a database stops before it is closed.
    stops: mpsc::UnboundedSender<StopReason>,
}

fn starts_with_keyword(sql: &[u8], keywords: &[&str]) -> bool {
    let first_word = sql.split(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or_default();
    keywords.iter().any(|keyword| keyword.as_bytes().eq_ignore_ascii_case(first_word))
}

impl Session {
    pub fn new(host: Host, name: DatabaseName, stops: mpsc::UnboundedSender<StopReason>) -> Self {
        // These are the default and the table-valued function of the `sqlite3` shell.
        let setup = ConnectionSetup::new(|connection| {
            connection.pragma_update(None, "foreign_keys", false)?;
            series::load_module(connection)
        });
        Self { host, name, setup, state: State::Unopened, stops }
    }

    pub fn get_database(&self) -> Option<&Database> {
        match &self.state {
            State::Unopened => None,
            State::Reading { database, .. } | State::Final(database) => Some(database),
        }
    }

    pub fn into_database(self) -> Option<Database> {
        match self.state {
            State::Unopened => None,
            State::Reading { database, .. } | State::Final(database) => Some(database),
        }
    }

    fn watch_database(&self, result: Result<Database, pagegate::Error>) -> Result<Database> {
        let database = result.with_context(|| format!("cannot open {:?}", self.name.as_str()))?;
        let (stopped, stops) = (database.stopped(), self.stops.clone());
        tokio::spawn(async move {
            Some(stopped.await).filter(|it| *it != StopReason::Closed).map(|it| stops.send(it))
        });
        Ok(database)
    }

    /// Fails now if the database does not exist, although nothing has been opened.
    pub async fn check_existence(&self) -> Result<()> {
        let status = self.host.get_database_status(self.name.as_str()).await;
        status.map(drop).with_context(|| format!("cannot open {:?}", self.name.as_str()))
    }

    /// Makes every statement run on a read-only copy of the file at `path`.
    pub async fn open_file(&mut self, path: PathBuf) -> Result<()> {
        let result = open_verified_file(&self.host, (path, self.name.clone()), &self.setup).await;
        self.state = State::Final(self.watch_database(result)?);
        Ok(())
    }

    /// Fences the owner. The connection of the earlier statements serves the later ones too.
    pub async fn take_ownership(&mut self, create: bool) -> Result<()> {
        let options = OpenOptions { create, epoch: None }.connection_setup(&self.setup);
        let owner = self.watch_database(self.host.open_with(self.name.as_str(), options).await)?;
        if let State::Reading { database, may_have_state: true } = &self.state {
            ensure!(
                database.get_timeline() == owner.get_timeline(),
                "the database was replaced after the earlier statements of this session"
            );
            request_lease(&owner).await?.take_session(&mut request_lease(database).await?);
        }
        self.state = State::Final(owner);
        Ok(())
    }

    /// Begins the call of `sql`, which is one statement outside of a transaction.
    pub async fn begin_call(&mut self, sql: &[u8]) -> Result<Lease> {
        match self.state {
            State::Final(_) => {}
            _ if starts_with_keyword(sql, &TRANSACTION_KEYWORDS) => {
                self.take_ownership(false).await.context(BeginError)?;
            }
            State::Unopened if starts_with_keyword(sql, &WRITE_KEYWORDS) => {
                self.take_ownership(false).await?;
            }
            State::Unopened => {
                let result = self.host.open_read_only_with(self.name.as_str(), &self.setup).await;
                let database = self.watch_database(result)?;
                self.state = State::Reading { database, may_have_state: false };
            }
            State::Reading { .. } => {}
        }
        if let State::Reading { database, may_have_state } = &mut self.state {
            let mut lease = begin_lease(database).await?;
            if !lease.run(|transaction| writes_main_database(transaction, sql)) {
                *may_have_state |= !starts_with_keyword(sql, &QUERY_KEYWORDS);
                return Ok(lease);
            }
            // A rollback would discard the session's state.
            drop(lease.commit().await?);
            self.take_ownership(false).await?;
        }
        begin_lease(self.get_database().expect("it was opened above")).await
    }
}

async fn begin_lease(database: &Database) -> Result<Lease> {
    let mut lease = request_lease(database).await?;
    lease.start_session();
    lease.begin(CallMode::Autocommit)?;
    Ok(lease)
}
