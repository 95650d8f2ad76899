//! SQLite on pagegate against stock SQLite, with real storage processes.

mod call;
mod capture;
mod connections;
mod differential;
mod files;
mod generations;
mod generator;
mod groups;
mod in_place;
mod model;
mod planner;
mod room;
mod script;
#[path = "../support/mod.rs"]
mod support;

use std::sync::LazyLock;

use pagegate::rusqlite::Connection;
use pagegate::{ConnectionSetup, Database, Error, Host, HostConfig, OpenOptions};
use pagegate_protocol::admin::Fault;

use crate::script::{Contents, read_contents};
use crate::support::{TestCluster, UNTIL_CLEARED, await_with_timeout};

/// Returns SQL that inserts rows `first..=last` into `item`, with `length` bytes that depend on the
/// row and on `label`.
fn build_insert_sql(first: i64, last: i64, length: usize, label: char) -> String {
    format!(
        "CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, payload);
         WITH RECURSIVE series(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM series WHERE i < {last})
         REPLACE INTO item SELECT i, printf('%d%.*c', i, {length}, '{label}') FROM series;"
    )
}

/// Leaves no room for pages in memory or in the local files.
fn disable_caches(config: &mut HostConfig) {
    (config.page_cache_mib, config.sqlite_cache_kib, config.local_file_limit_mib) = (0, 0, 0);
}

async fn load_contents(database: &Database) -> Contents {
    let gated = await_with_timeout(
        "a read",
        database.execute(|it| read_contents(support::get_connection(it))),
    )
    .await;
    gated.unwrap().into_value_without_durability().unwrap()
}

/// A database, and a stock SQLite database that receives the same SQL.
struct ModeledDatabase {
    database: Database,
    model: Connection,
    setup: ConnectionSetup,
}

impl ModeledDatabase {
    async fn create(host: &Host, name: &str) -> Self {
        // Clones of one setup let the databases share connections.
        static EMPTY_SETUP: LazyLock<ConnectionSetup> =
            LazyLock::new(|| ConnectionSetup::new(|_| Ok(())));
        Self::create_with_setup(host, name, EMPTY_SETUP.clone()).await
    }

    async fn create_with_pragmas(host: &Host, name: &str, pragmas: &str) -> Self {
        let pragmas = pragmas.to_owned();
        let setup = ConnectionSetup::new(move |connection| connection.execute_batch(&pragmas));
        Self::create_with_setup(host, name, setup).await
    }

    async fn create_with_setup(host: &Host, name: &str, setup: ConnectionSetup) -> Self {
        let model = Connection::open_in_memory().unwrap();
        let options = OpenOptions::new().create().connection_setup(&setup);
        Self { database: host.open_with(name, options).await.unwrap(), model, setup }
    }

    /// Runs `sql` on the model too, unless the library refuses it. Does not wait for durability.
    async fn try_sql(&mut self, sql: &str) -> Result<(), Error> {
        let owned_sql = sql.to_owned();
        let gated = self.database.execute(move |it| it.execute_batch(&owned_sql)).await?;
        gated.into_value_without_durability().expect(sql);
        self.model.execute_batch(sql).expect(sql);
        Ok(())
    }

    async fn run_durably(&mut self, sql: &str) {
        self.try_sql(sql).await.unwrap();
        await_with_timeout("a ticket", self.database.ticket()).await.unwrap();
    }

    /// Stalls the store, and commits more than a `database_backlog_mib` of 1.
    async fn fill_backlog(&mut self, cluster: &TestCluster) {
        cluster.inject_fault(None, Fault::Stall(UNTIL_CLEARED)).await;
        self.try_sql(&build_insert_sql(-1, -1, 1_200_000, 'f')).await.unwrap();
    }

    async fn assert_local_contents(&mut self) {
        assert_eq!(load_contents(&self.database).await, read_contents(&self.model).unwrap());
    }

    /// Closes the database, and opens it on `host`.
    async fn move_to(self, host: &Host) -> Self {
        let name = self.database.name().clone();
        await_with_timeout("a close", self.database.close()).await.unwrap();
        let options = OpenOptions::new().connection_setup(&self.setup);
        Self { database: host.open_with(name.as_str(), options).await.unwrap(), ..self }
    }

    /// Compares the model with the database, both here and on a host without local state.
    async fn assert_stored_contents(mut self, cluster: &TestCluster) {
        self.assert_local_contents().await;
        self.move_to(&cluster.connect_host().await).await.assert_local_contents().await;
    }
}
