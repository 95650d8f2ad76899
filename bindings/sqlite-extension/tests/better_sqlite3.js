// Run by test_processes.py, in a directory that holds the `pagegate` command.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const Database = require("better-sqlite3");

const [uri, name] = process.argv.slice(2);
const runCommand = (args, input) => execFileSync("./pagegate", args, { input });
new Database(":memory:").loadExtension(process.env.PAGEGATE_EXTENSION).close();

let db = new Database(uri, { timeout: 50 });
const queryValue = (sql, ...parameters) => db.prepare(sql).pluck().get(parameters);
const waitForDurability = () => queryValue("SELECT pagegate_wait(pagegate_flush())");

db.unsafeMode();
assert.deepEqual(db.pragma("locking_mode = EXCLUSIVE"), [{ locking_mode: "normal" }]);
assert.deepEqual(db.pragma("journal_mode = WAL"), [{ journal_mode: "delete" }]);
assert.deepEqual(db.pragma("journal_mode = OFF"), [{ journal_mode: "delete" }]);
db.exec("PRAGMA synchronous = OFF; CREATE TABLE t (v UNIQUE); CREATE TABLE filler (v); VACUUM");
const insert = db.prepare("INSERT INTO t VALUES (?)");
const insertAll = db.transaction((...values) => values.forEach((value) => insert.run(value)));
insertAll(1n, 2n);
assert.throws(() => insertAll(3n, 1n), { code: "SQLITE_CONSTRAINT_UNIQUE" });

db.exec("ATTACH ':memory:' AS local");
assert.throws(() => db.exec("BEGIN; CREATE TABLE local.l (v); DELETE FROM t; COMMIT"), {
  code: "SQLITE_PERM",
});
assert.throws(() => db.prepare("ATTACH ? AS remote").run(uri), { code: "SQLITE_CANTOPEN" });
assert.equal(waitForDurability(), 1);

runCommand(["fault", "stall", "300s"]);
try {
  db.exec("INSERT INTO filler VALUES (randomblob(1100000))");
  assert.throws(() => insertAll(4n), { code: "SQLITE_BUSY" });
  assert.equal(queryValue("SELECT pagegate_status(pagegate_flush())"), "pending");
} finally {
  runCommand(["fault", "clear"]);
}
assert.equal(waitForDurability(), 1);
insertAll(5n);
assert.equal(waitForDurability(), 1);

runCommand(["sql", name], "BEGIN; COMMIT;");
const stopped = { code: "SQLITE_IOERR_VNODE" };
assert.throws(() => {
  insertAll(99n);
  waitForDurability();
}, stopped);
assert.throws(() => queryValue("SELECT count(*) FROM t"), stopped);
assert.throws(() => new Database(uri), /pagegate_reopen/);
assert.equal(queryValue("SELECT pagegate_reopen(?)", name), 1);

// The exit flushes this commit.
db = new Database(uri);
db.exec("INSERT INTO t VALUES (6)");
