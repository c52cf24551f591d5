// Which roster this browser trusts, and telling its user so.

import { Falsehood } from "./bytes.js";
import { byID, counted } from "./dom.js";

/**
 * @typedef {object} Trust
 * @property {string} [first] the id of the roster with which this browser began
 * @property {boolean} [given] by the user, and not by the archive
 * @property {string} [id] of the last roster that handovers have led to from there
 * @property {number} [possessed] how many of that one's proofs of possession have been checked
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
  store(id ? { first: id, id, given: true } : {});
}

/**
 * Takes the roster that has signed the newest statement.
 * @param {import("./roster.js").Roster} roster
 * @param {(error: Error) => void} fail
 */
export function adopt(roster, fail) {
  if (roster.id !== trust.id) {
    stopChecking();
    store({ first: trust.first ?? roster.id, given: trust.given, id: roster.id });
  }
  const count = roster.keys.length;
  const source = trust.given ? "the roster that you gave" : "the first roster that this archive showed this browser";
  const advice = trust.given ? "" : " Compare the id with one from somebody else, or enter that one below.";
  byID("origin").textContent = roster.origin;
  byID("roster-name").textContent = `Roster ${roster.generation} of ${roster.origin}: ${counted(roster.threshold)} of ${counted(count)} witnesses must sign.`;
  byID("roster-id").textContent = roster.id;
  byID("roster-source").textContent = (trust.first === roster.id ? `This is ${source}.` : `Verified handovers lead here from ${source}, ${trust.first}.`) + advice;

  const showProgress = () => {
    const checked = trust.possessed ?? 0;
    byID("possession").textContent = checked < count ? `Still checking that each witness holds its key: ${counted(checked)} of ${counted(count)}.` : "Each witness has proved that it holds its key.";
  };
  showProgress();
  if (worker || trust.possessed === count) return;
  worker = new Worker("/reader/possession.js", { type: "module" });
  /** @param {MessageEvent<{checked: number, valid: boolean}>} event */
  worker.onmessage = ({ data: { checked, valid } }) => {
    if (valid) {
      store({ ...trust, possessed: checked });
      showProgress();
    } else {
      stopChecking();
      fail(new Falsehood(`witness ${checked} of the roster does not hold its key, and so might sign for the others`));
    }
  };
  worker.postMessage({ listings: roster.listings, first: trust.possessed ?? 0 });
}
