// Run by test_tokens.py. Prints the id of each row that it was told is durable.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const Database = require("better-sqlite3");

new Database(":memory:").loadExtension(process.env.PAGEGATE_EXTENSION).close();
const [db, reader] = [0, 1].map(() => new Database(process.argv[2], { timeout: 10 }));
db.exec(`CREATE TABLE trade (
  id INTEGER PRIMARY KEY, parent REFERENCES trade DEFERRABLE INITIALLY DEFERRED, payload)`);
const sql = "INSERT INTO trade VALUES (?, ?, randomblob(100000)) RETURNING id, pagegate_generation()";
const insert = db.prepare(sql).raw();
const wait = db.prepare("SELECT pagegate_wait(pagegate_ticket(?))").pluck();
const results = [];

// `get` ignores the result of the commit. These rows are three times the backlog.
execFileSync("./pagegate", ["fault", "stall", "1s"]);
while (results.length < 30) {
  try {
    results.push(insert.get(null, null));
  } catch (error) {
    assert.equal(error.code, "SQLITE_BUSY");
  }
}
for (const [, token] of results) assert.equal(wait.get(token), 1);
assert.throws(() => insert.get(1, null), { code: "SQLITE_CONSTRAINT_PRIMARYKEY" });

const rows = reader.prepare("SELECT id FROM trade").iterate();
rows.next();
assert.throws(() => wait.get(insert.get(null, null)[1]), /was rolled back/);
rows.return();

results.push(insert.get(null, null));
assert.equal(wait.get(results.at(-1)[1]), 1);
console.log(results.map(([id]) => id).join("\n"));
