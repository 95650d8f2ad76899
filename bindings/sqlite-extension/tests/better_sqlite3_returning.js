// Run by test_deferred_commits.py. Prints the id of each row that it was told is durable.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const Database = require("better-sqlite3");

new Database(":memory:").loadExtension(process.env.PAGEGATE_EXTENSION).close();
const [db, reader] = [0, 1].map(() => new Database(process.argv[2], { timeout: 10 }));
db.exec(`CREATE TABLE trade (
  id INTEGER PRIMARY KEY, parent REFERENCES trade DEFERRABLE INITIALLY DEFERRED, payload)`);
const sql = "INSERT INTO trade VALUES (?, ?, randomblob(100000)) RETURNING id";
const insert = db.prepare(sql).pluck();
const wait = db.prepare("SELECT pagegate_wait(pagegate_ticket())").pluck();
const ids = [];

// `get` ignores the result of the commit. These rows are three times the backlog.
execFileSync("./pagegate", ["fault", "stall", "1s"]);
for (let index = 0; index < 30; index++) ids.push(insert.get(null, null));
assert.throws(() => insert.get(1, null), { code: "SQLITE_CONSTRAINT_PRIMARYKEY" });
assert.equal(wait.get(), 1);

const rows = reader.prepare("SELECT id FROM trade").iterate();
rows.next();
insert.get(null, null);
assert.throws(() => wait.get(), { code: "SQLITE_IOERR_VNODE" });
rows.return();
console.log(ids.join("\n"));
