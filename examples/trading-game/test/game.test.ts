/** Plays the game in headless Chromium while a storage node and the room's host are killed. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { on, once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { WebSocket } from "ws";
import {
  dataDirectory,
  joinRoom,
  killHost,
  pageUrl,
  runCommand,
  sellItem,
  waitForText,
  waitUntil,
} from "./game.js";

/** Checks both pages after `count` purchases of wheat at 10 gold each. */
async function checkPurchases(buyer: Page, seller: Page, count: number): Promise<void> {
  await waitForText(buyer, "#pending", "All saved");
  await waitForText(buyer, "#gold", new RegExp(`^${100 - 10 * count} gold`));
  await waitForText(seller, "#gold", new RegExp(`^${100 + 10 * count} gold`));
  for (const page of [buyer, seller]) assert.equal(await page.locator("#trades li").count(), count);
}

function getStoredSequence(): number {
  const status = runCommand("status", "trading-game/harbor", "--json");
  return (JSON.parse(status) as { database: { commit_sequence: number } }).database.commit_sequence;
}

/** Moves the mouse to the Buy button of the offer whose row contains `text`. */
async function hoverOverOffer(page: Page, text: string): Promise<void> {
  await page.locator("#offers li", { hasText: text }).getByRole("button").first().hover();
}

async function clickMouse(page: Page, clickCount = 1): Promise<void> {
  await page.mouse.down({ clickCount });
  await page.mouse.up({ clickCount });
}

/** Returns the text of each trade, once the host has answered every request of `page`. */
async function readTrades(page: Page): Promise<string[]> {
  await waitForText(page, "#pending", "All saved");
  // The reply to this request follows the state that includes the earlier ones.
  await sellItem(page, "timber", 999);
  return page.locator("#trades li").allTextContents();
}

test("Buy purchases the offer that was clicked", async () => {
  const [buyer, first, second] = [
    await joinRoom("Ada", "sellers"),
    await joinRoom("Grace", "sellers"),
    await joinRoom("Linus", "sellers"),
  ];
  await sellItem(first, "wheat", 10);
  await sellItem(second, "wheat", 12);
  await hoverOverOffer(buyer, "from Linus");
  await clickMouse(buyer);
  assert.deepEqual(await readTrades(buyer), ["🌾wheatLinus → Ada12 gold"]);
});

test("a second click buys nothing, before or after the reply to the first", async () => {
  const [buyer, seller] = [await joinRoom("Ada", "clicks"), await joinRoom("Grace", "clicks")];
  for (const price of [10, 10, 90]) await sellItem(seller, "iron", price);
  await waitForText(buyer, "#offers", "90 gold");
  await hoverOverOffer(buyer, "10 gold");
  runCommand("fault", "stall", "10m");
  try {
    await clickMouse(buyer);
    await clickMouse(buyer);
  } finally {
    runCommand("fault", "clear");
  }
  await waitForText(buyer, "#trades", "iron");
  await clickMouse(buyer, 2);
  await clickMouse(buyer);
  assert.deepEqual(await readTrades(buyer), ["⚒️ironGrace → Ada10 gold"]);
});

test("another player's move keeps the pressed button, its position and the focus", async () => {
  const [buyer, seller] = [await joinRoom("Ada", "focus"), await joinRoom("Grace", "focus")];
  await sellItem(seller, "wheat", 10);
  await hoverOverOffer(buyer, "wheat");
  await buyer.mouse.down();
  // In sorted order, this offer would take the position under the pointer.
  await sellItem(seller, "gems", 80);
  await waitForText(buyer, "#offers", "gems");
  await buyer.mouse.up();
  assert.deepEqual(await readTrades(buyer), ["🌾wheatGrace → Ada10 gold"]);

  await buyer.getByLabel("Sell iron").focus();
  await sellItem(seller, "iron", 33);
  await waitForText(buyer, "#offers", "33 gold");
  assert.equal(await buyer.evaluate("document.activeElement.ariaLabel"), "Sell iron");
});

