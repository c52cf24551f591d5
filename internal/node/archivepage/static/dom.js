// Making elements. Text goes in only as text.

/** @param {string} id */
export const byID = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** @type {(text: string, href: string) => HTMLAnchorElement} */
export const link = (text, href) => Object.assign(element("a", "", text), { href });

/** @type {(text: string, onclick: () => void) => HTMLButtonElement} */
export const button = (text, onclick) => Object.assign(element("button", "", text), { onclick });

/** @param {number} number */
export const counted = (number) => number.toLocaleString("en");

/** @param {Date} time */
export const timeText = (time) => `${time.toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** @param {import("./roster.js").Certificate} certificate */
export function signedBy({ number, signers, roster }) {
  const claim = `Statement ${counted(number)}, signed by ${counted(signers)} of ${counted(roster.keys.length)} witnesses`;
  return element("p", "verified", claim, element("span", "doubt", ". Not verified yet: the witnesses' keys are still being checked"));
}

/**
 * @param {import("./edits.js").Line[]} lines
 * @returns {HTMLElement[]} with the signer's own records folded away
 */
export function listOf(lines) {
  /** @param {import("./edits.js").Line[]} some */
  const list = (some) => element("div", "records", ...some.map(({ sign, text }) => element(/** @type {const} */ ({ "-": "del", "+": "ins", "": "div" })[sign], "", text)));
  const routine = lines.filter((line) => line.routine);
  const folded = element("details", "", element("summary", "", `Signatures and the like: ${routine.length}`), list(routine));
  return [list(lines.filter((line) => !line.routine)), ...(routine.length > 0 ? [folded] : [])];
}
