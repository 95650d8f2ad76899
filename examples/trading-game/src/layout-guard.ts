/**
 * Disables a button for a moment after it has taken the position of another, whatever moved it. A
 * click that the player began before the change would otherwise reach the wrong button.
 */

import { setButtonSettling } from "./elements.js";

const SETTLING_MS = 1000;

function measureButtons(): Map<HTMLElement, DOMRect> {
  const buttons = [...document.querySelectorAll<HTMLElement>("main button")];
  return new Map(buttons.map((button) => [button, button.getBoundingClientRect()]));
}

function isOverlapping(a: DOMRect, b: DOMRect): boolean {
  return a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
}

export function startLayoutGuard(): void {
  let rectangles = measureButtons();
  /** Where the buttons were before each change of the last `SETTLING_MS`. */
  let layouts: { rectangles: typeof rectangles; endMs: number }[] = [];
  const updateButtons = () => {
    layouts = layouts.filter(({ endMs }) => performance.now() < endMs);
    const oldEntries = layouts.flatMap((layout) => [...layout.rectangles]);
    for (const [button, rectangle] of rectangles) {
      const isReplacing = oldEntries.some(
        ([other, old]) => other !== button && isOverlapping(old, rectangle),
      );
      setButtonSettling(button, isReplacing);
    }
  };
  const handleChange = () => {
    layouts.push({ rectangles, endMs: performance.now() + SETTLING_MS });
    rectangles = measureButtons();
    updateButtons();
    setTimeout(updateButtons, SETTLING_MS + 10);
  };
  const options = { subtree: true, childList: true, characterData: true };
  new MutationObserver(handleChange).observe(document.body, options);
  // The player has caused these, and aims anew.
  for (const type of ["scroll", "resize"])
    addEventListener(type, () => (rectangles = measureButtons()));
}