test("trades are shown only once durable, and happen exactly once across failures", async (context) => {
  const [ada, grace] = [await joinRoom("Ada"), await joinRoom("Grace")];
  for (let count = 0; count < 3; count++) await sellItem(grace, "wheat", 10);
  const buyWheat = () => ada.getByLabel("Buy wheat").first().click();
  const readNodePid = (index: number) =>
    Number(readFileSync(join(dataDirectory, `node-${index}.pid`), "utf8"));

  await context.test("a storage node is killed", async () => {
    process.kill(readNodePid(0), "SIGKILL");
    await buyWheat();
    await checkPurchases(ada, grace, 1);
  });

  await context.test(
    "the host is killed after the store has the trade, before it hears so",
    async () => {
      const sequence = getStoredSequence();
      for (const node of ["1", "2"]) runCommand("fault", "drop-acks", "10m", "--node", node);
      await buyWheat();
      await waitUntil("the store has the trade", () => getStoredSequence() > sequence);
      await sleep(500);
      await waitForText(ada, "#pending", "Saving 1");
      for (const page of [ada, grace]) assert.equal(await page.locator("#trades li").count(), 1);
      await killHost(ada);
      for (const node of ["1", "2"]) runCommand("fault", "clear", "--node", node);
      await checkPurchases(ada, grace, 2);
      // A second run of the request would have been refused.
      await waitForText(ada, "#message", "You bought wheat from Grace");
      assert.equal(await ada.getByLabel("Buy wheat").count(), 1);
    },
  );

  await context.test("the host is killed before the store has the trade", async () => {
    await sellItem(ada, "iron", 7);
    await waitForText(grace, "#offers", "iron");
    await grace.getByLabel("Cancel wheat").waitFor();
    for (const node of ["1", "2"])
      runCommand("fault", "partition", "--hosts", "4s", "--node", node);
    await buyWheat();
    await sleep(500);
    await killHost(ada);
    await checkPurchases(ada, grace, 3);
    await waitForText(ada, "#message", "You bought wheat from Grace");
  });

  await context.test("the store holds exactly the trades that the players saw", async () => {
    const linus = await joinRoom("Linus");
    await sellItem(linus, "gems", 45);
    await sellItem(grace, "timber", 12);
    await sellItem(linus, "timber", 14);
    await waitForText(ada, "#offers", "14 gold");
    if (process.env.SCREENSHOT_PATH)
      await ada.screenshot({ path: process.env.SCREENSHOT_PATH, fullPage: true });
    const query = "BEGIN; COMMIT; SELECT count(*) FROM trade; SELECT * FROM player ORDER BY name;";
    const output = execFileSync(
      process.env.PAGEGATE_BINARY ?? "pagegate",
      ["sql", "trading-game/harbor", "--cluster", join(dataDirectory, "cluster.toml")],
      { input: query, encoding: "utf8" },
    );
    assert.equal(output, "3\nAda|70\nGrace|130\nLinus|100\n");
  });

  await context.test("play continues after the shell has fenced the host", async () => {
    await ada.getByLabel("Buy gems").click();
    await waitForText(ada, "#gold", /^25 gold/);
  });
});

test("a move against the rules changes nothing, and a malformed one closes the socket", async () => {
  const { port } = (await (await fetch(`${pageUrl}/host?room=rules`)).json()) as { port: number };
  const socket = new WebSocket(`ws://127.0.0.1:${port}/?room=rules&player=Eve`);
  const messages = on(socket, "message") as AsyncIterator<unknown[], never>;
  const receiveText = async () => String((await messages.next()).value[0]);
  const state = await receiveText();
  socket.send(JSON.stringify({ id: "1", type: "buy", offerId: 5 }));
  assert.match(await receiveText(), /"isAccepted":false/);
  assert.equal(await receiveText(), state);
  socket.send(JSON.stringify({ id: "2", type: "sell", item: "gems", price: -5 }));
  assert.equal((await once(socket, "close"))[0], 1008);
});
