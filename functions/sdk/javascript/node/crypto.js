// The hashes and the randomness of Node's module crypto.

import { hmac } from "@noble/hashes/hmac.js";
import { equalInConstantTime, hashNamed } from "../hashes.js";
import { bytesOf, requireInteger } from "../host.js";

/** @typedef {string | BufferSource} Data */

/** @type {(data: Data, encoding?: BufferEncoding) => Uint8Array} */
const decoded = (data, encoding) => (typeof data === "string" ? Buffer.from(data, encoding) : bytesOf(data));

class Hash {
  #state;

  /** @param {{update(bytes: Uint8Array): unknown, digest(): Uint8Array}} state */
  constructor(state) {
    this.#state = state;
  }

  /** @type {(data: Data, encoding?: BufferEncoding) => Hash} */
  update(data, encoding) {
    this.#state.update(decoded(data, encoding));
    return this;
  }

  /** @type {(encoding?: BufferEncoding | "buffer") => string | Buffer} */
  digest(encoding = "buffer") {
    const bytes = Buffer.from(this.#state.digest());
    return Buffer.isEncoding(encoding) ? bytes.toString(encoding) : bytes;
  }
}

/** @type {(name: string) => Hash} */
export const createHash = (name) => new Hash(hashNamed(name).create());

/** @type {(name: string, key: Data, options?: {encoding?: BufferEncoding}) => Hash} */
export const createHmac = (name, key, options) => new Hash(hmac.create(hashNamed(name), decoded(key, options?.encoding)));

/** @type {(name: string, data: Data, encoding?: BufferEncoding | "buffer") => string | Buffer} */
export const hash = (name, data, encoding = "hex") => createHash(name).update(data).digest(encoding);

/** @type {(count: number, callback?: (error: null, bytes: Buffer) => void) => Buffer | void} */
export function randomBytes(count, callback) {
  const bytes = crypto.getRandomValues(Buffer.alloc(count));
  return callback ? queueMicrotask(() => callback(null, bytes)) : bytes;
}

/** @type {(...bounds: number[]) => number} */
export function randomInt(...bounds) {
  const [least, end] = (bounds.length === 1 ? [0, ...bounds] : bounds).map((bound) => requireInteger(bound, "a bound", -(2 ** 48)));
  const range = requireInteger(end - least, "the range", 1, 2 ** 48 - 1);
  for (;;) {
    const drawn = crypto.getRandomValues(Buffer.alloc(6)).readUIntBE(0, 6);
    if (drawn < 2 ** 48 - (2 ** 48 % range)) return least + (drawn % range);
  }
}

/** @type {(a: BufferSource, b: BufferSource) => boolean} */
export function timingSafeEqual(a, b) {
  if (a.byteLength !== b.byteLength) throw new RangeError("timingSafeEqual takes buffers of the same length");
  return equalInConstantTime(bytesOf(a), bytesOf(b));
}

export const { getRandomValues, randomUUID, subtle } = crypto;
export const webcrypto = crypto;

// The engine does not say which member is "not a function", so the common ones that are missing say it themselves.
const MISSING = `createCipheriv createDecipheriv createECDH createPrivateKey createPublicKey createSecretKey createSign createVerify
  generateKeyPair generateKeyPairSync hkdfSync pbkdf2 pbkdf2Sync randomFillSync scrypt scryptSync sign verify`.split(/\s+/);

/** @type {(name: string) => [string, () => never]} */
const refusal = (name) => [name, () => {
  throw new TypeError(`this runtime's crypto has no ${name}. It has hashes, HMAC and randomness`);
}];

export default {
  ...Object.fromEntries(MISSING.map(refusal)),
  ...{ createHash, createHmac, getRandomValues, hash, randomBytes, randomInt, randomUUID, subtle, timingSafeEqual, webcrypto },
};
