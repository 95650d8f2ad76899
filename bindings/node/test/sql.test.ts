import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { inspect } from "node:util";
import { Host, SqliteError, type SqlParameter, type SynchronousBody, UsageError } from "pagegate";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost();
const db = await host.openOrCreate("sql");
after(async () => {
  assert.deepEqual(await host.drain(60_000), []);
  await cluster.stop();
});

async function runDurably<T>(body: SynchronousBody<T>): Promise<T> {
  return (await db.synchronousTransaction<T>(body)).durable();
}

const echoValue = (value: unknown) =>
  runDurably(() =>
    db
      .prepare("SELECT ?1, typeof(?1)")
      .raw()
      .get(value as SqlParameter),
  );
const countRows = (table: string) =>
  runDurably(() => db.prepare(`SELECT count(*) FROM ${table}`).pluck().get());

test("every type makes a round trip, and integers keep their precision", async () => {
  const cases: [unknown, string, unknown?][] = [
    [null, "null"],
    [-7, "integer"],
    [2 ** 40, "integer"],
    [Number.MAX_SAFE_INTEGER, "integer"],
    [5n, "integer", 5],
    [2n ** 53n, "integer"],
    [2n ** 63n - 1n, "integer"],
    [-(2n ** 63n), "integer"],
    [1.5, "real"],
    [1e300, "real"],
    [-Infinity, "real"],
    ["", "text"],
    ["a\0b'; DROP TABLE t; -- é😀", "text"],
    [Buffer.alloc(0), "blob"],
    [new Uint8Array([9, 0, 1, 2]).subarray(1), "blob", Buffer.from([0, 1, 2])],
  ];
  for (const [value, type, expected = value] of cases) {
    assert.deepEqual(await echoValue(value), [expected, type]);
  }
  assert.equal(await runDurably(() => db.prepare("SELECT 1").safeIntegers().pluck().get()), 1n);
});

test("text of every length around the addon's stack buffer is intact", async () => {
  for (const character of ["a", "é", "€", "😀"]) {
    for (let length = 1010; length < 1030; length++) {
      const text = "x".repeat(length) + character.repeat(2);
      assert.deepEqual(await echoValue(text), [text, "text"]);
    }
  }
});

test("values that SQLite would alter are refused", async () => {
  for (const value of [
    NaN,
    2n ** 63n,
    undefined,
    true,
    new Date(),
    new Float32Array(1),
    Symbol(),
  ]) {
    await assert.rejects(echoValue(value), UsageError);
  }
});

test("positional, array and named parameters", async () => {
  const select = db.prepare("SELECT ?, :a, @b, $c, ?, :a").raw();
  const named = { a: "a", b: "b", c: "c" };
  const expected = [1, "a", "b", "c", 2, "a"];
  assert.deepEqual(await runDurably(() => select.get(1, named, 2)), expected);
  assert.deepEqual(await runDurably(() => select.get([1, 2], named)), expected);
  await assert.rejects(
    runDurably(() => select.get(1, 2, { a: 1, b: 2 })),
    /"c" is missing/,
  );
  await assert.rejects(
    runDurably(() => select.get(1, named)),
    /expected 2 positional/,
  );
  await assert.rejects(
    runDurably(() => db.prepare("SELECT ?").get(1, 2)),
    /expected 1 positional/,
  );
  const values = Array.from({ length: 500 }, (_, index) => index);
  const wide = db.prepare(`SELECT ${values.map(() => "?").join()}`).raw();
  assert.deepEqual(await runDurably(() => wide.get(values)), values);
});

test("run, get and all follow schema changes", async () => {
  const select = db.prepare("SELECT * FROM item ORDER BY id");
  await runDurably(() => {
    db.exec("CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT UNIQUE)");
    assert.equal(select.get(), undefined);
    const result = db.prepare("INSERT INTO item (name) VALUES (?), (?)").run("a", "b");
    assert.deepEqual(result, { changes: 2, lastInsertRowid: 2 });
    assert.deepEqual(select.get(), { id: 1, name: "a" });
    assert.equal(db.prepare("ALTER TABLE item ADD __proto__ DEFAULT 3").run().changes, 0);
    const expected = '[{"id":1,"name":"a","__proto__":3},{"id":2,"name":"b","__proto__":3}]';
    assert.equal(JSON.stringify(select.all()), expected);
  });
  const duplicate = runDurably(() => db.exec("INSERT INTO item (name) VALUES ('c'), ('a')"));
  await assert.rejects(duplicate, { name: "SqliteError", code: "SQLITE_CONSTRAINT_UNIQUE" });
});

