// Reading the log from an archive that is not trusted. All that leaves this file has been verified, except the list of edits.

import { Reader, check, fromBase64, toBase64, toText } from "./bytes.js";
import { concatBytes, equalBytes } from "./noble.js";
import { inPath, nameText } from "./records.js";
import { Roster } from "./roster.js";
import { append, checkConsistency, checkLookup, digest } from "./trees.js";

/** @typedef {import("./roster.js").Certificate} Certificate */
/** @typedef {{size: number, root: string}} Digest */
/**
 * @typedef {object} Statement
 * @property {number} number
 * @property {Uint8Array} root of the log that ends with it
 * @property {Uint8Array} snapshot
 * @property {string} roster its id
 * @property {Digest} batch
 * @property {Digest} changes
 * @property {string[] | undefined} handover the new roster's id, the approvals and their bitmap
 */
/** @typedef {{statement: Statement, certificate: Uint8Array, attachment: Uint8Array, bytes: Uint8Array}} Excerpt */
/** @typedef {{name: Uint8Array, records: import("./records.js").DNSRecord[], head: Certificate, excerpt: Excerpt}} Answer */

/** @param {string} path */
async function get(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`It says ${response.status}: ${(await response.text()).slice(0, 200)}`);
  return new Uint8Array(await response.arrayBuffer());
}

/** @param {string} path */
const getLines = async (path) => toText(await get(path)).split("\n").slice(0, -1);

/**
 * @param {string} path of an excerpt of one statement
 * @returns {Promise<Excerpt>} which nothing vouches for yet
 */
async function getExcerpt(path) {
  const bytes = await get(path);
  const reader = new Reader(bytes);
  check(toText(reader.take(18)) === "halden-excerpt/v1\n", "its answer is no excerpt of the log");
  const [frontier, certificate, text, attachment] = Array.from({ length: 4 }, () => reader.take(reader.integer(4)));
  const lines = new Map(toText(text).split("\n").map((line) => [line.split(" ")[0], line.split(" ").slice(1)]));
  const { number, root } = append(frontier, text);
  const [snapshot, roster] = [lines.get("snapshot")?.[0], lines.get("roster")?.[0]];
  check(reader.done && lines.has("halden-statement/v1") && lines.get("number")?.[0] === String(number) && snapshot && roster, "a statement is malformed");
  const [batch, changes] = ["batch", "changes"].map((word) => ({ size: Number(lines.get(word)?.[0] ?? 0), root: lines.get(word)?.[1] ?? "" }));
  return { statement: { number, root, snapshot: fromBase64(snapshot), roster, batch, changes, handover: lines.get("handover") }, certificate, attachment, bytes };
}

export class Log {
  /** @param {string | undefined} trusted the id of a roster. Without one, the archive's present roster is taken */
  constructor(trusted) {
    this.trusted = trusted;
    /** @type {Map<string, Promise<Roster>>} by id */
    this.rosters = new Map();
  }

  /**
   * @param {string} id
   * @returns {Promise<Roster>}
   */
  roster(id) {
    const fetchIt = async () => {
      const generation = (await getLines("/reader/rosters")).indexOf(id) + 1;
      check(generation > 0, `it has no roster with the id ${id}`);
      const [file, hints] = await Promise.all([get(`/roster/${generation}`), get(`/reader/keys/${generation}`)]);
      const roster = new Roster(file, hints);
      check(roster.id === id, "it gives another roster than was asked for");
      return roster;
    };
    const roster = this.rosters.get(id) ?? fetchIt();
    this.rosters.set(id, roster);
    roster.catch(() => this.rosters.delete(id));
    return roster;
  }

  /**
   * Follows handovers from the trusted roster to another, which is then the trusted one.
   * @param {string} id
   */
  async trust(id) {
    let roster = await this.roster(this.trusted ?? id);
    const last = await this.roster(id);
    if (last.generation < roster.generation) throw new Error("Its newest statement is from before the roster that you trust.");
    while (roster.id !== last.id) {
      check(roster.generation < last.generation, "its newest statement is not signed by the roster that you trust, or by a successor");
      const { statement, certificate } = await getExcerpt(`/handover/${roster.generation + 1}`);
      roster.certify(statement, certificate);
      check(statement.handover?.length === 3, "it offers a statement as a handover that is none");
      const [next, approvals, bitmap] = statement.handover;
      roster.checkThreshold(`halden-approval/v1\nfrom ${roster.id}\nto ${next}\n`, fromBase64(approvals), fromBase64(bitmap), 0);
      const successor = await this.roster(next);
      check(successor.generation === roster.generation + 1 && successor.origin === roster.origin, "a handover leads to another log");
      roster = successor;
    }
    this.trusted = id;
    return roster;
  }

  /**
   * @param {Uint8Array} name
   * @returns {Promise<Answer>}
   */
  async lookup(name) {
    const excerpt = await getExcerpt(`/lookup/${inPath(name)}`);
    const { statement, certificate, attachment } = excerpt;
    const head = (await this.trust(statement.roster)).certify(statement, certificate);
    return { name, records: checkLookup(statement.snapshot, name, attachment), head, excerpt };
  }

  /**
   * @param {Answer} answer
   * @returns {Promise<number[]>} by the archive's word, the statements up to the answer's that edit its name, the newest first
   */
  async edited({ name, head }) {
    const numbers = (await getLines(`/edited/1/${head.number}/${inPath(name)}`)).map(Number);
    check(numbers.every((number, i) => Number.isInteger(number) && number > (numbers[i - 1] ?? 0) && number <= head.number), "its list of edits is malformed");
    return numbers.reverse();
  }

  /**
   * @param {number} number
   * @param {Certificate} head
   * @returns {Promise<Excerpt>} of a statement that is in the head's log. Its attachment and its certificate are not checked
   */
  async entry(number, head) {
    const [excerpt, proof] = await Promise.all([getExcerpt(`/entry/${number}`), number < head.number ? get(`/consistency/${number}/${head.number}`) : new Uint8Array()]);
    check(excerpt.statement.number === number, `it gives another statement for ${number}`);
    checkConsistency(excerpt.statement, head, proof);
    return excerpt;
  }

  /**
   * @param {Excerpt} entry from {@link Log#entry}, whose statement names its own roster
   * @returns {Promise<Certificate>}
   */
  async date({ statement, certificate }) {
    return (await this.roster(statement.roster)).certify(statement, certificate);
  }

  /**
   * @param {Excerpt} entry from {@link Log#entry}
   * @returns {Promise<Uint8Array>} its encoded changes
   */
  async changes({ statement, attachment }) {
    const payload = new Reader(attachment.length === payloadSize(statement) ? attachment : await get(`/payload/${statement.number}`));
    const [batch, changes] = [statement.batch, statement.changes].map(({ size, root }) => {
      const part = payload.take(size);
      check(size === 0 || equalBytes(digest(part), fromBase64(root)), `the changes of statement ${statement.number} are not those that were signed`);
      return part;
    });
    return statement.handover ? changes : concatBytes(batch, changes);
  }
}

/** @param {Statement} statement */
export const payloadSize = ({ batch, changes }) => batch.size + changes.size;

/**
 * @param {Answer} answer
 * @returns {string} a file for "halden verify"
 */
export const proofOf = ({ name, excerpt }) => `halden-proof/v1\nname ${nameText(name)}\nrecords ${toBase64(excerpt.bytes)} ${toBase64(excerpt.attachment)}\nend\n`;
