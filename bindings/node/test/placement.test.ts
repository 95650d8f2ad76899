import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { getPlacementKey, selectHost, UsageError } from "pagegate";

test("the placement key is the start of the name's SHA-256, and hosts own equal ranges", () => {
  for (let index = 1; index <= 200; index++) {
    const name = `room/${index}`;
    const key = createHash("sha256").update(name).digest().readUInt32BE();
    assert.equal(getPlacementKey(name), key);
    assert.equal(selectHost(name, index), Math.floor((key * index) / 2 ** 32));
  }
  assert.throws(() => getPlacementKey(""), { code: "INVALID_NAME" });
  assert.throws(() => selectHost(1 as never, 1), UsageError);
  assert.throws(() => selectHost("room/1", 0), UsageError);
});
