// Reading the log's encodings.

import { concatBytes, sha256 } from "./noble.js";

/** A Falsehood is something from the archive that fails a check. Any other error says nothing against the archive. */
export class Falsehood extends Error {}

/**
 * @param {unknown} holds
 * @param {string} otherwise
 * @returns {asserts holds}
 */
export function check(holds, otherwise) {
  if (!holds) throw new Falsehood(otherwise);
}

/** @param {string} text */
export const fromText = (text) => new TextEncoder().encode(text);

/** @param {Uint8Array} bytes */
export const toText = (bytes) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);

/** @param {Uint8Array} bytes */
export const toBase64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

/** @param {string} text */
export function fromBase64(text) {
  check(/^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$/.test(text), "it has malformed base64");
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, i) => binary.charCodeAt(i));
}

/**
 * @param {number} tag
 * @param {Uint8Array[]} parts
 * @returns {Uint8Array}
 */
export const taggedHash = (tag, ...parts) => sha256(concatBytes(Uint8Array.of(tag), ...parts));

export class Reader {
  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.at = 0;
  }

  get done() {
    return this.at === this.bytes.length;
  }

  /** @param {number} count */
  take(count) {
    check(count <= this.bytes.length - this.at, "it is cut short");
    this.at += count;
    return this.bytes.subarray(this.at - count, this.at);
  }

  rest() {
    return this.take(this.bytes.length - this.at);
  }

  /** @param {number} size of a big-endian number, in bytes */
  integer(size) {
    return this.take(size).reduce((sum, byte) => sum * 256 + byte, 0);
  }

  leb128() {
    for (let sum = 0, weight = 1; ; weight *= 128) {
      const byte = this.integer(1);
      sum += (byte & 127) * weight;
      if (byte < 128) return sum;
    }
  }

  /** A name in wire form. */
  name() {
    const start = this.at;
    for (let length = this.integer(1); length > 0; length = this.integer(1)) this.take(length);
    return this.bytes.subarray(start, this.at);
  }

  /**
   * @template T
   * @param {() => T} one reads an item
   * @returns {T[]} all that are left
   */
  all(one) {
    const items = [];
    while (!this.done) items.push(one());
    return items;
  }
}
