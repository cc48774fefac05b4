// What Web Crypto and Node's crypto have in common.

import { md5, sha1 } from "@noble/hashes/legacy.js";
import { sha224, sha256, sha384, sha512 } from "@noble/hashes/sha2.js";

const HASHES = new Map(Object.entries({ md5, sha1, sha224, sha256, sha384, sha512 }));

/**
 * @param {string} name as in "sha256" or "SHA-256"
 * @returns {import("@noble/hashes/utils.js").CHash}
 */
export function hashNamed(name) {
  const hash = HASHES.get(name.toLowerCase().replace("-", ""));
  if (!hash) throw new TypeError(`this runtime has no hash "${name}". It has ${[...HASHES.keys()].join(", ")}`);
  return hash;
}

/** @type {(a: Uint8Array, b: Uint8Array) => boolean} */
export const equalInConstantTime = (a, b) => a.length === b.length && a.reduce((bits, byte, at) => bits | (byte ^ b[at]), 0) === 0;