test("a statement survives its eviction from the cache", async () => {
  await runDurably(() => {
    const statements = Array.from({ length: 2500 }, (_, index) =>
      db.prepare(`SELECT ${index} AS c${index}`),
    );
    for (const [index, statement] of [...statements.entries(), ...statements.entries()]) {
      assert.deepEqual(statement.get(), { [`c${index}`]: index });
    }
  });
});

test("a failed body is rolled back, and a savepoint only in part", async () => {
  await runDurably(() => db.exec("CREATE TABLE log (n UNIQUE)"));
  const insert = db.prepare("INSERT INTO log VALUES (?)");
  const insertAndThrow = () => {
    insert.run(1);
    throw new RangeError("failed");
  };
  await assert.rejects(db.transaction(insertAndThrow), RangeError);
  await runDurably((tx) => {
    tx.trySavepoint(() => insert.run(2));
    assert(tx.trySavepoint(insertAndThrow).error instanceof RangeError);
  });
  const ignoreRollback = () => {
    assert.throws(() => db.exec("INSERT OR ROLLBACK INTO log VALUES (2)"), SqliteError);
    assert.throws(() => insert.run(3), SqliteError);
  };
  await assert.rejects(db.transaction(ignoreRollback), { code: "SQLITE_CONSTRAINT_UNIQUE" });
  await assert.rejects(
    runDurably(() => db.exec("INSERT INTO log VALUES (4); COMMIT")),
    SqliteError,
  );
  const asyncBody = async () => {
    insert.run(5);
    await Promise.resolve();
    insert.run(6);
  };
  // @ts-expect-error: an async body is a type error too.
  await assert.rejects(db.synchronousTransaction(asyncBody), /must be synchronous/);
  assert.equal(await countRows("log"), 1);
});

test("a deferred constraint fails the commit", async () => {
  await db.execute("PRAGMA foreign_keys = ON");
  await runDurably(() =>
    db.exec(
      "CREATE TABLE tree (id PRIMARY KEY, parent REFERENCES tree DEFERRABLE INITIALLY DEFERRED)",
    ),
  );
  await assert.rejects(
    runDurably(() => db.exec("INSERT INTO tree VALUES (1, 2)")),
    { code: "SQLITE_CONSTRAINT_FOREIGNKEY" },
  );
  assert.equal(await countRows("tree"), 0);
});

test("pluck(false) and raw(false) restore objects", async () => {
  const select = db.prepare("SELECT 1 AS a, 2 AS b");
  const rows = await runDurably(() => [
    select.pluck().pluck(false).get(),
    select.raw().raw(false).get(),
    select.raw().pluck(false).get(),
    select.pluck().raw(false).get(),
  ]);
  assert.deepEqual(rows, [{ a: 1, b: 2 }, { a: 1, b: 2 }, [1, 2], 1]);
});

test("a transaction statement in a body gets a message that names the cause", async () => {
  await db.executeScript("BEGIN; COMMIT");
  for (const sql of ["BEGIN", "COMMIT", "ROLLBACK"]) {
    await assert.rejects(
      runDurably(() => db.exec(`${sql}; SELECT 1`)),
      /transaction/,
    );
    await assert.rejects(db.batch([[sql]]), /transaction/);
  }
});

test("a table rebuild keeps its child rows, or fails", async () => {
  const schema = `CREATE TABLE team (id INTEGER PRIMARY KEY); INSERT INTO team VALUES (1);
    CREATE TABLE member (team REFERENCES team ON DELETE CASCADE); INSERT INTO member VALUES (1);`;
  const rebuild = `CREATE TABLE rebuilt (id INTEGER PRIMARY KEY); INSERT INTO rebuilt SELECT * FROM team;
    DROP TABLE team; ALTER TABLE rebuilt RENAME TO team;`;
  await runDurably(() => db.exec(schema));
  const migrateInBody = runDurably(() => db.exec(`PRAGMA foreign_keys=OFF; ${rebuild}`));
  await assert.rejects(migrateInBody, /foreign_keys/);
  const script = `PRAGMA foreign_keys=OFF; BEGIN; ${rebuild} COMMIT; PRAGMA foreign_keys=ON`;
  await db.executeScript(script).durable();
  assert.equal(await countRows("member"), 1);
  await assert.rejects(db.executeScript("DELETE FROM member; SELECT missing"), /no such column/);
  assert.equal(await countRows("member"), 1);
});

test("pragmas that are declared at open hold for that database only", async () => {
  const pragmas = { case_sensitive_like: true, foreign_keys: "OFF" };
  const declared = await host.open("pragmas", { create: true, pragmas });
  const plain = await host.openOrCreate("no-pragmas");
  const sql = "SELECT 'a' LIKE 'A' AS isLike, foreign_keys AS hasKeys FROM pragma_foreign_keys";
  assert.deepEqual(await declared.execute(sql).durable(), [{ isLike: 0, hasKeys: 0 }]);
  assert.deepEqual(await plain.execute(sql).durable(), [{ isLike: 1, hasKeys: 1 }]);
  await assert.rejects(host.open("pragmas", { pragmas: { foreign_key: 1 } }), /no such pragma/);
});

