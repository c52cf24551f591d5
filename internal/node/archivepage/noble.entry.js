// What the page takes from its libraries. static/noble.js is made of this.
export { bls12_381 } from "@noble/curves/bls12-381.js";
export { ed25519 } from "@noble/curves/ed25519.js";
export { bytesToNumberBE, equalBytes } from "@noble/curves/utils.js";
export { sha256 } from "@noble/hashes/sha2.js";
export { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
