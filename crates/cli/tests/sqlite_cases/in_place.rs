//! Small transactions, in which SQLite changes the host's pages in place, and the events that end that.

use pagegate::ConnectionSetup;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::ModeledDatabase;
use crate::call::{Form, Plan};
use crate::generator::Generator;
use crate::script::{Mode, Statement};
use crate::support::TestCluster;

/// About 130 pages, and a freelist. `t0` receives the commit that fills the backlog.
pub const SCHEMA: [&str; 8] = [
    "CREATE TABLE t0 (id INTEGER PRIMARY KEY, number, payload)",
    "CREATE TABLE player (id INTEGER PRIMARY KEY, gold CHECK (gold >= 0), name UNIQUE, state)",
    "CREATE TABLE item (id INTEGER PRIMARY KEY, owner REFERENCES player DEFERRABLE INITIALLY DEFERRED)",
    "CREATE INDEX item_by_owner ON item (owner)",
    "WITH RECURSIVE series(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM series WHERE i < 999)
     INSERT INTO player SELECT i, 500, 'name' || i, printf('%.*c', 400, 's') FROM series",
    "INSERT INTO item SELECT id, id FROM player",
    "INSERT INTO t0 VALUES (1, 0, printf('%.*c', 9000, 'o')), (2, 0, zeroblob(40000))",
    "DELETE FROM t0 WHERE id = 2",
];

/// Statements with their weights. Each `#` becomes a number below 1000.
const STATEMENTS: &[(u32, &str)] = &[
    (40, "UPDATE player SET gold = gold + # WHERE id = #"),
    (10, "UPDATE player SET gold = gold - # WHERE id IN (#, #, #)"),
    (4, "UPDATE OR FAIL player SET gold = gold - # WHERE id IN (#, #, #)"),
    (4, "UPDATE OR ROLLBACK player SET gold = gold - # WHERE id IN (#, #, #)"),
    (4, "UPDATE player SET gold = gold + 1 WHERE id = 7 RETURNING gold"),
    (4, "UPDATE player SET gold = gold - 1 WHERE id = 7"),
    (4, "UPDATE player SET name = 'name' || # WHERE id = #"),
    (8, "UPDATE item SET owner = # + # / 4 WHERE id = #"),
    (4, "INSERT INTO item (owner) VALUES (#)"),
    (4, "DELETE FROM item WHERE id = #"),
    (10, "SELECT * FROM player WHERE id BETWEEN # AND # LIMIT 30"),
    (4, "SELECT sum(gold), sum(owner) FROM item JOIN player ON player.id = owner WHERE owner = #"),
    // The same size keeps the overflow pages.
    (4, "UPDATE t0 SET payload = printf('%05d%.*c', #, 8995, 'o') WHERE id = 1"),
    (6, "SAVEPOINT s"),
    (6, "ROLLBACK TO s"),
    (2, "RELEASE s"),
    // These use the freelist, change the file's size or page 1, or need too many pages.
    (3, "UPDATE player SET state = printf('%.*c', # * 9, 'g') WHERE id = # / 50"),
    (2, "DELETE FROM player WHERE id = # + 1000"),
    (2, "REPLACE INTO player VALUES (# / 100 + 1000, 0, NULL, zeroblob(# * 20))"),
    (1, "DELETE FROM t0 WHERE id > 1"),
    (1, "PRAGMA user_version = #"),
    (1, "UPDATE player SET gold = gold + 1 WHERE id < #"),
    (2, "SELECT sum(gold) FROM player"),
    (1, "PRAGMA page_count"),
    (1, "PRAGMA locking_mode"),
    (1, "PRAGMA shrink_memory"),
];

