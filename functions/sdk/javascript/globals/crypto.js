// The part of Web Crypto that needs no public keys or ciphers: randomness, digests and HMAC.

import { hmac } from "@noble/hashes/hmac.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { equalInConstantTime, hashNamed } from "../hashes.js";
import { bytesOf, host } from "../host.js";

/** @typedef {string | {name: string}} Named */

const MISSING = ["decrypt", "deriveBits", "deriveKey", "encrypt", "exportKey", "generateKey", "unwrapKey", "wrapKey"];

/** @type {WeakMap<object, (data: BufferSource) => Uint8Array>} */
const signers = new WeakMap();

/** @type {(algorithm: Named) => string} */
const nameOf = (algorithm) => (typeof algorithm === "string" ? algorithm : algorithm.name).toUpperCase();

/** @type {(what: string) => Error} */
const missing = (what) => new TypeError(`this runtime's crypto.subtle has no ${what}. It has digests and HMAC`);

/** @type {(algorithm: Named, key: object, data: BufferSource) => Uint8Array} */
function sign(algorithm, key, data) {
  if (nameOf(algorithm) !== "HMAC") throw missing(nameOf(algorithm));
  return signers.get(key)(data);
}

const subtle = {
  ...Object.fromEntries(MISSING.map((name) => [name, () => Promise.reject(missing(name))])),

  /** @type {(algorithm: Named, data: BufferSource) => Promise<ArrayBufferLike>} */
  digest: async (algorithm, data) => hashNamed(nameOf(algorithm))(bytesOf(data)).buffer,

  /** @type {(format: string, secret: BufferSource, algorithm: {name: string, hash: Named}, extractable: boolean, usages: string[]) => Promise<object>} */
  async importKey(format, secret, algorithm, extractable, usages) {
    if (format !== "raw" || nameOf(algorithm) !== "HMAC") throw missing(`${format} keys of ${nameOf(algorithm)}`);
    const [hash, bytes] = [hashNamed(nameOf(algorithm.hash)), new Uint8Array(bytesOf(secret))];
    const key = { type: "secret", algorithm: { name: "HMAC", hash: { name: nameOf(algorithm.hash) } }, extractable, usages };
    signers.set(key, (data) => hmac(hash, bytes, bytesOf(data)));
    return Object.assign(key, { [Symbol.toStringTag]: "CryptoKey" });
  },

  /** @type {(algorithm: Named, key: object, data: BufferSource) => Promise<ArrayBufferLike>} */
  sign: async (algorithm, key, data) => sign(algorithm, key, data).buffer,

  /** @type {(algorithm: Named, key: object, signature: BufferSource, data: BufferSource) => Promise<boolean>} */
  verify: async (algorithm, key, signature, data) => equalInConstantTime(sign(algorithm, key, data), bytesOf(signature)),
};

export const crypto = {
  subtle,

  /** @type {<View extends ArrayBufferView>(view: View) => View} */
  getRandomValues(view) {
    if (!/\[object (Big)?(Int|Uint)\d/.test(Object.prototype.toString.call(view))) {
      throw new TypeError("getRandomValues takes a typed array of whole numbers");
    }
    host.fillRandomly(bytesOf(view));
    return view;
  },

  /** @returns {string} */
  randomUUID() {
    const bytes = crypto.getRandomValues(new Uint8Array(16));
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    return bytesToHex(bytes).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  },
};

Object.assign(globalThis, { crypto });
