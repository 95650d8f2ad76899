/** The messages between the page and a host. */

export interface Offer {
  id: number;
  seller: string;
  item: string;
  price: number;
}

export interface RoomState {
  players: { name: string; gold: number; items: Record<string, number> }[];
  offers: Offer[];
  /** The most recent trades, newest first. */
  trades: (Offer & { buyer: string })[];
}

export type Action =
  { type: "sell"; item: string; price: number } | { type: "buy" | "cancel"; offerId: number };

/** The page chooses `id`, and repeats the request with the same one until it has a reply. */
export type Request = Action & { id: string };

export interface Result {
  isAccepted: boolean;
  text: string;
}

export type ServerMessage =
  { type: "pong" } | { type: "state"; state: RoomState } | ({ type: "reply"; id: string } & Result);

/** The host answers it with `pong` once the storage nodes have answered too. */
export const PING = "ping";
export const CLOSE_CODE_NAME_IN_USE = 4003;
export const MAX_PRICE = 9999;
export const NAME_PATTERN = /^[\p{L}\p{M}\p{N}_-]{1,24}$/u;
