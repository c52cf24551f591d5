// The page: a search box, a name's records and its past.

import { Falsehood } from "./bytes.js";
import { byID, element, link, listOf, signedBy, timeText } from "./dom.js";
import { linesOf } from "./edits.js";
import { Log, proofOf } from "./log.js";
import { DNAME, NS, SOA, ancestors, inPath, nameText, parseName } from "./records.js";
import { Timeline } from "./timeline.js";
import { adopt, checkKeys, give, trustedID } from "./trust.js";

/** @typedef {import("./log.js").Answer} Answer */

const staleAfter = 60_000;
const search = /** @type {HTMLInputElement} */ (byID("search"));
const givenID = /** @type {HTMLInputElement} */ (byID("given-id"));

let log = new Log(trustedID());

/**
 * Takes all off the page that a liar has given, and all that is still on its way.
 * @param {HTMLElement} view
 * @param {unknown} error
 */
function fail(view, error) {
  const why = error instanceof Error ? error.message : String(error);
  if (error instanceof Falsehood) {
    const alarm = element("section", "alarm", element("h2", "", "Do not believe this archive"), element("p", "", `A check has failed: ${why}.`));
    view.replaceWith(Object.assign(element("div", "", alarm), { id: "view" }));
  } else {
    view.prepend(element("p", "notice", error instanceof SyntaxError ? why : `The archive has given no answer that can be used. ${why}`));
  }
}

/** @type {(answer: Answer, type: number) => boolean} */
const has = ({ records }, type) => records.some((record) => record.type === type);

/**
 * @param {Answer} answer
 * @returns {Promise<HTMLElement[]>} what must be said of the names above
 */
async function placeOf(answer) {
  if (has(answer, SOA)) return [];
  const above = await Promise.all(ancestors(answer.name).map((name) => log.lookup(name)));
  const apex = above.findIndex((one) => has(one, SOA));
  if (apex < 0) return answer.records.length > 0 ? [] : [element("p", "notice", "This name is not in the log's zone, so the log knows nothing of it.")];
  const cut = above.find((one, i) => i >= apex && (has(one, DNAME) || (i > apex && has(one, NS))));
  if (!cut) return [];
  return [element("p", "notice", "This name lies below ", link(nameText(cut.name), `/name/${inPath(cut.name)}`), ", which has the last word on it. Look there.")];
}

/** @param {Answer} answer */
function present(answer) {
  const { name, records, head } = answer;
  const proof = link("Save the proof", URL.createObjectURL(new Blob([proofOf(answer)])));
  proof.download = `${nameText(name)}${head.number}.proof`;
  const stale = Date.now() - head.time.getTime() > staleAfter;
  return element("section", "card",
    element("h2", "", `Records at ${timeText(head.time)}`),
    signedBy(head),
    ...(stale ? [element("p", "notice", "This is not recent, so later changes may be hidden. The log has stopped, the archive lags, or your clock is wrong.")] : []),
    ...(records.length > 0 ? listOf(linesOf("", records)) : [element("p", "none", "It is proved to have no records of its own.")]),
    element("p", "actions", proof, link("Feed of changes", `/feed/${inPath(name)}`)));
}

/** @type {(view: HTMLElement, name: Uint8Array) => Promise<void>} */
async function showName(view, name) {
  document.title = `${nameText(name)} – Halden`;
  view.append(element("h1", "", nameText(name)));
  const answer = await lookUp(name);
  view.append(...(await placeOf(answer)), present(answer));
  const timeline = new Timeline(log, answer, (work) => work().catch((error) => fail(view, error)));
  const caveat = element("p", "faint", "Each row is proved to be in the log. An archive could still leave out a change that a later one has replaced.");
  view.append(element("section", "card", element("h2", "", "History"), timeline.list, caveat));
  await timeline.start();
}

/** @param {HTMLElement} view */
async function showStart(view) {
  document.title = "Halden";
  view.append(element("h1", "", "What has the registry published for your domain?"),
    element("p", "lead", "Every version of this zone is signed by independent witnesses. Look up a name to see its records and each change to them. Your browser checks the signatures itself."));
  const { head } = await lookUp(parseName("."));
  view.append(element("section", "card", element("h2", "", `The log at ${timeText(head.time)}`), signedBy(head)));
}

/** @param {Uint8Array} name */
async function lookUp(name) {
  const asked = log;
  const answer = await asked.lookup(name);
  if (asked === log) {
    adopt(answer.head.roster);
    await checkKeys(asked, (error) => fail(byID("view"), error));
  }
  return answer;
}

// Each search gets an element of its own, so that a slow one cannot write into the next.
async function show() {
  const view = Object.assign(element("div", ""), { id: "view", ariaBusy: "true" });
  byID("view").replaceWith(view);
  try {
    const typed = /^\/name\/(.*)/.exec(location.pathname)?.[1];
    await (typed === undefined ? showStart(view) : showName(view, parseName(decodeURIComponent(typed))));
  } catch (error) {
    fail(view, error);
  }
  view.ariaBusy = "false";
}

byID("search-form").onsubmit = (event) => {
  event.preventDefault();
  try {
    history.pushState(null, "", `/name/${inPath(parseName(search.value))}`);
    show();
  } catch (error) {
    search.setCustomValidity(/** @type {Error} */ (error).message);
    search.reportValidity();
  }
};
search.oninput = () => search.setCustomValidity("");

byID("roster-form").onsubmit = (event) => {
  event.preventDefault();
  give(givenID.value.trim());
  log = new Log(trustedID());
  for (const id of ["roster-name", "roster-source", "possession"]) byID(id).textContent = "";
  byID("roster-id").textContent = trustedID() ?? "";
  show();
};

byID("roster-id").textContent = trustedID() ?? "";
onpopstate = show;
show();
