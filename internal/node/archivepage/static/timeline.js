// A name's past, the newest statement first.

import { check } from "./bytes.js";
import { button, counted, element, listOf, signedBy, timeText } from "./dom.js";
import { Replay, editsOf } from "./edits.js";
import { payloadSize } from "./log.js";

/**
 * @typedef {object} Row
 * @property {import("./log.js").Excerpt} entry
 * @property {import("./edits.js").Edit[]} [edits] unless the statement is large, and has not been asked for
 * @property {import("./roster.js").Certificate} [certificate] once the row is shown
 */

const rowsAtOnce = 25;
const largestUnasked = 4 << 20;
const bytesAtOnce = 16 << 20;

export class Timeline {
  /**
   * @param {import("./log.js").Log} log
   * @param {import("./log.js").Answer} answer
   * @param {(work: () => Promise<void>) => void} attempt does what a button asks for, and shows any failure
   */
  constructor(log, answer, attempt) {
    this.log = log;
    this.answer = answer;
    this.attempt = attempt;
    this.list = element("ol", "timeline", element("li", "faint", "Checking…"));
    /** @type {number[]} the statements that have no row yet */
    this.unread = [];
    /** @type {Row[]} */
    this.rows = [];
  }

  async start() {
    this.unread = await this.log.edited(this.answer);
    await this.readMore();
  }

  async readMore() {
    const entries = await Promise.all(this.unread.slice(0, rowsAtOnce).map((number) => this.log.entry(number, this.answer.head)));
    const rows = [];
    let bytes = 0;
    for (const entry of entries) {
      if (bytes > bytesAtOnce) break;
      const size = payloadSize(entry.statement);
      rows.push({ entry });
      bytes += size <= largestUnasked ? size : 0;
    }
    await Promise.all(rows.filter(({ entry }) => payloadSize(entry.statement) <= largestUnasked).map((row) => this.readEdits(row)));
    this.unread = this.unread.slice(rows.length);
    this.rows.push(...rows);
    await this.show();
  }

  /** @param {Row} row */
  async readEdits(row) {
    row.edits = editsOf(await this.log.changes(row.entry), this.answer.name);
  }

  /** @returns {(import("./edits.js").Line[] | undefined)[]} for each row that has been read */
  replay() {
    const replay = new Replay();
    if (this.unread.length > 0) replay.skip();
    const lines = this.rows.toReversed().map(({ edits }) => (edits ? replay.take(edits) : void replay.skip()));
    check(replay.leadsTo(this.answer.records), "it has left out an edit, since those that it lists do not lead to the present records");
    return lines.reverse();
  }

  async show() {
    const items = [];
    let quiet = 0;
    const endQuiet = () => {
      if (quiet > 0) items.push(element("li", "faint", `${quiet === 1 ? "One statement" : `${counted(quiet)} statements`} changed nothing but signatures.`));
      quiet = 0;
    };
    for (const [i, lines] of this.replay().entries()) {
      if (lines?.every((line) => line.routine)) {
        if (this.rows[i].edits?.length) quiet++; // an index may also list a statement that does not edit the name
        continue;
      }
      endQuiet();
      items.push(await this.item(this.rows[i], lines));
    }
    endQuiet();
    if (this.unread.length > 0) items.push(element("li", "faint", this.button(`Show earlier statements (${counted(this.unread.length)} more)`, () => this.readMore())));
    if (items.length === 0) items.push(element("li", "faint", "The archive lists no edit of this name."));
    this.list.replaceChildren(...items);
  }

  /** @type {(row: Row, lines: import("./edits.js").Line[] | undefined) => Promise<HTMLElement>} */
  async item(row, lines) {
    row.certificate ??= await this.log.date(row.entry);
    const head = [element("h3", "", timeText(row.certificate.time)), signedBy(row.certificate)];
    if (lines) return element("li", "", ...head, ...listOf(lines));
    const load = this.button(`Fetch all ${counted(Math.ceil(payloadSize(row.entry.statement) / 1e6))} MB, and check them`, () => this.readEdits(row).then(() => this.show()));
    return element("li", "", ...head, element("p", "", "The archive lists this name among a large statement's changes."), load);
  }

  /** @type {(text: string, work: () => Promise<void>) => HTMLButtonElement} one that can be pressed once */
  button(text, work) {
    const made = button(text, () => {
      made.disabled = true;
      this.attempt(work);
    });
    return made;
  }
}
