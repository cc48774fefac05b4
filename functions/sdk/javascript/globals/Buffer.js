// Node's Buffer. The package lacks base64url, writes halves of hexadecimal pairs and of UTF-16 units, and converts
// UTF-8 in JavaScript, which the runtime does a hundred times as fast. It stores all text through `write`.

import { Buffer } from "buffer";
import { bytesOf, host } from "../host.js";

const { byteLength, from, isEncoding } = Buffer;
const { toString, write } = Buffer.prototype;

/** @type {(encoding: unknown, name: string) => boolean} */
const is = (encoding, name) => typeof encoding === "string" && encoding.toLowerCase() === name;

/** @type {(encoding: unknown) => boolean} */
const isUtf8 = (encoding) => encoding === undefined || is(encoding, "utf8") || is(encoding, "utf-8");

/** @type {<T>(encoding: T) => T | "base64"} The package's base64 reads both alphabets. */
const forReading = (encoding) => (is(encoding, "base64url") ? "base64" : encoding);

Object.assign(Buffer, {
  /** @type {(value: unknown, encoding?: string | number, length?: number) => Buffer} */
  from(value, encoding, length) {
    if (typeof value === "string" && isUtf8(encoding)) return from(bytesOf(value).buffer);
    return Reflect.apply(from, Buffer, [value, forReading(encoding), length]);
  },
  /** @type {(value: string, encoding?: BufferEncoding) => number} */
  byteLength: (value, encoding) => byteLength(value, forReading(encoding)),
  /** @type {(encoding: string) => boolean} */
  isEncoding: (encoding) => isEncoding(forReading(encoding)),
});

/** @type {(this: Buffer, text: string, ...rangeAndEncoding: unknown[]) => number} */
Buffer.prototype.write = function (text, ...rangeAndEncoding) {
  const encoding = rangeAndEncoding.find((given) => typeof given === "string") ?? "utf8";
  const [offset = 0, length = this.length] = rangeAndEncoding.filter((given) => typeof given === "number");
  const room = Math.min(length, this.length - offset) & (/^(ucs-?2|utf-?16le)$/i.test(encoding) ? ~1 : ~0);
  const taken = is(encoding, "hex") ? text.slice(0, text.search(/[^0-9a-f]|$/i) & ~1) : text;
  return room === 0 ? 0 : Reflect.apply(write, this, [taken, offset, room, forReading(encoding)]);
};

/** @type {(this: Buffer, encoding?: BufferEncoding, start?: number, end?: number) => string} */
Buffer.prototype.toString = function (encoding, start = 0, end = this.length) {
  if (isUtf8(encoding)) return host.decodeUtf8(this.subarray(Math.max(start, 0), Math.max(end, 0)), false);
  if (!is(encoding, "base64url")) return toString.call(this, encoding, start, end);
  return toString.call(this, "base64", start, end).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
};

Object.assign(globalThis, { Buffer });