pub fn generate_small_plan(generator: &mut Generator) -> Plan {
    let random = &mut generator.random;
    let forms = [(16, Form::Transaction), (2, Form::Repeatable), (1, Form::Execute)];
    let form = forms.choose_weighted(random, |entry| entry.0).unwrap().1;
    let length = *[1, 1, 2, 3, 5, 9].choose(random).unwrap();
    let generate_statement = |_| {
        let mut parts = STATEMENTS.choose_weighted(random, |entry| entry.0).unwrap().1.split('#');
        let first_part = parts.next().unwrap().to_owned();
        let sql =
            parts.fold(first_part, |sql, it| format!("{sql}{}{it}", random.random_range(0..1000)));
        let mode = match sql.starts_with("SELECT") {
            true => *[Mode::All, Mode::First, Mode::Cursor].choose(random).unwrap(),
            false => Mode::All,
        };
        Statement { mode, ..Statement::new(sql) }
    };
    let mut plan = Plan::new(form, (0..length).map(generate_statement).collect());
    let has_pragma = plan.script.iter().any(|statement| statement.sql.starts_with("PRAGMA"));
    plan.returns_error = random.random_bool(0.15);
    plan.ignores_rollback = form != Form::Execute && !has_pragma && random.random();
    plan
}

/// `PRAGMA locking_mode` ends the exclusive lock. The journal mode decides whether SQLite then closes
/// its journal before or after the end of the commit.
#[tokio::test]
async fn pragma_in_a_transaction_keeps_its_changes_in_every_journal_mode() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for mode in ["MEMORY", "PERSIST", "TRUNCATE", "DELETE"] {
        let pragmas = format!("PRAGMA journal_mode = {mode}; PRAGMA journal_size_limit = 1000");
        let setup = ConnectionSetup::new(move |connection| connection.execute_batch(&pragmas));
        // Only databases that share their connections lend their pages.
        let mut peer =
            ModeledDatabase::create_with_setup(&host, &format!("peer-{mode}"), setup.clone()).await;
        peer.run_durably(&SCHEMA.join(";")).await;
        peer.assert_local_contents().await;
        let mut room = ModeledDatabase::create_with_setup(&host, mode, setup).await;
        room.run_durably(&SCHEMA.join(";")).await;
        let mut lent_page_count = 0;
        let update = "UPDATE player SET gold = gold + 1 WHERE id IN (1, 500)";
        for pragma in ["locking_mode", "journal_mode", "shrink_memory", "quick_check", "page_count"]
        {
            let (before, between) =
                (format!("PRAGMA {pragma};{update}"), format!("{update};PRAGMA {pragma};{update}"));
            for sql in [update, update, &before, update, update, &between] {
                room.model.execute_batch(sql).unwrap();
                let sql = sql.to_owned();
                let call = room
                    .database
                    .transaction(move |it| it.execute_batch(&sql).map(|()| it.count_lent_pages()));
                lent_page_count += call.await.unwrap().into_value_without_durability().unwrap();
            }
        }
        assert!(lent_page_count > 0 || pagegate::rusqlite::version_number() < 3_040_001);
        room.assert_stored_contents(&cluster).await;
    }
}

/// SQLite 3.45 to 3.47 read an overflow page from the file, even if their cache has it.
#[tokio::test]
async fn overflow_pages_can_be_read_again_in_one_transaction() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut rooms = Vec::new();
    for name in ["first", "second"] {
        let mut room = ModeledDatabase::create(&host, name).await;
        let sql = "CREATE TABLE document (body, tail);
            INSERT INTO document VALUES (printf('%.*c', 20000, 'b'), 7)";
        room.run_durably(sql).await;
        rooms.push(room);
    }
    for room in rooms.iter().cycle().take(8) {
        let call = room.database.transaction(|it| {
            let tail: i64 = it.query_row("SELECT tail FROM document", [], |row| row.get(0))?;
            let body: String = it.query_row("SELECT body FROM document", [], |row| row.get(0))?;
            Ok::<_, pagegate::rusqlite::Error>((tail, body))
        });
        assert_eq!(call.durable().await.unwrap(), (7, "b".repeat(20000)));
    }
}
