/** A player on the real Colyseus client, who remembers everything that a host has shown it. */

import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Room } from "colyseus.js";
import type { Random } from "../../../bindings/node/build/test/random.js";
import { INITIAL_GOLD, type MarketState, type Payment } from "../src/market-room.js";
import { callMethod } from "../src/scheduler/rpc.js";

/** A player leaves a host that has not answered for this long. */
const REPLY_TIMEOUT_MS = 6000;

export class Player {
  moveCount = 0;
  /** Its balance, by the payments that were confirmed to their senders. */
  gold = INITIAL_GOLD;
  paymentCount = 0;
  joinCount = 0;
  /** How often a host has shown it an older state than one that it had seen. */
  regressionCount = 0;
  /** The send time of its latest answered move. */
  answeredSendTime = 0;
  readonly latenciesMs: number[] = [];
  #payment: (Payment & { payee: Player }) | undefined;

  constructor(
    private readonly schedulerUrl: string,
    readonly roomName: string,
    readonly name: string,
    private readonly random: Random,
  ) {}

  async joinRoom(): Promise<Room<MarketState>> {
    for (;;) {
      const join = callMethod<string>(this.schedulerUrl, "locateRoom", {
        name: this.roomName,
      }).then((url) => new Client(url).joinById<MarketState>(this.roomName, { player: this.name }));
      const timeout = sleep(REPLY_TIMEOUT_MS, undefined, { ref: false });
      const room = await Promise.race([join, timeout]).catch(() => undefined);
      if (room) return room;
      join.then((lateRoom) => lateRoom.connection.close()).catch(() => undefined);
      await sleep(100 + this.random.getInteger(200));
    }
  }

  /** Moves twice a second and sometimes pays, until `signal` aborts and its last payment is answered. */
  async play(players: Player[], signal: AbortSignal): Promise<void> {
    const hasWork = () => !signal.aborted || this.#payment !== undefined;
    while (hasWork()) {
      const room = await this.joinRoom();
      const session = { isOpen: true, replyTime: performance.now() };
      this.#observeRoom(room, session);
      while (
        session.isOpen &&
        hasWork() &&
        performance.now() < session.replyTime + REPLY_TIMEOUT_MS
      ) {
        room.send("move", performance.now());
        if (!this.#payment && !signal.aborted && this.random.isOneIn(5)) {
          const payee = this.random.pick(players);
          const requestId = this.paymentCount + 1;
          this.#payment = { requestId, room: payee.roomName, player: payee.name, amount: 7, payee };
        }
        if (this.#payment) room.send("pay", { ...this.#payment, payee: undefined });
        await sleep(250 + this.random.getInteger(500));
      }
      room.removeAllListeners();
      session.isOpen = false;
      room.connection.close();
    }
  }

  #observeRoom(room: Room<MarketState>, session: { isOpen: boolean; replyTime: number }): void {
    this.joinCount++;
    const earlierMoveCount = this.moveCount;
    const recordMoveCount = (moveCount: number) => {
      if (moveCount < earlierMoveCount) this.regressionCount++;
      this.moveCount = Math.max(this.moveCount, moveCount);
    };
    room.onLeave(() => (session.isOpen = false));
    room.onStateChange((state) => recordMoveCount(state.players.get(this.name)?.moveCount ?? 0));
    room.onMessage("moved", (reply: { sendTime: number; moveCount: number }) => {
      this.latenciesMs.push((session.replyTime = performance.now()) - reply.sendTime);
      this.answeredSendTime = Math.max(this.answeredSendTime, reply.sendTime);
      recordMoveCount(reply.moveCount);
    });
    room.onMessage("paid", (requestId: number) => {
      if (this.#payment?.requestId !== requestId) return;
      this.gold -= this.#payment.amount;
      this.#payment.payee.gold += this.#payment.amount;
      this.paymentCount++;
      this.#payment = undefined;
    });
  }

  async startAuction(endTime: number): Promise<void> {
    for (let isStarted = false; !isStarted;) {
      const room = await this.joinRoom();
      room.send("startAuction", endTime);
      isStarted = await new Promise<boolean>((resolve) => {
        room.onMessage("auctionStarted", () => resolve(true));
        room.onLeave(() => resolve(false));
      });
      room.connection.close();
    }
  }
}
