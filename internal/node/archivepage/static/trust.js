// Which roster this browser trusts, and telling its user so.

import { Falsehood } from "./bytes.js";
import { byID, counted } from "./dom.js";

/**
 * @typedef {object} Trust
 * @property {string} [first] the id of the roster with which this browser began
 * @property {boolean} [given] by the user, and not by the archive
 * @property {string} [id] of the last roster that handovers have led to from there
 * @property {number} [unchecked] how many of the first roster's proofs of possession are left to check, once that has begun
 */

const storageKey = "halden-trust/v1";

/** @returns {Trust} */
function load() {
  try {
    return JSON.parse(localStorage.getItem(storageKey) ?? "{}");
  } catch {
    return {}; // a browser may forbid storage
  }
}

let trust = load();
/** @type {Worker | undefined} */
let worker;

/** @param {Trust} next */
function store(next) {
  trust = next;
  try {
    localStorage.setItem(storageKey, JSON.stringify(next));
  } catch {
    // It then lasts for this visit.
  }
}

function stopChecking() {
  worker?.terminate();
  worker = undefined;
}

export const trustedID = () => trust.id;

/** @param {string} id or "" to take the archive's */
export function give(id) {
  stopChecking();
  document.body.classList.remove("keys-checked");
  store(id ? { first: id, id, given: true } : {});
}

/**
 * Takes the roster that has signed the newest statement.
 * @param {import("./roster.js").Roster} roster
 */
export function adopt(roster) {
  store({ ...trust, first: trust.first ?? roster.id, id: roster.id });
  const count = roster.keys.length;
  const source = trust.given ? "the roster that you gave" : "the first roster that this archive showed this browser";
  const advice = trust.given ? "" : " Compare the id with one from somebody else, or enter that one below.";
  byID("origin").textContent = roster.origin;
  byID("roster-name").textContent = `Roster ${roster.generation} of ${roster.origin}: ${counted(roster.threshold)} of ${counted(count)} witnesses must sign.`;
  byID("roster-id").textContent = roster.id;
  byID("roster-source").textContent = (trust.first === roster.id ? `This is ${source}.` : `Verified handovers lead here from ${source}, ${trust.first}.`) + advice;
}

function showProgress() {
  const left = trust.unchecked ?? Infinity;
  byID("possession").textContent = left > 0 ? `Still checking that each witness holds its key: ${counted(left)} to go.` : "Each witness has proved that it holds its key.";
  document.body.classList.toggle("keys-checked", left === 0);
}

/**
 * Checks the proofs of possession of the first roster, without which one witness could sign for all, a handover too.
 * Later rosters need no check, since honest witnesses make it before they hand the log over. It returns once the check has begun.
 * @param {import("./log.js").Log} log
 * @param {(error: Error) => void} fail
 */
export async function checkKeys(log, fail) {
  const first = trust.first;
  if (first === undefined || trust.unchecked === 0) return showProgress();
  const { listings } = await log.roster(first);
  if (worker || trust.first !== first) return;
  const unchecked = trust.unchecked ?? listings.length;
  store({ ...trust, unchecked });
  showProgress();
  worker = new Worker("/reader/possession.js", { type: "module" });
  /** @param {MessageEvent<{checked: number, valid: boolean}>} event */
  worker.onmessage = ({ data: { checked, valid } }) => {
    if (valid) {
      store({ ...trust, unchecked: listings.length - checked });
      showProgress();
    } else {
      stopChecking();
      fail(new Falsehood(`witness ${checked} of the roster does not hold its key, and so might sign for the others`));
    }
  };
  worker.postMessage({ listings, first: listings.length - unchecked });
}
