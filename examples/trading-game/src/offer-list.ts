/**
 * The list of offers.
 *
 * Invariant: while the player uses the list, no row moves or is replaced, so a click reaches the
 * offer that the player aimed at. A new offer is appended, and a removed one stays as a disabled
 * row. The list is sorted and compacted afterwards.
 */

import { createButton, createPrice, createRow, setButtonEnabled } from "./elements.js";
import type { Action, Offer } from "./protocol.js";

/** How long the list counts as in use after a click. A touch screen has no hover state. */
const CLICK_HOLD_MS = 1500;

interface OfferRow {
  readonly element: HTMLElement;
  readonly button: HTMLElement;
}

export class OfferList {
  private readonly rows = new Map<number, OfferRow>();
  private offers: Offer[] = [];
  private clickTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly list: HTMLElement,
    private readonly player: string,
    private readonly sendAction: (action: Action) => void,
  ) {
    list.addEventListener("pointerdown", () => {
      clearTimeout(this.clickTimer);
      this.clickTimer = setTimeout(() => {
        this.clickTimer = undefined;
        this.compactIfUnused();
      }, CLICK_HOLD_MS);
    });
    // The selectors of `compactIfUnused` change only after these events.
    for (const type of ["pointerleave", "focusout"])
      list.addEventListener(type, () => setTimeout(() => this.compactIfUnused()));
  }

  renderOffers(offers: Offer[], gold: number, pendingActions: Action[]): void {
    this.offers = offers;
    const openIds = new Set(offers.map(({ id }) => id));
    for (const offer of offers) {
      const { button } = this.rows.get(offer.id) ?? this.appendRow(offer);
      const isPending = pendingActions.some((it) => it.type !== "sell" && it.offerId === offer.id);
      const isAffordable = offer.seller === this.player || offer.price <= gold;
      setButtonEnabled(button, isAffordable && !isPending);
    }
    for (const [id, { button }] of this.rows) {
      if (openIds.has(id)) continue;
      Object.assign(button, { textContent: "Gone", ariaLabel: "This offer is gone" });
      setButtonEnabled(button, false);
    }
    this.compactIfUnused();
  }

  private appendRow({ id, seller, item, price }: Offer): OfferRow {
    const [text, type] =
      seller === this.player ? (["Cancel", "cancel"] as const) : (["Buy", "buy"] as const);
    const sendAction = () => this.sendAction({ type, offerId: id });
    const button = createButton(text, `${text} ${item}`, sendAction);
    const element = createRow(item, item, `from ${seller}`, createPrice(price), button);
    this.list.append(element);
    this.rows.set(id, { element, button });
    return { element, button };
  }

  private compactIfUnused(): void {
    if (this.clickTimer !== undefined || this.list.matches(":hover, :has(:focus-visible)")) return;
    const openIds = new Set(this.offers.map(({ id }) => id));
    for (const id of this.rows.keys()) if (!openIds.has(id)) this.rows.delete(id);
    this.list.replaceChildren(...this.offers.flatMap(({ id }) => this.rows.get(id)?.element ?? []));
  }
}
