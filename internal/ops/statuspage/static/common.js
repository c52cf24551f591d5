export const $ = id => document.getElementById(id);

// el makes an element. Strings become text and never markup, whoever wrote them.
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export async function get(path) {
  const response = await fetch("page/" + path, {cache: "no-store", signal: AbortSignal.timeout(5000)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

export const count = n => n.toLocaleString("en");

// percent never rounds to none or to all.
export const percent = part => `${(part > 0 && part < 1 ? Math.min(Math.max(100 * part, 0.1), 99.9).toFixed(1) : 100 * part)}%`;

export function duration(ms) {
  if (ms < 1000) return `${ms < 10 ? ms.toFixed(1) : Math.round(ms)} ms`;
  return ms < 120000 ? `${(ms / 1000).toFixed(1)} s` : `${count(Math.round(ms / 60000))} min`;
}

// The states of a witness, by the letters in which the replica sends them.
export const states = {
  s: {className: "signed", label: "signed"},
  l: {className: "late", label: "answered after the threshold"},
  a: {className: "absent", label: "absent"},
  x: {className: "lying", label: "caught lying"},
};
export const stateOf = letter => states[letter] ?? {className: "unknown", label: "state unknown"};

const regions = new Intl.DisplayNames("en", {type: "region"});
export const countryName = code => /^[A-Z]{2}$/.test(code) ? regions.of(code) : code;

export const linkTo = (kind, name) => `#${kind}/${encodeURIComponent(name)}`;
