/** The browser's side. It shows only what the host sends, and repeats unanswered requests. */

import { createButton, createPrice, createRow, getElement, setButtonEnabled } from "./elements.js";
import { startLayoutGuard } from "./layout-guard.js";
import { OfferList } from "./offer-list.js";
import {
  type Action,
  CLOSE_CODE_NAME_IN_USE,
  MAX_PRICE,
  NAME_PATTERN,
  PING,
  type Request,
  type RoomState,
  type ServerMessage,
} from "./protocol.js";

const RECONNECT_DELAY_MS = 300;
const PING_INTERVAL_MS = 1000;
/** The intervals without a pong after which the page shows that the room does not respond. */
const MAX_SILENT_COUNT = 3;

const query = new URLSearchParams(location.search);
const [room, player] = [
  (query.get("room") ?? "harbor").normalize(),
  (query.get("player") ?? "").normalize(),
];

/** Shows the host that this browser is the one which chose the player's name. */
const token = localStorage.getItem("token") ?? crypto.randomUUID();
localStorage.setItem("token", token);

/** The requests without a reply. They survive a reload, because their outcome is still unknown. */
const storageKey = `pending/${room}/${player}`;
let pendingRequests = JSON.parse(sessionStorage.getItem(storageKey) ?? "[]") as Request[];
/** Set once the room has accepted this connection. */
let roomSocket: WebSocket | undefined;
let silentCount = 0;
let roomState: RoomState = { players: [], offers: [], trades: [] };

/** Rows with controls are created once, because replacing one would lose a click or the focus. */
const holdingRows = new Map<string, { stockText: Text; button: HTMLElement }>();
const offerList = new OfferList(getElement("offers"), player, sendAction);

function sendAction(action: Action): void {
  const request = { ...action, id: crypto.randomUUID() };
  setPendingRequests([...pendingRequests, request]);
  renderPage();
  roomSocket?.send(JSON.stringify(request));
}

function setPendingRequests(requests: Request[]): void {
  pendingRequests = requests;
  sessionStorage.setItem(storageKey, JSON.stringify(requests));
}

function setConnectionStatus(text: string, isWaiting: boolean): void {
  getElement("connection").textContent = text;
  getElement("connection").classList.toggle("waiting", isWaiting);
}

function appendHoldingRow(item: string) {
  const input = Object.assign(document.createElement("input"), {
    type: "number",
    min: "1",
    max: String(MAX_PRICE),
    value: "10",
    required: true,
    ariaLabel: `Price of ${item}`,
  });
  const button = createButton("Sell", `Sell ${item}`, () => {
    if (input.reportValidity()) sendAction({ type: "sell", item, price: input.valueAsNumber });
  });
  const row = { stockText: new Text(), button };
  getElement("holdings").append(createRow(item, item, row.stockText, input, button));
  holdingRows.set(item, row);
  return row;
}

function renderPendingBadge(): void {
  const [pendingCount, isSilent] = [pendingRequests.length, silentCount >= MAX_SILENT_COUNT];
  const idleText = isSilent ? "No response…" : "All saved";
  getElement("pending").textContent = pendingCount > 0 ? `Saving ${pendingCount}…` : idleText;
  getElement("pending").classList.toggle("waiting", pendingCount > 0 || isSilent);
}

function sendPing(): void {
  if (++silentCount === MAX_SILENT_COUNT) renderPendingBadge();
  roomSocket?.send(PING);
}

function renderPage(): void {
  const { players, offers, trades } = roomState;
  renderPendingBadge();
  const ownPlayer = players.find(({ name }) => name === player);
  if (!ownPlayer) return;
  getElement("gold").textContent = `${ownPlayer.gold} gold`;
  for (const [item, count] of Object.entries(ownPlayer.items)) {
    const { stockText, button } = holdingRows.get(item) ?? appendHoldingRow(item);
    const isPending = pendingRequests.some((it) => it.type === "sell" && it.item === item);
    stockText.data = `${count} in stock`;
    setButtonEnabled(button, count > 0 && !isPending);
  }
  offerList.renderOffers(offers, ownPlayer.gold, pendingRequests);
  getElement("trades").replaceChildren(
    ...trades.map(({ buyer, seller, item, price }) =>
      createRow(item, item, `${seller} → ${buyer}`, createPrice(price)),
    ),
  );
  getElement("players").replaceChildren(
    ...players.map(({ name, gold, items }) => {
      const itemCount = Object.values(items).reduce((sum, count) => sum + count, 0);
      return createRow("", name, `${itemCount} goods`, createPrice(gold));
    }),
  );
}

/** Plays on the room's current host until the connection closes, and returns its close code. */
async function runConnection(): Promise<number | undefined> {
  const response = await fetch(`/host?${new URLSearchParams({ room })}`);
  if (!response.ok) return undefined;
  const host = (await response.json()) as { name: string; port: number };
  const socket = new WebSocket(
    `ws://${location.hostname}:${host.port}/?${new URLSearchParams({ room, player, token })}`,
  );
  socket.onmessage = ({ data }) => {
    const message = JSON.parse(data as string) as ServerMessage;
    const wasSilent = silentCount >= MAX_SILENT_COUNT;
    silentCount = 0;
    if (message.type === "pong") {
      if (wasSilent) renderPendingBadge();
      return;
    }
    if (message.type === "reply") {
      setPendingRequests(pendingRequests.filter(({ id }) => id !== message.id));
      getElement("message").textContent = message.text;
      getElement("message").classList.toggle("refused", !message.isAccepted);
      // The state that follows every reply renders the page, so no button is enabled too early.
      return;
    }
    roomState = message.state;
    renderPage();
    if (roomSocket) return;
    roomSocket = socket;
    setConnectionStatus(`Host ${host.name}`, false);
    // Their outcome is unknown. The same identifiers make the retry safe.
    for (const request of pendingRequests) socket.send(JSON.stringify(request));
  };
  return new Promise((resolve) => (socket.onclose = ({ code }) => resolve(code)));
}

for (const input of document.querySelectorAll<HTMLInputElement>("form input"))
  input.value = input.name === "room" ? room : player;

if (NAME_PATTERN.test(player) && NAME_PATTERN.test(room)) {
  document.body.classList.add("playing");
  getElement("identity").textContent = `${player} in ${room}`;
  renderPage();
  startLayoutGuard();
  setInterval(sendPing, PING_INTERVAL_MS);
  while ((await runConnection().catch(console.warn)) !== CLOSE_CODE_NAME_IN_USE) {
    roomSocket = undefined;
    setConnectionStatus("Reconnecting…", true);
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
  document.body.classList.remove("playing");
  getElement("refusal").textContent = `Another player in ${room} has the name ${player}.`;
}
