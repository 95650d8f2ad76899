/** A host's side of the scheduler's protocol. */

import type { AddressInfo, Server } from "node:net";
import type { MessageTransport } from "pagegate";
import { callMethod, serveMethods } from "./rpc.js";

const HEARTBEAT_INTERVAL_MS = 250;

export interface Heartbeat {
  controlUrl: string;
  playerUrl: string;
}

/** `delivery` and the reply are in Base64. */
export interface RoomRequest {
  name: string;
  epoch: number;
  delivery?: string;
}

type OpenRoom = (
  name: string,
  epoch: number,
) => Promise<{ receiveDelivery(delivery: Uint8Array): Promise<Buffer> }>;

/** Offers this host to the scheduler. Resolves with the function that withdraws it. */
export async function joinScheduler(
  schedulerUrl: string,
  gameServer: Server | undefined,
  openRoom: OpenRoom,
) {
  let isLeaving = false;
  const controlUrl = await serveMethods(0, {
    async openRoom({ name, epoch, delivery }: RoomRequest) {
      if (isLeaving) throw new Error("the host is shutting down");
      const room = await openRoom(name, epoch);
      if (delivery === undefined) return null;
      return (await room.receiveDelivery(Buffer.from(delivery, "base64"))).toString("base64");
    },
  });
  const playerUrl = `ws://127.0.0.1:${(gameServer?.address() as AddressInfo).port}`;
  const report = (method: string) =>
    callMethod(schedulerUrl, method, { controlUrl, playerUrl }).catch(() => undefined);
  const timer = setInterval(() => void report("recordHeartbeat"), HEARTBEAT_INTERVAL_MS);
  return () => {
    isLeaving = true;
    clearInterval(timer);
    return report("removeHost");
  };
}

/** Returns the transport that takes a room's messages to the current host of their destination. */
export function deliverThroughScheduler(schedulerUrl: string): MessageTransport {
  return async (name, bytes) => {
    const request = { name, delivery: bytes.toString("base64") };
    return Buffer.from(await callMethod<string>(schedulerUrl, "deliver", request), "base64");
  };
}
