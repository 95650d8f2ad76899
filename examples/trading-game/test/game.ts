/** A running game and a browser, for the tests of one file. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium, type Page } from "playwright-core";

const TIMEOUT_MS = 120_000;
export const dataDirectory = mkdtempSync(join(tmpdir(), "trading-game-test-"));

export async function startLauncher(directory: string) {
  const path = fileURLToPath(new URL("../src/launcher.js", import.meta.url));
  const launcher = spawn(process.execPath, [path, "--port", "0", "--data-dir", directory], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  process.on("exit", () => launcher.kill());
  const hostPids = new Map<string, number>();
  const lines: string[] = [];
  const pageUrl = await new Promise<string>((resolve, reject) => {
    launcher.on("exit", () => reject(new Error("the launcher exited")));
    createInterface(launcher.stdout).on("line", (line) => {
      lines.push(line);
      const [, name, pid] = /^host (\w) has pid (\d+)/.exec(line) ?? [];
      if (name) hostPids.set(name, Number(pid));
      const [url] = /http:\S+/.exec(line) ?? [];
      if (url) resolve(url);
    });
  });
  return { launcher, hostPids, lines, pageUrl };
}

export const { launcher, hostPids, lines, pageUrl } = await startLauncher(dataDirectory);

function findChromium(): string {
  const paths = (process.env.PATH ?? "")
    .split(delimiter)
    .map((directory) => join(directory, "chromium"));
  const path = process.env.CHROMIUM ?? paths.find(existsSync);
  assert(path, "install chromium, or set CHROMIUM to a browser's path");
  return path;
}

const browser = await chromium.launch({ executablePath: findChromium() });

after(async () => {
  await browser.close();
  launcher.kill();
  assert.deepEqual(await once(launcher, "exit"), [0, null]);
  rmSync(dataDirectory, { recursive: true });
});

export function runCommand(...commandArguments: string[]): string {
  const env = { ...process.env, PAGEGATE_CLUSTER: join(dataDirectory, "cluster.toml") };
  return execFileSync(process.env.PAGEGATE_BINARY ?? "pagegate", commandArguments, {
    env,
    encoding: "utf8",
  });
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < deadline, `timed out waiting until ${description}`);
    await sleep(25);
  }
}

export async function waitForText(
  page: Page,
  selector: string,
  text: string | RegExp,
): Promise<void> {
  await page.locator(selector).filter({ hasText: text }).waitFor();
}

export async function openPage(query = "", width = 980): Promise<Page> {
  const page = await browser.newPage({ viewport: { width, height: 760 }, hasTouch: width < 980 });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => assert.fail(error));
  await page.goto(`${pageUrl}/${query}`);
  return page;
}

export async function joinRoom(player: string, room = "harbor", width = 980): Promise<Page> {
  const page = await openPage("", width);
  await page.getByLabel("Your name").fill(player);
  await page.getByLabel("Room").fill(room);
  await page.getByRole("button", { name: "Join" }).click();
  await waitForText(page, "#gold", "100 gold");
  return page;
}

export async function sellItem(page: Page, item: string, price: number): Promise<void> {
  await page.getByLabel(`Price of ${item}`).fill(String(price));
  await page.getByLabel(`Sell ${item}`).click();
  await waitForText(page, "#pending", "All saved");
}

export async function killHost(page: Page, signal = "SIGKILL"): Promise<void> {
  const name = (await page.locator("#connection").innerText()).replace("Host ", "");
  const pid = hostPids.get(name);
  assert(pid, `host ${name} has no pid`);
  process.kill(pid, signal);
}
