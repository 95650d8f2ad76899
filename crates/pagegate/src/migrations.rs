//! Brings a database's schema up to date when it is opened.

use std::sync::Arc;

use pagegate_host::Error;
use pagegate_vfs::Transaction;

use crate::call_result::CallError;
use crate::database::Database;

/// The SQL scripts that build a schema, oldest first. Only append to the list. Clones are cheap.
///
/// `PRAGMA user_version` counts the scripts that a database has. An open runs the others, each as
/// one atomic commit that also raises that count. A database with a higher count opens unchanged.
#[derive(Clone, Debug, Default)]
pub struct Migrations(Arc<[String]>);

impl<S: Into<String>> FromIterator<S> for Migrations {
    fn from_iter<I: IntoIterator<Item = S>>(scripts: I) -> Self {
        Self(scripts.into_iter().map(Into::into).collect())
    }
}

impl From<&Self> for Migrations {
    fn from(migrations: &Self) -> Self {
        migrations.clone()
    }
}

impl<S: AsRef<str>> From<&[S]> for Migrations {
    fn from(scripts: &[S]) -> Self {
        scripts.iter().map(AsRef::as_ref).collect()
    }
}

impl<S: AsRef<str>, const N: usize> From<&[S; N]> for Migrations {
    fn from(scripts: &[S; N]) -> Self {
        scripts.as_slice().into()
    }
}

impl<S: AsRef<str>> From<&Vec<S>> for Migrations {
    fn from(scripts: &Vec<S>) -> Self {
        scripts.as_slice().into()
    }
}

fn read_version(tx: &Transaction<'_>) -> rusqlite::Result<i64> {
    tx.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// Why a script is not applied.
struct ScriptError(String);

impl From<rusqlite::Error> for ScriptError {
    fn from(error: rusqlite::Error) -> Self {
        Self(error.to_string())
    }
}

/// Runs `script` if the database has exactly the scripts before `version`.
fn run_script(tx: &Transaction<'_>, script: &str, version: u32) -> Result<(), ScriptError> {
    let version = i64::from(version);
    if read_version(tx)? != version - 1 {
        return Ok(());
    }
    // SQLite would end the script there, without an error.
    if let Some(offset) = script.find('\0') {
        return Err(ScriptError(format!("the script has a NUL character at byte {offset}")));
    }
    tx.run_without_timeout(|| tx.execute_script(script))?;
    match read_version(tx)? {
        found if (version - 1..=version).contains(&found) => {
            Ok(tx.pragma_update(None, "user_version", version)?)
        }
        found => Err(ScriptError(format!(
            "it sets user_version, which counts the migrations, to {found}"
        ))),
    }
}

impl Migrations {
    pub(crate) fn count_scripts(&self) -> usize {
        self.0.len()
    }

    /// Runs the scripts that `database` lacks, and returns once they are durable.
    pub(crate) async fn apply_scripts(&self, database: &Database) -> Result<(), Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        // The version decides only what is queued, and each script's call reads it again.
        let found = database.transaction(read_version).await?.into_value_without_durability()?;
        let Ok(applied_count) = usize::try_from(found) else {
            let reason = format!("user_version is {found}, which is no count of migrations");
            return Err(Error::Migration { version: 1, reason });
        };
        let mut last_call = None;
        for (index, version) in (0..self.0.len()).zip(1..).skip(applied_count) {
            let scripts = self.0.clone();
            let call = database.execute(move |tx| run_script(tx, &scripts[index], version)).await?;
            let is_committed = call.is_committed();
            last_call = Some((version, crate::Call::from(call)));
            if !is_committed {
                break;
            }
        }
        let Some((version, call)) = last_call else { return Ok(()) };
        call.durable().await.map_err(|error| match error {
            CallError::RolledBack(ScriptError(reason))
            | CallError::MapFailed(ScriptError(reason)) => Error::Migration { version, reason },
            CallError::NotApplied(error) => error,
            CallError::Unknown { reason, .. } => reason.into(),
        })
    }
}
