/** JSON over HTTP on loopback, between the scheduler and its hosts. Nothing is authenticated. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";

const TIMEOUT_MS = 10_000;

export async function callMethod<T>(url: string, method: string, parameters: object): Promise<T> {
  const [body, signal] = [JSON.stringify(parameters), AbortSignal.timeout(TIMEOUT_MS)];
  const response = await fetch(`${url}/${method}`, { method: "POST", body, signal });
  if (!response.ok) throw new Error(`${method} on ${url} failed: ${await response.text()}`);
  return response.json() as Promise<T>;
}

/** Resolves with the server's URL. */
export async function serveMethods(
  port: number,
  methods: Record<string, (parameters: never) => unknown>,
): Promise<string> {
  const handlers = new Map(Object.entries(methods));
  const server = createServer((request, response) => {
    const handler = handlers.get(request.url?.slice(1) ?? "");
    if (!handler) return void response.writeHead(404).end();
    json(request)
      .then(handler as (parameters: unknown) => unknown)
      .then((result) => response.end(JSON.stringify(result ?? null)))
      .catch((error: unknown) => response.writeHead(500).end(String(error)));
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