test("a call that would leave connection state behind fails, and is not applied", async () => {
  await db.executeScript("CREATE TABLE state (n)");
  const path = join(cluster.directory, "attached.db");
  const statements = [
    "PRAGMA recursive_triggers = ON",
    "CREATE TEMP TABLE scratch (n)",
    `ATTACH '${path}' AS other`,
  ];
  for (const statement of statements) {
    const sql = `INSERT INTO state VALUES (1); ${statement}`;
    await assert.rejects(db.executeScript(sql), SqliteError);
    await assert.rejects(
      db.transaction((tx) => tx.exec(sql)),
      SqliteError,
    );
  }
  await db.executeScript(
    "CREATE TEMP TABLE scratch AS SELECT 1; INSERT INTO state SELECT * FROM scratch; DROP TABLE scratch",
  );
  assert.equal(await countRows("state"), 1);
});

test("VACUUM INTO writes a local file", async () => {
  const path = join(cluster.directory, "copy-of-attaching.db");
  const attaching = await host.openOrCreate("attaching");
  await attaching.execute("CREATE TABLE item AS SELECT 7 AS n").durable();
  await attaching.execute("VACUUM INTO ?", path).durable();
  await host.import(path, "attaching/copy");
  const copy = await host.open("attaching/copy");
  assert.deepEqual(await copy.execute("SELECT n FROM item").durable(), [{ n: 7 }]);
});

test("execute runs one statement outside a transaction", async () => {
  await (await db.execute("VACUUM")).durable();
  await assert.rejects(db.execute("BEGIN"), /transaction/);
  assert.deepEqual(await (await db.execute("SELECT ? AS n", 4)).durable(), [{ n: 4 }]);
});

test("misuse gets a UsageError", async () => {
  const other = await host.openOrCreate("other");
  assert.throws(() => db.prepare("SELECT 1").get(), UsageError);
  assert.throws(() => db.exec("SELECT 1"), UsageError);
  const bodies: (() => unknown)[] = [
    () => other.prepare("SELECT 1").get(),
    () => db.transaction(() => 1),
    () => db.flush(),
    () => db.close(),
    () => db.prepare("SELECT 1; SELECT 2").get(),
    () => db.prepare("-- nothing").get(),
    () => db.exec("SELECT 1;\0 SELECT 2"),
  ];
  for (const body of bodies) await assert.rejects(db.transaction(body), UsageError);
  await assert.rejects(db.batch([], { require: true } as never), /unknown option "require"/);
  await assert.rejects(host.open("sql", { epoc: 3 } as never), /unknown option "epoc"/);
  const scriptArguments = ["SELECT ?", 6] as unknown as [string];
  await assert.rejects(db.executeScript(...scriptArguments), /no parameters/);
  await assert.rejects(
    db.transaction((tx) => tx.exec(...scriptArguments)),
    /no parameters/,
  );
  await assert.rejects(host.open(7 as unknown as string), UsageError);
  await assert.rejects(host.open("sql", { epoch: -1 }), UsageError);
});

test("a gated value is neither logged nor serialized", async () => {
  const gated = await db.transaction(() => "secret");
  assert.doesNotMatch(inspect(gated), /secret/);
  assert.throws(() => JSON.stringify(gated), TypeError);
  assert.equal(await gated.map((text) => text.length).durable(), 6);
});

test("the host's catalog calls and their errors", async () => {
  const path = join(cluster.directory, "export.db");
  await host.export("sql", path);
  await host.import(path, "copy");
  await assert.rejects(host.import(path, "copy"), { code: "ALREADY_EXISTS" });
  assert((await host.list()).some(({ name, fileSize }) => name === "copy" && fileSize > 0));
  await host.open("copy", { epoch: 5 });
  await assert.rejects(host.open("copy", { epoch: 4n }), { code: "STALE_EPOCH" });
  await assert.rejects(host.delete("copy", { epoch: 4 }), { code: "STALE_EPOCH" });
  await host.delete("copy", { epoch: 5 });
  await host.import(path, "missing");
  await host.delete("missing");
  await assert.rejects(host.open("missing"), { name: "PagegateError", code: "NOT_FOUND" });
  await assert.rejects(host.open(""), { code: "INVALID_NAME" });
  await assert.rejects(Host.connect(join(cluster.directory, "none.toml")), { code: "CONFIG" });
  assert.throws(() => db.getOutcome("nonsense"), { code: "INVALID_TICKET" });
});
