/** Small screens, unusual names, other sites, and processes that pause or are killed. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { on, once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { WebSocket } from "ws";
import type { ServerMessage } from "../src/protocol.js";
import {
  joinRoom,
  killHost,
  lines,
  openPage,
  pageUrl,
  sellItem,
  startLauncher,
  waitForText,
  waitUntil,
} from "./game.js";

async function connectSocket(room: string, player: string, origin?: string): Promise<WebSocket> {
  const { port } = (await (await fetch(`${pageUrl}/host?room=${room}`)).json()) as { port: number };
  return new WebSocket(`ws://127.0.0.1:${port}/?room=${room}&player=${player}`, { origin });
}

/** Clicks the present position of the first offer's button as soon as the offers contain `text` or not. */
async function clickAfterChange(page: Page, text: string, isPresent: boolean): Promise<void> {
  await page.locator("#offers button").first().scrollIntoViewIfNeeded();
  await page.waitForFunction(() => !document.querySelector(".settling"));
  await page.evaluate(
    ([text, isPresent]) => {
      const list = document.querySelector("#offers") as HTMLElement;
      const { x, y } = (list.querySelector("button") as HTMLElement).getBoundingClientRect();
      const observer = new MutationObserver(() => {
        if (list.innerText.includes(text) !== isPresent) return;
        observer.disconnect();
        setTimeout(() => {
          const target = document.elementFromPoint(x + 20, y + 10) as HTMLElement;
          target.click();
          document.body.dataset.clicked = target.tagName;
        });
      });
      delete document.body.dataset.clicked;
      observer.observe(list, { childList: true, subtree: true });
    },
    [text, isPresent] as const,
  );
}

test("two new databases give their first offers different ids", async () => {
  const sellIron = async (room: string) => {
    const socket = await connectSocket(room, "Ada");
    await once(socket, "message");
    socket.send(JSON.stringify({ id: "1", type: "sell", item: "iron", price: 4 }));
    for await (const [data] of on(socket, "message")) {
      const message = JSON.parse(String(data)) as ServerMessage;
      const offer = message.type === "state" ? message.state.offers[0] : undefined;
      if (!offer) continue;
      socket.close();
      return offer.id;
    }
    return assert.fail("the socket has closed");
  };
  assert.notEqual(await sellIron("earlier-game"), await sellIron("later-game"));
});

test("a tap does not reach an offer that has just taken the position of another", async () => {
  const [buyer, seller] = [await joinRoom("Ada", "taps", 520), await joinRoom("Grace", "taps")];
  for (const price of [4, 95]) await sellItem(seller, "iron", price);
  await waitForText(buyer, "#offers", "95 gold");
  await clickAfterChange(buyer, "4 gold", false);
  await seller.getByLabel("Cancel iron").first().click();
  await buyer.locator("[data-clicked=BUTTON]").waitFor();
  await clickAfterChange(buyer, "gems", true);
  await sellItem(seller, "gems", 80);
  await buyer.locator("[data-clicked=BUTTON]").waitFor();
  await sellItem(buyer, "timber", 999);
  assert.equal(await buyer.locator("#gold").innerText(), "100 gold");
  await buyer.getByLabel("Buy gems").tap();
  await waitForText(buyer, "#gold", /^20 gold/);
});

test("at 390 px, a long name and any badge move no button, and the message stays visible", async () => {
  const page = await joinRoom("W".repeat(24), "narrow", 390);
  await sellItem(page, "iron", 9999);
  const layout = await page.evaluate(() => {
    const getTop = () => document.querySelector("main")?.offsetTop;
    const top = getTop();
    for (const badge of document.querySelectorAll(".badge")) badge.textContent = "Reconnecting…";
    scrollTo(0, document.body.scrollHeight);
    return {
      hasMoved: getTop() !== top,
      width: document.documentElement.scrollWidth,
      isMessageVisible:
        Number(document.querySelector("#message")?.getBoundingClientRect().top) >= 0,
    };
  });
  assert.deepEqual(layout, { hasMoved: false, width: 390, isMessageVisible: true });
});

test("a name may have combining marks, and belongs to the browser that chose it", async () => {
  const owner = await joinRoom("राहुल", "names");
  const other = await openPage("?room=names");
  await other.getByLabel("Your name").fill("राहुल");
  await other.getByRole("button", { name: "Join" }).click();
  await waitForText(other, "#refusal", "Another player in names has the name राहुल");
  const socket = await connectSocket("names", "राहुल");
  socket.on("open", () => socket.send('{"id":"1","type":"sell","item":"gems","price":1}'));
  assert.equal((await once(socket, "close"))[0], 4003);
  await owner.reload();
  await sellItem(owner, "iron", 5);
  assert.equal(await owner.locator("#offers li").count(), 1);
});

test("the host refuses another site, and a price above the limit", async () => {
  const foreign = await connectSocket("limits", "Eve", "http://other.invalid");
  await assert.rejects(once(foreign, "open"), /401/);
  const socket = await connectSocket("limits", "Eve", pageUrl);
  await once(socket, "message");
  socket.send(JSON.stringify({ id: "1", type: "sell", item: "gems", price: 10_000 }));
  assert.equal(
    await Promise.race(["close", "message"].map((name) => once(socket, name))).then(
      ([code]) => code as unknown,
    ),
    1008,
  );
});

test("a room moves from a paused host, and the page shows the wait", async () => {
  const page = await joinRoom("Ada", "paused");
  const badge = await page.locator("#connection").innerText();
  await killHost(page, "SIGSTOP");
  await waitForText(page, "#pending", "No response");
  await sellItem(page, "iron", 5);
  await waitForText(page, "#offers", "5 gold");
  assert.match(lines.join("\n"), new RegExp(`${badge} has not responded`, "i"));
});

test("the page shows the loss of two nodes, and the printed commands restart them", async () => {
  const page = await joinRoom("Ada", "nodes");
  const hints = lines.flatMap((line) => {
    const [, pid, command] =
      /^storage node [01] has pid (\d+); restart it with: (.*)/.exec(line) ?? [];
    return command ? { pid: Number(pid), command } : [];
  });
  assert.equal(hints.length, 2);
  for (const { pid } of hints) process.kill(pid, "SIGKILL");
  await waitForText(page, "#pending", "No response");
  const nodes = hints.map(({ command }) =>
    spawn(`exec ${command}`, { shell: true, stdio: "ignore" }),
  );
  try {
    await waitForText(page, "#pending", "All saved");
    await sellItem(page, "iron", 5);
  } finally {
    await Promise.all(nodes.filter((node) => node.kill()).map((node) => once(node, "exit")));
  }
});

function isRunning(pid: number): boolean {
  try {
    return !/\) Z /.test(readFileSync(`/proc/${pid}/stat`, "utf8"));
  } catch {
    return false;
  }
}

test("SIGKILL of the launcher ends its nodes, and SIGTERM ends it despite a paused host", async () => {
  const directory = mkdtempSync(join(tmpdir(), "trading-game-test-"));
  const killed = await startLauncher(directory);
  const readPid = (id: number) => Number(readFileSync(join(directory, `node-${id}.pid`), "utf8"));
  const nodePids = [0, 1, 2].map(readPid);
  killed.launcher.kill("SIGKILL");
  await waitUntil("the nodes have exited", () => !nodePids.some(isRunning));
  const { launcher, hostPids } = await startLauncher(directory);
  process.kill(Number(hostPids.get("A")), "SIGSTOP");
  launcher.kill();
  assert.deepEqual(await once(launcher, "exit"), [0, null]);
  rmSync(directory, { recursive: true });
});
