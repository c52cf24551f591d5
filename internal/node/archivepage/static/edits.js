// Replaying one name's edits (docs/spec-snapshot.md, "Changes"), to show each statement as a difference.

import { Reader } from "./bytes.js";
import { bytesToHex, equalBytes } from "./noble.js";
import { RRSIG, SOA, isSignersOwn, readRecords, recordText, typeText } from "./records.js";

/** @typedef {import("./records.js").DNSRecord} DNSRecord */
/** @typedef {{op: number, type: number, covers: number, records: DNSRecord[]}} Edit */
/** @typedef {{sign: "-" | "+" | "", text: string, routine: boolean}} Line routine if it is the signer's own work */

const [add, replace, remove, advance] = [1, 2, 3, 4];
const maxRecords = 65535;

/**
 * @param {Uint8Array} changes
 * @param {Uint8Array} name
 * @returns {Edit[]}
 */
export function editsOf(changes, name) {
  const reader = new Reader(changes);
  const edits = [];
  while (!reader.done) {
    reader.take(16);
    for (let left = reader.leb128(); left > 0; left--) {
      const [op, owner, type] = [reader.leb128(), reader.name(), reader.leb128()];
      const covers = type === RRSIG ? reader.leb128() : 0;
      const records = reader.take(reader.leb128());
      if (equalBytes(owner, name)) edits.push({ op, type, covers, records: readRecords(records.slice()) });
    }
  }
  return edits;
}

/** @type {(edit: {type: number, covers: number}, record: DNSRecord) => boolean} */
const selects = ({ type, covers }, record) => type === 0 || (type === record.type && (covers === 0 || covers === record.data[0] * 256 + record.data[1]));

/** @type {(a: DNSRecord, b: DNSRecord) => boolean} */
const same = (a, b) => a.type === b.type && equalBytes(a.data, b.data);

/** @type {(records: DNSRecord[], others: DNSRecord[]) => DNSRecord[]} those that the others do not have with that TTL */
function lacking(records, others) {
  /** @param {DNSRecord} record */
  const key = ({ type, ttl, data }) => `${type} ${ttl} ${bytesToHex(data)}`;
  const known = new Set(others.map(key));
  return records.filter((record) => !known.has(key(record)));
}

/** @param {DNSRecord} record */
const encodedSize = ({ type, ttl, data }) => [type, ttl, data.length].reduce((sum, number) => sum + Math.ceil(number.toString(2).length / 7), data.length);

/** @param {DNSRecord} soa */
function advanced(soa) {
  const data = soa.data.slice();
  const view = new DataView(data.buffer);
  view.setUint32(data.length - 20, view.getUint32(data.length - 20) + 1);
  return { ...soa, data };
}

/** @type {(records: DNSRecord[], edit: Edit) => DNSRecord[]} */
function apply(records, edit) {
  if (edit.op === advance) {
    const soas = records.filter(({ type }) => type === SOA);
    return records.map((record) => (soas.length === 1 && record === soas[0] && record.data.length >= 20 ? advanced(record) : record));
  }
  const kept = records.filter((record) => (clears(edit) ? !selects(edit, record) : !edit.records.some((own) => same(own, record))));
  const next = edit.op === remove ? kept : [...kept, ...edit.records];
  return next.reduce((sum, record) => sum + encodedSize(record), 0) > maxRecords ? records : next;
}

/** @param {Edit} edit */
const clears = ({ op, records }) => op === replace || (op === remove && records.length === 0);

/** @type {(edit: Edit) => Line[]} */
function asWritten(edit) {
  const { op, type, covers, records } = edit;
  if (op === advance) return [{ sign: "", text: "the serial is advanced", routine: false }];
  const which = type === 0 ? "" : `${covers ? `${typeText(covers)} ` : ""}${typeText(type)} `;
  /** @type {Line[]} */
  const cleared = clears(edit) ? [{ sign: "-", text: `any earlier ${which}records`, routine: isSignersOwn(type) }] : [];
  return [...cleared, ...linesOf(op === add || op === replace ? "+" : "-", records)];
}

/** @type {(sign: Line["sign"], records: DNSRecord[]) => Line[]} */
export const linesOf = (sign, records) => records.map((record) => ({ sign, text: recordText(record), routine: isSignersOwn(record.type) }));

/** A name's records, as far as the edits so far show them. */
export class Replay {
  constructor() {
    /** @type {DNSRecord[]} */
    this.records = [];
    /** @type {{type: number, covers: number}[]} what these select is known in full */
    this.known = [{ type: 0, covers: 0 }];
  }

  /** Passes over edits that have not been read. */
  skip() {
    this.records = [];
    this.known = [];
  }

  /**
   * @param {Edit[]} edits one statement's
   * @returns {Line[]} their difference or, if the earlier records are not known, the edits as they are
   */
  take(edits) {
    const before = this.records;
    /** @param {Edit} edit */
    const isKnown = (edit) => this.known.some(({ type, covers }) => type === 0 || (type === edit.type && (covers === 0 || covers === edit.covers)));
    const comparable = edits.every(isKnown);
    for (const edit of edits) {
      this.records = apply(this.records, edit);
      if (clears(edit) && !isKnown(edit)) this.known.push(edit);
    }
    return comparable ? [...linesOf("-", lacking(before, this.records)), ...linesOf("+", lacking(this.records, before))] : edits.flatMap(asWritten);
  }

  /** @param {DNSRecord[]} records */
  leadsTo(records) {
    const [mine, theirs] = [this.records, records].map((all) => all.filter((record) => this.known.some((edit) => selects(edit, record))));
    return lacking(mine, theirs).length + lacking(theirs, mine).length === 0;
  }
}
