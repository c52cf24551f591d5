// The log's tree (RFC 6962), and the snapshot's trie (docs/spec-snapshot.md).

import { Reader, check, taggedHash } from "./bytes.js";
import { equalBytes, sha256 } from "./noble.js";
import { readRecords } from "./records.js";

const hashSize = 32;
const chunkSize = 8192;

/**
 * @param {Uint8Array} frontier of the log before a statement
 * @param {Uint8Array} statement
 * @returns {{number: number, root: Uint8Array}} the log that ends with the statement
 */
export function append(frontier, statement) {
  const reader = new Reader(frontier);
  const size = reader.integer(8);
  const hashes = reader.all(() => reader.take(hashSize));
  check(hashes.length === size.toString(2).replaceAll("0", "").length, "a frontier is malformed");
  return { number: size + 1, root: hashes.reduceRight((right, left) => taggedHash(1, left, right), taggedHash(0, statement)) };
}

/**
 * @param {number} size over 1
 * @returns {number} how many of so many leaves are in the left subtree
 */
function split(size) {
  let left = 1;
  while (2 * left < size) left *= 2;
  return left;
}

/**
 * @param {Uint8Array} bytes at least one
 * @returns {Uint8Array}
 */
export function digest(bytes) {
  if (bytes.length <= chunkSize) return taggedHash(0, bytes);
  const middle = split(Math.ceil(bytes.length / chunkSize)) * chunkSize;
  return taggedHash(1, digest(bytes.subarray(0, middle)), digest(bytes.subarray(middle)));
}

/**
 * @param {{number: number, root: Uint8Array}} older
 * @param {{number: number, root: Uint8Array}} newer
 * @param {Uint8Array} proof
 */
export function checkConsistency(older, newer, proof) {
  const reader = new Reader(proof);
  /** @type {(old: number, size: number, leftmost: boolean) => Uint8Array[]} the hashes of a subtree in both logs */
  const both = (old, size, leftmost) => {
    if (old === size) return Array(2).fill(leftmost ? older.root : reader.take(hashSize));
    const left = split(size);
    const [before, after] = old <= left ? both(old, left, leftmost) : both(old - left, size - left, false);
    const other = reader.take(hashSize);
    return old <= left ? [before, taggedHash(1, after, other)] : [taggedHash(1, other, before), taggedHash(1, other, after)];
  };
  check(older.number <= newer.number, "it gives a statement that is past the newest");
  const [before, after] = both(older.number, newer.number, true);
  check(reader.done && equalBytes(before, older.root) && equalBytes(after, newer.root), `statement ${older.number} is not in the log`);
}

/** @typedef {{path: Uint8Array, bytes: Uint8Array, records: Uint8Array}} Entry */

/** @type {(path: Uint8Array, depth: number) => number} */
const turn = (path, depth) => (path[depth >> 3] >> (7 - (depth & 7))) & 1;

/** @type {(entries: Entry[], depth: number) => Uint8Array} */
function hashOf(entries, depth) {
  if (entries.length === 0) return new Uint8Array(hashSize);
  if (entries.length === 1) return taggedHash(2, entries[0].bytes);
  check(depth < 256, "a proof has a name twice");
  return taggedHash(3, ...[0, 1].map((side) => hashOf(entries.filter(({ path }) => turn(path, depth) === side), depth + 1)));
}

/** @type {(run: Uint8Array) => Entry[]} */
function entriesOf(run) {
  const reader = new Reader(run);
  return reader.all(() => {
    const start = reader.at;
    const path = sha256(reader.name());
    const records = reader.take(reader.leb128());
    return { path, records, bytes: run.subarray(start, reader.at) };
  });
}

/**
 * @param {Uint8Array} root
 * @param {Uint8Array} name
 * @param {Uint8Array} proof
 * @returns {import("./records.js").DNSRecord[]} all of the name's
 */
export function checkLookup(root, name, proof) {
  const reader = new Reader(proof);
  const path = sha256(name);
  /** @type {Uint8Array} */
  let records = new Uint8Array();
  /** @type {(depth: number, onPath: boolean) => Uint8Array} */
  const subtree = (depth, onPath) => {
    const [empty, hidden, branch, run] = [0, 1, 2, 3];
    const kind = reader.integer(1);
    if (kind === empty) return hashOf([], depth);
    if (kind === hidden) {
      check(!onPath, "its proof hides the name");
      return reader.take(hashSize);
    }
    if (kind === branch && depth < 256) return taggedHash(3, ...[0, 1].map((side) => subtree(depth + 1, onPath && turn(path, depth) === side)));
    check(kind === run, "its proof is malformed");
    const entries = entriesOf(reader.take(reader.integer(3)));
    if (onPath) records = entries.find((entry) => equalBytes(entry.path, path))?.records ?? records;
    return hashOf(entries, depth);
  };
  check(equalBytes(subtree(0, true), root) && reader.done, "the records are not those that were signed");
  return readRecords(records);
}
