/** Runs `pagegate` with this process's arguments until the launcher disconnects, even by SIGKILL. */

import { spawn } from "node:child_process";
import { rmSync } from "node:fs";

const { PAGEGATE_BINARY = "pagegate", TEMPORARY_DIRECTORY } = process.env;
const cluster = spawn(PAGEGATE_BINARY, process.argv.slice(2), { stdio: "inherit" });

process.on("disconnect", () => cluster.kill());
if (!process.connected) cluster.kill();
cluster.on("exit", (exitCode) => {
  if (TEMPORARY_DIRECTORY) rmSync(TEMPORARY_DIRECTORY, { recursive: true, force: true });
  process.exit(exitCode ?? 1);
});
