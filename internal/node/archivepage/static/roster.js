// A roster, and the signatures of its witnesses: docs/spec.md, as far as "Handover".

import { Reader, check, fromBase64, fromText, toBase64, toText } from "./bytes.js";
import { bls12_381 as bls, bytesToHex, bytesToNumberBE, concatBytes, ed25519, equalBytes, sha256 } from "./noble.js";

/** @typedef {typeof bls.G2.Point.BASE} Key */
/** @typedef {{key: string, possession: string}} Listing in base64 */
/** @typedef {{number: number, root: Uint8Array, time: Date, signers: number, roster: Roster}} Certificate */

const { Fp, Fp2 } = bls.fields;
const keySize = 96;

/**
 * @param {Uint8Array} message
 * @param {"SIG" | "POP"} purpose
 * @param {Uint8Array} signature
 * @param {() => Key} key
 */
function isSigned(message, purpose, signature, key) {
  try {
    const hash = bls.shortSignatures.hash(message, `BLS_${purpose}_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_`);
    const point = key();
    return !point.is0() && bls.shortSignatures.verify(signature, hash, point);
  } catch {
    return false; // the library throws for a point that is not in its group
  }
}

/** @param {Listing} listing */
export function isPossessed({ key, possession }) {
  return isSigned(fromBase64(key), "POP", fromBase64(possession), () => bls.G2.Point.fromBytes(fromBase64(key)));
}

/** @param {Uint8Array} bytes two numbers, the imaginary one first */
const coordinate = (bytes) => ({ c0: bytesToNumberBE(bytes.subarray(48)), c1: bytesToNumberBE(bytes.subarray(0, 48)) });

const curveB = bls.G2.Point.CURVE().b;

/**
 * Only one y lies on the curve with a compressed key's x and has its sign, so the archive cannot choose it.
 * @param {Uint8Array} compressed
 * @param {Uint8Array} hint
 * @returns {Key}
 */
function decompress(compressed, hint) {
  const flags = compressed[0] >> 5;
  const x = coordinate(compressed.map((byte, i) => (i === 0 ? byte & 31 : byte)));
  const y = coordinate(hint);
  const larger = 2n * (y.c1 || y.c0) > Fp.ORDER;
  const inField = [x.c0, x.c1, y.c0, y.c1].every((part) => part < Fp.ORDER);
  const onCurve = inField && Fp2.eql(Fp2.sqr(y), Fp2.add(Fp2.mul(Fp2.sqr(x), x), curveB));
  check(compressed.length === keySize && flags === (larger ? 5 : 4) && onCurve, "it gives a key that is not the roster's");
  return bls.G2.Point.fromAffine({ x, y });
}

export class Roster {
  /**
   * The proofs of possession are left to possession.js.
   * @param {Uint8Array} file
   * @param {Uint8Array} hints the y coordinate of each key
   */
  constructor(file, hints) {
    const text = toText(file);
    const head = /^halden-roster\/v1\norigin (\S+)\ngeneration (\d+)\nauthority ([^+\s]+)\+([0-9a-f]{8})\+(\S+)\nthreshold (\d+)\n/.exec(text);
    check(head, "its roster is malformed");
    this.id = toBase64(sha256(file));
    this.origin = head[1];
    this.generation = Number(head[2]);
    this.authority = { name: head[3], id: head[4], key: fromBase64(head[5]).subarray(1) };
    this.threshold = Number(head[6]);
    /** @type {Listing[]} */
    this.listings = text.slice(head[0].length).split("\n").slice(0, -1).map((line) => {
      const fields = line.split(" ");
      check(fields.length === 6 && fields[0] === "witness", "its roster is malformed");
      return { key: fields[3], possession: fields[4] };
    });
    const count = this.listings.length;
    check(2 * this.threshold > count && this.threshold <= count, "its roster's threshold is not a majority");
    check(new Set(this.listings.map(({ key }) => key)).size === count, "its roster lists a key twice");
    const ys = new Reader(hints);
    this.keys = this.listings.map(({ key }) => decompress(fromBase64(key), ys.take(keySize)));
    /** @type {Map<string, Certificate>} by their text, since the names above a name come with the same one */
    this.opened = new Map();
    this.everybody = this.keys.reduce((sum, key) => sum.add(key));
  }

  /**
   * @param {string} message
   * @param {Uint8Array} signature
   * @param {Uint8Array} bitmap
   * @param {0 | 1} absentBit what the bitmap has for a witness that did not sign
   * @returns {number} how many did
   */
  checkThreshold(message, signature, bitmap, absentBit) {
    check(bitmap.length === Math.ceil(this.keys.length / 8), "a list of signers does not fit the roster");
    const absent = this.keys.filter((_, i) => ((bitmap[i >> 3] >> (i & 7)) & 1) === absentBit);
    const signers = this.keys.length - absent.length;
    check(signers >= this.threshold, `only ${signers} witnesses have signed, and it takes ${this.threshold}`);
    const sum = () => absent.reduce((rest, key) => rest.subtract(key), this.everybody);
    check(isSigned(fromText(message), "SIG", signature, sum), "the witnesses' signature is false");
    return signers;
  }

  /**
   * @param {Uint8Array} file
   * @returns {Certificate}
   */
  openCertificate(file) {
    const parts = /^((\S+)\n([1-9]\d*)\n(\S+)\n)\n((?:— \S+ \S+\n)+)$/.exec(toText(file));
    check(parts && parts[2] === this.origin, "a certificate is malformed, or of another log");
    const [, checkpoint, , number, root, lines] = parts;
    /** @type {(name: string, id: string) => Reader} */
    const signatureOf = (name, id) => {
      const named = lines.split("\n").map((line) => line.split(" ")).filter((fields) => fields[1] === name);
      const found = named.map((fields) => fromBase64(fields[2])).find((bytes) => bytesToHex(bytes.subarray(0, 4)) === id);
      check(found, "a certificate is not of this roster");
      return new Reader(found.subarray(4));
    };
    const own = signatureOf(this.authority.name, this.authority.id).take(64);
    check(ed25519.verify(own, fromText(checkpoint), this.authority.key, { zip215: false }), "the authority's signature is false");

    const name = `${this.origin}/witnesses`;
    const id = sha256(concatBytes(fromText(`${name}\n`), Uint8Array.of(0xff), fromText("halden-cosignature/v1"), fromBase64(this.id)));
    const line = signatureOf(name, bytesToHex(id.subarray(0, 4)));
    const time = line.integer(8);
    const message = `halden-cosignature/v1\nroster ${this.id}\ntime ${time}\n${checkpoint}`;
    const signers = this.checkThreshold(message, line.take(48), line.rest(), 1);
    return { number: Number(number), root: fromBase64(root), time: new Date(time), signers, roster: this };
  }

  /**
   * @param {import("./log.js").Statement} statement
   * @param {Uint8Array} file
   * @returns {Certificate} if that is the statement's own
   */
  certify(statement, file) {
    const certificate = this.opened.get(toText(file)) ?? this.openCertificate(file);
    this.opened.set(toText(file), certificate);
    check(statement.roster === this.id && certificate.number === statement.number && equalBytes(certificate.root, statement.root), "a statement is not the one that was signed");
    return certificate;
  }
}
