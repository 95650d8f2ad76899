/** The page's DOM helpers. */

const ICONS: Record<string, string> = { wheat: "🌾", timber: "🪵", iron: "⚒️", gems: "💎" };

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element ${id}`);
  return element;
}

export function createElement(
  tag: string,
  className: string,
  ...children: (Node | string)[]
): HTMLElement {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

export function createRow(
  item: string,
  title: string,
  detail: Node | string,
  ...controls: Node[]
): HTMLElement {
  const text = createElement(
    "div",
    "text",
    createElement("b", "", title),
    createElement("small", "", detail),
  );
  const icon = createElement("span", "icon", ICONS[item] ?? "⛵");
  return createElement("li", "", icon, text, ...controls);
}

export function createPrice(gold: number): HTMLElement {
  return createElement("span", "price", `${gold} gold`);
}

/** The button ignores the second click of a double click, and every click while it is disabled. */
export function createButton(text: string, label: string, handleClick: () => void): HTMLElement {
  const button = createElement("button", text.toLowerCase(), text);
  button.ariaLabel = label;
  button.onclick = ({ detail: clickCount }) => {
    if (clickCount <= 1 && button.ariaDisabled !== "true") handleClick();
  };
  return button;
}

/** Uses `aria-disabled`, because the `disabled` attribute would remove the keyboard focus. */
function setDisablingClass(button: HTMLElement, name: string, isSet: boolean): void {
  button.classList.toggle(name, isSet);
  button.ariaDisabled = String(button.matches(".unavailable, .settling"));
}

export function setButtonEnabled(button: HTMLElement, isEnabled: boolean): void {
  setDisablingClass(button, "unavailable", !isEnabled);
}

export function setButtonSettling(button: HTMLElement, isSettling: boolean): void {
  setDisablingClass(button, "settling", isSettling);
}
