// Names and records, between wire form and the text of a zone file.

import { Reader, toBase64 } from "./bytes.js";
import { bytesToHex } from "./noble.js";

/** @typedef {{type: number, ttl: number, data: Uint8Array}} DNSRecord */

export const [NS, SOA, DNAME, RRSIG] = [2, 6, 39, 46];

/** @param {number} type */
export const isSignersOwn = (type) => [RRSIG, 47, 50, 63].includes(type);

/**
 * @param {Uint8Array} bytes
 * @returns {DNSRecord[]}
 */
export function readRecords(bytes) {
  const reader = new Reader(bytes);
  return reader.all(() => ({ type: reader.leb128(), ttl: reader.leb128(), data: reader.take(reader.leb128()) }));
}

/**
 * @param {string} typed a name, in Unicode or as a zone file spells it, or a URL
 * @returns {Uint8Array} in wire form
 */
export function parseName(typed) {
  let text = typed.trim();
  if (/^https?:\/\/|[^ -~]/i.test(text)) {
    const url = text.includes("://") ? text : `http://${text}`;
    text = URL.canParse(url) ? new URL(url).hostname : " ";
  }
  const spelling = /\\(?:[01]\d\d|2[0-4]\d|25[0-5])|\\\D|[^\\.\s"();]/g;
  const labels = text.match(new RegExp(`(?:${spelling.source})+`, "g")) ?? [];
  const wire = labels.map((label) => (label.match(spelling) ?? []).map((one) => (one.length === 4 ? Number(one.slice(1)) : one.charCodeAt(one.length - 1))));
  const name = Uint8Array.from([...wire.flatMap((label) => [label.length, ...label.map((byte) => (byte >= 65 && byte <= 90 ? byte + 32 : byte))]), 0]);
  const whole = [labels.join("."), `${labels.join(".")}.`].includes(text);
  if (!whole || name.length > 255 || wire.some((label) => label.length > 63)) throw new SyntaxError(`“${typed.slice(0, 80)}” is not a domain name.`);
  return name;
}

/** @type {(bytes: Uint8Array, plain: RegExp) => string} */
const escaped = (bytes, plain) => Array.from(bytes, (byte) => (plain.test(String.fromCharCode(byte)) ? String.fromCharCode(byte) : `\\${String(byte).padStart(3, "0")}`)).join("");

/** @param {Uint8Array} name */
export function nameText(name) {
  const reader = new Reader(name);
  return reader.all(() => escaped(reader.take(reader.integer(1)), /[-\w*/]/)).join(".") || ".";
}

/** @param {Uint8Array} name */
export const inPath = (name) => encodeURIComponent(nameText(name).slice(0, -1));

/**
 * @param {Uint8Array} name
 * @returns {Uint8Array[]} the names above it, the root first
 */
export function ancestors(name) {
  const parent = name.subarray(1 + name[0]);
  return name[0] === 0 ? [] : [...ancestors(parent), parent];
}

/** @type {Record<string, (reader: Reader) => string | number>} how each kind of field is read */
const fields = {
  1: (r) => r.integer(1),
  2: (r) => r.integer(2),
  4: (r) => r.integer(4),
  name: (r) => nameText(r.name()),
  ipv4: (r) => r.take(4).join("."),
  ipv6: (r) => new URL(`http://[${Array.from({ length: 8 }, () => r.integer(2).toString(16)).join(":")}]`).hostname.slice(1, -1),
  texts: (r) => r.all(() => `"${escaped(r.take(r.integer(1)), /[ !#-[\]-~]/)}"`).join(" "),
  hex: (r) => bytesToHex(r.rest()).toUpperCase(),
  base64: (r) => toBase64(r.rest()),
  type: (r) => typeText(r.integer(2)),
  time: (r) => new Date(r.integer(4) * 1000).toISOString().replace(/\D|\.000/g, ""),
};

/** @type {Record<number, string>} each type's name and fields. Any other data is shown in the generic form of RFC 3597 */
const types = {
  1: "A ipv4", 2: "NS name", 5: "CNAME name", 6: "SOA name name 4 4 4 4 4", 12: "PTR name", 15: "MX 2 name", 16: "TXT texts", 28: "AAAA ipv6",
  33: "SRV 2 2 2 name", 39: "DNAME name", 43: "DS 2 1 1 hex", 46: "RRSIG type 1 1 4 time time 2 name base64", 47: "NSEC", 48: "DNSKEY 2 1 1 base64",
  50: "NSEC3", 51: "NSEC3PARAM", 52: "TLSA 1 1 1 hex", 59: "CDS 2 1 1 hex", 60: "CDNSKEY 2 1 1 base64", 63: "ZONEMD 4 1 1 hex", 257: "CAA",
};

/** @param {number} type */
export const typeText = (type) => types[type]?.split(" ")[0] ?? `TYPE${type}`;

/** @param {DNSRecord} record */
function dataText({ type, data }) {
  const generic = `\\# ${data.length} ${bytesToHex(data)}`;
  const reader = new Reader(data);
  try {
    const text = (types[type] ?? "").split(" ").slice(1).map((field) => fields[field](reader)).join(" ");
    return reader.done && text ? text : generic;
  } catch {
    return generic; // the data is not what its type calls for
  }
}

/** @param {DNSRecord} record */
export const recordText = (record) => `${record.ttl} ${typeText(record.type)} ${dataText(record)}`;
